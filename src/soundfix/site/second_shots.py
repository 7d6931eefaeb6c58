"""Weighs whether the reports round a located shot show a second one, by what needs no clock and no heading.

At an array that heard both, the gap between two shots and the angle between them follow from their places
and times alone, and the arrays nearest to the second hear it. Echoes and cracks keep to neither rule,
although by vague clocks they can fit a place.
"""

import math

import numpy as np

from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import clock_sigma_s
from soundfix.model.location import Location
from soundfix.model.noise import with_defaults
from soundfix.site.epoch import Epoch

# The second shot is tried at places and times so far apart, and beyond both lines by its own semi-major.
_STEP_M, _STEP_S, _LEAST_MARGIN_M, _MOST_MARGIN_M, _MARGIN_S_PER_M = 25.0, 0.04, 250.0, 500.0, 0.004
_SPOTS_AT_ONCE = 200
_USUAL_M2_S = 300.0**2 * 2.0  # the area and the time in which a second shot would be
_HALF_RANGES = np.array([0.35, 0.5, 0.7, 1.0, 1.4])  # its own, over the site's
_MOST_HEARD, _FADING = 0.8, 4  # the share of near arrays that report it, and the power of its fall with range
_FEWEST_HEARD = 2  # an event can be a real shot's although only so many of its reports are
_DEAF_S, _BEFORE_DEAF_S = 0.33, 0.03  # a detector may miss what comes so soon after a report, or with it
_LEAST_AIM_RAD, _DOF = 0.06, 4.0  # a faint shot's directions are worse than the site's usual ones
_UNAIMED_RAD = math.sqrt(math.tau)  # by this sigma all directions have about the density of chance
_SIGMAS_A_SEMI_MAJOR = 2.45
# Reports that are no blast, for each second and radian: by chance, just after a blast, and as its crack.
_CHANCE, _ECHOES, _ECHO_S, _CRACKS = 0.01, 0.1, 0.5, 1.0
_CRACK_SLACK_S, _SLOWING = 0.05, 0.2


def rules_out_second_shot(
    first: Location, own_m: float, second: Location, reports: Table, epoch: Epoch
) -> bool:
    """Return whether a shot near a second line explains the reports worse than the first's strays do.

    `own_m` is the first's semi-major against its arrays. `reports` are all that both lines' arrays made then.
    The epoch must read them, in the lines' frame.
    """
    assert first.time is not None and second.time is not None and second.ellipse
    ends_m = np.array([(line.x, line.y, line.z) for line in (first, second)])
    margin_m = min(max(second.ellipse.semi_major_m, _LEAST_MARGIN_M), _MOST_MARGIN_M)
    low_m, high_m = ends_m.min(axis=0) - margin_m, ends_m.max(axis=0) + margin_m
    grid_m = np.mgrid[low_m[0] : high_m[0] : _STEP_M, low_m[1] : high_m[1] : _STEP_M].reshape(2, -1).T
    grid_m = np.pad(grid_m, ((0, 0), (0, 1)), constant_values=ends_m[1, 2])
    # Nearest first, so that a real shot is soon found.
    grid_m = grid_m[np.linalg.norm(grid_m - ends_m[1], axis=1).argsort()]
    apart_s, margin_s = second.time - first.time, margin_m * _MARGIN_S_PER_M
    gaps_s = np.arange(min(apart_s, 0) - margin_s, max(apart_s, 0) + margin_s, _STEP_S)[:, None]
    by_array = [reports[reports["array"] == array] for array in np.unique(reports["array"])]
    total = 0.0
    for start in range(0, len(grid_m), _SPOTS_AT_ONCE):
        spots_m = np.vstack([ends_m[0], grid_m[start : start + _SPOTS_AT_ONCE]])
        # By how many arrays have reported it. The last is for that many or more.
        odds = np.zeros((_FEWEST_HEARD + 1, len(_HALF_RANGES), len(gaps_s), len(spots_m)))
        odds[0, ..., 1:] = _STEP_M**2 * _STEP_S / _USUAL_M2_S / len(_HALF_RANGES)
        for own in by_array:
            missed, heard = _odds_at_array(
                own, epoch, first.time, own_m / _SIGMAS_A_SEMI_MAJOR, spots_m, gaps_s
            )
            more = odds * heard
            odds *= missed
            odds[1:] += more[:-1]
            odds[-1] += more[-1]
        if not (total := total + odds[-1].sum()) < 1:
            return False
    return True


def _odds_at_array(
    reports: Table, epoch: Epoch, first_s: float, sigma_m: float, spots_m: Floats, gaps_s: Floats
) -> tuple[Floats, Floats]:
    """Return one array's odds on a second shot that it missed, and on one that it reported.

    They are by half range, gap and spot. The first shot was at the first spot.
    """
    calibration, (rows, time_s) = epoch.calibration, epoch.clock_index.read(reports)
    clocks, noise = calibration.clocks[rows], calibration.noise
    (placement,) = with_defaults(calibration.placements[clocks["placement"][:1]], noise)
    speed_mps, paths_m = (
        calibration.regions["speed_mps"][placement["region"]],
        spots_m - placement["position_m"],
    )
    range_m, level_m = np.linalg.norm(paths_m, axis=1), paths_m[:, :2] @ [1, 1j]
    level_m[np.abs(level_m) < 1] = 1
    aims = np.matvec(placement["frame_from_array"], reports["doa"])[:, :2] @ [1, 1j]
    # By report and spot: when a shot there would have been fired, and how far it is off the report's aim.
    fired_s, off_rad = (time_s - first_s)[:, None] - range_m / speed_mps, np.angle(aims[:, None] / level_m)
    onset_s, aim_rad, _ = noise.sigmas(
        reports["reliability"],
        reports["kind"],
        np.full(len(reports), range_m[0]),
        placement["direction_scale"],
    )
    aim_rad = (aim_rad / np.maximum(np.abs(aims), 0.1)).clip(_LEAST_AIM_RAD, _UNAIMED_RAD)
    # What a metre's move of a spot does to a time and to an azimuth.
    delays, turns = level_m / np.abs(level_m) / speed_mps, 1 / level_m
    alone_s2 = clock_sigma_s(clocks, reports["array_time_s"]) ** 2 + onset_s**2 + (sigma_m / speed_mps) ** 2
    alone_rad2 = (placement["heading_sigma_rad"] ** 2 + aim_rad**2)[:, None] + np.abs(sigma_m * turns) ** 2
    gap_s2 = np.abs(sigma_m * (delays - delays[0])) ** 2 + ((_STEP_M / speed_mps) ** 2 + _STEP_S**2) / 12
    angle_rad2 = np.abs(sigma_m * (turns - turns[0])) ** 2 + np.abs(_STEP_M * turns) ** 2 / 12

    # The density of the array's reports with each as the first shot's blast, and with none.
    strays = _strays(time_s, reports["doa"], range_m[0] / speed_mps)
    blasts = (
        _MOST_HEARD * _density(fired_s[:, 0], alone_s2, off_rad[:, 0], alone_rad2[:, 0]) * strays.prod(axis=0)
    )
    unheard = (1 - _MOST_HEARD) * _ECHOES ** len(reports)
    heard, deaf = np.zeros((2, len(gaps_s), len(spots_m)))
    for k in range(len(reports)):
        early_s = fired_s[k] - gaps_s
        heard += unheard / _ECHOES * _density(early_s, alone_s2[k], off_rad[k], alone_rad2[k])
        for j in np.delete(np.arange(len(reports)), k):
            time_s2 = gap_s2 + onset_s[k] ** 2 + onset_s[j] ** 2
            aim_rad2 = angle_rad2 + aim_rad[k] ** 2 + aim_rad[j] ** 2
            fit = _density(early_s - fired_s[j, 0], time_s2, off_rad[k] - off_rad[j, 0], aim_rad2)
            heard += blasts[j] / strays[k, j] * fit
        after_s = fired_s[blasts.argmax(), 0] - early_s
        deaf = np.maximum(deaf, (after_s > -_BEFORE_DEAF_S) & (after_s < _DEAF_S))
    half_range_m = _HALF_RANGES[:, None, None] * noise.half_range_m[reports["kind"]].mean()
    share = _MOST_HEARD / (1 + (range_m / half_range_m) ** _FADING)
    return 1 - share * (1 - deaf), share * heard / (unheard + blasts.sum())


def _strays(time_s: Floats, doas: Floats, travel_s: float) -> Floats:
    """Return (n, n): the density of each of an array's reports if another was the blast, and 1 for itself."""
    late_s, cosine = time_s[:, None] - time_s, doas @ doas.T
    # A crack's lead follows from its angle to the muzzle: see `locate/cracks.py`.
    early_s = -late_s - travel_s * (1 - cosine)
    crack = (
        (cosine > 0) & (early_s > -_CRACK_SLACK_S) & (early_s < _CRACK_SLACK_S + _SLOWING * travel_s * cosine)
    )
    strays = _CHANCE + np.where(late_s > 0, _ECHOES * np.exp(-np.abs(late_s) / _ECHO_S), _CRACKS * crack)
    np.fill_diagonal(strays, 1.0)
    return strays


def _density(late_s: Floats, time_s2: Floats, off_rad: Floats, aim_rad2: Floats) -> Floats:
    """Return the density of a blast's errors of time and azimuth, given their variances."""
    squares = late_s**2 / time_s2 + ((off_rad + math.pi) % math.tau - math.pi) ** 2 / aim_rad2
    return np.asarray((1 + squares / _DOF) ** (-_DOF / 2 - 1) / (math.tau * np.sqrt(time_s2 * aim_rad2)))
