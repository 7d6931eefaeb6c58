"""When the backfill of the distant past waits, to leave a full machine to its districts."""

import time

from soundfix.cluster.roles.calibration.precedence import Precedence
from soundfix.cluster.serving.census import Census
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.usage import Usages
from soundfix.store.schema.records import CALIBRATOR, seat_kind, seat_number

_FULL_IDLE_CORES = 0.2  # A machine is full while fewer of its cores than this are idle.
_MAPPED_SHARE = 0.9  # A cold start lasts until this share of the arrays have places.
# A full machine still gives old debts a turn now and then, which begins about one job in each of its parts.
_TURN_S = 10.0
_TURN_EVERY_S = 60.0
_COLD_TURN_EVERY_S = 1200.0


def must_hold_old_debts(presence: Presence, census: Census, usages: Usages, precedence: Precedence) -> bool:
    """Return whether this node's backfills should leave the distant past alone for now."""
    # Processors are left idle for the cores' sake, so a machine that is short of time may not seem full.
    if precedence.is_short(time.monotonic()):
        return True
    has_districts = any(seat_kind(seat) == CALIBRATOR and seat_number(seat) for seat in presence.holds)
    if not has_districts or usages.of(presence.name).idle_cores > _FULL_IDLE_CORES:
        return False
    every_s = _TURN_EVERY_S if census.placed_share() > _MAPPED_SHARE else _COLD_TURN_EVERY_S
    return time.monotonic() % every_s > _TURN_S
