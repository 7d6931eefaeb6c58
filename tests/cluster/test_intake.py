"""Reports that are sent again, and who waits for whom, on nodes in virtual time."""

import contextlib

import pytest

from soundfix.cluster.errors import Overloaded
from soundfix.model.calibration import Calibration
from tests.support.cluster.simulation import Cluster
from tests.support.store.ledgers import START_S, report

YESTERDAY_S = START_S - 86_400


@pytest.fixture
def cluster(monkeypatch, tmp_path):
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.start()
        yield cluster


def submit(cluster, reports):
    node = cluster.nodes[0]
    return cluster.call(node, node.service.submit(reports))


def backlog(array, seqs):
    return [report(array, seq=seq, time=YESTERDAY_S + seq) for seq in seqs]


def test_a_request_that_is_sent_again_whole_passes_once_each_array_has_waited(cluster):
    for array, count in (("ash", 9900), ("oak", 10_000)):
        submit(cluster, backlog(array, range(count)))
    mixed = backlog("ash", range(9900, 10_400)) + backlog("oak", range(10_000, 11_000))
    # The two have no room for 4 s and 10 s, and then the first for 5 s more.
    for _ in range(17):
        with contextlib.suppress(Overloaded):
            submit(cluster, mixed)
            break
        cluster.run(1)
    else:
        pytest.fail("the resends keep each other's arrays over the limit")
    assert cluster.nodes[0].gauge("stored_reports") == 21_400


def test_repeats_use_up_no_allowance(cluster):
    for _ in range(4):
        assert submit(cluster, backlog("oak", range(6000))) == {}


def test_an_arrays_backlog_does_not_use_up_the_allowance_of_its_live_reports(cluster):
    submit(cluster, backlog("oak", range(10_000)))
    with pytest.raises(Overloaded, match="oak"):
        submit(cluster, backlog("oak", range(20_000, 21_000)))
    assert submit(cluster, [report("oak", seq=30_000, time=cluster.wall_s)]) == {}


def test_nor_does_one_that_comes_in_small_requests(cluster):
    with pytest.raises(Overloaded, match="oak"):
        for start in range(0, 20_000, 100):
            submit(cluster, backlog("oak", range(start, start + 100)))
    assert submit(cluster, [report("oak", seq=30_000, time=cluster.wall_s)]) == {}


@pytest.mark.parametrize("size", [100, 10_000])
def test_a_flood_of_recent_reports_waits_after_its_burst(cluster, size):
    node, began_s = cluster.nodes[0], cluster.now_s
    with pytest.raises(Overloaded, match="oak"):
        for start in range(0, 40_000, size):
            submit(cluster, [report("oak", seq=start + n, time=cluster.wall_s) for n in range(size)])
    assert 10_000 <= node.gauge("stored_reports") <= 10_000 + 100 * (cluster.now_s - began_s)


def test_no_request_takes_an_array_past_its_burst(cluster):
    node, began_s = cluster.nodes[0], cluster.now_s
    with contextlib.suppress(Overloaded):
        for start in (0, 10_000):
            submit(cluster, [report("oak", seq=start + n, time=cluster.wall_s) for n in range(10_000)])
    assert node.gauge("stored_reports") <= 10_000 + 100 * (cluster.now_s - began_s)


def test_a_request_that_passes_the_burst_stores_what_fits_and_each_resend_gets_further(cluster):
    node, began_s, stored = cluster.nodes[0], cluster.now_s, []
    submit(cluster, backlog("oak", range(7000)))
    both = backlog("oak", range(5000, 12_500)) + backlog("ash", range(10))
    for _ in range(4):
        with contextlib.suppress(Overloaded):
            submit(cluster, both)
            break
        stored.append(node.gauge("stored_reports") - 10)
        assert stored[-1] <= 10_000 + 100 * (cluster.now_s - began_s)
        cluster.run(10.1)
    assert stored[0] >= 10_000 and (len(stored), node.gauge("stored_reports")) == (3, 12_510)


def test_live_reports_of_a_clock_that_was_set_back_overtake_a_backlog(cluster):
    node = cluster.nodes[0]
    submit(cluster, [report("stepped", seq=seq, time=START_S - 100 + seq) for seq in range(400)])
    waiting = [node.loop.create_task(node.service.submit(backlog(name, range(10_000)))) for name in "abc"]
    assert submit(cluster, [report("stepped", seq=400, time=cluster.wall_s)]) == {}
    assert not any(task.done() for task in waiting)
    cluster.until(waiting[-1].done)
    assert node.gauge("stored_reports") == 30_401
