"""Each array's own delay, for when its receipts are all that is left to tell its clock.

The site's quantiles are no guide to the arrays behind a gateway that is seconds slower than the rest.
"""

import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import LAG
from soundfix.model.tables import widened

LEAST_LAG_S = 0.5
"""A link that is nearer than this to the site's usual delay has no lag of its own."""
LONGEST_LAG_S = 4.0
"""Reports that are later than usual by more than this are not tracked. A whole site's is taken for a step."""
LAG_DOUBT = 0.5
"""The share of a lag by which a clock that allows for it is unsure, since it may have ended."""
FAST_SHARE = 0.25
"""Of the links. Fewer that seem faster than the rest may be clocks that are ahead."""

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

    def table(self, usual_s: float) -> Table:
        """Return a `LAG` row for each link that has one."""
        lags_s = self.lags_s(np.arange(len(self._rows)), usual_s)
        lags = np.zeros(np.count_nonzero(lags_s), LAG)
        lags["array"], lags["delay_s"] = np.flatnonzero(lags_s), np.round(usual_s + lags_s[lags_s != 0], 1)
        return lags

    def resume(self, lags: Table, usual_s: float) -> None:
        """Carry on from another's `table`, once the clocks are followed. The other links were as usual."""
        if len(lags):
            self._rows["count"], self._rows["delays_s"] = _KEPT, usual_s
            self._rows["delays_s"][lags["array"]] = lags["delay_s"][:, None]

    def add_lag(self, arrays: Ints, lag_s: float, usual_s: float) -> None:
        """Take some links to be so much slower than their own receipts showed, as sounds have proved."""
        delays_s = usual_s + self.lags_s(arrays, usual_s) + lag_s
        self._rows["count"][arrays], self._rows["delays_s"][arrays] = _KEPT, delays_s[:, None]

    @property
    def longest_s(self) -> float:
        """The steady delay of the slowest link."""
        return float(self._rows["delays_s"][self._rows["count"] >= _KEPT].min(axis=1).max(initial=0.0))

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

    def are_slow(self, arrays: Ints) -> Mask:
        """Return which of these links lag behind the faster of them, whatever the error of site time."""
        rows = self._of(arrays)
        if not len(known := rows[rows["count"] >= _KEPT]):
            return np.zeros(len(arrays), bool)
        fast_s = np.quantile(np.median(known["delays_s"], axis=1), FAST_SHARE, method="higher")
        return self.lags_s(arrays, float(fast_s)) > 0

    def lags_s(self, arrays: Ints, usual_s: float) -> Floats:
        """Return how much longer than usual each link last took; 0 unless that was steady and plain."""
        rows = self._of(arrays)
        lags_s = np.median(rows["delays_s"], axis=1) - usual_s
        steady = (rows["count"] >= _KEPT) & (np.ptp(rows["delays_s"], axis=1) < _ALIKE_SHARE * np.abs(lags_s))
        return np.where(steady & (np.abs(lags_s) > LEAST_LAG_S), lags_s, 0.0)

    def _of(self, arrays: Ints) -> Table:
        return widened(self._rows, max(len(self._rows), int(arrays.max(initial=0)) + 1))[arrays]
