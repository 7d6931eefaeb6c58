# The cold start where traffic is uneven

**Problem.** With the busiest arrays hearing twenty times as many spots as the quietest, 90% of arrays took up to 1,156 s to
calibrate, against a target of 300 s. `camps` took 440-1,090 s, and once published an array 171-230 m out.
A quarter of a replay's time went on searching for unplaced arrays.

**Result.** Seconds until one frame publishes 90% of the arrays, on seeds not used for tuning
(`bench/time_to_map.py`). Uneven worlds were drawn 700 s long for the old code and 450 s for the new, so they
share their ground and districts but not their sounds.

| Seed | 101 | 102 | 103 | 104 | 105 | 106 |
|---|---|---|---|---|---|---|
| Uneven: floor (below) | 134 | 56 | 121 | 100 | 323 | 153 |
| at 4a556ab | 213 | 169 | 252 | 277 | 683 | 415 |
| at fb9ba88 | 140 | 92 | 135 | 207 | 360 | 181 |
| `camps`: floor | 191 | 391 | 199 | 276 | 296 | |
| at 4a556ab | 761 | 813 | 776 | 632 | 699 | |
| at fb9ba88 | 388 | 459 | 296 | 391 | 422 | |
| `quiet`: floor | 458 | 782 | 480 | 615 | 509 | |
| at 4a556ab | 722 | 1,098 | 717 | 1,159 | 821 | |
| at fb9ba88 | 710 | 882 | 488 | 668 | 828 | |

The uneven cold starts took 12-63 CPU-s, where they took 36-166. The old code published seven arrays up to
133 m out on uneven 104; the new one published none over 25 m out on any of these. One uneven seed and four
`camps` seeds still miss 300 s.

Trials below are of the calibrator alone, on seeds 1-3 (and `camps` 51) of both generators. The second
generator has no uneven scenario, so for these trials three quarters of its sounds were drawn from eight
Gaussian districts. The losing search is `_vote` in `calibrate/resect/search.py` at 4a556ab.

## What the sounds allow

Distinct 30 m spots that the tenth-percentile array has heard directly:

| World | 60 s | 120 s | 200 s | 300 s | 600 s | Took, at 4a556ab |
|---|---|---|---|---|---|---|
| even, seed 1 | 11 | 24 | 42 | 64 | 125 | 84 s |
| uneven 1 | 2 | 4 | 7 | 11 | 24 | 406 s |
| uneven 2 | 5 | 11 | 20 | 30 | 59 | 148 s |
| `camps` 1 | 1 | 4 | 7 | 8 | 17 | 542 s |
| `quiet` 1 | 0 | 2 | 4 | 5 | 10 | 887 s |

The product needed 15-20 spots. Fits started from the truth were sharp from about eight, so we took eight as
the floor; `bench/time_to_map.py` prints it. It is a yardstick and no bound: five good spots can do.

The same fits showed what we had overlooked. Receipt told each unplaced array's clock to ±20 ms, yet the search
tried ±4 s for all of them, and the fit left the clock free.

## The vote

With a clock, a report and a sound give a range, and with a heading they give a point. So the vote now runs
over pairs, not over cells. How well receipt tells a clock is learned from the placed arrays, so a slow radio
or a recording without receipts only widens the search.

The first version scored piles with the fit's own chance rate and found only 191 of 270 findable arrays. The
misses had no pile at all: the charge for unheard sounds swamped the coarse gains. On 401 findable arrays
from 17 snapshots:

| Charge for each unheard sound | Chance rate, times | True place is the top pile | Its 5th-percentile score | Median score of a hopeless array |
|---|---|---|---|---|
| 0.6 | 1 | 340 | none | 2.4 |
| 0.3 | 1 | 378 | 4.8 | 4.2 |
| 0.2 | 1 | 374 | 5.5 | 5.7 |
| 0.45 | 0.4 | 388 | 8.3 | 5.8 |
| **0.6** | **0.15** | **394** | **14.1** | **8.0** |

The next two piles add only four arrays, so rivals are fitted only once the top pile has passed. A search of
all Fernmoor costs about 3 ms with its fit, where it was 15-35 ms. Doubting the clock and the side costs 50
times the votes, so that is done only when an array's reports have doubled.

## When to believe a resection

In 2,269 searches the best false placement in another part of the site scored 20.5 nats, and the threshold
was 45. Half of the true, sharp fits scored under 43. It is now 19 plus the log of the places and clocks tried:
about 28 on Fernmoor.

Luck is not how `camps` goes wrong. On the seed that had published a wrong array, one fit had 48 matches' worth
of "support" and 44 nats, 827 m from the truth, **from two spots**. Repeats were discounted by 60 m squares, and
a camp beyond the map's edge is located so badly in range that it covers many. Spots are now counted by bearing and range from the array, and a
placement needs five, which must give 18 nats with each counted once. At 4.3 spots one of 2,843 accepted
placements was misidentified (107 m out, and published), hence five.

## Rings, and their drift

Newcomers' old reports are heard again at once, which locates sounds further out, and those place the next
ring. On uneven 3 that took the map from 372 to 795 arrays in 34 s. It was not measured without rehearing.

We expected the danger to be false placements. It was drift: of those 2,843, 84 were over 50 m out and 16 over
100 m, whatever their score or spots, mostly hundreds of metres beyond the solved map. A solve mends nearly
all, but three ways of publishing one were found, each in a trial:

| Published too soon | Out by | Now |
|---|---|---|
| Sharp against its own landmarks, beside a published array | 56-99 m, five arrays | It must bend no more than the map does |
| Beside a published array that no solve had seen | 54 m | It waits for a solve |
| By the first solve, whose matches were made with the wrong position | 99 m, with a sigma of 2 m | If it bent over 15 m before, it waits for a second |

The last rule cost 15 s until the second solve was made to follow at once.

## Placed is not published

With the new search alone, some worlds got **slower**. Seconds to 90%:

| | uneven 1 | uneven 3 | `camps` 1 | `camps` 2 | `camps` 3 | `quiet` 1 | `quiet` 2 |
|---|---|---|---|---|---|---|---|
| 4a556ab | 406 | 116 | 542 | 677 | over 730 | 887 | 641 |
| The new search | 314 | 181 | 549 | 521 | over 900 | | |
| And sigmas after each pass, with solves at 12% more reports | 264 | 92 | 448 | 477 | 731 | 888 | |
| And an early seed, and the first rule above | 259 | 91 | 510 | 500 | 660 | 1,045 | over 1,200 |
| And a young frame surveyed again from its first report | 256 | 91 | 302 | 302 | 489 | 621 | 686 |

A second run of the linker used to bring a full survey with it, and now it was never needed. Passes heard only
each array's last hundred reports, most of them from camps, so the rare sounds that had placed an array never
reached the solve. And on `quiet`, tracked clocks widened the bending to 11-20 m where true errors were 2-8 m.
Hearing everything again, with each clock as one line, cured both.

## Seeding early

The linker gives frames of 30-50 arrays after 25 s of peak traffic. Growing from those took even `fernmoor`
from 81 s to 143 s and four times the CPU: with a dozen spots each, resection creeps, while the linker a little
later joins everything at once. On slow sites it gave a first map in a third of the time. So the early seed is
used only after 75 s without a map.

## What still grows with the square of the site

Linking 140 s of the park takes 185 CPU-s (208 before), and 5,000 arrays take 24. The screen is 55 s of it,
shared among the workers. The larger wait is serial: 79 s (95 before), most of it in solving the pose graph.
Starting the last solve from the one before saved 16 s. We guessed that the second round of closing slits was
needless, and it is not: at 5,000 arrays, 50 sure new links missed the first solved map by over 200 m.

With no hint of place, finding an array's neighbours is a nearest-neighbour search in which true neighbours
share under half their reports. We estimated, and did not build: screening a third of the pairs first (about
half the work), correlating by matrix products (a fifth), and hashing runs of reports (N^1.6, with a constant
that loses at 20,000). None is linear. A search for one leftover array is likewise linear in the site, so it
has a budget in each round.
