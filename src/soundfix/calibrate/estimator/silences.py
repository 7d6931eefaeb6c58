"""Doubts an array that misses or mistimes the sounds round its place, or hears far ones, and sets it aside.

The rival to its being at its place is that it is anywhere else, where it hears a sound with the usual chance.
"""

import math
from collections.abc import Sequence
from itertools import compress

import numpy as np
from scipy.spatial.distance import cdist

from soundfix.calibrate.estimator.belief import ORIGIN, TERMS, Belief, Sound
from soundfix.calibrate.estimator.changes import from_distinct_spots
from soundfix.calibrate.estimator.crews import nearest
from soundfix.calibrate.estimator.laws import VAGUE_FADE, detection
from soundfix.model.arrays import Floats, Ints, Mask, Table

_NEIGHBOURS = 15


def set_absent_aside(belief: Belief, reboots: Table) -> bool:
    """End each lasting placement that the sounds since its last direct report refute. Say if any was."""
    options, rows = belief.options.faults, np.flatnonzero(belief.placements["until_s"] == np.inf)
    own, sounds = belief.placements[rows], belief.sounds
    is_direct = _marks(own["array"], [sound.direct["array"] for sound in sounds])
    ends_s = np.where(is_direct, np.c_[[sound.last_s + options.ahead_s for sound in sounds]], -np.inf)
    since_s = np.maximum(own["from_s"], ends_s.max(axis=0, initial=-np.inf))
    log_odds, has_changed = _log_ratios(belief, own, since_s).sum(axis=0), False
    for row, placement, odds, from_s in zip(rows, own, log_odds, since_s, strict=True):
        reboots_s = reboots["on_s"][(reboots["array"] == placement["array"]) & (reboots["on_s"] > from_s)]
        is_likelier = len(reboots_s) > 0 or not placement["num_direct"]
        if odds + options.absent_log_odds - is_likelier * math.log(options.rebooted_chance) > 0:
            # A placement that no sound has borne out is left with no span, and goes.
            belief.placements["until_s"][row] = (
                reboots_s[0] - 1 if len(reboots_s) and placement["num_direct"] else from_s
            )
            has_changed = True
    return has_changed


def absent_log_odds(belief: Belief) -> Floats:
    """Return the most that any run of sounds has said against each placement, since one last bore it out.

    To be silent at a far sound shows no array to be at its place, so that lifts no doubt.
    """
    own = belief.placements
    sums = _log_ratios(belief, own, np.maximum(own["from_s"], own["proven_s"])).cumsum(axis=0)
    return np.asarray((sums - np.minimum.accumulate(sums.clip(max=0))).max(axis=0, initial=0.0))


def are_doubted(belief: Belief, boots: Ints) -> Mask:
    """Return the placements that sounds speak against, given each array's present boot.

    Less is needed after a reboot, or among arrays that have left their places, since crews move many at once.
    """
    own, options = belief.placements, belief.options.faults
    is_doubted = own["absent_log_odds"] > options.doubted_log_odds
    if len(rows := np.flatnonzero(~is_doubted & (own["absent_log_odds"] > options.suspected_log_odds))):
        near = nearest(own, _NEIGHBOURS, rows)
        has_left = (own["until_s"][near] < np.inf) & (own["until_s"][near] > own["proven_s"][rows, None])
        is_amid_moves = (has_left | is_doubted[near]).mean(axis=1) > options.usual_misfit_share
        has_rebooted = (own["proven_s"] > 0) & (own["proven_boot"] != boots[own["array"]])
        is_doubted[rows] = is_amid_moves | has_rebooted[rows]
    return np.asarray(is_doubted)


def _log_ratios(belief: Belief, own: Table, since_s: Floats) -> Floats:
    """Return (sounds, placements): what each sound after these times says for the rival, oldest first."""
    options, arrays = belief.options.faults, own["array"]
    sounds = from_distinct_spots(list(compress(belief.sounds, are_lone(belief.sounds, belief))), belief)
    places_m = np.reshape([each.state[:3] for each in sounds], (-1, 1, 3))
    direct = [each.direct for each in sounds]
    ranges_m = np.linalg.norm(own["state"][:, :3] - places_m, axis=2)
    heard = detection(ranges_m, np.c_[[each.half_range_m for each in sounds]], VAGUE_FADE)
    heard *= 1 - options.shadowed_share
    # A report that was not direct would have to be an echo or a stray, if it came from the array's place.
    silent, misfit = 1 - heard - options.stray_share, options.shadowed_share * heard + options.stray_share
    num_direct, listening = np.c_[[len(each) for each in direct]], [each.listening for each in sounds]
    anywhere = num_direct / np.maximum(np.c_[list(map(len, listening))], num_direct + 1) + options.stray_share
    reporting = [each.candidates["array"][each.candidates["log_gain"] > 0] for each in sounds]
    ratios = np.where(_marks(arrays, reporting), anywhere / misfit, (1 - anywhere.clip(max=1 / 2)) / silent)
    is_test = _marks(arrays, listening) & ~_marks(arrays, [each["array"] for each in direct])
    return np.asarray(np.log(ratios) * (is_test & (np.c_[[each.time_s for each in sounds]] > since_s)))


def are_lone(sounds: Sequence[Sound], belief: Belief) -> Mask:
    """Return the sounds with none from another spot near them in time and place, and so in no crowd.

    Where sounds overlap, a report that misfits one is another's, and detectors are often deaf.
    """
    own, others = (np.reshape([each.state for each in some], (-1, TERMS)) for some in (sounds, belief.sounds))
    apart_m, options = cdist(own[:, :2], others[:, :2]), belief.options
    are_near = np.abs(own[:, ORIGIN, None] - others[:, ORIGIN]) < options.crowds.span_s
    are_near &= (apart_m > options.patch.spot_m) & (apart_m < 2 * options.search.radius_m)
    return np.asarray(~are_near.any(axis=1) & ~np.array([each.is_sampled for each in sounds], bool))


def _marks(arrays: Ints, groups: list[Ints]) -> Mask:
    """Return (groups, arrays): whether each array is in each group."""
    members = np.concatenate([arrays[:0], *groups])
    marks = np.zeros((len(groups), max(arrays.max(initial=0), members.max(initial=0)) + 1), bool)
    marks[np.repeat(np.arange(len(groups)), list(map(len, groups))), members] = True
    return marks[:, arrays]
