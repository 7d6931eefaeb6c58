"""Each report has one home, however the arrays move between cells and whatever fails meanwhile."""

import asyncio
import itertools
import os
import random
from collections import Counter

import numpy as np
import pytest

from soundfix.cluster.cells import zoning
from soundfix.cluster.cells.planner import FOUNDING_KEY
from soundfix.cluster.errors import Overloaded, Unavailable
from soundfix.model.report import Report
from soundfix.store.cells import ROOT
from soundfix.store.senders import Sender
from tests.cluster.homes_simulation import MARGIN_M, Site, identity, survey_of

SEEDS = range(int(os.environ.get("SOUNDFIX_SEEDS", "3")))
SPACING_M = 100.0


def grid(columns, rows=range(6)):
    return {f"a{x}-{y}": (SPACING_M * x, SPACING_M * y) for x in columns for y in rows}


def heartbeat(array, seq=0, time=1e9, boot=1):
    return Report(array=array, boot=boot, seq=seq, time=time, kind="heartbeat")


def settled(site):
    homes = [site.directory.home_of(name) for name in site.places]
    founding = site.cells[ROOT].ledger.setting(FOUNDING_KEY).value
    return ROOT not in homes and not site.directory.pending and not founding


def divide(site):
    site.call(site.deliver([heartbeat(name) for name in site.places]))
    site.elect()
    site.until(lambda: settled(site))
    site.run(5.0)


def assert_grounds_are_right(site):
    """Each cell owns what the directory gives it, and reads from every home of every array near those."""
    directory, places = site.directory, site.places
    for number in site.client.specs:
        ground = site.cells[number].ground
        assert ground.own == sorted(directory.names_of(number))
        own_m = np.reshape([places[name] for name in ground.own], (-1, 2))
        for name, place_m in places.items():
            if (np.hypot(*(own_m - place_m).T) < MARGIN_M).any():
                assert all(name in ground.read[home] for home in directory.homes_of(name) if home != number)
        assert all(number in site.cells[source].ground.read for source in ground.read)


async def play(site, sent, until):
    """Arrays whose clocks step either way and that reboot, behind gateways that repeat old deliveries."""
    chance, clocks, deliveries = site.random, {}, []
    for seq in itertools.count(1):
        if until():
            await asyncio.gather(*deliveries)
            return
        reports = chance.sample(sent, min(len(sent), chance.randrange(4)))
        for name in chance.sample(sorted(site.places), 6):
            boot, offset_s = clocks.get(name, (1, 1e9))
            if chance.random() < 0.1:
                step_s = chance.choice([-1e9, -30.0, -1.0, 20.0, 1e8])
                boot, offset_s = chance.choice([boot, boot, boot + 1, 0]), max(offset_s + step_s, 0.0)
            clocks[name] = boot, offset_s
            reports.append(heartbeat(name, seq % 50, offset_s + round(site.now_s), boot))
        sent += reports
        deliveries += [asyncio.create_task(site.deliver(reports)) for _ in range(chance.choice([1, 2]))]
        await asyncio.sleep(0.15)


@pytest.mark.parametrize("seed", SEEDS)
def test_every_report_is_stored_once_through_division_moves_splits_and_deaths(monkeypatch, tmp_path, seed):
    with Site(monkeypatch, tmp_path, grid(range(12)), 30, seed, trouble=0.05) as site:
        sent, ended = [heartbeat(name) for name in site.places], False
        site.call(site.deliver(sent))
        playing = site.loop.create_task(play(site, sent, lambda: ended))

        def outlive_planners(condition):
            while not condition():
                site.steps_to_live = site.random.randrange(3, 25)
                site.until(lambda: site.steps_to_live <= 0 or condition())

        site.elect()
        outlive_planners(lambda: settled(site))
        assert site.sizes() == pytest.approx([24, 24, 24], abs=1)
        # One array is carried across the site and back, and the site grows at one end.
        first_home = site.directory.home_of("a0-0")
        for place_m in (1050.0, 250.0), (50.0, 250.0):
            home, site.places["a0-0"] = site.directory.home_of("a0-0"), place_m
            outlive_planners(lambda home=home: site.directory.home_of("a0-0") != home)
        assert site.directory.home_of("a0-0") == first_home
        site.places |= grid(range(12, 16))
        outlive_planners(lambda: settled(site) and len(site.sizes()) == 4)
        ended, site.steps_to_live = True, None
        site.until(playing.done)
        playing.result()
        site.trouble = 0.0
        site.run(15.0)
        for start in range(0, len(sent), 500):
            site.call(site.deliver(sent[start : start + 500]))
        assert site.stored == Counter(set(map(identity, sent)))
        assert_grounds_are_right(site)


@pytest.mark.parametrize("step", range(1, 32))
def test_the_next_leader_finishes_a_division_from_any_step(monkeypatch, tmp_path, step):
    with Site(monkeypatch, tmp_path, grid(range(12)), 30) as site:
        site.steps_to_live = step
        divide(site)
        assert site.sizes() == pytest.approx([24, 24, 24], abs=1)
        assert [spec.members[0].node for spec in site.client.specs.values()] == site.nodes
        assert_grounds_are_right(site)


def test_an_array_is_always_on_the_ground_of_a_cell_that_reads_its_home(monkeypatch, tmp_path):
    with Site(monkeypatch, tmp_path, grid(range(12)), 30) as site:
        divide(site)
        site.places |= grid(range(12, 16))
        old = grid(range(12))

        def check_and_see_if_split():
            grounds = {number: cell.ground for number, cell in site.cells.items() if cell.ground}
            for name in old:
                home = site.directory.home_of(name)
                owners = [number for number, ground in grounds.items() if name in ground.own]
                assert any(owner == home or name in grounds[owner].read.get(home, ()) for owner in owners)
            return settled(site) and len(site.sizes()) == 4

        site.until(check_and_see_if_split)


def test_a_new_node_is_given_half_of_a_cell(monkeypatch, tmp_path):
    with Site(monkeypatch, tmp_path, grid(range(12)), 30) as site:
        divide(site)
        site.nodes.append("n4")
        site.run(30.0)
        assert sorted(site.sizes()) == pytest.approx([12, 12, 24, 24], abs=1)
        assert site.client.specs[4].members[0].node == "n4"
        assert_grounds_are_right(site)


def test_a_tiny_cell_gives_its_arrays_to_its_neighbours(monkeypatch, tmp_path):
    with Site(monkeypatch, tmp_path, grid(range(12)), 30) as site:
        divide(site)
        site.most_arrays = 1000
        site.elect()
        site.run(60.0)
        assert sorted(site.sizes()) == [0, 0, 72]
        assert_grounds_are_right(site)


@pytest.mark.parametrize(("most_arrays", "nodes"), [(72, 3), (None, 3), (30, 2)])
def test_a_site_that_is_small_or_has_few_nodes_stays_whole(monkeypatch, tmp_path, most_arrays, nodes):
    with Site(monkeypatch, tmp_path, grid(range(12)), most_arrays) as site:
        del site.nodes[nodes:]
        site.call(site.deliver([heartbeat(name) for name in site.places]))
        site.elect()
        site.run(200.0)
        assert not site.client.specs


@pytest.fixture
def divided(monkeypatch, tmp_path):
    with Site(monkeypatch, tmp_path, grid(range(12)), 30) as site:
        divide(site)
        yield site


def test_an_array_that_is_carried_beyond_its_cells_margin_is_found_by_another(divided):
    site = divided
    site.carried["a0-0"], site.places["a0-0"] = site.places["a0-0"], (1050.0, 250.0)
    site.until(lambda: site.directory.home_of("a0-0") == site.directory.home_of("a11-2"))
    site.run(10.0)
    assert_grounds_are_right(site)
    assert "a0-0" not in site.cells[site.directory.home_of("a6-2")].ground.read[ROOT]


@pytest.mark.parametrize(("arrays", "num_cells"), [(["a0-0"], 4), (["a0-0", "a6-0", "a11-0"], 3)])
def test_a_busy_cell_is_split_unless_all_nodes_are_as_busy(divided, arrays, num_cells):
    for period in range(1, 8):
        for name in arrays:
            divided.call(divided.deliver([heartbeat(name, n, 1e9 + 1e4 * period + n) for n in range(3000)]))
        divided.run(50.0)
    assert len(divided.sizes()) == num_cells


def test_a_dead_cell_fails_only_the_requests_that_have_its_reports(divided):
    site, submit = divided, divided.fronts[0].router.submit
    site.cells[site.directory.home_of("a0-0")].dead = True
    lost, kept, other = (heartbeat(name, 1, 2e9) for name in ("a0-0", "a11-0", "a11-1"))
    mixed, began_s = site.loop.create_task(submit([lost, kept], Sender())), site.now_s
    site.call(submit([other], Sender()))
    assert site.now_s - began_s < 0.1
    site.until(mixed.done)
    assert isinstance(mixed.exception(), Unavailable)
    assert [site.stored[identity(report)] for report in (lost, kept, other)] == [0, 1, 1]


def test_a_token_reports_only_for_its_own_arrays_in_any_cell(divided):
    reports = [heartbeat(name, 1, 2e9) for name in ("a0-0", "a11-0", "stranger")]
    refused = divided.call(divided.fronts[0].router.submit(reports, Sender("t", frozenset(["a11-0"]))))
    assert refused == dict.fromkeys([0, 2], "this token may not report for that array")
    assert [divided.stored[identity(report)] for report in reports] == [0, 1, 0]


def test_requests_share_calls_and_a_flood_fails_only_its_own(divided):
    site, submit = divided, divided.fronts[0].router.submit
    site.cells[site.directory.home_of("a0-0")].flooding.add("a0-0")

    async def at_once(names, time):
        requests = [submit([heartbeat(name, seq, time)], Sender()) for seq, name in enumerate(names)]
        return await asyncio.gather(*requests, return_exceptions=True)

    assert site.call(at_once(["a0-1"] * 200, 2e9)) == [{}] * 200
    assert site.calls_made["StoreReports"] == 1
    first, *rest = site.call(at_once(["a0-0", "a0-1", "a0-2"], 3e9))
    assert isinstance(first, Overloaded)
    assert rest == [{}, {}]


def test_a_quiet_lane_has_no_wait_and_a_busy_one_makes_few_calls(divided):
    site, submit = divided, divided.fronts[0].router.submit

    async def wait_s(seq, delay_s):
        await asyncio.sleep(delay_s)
        began_s = site.now_s
        await submit([heartbeat("a0-0", seq, 2e9 + site.now_s)], Sender())
        return site.now_s - began_s

    async def longest_wait_s(gap_s, count):
        return max(await asyncio.gather(*(wait_s(seq, gap_s * seq) for seq in range(count))))

    assert site.call(longest_wait_s(0.07, 20)) == pytest.approx(0.004)
    site.calls_made.clear()
    # A report waits for at most one gap of 70 ms and one call. A second holds 15 gaps, after a burst of four.
    assert site.call(longest_wait_s(0.001, 1000)) < 0.075
    assert site.calls_made["StoreReports"] <= 20


def test_a_division_waits_while_the_last_arrays_are_being_placed(monkeypatch, tmp_path):
    with Site(monkeypatch, tmp_path, grid(range(22)), 60) as site:
        site.call(site.deliver([heartbeat(name) for name in grid(range(24))]))
        site.elect()
        site.run(20.0)
        site.places |= grid([22])
        site.run(20.0)
        assert not site.client.specs
        site.until(lambda: settled(site), limit_s=40.0)
        assert sum(site.sizes()) == len(site.places)


def test_a_division_waits_a_while_for_every_node(monkeypatch, tmp_path):
    with Site(monkeypatch, tmp_path, grid(range(12)), 30) as site:
        site.num_nodes = 5
        site.call(site.deliver([heartbeat(name) for name in site.places]))
        site.elect()
        site.run(30.0)
        assert not site.client.specs
        site.nodes.append("n4")
        site.until(lambda: settled(site))
        assert [spec.members[0].node for spec in site.client.specs.values()].count("n4") == 1


@pytest.mark.parametrize(("num_arrays", "num_nodes"), [(32_500, 5), (65_000, 10), (260_000, 40), (20_000, 8)])
def test_writers_and_replicas_are_spread_evenly(num_arrays, num_nodes):
    nodes, cells = [f"n{number}" for number in range(num_nodes)], []
    for _ in range(zoning.count_cells(num_arrays, 10_000, num_nodes)):
        cells.append(zoning.choose_nodes(nodes, cells))
    assert sorted(cell[0] for cell in cells) == sorted(nodes)
    assert Counter(node for cell in cells for node in set(cell)) == dict.fromkeys(nodes, 3)


def test_new_nodes_take_their_share_of_replicas_and_of_writing():
    nodes, cells = [f"n{number}" for number in range(6)], {}
    for number in range(6):
        cells[number] = zoning.choose_nodes(nodes[:3], cells.values())
    while transfer := zoning.choose_transfer(nodes, cells):
        number, giver, taker = transfer
        cells[number] = [taker if node == giver else node for node in cells[number]]
    assert Counter(node for cell in cells.values() for node in set(cell)) == dict.fromkeys(nodes, 3)
    assert sorted(cell[0] for cell in cells.values()) == nodes


@pytest.mark.parametrize(("length", "most_arrays"), [(16, 16_500), (64, 4200)])
def test_long_names_make_smaller_cells(length, most_arrays):
    names = [f"{number:0{length}}" for number in range(1000)]
    assert zoning.most_that_fit(names) == pytest.approx(most_arrays, rel=0.02)


def test_a_busy_district_gets_smaller_cells_and_a_quiet_one_none_too_large():
    places = grid(range(40), range(20))
    chance = random.Random(1)
    counts = [chance.randrange(200) * (4 if x_m < 1000 else 1) for x_m, _ in places.values()]
    parts = zoning.cut(survey_of(places, counts), np.ones(len(places), bool), 4, 300)
    by_name = dict(zip(places, counts, strict=True))
    loads = [sum(by_name[name] for name in part) for part in parts]
    assert sorted(itertools.chain(*parts)) == sorted(places)
    assert max(map(len, parts)) <= 330
    assert max(loads) < 1.25 * np.mean(loads)
