"""Fits each run's lead to its receipts, and learns the radio's law of delay and the crystals' wander."""

import numpy as np

from soundfix.calibrate.tied.backlogs import QUEUED_S, are_queued, rest_on_queues
from soundfix.calibrate.tied.clock_fit import ClockFit, Crystals
from soundfix.calibrate.tied.delay_law import DelayLaw
from soundfix.calibrate.tied.envelope import envelope_s
from soundfix.calibrate.tied.runs import (
    least_delays_s,
)
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW

AHEAD_S = 3600.0
"""A clock is published as the line through its lead now and this long from now."""
MEMORY_S = 3 * 86_400.0
"""Older receipts say next to nothing of a clock's lead today."""

# Receipts are pooled by their age, more coarsely the older they are.
_POOL_EDGES_S = 3600.0 * np.array([0.15, 0.4, 0.8, 1.5, 2.5, 4, 6, 8, 11, 14, 17, 20, 24, 29, 35, 42, 52])
_NUM_POOLS = len(_POOL_EDGES_S) + 1
LEAST_RECEIPTS = 24  # A run keeps so many, however old they are.
_FIRST_SPREAD_S = 0.4  # The radio is taken to be this uneven until some array has delivered twice.
_FIRST_PAIRS = 5  # That first guess counts as so many pairs of receipts.
_DIFFERENCE_PER_SPREAD = 0.8  # Two delays typically differ by this share of the span of the middle half.
BUNCHED_S = 5.0  # A radio's own unevenness brings reports nearer to each other by up to this much.
_LAW_RECEIPTS = 200  # The law's shape is learned once there are so many, in runs of at least `_LAW_RUN`.
_LAW_RUN = 8
_MOST_LAW_RECEIPTS = 3000  # More would add cost and no precision.
_DETECTION_SIGMA_S = 0.3  # A detection is decided on and sent this much later or sooner than a heartbeat.
_LEAST_EFFICIENCY = 0.4  # A step that made up for a lower one would overshoot.
_FIRST_STEPS = 8  # While many runs are young, a fit is reweighted so many times. Otherwise once or twice.
_YOUNG_SHARE = 0.3
_FARTHEST_PULL_S = 30.0
_COARSE_SIGMA_S = 0.3  # of the fraction that is cut off, which may be much the same in all of a run's times
_SWING_GAP_S = 3 * 3600.0  # The crystals' swing is learned again after this long.
_SWING_RUNS = 60  # So many runs are enough to learn it from.
_FIRST_DRIFTS = 3.0  # The first guess of the drifts' sigma counts as so many clocks.
_DRIFT_SIGMAS = (2e-6, 200e-6)  # from a compensated crystal's to a ceramic resonator's


class LeadFit:
    """Its owner tells it when runs are added, dropped or moved."""

    def __init__(self, num_runs: int) -> None:
        self.law, self.is_law_learned, self.crystals = DelayLaw.guess(_FIRST_SPREAD_S), False, Crystals()
        self.log_scatters = np.zeros(0)
        """By array: the logarithm of how much more than the site's law its delays are spread."""
        self._fit: ClockFit | None = None
        self._fit_rows, self._base_s, self._swing_s = np.full(num_runs, NO_ROW), np.zeros(0), -np.inf

    def add_runs(self, count: int) -> None:
        self._fit_rows = np.append(self._fit_rows, [NO_ROW] * count)

    def keep_runs(self, kept: Mask) -> None:
        self._fit_rows = self._fit_rows[kept]

    def raise_leads(self, by_s: Floats) -> None:
        """Add one of these to each run's lead."""
        fitted = self._fit_rows != NO_ROW
        self._base_s[self._fit_rows[fitted]] += by_s[fitted]

    def posterior(self, runs: Table, rows: Ints, array_times_s: Floats) -> tuple[Floats, Floats, Mask]:
        """Return n runs' leads at (n, k) times, their (n, k, k) covariances, and where receipts bear on them.

        A run with no receipts in hand has the errors of its row, which grow apart from each other.
        """
        runs, fits = runs[rows], self._fit_rows[rows]
        since_s = array_times_s - runs["reference_array_time_s"][:, None]
        means_s = runs["offset_s"][:, None] + runs["drift"][:, None] * since_s
        covariances_s2 = (runs["offset_sigma_s"] ** 2)[:, None, None] + (runs["drift_sigma"] ** 2)[
            :, None, None
        ] * (since_s[:, :, None] * since_s[:, None, :])
        fitted = fits != NO_ROW
        ages_s = array_times_s - (runs["offset_s"] + runs["heard_s"])[:, None]
        if self._fit is not None and fitted.any():
            means_s[fitted], covariances_s2[fitted] = self._fit.at(fits[fitted], ages_s[fitted])
            means_s[fitted] += self._base_s[fits[fitted], None]
        return means_s, covariances_s2, fitted[:, None] & (ages_s > -MEMORY_S)

    def refit(self, receipts: Table, runs: Table, present: Ints, now_s: float) -> None:
        """Write the lines of the runs that have receipts. `present` has each array's newest run."""
        are_beats = has_beats(receipts)
        rows, run = np.unique(receipts["run"], return_inverse=True)
        ages_s = receipts["received_s"] - runs["heard_s"][receipts["run"]]
        counts = np.bincount(run, ~are_queued(receipts) & ~receipts["coarse"]).clip(1)
        single = (receipts["pooled"] == 0) & ~receipts["coarse"]
        if not self.is_law_learned:
            self.law = DelayLaw.guess(_spread_s(receipts[single]))
        # A young run's line may rest on late receipts alone, so it begins again from the fastest.
        young = ~runs["fitted"][rows] | runs["queued"][rows] | (counts < _LAW_RUN)
        if (rough := young[run]).any():
            line = ages_s[rough], receipts["lead_s"][rough], self.law.spread_s, self.crystals.drift_sigma
            # The more receipts a run has, the nearer its fastest is to the fastest of all.
            fastest_s = self.law.fastest_s * (1 - 1 / counts[run[rough]]) ** 2
            receipts["fitted_s"][rough] = envelope_s(run[rough], *line) + fastest_s
        self._base_s = np.zeros(len(rows))
        self._base_s[run] = receipts["fitted_s"]
        pool = run * _NUM_POOLS + np.searchsorted(_POOL_EDGES_S, -ages_s)
        prompt = ~are_queued(receipts)
        counts = np.bincount(run, prompt & ~receipts["coarse"])
        runs["queued"][rows] = young & rest_on_queues(receipts, run, self.law.spread_s)
        typical = single & prompt & ~runs["queued"][receipts["run"]] & (receipts["beat"] | (not are_beats))
        teaching = np.flatnonzero(typical & (counts[run] >= (_LAW_RUN if are_beats else LEAST_RECEIPTS)))
        arrays = runs["array"][receipts["run"]]
        for _ in range(_FIRST_STEPS if young.mean() > _YOUNG_SHARE else 1 + young.any()):
            held_out_s = self._reweigh(receipts, runs, pool, run, ages_s)[teaching]
            if len(teaching) >= _LAW_RECEIPTS:
                held_out_s /= np.exp(self.log_scatters[arrays[teaching]])
                self.log_scatters = self.law.rescaled(self.log_scatters, arrays[teaching], held_out_s)
                self.law, self.is_law_learned = self.law.refitted(held_out_s[-_MOST_LAW_RECEIPTS:]), True
        self._fit_rows = np.full(len(runs), NO_ROW)
        self._fit_rows[rows] = np.arange(len(rows))
        self._write_lines(runs, rows, present, now_s)
        self._learn_crystals(runs[rows], now_s)

    def weigh(self, receipts: Table, runs: Table) -> tuple[Floats, Floats]:
        """Return each receipt's precision, and the delay that it is taken to have had.

        The likeliest delay lies nearer to the fit than the truth does. Once a run has receipts enough to be
        steady, that is undone, as in Fisher scoring. Otherwise the clocks would seem to wander too little.
        """
        scatters = np.exp(self.log_scatters[runs["array"][receipts["run"]]])
        delays_s = least_delays_s(receipts)
        precisions, usual_s = self.law.weigh(delays_s / scatters)
        gains = self._gains(receipts)
        precisions, usual_s = precisions / scatters**2, delays_s + gains * (usual_s * scatters - delays_s)
        # However late a receipt is, it draws the fit no farther than this.
        usual_s = delays_s + (usual_s - delays_s).clip(-_FARTHEST_PULL_S, _FARTHEST_PULL_S)
        if has_beats(receipts):
            precisions /= 1 + precisions * _DETECTION_SIGMA_S**2 * ~receipts["beat"]
        # A run's coarse receipts count as one together, and half a second is taken to be cut off each.
        counts = np.bincount(receipts["run"], receipts["coarse"])[receipts["run"]]
        precisions /= 1 + precisions * _COARSE_SIGMA_S**2 * counts * receipts["coarse"]
        usual_s += receipts["coarse"] / 2
        pooled = receipts["pooled"] > 0
        precisions[pooled], usual_s[pooled] = receipts["pooled"][pooled], 0.0
        return precisions, usual_s

    def _gains(self, receipts: Table) -> Floats:
        steady = self.is_law_learned & (np.bincount(receipts["run"])[receipts["run"]] >= LEAST_RECEIPTS)
        return np.where(steady, 1 / max(self.law.efficiency, _LEAST_EFFICIENCY), 1.0)

    def _reweigh(self, receipts: Table, runs: Table, pool: Ints, run: Ints, ages_s: Floats) -> Floats:
        """Fit once more. Return each receipt's delay by a fit that leaves it out."""
        size = len(self._base_s) * _NUM_POOLS
        precisions, usual_s = self.weigh(receipts, runs)
        totals = np.bincount(pool, precisions, size).astype(np.float64)
        times_s, means_s = (
            (np.bincount(pool, precisions * values, size) / (totals + 1e-30)).reshape(-1, _NUM_POOLS)
            for values in (ages_s, receipts["lead_s"] - self._base_s[run] + usual_s)
        )
        self._fit = ClockFit(self.crystals, times_s, means_s, totals.reshape(-1, _NUM_POOLS))
        ends_s = np.broadcast_to([-AHEAD_S, 0.0], (len(times_s), 2))
        fitted_s, variances_s2 = self._fit.each_at(np.hstack([times_s, ends_s]))
        drifts = (fitted_s[:, -1] - fitted_s[:, -2]) / AHEAD_S
        within_s = drifts[run] * (ages_s - times_s.ravel()[pool])
        moves_s = self._base_s[run] + fitted_s[:, :-2].ravel()[pool] + within_s - receipts["fitted_s"]
        # The next weights are taken at a point part of the way there, since a whole step can overshoot.
        receipts["fitted_s"] += moves_s / self._gains(receipts)
        variances_s2 = variances_s2[:, :-2].ravel()[pool]
        leverages = (precisions * variances_s2).clip(0, 0.5)
        delays_s = receipts["fitted_s"] - receipts["lead_s"]
        return np.asarray(delays_s + (delays_s - usual_s) * leverages / (1 - leverages))

    def _write_lines(self, all_runs: Table, rows: Ints, present: Ints, now_s: float) -> None:
        """Write each fitted run's row: for the present if it is its array's newest, or else for its end."""
        runs = all_runs[rows]
        newest = present[runs["array"]] == rows
        all_runs["offset_s"][rows] = self._base_s
        times_s = (self._base_s + np.where(newest, now_s, runs["heard_s"]))[:, None] + [0.0, AHEAD_S]
        write_lines(runs, times_s[:, 0], *self.posterior(all_runs, rows, times_s)[:2])
        runs["wander"], runs["fitted"] = self.crystals.wander, True
        all_runs[rows] = runs

    def _learn_crystals(self, runs: Table, now_s: float) -> None:
        prior = self.crystals.drift_sigma
        known = (1 - (runs["drift_sigma"] / prior) ** 2).clip(0)
        squares = np.square(runs["drift"]).sum() + _FIRST_DRIFTS * Crystals().drift_sigma ** 2
        sigma = float(np.sqrt(squares / (known.sum() + _FIRST_DRIFTS)).clip(*_DRIFT_SIGMAS))
        self.crystals = self.crystals._replace(drift_sigma=sigma)
        if self._fit is not None and self.is_law_learned and now_s >= self._swing_s + _SWING_GAP_S:
            longest = np.argsort(runs["first_s"] - runs["last_s"], kind="stable")[:_SWING_RUNS]
            self.crystals = self.crystals._replace(swing_s=self._fit.likeliest_swing_s(longest))
            self._swing_s = now_s


def has_beats(receipts: Table) -> bool:
    """Return whether most of these receipts are of heartbeats."""
    return bool(2 * receipts["beat"].sum() > len(receipts))


def write_lines(clocks: Table, array_times_s: Floats, offsets_s: Floats, covariances_s2: Floats) -> None:
    """Fill in `CLOCK` rows from (n, 2) offsets at these times and `AHEAD_S` later, with their covariances."""
    clocks["reference_array_time_s"], clocks["offset_s"] = array_times_s, offsets_s[:, 0]
    clocks["drift"] = (offsets_s[:, 1] - offsets_s[:, 0]) / AHEAD_S
    now_s2, later_s2, shared_s2 = covariances_s2[:, 0, 0], covariances_s2[:, 1, 1], covariances_s2[:, 0, 1]
    clocks["offset_sigma_s"] = np.sqrt(now_s2.clip(0))
    # A row has no covariance of offset and drift, so the drift's sigma also covers the growth of the error.
    growth_s2 = np.maximum(now_s2 + later_s2 - 2 * shared_s2, later_s2 - now_s2)
    clocks["drift_sigma"] = np.sqrt(growth_s2.clip(0)) / AHEAD_S


def _spread_s(receipts: Table) -> float:
    """Return the span of the middle half of the delays, from the differences of receipts in a row."""
    receipts = receipts[np.argsort(receipts["run"], kind="stable")]
    near = (np.diff(receipts["run"]) == 0) & (np.diff(receipts["received_s"]) < 2 * AHEAD_S)
    differences_s = np.abs(np.diff(receipts["lead_s"]))[near]
    # A queue that drains delivers reports in far less time than lay between them.
    gaps_s = np.diff(receipts["received_s"])[near]
    differences_s = differences_s[differences_s < np.clip(gaps_s, BUNCHED_S, QUEUED_S)]
    return float(np.median([*differences_s / _DIFFERENCE_PER_SPREAD, *[_FIRST_SPREAD_S] * _FIRST_PAIRS]))
