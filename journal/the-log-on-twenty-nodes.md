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

## What was not done

- **Spreading the workers' watches over the members.** Every worker watches etcd's leader, which therefore sends 170 MB a second at the reserve, and needs a link of over 1.5 Gbit/s.
  Spread, it would send 60. But then the loss or the slow disk of any replica would hold up three workers, and their parts.
- **Probing before a large write is sent again.** A stall seemed likely to treble 9 MB a second. But each queue and each part has little in flight, about 1.5 MB for the whole site.
  An early `bench.wide_log` appended without that bound, on a starved machine, and never recovered.
