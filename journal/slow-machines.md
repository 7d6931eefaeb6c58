# Nobody waits for a slow machine

## The problem

Every node applies the whole log. On six virtual machines, one whose host took a third of its time fell seconds behind, and still answered. Its acknowledgements took 301 ms
on average where the others' took 73 to 113, and its deliveries 538 ms for about 105. Its gateways, clients and parts stayed with it, and it could be given etcd's lead.

`bench.park local --slow N --stolen SHARE` makes such a machine, by stopping a node's processes for 10 to 70 ms at a time.

## The measure

| Candidate | Verdict |
|---|---|
| The age of the last entry applied | It needs clocks that agree better than the 0.1 s to which the service's do. Not built. |
| Stolen time, from `/proc/stat` | It misses slow processors, other programs and a node's own load. It is used only to place parts. |
| **The round trip of a node's beats, against the other nodes'** | It is what a gateway waits, it was already in every beat, and a slow log moves nobody. |
| **How late the loop runs a timer** | A slow gatherer slows every node's round trip alike, so this is needed too. It also shows who has time to spare: 2 to 11 ms on healthy machines, 17 to 23 on overloaded ones, and 31 on the slow one. |

A node that lags says so in a header and in a comment of the feed. Answering 503, or ending its streams, would have reached old clients too. But a caller that knows only one node would then be
worse off, and would add load by asking again. `/readyz` stays 200 for the same reason, and because a rolling restart waits for it.

## The first version brought a site down

It let any minority of the nodes lag, after about a second of lateness. All their feeds were told at once, and all their parts were handed over at once. A node stopped lagging after 20 s, or as soon as the others were slower than it.
With 150 clients on three nodes, that worked. On six real machines with 2,000 clients, the share of sounds on time was 88, 45, 28, 0 and 0% by half minute, where the commit before it had 99% until its loss. That commit also lacked the front process and other changes.

| Step | Evidence |
|---|---|
| Two nodes were late together as the traffic began | Both lagged within its first 6 s. |
| A third of the clients moved at once | A new stream is sent the regions and catches up, on the loop. In the profile that took as long as applying the log. |
| Three parts went to one node in 8 s | Their measured times were still those of the idle site. |
| The takers were late in turn, and released the first two | Nodes lagged 13 times, and parts moved 44 times. |
| The clients kept it up by themselves | A stream that is silent for 0.6 s is opened elsewhere, with a hedge every 0.25 s. That had no budget in any release. |

The wrong guess was that moving a client is as cheap as moving a gateway, and that a site sized for one loss can take any minority's work. The early release was meant to share load on a full site. It only made the moves go round.

| Now | Why |
|---|---|
| A node lags only if it alone is late, for 1.5 to 4 s, and the others' timers are under 12 ms late | A full site gains nothing by moves. |
| One node in six at most, for a minute or more, with no early release | Each return is a move too. |
| Gateways go at once. Feeds go twenty a second, and only while the node is still late | Often the gateways and parts are enough. Streams of the whole site go first. |
| Callers ask about returning once a minute, and not every 10 s | The load comes back slowly. |
| One part in 6 s, and only to a standby that is ready | It needs no new process, and the next choice sees its cost. |
| A busy loop keeps etcd's lead for 30 s | |
| After two streams in a row of under 10 s, a client doubles its patience each time, up to 16 times, and waits at random | The first two failovers are as quick as before. |

They were made together, so what each gains is not known. The price is that two slow machines of six get no relief but for their parts and etcd's lead.

One run checked it with 2,000 clients and 12,000 arrays on four nodes of two cores. One node lost 60% of its time from 10 s on, and the leader was lost at 65 s.

| | Within 2 s, by half minute | Slowest 1%, ms | The machine's load average |
|---|---|---|---|
| Nodes of commit 5c80f9e7. One node lagged, once. | 99.92, 99.96, 99.93% | 579, 494, 830 | about 25 |
| Nodes of commit 02bb380f, with the same clients | 99.92, 99.99, 66% | 595, 810, not located | 45 to 75 |

The machine was shared and its load differed, so this shows only that the storm is gone at that size, and not what is gained.

On six real machines with 2,000 clients, the province then had 99.8, 99.8, 99.9, 99.6 and 99.8% on time, losing its leader in the fourth half minute. Its slowest 1% took 0.7 to 1.3 s, and 1.7 s at the loss.
The longest stall was 0.7 s for a typical district, and 1.3 s for the last. One machine lost 23% of its time, but no node lagged, so that run did not try the moving of gateways and clients. New streams had also become cheaper.
After the loss, etcd's lead went to another node and came back 33 s later. One fast machine had held no part until then, which was not traced.

## Parts

A machine's capacity was its cores times their speed. But a part has one processor, so a machine of four at half speed seemed to have room for a part that it could never keep up with. The placing now knows the
speed of one processor, less what the host takes, and keeps large parts off machines that are under three quarters of the median.
Stolen time was first taken over 10 s. In a cold start one machine lost 4%, then 29% and then 12%, and was dealt two districts where others got nine. It is now the median of two minutes.

A slow machine's core falls behind before its node does. In three local runs the node took 10 to 20 s to lag. The holder gave way sooner, but only once it was 2 s behind, so 2 to 4% of that half minute's sounds were late.
It now gives way at 0.7 s, if its machine is plainly slower than its standby's.

## Scheduling: what did not help

Nodes and etcd waited for a processor half as long as they ran, which looked like the cause of a slow commit. `python -m bench.alternatives.scheduling` changes one thing every 5 s within a run.
These are from commit 857740b6, whose version of it read the nodes' histograms: a province of 59,000 reports a second, on six nodes of four steady cores. Each is the median of six runs' means.

| Way | Acknowledgement, ms | Commit, ms | Cores' worth of waiting: nodes; etcd; cores |
|---|---|---|---|
| As it is, in two turns | 44; 42 | 31; 30 | 1.6; 0.9; 1.1 |
| A slice of 0.3 ms for the node and etcd (`sched_setattr`) | 43 | 31 | 1.0; 0.5; 1.3 |
| Cores at niceness 12, for 4 | 44 | 32 | 1.6; 0.9; 1.6 |
| etcd's timer slack at 50 µs, for 1 ms | 46 | 33 | 1.9; 1.3; 1.4 |
| Those three | 41 | 29 | 0.9; 0.8; 1.6 |
| And Python's lock handed over after 0.1 ms, for 0.5 | 43 | 29 | 0.9; 0.7; 1.3 |
| The node and etcd in real time, which needs a privilege | 36 | 24 | 0.1; 0.1; 2.0 |

So all waiting for a processor costs 7 ms a commit there, and what the node gains, the cores lose. Three of the runs had etcd on one thread, which used a quarter less CPU time and was no quicker. None of this was shipped.
A commit of 30 ms is about 12 ms for the next entry, and 18 through the relay, etcd and the apply. On the virtual machines, which were 85% busy, it was 52 to 89 ms. These ways were not tried there.

A second series had 68,000 reports a second on five nodes, at commit 4b132102. It is far noisier, since the thread that took the turns disturbed the nodes and missed some turns.

| Way | Mean acknowledgement in each run, ms |
|---|---|
| As it is, in the turn after the background was paused | 149, 52, 48, 68, 48, 109 |
| The background paused | 85, 50, 42, 53, 53 |
| The background on all four processors, under the idle policy | 170, 250, 225, 319, 247 |
| Each holder on a processor of its own | 115, 44, 186, 188, 50 |
| Entries 17 ms apart, for 25 | 162, 249, 56, 47, 55 |

One result stands out of the noise: background work on every processor makes acknowledgements five times as slow, whatever its priority. The allowance had tried one processor more after every 15 s of calm, and
looked only at the cores' waits. It now stays at what busy cores leave, and yields when the node's own timers are late. Districts that lack a first map still keep half of the machine.
Pinning lost, and closer entries and a lower priority for standbys showed no gain.

## Not built

- **A second batch of lines on its way.** A part's verdict may void the lines that the next batch rests on. It would save about half a commit, or 15 ms on steady cores.
- **A shorter stall at a loss.** A client of the lost node waits 0.6 s of silence, which is now the stall of 16,000 arrays on three nodes. The benchmark's witness used to ask the lost node first again, which our client never did, and so added 0.25 s.
- **A quicker start.** In twelve runs on steady cores, a province with a stored calibration was cut into nine parts 11 to 17 s after its nodes started. On virtual machines that took 22 to 26 s.
