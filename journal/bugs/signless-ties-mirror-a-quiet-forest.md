# Ties without their minus signs put a quiet forest in the wrong hemisphere, and nothing said so (now refused)

- **Found by** running a file of that kind through `replay`, on `forest`.
- **How it showed.** 44 of 45 shots were located at the mirrored latitude, and 44 of 60 arrays were `calibrated`.
- **Cause.** Times fit a mirror image exactly. Only bearings show it, and a station whose bearings misfit just went without a heading.
- **First fix.** `tied/handedness.py` asks each station whether its directions turn with its sounds' bearings or against them. That took 5 shots. The map then mirrored every
  direction, and its lines said `mirrored`. But it went on giving latitudes in the wrong hemisphere, with narrow ellipses. So did a map from sounds with four such ties.
- **Fix.** Left-handed arrays with right ties give the same input, so neither answer can be trusted, and the ties are set aside. Reports are specified as right-handed, so it is
  the operator of left-handed arrays who must say so, with `calibration.left_handed`. That also lets two ties place such a site rightly, and still catches its dropped signs.
  - A map from ties is laid out again from their reflection and published untied. Only hiding its origin would have left x and y left-handed. It learns its headings afresh.
  - An island with two ties fits either hand, so it is refused when another frame shows the mirror.
- **Not chosen.** Trusting mirrored ties that have a minus sign somewhere. A sign can be added wrongly as well as dropped.
- **What no fit can tell.** A map from ties needs about five shots to show its hand, and those stand at the mirrored place until then. A site with only two ties never shows it.
- **Tests.** `tests/calibrate/test_handedness.py`, and those with `sign` in their names in `test_hard_ground.py` and `test_tying.py`.
- **At upload,** the command and the page now name the ties' hemispheres in words (`tests/web/test_crews.py`). That is no fix, and the first shots are still mirrored.
