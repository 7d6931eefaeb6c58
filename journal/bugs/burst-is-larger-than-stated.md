# One array got 20,000 reports through a stated burst of 10,000 (open)

- **Found by** an independent test of the limits (by a model).
- **How it showed.** Two requests of 10,000 were both stored at once.
- **Cause.** A request is judged by what its array has stored before it. Its own size cannot count, since its repeats are
  free and are not known yet, and a resend must always get through in the end.
- **Not fixed.** The request that passes the burst is stored whole, and the array then waits that much longer. No change to
  the code was tried. Rewording the limit was no fix, and has been undone.
- **Test.** `tests/cluster/test_intake.py`: `test_a_flood_of_recent_reports_waits_after_its_burst_and_one_request` bounds the excess.
  `test_no_request_takes_an_array_past_its_burst` is expected to fail.
