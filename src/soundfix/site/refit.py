"""Locates one sound again, from the reports that a contest has left it. The feed waits meanwhile."""

from dataclasses import replace

import numpy as np

from soundfix.locate.batch import associate
from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Table
from soundfix.model.calibration import ARRAY, NO_ROW
from soundfix.site.epoch import Epoch
from soundfix.site.history import History

_RUN_GAP_REPORTS = 4096  # a sound's reports further apart than this, as after a backlog, are read apart


def refit(report_ids: list[int], history: History, epoch: Epoch) -> Proposal | None:
    """Return the largest sound among these reports, whose ids rise.

    It is found on a site of their arrays alone, so that the cost does not grow with the whole site.
    """
    reports = read_reports(report_ids, history)
    rows, _ = epoch.clock_index.read(reports)
    reports, clocks = reports[rows != NO_ROW], epoch.calibration.clocks[np.unique(rows[rows != NO_ROW])]
    arrays, reports["array"] = np.unique(reports["array"], return_inverse=True)
    used, clocks["placement"] = np.unique(clocks["placement"], return_inverse=True)
    placements = epoch.calibration.placements[used]
    for table in (clocks, placements):
        table["array"] = arrays.searchsorted(table["array"])
    narrow = replace(epoch.calibration, arrays=np.zeros(0, ARRAY), placements=placements, clocks=clocks)
    found = associate(reports, narrow)
    # An array reports a bang once. Among a run's reports, three whose times agree by chance must not be one.
    sounds = found.runs if len(arrays) < len(reports) else found.proposals()
    return max(sounds, key=lambda sound: len(sound.report_ids), default=None)


def read_reports(report_ids: list[int], history: History) -> Table:
    """Return the reports with these ids, which rise."""
    ids = np.array(report_ids)
    runs = np.split(ids, np.flatnonzero(np.diff(ids) > _RUN_GAP_REPORTS) + 1)
    parts = [history.reports_by_id(int(run[0]), int(run[-1]) + 1)[run - run[0]] for run in runs]
    return np.concatenate(parts, dtype=parts[0].dtype)
