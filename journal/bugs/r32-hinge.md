# Two lobes on a strip swing about it, or stay two frames (open; ellipses cover it)

- **Found by** our own benchmarks, and known before.
- **Cause.** Only the few sounds that cross the strip fix the angle between the lobes, to about 20 mrad. That is 50 m at 2.5 km.
- **Tried.** Five other weightings of the solve left that angle's error at 20 to 24 mrad: [a-margin-for-a-hinge.md](../a-margin-for-a-hinge.md). Nothing new was tried since.
  Ties on both lobes, or more arrays along the strip, cure it.
- **Test.** `test_two_lobes_on_a_strip_are_mapped_to_five_metres` in `tests/calibrate/test_limits.py` is expected to fail, at 16 m.

No array of these `weather` worlds was ever `calibrated` while over 50 m out and outside its ellipse. First 6201 stays two frames.

| Worlds | Arrays' p95 error | Misses | Semi-major | Recall |
|---|---|---|---|---|
| first generator, 6201 to 6203, untied | 3 to 35 m | 0.2 to 0.8% | 21 to 79 m | 99.3% or more |
| the same, tied | 5 to 11 m | 0.2 to 0.6% | 15 to 21 m | 99.3% or more |
| second generator, 6201 to 6204, untied | 5 to 29 m | 0.2 to 0.7% | 21 to 67 m | 99.8% |
