"""Puts some placements of an earlier epoch back into a calibration, with their clocks and in today's axes."""

from dataclasses import replace

import numpy as np
from scipy.linalg import orthogonal_procrustes
from scipy.spatial import KDTree

from soundfix.calibrate.state.chart import site_time_s
from soundfix.calibrate.state.motion import Motion
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, REGION_LETTER, Calibration, ClockIndex, Frame, last_numbers
from soundfix.model.report import REPORT
from soundfix.model.tables import joined, recast, renumbering, widened
from soundfix.site.restating import LEAST_SHARED

_AXIS_M = 100.0  # an array's own axes count as points this far out, so that one array fixes a turn
_SAME_SPOT_M, _SAME_TURN_RAD = 10.0, 0.1  # two maps of one site agree better than this
_SHIFT_S = 5.0  # the ends of a placement move with its frame's time


def reinstated(stored: Calibration, old: Calibration, taken: Mask, founded: Mask) -> Calibration:
    """Return it with the founded ones of the placements that were taken out of `old`.

    A place that has been learned since comes first. If it is the same one, it gains the old boots' clocks.
    """
    rows = _overlapping(old.placements, stored.placements)
    frames, wanted = old.regions["frame"][old.placements["region"]], taken & founded & (rows == NO_ROW)
    grafted = stored
    for frame in np.unique(frames[wanted]).tolist():
        own, paired = wanted & (frames == frame), np.flatnonzero(~taken & (frames == frame) & (rows >= 0))
        if len(paired):
            found = _beside(grafted, old, own, paired, rows[paired])
        else:
            grafted, placements = _with_frame(grafted, old, own, frame)
            found = placements, 0.0
        grafted = _with_placements(grafted, old, own, *found)
    placed_again = taken & founded & (rows != NO_ROW)
    for frame in np.unique(frames[placed_again]).tolist():
        paired = np.flatnonzero((frames == frame) & (rows != NO_ROW))
        grafted = _with_old_boots(grafted, old, placed_again, paired, rows[paired])
    return stored if grafted is stored else _oldest_first(grafted)


def _overlapping(old: Table, new: Table) -> Ints:
    """Return, for each old placement, the first new one of its array in the same time, or NO_ROW."""
    rows = np.full(len(old), NO_ROW)
    for row, each in enumerate(old):
        own = np.flatnonzero(new["array"] == each["array"])
        from_s = np.maximum(new["from_s"][own], each["from_s"])
        own = own[from_s + _SHIFT_S < np.minimum(new["until_s"][own], each["until_s"])]
        rows[row] = own[0] if len(own) else NO_ROW
    return rows


def _beside(
    stored: Calibration, old: Calibration, own: Mask, paired: Ints, rows: Ints
) -> tuple[Table, float]:
    """Return placements in the frame that their neighbours are in now, and how much later its time is."""
    paired, rows = _in_one_frame(stored, paired, rows)
    then, now, placements = old.placements[paired], stored.placements[rows], old.placements[own]
    nearest = now[KDTree(then["position_m"]).query(placements["position_m"])[1]]
    old_frame, new_frame = _frame_of(old, then), _frame_of(stored, now)
    if old_frame.name != new_frame.name:
        placements = _motion(then, now, new_frame.tie_scale / old_frame.tie_scale).placements(placements)
        placements["shared_covariance_m2"] += nearest["shared_covariance_m2"]
    placements["region"] = nearest["region"]
    return placements, _later_s(stored, old, paired)


def _with_old_boots(
    stored: Calibration, old: Calibration, own: Mask, paired: Ints, rows: Ints
) -> Calibration:
    """Add the clocks of boots that are no longer known, for the arrays that stand as they did."""
    paired, rows = _in_one_frame(stored, paired, rows)
    then, now = old.placements[paired], stored.placements[rows]
    carried = _motion(
        then, now, _frame_of(stored, now).tie_scale / _frame_of(old, then).tie_scale
    ).placements(then)
    same = np.linalg.norm(carried["position_m"] - now["position_m"], axis=1) < _SAME_SPOT_M
    same &= np.abs(carried["frame_from_array"] - now["frame_from_array"]).max(axis=(1, 2)) < _SAME_TURN_RAD
    successors = np.full(len(old.placements), NO_ROW)
    successors[paired] = np.where(same & own[paired] & (same.sum() >= LEAST_SHARED), rows, NO_ROW)
    clocks, known = old.clocks.copy(), set(stored.clocks[["array", "boot"]].tolist())
    clocks["placement"] = successors[clocks["placement"]]
    clocks["offset_s"] -= _later_s(stored, old, paired)
    unknown = np.array([each not in known for each in clocks[["array", "boot"]].tolist()], bool)
    return replace(stored, clocks=joined(stored.clocks, clocks[unknown & (clocks["placement"] != NO_ROW)]))


def _in_one_frame(stored: Calibration, paired: Ints, rows: Ints) -> tuple[Ints, Ints]:
    """Keep the pairs of old and present placements in the frame that has most of them now."""
    frames = stored.regions["frame"][stored.placements["region"][rows]]
    same = frames == np.bincount(frames).argmax()
    return paired[same], rows[same]


def _frame_of(calibration: Calibration, placements: Table) -> Frame:
    return calibration.frames[int(calibration.regions["frame"][placements["region"][0]])]


def _later_s(stored: Calibration, old: Calibration, placements: Ints) -> float:
    """Return how much later today's clocks date what the arrays showed in some old placements."""
    clocks = old.clocks[np.isin(old.clocks["placement"], placements)]
    probes = recast(clocks, REPORT)
    probes["id"], probes["array_time_s"] = np.iinfo(np.int64).max, clocks["reference_array_time_s"]
    probes["received_s"] = site_time_s(clocks, probes["array_time_s"])
    later_s = ClockIndex(stored.clocks).read(probes)[1] - probes["received_s"]
    return float(np.nanmedian(later_s)) if np.isfinite(later_s).any() else 0.0


def _motion(then: Table, now: Table, scale: float) -> Motion:
    """Return the change of axes that takes some placements to the same ones of a later epoch."""
    turn = orthogonal_procrustes(_arms_m(then), _arms_m(now))[0].T
    return Motion(
        scale, turn, now["position_m"].mean(axis=0) - scale * turn @ then["position_m"].mean(axis=0)
    )


def _arms_m(placements: Table) -> Floats:
    positions_m, axes = placements["position_m"], placements["frame_from_array"].mT.reshape(-1, 3)
    return np.vstack([positions_m - positions_m.mean(axis=0), _AXIS_M * axes])


def _with_frame(stored: Calibration, old: Calibration, own: Mask, frame: int) -> tuple[Calibration, Table]:
    """Return the calibration with an old frame and new regions of it, and the placements in those."""
    name, frames, placements = old.frames[frame].name, stored.frames, old.placements[own]
    if name not in [each.name for each in frames]:
        frames = (*frames, old.frames[frame])
    used, rows = np.unique(placements["region"], return_inverse=True)
    regions, placements["region"] = old.regions[used], len(stored.regions) + rows
    regions["frame"] = [each.name for each in frames].index(name)
    taken = np.isin(regions["number"], stored.regions["number"])
    regions["number"][taken] = last_numbers(stored)[REGION_LETTER] + 1 + np.arange(taken.sum())
    strayed_m = {key: value for key, value in old.strayed_m.items() if key == name} | stored.strayed_m
    regions = joined(stored.regions, regions)
    return replace(stored, frames=frames, regions=regions, strayed_m=strayed_m), placements


def _with_placements(
    stored: Calibration, old: Calibration, own: Mask, placements: Table, later_s: float
) -> Calibration:
    """Append placements and their clocks. An array that stood in one is as it was then."""
    timed = own[old.clocks["placement"]]
    clocks = old.clocks[timed]
    clocks["placement"] = len(stored.placements) + renumbering(own)[clocks["placement"]]
    clocks["offset_s"] -= later_s
    back = np.flatnonzero(np.append(own, False)[old.arrays["placement"]])
    arrays = widened(stored.arrays, max(len(stored.arrays), len(old.arrays)))
    for name, kept, count in (
        ("placement", own, len(stored.placements)),
        ("clock", timed, len(stored.clocks)),
    ):
        arrays[name][len(stored.arrays) :] = NO_ROW
        rows = renumbering(kept)[old.arrays[name][back]]
        arrays[name][back] = np.where(rows == NO_ROW, NO_ROW, count + rows)
    for name in ("state", "reason", "boot", "refusal"):
        arrays[name][back] = old.arrays[name][back]
    gaps = joined(
        stored.gaps[~np.isin(stored.gaps["array"], back)], old.gaps[np.isin(old.gaps["array"], back)]
    )
    placements, clocks = joined(stored.placements, placements), joined(stored.clocks, clocks)
    return replace(stored, arrays=arrays, placements=placements, clocks=clocks, gaps=gaps)


def _oldest_first(stored: Calibration) -> Calibration:
    """Put each array's placements in order of time, among the rows that it has."""
    placements, arrays, clocks = stored.placements.copy(), stored.arrays.copy(), stored.clocks.copy()
    rows = np.full(len(placements) + 1, NO_ROW)
    by_time = np.lexsort((placements["from_s"], placements["array"]))
    rows[by_time] = np.argsort(placements["array"], kind="stable")
    placements[rows[:-1]] = stored.placements
    arrays["placement"], clocks["placement"] = rows[arrays["placement"]], rows[clocks["placement"]]
    return replace(stored, arrays=arrays, placements=placements, clocks=clocks)
