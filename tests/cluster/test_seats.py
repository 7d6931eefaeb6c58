"""Who holds the seats of a site in several parts, and how soon, in virtual time."""

import asyncio

import numpy as np
import pytest

from soundfix.cluster.roles.core import Core
from soundfix.cluster.roles.cores import CoreRole
from soundfix.cluster.roles.messages import Calibrated, Decided
from soundfix.cluster.serving import presence
from soundfix.store.schema.records import CALIBRATOR, LEADER, Beat, decode_entry
from tests.support.cluster.seats import HOLDERS, NODES, WITHOUT_N2, cluster, holders, terms, world  # noqa: F401
from tests.support.cluster.simulated_faults import Radio, begin_fault
from tests.support.cluster.simulation import CalibratorWorker, CoreWorker

# ruff: noqa: F811


@pytest.fixture
def no_more_epochs(cluster, monkeypatch):
    nothing = Calibrated(None, False, 3.0)
    monkeypatch.setattr(CalibratorWorker, "receive", lambda *_: asyncio.sleep(0, nothing))


def test_a_node_runs_a_core_only_for_the_parts_that_it_is_listed_for_and_one_spare(cluster):
    assert [len(node.cores) for node in cluster.nodes] == [2, 3, 2, 1, 0]
    assert [node.gauge("seat", seat="part/1") for node in cluster.nodes] == [None, 1, 0, None, None]
    assert all(len(node.service._core._free) == 1 and node.service.ready for node in cluster.nodes)


@pytest.mark.parametrize("fault", ["pause", "cut", "kill", "core"])
def test_standbys_take_a_lost_node_s_parts_within_half_a_second_and_hand_them_back(cluster, fault):
    before, lost = terms(cluster), cluster.nodes[1]
    end_fault = begin_fault(cluster, lost, fault)
    cluster.until(lambda: holders(cluster, but=[lost]) == WITHOUT_N2, limit_s=0.5)
    cluster.run(2)
    end_fault()
    cluster.run(3)
    assert holders(cluster) == WITHOUT_N2
    cluster.run(30)
    assert holders(cluster) == HOLDERS
    assert terms(cluster) == {seat: term + 2 * (HOLDERS[seat] == "n2") for seat, term in before.items()}


def test_a_spare_takes_a_part_that_has_lost_its_holder_and_its_standby(cluster):
    for node in (lost := cluster.nodes[1:3]):
        node.paused = True
    cluster.until(lambda: holders(cluster, but=lost).keys() == HOLDERS.keys(), limit_s=0.7)


def test_the_last_node_takes_every_part_and_claims_none_before_it_has_a_process_for_it(cluster, monkeypatch):
    async def load_slowly(worker, timeout_s):
        await asyncio.sleep(0 if timeout_s else 2.0)
        return await receive(worker, timeout_s)

    receive, last = CoreWorker.receive, cluster.nodes[4]
    monkeypatch.setattr(CoreWorker, "receive", load_slowly)
    for node in cluster.nodes[:4]:
        node.paused = True
    cluster.until(lambda: holders(cluster, but=cluster.nodes[:4]).keys() == HOLDERS.keys(), limit_s=10)
    assert (last.gauge("terms_total", seat=LEADER), last.gauge("terms_total", seat="part")) == (1, 3)


def test_a_node_that_is_stopping_first_hands_its_parts_over(cluster):
    leaving, num_unheld = cluster.nodes[1], 0
    task = leaving.loop.create_task(leaving.service.hand_over())
    for _ in range(100):
        cluster.step()
        num_unheld += len(holders(cluster)) < len(HOLDERS)
    assert task.done() and holders(cluster) == WITHOUT_N2 and num_unheld <= 4


def test_a_part_is_not_handed_to_a_node_whose_core_is_not_ready(cluster, monkeypatch):
    ready, leaving = CoreRole.ready, cluster.nodes[1]
    monkeypatch.setattr(CoreRole, "ready", lambda role, seat: seat != "part/2" and ready(role, seat))
    cluster.run(2)
    leaving.loop.create_task(leaving.service.hand_over())
    cluster.run(3)
    assert holders(cluster) == HOLDERS | {"part/1": "n3"}


def test_a_holder_that_is_starved_of_cpu_time_gives_way_and_refuses_no_reports(cluster, world):
    slow, radio = cluster.nodes[1], Radio(cluster, world)
    slow.cores["part/1"]._host._hear = lambda: None
    cluster.until(lambda: radio.step() or holders(cluster) == HOLDERS | {"part/1": "n3"}, limit_s=2.5)
    assert slow.gauge("core_lag_reports") > 0 and slow.service._presence.core_lag() == 0
    assert not slow.service._core.ready(LEADER) and not slow.cores["part/2"]._host._site.is_cold
    cluster.until(lambda: slow.service._core.ready(LEADER), limit_s=40)


def test_a_starved_holder_on_a_slow_machine_gives_way_before_its_sounds_are_late(cluster, world):
    slow, radio = cluster.nodes[1], Radio(cluster, world)
    slow.service.lag.pause_s, slow.service.lag.note_pause = 0.03, lambda _: None
    slow.cores["part/1"]._host._hear = lambda: None
    cluster.until(lambda: radio.step() or holders(cluster) == HOLDERS | {"part/1": "n3"}, limit_s=1.6)


@pytest.mark.parametrize("is_slower", [False, True])
def test_a_holder_with_half_a_processor_gives_way_only_to_a_plainly_quicker_machine(
    cluster, world, is_slower
):
    cluster.cpu_share, slow, radio, until_s = 0.55, cluster.nodes[1], Radio(cluster, world), cluster.now_s + 3
    slow.service.lag.pause_s, slow.service.lag.note_pause = 0.03 * is_slower, lambda _: None
    slow.cores["part/1"]._host._hear = lambda: None
    cluster.until(lambda: radio.step() or cluster.now_s > until_s)
    assert holders(cluster)["part/1"] == ("n3" if is_slower else "n2")


def test_a_holder_that_falls_behind_on_a_whole_processor_keeps_its_part(cluster, world):
    cluster.cpu_share, radio, until_s = 1.0, Radio(cluster, world), cluster.now_s + 10
    cluster.nodes[1].cores["part/1"]._host._hear = lambda: None
    before = terms(cluster)
    cluster.until(lambda: radio.step() or cluster.now_s > until_s)
    assert terms(cluster) == before and cluster.nodes[1].gauge("core_lag_seconds", seat="part/1") > 9


def test_a_part_whose_cores_are_all_busy_for_some_seconds_stays_where_it_is(cluster):
    before = terms(cluster)
    for node in cluster.nodes[1:3]:
        node.cores["part/1"]._host.step = lambda messages: []
    cluster.run(7)
    assert terms(cluster) == before
    cluster.until(lambda: terms(cluster)["part/1"] > before["part/1"], limit_s=2)


def test_a_calibrator_keeps_its_term_through_a_brief_cut(cluster, no_more_epochs):
    node = cluster.holder("calibrating")
    term, end_fault = node.service._state.seats[CALIBRATOR].term, begin_fault(cluster, node, "cut")
    cluster.run(1.5)
    end_fault()
    cluster.run(5)
    assert node.service._presence.holds[CALIBRATOR] == term


@pytest.mark.parametrize("slowness", ["disk", "link"])
def test_no_seat_moves_when_every_write_suddenly_becomes_slow(cluster, world, slowness):
    """A write waits for the sync under way and then for its own, of 0.3 s each; or for a satellite."""
    radio, before, until_s = Radio(cluster, world, cluster.nodes[-1:]), terms(cluster), cluster.now_s + 20
    cluster.write_s = {
        "disk": lambda: 0.6 - cluster.now_s % 0.3,
        "link": lambda: cluster.random.uniform(0.6, 1.2),
    }[slowness]
    cluster.until(lambda: radio.step() or cluster.now_s > until_s)
    assert terms(cluster) == before


def test_among_many_nodes_a_part_s_records_replace_its_quick_beats(cluster, monkeypatch):
    def count_beats():
        first = len(cluster.records)
        cluster.run(5)
        records = [record for entry in cluster.records[first:] for record in decode_entry(entry)]
        return sum(isinstance(record, Beat) and record.node == "n3" for record in records)

    before, holder = terms(cluster), cluster.nodes[2]
    monkeypatch.setattr(presence, "_MANY_NODES", 0)
    assert count_beats() >= 45
    host = holder.cores["part/3"]._host
    step, host._heard_s = host.step, np.inf
    nothing = Decided(host._term, [bytes(1)], 0.0)  # This is an empty piece of a batch.
    host.step = lambda messages: [*step(messages), nothing]
    assert count_beats() <= 11 and terms(cluster) == before
    holder.paused = True
    cluster.until(lambda: holders(cluster, but=[holder]).get("part/3"), limit_s=0.5)


def test_the_regions_of_a_part_that_nobody_can_hold_are_degraded_until_somebody_does(cluster, monkeypatch):
    def unserved():
        return {
            each.region for each in service.regions if (each.state, each.reason) == ("degraded", "unserved")
        }

    service, able = cluster.nodes[4].service, CoreRole.able
    cluster.run(20)
    part = max(NODES, key=lambda part: len(service._state.part_regions.get(part, ())))
    own = {each.region for each in service._state.part_regions[part]}
    assert own and len(own) < len(service.regions) and not unserved()
    monkeypatch.setattr(CoreRole, "able", lambda role, seat: seat != list(HOLDERS)[part] and able(role, seat))
    cluster.until(lambda: unserved() == own, limit_s=15)
    monkeypatch.setattr(CoreRole, "able", able)
    cluster.until(lambda: not unserved(), limit_s=3)


def test_a_site_of_several_parts_rests(cluster, no_more_epochs):
    cluster.run(40)
    num_entries, before = len(cluster.records), terms(cluster)
    cluster.run(30)
    records = [record for entry in cluster.records[num_entries:] for record in decode_entry(entry)]
    assert sum(isinstance(record, Beat) for record in records) <= 4 * len(cluster.nodes)
    assert terms(cluster) == before and all(node.gauge("resting") for node in cluster.nodes)


def test_a_standby_that_is_leaving_takes_over_before_a_newcomer_that_has_no_core(cluster, monkeypatch):
    may_begin, lost, newcomer = CoreRole._may_begin, cluster.nodes[2], cluster.nodes[4]
    monkeypatch.setattr(CoreRole, "ready", lambda *_: False)
    monkeypatch.setattr(CoreRole, "_may_begin", lambda role, seat: role._is_awaited(seat))
    for node in cluster.nodes:
        node.service._state.placing = node.service._state.placing | {"part/3": ["n3", "n5", "n1"]}
    cluster.run(1)
    monkeypatch.setattr(CoreRole, "_may_begin", may_begin)
    assert not newcomer.cores
    lost.paused = True
    cluster.until(lambda: "part/3" in holders(cluster, but=[lost]), limit_s=1)
    assert holders(cluster, but=[lost])["part/3"] == "n1"


@pytest.mark.parametrize(("strained_s", "goes_cold"), [(3.0, False), (7.0, True)])
def test_standbys_go_cold_only_once_a_holder_of_their_node_has_been_strained_for_seconds(
    cluster, monkeypatch, strained_s, goes_cold
):
    cores = cluster.nodes[0].service._core.cores
    holder, standby, lag_s = cores[LEADER], cores["part/3"], Core.lag_s.fget
    monkeypatch.setattr(Core, "lag_s", property(lambda core: 1.5 if core is holder else lag_s(core)))
    cluster.run(strained_s)
    assert (standby.is_ready, standby.pulse.is_cold) == (False, goes_cold)
    monkeypatch.setattr(Core, "lag_s", property(lag_s))
    cluster.run(12)
    assert (standby.is_ready, standby.pulse.is_cold) == (not goes_cold, goes_cold)


def test_a_part_does_not_go_back_to_a_machine_that_is_plainly_slower(cluster):
    slow = cluster.nodes[1]
    end_fault = begin_fault(cluster, slow, "pause")
    cluster.run(2)
    end_fault()
    slow.service.lag.pause_s, slow.service.lag.note_pause = 0.03, lambda _: None
    cluster.run(40)
    assert holders(cluster) == WITHOUT_N2
    slow.service.lag.pause_s = 0.0
    cluster.until(lambda: holders(cluster) == HOLDERS, limit_s=5)


@pytest.mark.parametrize("is_full", [False, True])
def test_a_full_node_that_has_just_inherited_a_part_waits_before_it_is_handed_another(cluster, is_full):
    heir, lost = cluster.nodes[3], cluster.nodes[1]
    cluster.run(6)
    for node in cluster.nodes:
        node.service._seats.used_share = lambda: 0.9 * is_full
    lost.paused = True
    cluster.until(lambda: holders(cluster, but=[lost]) == WITHOUT_N2, limit_s=1)
    for node in cluster.nodes:
        node.service._state.placing = node.service._state.placing | {"part/3": [heir.name, "n3"]}
    cluster.run(15)
    assert holders(cluster, but=[lost])["part/3"] == ("n3" if is_full else heir.name)
    cluster.until(lambda: holders(cluster, but=[lost])["part/3"] == heir.name, limit_s=20)
