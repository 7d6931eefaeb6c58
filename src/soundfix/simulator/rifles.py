"""Supersonic bullets, and where each one's shock wave leaves its path for a listener."""

import numpy as np

from soundfix.model.arrays import Floats, Table
from soundfix.simulator.land import Land, unit_circle
from soundfix.simulator.laws import GUNSHOT

BULLET = np.dtype(
    [
        ("event", "i8"),  # a row of the stage's sounds
        ("heading", "f8", 3),  # unit vector
        ("muzzle_mps", "f8"),
        ("slowing_m", "f8"),  # drag takes the speed down by a factor of e over this distance
        ("flight_m", "f8"),  # until it hits something
        ("crack_range_m", "f8"),  # half the arrays this far from the path detect the crack
        ("masking", "f8"),  # the chance that an array which reports the crack does not report the blast
    ]
)

_BISECTIONS = 24  # place the shock's origin to a tenth of a millimetre


def draw_bullets(sounds: Table, land: Land, rng: np.random.Generator) -> Table:
    """In order of event. The shots of a volley come from one rifle, at nearly one target."""
    event = np.flatnonzero(sounds["kind"] == GUNSHOT)
    muzzle_m = sounds["position_m"][event]
    stands_m, gun = np.unique(muzzle_m, axis=0, return_inverse=True)
    count = len(stands_m)
    flight_m = rng.uniform(150, 900, count)[gun]
    bearing_rad = rng.uniform(0, 2 * np.pi, count)[gun] + rng.normal(0, 0.05, len(gun))
    target_xy_m = muzzle_m[:, :2] + flight_m[:, None] * unit_circle(bearing_rad)
    path_m = land.above_ground(target_xy_m, rng.uniform(1, 20, count)[gun]) - muzzle_m

    bullets = np.zeros(len(event), BULLET)
    bullets["event"] = event
    bullets["flight_m"] = np.linalg.norm(path_m, axis=1)
    bullets["heading"] = path_m / bullets["flight_m"][:, None]
    bullets["muzzle_mps"] = rng.uniform(620, 960, count)[gun]
    bullets["slowing_m"] = rng.uniform(650, 1400, count)[gun]
    bullets["crack_range_m"] = rng.uniform(300, 450) * rng.lognormal(0, 0.1, count)[gun]
    bullets["masking"] = rng.uniform(0.2, 0.7)
    supersonic: Table = bullets[(rng.random(count) < rng.uniform(0.5, 0.9))[gun]]
    return supersonic


def shock_origins(bullets: Table, listener_m: Floats, sound_mps: Floats) -> tuple[Floats, Floats]:
    """How far along its path, and how long after the shot, each bullet sheds the shock that is heard.

    `listener_m` is (n, 3) from the muzzle. The shock leaves where the bullet closes on the listener at just
    the speed of sound, which is on the Mach cone of its speed there. A listener behind the first cone, or
    ahead of the last, hears no crack and gets NaN.
    """
    ahead_m = np.vecdot(listener_m, bullets["heading"])
    aside_m = np.linalg.norm(listener_m - ahead_m[:, None] * bullets["heading"], axis=1)

    def closing_mps(along_m: Floats) -> Floats:
        speed_mps = bullets["muzzle_mps"] * np.exp(-along_m / bullets["slowing_m"])
        closing: Floats = speed_mps * (ahead_m - along_m) / np.hypot(ahead_m - along_m, aside_m)
        return closing

    low_m, high_m = np.zeros(len(bullets)), bullets["flight_m"]
    reached = (closing_mps(low_m) > sound_mps) & (closing_mps(high_m) < sound_mps)
    for _ in range(_BISECTIONS):
        middle_m = (low_m + high_m) / 2
        outruns = closing_mps(middle_m) > sound_mps
        low_m, high_m = np.where(outruns, middle_m, low_m), np.where(outruns, high_m, middle_m)
    along_m = np.where(reached, low_m, np.nan)
    return along_m, bullets["slowing_m"] / bullets["muzzle_mps"] * np.expm1(along_m / bullets["slowing_m"])
