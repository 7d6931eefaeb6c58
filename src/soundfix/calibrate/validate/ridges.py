"""Tells a crack from a ridge. Across both, neighbours miss each other's sounds.

The two banks are made into frames of their own, on a copy of the map, and aligned afresh. The few sounds
that cross a ridge put them back where they are. Those that cross a crack put them somewhere else, and fit
better there than where the banks stand.
"""

from enum import Enum

import numpy as np

from soundfix.calibrate.merge.aligner import Aligner, Unaligned
from soundfix.calibrate.merge.rigid_fit import RigidFit
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import FrameState, WorkingMap
from soundfix.calibrate.validate.findings import Banks
from soundfix.model.arrays import Floats

_PROBES = 4  # of each bank; they are the nearest to the conflict, so one of them will do if any does
_MOST_REPORTS = 150  # of each array
# Sound that climbs a ridge makes the gap look wider by up to about this much. The rest is the fit's error.
_DETOUR_M = 15.0
_SIGMAS = 2.5
# Another alignment must beat the map's own by this much, since chance matches add as much.
_MARGIN_NATS = 14.0
_BORNE_OUT_NATS = (
    2 * _MARGIN_NATS
)  # by which the map's own must beat chance, where a search has found nothing
_FAINT_NATS = 0.0  # a wrong map's own alignment does far worse than chance, by 50 nats or so


class Verdict(Enum):
    """What lies between two banks."""

    RIDGE = "the sounds that cross bear the map out"
    CRACK = "the sounds that cross put the banks somewhere else"
    LAG = "the sounds that cross put the banks where they are, but at another time"
    UNDECIDED = "the few sounds that cross fit the map, but more must come to bear it out"
    UNKNOWN = "too few sounds cross, in any alignment"


def examine(banks: Banks, first_id: int, working_map: WorkingMap, intake: Intake, effort: Effort) -> Verdict:
    """Judge by the banks' reports from this id on."""
    draft = working_map.draft()
    region = working_map.placements["region"][banks.smaller[0]]
    air = working_map.regions[[region]]
    for rows in banks:
        draft.split_off(rows, FrameState(0.0), region)
    guest, host = len(working_map.frame_states), len(working_map.frame_states) + 1
    listeners = draft.frame_of_arrays() >= guest
    reports = intake.of(listeners, first_id, _MOST_REPORTS * int(listeners.sum()))
    landmarks = Association.of(reports, draft, effort).trusted().landmarks(draft)
    aligner = Aligner(guest, host, draft, intake, landmarks, effort)
    timed = np.append(aligner.timed(guest), aligner.timed(host))
    own, other = (
        working_map.placements["array"][rows[np.isin(rows, working_map.arrays["placement"][timed])]]
        for rows in banks
    )
    places_m, speed_mps = working_map.placements["position_m"][banks.smaller], float(air["speed_mps"][0])
    if isinstance(found := aligner.align(own[:_PROBES], other[:_PROBES]), Unaligned):
        # The sounds that cross may be too few for a search, and yet bear out the one alignment that is known.
        if not (len(own) and len(other)):
            return Verdict.UNKNOWN
        in_place = aligner.fit_in_place(int(own[0]))
        if in_place.score < _FAINT_NATS or _verdict(in_place, places_m, speed_mps) != Verdict.RIDGE:
            return Verdict.UNKNOWN
        return Verdict.RIDGE if in_place.score > _BORNE_OUT_NATS else Verdict.UNDECIDED
    if (verdict := _verdict(found, places_m, speed_mps)) != Verdict.RIDGE:
        # A bank locates the sounds beyond it from one side, so their shared errors can draw any fit aside.
        probe = int(np.append(own, other)[0])
        if found.score < aligner.fit_in_place(probe, held=True).score + _MARGIN_NATS:
            return Verdict.RIDGE
        # A bank that is turned about a few sounds still fits them, so a search can end in a wrong place.
        in_place = aligner.fit_in_place(probe)
        if found.score < in_place.score + _MARGIN_NATS:
            return _verdict(in_place, places_m, speed_mps)
    return verdict


def _verdict(found: RigidFit, places_m: Floats, speed_mps: float) -> Verdict:
    """Judge by what an alignment does to the (n, 3) places of the smaller bank."""
    aligned_m, lag_m = found.alignment.host_from_guest.apply(places_m), found.alignment.shift_s * speed_mps
    moved_m = np.linalg.norm((aligned_m - places_m)[:, :2], axis=1)
    limit_m = _DETOUR_M + _SIGMAS * found.sigmas_m(aligned_m)
    if np.median(moved_m - limit_m) > 0:
        return Verdict.CRACK
    return Verdict.LAG if np.median(np.hypot(moved_m, lag_m) - limit_m) > 0 else Verdict.RIDGE
