# Two districts' maps from ties lay at different heights

`tests/districts/test_borders.py` found it, in the unreleased joint fit. One sound of 77 on the border was published
twice. Its two events lay at one spot, but 130 m apart in height, and each had the arrays of one district.

**Cause.** Without altitudes nothing shows a map's level. The shapes of its hills had a mean, which every joint step added
to the level, so one test's map on a ridge rose by 1,685 m in a day. The stitch also took all maps from ties to be at
one level, which is wrong on any slope.

**Fix.** The hills have no mean. The stitch raises each map from ties that has no altitudes until it meets its neighbours.

**Tests.** `tests/districts/test_tied_levels.py`, the test of steep ground in `tests/calibrate/test_tied_shared_errors.py`,
and the border's bound of 1%.
