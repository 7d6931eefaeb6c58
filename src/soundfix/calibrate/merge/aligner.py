"""Finds how two frames lie to each other, from arrays of each that hear the sounds of the other.

It is the one way in which frames are aligned, whether they overlap, adjoin, meet across a thin strip, or are
the two banks of a crack. A few probe arrays each vote for a place among the other frame's sounds, which only
proposes an alignment. The arrays round that place, on both sides, are then fitted as two rigid bodies, and
the fit is widened along the ground where the frames meet.
"""

import math
from collections.abc import Iterator
from enum import Enum
from itertools import chain, zip_longest

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.calibrate.mapping.reassociate import FOLLOWED_WINDOW_S
from soundfix.calibrate.merge.rigid_fit import Alignment, RigidFit, Witness, fit_rigidly
from soundfix.calibrate.repair.resector import PLACEMENT_REPORTS, Resector, blur_of, guess_of
from soundfix.calibrate.resect.case import Guess, RoughClock, sigmas
from soundfix.calibrate.resect.fit import Fit, fit
from soundfix.calibrate.resect.vote import Scope
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sim3 import Sim3
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW

_WITNESSES = 10  # on each side; further ones hear nothing from across a strip
_REPORTS = 1000  # of each array; shared sounds may be rare, so it takes a long memory
# Sigmas of position, height, tilt and heading. An array may be anywhere, but frames are level and arrays are
# near the ground. Then how far a vote puts an array out, and how far that array puts its frame out.
_ANYWHERE = (300.0, 25.0, 0.03, 1.0)
_VOTE_BLUR = (70.0, 15.0, 0.03, 0.12)
_PROBE_BLUR = (40.0, 10.0, 0.03, 0.08)
_IN_PLACE_BLUR = (5.0, 3.0, 0.01, 0.01, 0.01, 1e-7)  # and of lag and drift, between parts of one sound map
_HELD_SHARE = 0.01  # of those; a prior this tight lets nothing move
_DRIFT_SIGMA = 6e-6  # between two frames, each of which keeps the mean rate of its first few crystals
# Log-likelihood ratios: of a probe that is worth a fit, of one that need not wait for better, and of a fit.
# Of 352 fits in wrong places, none scored over 14.
_PROBE_SCORE = 8.0
_CLEAR_PROBE_SCORE = 30.0
_SURE_SCORE = 45.0
_MIN_SPOTS = 7.0  # three fix an alignment, and the rest prove it
# The sigma of the guest's swing about the joint. Two like parts share it, and each mostly slides, so their
# arrays are a fifth of this out. Much looser, and two frames are truer than one.
_MOST_SWING_M = 170.0
_MEETING_HALF_RANGES = 0.7  # an array this near the other frame's nearest hears many of its sounds
_WIDENING = 3.0  # each fit reaches this many times as far as the last, and starts from as many of its sigmas


class Unaligned(Enum):
    """Why two frames were not aligned."""

    NO_CONTACT = "no array that was tried has a place among the other frame's sounds"
    UNSURE = "the best alignment is too little better than chance"
    FEW_SPOTS = "the sounds that both frames hear come from too few spots"
    LOOSE = "the joint would let the smaller frame swing too far"
    STALE = "too few of the shared sounds are recent enough for a solve to hear again"


class Aligner:
    """Fits the arrays of two frames of a map among each other's landmarks. It is good for one round."""

    def __init__(
        self,
        guest: int,
        host: int,
        working_map: WorkingMap,
        intake: Intake,
        landmarks: Table,
        effort: Effort,
        link_s: float = 0.0,
    ) -> None:
        """`link_s` is the whole lag between the frames, if their sounds show one that receipts do not."""
        self._working_map = working_map
        self._intake = intake
        self._landmarks = landmarks
        self._effort = effort
        self._guest, self._host, self._frame_of = guest, host, working_map.frame_of_arrays()
        resector = self._resector(np.zeros(0, np.int64))
        own, other = resector.receipt_error(guest), resector.receipt_error(host)
        # Sounds heard in one direction only cannot tell a lag from a longer gap. The radio can.
        lag_s = link_s or own.offset_s - other.offset_s
        self._lag = RoughClock(lag_s, math.hypot(own.sigma_s, other.sigma_s))
        self._prior = sigmas(*_ANYWHERE, self._lag.sigma_s, _DRIFT_SIGMA)

    def timed(self, frame: int) -> Ints:
        """Return the arrays of a frame that have clocks."""
        return np.flatnonzero((self._frame_of == frame) & (self._working_map.arrays["clock"] != NO_ROW))

    def align(self, guest_probes: Ints, host_probes: Ints, scale: float = 1.0) -> RigidFit | Unaligned:
        """Try the probes in turn. `scale` is the host's metres for each of the guest's."""
        if not (len(self.timed(self._guest)) and len(self.timed(self._host))):
            return Unaligned.NO_CONTACT
        refusal, pairs = Unaligned.NO_CONTACT, zip_longest(guest_probes.tolist(), host_probes.tolist())
        for probe, there in self._proposals([each for each in chain(*pairs) if each is not None]):
            if (found := self._fit_round(probe, there, scale)).score >= _SURE_SCORE:
                return self._judged(self._widened(found))
            refusal = Unaligned.UNSURE
        return refusal

    def fit_in_place(self, probe: int, *, held: bool = False) -> RigidFit:
        """Fit two frames that share their axes and their time, round an array, starting from how they lie.

        If they are `held`, they are only scored as they lie.
        """
        pose = self._own(probe)
        arrays = np.append(self._nearest(self._guest, pose), self._nearest(self._host, pose))
        blur = sigmas(*_IN_PLACE_BLUR)
        prior = _HELD_SHARE * blur if held else None
        return self._fit(arrays, Alignment(Sim3(), 0.0), pose.position_m, blur, prior)

    def _proposals(self, probes: list[int]) -> Iterator[tuple[int, Guess]]:
        """Yield each probe that clearly has a place in the other frame, and then the best of the rest."""
        resector, doubtful = self._resector(np.array(probes, np.int64)), list[tuple[float, int, Guess]]()
        for probe in probes:
            if (found := self._place(probe, resector)) is None:
                continue
            if found.varied_score > _CLEAR_PROBE_SCORE:
                yield probe, found.guess
            elif found.varied_score > _PROBE_SCORE:
                doubtful.append((found.varied_score, probe, found.guess))
        if doubtful:
            yield max(doubtful, key=lambda each: each[0])[1:]

    def _judged(self, found: RigidFit) -> RigidFit | Unaligned:
        guest_m = found.alignment.host_from_guest.apply(self._places_m(self.timed(self._guest)))
        if found.num_spots < _MIN_SPOTS:
            return Unaligned.FEW_SPOTS
        if np.sqrt(np.square(found.sigmas_m(guest_m)).mean()) > _MOST_SWING_M:
            return Unaligned.LOOSE
        # The solve that follows hears only the newest sounds. With too few of them, it would undo the joint.
        lately = found.num_sources(float(self._landmarks["time_s"][-1]) - FOLLOWED_WINDOW_S)
        return Unaligned.STALE if lately < min(_MIN_SPOTS, found.num_sources(-math.inf)) else found

    def _place(self, array: int, resector: Resector) -> Fit | None:
        """An array's own frame has levelled it and timed it, which leaves its place and heading."""
        sample, atlas = resector.sample(array, None, _REPORTS), resector.atlas(self._other(array))
        if atlas is None or sample is None or sample.run_length < PLACEMENT_REPORTS:
            return None
        own = self._own(array).about(float(np.median(sample.heard["array_time_s"])))
        level = sample.heard.copy()
        level["doa"] = level["doa"] @ own.frame_from_array.T
        lag_s = self._lag.offset_s if self._is_guest(array) else -self._lag.offset_s
        scope = Scope(RoughClock(own.offset_s - lag_s, self._lag.sigma_s), upside_down=False)
        vote = next(atlas.guesses(level, scope), None)
        self._effort.spend(Task.VOTE, atlas.num_votes)
        atlas.num_votes = 0
        if vote is None:
            return None
        frame_from_array = _heading(vote.frame_from_array) @ own.frame_from_array
        case = resector.case(sample, self._other(array), vote.position_m)
        self._effort.spend(Task.FIT_REPORT, len(case.heard))
        blur = sigmas(*_VOTE_BLUR, self._lag.sigma_s, _DRIFT_SIGMA)
        start = vote._replace(frame_from_array=frame_from_array, drift=own.drift)
        return fit(case, start, self._prior, blur, sigmas()) if len(case.landmarks) else None

    def _fit_round(self, probe: int, there: Guess, scale: float) -> RigidFit:
        """Fit the arrays round a probe, starting from its pose in the other frame."""
        in_guest, in_host = (self._own(probe), there) if self._is_guest(probe) else (there, self._own(probe))
        turn = _heading(in_host.frame_from_array @ in_guest.frame_from_array.T)
        host_from_guest = Sim3(scale, turn, in_host.position_m - scale * turn @ in_guest.position_m)
        arrays = np.append(self._nearest(self._guest, in_guest), self._nearest(self._host, in_host))
        blur = sigmas(*_PROBE_BLUR, self._lag.sigma_s, _DRIFT_SIGMA)
        return self._fit(arrays, Alignment(host_from_guest, self._lag.offset_s), in_host.position_m, blur)

    def _widened(self, found: RigidFit) -> RigidFit:
        """Fit again with witnesses from ever more of the meeting, since one end sets the turn poorly."""
        sides, reach_m = (self.timed(self._guest), self.timed(self._host)), self._working_map.half_range_m
        while True:
            places_m = (
                found.alignment.host_from_guest.apply(self._places_m(sides[0])),
                self._places_m(sides[1]),
            )
            chosen, furthest_m = [], 0.0
            for arrays, own_m, other_m in zip(sides, places_m, places_m[::-1], strict=True):
                meeting = (
                    KDTree(other_m).query(own_m)[0] < _MEETING_HALF_RANGES * self._working_map.half_range_m
                )
                away_m = np.where(meeting, np.linalg.norm(own_m - found.pivot_m, axis=1), np.inf)
                rows = np.argsort(away_m)[: np.sum(away_m < _WIDENING * reach_m)]
                chosen += arrays[rows[:: len(rows) // (2 * _WITNESSES) + 1]].tolist()
                furthest_m = max(furthest_m, away_m[rows].max(initial=0))
            if furthest_m < reach_m or len(chosen) < _WITNESSES:
                return found
            wider = self._fit(np.array(chosen), found.alignment, found.pivot_m, _WIDENING * found.sigmas)
            if wider.score < _SURE_SCORE:
                return found
            found, reach_m = wider, _WIDENING * reach_m

    def _fit(
        self, arrays: Ints, start: Alignment, pivot_m: Floats, blur: Floats, prior: Floats | None = None
    ) -> RigidFit:
        resector = self._resector(arrays)
        witnesses = [
            each
            for array in arrays.tolist()
            if (each := self._witness(array, resector, start.host_from_guest))
        ]
        self._effort.spend(Task.FIT_REPORT, sum(len(witness.case.heard) for witness in witnesses))
        return fit_rigidly(witnesses, start, pivot_m, self._prior if prior is None else prior, blur)

    def _witness(self, array: int, resector: Resector, host_from_guest: Sim3) -> Witness | None:
        if (sample := resector.sample(array, None, _REPORTS)) is None:
            return None
        own, of_guest = self._own(array).about(sample.heard["array_time_s"][-1]), self._is_guest(array)
        there_m = (host_from_guest if of_guest else host_from_guest.inverse()).apply(own.position_m)
        case = resector.case(sample, self._other(array), there_m)
        return Witness(own, blur_of(*self._rows(array)), case, of_guest, array)

    def _resector(self, arrays: Ints) -> Resector:
        return Resector(arrays, self._working_map, self._intake, self._landmarks, self._effort, _REPORTS)

    def _nearest(self, frame: int, pose: Guess) -> Ints:
        arrays = self.timed(frame)
        away_m = np.linalg.norm(self._places_m(arrays) - pose.position_m, axis=1)
        return arrays[np.argsort(away_m)[:_WITNESSES]]

    def _places_m(self, arrays: Ints) -> Floats:
        return np.asarray(
            self._working_map.placements["position_m"][self._working_map.arrays["placement"][arrays]]
        )

    def _rows(self, array: int) -> tuple[Table, Table]:
        working_map, watched = self._working_map, self._working_map.arrays[array]
        return working_map.placements[watched["placement"]], working_map.clocks[watched["clock"]]

    def _own(self, array: int) -> Guess:
        return guess_of(*self._rows(array))

    def _is_guest(self, array: int) -> bool:
        return bool(self._frame_of[array] == self._guest)

    def _other(self, array: int) -> int:
        return self._host if self._is_guest(array) else self._guest


def _heading(rotation: Floats) -> Floats:
    """Return a nearly level rotation without its tilt."""
    return np.asarray(Rotation.from_rotvec([0, 0, math.atan2(rotation[1, 0], rotation[0, 0])]).as_matrix())
