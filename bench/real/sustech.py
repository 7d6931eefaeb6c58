"""The two steps and the refinement on real recordings: four tilted arrays with their own clocks, in a room.

The data are `exp1` of Wang et al., "SLAM-based Joint Calibration of Multiple Asynchronous Microphone Arrays
and Sound Source Localization" (2024). They are read in place. Each run has about 13 sounds, already matched.
The odometry is not used. Every fit starts from the survey, with the clocks unknown.
"""

from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import numpy as np
from scipy.io import loadmat
from scipy.spatial.transform import Rotation

from bench.geometry_problem import align
from soundfix.calibrate.solve.problem import AIR, OBSERVATION, POSE, SOUND, TIMEBASE, Problem, blank
from soundfix.calibrate.solve.stages import calibrate, refine
from soundfix.calibrate.solve.uncertainty import assess
from soundfix.model.arrays import Floats

NUM_RUNS = 15
SPEED_MPS = 346.0
SAMPLES_PER_S = 16_000
# Student-t scales that give the data's published median errors: 5.9 degrees, and 0.14 ms between two arrays.
DIRECTION_SIGMA_RAD = np.radians(4.6)
TIME_SIGMA_S = 0.15e-3


def load(folder: Path, number: int) -> Problem:
    """Return one run at its surveyed geometry."""
    arrays, sources_m = (np.load(folder / f"0_SETTING/{name}_{number}.npy") for name in ("MA", "SRC"))
    delays_s = loadmat(folder / f"1_TDOA/TDOA_exp_{number}mea.mat")["delay_mean"] / SAMPLES_PER_S
    emitted_s = loadmat(folder / f"the pattern {number} sound seq.mat")["seq_time"][1:] @ [0, 1, 1e-9]
    doa = np.load(folder / f"2_DOA/pattern_{number}.npy").reshape(-1, 3)

    poses, clocks, air = blank(POSE, len(arrays)), blank(TIMEBASE, len(arrays)), blank(AIR, 1)
    poses["position_m"] = arrays[:, :3]
    poses["frame_from_array"] = Rotation.from_euler("xyz", arrays[:, 3:], degrees=True).as_matrix()
    clocks["pose"], clocks["reference_array_time_s"] = np.arange(len(arrays)), emitted_s.mean()
    air["speed_mps"], air["speed_sigma_mps"], air["wind_sigma_mps"] = SPEED_MPS, 0.0, 0.0
    sounds, heard = blank(SOUND, len(sources_m)), blank(OBSERVATION, delays_s.size)
    sounds["position_m"], sounds["time_s"] = sources_m, emitted_s
    heard["sound"], heard["clock"] = np.divmod(np.arange(len(heard)), len(arrays))
    heard["array_time_s"] = (emitted_s[:, None] + delays_s).ravel()
    heard["doa"] = doa / np.linalg.norm(doa, axis=1, keepdims=True)
    heard["azimuth_sigma_rad"] = heard["elevation_sigma_rad"] = DIRECTION_SIGMA_RAD
    heard["time_sigma_s"] = TIME_SIGMA_S
    return Problem(poses, clocks, air, sounds, heard, outdoors=False)


def time_errors_s(truth: Problem) -> Floats:
    """Return (sounds, arrays): the arrivals' errors against the survey, less each clock's offset."""
    heard = truth.observations
    path_m = truth.sounds["position_m"][heard["sound"]] - truth.poses["position_m"][heard["clock"]]
    late_s = heard["array_time_s"] - truth.sounds["time_s"][heard["sound"]]
    error_s = (late_s - np.linalg.norm(path_m, axis=1) / SPEED_MPS).reshape(len(truth.sounds), -1)
    error_s -= error_s[:, :1].copy()
    error_s -= np.median(error_s, axis=0)
    return error_s - np.median(error_s, axis=1, keepdims=True)


def with_time_errors(truth: Problem, change: Callable[[Floats], Floats]) -> Problem:
    heard, error_s = truth.observations.copy(), time_errors_s(truth)
    heard["array_time_s"] += (change(error_s) - error_s).ravel()
    return replace(truth, observations=heard)


def with_sound_directions(truth: Problem, rng: np.random.Generator) -> Problem:
    """Replace the directions by the survey's, with unbiased noise of the recorded size."""
    heard, poses = truth.observations.copy(), truth.poses[truth.observations["clock"]]
    doa = np.vecmat(
        truth.sounds["position_m"][heard["sound"]] - poses["position_m"], poses["frame_from_array"]
    )
    doa = rng.normal(doa / np.linalg.norm(doa, axis=1, keepdims=True), DIRECTION_SIGMA_RAD)
    heard["doa"] = doa / np.linalg.norm(doa, axis=1, keepdims=True)
    return replace(truth, observations=heard)


def recorded_over_surveyed(truth: Problem) -> float:
    """Return the slope of the recorded time differences on the survey's. No solver has a part in it."""
    heard = truth.observations
    path_m = truth.sounds["position_m"][heard["sound"]] - truth.poses["position_m"][heard["clock"]]
    flight_s = np.linalg.norm(path_m, axis=1).reshape(len(truth.sounds), -1) / SPEED_MPS
    flight_s += flight_s.mean() - flight_s.mean(axis=0) - flight_s.mean(axis=1, keepdims=True)
    return float(1 + np.sum(flight_s * time_errors_s(truth)) / np.sum(flight_s**2))


def compare(fitted: Problem, truth: Problem) -> tuple[float, float, float, float]:
    """Return the scale, and the RMS errors after a rigid alignment: arrays, their turn, and sounds."""
    ours_m, true_m = fitted.poses["position_m"], truth.poses["position_m"]
    rigid = align(ours_m, true_m)
    turn = rigid.rotation @ fitted.poses["frame_from_array"] @ truth.poses["frame_from_array"].mT
    sounds_m = rigid.apply(fitted.sounds["position_m"]) - truth.sounds["position_m"]
    return (
        1 / align(ours_m, true_m, scaled=True).scale,
        np.sqrt(np.mean(np.sum((rigid.apply(ours_m) - true_m) ** 2, axis=1))),
        np.degrees(np.sqrt(np.mean(Rotation.from_matrix(turn).magnitude() ** 2))),
        np.sqrt(np.mean(np.sum(sounds_m**2, axis=1))),
    )


def run(folder: Path) -> None:
    """Print each step's errors, and then the trials that show why the layout comes out too large."""
    runs = [load(Path(folder), number) for number in range(1, NUM_RUNS + 1)]
    rng = np.random.default_rng(0)

    def show(name: str, fits: list[Problem]) -> None:
        rows = np.array([compare(fit, truth) for fit, truth in zip(fits, runs, strict=True)])
        scale, arrays_m, turn_deg, sounds_m = np.median(rows, axis=0)
        spread = f"({rows[:, 0].min():.2f}-{rows[:, 0].max():.2f})"
        print(f"{name:38} {scale:5.2f} {spread} {arrays_m:7.2f} m {turn_deg:6.1f} deg {sounds_m:6.2f} m")

    print(f"{f'median of {NUM_RUNS} runs':38} scale (range)        arrays     turn   sounds")
    steps = [calibrate(truth) for truth in runs]
    show("step 1, at the start's scale", [step.directions.fitted for step in steps])
    show("step 2", [step.timing.fitted for step in steps])
    show("step 3", [step.joint.fitted for step in steps])
    show(
        "step 3 by plain least squares",
        [refine(replace(t, time_dof=1e6, direction_dof=1e6)).fitted for t in runs],
    )
    for name, change in (
        ("time errors shuffled", lambda error_s: rng.permutation(error_s)),
        ("time errors reversed", np.negative),
        ("time errors over 0.5 ms removed", lambda error_s: error_s * (np.abs(error_s) < 0.5e-3)),
        ("all time errors removed", np.zeros_like),
    ):
        show(f"  {name}", [calibrate(with_time_errors(truth, change)).joint.fitted for truth in runs])
    sound = [with_sound_directions(with_time_errors(truth, np.zeros_like), rng) for truth in runs]
    show("  and unbiased directions drawn", [calibrate(truth).joint.fitted for truth in sound])
    slopes = [recorded_over_surveyed(truth) for truth in runs]
    print(f"recorded time differences over the survey's: {np.median(slopes):.2f}", end=" ")
    print(f"({min(slopes):.2f}-{max(slopes):.2f})")
    stated = np.median([assess(step.joint.fitted).scale_sigma for step in steps])
    print(f"stated sigma of the scale: {stated:.2f}")
