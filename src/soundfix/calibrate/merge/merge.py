"""Joins frames that have come to share sounds. Passes then close the seam.

Until it can be joined, a smaller frame would publish those sounds a second time, in other axes. So its
arrays that hear them are withheld.

An array that was carried onto another frame's ground also gives an alignment, which no second array bears
out. Joining by it would move a whole map, with all its sounds.
"""

import bisect
import math
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.clocks.receipts.radio_delay import FAST_SHARE
from soundfix.calibrate.link.streams import MIN_REPORTS
from soundfix.calibrate.mapping.reassociate import MIN_FRAME_ARRAYS, NEW_FRAME_PASSES
from soundfix.calibrate.merge.aligner import Aligner, Unaligned
from soundfix.calibrate.merge.overlap import TELLING_SOUNDS, coincide_often, link_lag_s, shared_places_m
from soundfix.calibrate.merge.rigid_fit import RigidFit
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sampling import is_large
from soundfix.calibrate.state.sim3 import Sim3
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import Reason

# A frame is tried again when its reports have grown by this share, within these bounds for each array.
_WAIT_SHARE = 0.15
_WAIT_REPORTS = (10.0, 100.0)
_DILUTED_SHARE = 0.8  # it is also tried when quieter arrays have joined it, and cut their mean to this share
_WITHHELD_HALF_RANGES = 1.2  # from a shared sound; three arrays that hear it are rarely left beyond
_SEAM_HALF_RANGES = 1.0  # an array this near to the other frame's nearest, beyond the gap, is on the seam
_HOSTS = 3  # the largest; trying every pair of frames would cost the square of their number
# Of each frame, in one try: at least so many, and more as its rim grows, with the root of its arrays.
_PROBES = 8
_PROBES_A_ROOT = 0.5
_OVERLAP_ODDS = 10.0  # an array near sounds that both frames locate is this much likelier to be of use
_BENT_RIM_M = 8.0  # frames are least true at their rims, which a rigid fit cannot follow
_SAME_AIR_SIGMA = 0.003  # of the ratio of two frames' speeds of sound: 2 °C, more while a front passes
# A fragment waits this long to be shown. It would publish its neighbours' sounds a second time, and most
# are merged sooner than their few sounds can prove that. A larger frame waits only until it has enough.
_PROBATION_S = 120.0
_FRAGMENT_ARRAYS = 50
# The largest frame is a fragment too while it has under this share of the arrays that could be linked.
# A later frame may well outgrow it, and would then publish its sounds again.
_SEED_SHARE = 0.3
# A large map that has passes due takes in a frame only if that has the first of these shares of its arrays.
# After its very first pass a seam costs only one more, so the second share will do.
_URGENT_GUEST_SHARE = 0.3
_EARLY_GUEST_SHARE = 0.08
_POCKET_ARRAYS = 100  # A smaller guest is all rim, so one pass of a large map closes its seam.


class _Try(NamedTuple):
    """When a frame is next due, by its arrays' mean reports; and how things stood at its last try."""

    due_reports: float = 0.0
    newest_s: float = -np.inf
    tried_reports: float = 0.0


class Merger:
    """Owns the schedule of aligning the frames of one working map."""

    def __init__(self, working_map: WorkingMap, intake: Intake, evidence: SoundReservoir) -> None:
        self._working_map, self._intake, self._evidence = working_map, intake, evidence
        self._probed = np.zeros(0, np.int64)
        """By array: how often it has been a probe, so that in time all are."""
        self._tried: dict[int, _Try] = {}

    def merge(self, effort: Effort) -> None:
        """Merge each frame that is due into a larger one, if they share sounds."""
        for largest in self._working_map.frames()[:1]:
            if not self._working_map.frame_states[largest].seamed:
                self._working_map.withhold(self._working_map.frame_of_placements() == largest, False)
        waiting = [
            frame
            for frame in self._working_map.frames()[1:]
            if not self._must_wait(frame) and self._is_due(frame)
        ]
        # A frame that has grown may now touch one that it did not before.
        while [
            frame for frame in waiting if frame in self._working_map.frames() and self._try(frame, effort)
        ]:
            waiting = [frame for frame in waiting if frame in self._working_map.frames()]
        for frame in waiting:
            self._withhold(frame)
        # A place that has been left doubles no sound, and the past needs it.
        is_seamed = np.array([each.seamed for each in self._working_map.frame_states], bool)
        is_left = self._working_map.placements["until_s"] < np.inf
        self._working_map.withhold(is_left & ~is_seamed[self._working_map.frame_of_placements()], False)

    def on_probation(self, now_s: float) -> Mask:
        """Return the placements whose frames are not to be published yet."""
        working_map, frames = self._working_map, self._working_map.frames()
        leads = bool(frames) and len(working_map.members(frames[0])) >= _SEED_SHARE * self._num_linkable()
        waiting = [
            frame
            for frame in frames[int(leads) :]
            if working_map.frame_states[frame].published is None
            and now_s < working_map.frame_states[frame].founded_s + _PROBATION_S
            and (
                len(working_map.members(frame)) < _FRAGMENT_ARRAYS
                or len(self._sounds(frame)) < TELLING_SOUNDS
            )
        ]
        return np.isin(working_map.frame_of_placements(), waiting)

    def _must_wait(self, frame: int) -> bool:
        """A seam begins a map's passes again, so fragments could keep a large one from ever being shown."""
        working_map, host = self._working_map, self._working_map.frames()[0]
        state = working_map.frame_states[host]
        is_busy, is_new = (
            state.passes_due or state.published is None,
            not (state.refined_reports or state.seamed),
        )
        least_share = _EARLY_GUEST_SHARE if is_new else _URGENT_GUEST_SHARE
        is_slight = len(working_map.members(frame)) < least_share * len(working_map.members(host))
        return bool(is_busy and is_slight and is_large(working_map))

    def _is_due(self, frame: int) -> bool:
        sent, last = self._working_map.mean_reports(frame), self._tried.get(frame, _Try())
        early = (
            _DILUTED_SHARE * last.tried_reports < sent < last.due_reports
            and not self._working_map.frame_states[frame].passes_due
        )
        if early and not self._in_step(frame, last.newest_s):
            return False
        wait = float(np.clip(_WAIT_SHARE * sent, *_WAIT_REPORTS))
        self._tried[frame] = _Try(
            sent + wait, float(self._evidence.landmarks["time_s"].max(initial=-np.inf)), sent
        )
        return True

    def _in_step(self, frame: int, since_s: float) -> bool:
        """Whether a frame's new sounds coincide with others' far more than by chance, as at a quiet site."""
        landmarks = self._evidence.landmarks
        landmarks = landmarks[bisect.bisect(landmarks["time_s"], since_s) :]
        own = landmarks["frame"] == frame
        return coincide_often(landmarks["time_s"][own], landmarks["time_s"][~own])

    def _try(self, frame: int, effort: Effort) -> bool:
        for host in self._larger(frame)[:_HOSTS]:
            found, link_s = self._align(frame, host, 0.0, effort), 0.0
            if isinstance(found, Unaligned) and (link_s := self._link_s(frame, host)):
                found = self._align(frame, host, link_s, effort)
            if not isinstance(found, Unaligned):
                if not self._end_straggler(found):
                    self._absorb(frame, host, found, link_s)
                return True
        return False

    def _link_s(self, frame: int, host: int) -> float:
        """Return how much slower the host's link is than a frame's, if the two can keep one time; or 0.

        That is the faster link's, and a few arrays cannot hold a whole frame to it.
        """
        link_s = link_lag_s(self._sounds(frame), self._sounds(host))
        num_own, num_other = (len(self._working_map.members(each)) for each in (frame, host))
        return link_s if link_s < 0 or num_own > FAST_SHARE * (num_own + num_other) else 0.0

    def _num_linkable(self) -> int:
        return int(np.count_nonzero(self._working_map.arrays["num_reports"] >= MIN_REPORTS))

    def _align(self, frame: int, host: int, link_s: float, effort: Effort) -> RigidFit | Unaligned:
        landmarks = self._evidence.landmarks
        aligner = Aligner(frame, host, self._working_map, self._intake, landmarks, effort, link_s)
        own, other = (self._probes(aligner.timed(each)) for each in (frame, host))
        return aligner.align(own, other, self._scale(frame, host))

    def _end_straggler(self, found: RigidFit) -> bool:
        """End the placement of an array that alone gives an alignment, and return True, if it has moved.

        It has if it no longer hears its own frame's sounds, or if several others have left that frame.
        If most have, and the frame has located nothing since, the last few have gone too.
        """
        if (lone := found.lone_witness()) is None:
            return False
        working_map, (array, since_s), frames = self._working_map, lone, self._working_map.frame_of_arrays()
        past = working_map.placements[
            (working_map.frame_of_placements() == frames[array]) & working_map.placements["shown"]
        ]
        num_left = np.sum(frames[past["array"]] != frames[array])
        own, unheard = frames == frames[array], working_map.gaps.heard_s < since_s
        if not unheard[array] and num_left < MIN_FRAME_ARRAYS:
            return False
        gone = own if num_left > own.sum() and unheard[own].all() else np.arange(len(own)) == array
        working_map.unplace(np.flatnonzero(gone), since_s, self._intake.first_id_after(since_s), Reason.MOVED)
        return True

    def _probes(self, arrays: Ints) -> Ints:
        """Choose arrays that have few neighbours, and have seldom been tried."""
        working_map = self._working_map
        self._probed = np.pad(self._probed, (0, len(working_map.arrays) - len(self._probed)))
        placements = working_map.placements[working_map.arrays["placement"][arrays]]
        xy_m = placements["position_m"][:, :2]
        crowd = KDTree(xy_m).query_ball_point(xy_m, working_map.half_range_m, return_length=True)
        promise = np.where(placements["withheld"], _OVERLAP_ODDS, 1.0) / (
            crowd**2 * (1 + self._probed[arrays])
        )
        count = max(_PROBES, int(_PROBES_A_ROOT * math.sqrt(len(arrays))))
        probes = arrays[np.argsort(-promise, kind="stable")[:count]]
        self._probed[probes] += 1
        return probes

    def _scale(self, frame: int, host: int) -> float:
        """Return the host's metres for each of the frame's: by the air, unless both know their own better."""
        working_map = self._working_map
        own = (
            working_map.frame_states[frame].scale_sigma ** 2 + working_map.frame_states[host].scale_sigma ** 2
        )
        return float(
            (working_map.speed_mps(host) / working_map.speed_mps(frame)) ** (own / (own + _SAME_AIR_SIGMA**2))
        )

    def _withhold(self, frame: int) -> None:
        working_map, guest = self._working_map, self._sounds(frame)
        hosts = map(self._sounds, self._larger(frame))
        shared = (shared_places_m(guest, host, link_lag_s(guest, host)) for host in hosts)
        shared_m = np.concatenate([np.zeros((0, 2)), *shared])
        rows = np.flatnonzero(working_map.frame_of_placements() == frame)
        away_m = KDTree(shared_m).query(working_map.placements["position_m"][rows, :2])[0]
        near = away_m < _WITHHELD_HALF_RANGES * guest["half_range_m"].max(initial=0)
        working_map.withhold(rows, near if (~near).sum() >= MIN_FRAME_ARRAYS else True)

    def _larger(self, frame: int) -> list[int]:
        frames = self._working_map.frames()
        return frames[: frames.index(frame)]

    def _sounds(self, frame: int) -> Table:
        return self._evidence.landmarks.compress(self._evidence.landmarks["frame"] == frame)

    def _absorb(self, frame: int, host: int, found: RigidFit, link_s: float) -> None:
        host_from_guest, shift_s = found.alignment
        working_map = self._working_map
        working_map.transform(frame, host_from_guest)
        is_guessed = working_map.are_unanchored()[np.isin(working_map.frame_of_arrays(), (frame, host))].any()
        working_map.shift_time(frame, shift_s, was_right=not is_guessed)
        self._evidence.transform(frame, host_from_guest, shift_s, into=host)
        self._open_seam(frame, host, found)
        if link_s and not is_guessed:
            self._keep_faster_time(frame, host, -shift_s)
        working_map.absorb_frame(frame, host)

    def _keep_faster_time(self, frame: int, host: int, slower_s: float) -> None:
        """Put two aligned frames on the time of the faster link, given how much slower the guest's is.

        On the other time, the fast arrays' reports would come before their sounds, and be lost.
        """
        working_map, shift_s = self._working_map, min(slower_s, 0.0)
        for each, lag_s in ((frame, slower_s - shift_s), (host, -shift_s)):
            arrays = np.flatnonzero(working_map.frame_of_arrays() == each)
            working_map.radio.links.add_lag(arrays, lag_s, working_map.radio.usual_s)
            working_map.shift_time(each, shift_s)
        self._evidence.transform(host, Sim3(), shift_s)

    def _open_seam(self, frame: int, host: int, found: RigidFit) -> None:
        """Loosen the guest's arrays beside the host, so that a pass matches sounds across the misfit."""
        working_map, rows = self._working_map, self._working_map.members(frame)
        xy_m = working_map.placements["position_m"][:, :2]
        away_m = KDTree(xy_m[working_map.members(host)]).query(xy_m[rows])[0]
        rows = rows[away_m < away_m.min() + _SEAM_HALF_RANGES * working_map.half_range_m]
        sigmas_m = np.zeros(len(working_map.placements))
        sigmas_m[rows] = np.hypot(found.sigmas_m(working_map.placements["position_m"][rows]), _BENT_RIM_M)
        is_pocket = is_large(working_map) and len(working_map.members(frame)) < _POCKET_ARRAYS
        num_passes = max(working_map.frame_states[host].passes_due, 1) if is_pocket else NEW_FRAME_PASSES
        working_map.call_for_passes(host, num_passes, rows)
        sigmas_s = sigmas_m[working_map.clocks["placement"]] / working_map.speed_mps(host) / 2
        sigmas_s += working_map.clocks["offset_sigma_s"]
        sigmas_m += working_map.placements["position_sigma_m"]
        working_map.restate_placements(slice(None), position_sigma_m=sigmas_m)
        working_map.restate_clocks(slice(None), offset_sigma_s=sigmas_s)
