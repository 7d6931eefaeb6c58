"""What a surge of false reports looks like, learned from the reports as they come.

Rain is the same all over a site, so the labels, elevations and cues of a surge are tallied for the whole
locator. Rain has tallies of its own, or it would swamp those of a chorus in another district. An array's
surge is rain if it is a downpour, or if few of its reports come from perches.
Perches and dripping twigs belong to one array, so directions come from that array's last strays.
How much a surge repeats its directions, and its labels with them, is learned too.
"""

import math

from soundfix.locate.clutter.durations import SOUNDS, SURGE, duration_focus, tally_duration
from soundfix.locate.fit.measure import bearing_odds, cue_density
from soundfix.locate.kernels.ahead import WHOLE_LINES
from soundfix.locate.kernels.cache import fetch
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import ELEVATION_BINS, LEVEL_BINS, RELIABILITY_BINS, Memory, at
from soundfix.locate.state.scene import FAMILIES, Scene
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
)
from soundfix.model.measurement import Sensing

CHORUS_PERCH_SHARES = (0.45, 0.6)
"""Dripping twigs are under half of the reports of rain, and perches two thirds or more of a chorus's."""
DOWNPOUR_HZ = 1.5
"""No chorus gives an array more strays than this."""
# The usual clutter wanders by less than this factor, and rises by more when it takes in a thin chorus.
_RISEN = 1.3
# The tallies are halved on reaching this many reports, so that they follow a change within seconds.
_MOST_TALLIED = 800.0
# This many reports, and this share more, are imagined to look like the usual strays.
_USUAL_REPORTS, _USUAL_SHARE = 10.0, 0.03
# Over this long, a calm forest's bursts feed the tallies less than this many reports a second an array.
_RECENT_S, _SURGING_HZ = 10.0, 0.015
_LEVEL_BIN_DB = 4.0
# The calibration gives the reliabilities of sounds no smaller a sigma either.
_LEAST_RELIABILITY_SIGMA = 0.05
# `cue_density` leaves out the peak of a unit Student-t law with five degrees of freedom.
_T_PEAK = 0.38
# A bird keeps to its perch for about this long, and the next stray is from a new one as often as if this
# many of the last had no direction.
_PERCH_S, _NEW_PERCHES = 90.0, 1.5
# What repeats faster than this from one direction may be automatic fire, which must not explain itself away.
_FASTEST_PERCH_HZ = 0.5
# Beyond this many squared sigmas, one bearing says nothing of another.
_FAR_Q = 60.0
# A surge's reports come from anywhere, from a perch, or from a perch and with the label that it had.
_ANYWHERE, _PERCH, _LABELLED_PERCH = range(3)
# At even odds, the mean chance that a stray is from a perch is about 0.43 in rain and 0.8 in a chorus.
_RAIN_PERCHES = 0.58
# An array's share of perches follows about its last ten strays.
_PERCHES_KEPT = 0.9
# A district's share of perches starts from a half, which is worth this many strays.
_IMAGINED_STRAYS = 20.0
# The district's share is worth this many of an array's own strays.
_DISTRICT_STRAYS = 4.0
# Of real sounds' reports, as far as a surge's may be told from them by having no direction.
_BLIND_SHARE = 0.05


@kernel
def marks_for(scratch: Record, heard: Record) -> Record:
    """Return the tallies of the surge that a report was made in."""
    return scratch["rain_marks"] if heard["raining"] else scratch["marks"]


@kernel
def is_raining(scene: Scene, memory: Memory, own: Record) -> bool:
    """Return whether an array's surge is rain. Its rates are set, and its district is in `scratch`."""
    if not own["district_surge_hz"]:
        return False
    if min(own["district_surge_hz"], own["surge_hz"]) > DOWNPOUR_HZ:
        return True
    perched, strays = _IMAGINED_STRAYS / 2, _IMAGINED_STRAYS
    for index in range(memory.scratch["num_near"]):
        perches = memory.listeners[scene.posts[memory.scratch["near"][index]]["array"]]["perches"]
        perched, strays = perched + perches[0], strays + perches[1]
    share = (own["perches"][0] + _DISTRICT_STRAYS * perched / strays) / (own["perches"][1] + _DISTRICT_STRAYS)
    return bool(share < _RAIN_PERCHES)


@kernel
def weigh_marks(laws: Record, memory: Memory, heard: Record) -> None:
    """Set how much likelier a report's label, direction and duration are in the surge, and its cues."""
    marks, family = marks_for(memory.scratch, heard), heard["family"]
    total = marks["total"]
    usual = _USUAL_REPORTS + _USUAL_SHARE * total
    label_share = (marks["labels"][family] + usual * laws["label_share"][family]) / (total + usual)
    focus = label_share / laws["label_share"][family]
    if heard["aimed"]:
        focus *= _direction_focus(memory, heard, label_share, usual)
    else:
        focus *= max(marks["blind"] / (total + usual) / max(_BLIND_SHARE, _blind_share(memory.scratch)), 1.0)
    heard["surge_focus"] = focus * duration_focus(memory, heard)
    usual_cues = usual * cue_density(laws, heard, math.nan)
    tallied, alike = _tallied_cues(marks, heard), marks["cued"][_cues_present(heard)]
    tallied *= _smoothing(marks, heard)
    # Against laws that are not learned yet, any tally would fit a real sound's reports better than they do.
    heard["surge_cue"] = (tallied + usual_cues) / (alike + usual) if laws["learned"] else usual_cues / usual


@kernel
def note_member(memory: Memory, heard: Record) -> None:
    """Tally a report that has joined a track."""
    memory.scratch["num_joined"] += 1
    memory.scratch["num_joined_blind"] += not heard["aimed"]
    tally_duration(memory, heard, SOUNDS, 1.0)


@kernel
def _blind_share(scratch: Record) -> float:
    """Return the share of the reports that have joined tracks which had no direction."""
    return float(scratch["num_joined_blind"] / (scratch["num_joined"] + 1))


@kernel
def _direction_focus(memory: Memory, heard: Record, label_share: float, usual: float) -> float:
    """Return the density of the report's direction in the surge, over a chance report's."""
    marks = marks_for(memory.scratch, heard)
    listener, causes = memory.listeners[heard["array"]], heard["surge_causes"]
    aimed, anywhere = marks["total"] - marks["blind"], _elevation_focus(marks, heard, usual)
    strays, alike, perch, labelled = _NEW_PERCHES, 0.0, 0.0, 0.0
    places = heard_between(memory, listener, heard["time_s"] - _PERCH_S, heard["time_s"])
    for place in places:
        fetch(at(memory.heard, serial_at(memory, place)), WHOLE_LINES - 1)
    for place in places:
        serial = serial_at(memory, place)
        other = at(memory.heard, serial)
        if other["serial"] != serial or serial == heard["serial"] or not other["aimed"]:
            continue
        strays += other["stray"]
        variance = heard["bearing_var"] + other["bearing_var"]
        chord2 = 2 * (1 - heard["east"] * other["east"] - heard["north"] * other["north"])
        if chord2 < _FAR_Q * variance:
            near = other["stray"] * bearing_odds(chord2 / variance, variance) * _rise_odds(heard, other)
            alike, perch = alike + other["stray"] / (1 + chord2 / variance / 4) ** 3, perch + near
            labelled += near / label_share if other["family"] == heard["family"] else 0.0
    slowed = min(_FASTEST_PERCH_HZ * strays / (heard["surge_hz"] * alike + 1e-9), 1.0)
    causes[_ANYWHERE] = anywhere
    causes[_PERCH] = (slowed * perch + _NEW_PERCHES * anywhere) / strays
    causes[_LABELLED_PERCH] = (slowed * labelled + _NEW_PERCHES * anywhere) / strays
    heard["perched"] = causes[_PERCH] / (causes[_PERCH] + anywhere)
    focus = 0.0
    for cause in range(3):
        causes[cause] *= (marks["causes"][cause] + usual / 3) / (aimed + usual)
        focus += causes[cause]
    for cause in range(3):
        causes[cause] /= focus
    return focus


@kernel
def perch_share(marks: Record) -> float:
    """Return the share of the surge's reports that repeat a direction."""
    repeated = marks["causes"][_PERCH] + marks["causes"][_LABELLED_PERCH]
    return float(repeated / (marks["total"] - marks["blind"] + _USUAL_REPORTS))


@kernel
def is_surging(scene: Scene, scratch: Record) -> bool:
    """Return whether the tallies are being fed by more than the odd burst of strays."""
    return bool(_recent(scratch) > _SURGING_HZ * _RECENT_S * len(scene.posts) + _USUAL_REPORTS)


@kernel
def is_learned_chorus(marks: Record, clutter_hz: float) -> bool:
    """Return whether the last surge was a chorus, and ended only because it became the usual clutter."""
    risen = clutter_hz > _RISEN * marks["calm_hz"] > 0
    return bool(risen and perch_share(marks) > CHORUS_PERCH_SHARES[1])


@kernel
def _recent(scratch: Record) -> float:
    marks = scratch["marks"]
    return float(marks["recent"] * math.exp(min(marks["recent_s"] - scratch["now_s"], 0.0) / _RECENT_S))


@kernel
def _elevation_focus(marks: Record, heard: Record, usual: float) -> float:
    """Return the density of the report's elevation in the surge, over a chance report's."""
    if heard["sensing"] != Sensing.FULL:
        return 1.0
    below, share = _between_bins((heard["toward_z"] + 1) / 2, ELEVATION_BINS)
    tallied = marks["elevations"][below] * (1 - share) + marks["elevations"][below + 1] * share
    tallied *= (ELEVATION_BINS - 1) / 2 / (math.tau * heard["direction_chance"])
    return float((tallied + usual) / (marks["elevated"] + usual))


@kernel
def _rise_odds(heard: Record, other: Record) -> float:
    """Return the odds against chance of the report's elevation, if it comes from the other's perch."""
    if heard["sensing"] != Sensing.FULL:
        return 1.0
    variance = heard["elevation_var"] + other["elevation_var"]
    q = (heard["toward_z"] - other["toward_z"]) ** 2 / variance
    return float(_T_PEAK / (math.sqrt(variance) * (1 + q / 5) ** 3 * math.tau * heard["direction_chance"]))


@kernel
def learn_marks(scene: Scene, memory: Memory, heard: Record, weight: float) -> None:
    """Tally a stray that has been weighed, by the chance that it is part of a surge."""
    scratch, marks = memory.scratch, memory.scratch["marks"]
    if not is_surging(scene, scratch):
        marks["calm_s"] = scratch["now_s"]
        if not is_learned_chorus(marks, scene.laws["clutter_hz"]):
            marks["calm_hz"] = scene.laws["clutter_hz"]
    marks["recent"], marks["recent_s"] = _recent(scratch) + weight, scratch["now_s"]
    marks = marks_for(scratch, heard)
    if marks["total"] > _MOST_TALLIED:
        _halve(marks)
    marks["total"] += weight
    marks["labels"][heard["family"]] += weight
    if heard["aimed"] and heard["sensing"] == Sensing.FULL:
        marks["elevated"] += weight
        below, share = _between_bins((heard["toward_z"] + 1) / 2, ELEVATION_BINS)
        marks["elevations"][below] += weight * (1 - share)
        marks["elevations"][below + 1] += weight * share
    if heard["aimed"]:
        perches = memory.listeners[heard["array"]]["perches"]
        perches[0] = _PERCHES_KEPT * perches[0] + weight * heard["perched"]
        perches[1] = _PERCHES_KEPT * perches[1] + weight
        for cause in range(3):
            marks["causes"][cause] += weight * heard["surge_causes"][cause]
    else:
        marks["blind"] += weight
    marks["cued"][_cues_present(heard)] += weight
    for row, column, share in _cue_bins(heard):
        marks["cues"][row, column] += weight * share
        if row < RELIABILITY_BINS:
            marks["reliabilities"][row] += weight * share
    tally_duration(memory, heard, SURGE, weight)


@kernel
def _halve(marks: Record) -> None:
    marks["total"] /= 2
    marks["blind"] /= 2
    marks["elevated"] /= 2
    for family in range(FAMILIES):
        marks["labels"][family] /= 2
    for index in range(ELEVATION_BINS):
        marks["elevations"][index] /= 2
    for cause in range(3):
        marks["causes"][cause] /= 2
    for present in range(4):
        marks["cued"][present] /= 2
    for row in range(RELIABILITY_BINS):
        marks["reliabilities"][row] /= 2
    for row in range(RELIABILITY_BINS + 1):
        for column in range(LEVEL_BINS + 1):
            marks["cues"][row, column] /= 2


@kernel
def _cues_present(heard: Record) -> int:
    return 2 * int(not math.isnan(heard["cues"][0])) + int(not math.isnan(heard["cues"][1]))


@kernel
def _tallied_cues(marks: Record, heard: Record) -> float:
    """Return the tallied reports for each unit of the report's cues, on the scale of `cue_density`."""
    tallied = 0.0
    for row, column, share in _cue_bins(heard):
        tallied += share * marks["cues"][row, column]
    if not math.isnan(heard["cues"][0]):
        tallied *= (RELIABILITY_BINS - 1) / _T_PEAK
    if not math.isnan(heard["cues"][1]):
        tallied /= _LEVEL_BIN_DB * _T_PEAK
    return tallied


@kernel
def _smoothing(marks: Record, heard: Record) -> float:
    """Return the factor that gives the tallied reliabilities the smooth law which a sound's are given.

    Detectors send a few steps, or crowd one end of the scale. A tally shows that and a smooth law does not,
    so without this every report would look like the surge's: with five steps, twice as much.
    """
    if math.isnan(heard["cues"][0]):
        return 1.0
    tally, total, first, second = marks["reliabilities"], 1e-9, 0.0, 0.0
    for row in range(RELIABILITY_BINS):
        value = row / (RELIABILITY_BINS - 1)
        total, first, second = total + tally[row], first + tally[row] * value, second + tally[row] * value**2
    below, share = _between_bins(heard["cues"][0], RELIABILITY_BINS)
    tallied = (tally[below] * (1 - share) + tally[below + 1] * share) * (RELIABILITY_BINS - 1)
    variance = max(second / total - (first / total) ** 2, _LEAST_RELIABILITY_SIGMA**2)
    q = (heard["cues"][0] - first / total) ** 2 / variance
    return float(total * _T_PEAK / (math.sqrt(variance) * (1 + q / 5) ** 3 * (tallied + 1e-9)))


_Bin = tuple[int, int, float]


@kernel
def _cue_bins(heard: Record) -> tuple[_Bin, _Bin, _Bin, _Bin]:
    """Return the four bins about a report's cues, and its share of each.

    An absent cue has the last bin. Levels have no fixed zero, so their bins wrap around.
    """
    low, high, up = RELIABILITY_BINS, RELIABILITY_BINS, 0.0
    if not math.isnan(heard["cues"][0]):
        low, up = _between_bins(heard["cues"][0], RELIABILITY_BINS)
        high = low + 1
    left, right, over = LEVEL_BINS, LEVEL_BINS, 0.0
    if not math.isnan(heard["cues"][1]):
        below = math.floor(heard["cues"][1] / _LEVEL_BIN_DB)
        left, right = below % LEVEL_BINS, (below + 1) % LEVEL_BINS
        over = float(heard["cues"][1] / _LEVEL_BIN_DB - below)
    return (
        (low, left, (1 - up) * (1 - over)),
        (low, right, (1 - up) * over),
        (high, left, up * (1 - over)),
        (high, right, up * over),
    )


@kernel
def _between_bins(value: float, count: int) -> tuple[int, float]:
    """Return the bin at or below a value from 0 to 1, and the share that goes to the next."""
    position = min(max(float(value), 0.0), 1.0) * (count - 1)
    below = min(int(position), count - 2)
    return below, position - below
