# The locator's speed on a large site

**Not shipped.** The code, and the documents and tests that this names, are in commit 400a5a8.

## The problem

In a cell of 6,500 arrays the kernels took 38-52 µs a report on a shared AMD EPYC, and about 100 µs on busy 4-core machines. They run twice, on the leader and
the standby. The aim was half, with the same answers. We reached 0.55-0.8 of the time, and gained most when the machine was busiest.

All figures are CPU time in `Locator.step` for one world of 5,000 arrays (158,806 reports in 40 s, true calibration, a call every 25 ms), unless another is named.
It is the world that the changes were tuned on. The machine's load moves a figure by a factor of two, so versions ran at the same moment, and only figures in one
row compare. "Cold" means no huge pages, and 48 MB written between calls to empty the caches. Nothing was measured on the 4-core machines.

## The roofline

The profile by function was flat, but the profile by instruction was not. The samples fell on the first load of a listener, a ring, a report or a track: 98% of
`_sum_district`'s on one such load, and about 70% of `best_report`'s and `_find_partners`'s on five or six.

A report visits some 150 arrays: about 50 for partners, 40 for its district, 40 for a run's seed, and 80 witnesses each time a track is judged. A visit was a chain
of up to five dependent misses: the listener's head, its count, the ring of times, the ring of serials, and the report. A branch that cannot be foretold stood between
one array and the next, so the misses did not overlap. No table began on a cache line.

The floor is the same traffic on a site that fits in the cache. `fernmoor` at 200 arrays takes about 20 µs a report. The large site now takes 22-24 µs on a calm
machine, so it is within a fifth of that floor. The rest is arithmetic, much of it chains of square roots and divisions:

| Work, with all that it calls | Share of the kernels |
|---|---|
| Searches: triples 13%, drafts 10%, partners 7% | 31% |
| Tracks' deadlines, with the tracing of bullets (7%) | 20% |
| Births, with their first lines | 12% |
| Joining a track | 9% |
| Seeds of runs | 8% |
| Intake | 6% |

To halve that, the locator must decide to look at less, and its answers would change.

## What each change gained

| Step | Before | After | Cold, before | Cold, after |
|---|---|---|---|---|
| 1. Layout, prefetching, and the grid by columns | 32.8 | 23.0 | 42.0 | 29.6 |
| 2. A sieve of each track's arrays; posts prefetched | 23.0 | 21.8 | 29.6 | 30.1 |
| 3. More tracks prefetched; witnesses out of reach skipped | 22.8, 24.3 | 22.4, 24.1 | 34.1 | 34.0 |
| All, at a load of about 30-80 on 32 cores, eight runs and three cold | 26-55 | 20-32 | 51-67 | 34-44 |

Step 1 is nearly all of it. Its parts were compiled together and not timed apart:

- Rows begin on cache lines and fill an odd number of them. A listener's first line holds all that a neighbour asks of it, including the time of its newest report,
  which spares the ring altogether when the array has been silent.
- A ring holds each time beside its serial.
- Each link of the chain is prefetched for all the arrays of a search before the next link is followed for any. The next three reports' own records are prefetched too.
- A column of the grid is scanned as one run of posts, cut to the circle's chord.

Steps 2 and 3 are within the noise. They stay because each removes misses that the profile showed, such as the 64% of `_best_track` spent reading members only to
learn their arrays.

At 200 arrays there is little to fetch. Alone on a core, three pairs of runs gave 19.3-22.0 µs before and 20.2-22.5 after. With both versions sharing one core,
eight pairs out of eight were 7-11% faster after.

The proposals are the same bit for bit on the large world. They are also the same, streamed with recalibrations and as a batch, on `fernmoor`, `rain`, `sky`, `saws`,
`camps`, `rifles` and `dawn` (200 arrays, seed 11042, both generators).

## What was tried and left

| Option | Result | Why it was left |
|---|---|---|
| Prefetching the posts about the next report | 22.4 → 22.4, 24.1 → 24.6; cold 34.0 → 33.6 | No gain. |
| No loop vectorizer | 22.4 → 22.2, 24.6 → 25.0; cold 33.6 → 32.5 | Within the noise, and the switch is global. |
| `fastmath` (`arcp`, `contract`, `reassoc`, `nsz`) | 22.4 → 22.3, 24.6 → 21.7; cold 33.6 → 33.6 | Gains at most a tenth, and replays could differ: see `locate/kernel.py`. |

## Wrong guesses

- Calls from Python were thought costly. `advance` takes 20 µs to call, most of it in unboxing three records. At 100 calls a second that is 0.2% of a core.
- An epoch was thought costly. With an unchanged calibration `prepare` takes 4-8 ms and `enter` 2-7 ms. An epoch that moves many arrays was not timed.
- Work that grows with the site was suspected. The only such loop, over the runs' slots in each sweep, takes 0.2%.
- Work for rain and song was suspected in calm weather. Pooling a district takes 4% and weighing songs 2%, and the first drop or bird needs both.
- First touches of the rings cost 1-5% while they fill, and nothing after. They were left, since touching them early would only move the cost.
