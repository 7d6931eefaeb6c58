"""One window of the past, as a second look reads it, and the sounds among chosen reports of it."""

from collections import Counter
from functools import cached_property
from itertools import chain

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.state.slices import associate_in_slices
from soundfix.calibrate.workers import Workers
from soundfix.feed.history import History, Revision
from soundfix.locate.options import LocatorOptions
from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.calibration import NO_ROW, Calibration, ClockIndex, clock_sigma_s
from soundfix.model.numbering import Numbering, arrays_known
from soundfix.model.tables import are_among, rows_of
from soundfix.site.backfill.listeners import silent_listeners
from soundfix.site.backfill.mixtures import is_elsewhere, without_mixtures
from soundfix.site.backfill.past_calibration import as_of, postdated
from soundfix.site.backfill.windows import AFTER_S, BEFORE_S, Window, arrays_round, heard_around
from soundfix.site.epochs.epoch import Epoch

Box = tuple[float, float, float]
"""Half sides: two in half-ranges, and one in seconds."""
WHOLE_BOX = (2.5, 2.5, (BEFORE_S + AFTER_S) / 2)
"""It holds the arrays that hear one sound, and their reports of it."""
FEWEST_REPORTS = 3
"""Fewer cannot be located."""
UNNOTICED_S = 86_400.0
"""A change is noticed within a few sounds, and in a quiet forest those may take this long."""

_WHOLE_WINDOW_SHARE = 0.6  # with more missed, finding the few reports far from them costs more than it saves
_VAGUE_S = 0.03  # A clock read back to a time at which it is this unsure cannot tell a volley's shots apart.
_VAGUER_FACTOR = 1.5  # an event whose own clocks were so much less sure is no better than a new look
_WHOLE_SHARE = 0.7  # of an event's reports; a sound that takes so many, or all but one, is the same one
# Cells of a grid are numbered round and round, so far ones may share a number.
_NUM_CELLS, _CELL_STRIDES = 1 << 18, np.array([1, 1 << 6, 1 << 12])
_NEIGHBOURING_CELLS = (np.indices((3, 3, 3)).reshape(3, -1).T - 1) @ _CELL_STRIDES
# All the evidence is in and this is its last chance, so a sound need only be likelier than not.
_OPTIONS = LocatorOptions(publish_odds=0.0, closing_odds=0.0)


class Past:
    """A window's reports that have a clock, in order of id, and the events located in it."""

    def __init__(
        self,
        history: History,
        calibration: Calibration,
        window: Window,
        shunned: Mask,
        workers: Workers | None,
    ) -> None:
        epoch = Epoch(0, as_of(history, calibration, (window.since_s + window.until_s) / 2))
        self._history, self.epoch, self.window, self._workers = history, epoch, window, workers
        self.arrays = arrays_round(window, epoch)
        """Those that it has read for, or None for all."""
        self._near = history if self.arrays is None else history.of(self.arrays)
        reports, calibration = heard_around(self._near, window, epoch, self.arrays), epoch.calibration
        clocks, time_s = epoch.clock_index.read(reports)
        kept = (window.since_s <= time_s) & (time_s <= window.until_s)
        kept |= are_among(reports["id"], window.missed_ids)
        kept &= (clocks != NO_ROW) & ~shunned.take(reports["array"], mode="clip")
        if self.arrays is not None:
            kept &= np.isin(reports["array"], self.arrays, kind="table")
        kept &= ~postdated(reports, calibration.clocks, clocks, time_s, history)
        order = np.argsort(reports["id"], kind="stable")
        order = order[kept[order]]
        self.reports, self.clocks = rows_of(reports, order), clocks[order]
        self.ids: Ints = self.reports["id"].copy()
        self.placements: Ints = calibration.clocks["placement"][self.clocks]
        self.half_range_m = calibration.noise.half_range_m.max()
        self.points = np.column_stack([epoch.ground_m[self.placements] / self.half_range_m, time_s[order]])
        """Place in half-ranges, and site time."""
        self._silent = silent_listeners(history, calibration, reports, window.since_s)
        self._former_clocks: dict[int, ClockIndex | None] = {}
        """By epoch, as far as they have been read."""

    @cached_property
    def located(self) -> list[Revision]:
        """The events that have a position."""
        events = self._near.events_between(self.window.since_s - BEFORE_S, self.window.until_s)
        return [event for event in events if event.location.status == "located"]

    @cached_property
    def holders(self) -> Ints:
        """By report: its event's index in `located`, or NO_ROW."""
        id_lists = [event.report_ids for event in self.located]
        ids, holders = np.fromiter(chain.from_iterable(id_lists), np.int64), np.full(len(self.ids), NO_ROW)
        rows = self.ids.searchsorted(ids)
        is_read = np.append(self.ids, NO_ROW)[rows] == ids
        holders[rows[is_read]] = np.repeat(np.arange(len(id_lists)), list(map(len, id_lists)))[is_read]
        return holders

    @cached_property
    def held(self) -> Mask:
        """The reports that a located event holds."""
        return np.asarray(self.holders != NO_ROW)

    def of_sounds(self, sounds: list[Proposal]) -> Mask:
        """Return the reports that some sounds hold."""
        return are_among(self.ids, np.array(ids_of(sounds), np.int64))

    def near_arrays(self, arrays: Ints) -> Mask:
        """Return the reports of the arrays that could hear a sound with any of these."""
        places = self.epoch.ground_m[np.isin(self.epoch.calibration.placements["array"], arrays)]
        centres = np.pad(places / self.half_range_m, ((0, 0), (0, 1)))
        return near(self.points * (1, 1, 0), centres, WHOLE_BOX)

    def toward(self, chosen: Mask | Ints) -> Floats:
        """Return some reports' directions, in their frames."""
        turns = self.epoch.calibration.placements["frame_from_array"][self.placements[chosen]]
        return np.asarray(np.matvec(turns, self.reports["doa"][chosen]))

    def round_about(self, wanted: Mask, box: Box = WHOLE_BOX) -> Mask:
        """Return some reports, and those in a box that reaches a little further before each than after it."""
        chosen, centres = wanted.copy(), self.points[wanted] - (0.0, 0.0, (BEFORE_S - AFTER_S) / 2)
        if wanted.any():
            is_whole = wanted.sum() > _WHOLE_WINDOW_SHARE * len(wanted)
            chosen[~wanted] = is_whole or near(self.points[~wanted], centres, box)
        return chosen

    def sounds_among(self, chosen: Mask, wanted: Mask) -> list[Proposal]:
        """Return those of `sounds_with` that the feed may be offered.

        An event is not broken up on the word of vague clocks, unless those of its own time were vaguer.
        """
        if not wanted.any() or not (sounds := self.sounds_with(chosen, chosen)):
            return []
        vague_ids = set(self.ids[chosen][self._sigmas_s(np.flatnonzero(chosen)) > _VAGUE_S].tolist())
        wanted_ids, touched = set(self.ids[wanted].tolist()), self.holders[chosen & self.held]
        rows = np.flatnonzero(np.isin(self.holders, touched))
        holders, arrays = (
            dict(zip(self.ids[rows].tolist(), column[rows].tolist(), strict=True))
            for column in (self.holders, self.reports["array"])
        )
        return [
            sound
            for sound in without_mixtures(sounds, self.located, holders, arrays, self.epoch)
            if not wanted_ids.isdisjoint(sound.report_ids)
            if vague_ids.isdisjoint(sound.report_ids) or not self._breaks_up_event(sound, holders)
        ]

    def sounds_with(self, chosen: Mask, wanted: Mask) -> list[Proposal]:
        """Return the sounds among the chosen reports that hold a wanted one."""
        if not wanted.any() or chosen.sum() < FEWEST_REPORTS:
            return []
        wanted_ids = set(self.ids[wanted].tolist())
        numbering = Numbering(arrays_known(self.epoch.calibration))
        reports, calibration = numbering.reports(self.reports.compress(chosen)), self.epoch.calibration
        listening = numbering.mask(
            np.bincount(np.append(self._silent, self.reports["array"][chosen])) > 0, False
        )
        sounds = associate_in_slices(
            reports, numbering.narrow(calibration), self._workers, options=_OPTIONS, reachable=listening
        )
        return [sound for sound in sounds.proposals() if not wanted_ids.isdisjoint(sound.report_ids)]

    def _sigmas_s(self, rows: Ints) -> Floats:
        clocks = self.epoch.calibration.clocks.take(self.clocks[rows])
        return clock_sigma_s(clocks, self.reports["array_time_s"][rows])

    def _breaks_up_event(self, sound: Proposal, holders: dict[int, int]) -> bool:
        taken = Counter(holders[each] for each in sound.report_ids if each in holders)
        events = ((self.located[index], count) for index, count in taken.items())
        return any(
            count < self._least_shared(sound, event) and not self._had_vaguer_clocks(event)
            for event, count in events
        )

    def _least_shared(self, sound: Proposal, event: Revision) -> float:
        """Return how many of an event's reports a sound needs to be the same one: all, if it is elsewhere."""
        count = len(event.report_ids)
        if is_elsewhere(sound, event.location, self.epoch):
            return count
        return min(_WHOLE_SHARE * count, count - 1)

    def _had_vaguer_clocks(self, event: Revision) -> bool:
        """Return whether it was located with clocks that were clearly less sure than the present ones."""
        if (number := event.location.solved_epoch or 0) not in self._former_clocks:
            found = self._history.calibrations(number, number + 1)
            self._former_clocks[number] = next((ClockIndex(then.clocks) for _, then in found), None)
        if (index := self._former_clocks[number]) is None:
            return False
        own = np.flatnonzero(np.isin(self.ids, event.report_ids))
        rows = index.read(self.reports[own])[0]
        own, rows = own[rows != NO_ROW], rows[rows != NO_ROW]
        then_s = clock_sigma_s(index.clocks[rows], self.reports["array_time_s"][own])
        return bool(then_s.sum() > _VAGUER_FACTOR * self._sigmas_s(own).sum())


def ids_of(proposals: list[Proposal]) -> list[int]:
    """Return the ids of some sounds' reports."""
    return [report_id for proposal in proposals for report_id in proposal.report_ids]


def pairs(ones: Floats, others: Floats, box: Box) -> tuple[Ints, Ints]:
    """Return the rows of all pairs of points (n, 3) of which each lies in the box round the other."""
    rows = _in_cells_round(others := others / box, ones := ones / box)
    found = _tree(ones).sparse_distance_matrix(_tree(others[rows]), 1.0, np.inf, "ndarray")
    return found["i"], rows[found["j"]]


def near(points: Floats, centres: Floats, box: Box) -> Mask:
    """Return which points (n, 3) lie in the box round any centre."""
    found, rows = np.zeros(len(points), np.bool_), _in_cells_round(points := points / box, centres / box)
    # Among a backlog's reports, nearly every point is near to whichever centre stands for its cell.
    centres, stand_ins = centres / box, np.zeros(_NUM_CELLS, np.int32)
    stand_ins[_cells_of(centres)] = np.arange(len(centres))
    found[rows] = (np.abs(points[rows] - centres[stand_ins[_cells_of(points[rows])]]) < 1.0).all(axis=1)
    rows = rows[~found[rows]]
    centres = centres[_in_cells_round(centres, points[rows])]
    found[rows] = np.isfinite(_tree(centres).query(points[rows], p=np.inf, distance_upper_bound=1.0)[0])
    return found


def _cells_of(points: Floats) -> Ints:
    return np.asarray(np.floor(points).astype(np.int64) @ _CELL_STRIDES % _NUM_CELLS)


def _in_cells_round(points: Floats, centres: Floats) -> Ints:
    """Return the rows of the points that are within 1 of a centre on each axis, and of some others."""
    marks = np.zeros(_NUM_CELLS, np.bool_)
    marks[_cells_of(centres)] = True
    marks[(np.flatnonzero(marks)[:, None] + _NEIGHBOURING_CELLS) % _NUM_CELLS] = True
    return np.flatnonzero(marks[_cells_of(points)])


def _tree(points: Floats) -> KDTree:
    return KDTree(points, balanced_tree=False)
