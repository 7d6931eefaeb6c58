"""Chooses a layout, and works out what it needs and gives."""

import math
from dataclasses import dataclass

import numpy as np

from soundfix.formats.plans import Expected, Plan
from soundfix.model.arrays import Floats
from soundfix.model.errors import InputError
from soundfix.model.report import MAX_ARRAYS
from soundfix.plan.forecast import FINEST_M, LEAST_HEARERS, Forecast, forecast
from soundfix.plan.ground import Ground

MIN_ARRAYS = 8
GAP_CHANCE = 0.9
"""Ground is a gap if a shot there is located with less than this chance."""

_NUM_CELLS = 20_000
# Arrays that are closer than this share their errors, so more of them gain nothing.
_LEAST_SPACING_M = 60.0
_SEARCH_RATIO = 1.02
# Each array should hear this many test sounds, which is three a km² at a range of 770 m.
_TEST_SOUNDS_HEARD = 5.6
_DAY_S = 86_400.0
# One 11-byte report by LoRaWAN, at 125 kHz and the coding rate 4/5, by spreading factor.
_AIRTIME_S = {7: 0.062, 9: 0.206, 10: 0.371, 12: 1.483}
# A detector's false alarms, which it reports like any sound.
FALSE_ALARMS_A_DAY = 50.0


@dataclass(frozen=True, slots=True)
class Habits:
    """What the trust knows or assumes of its forest and its arrays."""

    range_m: float
    sounds_per_km2_day: float
    heartbeat_s: float


def make_plan(ground: Ground, num_arrays: int, habits: Habits) -> tuple[Plan, Forecast]:
    """Return the plan, and the forecast for each of its cells."""
    if num_arrays > (most := _most_arrays(ground)):
        raise InputError(f"this outline takes at most {most:,} arrays, about {_LEAST_SPACING_M:g} m apart")
    arrays_m, (cells_m, cell_m) = ground.spread(num_arrays), ground.cells(_NUM_CELLS)
    result, area_m2 = forecast(arrays_m, cells_m, habits.range_m), ground.outline_m.area
    num_sounds = min(_TEST_SOUNDS_HEARD * area_m2 / (math.pi * habits.range_m**2), num_arrays)
    digits = len(str(num_arrays))
    plan = Plan(
        origin=ground.origin,
        area_m2=round(area_m2),
        range_m=habits.range_m,
        sounds_per_km2_day=habits.sounds_per_km2_day,
        heartbeat_s=habits.heartbeat_s,
        expected=_sum_up(result),
        arrays={f"a{number:0{digits}}": place for number, place in enumerate(_pairs(arrays_m), 1)},
        test_sounds=_pairs(ground.spread(max(math.ceil(num_sounds), LEAST_HEARERS))),
        cell_m=cell_m,
        cells=_pairs(cells_m),
    )
    return plan, result


def fewest_arrays(ground: Ground, accuracy_m: float, range_m: float) -> int:
    """Return about the fewest that give nine tenths of the ground this semi-major axis, with few gaps."""
    if accuracy_m <= FINEST_M:
        raise InputError(
            f"phone fixes share an error, so no layout gives a semi-major axis under {FINEST_M:.1f} m"
        )
    cells_m, most = ground.cells(_NUM_CELLS)[0], _most_arrays(ground)

    def suffices(count: int) -> bool:
        expected = _sum_up(forecast(ground.spread(count), cells_m, range_m))
        return (expected.most_semi_major_m or math.inf) <= accuracy_m and expected.gap_share <= 1 - GAP_CHANCE

    enough = min(max(MIN_ARRAYS, round(2 * ground.outline_m.area / range_m**2)), most)
    too_few = MIN_ARRAYS - 1
    while not suffices(enough):
        if enough == most:
            raise InputError(
                f"{most:,} arrays, the most that this outline takes, do not give {accuracy_m:g} m"
            )
        too_few, enough = enough, min(2 * enough, most)
    while enough > max(too_few + 1, too_few * _SEARCH_RATIO):
        middle = (too_few + enough) // 2
        too_few, enough = (too_few, middle) if suffices(middle) else (middle, enough)
    return enough


def reports_a_day(plan: Plan) -> float:
    """Return how many one array sends."""
    heard_km2 = min(math.pi * plan.range_m**2, plan.area_m2) / 1e6
    return _DAY_S / plan.heartbeat_s + plan.sounds_per_km2_day * heard_km2 + FALSE_ALARMS_A_DAY


def airtime_shares(plan: Plan) -> dict[int, float]:
    """Return the share of the time for which one array sends, by LoRaWAN's spreading factor."""
    return {factor: reports_a_day(plan) * seconds / _DAY_S for factor, seconds in _AIRTIME_S.items()}


def _most_arrays(ground: Ground) -> int:
    return int(np.clip(ground.outline_m.area / _LEAST_SPACING_M**2, MIN_ARRAYS, MAX_ARRAYS))


def _sum_up(result: Forecast) -> Expected:
    median_m, most_m = np.quantile(result.semi_major_m, [0.5, 0.9], method="higher").round(1).tolist()
    return Expected(
        located_share=round(float(result.heard.mean()), 4),
        gap_share=round(float((result.heard < GAP_CHANCE).mean()), 4),
        median_semi_major_m=median_m if math.isfinite(median_m) else None,
        most_semi_major_m=most_m if math.isfinite(most_m) else None,
    )


def _pairs(points_m: Floats) -> list[tuple[float, float]]:
    return [(x_m, y_m) for x_m, y_m in points_m.round(1).tolist()]
