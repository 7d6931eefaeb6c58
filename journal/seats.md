# Seats for parts and districts

**Problem.** A site had two seats, and one core arbitrated for all of it. Other nodes located its parts and sent their proposals to that core, so
the site stopped at about 20,000 arrays however many machines it had. Each part and each district now needs a seat: about 170 on twenty nodes.
A lost machine must still stall no ground for more than a second.

All live figures are single runs on one 32-core machine that other work kept at a load of 30 to 60. A stall is the longest time in which no node
applied a line of a part, from `python -m bench.seats`. It leaves out a client's own move to another node.

## Hot standbys, or a replay on a spare

Three nodes held 14,000 uneven arrays in two parts of the usual size. `--variant spare` in `bench/alternatives/node_variant.py` runs no standbys:
a spare process takes the part, and reads its last 6 s again.

| | **Hot standbys** | Replay on a spare |
|---|---|---|
| CPU of the cores; of everything | 1.78; 3.66 cores | 0.86; 2.37 cores |
| A holder that leads etcd is paused | 0.51 s | 3.9 s |
| The same, killed | 0.64 s | 4.5 s |
| The leader is paused | 0.59 s | 5.4 s |
| Sounds within 2 s of their third report | 99.8% | 86.5% |
| Recall at the end of the run | 99.8% | 96.0% |

So standbys double the cores' CPU, and are kept. The review had estimated a stall of about 1 s, for a replay of 3 s on a free core.
By proportion, so short a replay would have taken about 2 s here. A cold core also starts seconds behind, and twice it had to skip ahead. The missing 4% were still
owed to the backfill, which gets no CPU on a full machine. The spare remains for a part that loses both its nodes, which therefore stalls for as long.

That stall was looked at again for a timeout or a wait that could be shortened. The seat passes within about half a second, as the first column shows, and the
rest is the CPU time of the replay. So only a faster locator or a further standby would shorten it, and neither was tried.

## Stalls with six small parts

| 6,000 arrays on four or five nodes | Its own parts | Other parts |
|---|---|---|
| Killed, and it did not lead etcd | 0.55 s | 0.09 s |
| Killed, and it led etcd | 0.80 s | 0.28 s |
| Paused, and it led etcd (twice) | 0.84, 0.58 s | 0.29, 0.33 s |
| Stopped cleanly, at first (twice) | 0.33, 0.39 s | 0.34, 0.15 s |
| Stopped cleanly, once it also gave up etcd's lead first (twice) | 0.23, 0.15 s | 0.12, 0.14 s |

At first a node that had just handed its seats over looked like the best place for etcd's lead, and was given it as it stopped.
Keeping that lead off every part's holder was tried too. It moved the lead onto each node that came back, just before that node was given parts, so it was dropped.

## Who makes a handover

The first design had the holder resign once the preferred node's beat said that it was ready. That passed every test in virtual time. On 65,000 arrays with full machines
the beat was often stale: the successor was no longer ready, the former holder claimed the seat again, and resigned again, six times in 2 s.

Now the successor claims, by its own present readiness, and the ledger takes that claim although the holder is alive. The seat is never vacant, and a node that is not ready does nothing.

## When a late holder should give way

The first rule moved a part whose core was 1.5 s behind to any standby that was ready. But a holder also arbitrates, so on a full site its standby always looks better.
The leader's seat went to and fro five times in three minutes, and each move cost a backfill. Three rules replace it:

- A late holder gives way only if it gets under 40% of a processor.
- A node whose holder is short of CPU time makes its own standbys cold. So equally full machines have none that is ready.
- A core that is busy and silent keeps its seat for 8 s, not 2 s, if no standby is ready.

They were put in together, so what each gains is not known.

## The cost of many seats

Each seat used to have a task, and an observer of every record. Now one task looks at all of them, only when the earliest silence could have run out, and a record touches only the seats that it names.
One node in virtual time applied the beats of 19 others, two a second each. It took 0.90% of a core with two seats, and 1.12% with 170. Taking the changes for the archive went from 9 to 70 µs.
Twenty holders would each beat ten times a second, so among eight nodes or more a part's own records stand in for those beats.

## What a core is sent

| Option | Why, or why not |
|---|---|
| Every report | At the reserve that is 17 MB/s for each core, nearly all thrown away. Not built. |
| Only its own, with placeholders for the rest | A neighbour's line may list a report that the archive still lacks, and a placeholder would look withdrawn. Not built. |
| **Only its own, and the rest in shared memory** | The node writes each row once. History stays complete, and a job of the backfill no longer carries a copy of the newest rows. |

At 65,000 arrays, sending to the cores was 7% of a node's samples. On 800 arrays and three nodes, run side by side, the site took 1.67 cores before all this work and 1.69 after.
The wait was 45 / 302 ms before and 48 / 318 ms after (p50 / p99), and each process had grown by 15 to 19 MB.

## A takeover brings a few revisions

`test_parts_like_one.py` compares five failing nodes with one sound node. It first took the bound of the crews' tests, 0.5% more lines, and gave 0.3 to 1.2% on four seeds.
The guess was that a node took its parts back too soon after catching up. Making it wait changed nothing. The extra lines come in bursts at each takeover, and add reports to their events.
A standby takes its reports in steps of 125 ms, so its last proposal of a track may have more of them than the holder's had. The crews' tests stepped all cores together.
The test now allows five lines for each takeover. `tests/site/test_parts.py` steps its cores together, and keeps the old bound.
On eight seeds since, with fewer handovers, there were 0 to 0.8% more lines. They doubled 48 sounds in all, against 49 for the sound node.
Seed 2 alone fails the bound on those, with ten against eight. The two runs receive their reports at slightly different times, and differ by up to three either way.
That explanation was wrong: see [warm-standbys.md](warm-standbys.md).
