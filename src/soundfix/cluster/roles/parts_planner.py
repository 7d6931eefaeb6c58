"""The leader's duty of keeping the parts' plan in step with the load.

All that it keeps is counted afresh in each term. A leader that finds a move half made takes the plan in
force as it stands, and makes the same move or another. The event loop only counts reports: sums over the
site are done on a thread, and plans where history is searched, which on a large site is another process.
"""

import asyncio
import logging
import math
import time
from dataclasses import replace
from typing import NoReturn

import numpy as np

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.census import Census
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.seats import Tenure
from soundfix.cluster.serving.usage import Usages
from soundfix.districts.plan import WHOLE_SITE, Plan
from soundfix.model.arrays import Floats
from soundfix.model.tables import widened
from soundfix.site.balancing.demands import readings
from soundfix.site.balancing.grouping import OVERFULL
from soundfix.site.balancing.loads import LARGE_ARRAYS, Loads, PartOptions, count_reports
from soundfix.site.balancing.planning import Survey, is_small, peak_arrays, steps_to, wanted_plan
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.machine import Outcome
from soundfix.store.schema.district_epochs import Chain
from soundfix.store.schema.records import (
    LEADER,
    PARTS_PLAN_KEY,
    Beat,
    PartsPlan,
    Record,
    part_seat,
    seat_kind,
)

_COUNT_EVERY_S = 2.0
_RESTING_COUNT_EVERY_S = 60.0
_SURVEY_EVERY_S = 6.0
_WAIT_AN_ARRAY_S = 3e-5  # A larger site is surveyed less often.
# While no part of a large site is too full, and it has no new districts or arrays, surveys take no more than
# this share of a core, or are this far apart. One of a site that is cut by regions takes seconds.
_SURVEYS_CORES, _LONGEST_SURVEY_GAP_S = 0.04, 60.0
# A part reads its future arrays for longer than a track stays open, once its seat is held.
_READ_AHEAD_S = 6.0
_LONGEST_WAIT_S = 30.0  # A move is given up if some part finds no holder in this long.
_LOOK_EVERY_S = 0.25
_FULL_SHARE = 0.6  # The machines are full when the parts' holders alone take this share of their spare cores.
# Each of several parts is meant for this share of the load, so that it splits at 0.7 of a core and can soon
# catch up after a takeover. That does not hold while the machines are hardly ever idle, as a split adds work.
_SHARE_AMONG_SEVERAL = 0.8
_LEAST_IDLE_SHARE = 0.1
_STARTING_S = 60.0  # Nodes that are started together have loaded their code within this long of each other.
_FULL_USE = 0.8  # So they are if all live work takes this share of any one.
# A term mostly begins with the loss of a machine, after which the loads mislead for this long.
_SETTLING_S = 20.0
_BUSY_LAG_S = 10.0  # After a move, the cores' measured times are of their former ground for this long.

_logger = logging.getLogger(__name__)


class PartsPlanner:
    """One for each node. It does nothing unless the node leads."""

    def __init__(
        self, replica: Replica, presence: Presence, census: Census, usages: Usages, options: PartOptions
    ) -> None:
        self.loads = Loads(options.settle_s)
        self._replica, self._ledger = replica, replica.ledger
        self._presence, self._census, self._usages, self._options = presence, census, usages, options
        self._began_s = time.monotonic()
        self._unpacked, self._num_surveyed = (0, WHOLE_SITE), 0
        self._counts, self._is_counting = np.zeros(0), False
        self._survey_cost_s, self._districts_plan, self._fullest_hz = 0.0, 0, 0.0
        """The first two are of the last survey. The third is the highest load of any part."""
        self._counted_s = self._surveyed_s = self._moved_s = self._split_s = self._recut_s = -math.inf
        replica.observers.append(self._observe)

    @property
    def plan(self) -> Plan:
        """The one in force."""
        stored = self._ledger.setting(PARTS_PLAN_KEY)
        if stored.value and stored.version != self._unpacked[0]:
            self._unpacked = stored.version, Chain(Plan).unpack(stored.value)
        return self._unpacked[1]

    async def work(self, tenure: Tenure) -> NoReturn:
        """Plan for one term as leader."""
        self.loads, self._counts, self._is_counting = Loads(self._options.settle_s), self._counts[:0], True
        self._counted_s = self._split_s = self._recut_s = time.monotonic()
        self._num_surveyed = len(self.plan.home)
        if self._is_large():
            self._surveyed_s = time.monotonic() + _SETTLING_S
        try:
            while True:
                await self._replica.rest.sleep(_LOOK_EVERY_S, _RESTING_COUNT_EVERY_S)
                while time.monotonic() < self._counted_s + _COUNT_EVERY_S and not self._has_surged():
                    await asyncio.sleep(_LOOK_EVERY_S)
                await self._count()
                if (survey := self._survey()) and (steps := await self._steps(survey)):
                    await self._take_steps(tenure, steps)
        finally:
            self._is_counting = False

    def _observe(self, _: Record, outcome: Outcome) -> None:
        if self._is_counting and outcome.reports is not None:
            if len(self._counts) < (num_arrays := len(self._ledger.roster.arrays)):
                self._counts = widened(self._counts, 2 * num_arrays)
            count_reports(self._counts, outcome.reports)

    def _has_surged(self) -> bool:
        """Return whether part 0 is being given more new arrays than it can hold, as at a large cold start."""
        num_new = len(self._ledger.roster.arrays) - self._num_surveyed
        return self.plan.default_home == 0 and not is_small(num_new, 0.0, self._options)

    def _is_large(self) -> bool:
        """Return whether the site is cut already, and is so large that a survey would hold the node up."""
        return len(self.plan.margins) > 1 and len(self._ledger.roster.arrays) > LARGE_ARRAYS

    def _beats(self) -> list[Beat]:
        return self._presence.peers.beats(time.monotonic())

    async def _count(self) -> None:
        now_s, num_arrays, seats = time.monotonic(), len(self._ledger.roster.arrays), self._ledger.state.seats
        counts, self._counts = widened(self._counts[:num_arrays], num_arrays), np.zeros(num_arrays)
        elapsed_s, self._counted_s = now_s - self._counted_s, now_s
        busy_cores = {
            part: self._usages.of(seats[part_seat(part)].node).busy_cores.get(part_seat(part), 0.0)
            for part in self.plan.districts
            if now_s > self._moved_s + _BUSY_LAG_S and part_seat(part) in seats
        }
        await asyncio.to_thread(self.loads.add, counts, elapsed_s, self.plan, busy_cores)
        if self._is_large():
            self._fullest_hz = await asyncio.to_thread(_fullest_hz, self.plan, self.loads.means_hz)

    def _survey(self) -> Survey | None:
        """Return what the next plan depends on, if it is time to look at that."""
        now_s, loads_hz, options = time.monotonic(), self.loads.means_hz, self._options
        is_whole = self.plan.default_home == 0 and len(self.plan.margins) == 1
        usages = [self._usages.of(beat.node) for beat in self._beats()]
        most_arrays = peak_arrays(len(loads_hz), [usage.all_cores for usage in usages])
        alone = replace(options, arrays=round(min(options.arrays, most_arrays / _SHARE_AMONG_SEVERAL)))
        if is_whole and (is_small(len(loads_hz), self.loads.total_hz, alone) or self._awaits_nodes()):
            return None
        is_full = sum(usage.idle_cores - _LEAST_IDLE_SHARE * usage.all_cores for usage in usages) < 0
        wait_s = max(_SURVEY_EVERY_S, _WAIT_AN_ARRAY_S * len(loads_hz))
        options = options if is_full else replace(options, load_hz=_SHARE_AMONG_SEVERAL * options.load_hz)
        districts_plan = self._ledger.state.districts.plan
        is_same = (districts_plan, len(loads_hz)) == (self._districts_plan, self._num_surveyed)
        if self._is_large() and is_same and self._fullest_hz <= OVERFULL * options.load_hz:
            wait_s = max(wait_s, min(self._survey_cost_s / _SURVEYS_CORES, _LONGEST_SURVEY_GAP_S))
        if now_s < self._surveyed_s + wait_s and not self._has_surged():
            return None
        may_merge = now_s > self._split_s + options.settle_s
        if may_recut := may_merge and now_s > self._recut_s + options.settle_s:
            self._recut_s = now_s
        self._surveyed_s, self._num_surveyed, self._districts_plan = now_s, len(loads_hz), districts_plan
        return Survey(
            parts=self.plan,
            loads_hz=loads_hz,
            present=~self._census.absent()[: len(loads_hz)],
            options=options,
            peak_arrays=most_arrays,
            num_cores=self._most_parts(),
            may_merge=may_merge,
            may_recut=may_recut,
        )

    def _awaits_nodes(self) -> bool:
        """Return whether the first cut can wait for nodes that are starting, lest one get every part."""
        able = {beat.node for beat in self._beats() if LEADER in beat.able}
        is_early = time.monotonic() < self._began_s + _STARTING_S and not able.issuperset(
            self._presence.nodes
        )
        return is_early and is_small(0, self.loads.total_hz, self._options)

    def _most_parts(self) -> int:
        """Return how many parts the machines have cores for. More would only add margins and standbys."""
        usages = [(self._usages.of(beat.node), beat.holds) for beat in self._beats()]
        spare_cores, num_parts = sum(usage.cores for usage, _ in usages), len(self.plan.margins)
        held_cores = sum(
            usage.busy_cores.get(seat, 0.0)
            for usage, holds in usages
            for seat in holds
            if seat_kind(seat) == LEADER
        )
        is_full = held_cores > _FULL_SHARE * spare_cores or self._usages.used_share(self._beats()) > _FULL_USE
        return num_parts if is_full else int(spare_cores)

    async def _steps(self, survey: Survey) -> list[tuple[list[int], bytes]]:
        try:
            search = self._replica.archiver.search
            steps, self._survey_cost_s = await search(_packed_steps, survey, is_long=self._is_large())
            return steps
        except Unavailable as error:
            _logger.warning("the parts' plan stays as it is for now: %s", error)
        except Exception:  # The site can go on with the plan that it has, and could not without a leader.
            _logger.exception("the parts' plan could not be made")
        return []

    async def _take_steps(self, tenure: Tenure, steps: list[tuple[list[int], bytes]]) -> None:
        before, (after, last) = self.plan.districts, steps[-1]
        if len(steps) > 1:
            await _commit(tenure, *steps[0])
            if not await self._until_read(after):
                _logger.warning("a new part has found no node, so no ground has moved")
                return
            self._moved_s = time.monotonic()
        await _commit(tenure, after, last)
        if len(after) != len(before):
            _logger.info("the site has %d parts, and had %d", len(after), len(before))
        if len(after) > len(before):
            self._split_s = time.monotonic()

    async def _until_read(self, parts: list[int]) -> bool:
        """Return whether the parts have all had holders for long enough to know their future ground."""
        began_s, seats = time.monotonic(), set(map(part_seat, parts))
        while seats := seats.difference(*(beat.holds for beat in self._beats())):
            if time.monotonic() > began_s + _LONGEST_WAIT_S:
                return False
            await asyncio.sleep(_LOOK_EVERY_S)
        if self.loads.total_hz or self._counts.any():
            await asyncio.sleep(_READ_AHEAD_S)
        return True


async def _commit(tenure: Tenure, parts: list[int], block: bytes) -> None:
    await tenure.commit_pieces(block, lambda *piece: PartsPlan(tenure.term, tenure.sequence, parts, *piece))


def _fullest_hz(plan: Plan, loads_hz: Floats) -> float:
    return max(read_hz for _, _, read_hz in readings(plan, loads_hz))


def _packed_steps(archive: Archive, survey: Survey) -> tuple[list[tuple[list[int], bytes]], float]:
    """Return the plans that lead to the one that is wanted, each with its parts; and the CPU time taken."""
    began_s, epoch, reader = time.thread_time(), archive.state().stored_epoch, archive.districts
    survey = replace(survey, places=reader.overview(epoch))
    wanted = wanted_plan(survey, reader.plan(), lambda arrays: reader.for_arrays(epoch, arrays))
    steps = [(plan.districts, Chain(Plan).pack(plan)) for plan in steps_to(survey.parts, wanted)]
    return steps, time.thread_time() - began_s
