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

## From a fresh clone to the demo's first located sound

The target is 150 s on eight cores. Each row is one run of `make demo`, confined to eight cores that other work was also using. The machine has 32.
The loads differ so much that only the shares of the steps can be compared. No run was made on idle cores.

| Change, on top of those above it | Load | Install | Compile the locator, and start | Then until a location | In all | CPU |
|---|---|---|---|---|---|---|
| None | 1 to 59 | 68 s | 90 s | 86 s | 244 s | 355 s |
| Install none of the tests' packages. The arrays listen while the locator compiles | 51 to 77 | 74 s | 135 s | 51 s | 260 s | 373 s |
| Make no bytecode for the packages' own tests | 19 to 35 | 41 s | 74 s | 54 s | **169 s** | 337 s |
| The same again, on later code | 19 to 27 | 44 s | 93 s | 45 s | **182 s** | 338 s |
| Calibrate a sample while the locator compiles (not kept) | 37 to 49 | 36 s | 116 s | 56 s | 208 s | 496 s |

The last was a wrong guess. The calibrator calls `advance` too, so the sample's process compiled it a second time, and reached the solver no sooner.
The files' dates show that the last 50 s are the calibrator's kernels, compiled one after another. Warm-up calls that need no locator would let them compile beside it.
