"""Sets a map that the linker has drawn against the working map's, for the arrays that both hold.

The linker can be wrong too: sounds from far off or from one side link badly. So a difference alone ends no
map. The linked one must also fit the sounds better than the working map's places can.
"""

from dataclasses import replace

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.sim3 import Sim3
from soundfix.calibrate.state.working_map import PLACED, TRACKED, FrameState, WorkingMap
from soundfix.calibrate.state.working_map.tables import weather_of
from soundfix.model.arrays import Table
from soundfix.model.calibration import REGION, Calibration
from soundfix.model.tables import recast

OVERLAP_ARRAYS = 4  # with fewer in common, two maps cannot be compared
# Two maps agree if the median misfit is under this much plus this share of their extent, and under the
# last share of it. They are fitted this often, each time without the arrays that are so many medians out.
_OVERLAP_M = 20.0
_OVERLAP_BEND = 0.01
_MOST_MISFIT_SHARE = 0.1
_OVERLAY_ROUNDS = 3
_OUTLIER_MEDIANS = 3.0
_MOST_STRETCH = 1.07  # the speed of sound changes by this between a frost and a hot day
_LEVER_SHARE = 0.15  # an array's axes weigh as much as a position this share of the RMS radius out
# The linker knows nothing of the air, so a new frame starts with these errors.
_ROUGH_SPEED_SIGMA_MPS = 1.0
_ROUGH_WIND_SIGMA_MPS = 0.5
_NEIGHBOURS = 7  # an array and the ring round it
# A linked map is borne out when the sounds that it locates hold this many reports an array. A working map is
# refuted when they hold this many times as many as its own do.
_BORNE_OUT_REPORTS = 5
_REFUTING_RATIO = 3.0
# Places that are tens of metres out still gather most reports into sounds, so they are judged by the sounds'
# log odds. Right ones get nearly as much as the link's. They are refuted at this ratio, plus the second over
# their number, since a link of a few arrays has the freedom to fit its own sounds too well.
_REFUTING_ODDS_RATIO = 1.2
_OVERFIT_ARRAYS = 4.0
_MOST_REPORTS = 100_000  # about a second's work to hear


def overlay(linked: Table, known: Table) -> Sim3 | None:
    """Return what lays linked arrays over the same arrays' known placements, if the two maps agree."""
    if len(known) < OVERLAP_ARRAYS:
        return None
    agree = np.ones(len(known), bool)
    for _ in range(_OVERLAY_ROUNDS):
        middles_m = [rows["position_m"][agree].mean(axis=0) for rows in (linked, known)]
        here_m, there_m = (
            rows["position_m"][agree] - m for rows, m in zip((linked, known), middles_m, strict=True)
        )
        lever_m = _LEVER_SHARE * np.linalg.norm(there_m) / np.sqrt(len(there_m))
        here, there = (
            lever_m * rows["frame_from_array"][agree].mT.reshape(-1, 3) for rows in (linked, known)
        )
        turn, *_ = Rotation.align_vectors(np.vstack([there_m, there]), np.vstack([here_m, here]))
        rotation, stretch = turn.as_matrix(), np.linalg.norm(there_m) / np.linalg.norm(here_m)
        scale = float(np.clip(stretch, 1 / _MOST_STRETCH, _MOST_STRETCH))
        new_from_old = Sim3(scale, rotation, middles_m[1] - scale * rotation @ middles_m[0])
        off_m = np.linalg.norm(
            (new_from_old.apply(linked["position_m"]) - known["position_m"])[:, :2], axis=1
        )
        agree = off_m <= _OUTLIER_MEDIANS * np.median(off_m)
    extent_m = np.abs(there_m).max()
    allowed_m = min(_OVERLAP_M + _OVERLAP_BEND * extent_m, _MOST_MISFIT_SHARE * extent_m)
    return new_from_old if np.median(off_m) < allowed_m else None


def rough_air(speed_mps: float, time_s: float) -> Table:
    """Return the `WEATHER` row of a frame that has just been linked."""
    air = np.zeros(1, REGION)
    air["speed_mps"], air["air_time_s"] = speed_mps, time_s
    air["speed_sigma_mps"], air["wind_sigma_mps"] = _ROUGH_SPEED_SIGMA_MPS, _ROUGH_WIND_SIGMA_MPS
    return weather_of(air)


def local_turns(linked: Table, known: Table) -> Table:
    """Return (n, 3, 3): what turns the ring round each linked array onto its known one.

    A large linked map bends, so no one turn serves for all of it.
    """
    ranks = range(1, min(_NEIGHBOURS, len(linked)) + 1)
    rings = KDTree(linked["position_m"]).query(linked["position_m"], ranks)[1]
    here, there = ((rows["position_m"][:, :2] @ [1, 1j])[rings] for rows in (linked, known))
    turns_rad = np.angle(np.vecdot(here - here.mean(axis=1, keepdims=True), there))
    return np.asarray(Rotation.from_rotvec(np.outer(turns_rad, [0, 0, 1])).as_matrix())


class Witness:
    """A linked frame's `LINKED` rows, with the reports that it was linked from, as evidence against a map.

    Every map is heard with the default noise laws, since the learned ones may be those of another place.
    """

    def __init__(
        self, linked: Table, reports: Table, speed_mps: float, working_map: WorkingMap, effort: Effort
    ) -> None:
        self._linked = linked
        self._speed_mps = speed_mps
        self._working_map = working_map
        self._effort = effort
        self._reports = reports.compress(np.isin(reports["array"], linked["array"]))[-_MOST_REPORTS:]
        self._explained = self._hear(self._draft(linked))
        self._borne_out = len(self._explained.reports) >= _BORNE_OUT_REPORTS * len(linked)

    def refutes_places(self) -> bool:
        """Return whether the arrays have left their placements, whatever their clocks and headings."""
        working_map, stayed = self._working_map, self._linked.copy()
        known = working_map.placements[working_map.arrays["placement"][stayed["array"]]]
        stayed["frame_from_array"] = local_turns(stayed, known) @ stayed["frame_from_array"]
        stayed["position_m"] = known["position_m"]
        linked_odds, stayed_odds = (
            each.sounds["log_odds"].sum() for each in (self._explained, self._hear(self._draft(stayed)))
        )
        ratio = _REFUTING_ODDS_RATIO + _OVERFIT_ARRAYS / len(stayed)
        return self._borne_out and bool(linked_odds > ratio * stayed_odds)

    def refutes_map(self) -> bool:
        """Return whether the working map is wrong as it stands, be it only in its clocks or its air."""
        working_map = replace(self._working_map, calibration=Calibration())
        count = len(self._explained.reports)
        return self._borne_out and count > _REFUTING_RATIO * len(self._hear(working_map).reports)

    def _hear(self, draft: WorkingMap) -> Association:
        return Association.of(self._reports, draft, self._effort).trusted()

    def _draft(self, linked: Table) -> WorkingMap:
        """Return a working map that holds these rows alone."""
        draft = self._working_map.emptied()
        placements, clocks = recast(linked, PLACED), recast(linked, TRACKED)
        time_s = float(np.median(linked["reference_array_time_s"]))
        placements["region"] = draft.add_frame(FrameState(0.0), rough_air(self._speed_mps, time_s))
        placements["from_s"], placements["until_s"], clocks["from_array_time_s"] = -np.inf, np.inf, -np.inf
        draft.place(placements)
        draft.start_clocks(clocks)
        return draft
