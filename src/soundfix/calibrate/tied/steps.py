"""Finds the clocks whose newest receipts show a step."""

from collections.abc import Iterator

import numpy as np

from soundfix.calibrate.tied.delay_law import DelayLaw
from soundfix.calibrate.tied.runs import least_delays_s
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import clock_sigma_s
from soundfix.model.tables import ranks

_LEAST_STEP_S = 0.1  # A slighter step is followed as if the clock wandered.
_CLOCK_SIGMAS = 4.0
_EARLIEST = 1.5  # With a spread to spare, no report beats the median by this many times what the fastest do.
_LATE_SHARE = 0.85  # A report that is later than this share of them, by a spread, is late.
_LATE_RECEIPTS = 4  # So many in a row that are late alike show a step back. A backlog drains instead.
_LATE_SPAN_S = 30.0  # They must span this long, since one hold-up of the radio delays a burst alike.
_ALIKE_SPREADS = 3.0
_STORED_LAG_S = 5.0  # A stored row is off the lead by its lag, and the radio's law is not yet known again.
_SETTLED_RECEIPTS = 3  # With fewer before it, an early receipt only shows that those were late.


def find_steps(
    receipts: Table, runs: Table, law: DelayLaw, scatters: Floats, remembered: Mask
) -> Iterator[tuple[Table, float]]:
    """Yield the first receipt after each step, and how far forward the clock went. One run has one at most.

    `receipts` are single `RECEIPT` rows in order of id, with the leads that their runs foretold. `scatters`
    says, by array, how much more than the law its delays are spread. The `remembered` runs' lines rest on
    receipts that are no longer in hand.
    """
    delays_s, own = least_delays_s(receipts), runs.take(receipts["run"])
    scatters = np.maximum(scatters[own["array"]], 1.0)
    spreads_s = law.spread_s * scatters
    margins_s = np.maximum(spreads_s, _LEAST_STEP_S) + _CLOCK_SIGMAS * clock_sigma_s(
        own, receipts["received_s"] + own["offset_s"]
    )
    margins_s += _STORED_LAG_S * own["stored"]
    early = delays_s < scatters * _EARLIEST * law.fastest_s - margins_s
    late = (
        delays_s > np.minimum(scatters * law.quantile_s(_LATE_SHARE), _ALIKE_SPREADS * spreads_s) + margins_s
    )
    last_late = late & (ranks(receipts["run"][::-1])[::-1] < _LATE_RECEIPTS)
    late_runs = np.flatnonzero(np.bincount(receipts["run"][last_late]) == _LATE_RECEIPTS)
    for run in np.union1d(receipts["run"][early], late_runs).tolist():
        rows = np.flatnonzero(receipts["run"] == run)
        spread_s = spreads_s[rows[0]]
        if early[rows].any():
            first = int(early[rows].argmax())
            usual = np.abs(delays_s[rows[:first]]) < _ALIKE_SPREADS * spread_s + _LEAST_STEP_S
            if usual.sum() >= _SETTLED_RECEIPTS or remembered[run]:
                yield receipts[rows[first]], -float(delays_s[rows[first]])
            else:
                runs["fitted"][run] = False
        elif remembered[run] or not late[rows].all():
            after = rows[np.flatnonzero(~late[rows]).max(initial=-1) + 1 :]
            least_s = delays_s[after].min()
            alike = after[delays_s[after] < least_s + _ALIKE_SPREADS * spread_s + _LEAST_STEP_S]
            received_s = receipts["received_s"][alike]
            if len(alike) >= _LATE_RECEIPTS and np.ptp(received_s) >= _LATE_SPAN_S:
                yield receipts[after[0]], -float(np.median(delays_s[alike]))
