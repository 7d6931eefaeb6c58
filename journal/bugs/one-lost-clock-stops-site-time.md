# One lost clock stopped a quiet site's checks of its time (fixed)

- **Found by** `python -m bench.any_order`, seed 7644, in which 21 shots stayed doubled and 18 lines were misdated. Most were 18 hours old by then.
- **Causes.**
  1. Solves and checks of site time waited for rebooted arrays to get their clocks, which took 17 hours. Meanwhile a step of 0.4 s passed for a drift, and the clocks that sounds followed strayed a second from those that receipts set.
  2. When sounds became frequent the frame was parted, joined and steered back. Each of those shifts also moved the segments of boots that had ended long before.
  3. An array that had stepped back by 25 s was acquitted, since its clock put its reports where no sounds were to be missed.
- **Fixes.** The wait lasts at most an hour. A shift of a time that was right leaves the segments that ended over an hour ago. An untimely array whose reports match nothing is always searched for a step.
  The first two left one shot doubled, and were not measured apart. With all of that day's changes to the clocks the world has no fault.
- **Left.** A check corrects the time but not a shared rate, so on so quiet a site it still strayed by up to 0.6 s between checks.
- **Tests.** `tests/calibrate/test_quiet_clocks.py`, and that seed in `tests/site/test_any_order_rare_worlds.py`.
