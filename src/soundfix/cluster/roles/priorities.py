"""Who gives way on a large site's machines, which are often full.

The node and etcd come first, since every report and line waits for them. The cores come next. Backfills and
districts share what is left, but on a full machine the backfill of the distant past waits. A small site's
processes keep milder priorities, since its machine may have other work too. None can be raised again.
"""

import contextlib
import os
import threading
import time

from soundfix.cluster.serving.census import Census
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.usage import Usages
from soundfix.store.records import CALIBRATOR, seat_kind, seat_number

_CORE_NICENESS = 4  # A node then gets two and a half times a core's share of a processor.
_FULL_IDLE_CORES = 0.2  # A machine is full while fewer of its cores than this are idle.
_MAPPED_SHARE = 0.9  # A cold start lasts until this share of the arrays have places.
# A full machine still gives old debts a turn now and then, which begins about one job in each of its parts.
_TURN_S = 10.0
_TURN_EVERY_S = 60.0
_COLD_TURN_EVERY_S = 1200.0


def must_hold_old_debts(presence: Presence, census: Census, usages: Usages) -> bool:
    """Return whether this node's backfills should leave the distant past alone for now."""
    has_districts = any(seat_kind(seat) == CALIBRATOR and seat_number(seat) for seat in presence.holds)
    if not has_districts or usages.of(presence.name).idle_cores > _FULL_IDLE_CORES:
        return False
    every_s = _TURN_EVERY_S if census.placed_share() > _MAPPED_SHARE else _COLD_TURN_EVERY_S
    return time.monotonic() % every_s > _TURN_S


def yield_to_node() -> None:
    """Lower every thread of this core's process, since Linux keeps a priority for each."""
    for thread in threading.enumerate():
        with contextlib.suppress(ProcessLookupError, PermissionError):  # It has ended, or is lower already.
            os.setpriority(os.PRIO_PROCESS, thread.native_id or 0, _CORE_NICENESS)


def use_only_idle_time() -> None:
    """Let any other work that wakes take the processor at once from this thread, and those that it starts."""
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
