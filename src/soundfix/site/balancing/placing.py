"""Which nodes should have each seat: the holder first, and then the one that stands by.

A node's *strain* is the work placed on it, over what it can do. Parts come first, since rangers wait for
them, and are judged by the parts' work alone. Calibration runs at a low priority, and fills what they leave.

A part's standby runs a core. The standbys of one node's parts are spread, so that its loss falls on many.
A node that is to leave a part stays listed after those two, until both are ready. A district's second node
runs nothing, and only claims first. A district that moves loses its evidence, so it leaves only a node that
is short of time or memory.

A node is *slow* for a part if it lags, or if one of its processors is too little for the part, and much less
than most nodes'. It then has that part, or stands by for it, only while no other node has room. A node that
lags keeps its districts, but no work is moved to it: it would soon have to leave again.
"""

import statistics
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, replace
from typing import NamedTuple

Placing = dict[str, list[str]]
"""By seat, its nodes."""

_HOT_SHARE = 0.75  # A hot standby does this much of its holder's work, since it does not arbitrate.
_WARM_SHARE = 0.35  # A warm one does not search either.
# A node that cannot keep up after a loss can stop its standbys, but not its holders. So in the choice of a
# standby, this share of the others is left out.
_SHED_SHARE = 0.3
_WORTH_A_MOVE = 1.25  # Work moves when its node is this much more strained than the new one would be.
_STRAINED = 0.7  # A district leaves only a node with more strain than this.
_CROWDED = 1.5  # Nor unless its districts take so many times as large a share as the new node's would.
_FULL_MEMORY = 0.85  # No more than this share of a node's memory is used while another node has room.
# A node sheds standbys while its parts strain it above the first, and takes one on only up to the second.
_SHED_ABOVE = 1.0
_STAND_BY_UP_TO = 0.85
_SLOW_SPEED = 0.75  # Of the median node's. Speeds are measured to about a tenth.
# A part leaves such a node if it needs the first share of a processor there, and avoids one at the second.
_TOO_BIG, _BIG = 0.8, 0.6
_NODES_TO_A_LATE_ONE = 6
# Every report and line waits for the replicas. Seats are also placed before a peak shows what the log costs.
_REPLICA_SHARE = 0.25


@dataclass(frozen=True, slots=True)
class Machine:
    """What a live node has left for seats, after its own process and any replica of the log."""

    cores: float
    """Scaled by their speed."""
    memory_bytes: float
    may_overfill: bool = False
    """Whether a district that no node has memory for is better placed here than left to wait."""
    speed: float = 1.0
    """What one of its processors gets done."""
    lags: bool = False
    has_late_part: bool = False
    """Whether a core that holds a part there is falling behind the log."""
    is_replica: bool = False


@dataclass(frozen=True, slots=True, kw_only=True)
class Job:
    """One seat's work, and who does it now."""

    is_part: bool
    cores: float
    memory_bytes: float
    able: Collection[str]
    """The nodes that could do it."""
    holder: str | None = None
    ready: Collection[str] = ()
    """The other nodes that could take it over with no stall."""
    is_heavy: bool = False
    """Whether its standby is warm."""
    is_starting: bool = False
    """Whether the site is in its cold start, when a district that moved would have to begin again."""
    stays: bool = False
    """Whether its holder keeps it for as long as it can, because it has duties to the whole site."""
    is_moving: bool = False
    """Whether it is a district that has just been placed elsewhere, and has yet to be taken over there."""


def placed(
    before: Placing,
    jobs: Mapping[str, Job],
    machines: Mapping[str, Machine],
    may_move: bool,
    may_relieve: bool = False,
) -> Placing:
    """Return the placing that follows one. Unless work `may_move`, it only fills what is vacant.

    If it `may_relieve`, it also takes one part from a node that is slow for it, or where it is late.
    """
    # The site's duties are no reason to keep a part on a node that lags.
    lagging = {node for node, machine in machines.items() if machine.lags}
    jobs = {
        seat: replace(job, stays=False) if job.is_part and job.holder in lagging else job
        for seat, job in jobs.items()
    }
    placer = _Placer(jobs, _sparing_replicas(machines))
    seats = sorted(jobs, key=lambda seat: (-jobs[seat].cores, seat))
    parts, districts = ([seat for seat in seats if jobs[seat].is_part is each] for each in (True, False))
    for seat in seats:
        job, nodes = jobs[seat], _still_standing(before.get(seat, []), jobs[seat])
        # A district's second node was chosen with no memory set aside.
        is_unsure = (
            not job.is_part and nodes and nodes[0] != job.holder and not machines[nodes[0]].may_overfill
        )
        placer.put(seat, [] if is_unsure and nodes[0] != before[seat][0] else nodes)
    for seat in parts:
        placer.find_holder(seat)
    for seat in parts:
        placer.find_standby(seat)
    if may_relieve:
        placer.relieve(parts)
    if may_move:
        placer.even_out(parts)
        placer.shed(parts)
    for seat in districts:
        placer.find_holder(seat)
    if may_move:
        placer.even_out(districts)
    for seat in districts:
        placer.find_standby(seat)
    return {seat: nodes for seat, nodes in placer.placing.items() if nodes}


def _sparing_replicas(machines: Mapping[str, Machine]) -> Mapping[str, Machine]:
    """Return the machines with some of each replica's cores set aside, if most are no replicas."""
    if 2 * sum(each.is_replica for each in machines.values()) >= len(machines):
        return machines
    return {
        node: replace(each, cores=(1 - _REPLICA_SHARE * each.is_replica) * each.cores)
        for node, each in machines.items()
    }


def _still_standing(listed: list[str], job: Job) -> list[str]:
    """Return a seat's nodes, less those that are lost or have been relieved."""
    nodes = [node for node in listed if node in job.able]
    is_awaited = (job.is_part or job.is_moving) and not job.stays and nodes and nodes[0] == listed[0]
    if job.holder is not None and job.holder in job.able and not is_awaited:
        nodes = [job.holder, *(node for node in nodes if node != job.holder)]
    is_settled = nodes[:1] == [job.holder] and all(node in job.ready for node in nodes[1:2])
    return nodes[:2] if is_settled or not job.is_part else nodes


class _Move(NamedTuple):
    """A change to one seat's nodes. The greater of two is the more pressing."""

    frees_memory: bool
    strain_relieved: float
    ease_of_taker: float
    seat: str
    nodes: list[str]


class _Placer:
    def __init__(self, jobs: Mapping[str, Job], machines: Mapping[str, Machine]) -> None:
        self.placing: Placing = {}
        self._jobs = jobs
        self._machines = machines
        self._part_cores = dict.fromkeys(machines, 0.0)
        self._all_cores = dict.fromkeys(machines, 0.0)
        self._memory_bytes = dict.fromkeys(machines, 0.0)
        self._slow_speed = _SLOW_SPEED * statistics.median_high([m.speed for m in machines.values()] or [0.0])

    def put(self, seat: str, nodes: list[str]) -> None:
        job = self._jobs[seat]
        for sign, listed in ((-1, self.placing.get(seat, [])), (1, nodes)):
            for rank, node in enumerate(listed[: 1 + job.is_part]):
                self._part_cores[node] += sign * _cores(job, rank) * job.is_part
                self._all_cores[node] += sign * _cores(job, rank)
                self._memory_bytes[node] += sign * job.memory_bytes
        self.placing[seat] = nodes

    def find_holder(self, seat: str) -> None:
        job = self._jobs[seat]
        node = None if self.placing[seat] else self._least_strained(seat, 0)
        can_wait = not (job.is_part or job.stays)
        if node and (
            not can_wait or self._machines[node].may_overfill or self._has_memory(node, job.memory_bytes)
        ):
            self.put(seat, [node])

    def find_standby(self, seat: str) -> None:
        if len(self.placing[seat]) == 1 and (node := self._least_strained(seat, 1)):
            self.put(seat, [*self.placing[seat], node])

    def relieve(self, parts: list[str]) -> None:
        """Hand one part that cannot wait to its standby, which needs no time, and no new process."""
        late = [node for node, machine in self._machines.items() if machine.has_late_part]
        if _NODES_TO_A_LATE_ONE * (len(late) - 1) >= len(self._machines):
            return  # The whole site is short of time, and a handover takes some.
        for seat in parts:
            job, nodes = self._jobs[seat], self.placing[seat]
            if job.stays or len(nodes) != 2 or nodes[0] != job.holder or nodes[1] not in job.ready:
                continue
            (holder, standby), more_cores = nodes, job.cores - _cores(job, 1)
            is_quicker = self._pace(standby, job, more_cores) > _WORTH_A_MOVE * self._pace(holder, job)
            is_needed = self._is_slow(holder, job, _TOO_BIG) or (holder in late and is_quicker)
            if is_needed and standby not in late and self._suits(standby, job, more_cores):
                self.put(seat, nodes[::-1])
                return

    def _pace(self, node: str, job: Job, more_cores: float = 0.0) -> float:
        """Return what a part would get done on a node, where it has one processor at most."""
        return self._machines[node].speed / max(self._strain(node, job, more_cores) / _STRAINED, 1.0)

    def even_out(self, seats: list[str]) -> None:
        """Move work off the most strained nodes, one role of a seat at a time."""
        while moves := [move for seat in seats for move in self._moves(seat)]:
            self.put(max(moves).seat, max(moves).nodes)

    def shed(self, parts: list[str]) -> None:
        for seat in parts:
            nodes = self.placing[seat]
            is_settled = len(nodes) == 2 and nodes[0] == self._jobs[seat].holder
            if is_settled and not self._has_room(nodes[1], seat, 0.0, _SHED_ABOVE):
                self.put(seat, nodes[:1])

    def _is_slow(self, node: str, job: Job, share: float = _BIG) -> bool:
        machine = self._machines[node]
        return machine.lags or (job.is_part and machine.speed < min(self._slow_speed, job.cores / share))

    def _suits(self, node: str, job: Job, more_cores: float) -> bool:
        """Return whether a node is not slow for a job, and has room to spare for more work."""
        return not self._is_slow(node, job) and self._strain(node, job, more_cores) <= _STAND_BY_UP_TO

    def _has_room(self, node: str, seat: str, more_cores: float, up_to: float) -> bool:
        """Return whether a node may stand by for a part. With no other part, it could hold up none."""
        others = (nodes for each, nodes in self.placing.items() if each != seat and self._jobs[each].is_part)
        is_free = not any(node in nodes[:2] for nodes in others)
        return is_free or self._strain(node, self._jobs[seat], more_cores) <= up_to

    def _moves(self, seat: str) -> Iterator[_Move]:
        job, nodes = self._jobs[seat], self.placing[seat]
        if len(nodes) > 2 or nodes[:1] != [job.holder]:
            return
        for rank in range(job.stays, min(len(nodes), 1 + job.is_part)):
            if (node := self._least_strained(seat, rank)) and self._has_memory(node, job.memory_bytes):
                now, then = self._strain(nodes[rank], job), self._strain(node, job, _cores(job, rank))
                is_uneven = now > _WORTH_A_MOVE * then and (
                    job.is_part or self._has_too_many_districts(nodes[0], node, job)
                )
                if rank:
                    # A standby is there for the loss of its holder's node, which must overload no other.
                    old, new = (self._strain_without(nodes[0], each, seat) for each in (nodes[1], node))
                    is_safer = old > max(_STAND_BY_UP_TO, _WORTH_A_MOVE * new)
                    is_uneven = is_safer or (is_uneven and new <= max(_STAND_BY_UP_TO, old))
                if self._is_slow(node, job):
                    is_uneven &= job.is_part and now > _SHED_ABOVE and not self._machines[node].lags
                elif job.is_part and self._is_slow(nodes[rank], job, _TOO_BIG):
                    is_uneven |= then <= _STAND_BY_UP_TO
                if (is_full := not self._has_memory(nodes[rank], 0.0)) or is_uneven:
                    after = [*nodes[:rank], node, *nodes[rank + 1 :], nodes[rank]] if job.is_part else [node]
                    yield _Move(is_full, now, -then, seat, after)
        if job.is_part and not job.stays and len(nodes) == 2 and not self._machines[nodes[1]].lags:
            now, then = self._strain(nodes[0], job), self._strain(nodes[1], job, job.cores - _cores(job, 1))
            if now > max(_WORTH_A_MOVE * then, _SHED_ABOVE if self._is_slow(nodes[1], job) else _STRAINED):
                yield _Move(False, 0.0, -then, seat, nodes[::-1])

    def _has_too_many_districts(self, node: str, other: str, job: Job) -> bool:
        """Return whether a node is strained, and not only by its parts, which cost less to move."""
        own, theirs = (
            (self._all_cores[each] - self._part_cores[each] + more) / self._machines[each].cores
            for each, more in ((node, 0.0), (other, job.cores))
        )
        return not job.is_starting and self._strain(node, job) > _STRAINED and own > _CROWDED * theirs

    def _least_strained(self, seat: str, rank: int) -> str | None:
        """Return the best node to add to a seat. A standby is judged as if the holder's node were lost."""
        job, nodes = self._jobs[seat], self.placing[seat]
        inherited = dict.fromkeys(set(job.able) - set(nodes if job.is_part else nodes[:1]), _cores(job, rank))
        if rank and job.is_part:
            inherited = {
                node: cores
                for node, cores in inherited.items()
                if self._has_room(node, seat, cores, _STAND_BY_UP_TO)
            }
        for other, theirs in self.placing.items() if rank else ():
            is_alike = self._jobs[other].is_part == job.is_part and theirs[:1] == nodes[:1]
            if is_alike and len(theirs) > 1 and theirs[1] in inherited:
                inherited[theirs[1]] += self._jobs[other].cores

        for other, theirs in self.placing.items() if rank and job.is_part else ():
            if self._jobs[other].is_part and len(theirs) > 1 and theirs[1] in inherited:
                inherited[theirs[1]] -= _SHED_SHARE * _cores(self._jobs[other], 1)

        def unfitness(node: str) -> tuple[bool, bool, float, str]:
            strain = self._strain(node, job, inherited[node])
            is_last_resort = self._is_slow(node, job) or strain > _SHED_ABOVE
            return not self._has_memory(node, job.memory_bytes), is_last_resort, strain, node

        return min(inherited, key=unfitness, default=None)

    def _strain(self, node: str, job: Job, more_cores: float = 0.0) -> float:
        """Return a node's strain as a job of this kind feels it."""
        cores = self._part_cores if job.is_part else self._all_cores
        return (cores[node] + more_cores) / self._machines[node].cores

    def _strain_without(self, lost: str, node: str, seat: str) -> float:
        """Return a node's strain with one of a lost node's parts, and the others that it stands by for."""
        cores = 0.0
        for each, nodes in self.placing.items():
            if (job := self._jobs[each]).is_part and (nodes[:2] == [lost, node] or each == seat):
                cores += job.cores - _cores(job, 1) * (nodes[1] == node)
        return self._strain(node, self._jobs[seat], cores)

    def _has_memory(self, node: str, more_bytes: float) -> bool:
        return self._memory_bytes[node] + more_bytes <= _FULL_MEMORY * self._machines[node].memory_bytes


def _cores(job: Job, rank: int) -> float:
    return job.cores * ((_WARM_SHARE if job.is_heavy else _HOT_SHARE) if rank else 1.0)
