# The ladder of sizes

## The problem

A site of 65,000 arrays must run on six 4-core machines from a cold start, and one of 260,000 on twenty. Each must survive the loss of a machine at peak.

## One machine first

Six nodes were each confined to four of a 32-core machine's cores, which the players and clients shared. The world was `province`, seed 9002,
with 53,000 reports a second and eight ties. The node whose etcd member led was stopped at 405 s.

| | Result |
|---|---|
| Cold start | 311 s |
| Reports lost; stored twice | 0; 0 of 23.9 million |
| Ellipse misses; median final semi-major | 0.11%; 29 m |
| Median error on districts' borders; inside | 5.3 m; 5.4 m |
| Within 2 s of the third report, before the loss; in the last half minute | 77 to 86%; none |
| Cores of one node: its own process; its parts; their backfill; its districts | 0.55; 1.4 to 2.1; 0.3 to 0.65; 0.9 to 1.5 |

The answers were right, but every core was busy from 250 s, and the site then made its own load worse. Busy holders lost their seats 70 times
in 150 s. Parts split from 8 to 13, which added margins and standbys on machines that were already full. Nodes refused reports, and then
paid to look up the resends.

## The question for separate machines

That run had no core to spare, since the players need three and the clients one. So one machine cannot say whether six hold the province when
they have their cores to themselves, and it cannot try seven or more. **Does the load that is held follow the number of machines, and how many does each size need?**
The smallest cluster that answers it for a size is that size's machines, with one for the players and one for the clients.

The cold starts below mix two things: how soon a map forms, and how much load a mapped site holds. So one more run asks whether six
machines hold a province that starts from its true calibration.

## What the separate machines showed

[docs/sizing.md](../docs/sizing.md#the-province) has the five runs. The province is not solid, so 130,000 and 260,000 arrays were not tried.

The self-made overload was gone in the three cold starts. These changes were made together, so their own gains are not known: districts run on idle time,
the throttle goes by seconds, full machines split no parts, and a successor makes a handover.

| Guess | What happened |
|---|---|
| Six machines to themselves would do better than 24 shared cores. | They did worse. Their cores were slower, the tunnel took a third of one, and 2,000 clients cost more than 500. |
| The stall at 61% on six was only a lack of CPU. | A starved district also had a longer backlog to listen to after each long round, and each merged fragment restarted its passes. Both were mended before the run on ten, which did not stall. Six were not run cold again. |
| With half a core each, districts would finish in time. | On ten machines 63% of arrays were in use at 214 s, but still just under 90% at 550 s. Districts then read about 1.65 times their own arrays, and a round took 25 to 37 s. |
| The wait would be near the park's 100 ms. | Its median was about 300 ms. An acknowledgement took 60 ms, a gateway waited for the last one, a core's step took 25 ms, and a part committed only 13 to 18 batches a second. |

Two runs had faults of the test's own. The run on eight was meant for ten: two nodes did not start, and two others ran under names whose addresses
were other machines', so they could not be called. In the mapped run the script froze etcd's leader and then its successor, so two of six were lost and not one.
It was run again with a new seed and one loss, which also overwhelmed the site. Its best minute had suggested that six machines hold the province, and that was wrong.

## What to try next

1. **Resends after a stall.** After the power cut, the client's rules have each gateway send its backlog to every node. The losses on six machines looked alike, but were not profiled. Looking up repeats and the slow path for large requests took much of the nodes' time. Writes then took 5 s, and seats were lost for that.
2. **A district's rounds.** Solve only the ground that has changed, and keep margins narrow until the map is whole.
3. **Margins of parts.** In the first run parts read 1.57 times the site's reports, where 1.24 would do.
4. **The node's own process,** at 0.6 to 0.9 of a core. Its archive was 19% of the samples and the feed's clients 17%. The reserve would not fit in its one event loop on these machines.
5. **The wait.** One batch in flight for each part adds a commit's time to every line.

## The second climb

The question was again whether six machines hold the province through the loss of one.
[docs/sizing.md](../docs/sizing.md#the-province) has its four runs, and [earlier figures](earlier-figures.md) those of the first climb. The loss of a machine no longer
overwhelms six, but the province is still not solid, so nothing larger was tried. These were seen, and are not fixed:

- When frames joined, two cores were silent for 35 and 47 s. A profile had one in `Leader._refit`, solving each waiting sound of the old frame again. A bound of eight refits a step was written, but its test did not work, so it was left out.
- `clocks/repair/offsets.py` divided by a variance of zero on two nodes. Whether that spoils any clock is not known.
- Districts and the backfill still fill ten machines three minutes after the cold start. No run was long enough to show the settled state.
