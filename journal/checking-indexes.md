# Checking indexes in compiled code

About 870 compiled functions ran with no bounds checks, and [one of them ended a core](bugs/core-segfault.md). The same index could have been written through, which would have given wrong answers with no crash.

| Option | Why, or why not |
|---|---|
| Check array numbers at each entry point | There are over 120 of those, and arrays are not their only indexes. The next one would be forgotten. |
| Check only in CI | It would find only what the tests reach, and CI would test other machine code than users run. It also needs a second compile. |
| **Check always** | Every test and every site has the checks. |

The guess was that this would cost the locator a fifth of its speed or more. [Timed in turn](cost-of-the-fixes.md), it cost about 1% in the median run. The first compile took 105 s for 91 s.

The checks let a negative index count from the end, as NumPy does. `NUMBA_BOUNDSCHECK` overrules them, so it is now part of the cache's digest. Before, it did nothing with a warm cache.

## One exception

The checks kept the 24 lanes of `_eliminate`, in `calibrate/solve/elimination.py`, from being vectorised. Without them a district's covariance took 7.1 s for 18.8 s, with the same sigmas.
So that kernel alone is unchecked. Its three indexes are the same for a whole solve, and `check_indexes` tests them once.
