"""A client of an area that is behind costs the node's loop only its own ground, and gets just its lines."""

import asyncio
import random
import threading

import pytest
import shapely
from msgspec.structs import replace

from soundfix.connectors.sections import Section
from soundfix.model.location import Ellipse
from soundfix.store.archive.reader import Archive
from soundfix.store.feed.stretch import Stretch
from soundfix.web import archived_shares, event_boxes, feed
from soundfix.web.event_boxes import EventBoxes, boxes_of_regions, places_near
from soundfix.web.filters import FeedFilter, FilterIndex, areas_of
from tests.support.site.packed_lines import stretch_of
from tests.support.web.feed_stream import forget
from tests.support.web.scripted import Author, cursors, region, wait_for


def area(column):
    return f"frame=f1&bbox={100 * column},0,{100 * column + 50},900&keepalive=0.2"


@pytest.fixture
def work(node, monkeypatch):
    """The lines that were compared with filters on the node's loop, and the archive's reads by thread."""
    done = {"compared": 0, "read on the loop": 0, "read": 0}
    match, read = FilterIndex._match, Archive.lines

    def is_on_loop():
        return threading.current_thread() is node._thread

    def counted_match(index, stretch):
        done["compared"] += len(stretch.revisions) * is_on_loop()
        return match(index, stretch)

    def counted_read(archive, wanted):
        done["read on the loop" if is_on_loop() else "read"] += len(wanted)
        return read(archive, wanted)

    monkeypatch.setattr(FilterIndex, "_match", counted_match)
    monkeypatch.setattr(Archive, "lines", counted_read)
    replayer = node.service._archiver._replayer.connection
    monkeypatch.setattr(replayer, "anywhere", replayer.here)
    return done


def test_a_client_near_the_end_costs_only_its_ground_and_the_loop_never_reads_the_archive(node, work):
    firsts = node.publish(*(node.line(100 * (number % 100)) for number in range(2000)))
    moved = node.publish(*(node.line(line.x, 5000, revises=line) for line in firsts))
    forget(node, firsts[-1])
    for column in (3, 70):
        client = node.follow(f"{area(column)}&after={firsts[-1].cursor}")
        assert client.cursors_until(moved[-1]) == cursors(moved[column::100])
    assert work == {"compared": 2 * 40, "read on the loop": 0, "read": 2 * 20}


def test_a_late_revision_far_from_every_client_is_not_looked_up(node, work):
    firsts = node.publish(*(node.line(100 * column) for column in range(100)))
    forget(node, firsts[-1])
    client = node.follow(area(7))
    wait_for(lambda: node.app[feed.HUB]._live)
    moved = node.publish(*(node.line(line.x, 5000, revises=line) for line in firsts))
    assert client.cursors_until(moved[-1]) == [moved[7].cursor]
    assert work["read on the loop"] == 1


def test_a_crowd_that_is_far_behind_shares_one_pass_through_the_archive(node, work, monkeypatch):
    monkeypatch.setattr(archived_shares, "_PAGE_LINES", 256)
    lines = node.publish(*(node.line(100 * (number % 10)) for number in range(2000)))
    forget(node, lines[-100])
    archived, gate = node.app[feed.HUB].archived, asyncio.Event()
    keep_reading = archived._keep_reading

    async def held():
        await gate.wait()
        await keep_reading()

    monkeypatch.setattr(archived, "_keep_reading", held)
    starts = range(0, 1900, 37)
    clients = [node.follow(f"{area(start % 10)}&after={lines[start].cursor}") for start in starts]
    wait_for(lambda: len(archived._wishes) == len(clients))
    node.on_loop(gate.set)
    for client, start in zip(clients, starts, strict=True):
        assert client.cursors_until(lines[-1]) == cursors(lines[start + 10 :: 10])
    assert 1900 <= work["read"] < 2000
    assert work["read on the loop"] == 0 and work["compared"] <= 10 * len(clients)


def test_a_client_at_the_start_of_history_holds_up_no_other(node, monkeypatch):
    monkeypatch.setattr(archived_shares, "_PAGE_LINES", 10)
    lines = node.publish(*(node.line(100 * (number % 10)) for number in range(2000)))
    forget(node, lines[-1])
    archived, gate, pages = node.app[feed.HUB].archived, asyncio.Event(), []
    read = archived._read

    async def held(cursor):
        await gate.wait()
        pages.append(cursor)
        await read(cursor)

    monkeypatch.setattr(archived, "_read", held)
    far, near = (node.follow(f"{area(1)}&after={lines[start].cursor}") for start in (0, 1970))
    wait_for(lambda: len(archived._wishes) == 2)
    node.on_loop(gate.set)
    assert near.cursors_until(lines[-1]) == cursors(lines[1971::10])
    assert far.cursors_until(lines[-1]) == cursors(lines[1::10])
    assert max(pages[:8]) == int(lines[1990].cursor)


def test_a_client_that_is_behind_hears_that_its_node_lags(node):
    first, _ = node.publish(node.line(), node.line())
    node.app[feed.HUB].catching_up.step = asyncio.Event().wait
    client = node.follow(f"after={first.cursor}")
    node.lag()
    assert {"": "lagging"} in [client.event() for _ in range(4)]
    client.response.close()


def random_filter(rng):
    west, south = rng.uniform(-40, 40), rng.uniform(-40, 40)
    east, north = west + rng.choice([1, 8, 60]), south + rng.choice([1, 8, 45])
    across_180 = west % 360 - 180, south, east % 360 - 180, north
    section = Section("", shapely.Point(min(max(across_180[0], -170), 170), south).buffer(5))
    return rng.choice(
        [
            FeedFilter(frozenset(["gunshot"])),
            FeedFilter(box=(west, south, east, north), frame="f1"),
            FeedFilter(box=across_180),
            FeedFilter(sections=(section,)),
            FeedFilter(box=(west, south, east, north), frame="f1", sections=(section,)),
        ]
    )


def random_line(rng, author, old):
    x, y = rng.uniform(-40, 40), rng.uniform(-40, 40)
    status = rng.choices(["located", "delayed", "retracted"], [30, 1, 3 * bool(old)])[0]
    if status != "located":
        return author.line(revises=old, status=status)
    degrees = {"lon": x % 360 - 180, "lat": y} if rng.random() < 0.95 else {}
    ellipse = Ellipse(rng.choice([20.0, 3e5]), 9.0, 0.0)
    return author.line(x, y, revises=old, tied=False, ellipse=ellipse, **degrees)


@pytest.mark.parametrize("seed", range(3))
def test_the_boxes_rule_out_most_lines_and_none_that_a_filter_passes(seed, monkeypatch):
    monkeypatch.setattr(event_boxes, "_LEAST_LINES", 16)
    monkeypatch.setattr(event_boxes, "_MOST_LINES", 128)
    rng, author, boxes, lines = random.Random(seed), Author(), EventBoxes(), []
    for _ in range(40):
        for _ in range(count := rng.randint(1, 20)):
            old = rng.choice([None, None, None, *rng.sample(lines, min(len(lines), 1)), *lines[-1:]])
            lines.append(random_line(rng, author, old))
        boxes.add(stretch := stretch_of(lines, count))
        if rng.random() < 0.7:
            boxes.narrow(stretch)
    index, whole, num_near = FilterIndex(), stretch_of(lines), 0
    for wanted in (filters := {random_filter(rng) for _ in range(200)}):
        index.add(wanted)
    shares = index.shares(whole)
    for wanted in filters:
        near = boxes.near(areas_of(wanted), 0, len(lines), len(lines))
        assert set(shares.get(wanted, ())) <= set((near - 1).tolist())
        num_near += (near > len(lines) - 128).sum()
        # A stretch of only those lines passes the same ones.
        some = Stretch.of(whole.lines.take(near - 1), len(near), [])
        assert (near - 1)[index.shares(some).get(wanted, [])].tolist() == shares.get(wanted, [])
    assert num_near < 0.5 * 128 * len(filters)


def test_the_boxes_of_regions_rule_out_none_that_a_filter_covers():
    rng, regions = random.Random(1), []
    for _ in range(200):
        box = random_filter(rng).box
        regions.append(replace(region(), bbox_m=box and tuple(sorted(box)), bbox=random_filter(rng).box))
    for wanted in (random_filter(rng) for _ in range(200)):
        covered = {row for row, each in enumerate(regions) if wanted.covers(each)}
        assert covered <= set(places_near(boxes_of_regions(regions), areas_of(wanted)).tolist())
