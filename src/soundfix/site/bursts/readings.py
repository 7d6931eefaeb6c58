"""Reports as a map reads them: where and when each was heard, and from which side."""

import numpy as np

from soundfix.model.arrays import Table
from soundfix.model.calibration import NO_ROW, clock_sigma_s
from soundfix.model.report import REPORT
from soundfix.model.tables import extended, recast
from soundfix.site.epochs.epoch import Epoch

_SURE_HEADING_RAD = 0.2  # A bearing counts if its array's heading has less than this sigma.

READING = extended(
    REPORT,
    ("time_s", "f8"),
    ("clock_sigma_s", "f8"),
    ("position_m", "f8", 3),
    ("position_sigma_m", "f8"),
    ("speed_mps", "f8"),
    ("bearing_rad", "f8"),  # anticlockwise from the frame's x axis; NaN if it does not count
    ("region", "i8"),
    ("frame", "i8"),
)


def read_by_map(reports: Table, epoch: Epoch) -> Table:
    """Return a `READING` row for each of some `REPORT` rows that has a clock."""
    calibration, (rows, time_s) = epoch.calibration, epoch.clock_index.read(reports)
    read, clocks = recast(reports[rows != NO_ROW], READING), calibration.clocks[rows[rows != NO_ROW]]
    placements = calibration.placements[clocks["placement"]]
    read["time_s"], read["clock_sigma_s"] = (
        time_s[rows != NO_ROW],
        clock_sigma_s(clocks, read["array_time_s"]),
    )
    for name in ("position_m", "position_sigma_m", "region"):
        read[name] = placements[name]
    for name in ("speed_mps", "frame"):
        read[name] = calibration.regions[name][read["region"]]
    x, y, _ = np.matvec(placements["frame_from_array"], read["doa"]).T
    is_aimed = (placements["heading_sigma_rad"] < _SURE_HEADING_RAD) & (read["reliability"] > 0)
    read["bearing_rad"] = np.where(is_aimed, np.arctan2(y, x), np.nan)
    return read
