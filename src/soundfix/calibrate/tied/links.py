"""Tells a slight step of some clocks from a change in their link's delay, which receipts show alike.

The two readings date those arrays' reports differently. So a sound that other arrays heard too is one sound
by the right reading, and two by the wrong one. Every such burst is tried both ways, and no verdict is final.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tied.bursts import FEWEST_HEARERS, Burst
from soundfix.calibrate.tied.slight_steps import SLIGHT_S
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.sightings import LINK_DELAY
from soundfix.model.tables import recast

_ALIKE_S = 0.2  # Steps of one cause are measured to within this of each other,
_TOGETHER_S = 3 * 3600.0  # and their first receipts come within this time.
_OPEN_S = 14 * 86_400.0  # An older step has had its sounds, and is not tried again.
_MOST_TRIALS = 3  # for one burst
_LEAST_GAIN = 2.0  # The other reading must join more than so many times as many hearers.
_FEWEST_JOINED, _LEAST_NATS = 3, 4.0  # Or else it must join so many, and fit them so much better.


class _Sound(NamedTuple):
    hearers: int
    joined: int
    """The lesser of the numbers of hearers inside and outside a group of arrays."""
    log_odds: float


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


def first_shared_links(rows: Ints, runs: Table) -> tuple[Ints, Floats]:
    """Return the runs that one slight step has begun, and their `link_s` until a sound shows another.

    Clocks seldom step by so little all alike, so it is their link's. Any that showed it alone, before the
    new `rows` did, are read the same way. But if those are the most, their reading stands.
    """
    first = runs[rows[0]]
    earlier = _are_alike(runs, first) & (runs["step_s"] * first["step_s"] > 0)
    earlier[rows] = False
    by_clock = np.flatnonzero(earlier & (runs["link_s"] == runs["former_link_s"]))
    rows = rows[:0] if len(by_clock) > len(rows) else np.append(by_clock, rows)
    return rows, np.array([_slightly_changed_s(row, -first["step_s"], runs) for row in rows.tolist()])


def _slightly_changed_s(row: int, slower_s: float, runs: Table) -> float:
    """Return a run's `link_s` if its link has changed slightly, given the last such change of that link.

    A change back may pass for the clock's wander. So a second one in the same direction is taken to mend
    that, and errors cannot add up. One that about undoes the last does so exactly.
    """
    own, former_s = runs[:row][runs["array"][:row] == runs["array"][row]], float(runs["former_link_s"][row])
    changes_s = own["link_s"] - own["former_link_s"]
    for last_s in changes_s[(changes_s != 0) & (np.abs(changes_s) <= SLIGHT_S[1])][-1:].tolist():
        if last_s * slower_s > 0:
            return former_s
        if abs(last_s + slower_s) < abs(last_s) / 2:
            return former_s - float(last_s)
    return former_s + slower_s


def misread_steps(
    burst: Burst, runs: Table, present: Ints, calibration: Calibration, effort: Effort
) -> tuple[Ints, Floats]:
    """Return the `present` runs whose steps a burst shows to be misread, and their right `link_s`."""
    rows = present[present != NO_ROW]
    rows = rows[runs["step_s"][rows] != 0]
    since_s = burst.time_s - stepped_s(runs[rows])
    rows = rows[((since_s > 0) & (since_s < _OPEN_S)) | (runs["from_array_time_s"][rows] == -np.inf)]
    for _ in range(_MOST_TRIALS):
        stepped = runs[rows]
        if not len(hearers := stepped[np.isin(stepped["array"], burst.reports["array"])]):
            break
        typical = max(hearers, key=lambda run: are_read_alike(hearers, run).sum())
        group = stepped[together := are_read_alike(stepped, typical)]
        by_clock = typical["link_s"] == typical["former_link_s"]
        links_s = group["former_link_s"] - by_clock * np.median(group["step_s"])
        clocks, own = calibration.clocks.copy(), calibration.arrays["clock"][group["array"]]
        clocks["offset_s"][own[own != NO_ROW]] += (links_s - group["link_s"])[own != NO_ROW]
        now = _largest_sound(burst, group["array"], calibration, effort)
        other = _largest_sound(burst, group["array"], replace(calibration, clocks=clocks), effort)
        joins = other.hearers > now.hearers and other.joined > max(_LEAST_GAIN * now.joined, len(group) > 1)
        # A slight step leaves the sound whole by either reading, but it fits the right one better.
        fits = other.joined >= _FEWEST_JOINED and other.log_odds > now.log_odds + _LEAST_NATS
        if other.hearers >= max(FEWEST_HEARERS, now.hearers) and (joins or fits):
            return rows[together], links_s
        rows = rows[~together]
    return rows[:0], np.zeros(0)


def _largest_sound(burst: Burst, group: Ints, calibration: Calibration, effort: Effort) -> _Sound:
    heard = Association.of(burst.reports, WorkingMap.resume(calibration), effort).trusted()
    largest = np.bincount(heard.matches["sound"], minlength=1).argmax()
    inside = np.isin(np.unique(heard.reports["array"][heard.matches["sound"] == largest]), group)
    log_odds = float(heard.sounds["log_odds"][largest]) if len(inside) else 0.0
    return _Sound(len(inside), int(min(inside.sum(), (~inside).sum())), log_odds)


def stepped_s(runs: Table) -> Floats:
    """Return when runs stepped. One that has its step from an earlier boot gives its row's time."""
    starts_s = runs["from_array_time_s"]
    return np.asarray(
        np.where(starts_s > -np.inf, starts_s, runs["reference_array_time_s"]) - runs["offset_s"]
    )


def _are_alike(runs: Table, run: Table) -> Mask:
    near = np.abs(stepped_s(runs) - stepped_s(run)) < _TOGETHER_S
    return np.asarray(near & (np.abs(runs["step_s"] - run["step_s"]) < _ALIKE_S))


def are_read_alike(runs: Table, run: Table) -> Mask:
    by_clock = runs["link_s"] == runs["former_link_s"]
    return np.asarray(_are_alike(runs, run) & (by_clock == (run["link_s"] == run["former_link_s"])))
