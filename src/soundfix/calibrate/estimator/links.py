"""Proposes that a group of arrays are behind a slower or faster link, and lets a burst accept or refuse it.

Receipts show a change of a link just as they show a step of its arrays' clocks, and do not show a link that
has always been slow. Either way a sound seems to reach those arrays later than the rest, all by one time.
"""

import math
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.estimator import grid
from soundfix.calibrate.estimator.belief import SPEED, Belief, Sound
from soundfix.calibrate.estimator.bursts import Burst
from soundfix.calibrate.estimator.search import arrivals_of
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW

_FIX_DOUBT_M = 300.0  # A fix by part of its hearers may be so far out.
_ORIGIN_DOUBT_S = 1.0
_STRAY_HZ = 0.02


class LinkChange(NamedTuple):
    """These runs' reports are held so much longer than has been thought."""

    runs: Ints
    longer_s: float
    log_odds: float


def likeliest_change(
    belief: Belief, receipts: Receipts, burst: Burst, sound: Sound, effort: Effort
) -> LinkChange | None:
    """Return the change that best joins a burst's other hearers to its largest sound."""
    options, onsets = belief.options.groups, burst.onsets
    rows = belief.rows_at(onsets["array"], sound.time_s)
    onsets, placements = onsets[rows != NO_ROW], belief.placements[rows[rows != NO_ROW]]
    arrivals = arrivals_of(belief, onsets, placements, np.ones(len(onsets)), receipts)
    air = grid.Air(float(sound.state[SPEED]), sound.half_range_m)
    errors_s = grid.arrival_ratios(arrivals, sound.state[:3], sound.time_s, air)[1]
    is_free = ~np.isin(onsets["array"], sound.direct["array"]) & ~_are_tested(
        belief, sound, onsets, receipts.runs
    )
    is_free &= np.abs(errors_s) > options.least_link_s
    if not is_free.any():
        return None
    cells_m = grid.lattice_m(sound.state[None, :2], belief.options.search.cell_m, _FIX_DOUBT_M)
    cells_m = np.column_stack([cells_m, belief.ground_m(cells_m)])

    is_alike = is_free & (
        np.abs(errors_s - errors_s[is_free, None]) < options.same_link_s + arrivals["sigma_s"]
    )
    group = is_alike[is_alike.sum(axis=1).argmax()]
    longer_s, runs = float(np.median(errors_s[group])), onsets["run"][group]
    # The rival is that they are echoes or cracks, which are seldom far from the direct sound's time.
    laws = belief.options.reports
    echoes_hz = (1 - laws.direct_share) * math.exp(-abs(longer_s) / laws.indirect_s) / laws.indirect_s
    arrivals["gain_s"] = 1 / (echoes_hz + _STRAY_HZ)

    def score(shifts_s: Floats) -> float:
        shifted, span_s = arrivals.copy(), (sound.time_s - _ORIGIN_DOUBT_S, sound.time_s + _ORIGIN_DOUBT_S)
        shifted["time_s"] -= shifts_s
        effort.spend(Task.SEARCH_PAIR, len(cells_m) * len(shifted))
        return float(grid.scan(cells_m, shifted, air, *span_s, belief.options.search.step_s)[1].max())

    # A change that undoes the group's step, or leads to a delay that others have, needs little evidence.
    present = receipts.present(int(receipts.runs["array"].max()) + 1)
    present = present[present != NO_ROW]
    own, tolerance_s = receipts.runs[present], options.same_link_s + float(np.median(arrivals["sigma_s"]))
    by_link_s, by_clock_s = (own["former_link_s"] - share * own["step_s"] - own["link_s"] for share in (1, 0))
    stepped = present[
        (own["step_s"] != 0)
        & (np.minimum(abs(by_link_s - longer_s), abs(by_clock_s - longer_s)) < tolerance_s)
    ]
    new_link_s = float(np.median(receipts.runs["link_s"][runs])) + longer_s
    is_known = own["link_s"].any() and (np.abs(own["link_s"] - new_link_s) < tolerance_s).any()
    if is_stepped := 2 * np.isin(runs, stepped).sum() > len(runs):
        runs = np.union1d(runs, stepped)
    elif not is_known and len(runs) < options.smallest_group:
        return None
    log_odds = score(longer_s * group) - score(np.zeros(len(group))) + options.member_log_odds * group.sum()
    log_odds += options.known_link_log_odds if is_stepped or is_known else options.new_link_log_odds
    return LinkChange(runs, longer_s, float(log_odds))


def _are_tested(belief: Belief, sound: Sound, onsets: Table, runs: Table) -> Mask:
    """Return the onsets whose runs have kept time with the sound's hearers before. A clock of theirs has
    stepped, which its receipts have yet to show."""
    counts, begun_s = np.zeros(len(onsets)), (runs["first_s"] - runs["offset_s"])[onsets["run"]]
    for other in belief.sounds:
        hearers = other.direct["array"]
        if (
            other is not sound
            and np.isin(hearers, sound.direct["array"]).sum() >= belief.options.association.fewest_hearers
        ):
            counts += np.isin(onsets["array"], hearers) & (other.time_s > begun_s)
    return np.asarray(counts > 1)
