"""Lets a burst decide whether a step of some leads was their clocks' or their link's.

Receipts show the two alike, but they date those arrays' reports differently. So a sound that other arrays
heard too fits one reading better. Every such burst is tried both ways, and no verdict is final.
"""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.estimator import grid
from soundfix.calibrate.estimator.belief import Belief
from soundfix.calibrate.estimator.bursts import Burst
from soundfix.calibrate.estimator.search import arrivals_of
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.tied.links import are_read_alike, stepped_s
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.model.arrays import Floats, Ints
from soundfix.model.calibration import NO_ROW

_OPEN_S = 14 * 86_400.0  # An older step has had its sounds, and is not tried again.
_MOST_TRIALS = 3  # for one burst
_FEWEST_EACH = 2  # Fewer hearers on either side may have heard an echo.


class Rereading(NamedTuple):
    """These runs' `link_s` by the other reading of their step, which was at about `since_s`."""

    runs: Ints
    links_s: Floats
    since_s: float


def misread_step(
    belief: Belief, receipts: Receipts, burst: Burst, air: grid.Air, effort: Effort
) -> Rereading | None:
    """Return the step that a burst shows to be misread. The belief must not have learned from that burst."""
    options, runs = belief.options.groups, receipts.runs
    rows = np.setdiff1d(receipts.present(int(runs["array"].max()) + 1), NO_ROW)
    rows = rows[(runs["step_s"][rows] != 0) & (burst.time_s - stepped_s(runs[rows]) < _OPEN_S)]
    placed = belief.rows_at(burst.onsets["array"], burst.time_s)
    onsets, placements = burst.onsets[placed != NO_ROW], belief.placements[placed[placed != NO_ROW]]
    if not np.isin(onsets["run"], rows).any():
        return None
    arrivals = arrivals_of(belief, onsets, placements, np.full(len(onsets), options.search_gain_s), receipts)
    cells_m = grid.lattice_m(placements["state"][:, :2], belief.options.search.cell_m / 2, options.reach_m)
    cells_m = np.column_stack([cells_m, belief.ground_m(cells_m)])

    def score(sooner_s: Floats) -> float:
        shifted = arrivals.copy()
        shifted["time_s"] -= sooner_s
        span_s = shifted["time_s"].min() - belief.options.search.earliest_s, shifted["time_s"].max()
        effort.spend(Task.SEARCH_PAIR, len(cells_m) * len(shifted))
        return float(grid.scan(cells_m, shifted, air, *span_s, belief.options.search.step_s / 2)[1].max())

    present = score(np.zeros(len(onsets)))
    for _ in range(_MOST_TRIALS):
        if not len(hearers := runs[np.intersect1d(onsets["run"], rows)]):
            break
        typical = max(hearers, key=lambda run: are_read_alike(hearers, run).sum())
        group, rows = rows[together := are_read_alike(runs[rows], typical)], rows[~together]
        is_by_clock = typical["link_s"] == typical["former_link_s"]
        links_s, longer_s = (
            runs["former_link_s"][group] - is_by_clock * np.median(runs["step_s"][group]),
            np.zeros(len(runs)),
        )
        longer_s[group], inside = links_s - runs["link_s"][group], np.isin(onsets["run"], group)
        is_shared = min(inside.sum(), (~inside).sum()) >= _FEWEST_EACH
        if is_shared and score(longer_s[onsets["run"]]) - present + options.misread_log_odds > 0:
            return Rereading(group, links_s, float(stepped_s(runs[group]).min()))
    return None
