# After weeks of silence a shot was published twice, or not at all

- **Found by:** An independent test of clocks and outages (by a model).
- **How it showed:** Of 30 shots a fortnight apart, 3 to 9 stood twice and 6 to 14 were lost.
- **Cause:** The live locator read them by clocks that were seconds apart. Receipts then set the clocks, but nothing was
  owed a second look. And unless a shot set 30% of the site's clocks, they were not worth an epoch.
- **Fix:** A report that was read by a clock unsure by 0.25 s is a doubt, and is swept once that clock has been set. That
  alone left up to 3 of 30 lost. One such clock that has been set now makes an epoch, at most every 30 s.
- **Test:** `test_a_shot_that_was_read_by_clocks_which_had_run_on_for_weeks_ends_as_one_event` in
  `tests/site/test_owed.py`, and `tests/site/test_fortnights.py`.
