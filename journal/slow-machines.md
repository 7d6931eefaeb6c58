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

## On a full site

The rules above ask for calm nodes to take the work, and a full site has none. There two to four machines of twelve lost 30 to 50% of their time, and kept everything.
A review with scripted peers found that a node at 57% of its speed keeps up once its wide streams and gateways have left. [wide-streams.md](wide-streams.md) has the first.

**Gateways** now leave a node that has been late for seconds if any two other nodes are prompt, however busy. A gateway's move costs one handshake, and nothing has to catch up.
One node in five may do that, counting those that lag, so the others take at most a quarter more. On sites of under nine nodes it is one, which is the loss that they are sized for. There is no early release.

A node used to judge itself only when its beat came back, so the later it was, the later it noticed. It now also does while the beat is unanswered.

| What an unanswered beat counts for | Verdict, in the model of `test_lag.py` |
|---|---|
| Its whole age | A stall of the log would make every node late. Not built. |
| Its age, once most other nodes have had two beats come back | One beat that was lost, as in an election, sent the gateways away for a minute. |
| **The same, but no more than the age of those beats when this node applies them** | A node that is behind hears old beats, and one that has lost a beat hears fresh ones. |

Before it was shipped, the rule was tried on nine nodes that shared five cores, with 8,000 arrays and 200 clients for 70 s: `bench.park local --nodes 9 --cores 0 --slow ... --stolen ...`.
The slowing began after 10 s, or 25 s in the last row. Other work kept the machine's load at 40 to 80, and in several runs the nodes were ready only as the traffic began, which spoils the first half minute. Each row is one run.
Three runs with two slow nodes are left out: two were cut short, and in one the rule never acted.

| Slow nodes; share stolen | Rule | Within 2 s, by half minute | Gateways' slowest 1% | What moved |
|---|---|---|---|---|
| One; 90% | without | 99.8, 99.9, 99.97% | 0.18 s | The node lagged. |
| | with | 81, 99.9, 99.9% | 0.34 s | The same. |
| One, with another late by chance; 80% | with | 60, 99.9, 99.97% | 0.32 s | The other lagged, and the slow one sent its gateways away. |
| Two; 90% | without | 60, 99.9, 99.9% | 0.48 s | One lagged. |
| | with | 94, 99.9, 99.9% | 0.18 s | Both sent their gateways away, and one then lagged. |
| All; 50% | without | 61, 86, 74% | 0.40 s | No gateways. |
| | with | 89, 76, 94% | 0.35 s | No gateways. |
| All; 60% | without | 82, 66, 83% | 0.33 s | No gateways. |
| | with | 7, 10, 20% | 0.76 s | No gateways. |
| Two, of which one led etcd; 90% | without, and before the changes below | 95, 99.9, 99.9% | 0.50 s | It led to the end, and a line's commit took 170 ms. |
| | with all | 99.8, 96.8, 99.97% | 0.33 s | Another took the lead after 11 s, and a commit took 39 ms on average. |

No node began to shed twice, and no run lost or repeated a report or a line. So this shows that the rule starts no storm at that size, and not what it gains.
With all nodes slow, the site's one part lacked CPU time. In the worst row the rule never acted, the machine had 7% of its time idle for 20%, and the part changed hands four times.

### Who else waited

| Who | Why | Now |
|---|---|---|
| Every write | etcd's leader compared its burden with the others' only while its node was ready. A machine that was too slow for that kept the lead. | Another replica takes the lead once the node has been unready or unheard for 3 s. |
| Every write, when writes were slow | A handover began with a write that had 0.2 s, and at the reserve they took 0.3 s. | That write may take 0.2 s longer than one through the leader. |
| Every write, while a host took time | etcd's waits hardly show in its node's timers. | The lead leaves a machine that loses 12 points more than the best replica's. |
| Every write, for up to 30 s | A new leader kept the lead that long, however slow its loop. | Not if its timers are 30 ms late. |
| Every write, if most replicas are slow | Slow meant twice the median. | It also means 10 ms more than three times the best. |
| Two workers for each slow follower | On a busy log, workers were shared among etcd's followers by their rank alone. | They avoid for a minute a follower whose timers are twice as late as most, or which sends its gateways away. |

The first was seen here, and on twenty machines, where the leader lost 19 to 36% of its time and still led 107 s after it had stopped being ready. The others were found by reading, and have tests but no measurement.
The leader also asked every node for its burden twice a second. It now asks only the replicas.

### Backlogs

Backlogs were paced by the latest holder of a part, so one late peer of nineteen cut every node's intake from 46,900 reports a second to 364. Taking the holders' upper quartile mends that.
But one gateway's backlog is of one part's ground, so the quartile would overlook the very holder that the backlog makes late. A holder is therefore left out only after it has stayed late for 2 s, without gaining,
while every node's backlog was at its slowest. That lasts a minute, and holds for at most a quarter of the holders, so for none where there are under five. Meanwhile all backlogs together get 50,000 reports a second.

With one late peer of nineteen, a real node among scripted ones now took 47,800 reports a second, and 44,800 with none. A backlog that begins before the holder has been excused waits 2 s or more for that.
