"""Fits a run's event again, to some of the reports that it listed.

That the run was there is known already. One slot's reports alone would seldom be enough to find it anew.
"""

import math

import numpy as np

from soundfix.locate.associate.intake import read
from soundfix.locate.beams import place_for
from soundfix.locate.fit.fuse import remove_member
from soundfix.locate.fit.measure import compare
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.kernels.reference import by_reference
from soundfix.locate.locator import count_arrays
from soundfix.locate.options import LocatorOptions
from soundfix.locate.proposal import Fix, Proposal, Sort
from soundfix.locate.state.memory import MAX_MEMBERS, Memory, at
from soundfix.locate.state.room import empty_memory, with_room
from soundfix.locate.state.scene import Scene, lay_out
from soundfix.locate.sustained.fit import begin, fit_as, move_to
from soundfix.locate.sustained.labels import begin_labels, learn_labels
from soundfix.locate.sustained.lines import STILL_SLOT_S, fit_line
from soundfix.locate.sustained.workspace import MOVING, Workspace
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW, Calibration, ClockIndex, has_heading
from soundfix.model.jit import compiled_whole
from soundfix.model.location import MayBe

_SPAN_S = 2 * STILL_SLOT_S  # the reports of one line were heard within this, their ways included
_GUESS_SIGMA_M = 100.0
# A ray that passes this many sigmas wide of a source this large is not of it.
_ASTRAY_SIGMAS, _WIDEST_M = 4.0, 25.0


def fit_again(reports: Table, calibration: Calibration, sort: Sort) -> Proposal | None:
    """Return the event that these `REPORT` rows make, if enough of them still agree."""
    rows, times_s = ClockIndex(calibration.clocks).read(reports)
    placements = calibration.placements[calibration.clocks["placement"][rows[rows != NO_ROW]]]
    aimed = has_heading(placements) & (reports["reliability"] > 0)[rows != NO_ROW]
    chosen, frames = np.flatnonzero(rows != NO_ROW)[aimed], calibration.regions["frame"][placements["region"]]
    if not len(chosen):
        return None
    later_s, frames = times_s[chosen] - times_s[chosen, None], frames[aimed]
    together = (later_s >= 0) & (later_s <= _SPAN_S) & (frames == frames[:, None])
    chosen = chosen[together[together.sum(axis=1).argmax()]][:MAX_MEMBERS]

    scene, workspace = lay_out(calibration, range(len(calibration.frames)), LocatorOptions()), Workspace()
    memory = with_room(empty_memory(streaming=False), count_arrays(calibration), 2 * MAX_MEMBERS)
    line, reports = workspace.drafts[0], reports.take(chosen)
    covariance = _fit(scene, memory, workspace.work, workspace.drafts, reports, rows[chosen], times_s[chosen])
    if math.isnan(covariance[0]):
        return None
    report_ids = sorted(reports["id"][line["members"][: line["count"]] - 1].tolist())
    (x_m, y_m, z_m, time_s), kind, region = line["source"].tolist(), int(line["kind"]), int(line["region"])
    fix = Fix(x_m, y_m, z_m, covariance)
    return Proposal(0, 0.0, report_ids, kind, time_s, region, fix, sort=sort, may_be=MayBe.ENGINE)


@compiled_whole
def _fit(
    scene: Scene, memory: Memory, work: Record, drafts: Table, reports: Table, rows: Ints, times_s: Floats
) -> tuple[float, float, float]:
    return _fit_members(by_reference(scene), by_reference(memory), work, drafts[0], reports, rows, times_s)


@kernel
def _fit_members(
    scene: Scene, memory: Memory, work: Record, line: Record, reports: Table, rows: Ints, times_s: Floats
) -> tuple[float, float, float]:
    for k in range(len(reports)):
        heard = at(memory.heard, k + 1)
        heard["serial"] = line["members"][k] = k + 1
        line["gains"][k], line["count"] = 1.0, k + 1
        read(scene, heard, reports[k], rows[k], times_s[k])
        line["state_s"] += times_s[k] / len(reports)
    first = at(memory.heard, 1)
    line["frame"], line["family"], line["loudness"] = first["frame"], first["family"], 1.0
    begin_labels(scene.laws, line, first)
    learn_labels(scene.laws, memory, line, 1.0, 0.0)
    x_m, y_m = _cross_rays(memory, line)
    begin(scene, memory, line, x_m, y_m, _GUESS_SIGMA_M)
    fit_as(scene, memory, work, line, MOVING)
    first_s, last_s = _keep_agreeing(scene, memory, line)
    if not line["count"]:
        return math.nan, math.nan, math.nan
    move_to(line, (first_s + last_s) / 2)
    # How long the run had stayed put is not known here, so the ellipse allows for motion.
    return fit_line(scene, memory, work, line, (first_s, last_s), False)


@kernel
def _cross_rays(memory: Memory, line: Record) -> tuple[float, float]:
    """Return the point that the members' rays pass nearest to."""
    first = at(memory.heard, line["members"][0])
    xx, xy, yy, x, y = 1e-6, 0.0, 1e-6, 0.0, 0.0
    for k in range(line["count"]):
        heard = at(memory.heard, line["members"][k])
        east, north = heard["north"], -heard["east"]
        aside_m = east * (heard["x_m"] - first["x_m"]) + north * (heard["y_m"] - first["y_m"])
        xx, xy, yy = xx + east * east, xy + east * north, yy + north * north
        x, y = x + east * aside_m, y + north * aside_m
    determinant = xx * yy - xy * xy
    return first["x_m"] + (yy * x - xy * y) / determinant, first["y_m"] + (xx * y - xy * x) / determinant


@kernel
def _keep_agreeing(scene: Scene, memory: Memory, line: Record) -> tuple[float, float]:
    """Shed the members that point astray. Return when the first and last sounds of the rest were made."""
    first_s, last_s = math.inf, -math.inf
    for k in range(line["count"] - 1, -1, -1):
        heard = at(memory.heard, line["members"][k])
        place_for(line, heard)
        seen = compare(scene.laws, line, heard)
        variance = seen.azimuth.variance + (_WIDEST_M / seen.range_m) ** 2
        if seen.azimuth.residual**2 < _ASTRAY_SIGMAS**2 * variance:
            first_s, last_s = min(first_s, line["source"][3]), max(last_s, line["source"][3])
        else:
            remove_member(line, k)
    return first_s, last_s
