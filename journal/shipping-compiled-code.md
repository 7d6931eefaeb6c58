# Shipping compiled code

## The problem

A newcomer waited about four minutes for the demo's first located sound, and `make install` took five. Numba compiles about 310 CPU seconds of kernels, and the
locator's root, `advance`, takes 110 to 125 s of that by itself. Then the demo's grove needed a minute of sound, since it had only eight fixes.

## What was done

| Change | Before | After |
|---|---|---|
| The calibrator's kernels compile beside the locator's, with a process for each kind of site. `soundfix compile`, on eight cores | about 210 s | about 150 s |
| A wheel carries the code, built for `x86-64-v3`. It is 10 MB. From `pip` finishing to the demo's map | 120 s or more | 7 s |
| The demo's arrays have phone fixes. From the first sound to the first located one, in a replay | 57 to 72 s | 16 to 19 s |

The figures before are those of 0.7.0. Each one after is a single run on a busy machine.

A shipped file is named by the same digest as any other, so a changed kernel or library simply misses it and is compiled. The wheel pins Numba and NumPy so that they do not.

Commands that start together take a lock round the locator's compile, and the later ones find the work done.

## Options that lost

- **A lock for each function** would share every compile, the calibrator's too. But districts run at the lowest priority, so a locator could wait on a process that gets no time.
- **Setting Numba's target to `x86-64-v3` whenever a wheel is installed** needs the processor's features before Numba is imported, in every command. Looking in one more folder costs only those that compile.
- **Compiled files in the repository** would change with every kernel, and are pickles that nobody can review.

## Containers

No container engine was at hand. The steps of `deploy/Containerfile` were run in two Debian 12 chroots, and the commands of both Compose files in the second, with a network
namespace for each of the three nodes. Both sites became ready, and compiled nothing. The files themselves have not been read by an engine.
