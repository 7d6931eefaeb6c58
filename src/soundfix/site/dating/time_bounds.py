"""The earliest and the latest time of a sound: all the readings of its reports that nothing refutes.

Each report bounds its own time by its array's deliveries, as `live_spans.py` explains. The reports of one
sound fit each other, so their clocks share whatever error they have, and each one's bounds hold for all.
The calibration's own reading is always among those covered.
"""

import math
from typing import NamedTuple

import numpy as np

from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.proposal import Proposal, Sort
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.jit import compiled
from soundfix.model.location import Ellipse
from soundfix.site.dating.link_lags import heed_sound, most_lag_s
from soundfix.site.dating.live_spans import LiveSpans, has_open_break, made_between
from soundfix.site.epochs.epoch import Epoch

# Receipts show how the radio's delay varies, but not its least. That may exceed what is assumed by this much,
# and by the usual delay, since a radio that varies more is slower too.
_HIDDEN_DELAY_S = 0.4
_WAY_ERROR_S = 0.05  # what the air's error adds to that of a sound's time
_ERROR_S_PER_M = 2 / 340  # of the semi-major: sound takes this to travel two, and hardly any is further out
_UNLOCATED_WAY_S = 4.0  # a sound with no position was made within this of its rough time
_REFUTING_S = 0.2  # a reading that is this far outside a report's own bounds is refuted by it
_STRAYS = 1  # so many of a sound's reports may have joined it by chance, and must not narrow its bounds
# In a backlog, a wait just as long as a clock's step hides it. So for this many reports of a sound that
# were made in breaks, one's close bounds may be chance. Those of a break are over this wide, lags aside.
_BREAKS_A_STRAY = 2.5
_BREAK_S = 10.0


class Bounds(NamedTuple):
    """Site times, rounded outward to a hundredth of a second."""

    earliest_s: float
    latest_s: float
    is_open: bool
    """Whether further deliveries may narrow them."""


class Onsets(NamedTuple):
    """A sound's reports as its line reads them, which is all that its bounds depend on but the spans."""

    time_s: float
    error_s: float
    """That of `time_s`, if the clocks are right."""
    reports: Table
    onsets_s: Floats
    """Each report's site time."""
    lasted_s: float = 0.0
    """For a source that goes on sounding: how long before `time_s` the first of these sounds was made."""

    @classmethod
    def of(cls, proposal: Proposal, ellipse: Ellipse | None, reports: Table, solved: Epoch) -> "Onsets":
        """`reports` are the proposal's `REPORT` rows."""
        calibration, fix, time_s = solved.calibration, proposal.fix, proposal.time_s
        rows, onsets_s = solved.clock_index.read(reports)
        if not (fix and ellipse):
            return cls(time_s, _UNLOCATED_WAY_S, reports, onsets_s)
        speed_mps, source_m = (
            float(calibration.regions["speed_mps"][proposal.region]),
            (fix.x_m, fix.y_m, fix.z_m),
        )
        ways_s = _ways_s(source_m, speed_mps, rows, calibration.clocks, calibration.placements)
        error_s = _WAY_ERROR_S + _ERROR_S_PER_M * ellipse.semi_major_m
        if proposal.sort == Sort.BANG:
            # A past sound may have been read by the clocks of its own time, which were not this epoch's.
            return cls(time_s, error_s, reports, time_s + ways_s)
        return cls(
            time_s, error_s, reports, onsets_s, float(np.fmax.reduce(time_s + ways_s - onsets_s, initial=0.0))
        )

    def bounds(self, spans: LiveSpans) -> Bounds:
        """Return the bounds by the deliveries so far. The spans learn what they say of the arrays' links."""
        usual_s, tolerance_s = spans.radio.usual_s, spans.radio.tolerance_s
        before_s, after_s, is_open = _errors_s(
            self.reports, self.onsets_s, self.time_s, spans.rows, usual_s, tolerance_s
        )
        earliest_s = self.time_s - self.lasted_s - before_s - self.error_s - _HIDDEN_DELAY_S - usual_s
        latest_s = self.time_s + after_s + self.error_s
        return Bounds(math.floor(earliest_s * 100) / 100, math.ceil(latest_s * 100) / 100, is_open)


@compiled
def _ways_s(
    source_m: tuple[float, float, float], speed_mps: float, rows: Ints, clocks: Table, placements: Table
) -> Floats:
    """Return how long a sound takes to the arrays with these clock rows; NaN for NO_ROW."""
    ways_s = np.full(len(rows), np.nan)
    for i in range(len(rows)):
        if rows[i] != NO_ROW:
            x_m, y_m, z_m = placements[clocks[rows[i]]["placement"]]["position_m"]
            ways_s[i] = (
                math.hypot(math.hypot(x_m - source_m[0], y_m - source_m[1]), z_m - source_m[2]) / speed_mps
            )
    return ways_s


@compiled
def _errors_s(
    reports: Table, onsets_s: Floats, time_s: float, rows: Table, usual_s: float, tolerance_s: float
) -> tuple[float, float, bool]:
    """Return how much earlier and how much later than they are read some reports may have been made."""
    count, num_refuting, num_in_breaks, is_open = len(reports), 0, 0, False
    befores_s, afters_s, delays_s, lags_s = np.empty(count), np.empty(count), np.empty(count), np.empty(count)
    for i in range(count):
        report, onset_s = reports[i], time_s if np.isnan(onsets_s[i]) else onsets_s[i]
        row = rows[report["array"]]
        heard_s = _heard_s(report, -np.inf if row["has_good_ages"] else onset_s, tolerance_s)
        read_s, delays_s[i] = onset_s + usual_s, heard_s - onset_s
        earliest_s, latest_s = made_between(row, report["array_time_s"], heard_s, read_s, tolerance_s)
        befores_s[i], afters_s[i] = max(read_s - earliest_s, 0.0), max(latest_s - onset_s, 0.0)
        is_open |= has_open_break(row, heard_s)
        num_refuting += not earliest_s - usual_s - _REFUTING_S < onset_s < latest_s + _REFUTING_S
        lags_s[i] = most_lag_s(row["link"])
        num_in_breaks += latest_s - earliest_s > lags_s[i] + _BREAK_S
    # If most of them refute the reading, it may rest on the rest, and those may be of other sounds.
    strays = min(_STRAYS, count - 1)
    rank = count // 2 if 2 * num_refuting >= count else max(strays, int(num_in_breaks / _BREAKS_A_STRAY))
    before_s = max(np.sort(befores_s)[rank], -np.sort(delays_s)[strays])
    shared_s = np.sort(lags_s)[strays]
    for i in range(count):
        link = rows[reports[i]["array"]]["link"]
        if max(link["fell_before_s"], link["raised_s"]) <= reports[i]["received_s"] <= link["heard_s"]:
            heed_sound(link, time_s, delays_s[i] - usual_s + before_s, shared_s, tolerance_s)
    return before_s, np.sort(afters_s)[rank], is_open


@kernel
def _heard_s(report: Record, onset_s: float, tolerance_s: float) -> float:
    """Return a report's receipt less its age, unless that age would have it come before its sound."""
    heard_s = report["received_s"] - report["age_s"]
    return float(heard_s if heard_s > onset_s - tolerance_s else report["received_s"])
