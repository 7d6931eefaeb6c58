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
