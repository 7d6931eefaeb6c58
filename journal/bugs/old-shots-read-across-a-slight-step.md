# Old shots were read across a slight step when they were solved again

- **Found by** `python -m bench.any_order --first-seed 7190 --seeds 1`, one world of 200. Release 0.5.0 does the same.
- **How it showed.** All clocks step forward by 2.5 s, three seconds before days of silence. Four days later a withdrawal of all reports is cancelled, so the first 500 s are solved again.
  Then 497 shots were dated 2.5 s early, and 425 stood twice.
- **Wrong guess.** We thought that the step passed for drift. The epochs showed that one of them, at 12,700 s, moved every clock's whole past by 2.56 s at once.
- **Cause.** The check of site time saw the new lag in heartbeats. `lag_began` sought its start among the reports of sounds alone, and found none with the lag. A lag with no start was taken to have always been there.
  Later, the clocks that had grown vague took an older epoch's line for the past and the sharp ones did not, which made the copies.
- **Fix.** If most reports that are held came promptly by the clocks as they are, the lag began after them. It is then mended as a step, which leaves the past alone. That world now has no fault on the way or at the end.
- **Test.** Seed 7190 in `tests/site/test_any_order_hard_worlds.py`. Four smaller cases, with the calibrator alone, did not show the bug.
