"""Each array's clock as its receipts alone show it, heartbeats' and reports' alike.

A *run* is a stretch of one boot in which the clock does not step. Its lead is fitted to the receipts under
the radio's learned law of delay, so the fastest deliveries count most and a backlog not at all. A lead is the
clock's offset less the array's own steady delay, which only sounds can tell apart.
"""

import math

import numpy as np

from soundfix.calibrate.clocks.receipts.radio import LONGEST_DELAY_S, QUANTILES
from soundfix.calibrate.state.working_map import CLOCK_MEMORY_S
from soundfix.calibrate.tied.backlogs import QUEUED_S, are_queued
from soundfix.calibrate.tied.beat_waits import Waits, find_waits
from soundfix.calibrate.tied.layout import FEWEST_ARRAYS
from soundfix.calibrate.tied.lead_fit import AHEAD_S, BUNCHED_S, LEAST_RECEIPTS, MEMORY_S, LeadFit, has_beats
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

_SINGLE_RECEIPTS = 96  # A run keeps so many as they came. Older ones are summed by the hour.
_FIT_GAP_S = 900.0  # Heartbeats bring too little news to fit them more often than this.
_REFUTING_S = 1.0  # A receipt that beats a young line by this and the radio's spread shows it to be late.
_MOST_STAGES = 12  # Receipts of many hours that come at once are fitted in up to so many stages.
_UNREAD_S = 10.0  # An epoch may not have had the reports that came within this time before its fit.
_COARSE_RECEIPTS = 8  # A run keeps so many, which are enough to show a step.
_LAG_SIGMA_S = 0.1  # Arrays' steady delays differ by about this, as by their rates of sending,
_LAG_SPREADS = 0.3  # and by this share of the radio's spread, since an uneven radio is a slow one.
_FASTEST_DELAY_S = 0.1  # Site time takes the fastest reports to have come within this time.
_TRUE_SIGMA_S = 5e-4  # A receiver's pulse is far better, but a time may be rounded to a millisecond.
_DAY_S = 86_400.0  # A true clock's last report is dated to this, so that its row seldom changes.


class Receipts:
    """Give it every report, and call `fit` before reading `runs`. True clocks are not fitted."""

    def __init__(self, previous: Calibration, true_clocks: bool) -> None:
        self.true_clocks, self.runs = true_clocks, runs_of(previous)
        """In order of their first reports."""
        self.runs["stored"] &= not true_clocks
        fitted_s = self.runs["reference_array_time_s"] - self.runs["offset_s"]
        self._stored_s = float(fitted_s.max(initial=-np.inf)) - _UNREAD_S
        self.heard = set(self.runs["array"].tolist())
        """The arrays that have reported."""
        self._newest = {key: row for row, key in enumerate(self.runs[["array", "boot"]].tolist())}
        self._receipts, self._arrivals = np.zeros(0, RECEIPT), list[Table]()
        self._leads = LeadFit(len(self.runs))
        self.unclear_step_s = 0.0
        """The size of a slight step that some leads have taken, while it is not yet clear which."""
        self._fitted_s = self._sought_s = -np.inf
        self.waits = Waits()
        self._refuted, self._num_fitted, self._num_daily = set[int](), 0, 0

    @property
    def usual_delay_s(self) -> float:
        """What to add to a lead to have the clock's offset from site time."""
        return 0.0 if self.true_clocks else _FASTEST_DELAY_S - self._leads.law.fastest_s + self.waits.mean_s

    @property
    def known_delays_s(self) -> tuple[float, ...]:
        """`Calibration.radio_delays_s`."""
        quantiles = QUANTILES if self._leads.is_law_learned else ()
        return tuple(round(self.usual_delay_s + self._leads.law.quantile_s(each), 2) for each in quantiles)

    @property
    def first_lag_sigma_s(self) -> float:
        """How much the arrays' steady delays are taken to differ, until sounds show it."""
        sigma_s = math.hypot(_LAG_SIGMA_S, _LAG_SPREADS * self._leads.law.spread_s, self.waits.sigma_s)
        return 0.0 if self.true_clocks else sigma_s

    @property
    def queued_arrays(self) -> Ints:
        """The arrays whose present runs wait for a receipt that surely came promptly."""
        rows = self.present(int(self.runs["array"].max(initial=0)) + 1)
        return np.flatnonzero(np.append(self.runs["queued"], False)[rows])

    @property
    def are_frequent(self) -> bool:
        """Whether receipts come so often that the clocks are sharp before a sound adds its own."""
        return has_beats(self._receipts) or self._num_daily > LEAST_RECEIPTS * len(self.heard)

    def observe(self, reports: Table) -> list[int]:
        """Return the arrays whose clocks need a fit: those of new boots, and young ones that were late."""
        keys, rebooted = reports[["array", "boot"]].tolist(), []
        if not self._newest.keys() >= set(keys):
            firsts = {key: row for row, key in reversed(list(enumerate(keys))) if key not in self._newest}
            rebooted = self._begin(reports[sorted(firsts.values())])
        arrivals = np.zeros(len(reports), RECEIPT)
        arrivals["run"], arrivals["id"] = [self._newest[key] for key in keys], reports["id"]
        arrivals["received_s"] = reports["received_s"] - reports["age_s"]
        arrivals["lead_s"] = reports["array_time_s"] - arrivals["received_s"]
        arrivals["held"] = reports["age_s"] > BUNCHED_S
        beats, whole = reports["kind"] == HEARTBEAT_KIND, reports["array_time_s"] % 1 == 0
        arrivals["beat"], arrivals["coarse"] = beats & ~whole, beats & whole
        self._arrivals.append(arrivals)
        self._refuted.update(self._refuted_by(arrivals))
        return rebooted + list(self._refuted if self._has_late_clocks else ())

    def present(self, num_arrays: int) -> Ints:
        """Return each array's newest run, which is the one whose last report was made last; or NO_ROW."""
        rows = np.full(num_arrays, NO_ROW)
        order = np.argsort(self.runs["last_s"] - self.runs["offset_s"], kind="stable")
        rows[self.runs["array"][order]] = order
        return rows

    def fit(self, now_s: float) -> None:
        """Take in the new receipts and fit every run that has any, unless the last fit is still good."""
        is_recent = now_s < self._fitted_s + _FIT_GAP_S and self._num_fitted == len(self.runs)
        if self.are_frequent and is_recent and not (self._has_late_clocks or len(self.queued_arrays)):
            return
        arrivals, self._arrivals = joined(self._receipts[:0], *self._arrivals), []
        for end_s in self._stages_s(arrivals["received_s"]):
            due = arrivals["received_s"] <= end_s
            self._take(arrivals[due], end_s)
            arrivals = arrivals[~due]
            newest = np.array([self._newest[key] for key in self.runs[["array", "boot"]].tolist()])
            arrivals["run"] = newest[arrivals["run"]]
        self._take(arrivals, now_s)
        self.waits = find_waits(self._receipts, self.runs, self._leads.law.spread_s) or self.waits
        self._forget(now_s)
        self._fitted_s, self._num_fitted, self._refuted = now_s, len(self.runs), set()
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
        self._leads.raise_leads(slower_s)

    def posterior(self, rows: Ints, array_times_s: Floats) -> tuple[Floats, Floats, Mask]:
        """As `LeadFit.posterior`. A true clock is known at all times."""
        means_s, covariances_s2, is_known = self._leads.posterior(self.runs, rows, array_times_s)
        return means_s, covariances_s2, self.true_clocks | is_known

    @property
    def _has_late_clocks(self) -> bool:
        """Fewer are outvoted at any sound, and are not worth a fit of all the site's clocks."""
        return len(self._refuted) >= FEWEST_ARRAYS

    def _refuted_by(self, arrivals: Table) -> list[int]:
        """Return the arrays whose young lines some receipts beat. A boot's first reports may have waited."""
        runs = self.runs
        is_young = runs["fitted"] & (runs["last_s"] - runs["first_s"] < _FIT_GAP_S) & (not self.true_clocks)
        own = runs[(arrivals := arrivals[is_young[arrivals["run"]]])["run"]]
        early_s = arrivals["lead_s"] + own["link_s"] - leads_s(own, made_s(arrivals))
        return list(own["array"][early_s > _REFUTING_S + self._leads.law.spread_s].tolist())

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
            self._leads.log_scatters = widened(self._leads.log_scatters, int(self.runs["array"].max()) + 1)
            if now_s >= self._sought_s + _FIT_GAP_S:
                self._split_at_slight_step(now_s)
            self._split_at_steps()
            # A late receipt of a remembered run is from a backlog, or else its clock has gone back. That will
            # show as a step. Meanwhile the row must stay, since it dates the sounds of the past.
            receipts = self._receipts
            waits = self._remembered[receipts["run"]] & are_queued(receipts)
            late = receipts[waits]
            waits[waits] = least_delays_s(late) > clock_sigma_s(self.runs[late["run"]], made_s(late))
            taken = receipts.compress(~waits)
            resumed = np.unique(taken["run"][self.runs["stored"][taken["run"]]])
            self._receipts = joined(standing_for(self.runs, resumed), taken)
            self._extend(taken[self._remembered[taken["run"]]])
            if len(self._receipts):
                self._leads.refit(
                    self._receipts, self.runs, self.present(int(self.runs["array"].max()) + 1), now_s
                )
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
        self.runs = joined(self.runs, runs)
        self._leads.add_runs(len(runs))

    def _split_at_steps(self) -> None:
        """End each run whose newest receipts show a step, and give those receipts to a new run."""
        receipts = self._receipts
        ended = self._remembered
        single = receipts.compress((receipts["pooled"] == 0) & (self.runs["fitted"] | ended)[receipts["run"]])
        lasting = ended | (np.bincount(receipts["run"], receipts["pooled"], len(self.runs)) > 0)
        for first, step_s in find_steps(
            single, self.runs, self._leads.law, np.exp(self._leads.log_scatters), lasting
        ):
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
        single = (
            (receipts["pooled"] == 0) & ~receipts["coarse"] & (receipts["beat"] | (not has_beats(receipts)))
        )
        step = find_slight_step(
            receipts.compress(single & usable[receipts["run"]]),
            self.runs,
            self._leads.law.spread_s,
            self._leads.crystals,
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
        is_last = ranks((2 * receipts["run"] + are_queued(receipts))[::-1])[::-1] < LEAST_RECEIPTS
        kept = (~runs["ended"][receipts["run"]] | waits) & ((age_s < MEMORY_S) | is_last)
        kept &= (later < _SINGLE_RECEIPTS) | ~are_queued(receipts)
        old = kept & (later >= _SINGLE_RECEIPTS)
        if (old & (receipts["pooled"] == 0)).sum() > len(receipts) / 8:
            weighed = (each[old] for each in self._leads.weigh(receipts, runs))
            self._receipts = joined(pooled_by_hour(receipts[old], *weighed), receipts[kept & ~old])
        else:
            self._receipts = receipts.compress(kept)
        if not (remembered := newest | (idle_s < CLOCK_MEMORY_S + _DAY_S)).all():
            self.runs, self._receipts["run"] = (
                runs[remembered],
                renumbering(remembered)[self._receipts["run"]],
            )
            self._leads.keep_runs(remembered)
            self._newest = {key: row for row, key in enumerate(self.runs[["array", "boot"]].tolist())}
