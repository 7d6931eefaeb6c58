"""Judges a located sound by the arrays that reported at that moment, and that it does not account for.

A wrong map still fits a few of a sound's reports to some place. The arrays in between then heard it too, but
at the wrong time or from the wrong side.
"""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.location import Location
from soundfix.site.bursts.readings import read_by_map
from soundfix.site.epochs.epoch import Epoch

TAIL_S = 0.7
"""A detector may fire again for this long after a sound."""
FAINTER_DB = 3.0
"""Retriggers and echoes are mostly fainter than their shot by more than this."""
# A report is of a line's sound if it is within this time, this share of its way, and so many clock sigmas.
_FIT_S, _FIT_SHARE, _FIT_SIGMAS = 0.08, 0.03, 2.5
_FIT_COSINE = 0.9  # Its bearing must agree too, if that counts.
_APART_S = 0.7  # Arrays on the far side of a map's edge hear its sounds up to this much later than the rest.
_LOCATING_S = 3.5  # A younger report may be of a shot that is still to be published.
_EARSHOT_QUANTILE = 0.9  # of the ranges of a line's own arrays
_BEYOND_SHARE = 2 / 3  # of a burst's arrays; fewer stand so far out when they have heard a line's own sound


class Dissent(NamedTuple):
    """Groups of arrays."""

    agreeing: Ints
    within: Ints
    """They do not agree, though they stand within the earshot of a line."""
    beyond: Ints
    """They do not agree, and stand further off, so they may have heard another sound."""
    repeating: Ints
    """They agree, and have also heard a shot from the same side that no line accounts for."""


def with_redated(lines: list[tuple[Location, Table]], epoch: Epoch) -> list[tuple[Location, Table]]:
    """Return some lines with their `REPORT` rows, and again at its new time each that the clocks have moved.

    A slight change of the clocks revises no line. Its spare reports would then pass for a further shot's.
    """
    redated = []
    for line, own in lines:
        late_s, slack_s, _ = arrivals(line, own, epoch)
        if line.time is not None and 2 * np.count_nonzero(np.abs(late_s) > slack_s) > len(own):
            redated.append((replace(line, time=line.time + float(np.nanmedian(late_s))), own))
    return lines + redated


def dissent(lines: list[tuple[Location, Table]], free: Table, epoch: Epoch, now_s: float) -> Dissent:
    """Compare some `REPORT` rows that no event holds with the located bangs of their moment, and theirs."""
    free = free[epoch.clock_index.read(free)[0] != NO_ROW]
    fits, is_within, is_tail, is_alike = np.zeros((4, len(free)), np.bool_)
    for line, own in lines:
        own_m, free_m = (
            np.linalg.norm(read_by_map(each, epoch)["position_m"][:, :2] - [line.x, line.y], axis=1)
            for each in (own, free)
        )
        late_s, slack_s, is_astray = arrivals(line, free, epoch)
        is_timely = np.abs(late_s) < slack_s
        is_tail |= is_timely | (late_s > 0) & (late_s < TAIL_S)
        is_alike |= point_alike(free, own)
        # An array on another map cannot gainsay the line.
        fits |= is_timely & ~is_astray | np.isnan(late_s)
        is_within |= free_m <= np.quantile(np.append(own_m, 0.0), _EARSHOT_QUANTILE)
    agreeing = np.unique(np.concatenate([free["array"][fits], *(own["array"] for _, own in lines)]))
    within, beyond = (np.setdiff1d(free["array"][chosen], agreeing) for chosen in (is_within, ~is_within))
    repeating = np.unique(free["array"][is_alike & ~is_tail & (free["received_s"] < now_s - _LOCATING_S)])
    return Dissent(agreeing, within, beyond, repeating)


def is_another_sound(
    lines: list[tuple[Location, Table]], late: Table, heard_s: float, epoch: Epoch, now_s: float
) -> bool:
    """Return whether a backlog's `REPORT` rows, whose median was heard at a time, are of none of some lines.

    Their receipts say nothing. They must have been heard at another moment, or out of the lines' earshot.
    Those that keep step with a line's spot may be its own, by clocks that are out.
    """
    is_apart = True
    for line, own in lines:
        late_s, slack_s, is_astray = arrivals(line, late, epoch)
        if np.any(2 * ((np.abs(late_s[:, None] - late_s) < slack_s) & ~is_astray).sum(axis=1) > len(late)):
            return False
        own_s = np.fmin(own["received_s"], epoch.clock_index.read(own)[1])
        is_apart &= abs(heard_s - float(np.median(own_s))) > 2 * _APART_S
    beyond = dissent(lines, late, epoch, now_s).beyond
    return is_apart or len(beyond) > _BEYOND_SHARE * len(np.unique(late["array"]))


def arrivals(line: Location, reports: Table, epoch: Epoch) -> tuple[Floats, Floats, Mask]:
    """Return how late some `REPORT` rows are for a line's sound, the slack in that, and which point away.

    A report that the line's map does not read is NaN late.
    """
    (late_s, slack_s), is_astray = np.full((2, len(reports)), np.nan), np.zeros(len(reports), np.bool_)
    if line.x is None:
        return late_s, slack_s, is_astray
    read, rows = read_by_map(reports, epoch), epoch.clock_index.read(reports)[0] != NO_ROW
    is_on_map = np.array([frame.name == line.frame for frame in epoch.region_frames], np.bool_)[
        read["region"]
    ]
    path_m = np.array([line.x, line.y, line.z]) - read["position_m"]
    way_s = np.linalg.norm(path_m, axis=1) / read["speed_mps"]
    late_s[rows] = np.where(is_on_map, read["time_s"] - way_s - line.time, np.nan)
    slack_s[rows] = _FIT_S + _FIT_SIGMAS * read["clock_sigma_s"] + _FIT_SHARE * way_s
    is_astray[rows] = np.cos(np.arctan2(path_m[:, 1], path_m[:, 0]) - read["bearing_rad"]) < _FIT_COSINE
    return late_s, slack_s, is_astray


def may_hear(line: Location, reports: Table, epoch: Epoch) -> Mask:
    """Return which `REPORT` rows a located engine may have made. Only a heading can rule one out."""
    return np.asarray(~arrivals(line, reports, epoch)[2] & (line.x is not None))


def heard_apart(own: Table, others: Table) -> bool:
    """Return whether some reports came too far from a sound's own to be of it. It needs no map."""
    times_s = own["received_s"], others["received_s"]
    # The median of so many times has about this sigma.
    sigmas_s = [np.ptp(np.quantile(each, [0.25, 0.75])) / np.sqrt(len(each)) for each in times_s]
    return bool(np.ptp([np.median(each) for each in times_s]) > _APART_S + np.hypot(*sigmas_s))


def point_alike(reports: Table, others: Table) -> Mask:
    """Return the reports whose arrays made one of the others from the same side. It needs no map."""
    is_alike = (reports["array"][:, None] == others["array"]) & (
        reports["doa"] @ others["doa"].T > _FIT_COSINE
    )
    return np.asarray(is_alike.any(axis=1))


def point_same_way(reports: Table, others: Table) -> Mask:
    """Return which pairs of one array's reports may be from one side. Elevations are too noisy to count."""
    turns_rad = np.angle((reports["doa"][:, :2] @ [1, 1j]) * (others["doa"][:, :2] @ [1, -1j]))
    is_blind = (reports["reliability"] == 0) | (others["reliability"] == 0)
    return np.asarray(is_blind | (np.cos(turns_rad) > _FIT_COSINE))
