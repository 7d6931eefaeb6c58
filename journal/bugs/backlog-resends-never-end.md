# Resending a backlog after 429 kept its arrays over their limit

- **Found by:** An independent test of the API and its clients (by a model).
- **How it showed:** `send` of five arrays' backlog stuck at 54,000 of 57,500, and nine in ten of their live reports got
  429.
- **Cause:** The arrays that were within their limit were stored and charged again at each resend, so they were never
  all within it at once.
- **Fix:** An array is charged only for reports that were stored. Live reports have a bucket of their own. See
  [resends](../resends.md).
- **Test:** `test_a_request_that_is_sent_again_whole_passes_once_each_array_has_waited` and
  `test_an_arrays_backlog_does_not_use_up_the_allowance_of_its_live_reports` in `tests/cluster/test_intake.py`.
