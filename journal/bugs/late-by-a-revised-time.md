# An event that a revised time showed to be late stayed unmarked

- **Found by** CI, where `test_sounds_from_before_the_first_calibration_are_located_and_marked` failed once.
- **How it showed.** A site's first event was published 1.70 s after its sound, and so was not marked. A revision then moved the sound 0.52 s earlier, and was not marked either.
- **Cause.** The service, and the check of promises, judged an event only by its first line.
- **Wrong at first.** The test was changed to go by each event's first time. A review (by a model) found that weaker than the promise.
- **Fix.** A revision that moves the time earlier is judged by when its event's first line was published (`site/feed/first_lines.py`). The newest 20,000 such moments are remembered, as the
  ledger stamped them. An event's id names its first line, so older ones are read from history, and nothing new is stored.
- **Not chosen.** The last line alone gives an upper bound on that moment. It would mark every prompt event that a correction later moves by 40 ms.
- **Tests.** That test is as it was at first, and the check of promises now judges every revision. `test_an_event_is_marked_once_a_revised_time_shows_it_to_have_been_late_and_no_sooner` is in `tests/site/test_arbiter.py`.
