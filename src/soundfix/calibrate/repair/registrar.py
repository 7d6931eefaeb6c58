"""Places the arrays that have no placement, by resection, ring by ring.

Each ring of newcomers helps to locate sounds that were heard earlier, further out, and those place the next.
An array is sought again only when it has sent more, or when the map has gained sounds.
"""

from dataclasses import replace

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.clocks.repair.shared_step import SharedStep, last_shared_step
from soundfix.calibrate.repair.amend import Amender
from soundfix.calibrate.repair.resector import Resector, Sample, hears_poorly
from soundfix.calibrate.resect.fit import Fit
from soundfix.calibrate.stage_options import GATE, SAMPLING, STAGES, SearchOptions
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sampling import is_large, useful_sample, worth_seeking_again
from soundfix.calibrate.state.sound_reservoir import SoundReservoir, merged_landmarks
from soundfix.calibrate.state.working_map import PLACED, WorkingMap
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW, Refusal
from soundfix.model.tables import find_rows

_LEAST_REPORTS = 10  # fewer never hold enough spots
_MOST_REPORTS = 500  # so many are needed only where most sounds come from a few spots
_SIFTED_REPORTS = 2500  # they are picked from so many, since birds can make fifty for each one of use
# A thorough search costs fifty others. It is made at this many reports, and whenever they have doubled.
_THOROUGH_REPORTS = 60
_THOROUGH_BUDGET_S = 1.0
# A large map always has arrays on ground too quiet to place them. So when such searches have placed none, the
# next wait for so many times their cost.
_REST_RATIO = 300.0
_TYING_NEIGHBOURS = 6
_RINGS = 4  # in one round; the map must be solved before it grows much further
_RING_HALF_RANGES = 1.3  # arrays this near a newcomer are heard again with it
# An array on the rim has under this share of the neighbours that one at this quantile has.
_RIM_SHARE = 0.8
_INNER_QUANTILE = 0.75
# A fix from one side may be this far out, in time and along the range.
_SAME_SOUND_S = 0.5
_SAME_SOUND_M = 170.0


class Registrar:
    """Owns the schedule of the search for arrays without a placement."""

    def __init__(
        self,
        working_map: WorkingMap,
        intake: Intake,
        evidence: SoundReservoir,
        options: SearchOptions = STAGES.registration,
    ) -> None:
        self._working_map, self._intake, self._evidence = working_map, intake, evidence
        self._amender, self._options = Amender(working_map, evidence), options
        self._thorough_at: dict[int, int] = {}
        """By array: how many reports it had sent at its last thorough search."""
        self._next_array, self._rested_s = 0, -np.inf
        self._shared_step: SharedStep | None = None
        self.known_places = np.zeros(0, PLACED)
        """As `Known.places`."""
        self.behind = False
        """Whether the last round stopped while it was still placing arrays."""

    def register(self, newest: Table, effort: Effort) -> None:
        """`newest` holds landmarks that the evidence does not have yet."""
        arrays = self._working_map.arrays
        # The few arrays that a large site's first map lacks must not hold up its epochs or its repairs.
        published = any(frame_state.published is not None for frame_state in self._working_map.frame_states)
        published &= not is_large(self._working_map)
        stop_s = (
            effort.spent_s
            + self._options.budget_s
            + published * self._options.budget_s_per_array * len(arrays)
        )
        self.behind = False
        for _ in range(_RINGS):
            if not len(placed := self._ring(newest, stop_s, effort)):
                return
            self._hear_around(placed, effort)
            if effort.spent_s > stop_s:
                break
            self._working_map.examine_soon(worth_seeking_again(self._working_map))
        self.behind = True

    def _ring(self, newest: Table, stop_s: float, effort: Effort) -> Ints:
        """Seek the arrays that are due, in turn. Return those that were placed."""
        working_map, arrays = self._working_map, self._working_map.arrays
        sent = arrays["num_reports"] - arrays["since_reports"]
        ready = arrays["num_reports"] >= arrays["due_reports"]
        due = np.flatnonzero((arrays["placement"] == NO_ROW) & ready & (sent >= _LEAST_REPORTS))
        if not len(due) or not len(self._evidence.landmarks):
            return due[:0]
        landmarks, frames = merged_landmarks(self._evidence.landmarks, newest), working_map.frames()
        resector = Resector(due, working_map, self._intake, landmarks, effort, _SIFTED_REPORTS)
        self._shared_step = last_shared_step(working_map, self._intake)
        options = (
            replace(self._options, patience=SAMPLING.search_growth)
            if is_large(working_map)
            else self._options
        )
        due = np.roll(due, -np.searchsorted(due, self._next_array))
        # A large map's next pass shows what is placed now, and a further one costs far more than a search.
        # So the likeliest arrays come first, and only failures are counted.
        if is_first_map := is_large(working_map) and not working_map.placements["shown"].any():
            due = due[np.argsort(-sent[due], kind="stable")]
        for array in due.tolist():
            if (before_s := effort.spent_s) < stop_s:
                wait = options.wait_reports(sent[array], 1)
                working_map.postpone(array, wait)
                self._seek(array, resector, frames, thorough=False)
                self._next_array = array + 1
                stop_s += (effort.spent_s - before_s) * (
                    is_first_map and arrays["placement"][array] != NO_ROW
                )
        now_s, began_s = float(arrays["last_received_s"].max()), effort.spent_s
        if (arrays["placement"][due] == NO_ROW).all() and now_s >= self._rested_s:
            stop_s = min(stop_s, effort.spent_s + _THOROUGH_BUDGET_S)
            least = SAMPLING.thorough_reports if is_large(working_map) else _THOROUGH_REPORTS
            for array in due.tolist():
                wanted = max(least, 2 * self._thorough_at.get(array, 0))
                if effort.spent_s < stop_s and sent[array] >= wanted:
                    self._thorough_at[array] = int(sent[array])
                    self._seek(array, resector, frames, thorough=True)
            if is_large(working_map) and (arrays["placement"][due] == NO_ROW).all():
                self._rested_s = now_s + _REST_RATIO * (effort.spent_s - began_s)
        return np.asarray(due[arrays["placement"][due] != NO_ROW])

    def _seek(self, array: int, resector: Resector, frames: list[int], thorough: bool) -> None:
        since_id = self._working_map.arrays["since_id"][array]
        if not (
            sample := resector.sample(array, since_id, _MOST_REPORTS, _SIFTED_REPORTS, may_be_stuck=True)
        ):
            return
        if not thorough and self._seek_at_known_place(sample, resector):
            return
        step = self._shared_step if self._shared_step and self._shared_step.divides(sample) else None
        has_stepped = False

        def search(frame: int) -> tuple[int, Fit | Refusal]:
            nonlocal has_stepped
            found = resector.search(sample, frame, None, thorough=thorough)
            if not step:
                return frame, found
            rival = resector.search(step.undone(sample), frame, None, thorough=False)
            has_stepped = step.was_taken(sample, found, rival)
            return frame, rival if has_stepped else found

        self._amender.settle_first(array, map(search, frames))
        if step and has_stepped:
            step.apply(array, self._working_map, self._intake)

    def _seek_at_known_place(self, sample: Sample, resector: Resector) -> bool:
        """Place an array at its tie if sounds bear that out, which takes fewer than to find a place."""
        working_map, known = self._working_map, self.known_places
        (row,), placements = find_rows(known["array"], np.array([sample.array])), working_map.placements
        if row == NO_ROW or sample.array in placements["array"]:
            return False
        # The frame's axes may have left the ties', so its neighbours show where the place lies in it.
        rows = working_map.arrays["placement"][known["array"][known["array"] < len(working_map.arrays)]]
        arms_m = known["position_m"][row] - known["position_m"][: len(rows)][rows != NO_ROW]
        near = np.argsort(np.vecdot(arms_m, arms_m))[:_TYING_NEIGHBOURS]
        rows = rows[rows != NO_ROW][near]
        frames = np.unique(working_map.frame_of_placements()[rows])
        if len(rows) < _TYING_NEIGHBOURS or len(frames) > 1:
            return False
        places_m = placements["position_m"][rows] + arms_m[near]
        place_m = np.median(places_m, axis=0)
        scatter_m = np.median(np.linalg.norm((places_m - place_m)[:, :2], axis=1))
        if (sigma_m := float(max(known["position_sigma_m"][row], scatter_m))) > GATE.withdrawn_sigma_m:
            return False
        found = resector.search_at(sample, int(frames[0]), place_m, sigma_m)
        if isinstance(found, Refusal) or hears_poorly(found):
            return False
        self._amender.settle(sample.array, int(frames[0]), found)
        tie = {name: known[name][row] for name in ("tie_lat_lon", "tie_sigma_m")}
        working_map.restate_placements(working_map.arrays["placement"][sample.array], **tie)
        return True

    def _hear_around(self, newcomers: Ints, effort: Effort) -> None:
        """Add the landmarks that newcomers make, and sharpen those that they heard."""
        working_map, evidence = self._working_map, self._evidence
        reach_m = _RING_HALF_RANGES * float(evidence.landmarks["half_range_m"].mean())
        if not len(newcomers := self._on_the_rim(newcomers, reach_m)):
            return
        first_id = self._intake.first_id_after(float(evidence.landmarks["time_s"][0]))
        reports = self._intake.of(working_map.arrays_near(newcomers, reach_m), first_id)
        if is_large(working_map):
            reports = useful_sample(reports, working_map, SAMPLING.sharp_reports)
        found = Association.of(reports, working_map, effort).trusted().landmarks(working_map)
        found = found[found["time_s"] < evidence.landmarks["time_s"][-1]]
        gap, known = KDTree(_keys(evidence.landmarks)).query(_keys(found), distance_upper_bound=1.0)
        new = np.isinf(gap)
        sharper = np.flatnonzero(~new)
        sharper = sharper[found["sigma_m"][sharper] < evidence.landmarks["sigma_m"][known[sharper]]]
        evidence.landmarks = np.delete(evidence.landmarks, known[sharper])
        new[sharper] = True
        evidence.weigh(found := found[new])
        evidence.remember(found, working_map)

    def _on_the_rim(self, arrays: Ints, reach_m: float) -> Ints:
        """Return those with few placed neighbours. The sounds round the others were located without them."""
        working_map = self._working_map
        apart = 2 * reach_m * working_map.frame_of_placements()
        places_m = np.column_stack([working_map.placements["position_m"][:, :2], apart])
        crowd = KDTree(places_m).query_ball_point(places_m, reach_m, return_length=True)
        rim = crowd < _RIM_SHARE * np.quantile(crowd, _INNER_QUANTILE)
        return np.asarray(arrays[rim[working_map.arrays["placement"][arrays]]])


def _keys(landmarks: Table) -> Floats:
    """Return points that are under 1 apart for two fixes of one sound."""
    return np.column_stack(
        [
            landmarks["position_m"][:, :2] / _SAME_SOUND_M,
            landmarks["time_s"] / _SAME_SOUND_S,
            2 * landmarks["frame"],
        ]
    )
