"""Holds back arrays that were all off for long enough to have been carried away, until sounds bear them out.

A crew that moves a site often lays it out much as before. Times alone then fit the old ties well enough to
put each shot at the old site, and the map would learn the arrays' new headings there. So such arrays keep
their old headings, which the locator makes each sound prove, and the map learns nothing from them. They are
cleared when their bearings are as before, or their times fit the old layout, or they are tied anew.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.clocks.repair.queues import REACH_M
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tied.layout import FEWEST_ARRAYS
from soundfix.calibrate.validate.bearings import SIGHTING, Facing, bearing_nats, layout_nats, sightings_of
from soundfix.calibrate.validate.reboots import CHANCE_LOG_ODDS, DECIDED_NATS, JOINT_SOUNDS, LAYOUT_NATS
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, Handling, has_heading
from soundfix.model.report import HEARTBEAT_KIND, REPORT
from soundfix.model.tables import joined, widened

_LEAST_SILENCE_S = 1800.0  # A crew needs longer to move even a few arrays.
_LEAST_MISSED_BEATS = 3.5  # A shorter silence may be only lost heartbeats.
_NEIGHBOURS = 9  # An array is held back if most of so many round it were away too.
_AIMED_NATS = 8.0  # Bearings that helped to place their sound must say so much, as in the locator.
_MOST_HELD = 6000
_CROSSING_S = 5.0  # A sound has reached all its hearers within this time.

_ROW = np.dtype(
    [
        ("known", "?"),
        ("boot", "i8"),  # Its highest.
        ("heard_s", "f8"),
        ("beat_s", "f8"),  # When its last heartbeat came, and the gap before that.
        ("beat_gap_s", "f8"),
        ("back_s", "f8"),  # When it came back from a long silence; 0 if it has been borne out since.
    ]
)


class Absences:
    """Give it every report."""

    def __init__(self, previous: Calibration) -> None:
        self._rows = np.zeros(len(previous.arrays), _ROW)
        marked = previous.placements[previous.placements["unproven"]]
        self._rows["back_s"][marked["array"]] = np.maximum(marked["from_s"], 0.0) + 1.0
        self._seen, self._unsettled = np.zeros(0, SIGHTING), np.zeros(0, REPORT)

    @property
    def is_any_back(self) -> bool:
        """Whether any array has yet to be borne out since a long silence."""
        return bool(self._rows["back_s"].any())

    @property
    def has_reports(self) -> bool:
        """Whether enough of those arrays for a sound have reports that wait to be weighed."""
        return bool(
            np.count_nonzero(self._rows["back_s"][np.unique(self._unsettled["array"])]) >= FEWEST_ARRAYS
        )

    def observe(self, reports: Table) -> None:
        """Take `REPORT` rows in order of id."""
        self._follow(reports)
        if self.is_any_back:
            self._unsettled = joined(self._unsettled, reports[reports["kind"] != HEARTBEAT_KIND])[
                -_MOST_HELD:
            ]

    def _follow(self, reports: Table) -> None:
        if (count := int(reports["array"].max()) + 1) > len(self._rows):
            self._rows = widened(self._rows, count)
        rows, arrays = self._rows, reports["array"]
        unknown, first = np.unique(arrays[~rows["known"][arrays]], return_index=True)
        rows["boot"][unknown] = reports["boot"][~rows["known"][arrays]][first]
        rows["known"][unknown] = True
        later = reports["boot"] > rows["boot"][arrays]
        self._hear(reports.compress(~later))
        if later.any():
            back, first = np.unique(arrays[later], return_index=True)
            firsts = reports[later][first]
            least_s = np.maximum(_LEAST_SILENCE_S, _LEAST_MISSED_BEATS * rows["beat_gap_s"][back])
            long = firsts["received_s"] - rows["heard_s"][back] > least_s
            rows["boot"][back], rows["back_s"][back[long]] = firsts["boot"], firsts["received_s"][long]
            rows["beat_s"][back], self._seen = 0.0, self._seen[~np.isin(self._seen["array"], back)]
            self._follow(reports.compress(later))

    def mark(self, placements: Table) -> None:
        """Give those of some `PLACEMENT` rows that are held back their doubt."""
        back_s = np.append(self._rows["back_s"], 0.0).take(placements["array"], mode="clip")
        present = np.flatnonzero(placements["until_s"] == np.inf)
        away = (back_s > np.maximum(placements["from_s"], 0.0))[present]
        if away.any():
            places_m = placements["position_m"][present, :2]
            near = KDTree(places_m).query(places_m[away], range(1, min(_NEIGHBOURS, len(present)) + 1))[1]
            rows = present[away][away[near].mean(axis=1) > 1 / 2]
            rows = rows[has_heading(placements[rows])]
            placements["handling"][rows], placements["unproven"][rows] = Handling.DOUBTED, True

    def confirm(self, arrays: Ints, sighted_s: Floats | float) -> None:
        """Take the times at which sounds have last borne some arrays out."""
        self._rows = widened(self._rows, max(len(self._rows), int(arrays.max(initial=0)) + 1))
        self._rows["back_s"][arrays[sighted_s > self._rows["back_s"][arrays]]] = 0.0

    def review(self, calibration: Calibration, settled_s: float, effort: Effort) -> dict[int, float]:
        """Weigh the sounds of the arrays that a calibration marks. Return when the cleared came back."""
        reports, marked = self._unsettled, calibration.placements["array"][calibration.placements["unproven"]]
        is_settled = reports["received_s"] < settled_s
        if len(np.unique(reports["array"][is_settled & np.isin(reports["array"], marked)])) < FEWEST_ARRAYS:
            self._unsettled = reports[reports["received_s"] > settled_s - _CROSSING_S]
            return {}
        draft = (working_map := WorkingMap.resume(calibration)).draft()
        draft.note_handling(working_map.placements["unproven"], Handling.TURNED)
        unaimed, aimed = (Association.of(reports, each, effort) for each in (draft, working_map))
        done, before, back_s = unaimed.settled(settled_s), _marked(working_map), self._rows["back_s"].copy()
        self._clear(aimed.part(done).trusted(), working_map, before, is_aimed=True)
        self._clear(unaimed.part(done).trusted(), working_map, before, is_aimed=False)
        self._unsettled = reports[~done]
        return {array: back_s[array] for array in np.flatnonzero(before & ~_marked(working_map)).tolist()}

    def _clear(self, heard: Association, working_map: WorkingMap, marked: Mask, *, is_aimed: bool) -> None:
        """Clear the arrays round each sound that bears its `marked` hearers out."""
        seen = sightings_of(heard, working_map, marked)
        for sound in np.argsort(heard.sounds["time_s"]).tolist():
            own = seen[heard.matches["sound"] == sound]
            by_times = not is_aimed and heard.sounds["log_odds"][sound] > CHANCE_LOG_ODDS
            if own["rebooted"].any() and self._bears_out(own, working_map, by_times):
                near = np.flatnonzero(marked & working_map.arrays_near(own["array"], REACH_M))
                self.confirm(near, np.inf)
                rows = working_map.arrays["placement"][near]
                working_map.note_handling(rows, Handling.NONE)
                working_map.note_unproven(rows, False)

    def _bears_out(self, own: Table, working_map: WorkingMap, by_times: bool) -> bool:
        """Return whether one sound's bearings are as before, or its times and those before fit the layout.

        Only a sound that was placed surely and `by_times` alone can test the layout, or rough bearings.
        """
        hearers = own[own["rebooted"]]
        nats = bearing_nats(
            hearers, working_map.placements[working_map.arrays["placement"][hearers["array"]]]
        ).sum(axis=0)
        if not by_times:
            return bool(nats[Facing.UNTOUCHED] > _AIMED_NATS)
        seen = self._seen = joined(self._seen, own)[-_MOST_HELD:]
        shared = np.unique(seen["sound"][np.isin(seen["array"], hearers["array"])])
        window = seen[np.isin(seen["sound"], shared[-JOINT_SOUNDS:])]
        return bool(nats.max() > DECIDED_NATS or layout_nats(window) > LAYOUT_NATS)

    def _hear(self, reports: Table) -> None:
        """Note when each array was last heard, and the mean gap between these of its heartbeats."""
        rows, beats = self._rows, reports.compress(reports["kind"] == HEARTBEAT_KIND)
        np.maximum.at(rows["heard_s"], reports["array"], reports["received_s"])
        counts = np.bincount(beats["array"], minlength=len(rows))
        beating, before_s = counts > 0, rows["beat_s"].copy()
        np.maximum.at(rows["beat_s"], beats["array"], beats["received_s"])
        first_s = np.where(before_s > 0, before_s, np.inf)
        np.minimum.at(first_s, beats["array"], beats["received_s"])
        beating &= (counts := counts - (before_s == 0)) > 0
        rows["beat_gap_s"][beating] = (rows["beat_s"] - first_s)[beating] / counts[beating]


def _marked(working_map: WorkingMap) -> Mask:
    """Return, by array, whether its present placement is held back."""
    rows = working_map.arrays["placement"]
    return np.asarray((rows != NO_ROW) & np.append(working_map.placements["unproven"], False)[rows])
