"""A quiet forest: arrays dropped over days, a few shots a day, reboots, battery rounds and test sounds.

Times are seconds from the world's start. Each seed draws its own value from every range here.
"""

from dataclasses import replace

import numpy as np
from scipy.cluster.vq import kmeans2
from scipy.spatial.transform import Rotation

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.simulator.fleet import CHANGE, Fleet, draw_clocks, in_order
from soundfix.simulator.land import Land
from soundfix.simulator.laws import Laws
from soundfix.simulator.rollout import sweep
from soundfix.simulator.scenario import DAY_S, Radio, Scenario

_SHIFT_S = 8 * 3600.0  # a crew's working day
_ARRAYS_PER_SHIFT = 60  # whose batteries one crew changes; a large site has a crew for each five shifts
_MOST_ROUND_SHIFTS = 5
_HEARTBEAT_S = (120.0, 900.0)
_TRAFFIC = (0.6, 1.6)  # times the scenario's rate of shots
_STRAYS_PER_DAY = (1.0, 20.0)  # of one array
_CLOCK_ERROR_S = (3.0, 600.0)  # the most by which a clock that was set by hand is out
_DAYS_BETWEEN_REBOOTS = (4.0, 30.0)  # of one array, for no outside cause
_CRASH_S = (5.0, 60.0)  # an array is off for this long before such a reboot
_BATTERY_CHANGE_S = (60.0, 600.0)
_REHUNG_SHARE = (0.0, 0.2)  # of the arrays, which face another way after a battery change
_CLOCKLESS_SHARE = (0.0, 0.3)  # of the arrays, which wake in 1970
_TEST_SOUND_GAP_S = (180.0, 600.0)  # the walk from one test sound to the next


def draw_quiet(scenario: Scenario, rng: np.random.Generator) -> Scenario:
    """Return the scenario with this seed's radio, traffic and period of heartbeats."""
    radio = Radio(
        median_delay_s=_log_uniform(rng, (0.15, 1.2)),
        log_spread=rng.uniform(0.15, 0.6),
        late_share=rng.uniform(0.01, 0.06),
        late_mean_s=rng.uniform(3, 15),
        lost_share=rng.uniform(0.01, 0.12),
        detector_delay_s=rng.uniform(0, 0.2),
    )
    heartbeat_s, traffic = round(_log_uniform(rng, _HEARTBEAT_S)), _log_uniform(rng, _TRAFFIC)
    return replace(
        scenario,
        radio=radio,
        heartbeat_s=heartbeat_s if scenario.heartbeat_s is None else scenario.heartbeat_s,
        events_per_array_s=traffic * scenario.events_per_array_s,
    )


def with_strays(laws: Laws, rng: np.random.Generator) -> Laws:
    """Twigs and birds set off a detector all day, whether or not there are shots."""
    return replace(laws, stray_hz=_log_uniform(rng, _STRAYS_PER_DAY) / DAY_S)


def as_quiet_fleet(fleet: Fleet, scenario: Scenario, rng: np.random.Generator, start_unix_s: float) -> Fleet:
    """Return the fleet dropped one array at a time, with radios of their own and reboots to come."""
    count, route = scenario.num_arrays, sweep(fleet.placements["position_m"][:, :2])
    devices, placements, clocks = fleet.devices.copy(), fleet.placements.copy(), fleet.clocks.copy()
    devices["log_delay"] = rng.normal(0, rng.uniform(0.03, 0.3), count)
    devices["log_scatter"] = rng.normal(0, 0.3, count)
    devices["seasonal_drift"] = rng.uniform(1e-6, 5e-6) * rng.lognormal(0, 0.3, count)
    shifts = np.ceil(scenario.drop_share * scenario.duration_s / DAY_S)
    dropped_s = _visits_s(count, shifts, min(_SHIFT_S, scenario.drop_share * scenario.duration_s))
    placements["from_s"][route] = clocks["from_s"][route] = dropped_s
    clock_error_s = _log_uniform(rng, _CLOCK_ERROR_S)
    clocks["offset_s"] = rng.uniform(-clock_error_s, clock_error_s, count)

    crashes, visits = _crashes(scenario, rng), _battery_changes(scenario, route, rng)
    reboots = in_order(np.concatenate([crashes, visits]))
    reboots = reboots[reboots["from_s"] - reboots["off_s"] > placements["from_s"][reboots["array"]]]
    array = reboots["array"]
    reboots["boot"] = clocks["boot"][array] + 1 + np.arange(len(array)) - np.searchsorted(array, array)
    reboots["first_seq"], reboots["drift"] = 0, clocks["drift"][array]
    clockless = rng.random(count) < rng.uniform(*_CLOCKLESS_SHARE)
    reboots["offset_s"] = np.where(clockless[array], -start_unix_s - reboots["from_s"], reboots["offset_s"])

    rehung = visits[rng.random(len(visits)) < rng.uniform(*_REHUNG_SHARE)]
    rehung = rehung[np.isin(rehung["array"] + 1j * rehung["from_s"], array + 1j * reboots["from_s"])]
    changes = [(row["array"], "reboot", row["from_s"], np.inf) for row in reboots]
    changes += [(row["array"], "turn", row["from_s"], np.inf) for row in rehung]
    return replace(
        fleet,
        devices=devices,
        placements=_turned(placements, rehung, rng),
        clocks=in_order(np.concatenate([clocks, reboots])),
        changes=np.array(changes, CHANGE),
    )


def draw_test_sounds(scenario: Scenario, land: Land, fleet: Fleet, rng: np.random.Generator) -> Floats:
    """Return (n, 3) rows of time, x and y: a walk over the whole site, once the last array hangs."""
    count = round(scenario.test_sounds_per_km2 * scenario.area_m2 / 1e6)
    if not count:
        return np.zeros((0, 3))
    spread_m, _ = kmeans2(land.scatter(rng, 30 * count), count, minit="++", rng=rng)
    xy_m = spread_m + rng.normal(0, 0.15 * np.sqrt(scenario.area_m2 / count), (count, 2))
    first = np.diff(fleet.placements["array"], prepend=-1) != 0
    crews = np.ceil(count * _TEST_SOUND_GAP_S[1] / _SHIFT_S)
    gaps_s = rng.uniform(*_TEST_SOUND_GAP_S, count) / crews
    blasts = np.column_stack([fleet.placements["from_s"][first].max() + gaps_s.cumsum(), xy_m[sweep(xy_m)]])
    return blasts.compress(blasts[:, 0] < scenario.duration_s, axis=0)


def _log_uniform(rng: np.random.Generator, span: tuple[float, float]) -> float:
    return float(np.exp(rng.uniform(*np.log(span))))


def _visits_s(count: int, shifts: float, shift_s: float = _SHIFT_S) -> Floats:
    """Return when a crew that works one shift a day comes to each of so many places."""
    day, within = np.divmod(np.arange(count) * shifts / count, 1)
    visits_s: Floats = day * DAY_S + within * shift_s
    return visits_s


def _crashes(scenario: Scenario, rng: np.random.Generator) -> Table:
    mean_gap_s = _log_uniform(rng, _DAYS_BETWEEN_REBOOTS) * DAY_S
    mean_gap_s = scenario.reboot_days * DAY_S if scenario.reboot_days else mean_gap_s
    counts = rng.poisson(scenario.duration_s / mean_gap_s, scenario.num_arrays)
    array = np.repeat(np.arange(scenario.num_arrays), counts)
    return _reboots(rng, array, rng.uniform(0, scenario.duration_s, len(array)), _CRASH_S)


def _battery_changes(scenario: Scenario, route: Ints, rng: np.random.Generator) -> Table:
    period_s = scenario.battery_days * DAY_S or np.inf
    rounds_s = period_s * np.arange(1, scenario.duration_s / period_s)
    shifts = min(np.ceil(len(route) / _ARRAYS_PER_SHIFT), _MOST_ROUND_SHIFTS)
    time_s = (rounds_s[:, None] + _visits_s(len(route), shifts)).ravel()
    due = time_s < scenario.duration_s
    return _reboots(rng, np.tile(route, len(rounds_s))[due], time_s[due], _BATTERY_CHANGE_S)


def _reboots(rng: np.random.Generator, array: Ints, time_s: Floats, off_s: tuple[float, float]) -> Table:
    reboots = draw_clocks(rng, array, np.zeros(len(array), np.int64), time_s)
    reboots["off_s"] = rng.uniform(*off_s, len(array))
    return reboots


def _turned(placements: Table, rehung: Table, rng: np.random.Generator) -> Table:
    """Return the placements with one more for each rehanging, on the same spot and facing any way."""
    after = placements[rehung["array"]]
    after["from_s"] = rehung["from_s"]
    if len(after):
        turn = Rotation.from_rotvec(rng.uniform(0, 2 * np.pi, (len(after), 1)) * [0, 0, 1])
        before = Rotation.from_quat(after["orientation"], scalar_first=True)
        after["orientation"] = (turn * before).as_quat(scalar_first=True)
    placements = in_order(np.concatenate([placements, after]))
    followed = np.flatnonzero(np.diff(placements["array"]) == 0)
    placements["until_s"][followed] = placements["from_s"][followed + 1]
    return placements
