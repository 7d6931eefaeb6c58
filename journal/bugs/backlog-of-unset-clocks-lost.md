# A backlog from clocks that start at 1970 was never located

- **Found by:** An independent test of clocks and outages (by a model).
- **How it showed:** 84 of 91 shots were lost when the arrays came back one by one.
- **Cause:** History was searched by receipt and by raw time. Neither is near the sound's, so reports in different
  sweeps never met.
- **Fix:** `_heard_around` also searches by what each absent array's clock showed in the window.
- **Test:** `test_a_backlog_of_clocks_that_count_from_1970_is_located_although_it_comes_array_by_array` in
  `tests/site/test_past.py`.
