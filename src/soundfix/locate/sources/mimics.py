"""Sets a track against the sounds that mimic a bang on the ground: a bullet's cracks, and a far front.

A track that either explains about as well gets no first line. One that either explains much better ends.
An event that was made of a shot's cracks gives its name to that shot, or is merged into it.
"""

import math

from soundfix.locate.associate.events import count_listed, event_of, orphan, retract
from soundfix.locate.associate.evidence import against_both
from soundfix.locate.associate.volleys import is_next_shot
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.sources.cracks import (
    LONGEST_LEAD_S,
    MOST_CRACKS,
    gather_cracks,
    has_rifles,
    may_be_rifle,
    odds_among_cracks,
    odds_of_cracks,
)
from soundfix.locate.sources.plane_waves import (
    is_front_likely,
    is_front_of_shot,
    is_front_real,
    is_off_the_ground,
    note_front,
    odds_of_front,
    odds_of_rumble,
)
from soundfix.locate.state.memory import CRACKS, FRONT, LISTED, NOBODY, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    expected_between,
    serial_at,
)

# A mimic ends a track if it is better by these log odds.
_DECISIVE = 3.0
# Once a bullet is known from its other cracks, these gain up to this much more, in log odds.
_KNOWN_BULLET = 7.0
# An event that has lost its track is worth these log odds, so any cracks that fit at all will do.
_ORPHAN_ODDS = -2.0
# A member that is a stranger may come this much later than the blast of the shot that made the others.
_LATEST_S = 1.0
# A piece of a front that passes for a bang has at most this many reports, each worth these log odds.
_MOST_FRAGMENT, _MOST_FRONT_GAIN = 6, 7.5
# A front is not followed if the members alone leave it this far behind the track, in log odds.
_FRONT_MARGIN = 6.0
_FEWEST_FROM_AFAR = 6


@kernel
def may_be_mimic(scene: Scene, memory: Memory, track: Record, patient: bool) -> bool:
    """Return whether a known shot's cracks, or a far front, explain a track nearly as well as a bang does."""
    if is_next_shot(memory, track):
        return False
    least_odds = scene.options["patient_odds"] if patient else scene.options["publish_odds"]
    return bool(
        _find_shot(scene, memory, track)[1] < least_odds
        or _odds_over_front(scene, memory, track) < least_odds
    )


@kernel
def give_way(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a judged track is surely a mimic. If so its event is withdrawn, and it must be ended.

    A batch has no first line to hold back, so there a mimic also lowers the track's odds.
    """
    if is_next_shot(memory, track):
        return False
    serial, over_shot = _find_shot(scene, memory, track)
    over_front = math.inf if over_shot < -_DECISIVE else _odds_over_front(scene, memory, track)
    if not memory.scratch["streaming"]:
        track["odds"] = against_both(track["odds"], min(over_shot, over_front))
    if not min(over_shot, over_front) < -_DECISIVE:
        return False
    named, heir = track["number"] != NOBODY and memory.scratch["streaming"], NOBODY
    if over_shot < -_DECISIVE:
        heir = at(memory.tracks, serial)["number"]
    elif is_front_real(memory):
        _take_front(memory, track)
    elif not (named and is_off_the_ground(memory, track)):
        return False
    if named and heir != NOBODY:
        retract(memory, track["number"], heir)
    orphan(scene, memory, track)
    return True


@kernel
def _take_front(memory: Memory, track: Record) -> None:
    """Keep the reports of the front that was last found out of any later track."""
    front = memory.drafts[FRONT]
    for k in range(front["count"]):
        heard = at(memory.heard, front["members"][k])
        heard["usable"] &= heard["track"] not in (NOBODY, track["serial"])


@kernel
def _find_shot(scene: Scene, memory: Memory, track: Record) -> tuple[int, float]:
    """Return the known shot whose cracks best explain a track, or NOBODY, and the log odds over it."""
    best, best_odds, heard = NOBODY, -math.inf, at(memory.heard, track["members"][0])
    if track["count"] > MOST_CRACKS:
        return best, math.inf
    listener, time_s = memory.listeners[heard["array"]], heard["time_s"]
    is_shot = may_be_rifle(scene, memory.scratch, track["kind"])
    for place in expected_between(memory, listener, time_s - _LATEST_S, time_s + LONGEST_LEAD_S):
        serial = serial_at(memory, place)
        shot = at(memory.tracks, serial)
        is_known = shot["serial"] == serial and serial != track["serial"] and shot["count"] >= 3
        if is_known and (is_shot or may_be_rifle(scene, memory.scratch, shot["kind"])):
            odds = odds_of_cracks(scene, memory, shot, track)
            if odds > best_odds:
                best, best_odds = serial, odds
    shot, over = at(memory.tracks, best), track["support"] - best_odds
    undecided = -_DECISIVE <= over < scene.options["patient_odds"] + _KNOWN_BULLET
    if undecided and has_rifles(memory.scratch, shot["family"]):
        over = min(over, track["support"] - odds_among_cracks(scene, memory, shot, track))
    return best, over


@kernel
def find_cracks_event(scene: Scene, memory: Memory, shot: Record) -> int:
    """Return the number of another event that was made of this shot's cracks and blasts, or NOBODY."""
    if not has_rifles(memory.scratch, shot["family"]):
        return NOBODY
    gather_cracks(scene, memory, shot, True)
    listed, own = memory.drafts[CRACKS], memory.drafts[LISTED]
    for k in range(listed["count"]):
        number, own["count"] = event_of(memory, at(memory.heard, listed["members"][k])), 0
        for other in range(listed["count"]):
            if event_of(memory, at(memory.heard, listed["members"][other])) == number:
                own["members"][own["count"]] = listed["members"][other]
                own["count"] += 1
        event = at(memory.events, number)
        explained = own["count"] + count_listed(memory, shot, number)
        if own["members"][0] != listed["members"][k] or number == shot["number"] or event["track"] < NOBODY:
            continue
        if 2 * explained > event["count"] and event["count"] <= MOST_CRACKS:
            bearer = at(memory.tracks, event["track"])
            support = bearer["support"] if event["track"] != NOBODY else _ORPHAN_ODDS
            if odds_of_cracks(scene, memory, shot, own) > support:
                return number
    return NOBODY


@kernel
def _odds_over_front(scene: Scene, memory: Memory, track: Record) -> float:
    """Return a track's log odds against being part of a front. A fit off the ground is itself one."""
    astray = is_off_the_ground(memory, track)
    if track["support"] > _MOST_FRONT_GAIN * min(track["count"], _MOST_FRAGMENT) and not astray:
        return math.inf
    odds = odds_of_front(scene, memory, track, -math.inf if astray else track["support"] - _FRONT_MARGIN)
    if not astray and is_front_of_shot(scene, memory, track):
        # A far shot is a front itself. A few reports do not show its range, so they wait for the others.
        return math.inf if track["count"] >= _FEWEST_FROM_AFAR else max(float(track["support"] - odds), 0.0)
    if is_front_likely(memory):
        note_front(scene, memory)
    return -math.inf if astray else float(track["support"] - max(odds, odds_of_rumble(memory, track)))
