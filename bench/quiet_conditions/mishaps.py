"""What may befall the arrays of a quiet site. Each takes the fleet and a time, and returns the new fleet."""

from dataclasses import replace

import numpy as np
from scipy.spatial.transform import Rotation

from bench.second_world.fleet import Change, nearest_first
from bench.second_world.landscape import heading
from bench.second_world.scenarios import DAY_S, log_uniform

OUTAGE_S = 6 * 3600.0


def _with(fleet, changes):
    return replace(fleet, changes=sorted([*fleet.changes, *changes], key=lambda change: change.time_s))


def _district(fleet, share, rng):
    places_m = fleet.xyz_m[: len(fleet.names)]
    nearest = np.argsort(np.linalg.norm(places_m - rng.choice(places_m), axis=1))
    return nearest[: round(share * len(nearest))].tolist()


def _rehung(fleet, array, time_s, rng, xyz_m=None):
    """It faces any way afterwards. With no new place, it stays on its spot."""
    last, until_s = np.flatnonzero(fleet.array == array)[-1], fleet.until_s.copy()
    until_s[last] = time_s
    turn = Rotation.from_euler("zxy", [rng.uniform(0, 2 * np.pi), *rng.normal(0, 0.08, 2)])
    return replace(
        _with(fleet, [Change(array, "turn" if xyz_m is None else "move", time_s)]),
        array=np.append(fleet.array, array),
        from_s=np.append(fleet.from_s, time_s),
        until_s=np.append(until_s, np.inf),
        xyz_m=np.vstack([fleet.xyz_m, fleet.xyz_m[last] if xyz_m is None else xyz_m]),
        map_from_array=np.vstack([fleet.map_from_array, turn.as_quat()]),
    )


def _stepped(fleet, arrays, step_s, time_s, rng):
    spread_s = log_uniform(rng, 0.1, 20)
    return _with(
        fleet, [Change(each, "step", time_s + rng.uniform(0, spread_s), step_s=step_s) for each in arrays]
    )


def steps(fleet, ground, time_s, rng):
    """A quarter to a half of the clocks step by about a second."""
    arrays = np.flatnonzero(rng.random(len(fleet.names)) < rng.uniform(0.25, 0.5)).tolist()
    return _stepped(fleet, arrays, float(rng.choice([-1, 1]) * rng.uniform(0.7, 1.3)), time_s, rng)


def leap(fleet, ground, time_s, rng):
    """All clocks step together: between GPS time and UTC, by an hour, or by years."""
    step_s = float(rng.choice([-1, 1]) * rng.choice([18, 3600, 1024 * 7 * DAY_S]))
    return _stepped(fleet, range(len(fleet.names)), step_s, time_s, rng)


def power_cut(fleet, ground, time_s, rng):
    off_s, arrays = float(log_uniform(rng, 30, 1800)), _district(fleet, rng.choice([0.5, 1]), rng)
    return _with(fleet, [Change(each, "reboot", time_s + rng.uniform(0, 20), off_s=off_s) for each in arrays])


def outage(fleet, ground, time_s, rng):
    """The backhaul is down for hours, and the queue is then sent with no ages."""
    return _with(fleet, [Change(n, "outage", time_s, time_s + OUTAGE_S) for n in range(len(fleet.names))])


def reboot_in_outage(fleet, ground, time_s, rng):
    return power_cut(outage(fleet, ground, time_s, rng), ground, time_s + OUTAGE_S / 3, rng)


def turned(fleet, ground, time_s, rng):
    """A crew rehangs half or all of the arrays on their spots, and switches none off."""
    for number, array in enumerate(_district(fleet, rng.choice([0.5, 1]), rng)):
        fleet = _rehung(fleet, array, time_s + 300 * number, rng)
    return fleet


def swapped(fleet, ground, time_s, rng):
    """A crew changes the batteries of half the site, and hangs each array on the next one's spot."""
    route = nearest_first(np.array(_district(fleet, 0.5, rng)), fleet.xyz_m[:, :2])
    for number, (array, spot) in enumerate(zip(route.tolist(), np.roll(route, -1), strict=True)):
        fleet = _rehung(fleet, array, at_s := time_s + 900 * (number + 1), rng, fleet.xyz_m[spot])
        fleet = _with(fleet, [Change(array, "reboot", at_s, off_s=880.0)])
    return fleet


def churn(fleet, ground, time_s, rng):
    """Within an hour, three arrays are carried off, two are turned, and three clocks step."""
    chosen = rng.permutation(len(fleet.names)).tolist()
    for array in chosen[:3]:
        xy_m = fleet.xyz_m[array, :2] + log_uniform(rng, 10, 500) * heading(rng.uniform(0, 2 * np.pi, 1))
        fleet = _rehung(fleet, array, time_s + rng.uniform(0, 3600), rng, ground.lift(xy_m, np.full(1, 3.0)))
    for array in chosen[3:5]:
        fleet = _rehung(fleet, array, time_s + rng.uniform(0, 3600), rng)
    for array in chosen[5:8]:
        step_s = float(rng.choice([-1, 1]) * log_uniform(rng, 0.03, 2.5))
        fleet = _stepped(fleet, [array], step_s, time_s + rng.uniform(0, 3600), rng)
    return fleet


MISHAPS = {
    each.__name__.replace("_", "-"): each
    for each in (steps, leap, power_cut, outage, reboot_in_outage, turned, swapped, churn)
}
