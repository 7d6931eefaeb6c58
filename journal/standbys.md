# Standbys: a majority stays hot

**Problem.** Every node located every report, so that any of them could take over within a second. Three cores took 285 µs a report on an uneven site of 9,000 arrays,
where 110 were allowed.

## Hot, or a replay

`python -m bench.alternatives.takeovers` loses the leader every 8 s, with no backfill, and scores the 4 s round each loss. The worlds are of seed 7302, and the park of 7301.
Each cell gives the sounds lost, the ghosts, and the ellipses that missed. The twins left were the same in every row, but for one more in the third on the park.
On the small worlds the third row is from a later locator, with which a hot successor gave 5, 2, 0.9%; 9, 4, 0.8%; and 7, 0, 0.9%.

| The successor | `camps`, 890 sounds | `rain`, 1,128 | `saws`, 642 | `park`, 9,000 arrays, 2,716 |
|---|---|---|---|---|
| **Hot** | 5, 3, 0.6% | 9, 4, 0.7% | 7, 0, 0.8% | 3, 1, 1.6% |
| Cold until 3 s before, when it replayed 6 s | 5, 3, 0.7% | 13, 5, 0.6% | 7, 2, 0.7% | |
| The same, as it now replays: up to 30 s | 4, 2, 0.9% | 9, 5, 0.9% | 7, 1, 1.0% | 3, 0, 1.4% |
| Replays 6 s, and leaves out the first 3 | 5, 4, 0.7% | 15, 6, 0.7% | 6, 2, 0.6% | |
| Replays 3 s | 5, 4, 1.0% | 17, 8, 0.9% | 3, 2, 0.7% | 4, 3, 1.6% |
| Replays 3 s, with the leader's learned habits | 4, 4, 0.9% | 16, 6, 0.8% | 3, 4, 0.9% | |

A replay of 3 s added 17 to 43 ms of CPU to a takeover on the small worlds, and 770 ms on the park, on a crowded machine. With 0.3 to 0.4 s to notice the loss, that breaks the promise of a second.
It also widened the saws' median ellipse from 11 m to 14 or 15.

The guess was that a new locator lacks the arrays' habits, and that a checkpoint of them would mend it. They changed little. What it lacks is more likely the last half minute of sounds, which vouch
for their spots in rain, and from which a saw's place is averaged. The habits would also be some hundreds of bytes an array in every checkpoint.

**A rule by load** would replay wherever that takes under 0.15 s. But 0.15 s for 3 s of reports means that a hot standby costs under 5% of a core there. So the rule can save no more than that,
and pays in answers. It was not adopted.

## What was chosen

A majority of the replicas stay hot, so any loss that the log survives leaves a hot core, whatever the timing. No node announces anything: each ranks itself by the beats that it already hears.
If two disagree for a moment, one more core is hot. A quiet site's cores all stay hot, since that is nearly free, and their habits take days to learn.

In one process, on the park, a leader took 80 µs a report, a hot standby 48 and a cold core 7. At Fernmoor they took 77, 40 and 6.

On three nodes, the leader was lost once the spare core had gone cold, and the next leader as soon as the first was back (`python -m bench.service --fault F --twice`). The machine's load was over 50.

| Fault | Stalls, in pairs |
|---|---|
| Paused, 800 arrays; there was a second between the two | 0.44, 0.43; 0.44, 0.51; 0.45, 0.45 s |
| Killed, 3,000 arrays | 0.49, 0.52; 0.54, 0.54; 0.53, 0.53 s |

In one run of the promise check at Fernmoor, with single losses 35 s apart, the worst client stalled for 0.43 to 0.50 s when the leader was cut off, 0.43 s when it was killed and 0.61 s when it was paused.

## Parts

The site of 9,000 arrays turned out to be cut into three parts, since its crowded districts count for more than their reports. So it already had only two locators for each piece of ground, and gains nothing from the above.
Its margins were 36% of the load in three parts, 44% in four, and 14% in two. A part is now given up to 7,500 reports a second in place of 5,000.

## The roofline of the cores

| µs a report at 9,000 uneven arrays | Measured in one process | With the locator at its floor |
|---|---|---|
| Two locators, with margins of 14% | 2 × 1.14 × 34 = 78 | 46 |
| Arbitration, packing and chores | about 32 | 14 |
| Two cores that follow the feed | 14 | 4 |
| All | about 124 | 64 |

Three live nodes took **180**, on a machine with more work than cores, so the budget of 110 is missed. They took 214 in three parts and 204 in two, before the last of the
[locator's tuning](locator-speed.md#by-instruction) and with a slower writer of lines. The leader's core is a quarter of it. The gap to the table was not traced; a live core
steps every 10 to 20 ms and shares its caches. Only a site with no standbys could come well under the budget.
