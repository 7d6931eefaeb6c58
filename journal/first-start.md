# The first start, and compiling only what has changed

From nothing to a located sound took 393 s, of which 220 s were silent compiling. Any edit emptied the whole cache, because Numba notices a change only in the
file that defines a compiled function, and not in the kernels that it calls. Times are of one run each, on a machine that was in other use.

| Change, on top of those above it | `advance` | All that a replay needs |
|---|---|---|
| Release 0.5.0 | 152 s | 225 s |
| A kernel keeps only its own code, and LLVM optimises each entry point's tree once | 58 s | 121 s |
| Symbols are a digest of the arguments' types, and do not spell them out | 49 s | 120 s |
| The five entry points compile side by side, with no garbage collection | 47 s | 47 s until the service starts |

Numba links, optimises and assembles each function with all that it calls. The 528 kernels form a deep tree, so that cost grew with the square of its depth.
A replay gave the same bytes after the change. Short symbols were expected to gain much, as `advance` took 31 MB of cache and now takes 3.4 MB, but gained little time.

The calibrator's 50 small functions take another 30 s. The demo compiles them on a spare core while the arrays hear their first sounds.
On eight cores the demo had 58 of 60 arrays calibrated 106 s after it was started in a fresh installation. Installing the packages took another 58 s.

**The cache** names each file by a digest of the function's bytecode, that of everything it calls, and the constants that they name. A comment or a moved line costs nothing.
A lock, so that two processes never compile the same thing, was left out: a paused holder would stop every other process, and a file that is written twice does no harm.

**Getting the arguments' types** for the helpers: a stored list would go stale, and hand-built examples would repeat each caller. Each helper makes the real warm-up calls,
with every entry point but its own run as plain Python.

**Left:** `advance` alone is the critical path. About half of it is Numba's type inference and lowering, in Python. Only a smaller tree, or shipping compiled code, would cut that.
