"""The stragglers of a busy part, which wait until the others of their time have come.

Such a part has some every second, each from anywhere in the last half minute. A look at any of them reads all
the reports and events of its time. As ordinary debts they would have each moment read two or three times.
"""

import numpy as np

from soundfix.model.arrays import Floats, Table
from soundfix.model.tables import extended, joined
from soundfix.site.backfill.ranges import RANGE

LATEST_S = 40.0
"""Hardly any straggler is later than this. One that is becomes an ordinary debt."""

_STRAGGLER = extended(RANGE, ("time_s", "f8"))


class WaitingStragglers:
    """Each row is a `RANGE` of one report, with its site time."""

    def __init__(self) -> None:
        self.rows = np.zeros(0, _STRAGGLER)
        """They stay here until they have had their look."""

    def add(self, reports: Table, time_s: Floats) -> None:
        """Take `REPORT` rows, and their site times."""
        new = np.zeros(len(reports), _STRAGGLER)
        new["first_id"] = new["last_id"] = reports["id"]
        new["array"], new["time_s"] = reports["array"], time_s
        self.rows = joined(self.rows, new)

    def due(self, now_s: float, window_s: float) -> Table:
        """Return those of the oldest window of this length, once no more of them can come."""
        until_s = self.rows["time_s"].min(initial=np.inf) + window_s
        return self.rows.compress((self.rows["time_s"] < until_s) & (until_s < now_s - LATEST_S))

    def remove(self, rows: Table) -> None:
        """Forget some."""
        self.rows = self.rows.compress(~np.isin(self.rows["first_id"], rows["first_id"]))
