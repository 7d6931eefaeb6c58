# Warm standbys, and where a part's time goes

**Problem.** Six machines could not spare one at 65,000 arrays. In the mapped run their cores took 165 µs for each of the site's reports, and
the backfill 66 µs, with no backlog. The median wait was 0.3 to 0.6 s, and cores were sometimes silent for 2 to 4 s.

Every figure here is from a single run, on six cores of a busy machine.

## The roofline

The locator is 58 to 71% of a holder's samples, and its profile is flat. The arbiter is 7 to 13%, and the chores 3 to 6%.

| µs for each of the site's reports, with margins of 1.2 | Before | The least that this design needs |
|---|---|---|
| The holder, at 70 a report | 84 | 84 |
| Its standby | 60 | 8, to follow the feed; 12 more to take each report in |
| The backfill | 30 to 66 | 4, to read each report and event once |

## A standby that is told the answers

[standbys.md](standbys.md) and [seats.md](seats.md) compared a hot standby with a replay at the takeover, which stalls for seconds.

| Option | Why, or why not |
|---|---|
| Send the holder's memory to the standby | It changes by about 10 MB a second, by reckoning. Not built. |
| Replay at the takeover, with tracks made from the feed | It would add about 0.6 s, by reckoning, and learn no habits. Not built. |
| Read each report at once, and search the unexplained ones at the takeover | It needs a second way to search. Not built. |
| **Read only as far as the holder's lines go, with tracks made from them** | The takeover is the ordinary locator, going on from there. |

`python -m bench.alternatives.takeovers WORLD --ways hot warm` compares the two, and the hot way still serves loads under 2,000 reports a second.

| An uneven park of 9,000 arrays (8101), 6,804 sounds round five losses | Hot | Warm |
|---|---|---|
| The standby's µs a report, beside the holder's | 48 and 63 | 27 and 71 |
| Sounds lost; ghosts; twins left; misses | 7; 4; 3; 1.04% | 7; 4; 5; 1.03% |
| The takeover's first step | 210 ms | 111 ms, which covers only its first 1,000 reports |

On `camps`, `rain` and `saws` (7302), warm standbys lost 10 of 1,591 sounds round the losses where hot ones lost 9, with the same ghosts and twins.

Seeking saws was over a quarter of the warm locator's time, so it now tries one seed in five. On three real nodes at 11,100 reports a second, the holder then took
0.79 of a core, the warm standby 0.28 and a cold core 0.07.

At first each takeover brought six needless revisions. A track that is only updated, and never fitted, has too wide a covariance, so its first real fit seemed to have shrunk.
It is now fitted at each line.

**The cost is a longer stall.** A paused node's two parts stood still for 0.81 s, where hot standbys had taken 0.51 to 0.64 s. The gap is located after the takeover, so the slowest 1% of
those 20 s left the core 1.05 s after their reports. A cold core gains, since it too makes its past from the feed: one stalled for 1.05 s, where a replay had taken 4 to 5 s.
A spare also loads its ground first, which took 0.2 to 0.4 s, and as long again for the feed's past. That stall was not measured as a whole.

## The backfill

A part had 500 stragglers every 31 s, whose times spanned 55 s. So each moment's reports were read 3.8 times and its events about six times, half of those to seek copies.
On a busy part they now wait until their half minute is complete, and no copies are sought for them. Their sounds come 40 to 75 s late, where it was 25 to 55 s.
The search for a wrong clock's events decoded every line and report of the part, for 25 to 35 s. It now reads only the suspects' lines.

Neither gain was measured. In the run that was meant to, the backfill took 1.5 cores where it had taken 0.4. Lines that may repeat another had meanwhile been given a search for copies each, which
made 254 jobs in two minutes. A busy part now makes those searches together, every 30 s. That run was not repeated.

## The wait

| Three nodes, one part of 11,100 reports a second; ms | Median | Slowest 1% |
|---|---|---|
| A request's acknowledgement, for which its gateway's next request also waits | 51 | 179, with faults |
| From a report's receipt to the core's step | 24 | 71 |
| To its proposal | 40 | 129 |
| To its batch leaving the core | 46 | 150 |
| From there to the verdict | 18 | 58 |
| From the third report to a client, with the locator's own holding | 118 | 479 |

Among three parts, a proposal waited 30 to 45 ms for the last verdict, where a sole writer's waits 6. Several batches in flight would save about 30 ms. But a void deal would have to void
what later batches built on it, across ids that are still provisional. That was not built.

Measured steps were scaled to other loads, and put through a queue. The slowest 1% waited 61 ms at 0.7 of a core, 176 ms at 0.85 and 366 ms at 0.9. A core on a full machine does not get
a whole processor. So each of several parts now splits at 0.71, where it was 0.85.

## Pauses

A copy of the core timed the pieces of each step, on 24,000 arrays in three parts.

| Cause | CPU time | Change |
|---|---|---|
| A new or cold core located 6 s of reports in one step, and a late one all that had come | 2 to 3 s, by reckoning | A step takes 1,000 reports. |
| Past 60,000 events, the cache dropped 35 s of them at once | 60 to 200 ms | It shrinks by 2,500 a second. |
| The backfill's offers read seconds of the feed for incidents | 100 to 290 ms | A step reads a quarter as much, and only once. |
| The backfill's refits in a crowd | 100 to 200 ms | A contested sound ends the step, and the backfill waits while the core is behind. |
| A new core reads 20 s of the feed | 130 to 260 ms | None. It is not ready before that. |
| Losing ground sifts the cache | 250 ms, once | None. |
| An epoch that moves every array | 80 ms | None. |

On overfull cores such steps took six to eight times their CPU time, which gave silences of 2.1 and 2.4 s. That and the first row are the likely causes on the province, but were not proved there.
A node that is itself paused also logs that its core was silent.

## One more double in `test_parts_like_one.py`

Seed 2 published two echoes that one sound node did not. The guess had been the scatter of receipts. A bare locator showed otherwise: other steps changed nothing, but a start 8 s later gave both,
and the elder's bearings of strays removed both. The cores that made them had been restarted. A busy part stored no such bearings, and no part did in its first checkpoint.
Each now stores those of its 500 most echoed arrays. That removed one of the two, and the test passes with its bound unchanged.

## Brought back, after 0.7.0

The sections above are of commit ed1d72f2, which was not shipped. Its warm standbys and bounded steps were applied again to the later locator, without
its shedding. The one piece of new state that a follower had to carry was the search for a bullet's flight at a track's close.

| `bench.alternatives.takeovers`, a loss every 8 s, no backfill | Sounds round the losses | Lost: hot; warm | Twins left | Ghosts |
|---|---|---|---|---|
| 24 scenarios, seeds 9141 and 9145, with an uneven park of 9,000 arrays | 7,906 | 73; 73 | 5; 5 | 7; 6 |
| `dawn`, `chorus` and `mixed`, seed 9141 | 797 | 158; 175 | 1; 1 | 2; 0 |
| `dawn`, seeds 9142 to 9144 | 546 | 108; 119 | 0; 0 | 3; 2 |

`forest`, `drop` and `quiet` gave no figure in a minute of sound, and `year`, `province` and `reserve` were not run.

**In birdsong a warm takeover misses two sounds in a hundred more.** The holder keeps those sounds back for evidence, while its other lines pass their reports.
The standby then never searches them. Keeping a further 1.5 s of reports back recovered 17 of 25 on two seeds, but would add that much work to every takeover.
Their reports lie within the 5 s that every checkpoint leaves to the backfill, so it was left.

On the park, a standby that stepped every 120 ms took 17 µs a report, and its holder 63. In the benchmark, which steps every 40 ms, it took 25 where a hot one took 51.

### The phases of a stall

`python -m bench.seats DIR --nodes 3 --arrays 16000 --part-hz 9000 pause:leader pause:holder pause:etcd` times them, for three parts. Each column is one run of three
faults, on a machine at a load of 20 to 27. The last has a faster locator too, and the second and last ran a profiler in a term's first steps.

| Seconds after the fault | Warm, as revived | The same | Early start | And the faster locator |
|---|---|---|---|---|
| The seat is suspected | 0.28 to 0.30 | 0.27 to 0.35 | 0.26 to 0.32 | 0.27 to 0.30 |
| The claim has landed | 0.36 to 0.38 | 0.36 to 0.60 | 0.34 to 0.41 | 0.35 to 0.38 |
| The stall ends | 0.66 to 0.70 | 0.71 to 1.25 | 0.50 to 0.66 | 0.50 to 0.58 |
| Reports still waiting as the term begins | | 2,800 to 3,400 | 0 to 2,400 | 60 to 660 |

The first step of a term was the largest phase. It tied a thousand old tracks to their events, located a thousand reports, and searched 20 s of reports for
unplaced sounds, all before its first line. *Early start* is three changes, which were measured only together:

- The node tells its standby as soon as it suspects the holder, so the reports that were kept back are located while the claim is on its way.
- Tracks that only stand for lines of the feed are tied last, 200 a step, or when they are about to change.
- The search for unplaced sounds waits until the core has caught up.

Detection is now the largest phase, and alone exceeds the aim of 0.35 s. A live holder's beats are 0.1 s apart, and it is given 0.2 s and three round trips.
The variant `hasty` of [timeouts.md](timeouts.md) halves that, but a pause of 0.15 s then costs a seat. A patience that followed each holder's longest recent gap
was considered. Twice that gap is no shorter than today's, so it was not built.

### Silence when frames joined

Lines wait while a core makes a new epoch ready. If that epoch had replaced their frame, each was then solved again, at up to 20 ms, in one step. The earlier bound
covered only inherited tracks. A step now makes eight such refits, and the backfill gets the rest. `tests/site/test_warm_standbys.py` shows that, with no sound lost.
That these were the 47 s of [ladder.md](ladder.md) is inferred from its profile, and was not run again at that size.
