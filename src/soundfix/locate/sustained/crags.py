"""Weighs a run against a crag or a wall that echoes the sounds about it.

Those echoes point to one place for as long as the forest is busy, at no common moments, just as a run's
reports do. But each left the place just when a known sound reached it.
"""

import math

from soundfix.locate.associate.evidence import neighbours
from soundfix.locate.fit.measure import detection
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import NOBODY, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    serial_at,
)
from soundfix.model.vectors import level_length

# A run is held back at the first log odds. Its past lines count for at most the second, either way.
_CRAG_ODDS, _MOST_ODDS = 2.0, 8.0
# This share of a crag's reports are strays, or echoes of sounds that were not located.
_UNEXPLAINED = 0.2
# A sound this near the run may be its own, as a rev is.
_OWN_M = 60.0
# The crag is sought on a grid with this many steps either side of the fit, each of this many sigmas.
_STEPS, _STEP_SIGMAS = 4, 0.7
# A crag is this broad, and an echo's onset this blurred.
_EXTENT_M, _BLUR_S = 4.0, 0.02
# Sounds count from this long before the first report was made, and until this long after the last.
_MARGIN_S = 0.5
# The nearest array hears a sound within this time of the crag.
_NEAREST_S = 2.0


@kernel
def may_be_crag(scene: Scene, memory: Memory, work: Record, run: Record, line: Record) -> bool:
    """Add what a fitted line says to its run's odds on being a crag, and return whether those are grave."""
    odds = run["crag_odds"] + _odds_of_crag(scene, memory, work, line)
    run["crag_odds"] = min(max(odds, -_MOST_ODDS), _MOST_ODDS)
    return bool(odds > _CRAG_ODDS)


@kernel
def _odds_of_crag(scene: Scene, memory: Memory, work: Record, line: Record) -> float:
    """Return the log odds on echoes from near the line's place, against reports at unrelated moments."""
    first_s, last_s = math.inf, -math.inf
    for k in range(line["count"]):
        made_s = _left_s(line, at(memory.heard, line["members"][k]), line["state"][0], line["state"][1])
        first_s, last_s = min(first_s, made_s - _MARGIN_S), max(last_s, made_s + _MARGIN_S)
    count = _gather_sounds(scene, memory, work, line, first_s, last_s)
    if not count:
        return 0.0
    known = line["state_covariance"]
    step_m = _STEP_SIGMAS * math.sqrt((known[0, 0] + known[1, 1]) / 2 + _EXTENT_M**2)
    time_var = (step_m**2 / 4 + _EXTENT_M**2) / line["speed_mps"] ** 2 + _BLUR_S**2
    total = weights = 0.0
    for i in range(-_STEPS, _STEPS + 1):
        for j in range(-_STEPS, _STEPS + 1):
            x_m, y_m = line["state"][0] + i * step_m, line["state"][1] + j * step_m
            weight = math.exp(-(i * i + j * j) * _STEP_SIGMAS**2 / 2)
            odds = (last_s - first_s) / math.sqrt(math.tau * time_var)
            total += weight * _odds_at(memory, work, line, count, (x_m, y_m), time_var, odds)
            weights += weight
    return math.log(total / weights)


@kernel
def _left_s(line: Record, heard: Record, x_m: float, y_m: float) -> float:
    """Return when a report's sound left a place at the line's height."""
    offset_m = x_m - heard["x_m"], y_m - heard["y_m"], line["state"][2] - heard["z_m"]
    return float(heard["time_s"] - _travel_s(line, offset_m))


@kernel
def _travel_s(line: Record, offset_m: tuple[float, float, float]) -> float:
    """Return how long a sound takes to come from this far off."""
    x_m, y_m, z_m = offset_m
    against = (x_m * line["wind_mps"][0] + y_m * line["wind_mps"][1]) / line["speed_mps"]
    return float((math.sqrt(x_m * x_m + y_m * y_m + z_m * z_m) + against) / line["speed_mps"])


@kernel
def _reached_s(line: Record, sound: Record, x_m: float, y_m: float) -> float:
    source = sound["source"]
    return float(
        source[3] + _travel_s(line, (source[0] - x_m, source[1] - y_m, source[2] - line["state"][2]))
    )


@kernel
def _gather_sounds(
    scene: Scene, memory: Memory, work: Record, line: Record, first_s: float, last_s: float
) -> int:
    """List the known sounds that reached the line's place in this span, with shares by how loud they were."""
    places = neighbours(scene, memory, line, last_s - first_s + _NEAREST_S, _NEAREST_S)
    x_m, y_m, count, total = line["state"][0], line["state"][1], 0, 0.0
    for place in places:
        serial = serial_at(memory, place)
        sound = at(memory.tracks, serial)
        if sound["serial"] != serial or sound["number"] == NOBODY or count == len(work["sounds"]):
            continue
        range_m = level_length(sound["source"][0] - x_m, sound["source"][1] - y_m)
        if range_m > _OWN_M and first_s < _reached_s(line, sound, x_m, y_m) < last_s:
            share = detection(scene.laws, range_m / sound["half_range_m"])
            work["sounds"][count], work["sound_shares"][count] = serial, share
            count, total = count + 1, total + share
    for index in range(count):
        work["sound_shares"][index] /= total
    return count


@kernel
def _odds_at(
    memory: Memory,
    work: Record,
    line: Record,
    count: int,
    place_m: tuple[float, float],
    time_var: float,
    peak_odds: float,
) -> float:
    """Return the odds that a crag at one place gave the members. `peak_odds` are those of one exact echo."""
    x_m, y_m = place_m
    for index in range(count):
        work["reached_s"][index] = _reached_s(line, at(memory.tracks, work["sounds"][index]), x_m, y_m)
    odds = 1.0
    for k in range(line["count"]):
        left_s, echoed = _left_s(line, at(memory.heard, line["members"][k]), x_m, y_m), 0.0
        for index in range(count):
            echoed += work["sound_shares"][index] * math.exp(
                -((left_s - work["reached_s"][index]) ** 2) / time_var / 2
            )
        odds *= _UNEXPLAINED + (1 - _UNEXPLAINED) * peak_odds * echoed
    return odds
