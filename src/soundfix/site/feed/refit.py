"""Locates one sound again, from the reports that a contest has left it. The feed waits meanwhile."""

from dataclasses import replace

import msgspec
import numpy as np

from soundfix.feed.history import History
from soundfix.locate.batch import BATCH_OPTIONS, associate
from soundfix.locate.options import LocatorOptions
from soundfix.locate.proposal import Proposal, Sort
from soundfix.locate.sustained.again import fit_again
from soundfix.model.arrays import Table
from soundfix.model.calibration import ARRAY, NO_ROW, ClockIndex
from soundfix.model.report import GUNSHOT_KIND
from soundfix.site.backfill.past_calibration import postdated, suited_to
from soundfix.site.epochs.epoch import Epoch

# The sound was published already, and may be on a hill.
_OPTIONS = replace(BATCH_OPTIONS, hill_reach=LocatorOptions().hill_reach)


def refit(report_ids: list[int], history: History, epoch: Epoch, sort: Sort = Sort.BANG) -> Proposal | None:
    """Return the largest sound of this sort among these reports, whose ids rise, by the clocks of their time.

    It is found on a site of their arrays alone, so that the cost does not grow with the whole site.
    """
    reports = read_reports(report_ids, history)
    calibration = suited_to(reports, history, epoch.calibration, epoch.clock_index)
    index = epoch.clock_index if calibration is epoch.calibration else ClockIndex(calibration.clocks)
    rows, time_s = index.read(reports)
    rows[postdated(reports, calibration.clocks, rows, time_s, history)] = NO_ROW
    reports, clocks = reports[rows != NO_ROW], calibration.clocks[np.unique(rows[rows != NO_ROW])]
    arrays, reports["array"] = np.unique(reports["array"], return_inverse=True)
    used, clocks["placement"] = np.unique(clocks["placement"], return_inverse=True)
    placements = calibration.placements[used]
    for table in (clocks, placements):
        table["array"] = arrays.searchsorted(table["array"])
    narrow = replace(calibration, arrays=np.zeros(0, ARRAY), placements=placements, clocks=clocks)
    if sort != Sort.BANG:
        return fit_again(reports, narrow, sort)
    sounds = associate(reports, narrow, options=_OPTIONS).proposals()
    # A run of shots is only what a volley has left over, and would keep those shots from their own events.
    sounds = [each for each in sounds if each.sort == Sort.BANG or each.kind != GUNSHOT_KIND]
    return max(sounds, key=lambda sound: len(sound.report_ids), default=None)


def in_place_of(proposal: Proposal, found: tuple[Proposal, Epoch]) -> tuple[Proposal, Epoch]:
    """Return what a refit has found as a step of a proposal's track, and with its kin."""
    return msgspec.structs.replace(found[0], track=proposal.track, kin_ids=proposal.kin_ids), found[1]


def read_reports(report_ids: list[int], history: History) -> Table:
    """Return the reports with these ids, which rise."""
    return history.reports_with_ids(np.array(report_ids))
