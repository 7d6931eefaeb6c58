"""Holds back a bang of a few reports while an aircraft or thunder is being heard about it.

Such a source gives a district thousands of reports, with nearly parallel rays and echoes from all round.
Sooner or later two of them and a stranger fit a place on the ground, a kilometre or more from any sound.
Their odds are never high, and most fall once the arrays that should have heard it have stayed silent.
"""

import math

from soundfix.locate.associate.crowds import is_hurried
from soundfix.locate.associate.volleys import is_next_shot
from soundfix.locate.fit.strokes import may_be_part_of_stroke
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.sources.aircraft import ALOFT_M, odds_to_beat_aircraft
from soundfix.locate.sources.plane_waves import is_in_rumble, is_part_of_rumble
from soundfix.locate.state.memory import Memory
from soundfix.locate.state.scene import Scene
from soundfix.locate.sustained.lines import aircraft_hz

# The log odds that a track needs under a known source, while it is young and once it has waited. The number
# of such false tracks falls by a factor of e for about each 1.3.
_KNOWN_ODDS = (6.5, 4.5)
# Under a known source that is a few sounds in a hundred, so they wait only for the nearest arrays' word.
_KNOWN_WAIT_S = 0.45
# More onsets than this hardly agree by chance, and never on the ground with higher log odds than these.
_MOST_BY_CHANCE, _MOST_ODDS_BY_CHANCE = 7, 12.0
# An aircraft matters where the members' arrays report it this often between them.
_LEAST_AIRCRAFT_HZ = 0.03


@kernel
def may_be_sky(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a judged track is too weak for a line, given what is being heard from the sky."""
    if track["count"] < 3 or is_next_shot(memory, track):
        return False
    if is_part_of_rumble(memory, track):
        return True
    scratch, few = memory.scratch, track["count"] <= _MOST_BY_CHANCE
    age_s = scratch["now_s"] - track["born_s"] if scratch["streaming"] else math.inf
    young = age_s < scene.options["patience_s"]
    if may_be_part_of_stroke(scene, memory, track, young):
        return True
    waiting = age_s < _KNOWN_WAIT_S and not is_hurried(memory, track)
    weak = few and track["odds"] < _KNOWN_ODDS[0 if waiting else 1]
    if weak and (is_in_rumble(memory, track) or aircraft_hz(memory, track) > _LEAST_AIRCRAFT_HZ):
        return True
    aloft = track["source"][2] > track["ground_m"] + ALOFT_M
    doubted = aloft or (few and track["odds"] < _MOST_ODDS_BY_CHANCE)
    # An aircraft's odds are against chance. So is `support`, whereas `odds` also allow for an echo.
    return bool(doubted and track["support"] < odds_to_beat_aircraft(scene, memory, track, young))
