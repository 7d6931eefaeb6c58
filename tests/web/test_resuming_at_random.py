"""Clients of areas resume anywhere while events move, are retracted, and leave the node's memory.

What each is due is worked out here from the API's rule, with none of the service's code.
"""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from soundfix.web import archived_shares, event_boxes, feed
from tests.support.web.feed_stream import forget
from tests.support.web.scripted import Node, degrees


def random_area(rng):
    """Return a query, and whether a line matches it. No line is on an edge."""
    west, south, side = rng.randrange(900) + 0.5, rng.randrange(900) + 0.5, rng.choice([60, 300])
    (lat, lon), (north, east) = degrees(west, south), degrees(west + side, south + side)
    in_metres, kind = rng.random() < 0.5, rng.choice([None, "gunshot"])
    in_frame = f"frame=f1&bbox={west},{south},{west + side},{south + side}"
    query = in_frame if in_metres else f"bbox={lon},{lat},{east},{north}"

    def matches(line):
        if kind not in (None, line.kind):
            return False
        if line.status != "located":
            return line.status == "delayed"
        is_inside = west < line.x < west + side and south < line.y < south + side
        return is_inside and (in_metres or line.lat is not None)

    return query + (f"&kind={kind}" if kind else ""), matches


def next_line(rng, node, newest):
    events = list(newest.values())
    old = rng.choice([None, *rng.sample(events, min(len(events), 1)), *events[-rng.randint(1, 9) :][:1]])
    status = rng.choices(["located", "delayed", "retracted"], [30, not old, 5 * bool(old)])[0]
    place, kind = (float(rng.randrange(1000)) for _ in "xy"), rng.choice(["gunshot", "chainsaw"])
    line = node.line(*place, revises=old, status=status, tied=rng.random() < 0.9, kind=kind)
    newest[line.event] = line
    return line


def due(lines, matches, after):
    matched, cursors = set(), []
    for line in lines:
        if matches(line):
            matched.add(line.event)
        if line.event in matched and int(line.cursor) > after:
            cursors.append(line.cursor)
    return cursors


@pytest.mark.parametrize("seed", range(2))
def test_each_client_gets_exactly_its_lines(tmp_path, monkeypatch, seed):
    rng, lines, newest, clients = random.Random(seed), [], {}, []
    monkeypatch.setattr(event_boxes, "_LEAST_LINES", 16)
    monkeypatch.setattr(event_boxes, "_MOST_LINES", rng.choice([32, 256]))
    monkeypatch.setattr(archived_shares, "_PAGE_LINES", rng.choice([17, 100]))
    monkeypatch.setattr(feed, "_STEP_LINES", feed.BATCH_LINES)
    with Node(tmp_path) as node, ThreadPoolExecutor(8) as pool:
        first = node.cursor
        for _ in range(60):
            lines += node.publish(*(next_line(rng, node, newest) for _ in range(rng.choice([1, 9, 60]))))
            last = lines[-rng.randint(1, min(len(lines), 400))]
            if rng.random() < 0.3 and int(last.cursor) > node.service.feed.forgotten:
                forget(node, last)
            query, matches = random_area(rng)
            after = max(node.cursor - rng.choice([0, 5, 50, 300, 10_000]), first)
            clients.append((pool.submit(node.follow, f"{query}&after={after}&keepalive=0.2"), matches, after))
        for client, matches, after in clients:
            assert client.result().cursors_until(lines[-1]) == due(lines, matches, after)
