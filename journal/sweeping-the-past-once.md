# Sweeping the past once

## The problem

After a cold start, each batch of late arrays had the past associated again, up to five times. On a site that started from its true calibration,
the backfill took 6 to 8% of a core until the districts' first solves, and half a core from then on. That was 50 µs a report at a province.

The cold starts are replays of `province`, with stored epochs so that no calibration is timed. Seed 61 has 2,000 arrays in one part, for 480 s. Seed 63 has 1,200 in
four districts and several small parts, for 360 s. The live site is seed 2 with 9,000 arrays on one node. Each figure is one run on a shared machine, so allow a fifth.
The counts of associated reports are exact. These worlds also served for tuning.

## A cold start

Seed 61 had 224,000 reports before half of it was mapped, at 134 s. Nine tenths were mapped at 163 s. Each row adds to those above.

| Change | Associated | CPU seconds of the whole run's backfill |
|---|---|---|
| None | 678,000 | 41 |
| A long wave waits for 97% of the arrays. Thick stretches get windows of 120 s. A new sound is checked within 1.2 half ranges of its reports, and not 2.5. Copies are not sought where no event holds an owed report. | 562,000 | 32 |
| A held report is doubted only if a quarter of its event misfits, or if it fits a neighbour within 260 m and 1 s. | 439,000 | 26 |
| A doubted event gets the smaller box too, a grid sifts points before the trees do, and slight seams are searched by their events. | 418,000 | 24 |

That is 106 µs for each owed report, where it was 185. The first sweep associates 252,000 reports for 208,000 owed. The rest is the looks of 480 s at stragglers, late arrays and seams.

| | Recall, three arrays, from the start | Twins left | Ghosts left | CPU seconds |
|---|---|---|---|---|
| Seed 61, before and after | 99.887%, 99.879% | 0.014%, 0.014% | 0.034%, 0.028% | 41, 24 |
| Seed 63 | 99.933%, 99.939% | 0.025%, 0.025% | 0.006%, 0.006% | 26, 20 |

**The wait has a cost.** Seed 61's first sweep began at 190 s, and had begun at 144 s. Its second sweep, at 242 s, is gone, so 99.97% of the cold start's sounds
were located by 203 s, where that took 244 s. A part with under 100,000 reports in its past does not wait, so small sites lose nothing.

With the quicker locator and the margins of 900 m that came afterwards, seed 61 takes 16.5 s, or 74 µs for each owed report, and seed 63 takes 12 s, or 175 µs.
Seed 63 then leaves 0.037% of its sounds doubled. Its small parts do not wait, and each late batch of arrays has its own pass over their past.

## An outage

All 2,000 arrays of seed 71 were cut off for 100 s, under their true calibration. This is with the quicker locator. The replay's jobs take no time on its clock.

| Windows | µs for each owed report | Sounds missed, of 7,448 | Twins in the run | 99.9% located, after the link came back |
|---|---|---|---|---|
| 30 s | 57 | 1 | 3 | 47 s |
| 120 s | 51 | 2 | 2 | 51 s |

## Seams

Each district's first solve moved its quiet ground by 20 to 180 m. That strained the distances of 190 to 320 arrays by over 10 m, and each owed twelve minutes.
So the harm of a strain was measured: 100 arrays in two districts, with one of them aside for good, and no second look.

| Aside | 10 m | 15 m | 20 m | 30 m | 40 m |
|---|---|---|---|---|---|
| Twins ever, seeds 3 and 4 | 0, 0 | 0.5%, 0.2% | 1.9%, 0.6% | 5.8%, 2.2% | 8.8%, 3.8% |
| Sounds lost | 0 | 0 | 0 | 0 | 0 |

A strain of 12 to 40 m is therefore searched by its events alone, in `site/backfill/seam_twins.py`. Only the reports of near pairs that share no array get a look.
The checkpoint stays at the earlier epoch until that search has ended, so a new leader makes it again. A larger strain, a join of frames and a thin margin still owe all their reports.

| On the live site's archive | Before | After |
|---|---|---|
| Arrays that owe all their reports, for three solves | 188, 267, 324 | 17, 41, 57 |
| A look at 30 s of them, with its search for copies | 2.5 to 5.2 s | 1.3 to 2.0 s |
| The same, reading only the arrays within four half ranges | | 0.9 to 1.5 s |
| The search of 120 s of events | | 0.3 to 0.6 s |

The backfill's process also keeps its sifted lines and its epochs between jobs, which was not measured by itself. Live, all this took it from 31 to 17 µs a report over 175 s.
The calibrator's solves differed between those two runs.

## Wrong guesses

- That the full looks came from events of few reports. Letting those go changed the count by 3%. One held report in seven fits some other event by chance, and was taken for a twin's.
- That a higher bar on the strain would do. Twins begin at 15 m.

## Not built

| Option | Why not |
|---|---|
| Look back only to a seam's last look | Two bad maps in a row would leave the first one's twins. |
| Pass over a free report whose array has fitting ones before and after it | A takeover's gap and a withdrawal look just the same, and their sounds would be lost. |

## What stands in the way

Before any solve the live backfill took 3 to 9 µs a report, which is near its floor. Association takes 20 µs for each report that it is given, with the quicker locator, and publishing takes
6 µs for each owed report. A look at a few arrays still unpacks about 0.25 s of blocks for each window, and sifts the whole feed's lines once, since lines are not stored by ground.
