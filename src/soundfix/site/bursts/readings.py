"""Reports as a map reads them: where and when each was heard, and from which side."""

import numpy as np

from soundfix.locate.any_source import HEARING
from soundfix.model.arrays import Table
from soundfix.model.calibration import NO_ROW, clock_sigma_s
from soundfix.model.tables import extended, recast
from soundfix.site.epochs.epoch import Epoch

SURE_HEADING_RAD = 0.2  # A bearing counts if its array's heading has less than this sigma.

READING = extended(HEARING, ("region", "i8"), ("frame", "i8"))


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
    is_aimed = (placements["heading_sigma_rad"] < SURE_HEADING_RAD) & (read["reliability"] > 0)
    read["bearing_rad"] = np.where(is_aimed, np.arctan2(y, x), np.nan)
    return read
