"""The order of a divided site's feed, on every node and through faults."""

import itertools
import json
import time

import pytest

from soundfix.cluster.cells import stamps
from soundfix.cluster.cells.cutter import Pace
from soundfix.cluster.errors import CursorGone
from soundfix.store import archive_cuts, archive_writer
from soundfix.store.archive_files import jump_archive
from soundfix.store.cells import cell_of
from soundfix.store.queries import FeedFilter, holds
from tests.cluster.scripted_cells import CELL_WIDTH_M, Site
from tests.web.scripted import degrees

WHOLE = FeedFilter()
STAMPED = ("cursor", "epoch", "solved_epoch", "published", "delayed")


@pytest.fixture
def small_chunks(monkeypatch):
    """Makes a short run read its cuts back from the archive."""
    for module in (archive_cuts, stamps):
        monkeypatch.setattr(module, "CHUNK_SEGMENTS", 16)
    segments = archive_writer._SEGMENTS
    small = archive_writer._Series(segments.table, 16, segments.pack, segments.prepend)
    monkeypatch.setattr(archive_writer, "_SEGMENTS", small)


def area(cell, tied=False):
    """Return a filter for half of one cell's ground."""
    box = (cell * CELL_WIDTH_M, 0, cell * CELL_WIDTH_M + 2500, 5000)
    if tied:
        return FeedFilter(box=(*degrees(*box[:2])[::-1], *degrees(*box[2:])[::-1]))
    return FeedFilter(box=box, frame="f1")


def filtered(feed, wanted):
    """The contract's rule, as a client of the whole feed would apply it."""
    matched, lines = set(), []
    for line in feed:
        at = json.loads(line)
        if not wanted.box or holds(
            wanted.box, *((at["x"], at["y"]) if wanted.frame else (at["lon"], at["lat"]))
        ):
            matched.add(at["event"])
        if at["event"] in matched:
            lines.append(line)
    return lines


def settle(site):
    for cell in site.cells.values():
        cell.rate = cell.epoch_rate = cell.trouble = 0.0
        for replica in cell.nodes:
            mend(replica)
    site.until(lambda: all(each.service.ready for cell in site.cells.values() for each in cell.nodes))
    site.run(3.0)


def mend(replica):
    replica.paused = False
    if replica.service:
        replica.log.cut_at_s = None
    else:
        replica.start()


def harm(replica, fault):
    if fault == "kill":
        replica.kill()
    elif fault == "pause":
        replica.paused = True
    else:
        replica.log.cut_at_s = time.monotonic()


def check_promises(site):
    """Return the site's feed, having checked it against each cell's own and what each client was sent."""
    base = site.root.cursor_base
    feeds = [site.read_all(front, front.service.lines_after, base) for front in site.fronts]
    feed = [line.json for line in feeds[0]]
    assert all([line.json for line in other] == feed for other in feeds)
    lines = [json.loads(line) for line in feed]
    assert [int(line["cursor"]) for line in lines] == list(range(base + 1, base + 1 + len(lines)))
    for field in ("epoch", "published"):
        assert [line[field] for line in lines] == sorted(line[field] for line in lines)
    translate = site.fronts[-1].service.stamps
    for number, cell in site.cells.items():
        theirs = [line for line in feeds[0] if cell_of(line.location.event) == number]
        for own, stamped in zip(cell.truth(), theirs, strict=True):
            before, after = json.loads(own.json), json.loads(stamped.json)
            assert before | dict.fromkeys(STAMPED) == after | dict.fromkeys(STAMPED)
            assert translate.line(number, own) == stamped
            assert translate.local_cursor(number, stamped.cursor) == own.cursor
            assert translate.local_epochs(after["epoch"])[number] == before["epoch"]
            assert after["solved_epoch"] <= after["epoch"]
            assert (after["solved_epoch"] == after["epoch"]) == (before["solved_epoch"] == before["epoch"])
            if after["revision"] == 1 and stamped.cursor != own.cursor:
                assert after["delayed"] == (after["published"] - after["time"] > 2.0)
        assert all(
            replica.service.cut_cursor == replica.service.replica.ledger.state.cursor
            for replica in cell.nodes
        )
    for client in site.clients:
        assert client.lines == filtered(feed, client.wanted)
    return lines


@pytest.mark.parametrize("seed", range(3))
def test_every_client_gets_one_feed_through_division_and_random_faults(
    monkeypatch, tmp_path, small_chunks, seed
):
    with Site(monkeypatch, tmp_path, seed) as site:
        draw = site.random
        for wanted in (WHOLE, area(0), area(1), area(2, tied=True), area(2)):
            site.follow(wanted)
        site.root.rate, site.root.epoch_rate = 20.0, 1.0
        site.run(1.0)
        for _ in range(2):
            cell = site.add_cell()
            cell.rate, cell.epoch_rate = 30.0, 3.0
        site.root.trouble = 0.05
        for _ in range(8):
            cell = draw.choice(list(site.cells.values()))
            victims = draw.sample(cell.nodes, draw.choice([1, 1, 2, 3]))
            if cell is site.root and cell.leader():
                victims = [cell.leader()]
            for victim in victims:
                harm(victim, draw.choice(["kill", "pause", "cut off"]))
            site.run(draw.uniform(0.1, 2.5))
            draw.choice(site.clients[:5]).drop()
            for victim in victims:
                mend(victim)
            site.run(draw.uniform(0.1, 1.0))
        site.follow(WHOLE)
        site.follow(area(1))
        settle(site)
        assert len(check_promises(site)) > 1000
        assert {region.state for front in site.fronts for region in front.service.regions} == {"healthy"}


def longest_silence_s(client, since_s):
    heard_s = [since_s, *(at_s for at_s in client.heard_s if at_s > since_s), client._site.now_s]
    return max(later - earlier for earlier, later in itertools.pairwise(heard_s))


def busy_cells(site):
    cells = [site.add_cell(), site.add_cell()]
    for cell in cells:
        cell.rate = 100.0
    return cells


@pytest.mark.parametrize("fault", ["kill", "pause", "cut off"])
def test_the_loss_of_a_replica_stalls_nobody_for_long(monkeypatch, tmp_path, fault):
    with Site(monkeypatch, tmp_path) as site:
        cell, _ = busy_cells(site)
        clients = [site.follow(wanted, [front]) for front in site.fronts for wanted in (area(1), area(2))]
        site.run(1.0)
        for victim in [replica for replica in cell.nodes if replica is not cell.leader()]:
            since_s = site.now_s
            harm(victim, fault)
            site.run(1.5)
            assert max(longest_silence_s(client, since_s) for client in clients) < 0.4
            mend(victim)
            site.until(lambda victim=victim: victim.service.ready)
        assert {region["state"] for client in clients for region in client.regions} == {"healthy"}


@pytest.mark.parametrize(("fault", "num_lost"), [("kill", 2), ("pause", 3)])
def test_a_cell_without_a_majority_is_marked_and_the_others_go_on(monkeypatch, tmp_path, fault, num_lost):
    with Site(monkeypatch, tmp_path) as site:
        cell, _ = busy_cells(site)
        _, other = (site.follow(area(number), site.fronts[:1]) for number in (1, 2))
        site.run(1.0)
        since_s = site.now_s
        for victim in cell.nodes[:num_lost]:
            harm(victim, fault)
        site.run(4.0)
        assert longest_silence_s(other, since_s) < 0.4
        states = {region["region"]: (region["state"], region.get("reason")) for region in other.regions}
        assert states == {"r0": ("healthy", None), "r1": ("degraded", "stalled"), "r2": ("healthy", None)}
        settle(site)
        check_promises(site)
        assert (other.regions[-1]["region"], other.regions[-1]["state"]) == ("r1", "healthy")


def test_a_front_pulls_only_from_the_cells_that_its_clients_watch(monkeypatch, tmp_path):
    with Site(monkeypatch, tmp_path) as site:
        busy_cells(site)
        site.run(1.0)
        client = site.follow(area(2, tied=True), site.fronts[:1])
        site.run(1.0)
        assert len(client.lines) > 100
        assert [set(+front.pulled) for front in site.fronts] == [{2}, set(), set()]


def test_a_quiet_site_is_not_cut(monkeypatch, tmp_path):
    with Site(monkeypatch, tmp_path) as site:
        site.add_cell()
        site.run(1.0)
        state = site.fronts[0].service.replica.ledger.state
        before = state.site
        site.run(3.0)
        assert state.site == before


def test_a_restore_jumps_the_site_past_what_clients_may_have_seen(monkeypatch, tmp_path):
    with Site(monkeypatch, tmp_path) as site:
        cell = site.add_cell()
        cell.rate = 50.0
        client = site.follow(WHOLE)
        site.run(1.0)
        settle(site)
        seen = json.loads(client.lines[-1])
        for each in site.cells.values():
            each.__exit__()
        for each in site.cells.values():
            each.records, each._landing, each._term, each.base = [], [], None, 1
            for replica in each.nodes:
                jump_archive(replica.archive, 1, each.wall_s)
        for replica in (*site.fronts, *cell.nodes):
            replica.start()
        cell.rate = 50.0
        site.until(lambda: json.loads(client.lines[-1])["cursor"] != seen["cursor"])
        settle(site)
        newest, front = json.loads(client.lines[-1]), site.fronts[0]
        assert newest["epoch"] > seen["epoch"] + 3600
        assert int(newest["cursor"]) > int(seen["cursor"]) + 10**9
        feed = site.read_all(front, front.service.lines_after, site.root.cursor_base)
        assert client.lines == [line.json for line in feed]
        assert len(feed) == len(cell.truth())
        with pytest.raises(CursorGone, match="restored"):
            site.call(front, front.service.resolve_cursor(str(int(seen["cursor"]) + 5)))


def test_cells_that_are_added_under_load_are_all_cut(monkeypatch, tmp_path):
    with Site(monkeypatch, tmp_path) as site:
        site.follow(WHOLE)
        for _ in range(11):
            site.add_cell(["m1"]).rate = 20.0
        settle(site)
        check_promises(site)


def test_a_busy_site_is_cut_less_often():
    def settled_gap_s(lines_per_s, num_cells):
        pace = Pace(0, 0.0)
        return [pace.gap_s(lines_per_s * step // 20, num_cells, step / 20) for step in range(200)][-1]

    assert settled_gap_s(0, 40) == 0.010
    assert 0.010 < settled_gap_s(40, 5) < 0.015
    assert settled_gap_s(2600, 5) == pytest.approx(0.065)
    assert settled_gap_s(21_000, 40) == pytest.approx(0.100)
