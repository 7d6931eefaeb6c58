# A backhaul that turns slower moves the site's time

- **Found by** an independent test of new fixes (by a model).
- **How it showed.** Every link was 2 s slower for 33 minutes. All 353 shots of that time were dated 2 s late. At 40e3c2e,
  229 were.
- **Cause.** Not traced. Receipts are all that ties the site's time to the service's, and they cannot tell this from all
  clocks stepping back.
- **Fix.** None yet.
- **Test.** `tests/calibrate/test_lone_sounds.py`: `test_a_backhaul_that_turns_two_seconds_slower_moves_no_time`, expected to
  fail.
