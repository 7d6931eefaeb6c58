# A fresh install stopped for a minute at its first calibrated report

- **Found by:** An independent test of field conditions (by a model), by reading.
- **How it showed:** After `warm_up` the kernel that follows saws was still uncompiled. With an empty cache, as after
  `pip install`, the core compiled it at the first report that had a clock, which takes about a minute.
- **Cause:** `warm_up` gave the locator only a heartbeat, which makes no sweep due. Its test looked at three modules, and
  the sweep's was not among them.
- **Fix:** It also gives a sound's report, and lets time run. The test looks at every module of the locator.
- **Test:** `test_warming_up_runs_every_kernel_of_locating` in `tests/site/test_warm.py`.
