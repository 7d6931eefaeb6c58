"""The radio's delay, learned from the reports as they come. It says when an array's silence begins to count.

A delay runs from a report's site time to its receipt. It may be negative, when receipts are only a running
median of the arrays' own clocks.
"""

from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import DELAY_BINS, HORIZON_S

_EARLIEST_S = -4.0
_BIN_S = (HORIZON_S - _EARLIEST_S) / DELAY_BINS
# The law is summed anew after this many reports, and old reports then lose a little weight.
_REFRESH = 32
_KEEP = 0.99
# This many reports are imagined never to have come, so silence proves little until the radio is known.
_DOUBT = 8.0
# The few reports that are resent after seconds should not hold up every final revision.
_USUAL_SHARE = 0.93
_EARLY_SHARE = 0.003  # So few reports may come sooner than the least delay.


@kernel
def note_delay(scratch: Record, delay_s: float) -> None:
    counts = scratch["delay_counts"]
    counts[_bin(delay_s)] += 1.0
    scratch["num_delays"] += 1
    if scratch["num_delays"] % _REFRESH and scratch["num_delays"] > _REFRESH:
        return
    total = 0.0
    for index in range(DELAY_BINS):
        total += counts[index]
    within = 0.0
    for index in range(DELAY_BINS):
        scratch["delivered"][index] = within / (total + _DOUBT)
        if within < _EARLY_SHARE * total:
            scratch["least_delay_s"] = _EARLIEST_S + index * _BIN_S
        if within < total / 2:
            scratch["median_delay_s"] = _EARLIEST_S + (index + 1) * _BIN_S
        if within < _USUAL_SHARE * total:
            scratch["usual_delay_s"] = _EARLIEST_S + (index + 1) * _BIN_S
        within += counts[index]
        counts[index] = counts[index] * _KEEP if counts[index] > 1e-6 else 0.0


@kernel
def _bin(delay_s: float) -> int:
    return min(max(int((delay_s - _EARLIEST_S) / _BIN_S), 0), DELAY_BINS - 1)


@kernel
def odds_on_longer_delay(scratch: Record, delay_s: float, longer_s: float) -> float:
    """Return how many times commoner a delay is that is so much longer. A batch knows no delays."""
    if not scratch["streaming"]:
        return 1.0
    counts = scratch["delay_counts"]
    return float((counts[_bin(delay_s + longer_s)] + 1) / (counts[_bin(delay_s)] + 1))


@kernel
def share_delivered(scratch: Record, onset_s: float) -> float:
    """Return the chance that a report with this onset has been received by now."""
    delay_s = scratch["now_s"] - onset_s
    if not scratch["streaming"]:
        return 1.0 if delay_s > 0 else 0.0
    if not delay_s > _EARLIEST_S:
        return 0.0
    return float(scratch["delivered"][int(min((delay_s - _EARLIEST_S) / _BIN_S, DELAY_BINS - 1.0))])
