# The whole feed of a large site

## The problem

At 260,000 arrays an admin's stream of the whole feed is 21,000 lines and 14 MB a second. It took 0.16 to 0.24 of its node's event loop. On a machine that lost time to its host,
the stream fell behind and never came back, and the node did not tell it to leave unless all the other nodes were calm. Large runs are scored by such a client, so they scored nearly nothing.

The floor is about 0.03 of the loop: 0.7 µs to write a line of 680 bytes, and as much to hand it to the front process.

## Writing the lines

`python -m bench.slow_node 0 --arrays 260000 --nodes 20 --parts 30 --tls --slow 2` is one real node among scripted ones, with 100 clients of areas and one of the whole feed.
Each figure is from one run on a shared machine, and the bytes were the same.

| | Before | After |
|---|---|---|
| An admin's line, with the processor's caches cold | 5.5 µs | 1.7 to 3.3 µs |
| A viewer's line | 1.7 µs | 0.5 to 0.8 µs |
| `Hub._send`, in cores | 0.164 | 0.064 |
| Applying the log in the same run, for scale | 0.200 | 0.238 |

Three things were changed together. A line is written in one compiled pass, with its reports and its event's frame, where it took two passes and four Python objects. Numbers and fixed text are
written eight bytes at a time. And a live stream is sent slices of one text.

| Option | Verdict |
|---|---|
| A thread, or a process, that writes the lines | Not built. It would save the 0.05 that is left, but the bytes must still pass through the loop to keep revocations and regions in order, and a slow machine has no spare processor. |
| The front process writes them | Not built. It would need compiled code and the roster, and is itself 0.3 of a core. |
| Each entry point with its own copy of the kernels (`WholeTreeCompiler`) | 0.43 µs for 0.47, and 1.07 for 1.10 with reports. Not kept. |

Half of what is left is the nine names of a line's reports, each of which misses the cache twice in a roster of 260,000. The benchmark draws its arrays at random, which is the worst case.

The clients of areas were left as they were. On twelve machines with 130,000 arrays, matching and writing for 167 of them took about 6% of a node's samples, and no single step had more than 1.5%.

## Cheap was not enough

The wrong guess was that a cheap stream would keep up. With 30% of the machine's time stolen, the client got 18,000 of the 21,000 lines a second, for 10,600 before, and still fell behind.
A stream counts as full with 128 KiB unsent beyond the megabyte on its way to the front. That is 80 ms of this feed, so each pause of the node sent it back to catching up. There it could send one
buffer's worth in three or four turns of a loop whose turns were long.

A stream that has taken 0.8 MB a second until it has had 12 MB is now *wide*, and gets 8 MB. No connection's buffers hold 12 MB, so a client that has stopped reading cannot earn that. Only 16 streams of a node are wide at once.

What that gains by itself is not known. The machine was crowded when it was tried, and two runs with each buffer differed by more than the buffers did.
At 130,000 arrays with 30% stolen, all four delivered the whole feed. Their slowest 1% came 0.17 and 1.8 s after being published with the large buffer, and 0.11 and 0.45 s without. In the worst of those, the loop itself was 0.25 s late.
At 260,000 the node could not apply the log with either.

## Leaving

A wide stream costs hundreds of areas' streams while it stays, and hardly more than one to move. So none of the caution of [slow-machines.md](slow-machines.md) applies to it.

| Who notices | When |
|---|---|
| The node, by its beats | Three looks in a row are late, and the last is 0.4 s later than the others'. With two looks, the first node to see a slow spell of the whole log took it for its own. |
| The node, by the stream | It is catching up, is 0.4 s further behind than it has been, and has waited as long for the node. A client that resumes is gaining, and one on a slow link does not wait for the node. |
| The Python client | Its lines have come 0.6 s later than they once did, for 0.5 s and 50 lines, and it had to wait for them. |

The node only says so, and goes on serving, so a client with one address keeps its stream. The client's rule needs no agreement of clocks. It starts afresh with each stream, so a client
that finds the next node just as late stays there. The 50 lines make the clients of areas wait for seconds, each for a different time. A client whose own link is too slow
moves ever more seldom, down to once in ten minutes.

In five runs in which the node could not keep up, it told the stream to leave when that was 0.8 to 1.6 s behind, and in four of them by 1.2 s. In a model with a stream that loses half a second
each second, the client leaves at 0.9 s. A move of a wide stream between two real nodes under load has not been timed.
