"""Each array's clock as its receipts alone show it, heartbeats' and reports' alike.

A *run* is a stretch of one boot in which the clock does not step. Its lead is fitted to the receipts under
the radio's learned law of delay, so the fastest deliveries count most and a backlog not at all. A lead is the
clock's offset less the array's own steady delay, which only sounds can tell apart.
"""

import math

import numpy as np

from soundfix.calibrate.clocks.receipts.radio import LONGEST_DELAY_S, QUANTILES
from soundfix.calibrate.state.working_map import CLOCK_MEMORY_S
from soundfix.calibrate.tied.backlogs import QUEUED_S, are_queued, rest_on_queues
from soundfix.calibrate.tied.beat_waits import Waits, find_waits
from soundfix.calibrate.tied.clock_fit import ClockFit, Crystals
from soundfix.calibrate.tied.delay_law import DelayLaw
from soundfix.calibrate.tied.envelope import envelope_s
from soundfix.calibrate.tied.links import first_link_s, first_shared_links
from soundfix.calibrate.tied.runs import (
    RECEIPT,
    RUN,
    hastened,
    leads_s,
    least_delays_s,
    made_s,
    pooled_by_hour,
    runs_of,
    standing_for,
)
from soundfix.calibrate.tied.slight_steps import find_slight_step
from soundfix.calibrate.tied.steps import find_steps
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, clock_sigma_s
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tables import joined, ranks, renumbering, widened

AHEAD_S = 3600.0
"""A clock is published as the line through its lead now and this long from now."""
MEMORY_S = 3 * 86_400.0
"""Older receipts say next to nothing of a clock's lead today."""

# Receipts are pooled by their age, more coarsely the older they are.
_POOL_EDGES_S = 3600.0 * np.array([0.15, 0.4, 0.8, 1.5, 2.5, 4, 6, 8, 11, 14, 17, 20, 24, 29, 35, 42, 52])
_NUM_POOLS = len(_POOL_EDGES_S) + 1
_SINGLE_RECEIPTS = 96  # A run keeps so many as they came. Older ones are summed by the hour.
_LEAST_RECEIPTS = 24  # A run keeps so many, however old they are.
_FIRST_SPREAD_S = 0.4  # The radio is taken to be this uneven until some array has delivered twice.
_FIRST_PAIRS = 5  # That first guess counts as so many pairs of receipts.
_DIFFERENCE_PER_SPREAD = 0.8  # Two delays typically differ by this share of the span of the middle half.
_BUNCHED_S = 5.0  # A radio's own unevenness brings reports nearer to each other by up to this much.
_LAW_RECEIPTS = 200  # The law's shape is learned once there are so many, in runs of at least `_LAW_RUN`.
_LAW_RUN = 8
_MOST_LAW_RECEIPTS = 3000  # More would add cost and no precision.
_DETECTION_SIGMA_S = 0.3  # A detection is decided on and sent this much later or sooner than a heartbeat.
_LEAST_EFFICIENCY = 0.4  # A step that made up for a lower one would overshoot.
_FIRST_STEPS = 8  # While many runs are young, a fit is reweighted so many times. Otherwise once or twice.
_YOUNG_SHARE = 0.3
_FIT_GAP_S = 900.0  # Heartbeats bring too little news to fit them more often than this.
_FARTHEST_PULL_S = 30.0
_MOST_STAGES = 12  # Receipts of many hours that come at once are fitted in up to so many stages.
_UNREAD_S = 10.0  # An epoch may not have had the reports that came within this time before its fit.
_COARSE_RECEIPTS = 8  # A run keeps so many, which are enough to show a step.
_COARSE_SIGMA_S = 0.3  # of the fraction that is cut off, which may be much the same in all of a run's times
_SWING_GAP_S = 3 * 3600.0  # The crystals' swing is learned again after this long.
_SWING_RUNS = 60  # So many runs are enough to learn it from.
_FIRST_DRIFTS = 3.0  # The first guess of the drifts' sigma counts as so many clocks.
_DRIFT_SIGMAS = (2e-6, 200e-6)  # from a compensated crystal's to a ceramic resonator's
_LAG_SIGMA_S = 0.1  # Arrays' steady delays differ by about this, as by their rates of sending,
_LAG_SPREADS = 0.3  # and by this share of the radio's spread, since an uneven radio is a slow one.
_FASTEST_DELAY_S = 0.1  # Site time takes the fastest reports to have come within this time.
_TRUE_SIGMA_S = 5e-4  # A receiver's pulse is far better, but a time may be rounded to a millisecond.
_DAY_S = 86_400.0  # A true clock's last report is dated to this, so that its row seldom changes.


class Receipts:
    """Give it every report, and call `fit` before reading `runs`. True clocks are not fitted."""

    def __init__(self, previous: Calibration, true_clocks: bool) -> None:
        self.true_clocks, self.law, self.crystals = true_clocks, DelayLaw.guess(_FIRST_SPREAD_S), Crystals()
        self.runs = runs_of(previous)
        """In order of their first reports."""
        self.runs["stored"] &= not true_clocks
        fitted_s = self.runs["reference_array_time_s"] - self.runs["offset_s"]
        self._stored_s = float(fitted_s.max(initial=-np.inf)) - _UNREAD_S
        self.heard = set(self.runs["array"].tolist())
        """The arrays that have reported."""
        self._newest = {key: row for row, key in enumerate(self.runs[["array", "boot"]].tolist())}
        self._receipts, self._arrivals = np.zeros(0, RECEIPT), list[Table]()
        self._fit: ClockFit | None = None
        self._fit_rows = np.full(len(self.runs), NO_ROW)
        self._base_s = np.zeros(0)
        self.log_scatters = np.zeros(0)
        """By array: the logarithm of how much more than the site's law its delays are spread."""
        self.unclear_step_s = 0.0
        """The size of a slight step that some leads have taken, while it is not yet clear which."""
        self._swing_s = self._fitted_s = self._sought_s = -np.inf
        self.waits = Waits()
        self._law_learned, self._num_fitted, self._num_daily = False, 0, 0

    @property
    def usual_delay_s(self) -> float:
        """What to add to a lead to have the clock's offset from site time."""
        return 0.0 if self.true_clocks else _FASTEST_DELAY_S - self.law.fastest_s + self.waits.mean_s

    @property
    def known_delays_s(self) -> tuple[float, ...]:
        """`Calibration.radio_delays_s`."""
        quantiles = QUANTILES if self._law_learned else ()
        return tuple(round(self.usual_delay_s + self.law.quantile_s(each), 2) for each in quantiles)

    @property
    def first_lag_sigma_s(self) -> float:
        """How much the arrays' steady delays are taken to differ, until sounds show it."""
        sigma_s = math.hypot(_LAG_SIGMA_S, _LAG_SPREADS * self.law.spread_s, self.waits.sigma_s)
        return 0.0 if self.true_clocks else sigma_s

    @property
    def queued_arrays(self) -> Ints:
        """The arrays whose present runs wait for a receipt that surely came promptly."""
        rows = self.present(int(self.runs["array"].max(initial=0)) + 1)
        return np.flatnonzero(np.append(self.runs["queued"], False)[rows])

    @property
    def has_beats(self) -> bool:
        """Whether most receipts are of heartbeats."""
        return bool(2 * self._receipts["beat"].sum() > len(self._receipts))

    @property
    def are_frequent(self) -> bool:
        """Whether receipts come so often that the clocks are sharp before a sound adds its own."""
        return self.has_beats or self._num_daily > _LEAST_RECEIPTS * len(self.heard)

    def observe(self, reports: Table) -> list[int]:
        """Return the arrays for which one of these reports is the first of its boot."""
        keys, rebooted = reports[["array", "boot"]].tolist(), []
        if not self._newest.keys() >= set(keys):
            firsts = {key: row for row, key in reversed(list(enumerate(keys))) if key not in self._newest}
            rebooted = self._begin(reports[sorted(firsts.values())])
        arrivals = np.zeros(len(reports), RECEIPT)
        arrivals["run"], arrivals["id"] = [self._newest[key] for key in keys], reports["id"]
        arrivals["received_s"] = reports["received_s"] - reports["age_s"]
        arrivals["lead_s"] = reports["array_time_s"] - arrivals["received_s"]
        arrivals["held"] = reports["age_s"] > _BUNCHED_S
        beats, whole = reports["kind"] == HEARTBEAT_KIND, reports["array_time_s"] % 1 == 0
        arrivals["beat"], arrivals["coarse"] = beats & ~whole, beats & whole
        self._arrivals.append(arrivals)
        return rebooted

    def present(self, num_arrays: int) -> Ints:
        """Return each array's newest run, which is the one whose last report was made last; or NO_ROW."""
        rows = np.full(num_arrays, NO_ROW)
        order = np.argsort(self.runs["last_s"] - self.runs["offset_s"], kind="stable")
        rows[self.runs["array"][order]] = order
        return rows

    def fit(self, now_s: float) -> None:
        """Take in the new receipts and fit every run that has any, unless the last fit is still good."""
        is_recent = now_s < self._fitted_s + _FIT_GAP_S and self._num_fitted == len(self.runs)
        if self.are_frequent and is_recent and not len(self.queued_arrays):
            return
        arrivals, self._arrivals = joined(self._receipts[:0], *self._arrivals), []
        for end_s in self._stages_s(arrivals["received_s"]):
            due = arrivals["received_s"] <= end_s
            self._take(arrivals[due], end_s)
            arrivals = arrivals[~due]
            newest = np.array([self._newest[key] for key in self.runs[["array", "boot"]].tolist()])
            arrivals["run"] = newest[arrivals["run"]]
        self._take(arrivals, now_s)
        self.waits = find_waits(self._receipts, self.runs, self.law.spread_s) or self.waits
        self._forget(now_s)
        self._fitted_s, self._num_fitted = now_s, len(self.runs)
        self._num_daily = int(
            ((self._receipts["received_s"] > now_s - _DAY_S) & ~self._receipts["coarse"]).sum()
        )

    def set_links(self, rows: Ints, links_s: Floats) -> None:
        """Give some runs another `link_s`, and move their leads to suit."""
        runs, receipts, slower_s = self.runs, self._receipts, np.zeros(len(self.runs))
        slower_s[rows], runs["link_s"][rows] = links_s - runs["link_s"][rows], links_s
        runs["offset_s"] += slower_s
        runs["heard_s"] -= slower_s
        self._receipts = hastened(receipts, slower_s[receipts["run"]])
        fitted = self._fit_rows != NO_ROW
        self._base_s[self._fit_rows[fitted]] += slower_s[fitted]

    def posterior(self, rows: Ints, array_times_s: Floats) -> tuple[Floats, Floats, Mask]:
        """Return n runs' leads at (n, k) times, their (n, k, k) covariances, and where receipts bear on them.

        A run with no receipts in hand has the errors of its row, which grow apart from each other.
        """
        runs, fits = self.runs[rows], self._fit_rows[rows]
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
        return means_s, covariances_s2, self.true_clocks | (fitted[:, None] & (ages_s > -MEMORY_S))

    def _stages_s(self, received_s: Floats) -> list[float]:
        """Return the times, before the present, at which to fit some new receipts.

        A step shows only against a line that was fitted before it. Receipts that come all at once, as after a
        restart, are therefore taken in order: first those that the stored rows rest on, then hour by hour.
        """
        later_s = received_s[received_s > self._stored_s]
        if self.true_clocks or not len(later_s):
            return []
        stage_s = max(AHEAD_S, np.ptp(later_s) / _MOST_STAGES)
        ends_s = later_s.min() + stage_s * (np.unique((later_s - later_s.min()) // stage_s)[:-1] + 1)
        return [*[self._stored_s] * (len(later_s) < len(received_s)), *ends_s.tolist()]

    def _take(self, arrivals: Table, now_s: float) -> None:
        arrivals = arrivals[arrivals["id"] >= self.runs["first_id"][arrivals["run"]]]
        # Steps are sought in order of id, so a run that has been heard since does without its held receipts.
        heard_s, live = self.runs["heard_s"].copy(), arrivals[~arrivals["held"]]
        np.maximum.at(heard_s, live["run"], live["received_s"])
        arrivals = arrivals[~arrivals["held"] | (arrivals["received_s"] > heard_s[arrivals["run"]])]
        arrivals["received_s"] -= (links_s := self.runs["link_s"][arrivals["run"]])
        arrivals["lead_s"] += links_s
        own = self.runs[arrivals["run"]]
        arrivals["fitted_s"] = leads_s(own, arrivals["received_s"] + own["offset_s"])
        # The prompt receipts that a stored row rests on take its place.
        known = (arrivals["received_s"] <= self._stored_s) & (np.abs(least_delays_s(arrivals)) < QUEUED_S)
        ahead = arrivals["run"][least_delays_s(arrivals) < -QUEUED_S]
        self.runs["stored"][np.setdiff1d(arrivals["run"][known], ahead)] = False
        self._extend(arrivals[~self._remembered[arrivals["run"]]])
        if self.true_clocks:
            self.runs["reference_array_time_s"] = self.runs["last_s"] // _DAY_S * _DAY_S
            self.runs["offset_sigma_s"] = _TRUE_SIGMA_S
        elif len(arrivals):
            self._receipts = joined(self._receipts, arrivals)
            self.log_scatters = widened(self.log_scatters, int(self.runs["array"].max()) + 1)
            if now_s >= self._sought_s + _FIT_GAP_S:
                self._split_at_slight_step(now_s)
            self._split_at_steps()
            # A late receipt of a remembered run is from a backlog, or else its clock has gone back. That will
            # show as a step. Meanwhile the row must stay, since it dates the sounds of the past.
            receipts = self._receipts
            waits = self._remembered[receipts["run"]] & are_queued(receipts)
            late = receipts[waits]
            waits[waits] = least_delays_s(late) > clock_sigma_s(self.runs[late["run"]], made_s(late))
            taken = receipts[~waits]
            resumed = np.unique(taken["run"][self.runs["stored"][taken["run"]]])
            self._receipts = joined(standing_for(self.runs, resumed), taken)
            self._extend(taken[self._remembered[taken["run"]]])
            if len(self._receipts):
                self._refit(now_s)
            self._receipts = joined(self._receipts, receipts[waits])

    @property
    def _remembered(self) -> Mask:
        """The runs whose lines rest on receipts that are no longer in hand."""
        return np.asarray(self.runs["ended"] | self.runs["stored"])

    def _begin(self, reports: Table) -> list[int]:
        """Begin a run with each of these reports."""
        runs = np.zeros(len(reports), RUN)
        runs["array"], runs["boot"] = reports["array"], reports["boot"]
        # If a later boot's clock is repaired, the backfill need read nothing from before that boot.
        runs["first_id"] = reports["id"] * np.isin(reports["array"], self.runs["array"])
        self.heard.update(reports["array"].tolist())
        before = self.present(max(self.heard) + 1)[reports["array"]]
        # A change of the link outlasts a reboot, unless it ended unseen, so sounds go on testing it.
        for name in ("step_s", "link_s", "former_link_s"):
            runs[name] = np.append(self.runs[name], 0.0)[before]
        runs["step_s"] *= runs["link_s"] != runs["former_link_s"]
        runs["from_array_time_s"], runs["until_array_time_s"] = -np.inf, np.inf
        runs["first_s"] = runs["last_s"] = runs["reference_array_time_s"] = reports["array_time_s"]
        if not self.true_clocks:
            runs["offset_s"] = reports["array_time_s"] - reports["received_s"] + reports["age_s"]
        self._add(runs)
        return list(runs["array"].tolist())

    def _extend(self, receipts: Table) -> None:
        """Note that these receipts' runs have gone on."""
        np.maximum.at(self.runs["last_s"], receipts["run"], made_s(receipts))
        np.maximum.at(self.runs["heard_s"], receipts["run"], receipts["received_s"])
        self.runs["ended"][receipts["run"]] = self.runs["stored"][receipts["run"]] = False

    def _add(self, runs: Table) -> None:
        keys = runs[["array", "boot"]].tolist()
        self._newest.update(zip(keys, range(len(self.runs), len(self.runs) + len(runs)), strict=True))
        self.runs, self._fit_rows = joined(self.runs, runs), np.append(self._fit_rows, [NO_ROW] * len(runs))

    def _split_at_steps(self) -> None:
        """End each run whose newest receipts show a step, and give those receipts to a new run."""
        receipts = self._receipts
        ended = self._remembered
        single = receipts[(receipts["pooled"] == 0) & (self.runs["fitted"] | ended)[receipts["run"]]]
        lasting = ended | (np.bincount(receipts["run"], receipts["pooled"], len(self.runs)) > 0)
        for first, step_s in find_steps(single, self.runs, self.law, np.exp(self.log_scatters), lasting):
            # The first clocks to show a shared step alone are those that overstate it.
            if abs(step_s) < 2 * self.unclear_step_s:
                continue
            row = self._split(first, step_s)
            if (link_s := first_link_s(self.runs[row], self.runs)) != self.runs["link_s"][row]:
                self.set_links(np.array([row]), np.array([link_s]))

    def _split_at_slight_step(self, now_s: float) -> None:
        """Do the same for the runs that have taken a slight step together."""
        receipts, present = self._receipts, self.present(int(self.runs["array"].max()) + 1)
        usable = np.isin(np.arange(len(self.runs)), present) & self.runs["fitted"] & ~self._remembered
        single = (receipts["pooled"] == 0) & ~receipts["coarse"] & (receipts["beat"] | (not self.has_beats))
        step = find_slight_step(
            receipts[single & usable[receipts["run"]]], self.runs, self.law.spread_s, self.crystals
        )
        self.unclear_step_s, self._sought_s = abs(step.step_s) if step and not step.is_clear else 0.0, now_s
        if not (step and step.is_clear):
            return
        own, is_later = np.isin(receipts["run"], step.runs), receipts["received_s"] >= step.received_s
        is_later &= receipts["id"] > self.runs["first_id"][receipts["run"]]
        before, later = receipts[own & ~is_later & ~are_queued(receipts)], receipts[own & is_later & single]
        if not len(later):
            return
        rows = np.full(len(self.runs), NO_ROW)
        for first in later[np.unique(later["run"], return_index=True)[1]]:
            rows[first["run"]] = self._split(first, step.step_s)
        # So many runs measure the step closely, so each new one goes on from the receipts of the old.
        # Without them, it could not show a change back for hours.
        before = hastened(before[rows[before["run"]] != NO_ROW], step.step_s)
        before["run"] = rows[before["run"]]
        self._receipts = joined(before, receipts)
        self.set_links(*first_shared_links(rows[rows != NO_ROW], self.runs))

    def _split(self, first: Table, step_s: float) -> int:
        """Return the row of a new run, which has this receipt and the later ones of its run."""
        row, time_s, receipts = int(first["run"]), float(made_s(first)), self._receipts
        later = (receipts["run"] == row) & (receipts["id"] >= first["id"])
        before_s = made_s(receipts[(receipts["run"] == row) & ~later]).max(
            initial=self.runs["last_s"][row] if self._remembered[row] else -np.inf
        )
        run = self.runs[[row]]
        run["ended"] = run["stored"] = False
        run["first_id"], run["first_s"], run["fitted"] = first["id"], time_s, False
        run["offset_s"], run["reference_array_time_s"] = first["fitted_s"] + step_s, time_s
        run["from_array_time_s"] = min(time_s, before_s + step_s)
        run["last_s"], run["heard_s"] = made_s(receipts[later]).max(), receipts["received_s"][later].max()
        self.runs["until_array_time_s"][row] = max(time_s - step_s, np.nextafter(before_s, np.inf))
        self.runs["heard_s"][row] = first["received_s"]
        self.runs["last_s"][row], receipts["run"][later] = before_s, len(self.runs)
        run["former_link_s"], run["step_s"] = run["link_s"], step_s * (abs(step_s) < LONGEST_DELAY_S)
        self._add(run)
        return len(self.runs) - 1

    def _refit(self, now_s: float) -> None:
        receipts, runs = self._receipts, self.runs
        rows, run = np.unique(receipts["run"], return_inverse=True)
        ages_s = receipts["received_s"] - runs["heard_s"][receipts["run"]]
        counts = np.bincount(run, ~are_queued(receipts) & ~receipts["coarse"]).clip(1)
        single = (receipts["pooled"] == 0) & ~receipts["coarse"]
        if not self._law_learned:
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
        typical = (
            single & prompt & ~runs["queued"][receipts["run"]] & (receipts["beat"] | (not self.has_beats))
        )
        teaching = np.flatnonzero(
            typical & (counts[run] >= (_LAW_RUN if self.has_beats else _LEAST_RECEIPTS))
        )
        arrays = runs["array"][receipts["run"]]
        for _ in range(_FIRST_STEPS if young.mean() > _YOUNG_SHARE else 1 + young.any()):
            held_out_s = self._reweigh(pool, run, ages_s)[teaching]
            if len(teaching) >= _LAW_RECEIPTS:
                held_out_s /= np.exp(self.log_scatters[arrays[teaching]])
                self.log_scatters = self.law.rescaled(self.log_scatters, arrays[teaching], held_out_s)
                self.law, self._law_learned = self.law.refitted(held_out_s[-_MOST_LAW_RECEIPTS:]), True
        self._fit_rows = np.full(len(runs), NO_ROW)
        self._fit_rows[rows] = np.arange(len(rows))
        self._write_lines(rows, now_s)
        self._learn_crystals(rows, now_s)

    def _gains(self, receipts: Table) -> Floats:
        steady = self._law_learned & (np.bincount(self._receipts["run"])[receipts["run"]] >= _LEAST_RECEIPTS)
        return np.where(steady, 1 / max(self.law.efficiency, _LEAST_EFFICIENCY), 1.0)

    def _weigh(self, receipts: Table) -> tuple[Floats, Floats]:
        """Return each receipt's precision, and the delay that it is taken to have had.

        The likeliest delay lies nearer to the fit than the truth does. Once a run has receipts enough to be
        steady, that is undone, as in Fisher scoring. Otherwise the clocks would seem to wander too little.
        """
        scatters = np.exp(self.log_scatters[self.runs["array"][receipts["run"]]])
        delays_s = least_delays_s(receipts)
        precisions, usual_s = self.law.weigh(delays_s / scatters)
        gains = self._gains(receipts)
        precisions, usual_s = precisions / scatters**2, delays_s + gains * (usual_s * scatters - delays_s)
        # However late a receipt is, it draws the fit no farther than this.
        usual_s = delays_s + (usual_s - delays_s).clip(-_FARTHEST_PULL_S, _FARTHEST_PULL_S)
        if self.has_beats:
            precisions /= 1 + precisions * _DETECTION_SIGMA_S**2 * ~receipts["beat"]
        # A run's coarse receipts count as one together, and half a second is taken to be cut off each.
        counts = np.bincount(self._receipts["run"], self._receipts["coarse"])[receipts["run"]]
        precisions /= 1 + precisions * _COARSE_SIGMA_S**2 * counts * receipts["coarse"]
        usual_s += receipts["coarse"] / 2
        pooled = receipts["pooled"] > 0
        precisions[pooled], usual_s[pooled] = receipts["pooled"][pooled], 0.0
        return precisions, usual_s

    def _reweigh(self, pool: Ints, run: Ints, ages_s: Floats) -> Floats:
        """Fit once more. Return each receipt's delay by a fit that leaves it out."""
        receipts, size = self._receipts, len(self._base_s) * _NUM_POOLS
        precisions, usual_s = self._weigh(receipts)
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

    def _write_lines(self, rows: Ints, now_s: float) -> None:
        """Write each fitted run's row: for the present if it is its array's newest, or else for its end."""
        runs = self.runs[rows]
        newest = self.present(int(self.runs["array"].max()) + 1)[runs["array"]] == rows
        self.runs["offset_s"][rows] = self._base_s
        times_s = (self._base_s + np.where(newest, now_s, runs["heard_s"]))[:, None] + [0.0, AHEAD_S]
        write_lines(runs, times_s[:, 0], *self.posterior(rows, times_s)[:2])
        runs["wander"], runs["fitted"] = self.crystals.wander, True
        self.runs[rows] = runs

    def _learn_crystals(self, rows: Ints, now_s: float) -> None:
        runs, prior = self.runs[rows], self.crystals.drift_sigma
        known = (1 - (runs["drift_sigma"] / prior) ** 2).clip(0)
        squares = np.square(runs["drift"]).sum() + _FIRST_DRIFTS * Crystals().drift_sigma ** 2
        sigma = float(np.sqrt(squares / (known.sum() + _FIRST_DRIFTS)).clip(*_DRIFT_SIGMAS))
        self.crystals = self.crystals._replace(drift_sigma=sigma)
        if self._fit is not None and self._law_learned and now_s >= self._swing_s + _SWING_GAP_S:
            longest = np.argsort(runs["first_s"] - runs["last_s"], kind="stable")[:_SWING_RUNS]
            self.crystals = self.crystals._replace(swing_s=self._fit.likeliest_swing_s(longest))
            self._swing_s = now_s

    def _forget(self, now_s: float) -> None:
        """Pool the older receipts, and drop those of ended runs, and the runs that ended long ago."""
        coarse = np.flatnonzero(self._receipts["coarse"])[::-1]
        spare = coarse[ranks(self._receipts["run"][coarse]) >= _COARSE_RECEIPTS]
        runs, receipts = self.runs, np.delete(self._receipts, spare)
        newest = self.present(int(runs["array"].max(initial=0)) + 1)[runs["array"]] == np.arange(len(runs))
        idle_s = now_s - (runs["last_s"] - runs["offset_s"])
        age_s = runs["heard_s"][receipts["run"]] - receipts["received_s"]
        later = ranks(receipts["run"][::-1])[::-1]
        runs["ended"] = ~newest & (idle_s >= AHEAD_S) & (not self.true_clocks)
        waits = are_queued(receipts) & (receipts["received_s"] > now_s - _DAY_S)
        # A backlog must not push out the receipts from before its outage, which help to date it.
        is_last = ranks((2 * receipts["run"] + are_queued(receipts))[::-1])[::-1] < _LEAST_RECEIPTS
        kept = (~runs["ended"][receipts["run"]] | waits) & ((age_s < MEMORY_S) | is_last)
        kept &= (later < _SINGLE_RECEIPTS) | ~are_queued(receipts)
        old = kept & (later >= _SINGLE_RECEIPTS)
        if (old & (receipts["pooled"] == 0)).sum() > len(receipts) / 8:
            self._receipts = joined(
                pooled_by_hour(receipts[old], *self._weigh(receipts[old])), receipts[kept & ~old]
            )
        else:
            self._receipts = receipts[kept]
        if not (remembered := newest | (idle_s < CLOCK_MEMORY_S + _DAY_S)).all():
            self.runs, self._receipts["run"] = (
                runs[remembered],
                renumbering(remembered)[self._receipts["run"]],
            )
            self._fit_rows = self._fit_rows[remembered]
            self._newest = {key: row for row, key in enumerate(self.runs[["array", "boot"]].tolist())}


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
    differences_s = differences_s[differences_s < np.clip(gaps_s, _BUNCHED_S, QUEUED_S)]
    return float(np.median([*differences_s / _DIFFERENCE_PER_SPREAD, *[_FIRST_SPREAD_S] * _FIRST_PAIRS]))
