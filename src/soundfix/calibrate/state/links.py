"""Each array's own delay, for when its receipts are all that is left to tell its clock.

The site's quantiles are no guide to the arrays behind a gateway that is seconds slower than the rest.
"""

import numpy as np

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.tables import widened

LEAST_LAG_S = 0.5
"""A link that is nearer than this to the site's usual delay has no lag of its own."""

_KEPT = 3
_ALIKE_SHARE = 0.5  # of a lag; delays that differ by more are those of reports that were held up
_STEADY_S = 10.0  # the reports of one stall all come within this
_LINK = np.dtype(
    [
        ("count", "i8"),
        ("clock_id", "i8"),
        ("boot", "i8"),
        ("delays_s", "f8", _KEPT),
        ("received_s", "f8", _KEPT),
    ],
    align=True,
)


class Links:
    """Holds the last few delays of each array that sharp clocks have read."""

    def __init__(self) -> None:
        self._rows = np.zeros(0, _LINK)

    def follow_clocks(self, num_arrays: int, present: Table) -> None:
        """Forget the arrays whose clocks were replaced within a boot. Until then a step passes for a lag."""
        rows, arrays = widened(self._rows, num_arrays), present["array"]
        replaced = (rows["clock_id"][arrays] != present["id"]) & (rows["boot"][arrays] == present["boot"])
        rows["count"][arrays[replaced]] = 0
        rows["clock_id"][arrays], rows["boot"][arrays] = present["id"], present["boot"]
        self._rows = rows

    def note(self, reports: Table, delays_s: Floats) -> None:
        """Take `REPORT` rows in order of id, with their delays by their arrays' present clocks."""
        rows = self._rows
        arrays, firsts = np.unique(reports["array"], return_index=True)
        due = (rows["count"][arrays] == 0) | (
            reports["received_s"][firsts] > rows["received_s"][arrays].max(axis=1) + _STEADY_S
        )
        arrays, firsts = arrays[due], firsts[due]
        slots = rows["count"][arrays] % _KEPT
        rows["delays_s"][arrays, slots] = delays_s[firsts]
        rows["received_s"][arrays, slots] = reports["received_s"][firsts]
        rows["count"][arrays] += 1

    def lags_s(self, arrays: Ints, usual_s: float) -> Floats:
        """Return how much longer than usual each link last took; 0 unless that was steady and plain."""
        rows = widened(self._rows, max(len(self._rows), int(arrays.max(initial=0)) + 1))[arrays]
        lags_s = np.median(rows["delays_s"], axis=1) - usual_s
        steady = (rows["count"] >= _KEPT) & (np.ptp(rows["delays_s"], axis=1) < _ALIKE_SHARE * np.abs(lags_s))
        return np.where(steady & (np.abs(lags_s) > LEAST_LAG_S), lags_s, 0.0)
