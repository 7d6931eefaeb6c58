# The reports just after a slight step kept the wrong clock

- **Found by** the project's own benchmarks.
- **How it showed.** After a step of 0.2 s or less in many clocks, up to 39% of the next 20 s of reports stayed mistimed, or had no clock at all.
  In world 9118 of `bench.any_order`, a later outage also moved a step past a live shot, which ended 460 s early.
- **Cause.** A step kept the rough moment that its detector gave it, unless it had a backlog. Clocks that were withdrawn by mistake left gaps.
- **Fix.** [Every step's stretch is solved again](../solving-a-stretch-again.md).
- **Tests.** `tests/calibrate/test_dating.py`. That the step is found only after up to 80 s is still an expected failure in `test_checker.py`.
