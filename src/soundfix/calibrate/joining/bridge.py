"""Finds how two frames lie to each other, from arrays of one that hear the sounds of the other.

Across a thin strip hardly any sound is located by both frames, so there is no seam of twins. But an array
at one frame's tip can be resected among the other's sounds, and then it has a pose in both. One such pier
only proposes a bridge: others, fitted where it says that they are, must bear it out.
"""

from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.calibrate.joining.seam import Seam
from soundfix.calibrate.mending.casebook import PLACEMENT_REPORTS, Casebook, guess_of
from soundfix.calibrate.resect.case import Guess, sigmas
from soundfix.calibrate.resect.fit import Fit, fit
from soundfix.calibrate.resect.search import DRIFT_SIGMA
from soundfix.calibrate.state.chart import Chart
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.motion import Motion
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW

_TIPS = 5  # of each frame, in one try; in every bridge seen, a pier was among the three loneliest arrays
_REPORTS = 500  # of each array; shared sounds are rare, so it takes a long memory
_MOST_PIERS = 6  # on each side, nearest first
_PIER_SCORE = 20.0  # a log-likelihood ratio; searches of a whole frame have found up to 16 by luck
_MIN_PIERS = 3  # the first, and two that bear it out
# The frames hinge at the bridge, so a longer guest needs more matches: with fewer, its far end swings 50 m.
_SUPPORT_PER_M = 0.022
# How far the first pier may put another out: it is itself up to 40 m and 3 degrees wrong.
_PIER_BLUR = sigmas(40.0, 10.0, 0.04, 0.06, 0.1, DRIFT_SIGMA / 10)
_FREE_PIER = 3 * _PIER_BLUR  # wide, so that each pier speaks for itself
_FREE_CLOCK, _CLOCK_BLUR = sigmas(offset_s=0.2), sigmas(offset_s=0.05)  # 70 m and 17 m of sound
_LEAST_SIGMA_M, _LEAST_SIGMA_RAD = 2.0, 0.01  # an array's own frame knows it no better
_HELD_BLUR = sigmas(8.0, 5.0, 0.03, 0.03)  # of an array that a finished bridge has carried over


class _Pier(NamedTuple):
    """An array's pose and clock in both frames."""

    in_guest: Guess
    in_host: Guess
    sigma_m: float
    sigma_rad: float
    support: float

    @property
    def shift_s(self) -> float:
        time_s = self.in_host.reference_array_time_s
        return self.in_host.site_time_s(time_s) - self.in_guest.site_time_s(time_s)


class Bridger:
    """Remembers which arrays it has tried, so that in time it tries them all."""

    def __init__(self, chart: Chart, intake: Intake) -> None:
        self._chart, self._intake = chart, intake
        self._tries = np.zeros(0, np.int64)

    def find(self, guest: int, host: int, scale: float, landmarks: Table, effort: Effort) -> Seam | None:
        """Return what takes the guest into the host, if some arrays leave no doubt."""
        site = _Crossing(self._chart, self._intake, landmarks, (guest, host), scale, effort)
        for own in (guest, host):
            tips = self._tips(site.timed(own))
            book = site.book(tips)
            for array in tips.tolist():
                if (first := site.search(array, book)) and (seam := site.bear_out(first)):
                    return seam
        return None

    def _tips(self, arrays: Ints) -> Ints:
        """Choose arrays with few neighbours, and few tries so far."""
        chart = self._chart
        self._tries = np.pad(self._tries, (0, len(chart.arrays) - len(self._tries)))
        xy_m = chart.placements["position_m"][chart.arrays["placement"][arrays], :2]
        crowd = KDTree(xy_m).query_ball_point(xy_m, chart.half_range_m, return_length=True)
        tips = arrays[np.argsort(crowd**2 * (1 + self._tries[arrays]), kind="stable")[:_TIPS]]
        self._tries[tips] += 1
        return tips


class _Crossing:
    """Fits the arrays of two frames among each other's sounds."""

    def __init__(
        self,
        chart: Chart,
        intake: Intake,
        landmarks: Table,
        frames: tuple[int, int],
        scale: float,
        effort: Effort,
    ) -> None:
        self._chart, self._intake, self._landmarks, self._effort = chart, intake, landmarks, effort
        (self._guest, self._host), self._scale, self._frame_of = frames, scale, chart.frame_of_arrays()

    def timed(self, frame: int) -> Ints:
        return np.flatnonzero((self._frame_of == frame) & (self._chart.arrays["clock"] != NO_ROW))

    def book(self, arrays: Ints) -> Casebook:
        return Casebook(arrays, self._chart, self._intake, self._landmarks, self._effort, 2 * _REPORTS)

    def search(self, array: int, book: Casebook) -> _Pier | None:
        """Seek an array anywhere in the other frame."""
        dossier = book.dossier(array, None, _REPORTS)
        if dossier is None or dossier.run_length < PLACEMENT_REPORTS:
            return None
        found = book.search(dossier, self._other(array), None, thorough=False)
        return self._pier(array, found) if found else None

    def bear_out(self, first: _Pier) -> Seam | None:
        """Fit the arrays round a pier where it puts them. Return the bridge, if enough of them stand."""
        arrays = np.concatenate(
            [self._nearest(self._guest, first.in_guest), self._nearest(self._host, first.in_host)]
        )
        book, piers = self.book(arrays), [first]
        for blur in (_PIER_BLUR, _PIER_BLUR / 2):
            piers = self._fit_piers(arrays, book, self._join(piers), _FREE_PIER, blur)
            if len(piers) < _MIN_PIERS:
                return None
        if sum(pier.support for pier in piers) < _SUPPORT_PER_M * self._lever_m(first):
            return None
        seam = self._join(piers)
        # An array fitted too far off has a clock that makes up for it, so the shift needs the poses held.
        held = self._fit_piers(arrays, book, seam, _FREE_CLOCK, _CLOCK_BLUR)
        if len(held) < _MIN_PIERS:
            return None
        return seam._replace(shift_s=float(np.median([pier.shift_s for pier in held])))

    def _fit_piers(self, arrays: Ints, book: Casebook, seam: Seam, free: Floats, blur: Floats) -> list[_Pier]:
        piers = []
        for array in arrays.tolist():
            if dossier := book.dossier(array, None, _REPORTS):
                start = _carried(self._own(array), seam, onward=self._frame_of[array] == self._guest)
                case = book.case(dossier, self._other(array), start.position_m)
                self._effort.spend(Task.FIT_REPORT, len(case.heard))
                found = fit(case, start, free, blur, _HELD_BLUR) if len(case.landmarks) else None
                if found and found.varied_score > _PIER_SCORE:
                    piers.append(self._pier(array, found))
        return piers

    def _join(self, piers: list[_Pier]) -> Seam:
        """Return the motion that best lays the piers' two poses over each other."""
        weights = np.array([pier.sigma_m**-2 for pier in piers])
        here_m = self._scale * np.array([pier.in_guest.position_m for pier in piers])
        there_m = np.array([pier.in_host.position_m for pier in piers])
        here_middle_m, there_middle_m = (weights @ rows / weights.sum() for rows in (here_m, there_m))
        rotation = Rotation.align_vectors(
            np.vstack([there_m - there_middle_m, *(pier.in_host.frame_from_array.T for pier in piers)]),
            np.vstack([here_m - here_middle_m, *(pier.in_guest.frame_from_array.T for pier in piers)]),
            np.append(weights, np.repeat([pier.sigma_rad**-2 / 2 for pier in piers], 3)),
        )[0].as_matrix()
        return Seam(
            Motion(self._scale, rotation, there_middle_m - rotation @ here_middle_m),
            float(weights @ [pier.shift_s for pier in piers] / weights.sum()),
            float(np.hypot(weights.sum() ** -0.5, _HELD_BLUR[0])),
        )

    def _pier(self, array: int, found: Fit) -> _Pier:
        own = self._own(array).about(found.guess.reference_array_time_s)
        poses = (own, found.guess) if self._frame_of[array] == self._guest else (found.guess, own)
        sigma_m = np.hypot(found.sigmas[:2].max(), _LEAST_SIGMA_M)
        sigma_rad = np.hypot(found.sigmas[3:6].max(), _LEAST_SIGMA_RAD)
        return _Pier(*poses, float(sigma_m), float(sigma_rad), found.support)

    def _lever_m(self, pier: _Pier) -> float:
        """Return how far the guest's arrays are from a pier, as a root mean square."""
        places_m = self._chart.placements["position_m"][self._chart.members(self._guest)]
        return float(np.sqrt(np.square(places_m - pier.in_guest.position_m).sum(axis=1).mean()))

    def _nearest(self, frame: int, pose: Guess) -> Ints:
        arrays = self.timed(frame)
        places_m = self._chart.placements["position_m"][self._chart.arrays["placement"][arrays]]
        return arrays[np.argsort(np.linalg.norm(places_m - pose.position_m, axis=1))[:_MOST_PIERS]]

    def _own(self, array: int) -> Guess:
        chart = self._chart
        watched = chart.arrays[array]
        return guess_of(chart.placements[watched["placement"]], chart.clocks[watched["clock"]])

    def _other(self, array: int) -> int:
        return self._host if self._frame_of[array] == self._guest else self._guest


def _carried(pose: Guess, seam: Seam, onward: bool) -> Guess:
    """Return a pose and clock in the host's terms, or if not `onward` in the guest's."""
    motion, shift_s = (seam.motion, seam.shift_s) if onward else (seam.motion.inverse(), -seam.shift_s)
    return pose._replace(
        position_m=motion.apply(pose.position_m),
        frame_from_array=motion.rotation @ pose.frame_from_array,
        offset_s=pose.offset_s - shift_s,
    )
