"""A seeded model of replicas that are replaced while nodes crash, links fail and disks go back in time.

The decisions are the product's own functions. The steps between them follow `Voter`, and any fault may fall
between two steps. Raft is reduced to one step, in which a member is elected by a majority of the voters that
its own log names, and writes to a majority of them. A run fails if such a member lacks a committed entry,
which covers both a lost record and two sides that serve.

Spares take empty places at any moment, and votes are taken as soon as a replica is out of reach. So the
model makes many more changes than a site would.
"""

import itertools
import random
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path

from soundfix.cluster.files.origin import Origin
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.quorum import succession
from soundfix.cluster.quorum.etcd_member import raft_url
from soundfix.cluster.quorum.etcd_wal import RaftEnd
from soundfix.cluster.quorum.membership import Place
from soundfix.cluster.quorum.rejoin import Holding, Start, can_be_spared, decide, majority, proved_outside


class Forked(Exception):
    """A member has led without an entry that was committed, or too many members vote."""


@dataclass(frozen=True)
class Log:
    """A member is a node's name and a serial number. `before` is set if the last entry changes them."""

    end: RaftEnd
    voters: frozenset = frozenset()
    learner: tuple | None = None
    removed: frozenset = frozenset()
    before: "Log | None" = None

    @property
    def members(self):
        return self.voters | {self.learner} - {None}

    def without(self, name):
        gone = {each for each in self.members if each[0] == name}
        learner = None if self.learner in gone else self.learner
        return {"voters": self.voters - gone, "learner": learner, "removed": self.removed | gone}


EMPTY = Log(RaftEnd(0, 0))


@dataclass(frozen=True)
class Disk:
    member: tuple | None = None
    log: Log = EMPTY
    is_learner: bool = False
    copied: bool = False

    @property
    def known(self):
        """A member learns that a change is committed only with the next entry."""
        return self.log.before or self.log


def names_of(members):
    return {name for name, _ in members}


class Model:
    """With `snapshots`, an old disk cannot be told from a sound one. Without, any spare's may be lost."""

    def __init__(self, seed, count, spares, snapshots=False):
        self.random, self.count, self.snapshots, self.counts = (
            random.Random(seed),
            count,
            snapshots,
            Counter(),
        )
        self.names = [f"n{number}" for number in range(count + spares)]
        nodes = [
            NodeSettings(name=name, dir=Path(name), host=name, replica=name in self.names[:count])
            for name in self.names
        ]
        self.settings, self.serials = Settings(nodes=nodes), itertools.count(3)
        self.urls = {node.name: raft_url(node) for node in nodes}
        self.committed = Log(RaftEnd(2, 1), frozenset((name, 0) for name in self.names[:count]))
        self.disks = dict.fromkeys(self.names, Disk())
        self.disks |= {each[0]: Disk(each, self.committed) for each in self.committed.voters}
        self.copies = dict(self.disks)
        self.up, self.running, self.cut = set(self.names), set(self.names[:count]), set()
        self.writers = self.committed.voters
        """The voters of whom a majority took the last entry."""
        self.bad = set()
        """The disks that have gone back, and have not caught up or stood down since."""

    def run(self, num_steps):
        faults = {self.kill: 1, self.up.add: 3, self.change_links: 1, self.cut_power: 0.3}
        faults |= {self.copy_disk: 0.3, self.spoil_disk: 0.5, self.spoil_in_power_cut: 0.5}
        steps = {self.write: 8, self.start_member: 20, self.take_vote: 8}
        # Each run has rates of its own, so that any step can be the slow one.
        steps = {step: rate * self.random.choice([0.3, 1, 3]) for step, rate in (steps | faults).items()}
        for step in self.random.choices(list(steps), list(steps.values()), k=num_steps):
            name = self.random.choice(self.names)
            if name in self.up or step in faults:
                step(name)
        return self.counts

    def heals(self, gone=()):
        """Starts the other nodes and mends the links. Returns whether every place gets a running voter."""
        self.up, self.cut = set(self.names) - {*gone}, set()
        self.running &= self.up
        for name in self.random.choices(sorted(self.up), k=60 * len(self.names)):
            self.write(name)
            self.start_member(name)
        voters = self.committed.voters
        return sum(self.disks[name].member in voters for name in self.running) == self.count

    def kill(self, name):
        self.up.discard(name)
        self.running.discard(name)

    def cut_power(self, name):
        """It takes the nodes on one side of any partition, and most of them start again at once."""
        for each in self.reached(name):
            self.running.discard(each) if self.random.random() < 0.8 else self.kill(each)

    def change_links(self, name):
        side = {name, self.random.choice([name, *self.names])}
        pairs = [frozenset(pair) for pair in itertools.combinations(self.names, 2)]
        across = {pair for pair in pairs if len(pair & side) == 1}
        self.cut = self.random.choice([set(), across, {pair for pair in pairs if self.random.random() < 0.3}])

    def copy_disk(self, name):
        self.copies[name] = self.disks[name]

    def spoil_disk(self, name):
        """The old and empty disks are never a majority of the voters, before or after the last change."""
        bad, log = self.bad | {name}, self.committed
        lists = [names_of(log.voters), names_of(self.writers)]
        if all(len(bad & voters) < majority(len(voters)) for voters in lists) and (
            len(bad) < majority(self.count) or not self.snapshots
        ):
            self.bad.add(name)
            self.running.discard(name)
            old = replace(self.copies[name], copied=not self.snapshots)
            self.disks[name] = old if self.random.random() < 0.7 else Disk()

    def spoil_in_power_cut(self, name):
        self.cut_power(name)
        self.spoil_disk(name)

    def reached(self, name):
        return [each for each in self.names if each in self.up and frozenset((name, each)) not in self.cut]

    def write(self, name, change=lambda log: {}):
        """Returns the log, if this node's member could be elected and commit an entry."""
        own = self.disks[name]
        if name not in self.running or own.member not in own.known.voters:
            return None
        votes = [
            each
            for each in self.reached(name)
            if each in self.running and each != name and (disk := self.disks[each]).member in own.known.voters
            if disk.log.end <= own.log.end and own.member not in disk.known.removed
        ]
        if len(votes) < (needed := majority(len(own.known.voters)) - 1):
            return None
        if own.log is not self.committed:
            raise Forked(f"{name} leads from {own.log.end}, and {self.committed.end} was committed")
        # A change waits until the last is known to be committed.
        changes, log = {} if own.log.before else change(own.log), own.log
        self.writers = own.known.voters
        end = RaftEnd(next(self.serials), log.end.index_ + 1)
        self.committed = replace(
            log, **changes, end=end, before=replace(log, before=None) if changes else None
        )
        for each in (name, *self.random.sample(votes, self.random.choice([needed, len(votes)]))):
            self.disks[each] = Disk(self.disks[each].member, self.committed, self.disks[each].is_learner)
            self.bad.discard(each)
        if len(self.committed.voters) > self.count:
            raise Forked(f"{len(self.committed.voters)} members vote")
        self.counts["writes"] += 1
        return self.committed

    def write_through_any(self, name, change=lambda log: {}):
        return next(filter(None, (self.write(each, change) for each in self.reached(name))), None)

    def take_vote(self, name):
        if name not in self.running or not (log := self.write(name)):
            return
        silent = sorted(names_of(log.members) - set(self.reached(name)))
        is_voting = [self.disks[each].member in log.voters for each in self.running & {*self.reached(name)}]
        if log.learner and len(log.voters) == self.count:
            self.write(name, lambda log: log.without(log.learner[0]))
        elif silent and len(log.members) == self.count == len(silent) + sum(is_voting):
            leaver = log.learner[0] if log.learner else self.random.choice(silent)
            self.counts["votes taken"] += bool(self.write(name, lambda log: log.without(leaver)))

    def start_member(self, name):
        if log := self.write_through_any(name):
            self.rejoin(name, log)
        elif name not in self.running:
            self.compare_disks(name)
        elif any(
            self.disks[name].member in self.disks[each].known.removed
            for each in self.running & {*self.reached(name)}
        ):
            # etcd exits when it hears of its removal, and the node then shows no log for a while.
            self.running.discard(name)
            self.compare_disks(name, has_failed=True)
        elif (lineup := self.line_up(name)).newest and name not in lineup.holdings:
            self.running.discard(name)

    def rejoin(self, name, log):
        disk, others = self.disks[name], names_of(log.voters) - {name}
        places = [
            Place(serial, each, self.urls[each], (each, serial) == log.learner)
            for each, serial in log.members
        ]
        has_room, has_vote = succession.has_room(self.settings, name, places), name in names_of(log.voters)
        own = self.holding(name)
        has_log = own.end is not None and own.needs_votes(majority(len(log.voters)))
        if name in self.running:
            if disk.member == log.learner and has_room:
                self.promote(name)
            elif disk.member not in log.voters:
                self.running.discard(name)
        elif has_vote and not can_be_spared(len(others), self.count, has_log):
            outside = [self.answer(name, each) for each in self.names if each not in names_of(log.voters)]
            if has_log and not any(
                each.running and not each.learner if each else own.copied for each in outside
            ):
                self.running.add(name)
        elif log.learner and log.learner[0] in self.running & {*self.reached(name)}:
            return
        elif leaver := (log.learner[0] if log.learner else name if has_vote else None):
            self.write_through_any(name, lambda log: log.without(leaver))
        elif disk != Disk(is_learner=True):
            self.disks[name] = Disk(is_learner=True)
            self.bad.discard(name)
        # A request that was decided while there was room may land at any later time.
        elif has_room or self.random.random() < 0.05:
            self.write_through_any(name, lambda _: {"learner": (name, next(self.serials))})
            if self.committed.learner and self.committed.learner[0] == name:
                self.disks[name] = Disk(self.committed.learner, is_learner=True)
                self.running.add(name)

    def promote(self, name):
        member, caught_up = self.disks[name].member, self.committed
        self.write_through_any(name, lambda log: {"voters": log.voters | {member}, "learner": None})
        if member in self.committed.voters:
            self.disks[name] = Disk(member, caught_up)
            self.counts["spares promoted"] += not self.settings.node(name).replica

    def holding(self, name):
        disk, url = self.disks[name], self.urls[name]
        usable = disk.log is not EMPTY and not disk.is_learner
        log, known = (disk.log, disk.known) if usable else (EMPTY, EMPTY)

        def urls(members):
            return sorted(self.urls[each] for each in names_of(members))

        return Holding(
            *(Origin(), int(disk != Disk()), disk.member is not None, log.end if usable else None),
            running=name in self.running,
            learner=disk.is_learner,
            members=urls(log.members) if usable and not log.before else None,
            copied=disk.copied,
            url=url,
            voters=tuple(urls(known.voters)),
            num_removed=len(known.removed),
            places=tuple(urls(known.members | log.members)),
            could_vote=True,
        )

    def answer(self, name, other):
        return self.holding(other) if other in self.reached(name) else None

    def line_up(self, name):
        return succession.line_up(
            self.settings, Origin(), {each: self.answer(name, each) for each in self.names}
        )

    def compare_disks(self, name, has_failed=False):
        disk = self.disks[name]
        self.disks[name] = replace(disk, log=EMPTY) if has_failed else disk
        lineup, self.disks[name] = self.line_up(name), disk
        if name not in lineup.holdings or succession.wait_for_outsiders(lineup, ()):
            return
        outside = proved_outside(lineup.holdings, self.urls)
        holdings = lineup.holdings | dict.fromkeys(outside, Holding(Origin(), archived=0, learner=True))
        step = succession.hold_back(lineup, name, decide(name, holdings), ())
        if step is Start.FOUND:
            raise Forked(f"{name} founds a new site")
        if step is Start.RESUME:
            self.running.add(name)
            self.counts["resumed beside silent nodes"] += len(self.reached(name)) < len(self.names)
        elif step is Start.STAND_IN:
            logs = [self.disks[each].log for each in holdings if each in self.running & {*self.reached(name)}]
            if own := [member for log in logs[:1] for member in log.members if member[0] == name]:
                self.disks[name] = Disk(own[0])
                self.running.add(name)
                self.counts["stood in"] += 1
