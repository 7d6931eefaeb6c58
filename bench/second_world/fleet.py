"""The arrays: where they hang, and what happens to them.

Placement `i` is the first placement of array `i`. Later placements follow those.
"""

from dataclasses import dataclass

import numpy as np
from numpy.random import Generator
from scipy.spatial.transform import Rotation

from .landscape import Ground, heading
from .scenarios import Floats, Ints, Scenario

MIN_SPACING_M = 70.0  # nobody hangs two arrays closer
MAX_TILT_RAD = np.radians(30)
ROLLOUT_DAYS = 3
UPSIDE_DOWN_SHARE = 0.08
DISTRICT_SHARE = 0.06  # of the arrays, on one power line or gateway


@dataclass(frozen=True)
class Change:
    """Something that befalls an array. Only an outage has an end, and a step may have its size planned."""

    array: int
    what: str
    time_s: float
    until_s: float | None = None
    step_s: float | None = None
    off_s: float | None = None  # before a reboot, if it is planned


@dataclass(frozen=True)
class Fleet:
    """Names by array, and everything else by placement."""

    names: list[str]
    array: Ints
    from_s: Floats
    until_s: Floats
    xyz_m: Floats
    map_from_array: Floats  # unit quaternions, x, y, z, w
    changes: list[Change]
    walks: list[Ints]  # in a rollout, the arrays that one ranger hangs in one shift, in order
    clones: tuple[tuple[int, int], ...] = ()  # a copy and its original, which share a boot counter


def deploy(scenario: Scenario, ground: Ground, rng: Generator) -> Fleet:
    """Hang the arrays, and plan their moves and faults."""
    count = scenario.arrays
    xy_m = _spaced_points(count, ground, rng)
    walks, from_s = _rollout(scenario, xy_m, rng) if scenario.rollout else ([], np.zeros(count))
    changes = _churn(scenario, xy_m, rng) if scenario.churn else []
    xyz_m = ground.lift(xy_m, rng.uniform(2, 9, count))
    rehung = [change for change in changes if change.what in {"move", "turn"}]
    again = np.array([change.array for change in rehung], dtype=np.int64)
    again_s = np.array([change.time_s for change in rehung])
    moved = np.array([change.what == "move" for change in rehung], dtype=bool)
    carry_m = np.exp(rng.uniform(np.log(10), np.log(500), (len(again), 1)))
    new_xy_m = xy_m[again] + carry_m * heading(rng.uniform(0, 2 * np.pi, len(again)))
    new_xyz_m = ground.lift(new_xy_m, rng.uniform(2, 9, len(again)))
    until_s = np.full(count + len(again), np.inf)
    until_s[again] = again_s
    return Fleet(
        names=[f"u-{number:06x}" for number in rng.choice(2**24, count, replace=False)],
        array=np.concatenate([np.arange(count), again]),
        from_s=np.concatenate([from_s, again_s]),
        until_s=until_s,
        xyz_m=np.concatenate([xyz_m, np.where(moved[:, None], new_xyz_m, xyz_m[again])]),
        map_from_array=_orientations(len(until_s), UPSIDE_DOWN_SHARE * scenario.rollout, rng),
        changes=changes,
        walks=walks,
    )


def _spaced_points(count: int, ground: Ground, rng: Generator) -> Floats:
    points_m = ground.scatter(1, rng)
    while len(points_m) < count:
        candidate_m = ground.scatter(1, rng)
        if np.linalg.norm(points_m - candidate_m, axis=1).min() > MIN_SPACING_M:
            points_m = np.concatenate([points_m, candidate_m])
    return points_m


def _orientations(count: int, upside_down_share: float, rng: Generator) -> Floats:
    tilt_rad = MAX_TILT_RAD * rng.beta(1.3, 2.0, count)
    tilt_rad = np.where(rng.random(count) < upside_down_share, np.pi - tilt_rad, tilt_rad)
    lean_rad, spin_rad = rng.uniform(0, 2 * np.pi, (2, count))
    angles_rad = np.column_stack([lean_rad, tilt_rad, spin_rad])
    return np.asarray(Rotation.from_euler("ZYZ", angles_rad).as_quat())


def _rollout(scenario: Scenario, xy_m: Floats, rng: Generator) -> tuple[list[Ints], Floats]:
    """Two rangers start at opposite ends of the site, and meet on the last day."""
    day_s = scenario.duration_s / ROLLOUT_DAYS
    longest_axis = np.linalg.svd(xy_m - xy_m.mean(axis=0), full_matrices=False)[2][0]
    west, east = np.array_split(np.argsort(xy_m @ longest_axis), 2)
    walks = []
    from_s = np.zeros(len(xy_m))
    for half in (west, east[::-1]):
        for day, batch in enumerate(np.array_split(half, ROLLOUT_DAYS)):
            walk = nearest_first(batch, xy_m)
            shift_s = rng.uniform(0.2, 0.3) * day_s
            from_s[walk] = day * day_s + np.linspace(0, shift_s, len(walk))
            walks.append(walk)
    return walks, from_s


def nearest_first(arrays: Ints, xy_m: Floats) -> Ints:
    """A walk from the first of these rows of `xy_m`, always to the nearest that is left."""
    route, left = [arrays[0]], list(arrays[1:])
    while left:
        route.append(left.pop(int(np.linalg.norm(xy_m[left] - xy_m[route[-1]], axis=1).argmin())))
    return np.array(route)


def _churn(scenario: Scenario, xy_m: Floats, rng: Generator) -> list[Change]:
    """Changes start after the first third, so that most meet a calibrated site."""
    count, span_s = scenario.arrays, scenario.duration_s

    def district() -> list[int]:
        distance_m = np.linalg.norm(xy_m - xy_m[rng.integers(count)], axis=1)
        return [int(a) for a in np.argsort(distance_m)[: max(4, int(DISTRICT_SHARE * count))]]

    shares = {"reboot": 0.08, "step": 0.04, "move": 0.025, "turn": 0.02}
    whats = [what for what, share in shares.items() for _ in range(max(1, int(share * count)))]
    changes = [
        Change(int(array), what, rng.uniform(0.35, 0.85) * span_s)
        for array, what in zip(rng.choice(count, len(whats), replace=False), whats, strict=True)
    ]
    cut_s = rng.uniform(0.42, 0.52) * span_s
    changes += [Change(array, "reboot", cut_s + rng.uniform(0, 2)) for array in district()]
    down_s = rng.uniform(0.6, 0.7) * span_s
    up_s = down_s + rng.uniform(0.08, 0.13) * span_s
    changes += [Change(array, "outage", down_s, up_s) for array in district()]
    return sorted(changes, key=lambda change: change.time_s)
