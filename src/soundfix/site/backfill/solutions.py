"""Turns the calibrator's own solutions of rare sounds into proposals.

It fits each sound together with the map, and so knows how the arrays' errors are correlated, which a locator
does not. Only a part's holder writes lines, so the solutions come in epochs and the arbiter decides on them.
"""

import numpy as np

from soundfix.locate.proposal import Fix, Proposal
from soundfix.model.arrays import Table
from soundfix.model.calibration import Calibration


def new_solutions(earlier: Calibration, calibration: Calibration) -> list[Proposal]:
    """Return those that an epoch adds or changes. One with reports that this part cannot read is left out."""
    rows, proposals = calibration.solutions, []
    known = _keys(earlier.solutions)
    for own in np.split(rows, np.flatnonzero(np.diff(rows["time_s"])) + 1) if len(rows) else ():
        first, placement = own[0], calibration.arrays["placement"][own["array"]].max()
        is_whole = len(own) == first["num_reports"] and placement >= 0
        if is_whole and not _keys(own) <= known:
            (x_m, y_m, z_m), (xx, xy, yy) = first["position_m"].tolist(), first["covariance_m2"].tolist()
            ids, time_s = sorted(own["report_id"].tolist()), float(first["time_s"])
            region, fix = int(calibration.placements["region"][placement]), Fix(x_m, y_m, z_m, (xx, xy, yy))
            proposals.append(Proposal(0, time_s, ids, int(first["kind"]), time_s, region, fix, is_joint=True))
    return proposals


def _keys(solutions: Table) -> set[tuple[int, float]]:
    return set(zip(solutions["report_id"].tolist(), solutions["position_m"][:, 0].tolist(), strict=True))
