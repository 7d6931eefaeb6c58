"""The reports round a step of a clock, and how well each way of dividing them between its two sides fits.

A step is found later than it was taken: seconds later by receipts, a minute by sounds, or after an outage.
Its *stretch* is the array's reports that may lie on either side. Each place in it is scored as the cut:

- No report came before it was made, and one that came promptly by one clock is likely of that clock.
- A report is seldom older than its array's last live delivery before the step.
- A report that fits a sound, which other arrays located, is of the clock by which it fits.
- Across the cut, time goes on: a step forward leaves a gap, and only a step back makes the times go back.
"""

from dataclasses import dataclass

import numpy as np

from soundfix.calibrate.clocks.receipts.boots import ended_clocks
from soundfix.calibrate.clocks.receipts.one_report_clocks import cover_one_report
from soundfix.calibrate.repair.resector import guess_of
from soundfix.calibrate.resect.case import Case, Guess
from soundfix.calibrate.resect.search import LAG_REACH_S, pair_lags
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import WorkingMap, array_time_s, site_time_s
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, clock_sigma_s

LATE_S = 8.0
"""A report that is this late is of a backlog."""

_SAME_MOMENT_S = 2.0  # Clocks that step together do so within this of their group's moment.
_LEAST_STEP_S = 0.04  # A smaller one makes no second copy of a sound.
# A stretch reaches back over so many prompt reports: in a row if receipts show its step, or else in all.
_PLAIN_REPORTS = 5
_SLIGHT_REPORTS = 60
# In nats: a report that came before it was made, one that came promptly, and one that fits a sound. Then
# times that go back across the cut or elsewhere, and a cut away from the group's moment.
_EARLY = 10.0
_PROMPT = 2.0
_FITTING = 4.0
_DISORDER = 8.0
_APART = 3.0
_FAR_APART = 30.0  # A cut that is so many times too far from that moment is no likelier than any further one.
_OVERTAKEN = 5.0  # In nats: a report that a live one overtook, which only a backlog that is draining allows.
_UNCHANGED = 0.001  # In nats: a report keeps its clock if the other fits no better.
_SLACK_S = 1.0  # Reports are sent a little out of order.
_OTHER_STEP_SHARE = 0.1  # Of a step back. A report that is early by less is likelier of a further step.
_FIT_SIGMA_S = 0.02  # Onsets, gusts and paths put a report so far from the time of a well located sound.
_PAIRED_REPORTS = 200  # So many at a time are paired with the sounds of their span, which bounds the work.

STEP = np.dtype(
    [
        ("old", "i8"),  # the clock rows before and after it
        ("new", "i8"),
        ("id", "i8"),  # of the old row
        ("array", "i8"),
        ("size_s", "f8"),
        ("moment_s", "f8"),  # the site time at which it is now taken to be
        ("found_s", "f8"),  # a site time by which it had surely been taken
    ]
)


def list_steps(working_map: WorkingMap) -> Table:
    """Return a `STEP` row for each step that an array took in its present boot without leaving its place."""
    clocks, present = working_map.clocks, working_map.arrays["clock"]
    rows = np.flatnonzero(ended_clocks(working_map) | working_map.receipt_clocks())
    rows = np.union1d(rows, present[present != NO_ROW])
    ends_s = clocks["until_array_time_s"][rows] - clocks["offset_s"][rows]
    rows = rows[np.lexsort((ends_s, clocks["array"][rows]))]
    ended = clocks["until_array_time_s"][rows[:-1]] < np.inf
    pairs = np.flatnonzero(ended & (np.diff(clocks["placement"][rows]) == 0))
    steps = np.zeros(len(pairs), STEP)
    steps["old"], steps["new"] = rows[pairs], rows[pairs + 1]
    before, after = clocks[steps["old"]], clocks[steps["new"]]
    steps["id"], steps["array"], end_s = before["id"], before["array"], before["until_array_time_s"]
    steps["found_s"] = site_time_s(before, end_s)
    steps["size_s"] = array_time_s(after, steps["found_s"]) - end_s
    # Two rows that overlap do so equally on both sides of their step.
    overlaps_s = np.nan_to_num(end_s + steps["size_s"] - after["from_array_time_s"], posinf=0.0)
    steps["moment_s"] = steps["found_s"] - overlaps_s.clip(0) / 2
    # A clock that was withdrawn by mistake is found again with no step, and leaves a gap.
    steps["size_s"] *= np.abs(steps["size_s"]) > _LEAST_STEP_S
    return np.asarray(steps[(steps["size_s"] != 0) | (overlaps_s < -_LEAST_STEP_S)])


def lateness_s(reports: Table, clocks: Table, working_map: WorkingMap) -> Floats:
    """Return how much later than usual some reports came, by one clock row or by one each."""
    made_s = site_time_s(clocks, reports["array_time_s"])
    return np.asarray(reports["received_s"] - made_s - working_map.radio.usual_s)


@dataclass(frozen=True, slots=True, eq=False)
class Cuts:
    """Cut k comes before report k, and the last after all. Each is at some site time between two bounds."""

    scores: Floats
    from_s: Floats
    until_s: Floats

    def at(self, moments_s: Floats) -> Floats:
        """Return (moments, cuts): their scores, if the group stepped at each of these moments."""
        moments_s = moments_s[:, None]
        apart = np.maximum(self.from_s - moments_s, moments_s - self.until_s) / _SAME_MOMENT_S
        # The further a cut may stray, the more reports it has among which to find one that fits by chance.
        return np.asarray(self.scores - _APART * (apart > 1) - np.log(apart.clip(1, _FAR_APART)))

    def best(self, moment_s: float) -> tuple[int, float]:
        """Return the best cut and its time, given the group's moment."""
        times_s = np.clip(moment_s, self.from_s, self.until_s)
        cut = int(np.lexsort((np.abs(times_s - moment_s), -self.at(np.array([moment_s]))[0]))[0])
        return cut, float(times_s[cut])


@dataclass(frozen=True, slots=True, eq=False)
class Stretch:
    """A `STEP` row, and its array's reports round it in the order in which they were made."""

    step: Table
    reports: Table
    rows: Ints
    """The clock row that now reads each. Any of the next is given as the step's old row."""
    old_rows: Ints
    """That row, and those before it that differ little from it. Their steps may have been found first."""
    after_s: float
    before_s: float
    """The old clock was still seen live at the first of these times, and the new one by the second."""

    @classmethod
    def of(
        cls, step: Table, reports: Table, rows: Ints, working_map: WorkingMap, intake: Intake
    ) -> "Stretch":
        """Choose it from an array's reports, in order of id, and the clock rows that read them."""
        old, new = working_map.clocks[step["old"]], working_map.clocks[step["new"]]
        size_s = float(step["size_s"])
        old_rows = _rows_like(old, abs(size_s) / 2, working_map)
        rows = np.where(np.isin(rows, old_rows), step["old"], rows)
        chosen = reports["id"] >= working_map.clocks["first_id"][old_rows].min()
        chosen &= reports["boot"] == old["boot"]
        chosen &= (rows == step["old"]) | (rows == step["new"]) | (rows == NO_ROW)
        reports, rows, tolerance_s = reports[chosen], rows[chosen], intake.leads.tolerance_s
        old_late_s, new_late_s = (lateness_s(reports, clock, working_map) for clock in (old, new))
        made_s, prompt = site_time_s(new, reports["array_time_s"]), np.abs(old_late_s) < tolerance_s
        # What may have been made since the step was found is not in doubt.
        before_step = made_s > reports["received_s"] + _SLACK_S + _OTHER_STEP_SHARE * abs(size_s)
        chosen = (made_s < step["found_s"]) | before_step & (made_s + size_s < step["found_s"])
        after_s, before_s = -np.inf, float(step["found_s"])
        if abs(size_s) > 2 * tolerance_s:
            live = (np.abs(new_late_s) < LATE_S / 2) & (np.abs(new_late_s) < np.abs(old_late_s))
            # The newest reports of a backlog are nearly live, but come before the first that is prompt.
            live &= np.logical_or.accumulate(live & (new_late_s < tolerance_s))
            # After a step forward, a backlog's last reports pass through being prompt by the old clock.
            draining = _are_draining(reports, old_late_s) & (size_s > 0)
            counts = np.append(0, np.cumsum(prompt & ~draining))
            firsts = np.flatnonzero(counts[_PLAIN_REPORTS:] - counts[:-_PLAIN_REPORTS] == _PLAIN_REPORTS)[-1:]
            lead_s = old["offset_s"] - working_map.radio.usual_s
            after_s = intake.leads.last_live_s(int(step["array"]), lead_s, abs(size_s) / 2)
            # That delivery may be a heartbeat, which is not among these reports.
            if draining[reports["received_s"] <= after_s][-1:].any():
                after_s = -np.inf
            chosen &= reports["received_s"] > after_s
            live &= chosen & (rows == step["new"])
            chosen, before_s = chosen & ~live, float(made_s[live].min(initial=before_s))
        else:
            # With fewer than so many, the stretch has no start, since a backlog may precede them all.
            firsts = np.flatnonzero(prompt & (rows == step["old"]))[::-1][_SLIGHT_REPORTS - 1 :][:1]
        for first in reports[firsts]:
            chosen &= reports["id"] >= first["id"]
            chosen &= reports["array_time_s"] >= first["array_time_s"] + min(size_s, 0.0)
        reports, rows = reports[chosen], rows[chosen]
        order = np.argsort(reports["array_time_s" if size_s > -_SLACK_S else _order(reports)], kind="stable")
        return cls(step, reports[order], rows[order], old_rows, after_s, before_s)

    def times_s(self, working_map: WorkingMap) -> Floats:
        """Return (2, reports): their site times by the old clock and by the new."""
        clocks = (working_map.clocks[self.step[side]] for side in ("old", "new"))
        return np.array([site_time_s(clock, self.reports["array_time_s"]) for clock in clocks])

    def span_s(self, working_map: WorkingMap) -> tuple[float, float]:
        """Return the site times between which the step is sought."""
        first_s = self.times_s(working_map)[:, :1].min(initial=float(self.step["moment_s"]))
        found_s = float(self.step["found_s"])
        return min(float(first_s if self.after_s == -np.inf else self.after_s), found_s), found_s

    def cuts(self, landmarks: Table, working_map: WorkingMap) -> Cuts:
        """Score each cut. `landmarks` are the sounds within earshot of its array."""
        reports, size_s = self.reports, self.step["size_s"]
        old, new = working_map.clocks[self.step["old"]], working_map.clocks[self.step["new"]]
        for_old = self._support(old, landmarks, working_map) - self._support(new, landmarks, working_map)
        for_old += _UNCHANGED * np.where(self.rows == self.step["new"], -1, self.rows != NO_ROW)
        old_s, new_s = self.times_s(working_map)
        from_s = np.maximum(np.append(self.span_s(working_map)[0], old_s), self.after_s - _SLACK_S)
        until_s = np.append(new_s, old_s[-1:].max(initial=self.before_s))
        scores = np.append(0.0, np.cumsum(for_old)) - _DISORDER * (until_s < from_s - _SLACK_S)
        if size_s < -_SLACK_S:
            scores[1:-1] += _DISORDER * (np.diff(reports["array_time_s"]) < min(-_SLACK_S, size_s / 4))
        return Cuts(scores, np.minimum(from_s, until_s), until_s)

    def _support(self, clock: Table, landmarks: Table, working_map: WorkingMap) -> Floats:
        """Return how far each report speaks for being of a clock, in whole nats."""
        radio, sigma_s = working_map.radio, clock_sigma_s(clock, self.reports["array_time_s"])
        reach_s, late_s = radio.tolerance_s + 3 * sigma_s, lateness_s(self.reports, clock, working_map)
        guess = guess_of(working_map.placements[clock["placement"]], clock)
        fit = _best_fits(self.reports, sigma_s, landmarks, guess)
        overtaken = site_time_s(clock, self.reports["array_time_s"]) < self.after_s - LATE_S
        against = _EARLY * (late_s < -reach_s - radio.usual_s) + _OVERTAKEN * overtaken
        return np.asarray(np.round(_FITTING * fit) + _PROMPT * (np.abs(late_s) < reach_s) - against)


def _best_fits(reports: Table, sigma_s: Floats, landmarks: Table, guess: Guess) -> Floats:
    """Return how well each report fits its best landmark, from 0 to 1."""
    fits, made_s = np.zeros(len(reports)), guess.site_time_s(reports["array_time_s"])
    if not len(reports):
        return fits
    heard_s = made_s[0] - pair_lags(Case(reports[:1], landmarks, 0.0), guess)[0][0]
    for rows in np.array_split(np.argsort(made_s), len(reports) // _PAIRED_REPORTS + 1):
        first_s, last_s = made_s[rows[[0, -1]]]
        near = landmarks.compress((heard_s >= first_s - LAG_REACH_S) & (heard_s <= last_s + LAG_REACH_S))
        lag_s, agree, _ = pair_lags(Case(reports[rows], near, 0.0), guess)
        variance_s2 = (near["sigma_m"] / near["speed_mps"]) ** 2 + sigma_s[rows, None] ** 2
        fit = np.exp(-(lag_s**2) / (2 * (variance_s2 + _FIT_SIGMA_S**2)))
        fits[rows] = (agree * fit * near["weight"]).max(axis=1, initial=0)
    return fits


def _are_draining(reports: Table, late_s: Floats) -> Mask:
    """Return which of an array's reports came just after a time at which even its newest one was late."""
    times_s, received_s = reports["array_time_s"], reports["received_s"]
    queued = (late_s > LATE_S) & (times_s == np.maximum.accumulate(times_s))
    return np.asarray(received_s < np.maximum.accumulate(np.where(queued, received_s, -np.inf)) + LATE_S / 2)


def _rows_like(clock: Table, within_s: float, working_map: WorkingMap) -> Ints:
    """Return the rows of a clock's boot and place that ended no later than it, and agree with it."""
    rows = np.flatnonzero(working_map.clocks["placement"] == clock["placement"])
    rows = rows[working_map.clocks["until_array_time_s"][rows] <= clock["until_array_time_s"]]
    ends_s = (clocks := working_map.clocks[rows])["until_array_time_s"]
    agree = np.abs(site_time_s(clocks, ends_s) - site_time_s(clock, ends_s)) <= within_s
    return np.asarray(rows[agree & (clocks["boot"] == clock["boot"]) & ~cover_one_report(clocks)])


def _order(reports: Table) -> str:
    """Return the field that gives the order of one boot's reports. The radio shuffles a fast backlog."""
    seqs = np.unique(reports["seq"])
    return "seq" if 0 < len(seqs) == len(reports) and np.ptp(seqs) < 2 * len(seqs) else "id"
