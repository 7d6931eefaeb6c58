"""A small hand-made site whose reports are exact, for tests that need to know every answer."""

from dataclasses import replace

import numpy as np
from scipy.spatial.transform import Rotation

from soundfix.model.calibration import CLOCK, PLACEMENT, REGION, Calibration, Frame
from soundfix.model.noise import Noise
from soundfix.model.report import MAX_KINDS, REPORT

START_S = 1.8e9
SPEED_MPS = 340.0
GUNSHOT, CHAINSAW = 2, 3
RADIO_S = 0.2


def forest(side=7, seed=0):
    """Arrays about 270 m apart about the origin, each turned and with a clock of its own."""
    rng, count = np.random.default_rng(seed), side * side
    placements, clocks, regions = np.zeros(count, PLACEMENT), np.zeros(count, CLOCK), np.zeros(1, REGION)
    grid = np.stack(np.divmod(np.arange(count), side), axis=1) - (side - 1) / 2
    placements["position_m"][:, :2] = 270 * grid + rng.uniform(-60, 60, (count, 2))
    placements["frame_from_array"] = Rotation.from_euler(
        "zx", rng.uniform(-1, 1, (count, 2)) * [3, 0.4]
    ).as_matrix()
    placements["array"] = clocks["array"] = clocks["placement"] = np.arange(count)
    placements["from_s"] = clocks["from_array_time_s"] = -np.inf
    placements["until_s"] = clocks["until_array_time_s"] = np.inf
    clocks["reference_array_time_s"], clocks["offset_s"] = START_S, rng.uniform(-3, 3, count)
    regions["speed_mps"], regions["air_time_s"] = SPEED_MPS, START_S
    noise = Noise(onset_sigma_s=np.full(MAX_KINDS, 0.003), path_sigma_s_per_m=0.0, clutter_hz=0.1)
    return Calibration(
        frames=(Frame("f1"),), regions=regions, placements=placements, clocks=clocks, noise=noise
    )


def hear(calibration, x_m, y_m, time_s=0.0, count=12):
    """The exact reports of the nearest arrays, nearest first. `time_s` counts from START_S."""
    toward_m = [x_m, y_m, 0] - calibration.placements["position_m"]
    range_m = np.linalg.norm(toward_m, axis=1)
    arrays = np.argsort(range_m)[:count]
    reports = np.zeros(count, REPORT)
    onset_s = START_S + time_s + range_m[arrays] / SPEED_MPS
    reports["array"], reports["kind"], reports["reliability"], reports["level_db"] = (
        arrays,
        GUNSHOT,
        0.9,
        np.nan,
    )
    reports["array_time_s"], reports["received_s"] = (
        onset_s + calibration.clocks["offset_s"][arrays],
        onset_s + RADIO_S,
    )
    turns = calibration.placements["frame_from_array"][arrays]
    reports["doa"] = np.vecmat(toward_m[arrays] / range_m[arrays, None], turns)
    return numbered(reports)


def numbered(*parts):
    """The reports as one stream, in order of receipt."""
    reports = np.concatenate(parts)
    reports = reports[np.argsort(reports["received_s"], kind="stable")]
    reports["id"] = np.arange(len(reports))
    return reports


def blinded(reports):
    reports = reports.copy()
    reports["reliability"], reports["doa"] = 0, 0
    return reports


def changed(calibration, table, **columns):
    rows = getattr(calibration, table).copy()
    for name, values in columns.items():
        rows[name] = values
    return replace(calibration, **{table: rows})


def play(locator, reports):
    return locator.step(reports, reports["received_s"][-1] + 30)


def standing(proposals):
    """The newest proposal of each track that was not withdrawn."""
    return [each for each in {each.track: each for each in proposals}.values() if each.report_ids]


def error_m(proposal, x_m, y_m):
    return np.hypot(proposal.fix.x_m - x_m, proposal.fix.y_m - y_m)


def sigmas2(proposal, x_m, y_m):
    xx, xy, yy = proposal.fix.covariance_m2
    offset_m = np.array([proposal.fix.x_m - x_m, proposal.fix.y_m - y_m])
    return offset_m @ np.linalg.solve([[xx, xy], [xy, yy]], offset_m)


def drone(
    calibration, start_m, from_s, until_s, *, velocity_mps=(0, 0), half_range_m=650, seed=0, kind=CHAINSAW
):
    """The reports of a source with no onset, which each array within range makes every 2 to 4 s.

    A direction is off by 2.5° for its path, and by 2° more each time.
    """
    rng, positions_m = np.random.default_rng(seed), calibration.placements["position_m"]
    gaps_s = rng.uniform(2, 4, (len(positions_m), int(until_s - from_s)))
    made_s = gaps_s.cumsum(axis=1) - gaps_s[:, :1] * rng.random((len(gaps_s), 1))
    toward_m = start_m + made_s[..., None] * [*velocity_mps, 0] - positions_m[:, None]
    range_m = np.linalg.norm(toward_m, axis=2)
    arrays, times = np.nonzero((made_s < until_s - from_s) & (range_m < half_range_m))
    error_rad = np.radians(rng.normal(0, 2.5, len(gaps_s))[arrays] + rng.normal(0, 2, len(arrays)))
    toward = Rotation.from_euler("z", error_rad[:, None]).apply(
        (toward_m / range_m[..., None])[arrays, times]
    )
    onset_s = START_S + from_s + (made_s + range_m / SPEED_MPS)[arrays, times]
    reports = np.zeros(len(arrays), REPORT)
    reports["array"], reports["kind"], reports["reliability"], reports["level_db"] = arrays, kind, 0.9, np.nan
    reports["array_time_s"] = onset_s + calibration.clocks["offset_s"][arrays]
    reports["received_s"] = onset_s + RADIO_S
    reports["doa"] = np.vecmat(toward, calibration.placements["frame_from_array"][arrays])
    return numbered(reports)
