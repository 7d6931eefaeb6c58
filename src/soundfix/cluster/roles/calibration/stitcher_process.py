"""The child process that makes a cut site's epochs, and puts the planner's plans into force."""

import math
from pathlib import Path

import numpy as np

from soundfix.cluster.roles.calibration.child import run_host
from soundfix.cluster.roles.calibration.rounds import after_restores
from soundfix.cluster.roles.messages import Prepare, Stitch, Stitched
from soundfix.districts.epochs import EpochMaker
from soundfix.districts.handover import heirs_of, with_homes_kept
from soundfix.districts.plan import Plan
from soundfix.model.arrays import Ints
from soundfix.store.archive.reader import Archive
from soundfix.store.schema.district_epochs import Chain, EpochChain, pack_plan
from soundfix.store.schema.epochs import TABLES

_NICENESS = 5  # Every district's repairs wait for this process, so it comes before them.


class StitcherHost:
    """Works for one term. Each block that it returns must be committed, or the term ends."""

    def __init__(self, prepare: Prepare) -> None:
        self._archive = archive = Archive(Path(prepare.archive))
        epoch = archive.districts.site_epoch(archive.state().stored_epoch)
        # A version's pieces are all that a stitch needs. An uncut site's map has yet to be condensed to some.
        versions = archive.districts.versions(epoch.number, None, () if epoch.plan else TABLES)
        self._maker = EpochMaker(after_restores(prepare.options, archive), epoch, versions)
        self._chain, self._plan = EpochChain(), 0

    def run(self, request: Stitch) -> Stitched:
        """Return the next plan or the next epoch, if it is due."""
        maker, reader = self._maker, self._archive.districts
        self._read_news(request.now_s)
        if maker.due_s <= request.now_s:
            return Stitched(self._chain.pack(maker.advance(request.now_s)), 0.0)
        if request.proposal and maker.is_settled:
            placed = self._placed(maker.epoch.number)
            plan = with_homes_kept(Chain(Plan).unpack(request.proposal), reader.plan(), placed)
            return Stitched(pack_plan(plan, self._plan + 1) if plan else None, 0.0, has_answered=True)
        return Stitched(None, maker.due_s - request.now_s if maker.due_s < math.inf else None)

    def _read_news(self, now_s: float) -> None:
        maker, reader, districts = (
            self._maker,
            self._archive.districts,
            self._archive.shared_state().districts,
        )
        if districts.plan != self._plan:
            self._plan = districts.plan
            before = reader.last_epoch_before(districts.plan)
            heirs = heirs_of(reader.plan(), reader.plan_of(before), self._placed(before))
            maker.follow(districts.plan, reader.plan(), now_s, heirs)
        for district in districts.numbers:
            known = maker.newest.get(district)
            if (serial := districts.newest(district)) and (known is None or known.serial < serial):
                maker.offer(reader.version_at(districts.newest_block(district), ()), now_s)

    def _placed(self, epoch: int) -> Ints:
        """Return the arrays that have a place in an epoch, or have had one."""
        return np.flatnonzero(self._archive.districts.overview(epoch).arrays["was_placed"])


if __name__ == "__main__":
    run_host(lambda prepare, _: StitcherHost(prepare), _NICENESS)
