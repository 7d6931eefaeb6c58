"""Rifle shots whose bullets crack."""

import numpy as np

from tests.support.locate.forest import SPEED_MPS, forest, hear, numbered, play, sigmas2

SITE = forest(side=9)
MUZZLE_M = (100.0, -70.0)
HEADINGS_RAD = np.arange(24) * 2 * np.pi / 24


def hear_cracks(heading_rad, time_s=0.0, muzzle_mps=850.0, flight_m=800.0):
    """Each array's earliest sound from any point of the path, where that is neither of its ends."""
    along_m = np.arange(0, flight_m, 0.25)
    path_m = np.append(MUZZLE_M, 0) + np.outer(along_m, [np.cos(heading_rad), np.sin(heading_rad), 0])
    # Drag here takes away speed evenly with distance, which is not the locator's law.
    passed_s = -1400 / muzzle_mps * np.log1p(-along_m / 1400)
    range_m = np.linalg.norm(SITE.placements["position_m"][:, None] - path_m, axis=2)
    cracks = []
    for array, point in enumerate(np.argmin(passed_s + range_m / SPEED_MPS, axis=1)):
        if 0 < point < len(along_m) - 1 and range_m[array, point] < 420:
            reports = hear(SITE, *path_m[point, :2], time_s + passed_s[point], count=20)
            cracks.append(reports[reports["array"] == array])
    return np.concatenate(cracks)


def hear_rifle(heading_rad, time_s=0.0, masked=True):
    cracks, blasts = hear_cracks(heading_rad, time_s), hear(SITE, *MUZZLE_M, time_s, count=22)
    return cracks, blasts[~np.isin(blasts["array"], cracks["array"]) | (not masked)]


def blurred(reports, rng):
    reports["array_time_s"] += rng.normal(0, 0.003, len(reports))
    doa = reports["doa"] + rng.normal(0, 0.05, (len(reports), 3))
    reports["doa"] = doa / np.linalg.norm(doa, axis=1, keepdims=True)
    return reports


def share_missed(locator, muzzle_mps=850.0, flight_m=800.0):
    """The share of the lines of 360 shots that miss, when no array reports a blast."""
    rng, missed = np.random.default_rng(0), []
    for shot, heading_rad in enumerate(np.tile(HEADINGS_RAD, 15) + rng.uniform(0, 0.26, 360)):
        cracks = hear_cracks(heading_rad, 40.0 * shot, muzzle_mps, flight_m)
        proposals = play(locator, blurred(numbered(cracks), rng))
        missed += [sigmas2(each, *MUZZLE_M) > 6 for each in proposals if each.fix]
    return np.mean(missed)
