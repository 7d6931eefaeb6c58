"""Rough odds on three reports being one sound, at a fraction of the cost of fitting and judging them.

The height is a guess and the fit takes one linear step. The odds only rank starts, and err on the high side.
"""

import math
from typing import NamedTuple

from soundfix.compiler.simd import where
from soundfix.locate.associate.heights import guess_height
from soundfix.locate.associate.starts import cross_rays, distance_m, mismatch
from soundfix.locate.fit.measure import WILD_DIRECTION_SHARE, bearing_odds, cue_density, detection
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.sources.revs import revs_hz_per_m2
from soundfix.locate.state.memory import NOBODY, Memory, at
from soundfix.locate.state.scene import Scene, label_odds
from soundfix.model.jit import inlined

Triple = tuple[Record, Record, Record]

# What hills, paths and the air add to the error of a range, at the least.
_ROUGH_M = 3.0
# Keeps the step finite when the reports leave a direction free.
_DAMPING_M = 300.0
# In squared sigmas of time and bearing together: nine true reports in ten are within it.
_FOURTH_Q = 7.0
# Two rays' crossing is about this far out, so it is never taken to be nearer to either array.
_NEAR_M = 30.0
# Rays that meet at a smaller sine than this overlap for as far as a sound carries.
_LEAST_PARALLAX = 0.3
# A run's rate is not scaled by cues, as chance is. They seldom speak against a report by more than this.
_USUAL_CUES = 2.0


class _Sight(NamedTuple):
    """A point as one report sees it. All errors are lengths."""

    x: float  # this and the next are the unit vector toward the point
    y: float
    range_m: float
    made_m: float  # when the sound was made there, times its speed
    across_m: float  # how far the report's ray passes to the left
    across_var: float
    weight: float  # the robust precision of that


class _Rough(NamedTuple):
    """A start, judged by all but the rate of sounds, the reports' cues and the chance of their detection."""

    odds: float
    family: int
    x_m: float
    y_m: float
    relative_ranges: tuple[float, float, float]


@kernel
def weigh_start(
    scene: Scene, memory: Memory, triple: Triple, x_m: float, y_m: float
) -> tuple[float, float, float]:
    """Return the odds on a sound near a point, net of what tracks would lose, and a better point."""
    laws, new = scene.laws, triple[0]
    rough = _weigh_roughly(laws, scene.regions[new["region"]], triple, x_m, y_m)
    merit = _sounds_hz_per_m2(laws, memory, new)
    if _is_beside_run(new):
        merit += revs_hz_per_m2(scene, memory, new["array"], rough.family, rough.x_m, rough.y_m)
    for k in range(3):
        heard, relative_range = triple[k], rough.relative_ranges[k]
        merit *= detection(laws, relative_range / heard["reach"]) * cue_density(laws, heard, relative_range)
    return merit * rough.odds * math.exp(-_worth(memory, triple)), rough.x_m, rough.y_m


@inlined
def most_merit(scene: Scene, memory: Memory, new: Record, triple: Triple, x_m: float, y_m: float) -> float:
    """Return a bound on `weigh_start` for a vector of triples, which all begin with the `new` report."""
    laws = scene.laws
    merit = _weigh_roughly(laws, scene.regions[new["region"]], triple, x_m, y_m).odds
    for heard in triple:
        merit *= where(math.isnan(heard["cues"][0]), 1.0, laws["cue_peak"][0])
        merit *= where(math.isnan(heard["cues"][1]), 1.0, laws["cue_peak"][1])
    return merit * (math.inf if _is_beside_run(new) else _sounds_hz_per_m2(laws, memory, new))


@kernel
def _sounds_hz_per_m2(laws: Record, memory: Memory, heard: Record) -> float:
    return float(laws["sounds_hz_per_km2"] * 1e-6 * memory.listeners[heard["array"]]["activity"])


@kernel
def _is_beside_run(heard: Record) -> bool:
    return bool(heard["lasting_hz"] > heard["clutter_hz"])


@inlined
def _weigh_roughly(laws: Record, region: Record, triple: Triple, x_m: float, y_m: float) -> _Rough:
    family, speed_mps = _likeliest_family(laws, triple), region["speed_mps"]
    var_m2 = (laws["onset_sigma_s"][family] * speed_mps) ** 2 + _ROUGH_M**2
    for heard in triple:
        var_m2 += (heard["clock_var"] * speed_mps**2 + heard["position_var"]) / 3
    z_m, slant_var_m2 = guess_height(laws, triple, x_m, y_m)
    point, var_m2 = (x_m, y_m, z_m), var_m2 + slant_var_m2
    sights = (
        _look(triple[0], region, triple[0]["time_s"], point, var_m2),
        _look(triple[1], region, triple[0]["time_s"], point, var_m2),
        _look(triple[2], region, triple[0]["time_s"], point, var_m2),
    )
    east_m, north_m, area_m2, misfit = _step(sights, var_m2)
    above = laws["kind_share"][family] * area_m2 * speed_mps**2
    below = math.tau * math.sqrt(3) * var_m2 * (1 + misfit / 4) ** 3
    half_range_m = laws["half_range_m"][family]
    ranges = (
        sights[0].range_m / (half_range_m * triple[0]["range_scale"]),
        sights[1].range_m / (half_range_m * triple[1]["range_scale"]),
        sights[2].range_m / (half_range_m * triple[2]["range_scale"]),
    )
    for k in range(3):
        heard, sight = triple[k], sights[k]
        chance_hz = heard["clutter_hz"] + heard["echo_hz"] + heard["lasting_hz"] / _USUAL_CUES
        # Nearer arrays would have spoken first.
        below *= chance_hz * heard["cue_chance"] * (1 + 4 * ranges[k] ** 2)
        q = (sight.across_m + sight.y * east_m - sight.x * north_m) ** 2 / sight.across_var
        aimed = WILD_DIRECTION_SHARE + bearing_odds(q, sight.across_var / sight.range_m**2)
        above *= label_odds(laws, family, heard["family"]) * where(heard["aimed"], aimed, 1.0)
    return _Rough(above / below, family, x_m + east_m, y_m + north_m, ranges)


@kernel
def weigh_pair(laws: Record, new: Record, other: Record, var_m2: float, speed_mps: float) -> float:
    """Return, up to a factor that is the new report's own, the odds that the other is of its sound."""
    half_range_m = laws["half_range_m"][new["family"]]
    odds = label_odds(laws, new["family"], other["family"]) / (other["clutter_hz"] + other["echo_hz"])
    apart_m = distance_m(new, other)
    if not (new["aimed"] and other["aimed"]):
        # Its time may fall anywhere in the sound's flight between the two, and its source anywhere near.
        odds *= speed_mps / (2 * apart_m + _ROUGH_M) * math.pi * half_range_m**2
        return float(odds * detection(laws, apart_m / (half_range_m * other["reach"])))
    x_m, y_m = cross_rays(new, other, other, half_range_m / 2)
    parallax = new["east"] * other["north"] - new["north"] * other["east"]
    area_m2 = math.tau / math.sqrt(parallax**2 + _LEAST_PARALLAX**2)
    for heard in (new, other):
        range_m = math.sqrt((x_m - heard["x_m"]) ** 2 + (y_m - heard["y_m"]) ** 2) + _NEAR_M
        relative_range = range_m / (half_range_m * heard["range_scale"])
        odds *= detection(laws, relative_range / heard["reach"])
        odds *= cue_density(laws, heard, relative_range) / heard["cue_chance"]
        area_m2 *= range_m
    q, sigma_m = mismatch(new, other, var_m2, speed_mps)
    return float(odds * area_m2 * speed_mps / (math.sqrt(math.tau) * sigma_m * (1 + q / 4) ** 2))


@kernel
def find_fourth(
    scene: Scene, memory: Memory, triple: Triple, num_partners: int, x_m: float, y_m: float
) -> int:
    """Return the free partner in `scratch` that best fits a triple's start, or NOBODY if none fits well."""
    region, since_s = scene.regions[triple[0]["region"]], triple[0]["time_s"]
    onset_m = scene.laws["onset_sigma_s"][_likeliest_family(scene.laws, triple)] * region["speed_mps"]
    z_m, slant_var_m2 = guess_height(scene.laws, triple, x_m, y_m)
    point, made_m = (x_m, y_m, z_m), 0.0
    for heard in triple:
        made_m += _look(heard, region, since_s, point, 1.0).made_m / 3
    best, best_q = NOBODY, _FOURTH_Q
    for k in range(num_partners):
        other = at(memory.heard, memory.scratch["partners"][k])
        if other["track"] != NOBODY or other["array"] in (triple[1]["array"], triple[2]["array"]):
            continue
        # The start's own error is about that of one report.
        var_m2 = 2 * (onset_m**2 + _ROUGH_M**2 + slant_var_m2 + other["clock_var"] * region["speed_mps"] ** 2)
        sight = _look(other, region, since_s, point, var_m2)
        q = (sight.made_m - made_m) ** 2 / var_m2 + sight.across_m**2 / sight.across_var
        if other["aimed"] and q < best_q:
            best, best_q = other["serial"], q
    return int(best)


@inlined
def _likeliest_family(laws: Record, triple: Triple) -> int:
    """Return the commonest label; of three different ones, that with the most blurred onsets."""
    a, b, c = triple[0]["family"], triple[1]["family"], triple[2]["family"]
    sigma_s = laws["onset_sigma_s"]
    blurred = where(sigma_s[a] > sigma_s[b], a, b)
    blurred = where(sigma_s[blurred] > sigma_s[c], blurred, c)
    return int(where(b == c, b, where((a == b) | (a == c), a, blurred)))


@inlined
def _look(
    heard: Record, region: Record, since_s: float, point: tuple[float, float, float], var_m2: float
) -> _Sight:
    east_m, north_m = point[0] - heard["x_m"], point[1] - heard["y_m"]
    range_m = math.sqrt(east_m**2 + north_m**2 + 1.0)
    per_m, wind = 1 / range_m, region["wind_mps"]
    x, y = east_m * per_m, north_m * per_m
    headwind = (wind[0] * x + wind[1] * y) * (1 / region["speed_mps"])
    path_m = math.sqrt(range_m**2 + where(math.isnan(point[2]), 0.0, point[2] - heard["z_m"]) ** 2)
    made_m = region["speed_mps"] * (heard["time_s"] - since_s) - path_m - range_m * headwind
    # The chord, so that a ray that points away does not look like one that points here.
    chord = math.sqrt(max(2 * (1 - heard["east"] * x - heard["north"] * y), 0.0))
    across_m = math.copysign(chord * range_m, heard["north"] * x - heard["east"] * y)
    across_var = heard["bearing_var"] * range_m**2 + var_m2
    weight = where(heard["aimed"], 5 / (4 * across_var + across_m**2), 0.0)
    return _Sight(x, y, range_m, made_m, across_m, across_var, weight)


@inlined
def _step(sights: tuple[_Sight, _Sight, _Sight], var_m2: float) -> tuple[float, float, float, float]:
    """Return the step east and north, the area of the fit, and the squared sigmas left in the times."""
    (a, b, c), per_m2 = sights, 1 / var_m2
    mean_x, mean_y, mean_m = (
        (a.x + b.x + c.x) / 3,
        (a.y + b.y + c.y) / 3,
        (a.made_m + b.made_m + c.made_m) / 3,
    )
    xx, xy, yy, x_sum, y_sum = 1 / _DAMPING_M**2, 0.0, 1 / _DAMPING_M**2, 0.0, 0.0
    for sight in sights:
        x, y, late_m, weight = sight.x - mean_x, sight.y - mean_y, sight.made_m - mean_m, sight.weight
        xx += x * x * per_m2 + weight * sight.y**2
        xy += x * y * per_m2 - weight * sight.x * sight.y
        yy += y * y * per_m2 + weight * sight.x**2
        x_sum += x * late_m * per_m2 - weight * sight.y * sight.across_m
        y_sum += y * late_m * per_m2 + weight * sight.x * sight.across_m
    determinant = xx * yy - xy * xy
    east_m, north_m = (yy * x_sum - xy * y_sum) / determinant, (xx * y_sum - xy * x_sum) / determinant
    misfit = 0.0
    for sight in sights:
        misfit += (sight.made_m - mean_m - (sight.x - mean_x) * east_m - (sight.y - mean_y) * north_m) ** 2
    return east_m, north_m, math.tau / math.sqrt(determinant), misfit * per_m2


@kernel
def _worth(memory: Memory, triple: Triple) -> float:
    """Return about the log odds that tracks would lose with these reports."""
    worth = 0.0
    for heard in triple:
        if heard["track"] != NOBODY:
            taken = 0
            for other in triple:
                taken += other["track"] == heard["track"]
            worth += max(min(heard["gain"], at(memory.tracks, heard["track"])["support"] / taken), 0.0)
    return worth
