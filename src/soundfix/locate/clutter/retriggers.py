"""Recognises retriggers: the further reports that some detectors make of a sound that they have reported.

Used as reports, the retriggers of several arrays would make a second event just after the first. A report is
one if it points the same way as an earlier report, and follows it either sooner than any gun can fire or at
the gap that its array is known to retrigger at.

That gap is learned from chains. A chain is a report and those that follow it from the same direction at one
steady gap. A volley is a chain too, but its gap is the same at every array. So a chain that looks like
gunfire is evidence only if most other arrays that heard the shot lack that gap. A wall's echo keeps one gap
while the source keeps one place, so a chain counts only if it is from another direction than the last ones.
"""

import math

import numpy as np

from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.report import GUNSHOT_KIND

LONGEST_GAP_S = 1.25
"""A little over the longest usual hold-off of a detector. A saw's revs are farther apart."""
MOST_RETRIGGERS = 3
"""Of one report. A longer chain is automatic fire, hammering or a steady sound."""
FASTEST_FIRE_S = 0.05
"""The fastest automatic weapons fire 1,200 rounds a minute."""
TAIL_DB = 8.0
"""A sound's tail is at least this much fainter than its onset. The shots of a volley are equally loud."""
# Two directions are alike within 26°, which allows for the blur of a sound's tail.
_ALIKE_COSINE = 0.9
# Two gaps are alike within this ratio.
_ALIKE_RATIO = 1.25
# A window reaches this factor beyond the gaps that it was learned from.
_MARGIN = 1.12
# Other sounds come between a report and its retrigger, so this many chains may be open at once.
_OPEN_CHAINS = 4
# The number of an array's last chains that are remembered.
_ENDED_CHAINS = 64
# With this many chains an array has shown whether it retriggers.
_ENOUGH_CHAINS = 16
# Each of these is a least number of chains with one gap, and their least share of all the array's.
# The first shows an array that retriggers on most sounds. The second shows one that does so only on some,
# such as the loudest. The third is enough at a gap that is known already, from it or from another array.
_USUAL = (10, 0.5)
_OCCASIONAL = (10, 0.0)
_KNOWN = (4, 0.12)
# For the last two, they must also be this many times as many as those with other gaps within this ratio.
_PEAK = 3
_BESIDE_RATIO = 2.0
# Another array shares a gap if its own is within this many sigmas, as it is for seven in eight in a volley.
_SHARED_SIGMAS = 1.5
# With fewer other arrays than this, most of them miss a real second shot too often.
_LEAST_OTHERS = 4
# An array's tally rises for each located shot that it reports again at an unshared gap, and falls for any
# other. Such gaps are evidence from this tally on, which one in fifty reaches where volleys are poorly heard.
_TELLING_TALLY = 4
# The tally stops here, so that it soon follows a detector that has been mended.
_MOST_TALLY = 8
# An array with no directions remembers the bearings of this many located sounds.
_BEARINGS = 2

_CHAIN = np.dtype(
    [
        ("last_s", "f8"),  # the time, direction, level and kind of its last report
        ("doa", "f4", 3),
        ("level_db", "f4"),
        ("kind", "i4"),
        ("gap_s", "f4"),  # its first
        ("length", "i2"),  # in reports, or 0 once it has ended
        ("telling", "?"),  # whether that gap is unlike gunfire's
        ("fresh", "?"),  # whether it is from another direction than the chains before it
        ("unshared", "?"),  # whether its first gap is its array's own, as that array's gaps usually are
    ],
    align=True,
)

# What one array's reports have shown, given in order of time.
CHAINS = np.dtype(
    [
        ("window_s", "f4", 2),  # the least and the greatest gap at which it retriggers, or zeros
        ("proven", "?"),  # whether its own chains show that without help
        ("count", "i4"),  # of the fresh chains that have ended
        ("tally", "i4"),  # see `_TELLING_TALLY`
        ("bearings", "f4", (_BEARINGS, 2)),  # unit vectors, newest first
        ("open", _CHAIN, _OPEN_CHAINS),
        ("gaps_s", "f4", _ENDED_CHAINS),  # a ring of those chains' telling gaps, with zero for any other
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
def gap_slack_s(onset_var: float, other_var: float) -> float:
    """Return how far two arrays' gaps between the same two shots may differ, given their onsets' errors."""
    return _SHARED_SIGMAS * math.sqrt(2 * (onset_var + other_var))


@kernel
def is_unshared(num_sharing: int, num_others: int) -> bool:
    """Return whether too few of a shot's other arrays share a gap for it to be that of a second shot."""
    return num_others >= _LEAST_OTHERS and 2 * num_sharing < num_others


@kernel
def follow_chains(
    chains: Record, report: Record, known_s: Record, bearing_rad: float, unshared: bool
) -> None:
    """Take an array's next report, and renew its window as chains end. `known_s` is a likely window.

    `bearing_rad` is toward the report's located sound, or NaN if it has none. `unshared` says that it is of
    a located shot, and that the array's next report from that direction follows at an unshared gap.
    """
    time_s, joined, oldest, fresh = report["array_time_s"], -1, 0, True
    for place in range(_OPEN_CHAINS):
        chain = chains["open"][place]
        gap_s, cosine = time_s - chain["last_s"], _cosine(report, chain["doa"])
        if not 0 < gap_s < _BESIDE_RATIO * LONGEST_GAP_S:
            _end_chain(chains, chain, known_s)
        steady = chain["length"] == 1 or (chain["length"] > 1 and _are_alike(gap_s, chain["gap_s"]))
        newer = joined < 0 or chain["last_s"] > chains["open"][joined]["last_s"]
        if steady and newer and not cosine < _ALIKE_COSINE:
            joined = place
        # One source that repeats itself would otherwise fill the ring.
        fresh = fresh and not cosine >= _ALIKE_COSINE
        oldest = place if chain["last_s"] < chains["open"][oldest]["last_s"] else oldest
    chain = chains["open"][oldest if joined < 0 else joined]
    if joined < 0:
        _end_chain(chains, chain, known_s)
        chain["fresh"] = fresh if report["reliability"] > 0 else _is_new_bearing(chains, bearing_rad)
        if report["kind"] == GUNSHOT_KIND and not math.isnan(bearing_rad):
            chains["tally"] = min(max(chains["tally"] + (1 if unshared else -1), 0), _MOST_TALLY)
        chain["unshared"] = unshared and chains["tally"] >= _TELLING_TALLY
    elif chain["length"] == 1:
        chain["gap_s"] = time_s - chain["last_s"]
        gunfire = chain["gap_s"] >= FASTEST_FIRE_S and GUNSHOT_KIND in (report["kind"], chain["kind"])
        tail = report["level_db"] < chain["level_db"] - TAIL_DB
        chain["telling"] = not gunfire or tail or chain["unshared"]
    chain["length"] = min(chain["length"] + 1, MOST_RETRIGGERS + 2)
    chain["last_s"], chain["level_db"], chain["kind"] = time_s, report["level_db"], report["kind"]
    for axis in range(3):
        chain["doa"][axis] = report["doa"][axis] * (report["reliability"] > 0)


@kernel
def _is_new_bearing(chains: Record, bearing_rad: float) -> bool:
    """Remember a located sound's bearing, and return whether it is unlike the last ones."""
    if math.isnan(bearing_rad):
        return False
    east, north, new = math.cos(bearing_rad), math.sin(bearing_rad), True
    for place in range(_BEARINGS):
        old_east, old_north = chains["bearings"][place, 0], chains["bearings"][place, 1]
        new = new and old_east * math.cos(bearing_rad) + old_north * math.sin(bearing_rad) < _ALIKE_COSINE
        chains["bearings"][place, 0], chains["bearings"][place, 1] = east, north
        east, north = old_east, old_north
    return new


@kernel
def _end_chain(chains: Record, chain: Record, known_s: Record) -> None:
    length, chain["length"], window_s = chain["length"], 0, chains["window_s"]
    if not (length and chain["fresh"]):
        return
    telling = 1 < length <= 1 + MOST_RETRIGGERS and chain["telling"]
    chains["gaps_s"][chains["count"] % _ENDED_CHAINS] = chain["gap_s"] if telling else 0.0
    chains["count"] += 1
    if window_s[1] and not _try_window(chains, math.sqrt(window_s[0] * window_s[1]), True):
        window_s[0], window_s[1], chains["proven"] = 0.0, 0.0, False
    if telling and chain["gap_s"] < LONGEST_GAP_S and not chains["proven"]:
        _try_window(chains, chain["gap_s"], known_s[0] <= chain["gap_s"] <= known_s[1])


@kernel
def _try_window(chains: Record, gap_s: float, known: bool) -> bool:
    """Set the window about a gap if the array's chains show that it retriggers there, and say so."""
    alike, beside, least_s, greatest_s = 0, 0, math.inf, 0.0
    for each_s in chains["gaps_s"]:
        if _are_alike(each_s, gap_s):
            alike, least_s, greatest_s = alike + 1, min(least_s, each_s), max(greatest_s, each_s)
        else:
            beside += gap_s / _BESIDE_RATIO < each_s < gap_s * _BESIDE_RATIO
    count, peaked = min(chains["count"], _ENDED_CHAINS), alike >= _PEAK * beside
    proven = _reaches(alike, count, _USUAL) or (peaked and _reaches(alike, count, _OCCASIONAL))
    if not (proven or (known and peaked and _reaches(alike, count, _KNOWN))):
        return False
    chains["window_s"][0], chains["window_s"][1] = least_s / _MARGIN, greatest_s * _MARGIN
    chains["proven"] = proven
    return True


@kernel
def _reaches(alike: int, count: int, least: tuple[int, float]) -> bool:
    return alike >= max(least[0], least[1] * count)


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
