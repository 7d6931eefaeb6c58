# Running districts on the nodes

## The problem

Districts ran only in `replay`. A live site had one calibrator, which took 344 s to map 9,000 uneven arrays and could not
hold 65,000. [docs/internals/districts.md](../docs/internals/districts.md#epochs-and-failures) describes what was built. All figures are of one
run on a shared, overloaded machine, so CPU times are good to about a fifth.

## Choices

**Only plans, versions and epochs go through the log.** In `replay` the planner sent each district an order with its seed, cut from a
calibration of the whole site. On nodes that would be 130 seeds of 400 kB from one process, and a lost order would need a protocol of its
own. Each district now compares its newest version with the newest plan, and cuts its own seed from the last epoch before that plan.
That works only if this epoch has every array's past, so a plan is not replaced until all its districts have answered. The price is that
plans come no faster than the slowest round: on a starved machine one waited over 100 s.

**The stitcher writes the plans too.** With two writers under one seat, an epoch of the old plan could land after the seeds were cut.

**A district is a thread.** Three ways were weighed.

| Way | Two districts that have just moved |
|---|---|
| Rounds in turn, on one thread (not built) | The one whose round took 30 s would have waited 114 s for the other's. |
| A thread each | They took 38 s and 121 s, for 32 s and 114 s of CPU, in 1,194 MB. |
| A process each | They took 30 s and 116 s, in 699 + 839 MB. |

A district of 3,400 arrays peaked at 850 MB over 2,000 s, of which 230 MB is the process's own, so two may share one.
Threads cost 6 to 20% more wall time than CPU time, and save a fifth of the memory. Solves are not staggered by any rule. A first version
queued them on one thread, but a district that waits for its turn repairs no reboot, and it was dropped unmeasured.

**Each district reads its own tiles.** The plan was one read for a whole node. On the archive of 65,000 arrays, a whole read costs
0.27 µs a report, and a district's tiles 0.08 to 0.15 µs for each report of the site. Six districts thus take 3% of a core, where one
shared read would take 1.3%, and would have to pass the rows between processes.

**Searches travel, and reports do not.** The first attempt pickled the screen's jobs with their data, an estimated 12 GB at 260,000 arrays.
It was dropped unrun when the screen was rebuilt from searches that name only arrays and a span of reports.

**Evidence is replicated as the version.** A map from ties has its kept sounds there. A map from sounds has only each placement with its
error, which a new calibrator uses as a prior. Its reservoir would be an estimated 30 MB a district, and changes all the time.
The priors turned out to be dropped too early:

| A quiet tract of 12 arrays beside busy ground, 20 minutes after its district moved | Greatest stated sigma | Error, RMS |
|---|---|---|
| Before the move | 0.9 m | 1.5 m |
| All priors go once half of the placements have outgrown theirs | 11 m | 2.9 m |
| A placement with thin new evidence stays out of the solve | 0.9 m | 2.1 m |

Judging "thin" by the information in the new reports alone was not enough, since it takes the sounds' places for known. With a sound a
minute in the tract, it left sigmas of 3.9 m. Counting the reports as well left 2.2 m.

## What the first large runs showed

65,000 uneven arrays on six nodes of one machine were cut into 32 districts. The first map came at 149 s, and 90% were in one frame at
about 310 s. The planner took 9 s of CPU and 373 MB, and the stitcher 12 s and 245 MB. A lost node's districts had new holders in about 4 s.

| Fault | Repair |
|---|---|
| A node lost the log for 0.4 s, won its seats back, and started six districts again beside the old threads. One process reached 2.3 GB. | A district's rounds outlive a break between two terms of one node. A round that nobody waits for is cut short. |
| A district that moved read all seven minutes of reports again. | It reads from 30 s before its version, and at least 60 reports an array. One first round fell from 36 s of CPU to 20 s. Another, whose version was minutes old, fell only from 46 s to 44 s. |
| Every plan held all epochs up for 10 s, since some district is always in a solve. | An epoch waits only for districts that gain placed arrays. |

A test in virtual time found that a restarted calibrator could withdraw a carried array's earlier place for good: see
[the bug](bugs/restart-forgets-inherited-places.md).
