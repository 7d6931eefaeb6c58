# Ties without their minus signs put a quiet forest in the wrong hemisphere, and nothing said so (now stated)

- **Found by** running a file of that kind through `replay`, on `forest`.
- **How it showed.** 44 of 45 shots were located at the mirrored latitude, and 44 of 60 arrays were `calibrated`.
- **Cause.** Times fit a mirror image exactly. Only bearings show it, and a station whose bearings misfit just went without a heading.
- **Fix.** `tied/handedness.py` asks each station whether its directions turn with its sounds' bearings or against them. That took 5 shots. The map then mirrors every
  direction, its lines say `mirrored`, and the command, the page and `replay` name the possible causes. Left-handed arrays with right ties now get their headings too.
- **What no fit can tell.** Left-handed arrays with right ties give the same input, so the positions stand until the operator corrects the ties.
- **Test.** `tests/calibrate/test_handedness.py`.
