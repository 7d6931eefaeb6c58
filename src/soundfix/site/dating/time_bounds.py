"""The earliest and the latest time of a sound: all the readings of its reports that nothing refutes.

Each report bounds its own time by its array's deliveries, as `live_spans.py` explains. The reports of one
sound fit each other, so their clocks share whatever error they have, and each one's bounds hold for all.
The calibration's own reading is always among those covered.
"""

from typing import NamedTuple

import numpy as np

from soundfix.locate.kernels.cache import LINE_BYTES, fetch
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.proposal import Sort
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.jit import brief
from soundfix.site.dating.link_lags import apply_sound, most_lag_s
from soundfix.site.dating.live_spans import LiveSpans, has_open_break, made_between
from soundfix.site.feed.plausibility import confidence, ranges_to_m, source_level_db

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
_BANG = int(Sort.BANG)


class Bounds(NamedTuple):
    """Site times, rounded outward to a hundredth of a second."""

    earliest_s: float
    latest_s: float
    is_open: bool
    """Whether further deliveries may narrow them."""
    assumes_steady_link: bool
    """Whether too few of the reports state their ages, so that only receipts say how long they took."""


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

    def bounds(self, spans: LiveSpans) -> Bounds:
        """Return the bounds by the deliveries so far. The spans learn what they say of the arrays' links."""
        radio = spans.radio.usual_s, spans.radio.tolerance_s
        times_s = float(self.time_s), float(self.error_s), float(self.lasted_s)
        return Bounds(*_bounds(*times_s, self.reports, self.onsets_s, spans.rows, *radio, spans.ahead_s))


@brief
def date_each(
    lines: Table,
    reports: Table,
    clock_rows: Ints,
    onsets_s: Floats,
    clocks: Table,
    placements: Table,
    regions: Table,
    spans: Table,
    usual_s: float,
    tolerance_s: float,
    ahead_s: float,
) -> None:
    """Give each of some `LINE` rows its bounds, as if by `Onsets.bounds` in turn, and its plausibility.

    That comes from the same reports and ranges. A bang's onsets are replaced.
    """
    for report in range(len(reports)):
        fetch(spans[reports[report]["array"]], spans.itemsize // LINE_BYTES + 1)
        if clock_rows[report] != NO_ROW:
            fetch(placements[clocks[clock_rows[report]]["placement"]], 1)
    first = 0
    for line in lines:
        time_s, stop, exact_m = line["exact_s"], line["stop"], line["exact_m"]
        own, error_s, lasted_s, source_db = slice(first, stop), _UNLOCATED_WAY_S, 0.0, np.nan
        if not np.isnan(exact_m[0]):
            error_s = _WAY_ERROR_S + _ERROR_S_PER_M * line["semi_major_m"]
            ranges_m = ranges_to_m((exact_m[0], exact_m[1], exact_m[2]), clock_rows[own], clocks, placements)
            for report in range(first, stop):
                arrival_s = time_s + ranges_m[report - first] / regions[line["region"]]["speed_mps"]
                if line["sort"] == _BANG:
                    # A past sound may have been read by the clocks of its own time, not this epoch's.
                    onsets_s[report] = arrival_s
                else:
                    lasted_s = np.fmax(lasted_s, arrival_s - onsets_s[report])
            source_db = source_level_db(reports[own], ranges_m)
        line["earliest_s"], line["latest_s"], line["is_open"], line["assumes_steady_link"] = _bounds(
            time_s, error_s, lasted_s, reports[own], onsets_s[own], spans, usual_s, tolerance_s, ahead_s
        )
        line["confidence"] = confidence(line["kind"], reports[own], source_db)
        line["source_db"] = np.rint(source_db) if source_db > 0 else 0.0
        line["error_s"], line["lasted_s"], first = error_s, lasted_s, stop


@brief
def _bounds(
    time_s: float,
    error_s: float,
    lasted_s: float,
    reports: Table,
    onsets_s: Floats,
    spans: Table,
    usual_s: float,
    tolerance_s: float,
    ahead_s: float,
) -> tuple[float, float, bool, bool]:
    """Return the fields of `Bounds`, from those of `Onsets`."""
    before_s, after_s, is_open, num_aged = _errors_s(reports, onsets_s, time_s, spans, usual_s, tolerance_s)
    earliest_s = time_s - lasted_s - before_s - error_s - _HIDDEN_DELAY_S - usual_s - ahead_s
    latest_s, assumes = time_s + after_s + error_s, num_aged <= min(_STRAYS, len(reports) - 1)
    return np.floor(earliest_s * 100) / 100, np.ceil(latest_s * 100) / 100, is_open, assumes


@brief
def _errors_s(
    reports: Table, onsets_s: Floats, time_s: float, rows: Table, usual_s: float, tolerance_s: float
) -> tuple[float, float, bool, int]:
    """Return how much earlier and how much later than they are read some reports may have been made.

    Also return `Bounds.is_open`, and the number of reports whose ages are believed.
    """
    count, num_refuting, num_in_breaks, num_aged, is_open = len(reports), 0, 0, 0, False
    befores_s, afters_s, delays_s, lags_s, room = np.empty((5, count))
    for i in range(count):
        report, onset_s = reports[i], time_s if np.isnan(onsets_s[i]) else onsets_s[i]
        row = rows[report["array"]]
        heard_s = _heard_s(report, -np.inf if row["has_good_ages"] else onset_s, tolerance_s)
        num_aged += row["link"]["states_ages"] and heard_s == report["received_s"] - report["age_s"]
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
    before_s = max(_ranked(befores_s, rank, room), -_ranked(delays_s, strays, room))
    shared_s = _ranked(lags_s, strays, room)
    for i in range(count):
        link = rows[reports[i]["array"]]["link"]
        if max(link["fell_before_s"], link["raised_s"]) <= reports[i]["received_s"] <= link["heard_s"]:
            apply_sound(link, time_s, delays_s[i] - usual_s + before_s, shared_s, tolerance_s)
    return before_s, _ranked(afters_s, rank, room), is_open, num_aged


@kernel
def _ranked(values: Floats, rank: int, room: Floats) -> float:
    """Return `np.sort(values)[rank]`, for a low rank. `room` holds the least values so far, in order."""
    for count in range(len(values)):
        place = min(count, rank + 1)
        while place > 0 and (values[count] < room[place - 1] or np.isnan(room[place - 1])):
            room[place], place = room[place - 1], place - 1
        room[place] = values[count]
    return float(room[rank])


@kernel
def _heard_s(report: Record, onset_s: float, tolerance_s: float) -> float:
    """Return a report's receipt less its age, unless that age would have it come before its sound."""
    heard_s = report["received_s"] - report["age_s"]
    return float(heard_s if heard_s > onset_s - tolerance_s else report["received_s"])
