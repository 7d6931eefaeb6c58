"""Recognises retriggers: the further reports that some detectors make of a sound that they have reported.

Used as reports, the retriggers of several arrays would make a second event just after the first. A report is
one if it points the same way as an earlier report, and follows it either sooner than any gun can fire or at
the gap that its array is known to retrigger at.

That gap is learned from chains. A chain is a report and those that follow it from the same direction at one
steady gap. A volley is a chain too, so a chain is evidence only if it does not look like gunfire.
"""

import math

import numpy as np

from soundfix.locate.kernel import Record, kernel
from soundfix.model.report import GUNSHOT_KIND

LONGEST_GAP_S = 1.25
"""A little over the longest usual hold-off of a detector. A saw's revs are farther apart."""
MOST_RETRIGGERS = 3
"""Of one report. A longer chain is automatic fire, hammering or a steady sound."""
FASTEST_FIRE_S = 0.05
"""The fastest automatic weapons fire 1,200 rounds a minute."""
# Two directions are alike within 26°, which allows for the blur of a sound's tail.
_ALIKE_COSINE = 0.9
# Two gaps are alike within this ratio.
_ALIKE_RATIO = 1.25
# A window reaches this factor beyond the gaps that it was learned from.
_MARGIN = 1.08
# A sound's tail is at least this much fainter than its onset. The shots of a volley are equally loud.
_TAIL_DB = 6.0
# The number of an array's last chains that are remembered.
_CHAINS = 32
# With this many chains an array has shown whether it retriggers.
_ENOUGH_CHAINS = 16
# An array retriggers if this share of its chains have one gap, and they are at least this many.
_USUAL_SHARE = 0.4
_LEAST_ALIKE = 4
# Some retrigger only on loud sounds, as soon as their hold-off ends. That shows as this many chains at the
# array's shortest gap, and this many times as many as have up to twice that gap.
_LEAST_AT_HOLD_OFF = 6
_HOLD_OFF_PEAK = 4

# What one array's reports have shown, given in order of time.
CHAINS = np.dtype(
    [
        ("window_s", "f4", 2),  # the least and the greatest gap at which it retriggers, or zeros
        ("count", "i4"),  # of the chains that have ended, but for those from the direction of the one before
        ("length", "i4"),  # of the open chain, in reports
        ("last_s", "f8"),  # the time, direction, level and kind of its last report
        ("last_doa", "f4", 3),
        ("last_level_db", "f4"),
        ("last_kind", "i4"),
        ("gap_s", "f4"),  # the open chain's first
        ("telling", "?"),  # whether that gap is unlike gunfire's
        ("fresh", "?"),  # whether the open chain is from another direction than the one before
        ("gaps_s", "f4", _CHAINS),  # a ring of those chains' telling gaps, with zero for any other chain
    ],
    align=True,
)


@kernel
def point_alike(report: Record, other: Record) -> bool:
    """Return whether two reports of one array may be from one direction."""
    return not _cosine(report, other["doa"]) < _ALIKE_COSINE


@kernel
def has_shown(chains: Record) -> bool:
    """Return whether an array's chains say more than any earlier word on its window."""
    return bool(chains["window_s"][1] > 0 or chains["count"] >= _ENOUGH_CHAINS)


@kernel
def follow_chain(chains: Record, report: Record, dead_s: float) -> None:
    """Take an array's next report, and renew its window if that ends a chain."""
    time_s = report["array_time_s"]
    gap_s, cosine = time_s - chains["last_s"], _cosine(report, chains["last_doa"])
    steady = chains["length"] == 1 or _are_alike(gap_s, chains["gap_s"])
    if chains["length"] and 0 < gap_s < LONGEST_GAP_S and steady and not cosine < _ALIKE_COSINE:
        if chains["length"] == 1:
            gunfire = gap_s >= FASTEST_FIRE_S and GUNSHOT_KIND in (report["kind"], chains["last_kind"])
            chains["telling"] = not gunfire or report["level_db"] < chains["last_level_db"] - _TAIL_DB
            chains["gap_s"] = gap_s
        chains["length"] += 1
    else:
        if chains["fresh"]:
            _end_chain(chains, dead_s)
        # One source that repeats itself would otherwise fill the ring.
        chains["length"], chains["fresh"] = 1, not cosine >= _ALIKE_COSINE
    chains["last_s"], chains["last_level_db"], chains["last_kind"] = (
        time_s,
        report["level_db"],
        report["kind"],
    )
    for axis in range(3):
        chains["last_doa"][axis] = report["doa"][axis] * (report["reliability"] > 0)


@kernel
def _end_chain(chains: Record, dead_s: float) -> None:
    telling, window_s = 1 < chains["length"] <= 1 + MOST_RETRIGGERS and chains["telling"], chains["window_s"]
    chains["gaps_s"][chains["count"] % _CHAINS] = chains["gap_s"] if telling else 0.0
    chains["count"] += 1
    if telling and _try_window(chains, chains["gap_s"], dead_s):
        return
    if window_s[1] and not _try_window(chains, math.sqrt(window_s[0] * window_s[1]), dead_s):
        window_s[0] = window_s[1] = 0.0


@kernel
def _try_window(chains: Record, gap_s: float, dead_s: float) -> bool:
    """Set the window about a gap if the array's chains show that it retriggers there, and say so."""
    alike, longer, least_s, greatest_s = 0, 0, math.inf, 0.0
    for each_s in chains["gaps_s"]:
        if _are_alike(each_s, gap_s):
            alike, least_s, greatest_s = alike + 1, min(least_s, each_s), max(greatest_s, each_s)
        else:
            longer += gap_s < each_s < 2 * _ALIKE_RATIO * gap_s
    usual = alike >= max(_LEAST_ALIKE, _USUAL_SHARE * min(chains["count"], _CHAINS))
    at_hold_off = least_s < _ALIKE_RATIO * dead_s and alike >= max(
        _LEAST_AT_HOLD_OFF, _HOLD_OFF_PEAK * longer
    )
    if usual or at_hold_off:
        chains["window_s"][0], chains["window_s"][1] = least_s / _MARGIN, greatest_s * _MARGIN
    return bool(usual or at_hold_off)


@kernel
def _are_alike(gap_s: float, other_s: float) -> bool:
    return bool(gap_s < _ALIKE_RATIO * other_s and other_s < _ALIKE_RATIO * gap_s)


@kernel
def _cosine(report: Record, doa: Record) -> float:
    """Return the cosine between a report's direction and another, or NaN if either is absent."""
    own = report["doa"]
    if not report["reliability"] > 0 or not (doa[0] or doa[1] or doa[2]):
        return math.nan
    return float(own[0] * doa[0] + own[1] * doa[1] + own[2] * doa[2])
