# A saw left the page when its last event was labelled a vehicle

- **Found by** an independent test of the clients (by a model).
- **How it showed.** Twelve chainsaw events were hidden by the default filters.
- **Cause.** The incident took its newest event's kind.
- **Fix.** It is a chainsaw while any of its located events is, as a search by kind already held.
- **Test.** `tests/web/test_reads_agree.py`: `test_a_saw_stays_a_saw_when_its_last_event_is_labelled_otherwise`.
