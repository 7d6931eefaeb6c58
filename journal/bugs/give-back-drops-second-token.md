# A history that was given back lost the reports which a second token had also brought

- **Found by:** An independent test of the cluster under faults (by a model).
- **How it showed:** Two gateways had brought the same 200 reports, and the first one's token was withdrawn. All counted
  until a recovery. Once their history had been given back, none was stored, and no fault was shown.
- **Cause:** Each report was given under its first token only, and was left out if a withdrawal covered that token.
  Cancelling the withdrawal could then bring nothing back.
- **Fix:** A report is given once for each token that brought it, and a withdrawn one is stored too. That includes copies
  at the end of the log, and late copies of reports in segments that both histories have. See
  [the design](../giving-back-whole.md).
- **Test:** `test_the_result_is_that_of_a_site_which_had_both_histories_from_the_start` and
  `test_a_second_token_s_copy_of_a_report_in_a_segment_that_both_histories_have_is_given` in
  `tests/cluster/test_giving_back.py`.
