"""Reads a slight step of some leads as their clocks' or as their link's, until a sound shows which.

Receipts show the two alike. `estimator/links.py` lets sounds overturn these readings.
"""

import numpy as np

from soundfix.calibrate.tied.slight_steps import SLIGHT_S
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.sightings import LINK_DELAY
from soundfix.model.tables import recast

_ALIKE_S = 0.2  # Steps of one cause are measured to within this of each other,
_TOGETHER_S = 3 * 3600.0  # and their first receipts come within this time.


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
