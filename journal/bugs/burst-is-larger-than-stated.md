# One array got 20,000 reports through a stated burst of 10,000

- **Found by** an independent test of the limits (by a model).
- **How it showed.** Two requests of 10,000 were both stored at once.
- **Cause.** A request is judged by what its array has stored before it. Its own size cannot count, since its repeats are
  free and are not known yet, and a resend must always get through in the end.
- **Fix.** A request that may not fit gets a ration, which only its new reports use up, once the look-up has told them from repeats.
  The rest are left out and the answer is 429, so each resend gets further. With room for under 1,000 it is refused unread, or a flood would be
  looked up as often as it is sent. Judging the whole size beforehand lost: a resend after a lost answer would wait 100 s.
- **Cost.** One array's backlog of over 10,000 ends up to 100 s later, and its requests are sent more often.
- **Test.** `tests/cluster/test_intake.py`: `test_no_request_takes_an_array_past_its_burst`, and
  `test_a_request_that_passes_the_burst_stores_what_fits_and_each_resend_gets_further`.
