"""Plays a world to simulated nodes under faults, and checks the promises."""

import contextlib
import json
from collections import Counter

import msgspec
import numpy as np
import pytest

from soundfix.cluster.errors import Overloaded, Unavailable
from soundfix.cluster.roles.worker import WorkerEnded
from soundfix.feed.history import Revision
from soundfix.feed.packed.packing import decode_location
from soundfix.model.report import Report
from soundfix.simulator.truth import make_world, true_calibration
from tests.support.cluster.simulation import Cluster
from tests.support.site.feed_rules import check_order

DURATION_S = 45
FAULTS = ("pause", "cut", "kill", "wipe", "core", "skew")


@pytest.fixture(scope="module")
def world():
    return make_world("grove", 5, duration_s=DURATION_S)


def as_reports(world):
    arrays, kinds = world.roster.arrays.names, world.roster.kinds.names
    return [
        Report(
            array=arrays[row["array"]],
            boot=int(row["boot"]),
            seq=int(row["seq"]),
            time=float(row["array_time_s"]),
            doa=tuple(row["doa"].tolist()),
            reliability=float(row["reliability"]),
            kind=kinds[row["kind"]],
        )
        for row in world.reports
    ]


def enrol(cluster, world):
    """Give the arrays the numbers that the true calibration knows them by. Return the heartbeats."""
    beats = [
        Report(array=name, boot=0, seq=0, time=0.0, kind="heartbeat") for name in world.roster.arrays.names
    ]
    while True:
        with contextlib.suppress(Unavailable):
            cluster.call(cluster.nodes[0], cluster.nodes[0].service.submit(beats))
            return beats


class Radio:
    """Sends each report when it is due, to any node, until it is acknowledged; and a few again after that."""

    def __init__(self, cluster, world, nodes=None):
        self._cluster, self._nodes = cluster, nodes or cluster.nodes
        self._due = list(zip(world.reports["received_s"].tolist(), as_reports(world), strict=True))[::-1]
        self._sent = []
        self.acknowledged = set()

    @property
    def done(self):
        return not self._due and not self._sent

    def step(self):
        cluster, batch, waiting = self._cluster, [], []
        while self._due and self._due[-1][0] <= cluster.wall_s:
            batch.append(self._due.pop()[1])
        for task, reports, sent_s in self._sent:
            if task.done() and not task.cancelled() and not task.exception():
                self.acknowledged.update(map(identity, reports))
                batch += reports if cluster.random.random() < 0.05 else []
            elif cluster.now_s > sent_s + 0.3:
                batch += reports
            else:
                waiting.append((task, reports, sent_s))
        if batch:
            node = cluster.random.choice([node for node in self._nodes if node.service])
            task = node.loop.create_task(node.service.submit(batch))
            task.add_done_callback(expect_refusal)
            waiting.append((task, batch, cluster.now_s))
        self._sent = waiting


def expect_refusal(task):
    assert task.cancelled() or isinstance(task.exception(), Unavailable | Overloaded | None)


def identity(report):
    return report.array, report.boot, report.seq, report.time


class Witness:
    """Every line that any node ever showed a listener, and when it was first shown."""

    def __init__(self, cluster):
        self._cluster, self._heard = cluster, set()
        self.shown, self.times_s = {}, []

    def attend(self):
        for node in self._cluster.nodes:
            if node.service and node.service not in self._heard:
                self._heard.add(node.service)
                node.service.subscribe(self)

    def lines(self, lines):
        for line in lines:
            assert len(line.earlier) == line.location.revision - 1
            if line.cursor not in self.shown:
                self.times_s.append(self._cluster.now_s)
            assert self.shown.setdefault(line.cursor, line.json) == line.json, "a published line changed"

    def regions(self, regions):
        pass

    def cut_off(self):
        pass


def begin_fault(cluster, node, fault):
    """Return what ends it."""
    if fault == "pause":
        node.paused = True
        return lambda: setattr(node, "paused", False)
    if fault == "cut":
        node.log.cut_at_s = 1000 + cluster.now_s
        return lambda: setattr(node.log, "cut_at_s", None)
    if fault == "skew":
        node.skew_s = cluster.random.choice([-3600.0, 3600.0])
        return lambda: setattr(node, "skew_s", 0.0)
    if fault == "core":
        for core in node.cores.values():
            core.ending = WorkerEnded("killed", crashed=False)
        return lambda: None
    node.kill()
    if fault == "wipe":
        node.archive.unlink()
    return node.start


def play(cluster, world, faults):
    """Play the world with a fault every few seconds, mostly on the leader. Return the radio and witness."""
    cluster.start()
    radio, witness = Radio(cluster, world), Witness(cluster)
    radio.acknowledged.update(map(identity, enrol(cluster, world)))

    def run(duration_s):
        until_s = cluster.now_s + duration_s
        while cluster.now_s < until_s:
            witness.attend()
            radio.step()
            cluster.step()

    run(6)
    while not radio.done:
        node = cluster.leader() if cluster.random.random() < 0.7 else None
        end_fault = begin_fault(cluster, node or cluster.random.choice(cluster.nodes), next(faults))
        run(cluster.random.uniform(0.2, 3))
        end_fault()
        run(cluster.random.uniform(2, 4))
    cluster.trouble = 0.0
    run(8)
    return radio, witness


async def read_everything(service):
    reports = b"".join([chunk async for chunk in service.reports(None, None)])
    lines, cursor = [], await service.resolve_cursor("0")
    while more := list(await service.lines_after(cursor)):
        lines, cursor = lines + more, more[-1].cursor
    return [json.loads(line) for line in reports.splitlines()], lines


def shown(lines):
    """Return all that the lines say. One from memory keeps its `reports` in its JSON alone."""

    def outline(location):
        return msgspec.structs.replace(location, reports=None)

    return [
        (line.cursor, line.json, [outline(each) for each in (*line.earlier, line.location)]) for line in lines
    ]


def check_promises(cluster, world, radio, witness):
    (reports, lines), *others = (cluster.call(node, read_everything(node.service)) for node in cluster.nodes)
    assert all(theirs == reports and shown(more)[: len(lines)] == shown(lines) for theirs, more in others)
    stored = Counter((report["array"], report["boot"], report["seq"], report["time"]) for report in reports)
    assert stored == Counter(radio.acknowledged), "an acknowledged report was lost, or counted twice"
    received_s = [report["received"] for report in reports]
    assert received_s == sorted(received_s) and received_s[-1] <= cluster.wall_s
    assert lines[-1].location.published <= cluster.wall_s
    assert all(witness.shown[line.cursor] == line.json for line in lines)
    whole = [decode_location(line.json) for line in lines]
    newest = check_order(Revision(location, location.reports or []) for location in whole)
    service = cluster.nodes[0].service
    for number in range(1, lines[-1].location.epoch + 1):
        epoch = cluster.call(cluster.nodes[0], service.calibration(number))
        assert 0 < epoch.published_s - epoch.calibration.regions["air_time_s"][0] < 10, "an epoch is garbled"
    true_event = {
        identity(report)[:3]: event
        for report, event in zip(as_reports(world), world.origins["event"].tolist(), strict=True)
    }
    found = Counter(
        Counter(true_event[report] for report in revision.report_ids).most_common(1)[0][0]
        for revision in newest.values()
        if revision.location.status == "located"
    )
    heard = np.flatnonzero(world.num_direct() >= 5)
    assert np.mean([event in found for event in heard]) >= 0.95
    assert sum(count > 1 for count in found.values()) <= 0.03 * len(found)


def new_cluster(monkeypatch, folder, world, seed, num_nodes=3):
    return Cluster(monkeypatch, folder, true_calibration(world), world.header.start - 3, seed, num_nodes)


def delay_log(cluster, node, delay_s):
    """Have a node see each entry so much later than the others do."""
    seen = []

    def poll_late():
        seen.append((cluster.now_s, len(cluster.records)))
        while len(seen) > 1 and seen[1][0] <= cluster.now_s - delay_s:
            del seen[0]
        node.log._visible = seen[0][1]
        node.log._grown.set()

    node.log.poll = poll_late
