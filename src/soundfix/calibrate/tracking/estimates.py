"""The map's estimates of a clock and of a region's air, and the steps that any filter takes on them."""

import math

from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Table

# The air takes a random walk, in (m/s)² a second, that lets it follow a front within a minute or two.
AIR_WALK = (4e-4, 1e-3, 1e-3)
MAX_AIR_VARIANCE = (6.0**2, 3.0**2, 3.0**2)
LEAST_OFFSET_VARIANCE = 1e-10  # in square seconds, against rounding
_GUST_MEMORY = 0.995  # for each sound
_PRIOR_SOUNDS = 10  # what is known of the gusts is worth at least so many perfect ones
# The locator's air is up to an epoch old. What the estimate usually moves in that time is its error too.
_SWING_S = 30.0
_SWING_MEMORY_S = 120.0
_GUST_VARIANCE = (0.05**2, 6.0**2)  # from still air to a storm


@kernel
def clock_covariance(clock: Table, array_time_s: float) -> tuple[float, float, float]:
    """Return the variance of the offset at this time, its covariance with the drift, and the drift's."""
    since_s = array_time_s - clock["reference_array_time_s"]
    unheard_s, walk = max(array_time_s - clock["updated_array_time_s"], 0.0), clock["wander"] ** 2
    drift = clock["drift_sigma"] ** 2
    return (
        clock["offset_sigma_s"] ** 2 + drift * since_s**2 + walk * unheard_s**3 / 3,
        drift * since_s + walk * unheard_s**2 / 2,
        drift + walk * unheard_s,
    )


@kernel
def state_clock(
    clock: Table, array_time_s: float, offset_s: float, offset: float, both: float, drift: float
) -> None:
    """Write an offset and a `clock_covariance`, as of the moment at which their errors are independent."""
    back_s = both / drift
    clock["reference_array_time_s"], clock["offset_s"] = (
        array_time_s - back_s,
        offset_s - clock["drift"] * back_s,
    )
    clock["offset_sigma_s"], clock["drift_sigma"] = (
        math.sqrt(max(offset - both * back_s, LEAST_OFFSET_VARIANCE)),
        math.sqrt(drift),
    )
    clock["updated_array_time_s"] = max(array_time_s, clock["updated_array_time_s"])


@kernel
def age_air(air: Table, time_s: float, wind_memory_s: float) -> None:
    """Bring a region's air forward to this time."""
    passed_s = max(time_s - air["air_time_s"], 0.0)
    air["air_time_s"] += passed_s
    for axis in range(2):
        air["wind_mps"][axis] *= math.exp(-passed_s / wind_memory_s)
    for a in range(3):
        air["variance"][a] = min(air["variance"][a] + AIR_WALK[a] * passed_s, MAX_AIR_VARIANCE[a])
        lately = 1 - math.exp(-passed_s / _SWING_MEMORY_S)
        air["swing_variance"][a] += lately * (air["swing"][a] ** 2 - air["swing_variance"][a])
        air["swing"][a] *= math.exp(-passed_s / _SWING_S)


@kernel
def learn_gusts(air: Table, part: int, pull: float, information: float) -> None:
    """Take a Fisher scoring step on the variance of one sound's air about the region's."""
    prior = air["variance"][part] + air["gust_variance"][part]
    known = air["gust_information"][part] = _GUST_MEMORY * air["gust_information"][part] + information**2
    gust = air["gust_variance"][part] + (pull**2 - information) / max(known, _PRIOR_SOUNDS / prior**2)
    air["gust_variance"][part] = min(max(gust, _GUST_VARIANCE[0]), _GUST_VARIANCE[1])


@kernel
def move_air(air: Table, part: int, step_mps: float, variance: float) -> None:
    """Correct the speed or one part of the wind, and restate the sigmas."""
    if part == 0:
        air["speed_mps"] += step_mps
    else:
        air["wind_mps"][part - 1] += step_mps
    air["swing"][part] += step_mps
    air["variance"][part] = variance
    air["speed_sigma_mps"] = math.sqrt(_stale_variance(air, 0))
    air["wind_sigma_mps"] = math.sqrt((_stale_variance(air, 1) + _stale_variance(air, 2)) / 2)


@kernel
def _stale_variance(air: Table, part: int) -> float:
    """Return the variance of a sound's air about the estimate that an epoch carries."""
    return float(air["variance"][part] + air["gust_variance"][part] + 2 * air["swing_variance"][part])
