"""Weighs what was done to rebooted arrays, and gives their placements the `handling` that follows.

Lone sounds are placed by their times alone, and each adds its evidence to the arrays round it: on which way
they face, and on whether their layout is the old one. A handling changes only when the evidence decides, so
it outlives a restart, which forgets the evidence.

| The evidence says | The array's receipt clock is used |
|---|---|
| Nothing yet | For sounds whose own bearings bear the arrays out |
| Untouched, or rehung | With a heading that is doubted slightly, or by 20 degrees |
| Turned, and the times fit the layout | By times alone, until its sightings agree on a new heading |
| Turned, and the times have not said so | Not at all. Its reports stay owed, and its region says so. |
"""

import numpy as np

from soundfix.calibrate.clocks.repair.queues import REACH_M
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.rehanging import is_turned, rehang
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.validate.bearings import (
    SIGHTING,
    Facing,
    bearing_nats,
    layout_nats,
    measure_axes,
    sightings_of,
)
from soundfix.calibrate.validate.silences import Silences
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Handling, Reason
from soundfix.model.handling import REHUNG_RAD, separate_doubts
from soundfix.model.tables import joined, widened

# No facing falls further behind the best, so that one shot with seven hearers can revive it.
_MOST_NATS = 10.0
DECIDED_NATS = 4.0  # one facing beats another by this much
LAYOUT_NATS = 8.0  # times alone must say so much for a layout, since nothing else checks them
_UNTOUCHED_NATS = 2.0  # over rehung, which costs little if it is wrong
CHANCE_LOG_ODDS = 8.0  # false reports meet in a sound with up to these odds every few hours
_LONE_S = 4.0  # rain, saws and a busy site make reports closer than this, whose rough times prove nothing
_LEAST_REPORTS = 5  # times alone place no sound surely with fewer
_LEAST_COHORT = 4  # so many rebooted hearers speak for the rebooted arrays round them too
# A rebooted array that has reported gets its receipt clock within this, if at all.
_RECEIPT_CLOCK_WAIT_S = 30.0
_MOST_REPORTS = 2000  # in one round
_MOST_SIGHTINGS = 50_000  # the newest are kept
JOINT_SOUNDS = 12  # so many test a layout together; with eight, one that is 30 m out passes now and then
_UNAIMED_COST = 3.0  # matching lone reports by their times, against matching them with directions
_MEASURED_SIGHTINGS = 12  # an array's newest, by which its heading is measured
_ROUGH_SIGMAS_RAD = np.radians(8.0), np.radians(12.0)  # of the heading and tilt that a few of them give

_ENTRY = np.dtype(
    [
        ("boot_id", "i8"),  # of the boot that this is about
        ("nats", "f8", len(Facing)),  # from the sounds round it, less those of the best facing
        ("own_nats", "f8", len(Facing)),  # from its own bearings
        ("layout_nats", "f8"),  # by the newest sounds round it
        ("was_unproven", "?"),  # before this reboot
    ]
)


class Reboots:
    """Owns the placements' `handling` and `unproven`."""

    def __init__(self, working_map: WorkingMap, intake: Intake) -> None:
        self._working_map, self._intake, self.silences = working_map, intake, Silences(working_map)
        separate_doubts(working_map.placements)
        self._entries = np.zeros(len(working_map.arrays), _ENTRY)
        self._seen = np.zeros(0, SIGHTING)
        self._next_id = 0
        self._entries["boot_id"], self._entries["was_unproven"] = working_map.arrays["boot_id"], True

    def judge(self, settled_s: float, effort: Effort) -> None:
        """Take note of new reboots and clocks, and weigh the new sounds that began by this time."""
        working_map = self._working_map
        waiting = self._follow_boots()
        by_receipts = (
            np.bincount(working_map.clocks["array"][working_map.receipt_clocks()], minlength=len(waiting)) > 0
        )
        rows = working_map.arrays["placement"][
            by_receipts & (working_map.arrays["reason"] == Reason.REBOOTED)
        ]
        handling = working_map.placements["handling"]
        working_map.note_handling(rows[handling[rows] == Handling.NONE], Handling.DOUBTED)
        judged = by_receipts & (self._handling() != Handling.NONE)
        # A sound is not taken up while some of its hearers are about to get their receipt clocks.
        coming = self._intake.of(
            waiting & ~by_receipts, self._intake.first_id_after(settled_s - _RECEIPT_CLOCK_WAIT_S)
        )
        settled_s = min([settled_s, *(coming["received_s"][:1] - _LONE_S)])
        reports = self._new_reports(judged, settled_s)
        if len(reports) >= _LEAST_REPORTS and judged[reports["array"]].any():
            draft = working_map.draft()
            draft.note_handling(working_map.arrays["placement"][judged], Handling.TURNED)
            effort.spend(Task.ASSOCIATE_REPORT, _UNAIMED_COST * len(reports))
            heard = Association.of(reports, draft, effort)
            heard = heard.part(heard.settled(settled_s)).trusted()
            seen = sightings_of(heard, working_map, judged)
            for sound in np.argsort(heard.sounds["time_s"]).tolist():
                if (own := seen[heard.matches["sound"] == sound])["rebooted"].any():
                    self._weigh(own, float(heard.sounds["log_odds"][sound]), waiting)
            if seen["rebooted"].any():
                self._decide(np.flatnonzero(waiting), np.unique(seen["array"][seen["rebooted"]]))

    def withheld(self) -> Mask:
        """Return the clock rows that must not be published."""
        working_map = self._working_map
        displaced = working_map.placements["handling"][working_map.clocks["placement"]] == Handling.DISPLACED
        return np.asarray(displaced & working_map.receipt_clocks())

    def _handling(self) -> Ints:
        """Return that of each array's present placement."""
        working_map = self._working_map
        return np.asarray(
            np.append(working_map.placements["handling"], Handling.NONE)[working_map.arrays["placement"]]
        )

    def _follow_boots(self) -> Mask:
        """Forget what is past. Return the arrays that have rebooted and have had no true clock since."""
        working_map = self._working_map
        watched, placements = working_map.arrays, working_map.placements
        waiting = (watched["placement"] != NO_ROW) & (watched["clock"] == NO_ROW)
        waiting &= (watched["reason"] == Reason.REBOOTED) | (self._handling() != Handling.NONE)
        settled = np.ones(len(placements), bool)
        settled[watched["placement"][waiting]] = False
        working_map.note_handling(settled, Handling.NONE)
        working_map.note_unproven(settled, False)
        entries = self._entries = widened(self._entries, len(watched))
        new, entries["boot_id"] = waiting & (entries["boot_id"] != watched["boot_id"]), watched["boot_id"]
        if new.any():
            rows, self._seen = watched["placement"][new], self._seen[~new[self._seen["array"]]]
            entries["nats"][new] = entries["own_nats"][new] = entries["layout_nats"][new] = 0.0
            borne_out = np.isin(
                placements["handling"][rows], (Handling.UNTOUCHED, Handling.REHUNG, Handling.REMEASURED)
            )
            entries["was_unproven"][new] = placements["unproven"][rows]
            working_map.note_handling(rows[borne_out], Handling.DOUBTED)
            working_map.note_unproven(rows, True)
            # A neighbour that comes back may show that an earlier silence was a power cut too.
            unheard = np.flatnonzero(waiting & ~entries["was_unproven"] & ~entries["nats"].any(axis=1))
            rows = watched["placement"][unheard]
            working_map.note_unproven(rows, placements["unproven"][rows] & ~self.silences.were_brief(unheard))
        return np.asarray(waiting)

    def _new_reports(self, judged: Mask, settled_s: float) -> Table:
        """Return the lone reports, round the `judged` arrays, of the sounds that have not been weighed."""
        intake, first_id = self._intake, self._next_id
        self._next_id = max(first_id, intake.first_id_after(settled_s))
        if not len(own := intake.of(judged, first_id)) or own["id"][0] >= self._next_id:
            return own[:0]
        near = self._working_map.arrays_near(np.unique(own["array"]), REACH_M)
        reports = intake.of_present_runs(near, first_id)[-_MOST_REPORTS:]
        return reports.compress(_are_lone(reports) & ~np.isin(reports["id"], self._seen["id"]))

    def _weigh(self, own: Table, log_odds: float, waiting: Mask) -> None:
        """Add the evidence of one sound, given its sightings."""
        working_map, entries, hearers = self._working_map, self._entries, own[own["rebooted"]]
        placements = working_map.placements[working_map.arrays["placement"][hearers["array"]]]
        by_bearing = bearing_nats(hearers, placements)
        # A heading that has been measured since the reboot says nothing for the old headings of others.
        by_bearing[placements["handling"] == Handling.REMEASURED] = 0.0
        entries["own_nats"][hearers["array"]] += by_bearing
        arrays = hearers["array"]
        if len(arrays) >= _LEAST_COHORT:
            arrays = np.flatnonzero(waiting & working_map.arrays_near(arrays, REACH_M))
        whole = entries["nats"][arrays] + np.logaddexp(by_bearing.sum(axis=0), CHANCE_LOG_ODDS - log_odds)
        entries["nats"][arrays] = (whole - whole.max(axis=1, keepdims=True)).clip(-_MOST_NATS)
        if log_odds > CHANCE_LOG_ODDS:
            seen = self._seen = joined(self._seen, own)[-_MOST_SIGHTINGS:]
            shared = np.unique(seen["sound"][np.isin(seen["array"], hearers["array"])])
            entries["layout_nats"][arrays] = layout_nats(seen[np.isin(seen["sound"], shared[-JOINT_SOUNDS:])])

    def _decide(self, arrays: Ints, hearers: Ints) -> None:
        """Give the waiting arrays the handling that their evidence shows, and measure the turned hearers."""
        placements, rows = self._working_map.placements, self._working_map.arrays["placement"][arrays]
        untouched, rehung, turned = self._entries["nats"][arrays].T
        own, was = self._entries["own_nats"][arrays], placements["handling"][rows]
        facing = np.maximum(untouched, rehung)
        as_before, any_way = facing > turned + DECIDED_NATS, turned > facing + DECIDED_NATS
        layout = self._entries["layout_nats"][arrays]
        in_place = as_before | (layout > LAYOUT_NATS)
        measured = np.isin(was, (Handling.TURNED, Handling.REMEASURED))
        steady = (untouched > rehung + _UNTOUCHED_NATS) & (own[:, Facing.UNTOUCHED] > own[:, Facing.REHUNG])
        outcomes = {
            # An array that is known to stand where it stood is given up only if the times turn against that.
            Handling.DISPLACED: any_way & ~in_place & (~measured | (layout < -LAYOUT_NATS)),
            Handling.REMEASURED: was == Handling.REMEASURED,
            Handling.TURNED: (any_way & in_place) | (was == Handling.TURNED),
            Handling.UNTOUCHED: as_before & steady & (own[:, Facing.UNTOUCHED] > 0),
            Handling.REHUNG: as_before & (own[:, Facing.REHUNG] > 0),
            Handling.DOUBTED: as_before,
        }
        now = np.select(list(outcomes.values()), list(outcomes), was)
        unproven = (placements["unproven"][rows] & ~in_place) | (now == Handling.DISPLACED)
        self._working_map.note_handling(rows, now)
        self._working_map.note_unproven(rows, unproven)
        for array in arrays[in_place & np.isin(arrays, hearers)].tolist():
            self._measure(array)

    def _measure(self, array: int) -> None:
        """Give an array that stands where it stood a new heading, if its sightings agree on one."""
        working_map = self._working_map
        placement = working_map.placements[row := working_map.arrays["placement"][array]]
        old_axes, unknown = placement["frame_from_array"], placement["handling"] == Handling.TURNED
        seen = self._seen[self._seen["array"] == array][-_MEASURED_SIGHTINGS:]
        # It takes one more to overrule a heading than to supply one.
        if (axes := measure_axes(seen, old_axes, 2 if unknown else 3)) is None:
            return
        heading_rad: Floats = np.angle((axes @ old_axes.T)[:2, :2].ravel() @ [1, -1j, 1j, 1])
        if abs(heading_rad) > 2 * REHUNG_RAD or placement["handling"] == Handling.REMEASURED or unknown:
            if is_turned(axes, old_axes):
                rehang(array, axes, _ROUGH_SIGMAS_RAD, working_map, self._intake)
            new = working_map.arrays["placement"][array]
            working_map.move_receipt_clock(array)
            if new != row or unknown:
                working_map.note_handling(new, Handling.REHUNG if new == row else Handling.REMEASURED)


def _are_lone(reports: Table) -> Mask:
    order, lone = np.lexsort((reports["array_time_s"], reports["array"])), np.zeros(len(reports), bool)
    apart = (np.diff(reports["array"][order]) > 0) | (np.diff(reports["array_time_s"][order]) > _LONE_S)
    lone[order] = np.append(True, apart) & np.append(apart, True) if len(reports) else False
    return lone
