# Arrays that were rehung on nearby trees were set aside

- **Found by** an independent test of the quiet forest (by a model).
- **How it shows.** A crew reboots every array of a settled, tied site, and hangs it about 30 m away with no new tie. In that test's
  worst world, 10 of 36 shots then got no position. Release 0.6.0 located them all, but up to 10 of 36 ellipses missed. In the
  project's own test worlds, as few as 4 of the next 20 shots are located when they come.
- **Cause.** A rebooted array keeps the few metres of doubt that its old place had. Its times then speak against it, so
  `Retrials` withholds the bursts and sets the array aside, where it should have been fitted again from a looser place.
- **Fix.** Those trials now allow each rebooted array 20 m more. That test's world locates all 36 shots, with one miss. Four test worlds
  locate all 80, with 5 misses, all in one world, and ellipses of about 57 m.
- **Cost.** Of six worlds whose arrays had changed spots, one located 5 of 24 shots where it had located 23. None had a miss, before or after.
- **Test.** The last one in `tests/calibrate/test_tied_mending.py`.
- **Second fix.** The misses came when a round was counted as under half the site, so its shared shift was not covered. Arrays that sounds had drawn off their ties,
  and those not yet heard, now count. Two replayed worlds went from 12 misses of 48 to none. [Matching](../matching-arrays-with-ties.md) removed the cost above.
- **Open at 75 m.** An independent test (by a model) rehung 21 of 66 arrays by 60 m on each axis. Eleven were set aside and the region stayed degraded, where e31821f5 became `healthy`.
  That is no regression: matching rightly sets them aside, and e31821f5 kept them up to 146 m out. But with 14 more shots there, both versions do badly. In three worlds of 56 shots,
  12 got no position and 19 missed, against 13 and 12 on e31821f5. Arrays that stay in use keep too narrow a doubt, and those that are set aside wait for sounds that too few others hear.
- **What lost.** Allowing 60 m in place of 20 m took one world from 10 shots with no position and 1 miss to none and 6, and another from 2 and 8 to 3 and none. It is no clear gain.
  `tests/calibrate/test_rehung_side.py` is the expected failure.
- **Since then,** such ellipses are [wider](../covering-the-untested.md), and few miss. Shots still go without positions, so that test still fails.
- **Closed** by [the estimator](../one-estimator.md), whose prior lets a rebooted array hang on another tree. That test now passes.
