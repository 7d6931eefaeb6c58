# The log on twenty nodes

## The problem

The write path was tuned on three nodes and 15,000 reports a second. We read it again for twenty nodes and 195,000, and profiled a node with
`python -m bench.thin_log --nodes 20 --own 0.05`. That node took 0.8 to 0.9 of a core, 0.45 of it on the event loop, and 1.5 GB. Its longest turn was 23 to 52 ms.
Nothing in its profile stood out: applying reports is 40% of the loop, and the archive's compression is on other threads. About 0.5 GB is each array's last 64 reports,
which spare it from looking repeats up. So we left that, and changed what would fail only in a bad moment.

## What was changed

| What | At the reserve it would have meant | Now |
|---|---|---|
| A queue of 20,000 reports | 429 during any election, on a node that takes much of the site's traffic | 3 s of what the node usually stores |
| 4 to 8 MB of recent entries | A node that is half a second behind reads them from etcd again | 5 s, up to 64 MB |
| Entries of up to 256 kB | Each etcd member keeps its last 6,000, which is up to 1.5 GB, and was Go's whole allowance | 100 kB, so 0.6 GB |
| After a stall, each node appends for itself for 2 s | 800 entries a second, each sent to twenty nodes | About 270, by spacing them by the number of nodes |
| Districts' versions went at once, in entries of their own | After a new plan, 130 pieces of 256 kB ahead of every beat | They share entries, and the site's together take at most 6 MB a second |
| Counting absent names gathered each unplaced array's row | 5.9 ms of the loop at a cold start, each second and for each district's round | 0.3 ms |

The last row was measured, and the third is below. The others are arithmetic, and each but the second has a test in virtual time.

## etcd with twenty followers

`python -m bench.wide_log` writes 9 MB a second through five members to twenty followers, with their folders in memory. These are single runs beside other work.

| Entries | Go's allowance | A member's memory | The leader; another member | Delivery at p99, once it holds 6,000 entries |
|---|---|---|---|---|
| 225 kB | 1,536 MiB | 1.8 GB | 0.50; 0.14 core | 134 to 291 ms, from 17 before. The worst was 1 s. |
| 100 kB | 1,536 MiB | 1.7 GB | 0.66; 0.19 | 9 to 13 ms |
| 100 kB | 1,024 MiB | 1.3 GB | 0.72; 0.21 | 11 to 14 ms |

The allowance is now 1,200 MiB, which leaves some slack. A member's disk held 0.5 GB. The second run stalled for 2.7 s in its first 25 s, which we did not explain.

## Spreading the workers

Every worker watched etcd's leader, which would send 170 MB a second at the reserve. Spreading them was first refused, since any replica's loss would hold up three workers.
But on twelve machines the leader's already spent a tenth more of its time in the kernel than the others, for 48 MB a second, and was among the fullest.

| `bench.wide_log`, once each, with folders in memory | The leader; another member, in cores | Delivery, p50 / p99 |
|---|---|---|
| `--no-spread` | 0.69; 0.20 | 4 / 8 ms |
| Spread | 0.36; 0.25 | 3 / 5 ms |

Workers spread only while they together read over 20 MB a second, so a province on six machines is as before. A worker leaves a lost or late follower as a replica leaves its own member,
by the timers after about a quarter of a second. That stall was not measured, and it may cost the worker its seats.

## The relay was given up after any stall

A record that was not back in time made its node append for itself for 2 s, and open a new link. But the gatherer is on etcd's leader, so a stall of that machine, or of the sender, delays both ways alike.
Now the relay is trusted again once both copies of a record land within 0.1 s of each other.

| Ten nodes of 9,000 arrays, each stopped for 15% of the time in bursts of up to 0.4 s. One run each. | Before | After |
|---|---|---|
| Records that passed the relay by | 34% | 6% |
| etcd; nodes, in cores | 0.66; 2.18 | 0.48; 1.85 |
| Mean acknowledgement; commit, ms | 42; 40 | 47; 31 |

With bursts of up to 70 ms on two nodes of six, no record had passed it by. On twenty separate machines 3% did, afterwards.

## etcd waited for a processor

On twenty full machines an append took a mean of 144 ms, though syncing takes 1 ms. The members ran for 0.35 of a core and waited for 0.7 to 1.1. Beats then took about the 0.2 s that means a node is
behind, so all nodes refused reports at once. A write passes through many threads of two members, and each waited its turn beside the node, the archivist and the cores.

| Three members, 70 entries of 100 kB a second, all three ways at once on four crowded processors. Twice. | Append, p50 |
|---|---|
| As it was | 1,279 ms; and a failure |
| A slice of 0.3 ms | Two failures |
| That, and a niceness of -15 | 7 and 10 ms |

The last is shipped. The trial shows only the direction, since the three competed with each other. On a less crowded machine, run one by one, the ways could not be told apart.

A province on six nodes of three cores tried more, with `bench.alternatives.scheduling`. Its host took time in the first and third runs.

| Mean ms, in three runs | Acknowledgement | Commit | A holder's queue | etcd's cores |
|---|---|---|---|---|
| As it was | 174, 39, 72 | 76, 26, 47 | 429, 118, 182 | 1.0, 0.6, 0.7 |
| etcd and the front in real time | 325, 36, 84 | 56, 23, 49 | 203, 114, 402 | 1.5, 1.1, 1.3 |
| The node too | 330, 31, 40 | 25, 20, 28 | 485, 97, 918 | 1.6, 0.9, 1.3 |

Real time raises etcd's CPU time by over half, probably because such threads have no timer slack. Raising the node halves a commit, but on full machines the holders then wait longer. Neither is shipped.

## What was not done

- **Probing before a large write is sent again.** A stall seemed likely to treble 9 MB a second. But each queue and each part has little in flight, about 1.5 MB for the whole site.
  An early `bench.wide_log` appended without that bound, on a starved machine, and never recovered.
