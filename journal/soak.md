# Whether a site's memory levels off

It does not within two hours. A node's own process still grew by 43 MB an hour, and [a later run](#tracing-it) traced part of that.

## The runs

Both runs used commit 79c7df2d, with three nodes and 600 arrays of `fernmoor` in `bench.promises.local`, on a shared and overloaded machine of 32 cores.
Each minute, one of two nodes was killed, paused, stopped or emptied, or had its etcd member killed. The figures are those of the third node, from `bench.promises.growth`.
The first run lasted 125 minutes, with 2 marks and 15 look-ups a second. The second lasted 62 minutes, with neither.

Sizes are medians of a run's first and last eighths. Growth is fitted to its second half.

| | First run, MB | MB an hour | Second run, MB | MB an hour |
|---|---|---|---|---|
| Node | 229 to 341 | 43 | 219 to 266 | 58 |
| Core | 246 to 265 | 0 | 272 to 312 | 42 |
| Background processes | 430 to 510 | 19 | 300 to 424 | 86, though the last four medians are equal |
| etcd's memory | 48 to 58 | 1 | 46 to 55 | -2 |
| etcd's disk | 128 to 189 | 1 | 128 to 189 | 1 |

Threads were level. So were open files, except that the second run's background processes held 60 to 110, rising and falling.

The first run had 123 faults, 1,365,330 sends and 392,599 lines, and broke no promise of safety. The second failed only the check on marks, since it made none.
Both missed five bounds on waits with no fault: from third report to feed, p99 was 258 and 155 ms, against 150 ms.
The first run's slowest restart took 16.4 s, against 10 s. The second did not measure restarts, since the client that makes look-ups also polls readiness.
The longest stalls at a fault were 0.85 and 0.63 s.

## What is known of the growth

The guess was that marks and the caches for look-ups explain it. The second run has neither and grows as fast, so they are not the whole cause.
No allocations have been traced. So these runs cannot tell a leak from a bounded cache that is still filling, or from a fragmented heap.
If the rate held, it would be 1.0 to 1.4 GB a day. Later commits have not been soaked.

## Tracing it

Two later runs had 500 arrays, six feed clients, the same faults, and `tracemalloc` in the third node. The first lasted 65 minutes.
From its 36th minute to its 58th, that node grew by 37 MB, of which Python's allocations were 20 MB and the tracing's own 5 MB.

| What grew | Size | Limit |
|---|---|---|
| [Pages that kept lines pinned](bugs/kept-lines-pin-their-pages.md) | 21 MB after 65 minutes, and the largest growth by then | 384 MB |
| Unpacked blocks | Full within 37 minutes | 16 MB a reader |
| Blocks' keys | 10 MB an hour | 16 MB a reader |
| Maps of old epochs | 5 MB an hour | 62 MB a reader |
| Marks, at two a second | About 2 MB an hour | None, but rangers make far fewer |
| Free space in the C heap | 55 to 74 MB over those 22 minutes, not all of it resident | Not known |

With the pages' fix, the second run had none pinned after 37 minutes. But it was only 3 MB smaller by then, so it does not show that a node levels off.
Closed TLS connections that wait for a full collection were a wrong guess: a collection freed nothing. `malloc_trim` gave back 9 and 21 MB, and was not built in.

## A later run

Commit e31821f5 ran on three nodes with 200 arrays of `grove`, and a fault on one of two nodes every 90 s. These figures are of the third node's first 108 minutes.
Its own process went from 186 to 269 MB, and grew by 20 MB an hour in the second half. Its core and etcd were level by then, and its background processes grew by 6 MB an hour.
The backfill's process held 43 open connections to the archive. Each job opens one, and leaves it to the garbage collector.
