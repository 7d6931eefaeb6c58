# A noisy park of 20,000 arrays was torn, or stopped growing (not measured again)

- **Found by** our own live run of 0.3.0, on `park` 6510.
- **Cause and fix.** A wrong joint strained both its banks, and only one was taken out. [slumps-and-slight-faults.md](../slumps-and-slight-faults.md#parks) has the change.
  With it, the calibrator alone placed 19,452 arrays of that park by 436 s, none of them over 50 m out.
- **Open.** No park has been run since the last change to how large groups are cut off, and none live. No small world is known to show the stall, so it has no test.
