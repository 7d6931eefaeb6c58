"""A seeded model of replicas that are replaced while nodes crash, links fail and disks go back in time.

The decisions are the product's own functions. The steps between them follow `Voter` and `ReplicaTracker`, and
any fault may fall between two steps. Raft is reduced to one step, in which a member is elected by a majority
of the voters that its own log names, and writes to a majority of them. A run fails if such a member lacks a
committed entry, which covers both a lost record and two sides that serve.
"""

import copy
import itertools
import random
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from soundfix.cluster.files.origin import Origin
from soundfix.cluster.files.replica_set import Cause, ReplicaSet, latest
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.quorum.etcd_wal import RaftEnd
from soundfix.cluster.quorum.rejoin import Holding, Start, can_be_spared, decide, majority, wait_for_former
from soundfix.cluster.quorum.succession import Survey, fewest_to_change, next_change

RULES = ("floor", "former", "widely known", "removal first", "ask for changes", "own voters")


class Forked(Exception):
    """A member has led without an entry that was committed."""


@dataclass(frozen=True)
class Log:
    """A member is a node's name and a serial number."""

    end: RaftEnd
    voters: frozenset = frozenset()
    learner: tuple | None = None
    removed: frozenset = frozenset()
    decided: tuple = (0, "", None)

    def without(self, name):
        gone = {each for each in (*self.voters, self.learner) if each and each[0] == name}
        learner = None if self.learner in gone else self.learner
        return {"voters": self.voters - gone, "learner": learner, "removed": self.removed | gone}


EMPTY = Log(RaftEnd(0, 0))


@dataclass
class Disk:
    replicas: ReplicaSet = field(default_factory=ReplicaSet)
    member: tuple | None = None
    log: Log = EMPTY
    is_learner: bool = False


class Model:
    def __init__(self, seed, count, spares, without=None):
        self.random, self.without, self.counts = random.Random(seed), without, Counter()
        self.names = [f"n{number}" for number in range(count + spares)]
        nodes = [
            NodeSettings(name=name, dir=Path(name), host=name, replica=name in self.names[:count])
            for name in self.names
        ]
        self.settings, self.serials = Settings(nodes=nodes), itertools.count(3)
        self.committed = Log(RaftEnd(2, 1), frozenset((name, 0) for name in self.names[:count]))
        self.disks = {name: Disk() for name in self.names}
        self.disks |= {each[0]: Disk(member=each, log=self.committed) for each in self.committed.voters}
        self.copies = {name: copy.copy(disk) for name, disk in self.disks.items()}
        self.up, self.running, self.cut = set(self.names), set(self.names[:count]), set()
        # For each disk that has gone back: the number of the set that it had, and the end of the log then.
        self.bad = {}

    def run(self, num_steps):
        faults = {self.kill: 1, self.up.add: 3, self.change_links: 1, self.cut_power: 0.3}
        faults |= {self.copy_disk: 1, self.spoil_disk: 0.5, self.spoil_in_power_cut: 0.5}
        steps = {self.write: 8, self.start_member: 20, self.gossip: 3, self.propose: 8, self.settle: 3}
        # Each run has rates of its own, so that any step can be the slow one.
        steps = {step: rate * self.random.choice([0.3, 1, 3]) for step, rate in (steps | faults).items()}
        for step in self.random.choices(list(steps), list(steps.values()), k=num_steps):
            name = self.random.choice(self.names)
            if name in self.up or step in faults:
                step(name)
        return self.counts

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
        self.copies[name] = copy.copy(self.disks[name])

    def spoil_disk(self, name):
        """The old and empty disks are never a majority, of the replicas or of the present voters."""
        for each, (number, end) in list(self.bad.items()):
            disk = self.disks[each]
            is_out = each not in self.known(each) and disk.replicas.number == self.committed.decided[0]
            if disk.replicas.number >= number and (is_out or (disk.log.end >= end and not disk.is_learner)):
                del self.bad[each]
        bad, voters = self.bad.keys() | {name}, {each for each, _ in self.committed.voters}
        if len(bad) < majority(len(self.settings.replicas)) and len(bad & voters) < majority(len(voters)):
            number = max(self.disks[name].replicas.number, self.bad.get(name, (0,))[0])
            self.bad[name] = number, self.committed.end
            self.running.discard(name)
            self.disks[name] = copy.copy(self.copies[name]) if self.random.random() < 0.8 else Disk()

    def spoil_in_power_cut(self, name):
        self.cut_power(name)
        self.spoil_disk(name)

    def reached(self, name):
        return [each for each in self.names if each in self.up and frozenset((name, each)) not in self.cut]

    def known(self, name):
        return self.disks[name].replicas.names(self.settings)

    def write(self, name, change=lambda log: {}):
        """Returns the log, if this node's member could be elected and commit an entry."""
        own, log = self.disks[name].member, self.disks[name].log
        if name not in self.running or own not in log.voters:
            return None
        others = [self.disks[each] for each in self.reached(name) if each in self.running and each != name]
        votes = [
            disk
            for disk in others
            if disk.member in log.voters and disk.log.end <= log.end and own not in disk.log.removed
        ]
        if len(votes) < (needed := majority(len(log.voters)) - 1):
            return None
        if log is not self.committed:
            raise Forked(f"{name} leads from {log.end}, and {self.committed.end} was committed")
        end = RaftEnd(next(self.serials), log.end.index_ + 1)
        self.committed = Log(**vars(log) | change(log) | {"end": end})
        for disk in (self.disks[name], *self.random.sample(votes, self.random.choice([needed, len(votes)]))):
            disk.log = self.committed
        self.counts["writes"] += 1
        return self.committed

    def write_through_any(self, name, change=lambda log: {}):
        replicas = [each for each in self.reached(name) if each in self.known(name)]
        return next(filter(None, (self.write(each, change) for each in replicas)), None)

    def learn(self, name, replicas):
        disk = self.disks[name]
        is_next = name not in self.known(name) and replicas.number == disk.replicas.number + 1
        disk.replicas = latest([disk.replicas, replicas])
        disk.is_learner |= is_next
        if name not in self.known(name):
            self.running.discard(name)
            self.disks[name] = Disk(disk.replicas)

    def gossip(self, name, others=None):
        self.learn(name, latest([self.disks[each].replicas for each in others or self.reached(name)]))

    def propose(self, name):
        if name not in self.running or not (log := self.write_through_any(name)):
            return
        replicas, names = self.disks[name].replicas, self.known(name)
        current = [each for each in self.reached(name) if self.disks[each].replicas.number == replicas.number]
        voting = [each for each in current if each in self.running and self.disks[each].member in log.voters]
        overdue = {each: Cause.ABSENT for each in names if each not in self.reached(name)}
        survey = Survey(voting=voting, placed=[each for each, _ in log.voters], overdue=overdue)
        spares = [self.settings.node(each) for each in current if each not in names]
        change = next_change(self.settings, replicas, survey, spares)
        if change and log.decided[0] == replicas.number:
            self.write_through_any(name, lambda _: {"decided": (replicas.number + 1, *change)})
            self.counts[change[1].value] += 1

    def settle(self, name):
        """Takes one step of the last change, and returns whether there was none left."""
        if name not in self.known(name) or not (log := self.write_through_any(name)):
            return False
        replicas, (number, whom, cause) = self.disks[name].replicas, log.decided
        if number != replicas.number + 1:
            return number <= replicas.number
        rest = {each for each, _ in log.voters if each != whom} & self.running & set(self.reached(name))
        if cause is Cause.ADDED:
            self.learn(name, replicas.changed(whom, cause, 0.0))
        elif log.without(whom)["removed"] == log.removed or self.without == "removal first":
            self.learn(name, replace(replicas, floor=log.end).changed(whom, cause, 0.0))
        elif len(rest) >= fewest_to_change(len(self.known(name))):
            self.write_through_any(name, lambda log: log.without(whom))
        return False

    def start_member(self, name):
        disk = self.disks[name]
        if name not in self.known(name) or (name in self.running and not disk.is_learner):
            return
        if log := self.write_through_any(name):
            if self.settle(name):
                self.rejoin(name, log)
        elif name not in self.running:
            self.compare_disks(name)

    def rejoin(self, name, log):
        disk, voters = self.disks[name], {each for each, _ in log.voters} - {name}
        asked = [each for each in self.reached(name) if each in voters]
        num_knowing = sum(self.disks[each].replicas.number == disk.replicas.number for each in asked)
        own = self.holding(name, disk.replicas)
        has_log = own.end is not None and own.needs_votes(majority(len(log.voters)))
        if name in self.running:
            if disk.member != log.learner:
                self.running.discard(name)
            elif self.write_through_any(
                name, lambda log: {"voters": log.voters | {disk.member}, "learner": None}
            ):
                disk.log, disk.is_learner = self.committed, False
        elif num_knowing < majority(len(voters)) and self.without != "widely known":
            return
        elif len(voters) < len(log.voters) and not can_be_spared(
            len(voters), len(self.known(name)), 0, has_log
        ):
            outside = set(self.known(name)) & set(self.reached(name)) & self.running - voters
            if has_log and all(self.disks[each].is_learner for each in outside):
                self.running.add(name)
        elif log.without(name)["removed"] != log.removed:
            self.write_through_any(name, lambda log: log.without(name))
        elif not disk.is_learner:
            self.disks[name] = Disk(disk.replicas, is_learner=True)
        elif self.write_through_any(name, lambda _: {"learner": (name, next(self.serials))}):
            disk.member = self.committed.learner
            self.running.add(name)

    def holding(self, name, replicas):
        disk = self.disks[name]
        end = None if disk.log is EMPTY or disk.is_learner else disk.log.end
        holding = Holding(
            Origin(), 1, True, end, name in self.running, disk.is_learner, num_voters=len(disk.log.voters)
        )
        holding = replace(holding, num_voters=0) if self.without == "own voters" else holding
        return holding if self.without == "floor" else holding.under(replicas)

    def compare_disks(self, name):
        disk, reached = self.disks[name], self.reached(name)
        replicas = disk.replicas
        if self.without != "ask for changes":
            self.gossip(name, [each for each in reached if each in self.known(name)])
        if self.disks[name].replicas is not replicas:
            return

        def ask(names):
            return {each: self.holding(each, replicas) if each in reached else None for each in names}

        step = decide(name, ask(self.known(name)))
        if step is Start.RESUME:
            self.running.add(name)
            self.counts["resumed after a change"] += replicas.number > 0
        elif step is Start.STAND_IN:
            former = ask(node.name for node in replicas.former(self.settings))
            logs = [self.disks[each].log for each in reached if each in self.running & set(self.known(name))]
            own = [member for log in logs[:1] for member in log.voters if member[0] == name]
            if own and (self.without == "former" or not wait_for_former(former)):
                self.disks[name] = Disk(replicas, own[0])
                self.running.add(name)
                self.counts["stood in"] += 1
