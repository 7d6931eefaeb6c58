"""Decides whether a located bang is a gunshot, from its arrays' labels, levels, ranges, bearings and onsets.

An array cannot tell a knock nearby from a shot far off, so it calls many real shots `other`. The site knows
the ranges, and with them the level at the source. The louder that is, the fewer `gunshot` labels are needed.
The feed applies this rule to the lines of every solver, and the live locator asks it when a line needs a
revision. See journal/deciding-a-sounds-kind.md.
"""

import math

import numpy as np

from soundfix.locate.fit.aloft import is_aloft
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.model.arrays import Floats, Table
from soundfix.model.report import GUNSHOT_KIND, OTHER_KIND

LOUDEST_ANIMAL_DB = 108.0
"""At 1 m. A quieter bang is a gunshot only if that is its commonest label."""
LASTING_S = 1.0
"""A report of at least this duration is of a sound that goes on, and its time may be no onset."""

_LOSS_DB_PER_M = 0.01  # This is lost to the air and the foliage, below 1 kHz.
_NEAREST_M = 20.0  # A shorter range is mostly the fix's own error.
# A bang of the first level at 1 m needs no `gunshot` label. It may be quieter by the second for each
# hundredth of its labels that are `gunshot`, not counting the third number of them, which may be chance.
_SURE_SHOT_DB, _DB_PER_PERCENT, _CHANCE_LABELS = 126.0, 0.5, 2
# A bang whose level cannot be known is given this one, so that about two labels in five make it a gunshot.
_UNKNOWN_DB = 112.0
# A line that is a gunshot stays one though it is this much too quiet, so that its kind does not flicker.
_KEPT_DB = 8.0
# Fewer reports than this neither fix a level nor outweigh the labels that a line began with.
LEAST_REPORTS = 5
# A level is believed only of a sound that has an array within the first range, since thunder can pass for a
# bang beyond the arrays. It must also have carried the second, since the arrays' gains may be overstated.
_AMONG_M, _CARRIES_M = 500.0, 400.0
# Levels must fall with the range by this share of what they should, as they do not in rain or thunder. The
# pairs of arrays in which the nearer is the louder must also outnumber chance by so many standard deviations.
_FALLING_SHARE, _FALLING_SIGMAS = 0.6, 1.6
_MOST_APART_DB = 40.0  # A greater difference between two levels may be a broken array's.
_RAISED_SINE = 0.2  # A bang is not on the ground if most of its bearings are steeper than this.


@kernel
def level_at_source_db(level_db: float, range_m: float) -> float:
    """Return a level as it was at 1 m."""
    return level_db + 20 * math.log10(max(range_m, _NEAREST_M)) + _LOSS_DB_PER_M * range_m


@kernel
def kind_of_bang(commonest: int, was_shot: bool, reports: Table, ranges_m: Floats) -> int:
    """Return the kind of a bang, given its commonest label and whether its last line was a gunshot.

    Only `other` is ever overruled, since any other label names something that a detector has recognised.
    A range is NaN where it is not known.
    """
    count, num_shots, num_skyward = len(reports), 0, 0
    if commonest != OTHER_KIND or count < LEAST_REPORTS:
        return GUNSHOT_KIND if was_shot and commonest == OTHER_KIND else commonest
    for row in range(count):
        num_shots += reports[row]["kind"] == GUNSHOT_KIND
        num_skyward += reports[row]["doa"][2] > _RAISED_SINE
    if was_shot and 3 * num_shots >= count:
        return GUNSHOT_KIND
    if 2 * num_skyward > count and not was_shot:
        return OTHER_KIND
    percent = 100 * max(num_shots - _CHANCE_LABELS, 0) / count
    needed_db = max(_SURE_SHOT_DB - _DB_PER_PERCENT * percent - _KEPT_DB * was_shot, LOUDEST_ANIMAL_DB)
    num_levels, num_loud = _count_levels(reports, ranges_m, needed_db)
    if num_levels >= LEAST_REPORTS and 2 * num_loud <= num_levels:
        return OTHER_KIND
    is_loud = num_levels >= LEAST_REPORTS and (was_shot or _is_from_a_point(reports, ranges_m))
    return GUNSHOT_KIND if is_loud or needed_db <= _UNKNOWN_DB else OTHER_KIND


@kernel
def needs_ground(commonest: int, kind: int, was_shot: bool) -> bool:
    """Return whether `kind_of_bang` has newly overruled the labels, which it may not for a bang aloft."""
    return kind != commonest and not was_shot


@kernel
def _count_levels(reports: Table, ranges_m: Floats, least_db: float) -> tuple[int, int]:
    """Return how many reports give a level at the source, and how many of those are loud and brief."""
    num_levels = num_loud = 0
    for row in range(len(reports)):
        report = reports[row]
        level_db = level_at_source_db(report["level_db"], ranges_m[row])
        num_levels += math.isfinite(level_db)
        # A detector that gives its window as every sound's duration still calls a shot a shot.
        is_lasting = report["duration_s"] >= LASTING_S and report["kind"] != GUNSHOT_KIND
        num_loud += level_db >= least_db and not is_lasting
    return num_levels, num_loud


@kernel
def _is_from_a_point(reports: Table, ranges_m: Floats) -> bool:
    """Return whether the levels are those of one source among the arrays, which fall with the range."""
    nearest_m, farthest_m, count, surplus, falls, losses = math.inf, 0.0, 0, 0.0, 0.0, 0.0
    for row in range(len(reports)):
        if not math.isfinite(reports[row]["level_db"] + ranges_m[row]):
            continue
        nearest_m, farthest_m, count = (
            min(nearest_m, ranges_m[row]),
            max(farthest_m, ranges_m[row]),
            count + 1,
        )
        for other in range(row):
            fall_db = reports[other]["level_db"] - reports[row]["level_db"]
            loss_db = level_at_source_db(0.0, ranges_m[row]) - level_at_source_db(0.0, ranges_m[other])
            if math.isfinite(fall_db + loss_db):
                surplus += np.sign(fall_db * loss_db)
                falls += min(max(fall_db, -_MOST_APART_DB), _MOST_APART_DB) * loss_db
                losses += loss_db**2
    # This is the standard deviation of Kendall's score.
    by_chance = math.sqrt(count * (count - 1) * (2 * count + 5) / 18)
    is_falling = surplus > _FALLING_SIGMAS * by_chance and falls > _FALLING_SHARE * losses
    return bool(is_falling and nearest_m < _AMONG_M and farthest_m > _CARRIES_M)


@kernel
def kind_of_track(laws: Record, memory: Memory, track: Record, was_shot: bool) -> int:
    """Return `kind_of_bang` for a track or a draft as it stands, though it has not been fitted again."""
    count, source, scratch = track["count"], track["source"], memory.scratch
    num_shots = num_alike = 0
    for k in range(count):
        kind = at(memory.heard, track["members"][k])["kind"]
        num_shots, num_alike = num_shots + (kind == GUNSHOT_KIND), num_alike + (kind == track["kind"])
    commonest = GUNSHOT_KIND if num_shots > num_alike else track["kind"]
    if commonest != OTHER_KIND:
        return int(commonest)
    reports, ranges_m = scratch["judged"][:count], scratch["judged_ranges_m"][:count]
    for k in range(count):
        heard, reports[k] = at(memory.heard, track["members"][k]), at(memory.reports, track["members"][k])
        x_m, y_m, z_m = heard["x_m"] - source[0], heard["y_m"] - source[1], heard["z_m"] - source[2]
        ranges_m[k] = math.sqrt(x_m * x_m + y_m * y_m + z_m * z_m)
    kind = kind_of_bang(commonest, was_shot, reports, ranges_m)
    if not needs_ground(commonest, kind, was_shot):
        return kind
    ways, speed_mps = scratch["ways"][:count], track["speed_mps"]
    for k in range(count):
        heard, way = at(memory.heard, track["members"][k]), ways[k]
        way["x_m"], way["y_m"] = heard["x_m"] - source[0], heard["y_m"] - source[1]
        way["length_m"] = speed_mps * (heard["time_s"] - source[3])
        way["variance_m2"] = speed_mps**2 * heard["clock_var"] + heard["position_var"]
    return OTHER_KIND if is_aloft(ways, laws["ground_slope"], False, scratch["way_sums"]) else kind
