# The slowest commands

**Not shipped.** The code, and the documents and tests that this names, are in commit ed1d72f2.

`python -m bench.commands` times the commands and every read, on 60, 800 and 5,000 arrays. Two costs were waste. Times are CPU time, on a busy machine.

| Problem | Cause | Before | After |
|---|---|---|---|
| Every command that calls a site took a second, whatever its size. | It imported Numba and gRPC, for the form of `cluster.json` and two constants. | `status`: 1.20, 1.17, 1.17 s | 0.48, 0.50, 0.44 s |
| An export of events was twice as slow as one of twenty times as many reports. | A page reads eight lines for each event that it wants. After a backlog each event has one line, so it unpacked 400 events to return 50. | The searches for 8,973 events: 1.95, 1.93, 1.50 s | 0.29, 0.30, 0.40 s |

For the second, the profile first pointed at the garbage collector. Collecting less gave 0.85 s. Pages of 1,000 gave 0.36 s, but would hold up the live feed for longer, and only hid the cause.

`replay` is the slowest command. Its profile has no hot spot: the calibrator takes 62%, over many stages.
The export of a site of districts already uses pages of 1,000. It took 17 s for three minutes of 5,000 arrays, and was not profiled.
