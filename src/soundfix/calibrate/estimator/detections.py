"""Holds the recent detections, dates them by their receipts, and says which have yet to be examined."""

from dataclasses import dataclass

import numpy as np

from soundfix.calibrate.estimator import clutter
from soundfix.calibrate.estimator.belief import Sound
from soundfix.calibrate.estimator.clock_errors import runs_of
from soundfix.calibrate.estimator.options import EstimatorOptions
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.calibrate.tied.runs import leads_s
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.report import GUNSHOT_KIND, HEARTBEAT_KIND, REPORT
from soundfix.model.tables import extended, joined, recast, rows_of, widened

DETECTION = extended(
    REPORT,
    ("run", "i8"),
    ("time_s", "f8"),  # by its run's lead; NaN while it has none
    ("examined_s", "f8"),  # that time when it was last examined, or NaN
    ("azimuth_rad", "f8"),  # these two are NaN if they were not measured
    ("elevation_rad", "f8"),
    ("clutter_hz", "f8"),  # these two are filled in for a window
    ("follows_s", "f8"),  # the time since a report of which it may be a retrigger, or inf
)

_ARRAY = np.dtype([("first_s", "f8"), ("last_s", "f8"), ("detected_s", "f8"), ("num_onsets", "f8")])
_LINE = np.dtype([(name, "f8") for name in ("reference_array_time_s", "offset_s", "drift")])
_LINE_ERROR = 2e-5
_MEETING = 4, 6.0
_LATE_START_S = 10.0  # An array whose first report is of a sound was listening for it.
_ECHOES_AHEAD_S = 1.0  # A crack may come so long before its shot.


@dataclass(frozen=True, slots=True)
class Window:
    """Some arrays' detections over a few seconds, in order of array and time."""

    rows: Table
    listening: Ints
    """Those of the arrays that were working."""
    now_s: float
    options: EstimatorOptions

    def gains_s(self, kind: int, others: list[Sound]) -> Floats:
        """Return each report's chance of its label from such a sound, over its rate as clutter.

        It is 0 for one that the other sounds have taken. Their echoes and cracks add to the clutter.
        """
        rows, options = self.rows, self.options
        right = options.reports.right_label_share

        def labelled(kind: int) -> Floats:
            return np.where((rows["kind"] == GUNSHOT_KIND) == (kind == GUNSHOT_KIND), right, 1 - right)

        rates_hz, is_free = rows["clutter_hz"].copy(), np.ones(len(rows), bool)
        for other in others:
            is_echo = rows["time_s"] > other.time_s - _ECHOES_AHEAD_S
            is_echo &= rows["time_s"] < other.last_s + options.clutter.echoes_last_s
            if is_echo.any():
                is_echo &= np.isin(rows["array"], other.listening)
                rates_hz += options.clutter.echo_hz * labelled(other.kind) * is_echo
                is_free &= ~np.isin(rows["id"], other.direct["shot_ids"])
        return np.asarray(is_free * labelled(kind) / rates_hz)


class Detections:
    """Give it every report."""

    def __init__(self, options: EstimatorOptions) -> None:
        self._options, self._arrays = options, np.zeros(0, _ARRAY)
        self._reports, self.rows = np.zeros(0, REPORT), np.zeros(0, DETECTION)
        """The same reports, in order of id."""

    def observe(self, reports: Table) -> None:
        options = self._options.clutter
        self._arrays = arrays = widened(self._arrays, max(len(self._arrays), int(reports["array"].max()) + 1))
        heard, first = np.unique(reports["array"], return_index=True)
        is_new = arrays["first_s"][heard] == 0
        arrays["first_s"][heard[is_new]] = reports["received_s"][first[is_new]]
        arrays["last_s"][reports["array"]] = reports["received_s"]
        if not len(reports := reports[reports["kind"] != HEARTBEAT_KIND]):
            return
        # A report counts as an onset in the measure that its array had been silent.
        by_array = reports[np.argsort(reports["array"], kind="stable")]
        is_first = np.diff(by_array["array"], prepend=-1) != 0
        before_s = np.where(
            is_first, arrays["detected_s"][by_array["array"]], np.roll(by_array["array_time_s"], 1)
        )
        onsets = np.minimum(np.abs(by_array["array_time_s"] - before_s) / options.memory_s, 1.0)
        np.add.at(arrays["num_onsets"], by_array["array"], onsets)
        arrays["detected_s"][by_array["array"]] = by_array["array_time_s"]
        rows = recast(reports, DETECTION)
        rows["time_s"] = rows["examined_s"] = np.nan
        rows["azimuth_rad"], rows["elevation_rad"] = angles_of_directions(reports["doa"])
        self.rows = joined(self.rows, rows)[-options.most_detections :]
        self._reports = joined(self._reports, reports)[-options.most_detections :]

    def date(self, receipts: Receipts) -> None:
        """Read every detection by its clock's newest fit."""
        rows, runs = self.rows, runs_of(receipts, self._reports)
        lines = recast(receipts.runs, _LINE)[runs]
        rows["run"] = runs
        rows["time_s"] = np.where(
            runs != NO_ROW, rows["array_time_s"] - leads_s(lines, rows["array_time_s"]), np.nan
        )

    def due(self, now_s: float) -> Ints:
        """Return the rows that have settled and have not been examined at their present dates, by time."""
        rows, options = self.rows, self._options.schedule
        is_due = (rows["received_s"] <= now_s - options.settled_s) & ~np.isnan(rows["time_s"])
        # A run's line is fitted for the present, and is too rough for the past to show a correction there.
        limits_s = options.redated_s + _LINE_ERROR * np.abs(now_s - rows["received_s"])
        due = np.flatnonzero(is_due & ~(np.abs(rows["time_s"] - rows["examined_s"]) < limits_s))
        self.mark_examined(due[: -options.most_waiting])
        due = due[-options.most_waiting :]
        return due[np.argsort(rows["time_s"][due], kind="stable")]

    def have_met(self, since_s: float) -> bool:
        """Return whether several have come within the time that a sound takes, the last after some time."""
        received_s, (count, span_s) = self.rows["received_s"], _MEETING
        lasts_s = received_s[count - 1 :]
        return bool(((lasts_s > since_s) & (lasts_s - received_s[: len(lasts_s)] < span_s)).any())

    def mark_examined(self, rows: Ints | Mask) -> None:
        self.rows["examined_s"][rows] = self.rows["time_s"][rows]

    def mark_unexamined(self, rows: Ints) -> None:
        self.rows["examined_s"][rows] = np.nan

    def examine_again(self, from_s: float, until_s: float) -> None:
        self.rows["examined_s"][(self.rows["time_s"] >= from_s) & (self.rows["time_s"] < until_s)] = np.nan

    def between(self, from_s: float, until_s: float) -> Table:
        times_s = self.rows["time_s"]
        return rows_of(self.rows, np.flatnonzero((times_s > from_s) & (times_s < until_s)))

    def window(self, arrays: Ints, from_s: float, until_s: float, middle_s: float, now_s: float) -> Window:
        """Return some arrays' detections with their rates of clutter. A spell is judged round `middle_s`."""
        options, arrays = self._options.clutter, arrays[arrays < len(self._arrays)]
        rows = self.between(from_s - options.memory_s, max(until_s, middle_s + options.spell_s))
        rows = rows[np.isin(rows["array"], arrays)]
        rows = rows_of(rows, np.lexsort((rows["time_s"], rows["array"])))
        known = self._arrays[arrays]
        has_begun = (known["first_s"] > 0) & (known["first_s"] < middle_s + _LATE_START_S)
        around = rows["array"][np.abs(rows["time_s"] - middle_s) < options.spell_s]
        counts = np.bincount(around, minlength=len(self._arrays))[arrays[has_begun]]
        passed_s = min(max(now_s - middle_s, self._options.schedule.group_s), options.spell_s)
        spell_hz = clutter.spell_hz(counts, options.spell_s + passed_s)
        is_wanted = (rows["time_s"] > from_s) & (rows["time_s"] < until_s)
        excited_hz, follows_s = clutter.excitation(rows, is_wanted, options)
        rows = rows[is_wanted]
        own, is_shot = self._arrays[rows["array"]], rows["kind"] == GUNSHOT_KIND
        onsets_hz = (own["num_onsets"] + 1) / (own["last_s"] - own["first_s"] + options.first_gap_s)
        onsets_hz *= np.where(is_shot, options.gunshot_share, 1 - options.gunshot_share)
        spells_hz = spell_hz * np.where(is_shot, options.spell_gunshot_share, 1 - options.spell_gunshot_share)
        rows["clutter_hz"], rows["follows_s"] = onsets_hz + excited_hz + spells_hz, follows_s
        listening = arrays[has_begun & (known["last_s"] > middle_s - options.silent_s)]
        return Window(rows, listening, now_s, self._options)


def angles_of_directions(doa: Floats) -> tuple[Floats, Floats]:
    """Return the azimuths and elevations of (n, 3) directions, with NaN for what was not measured."""
    x, y, z = doa.astype(np.float64).T
    level = np.hypot(x, y)
    return np.where(level > 0, np.arctan2(y, x), np.nan), np.where(
        level * z != 0, np.arctan2(z, level), np.nan
    )
