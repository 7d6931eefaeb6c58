"""Proposes the likeliest new sound in a window, by a grid search with gates from the belief's marginals."""

import math
from typing import NamedTuple

import numpy as np
from scipy.special import logsumexp

from soundfix.calibrate.estimator import grid
from soundfix.calibrate.estimator.belief import (
    CANDIDATE,
    FIRST_CHANCE,
    GATE_SIGMAS,
    HEADING,
    SPEED,
    Belief,
    Sound,
)
from soundfix.calibrate.estimator.detections import Window
from soundfix.calibrate.estimator.laws import USUAL_SPEED_MPS, normal, wrapped
from soundfix.calibrate.estimator.offsets import foretell
from soundfix.calibrate.estimator.patches import Patch
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.report import GUNSHOT_KIND
from soundfix.model.tables import recast

_UNTAUGHT_BEARING_FACTOR = 1.5  # on a direction's variance, for the tilt that the search leaves out
_SURE_REPORTS = 6
_MOST_HEARERS = 25


class Proposal(NamedTuple):
    sound: Sound
    """It has no number yet, and only the candidates that the search took."""
    reports: Table
    """The `DETECTION` rows of those."""


def arrivals_of(belief: Belief, rows: Table, placements: Table, gains_s: Floats, receipts: Receipts) -> Table:
    """Return `DETECTION` rows as `ARRIVAL` rows, given a placement for each."""
    arrivals, own = np.zeros(len(rows), grid.ARRIVAL), placements["own_variance"]
    offsets_s, variances_s2 = foretell(receipts, rows["run"], placements, rows["array_time_s"][:, None])
    arrivals["array"], arrivals["position_m"] = rows["array"], placements["state"][:, :3]
    arrivals["time_s"] = rows["array_time_s"] - offsets_s[:, 0]
    blur_s2 = own[:, 0] / USUAL_SPEED_MPS**2 + belief.options.search.blur_s**2
    arrivals["sigma_s"] = np.sqrt(variances_s2[:, 0, 0].clip(0) + blur_s2)
    arrivals["bearing_rad"] = np.nan_to_num(rows["azimuth_rad"] + placements["state"][:, HEADING])
    variances = own[:, HEADING] + _UNTAUGHT_BEARING_FACTOR * belief.learned.azimuth_sigma_rad**2
    # A compass that no sound has borne out may be wrong, and would then keep every sound from showing it.
    is_aimed = ~np.isnan(rows["azimuth_rad"]) & (variances < 1) & (placements["num_aimed"] > 0)
    arrivals["bearing_variance"] = np.where(is_aimed, variances, np.inf)
    arrivals["gain_s"] = belief.options.reports.direct_share * gains_s
    return arrivals


def expected_speed_mps(belief: Belief, told_speed_mps: float) -> float:
    """Return the speed of sound, given what the thermometers say now and how wrong they have been."""
    errors_mps = [sound.state[SPEED] - sound.told_speed_mps for sound in belief.sounds]
    return told_speed_mps + float(np.mean([0.0, *errors_mps]))


class Search:
    """Keeps the last grid that it laid, since a spell of rain is searched again and again."""

    def __init__(self, receipts: Receipts) -> None:
        self._receipts, self._key = receipts, b""
        self._cells_m, self._log_silence = np.zeros((0, 3)), np.zeros(0)

    def propose(
        self,
        patch: Patch,
        window: Window,
        span_s: tuple[float, float],
        told: grid.Air,
        tests: Table,
        effort: Effort,
    ) -> Proposal | None:
        """Seek a sound that made a report within the span. `tests` are the `NOTED` sounds of that time."""
        belief, options = patch.belief, patch.belief.options.search
        placement = belief.rows_at(window.rows["array"], span_s[0])
        kind = _likeliest_kind(window, belief)
        gains_s = window.gains_s(kind, belief.sounds)
        is_used = (placement != NO_ROW) & (gains_s > 0)
        rows, gains_s = window.rows[is_used], gains_s[is_used]
        surprise = np.sort(np.log1p(options.sure_gain_s * gains_s))[-_MOST_HEARERS:].sum()
        if (
            len(set(rows["array"])) < belief.options.association.fewest_hearers
            or surprise < options.least_surprise
        ):
            return None
        arrivals = arrivals_of(belief, rows, belief.placements[placement[is_used]], gains_s, self._receipts)
        effort.spend(Task.FIT_REPORT, len(window.rows))
        air = grid.Air(expected_speed_mps(belief, told.speed_mps), told.half_range_m)
        self._lay_grid(patch, window, span_s[0], air.half_range_m)
        usual = math.exp(options.log_rate(kind))
        log_priors = np.log(usual + _noted_rates(self._cells_m, tests, options.cell_m).sum(axis=1))

        def scan(stride: int, blur_s: float) -> tuple[float, Floats, float]:
            blurred, cells_m = arrivals.copy(), self._cells_m[::stride]
            blurred["sigma_s"] = np.hypot(arrivals["sigma_s"], blur_s)
            blurred["bearing_variance"] += blur_s**2
            times_s, scores = grid.scan(
                cells_m,
                blurred,
                air,
                span_s[0] - options.earliest_s,
                span_s[1] + blur_s + options.step_s,
                options.step_s,
            )
            effort.spend(Task.SEARCH_PAIR, len(cells_m) * len(arrivals))
            scores += (self._log_silence + log_priors)[::stride]
            volume = stride * options.cell_m**2 * (2 * options.step_s + blur_s)
            return (
                float(logsumexp(scores)) + math.log(volume),
                cells_m[scores.argmax()],
                times_s[scores.argmax()],
            )

        is_crowded = (
            len(rows) > options.coarse_reports and np.sort(gains_s)[-_SURE_REPORTS] < options.sure_gain_s
        )
        if not len(self._cells_m) or (
            is_crowded and scan(options.coarse_stride, options.coarse_blur_s)[0] < options.coarse_log_odds
        ):
            return None
        log_odds, place_m, time_s = scan(1, 0.0)
        candidates, picked = _first_candidates(rows, arrivals, place_m, time_s, air)
        if log_odds < options.least_log_odds or len(picked) < belief.options.association.fewest_hearers:
            return None
        state = np.array([*place_m, time_s, air.speed_mps, 0.0, 0.0])
        sound = Sound(0, kind, state, told.speed_mps, air.half_range_m, candidates, window.listening)
        sound.log_rate = math.log(usual)
        return Proposal(sound, picked)

    def _lay_grid(self, patch: Patch, window: Window, time_s: float, half_range_m: float) -> None:
        belief, options = patch.belief, patch.belief.options.search
        rows = np.setdiff1d(
            belief.rows_at(np.union1d(window.listening, window.rows["array"]), time_s), NO_ROW
        )
        arrays_m = belief.placements["state"][rows, :3]
        centre_m = np.zeros(2) if patch.is_whole_site else patch.centre_m
        if (key := np.concatenate([arrays_m, centre_m, half_range_m], None).tobytes()) == self._key:
            return
        cells_m = grid.lattice_m(arrays_m[:, :2], options.cell_m, options.beyond_m)
        cells_m = cells_m[
            patch.is_whole_site | (np.linalg.norm(cells_m - centre_m, axis=1) < options.radius_m)
        ]
        self._key, self._cells_m = key, np.column_stack([cells_m, belief.ground_m(cells_m)])
        self._log_silence = grid.log_silence(cells_m, arrays_m, half_range_m)


def _likeliest_kind(window: Window, belief: Belief) -> int:
    """Return the label that the surprising reports give. One in three is enough for a shot."""
    rows = window.rows
    weights = np.log1p(belief.options.search.sure_gain_s / rows["clutter_hz"])
    votes = np.bincount(rows["kind"], weights, GUNSHOT_KIND + 1)
    return GUNSHOT_KIND if 3 * votes[GUNSHOT_KIND] >= votes.sum() else int(votes.argmax())


def _noted_rates(cells_m: Floats, tests: Table, cell_m: float) -> Floats:
    """Return (cells, tests): the prior density of each test sound, for each square metre and second."""
    variances_m2 = tests["fix_sigma_m"][:, None] ** 2 + (cell_m / 2) ** 2
    densities = normal(cells_m[:, None, :2] - tests["fix_m"], variances_m2).prod(axis=2)
    return np.asarray(densities / (tests["until_s"] - tests["from_s"]))


def _first_candidates(
    rows: Table, arrivals: Table, place_m: Floats, time_s: float, air: grid.Air
) -> tuple[Table, Table]:
    """Return each array's best report of a sound as a candidate, if it is likely, and those reports."""
    ratios, errors_s, errors_rad = grid.arrival_ratios(arrivals, place_m, time_s, air)
    order = np.lexsort((-ratios, arrivals["array"]))
    best = order[np.unique(arrivals["array"][order], return_index=True)[1]]
    best = best[(ratios[best] > 1) & (np.abs(errors_s[best]) < GATE_SIGMAS * arrivals["sigma_s"][best])]
    candidates, picked = recast(rows[best], CANDIDATE), arrivals[best]
    ranges_m = np.linalg.norm(place_m - picked["position_m"], axis=1) + 1
    variances = picked["bearing_variance"] + (grid.CELL_SIGMA_M / ranges_m) ** 2
    candidates["chance"], candidates["weight"][:, 0] = FIRST_CHANCE, picked["sigma_s"] ** -2
    candidates["weight"][:, 1] = (wrapped(errors_rad[best]) ** 2 < GATE_SIGMAS**2 * variances) / variances
    return candidates, rows[best]
