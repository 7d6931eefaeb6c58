"""The likelihood of some bursts under a layout, with nothing that a fit has learned of headings.

A layout gives each array a place at each burst, or NaN. Each burst is put where a grid search finds it. An
array's likelihood is then that of its silences, its times, and the agreement of its directions on a heading.
Its times may also agree on a lag of its own, so that a slow radio counts once, and not at every burst.
"""

from itertools import product
from typing import NamedTuple

import numpy as np
from scipy.special import logsumexp

from soundfix.calibrate.estimator import grid
from soundfix.calibrate.estimator.belief import LAG, Belief
from soundfix.calibrate.estimator.bursts import Burst
from soundfix.calibrate.estimator.laws import VAGUE_FADE, bearing_ratio, detection, normal
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW

_INDIRECT_SHARE, _INDIRECT_S = 0.2, 0.5
_STRAY_HZ = 2e-3
_UNPLACED_SHARE, _UNPLACED_SPAN_S = 0.3, 2.5  # An array with no place hears so many, at any time within that.
# These shares of untested and of tested arrays have a lag that no fit has found, of about this size.
_OWN_LAG_SHARES, _OWN_LAG_S = (0.2, 0.01), 0.7
_LOUDNESSES = (1.0, 0.7, 1.4, 2.0)  # A burst carries one of these times as far as the usual sound.
_EARLIEST_S = 4.0
_GATE_SIGMAS, _FARTHEST_HALF_RANGES = 2.0, 1.5

_Key = tuple[int, bytes]
"""A burst's column, and some arrays' places at its time."""


class Evidence(NamedTuple):
    """The log likelihood of a layout over that of the present one."""

    total: float
    corroborated: float
    """What is left without the burst that says most, since any one may mislead."""


class Layouts:
    """Tables have a row for each of the arrays, which are sorted, and a column for each burst."""

    def __init__(
        self, belief: Belief, bursts: list[Burst], arrays: Ints, reboots: Table, speed_mps: float
    ) -> None:
        self._belief, self._options, self.arrays = belief, belief.options.groups, arrays
        self._air = grid.Air(speed_mps, belief.learned.half_range_m)
        self.times_s = np.array([burst.time_s for burst in bursts])
        self._believed = bursts[-1].sounds_among(belief.sounds)[:1]
        self._heard_s, self._azimuths_rad = np.full((2, len(arrays), len(bursts)), np.nan)
        self._is_listening = np.column_stack([np.isin(arrays, burst.listening) for burst in bursts])
        for array, off_s, on_s in reboots[np.isin(reboots["array"], arrays)].tolist():
            self._is_listening[arrays.searchsorted(array)] &= (self.times_s < off_s) | (self.times_s > on_s)
        rows = np.column_stack([belief.rows_at(arrays, time_s) for time_s in self.times_s])
        self.present_m = np.where(rows[..., None] != NO_ROW, belief.placements["state"][rows, :2], np.nan)
        """The belief's own layout."""
        # A fit on a wrong layout bends its lags to suit, so only well tested ones are taken.
        links = belief.placements["link"]
        tested = links[belief.placements["num_aimed"] >= self._options.testing_sounds]
        is_tested = (rows != NO_ROW) & np.isin(links[rows], tested)
        lags_s = np.where(is_tested, belief.placements["state"][rows, LAG], 0.0)
        lag_sigmas_s = np.where(is_tested | belief.true_clocks, 0.0, self._options.lag_sigma_s)
        self._sigmas_s = np.hypot(lag_sigmas_s, self._options.time_sigma_s)
        self._own_lag_shares = np.take(_OWN_LAG_SHARES, is_tested[:, -1]) * (not belief.true_clocks)
        for column, burst in enumerate(bursts):
            own = burst.onsets[is_own := np.isin(burst.onsets["array"], arrays)]
            at = arrays.searchsorted(own["array"]), column
            self._heard_s[at], self._azimuths_rad[at] = own["time_s"] - lags_s[at], own["azimuth_rad"]
            leads_s2 = np.broadcast_to(burst.lead_variances_s2, is_own.shape)[is_own]
            self._sigmas_s[at] = np.sqrt(self._sigmas_s[at] ** 2 + leads_s2)
        self.heard = ~np.isnan(self._heard_s)
        self.has_heard = np.asarray(self.heard.any(axis=1))
        """An array that has heard no burst is far from them all, wherever it is."""
        ties_m = belief.ties["prior_m"][np.isin(belief.ties["array"], arrays), :2]
        places_m = np.vstack(
            [belief.placements["state"][np.isin(belief.placements["array"], arrays), :2], ties_m]
        )
        self._cells_m = grid.lattice_m(places_m, self._options.cell_m, belief.options.search.beyond_m)
        # Rival layouts mostly agree on a burst's hearers, and often on all the arrays.
        self._scans, self._fixes = dict[_Key, tuple[Floats, Floats]](), dict[_Key, Floats]()

    def locate(self, layout_m: Floats, effort: Effort) -> Floats:
        """Return (bursts, 4): the likeliest x, y, time and loudness of each."""
        for column, places_m in enumerate(by_burst_m := layout_m.swapaxes(0, 1)):
            if (key := (column, places_m.tobytes())) not in self._fixes:
                tried, scores = self._scanned(places_m, column, effort)
                is_working = ~np.isnan(places_m[:, 0]) & (self._is_listening | self.heard)[:, column]
                silences = grid.log_silence(tried, places_m[is_working], self._air.half_range_m)
                # Silences favour cells beyond the arrays, whatever misfits. So the best by times competes.
                best = tried[np.unique([0, np.argmax(scores + silences)])[::-1]]
                rivals = (np.append(each, loudness) for each, loudness in product(best, _LOUDNESSES))
                self._fixes[key] = max(rivals, key=lambda fix: self._log_likelihood(places_m, fix, column))
        return np.array([self._fixes[column, each.tobytes()] for column, each in enumerate(by_burst_m)])

    def shift_m(self, fixes: Floats, present: Floats) -> Floats:
        """Return how far some fixes put the newest burst from its believed sound, or from its present fix."""
        return np.asarray(fixes[-1, :2] - (self._believed[0].place_m if self._believed else present[-1, :2]))

    def _scanned(self, places_m: Floats, column: int, effort: Effort) -> tuple[Floats, Floats]:
        """Return the x, y and time of the cells that fit one burst's times best, and their scores."""
        has_heard, time_s = ~np.isnan(places_m[:, 0]) & self.heard[:, column], self.times_s[column]
        if (key := (column, places_m[self.heard[:, column]].tobytes())) not in self._scans:
            arrivals = np.zeros(has_heard.sum(), grid.ARRIVAL)
            arrivals["array"], arrivals["position_m"][:, :2] = self.arrays[has_heard], places_m[has_heard]
            arrivals["time_s"], arrivals["sigma_s"] = (
                each[has_heard, column] for each in (self._heard_s, self._sigmas_s)
            )
            arrivals["bearing_variance"], arrivals["gain_s"] = np.inf, self._options.search_gain_s
            cells_m = self._cells_among_m(places_m[has_heard])
            origins_s, scores = grid.scan(
                cells_m, arrivals, self._air, time_s - _EARLIEST_S, time_s, self._belief.options.search.step_s
            )
            tried = np.argsort(-scores)[: self._options.tried_cells]
            self._scans[key] = np.column_stack([cells_m[tried, :2], origins_s[tried]]), scores[tried]
            effort.spend(Task.SEARCH_PAIR, len(cells_m) * len(arrivals))
        return self._scans[key]

    def _log_likelihood(self, places_m: Floats, fix: Floats, column: int) -> float:
        """Return that of one burst's times and silences."""
        at = slice(column, column + 1)
        heard, direct, indirect = self._densities(fix[:2] - places_m[:, None], fix[None], at)
        reports, silences = heard * (direct + indirect) + _STRAY_HZ, 1 - heard * self._is_listening[:, at]
        return float(np.log(np.where(self.heard[:, at], reports, silences)).sum() + self._log_priors(fix))

    def _log_priors(self, fixes: Floats) -> Floats:
        """Return those of the loudnesses of some fixes."""
        return -((np.log(fixes[..., 3]) / self._belief.options.reports.half_range_log_sigma) ** 2) / 2

    def _densities(self, paths_m: Floats, fixes: Floats, at: slice) -> tuple[Floats, Floats, Floats]:
        """Return the chances of hearing some bursts, and the densities of direct and indirect times."""
        ranges_m = np.linalg.norm(paths_m, axis=2) + 1
        heard = detection(ranges_m, fixes[:, 3] * self._air.half_range_m, VAGUE_FADE)
        heard = np.where(np.isnan(heard), _UNPLACED_SHARE * self.has_heard[:, None], heard)
        errors_s = self._heard_s[:, at] - fixes[:, 2] - ranges_m / self._air.speed_mps
        direct = np.nan_to_num((1 - _INDIRECT_SHARE) * normal(errors_s, self._sigmas_s[:, at] ** 2))
        indirect = _INDIRECT_SHARE * np.exp(-np.abs(errors_s) / _INDIRECT_S) / (2 * _INDIRECT_S)
        return heard, direct, np.nan_to_num(indirect, nan=1 / _UNPLACED_SPAN_S)

    def _cells_among_m(self, hearers_m: Floats) -> Floats:
        """Return the (n, 3) cells that are within earshot of the middle of a burst's hearers."""
        cells_m = self._cells_m
        if len(hearers_m):
            apart_m = np.linalg.norm(cells_m - np.median(hearers_m, axis=0), axis=1)
            cells_m = cells_m[apart_m < apart_m.min() + _FARTHEST_HALF_RANGES * self._air.half_range_m]
        return np.column_stack([cells_m, np.zeros(len(cells_m))])

    def _timed_shares(self, layout_m: Floats, fixes: Floats) -> Floats:
        """Return the share of each burst's placed hearers whose times fit it. A few fit any burst."""
        ranges_m = np.linalg.norm(fixes[:, :2] - layout_m, axis=2)
        errors = (self._heard_s - fixes[:, 2] - ranges_m / self._air.speed_mps) / self._sigmas_s
        is_near = ranges_m < _FARTHEST_HALF_RANGES * fixes[:, 3].clip(1) * self._air.half_range_m
        fits = is_near & (np.abs(errors) < _GATE_SIGMAS)
        return np.asarray(
            fits.sum(axis=0) / np.isfinite(errors).sum(axis=0).clip(self._options.burst_hearers)
        )

    def evidence(self, layout_m: Floats, since_s: Floats, effort: Effort) -> Evidence | None:
        """Weigh a layout against the present one, if it explains the newest burst.

        A burst that neither half explains may be of thunder or of two guns, so it counts for neither.
        """
        fixes, present = self.locate(layout_m, effort), self.locate(self.present_m, effort)
        if (shares := self._timed_shares(layout_m, fixes))[-1] < self._options.explained_share:
            return None
        counted = np.maximum(shares, self._timed_shares(self.present_m, present)) > 1 / 2

        def fit(places_m: Floats, at: Floats, bursts: Mask = counted) -> float:
            return float(
                self.log_likelihoods(places_m, at, since_s, bursts).sum() + self._log_priors(at) @ bursts
            )

        own, stayed = fit(layout_m, fixes), fit(self.present_m, present)
        # A search by times alone may miss a burst's best place. To find that is no merit of the other layout.
        for one in np.diag(counted)[counted & (fixes != present).any(axis=1)]:
            if (
                own
                > stayed
                < (better := fit(self.present_m, tried := np.where(one[:, None], fixes, present)))
            ):
                present, stayed = tried, better
        if own <= stayed:
            return Evidence(own - stayed, own - stayed)
        others = counted & ~np.diag(counted)[counted]
        return Evidence(
            own - stayed,
            min(fit(layout_m, fixes, each) - fit(self.present_m, present, each) for each in others),
        )

    def log_likelihoods(
        self, layout_m: Floats, fixes: Floats, since_s: Floats, counted: Mask | bool = True
    ) -> Floats:
        """Return each array's. It has one heading before its `since_s`, and any other from then on."""
        paths_m = fixes[:, :2] - layout_m
        ranges_m = np.linalg.norm(paths_m, axis=2) + 1
        heard, direct, indirect = self._densities(paths_m, fixes, slice(None))
        # The axes are the array, the report that gives it its heading, and the burst.
        headings_rad = np.arctan2(paths_m[..., 1], paths_m[..., 0]) - self._azimuths_rad
        blurs = (
            self._belief.options.faults.bearing_sigma_rad**2 / 2 + (self._options.cell_m / 2 / ranges_m) ** 2
        )
        pointing = bearing_ratio(
            headings_rad[:, None] - headings_rad[:, :, None], blurs[:, None] + blurs[:, :, None]
        )
        is_later = self.times_s > since_s[:, None]
        is_pair = (is_later[:, None] == is_later[:, :, None]) & ~np.eye(len(fixes), dtype=bool)
        pointing = np.where(is_pair, np.nan_to_num(pointing, nan=1.0), 1.0)
        # A first axis is added: the array has the lag that it is taken to have, or the one of that report.
        lags_s = self._heard_s - fixes[:, 2] - ranges_m / self._air.speed_mps
        variances_s2 = self._sigmas_s**2
        lagged = np.where(
            is_pair,
            normal(lags_s[:, None] - lags_s[:, :, None], variances_s2[:, None] + variances_s2[:, :, None]),
            normal(lags_s, _OWN_LAG_S**2)[:, None],
        )
        timing = np.stack(np.broadcast_arrays(direct[:, None], (1 - _INDIRECT_SHARE) * np.nan_to_num(lagged)))
        reports = heard[:, None] * (timing * pointing + indirect[:, None]) + _STRAY_HZ
        silences = 1 - heard * self._is_listening
        logs = np.log(np.where(np.isnan(self._heard_s)[:, None], silences[:, None], reports))
        totals, shares = (
            np.zeros(len(self.arrays)),
            np.stack([1 - self._own_lag_shares, self._own_lag_shares]),
        )
        for era in (is_later & counted, ~is_later & counted):
            anchors = era & ~np.isnan(lags_s)
            anchors = np.where(anchors.any(axis=1, keepdims=True), anchors, True)
            weights = shares[..., None] * anchors / anchors.sum(axis=1, keepdims=True)
            totals += logsumexp(np.vecdot(logs, era[:, None]), axis=(0, 2), b=weights)
        return totals
