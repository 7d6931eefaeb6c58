"""How much work each array gives the part that reads it.

A *load* is in ordinary reports a second. A report in a crowd, or on a slow machine, counts as several. That
is not modelled but measured, from the CPU time of the core that reads it.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from soundfix.districts.plan import Plan
from soundfix.model.arrays import Floats, Table
from soundfix.model.jit import brief

REPORT_COST_S = 62e-6
"""A holder's CPU time for an ordinary report, on a machine that is full. By it a part splits at 0.85 core."""
LARGE_ARRAYS = 10_000
"""A site of more arrays is likely to need several parts, and takes long to survey."""
IDLE_CORES = 0.15
"""What a core spends on messages and chores, however few reports it reads."""

_FASTEST_HZ = 10.0  # What an array sends above this is no sound, and is soon passed over.
# A report whose age by its array's clock is between these is a backlog's, which live locating passes over.
# It still has a little weight, so that the measured time of a site whose clocks are all slow is shared out.
_BACKLOG_AGES_S = (15.0, 365 * 86_400.0)
_BACKLOG_WEIGHT = 0.05
_RECENT_S = 5.0  # This is long enough to tell a crowd from chance.


@dataclass(frozen=True, slots=True, kw_only=True)
class PartOptions:
    """What a part is meant to read, with its margin. One that outgrows either by a quarter is relieved."""

    load_hz: float = 9_000.0
    """This takes 0.55 to 0.7 of one core."""
    arrays: int = 16_000
    """This bounds a core's memory, and the time in which it makes an epoch ready."""
    settle_s: float = 180.0
    """A lull must last about this long before parts merge."""


@brief
def count_reports(counts: Floats, reports: Table) -> None:
    """Add `REPORT` rows to their arrays' counts."""
    for report in reports:
        age_s = report["received_s"] - report["array_time_s"]
        counts[report["array"]] += _BACKLOG_WEIGHT if _BACKLOG_AGES_S[0] < age_s < _BACKLOG_AGES_S[1] else 1.0


class Loads:
    """Running means, by array. They begin with the first count, so a new leader needs no past."""

    def __init__(self, lasting_s: float) -> None:
        self._lasting_s, self._counted_s = lasting_s, 0.0
        self.total_hz = 0.0
        """The site's load, by the higher of the two means."""
        self.means_hz: Floats = np.zeros((0, 2))
        """(arrays, 2): the recent load, and the lasting one."""

    def add(self, counts: Floats, elapsed_s: float, plan: Plan, busy_cores: Mapping[int, float]) -> None:
        """Take what `count_reports` found in some time, and the share of it for which each holder ran."""
        rates_hz = np.minimum(counts / elapsed_s, _FASTEST_HZ)
        loads_hz, homes = rates_hz.copy(), plan.homes(len(counts))
        for part in busy_cores.keys() & plan.margins.keys():
            own = np.flatnonzero(homes == part)
            read_hz = rates_hz[np.append(own, plan.margins[part])]
            excess_hz = (busy_cores[part] - IDLE_CORES) / REPORT_COST_S - read_hz.sum()
            if excess_hz > 0 and read_hz.any():
                # The sounds that overlap at an array go by the square of its rate.
                loads_hz[own] += excess_hz * rates_hz[own] ** 2 / (read_hz @ read_hz)
        self._counted_s += elapsed_s
        weights = [
            math.expm1(-elapsed_s / span_s) / math.expm1(-self._counted_s / span_s)
            for span_s in (_RECENT_S, self._lasting_s)
        ]
        means_hz = np.pad(self.means_hz, [(0, len(counts) - len(self.means_hz)), (0, 0)])
        self.means_hz = means_hz + weights * (loads_hz[:, None] - means_hz)
        self.total_hz = float(self.means_hz.sum(axis=0).max())
