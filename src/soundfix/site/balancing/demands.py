"""What each seat is expected to take of a machine, by the arrays that it reads and their load."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from soundfix.districts.plan import NO_DISTRICT, Plan
from soundfix.model.arrays import Floats
from soundfix.site.balancing.loads import IDLE_CORES
from soundfix.site.parts.duty import HEAVY_HZ


class Demand(NamedTuple):
    """Cores are those of a machine whose speed is 1."""

    cores: float
    memory_bytes: float


class _Prices(NamedTuple):
    idle: Demand
    report_s: float
    array_cores: float
    array_bytes: float


CUTTING = Demand(cores=0.5, memory_bytes=1.5e9)
"""That of planning and stitching the districts."""
# A part's memory includes its backfill's.
_PART = _Prices(Demand(IDLE_CORES, 0.6e9), report_s=45e-6, array_cores=0.0, array_bytes=40e3)
HEAVY_CORES = _PART.idle.cores + _PART.report_s * HEAVY_HZ
"""A part that demands more has a warm standby."""
# At an ordinary peak about half of a district's time is fixed. So even small districts are spread.
_DISTRICT = _Prices(Demand(0.1, 0.1e9), report_s=40e-6, array_cores=5e-6, array_bytes=250e3)


def demands_of(parts: Plan, districts: Plan, loads_hz: Floats) -> tuple[dict[int, Demand], dict[int, Demand]]:
    """Return each part's and each district's, given `Loads.means_hz`."""
    return _demands(parts, loads_hz, _PART), _demands(districts, loads_hz[:, -1:], _DISTRICT)


def readings(plan: Plan, loads_hz: Floats) -> Iterator[tuple[int, int, float]]:
    """Yield each part or district, with how many arrays it reads and the highest mean of their load."""
    rows, count = plan.homes(len(loads_hz)) - NO_DISTRICT, max(plan.margins, default=0) + 1 - NO_DISTRICT
    own_hz = np.column_stack([np.bincount(rows, column, count) for column in loads_hz.T])
    num_own = np.bincount(rows, minlength=count)
    for member, margin in plan.margins.items():
        read_hz = own_hz[member - NO_DISTRICT] + loads_hz[margin[margin < len(loads_hz)]].sum(axis=0)
        yield member, int(num_own[member - NO_DISTRICT]) + len(margin), float(read_hz.max())


def _demands(plan: Plan, loads_hz: Floats, prices: _Prices) -> dict[int, Demand]:
    return {
        member: Demand(
            prices.idle.cores + prices.report_s * read_hz + prices.array_cores * num_read,
            prices.idle.memory_bytes + prices.array_bytes * num_read,
        )
        for member, num_read, read_hz in readings(plan, loads_hz)
    }
