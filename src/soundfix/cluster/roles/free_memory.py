"""Gives the memory that a quiet process has freed back to the machine.

The C library keeps whatever lies below a block that is still in use. After one large step, such as making an
epoch ready, that is a fifth of a quiet core or district. A busy process soon needs it again, and keeps it.
See journal/one-loaded-process.md.
"""

import ctypes
import time

_EVERY_S = 20.0
_QUIET_CORES = 0.1


class FreeMemory:
    """One for a process."""

    def __init__(self) -> None:
        self._looked_s, self._cpu_s = time.monotonic(), time.process_time()

    def release_if_quiet(self) -> None:
        """Call it often, between two pieces of work."""
        if (span_s := time.monotonic() - self._looked_s) >= _EVERY_S:
            if time.process_time() - self._cpu_s < _QUIET_CORES * span_s:
                ctypes.CDLL(None).malloc_trim(0)
            self._looked_s, self._cpu_s = time.monotonic(), time.process_time()
