"""More reports than the machines can take, on nodes in virtual time."""

import asyncio
import itertools
from collections import Counter

import pytest

from soundfix.cluster.errors import RETRY_AFTER_S, Overloaded, Unavailable
from soundfix.cluster.serving.throttle import OVERLOADED
from soundfix.model.calibration import Calibration
from soundfix.store.ledger.senders import Sender
from soundfix.store.schema.records import PackedReports, decode_entry
from tests.support.cluster.simulation import STEP_S, Cluster
from tests.support.store.ledgers import START_S, report

NUM_ARRAYS = 40_000
REQUEST_REPORTS = 100


@pytest.fixture
def cluster(monkeypatch, tmp_path):
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.start()
        yield cluster


def slow_down(cluster, node, reports_hz):
    """Let the node apply only so many reports a second."""
    log, free_s = node.log, 0.0

    def poll():
        nonlocal free_s
        while log._visible < len(cluster.records) and free_s <= cluster.now_s:
            records = decode_entry(cluster.records[log._visible])
            num_reports = sum(record.num_rows for record in records if isinstance(record, PackedReports))
            free_s = max(free_s, cluster.now_s - STEP_S) + num_reports / reports_hz
            log._visible += 1
            log._grown.set()

    log.poll = poll


async def post(node, reports, gateway="gateway"):
    with node.service.expecting(len(reports)) as admit:
        admit(reports)
        return await node.service.submit(reports, Sender(gateway))


def play(cluster, nodes, reports_hz, num_arrays=NUM_ARRAYS):
    """Send a heartbeat of each array until it is acknowledged. Return the refusals and the faults seen."""
    refusals, faults, sending = Counter(), set(), []

    async def send(node, first):
        beats = [report(f"a{first + number}", kind="heartbeat") for number in range(REQUEST_REPORTS)]
        while True:
            try:
                assert await post(node, beats, f"gateway{first // 10_000}") == {}
                return
            except (Overloaded, Unavailable) as error:
                refusals[type(error)] += 1
                faults.update(fault for each in node.service.health() for fault in each.faults)
                await asyncio.sleep(RETRY_AFTER_S)

    for number, first in enumerate(range(0, num_arrays, REQUEST_REPORTS)):
        node = nodes[number % len(nodes)]
        sending.append(node.loop.create_task(send(node, first)))
        cluster.run(REQUEST_REPORTS / reports_hz)
    cluster.until(lambda: all(task.done() for task in sending), 120)
    for task in sending:
        task.result()
    return refusals, faults


def terms(cluster):
    return sum(node.gauge("terms_total", seat="leader") or 0 for node in cluster.nodes)


def test_40_000_arrays_that_overwhelm_three_nodes_are_refused_in_part_and_the_site_recovers(cluster):
    for node in cluster.nodes:
        slow_down(cluster, node, 2000)
    refusals, faults = play(cluster, cluster.nodes, 5000)
    assert set(refusals) == {Overloaded} and faults == {OVERLOADED}
    assert any(node.gauge("overloaded") for node in cluster.nodes)
    cluster.until(lambda: not any(node.gauge("overloaded") for node in cluster.nodes))
    cluster.until(lambda: all(each.ready for each in cluster.nodes[0].service.health()))
    assert [node.gauge("stored_reports") for node in cluster.nodes] == [NUM_ARRAYS] * 3
    assert terms(cluster) == 1


def test_as_many_arrays_are_refused_nothing_while_the_nodes_keep_up(cluster):
    for node in cluster.nodes:
        slow_down(cluster, node, 6000)
    assert play(cluster, cluster.nodes, 5000) == ({}, set())


def test_one_slow_node_holds_up_no_other(cluster):
    slow, *others = sorted(cluster.nodes, key=lambda node: node.gauge("leading"))
    slow_down(cluster, slow, 500)
    assert play(cluster, others, 5000, 20_000) == ({}, set())
    with pytest.raises(Unavailable, match="fallen behind the log"):
        cluster.call(slow, post(slow, [report("oak")]))


def test_a_fast_node_takes_no_backlog_while_most_nodes_are_behind(cluster):
    fast = cluster.leader()
    for node in set(cluster.nodes) - {fast}:
        slow_down(cluster, node, 1000)
    backlog = [report(f"a{number}", time=START_S - 86_400) for number in range(10_000)]
    cluster.call(fast, post(fast, backlog[:5000]))
    cluster.until(fast.service._presence.is_ahead)
    with pytest.raises(Overloaded, match="most of its nodes have fallen behind"):
        cluster.call(fast, post(fast, backlog[5000:]))
    assert cluster.call(fast, post(fast, [report("live", time=cluster.wall_s)])) == {}
    cluster.until(lambda: all(node.gauge("stored_reports") == 5001 for node in cluster.nodes))
    cluster.run(1)
    assert cluster.call(fast, post(fast, backlog[5000:])) == {}


def test_reports_wait_while_most_cores_are_far_behind_but_not_for_one(cluster):
    node, *others = cluster.nodes
    others[0].service._presence.core_lag = lambda: 200_000
    cluster.run(1)
    assert cluster.call(node, post(node, [report("oak", seq=1)])) == {}
    others[1].service._presence.core_lag = lambda: 200_000
    cluster.run(1)
    with pytest.raises(Overloaded, match="locating has fallen behind"):
        cluster.call(node, post(node, [report("oak", seq=2)]))
    assert node.service.faults() == [OVERLOADED]


def test_a_stall_of_the_log_is_not_taken_for_overload(cluster):
    land, until_s = cluster.land, cluster.now_s + 2
    cluster.land = lambda record, delay_s: land(record, max(delay_s, until_s - cluster.now_s))
    assert play(cluster, cluster.nodes, 2500, 10_000) == ({}, set())


def test_a_backlog_in_requests_of_any_size_keeps_no_live_report_out(cluster):
    node = cluster.nodes[0]
    old = [report(f"a{number}", time=START_S - 86_400) for number in range(24_000)]
    waiting = [node.loop.create_task(post(node, old[at : at + 1000])) for at in range(0, len(old), 1000)]
    assert cluster.call(node, post(node, [report("live", time=cluster.wall_s)])) == {}
    assert not waiting[-1].done()


def slow_log(cluster, delay_s):
    cluster.land = lambda record, _: Cluster.land(cluster, record, delay_s)


def gateway(cluster, node, num_reports, duration_s=10, reports_hz=250):
    """Send live requests without waiting for their answers. Return the errors."""
    sending = []
    for seq in range(duration_s * reports_hz // num_reports):
        live = [report(f"live{number}", seq=seq, time=cluster.wall_s) for number in range(num_reports)]
        sending.append(node.loop.create_task(post(node, live)))
        cluster.run(num_reports / reports_hz)
    cluster.until(lambda: all(task.done() for task in sending))
    return [task.exception() for task in sending if task.exception()]


async def drain(node, name, num_reports, answers, time_s=START_S - 86_400):
    for seq in itertools.count():
        try:
            await post(node, [report(f"{name}{each}", seq=seq, time=time_s) for each in range(num_reports)])
            answers["stored"] += 1
        except Overloaded:
            answers["refused"] += 1
            await asyncio.sleep(RETRY_AFTER_S)


@pytest.mark.parametrize("num_reports", [1000, 2000])
def test_while_the_log_is_slow_a_backlog_is_held_back_and_live_batches_are_not(cluster, num_reports):
    node, answers = cluster.nodes[0], Counter()
    slow_log(cluster, 0.25)
    cluster.until(node.service._presence.is_behind)
    for name in "ab":
        node.loop.create_task(drain(node, name, num_reports, answers))
    assert gateway(cluster, node, 125, reports_hz=500) == []
    assert answers["stored"] and answers["refused"] and node.service.faults() == []


def test_a_backlog_that_is_being_parsed_takes_no_room_from_live_batches(cluster):
    node = cluster.nodes[0]
    slow_log(cluster, 0.25)
    cluster.until(node.service._presence.is_behind)
    with node.service.expecting(1000):
        assert gateway(cluster, node, 125, 5, reports_hz=500) == []


def test_refusing_large_requests_of_recent_reports_shows_as_overload(cluster):
    node, answers = cluster.nodes[0], Counter()
    slow_log(cluster, 0.25)
    for name in "ab":
        node.loop.create_task(drain(node, name, 2000, answers, cluster.wall_s))
    cluster.until(lambda: answers["refused"])
    assert node.service.faults() == [OVERLOADED]


@pytest.mark.parametrize("num_reports", [10, 125])
def test_fernmoors_peak_is_not_refused_however_long_a_slow_log_keeps_it_in_hand(cluster, num_reports):
    for delay_s in (0.3, 0.6, 0.9, 1.2):
        slow_log(cluster, delay_s)
        cluster.run(8)
    stall_s = cluster.now_s + 5
    cluster.land = lambda record, _: Cluster.land(
        cluster, record, 1.2 + (stall_s < cluster.now_s < stall_s + 2)
    )
    assert gateway(cluster, cluster.nodes[0], num_reports) == []


@pytest.fixture
def workers(monkeypatch, tmp_path):
    """Seven nodes, of which three are replicas."""
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S, num_nodes=7) as cluster:
        cluster.start()
        for node in cluster.nodes:
            node.service._presence.peers._num_replicas = 3
        yield cluster, [node for node in cluster.nodes if node is not cluster.leader()][:4]


def test_workers_that_have_stopped_are_not_taken_to_be_behind(workers):
    cluster, stopped = workers
    node, answers = cluster.leader(), Counter()
    for each in stopped:
        each.stop()
    cluster.run(2)
    node.loop.create_task(drain(node, "a", 2000, answers))
    cluster.until(lambda: answers.total() == 5)
    assert answers == {"stored": 5}


def test_a_backlog_waits_for_workers_that_are_behind(workers):
    cluster, slow = workers
    node, answers = cluster.leader(), Counter()
    for each in slow:
        slow_down(cluster, each, 5000)
    node.loop.create_task(drain(node, "a", 2000, answers))
    cluster.until(lambda: answers["refused"], 8)
    assert node.service._presence.is_ahead()


def jump(cluster):
    for node in cluster.nodes:
        slow_down(cluster, node, 1000)
    refusals, _ = play(cluster, cluster.nodes, 10_000, 20_000)
    return refusals


def test_the_leader_outlasts_a_jump_to_ten_times_the_capacity(cluster):
    jump(cluster)
    cluster.until(lambda: all(node.gauge("stored_reports") == 20_000 for node in cluster.nodes))
    assert terms(cluster) == 1


def test_every_node_goes_on_serving_through_such_a_jump(cluster):
    assert set(jump(cluster)) == {Overloaded}


def test_a_busy_node_refuses_nothing_while_its_writes_are_slow_and_the_log_keeps_up(cluster):
    node = cluster.nodes[0]
    node.service.intake.congestion._usual.add(30 * 8000)
    slow_log(cluster, 0.35)
    cluster.until(node.service._presence.is_behind)
    assert play(cluster, [node], 5000) == ({}, set())


def test_a_busy_node_refuses_nothing_through_a_stall_of_the_log(cluster):
    """Its queue then holds more reports than a quiet node's may."""
    node = cluster.nodes[0]
    node.service.intake.congestion._usual.add(30 * 10_000)
    land, until_s = cluster.land, cluster.now_s + 2.5
    cluster.land = lambda record, delay_s: land(record, max(delay_s, until_s - cluster.now_s))
    assert play(cluster, [node], 10_000) == ({}, set())
