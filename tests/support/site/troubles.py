"""Draws a forest's history from a seed: spells of shots at any rate, with troubles in any order.

The physics is plain, and owes nothing to the simulator. Times are seconds from START_S.
"""

from dataclasses import dataclass, field

import numpy as np

from soundfix.model.report import HEARTBEAT_KIND, REPORT
from tests.support.locate.forest import GUNSHOT, SPEED_MPS, START_S
from tests.support.site.stage import DAY_S, GROVE

ARRAYS = np.arange(49)
PEAK_HZ, FORTNIGHTLY_HZ = 1.8, 1 / (14 * DAY_S)  # the peak is Fernmoor's, on this area
CALIBRATED_S, _CALM_S = 300.0, 240.0
TROUBLES = ("outage", "reboot", "step", "restart", "withdrawal")
_HALF_RANGE_M, _RADIO_S, _AIR_C = 650.0, 0.2, 14.5
_TRUTH = np.dtype([("shot", "i8"), ("run", "i8"), ("prompt", "?")])


@dataclass
class Troubled:
    rng: np.random.Generator
    shots: list = field(default_factory=list)
    """Each is a time, x and y."""
    beats_s: list = field(default_factory=list)
    clock_changes: list = field(default_factory=list)
    outages: list = field(default_factory=list)
    slow_links: list = field(default_factory=list)
    """Each is some arrays, the times between which their link is slower, and by how much."""
    states_ages: bool = False
    """Whether its gateways say how long each report has waited."""
    cues: list = field(default_factory=list)
    """Each is a time, the name of one of the stage's methods, and its arguments."""
    story: list = field(default_factory=list)
    end_s: float = 0.0
    least_prompt: int = 8
    """A run of a clock that sent fewer reports promptly cannot be dated by its receipts."""


def draw(seed, troubles=TROUBLES, num_spells=3):
    """The forest calibrates at the peak rate. Each spell has a few troubles, and a calm one comes last."""
    world = Troubled(rng := np.random.default_rng(seed))
    beating = rng.random() < 0.6
    add_spell(world, PEAK_HZ, CALIBRATED_S, beating)
    for _ in range(num_spells):
        # Every other spell is drawn from the busy end, where most sounds are.
        slowest_hz = FORTNIGHTLY_HZ if rng.random() < 0.5 else 0.01
        rate_hz = np.exp(rng.uniform(np.log(slowest_hz), np.log(PEAK_HZ)))
        since_s, span_s = world.end_s, max(rng.integers(4, 20) / rate_hz, 200.0)
        add_spell(world, rate_hz, span_s, beating)
        for trouble in rng.choice(troubles, rng.integers(1, 4)):
            arrays = ARRAYS[rng.random(len(ARRAYS)) < rng.choice([0.1, 0.5, 1.0])]
            time_s = since_s + rng.random() * span_s
            told = _ADD[trouble](world, time_s, arrays, world.end_s - time_s)
            world.story.append(f"{time_s:.0f}: {trouble} of {len(arrays)} arrays, {told}")
    add_spell(world, PEAK_HZ, _CALM_S, beating)
    world.cues.sort(key=lambda cue: cue[0])
    return world


def add_spell(world, rate_hz, span_s, beating):
    rng, since_s = world.rng, world.end_s
    times_s = since_s + np.sort(rng.random(round(rate_hz * span_s))) * span_s
    world.shots += np.column_stack([times_s, rng.uniform(-800, 800, (len(times_s), 2))]).tolist()
    gap_s = max(30.0, span_s / 40)
    world.beats_s += (since_s + np.arange(0, span_s - 30, gap_s)).tolist() if beating else []
    world.story.append(f"{since_s:.0f}: a shot every {1 / rate_hz:.1f} s, heartbeats {gap_s * beating:.0f}")
    world.end_s += span_s


def _add_outage(world, time_s, arrays, left_s):
    rng = world.rng
    back_s = time_s + rng.uniform(0.1, 0.8) * left_s
    spread_s, per_s, live_first = rng.choice([0.0, 0.2]) * left_s, rng.choice([3.0, 50.0]), rng.random() < 0.5
    for array in arrays:
        world.outages.append((array, time_s, back_s + rng.random() * spread_s, per_s, live_first))
    return f"until {back_s:.0f} + {spread_s:.0f}, then {per_s} a second, live first: {live_first}"


def _add_reboot(world, time_s, arrays, _):
    boot, unset = world.rng.choice(["next", "next", "lower", "same"]), world.rng.random() < 0.5
    for array in arrays:
        offset_s = 5.0 - START_S - time_s if unset or boot == "same" else world.rng.uniform(-3, 3)
        world.clock_changes.append((time_s + world.rng.random(), array, boot, offset_s))
    return f"to the {boot} boot, from 1970: {unset or boot == 'same'}"


def _add_step(world, time_s, arrays, _):
    step_s = world.rng.choice([-1, 1]) * np.exp(world.rng.uniform(np.log(0.3), np.log(3600)))
    world.clock_changes += [(time_s, array, None, step_s) for array in arrays]
    return f"by {step_s:.1f} s"


def _add_restart(world, time_s, *_):
    """It comes a few seconds after a shot, if one is near."""
    later_s = min((shot[0] for shot in world.shots if shot[0] > time_s), default=time_s)
    parts = [["restart"], ["restart_calibrator"], ["restart", "restart_calibrator"]][world.rng.integers(3)]
    world.cues += [(time_s := later_s + world.rng.uniform(0, 15), name, ()) for name in parts[:1]]
    world.cues += [(time_s, name, ()) for name in parts[1:]]
    return f"{parts} at {time_s:.0f}"


def _add_withdrawal(world, time_s, arrays, left_s):
    """All that the arrays have sent so far. That of most of the site is a mistake, and is cancelled."""
    cancelled = len(arrays) > 15 or world.rng.random() < 0.5
    world.cues.append((time_s, "withdraw_past", (arrays, time_s, False)))
    if cancelled:
        world.cues.append((time_s + world.rng.random() * left_s, "withdraw_past", (arrays, time_s, True)))
    return f"cancelled at {world.cues[-1][0]:.0f}" if cancelled else "for good"


def _add_slow_link(world, time_s, arrays, left_s):
    lag_s = np.exp(world.rng.uniform(np.log(0.5), np.log(30)))
    until_s = time_s + world.rng.choice([world.rng.uniform(0.1, 0.9) * left_s, np.inf])
    world.slow_links.append((arrays, time_s, until_s, lag_s))
    return f"by {lag_s:.1f} s until {until_s:.0f}"


_ADD = dict(zip(TROUBLES, (_add_outage, _add_reboot, _add_step, _add_restart, _add_withdrawal), strict=True))
_ADD["slow link"] = _add_slow_link


def report(world):
    """Return the reports in order of receipt, each one's shot or -1, and whether its clock can be known."""
    reports, truth = map(np.concatenate, zip(*(_report(world, array) for array in ARRAYS), strict=True))
    order = np.argsort(reports["received_s"], kind="stable")
    reports, truth = reports[order], truth[order]
    reports["id"] = np.arange(len(reports))
    runs = np.unique(truth["run"] * len(ARRAYS) + reports["array"], return_inverse=True)[1]
    return reports, truth["shot"], np.bincount(runs, truth["prompt"])[runs] >= world.least_prompt


def _report(world, array):
    rng, shots, placement = world.rng, np.array(world.shots), GROVE.placements[array]
    toward_m = np.pad(shots[:, 1:], ((0, 0), (0, 1))) - placement["position_m"]
    range_m = np.linalg.norm(toward_m, axis=1)
    heard = np.flatnonzero(rng.random(len(shots)) < 0.97 / (1 + (range_m / _HALF_RANGE_M) ** 8))
    onsets_s = shots[heard, 0] + range_m[heard] / SPEED_MPS + rng.normal(0, 0.002, len(heard))
    times_s = np.concatenate([onsets_s, np.add(world.beats_s, rng.uniform(0, 30))])
    reports, truth = np.zeros(len(times_s), REPORT), np.zeros(len(times_s), _TRUTH)
    reports["array"], reports["kind"], truth["shot"] = array, HEARTBEAT_KIND, -1
    reports["level_db"], reports["duration_s"], reports["temperature_c"] = np.nan, np.nan, _AIR_C
    doa = (toward_m / range_m[:, None])[heard] @ placement["frame_from_array"]
    doa += rng.normal(0, 0.035, doa.shape)
    own = reports[: len(heard)]
    own["kind"], own["reliability"], truth["shot"][: len(heard)] = (
        GUNSHOT,
        rng.uniform(0.6, 0.9, len(own)),
        heard,
    )
    own["doa"] = doa / np.linalg.norm(doa, axis=1, keepdims=True)
    order = np.argsort(times_s)
    reports, truth, times_s = reports[order], truth[order], times_s[order]
    _read_clock(world, array, times_s, reports, truth)
    sent_s = _sent_s(world, array, times_s)
    for arrays, since_s, until_s, lag_s in world.slow_links:
        sent_s += lag_s * ((sent_s > since_s) & (sent_s < until_s) & (array in arrays))
    reports["age_s"] = world.states_ages * (sent_s - times_s)
    reports["received_s"] = START_S + sent_s + _RADIO_S * rng.lognormal(0, 0.3, len(sent_s))
    truth["prompt"] = sent_s == times_s
    return reports, truth


def _read_clock(world, array, times_s, reports, truth):
    """No boot number is used again by a later run, but for a restart that keeps it."""
    offset_s, drift, boot, boots = world.rng.uniform(-3, 3), world.rng.normal(0, 5e-6), 20, [20]
    changes = sorted((each for each in world.clock_changes if each[1] == array), key=lambda each: each[0])
    for run, (since_s, _, to_boot, change_s) in enumerate([(-np.inf, array, "same", offset_s), *changes]):
        later = times_s >= since_s
        if to_boot is None:
            offset_s += change_s
        else:
            boot = {"next": max(boots) + 1, "lower": min(boots) - 1, "same": boot}[to_boot]
            offset_s = change_s - drift * max(since_s, 0.0)
            boots.append(boot)
            reports["boot"][later], reports["seq"][later] = boot, 1 + np.arange(later.sum())
        reports["array_time_s"][later] = START_S + offset_s + (1 + drift) * times_s[later]
        truth["run"][later] = run


def _sent_s(world, array, times_s):
    sent_s = times_s.copy()
    for _, since_s, back_s, per_s, live_first in sorted(each for each in world.outages if each[0] == array):
        free_s = back_s
        for index in np.argsort(sent_s, kind="stable"):
            if since_s <= sent_s[index] < (back_s if live_first else free_s):
                sent_s[index], free_s = free_s, free_s + 1 / per_s
    return sent_s
