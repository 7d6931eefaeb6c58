# A district's slight step shows only at its edge

## The problem

Steps of 0.08 to 0.2 s in a district left clocks out for minutes. Traces showed why. Inside the district all clocks agree, so the region's share of hits hardly falls.
Along the edge the audit finds a few steps, and moves each array to whichever side has more of its neighbours. The edge shifts and stays.
The review of steps waited for twelve of them, where there were three to six. It also matched reports with a sigma of 12 ms, and so could not see 80 ms.

## The options

1. **Solve all clocks together at every check.** It was not built, since one solve of 160 clocks costs about as much as a minute or two of tracking them.
2. **Start the solve on the checker's odds of a strain.** It was not built. Those stayed under 7 for most of one traced case, and well sites reach 5.
3. **Take the single repairs as the symptom.** This was chosen. A cluster of them starts the solve that a fall in hits already used (`resync.py`), and the review's own solve is deleted.

Four steps within 1.5 km missed two of four cases of 0.08 s. Three within 3 km caught them all.

Twenty districts that were not tuned on, of 25 to 74 of 160 arrays, stepped by 0.08, 0.12, -0.14 or ±0.2 s. A report is right if the last epoch times it to 30 ms.

| Reports made | Runs under 95% right, before | After | Worst run, before | After |
|---|---|---|---|---|
| Before the step | 1 | 0 | 50% | 100% |
| About 5 to 20 s after it | 15 | 8 | 48% | 61% |
| About 20 to 80 s after it | 7 | 1 | 11% | 81% |
| About 80 to 100 s after it | 6 | 0 | 42% | 100% |

## What went wrong on the way

The solve first gave every clock a new segment. Only an array's newest step is dated in its backlog, so a correction of 10 ms hid a step of 20 s.
A segment that the first repair began is now shifted instead.

It was first adopted if 5% of the clocks were 25 ms out. The clocks then took up part of a district's shift of 75 m, and an array ended 31 m out. That now needs 15%, or errors of 50 ms.

## Arrays with no place yet

On `quiet` 8103 half the clocks step by 1 s while 59 of 100 arrays are unplaced. No one clock fits the reports of those that stepped, and the map stopped growing.

| The search for a place | Recall | Arrays placed at the end |
|---|---|---|
| As it was | 93.0% | 73 |
| Receipts alone say whether to undo the known step | 93.0% | not counted |
| It is made with the step and without, and receipts break a tie | 96.7% | 80 |

The last was kept. It once gave the step to an array that had not taken it, so it now needs two matches after the step.
Before that rule, on seeds 8201, 8202 and 8204, recall was 100, 100 and 99.2%, and 0.9, 0 and 0% of sounds stayed doubled.

## What was not done

There are still five detectors of steps, and two solvers of offsets. All the detectors now feed one joint solve through the record of changes, but none was removed.
