# Coming back from a stall

## The problem

On 65,000 arrays, a power cut or the loss of one machine of six [overwhelmed the site for minutes](ladder.md). The profiles
of ten nodes after the power cut showed where their time went.

| Work | Share of a node's samples |
|---|---|
| Reading large bodies and counting their lines, mostly to refuse them | 15 to 21% |
| Looking up repeats in the archive | 6 to 22% |
| Applying the log | 4 to 7% |

The code shows why that lasted. A gateway sent its oldest reports first, so after 15 s each request had over 1,000 reports
and counted as a backlog. That lane had one record on its way, and a look-up forced a write of the archive. It carried less
than the live load, so no gateway could leave it. Each request was also sent to every node.

## What was built

| Where | Change | Why |
|---|---|---|
| `web/admission.py` | Requests wait unread until the intake has room. | Parsing is then clocked by the node's own applying of the log. A waiting sender sends nothing more, and a hedge that lost is never read. |
| The same | Refusals are held back once they are many. | Even a cheap refusal is dear to a loop that retries at once. |
| `serving/congestion.py` | Live reports always have a window, and a backlog is paced by the holders' lag. | The old window began only at the first late beat, when seconds of reports were already in the log. |
| `store/segments/reports.py` | A look-up tests a small table of keys for each block, and does not write the archive first. | The keys of clocks at 1970 shared a cache with whole blocks, which crowded them out. |
| `client.py` | Hedges have a budget, retries back off, the other nodes are tried in a random order, and a client returns to its first node. | All of a lost node's clients went to the next node in their list, and stayed there. |
| `forwarder.py` | A gateway sends fresh reports first, and its backlog beside them. | No node can put a report first that it has not been sent. |

A backlog still goes oldest first. Its delays then shrink as it drains, beside live reports with their usual delay. The
calibrator already knows that pattern from radios' outages, and does not take it for a clock's step.

## Figures

All are single runs on eight cores of a shared machine. *Before* is commit 79c7df2. The changes above were measured
together, so their own gains are not known. None of this was run at the province's size here.

These are from `python -m bench.surge --shots 6`, on three nodes and 800 arrays. A calm shot waits 19 ms.

| Surge | | A shot's median wait; the worst | Stored a second | Reports refused |
|---|---|---|---|---|
| A backlog, sent to every node with no pause | Before | 302; 374 ms | 14,000 | 103 million |
| | After | 52; 57 ms | 47,000 | 670,000 |
| The same backlog, with a low priority | After | 44; 114 ms | 49,000 | 0 |
| 900 connections of live heartbeats, with no pause | Before | 301; 356 ms | 218,000 | 517,000 |
| | After | 235; 292 ms | 232,000 | 20,000 |

So the earlier code also kept the promise of 2 s on so small a site. `tests/cluster/test_surges.py` guards that promise, but would not have found the failure.

In the next runs, three nodes of two cores held 14,000 arrays and 12,000 reports a second, and were all frozen from 40 s
to 55 s. The later commits also have other changes, to standbys and seats.

| | Within 2 s, from 60 s to 90 s | Their median wait | Recall 25 s after the end | Ellipse misses |
|---|---|---|---|---|
| Before | 90.0% | 218 ms | 97.9% | 0.16% |
| After, with the last 2 s of each gateway sent as fresh | 84.8% | 222 ms | 90.8% | 0.16% |
| After, with the last 0.5 s | 98.1% | 165 ms | 99.0% | 0.20% |

In the last, the cores had caught up 10 s after the stall, and the backlog had drained after 25 s. No report was lost or stored twice.

When one node of four was frozen under the same load, both versions had 99.95% within 2 s in that half minute. Its slowest
1% waited 818 ms before and 1,064 ms after, and the worst acknowledgement took 0.6 s and 1.0 s. Other work disturbed both runs.
The lost node's clients had all gone to one node, and now spread over the three. Gateways make 3 to 15% more requests than
before. No gain in a calm site's wait was seen from their keeping several open.

## What failed

| Guess or option | What happened |
|---|---|
| A window of at least 500 reports is small enough. | At ten times the capacity, beats jumped from 0.02 s to over 1 s, and the leader lost its seat. It now starts at 100. |
| Five nodes of one core can stand for the province. | Their cores fell behind with no fault at all, so those runs said nothing about the intake. In one, 41% of sounds were on time, where the old code had 60%. Its backlog then began at 5,000 reports a second on each node. It now begins at half the live rate, or at 10,000 for the whole site. |
| The 6% of repeats on a calm site are hedges. | Five points of them are the simulated radios' own repeated deliveries. |
| A gateway should never wait for its last answer. | Not built. It would make up to five times the requests, at 120 µs each. The next request leaves after 50 ms, or half a usual answer if that is more. |

A gateway that sends only its oldest reports stays late until its backlog has drained. If a part's core is always behind,
a node takes only 400 reports of backlog a second, and such gateways may then never catch up.
