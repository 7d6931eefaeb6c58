"""The front of a bang that is far off or aloft, such as a peal of thunder, as it sweeps over a district.

Three arrays that hear it can agree on some place on the ground. But so do all their neighbours, with times
and directions that no place on the ground explains. A front is a source a kilometre or more from one array,
its anchor. It is described by its bearing, its elevation, the inverse of its range and its time at the
anchor, in which a far source is nearly linear. A long channel is such a point only over a short way.
"""

import math

from soundfix.locate.associate.drafts import is_readable
from soundfix.locate.associate.evidence import LAST_HEARD, place_of_array
from soundfix.locate.associate.radio import share_delivered
from soundfix.locate.associate.volleys import has_few_sounds
from soundfix.locate.fit.fuse import update
from soundfix.locate.fit.loudness import is_called_shot
from soundfix.locate.fit.measure import (
    Comparison,
    Row,
    arrival,
    compare,
    direction_odds,
    foreseen,
    robust_weights,
    time_density,
)
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import FRONT, MAX_MEMBERS, NOBODY, Memory, at, is_listening
from soundfix.locate.state.scene import Scene, find_district, label_odds
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
)
from soundfix.model.measurement import Sensing
from soundfix.model.vectors import level_length

_BEARING, _ELEVATION, _NEARNESS, _TIME = range(4)
# Nearer than the first, a bang is the ground model's. Beyond the last, a front is as good as flat.
_NEAREST_M, _USUAL_M, _FARTHEST_M = 1300.0, 3500.0, 9000.0
# Thunder swells, and comes from a broad stretch of sky, which blurs its onset and its direction.
_ONSET_SIGMA_S, _BLUR_RAD = 0.035, 0.06
# The elevations that are tried where an array cannot measure one, and the sigma of each.
_ELEVATIONS_RAD, _ELEVATION_SIGMA_RAD = (0.15, 0.65, 1.1), 0.25
# The share of the arrays that report a front. It is placed at this share of its half range.
_DETECTION, _RELATIVE_RANGE = 0.5, 0.7
# A front is followed over the first number of arrays, and the second are told of it.
_DISTRICT_ARRAYS, _TOLD_ARRAYS = 36, 100
# The rest of a channel some kilometres long is heard within this time of any peal. Its reports have no one
# front, but come from one part of the sky at nearly one time, so a few agree this much more than by chance.
_RUMBLE_S, _RUMBLE_ODDS = 12.0, 4.0
# The reports of another part of that channel have at least this mean cosine to the front's bearing.
_ALONG_COSINE = 0.85
# The witnesses within each of these distances of the anchor sharpen the front for the next.
_RINGS_M = (450.0, 750.0, math.inf)
# A report is sought this far from its predicted time, and farther for each metre from the anchor.
_WINDOW_S, _WINDOW_S_PER_M = 0.15, 1e-3
# A report sharpens the front at these odds, and a front is given up at these log odds.
_JOIN_ODDS, _HOPELESS = 3.0, -9.0
# Two reports of a front point within this angle of each other.
_PARALLEL_RAD = 0.6
_MOST_ANCHORS = 3
# Once the other arrays have fixed a front's time and direction, its anchor gains about these log odds more.
_ANCHOR_ODDS = 4.0
# With this many reports, a front warns of a storm at the first log odds, and takes them at the second.
_LEAST_REPORTS, _LIKELY_ODDS, _REAL_ODDS = 6, 3.0, 12.0
# Hills aside, no ground rises above the arrays about it by more than this and this many sigmas of its prior.
_HIGHEST_M, _HIGHEST_SIGMAS = 80.0, 3.0
# Fronts that pass a place in a second: at any time, and where one has just passed, fading over this long.
_CALM_HZ, _STORM_HZ, _STORM_S = 0.0005, 0.2, 120.0
_LONGEST_WAY_M = 5200.0  # The feed looks for a report's event only among those of the 17 s before it.
_CALM_S = 600.0  # A storm is over once no front has passed for this long.
_HORIZON_RAD = 0.25  # Tilts and slopes leave the front of a gun on the ground below this elevation.


@kernel
def odds_of_front(scene: Scene, memory: Memory, track: Record, least_odds: float) -> float:
    """Return the log odds that a track's members are part of a front, against chance.

    A front that the other arrays show is there whatever the track is, so only what the members add to it
    counts. The reports of the likeliest are left as the members of the draft at FRONT, with its own `odds`.
    One that could not reach `least_odds` is not followed.
    """
    best, best_odds, best_rad, num_anchors = NOBODY, -math.inf, 0.0, 0
    for k in range(track["count"]):
        anchor = at(memory.heard, track["members"][k])
        if num_anchors == _MOST_ANCHORS or not _can_anchor(memory, track, anchor):
            continue
        num_anchors += 1
        for way in range(1 if anchor["sensing"] == Sensing.FULL else len(_ELEVATIONS_RAD)):
            measured_rad = math.asin(min(max(anchor["toward_z"], 0.0), 1.0))
            elevation_rad = measured_rad if anchor["sensing"] == Sensing.FULL else _ELEVATIONS_RAD[way]
            hope = _begin(scene, memory, track, anchor, elevation_rad) + _ANCHOR_ODDS
            # Bearings alone say too little to rule a front out, so the first anchor's is always followed.
            unsure = anchor["sensing"] != Sensing.FULL and num_anchors == 1
            if not unsure and hope + _weigh_members(scene, memory, track, anchor) < least_odds:
                continue
            odds = _follow(scene, memory, track, anchor, elevation_rad)
            if odds > best_odds:
                best, best_odds, best_rad = anchor["serial"], odds, elevation_rad
    memory.drafts[FRONT]["count"] = 0
    if best_odds > 0:
        _follow(scene, memory, track, at(memory.heard, best), best_rad)
    return best_odds


@kernel
def _can_anchor(memory: Memory, track: Record, anchor: Record) -> bool:
    """Return whether a member has a direction, and another that may be nearly parallel to it."""
    partners = 0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        cosine = anchor["toward_x"] * heard["toward_x"] + anchor["toward_y"] * heard["toward_y"]
        cosine += anchor["toward_z"] * heard["toward_z"]
        unsure = not heard["aimed"] or max(heard["sensing"], anchor["sensing"]) != Sensing.FULL
        partners += unsure or cosine > math.cos(_PARALLEL_RAD)
    return bool(anchor["aimed"] and 2 * partners >= max(track["count"], 4))


@kernel
def _follow(scene: Scene, memory: Memory, track: Record, anchor: Record, elevation_rad: float) -> float:
    """Follow a front outward from its anchor, and last of all to the track's other members."""
    scratch, front = memory.scratch, memory.drafts[FRONT]
    own = _begin(scene, memory, track, anchor, elevation_rad)
    age_s = abs(anchor["time_s"] - memory.listeners[anchor["array"]]["front_s"])
    odds = math.log(_CALM_HZ + _STORM_HZ * math.exp(-age_s / _STORM_S)) + own
    find_district(scene, memory.scratch, anchor, _DISTRICT_ARRAYS)
    inner_m, others = 0.0, 0.0
    for outer_m in _RINGS_M:
        for index in range(scratch["num_near"]):
            post = scene.posts[scratch["near"][index]]
            apart_m = level_length(post["x_m"] - anchor["x_m"], post["y_m"] - anchor["y_m"])
            if (
                inner_m <= apart_m < outer_m
                and place_of_array(memory, track, post["array"]) == track["count"]
            ):
                others += _ask(scene, memory, anchor, post, apart_m)
        inner_m = outer_m
        if others < _HOPELESS:
            return -math.inf
    gains = _weigh_members(scene, memory, track, anchor)
    front["odds"] = odds + others + gains
    return float(min(front["odds"], own + _ANCHOR_ODDS + gains))


@kernel
def _weigh_members(scene: Scene, memory: Memory, track: Record, anchor: Record) -> float:
    """Return the log odds on the front from the track's other members, and take in those that fit."""
    front, gains = memory.drafts[FRONT], 0.0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        if heard["serial"] != anchor["serial"]:
            seen = _compare(scene, memory, anchor, heard)
            likeness = _odds(scene.laws, front, heard, seen)
            gains += math.log(1 - _DETECTION + likeness)
            if likeness > _JOIN_ODDS:
                _take(scene, memory, anchor, heard, seen)
    return gains


@kernel
def _begin(scene: Scene, memory: Memory, track: Record, anchor: Record, elevation_rad: float) -> float:
    """Start a front at its anchor. Return the anchor's log odds if one front came each second."""
    front, memory.drafts[FRONT] = memory.drafts[FRONT], track
    state, covariance = memory.scratch["front"], front["covariance"]
    # A front takes the wind into its own bearing and elevation.
    front["wind_mps"][0] = front["wind_mps"][1] = front["speed_var"] = front["wind_var"] = 0.0
    front["count"], front["members"][0], front["onset_var"] = 1, anchor["serial"], _ONSET_SIGMA_S**2
    state[_BEARING], state[_ELEVATION] = math.atan2(anchor["north"], anchor["east"]), elevation_rad
    state[_NEARNESS], state[_TIME] = 1 / _USUAL_M, anchor["time_s"]
    for i in range(4):
        for j in range(4):
            covariance[i, j] = 0.0
    measured = anchor["sensing"] == Sensing.FULL
    covariance[_BEARING, _BEARING] = anchor["bearing_var"] + _BLUR_RAD**2 / (
        math.cos(elevation_rad) ** 2 + 0.01
    )
    covariance[_ELEVATION, _ELEVATION] = (
        anchor["elevation_var"] + _BLUR_RAD**2 if measured else _ELEVATION_SIGMA_RAD**2
    )
    covariance[_NEARNESS, _NEARNESS] = (0.6 / _USUAL_M) ** 2
    covariance[_TIME, _TIME] = _ONSET_SIGMA_S**2 + anchor["clock_var"]
    _place(memory, anchor)
    # Fronts come evenly from the upper half of the sky.
    skyward = 1 / (math.tau * anchor["direction_chance"]) if measured else 1 / len(_ELEVATIONS_RAD)
    return math.log(_DETECTION * skyward / _other_hz(anchor))


@kernel
def _place(memory: Memory, anchor: Record) -> None:
    """Set the draft's source from the front's state."""
    state, front = memory.scratch["front"], memory.drafts[FRONT]
    state[_NEARNESS] = min(max(state[_NEARNESS], 1 / _FARTHEST_M), 1 / _NEAREST_M)
    range_m, source = 1 / state[_NEARNESS], front["source"]
    level_m = range_m * math.cos(state[_ELEVATION])
    source[0] = anchor["x_m"] + level_m * math.cos(state[_BEARING])
    source[1] = anchor["y_m"] + level_m * math.sin(state[_BEARING])
    source[2] = anchor["z_m"] + range_m * math.sin(state[_ELEVATION])
    source[3], front["half_range_m"] = state[_TIME] - range_m / front["speed_mps"], range_m / _RELATIVE_RANGE


@kernel
def _compare(scene: Scene, memory: Memory, anchor: Record, heard: Record) -> Comparison:
    """Return a comparison whose slopes are by the front's state."""
    front, state = memory.drafts[FRONT], memory.scratch["front"]
    seen = compare(scene.laws, front, heard)
    # What the long way does to a time, it does to the anchor's too.
    shared_var = (scene.laws["path_sigma_s_per_m"] * seen.range_m) ** 2
    return Comparison(
        seen.range_m,
        _by_state(front, state, anchor, seen.time, -shared_var),
        _by_state(front, state, anchor, seen.azimuth, _BLUR_RAD**2),
        _by_state(front, state, anchor, seen.elevation, _BLUR_RAD**2),
    )


@kernel
def _by_state(front: Record, state: Record, anchor: Record, row: Row, added_var: float) -> Row:
    source, (x, y, z, time), range_m = front["source"], row.slopes, 1 / state[_NEARNESS]
    x_m, y_m, z_m = source[0] - anchor["x_m"], source[1] - anchor["y_m"], source[2] - anchor["z_m"]
    outward = x * math.cos(state[_BEARING]) + y * math.sin(state[_BEARING])
    by_elevation = z * range_m * math.cos(state[_ELEVATION]) - outward * z_m
    by_nearness = -range_m * (x * x_m + y * y_m + z * z_m - time * range_m / front["speed_mps"])
    return Row(row.residual, row.variance + added_var, (y * x_m - x * y_m, by_elevation, by_nearness, time))


@kernel
def _other_hz(heard: Record) -> float:
    return float(heard["clutter_hz"] + heard["echo_hz"] + heard["repeat_hz"] + heard["lasting_hz"])


@kernel
def _odds(laws: Record, front: Record, heard: Record, seen: Comparison) -> float:
    """A detector may make anything of thunder, so cues do not count, and a label is the track's or any."""
    seen, label = foreseen(front, seen), (1 + label_odds(laws, front["family"], heard["family"])) / 2
    return (
        _DETECTION
        * label
        * time_density(laws, seen.time)
        * direction_odds(laws, heard, seen)
        / _other_hz(heard)
    )


@kernel
def _ask(scene: Scene, memory: Memory, anchor: Record, post: Record, apart_m: float) -> float:
    """Return the log odds on the front from one witness, and take in its report."""
    front, listener = memory.drafts[FRONT], memory.listeners[post["array"]]
    if not is_listening(listener):
        return 0.0
    arrival_s, span_s = arrival(front, post)[1], _WINDOW_S + _WINDOW_S_PER_M * apart_m
    odds, best, best_odds = 1 - _DETECTION * share_delivered(memory.scratch, arrival_s), NOBODY, _JOIN_ODDS
    for place in heard_between(memory, listener, arrival_s - span_s, arrival_s + span_s):
        serial = serial_at(memory, place)
        heard = at(memory.heard, serial)
        if not is_readable(heard, serial, front["frame"]):
            continue
        likeness = _odds(scene.laws, front, heard, _compare(scene, memory, anchor, heard))
        if heard["track"] != NOBODY and at(memory.tracks, heard["track"])["number"] != NOBODY:
            likeness *= math.exp(-max(heard["gain"], 0.0))
        odds += likeness
        if likeness > best_odds:
            best, best_odds = serial, likeness
    if best != NOBODY:
        heard = at(memory.heard, best)
        _take(scene, memory, anchor, heard, _compare(scene, memory, anchor, heard))
    return math.log(odds)


@kernel
def _take(scene: Scene, memory: Memory, anchor: Record, heard: Record, seen: Comparison) -> None:
    front = memory.drafts[FRONT]
    if front["count"] < MAX_MEMBERS:
        front["members"][front["count"]] = heard["serial"]
        front["count"] += 1
    time_weight, direction_weight = robust_weights(scene.laws, foreseen(front, seen))
    moved = update(front, seen.time, time_weight, (0.0, 0.0, 0.0, 0.0))
    moved = update(front, seen.azimuth, direction_weight, moved)
    moved = update(front, seen.elevation, direction_weight, moved)
    for i in range(4):
        memory.scratch["front"][i] += moved[i]
    _place(memory, anchor)


@kernel
def is_off_the_ground(memory: Memory, track: Record) -> bool:
    """Return whether a track has been fitted high in the air, or beyond the hearing of all its members."""
    nearest_m, farthest_m = math.inf, 0.0
    for k in range(track["count"]):
        range_m = arrival(track, at(memory.heard, track["members"][k]))[0]
        nearest_m, farthest_m = min(nearest_m, range_m), max(farthest_m, range_m)
    rough_m = _HIGHEST_M + _HIGHEST_SIGMAS * math.sqrt(track["ground_var"])
    highest_m = track["ground_m"] + max(rough_m, track["hill_m"])
    is_beyond = nearest_m > LAST_HEARD * track["half_range_m"] or farthest_m > _LONGEST_WAY_M
    return bool(is_beyond or track["source"][2] > highest_m)


@kernel
def is_front_of_shot(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether the front that was last found for a track is only that of a gun far off on the ground.

    It must come from the horizon in calm weather, and be called a shot by the track's arrays and by the rest.
    """
    front, is_calm = memory.drafts[FRONT], apart_from_front_s(memory, track) > _CALM_S
    is_low = front["count"] == 0 or memory.scratch["front"][_ELEVATION] < _HORIZON_RAD
    is_called = is_called_shot(memory, track) and is_called_shot(memory, front)
    return bool(has_few_sounds(scene) and is_calm and is_low and is_called)


@kernel
def is_front_real(memory: Memory) -> bool:
    front = memory.drafts[FRONT]
    return bool(front["odds"] > _REAL_ODDS and front["count"] >= _LEAST_REPORTS)


@kernel
def is_front_likely(memory: Memory) -> bool:
    front = memory.drafts[FRONT]
    return bool(front["odds"] > _LIKELY_ODDS and front["count"] >= _LEAST_REPORTS)


@kernel
def note_front(scene: Scene, memory: Memory) -> None:
    """Tell the arrays about the front that was last found when it passes them."""
    front, anchor = memory.drafts[FRONT], at(memory.heard, memory.drafts[FRONT]["members"][0])
    find_district(scene, memory.scratch, anchor, _TOLD_ARRAYS)
    for index in range(memory.scratch["num_near"]):
        post = scene.posts[memory.scratch["near"][index]]
        listener, source = memory.listeners[post["array"]], front["source"]
        listener["front_s"] = arrival(front, post)[1]
        listener["front_rad"] = math.atan2(source[1] - post["y_m"], source[0] - post["x_m"])


@kernel
def odds_of_rumble(memory: Memory, track: Record) -> float:
    """Return the log odds that a few reports have by chance, if they came in the rumble about a front."""
    return _RUMBLE_ODDS if is_in_rumble(memory, track) else -math.inf


@kernel
def is_in_rumble(memory: Memory, track: Record) -> bool:
    return apart_from_front_s(memory, track) < _RUMBLE_S


@kernel
def apart_from_front_s(memory: Memory, track: Record) -> float:
    """Return the time between a track's first member and the last front that passed its array."""
    heard = at(memory.heard, track["members"][0])
    return float(abs(heard["time_s"] - memory.listeners[heard["array"]]["front_s"]))


@kernel
def is_part_of_rumble(memory: Memory, track: Record) -> bool:
    """Return whether a track is likely more of a passing front, however well its reports agree.

    Every bend of a channel is a bang of its own, which comes from much the same bearing.
    """
    if not is_in_rumble(memory, track):
        return False
    cosines = 0.0
    bearing_rad = memory.listeners[at(memory.heard, track["members"][0])["array"]]["front_rad"]
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        if heard["aimed"]:
            cosines += heard["east"] * math.cos(bearing_rad) + heard["north"] * math.sin(bearing_rad)
    return bool(cosines > _ALONG_COSINE * track["count"])
