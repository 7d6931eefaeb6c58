"""A stretch of the feed is the same whether its lines and their past are in memory or archived."""

import asyncio
import contextlib
import random
import weakref
from unittest.mock import Mock

import pytest

from soundfix.cluster.serving.feed import FeedTail
from soundfix.feed.history import Batch, Revision
from soundfix.model.ids import number_of
from soundfix.store.feed import recent
from soundfix.store.feed.stretch import Stretch
from soundfix.store.queries.events import lines_between
from soundfix.store.schema.records import LEADER, Feed
from tests.support.site.packed_lines import steps_of_formats_1_and_2
from tests.support.store.ledgers import BASE, START_S, Store, location


@pytest.mark.parametrize("seed", range(3))
def test_each_line_comes_with_exactly_the_earlier_revisions_of_its_event(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(recent, "_PAGE_LINES", 8)
    monkeypatch.setattr(recent, "_PAGE_BYTES", 200)
    rng, feed = random.Random(seed), []
    with contextlib.closing(Store(tmp_path / "archive")) as store:
        for _ in range(120):
            count = rng.randint(1, 10)
            for _ in range(count):
                old = rng.choice([None, None, *feed[-6:], *rng.sample(feed, min(len(feed), 1))])
                feed.append(location(BASE + len(feed) + 1, old and number_of(old.event)))
            if rng.random() < 0.2:
                batch = Batch(0, START_S, [Revision(line, []) for line in feed[-count:]])
                assert store.apply(Feed(*store._fence(LEADER), steps_of_formats_1_and_2(batch))).taken
            else:
                assert store.apply(store.feed_of(feed[-count:])).taken
            lines, start = store.ledger.feed.lines, max(len(feed) - rng.choice([count, 20, 90]), 0)
            stop = rng.randint(start + 1, len(feed))
            stretches = [Stretch(lines.between(BASE + start, BASE + stop), lines.with_earlier, [])]
            if rng.random() < 0.2:
                store.flush()
                lines.forget(store.state.cursor - rng.randrange(40))
                stretches.append(lines_between(store.archive, BASE + start, BASE + stop))
            expected = [
                [at for at in feed[: row + 1] if at.event == feed[row].event] for row in range(start, stop)
            ]
            for stretch in stretches:
                assert [[*line.earlier, line.location] for line in stretch] == expected
            kept = [at for at in feed[lines.forgotten - BASE :] if at.event == feed[start].event]
            assert lines.newest(number_of(feed[start].event)).locations() == kept[-1:]


def test_lines_that_are_kept_for_readers_keep_no_page_in_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(recent, "_PAGE_LINES", 8)
    with contextlib.closing(Store(tmp_path / "archive")) as store:
        tail, lines = FeedTail(Mock(ledger=store.ledger), Mock(), Mock()), store.ledger.feed.lines
        store.publish({}, {})
        page = weakref.ref(lines.between(BASE, BASE + 2).bodies)
        assert len(asyncio.run(tail.lines_after(BASE, 10))) == 2
        store.publish(*[{}] * 8)
        store.flush()
        lines.forget(store.state.cursor)
        assert page() is None
