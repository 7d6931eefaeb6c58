# What a node's own process costs

**Not shipped.** The code, and the documents and tests that this names, are in commit ed1d72f2.

## The problem

On the province a node's process took 0.6 to 0.9 of a slow core. The aim was to halve that, and it was missed.

By a rough estimate, a report needs 0.3 µs to be unpacked, indexed and compressed, a line 2 µs, and a report that the node
itself takes in 2 µs more. For the reserve over ten nodes that is a roofline of 0.14 of a core.

| Work, in `python -m bench.thin_log` | Share of the samples |
|---|---|
| Writing the archive; sealing it | 30%; 9% |
| Applying the log | 26% |
| Parsing and drafting its own reports | 15% |

By `perf`, a third of the time is in the interpreter, and a sixth each in compiled code and in the kernel.

## What was tried

| Change | Its own gain |
|---|---|
| A table of 4,096 rows is compressed in one call, with a window of one plane. | It takes Python's lock about 5 times and not 180. The block is no larger. |
| The rings of reports and the arrays' marks ask for huge pages. | With the first, none was seen: 0.74 of a core became 0.73, under profilers. |
| A search for a repeat ends at the first earlier report that came in order. | With both of those, and no profiler, 0.68. |
| Listeners get an entry's lines in one call. | Not measured. The bench has one writer and no clients. |
| Compiled code writes the `reports` of an admin's lines. | A line of 130 reports takes 57 to 66 µs and not 117. One of nine takes 7 to 9 µs and not 9. |

Each figure is from one run. With twenty nodes the node takes 0.59 of a core (`--nodes 20 --own 0.05`). That has no HTTP
and no clients, so the reserve may still not fit on a core half as fast. The archive's Python code still shares the lock with
the event loop. A process of its own was not tried.

## Pauses

A timer sampled three nodes of 26,000 arrays for 70 s, and noted each turn of the loop that took over 20 ms of CPU. Two turns
over 50 ms were in a node's start. The other two, and most of the next longest, were listing reports for admins' feeds. That led to
the last change above, and the trace was not repeated after it. No garbage collection reached 27 ms.
