# Reports that were given back brought retired arrays back into service

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** Two arrays were retired after their last heartbeats. Once those were given back, neither was retired.
- **Cause:** The heartbeats were stored as new, so each array seemed to have reported since its retirement.
- **Fix:** When an array was last heard goes by [first receipts](give-back-loses-first-receipt.md).
- **Test:** `test_the_result_is_that_of_a_site_which_had_both_histories_from_the_start` in
  `tests/cluster/test_giving_back.py`.
