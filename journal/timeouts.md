# Timeouts that follow what is measured

## The problem

Every timeout suited a quick network and a quick disk. Three things broke for that reason.

- At 65,000 arrays on full machines, writes took 1 to 5 s, and holders lost their seats 70 times in 150 s. Each takeover added load.
- With one disk at 0.3 s a sync and another node down, seats flapped and the feed stalled for 16 s.
- With a round trip of 0.6 s, etcd elected nobody until its timeout was raised by hand.

## Seats

The guess was that claimants were too impatient. The logs of four runs on separate machines showed that holders mostly did it themselves.

| Why a term ended | Count | Change |
|---|---|---|
| A node whose beats were late called itself not ready, and left its districts out of its beats | 228 | A district that is held needs no readiness. |
| A holder resigned because a write took 5 s | about 50 | A part's holder begins the next term itself. A calibrator sends until its write lands. |
| A district's node thought itself cut off | 76 | A node that still sees commits is not cut off. A calibrator works on for 60 s, not 10. |
| The preferred node took the seat | about 200 | A node that trails the log is not ready. The wait after a loss doubles. A slow log makes no node seem dead to the placing. |

The log's client also sent every write again after 0.8 s, which added load to a log that was already slow. Its waits now follow the time of its reads.

These figures are from `tests/cluster/test_slow_log.py`, with five nodes and four parts in virtual time.

| Case | Moves before | First attempt | Now |
|---|---|---|---|
| Writes take 1 to 5 s, for 40 s | 4 | 0 | 0 |
| Writes take 6 to 9 s | 8 | 4 | 0, once silence stopped counting while the claimant's own beats time out |
| Some node pauses for 0.4 to 1.5 s, again and again: the last 40 s of 90 | 27 | 4 | At most 2, once the damping stopped fading while it was still needed |

Damping counts only takeovers whose holder is back within 6 s, and only three in 45 s. Damping after a single one would have made a machine's
real loss slower whenever another had just paused. A node at first renewed a term whose resignation was still on its way, which on real nodes with a
round trip of 1.2 s gave the calibrator 14 terms in a minute. None of this has been measured by itself at 65,000 arrays.

## etcd

etcd reads its timeouts only when it starts, so a node restarts its member. It first pauses the member and runs the usual check of its disk, and
kills it only if that passes. So the restart uses no new way of starting, and cannot leave a sound member distrusted.

| Option | Result |
|---|---|
| Time the links on the node's event loop | Not built. An overloaded node would take itself for a distant one, and restart its member. A thread times them to etcd's own port. |
| Lengthen the heartbeats too | Not built. A member that had gone back to a short timeout could not follow a leader that had not. |
| Count a node's own disk | The slow member restarted too, which took 10 s. The stall was 16.4 s. |
| **Count only a disk that is slower than one's own** | 11.5 s. A member's timers stand still while it syncs, so the slow one needs nothing. |

The feed itself had stood for 8.4 s in one run with no restart at all, but its nodes kept turning not ready, and the slow one had no vote by its own account.
So for a slow disk the restart has no proven gain in the first stall.

The next figures are single runs of `bench.promises.local` on `grove`, whose thin feed has gaps of 1.6 s with no fault. Each stall includes the clients' own moving.

| Event | Longest stall |
|---|---|
| The round trip becomes 0.6 s | 19.7 s. The same node leads afterwards. |
| It becomes quick again | 2.8 s. All members had their usual timeout within 27 s. |
| The leader's machine is killed while it is 0.6 s | 8.8 s. That node was ready 41 s after its restart. |

No sound was lost in them. A site was also founded at 0.6 s in about 25 s, and at 1.2 s in about 55 s. The run at 1.2 s ran out of time before it was judged.

## A stall of 0.35 s

`python -m bench.service fernmoor --duration 110 --gather-ms 10 --seed 2 --fault pause --variant V` pauses the leader six times. The four ran at once on a busy machine.

| Variant | Stalls |
|---|---|
| `chosen` | 0.42 to 0.53 s |
| `hasty`: 20 beats a second, 0.1 s of patience and a last word of 25 ms | 0.28 to 0.32 s, with no needless takeover |
| `stay`: etcd's lead stays on one node | 0.45 to 0.72 s |
| `elect-100+stay`: the same with half the election timeout | 0.42 to 0.54 s |

`hasty` meets the aim when the lost machine does not lead etcd. It is not the default, since it doubles a holder's beats, and a pause of 0.15 s
would then cost a seat. It has not been tried on full machines, where that is common. The shorter election was also tried with `bench.log faults`. A paused
leader stalled the log for a median of 0.40 s against 0.39 s, and at worst for 1.32 s against 0.51 s. So the aim is not met.

## Two silent machines of five

The stall of 1.3 s belongs to the promise check's simple client, which waits 0.6 s on each node in turn. The Python client asks a further node after 0.25 s.
Against five stand-in servers, of which its first two fell silent, it resumed after 0.86 s.

## Open: the first seconds of a slow disk

When a disk turns slow as another node dies, it takes 4 to 6 s to measure that and restart the other member. Meanwhile the nodes turn not ready a few times.
The guess was that long elections cut them off again and again. So they were given more patience for 10 s after being cut off. It gained nothing, and was taken out.

| `test_a_site_runs_steadily_with_one_slow_disk_and_another_node_down`, at a load of 30 to 60 on 32 cores | Passed | Times not ready, mean |
|---|---|---|
| As it is | 12 of 12 | 2.8 |
| 80 ticks and not 14 for an election (commit e91f5e0d) | 21 of 21 | 2.5 |
| Four times the patience, also for silent members | 20 of 20 | 2.6 |

The test's one failure in CI was not reproduced. It would fail if its four first reports got through before those seconds are over, so it is still allowed to.

Two changes then helped. A probe's own time now counts as part of the gap between probes, so a disk of 0.4 s shows after 2 s and not 3.6 s. And a member whose timeout
is too short no longer waits for an election while a replica is down, which had let the restart come at any time. In six runs of 40 s each, at a load of about 25, a node
was last not ready after 6.3 to 22.6 s (median 7.6 s) before, and after 4.6 to 9.6 s (5.9 s) now. The restart itself still stalls the site, and etcd cannot change its timeout without one.

## Open: a member returns more slowly

`python -m bench.log faults --rounds 9 --rates 200` was run twice, each time beside commit 79c7df2d, on 32 cores. Each row has nine faults of each kind.

| Load average | Code | Worst stall as a killed leader returns | Refusals in those rounds | It votes again after, median and worst | A paused leader does, at worst |
|---|---|---|---|---|---|
| 70 | 79c7df2d | 0.78 s | 0 | 1.48 and 2.15 s | 0.00 s |
| 70 | With these changes | 4.57 s | 483 | 2.37 and 6.62 s | 0.01 s |
| 6 to 12 | 79c7df2d | 0.13 s | 98 | 0.29 and 0.39 s | 0.00 s |
| 6 to 12 | 4a13f472 | 0.30 s | 0 | 0.57 and 0.88 s | 6.01 s, with no stall |

The slower rejoining showed both times, and the long stall only once. The cause of neither has been found, nor that of the 6 s. Replicas' replacement changed
between the same commits, and a returning node now asks the others more before it joins. No member was restarted for its timeout in the last run.
The output of the run that stalled has no warning of such a restart either, which speaks against the first guess.

The code does have two weak spots, which were found by reading and have not been reproduced.

- While a peer's etcd is down, `links.py` times the peer's own port. A busy event loop there can pass for a slow link.
- Within 10 s of an election, `election_timer.py` restarts a member on one slow reading and takes no turn. So members can restart together.
