"""One district of a cut site. All that it starts from is stored, so any node can run it."""

import contextlib
import time
from dataclasses import replace
from pathlib import Path

import numpy as np

from soundfix.calibrate.calibrator import Calibrator
from soundfix.calibrate.workers import Workers
from soundfix.cluster.roles.calibration.rounds import Rounds, read_roster, read_slices
from soundfix.cluster.roles.forgetting import changes_with
from soundfix.cluster.roles.messages import Calibrate, Calibrated, Exclude, Prepare
from soundfix.districts.assignment import assign
from soundfix.districts.handover import Inheritance, seed_for
from soundfix.districts.version import Version
from soundfix.model.arrays import Ints
from soundfix.model.report import REPORT, Roster
from soundfix.model.tables import joined
from soundfix.model.tie import Tie
from soundfix.site.feed.withdrawals import without_withdrawn
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.fix_sets import TIES
from soundfix.store.schema.district_epochs import VersionChain
from soundfix.store.segments.reader import KeptTables

_ENDED_PAUSE_S = 1.0  # The node closes the seat of a district that has ended sooner than this.
_KEPT_SHARE = 1 / 16  # It reads each report once, and has next to no use for a block again.


class DistrictHost(Rounds):
    """Its first answer, and its first under each new plan, is a version that needs no round."""

    def __init__(self, prepare: Prepare, roster: Roster, workers: Workers) -> None:
        """Other districts may share the `roster`."""
        super().__init__(prepare, Archive(Path(prepare.archive)), workers)
        self._archive.blocks.kept = KeptTables(_KEPT_SHARE)
        self._roster, self._chain = roster, VersionChain()
        self._plan = 0
        """The number of the plan that it works by, or 0 until it has begun."""
        self._tied = np.zeros(0, np.int64)
        """The arrays whose ties it reads. Each process would otherwise hold the whole site's."""

    def close(self) -> None:
        """Release the archive."""
        self._archive.close()

    def run(self, request: Calibrate) -> Calibrated:
        began_s, districts = time.thread_time(), self._archive.outline().districts
        if self._prepare.district not in districts.numbers:
            return Calibrated(None, False, _ENDED_PAUSE_S)
        if request.exclude and not self._can_follow(request.exclude):
            return Calibrated(None, False, 0.0, crowded=True)
        if districts.plan != self._plan:
            self._follow(districts.plan, request)
        result = super().run(request)
        result.cpu_s, result.mapped_share = time.thread_time() - began_s, self._work.district.mapped_share
        return result

    def _can_follow(self, exclude: Exclude) -> bool:
        """Take what does not count now. Return False if a withdrawal of any of its reports has changed."""
        before, self._prepare.exclude = self._prepare.exclude.withdrawals, exclude
        if not self._plan or changes_with(before) == changes_with(exclude.withdrawals):
            return True
        known, newest = self._known_arrays(), self._work.newest
        old, new = (
            [each for each in withdrawals if each.column != "array" or each.number in known]
            for withdrawals in (before, exclude.withdrawals)
        )
        if is_unconcerned := changes_with(old) == changes_with(new):
            done = [*newest.forgotten, *(each.forgets for each in exclude.withdrawals if each.forgets)]
            self._work.newest = replace(newest, forgotten=tuple(dict.fromkeys(done)))
        return is_unconcerned

    def _known_arrays(self) -> Ints:
        """Return the arrays that it reads, or that its calibrator has ever been told of."""
        district = self._work.district
        return np.union1d(district.assignment.read(len(self._roster.arrays)), district.shortlist.arrays)

    def _follow(self, plan: int, request: Calibrate) -> None:
        reader, number = self._archive.districts, self._prepare.district
        (assignment,) = assign(reader.plan(plan), plan, [number])
        last, seed = self._newest() if self._plan else reader.version(number) or Version(number), None
        named = np.concatenate([assignment.own, assignment.margin, last.arrays])
        if (named >= len(self._roster.arrays)).any():
            read_roster(self._roster, self._archive)
        if last.plan < plan:
            # A reader keeps what it has unpacked, and at a site's first cut that is the whole map.
            with contextlib.closing(Archive(Path(self._prepare.archive))) as archive:
                seed = seed_for(assignment, last, _before(plan, archive), len(self._roster.arrays))
        if seed or not self._plan:
            start = self._with_places_forgotten((seed or last).in_site_numbers())
            self._begin(self._roster, assignment, seed or last, start, self._prepare.exclude)
        unheard = np.setdiff1d(read := assignment.read(len(self._roster.arrays)), self._known_arrays())
        if not np.isin(read, self._tied).all():
            self._tied, self._work.ties = read, request.ties
            self._work.district.set_ties(self._read_ties(request.ties))
        self._read_fixes(request)
        self._work.district.follow(assignment)
        # It now has their ties, without which one report would not get them a place.
        self._recall(unheard, request)
        self._plan, self._unsent = plan, True

    def _read_ties(self, value: bytes | None) -> list[Tie]:
        self._tied = np.union1d(self._tied, self._work.district.read_arrays)
        names = {self._roster.arrays.names[array] for array in self._tied.tolist()}
        ties = TIES.each_row(self._archive.settings(), TIES.pieces(value))
        return [tie for tie in ties if tie.array in names]

    def _recall(self, arrays: Ints, request: Calibrate) -> None:
        """Give the calibrator the recent reports of some arrays that it has never been given."""
        work, withdrawals = self._work, self._prepare.exclude.withdrawals
        if len(arrays):
            first_id = self._archive.first_id_since(request.now_s - Calibrator.MEMORY_S, work.next_id)
            slices = read_slices(
                self._archive, self._roster, arrays, max(first_id, self._first_id()), work.next_id
            )
            past = joined(np.zeros(0, REPORT), *(reports for reports, _ in slices))
            work.district.observe(
                work.absentees.pass_over(without_withdrawn(past, withdrawals)), are_past=True
            )

    def _newest(self) -> Version:
        """Return the district's newest version, with what only a node's rounds record."""
        version, in_site = self._work.district.version, self._work.newest
        rows, since_s = version.calibration.arrays.copy(), np.append(in_site.arrays["state_since_s"], 0.0)
        rows["state_since_s"] = since_s.take(version.arrays[: len(rows)], mode="clip")
        return replace(
            version, calibration=replace(version.calibration, arrays=rows, forgotten=in_site.forgotten)
        )

    def _pack(self) -> tuple[bytes, bool]:
        return self._chain.pack(self._newest(), self._archive.outline().districts.last_block), False


def _before(plan: int, archive: Archive) -> Inheritance:
    reader = archive.districts
    epoch = reader.site_epoch(reader.last_epoch_before(plan))
    return Inheritance(
        epoch.plan,
        reader.plan_of(epoch.number),
        epoch.stitch,
        lambda districts: reader.versions(epoch.number, districts),
    )
