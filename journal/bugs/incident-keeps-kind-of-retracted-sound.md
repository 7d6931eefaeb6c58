# An incident stayed a chainsaw when its only chainsaw was retracted

- **Found by** an independent check of the promises under load (by a model).
- **How it showed.** `/v1/incidents` listed a located `chainsaw`, which `?kind=chainsaw` left out.
- **Cause.** With no engine among its events, an incident took the kind of its newest line, which was the retraction.
- **Fix.** It takes that of its newest located event.
- **Test.** `tests/web/test_reads_agree.py`: `test_an_incident_does_not_take_its_kind_from_a_sound_that_was_retracted`.
