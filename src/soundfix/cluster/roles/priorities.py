"""Who gives way on a large site's machines, which are often full.

The node and etcd come first, since every report and line waits for them. The cores come next. Districts and
backfills share only the time that is left. A small site's processes keep milder priorities, since its
machine may have other work too. No process can raise its priority again.
"""

import contextlib
import os
import threading

_CORE_NICENESS = 4  # A node then gets two and a half times a core's share of a processor.


def yield_to_node() -> None:
    """Lower every thread of this core's process, since Linux keeps a priority for each."""
    for thread in threading.enumerate():
        with contextlib.suppress(ProcessLookupError, PermissionError):  # It has ended, or is lower already.
            os.setpriority(os.PRIO_PROCESS, thread.native_id or 0, _CORE_NICENESS)


def use_only_idle_time() -> None:
    """Let any other work that wakes take the processor at once from this thread, and those that it starts."""
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
