"""What the ties say of a site: its frame, its first placements, and the prior of each placement."""

import math
from collections.abc import Iterable, Sequence
from itertools import compress

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.estimator.belief import (
    HEADING,
    HEIGHT,
    LAG,
    PLACED,
    Belief,
    new_label,
    stand_at,
    stand_free,
)
from soundfix.calibrate.estimator.laws import wrapped
from soundfix.calibrate.estimator.prediction import angles_of
from soundfix.calibrate.estimator.retying import former_origin, keep_what_fits
from soundfix.calibrate.estimator.withdrawn import absorbing, take_back_move, unproven
from soundfix.calibrate.georeference.carrying import taken_s
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.tied.layout import Stay, lay_out, origin_of, read_survey
from soundfix.calibrate.tied.loans import Loans
from soundfix.calibrate.tied.plan import EXCHANGED, REFUTED, is_from_ties, survey_frame
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, SURVEY_LETTER, Calibration, has_heading, last_numbers
from soundfix.model.fix_error import own_sigma_m
from soundfix.model.report import Roster
from soundfix.model.tables import equal_pairs, joined
from soundfix.model.tie import Tie, judged

_OWN_TIE_M, _OWN_TIE_SIGMAS = 50.0, 4.0  # A placement that is farther from its array's tie is not at it.
_OTHER_TIE_M = 30.0
_COMPASS_SIGMAS = 4.0
_LEAST_UNTIED_SIGMA_M = 3.0


class Survey:
    """Carries on the frame of a map from ties, or follows any other map with a new one."""

    def __init__(
        self, roster: Roster, previous: Calibration, options: CalibratorOptions, refuted: Iterable[int]
    ) -> None:
        """The `refuted` arrays are not at their ties, so they get no placement until sounds give them one."""
        self._roster, self._options, self._refuted = roster, options, set(refuted)
        self.numbers, self.frames = last_numbers(previous), previous.frames if is_from_ties(previous) else ()
        stored = previous.ties if self.frames and len(previous.placements) else previous.ties[:0]
        self._used = set(stored[["array", "lat", "lon"]].tolist())
        """The ties that have been given a placement, whatever has become of it since."""
        rejected = (array for array, cause in previous.rejected_ties if cause == REFUTED)
        self.loans = Loans(previous, roster, {*self._refuted, *rejected})
        """The places that a map from sounds had found for arrays with no sound tie. They count as ties."""
        self._ties: Sequence[Tie] = ()
        fixes = stored[["array", "lat", "lon", "accuracy_m", "time_s"]].tolist()
        self._laid = read_survey([Tie(roster.arrays.names[array], *fix) for array, *fix in fixes])[0]
        self._given = list[Stay]()
        """The stays without the loans: as the placements last took them, and as they now are."""
        self.withdrawn_s = math.inf
        """From when the last `lay_out` took back any placement whose tie had been removed."""
        self.stays, self._causes = list[Stay](), dict[Tie, str]()
        self._heard, self._has_changed = set[int](), True
        self.regions = np.zeros(0, np.int64)
        """By tie: the index of its region."""
        self._stored_regions = np.sort(previous.placements, order=["array", "from_s"])["region"].astype(
            np.int64
        )

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the ties. An array whose tie was refuted gets another chance with a new one."""
        self._refuted = set() if self._ties else self._refuted
        (stays, self._causes), lent = read_survey(ties), self.loans.granted(ties)
        self._given, borrowers = stays, {stay.tie.array for stay in lent}
        self.stays = [stay for stay in stays if stay.tie.array not in borrowers] + lent
        self._causes |= {tie: REFUTED for tie in ties if tie.array in borrowers}
        self._refuted -= {self._roster.arrays.index[name] for name in borrowers}
        self._ties, self._has_changed = ties, True

    def lay_out(self, belief: Belief, heard: set[int]) -> bool:
        """Bring the placements up to date with the ties and the arrays. Return whether the frame is new."""
        self.withdrawn_s = math.inf
        if self._has_changed and not self.stays:
            self._untie(belief)
        if not self.stays or not (self._has_changed or heard != self._heard):
            return False
        index, is_new_frame = self._roster.arrays.index, False
        arrays = np.array([index.get(stay.tie.array, NO_ROW) for stay in self.stays])
        arrays[~np.isin(arrays, list(heard))] = NO_ROW
        if self._has_changed:
            rows = self._withdrawn(belief, arrays)
            self._used -= {(arrays[row], self.stays[row].tie.lat, self.stays[row].tie.lon) for row in rows}
            is_new_frame = self._read_ties(belief, arrays)
            belief.ties["array"] = arrays
            self._take_back_moves(belief, rows)
            _lift(belief)
        belief.ties["array"] = arrays
        keys = [
            (array, stay.tie.lat, stay.tie.lon)
            for array, stay in zip(arrays.tolist(), self.stays, strict=True)
        ]
        retied = {key[0] for key in self._used} - {NO_ROW} if self._has_changed else set()
        if any(key[0] in retied and key not in self._used for key in keys):
            # A corrected file outweighs a verdict on any of its ties that few sounds have borne out.
            own = belief.placements
            is_settled = (own["num_aimed"] >= belief.options.groups.testing_sounds) | (
                own["from_s"] > -np.inf
            )
            settled = set(own["array"][is_settled | (own["until_s"] < np.inf)].tolist())
            self._used = {key for key in self._used if key[0] in settled}
        is_due = [key[0] != NO_ROW and key not in self._used and key[0] not in self._refuted for key in keys]
        _take_ties(belief, belief.ties[is_due])
        placements = belief.placements
        belief.placements = placements[np.lexsort((placements["from_s"], placements["array"]))]
        if self._has_changed:
            _attach(belief)
        self._used, self._heard, self._has_changed = set(keys), set(heard), False
        return is_new_frame

    def verdicts(self, belief: Belief) -> tuple[Table, tuple[tuple[int, str], ...]]:
        """Return a calibration's `ties` and `rejected_ties`."""
        index, causes, placements = self._roster.arrays.index, dict(self._causes), belief.placements
        standing = set(placements[["array", "tie"]].tolist())
        exchanged = set(placements["array"][placements["tie"] != NO_ROW].tolist())
        for row, (array, stay) in enumerate(zip(belief.ties["array"].tolist(), self.stays, strict=False)):
            if (array, row) not in standing:
                causes[stay.tie] = EXCHANGED if array in exchanged else REFUTED
        ties = (tie for tie in self._ties if index.get(tie.array) in self._heard)
        return judged((index[tie.array], tie, causes.get(tie, "")) for tie in ties)

    def _withdrawn(self, belief: Belief, arrays: Ints) -> list[int]:
        """Return the stays within which only removed ties told of a move."""
        merged = absorbing(self._laid, self._given)
        rows = [row for row, stay in enumerate(self.stays) if stay in merged and arrays[row] != NO_ROW]
        if not (rows and self.frames and (origin := self.frames[0].origin_lat_lon)):
            return rows
        ties = _placements_at(self.stays, origin)[0]
        ties["array"] = arrays
        return unproven(belief, ties, self._old_ties(rows, origin), _is_at)

    def _old_ties(self, rows: list[int], origin: tuple[float, float]) -> dict[int, Table]:
        """Return for each of some stays the last ties of its array."""
        old, names = _placements_at(self._laid, origin)[0], np.array([stay.tie.array for stay in self._laid])
        return {row: old[names == self.stays[row].tie.array] for row in rows}

    def _take_back_moves(self, belief: Belief, rows: list[int]) -> None:
        """Undo the moves that the last ties showed within the spans of some of the present ones."""
        if rows and (origin := self.frames[0].origin_lat_lon):
            for row, old in self._old_ties(rows, origin).items():
                since_s = take_back_move(belief, belief.ties[[row]], old, _is_at)
                self.withdrawn_s = min(self.withdrawn_s, since_s)
        self._laid = self._given

    def _untie(self, belief: Belief) -> None:
        """With no ties left, the map keeps its shape, in a new frame that is not on the Earth."""
        if self.frames and self.frames[0].origin_lat_lon:
            self._begin_frame(None)
        self._laid, self._has_changed = [], False
        if not len(belief.ties) and len(belief.placements):
            # The ties were removed before a restart, so the stored places must stand for them.
            belief.ties = ties = belief.placements.copy()
            ties["tie"], ties["spot"] = np.arange(len(ties)), -1 - np.arange(len(ties))
            ties["prior_m"][:, :2], ties["prior_m"][:, HEIGHT] = ties["state"][:, :2], np.nan
            ties["prior_sigma_m"] = np.sqrt(ties["own_variance"][:, 0]).clip(_LEAST_UNTIED_SIGMA_M)
            self.regions = self._stored_regions
            _attach(belief)

    def _begin_frame(self, origin: tuple[float, float] | None) -> None:
        self.numbers[SURVEY_LETTER] = max(self.numbers[SURVEY_LETTER], self._options.frame_floor) + 1
        self.frames = (survey_frame(self.numbers[SURVEY_LETTER], origin, self._options),)

    def _read_ties(self, belief: Belief, arrays: Ints) -> bool:
        """Begin a new frame, with nothing learned, if the origin or most first placements have moved."""
        before = self.frames[0].origin_lat_lon if self.frames else None
        origin = origin_of([stay.tie for stay in self.stays], before)
        if self.frames and not before and self._retie(belief, arrays, origin):
            return False
        belief.ties, self.regions = _placements_at(self.stays, origin)
        ties, firsts = belief.ties, belief.placements[belief.placements["from_s"] == -np.inf]
        is_known = [
            (array, stay.tie.lat, stay.tie.lon) in self._used
            for array, stay in zip(arrays, self.stays, strict=True)
        ]
        rows = np.flatnonzero(ties["from_s"] == -np.inf)
        _, old, new = np.intersect1d(firsts["array"], arrays[rows], return_indices=True)
        has_moved = _distances_m(firsts[old], ties[rows[new]]) > _OWN_TIE_M
        if origin == before and 2 * (has_moved & ~np.array(is_known)[rows[new]]).sum() <= len(old):
            return False
        self._begin_frame(origin)
        belief.placements, belief.sounds, self._used = belief.placements[:0], [], set()
        return True

    def _retie(self, belief: Belief, arrays: Ints, near: tuple[float, float]) -> bool:
        """Put a map that had no ties back on the Earth as it is. Return whether the ties allowed that."""
        origin = former_origin(belief.placements, self.stays, arrays, near)
        belief.ties, self.regions = _placements_at(self.stays, origin)
        belief.ties["array"] = arrays
        if (is_taken := keep_what_fits(belief, belief.ties, _is_at)) is None:
            return False
        self._begin_frame(origin)
        taken = compress(zip(arrays.tolist(), self.stays, strict=True), is_taken.tolist())
        self._used = {(array, stay.tie.lat, stay.tie.lon) for array, stay in taken}
        return True


def _placements_at(stays: Sequence[Stay], origin: tuple[float, float]) -> tuple[Table, Ints]:
    """Return a `PLACED` row for each stay, without its array, and each one's region."""
    given, has_altitude = lay_out(stays, origin)
    rows, numbers = np.zeros(len(stays), PLACED), np.arange(len(stays))
    rows["from_s"], rows["until_s"], rows["tie"], rows["spot"] = (
        given["from_s"],
        given["until_s"],
        numbers,
        -1 - numbers,
    )
    rows["state"][:, :3] = rows["prior_m"] = given["position_m"]
    rows["prior_m"][~has_altitude, HEIGHT] = np.nan
    rows["tied_s"], rows["hung_s"] = taken_s([stay.tie for stay in stays]), -np.inf
    rows["prior_sigma_m"] = own_sigma_m([stay.tie.accuracy_m for stay in stays])
    rows["state"][:, HEADING] = angles_of(given["frame_from_array"])[:, 2]
    rows["compass_rad"] = np.where(has_heading(given), rows["state"][:, HEADING], np.nan)
    rows["own_variance"][:, :2] = rows["prior_sigma_m"][:, None] ** 2
    rows["sighted_array_time_s"], rows["is_stale"] = np.nan, True
    return rows, given["region"].astype(np.int64)


def _distances_m(placements: Table, ties: Table) -> Floats:
    return np.asarray(np.linalg.norm(placements["state"][:, :2] - ties["prior_m"][:, :2], axis=1))


def _is_at(placements: Table, ties: Table) -> Mask:
    return np.asarray(
        _distances_m(placements, ties) < np.maximum(_OWN_TIE_M, _OWN_TIE_SIGMAS * ties["prior_sigma_m"])
    )


def _take_ties(belief: Belief, ties: Table) -> None:
    """Do as `_take_tie` for each. Most are an array's only tie, and its first placement."""
    is_first = np.bincount(ties["array"])[ties["array"]] == 1
    is_first &= ~np.isin(ties["array"], belief.placements["array"])
    for row in np.flatnonzero(~is_first).tolist():
        _take_tie(belief, ties[row : row + 1])
    firsts = ties[is_first]
    firsts["link"] = [new_label(firsts[:0], "link", array) for array in firsts["array"].tolist()]
    if (belief.placements["num_direct"] > 0).any():
        is_level = np.isnan(firsts["prior_m"][:, HEIGHT])
        firsts["state"][is_level, HEIGHT] = belief.ground_m(firsts["state"][is_level, :2])
    belief.add(firsts)


def _take_tie(belief: Belief, tie: Table) -> None:
    """Give a new tie's span a placement at it, unless sounds have already put its array there."""
    placements, (array, from_s, until_s) = belief.placements, tie[["array", "from_s", "until_s"]].item()
    overlaps = (
        (placements["array"] == array) & (placements["until_s"] > from_s) & (placements["from_s"] < until_s)
    )
    is_there = overlaps & _is_at(placements, tie) & (placements["num_direct"] > 0)
    if (is_there & ((placements["from_s"] > -np.inf) | (from_s == -math.inf))).any():
        return
    if np.isnan(tie["prior_m"][0, HEIGHT]) and (placements["num_direct"] > 0).any():
        tie["state"][:, HEIGHT] = belief.ground_m(tie["state"][:, :2])
    earlier = placements[(placements["array"] == array) & (placements["from_s"] <= from_s)]
    tie["link"] = earlier["link"][-1] if len(earlier) else new_label(placements, "link", array)
    tie["state"][:, LAG] = earlier["state"][-1, LAG] if len(earlier) else 0.0
    began_before = overlaps & (placements["from_s"] < from_s)
    placements["until_s"][began_before] = from_s
    belief.placements = joined(placements[began_before | ~overlaps], tie)


def _attach(belief: Belief) -> None:
    """Give each placement the prior of the tie that it stands at: its own array's, another's, or none."""
    placements, ties = belief.placements, belief.ties
    apart_m, nearest = KDTree(ties["prior_m"][:, :2]).query(placements["state"][:, :2])
    old_spots, tied_arrays = placements["spot"].copy(), set(ties["array"].tolist())
    before, (rows, own) = placements.copy(), equal_pairs(placements["array"], ties["array"])
    # Most have one tie, with no compass, and stand at it.
    is_plain = (np.bincount(rows)[rows] == 1) & _is_at(placements[rows], ties[own])
    is_plain &= np.isnan(ties["compass_rad"][own])
    plain = placements[rows := rows[is_plain]]
    stand_at(plain, ties[own[is_plain]])
    plain["compass_rad"] = np.nan
    placements[rows] = plain
    for row in np.setdiff1d(np.arange(len(placements)), rows).tolist():
        placement = placements[row : row + 1]
        own = ties[ties["array"] == placement["array"]]
        own = own[_is_at(placement, own)]
        own = own[np.argsort(own["from_s"] > placement["from_s"] + 1, kind="stable")]
        own = (
            own[own["until_s"] > placement["from_s"]] if (own["until_s"] > placement["from_s"]).any() else own
        )
        has_moved = placement["from_s"][0] > -np.inf or placement["array"][0] in tied_arrays
        if len(own):
            stand_at(placement, own[:1])
            turned_rad = abs(wrapped(placement["state"][0, HEADING] - own["compass_rad"][0]))
            is_alike = turned_rad < _COMPASS_SIGMAS * belief.options.priors.compass_sigma_rad
            is_alike &= not placement["distrusts_compass"][0]
            placement["compass_rad"] = own["compass_rad"][0] if is_alike else np.nan
        elif has_moved and apart_m[row] < _OTHER_TIE_M:
            stand_at(placement, ties[nearest[row]])
            placement["compass_rad"] = np.nan
        elif row and old_spots[row - 1] == old_spots[row] and placements["tie"][row - 1] == NO_ROW:
            stand_at(placement, placements[row - 1])
        else:
            stand_free(placement, belief)
    placements["distrusts_compass"] = False
    for name in ("prior_m", "prior_sigma_m", "compass_rad", "tied_s"):
        is_same = np.isclose(placements[name], before[name], rtol=0, equal_nan=True)
        placements["is_stale"] |= ~is_same.all(axis=tuple(range(1, is_same.ndim)))


def _lift(belief: Belief) -> None:
    """Raise the map to its ties' altitudes. Until it had any, its level was arbitrary."""
    placements, ties = belief.placements, belief.ties[~np.isnan(belief.ties["prior_m"][:, HEIGHT])]
    if len(ties) and len(placements):
        nearest = KDTree(placements["state"][:, :2]).query(ties["prior_m"][:, :2])[1]
        rise_m = np.median(ties["prior_m"][:, HEIGHT] - placements["state"][nearest, HEIGHT])
        placements["state"][:, HEIGHT] += rise_m
        for sound in belief.sounds:
            sound.state[HEIGHT] += rise_m
