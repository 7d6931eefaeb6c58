"""Tells a slight step of some clocks from a change in their link's delay, which receipts show alike.

The two readings date those arrays' reports differently. So a sound that other arrays heard too is one sound
by the right reading, and two by the wrong one. Every such burst is tried both ways, and no verdict is final.
"""

from dataclasses import replace

import numpy as np

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tied.bursts import FEWEST_HEARERS, Burst
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.sightings import LINK_DELAY
from soundfix.model.tables import recast

_ALIKE_S = 0.2  # Steps of one cause are measured to within this of each other,
_TOGETHER_S = 3 * 3600.0  # and their first receipts come within this time.
_OPEN_S = 14 * 86_400.0  # An older step has had its sounds, and is not tried again.
_MOST_TRIALS = 3  # for one burst
_LEAST_GAIN = 2.0  # The other reading must join more than so many times as many hearers.


def link_delays_of(runs: Table) -> Table:
    """Return `Calibration.link_delays`."""
    return recast(runs[(runs["step_s"] != 0) | (runs["link_s"] != 0)], LINK_DELAY)


def first_link_s(run: Table, runs: Table) -> float:
    """Return the `link_s` of a run that a step has begun, until a sound shows another.

    The step is the clock's, unless it leads to a delay that this link has had, or that others have just got.
    """
    changed = runs[runs["link_s"] != runs["former_link_s"]]
    precedents = changed[(changed["array"] == run["array"]) | _are_alike(changed, run)]
    known_s = np.append(precedents["link_s"], precedents["former_link_s"])
    apart_s = np.abs(known_s - (run["former_link_s"] - run["step_s"]))
    is_known = run["step_s"] != 0 and (apart_s < _ALIKE_S).any()
    return float(known_s[apart_s.argmin()] if is_known else run["former_link_s"])


def misread_steps(
    burst: Burst, runs: Table, present: Ints, calibration: Calibration, effort: Effort
) -> tuple[Ints, Floats]:
    """Return the `present` runs whose steps a burst shows to be misread, and their right `link_s`."""
    rows = present[present != NO_ROW]
    rows = rows[runs["step_s"][rows] != 0]
    since_s = burst.time_s - _stepped_s(runs[rows])
    rows = rows[((since_s > 0) & (since_s < _OPEN_S)) | (runs["from_array_time_s"][rows] == -np.inf)]
    for _ in range(_MOST_TRIALS):
        stepped = runs[rows]
        if not len(hearers := stepped[np.isin(stepped["array"], burst.reports["array"])]):
            break
        typical = max(hearers, key=lambda run: _are_read_alike(hearers, run).sum())
        group = stepped[together := _are_read_alike(stepped, typical)]
        by_clock = typical["link_s"] == typical["former_link_s"]
        links_s = group["former_link_s"] - by_clock * np.median(group["step_s"])
        clocks, own = calibration.clocks.copy(), calibration.arrays["clock"][group["array"]]
        clocks["offset_s"][own[own != NO_ROW]] += (links_s - group["link_s"])[own != NO_ROW]
        hearers_now, joined_now = _largest_sound(burst, group["array"], calibration, effort)
        other = replace(calibration, clocks=clocks)
        hearers_then, joined_then = _largest_sound(burst, group["array"], other, effort)
        if hearers_then >= max(FEWEST_HEARERS, hearers_now + 1) and joined_then > max(
            _LEAST_GAIN * joined_now, len(group) > 1
        ):
            return rows[together], links_s
        rows = rows[~together]
    return rows[:0], np.zeros(0)


def _largest_sound(burst: Burst, group: Ints, calibration: Calibration, effort: Effort) -> tuple[int, int]:
    """Return the number of its hearers, and the lesser of those inside and outside a group of arrays."""
    heard = Association.of(burst.reports, WorkingMap.resume(calibration), effort).trusted()
    largest = np.bincount(heard.matches["sound"], minlength=1).argmax()
    inside = np.isin(np.unique(heard.reports["array"][heard.matches["sound"] == largest]), group)
    return len(inside), int(min(inside.sum(), (~inside).sum()))


def _stepped_s(runs: Table) -> Floats:
    """Return when runs stepped. One that has its step from an earlier boot gives its row's time."""
    starts_s = runs["from_array_time_s"]
    return np.asarray(
        np.where(starts_s > -np.inf, starts_s, runs["reference_array_time_s"]) - runs["offset_s"]
    )


def _are_alike(runs: Table, run: Table) -> Mask:
    near = np.abs(_stepped_s(runs) - _stepped_s(run)) < _TOGETHER_S
    return np.asarray(near & (np.abs(runs["step_s"] - run["step_s"]) < _ALIKE_S))


def _are_read_alike(runs: Table, run: Table) -> Mask:
    by_clock = runs["link_s"] == runs["former_link_s"]
    return np.asarray(_are_alike(runs, run) & (by_clock == (run["link_s"] == run["former_link_s"])))
