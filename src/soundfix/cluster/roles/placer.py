"""The leader's duty of saying which nodes should have each seat.

A site with only the two seats that every site has gets no placing. Otherwise vacancies are filled at once,
and work is moved only now and then. The last placing is in the ledger, so a new leader goes on from it.
"""

import asyncio
import math
import time
from dataclasses import replace
from typing import NoReturn

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.roles.parts_planner import PartsPlanner
from soundfix.cluster.serving.census import Census
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.seats import FULL_SHARE, Tenure
from soundfix.cluster.serving.usage import Usages
from soundfix.districts.plan import Plan
from soundfix.model.arrays import Floats
from soundfix.site.balancing.demands import CUTTING, HEAVY_CORES, Demand, demands_of
from soundfix.site.balancing.placing import Job, Machine, placed
from soundfix.store.archive.reader import Archive
from soundfix.store.schema.records import (
    CALIBRATOR,
    LEADER,
    Beat,
    Placing,
    SeatName,
    district_seat,
    part_seat,
    seat_kind,
    seat_number,
)
from soundfix.store.schema.state import NOBODY

_LOOK_EVERY_S = 0.25
_MOVE_EVERY_S = 10.0  # The measured times have mostly followed the last moves by then.
_FULL_MOVE_EVERY_S = 90.0  # On full machines each move makes sounds late, and the measured times are noisy.
_AFTER_LOSS_S = 20.0  # A lost node's work takes so long to settle on the others, and misleads their measures.
_HEARD_WITHIN_S = 1.0  # A term may begin just after a stall, before the other nodes have beaten again.
_ABLE_LASTS_S = 20.0  # A node that is unable for less than this, as while a core restarts, keeps its seats.
# A node whose core is not ready for a part in this long gives way to another, and is passed over for as long.
_READY_WITHIN_S = 60.0
# A holder's core is late once it has been so far behind for so long, which no single step explains.
_LATE_S, _LATE_FOR_S = 0.4, 0.7
_MOVE_WITHIN_S = 30.0  # A district that its new node has not taken by then stays where it is.
_RELIEVE_EVERY_S = 6.0  # By then the times that are measured show the last part that was handed over.
# A district that is making its first map takes all the time that it can get, and soon needs far less. So its
# measured time counts only up to this many times what is expected.
_MOST_SURPRISE = 1.5
# Until the first epoch, districts are placed by what a first map takes, which is the same at any traffic.
_FIRST_MAP_CORES = 1.0
# A cold start ends with this share of the arrays placed, or after so long.
_STARTED_SHARE, _LONGEST_START_S = 0.9, 600.0


class Placer:
    """One for each node. It does nothing unless the node leads."""

    def __init__(
        self, replica: Replica, presence: Presence, census: Census, usages: Usages, planner: PartsPlanner
    ) -> None:
        self._replica, self._state = replica, replica.ledger.state
        self._presence, self._usages, self._planner = presence, usages, planner
        self._census, self._unmapped_s = census, math.inf
        self._demands: dict[SeatName, Demand] = {}
        self._able_s: dict[tuple[str, SeatName], float] = {}
        """By node and kind of seat: when it was last able."""
        self._late_since_s: dict[str, float] = {}
        """By node that holds a part whose core is behind."""
        self._unready_since_s: dict[tuple[str, SeatName], float] = {}
        """By node and part's seat, where that node is listed but neither holds it nor is ready to."""
        self._moved: dict[SeatName, tuple[int, float]] = {}
        """By seat that was placed away from its holder: that holder's term, and when."""

    async def work(self, tenure: Tenure) -> NoReturn:
        """Place seats for one term as leader."""
        state, peers = self._state, self._presence.peers
        if state.placing:
            await asyncio.sleep(_HEARD_WITHIN_S)
        while any(
            peers.is_awaited(node, time.monotonic()) for nodes in state.placing.values() for node in nodes
        ):
            await asyncio.sleep(_LOOK_EVERY_S)
        moved_s, handed_s, seen = time.monotonic(), time.monotonic(), None
        self._able_s = {
            (node, seat_kind(seat)): moved_s for seat in state.placing for node in state.placing[seat]
        }
        while True:
            now_s, nodes = time.monotonic(), state.placing
            if self._has_lost_node():
                moved_s = now_s + _AFTER_LOSS_S - _MOVE_EVERY_S
            if state.seats.keys() == {LEADER, CALIBRATOR}:
                nodes = {}
            elif (may_move := self._may_move(now_s - moved_s)) | ((standing := self._standing()) != seen):
                if may_move or not self._demands.keys() >= state.seats.keys():
                    await self._reckon_demands()
                moved_s, seen = now_s if may_move else moved_s, standing
                nodes = await self._placed(may_move, now_s > handed_s + _RELIEVE_EVERY_S)
            if any(nodes.get(seat, old)[0] != old[0] for seat, old in _of_parts(state.placing)):
                handed_s = now_s
            if nodes != state.placing:
                await tenure.commit(Placing(tenure.term, tenure.sequence, nodes))
            await self._replica.rest.sleep(_LOOK_EVERY_S, _MOVE_EVERY_S)

    def _has_lost_node(self) -> bool:
        """Return whether the placing still lists a node that has fallen silent."""
        alive = {beat.node for beat in self._presence.peers.beats(time.monotonic())}
        return not all(alive.issuperset(nodes) for nodes in self._state.placing.values())

    def _may_move(self, since_s: float) -> bool:
        if since_s <= _MOVE_EVERY_S:
            return False
        is_full = self._usages.used_share(self._presence.peers.beats(time.monotonic())) > FULL_SHARE
        return not is_full or since_s > _FULL_MOVE_EVERY_S

    def _standing(self) -> object:
        """Return what, if it changes, may leave a seat without a node, or let a node leave one."""
        now_s = time.monotonic()
        beats = self._presence.peers.beats(now_s)
        self._able_s |= {(beat.node, kind): now_s for beat in beats for kind in beat.able}
        self._late_since_s = {
            beat.node: self._late_since_s.get(beat.node, now_s) for beat in beats if beat.core_lag_s > _LATE_S
        }
        nodes = [(beat.node, beat.able, beat.holds, beat.ready, beat.lags) for beat in beats]
        return list(self._state.seats), nodes, self._with_late_parts(), now_s // _RELIEVE_EVERY_S

    def _with_late_parts(self) -> set[str]:
        since_s = time.monotonic() - _LATE_FOR_S
        return {node for node, each_s in self._late_since_s.items() if each_s < since_s}

    async def _reckon_demands(self) -> None:
        archiver, planner = self._replica.archiver, self._planner
        try:
            if archiver.stored.districts.plan != self._state.districts.plan:
                await archiver.flush()
            self._demands = await archiver.read(_demands, planner.plan, planner.loads.means_hz, slow=True)
        except Unavailable:
            return  # Vacancies are filled even so, by the demands that are known.

    async def _placed(self, may_move: bool, may_relieve: bool) -> dict[SeatName, list[str]]:
        now_s = time.monotonic()
        beats = self._presence.peers.beats(now_s)
        usages = {beat.node: self._usages.of(beat.node) for beat in beats}
        # Demands are estimates, so a district waits for memory only while the site has lost most of it.
        may_overfill = not self._presence.lacks_most_nodes()
        lagging, late = {beat.node for beat in beats if beat.lags}, self._with_late_parts()
        replicas = {beat.node for beat in beats if beat.applied is None or beat.applied.is_replica}
        machines = {
            node: Machine(
                cores=each.cores * each.speed,
                memory_bytes=each.memory_bytes,
                may_overfill=may_overfill,
                speed=each.speed * (1 - each.stolen_share),
                lags=node in lagging,
                has_late_part=node in late,
                is_replica=node in replicas,
            )
            for node, each in usages.items()
        }
        able = {
            kind: {
                node for node in usages if now_s < self._able_s.get((node, kind), -math.inf) + _ABLE_LASTS_S
            }
            for kind in (LEADER, CALIBRATOR)
        }
        jobs = {seat: self._job(seat, able[seat_kind(seat)], beats) for seat in self._state.seats}
        for node, seat in self._overdue(jobs, now_s):
            jobs[seat] = replace(jobs[seat], able=set(jobs[seat].able) - {node} or jobs[seat].able)
        terms = {name: seat.term for name, seat in self._state.seats.items()}
        nodes = await asyncio.to_thread(placed, self._state.placing, jobs, machines, may_move, may_relieve)
        for seat, job in jobs.items():
            if not job.is_moving and job.holder in job.able and nodes.get(seat, [])[:1] != [job.holder]:
                self._moved[seat] = terms[seat], now_s
        return nodes

    def _overdue(self, jobs: dict[SeatName, Job], now_s: float) -> list[tuple[str, SeatName]]:
        """Return the nodes to pass over for a part, each with its seat."""
        since_s = {(node, seat): now_s for seat, nodes in self._state.placing.items() for node in nodes}
        for key, first_s in self._unready_since_s.items():
            if key in since_s or _READY_WITHIN_S < now_s - first_s < 2 * _READY_WITHIN_S:
                since_s[key] = first_s
        self._unready_since_s = {
            (node, seat): first_s
            for (node, seat), first_s in since_s.items()
            if (job := jobs.get(seat)) and job.is_part and node != job.holder and node not in job.ready
        }
        return [key for key, first_s in self._unready_since_s.items() if now_s > first_s + _READY_WITHIN_S]

    def _is_starting(self) -> bool:
        is_mapped = self._census.placed_share() > _STARTED_SHARE
        self._unmapped_s = math.inf if is_mapped else min(self._unmapped_s, time.monotonic())
        return not is_mapped and time.monotonic() < self._unmapped_s + _LONGEST_START_S

    def _job(self, name: SeatName, able: set[str], beats: list[Beat]) -> Job:
        seat, is_part = self._state.seats[name], seat_kind(name) == LEADER
        demand, usage = self._demands.get(name, CUTTING), self._usages.of(seat.node)
        busy_cores = usage.speed * usage.busy_cores.get(name, 0.0)
        if seat_number(name) and not is_part and not self._state.stored_epoch:
            demand = demand._replace(cores=_FIRST_MAP_CORES)
        moved_term, moved_s = self._moved.get(name, (0, -math.inf))
        return Job(
            is_part=is_part,
            cores=max(
                demand.cores, busy_cores if is_part else min(busy_cores, _MOST_SURPRISE * demand.cores)
            ),
            memory_bytes=demand.memory_bytes,
            able=able,
            holder=None if seat.origin == NOBODY else seat.node,
            ready=[beat.node for beat in beats if name in beat.ready] if is_part else (),
            is_heavy=is_part and demand.cores > HEAVY_CORES,
            is_starting=self._is_starting(),
            stays=name in (LEADER, CALIBRATOR),
            is_moving=not is_part and seat.term == moved_term and time.monotonic() < moved_s + _MOVE_WITHIN_S,
        )


def _of_parts(placing: dict[SeatName, list[str]]) -> list[tuple[SeatName, list[str]]]:
    return [(seat, nodes) for seat, nodes in placing.items() if nodes and seat_kind(seat) == LEADER]


def _demands(archive: Archive, parts: Plan, loads_hz: Floats) -> dict[SeatName, Demand]:
    of_parts, of_districts = demands_of(parts, archive.districts.plan(), loads_hz)
    return (
        {CALIBRATOR: CUTTING}
        | {part_seat(part): demand for part, demand in of_parts.items()}
        | {district_seat(district): demand for district, demand in of_districts.items()}
    )
