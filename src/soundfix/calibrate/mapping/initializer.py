"""Calls the linker when enough arrays lack a place or a clock, and takes what it finds into the working map.

A linked frame that agrees with a known one is laid over it, and gives it arrays and clocks. That is also how
a site recovers when so many arrays reboot together that no sound is located. One that refutes the places of
arrays without clocks ends them. The arrays that are then without a place become a new frame.
"""

from collections.abc import Callable, Iterable
from dataclasses import replace
from typing import Any

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.clocks.site_time.site_clock import anchor
from soundfix.calibrate.link import MAX_SPAN_S, link_arrays, share_too_quiet
from soundfix.calibrate.link.streams import MAX_REPORTS, MIN_REPORTS
from soundfix.calibrate.mapping.draft import draft_map, patch_noise, show_unrefuted
from soundfix.calibrate.mapping.founding import enter, found_frame
from soundfix.calibrate.mapping.overlay import OVERLAP_ARRAYS, Witness, local_turns, overlay
from soundfix.calibrate.mapping.reassociate import MIN_FRAME_ARRAYS, NEW_FRAME_PASSES
from soundfix.calibrate.mapping.refine import Step
from soundfix.calibrate.mapping.scale import assumed_speed
from soundfix.calibrate.mapping.tied_start import TiedStart
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.rehanging import note_handling, rehang
from soundfix.calibrate.state.sampling import is_large
from soundfix.calibrate.state.sim3 import Sim3, Warp
from soundfix.calibrate.state.working_map import PLACED, WorkingMap
from soundfix.calibrate.workers import Workers
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Reason
from soundfix.model.tables import recast

# Linking is tried at this many reports from the median array, and again after each such share more. A try
# that fails holds up the next, so the first also waits for as long as it will take, beyond one round.
_FIRST_REPORTS = 42
_PATIENCE = 0.35
_MAX_WAIT_REPORTS = 500
# Where those take longer than this to come, a try costs little beside the wait. It is then made once the
# usual busy array has sent this many, since resection can grow the rest from a small frame.
_SLOW_S = 75.0
_SEED_REPORTS = 18
# Such tries follow each other this closely, until this share of the arrays has a place. A small frame may lie
# in a pocket that few sounds leave.
_SEED_PATIENCE = 0.15
_SEEDED_SHARE = 0.3
_TURNED_LIVE_SHARE = 0.4  # of the wanting arrays
_ROUND_S = 8.0  # the usual pause between the calibrator's rounds
_SEED_FRAGMENTS = 1  # resection reaches a neighbouring fragment's arrays with fewer sounds than a seam needs
_FAINT_SHARE = 0.05  # of the usual array's reports; a name with fewer is not waited for
_WHOLE_SITE_SHARE = 0.15  # when this many arrays are wanting, the placed ones are linked too, to join them up
# A further frame needs this share of the largest one's arrays, and this many. Others are left to resection.
# The first needs as many, on all but the smallest sites, since five close arrays can link by birds alone.
_FRAGMENT_SHARE = 0.1
_MIN_FURTHER_FRAME_ARRAYS = 6
# Resection cannot place a pocket of arrays that hear the map's sounds all one way. Once they have each sent
# this many reports, they may be a frame however few they are, which the aligner can then join to the map.
_POCKET_REPORTS = 60
# Each frame is searched for every wanting array. So beyond this many, one must be large to be founded.
_MOST_FRAGMENTS = 3
_LARGE_FRAME_ARRAYS = 60
# A speed that was measured some way off has this relative error, if it is at most this old.
_BORROWED_SIGMA = 0.005
_BORROWED_S = 7200.0
# An array has stayed if the link puts it within this much, and so many sigmas, of its place among the others.
_STAYED_M = 20.0
_STAYED_SIGMAS = 3.0
# The share of arrays that have heard too little falls no faster than with the fourth power of the time. So
# they are tried again no sooner than that allows, and when the time has grown by this factor at least.
_PROBE_POWER = 1 / 4
_PROBE_GROWTH = 1.15
_PROBE_COST = 0.05  # of linking


class Initializer:
    """Owns the schedule of linking."""

    def __init__(
        self, working_map: WorkingMap, intake: Intake, options: CalibratorOptions, workers: Workers
    ) -> None:
        self._working_map, self._intake, self._options, self._workers = working_map, intake, options, workers
        self._tried_at = np.zeros(0, np.int64)
        """By array: its number of reports when linking was last tried."""
        self._num_live = 0
        """How many of the wanting arrays then delivered live."""
        self._probed_s = self._next_probe_s = 0.0
        """How long they had waited when the quiet ones were last tried, and will have at the next try."""
        self.tied_start = TiedStart(working_map, intake)
        self._draft: WorkingMap | None = None

    def take_draft(self) -> WorkingMap | None:
        """Return the draft that has been made since the last call, if any. See `draft`."""
        draft, self._draft = self._draft, None
        return draft

    def register(self, now_s: float, effort: Effort) -> list[Step]:
        """Start from the known places if a vote is due, and otherwise link."""
        steps = self.start_from_places(now_s, effort)
        return steps if steps or self.tied_start.is_drafting else self.link(now_s, effort)

    def start_from_places(self, now_s: float, effort: Effort) -> list[Step]:
        """Take in the arrays that a vote gives headings, at their known places."""
        if not len(self.tied_start.known.places):
            return []
        speed_mps, scale_sigma = self._speed(now_s)
        rows, first_id = self.tied_start.vote(speed_mps, now_s, effort)
        if len(rows) and not self._working_map.frames():
            given = first_id, now_s, self._working_map, self._intake, self._options
            draft = draft_map(rows, (speed_mps, scale_sigma), *given)
            self.tied_start.note_fits(show_unrefuted(draft, first_id, self._intake, effort))
            if self.tied_start.is_drafting:
                if not draft.calibration.noise.evidence:
                    noise = patch_noise(draft, first_id, self._intake, effort)
                    for each in (draft, self._working_map):
                        each.restate_noise(replace(each.snapshot(), noise=noise))
                self._draft = draft
                return []
            self.tied_start.note_refuted(rows["array"][~draft.placements["shown"]])
            rows = rows[draft.placements["shown"]]
        new, shared = rows[self._working_map.arrays["placement"][rows["array"]] == NO_ROW], self._shared(rows)
        if not len(new):
            return []
        if shared.sum() < OVERLAP_ARRAYS:
            found_frame(new, (speed_mps, scale_sigma), first_id, now_s, self._working_map, self._intake)
        elif new_from_old := overlay(rows[shared], self._known(rows[shared])):
            self._lay_over(rows, shared, new_from_old, first_id)
        new = new[self._working_map.arrays["placement"][new["array"]] != NO_ROW]
        self.tied_start.note_entered(new["array"])
        self._working_map.confine_clocks()
        return [("link", new["array"].astype(np.int64), new["position_m"])] if len(new) else []

    def link(self, now_s: float, effort: Effort) -> list[Step]:
        """Link, if the arrays that are wanting have said enough since the last try."""
        arrays = self._working_map.arrays
        sent = (arrays["clock"] == NO_ROW) * (arrays["num_reports"] - arrays["since_reports"])
        wanting = sent > _FAINT_SHARE * _usual(sent)
        whole = wanting.sum() > _WHOLE_SITE_SHARE * np.count_nonzero(
            wanting | (arrays["placement"] != NO_ROW)
        )
        # The quiet tracts of a large map are linked by themselves and merged, unless clocks are wanting too.
        if is_large(self._working_map) and self._working_map.frames():
            whole &= (wanting & (arrays["placement"] != NO_ROW)).sum() > _WHOLE_SITE_SHARE * wanting.sum()
        wanting &= whole | (arrays["placement"] == NO_ROW)
        if wanting.sum() < MIN_FRAME_ARRAYS:
            return []
        first_id = max(
            self._intake.first_id_after(now_s - MAX_SPAN_S), int(arrays["since_id"][wanting].min())
        )
        waited_s = now_s - self._intake.since(first_id)["received_s"][:1].sum()
        leads, num_wanting = self._intake.leads, int(wanting.sum())
        # A try on a backlog alone may have failed only because nothing told the arrays' clocks.
        if (num_live := int(leads.steady[wanting].sum())) > self._num_live + _TURNED_LIVE_SHARE * num_wanting:
            self._tried_at = self._tried_at[:0]
        if (most_fragments := self._fragments_due(wanting, waited_s)) == 0:
            return []
        if self._awaits_quiet_ground(wanting, first_id, waited_s, effort):
            return []
        self._tried_at, self._num_live = arrays["num_reports"].copy(), num_live
        reports = self._intake.of_present_runs(wanting | whole, first_id)
        speed_mps, scale_sigma = self._speed(now_s)
        _charge(effort, int(np.count_nonzero(np.bincount(reports["array"]) >= MIN_REPORTS)))
        frames = link_arrays(reports, speed_mps, leads_s=leads.leads_s(leads.live), map_jobs=self._map_jobs)
        linked = [frame.arrays for frame in frames]
        steps: list[Step] = []
        for rows in linked:
            # An array that seems upside down may be a mirror image. Resection tests that.
            rows = rows[
                (rows["frame_from_array"][:, 2, 2] > 0) | (arrays["placement"][rows["array"]] != NO_ROW)
            ]
            may_be_small = len(steps) < most_fragments
            least = self._least_frame(len(linked[0]), may_be_small, wanting)
            if may_be_small and not whole and (sent[rows["array"]] >= _POCKET_REPORTS).all():
                least = MIN_FRAME_ARRAYS
            if (shared := self._shared(rows)).sum() >= OVERLAP_ARRAYS:
                if new_from_old := overlay(rows[shared], self._known(rows[shared])):
                    self._lay_over(rows, shared, new_from_old, first_id)
                    continue
                self._end_refuted(rows[shared], reports, speed_mps, effort)
            if len(rows := rows[arrays["placement"][rows["array"]] == NO_ROW]) >= least:
                found_frame(rows, (speed_mps, scale_sigma), first_id, now_s, self._working_map, self._intake)
                steps.append(("link", rows["array"].astype(np.int64), rows["position_m"]))
        self._working_map.confine_clocks()
        return steps

    def _fragments_due(self, wanting: Mask, waited_s: float) -> int:
        """Return how many small frames a try may found now. With none, no try is due."""
        arrays = self._working_map.arrays
        tried_at = np.pad(self._tried_at, (0, len(arrays) - len(self._tried_at)))
        sent, tried = (
            (count - arrays["since_reports"])[wanting].clip(0) for count in (arrays["num_reports"], tried_at)
        )
        _charge(cost := Effort(len(arrays)), len(sent))
        meanwhile = np.median(sent) * max(cost.spent_s - _ROUND_S, 0.0) / max(waited_s, _ROUND_S)
        if np.median(sent) >= max(_FIRST_REPORTS + round(meanwhile), _next_try(np.median(tried), _PATIENCE)):
            return _MOST_FRAGMENTS
        placed = arrays["placement"] != NO_ROW
        if waited_s <= _SLOW_S or meanwhile or placed.sum() >= _SEEDED_SHARE * np.sum(placed | wanting):
            return 0
        due = _usual(sent) >= _SEED_REPORTS and sent.mean() >= _next_try(tried.mean(), _SEED_PATIENCE)
        return _SEED_FRAGMENTS if due else 0

    def _awaits_quiet_ground(self, wanting: Mask, first_id: int, waited_s: float, effort: Effort) -> bool:
        """Return whether a large site's first try should wait, since it would leave many arrays out."""
        working_map = self._working_map
        if working_map.frames() or not is_large(working_map) or waited_s >= SAMPLING.longest_wait_s:
            return False
        if self._probed_s <= waited_s < self._next_probe_s:
            return True
        effort.spend(Task.LINK_ARRAY, _PROBE_COST * wanting.sum())
        reports, leads = self._intake.of_present_runs(wanting, first_id), self._intake.leads
        excess = share_too_quiet(reports, leads.leads_s(leads.live)) / SAMPLING.quiet_share
        self._probed_s, self._next_probe_s = waited_s, waited_s * max(excess**_PROBE_POWER, _PROBE_GROWTH)
        return excess > 1

    def _least_frame(self, largest: int, may_be_small: bool, wanting: Mask) -> float:
        """Return how many arrays a new frame needs, beside the largest from the same try."""
        if not self._working_map.frames():
            return float(np.clip(_SEEDED_SHARE * wanting.sum(), MIN_FRAME_ARRAYS, _MIN_FURTHER_FRAME_ARRAYS))
        least = _MIN_FURTHER_FRAME_ARRAYS if may_be_small else _LARGE_FRAME_ARRAYS
        return max(least, _FRAGMENT_SHARE * largest)

    def _speed(self, now_s: float) -> tuple[float, float]:
        """Return the speed of sound for a new frame, and its relative error. The air is a neighbour's too."""
        working_map = self._working_map
        for frame in working_map.frames()[:1]:
            if working_map.gaps.heard_s[working_map.frame_of_arrays() == frame].max() > now_s - _BORROWED_S:
                sigma = float(np.hypot(working_map.frame_states[frame].scale_sigma, _BORROWED_SIGMA))
                return working_map.speed_mps(frame), sigma
        return assumed_speed(self._options)

    def _shared(self, linked: Table) -> Mask:
        """Return the linked arrays that stand in the known frame which has most of them."""
        frames = self._working_map.frame_of_arrays()[linked["array"]]
        return np.asarray(frames == np.bincount(frames[frames != NO_ROW], minlength=1).argmax())

    def _known(self, linked: Table) -> Table:
        return np.asarray(
            self._working_map.placements[self._working_map.arrays["placement"][linked["array"]]]
        )

    def _end_refuted(self, linked: Table, reports: Table, speed_mps: float, effort: Effort) -> None:
        """Arrays that have clocks are left to the checker, which has the sounds that they locate to go by."""
        working_map = self._working_map
        untimed = linked[working_map.arrays["clock"][linked["array"]] == NO_ROW]
        if len(untimed) < OVERLAP_ARRAYS:
            return
        if Witness(untimed, reports, speed_mps, working_map, effort).refutes_places():
            for array in untimed["array"].tolist():
                note_handling(array, Reason.MOVED, working_map, self._intake)
            working_map.vacate(untimed["array"].astype(np.int64), Reason.MOVED)

    def _lay_over(self, linked: Table, shared: Mask, new_from_old: Sim3, first_id: int) -> None:
        working_map = self._working_map
        known, watched = self._known(linked[shared]), working_map.arrays[linked["array"]]
        frame = int(working_map.regions["frame"][known["region"][0]])
        placements, linked = new_from_old.placements(recast(linked, PLACED)), linked.copy()
        rebooted = shared & (watched["clock"] == NO_ROW) & (watched["reason"] == Reason.REBOOTED)
        rebooted[shared] &= _has_stayed(placements[shared], known)
        faced = placements[shared]
        faced["frame_from_array"] = local_turns(faced, known) @ faced["frame_from_array"]
        timed = shared & (watched["clock"] != NO_ROW)
        if anchored := bool(timed.sum() >= OVERLAP_ARRAYS):
            clocks, before_m = working_map.clocks[watched["clock"][timed]], placements["position_m"][timed]
            since_s = linked["reference_array_time_s"][timed] - clocks["reference_array_time_s"]
            earlier_s = clocks["offset_s"] + clocks["drift"] * since_s - linked["offset_s"][timed]
            moved_m = working_map.placements["position_m"][watched["placement"][timed]] - before_m
            moved_m, earlier_s = Warp(before_m, moved_m, earlier_s).at(placements["position_m"])
            placements["position_m"] += moved_m
            linked["offset_s"] += earlier_s
        new = watched["placement"] == NO_ROW
        for each in faced[rebooted[shared]]:
            sigmas_rad = each["heading_sigma_rad"], each["tilt_sigma_rad"]
            rehang(int(each["array"]), each["frame_from_array"], sigmas_rad, working_map, self._intake)
        enter(placements[:0], linked[rebooted], working_map, fresh=False)
        if anchored and new.any():
            nearest = KDTree(known["position_m"]).query(placements["position_m"][new])[1]
            placements["region"][new] = known["region"][nearest]
            enter(placements[new], linked[new], working_map, fresh=True)
            working_map.call_for_passes(frame, NEW_FRAME_PASSES)
            working_map.open_window(frame, first_id)
        if not anchored:
            anchor(linked["array"][rebooted], first_id, working_map, self._intake)

    def _map_jobs(self, work: Callable[[Any], Any], jobs: list[Any]) -> Iterable[Any]:
        self._workers.host(jobs)
        return self._workers.call(work, [()] * len(jobs))


def _has_stayed(laid: Table, known: Table) -> Mask:
    """Return the arrays that a linked map, laid over the known one, puts where they were."""
    moved_m = known["position_m"] - laid["position_m"]
    bent_m, _ = Warp(laid["position_m"], moved_m, np.zeros(len(laid))).at(laid["position_m"])
    off_m = np.linalg.norm((moved_m - bent_m)[:, :2], axis=1)
    return np.asarray(off_m < _STAYED_M + _STAYED_SIGMAS * laid["position_sigma_m"])


def _charge(effort: Effort, num_arrays: int) -> None:
    effort.spend(Task.LINK_ARRAY, num_arrays)
    effort.spend(Task.LINK_PAIR, num_arrays**2 / 2)


def _usual(sent: Ints) -> int:
    """Return the median count of reports, weighted by its square. Names that say little cannot move it."""
    counts = np.sort(sent.clip(0, MAX_REPORTS))
    return int(counts[np.searchsorted(np.cumsum(counts**2), np.sum(counts**2) / 2) :][:1].sum())


def _next_try(tried_reports: float, patience: float) -> float:
    return float(tried_reports + min(patience * tried_reports, _MAX_WAIT_REPORTS))
