# Solving the stretch round a step again

## The problem

Five detectors find steps of clocks, and each dated its steps in its own way. Only an array's newest step was ever dated again, and only if it was
over 0.15 s, had a backlog, and had not been found by twins. So the reports of a slight step's first 20 s kept the wrong clock for good.

## The design

The detectors now only have to find a step. `clocks/repair/dating.py` then dates every step of 40 ms or more, and closes the gap of a clock
that was withdrawn by mistake. `stretches.py` scores each cut by receipts, by order, and by how each report fits the sounds.
The first pass has only the sounds of arrays that did not step. Up to three more have all reports, divided as the last pass chose.

That removed the exemption for steps found by twins, the tests for a backlog, the limit to the newest step, and the separate rule for arrays with no backlog.

## What each change gained

The cases are 24 steps in a fifth to a half of the clocks, of one district or scattered, at once or spread over 20 s. Two thirds are of 0.08 to 0.2 s, on groves of both
generators. The rest are of 0.6 or 1 s on `quiet`, where the spans are three times as long. Cells count the reports that the last epoch leaves unread, or over half the step out.

| Version | 40 s before the step | Its first 20 s | The next minute |
|---|---|---|---|
| Before | 182 | 3,014 | 813 |
| Every step, by the witnesses' sounds alone | 516 | 1,394 | 212 |
| With further passes, a cost for straying far from the group's moment, and closed gaps | 36 | 595 | 34 |
| **And a step may pass slighter ones that were found first** | 36 | 581 | 34 |

On 24 new cases, the three counts went from 408, 3,031 and 227 to 53, 537 and 5. The calibrator took about two fifths more CPU time in those minutes, on a busy machine.

Whole tied replays of a new seed, 9401, hardly changed. Cells are before and after. These, like the first table, are from before some last changes to how ties between cuts are broken.

| World | Misses, % | Recall, % | Semi-major, m | CPU, s |
|---|---|---|---|---|
| `steps` | 0.22, 0.22 | 99.92, 99.92 | 13.0, 13.0 | 56, 57 |
| `leap` | 0.27, 0.26 | 99.97, 99.97 | 12.2, 12.1 | 47, 45 |
| `steps`, second generator | 0.18, 0.19 | 99.87, 99.89 | 16.8, 16.8 | 42, 45 |
| `leap`, second generator | 0.13, 0.13 | 99.94, 99.94 | 11.6, 11.6 | 39, 38 |

## Wrong guesses

- **That the witnesses' sounds would do.** Inside a district they locate nothing. One echo that fitted the new clock by chance then drew a cut back by a minute.
- **That each step lies between two neighbouring rows.** After an outage a solve split some clocks by 80 ms, just before their step of 20 s was found. Their backlogs then lay two rows back.
- **That a detector's moment is a fair first guess.** It is the latest possible one. On a quiet site it drew a group's moment onto the first shot after the step, and left a backlog's reports of that shot on the old side.

## What is left

- The five detectors stay. Each sees steps that the others cannot, and one solve of all clocks costs a minute or two of tracking them.
- Until a step is found, its sounds are published twice. On a slow radio the twins are themselves the first evidence, and one pair of them is also what two guns give.
- Most of the remaining reports are inside districts whose clocks stepped at different moments. Wrong clocks there make copies that they fit. Others are of clocks whose filter took the step in several small ones.
- **World 7777** of `tests/site/test_any_order.py` keeps 14 misdated shots, within their bounds. 26 clocks step back 152.4 s in an outage, and all step forward 7.5 s just after it.
  Had the 26 stepped back 144.9 s and the rest forward 7.5 s at one moment, with eleven shots 7.5 s earlier, the backlog would be the same. Only four seconds of live reports
  would differ, and those pass for its tail. Of the other three shots, two waited just as long as the step, and so seem live.
- **World 7332** keeps one shot 1.1 s early, within its bounds. All clocks step back 1 s in a silence of hours. For some arrays the step is found a shot later, and
  their reports of the first shot fit each other by the old clocks. Solving again left them there.
  That reading was wrong: [the backfill](bugs/step-before-a-silence-shifts-the-past.md#the-shots-after-the-step) had used an older epoch, and is mended.

## The cost where clocks are often set

An independent test (by a model) set every clock each 64 s, with an error of 0.06 to 0.1 s. A replay of 36 arrays then took 77 s of CPU time, where it had taken 33 s, and its scores were about the same.
With 80 arrays it took over three times as long. With no steps it took 15 s, before and after. Steps of unlike sizes make many groups, and each group has its neighbours' reports matched again.
That work now has [an allowance](bugs/often-set-clocks-overload-the-calibrator.md).
