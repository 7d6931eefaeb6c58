"""Finds how two frames lie to each other, from arrays of one that hear the sounds of the other.

Across a thin strip hardly any sound is located by both frames, so there is no seam of twins. But an array
at one frame's tip can vote for a place among the other's sounds. That only proposes a bridge. The arrays
round that place, on both sides, are then fitted as one `span`, which must be sure and stiff.
"""

import math

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.calibrate.growing.survey import FOLLOWED_WINDOW_S
from soundfix.calibrate.joining.seam import Seam
from soundfix.calibrate.joining.span import Pier, Span, fit_span
from soundfix.calibrate.mending.resector import PLACEMENT_REPORTS, Resector, blur_of, guess_of
from soundfix.calibrate.resect.case import Guess, RoughClock, sigmas
from soundfix.calibrate.resect.fit import Fit, fit
from soundfix.calibrate.resect.vote import Scope
from soundfix.calibrate.state.chart import Chart
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.motion import Motion
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW

_TIPS = 8  # of each frame, in one try; three times as many found no bridge sooner
_PIERS = 10  # on each side, nearest first; further ones hear nothing from across a strip
_REPORTS = 1000  # of each array; shared sounds are rare, so it takes a long memory
# Sigmas of position, height, tilt and heading. An array may be anywhere, but frames are level and arrays are
# near the ground. Then how far a vote puts an array out, and how far that array puts its frame out.
_ANYWHERE = (300.0, 25.0, 0.03, 1.0)
_VOTE_BLUR, _TIP_BLUR = (70.0, 15.0, 0.03, 0.12), (40.0, 10.0, 0.03, 0.08)
_DRIFT_SIGMA = 6e-6  # between two frames, each of which keeps the mean rate of its first few crystals
# Log-likelihood ratios. Of 352 spans in wrong places, none scored over 14.
_TIP_SCORE, _SPAN_SCORE = 8.0, 45.0
_MIN_SPOTS = 7.0  # as many as a seam needs
# The sigma of the guest's swing about the bridge. Two like parts share it, and each mostly slides, so their
# arrays are a fifth of this out. Much looser, and two frames are truer than one.
_MOST_SWING_M = 170.0
_BENT_TIP_M = 8.0  # frames are least true at their tips, which a rigid span cannot follow


class Bridger:
    """Remembers which arrays it has tried, so that in time it tries them all."""

    def __init__(self, chart: Chart, intake: Intake) -> None:
        self._chart, self._intake = chart, intake
        self._tries = np.zeros(0, np.int64)

    def find(self, guest: int, host: int, scale: float, landmarks: Table, effort: Effort) -> Seam | None:
        """Return what takes the guest into the host, if the arrays between them leave no doubt."""
        chart = self._chart
        site = _Crossing(chart, self._intake, landmarks, (guest, host), effort)
        tips = np.concatenate([self._tips(site.timed(frame)) for frame in (guest, host)])
        if not (found := site.seek(tips)):
            return None
        tip = max(found, key=lambda array: found[array].varied_score)
        self._tries[tip] = 0
        span = site.span(tip, found[tip].guess, scale)
        swing_m = span.swing_m(chart.placements["position_m"][chart.members(guest)])
        if span.score < _SPAN_SCORE or span.num_spots < _MIN_SPOTS or swing_m > _MOST_SWING_M:
            return None
        # The solve that follows hears only the newest sounds. With too few of them, it would undo the bridge.
        lately = span.num_sources(float(landmarks["time_s"][-1]) - FOLLOWED_WINDOW_S)
        if lately < min(_MIN_SPOTS, span.num_sources(-math.inf)):
            return None
        return span.seam._replace(sigma_m=math.hypot(span.sigmas[:2].max(), _BENT_TIP_M))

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
        self, chart: Chart, intake: Intake, landmarks: Table, frames: tuple[int, int], effort: Effort
    ) -> None:
        self._chart, self._intake, self._landmarks, self._effort = chart, intake, landmarks, effort
        (self._guest, self._host), self._frame_of = frames, chart.frame_of_arrays()
        resector = self._book(np.zeros(0, np.int64))
        guest, host = (resector.receipt_error(frame) for frame in frames)
        # Sounds heard in one direction only cannot tell a lag from a longer gap. The radio can.
        self._lag = RoughClock(guest.offset_s - host.offset_s, math.hypot(guest.sigma_s, host.sigma_s))

    def timed(self, frame: int) -> Ints:
        return np.flatnonzero((self._frame_of == frame) & (self._chart.arrays["clock"] != NO_ROW))

    def seek(self, tips: Ints) -> dict[int, Fit]:
        """Return the tips that may have a place in the other frame, each with its best."""
        resector = self._book(tips)
        found = {array: self._place(array, resector) for array in tips.tolist()}
        return {array: each for array, each in found.items() if each and each.varied_score > _TIP_SCORE}

    def span(self, tip: int, there: Guess, scale: float) -> Span:
        """Fit the arrays round a tip, starting from its pose in the other frame."""
        in_guest, in_host = (self._own(tip), there) if self._is_guest(tip) else (there, self._own(tip))
        turn = _heading(in_host.frame_from_array @ in_guest.frame_from_array.T)
        motion = Motion(scale, turn, in_host.position_m - scale * turn @ in_guest.position_m)
        arrays = np.concatenate([self._nearest(self._guest, in_guest), self._nearest(self._host, in_host)])
        resector = self._book(arrays)
        piers = [pier for array in arrays.tolist() if (pier := self._pier(array, resector, motion))]
        self._effort.spend(Task.FIT_REPORT, sum(len(pier.case.heard) for pier in piers))
        prior, blur = (sigmas(*pose, self._lag.sigma_s, _DRIFT_SIGMA) for pose in (_ANYWHERE, _TIP_BLUR))
        return fit_span(piers, Seam(motion, self._lag.offset_s), in_host.position_m, prior, blur)

    def _place(self, array: int, resector: Resector) -> Fit | None:
        """An array's own frame has levelled it and timed it, which leaves its place and heading."""
        sample, atlas = resector.sample(array, None, _REPORTS), resector.atlas(self._other(array))
        if atlas is None or sample is None or sample.run_length < PLACEMENT_REPORTS:
            return None
        own, level = (
            self._own(array).about(float(np.median(sample.heard["array_time_s"]))),
            sample.heard.copy(),
        )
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
        prior, blur = (sigmas(*pose, self._lag.sigma_s, _DRIFT_SIGMA) for pose in (_ANYWHERE, _VOTE_BLUR))
        start = vote._replace(frame_from_array=frame_from_array, drift=own.drift)
        return fit(case, start, prior, blur, sigmas()) if len(case.landmarks) else None

    def _pier(self, array: int, resector: Resector, host_from_guest: Motion) -> Pier | None:
        if (sample := resector.sample(array, None, _REPORTS)) is None:
            return None
        own, of_guest = self._own(array).about(sample.heard["array_time_s"][-1]), self._is_guest(array)
        there_m = (host_from_guest if of_guest else host_from_guest.inverse()).apply(own.position_m)
        return Pier(
            own, blur_of(*self._rows(array)), resector.case(sample, self._other(array), there_m), of_guest
        )

    def _book(self, arrays: Ints) -> Resector:
        return Resector(arrays, self._chart, self._intake, self._landmarks, self._effort, _REPORTS)

    def _nearest(self, frame: int, pose: Guess) -> Ints:
        arrays = self.timed(frame)
        places_m = self._chart.placements["position_m"][self._chart.arrays["placement"][arrays]]
        return arrays[np.argsort(np.linalg.norm(places_m - pose.position_m, axis=1))[:_PIERS]]

    def _rows(self, array: int) -> tuple[Table, Table]:
        chart, watched = self._chart, self._chart.arrays[array]
        return chart.placements[watched["placement"]], chart.clocks[watched["clock"]]

    def _own(self, array: int) -> Guess:
        return guess_of(*self._rows(array))

    def _is_guest(self, array: int) -> bool:
        return bool(self._frame_of[array] == self._guest)

    def _other(self, array: int) -> int:
        return self._host if self._is_guest(array) else self._guest


def _heading(rotation: Floats) -> Floats:
    """Return a nearly level rotation without its tilt."""
    return np.asarray(Rotation.from_rotvec([0, 0, math.atan2(rotation[1, 0], rotation[0, 0])]).as_matrix())
