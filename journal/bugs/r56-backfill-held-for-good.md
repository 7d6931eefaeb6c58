# The backfill was held for good after six crashes, and a harmful array's half minute was dropped

- **Found by:** The project's own records.
- **How it showed:** It was a documented limit.
- **Cause:** Nothing ended the hold, and reports that were left out counted as swept.
- **Fix:** The hold ends after an hour. Reports that were left out are tried again, ever more seldom.
- **Test:** `test_a_backfill_that_is_held_goes_on_by_itself` and
  `test_the_reports_of_an_array_that_made_a_look_fail_are_tried_again` in `tests/site/test_owed.py`.
