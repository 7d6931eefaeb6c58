# Ghosts in camps and among saws

**Problem.** Ghosts passed their 0.5% on the first generator's `camps` 2002, 2003 and 2005 (up to 1.1%), `offpeak` 8002 and 8005,
and `mixed` 8003. Listing each ghost line with the true source of each of its reports gave six classes. These seeds were then used for
tuning, so only the last table is fresh.

| Class | `camps` 2005, of 90 | `offpeak` 8002 and 8005 and `mixed` 8003, of 44 | What was done |
|---|---|---|---|
| A false run, made of what a camp's bangs leave unexplained | about 37 | 0 | A run must beat the leftovers. |
| A first line from three sounds of a camp | about 33 | 0 | It waits for more odds. |
| A revision with half its reports from each of two sounds | about 17 | 0 | A line lists only surer reports. |
| A vague run's line, with a neighbour's reports or far echoes | 0 | about 29 | Such a run has fewer lines. |
| Two saws under 30 m apart | 0 | 9 | Nothing: see the last section. |
| Chance and echoes | about 4 | about 6 | Nothing. |

## Camps

The stated odds were not borne out. On `camps` 2005 with the true calibration, first lines at log odds 4 to 10 had 34 ghosts where
their odds promised 3.5. On `camps` 2002 they had 9 for 5.2. What told the ghosts apart was the number of sounds located within 200 m
in the last 10 s. On 2005, first lines at log odds 6 to 10 had 12 ghosts in 924 with 13 or more such sounds, and none in 262 with under four.
On `fernmoor` 2% of sounds have six or more, so a rule that starts above four leaves it nearly alone.

The locator on the true calibration, on `camps` 2002, 2003 and 2005. Shares are means in per cent, with covering counted, and 2005's own
is in brackets. "Wait" is the share of sounds that are published over 30 ms after their third report. "Floor" is how far the share
within 2 s of the sound is below its floor, for which the Must is 1.

| | Ghosts | Twins | Recall, 4+ | Wait | Floor |
|---|---|---|---|---|---|
| No rule | 0.54 (0.78) | 0.99 | 99.75 | 4.9 | 0.66 |
| All three rules, and a first line waits even if that makes it late | 0.26 (0.36) | 0.74 | 99.76 | 12.5 | 2.14 |
| It never waits past 1.85 s from the sound | 0.31 (0.50) | 0.80 | 99.75 | 11.3 | 0.75 |
| It never waits past 1.97 s | 0.28 (0.44) | 0.78 | 99.75 | 11.9 | 0.80 |
| **Near the 2 s it needs 2 for each unit of crowding, not 5** | 0.27 (0.38) | 0.77 | 99.73 | 12.1 | 1.07 |

The last row was measured with 1.97 s and a listing bar half as steep again as the one that was kept. It trades the time row against
the ghost row, on camps at the edge of a site, whose sounds are 1.5 s old at their third report. Right answers come first. The first row still has the gate on a
fourth report, at the usual shift.

Each rule alone, on those three worlds and `camps` 11, added to a wait of 4 log odds for each unit of crowding:

| | Ghosts | Twins |
|---|---|---|
| Nothing, not even the wait | 0.55 | 1.01 |
| The wait | 0.36 | 0.85 |
| And a wait of 0.96 s in place of 0.48 | 0.35 | 0.83 |
| And a higher bar after the wait too | 0.36 | 0.84 |
| And a higher bar for a first line's reports | 0.36 | 0.85 |
| And a higher bar for a revision's reports | 0.27 | 0.85 |
| And no revision for a fourth report unless the fix moves | 0.31 | 0.84 |

The false runs appeared only under the service's own calibration, at a camp on the edge. A run's beams make faint bangs fail, which
leaves it more reports, so it fed itself for two minutes at a time. With the rule in `sustained/volley.py`, 2005 has no run lines where it
had 38, and its recall from three arrays rose from 98.8% to 99.3%.

## Vague runs

Of 3,177 run lines on the three worlds, those with a semi-major over 80 m had 26 ghosts in 437, and the rest 13 in 2,740. Three quarters of
the vague ones were published in the first 200 s, when headings are rough. A saw counts as one incident
and has some 25 lines, so most of its vague lines tell a ranger nothing. The first is kept, and one every 30 s.

This makes fewer doubtful lines, and does not make them truer. Splitting a blend would. Pairs over 30 m apart show in how one array's
bearings scatter (a median of 2.8 in log odds, where 99% of lone saws are under 1.7), and that was not built.

## Wrong guesses

- **That the rate of repeats at each array would show a camp.** It is in every report's gain already, and the share of ghosts
  was flat in it. Volleys and revving saws have a high rate too, and never mix.
- **That the backfill's low bar of 0 made the ghosts.** It made 5 of 90 in the camp, and its ghosts among saws were run lines,
  which that bar does not touch.

## Result

`bench/scenarios.py --ties with`. Shares are in per cent.

| Tuning seeds, first generator | Ghosts before | after | Twins before | after | Recall, 3+, before | after |
|---|---|---|---|---|---|---|
| `camps` 2002 | 0.44-0.50 | 0.30 | 0.9-1.1 | 0.81 | 99.86 | 99.86 |
| `camps` 2003 | 0.71 | 0.27 | | 0.43 | | 99.54 |
| `camps` 2005 | 0.98 | 0.40 | 0.81 | 0.68 | 98.81 | 99.30 |
| `offpeak` 8002 | 0.53 | 0.22 | 0.81 | 0.61 | 100 | 100 |
| `offpeak` 8005 | 0.50 | 0.42 | 0.51 | 0.60 | 99.80 | 99.80 |
| `mixed` 8003 | 0.61 | 0.43 | 0.66 | 0.64 | 99.15 | 99.15 |

| Seeds 11300-11302 | Worst ghosts | Worst twins | Worst misses | Median final semi-major | Worst recall, 3+ |
|---|---|---|---|---|---|
| `camps` | 0.19 | 0.60 | 0.89 | 13 m | 99.74 |
| `camps`, second generator | 0.23 | 0.71 | 0.85 | 16 m | **98.91** |
| `offpeak` | 0.12 | 0.49 | 0.50 | 21 m | 99.86 |
| `offpeak`, second generator | 0.34 | 0.68 | 0.55 | 17 m | 99.88 |
| `mixed` | 0.14 | 0.34 | 0.62 | 20 m | 99.86 |
| `mixed`, second generator | 0.27 | 0.49 | 0.74 | 28 m | **98.84** |

## What is still wrong

- **Two saws under 30 m apart** are one run, and a third of its lines have no majority: 12 of 36 on the three worlds, which is 0.3% of
  `offpeak` 8005's events. Those that were listed have an ellipse that holds both saws. The scorer lets only bangs cover each other, and was left so. Their
  bearings scatter no more than one saw's (a median of −0.6 in log odds, against −0.4), so no split can find them. A long overlap can take a world past 0.5%.
- **Recall** misses on two fresh worlds. Both missed before these changes too. The second generator's `camps` 11301 had 98.98% and has
  98.91%, and mostly loses sounds that three or four arrays hear in a camp. Its `mixed` 11302 never finishes its cold start, and has 98.84% either way.
- **A saw that runs inside a busy camp** is taken for the camp's leftovers.
