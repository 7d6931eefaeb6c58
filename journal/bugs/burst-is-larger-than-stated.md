# One array got 20,000 reports through a stated burst of 10,000

- **Found by** an independent test of the limits (by a model).
- **How it showed.** Two requests of 10,000 were both stored at once.
- **Cause.** A request is judged by what its array has stored before it. Its own size cannot count, since its repeats are
  free and are not known yet, and a resend must always get through in the end.
- **Fix.** The documents were wrong, and now say that the request which passes the burst is stored whole. The array then
  waits that much longer.
- **Test.** `tests/cluster/test_intake.py`: `test_a_flood_of_recent_reports_waits_after_its_burst_and_one_request`.
