"""Sets aside an array that keeps missing or mistiming the sounds round its place, or hears far ones."""

import math

import numpy as np

from soundfix.calibrate.estimator.belief import Belief
from soundfix.calibrate.estimator.changes import from_distinct_spots
from soundfix.calibrate.estimator.laws import VAGUE_FADE, detection
from soundfix.model.arrays import Table


def set_absent_aside(belief: Belief, reboots: Table) -> bool:
    """End each lasting placement that the sounds since its last direct report refute. Say if there was one.

    The rival is that its array is anywhere else, where it hears a sound with the usual chance.
    """
    options, rows = belief.options.faults, np.flatnonzero(belief.placements["until_s"] == np.inf)
    own, log_odds = belief.placements[rows], np.zeros(len(rows))
    since_s = own["from_s"].copy()
    for sound in belief.sounds:
        is_direct = np.isin(own["array"], sound.direct["array"])
        since_s[is_direct] = np.maximum(since_s[is_direct], sound.last_s + options.ahead_s)
    for sound in from_distinct_spots([each for each in belief.sounds if not each.is_sampled], belief):
        ranges_m = np.linalg.norm(own["state"][:, :3] - sound.state[:3], axis=1)
        heard = detection(ranges_m, sound.half_range_m, VAGUE_FADE) * (1 - options.shadowed_share)
        # None of these reports was direct, so from its place it would have to be an echo or a stray.
        silent, misfit = 1 - heard - options.stray_share, options.shadowed_share * heard + options.stray_share
        anywhere = len(sound.direct) / max(len(sound.listening), len(sound.direct) + 1) + options.stray_share
        has_reported = np.isin(own["array"], sound.candidates["array"][sound.candidates["log_gain"] > 0])
        ratios = np.where(has_reported, anywhere / misfit, (1 - min(anywhere, 1 / 2)) / silent)
        log_odds += np.log(ratios) * (np.isin(own["array"], sound.listening) & (sound.time_s > since_s))
    has_changed = False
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
