# Past its capacity a site stored almost nothing, and kept changing its leader

- **Found by** the project's [runs at scale](../scale.md). It was repeated with three nodes, each confined to one core of a busy machine,
  and 40 s of a park of 20,000 arrays (seed 1).
- **How it showed.** The nodes went in and out of readiness, `/metrics` took over 3 s, and there were three terms. Storing fell to 1,000
  reports a second. Nothing said that the site was overloaded.
- **Cause.** Every limit was checked after parsing, which is most of a report's cost. The event loop spent its time on requests that it then
  refused, and the log, the beats and the feed waited behind them. The limits were also counts that suit a fast machine, and were each
  node's own, though every node must apply what any node takes.
- **Fix.** `cluster/serving/throttle.py`. A request is judged by its number of lines, before it is parsed. A node whose beats stay late
  has room for only 500 reports, which then grows slowly. A node also holds back while most nodes, or most cores, are behind; beats
  now carry the core's lag. One slow node holds up no other. From the first late beat, a lane sends no more while it has 500
  reports in the log: without that, a jump to ten times the capacity cost the leader its seat before the throttle acted.
  The node shows a fault, `soundfix_overloaded` and `SoundfixOverloaded`.
- **Cost.** Where every write takes over 0.2 s, a node has only about 500 live reports in hand, and one large request. That
  [refused live reports](backlog-shuts-out-live.md), until they were given a least rate. A busy node that is starved of its core for a second or two also refuses a little: 5 requests in 40 s of 3,000
  arrays, on the same three cores.
- **Left.** Far past the limit, a follower's locators starve its node, which then answers 503 with that cause until it has caught up.
  Running the locators at a lower priority was not tried.
- **Fixed since.** Any node could answer 503 just after a jump to ten times the capacity. The [window for live reports](../overload.md) now
  always applies, and starts small.
- **Test.** `tests/cluster/test_overload.py`. It replaces a test that wanted 40,000 arrays refused by their number.

Single runs, with the machine's other load varying:

| | Terms | Stored, of 675,724 | Followers |
|---|---|---|---|
| Before | 3 | 374,000 after 92 s | often not ready |
| Each node throttles itself | 1 | all after 65 s | not ready for 28 s |
| It also waits for most nodes | 1 | all after 73 s | always ready, but their cores up to 420,000 reports behind |
| And for most cores | 1 | all after 64 s | not ready for about 30 s; no core over 20,000 behind |
| And lanes wait for late beats | 1 | all after 76 s | one not ready for 0.4 s; cores up to 150,000 behind |

## Options that lost

- **A fixed count of arrays.** It would refuse the reports of a quiet site that works.
- **Any second without a prompt beat as the sign.** An election in etcd looks the same. A stall delays one beat, and overload each.
- **One count for all requests.** A backlog in requests of 1,000 would have kept live reports out.
