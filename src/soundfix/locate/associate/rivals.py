"""Weighs a young track against the other young sounds that its reports could belong to.

A track's odds are taken against chance reports. When several sounds are made at once, one report of each can
fit a further place. Two things give such a track away. A member agrees with a free report on another sound,
whose third report is still to come. Or a member points astray, on a site where directions hardly ever do.
Either only delays a first line, and not if that would make it late.
"""

import math

from soundfix.locate.associate.crowds import is_hurried
from soundfix.locate.associate.drafts import is_readable
from soundfix.locate.associate.evidence import agreement, find_due_witnesses, pass_verdict
from soundfix.locate.associate.merit import weigh_pair
from soundfix.locate.associate.starts import (
    count_astray,
    cross_rays,
    directions_agree,
    distance_m,
    timing_var_m2,
)
from soundfix.locate.fit.fuse import fit_roughly, start
from soundfix.locate.fit.measure import WILD_DIRECTION_SHARE
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.holds import FREE, hold_on
from soundfix.locate.state.memory import LINE, NOBODY, YOUNG, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
)

# By this age the rival sounds have had their third reports, and have taken back what is theirs.
_LONGEST_WAIT_S = 0.9
# One report each of several sounds hardly ever reaches these log odds, so no rivals are sought above them.
_SURE_ODDS = 14.0
# A smaller doubt, in log odds, is not worth a wait.
_LEAST_DOUBT = 1.0
# A pair whose rough odds are under this is not worth fitting.
_LEAST_PAIR_ODDS = 3.0
# The share of directions that point astray is learned from about this many of the last.
_DIRECTIONS_KEPT = 5000.0
# Until then it is taken to be the usual share of wild ones, which is worth this many directions.
_PRIOR_DIRECTIONS = 30.0
# Where wild directions are rare, few true tracks have one and a wait costs little, so the rarity counts more.
_RARITY_WEIGHT = 3.0


@kernel
def is_contested(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a first line should wait, since its reports may well be those of other sounds."""
    scratch = memory.scratch
    if not scratch["streaming"] or track["count"] > YOUNG or track["odds"] > _SURE_ODDS:
        return False
    if scratch["now_s"] - track["born_s"] >= _LONGEST_WAIT_S or is_hurried(memory, track):
        return False
    find_due_witnesses(scene, memory, track)
    doubt, enough = 0.0, max(track["odds"] - scene.options["publish_odds"], _LEAST_DOUBT)
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        if heard["aimed"] and doubt <= enough:
            doubt += _is_astray(track, heard) * _RARITY_WEIGHT * _rarity_of_astray(scratch)
            doubt += math.log1p(_odds_on_pairs(scene, memory, track, heard))
    return bool(doubt > enough)


@kernel
def note_directions(memory: Memory, track: Record) -> None:
    """Count the directions of a track that is closing, and those of them that point astray."""
    scratch, kept = memory.scratch, 1 - 1 / _DIRECTIONS_KEPT
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        if heard["aimed"]:
            scratch["aimed_seen"] = kept * scratch["aimed_seen"] + 1
            scratch["astray_seen"] = kept * scratch["astray_seen"] + _is_astray(track, heard)


@kernel
def _is_astray(track: Record, heard: Record) -> bool:
    source, var_m2 = track["source"], track["covariance"][0, 0] + track["covariance"][1, 1]
    return count_astray((heard, heard, heard), source[0], source[1], var_m2, math.inf) > 0


@kernel
def _rarity_of_astray(scratch: Record) -> float:
    """Return the log of how many times rarer a direction astray is on this site than the odds assume."""
    expected = WILD_DIRECTION_SHARE * (scratch["aimed_seen"] + _PRIOR_DIRECTIONS)
    return max(math.log(expected / (scratch["astray_seen"] + WILD_DIRECTION_SHARE * _PRIOR_DIRECTIONS)), 0.0)


@kernel
def _odds_on_pairs(scene: Scene, memory: Memory, track: Record, heard: Record) -> float:
    """Return the odds against chance that a member shares a sound with any free report of the witnesses.

    The first two arrays to report a sound are nearly always within a half range of each other.
    """
    scratch, odds = memory.scratch, 0.0
    for index in range(scratch["num_near"]):
        post = scene.posts[scratch["near"][index]]
        apart_m = distance_m(heard, post)
        if post["array"] == heard["array"] or apart_m > track["half_range_m"]:
            continue
        listener, span_s = memory.listeners[post["array"]], apart_m / track["speed_mps"]
        for place in heard_between(memory, listener, heard["time_s"] - span_s, heard["time_s"] + span_s):
            serial = serial_at(memory, place)
            other = at(memory.heard, serial)
            if (
                hold_on(memory, serial) == FREE
                and is_readable(other, serial, track["frame"])
                and other["aimed"]
            ):
                odds += _odds_on_pair(scene, memory, track, heard, other)
    return odds


@kernel
def _odds_on_pair(scene: Scene, memory: Memory, track: Record, heard: Record, other: Record) -> float:
    """Fit and judge two reports as a sound, in the draft that the track's line has yet to use."""
    laws, speed_mps = scene.laws, track["speed_mps"]
    var_m2 = timing_var_m2(heard, other, math.sqrt(track["onset_var"]), speed_mps)
    if not directions_agree(heard, other, var_m2, speed_mps):
        return 0.0
    sounds_hz_per_m2 = laws["sounds_hz_per_km2"] * 1e-6 * memory.listeners[heard["array"]]["activity"]
    own = math.tau * sounds_hz_per_m2 / (heard["clutter_hz"] + heard["echo_hz"])
    if not own * weigh_pair(laws, heard, other, var_m2, speed_mps) > _LEAST_PAIR_ODDS:
        return 0.0
    pair = memory.drafts[LINE]
    pair["serial"], pair["number"], pair["frame"], pair["count"] = NOBODY, NOBODY, track["frame"], 2
    pair["members"][0], pair["members"][1] = heard["serial"], other["serial"]
    start(scene, memory, pair, *cross_rays(heard, other, other, laws["typical_half_range_m"] / 2))
    fit_roughly(scene, memory, pair)
    pass_verdict(scene, memory, pair, agreement(scene, memory, pair))
    return 0.0 if math.isnan(pair["odds"]) else math.exp(pair["odds"])
