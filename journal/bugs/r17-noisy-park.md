# A noisy park of 20,000 arrays was torn, or stopped growing (fixed in a replay)

- **Found by** our own live run of 0.3.0, on `park` 6510.
- **Cause and fix.** A wrong joint strained both its banks, and only one was taken out. [slumps-and-slight-faults.md](../slumps-and-slight-faults.md#parks) has the change.
  With it, the calibrator alone placed 19,452 arrays of that park by 436 s, none of them over 50 m out.
- **Measured again** at 6c12be1, by `simulate park --seed 6510 --duration 660`, `replay` and `score`, untied. The first map came at 294 s, and 99.3% of the arrays ended in one frame, none
  ever wrongly `calibrated`. Misses were 0.19%, recall 99.88% and the median semi-major 197 m. It was 1.1 points under the floor for 2 s, where 1 is allowed, took 792 ms at
  p99 from the third report, where 400 are, and peaked at 3.2 GB.
- **Left.** No park has been run live since. No small world is known to show the stall, so it has no test.
