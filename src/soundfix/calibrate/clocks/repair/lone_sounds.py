"""Checks the clocks against the sounds that receipts alone locate.

In a quiet forest an array delivers once in days, so a step looks like a backlog, or like drift. If the
receipts of a lone sound locate it, then its reports were all about equally late. A queue can do that too, so
they came live only if some of them were not late, or if their clocks are proven to have gone back.
So did the reports of an array whose lead was steady.

Invariant: such a report is read at its receipt, whatever else becomes of its array's clocks. Where they
misread it, it gets a one-report clock. Where the present clock misreads its array's last delivery, that
has stepped.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.clocks.filters.receipts import CLOCK_SIGMAS, receipt_sigma_s
from soundfix.calibrate.clocks.receipts.one_report_clocks import cover_one_report, read_by_runs
from soundfix.calibrate.clocks.receipts.radio import LONGEST_DELAY_S
from soundfix.calibrate.clocks.repair.queues import LONGEST_HELD_S, REACH_M
from soundfix.calibrate.resect.search import DRIFT_SIGMA, pile_sizes
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sampling import is_large
from soundfix.calibrate.state.working_map import TRACKED, WANDER, ClockState, PlacementState, WorkingMap
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, clock_sigma_s
from soundfix.model.report import REPORT
from soundfix.model.tables import recast

# The newest so many reports are checked, for each array and in all. As many clocks are kept.
_CHECKED_REPORTS = 60
_MOST_CHECKED = 50_000
_WAY_S = 4.0  # all the reports of a sound come within this
# A report so soon after another of its array is an echo. Among more, each could fit the wrong sound.
_ALONE_S = 2.0
_MOST_ECHOES = 1
_CONTEXT_S = 30.0  # No earlier report bears on whether one is of a lone sound.
_LEAST_MISREAD = 3  # fewer can make no event of their own
# A lone sound has so many reports, and this share of all that its district delivered meanwhile.
_LEAST_SUPPORT = 5
_LEAST_SHARE = 0.6
# Its receipts spread so many times as far as they misfit it. Those of a backlog, sent all at once, do not.
_LEAST_SPREAD = 2.5
_LEAST_MISFIT_S = 0.08
_CROWD_REPORTS = 100  # So many within one sound's reach and time are of five sounds or more.
_TAIL_SHARE = 0.1  # Up to this share of a crowd are late through the radio's usual hold-ups.
_BORNE_OUT_S = 60.0  # On busy ground every array matches several sounds in this time.
_LEAST_PROMPT = 2  # of a sound's reports; one may have been matched by chance


class LoneSounds:
    """Owns the one-report clocks."""

    def __init__(self, working_map: WorkingMap, intake: Intake) -> None:
        self._working_map, self._intake = working_map, intake
        self._checked: tuple[list[int], int, bytes] | None = None
        self._tried_ids = np.zeros(0, np.int64)
        self._untimed_ids = np.zeros(0, np.int64)
        """The reports that came with a steady lead, of a run for which sounds have given no clock."""
        self._sounds: dict[int, int] = {}
        """By the id of a report that came live: that of the first report of its sound."""

    def check(self, now_s: float, effort: Effort) -> Table:
        """Bring the one-report clocks up to date. Return the reports that show a present clock's step."""
        working_map, intake = self._working_map, self._intake
        reports = intake.reports[-min(_CHECKED_REPORTS * len(working_map.arrays), _MOST_CHECKED) :]
        state = (
            reports["id"][-1:].tolist(),
            intake.first_id_after(now_s - _WAY_S),
            working_map.clocks.tobytes(),
        )
        if state == self._checked:
            return reports[:0]
        doubted = self._doubted_arrays()
        self._checked, reports = state, reports.compress(self._are_mapped(reports, doubted))
        _, late_s, error_s = self._lateness_s(reports)
        misread = ~(np.abs(late_s) < intake.leads.tolerance_s + error_s)
        misread &= doubted[reports["array"]] & (reports["received_s"] < now_s - _WAY_S)
        self._hear(reports, misread, effort)
        self._release()
        self._cover(self._of_ended_runs(reports))
        self._cover(_of_first_runs(reports, late_s + error_s, intake.leads.tolerance_s))
        if not self._sounds:
            return reports[:0]
        live = reports[np.isin(reports["id"], list(self._sounds))]
        sounds = np.array([self._sounds[each] for each in live["id"].tolist()], np.int64)
        self._sounds = dict(zip(live["id"].tolist(), sounds.tolist(), strict=True))
        _, late_s, error_s = self._lateness_s(live)
        prompt = self._came_promptly(live, sounds, late_s)
        # A clock that has since become vague about them says nothing against their one-report clocks.
        self._uncover(live[~self._came_promptly(live, sounds, late_s - error_s)])
        self._cover(live[prompt])
        return self._stepped(live[prompt], sounds[prompt])

    def _of_ended_runs(self, reports: Table) -> Table:
        """Return the live reports of runs that ended untimed. The next clock would reach back over them."""
        leads, timed = self._intake.leads, self._working_map.arrays["clock"][reports["array"]] != NO_ROW
        held, known = leads.are_held(reports), np.isin(reports["id"], self._untimed_ids)
        untimed = np.where(held, ~timed & (known | leads.steady[reports["array"]]), known)
        self._untimed_ids = reports["id"][untimed]
        return reports.compress(untimed & ~held)

    def _doubted_arrays(self) -> Mask:
        """Where sounds keep bearing a large map's clock out, none is lone, and the tracker shows a step."""
        working_map, watched = self._working_map, self._working_map.arrays
        lately_s = watched["last_received_s"].max(initial=-np.inf) - _BORNE_OUT_S
        is_borne_out = (working_map.gaps.heard_s >= lately_s) & (watched["clock"] != NO_ROW)
        return np.asarray(~(is_borne_out & is_large(working_map)))

    def _are_mapped(self, reports: Table, doubted: Mask) -> Mask:
        """Return the reports from the present placements, but for a frame whose time is not yet known."""
        working_map, watched = self._working_map, self._working_map.arrays
        frames, mapped = working_map.frame_of_arrays(), working_map.placement_states() > PlacementState.ROUGH
        mapped &= ~np.isin(frames, frames[working_map.are_unanchored()])
        mapped &= working_map.clock_states() != ClockState.FRESH
        # Only sounds can have shown so slow a link, and its reports are never to be read at their receipts.
        mapped &= working_map.radio.links.lags_s(np.arange(len(watched)), 0.0) < LONGEST_DELAY_S
        if is_large(working_map) and mapped.any():
            doubted = doubted & mapped & (watched["last_id"] >= reports["id"][:1].sum())
            mapped &= working_map.arrays_near(np.flatnonzero(doubted), REACH_M)
        since_s = np.where(
            mapped, np.append(working_map.placements["from_s"], 0)[watched["placement"]], np.inf
        )
        return np.asarray(reports["received_s"] > since_s[reports["array"]])

    def _lateness_s(self, reports: Table) -> tuple[Ints, Floats, Floats]:
        """Return the row that reads each report, how much later than usual it came by that, and the excuse.

        A row that has been set since a report may be vague so far back, and older epochs then serve.
        """
        rows, time_s = read_by_runs(reports, self._working_map.clocks)
        error_s, set_since = np.zeros(len(reports)), np.zeros(len(reports), bool)
        late_s = reports["received_s"] - time_s - self._working_map.radio.usual_s
        out = np.abs(late_s) > self._intake.leads.tolerance_s
        clocks = self._working_map.clocks.take(rows[out])
        set_since[out] = clocks["reference_array_time_s"] > reports["array_time_s"][out]
        error_s[out] = CLOCK_SIGMAS * receipt_sigma_s(clocks, reports["array_time_s"][out])
        return rows, late_s, error_s * set_since

    def _hear(self, reports: Table, misread: Mask, effort: Effort) -> None:
        """Locate by receipts whatever lone sounds several of the misread reports may be of."""
        working_map, new = self._working_map, misread & ~np.isin(reports["id"], self._tried_ids)
        self._tried_ids = np.union1d(
            self._tried_ids[self._tried_ids >= reports["id"][:1].sum()], reports["id"][new]
        )
        if not new.any():
            return
        first = int(np.argmax(reports["received_s"] >= reports["received_s"][new.argmax()] - _CONTEXT_S))
        reports, misread, new = reports[first:], misread[first:], new[first:]
        xy_m = working_map.placements["position_m"][working_map.arrays["placement"][reports["array"]], :2]
        points = np.column_stack([xy_m / REACH_M, reports["received_s"] / _WAY_S])
        if not (new := new & ~_are_in_crowds(points, misread)).any():
            return
        firsts = _firsts(reports)
        alone = (firsts == np.arange(len(firsts))) & (np.bincount(firsts)[firsts] <= 1 + _MOST_ECHOES)
        if not (new := new & alone).any():
            return
        leads_s = reports["array_time_s"] - reports["received_s"]
        alike = np.abs(leads_s - leads_s[firsts]) < self._intake.leads.tolerance_s
        company = KDTree(points[misread & alone]).query_ball_point(
            points[new], 1.0, np.inf, return_length=True
        )
        if not len(centres := points[new][company >= _LEAST_MISREAD]):
            return
        near = np.isfinite(KDTree(centres).query(points, p=np.inf, distance_upper_bound=1.5)[0])
        heard = self._by_receipt(reports[near & alone], effort)
        for sound in range(len(heard.sounds)):
            own = heard.matches["sound"] == sound
            own &= np.abs(heard.matches["residual"][:, 0]) < self._intake.leads.tolerance_s / 2
            if own.sum() < _LEAST_SUPPORT:
                continue
            ids, received_s = heard.reports["id"][own], heard.reports["received_s"][own]
            during = np.arange(*np.searchsorted(reports["received_s"], received_s[[0, -1]] + (0, _ALONE_S)))
            theirs = np.isin(reports["id"][firsts[during]], ids)
            ranges_m = np.hypot(*(xy_m[during] - heard.sounds["position_m"][sound, :2]).T)
            others = ~theirs & (ranges_m <= heard.matches["range_m"][own].max())
            num_others = np.count_nonzero(others & (reports["received_s"][during] <= received_s[-1]))
            misfit_s = max(heard.matches["residual"][own, 0].std(), _LEAST_MISFIT_S)
            spread = received_s.std() > _LEAST_SPREAD * misfit_s
            if spread and len(ids) >= _LEAST_SHARE * (len(ids) + num_others):
                self._sounds |= dict.fromkeys(
                    reports["id"][during[theirs & alike[during]]].tolist(), int(ids[0])
                )

    def _by_receipt(self, reports: Table, effort: Effort) -> Association:
        """Associate reports as if each had come after the usual delay."""
        working_map, reports = self._working_map, reports.copy()
        reports["array_time_s"], reports["boot"] = reports["received_s"], 0
        arrays = np.flatnonzero(working_map.arrays["placement"] != NO_ROW)
        clocks = self._rough_clocks(arrays)
        clocks["from_array_time_s"], clocks["until_array_time_s"] = -np.inf, np.inf
        return Association.of(reports, working_map.draft_with_clocks(clocks), effort).trusted()

    def _rough_clocks(self, arrays: Ints) -> Table:
        working_map, clocks = self._working_map, np.zeros(len(arrays), TRACKED)
        clocks["array"], clocks["placement"] = arrays, working_map.arrays["placement"][arrays]
        clocks["offset_s"], clocks["offset_sigma_s"] = working_map.radio.usual_s, working_map.radio.sigma_s
        clocks["rough"] = True
        return clocks

    def _came_promptly(self, live: Table, sounds: Ints, late_s: Floats) -> Mask:
        """Return the reports of the sounds that no radio can have held up all alike, for however long."""
        late_s, prompt = late_s.copy(), np.ones(len(live), bool)
        leads, runs = self._intake.leads, self._intake.jumps.rows[live["array"]]
        unread = np.isnan(late_s) & ~(leads.are_held(live) & leads.steady[live["array"]])
        late_s[unread], tolerance_s = leads.lateness_if_set_s(live[unread]), leads.tolerance_s
        late_s[self._intake.jumps.are_in_runs(live, tolerance_s) & runs["reversed"]] = 0.0
        for sound in np.unique(sounds):
            own_s = np.sort(late_s[(sounds == sound) & (late_s < LONGEST_HELD_S)])
            # At the full tolerance, the promptest of a slow gateway would leave the others seeming stepped.
            if len(own_s) and own_s[:_LEAST_PROMPT][-1] > tolerance_s / 2:
                prompt[sounds == sound] = False
        return prompt

    def _uncover(self, held_up: Table) -> None:
        """Remove the one-report clocks of reports that have since turned out to be late."""
        clocks, ids = self._working_map.clocks, np.setdiff1d(held_up["id"], self._untimed_ids)
        self._working_map.void_clocks(
            np.flatnonzero(cover_one_report(clocks) & np.isin(clocks["first_id"], ids))
        )

    def _cover(self, live: Table) -> None:
        working_map, (_, late_s, error_s) = self._working_map, self._lateness_s(live)
        misread = ~(np.abs(late_s) < self._intake.leads.tolerance_s + error_s)
        live = live[
            misread
            & ~np.isin(live["id"], working_map.clocks["first_id"][cover_one_report(working_map.clocks)])
        ]
        if len(live):
            singles, shown_s = self._rough_clocks(live["array"]), live["array_time_s"]
            singles["boot"], singles["first_id"] = live["boot"], live["id"]
            singles["drift_sigma"], singles["wander"] = DRIFT_SIGMA, WANDER
            singles["offset_s"] += shown_s - live["received_s"]
            singles["reference_array_time_s"] = singles["updated_array_time_s"] = shown_s
            singles["from_array_time_s"], singles["until_array_time_s"] = (
                shown_s,
                np.nextafter(shown_s, np.inf),
            )
            working_map.add_clocks(singles)

    def _release(self) -> None:
        """Remove those whose reports a sharp clock now reads alike, and the oldest of too many."""
        working_map, tolerance_s = self._working_map, self._intake.leads.tolerance_s
        singles = working_map.clocks[rows := np.flatnonzero(cover_one_report(working_map.clocks))]
        reports = recast(singles, REPORT)
        reports["id"], reports["array_time_s"] = singles["first_id"], singles["from_array_time_s"]
        reports["received_s"] = reports["array_time_s"] - singles["offset_s"] + working_map.radio.usual_s
        read, late_s, _ = self._lateness_s(reports)
        sharp = clock_sigma_s(working_map.clocks[read], reports["array_time_s"]) < working_map.radio.sigma_s
        working_map.void_clocks(rows[sharp & (np.abs(late_s) < tolerance_s / 2)])
        working_map.void_clocks(rows[np.argsort(singles["first_id"])[:-_MOST_CHECKED]])

    def _stepped(self, live: Table, sounds: Ints) -> Table:
        """Return each array's first report with its present lead, if that is not its clock's."""
        working_map = self._working_map
        tolerance_s = self._intake.leads.tolerance_s
        watched, lead_s = working_map.arrays[live["array"]], live["array_time_s"] - live["received_s"]
        clocks = working_map.clocks[watched["clock"]]
        shown_s = live["received_s"] + clocks["offset_s"]
        early_s = lead_s + working_map.radio.usual_s - clocks["offset_s"]
        early_s -= clocks["drift"] * (shown_s - clocks["reference_array_time_s"])
        early_s += working_map.radio.lags_shown_s(live["array"], -early_s)
        stepped = (watched["clock"] != NO_ROW) & (live["boot"] == watched["boot"])
        stepped &= np.abs(early_s) > tolerance_s + CLOCK_SIGMAS * receipt_sigma_s(clocks, shown_s)
        stepped &= self._intake.jumps.are_in_runs(live, tolerance_s) | (live["id"] == watched["last_id"])
        _, sound, counts = np.unique(sounds[stepped], return_inverse=True, return_counts=True)
        live = live[stepped][counts[sound] >= _LEAST_MISREAD]
        return np.asarray(live[np.unique(live["array"], return_index=True)[1]])


def _of_first_runs(reports: Table, late_s: Floats, tolerance_s: float) -> Table:
    """Return the live reports between a reboot and a step back that came before the boot had a clock.

    The boot's first clock dates them after their receipts. If it does so alike for many, none has waited.
    """
    if np.count_nonzero(early := late_s < -_WAY_S - tolerance_s) < _LEAST_SUPPORT:
        return reports[:0]
    order = np.argsort(reports["array"], kind="stable")
    reports, late_s, early = reports.take(order), late_s[order], early[order]
    before = np.maximum.accumulate(np.where(early, 0, np.arange(len(early))))
    early &= (reports["array"][before] == reports["array"]) & (reports["boot"][before] != reports["boot"])
    least = max(_LEAST_SUPPORT, _LEAST_SHARE * early.sum())
    return np.asarray(reports[early][pile_sizes(late_s[early], tolerance_s) >= least])


def _are_in_crowds(points: Floats, misread: Mask) -> Mask:
    """Return which reports, as (n, 3) points in space and time, came among many timely ones."""
    cells = np.floor(points / 2).astype(np.int64)
    cells -= cells.min(axis=0)
    cell = np.unique(np.ravel_multi_index(tuple(cells.T), cells.max(axis=0) + 1), return_inverse=True)[1]
    counts = np.bincount(cell)
    return np.asarray(((counts > _CROWD_REPORTS) & (np.bincount(cell, misread) < _TAIL_SHARE * counts))[cell])


def _firsts(reports: Table) -> Ints:
    """Return each report's own row; for what may be an echo, that of its array's report just before."""
    order, firsts = np.argsort(reports["array"], kind="stable"), np.empty(len(reports), np.int64)
    apart = (np.diff(reports["array"][order]) != 0) | (np.diff(reports["received_s"][order]) > _ALONE_S)
    starts = np.flatnonzero(np.append(True, apart))
    firsts[order] = np.repeat(order[starts], np.diff(starts, append=len(order)))
    return firsts
