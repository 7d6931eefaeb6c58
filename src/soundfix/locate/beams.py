"""What an array should be hearing of the lasting sources about it, which the locator calls runs.

A run has no common onset: each array reports it at its own moments, from one direction. So it is a rate of
reports along a beam. A bang must beat that rate too, or onsets that agree by chance would make one.
"""

import math

from soundfix.locate.fit.measure import compare, direction_odds, foreseen
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import BEAMS, NOBODY, Memory, at
from soundfix.locate.state.scene import Scene

USUAL_HZ = 0.3
"""A detector reports a sound that goes on every few seconds."""
SWEEP_S = 0.25
"""Runs are attended to at whole multiples of this."""
SEED_WAIT_S = 0.2
"""A report may start a run only after this long, by when the first two of a bang mostly have a third."""
# A fainter beam changes no report's odds.
_LEAST_HZ = 1e-3
# Until a site has shown its own share of runs among its sounds, this many are imagined among this many.
_IMAGINED_RUNS, _IMAGINED_SOUNDS = 0.3, 300.0
# Even in a forest that is nearly always silent, a run begins in 10 km² about this often.
_LEAST_RUNS_HZ_PER_M2 = 1 / (1e7 * 1000.0)


@kernel
def next_sweep_s(after_s: float) -> float:
    return (math.floor(after_s / SWEEP_S) + 1) * SWEEP_S


@kernel
def runs_per_sound(scratch: Record, family: int) -> float:
    """Return the share of runs with this label among the site's recent sounds."""
    return float(
        (scratch["runs_seen"][family] + _IMAGINED_RUNS) / (scratch["tracks_seen"] + _IMAGINED_SOUNDS)
    )


@kernel
def runs_hz_per_m2(scene: Scene, scratch: Record, family: int) -> float:
    """Return how often a run with this label begins."""
    return float(
        runs_per_sound(scratch, family) * scene.laws["sounds_hz_per_km2"] * 1e-6 + _LEAST_RUNS_HZ_PER_M2
    )


@kernel
def place_for(run: Record, heard: Record) -> None:
    """Set a run's source and covariance to those of the moment at which it made this report's sound."""
    state, known, source, covariance = run["state"], run["state_covariance"], run["source"], run["covariance"]
    since_s = heard["time_s"] - run["state_s"]
    # Each round divides the error by the ratio of the speed of sound to the source's.
    for _ in range(3):
        x_m, y_m = state[0] + state[3] * since_s - heard["x_m"], state[1] + state[4] * since_s - heard["y_m"]
        range_m = math.sqrt(x_m * x_m + y_m * y_m + (state[2] - heard["z_m"]) ** 2)
        since_s = heard["time_s"] - run["state_s"] - range_m / run["speed_mps"]
    source[0], source[1] = state[0] + state[3] * since_s, state[1] + state[4] * since_s
    source[2], source[3] = state[2], run["state_s"] + since_s
    for i in range(2):
        for j in range(2):
            by_velocity = known[i, 3 + j] + known[3 + i, j] + since_s * known[3 + i, 3 + j]
            covariance[i, j] = known[i, j] + since_s * by_velocity
        covariance[i, i] += swerve_var(run, since_s)
    covariance[2, 2] = known[2, 2]


@kernel
def swerve_var(run: Record, since_s: float) -> float:
    """Return the variance, on each axis, of how far a run has left a straight line after this long."""
    return float((run["swerve_mps2"] * since_s * since_s / 2) ** 2)


@kernel
def likeness(laws: Record, run: Record, heard: Record) -> float:
    """Return how much likelier a report's direction and label are from the run than by chance."""
    place_for(run, heard)
    aim = direction_odds(laws, heard, foreseen(run, compare(laws, run, heard)))
    return float(aim * run["label_odds"][heard["family"]])


@kernel
def lasting_hz(scene: Scene, memory: Memory, heard: Record, but: int) -> float:
    """Return the rate of clutter that would be as likely to give this report as the runs are, all but one."""
    laws, listener, rate_hz = scene.laws, memory.listeners[heard["array"]], 0.0
    for beam in range(BEAMS):
        serial = listener["beam_runs"][beam]
        if serial in (NOBODY, but):
            continue
        run = at(memory.runs, serial)
        if run["serial"] != serial:
            listener["beam_runs"][beam] = NOBODY
        elif run["frame"] == heard["frame"] and listener["beam_hz"][beam] > _LEAST_HZ:
            echoes = laws["echo_share"] * heard["stray_focus"] * run["label_odds"][heard["family"]]
            rate_hz += listener["beam_hz"][beam] * (likeness(laws, run, heard) + echoes)
    return rate_hz


@kernel
def set_beam(listener: Record, serial: int, rate_hz: float) -> None:
    """Tell an array how often it should report a run. With no beam free, its faintest gives way."""
    runs, rates_hz, chosen, least_hz = listener["beam_runs"], listener["beam_hz"], -1, rate_hz
    for beam in range(BEAMS):
        if runs[beam] == serial:
            chosen = beam
            break
        held_hz = 0.0 if runs[beam] == NOBODY else rates_hz[beam]
        if held_hz < least_hz:
            chosen, least_hz = beam, held_hz
    if chosen >= 0:
        runs[chosen], rates_hz[chosen] = serial, rate_hz
