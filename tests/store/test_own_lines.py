"""A core's own last minutes of the feed give the archive's answers, without reading other ground's lines."""

import contextlib
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from soundfix.feed.history import LAST_CURSOR, Batch, Revision
from soundfix.site.feed.published import Published
from soundfix.site.storage.memory import MemoryHistory
from soundfix.store.feed import own_lines
from soundfix.store.feed.following import Follower, Inbox
from soundfix.store.feed.ground import GroundLines
from soundfix.store.feed.steps import encode_steps
from soundfix.store.schema.records import LEADER, Feed
from soundfix.store.segments import lines as line_blocks
from tests.support.open_bugs import open_case
from tests.support.store.ledgers import BASE, START_S, Store, location

NUM_ARRAYS, LINES_A_SECOND = 40, 150
SPANS_S = [(0, 3), (8, 9), (20, 45), (-5, 500), (55, 70)]


def mask_of(arrays):
    return np.isin(np.arange(NUM_ARRAYS + 1), arrays)


class Site:
    """A feed whose events are revised, change arrays and are retracted, and one core that follows it."""

    def __init__(self, store):
        self.store, self.now_s, self.latest_s = store, START_S, 8
        self._draw, self._live, self._next_id = np.random.default_rng(5), {}, 0
        self.follower = self.inbox = self.lines = None

    def begin_core(self, arrays):
        self.follower, self.inbox = Follower(self.store.ledger.feed), Inbox()
        self.lines = GroundLines(self.store.archive, self.inbox.own)
        self.follow(arrays)

    def follow(self, arrays):
        self.mask = mask_of(arrays)
        self.follower.follow(self.mask)
        self._tell()

    def run(self, seconds):
        for _ in range(seconds):
            self.now_s += 1
            first = self.store.state.cursor - BASE + 1
            lines = [self._line(row) for row in range(first, first + LINES_A_SECOND)]
            steps = list(encode_steps(Batch(0, self.now_s, lines), self.store.ledger.roster))
            assert len(self.store.apply(Feed(*self.store._fence(LEADER), steps)).lines) == len(lines)
            self.store.flush()
            self._tell()

    def _tell(self):
        if self.follower and (message := self.follower.take(self.store.archive.state())):
            self.inbox.add(message)

    def _line(self, row):
        draw, first, former, fields = self._draw, None, set(), {"published": self.now_s}
        if self._live and draw.random() < 0.5:
            former = self._live.pop(first := int(draw.choice(list(self._live)[-900:])))
        arrays = draw.choice(NUM_ARRAYS, 0 if first and draw.random() < 0.1 else 2, replace=False).tolist()
        if arrays:
            self._live[first or row] = set(arrays)
            fields |= {"kind": draw.choice(["chainsaw", "gunshot", "other"]).item()}
        else:
            fields |= {"status": "retracted"}
        at = location(
            BASE + row,
            first and BASE + first,
            time=round(self.now_s - self.latest_s * draw.random(), 3),
            **fields,
        )
        ids, self._next_id = list(range(self._next_id, self._next_id + len(arrays))), self._next_id + 2
        labels = np.array([(array, 1, 1) for array in arrays], np.int64).tobytes()
        return Revision(replace(at, epoch=0), ids, labels, sorted(former.difference(arrays)))

    def check(self, arrays=None, cursor=LAST_CURSOR):
        mask, archived = self.mask if arrays is None else mask_of(arrays), GroundLines(self.store.archive)

        def listing(lines):
            return [line for line in lines if mask[list(line.arrays)].any()]

        for since_s, until_s in START_S + np.array(SPANS_S):
            due = listing(archived.events_between(since_s, until_s, cursor, mask))
            assert listing(self.lines.events_between(since_s, until_s, cursor, mask)) == due
            saws = listing(self.lines.events_between(since_s, until_s, cursor, mask, lasting=True))
            assert [line for line in due if line in saws or line.location.kind == "chainsaw"] == saws
        assert every_line(self.lines, mask) == every_line(archived, mask) != []


def every_line(lines, mask):
    found, cursor = [], lines._archive.state().cursor + 1
    while cursor:
        page, cursor, *_ = lines.page_before(cursor, mask)
        found[:0] = page
    return found


@pytest.fixture
def site(tmp_path):
    with contextlib.closing(Store(tmp_path / "archive")) as store:
        yield Site(store)


def counting_blocks():
    return mock.patch.object(line_blocks, "unpack_lines", wraps=line_blocks.unpack_lines)


def test_the_answers_are_the_archive_s_as_the_core_begins_reads_back_and_changes_ground(site):
    site.run(40)
    site.begin_core([1, 2, 3])
    site.run(20)
    site.check()
    site.check([2], site.store.state.cursor - 1000)
    for arrays in ([1, 2], [2, 7]):
        site.follow(arrays)
        site.run(3)
        site.check()
    site.check([7, 8])


def test_they_are_once_it_has_forgotten_its_oldest_lines(site, monkeypatch):
    monkeypatch.setattr(own_lines, "AT_HAND_S", 15.0)
    monkeypatch.setattr(own_lines, "_PIECE_LINES", 20)
    monkeypatch.setattr(own_lines, "_MOST_UNINDEXED", 2)
    site.begin_core([1, 2, 3])
    site.run(70)
    assert site.inbox.own.first > BASE + 50 * LINES_A_SECOND
    site.check()


def test_a_core_unpacks_nothing_for_the_time_since_it_began(site):
    site.begin_core([1, 2, 3])
    site.run(30)
    with counting_blocks() as unpack:
        assert len(site.lines.events_between(START_S, START_S + 30, LAST_CURSOR, site.mask)) > 200
        assert every_line(site.lines, site.mask)
    assert not unpack.called


def test_it_reads_back_in_small_steps_and_then_unpacks_nothing_for_the_time_before(site):
    site.run(90)
    site.begin_core([1, 2, 3])
    with counting_blocks() as unpack:
        while not site.lines.read_back(START_S):
            assert 0 < unpack.call_count <= 20
            unpack.reset_mock()
        assert len(site.lines.events_between(START_S, START_S + 90, LAST_CURSOR, site.mask)) > 600
    assert not unpack.called


def test_a_line_that_a_salvage_took_out_of_history_stays_out(site, monkeypatch):
    def index_rows(lines, make=line_blocks.index_rows):
        line_blocks.unlist(index := make(lines), index["event"] % 3 == 0)
        return index

    monkeypatch.setattr("soundfix.store.archive.writer.index_rows", index_rows)
    site.run(60)
    site.begin_core([1, 2, 3])
    assert any(site.lines.read_back(START_S) for _ in range(10))
    site.check()


def test_a_busy_part_finds_the_saws_of_two_minutes_without_loading_its_other_events(site):
    site.run(30)
    site.begin_core([1, 2, 3])
    site.run(30)
    history, views = MemoryHistory([]), []
    history.events_between, history.news = site.lines.events_between, site.inbox.news
    history.lasting_between = lambda *arguments: site.lines.events_between(*arguments, lasting=True)
    for step_s in (0.2, 1000.0):
        views.append(view := Published(history))
        view.step_s = step_s
        view.between(START_S + 20, START_S + 25)
        found = view.lasting_between(START_S - 60, START_S + 60)
        view.saws = {line.location.cursor for line in found if line.location.kind == "chainsaw"}
    assert views[0].saws == views[1].saws and len(views[0].saws) > 100
    assert len(views[0].events) < 0.7 * len(views[1].events)


@pytest.mark.parametrize("ago_s", [20, 300], ids=["at hand", "older"])
def test_a_late_sound_s_saws_are_read_in_small_steps_before_it_is_judged(site, ago_s):
    site.run(150)
    time_s, site.now_s = site.now_s - 5, site.now_s + ago_s
    site.run(1)
    site.begin_core([1, 2, 3])
    history = MemoryHistory([])
    history.head, history.read_back = lambda: site.store.state.head(), site.lines.read_back
    history.events_between, history.news = site.lines.events_between, site.inbox.news
    history.lasting_between = lambda *arguments: site.lines.events_between(*arguments, lasting=True)
    (view := Published(history)).step_s = 5.0
    with counting_blocks() as unpack:
        for _ in view.prepare_lasting(time_s):
            assert unpack.call_count <= 40
            unpack.reset_mock()
        unpack.reset_mock()
        assert len(view.lasting_between(time_s - 120, time_s)) > 300
    assert not unpack.called


def view_after_a_backlog(site, ago_s):
    """For two minutes, the site has published lines of any time in them. A core begins a while later."""
    site.latest_s = 120
    site.run(120)
    site.now_s += ago_s
    site.latest_s = 8
    site.begin_core([1, 2, 3])
    site.run(1)
    history = MemoryHistory([])
    history.head, history.read_back = lambda: site.store.state.head(), site.lines.read_back
    history.events_between, history.news = site.lines.events_between, site.inbox.news
    (view := Published(history)).step_s = 0.5
    return view


@pytest.mark.parametrize(
    "ago_s", [30, 400, open_case(1000, reason="Each half second of an older backlog is sought in all of it.")]
)
def test_a_backlog_s_events_are_found_by_one_pass_over_the_site_s_feed(site, monkeypatch, ago_s):
    monkeypatch.setattr(own_lines, "_MOST_UNINDEXED", 1)
    view, time_s, num_blocks = view_after_a_backlog(site, ago_s), START_S + 10, []
    archive = site.store.archive
    with mock.patch.object(archive.blocks, "table", wraps=archive.blocks.table) as read_index:
        for _ in view.prepare(time_s):
            site.run(len(num_blocks) < 5)
            num_blocks.append(read_index.call_count)
    due = GroundLines(archive).events_between(time_s - 19, time_s + 19, LAST_CURSOR, site.mask)
    found = view.between(time_s - 19, time_s + 19)
    assert len(due) > 100 and all(line in found for line in due if site.mask[list(line.arrays)].any())
    assert num_blocks[-1] <= 20


def test_a_backlog_s_lines_are_kept_only_while_they_are_asked_for(site, monkeypatch):
    monkeypatch.setattr(own_lines, "_MOST_UNINDEXED", 1)
    view, own = view_after_a_backlog(site, 400), site.inbox.own
    list(view.prepare(START_S + 10))
    site.run(30)
    assert own.first <= BASE + 1
    site.check()
    site.run(65)
    assert own.first > BASE + 119 * LINES_A_SECOND
    site.check()
