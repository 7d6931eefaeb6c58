"""Who gives way on a large site's machines, which are often full.

The node and etcd come first, since every report and line waits for them. The cores come next, and then any
that is catching up. Districts and backfills share what is left. A small site's processes keep milder
priorities, since its machine may have other work too.
"""

import contextlib
import functools
import os
import threading
import time
from pathlib import Path

from soundfix.cluster.children import lower_priority
from soundfix.cluster.roles.spare_cpus import keep_to_spare_cpus

_CORE_NICENESS = 4  # A node then gets two and a half times a core's share of a processor.
_ASIDE_NICENESS = 10
DISTRICT_NICENESS = 12  # A district then gets a sixteenth of a processor that another program fills.
_LEAST_CORES = 0.025  # A settled district needs about this much at peak.
_LOOKS = 6  # A process is judged by so many looks, so far apart.
_LOOK_S = 0.5
_RAISED_S = 30.0  # A starved process leaves the idle policy for this long.


def yield_to_node() -> None:
    """Lower every thread of this core's process, since Linux keeps a priority for each."""
    for thread in threading.enumerate():
        lower_priority(thread.native_id or 0, _CORE_NICENESS)


def yield_to_cores() -> None:
    """Lower this thread, which does work for a core that nobody waits for."""
    lower_priority(0, _ASIDE_NICENESS)


@functools.cache
def use_spare_time() -> None:
    """Have this process give way at once to any other work, unless that leaves it almost no time.

    The idle policy would stop it for as long as other programs fill its cores, while the clocks drift. So it
    is used only if the process may leave it again, which takes a privilege or a `LimitNICE`.
    """
    lower_priority(0, DISTRICT_NICENESS)
    keep_to_spare_cpus()
    threading.Thread(target=_keep_from_starving, daemon=True).start()


def _keep_from_starving() -> None:
    try:
        for policy in (os.SCHED_IDLE, os.SCHED_OTHER):
            os.sched_setscheduler(0, policy, os.sched_param(0))
    except PermissionError:
        return
    is_starved = False
    while True:
        for thread in set(threading.enumerate()) - {threading.current_thread()}:
            with contextlib.suppress(ProcessLookupError):
                policy = os.SCHED_BATCH if is_starved else os.SCHED_IDLE
                os.sched_setscheduler(thread.native_id or 0, policy, os.sched_param(0))
        time.sleep(_RAISED_S if is_starved else 0.0)
        is_starved = not is_starved and _starves()


def _starves() -> bool:
    """Watch this process for a while. Return whether it mostly waited for a processor, and hardly ran."""
    began_s, num_waiting, own = time.process_time(), 0, str(threading.get_native_id())
    for _ in range(_LOOKS):
        time.sleep(_LOOK_S)
        with contextlib.suppress(OSError):  # A thread has ended.
            stats = (task / "stat" for task in Path("/proc/self/task").iterdir() if task.name != own)
            num_waiting += any(stat.read_bytes().rpartition(b")")[2].split()[0] == b"R" for stat in stats)
    return 2 * num_waiting > _LOOKS and time.process_time() - began_s < _LEAST_CORES * _LOOKS * _LOOK_S
