# A core died of SIGSEGV, and the cause is not known

- **Found by** a [run at scale](../scale.md) of commit a927337e, with 65,000 arrays. It has been seen once.
- **How it showed.** The core that held one part ended with exit code -11, 16 s after the traffic had stopped at its peak. It had been nearly
  idle for 4 s, and its memory was steady. Another node held the part 26 ms later. The log had no stack.
- **State.** It is open, and has no test, since it has not been repeated. If the cause is an index out of bounds in a kernel, that could
  also give wrong lines.
- **Changed.** Python child processes now call `faulthandler.enable()`, so the next such crash will name the call in the node's log.
- **Tried.** With `NUMBA_BOUNDSCHECK=1`, no index was out of bounds in 122 tests: those of warm standbys, shedding, parts, handovers,
  cold cores, stragglers, grouping, repeats, packed lines and time bounds. The check does reach inner kernels and a record's arrays.
  It needs an empty `NUMBA_CACHE_DIR`, because the cache's digest leaves that setting out. It lets small negative indexes pass.
  SciPy's `KDTree` also bears the empty and tiny trees that the end of shedding gives it.
- **Read, with no cause found.** These were the told lines of a warm standby, the intake of reports, the spots and grouping behind
  `may_repeat`, the packing of lines, live spans and reachability. Shedding and waiting stragglers have no kernels. The heap of
  deadlines was only moved to another file. The locator's rings never shrink.
- **Not tried.** No busy world was stopped abruptly under the check, and no test is near this size. Most kernels of searches, fits and
  runs were not read, nor were those of the store.
- **Where to look next.** Two places in `locate/associate/tracks.py` do not check what they assume. Neither is known to have failed.
  - `_give_up` assumes that a report's track lists it. If an empty track did not, its count would turn negative, and `_empty` would run
    out of the table.
  - `check` and `adopt` share the heap of deadlines, and `check` pushes without asking for room. On a full heap, a new track or an orphan
    could take the freed place first.
