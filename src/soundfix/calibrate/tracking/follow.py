"""A Kalman filter for each clock and each region's air, run one sound at a time.

Their errors are taken to be independent afterward, which makes the cost linear in the reports. That suits a
busy site. A slow one needs `joint_filter.py`.
"""

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tracking.estimates import (
    age_air,
    clock_covariance,
    learn_gusts,
    move_air,
    state_clock,
)
from soundfix.calibrate.tracking.judge import judge_sound, rows_by_sound
from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import compiled

# Clocks that are all vague, as after a silent day, agree with their neighbours long before the error that
# they share has spread out. So one sound leaves each at least this share of the usual variance among them.
_SHARED_KEPT = 0.6
_MOST_TAKEN = 0.98  # of a clock's variance, by one report; a robust weight can exceed 1, and ask for more
# A steady wind delays sound as a slope across the clocks does, and where sounds are few the two would run off
# together. Real winds come back, so an estimate that no sound renews fades over this time.
_WIND_MEMORY_S = 900.0


def follow(association: Association, landmarks: Table, working_map: WorkingMap) -> Table:
    """Update the working map's clocks and air from trusted sounds, and their landmarks with what was solved.

    Return a `FOLLOWED` row for each report.
    """
    rows, order, starts = rows_by_sound(association, landmarks, working_map)
    _follow_sounds(landmarks, starts, order, rows, working_map.clocks, working_map.regions)
    return rows


@compiled
def _follow_sounds(
    landmarks: Table, starts: Ints, order: Ints, rows: Table, clocks: Table, weather: Table
) -> None:
    for j in range(len(landmarks)):
        landmark, members = landmarks[j], order[starts[j] : starts[j + 1]]
        air, weight = weather[landmark["region"]], landmark["weight"]
        age_air(air, landmark["time_s"], _WIND_MEMORY_S)
        _, _, by_clock, by_air = judge_sound(landmark, air, members, rows, clocks)
        least_s2 = _SHARED_KEPT**weight * _usual_variance(members, rows, clocks)
        for k in range(len(members)):
            clock, time_s = clocks[rows[members[k]]["clock"]], rows[members[k]]["array_time_s"]
            _update_clock(clock, time_s, weight * by_clock[k, 0], weight * by_clock[k, 1], least_s2)
        _update_air(air, by_air, weight)


@kernel
def _usual_variance(members: Ints, rows: Table, clocks: Table) -> float:
    """Return the harmonic mean of the variances of a sound's clocks."""
    precision = 0.0
    for member in members:
        precision += 1 / clock_covariance(clocks[rows[member]["clock"]], rows[member]["array_time_s"])[0]
    return len(members) / precision


@kernel
def _update_clock(
    clock: Table, array_time_s: float, pull: float, information: float, least_variance: float
) -> None:
    offset, both, drift = clock_covariance(clock, array_time_s)
    shrink = _MOST_TAKEN / max(offset * information, _MOST_TAKEN)
    pull, information = shrink * pull, shrink * information
    offset_s = clock["offset_s"] + clock["drift"] * (array_time_s - clock["reference_array_time_s"])
    offset_s += offset * pull
    clock["drift"] += both * pull
    information = min(information, max(1 - least_variance / offset, 0.0) / offset)
    left = 1 - offset * information
    state_clock(clock, array_time_s, offset_s, offset * left, both * left, drift - both * both * information)


@kernel
def _update_air(air: Table, by_air: Floats, weight: float) -> None:
    """Share the sound's air between the region and the gust."""
    for a in range(3):
        variance, pull, information = air["variance"][a], by_air[a, 0], by_air[a, 1]
        learn_gusts(air, a, pull, information)
        move_air(air, a, weight * variance * pull, variance - weight * variance**2 * information)
