# The cost of a settled calibrator

[A sleeping calibrator](a-sleeping-calibrator.md) has since replaced both designs on large maps. The sampler, and the benchmark as it was, are in commit cd074b3d.

## The problem

The calibrator's budget is 40 µs a report. A profile of 800 arrays, from 200 to 900 s after a cold start, gave 97 µs with the profiler on.
The checker took 31%, the tracker 30%, solves 13% and the search for lone sounds 10%.

All figures are CPU time from single runs on an overloaded machine, so allow 20%. The first 80 s of one world gave 57 and 68 µs in two runs.

## Waste that was cut

| Change | Share of the profile before | After | Answers |
|---|---|---|---|
| The checker contracts its graph in two compiled loops. SciPy spent most of that time making small matrices. | 16% | 3% | The same groups on 30 random graphs |
| It finds each array's neighbours once a look, and looks at its long window only when a quarter is new | 15%, for the rest of the checker | 7% | A slight fault can be seen up to 20 s later, to the next round |
| No lone sound is sought among over 100 reports of which nine in ten are timely | 10% | 6% | Changed only on busy ground |

The second profile is of a restart, so the shares compare only roughly. The changes were not timed one by one, and fewer looks add to the first row's gain.

## Reading everything, or a sample

`bench/alternatives/sampling.py` reads 16 s in every 64. In the rest it reads only within 1 km of arrays that are in a quiet place, are unsettled or may have changed.
After the first minute that was 10 to 40% of the arrays. Each run below restarts from the true calibration and lasts 400 s, as in `python -m bench.settled_calibrator`.
The worlds were `fernmoor` with seed 81 for 900 s, and with seed 82, 2,500 arrays and uneven traffic for 600 s.

| | Before | Reads everything | Samples |
|---|---|---|---|
| 800 arrays, µs a report: first 80 s; later | 68; 82 | 42; 59 | 52; 65 |
| 2,500 arrays: the same | 42; 94 | 49; 81 | 75; 90 |
| Clocks' error, p95, ms: 800; 2,500 | 9.7; 8.6 | 10.0; 7.7 | 11.4; 9.6 |
| 800 arrays with 25 faults, µs a report after 80 s | 170 | 131 | 137 |
| Right to 30 ms after 8 reboots, s: median; worst | 11; 20 | 12; 43 | 11; 44 |
| After 8 steps of 80 ms | 12; 29 | 12; 29 | 26; 69 |
| After 8 moves | 30; 59 | 30; 60 | 30; 61 |
| After a step of 80 ms in 40 neighbours | not in 270 s | not in 270 s | 63 |

**The product reads everything.** The sample saved nothing, and found slight steps twice as late. The expectation was that it would halve the cost.
Sounds at the edge of the ground that is read have only some of their hearers. The checker examined seven conflicts in 260 s of a right map, probably for that reason.
Solves, audits and the search for lone sounds go by the count of all reports, so they did not get cheaper. A sampler that also thinned those might win. It was not built.

In the worst reboot the array was back in use after 11 s, but 46 ms out until 43 s. The cause was not traced.
The step in 40 neighbours is repaired in 49 s when it is the only fault. Among the others, over 15% of its reports stayed 80 ms out, and it was not repaired before these changes either.

## What is left

The budget is not met. At 2,500 arrays association takes 29%, two solves 23%, audits 16% and the checker 11%.
A restart forgets when the frame was last solved, so it solves at 100, 250 and 625 reports an array. The first of those is the test of an inherited bend.
Two thirds of the audits' time is the search for a rival place, which is made only for placements with few observations on record.
The state that is kept for each array was not lowered.
