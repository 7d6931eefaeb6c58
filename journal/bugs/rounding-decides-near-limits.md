# Rounding decides some of the checker's verdicts (partly fixed)

- **Found by** the project's own tests, when their arithmetic was rounded differently.
- **How it showed.** Three cases of `tests/calibrate/test_checker.py` failed. A mirrored district was withdrawn after 42 s,
  against a limit of 30. After a step of 0.2 s, 87% of reports were timed rightly, against 95%. A ridge with a pass ended
  `DETACHED`. And `offpeak` 41001 in `test_limits.py`, which is expected to fail, passed.
- **To repeat it,** move each report's time by its last bit, 0.24 µs. A nanosecond is too little to change a float of that size.
  The mirror failed in one of three such draws (35 s). The step and the ridge each failed in one of six, the same one.
- **Cause.** A cold start magnifies the change, which is 0.08 mm of path. The median array moves 0.25 mm in linking, 5 mm in
  the solve by directions, and 3 cm in refining. In the last map it is 6 cm, and the worst is 0.5 m. Rounds are timed by
  the work that they count, so they shift by milliseconds too. Such maps are as good as each other, but each case lies
  at a threshold of the checker:
  - *Mirror.* The checker looks about every 8 s, and a district is deaf once its misses reach a sum. One look more passes the
    limit. With 24 choices of district on several maps, 82 of 84 runs took 15 to 28 s, and two took 36 s.
  - *Step.* The receipts race the checker. In four of six draws that were traced, the checker withdrew 24 to 49 arrays as
    warped or lagging, where 40 had stepped. With the step at eight moments on four maps, 31 of 32 runs met 95%, and one had 89%.
  - *Ridge.* `_answer_severance` examines the best joint once, and parts the frame if the verdict is `UNKNOWN`. In the draw that
    failed, the pass was borne out 18 s later. With restarts at eight moments on six maps, one of 48 runs was parted.
  - *`offpeak`.* Its twins come from [a second frame that lasts 50 s](five-worlds-worse-than-0.4.0.md). It was not nudged.
- **Fix.** The mirror, the ridge and `offpeak` no longer lie at a threshold: [odds-that-widen-ellipses.md](../odds-that-widen-ellipses.md).
- **The step.** With 40 central arrays stepping at 28 moments, with and without receipts, three runs left a third of the arrays out of use for a minute. There were two causes, and each change cured its own cases alone.
  - In one run, a step that receipts had not mended yet passed for a warp, whose surroundings wait for a solve. A district that was on time until lately now loses only its clocks.
  - In two, the first sounds showed part of the step's edge, and the cut through it took out 59 arrays that had not stepped. The share of hits across the cut could not tell (0.28, against 0.15 to 0.32 for right cuts).
    Making a group of over 30% of its frame wait for 16 reports an array cured those, but on other districts failures rose from 7 to 9 of 24, so it was dropped.
- **The tilt.** Of 24 runs with 12 other districts, eight time under 95% of reports to 30 ms after the step; seven did before. In seven of the eight, the clocks were solved together first.
  That finds about 0.14 s of the step, and tilts the site's clocks by the rest until the next solve. In the other, which had no receipts, the step was taken for a crack.
  A ninth run, with no receipts, fell from 99% to 10% when it was repeated on later code. It withdrew 52 arrays that had not stepped, and was not traced.
  Four whole replays with such a step, from before these changes, missed 0.2 to 0.4%, with recall of 99.9% and 0.9 to 1.9% twins. It is not known whether those had the tilt.

  | Change to `resync.py` | Runs that fail | Why it was not kept |
  |---|---|---|
  | A first hearing with a sigma of 0.14 s | 5 of 24 | A test of a step of 0.6 s on a slow radio failed. |
  | Six gatherings instead of two | all 7 that were tried | It gained nothing. |

  Its cause was the solver's prior. It took 160 steps to be independent, each within 70 ms, which holds a district's mean step to about 10 ms.
  A shared step is now an unknown of its own, and `step_review.py` solves new segments again when more sounds have come.

  | Change, each added to those above | Reports right to 30 ms in the test's case | Remarks |
  |---|---|---|
  | None | 55% | |
  | The shared step | 92% | One corner stayed wrong. |
  | Unheard clocks start from their neighbours' step | 91% | It was not kept. |
  | A review that moves all clocks | 99% | It spoiled the times before the step in two other cases. |
  | Instead, one that frees only new segments | 99% | Clocks whose steps were not found yet held it wrong in two others. |
  | Instead, one that frees all and moves only new segments, if most wrong clocks have one | 99% | It was kept. |

- **Still open.** On 12 districts that were not tuned on, four runs were under 95% before or after the step, the worst at 60%. Two are now, both at 94 to 95%.
  Of the eight districts that were tuned on, two end at 85% and 67%, where they were at 60% and 96%. In the second the checker takes stepped arrays out of use, so their reports are not read.
- **Test.** `tests/calibrate/test_rounding.py` is expected to fail, and shows the magnification. The wrong verdicts are too rare for a
  test that fails on every processor. The step's case can still fail on another.
