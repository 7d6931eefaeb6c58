"""The two repairs to a frame's shape: parting it in two, and closing a crack that does not part it."""

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from soundfix.calibrate.checking.faults import Findings
from soundfix.calibrate.growing.frontier import from_correction_m2
from soundfix.calibrate.growing.survey import NEW_FRAME_PASSES, Area
from soundfix.calibrate.joining.merge import loosen
from soundfix.calibrate.state.chart import Chart, Sheet
from soundfix.calibrate.state.evidence import Evidence
from soundfix.calibrate.state.motion import Warp
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import find_rows

_DOUBLE_WEIGHT = 1e4  # against one shared sound: the crack is to close, and the map round it is to give
_STILL_WEIGHT = 1e-6  # keeps an array that shares no sound where it is
_CLOSED_SIGMA_M = 10.0  # how badly the banks may still fit


def part(rows: Ints, chart: Chart, evidence: Evidence, now_s: float) -> None:
    """Make some placements of one frame a frame of their own, which a survey has yet to bear out."""
    region = np.bincount(chart.placements["region"][rows]).argmax()
    old = int(chart.regions["frame"][region])
    sheet = Sheet(
        chart.sheets[old].scale_sigma, founded_s=now_s, passes_due=1, lateness=chart.sheets[old].lateness
    )
    chart.placements["region"][rows] = chart.add_frame(sheet, chart.regions[[region]])
    for name in ("shown", "withheld", "inherited"):
        chart.placements[name][rows] = False
    chart.placements["unsurveyed"][rows], chart.placements["tie_sigma_m"][rows] = True, 0.0
    evidence.part(chart.placements["id"][rows], len(chart.sheets) - 1)
    # Nothing says which side located a landmark, so the old frame hears that ground again.
    area, left = Area.around(chart.placements[rows], chart.half_range_m), chart.members(old)
    evidence.forget_landmarks(old, area.holds)
    chart.placements["unsurveyed"][left] |= (beside := area.holds(chart.placements[left]))
    chart.sheets[old].passes_due = max(chart.sheets[old].passes_due, int(beside.any()))


def close_crack(frame: int, found: Findings, banks: Mask, chart: Chart, evidence: Evidence) -> None:
    """Bend a frame so that the copies of its doubles meet, and have its next passes match sounds across.

    A crack that ends inside a frame is the error gathered round a loop of arrays, so no rigid motion closes
    it. Nor does a solve, to which each bank is the other's outlier. The step is spread over the loop here.
    """
    rows = np.flatnonzero(chart.frame_of_placements() == frame)
    first, second = (copies[found.sounds["frame"][copies] == frame] for copies in found.doubles)
    places = np.column_stack([found.sounds["position_m"], found.sounds["time_s"]])
    shares = found.shares[rows]
    shifts = _gentlest_shifts(
        _shared_sounds(chart.placements["id"][rows], evidence),
        (shares[:, first] - shares[:, second]).T,
        places[second] - places[first],
    )
    moved_m, earlier_s = np.pad(shifts[:, :2], ((0, 0), (0, 1))), np.zeros(len(chart.placements) + 1)
    earlier_s[rows] = -shifts[:, 2]
    evidence.warp(frame, Warp(chart.placements["position_m"][rows], moved_m, earlier_s[rows]))
    evidence.reports["site_time_s"] -= earlier_s[
        find_rows(chart.placements["id"], evidence.reports["placement_id"])
    ]
    chart.clocks["offset_s"] += earlier_s[chart.clocks["placement"]]
    chart.placements["position_m"][rows] += moved_m
    chart.placements["bending_covariance_m2"][rows] += from_correction_m2(moved_m[:, :2])
    chart.placements["inherited"][rows], chart.placements["withheld"][banks] = False, True
    loosen(np.flatnonzero(banks), _CLOSED_SIGMA_M, chart)
    chart.sheets[frame].passes_due, chart.sheets[frame].seamed = NEW_FRAME_PASSES, True


def _shared_sounds(placement_ids: Ints, evidence: Evidence) -> sparse.csr_array:
    """Return how many kept sounds each two placements share, less the one that chance may give."""
    row = find_rows(placement_ids, evidence.reports["placement_id"])
    entries = row[row != NO_ROW], evidence.reports["sound"][row != NO_ROW]
    heard = sparse.csr_array((np.ones(len(entries[0])), entries), (len(placement_ids), len(evidence.sounds)))
    shared = heard @ heard.T
    shared.data -= 1
    shared.eliminate_zeros()
    return shared


def _gentlest_shifts(ties: sparse.csr_array, differences: sparse.sparray, wanted: Floats) -> Floats:
    """Return the shifts that have the wanted differences, and strain the ties least. Their median is zero."""
    stiffness = sparse.diags_array(ties.sum(axis=1) + _STILL_WEIGHT) - ties
    normal = stiffness + _DOUBLE_WEIGHT * differences.T @ differences
    shifts = splu(normal.tocsc(), "MMD_AT_PLUS_A", diag_pivot_thresh=0.0).solve(
        _DOUBLE_WEIGHT * differences.T @ wanted
    )
    held = ties.sum(axis=1) > ties.diagonal()
    return np.asarray((shifts - np.median(shifts[held], axis=0)) * held[:, None])
