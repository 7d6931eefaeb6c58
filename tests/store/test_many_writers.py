"""How the ledger joins parts' stamps, epochs, checkpoints and regions, and what their cores are told."""

import contextlib
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from soundfix.feed.history import Batch, Revision, Transactions
from soundfix.model.calibration import Calibration, Frame
from soundfix.model.location import RegionState
from soundfix.site.feed.published import Published
from soundfix.site.storage.memory import MemoryHistory
from soundfix.store.archive.checks import read_newest
from soundfix.store.archive.reader import Archive
from soundfix.store.feed import following, routing
from soundfix.store.feed.following import Follower, Inbox
from soundfix.store.feed.ground import GroundLines
from soundfix.store.feed.steps import encode_steps
from soundfix.store.queries.events import as_revisions
from soundfix.store.schema.records import LEADER, Feed, PartsPlan, part_seat
from soundfix.store.schema.state_rows import HeadReader
from soundfix.store.segments.files import SegmentMissing, folder_of
from soundfix.store.segments.sealing import write_next
from tests.support.store.ledgers import BASE, START_S, Store, location, name_of


@pytest.fixture
def store(tmp_path):
    with contextlib.closing(Store(tmp_path / "archive")) as store:
        plan(store, 0, 1)
        yield store


def plan(store, *parts):
    assert store.apply(PartsPlan(*store._fence(LEADER), list(parts), True, b"a plan")).taken


def line(row, *arrays, first=None, freed=(), **fields):
    """A line of the feed's row. Each array has one report, whose id is the array's number."""
    labels = np.array([(array, 1, 1) for array in arrays], np.int64).tobytes()
    return Revision(location(BASE + row, first and BASE + first, **fields), list(arrays), labels, freed)


def write(store, part, *lines, epoch=0, published_s=START_S, closed_s=0.0, **fields):
    lines = [
        replace(each, location=replace(each.location, epoch=epoch, published=published_s)) for each in lines
    ]
    steps = list(encode_steps(Batch(epoch, published_s, lines, **fields), store.ledger.roster, closed_s))
    return store.apply(Feed(*store._fence(part_seat(part)), steps, seat=part_seat(part)))


def region(name, state="healthy", published=START_S):
    return RegionState(region=name, state=state, reachable=1.0, arrays=9, published=published)


@pytest.mark.parametrize(("step_s", "is_late"), [(0.25, False), (8.0, True)])
def test_a_line_is_stamped_when_its_step_ends_and_is_marked_by_that(store, step_s, is_late):
    prompt = line(1, 0, time=START_S - 1, delayed=False)
    (published,) = write(store, 0, prompt, closed_s=START_S + step_s).lines.locations()
    assert (published.published, published.delayed) == (START_S + step_s, is_late)


@pytest.mark.parametrize("x_m", [1.25, 1 / 3], ids=["pieced", "spelt"])
def test_the_ledger_marks_the_events_that_its_own_stamp_makes_late(store, x_m):
    def aged(row, age_s, **fields):
        return replace(
            line(row, time=round(START_S - age_s, 4), delayed=False, x=x_m, **fields), report_ids=[row]
        )

    write(store, 1, aged(1, 1.9), line(2, status="delayed"))
    write(store, 0, published_s=START_S + 0.25)
    # A writer goes by the time before it is rounded, so it may leave the first of these unmarked.
    lines = [
        aged(3, 1.9601),
        aged(4, 1.7),
        aged(5, 1.5, first=3),
        aged(6, 1.9, first=1),
        aged(7, 1.9, first=2),
    ]
    outcome = write(store, 1, *lines, transactions=Transactions(first_fixes=[4]))
    assert outcome.verdicts[0].marked == [0, 2, 4]
    assert outcome.lines.locations() == [
        replace(each.location, published=START_S + 0.25, delayed=row in (0, 2, 4))
        for row, each in enumerate(lines)
    ]


def test_a_slower_part_s_lines_get_the_epoch_in_force_unless_their_frame_has_ended(store):
    for names in ("ab", "ab", "a", ""):
        store.calibrate(Calibration(tuple(map(Frame, names))))
    write(store, 0, epoch=3)
    store.restart()
    (kept,) = write(store, 1, line(1, 1, frame="a", solved_epoch=1), epoch=1).lines.locations()
    assert (kept.epoch, kept.solved_epoch, store.state.epoch) == (3, 1, 3)
    (verdict,) = write(store, 1, line(2, 2, frame="b"), epoch=2).verdicts
    assert (verdict.cursors, verdict.least_epoch) == ([0], 3)
    assert len(write(store, 1, line(2, first=1, status="retracted", frame="b"), epoch=2).lines) == 1


def test_a_checkpoint_counts_only_if_no_transaction_of_its_batch_is_void(store):
    write(store, 0, line(1, 7), checkpoint=b"first")
    write(store, 1, line(1, 7), line(2, 8), checkpoint=b"second", regions=[region("r1")])
    assert (store.state.checkpoints, store.state.regions) == ({0: b"first"}, [region("r1")])


@pytest.mark.parametrize("is_overtaken", [False, True])
def test_a_pipelined_batch_is_void_unless_the_one_before_it_stood_as_written(store, is_overtaken):
    write(store, 0, *[line(1, 7)] * is_overtaken)
    write(store, 1, line(1, 8))
    store.restart()
    assert len(write(store, 1, line(2, 9), is_pipelined=True).lines) == (not is_overtaken)


def test_only_the_regions_that_have_changed_are_written(store):
    write(store, 0, regions=[region("r0")])
    write(store, 1, regions=(before := [region("r1"), region("r2"), region("r3")]))
    after = [region("r1", published=START_S + 1), region("r3", "degraded", START_S + 1)]
    assert write(store, 1, regions=after, earlier_regions=before).regions == [
        region("r0"),
        before[0],
        after[1],
    ]


def test_a_former_part_is_forgotten_once_every_other_has_a_checkpoint_of_the_new_plan(store):
    plan(store, 0, 1, 2)
    write(store, 2, checkpoint=b"debts", regions=[region("r2")], plan=2)
    plan(store, 0, 1)
    write(store, 0, checkpoint=b"new", plan=3)
    write(store, 1, checkpoint=b"old", plan=2)
    assert 2 in store.state.checkpoints
    assert write(store, 1, checkpoint=b"new", plan=3).regions == [] and 2 not in store.state.checkpoints


@pytest.mark.parametrize("is_merged", [False, True])
def test_a_region_that_goes_back_to_its_former_part_does_not_go_back_in_time(store, is_merged):
    plan(store, 0, 1)
    write(store, 0, regions=[region("r1")])
    write(store, 1, regions=[region("r1", "degraded", START_S + 5)], published_s=START_S + 5)
    if is_merged:
        plan(store, 0)
        outcome = write(store, 0, checkpoint=b"new", plan=3, published_s=START_S + 9)
    else:
        outcome = write(store, 1, regions=[], published_s=START_S + 9)
    assert outcome.regions == [region("r1", published=START_S + 9)]


def test_a_restarted_node_judges_a_batch_without_its_archive_and_voids_one_that_is_too_old(store):
    write(store, 0, line(1, 7))
    store.restart()
    store.archive.lines = None
    assert write(store, 1, line(1, 7), line(2, 8)).verdicts[0].cursors == [0, BASE + 2]
    for later_s, cursor in ((10, BASE + 3), (20, 0)):
        assert write(store, 1, line(1, later_s), published_s=START_S + later_s).verdicts[0].cursors == [
            cursor
        ]


def test_a_node_that_rejoins_among_racing_batches_gives_the_same_verdicts_with_no_further_segment(
    store, tmp_path, monkeypatch
):
    monkeypatch.setattr("soundfix.store.segments.lines.SEGMENT_LINES", 256)
    for second in range(30):
        rows = range(100 * second + 1, 100 * second + 101)
        write(store, 0, *(line(row, row) for row in rows), published_s=START_S + second)
    store._fence(part_seat(1))
    store.flush()
    while sealed := write_next(store.archive.blocks, lambda: store.state.position, set()):
        store.writer.list_sealed(sealed)
    store.restart()
    # It copies the SQLite file, and fetches only the segments that its check of the copy asks for.
    theirs, own = folder_of(store.path), folder_of(path := shutil.copy(store.path, tmp_path / "copy"))
    own.mkdir()
    with contextlib.closing(Archive(path, 0.0)) as archive:
        for _ in theirs.iterdir():
            try:
                read_newest(archive)
            except SegmentMissing as missing:
                shutil.copy(next(each for each in theirs.iterdir() if each.name in str(missing)), own)
    assert 1 < len(list(own.iterdir())) < len(list(theirs.iterdir()))
    with contextlib.closing(Store(path)) as rejoined:
        shutil.rmtree(own)
        rejoined.archive.lines = None
        for seen, stands in ((1200, [False, True]), (900, [False, False])):
            lines = line(seen + 1, 1201), line(seen + 2, 9000 + seen)
            (first,), (second,) = (write(each, 1, *lines).verdicts for each in (store, rejoined))
            assert first == second and list(map(bool, first.cursors)) == stands


class Reader:
    """A core's view of the feed, with its node's follower."""

    def __init__(self, store, *arrays):
        self.store, self.follower, self.inbox = store, Follower(store.ledger.feed), Inbox()
        history = MemoryHistory([])
        history.news, history.events_between = self.inbox.news, GroundLines(store.archive).events_between
        self.view = Published(history)
        self.follow(*arrays)

    def follow(self, *arrays):
        self.follower.follow(np.isin(np.arange(100), arrays))
        self.tell()

    def tell(self):
        if news := self.follower.take(self.store.archive.state()):
            self.inbox.add(news)

    def owners(self):
        self.tell()
        self.view.follow()
        self.view.recall(START_S)
        return self.view.owners


def test_cores_that_share_the_reading_of_lines_are_each_told_just_their_own(store, monkeypatch):
    monkeypatch.setattr(routing, "_KEPT_LINES", 16)
    draw, feed, masks, told = np.random.default_rng(1), store.ledger.feed, {}, {}
    followers, num_compared = [Follower(feed) for _ in range(11)], 0
    for row in range(1, 400):
        labels = np.array([(array, 1, 1) for array in draw.choice(30, 3)], np.int64).tobytes()
        write(store, 0, Revision(location(BASE + row), [3 * row, 3 * row + 1, 3 * row + 2], labels))
        for number in np.flatnonzero(draw.random(11) < np.geomspace(1, 0.05, 11)):
            if is_new := number not in masks or draw.random() < 0.05:
                followers[number] = Follower(feed) if draw.random() < 0.5 else followers[number]
                masks[number] = None if draw.random() < 0.1 else draw.random(draw.integers(1, 40)) < 0.2
                followers[number].follow(masks[number])
            lines = following._decode(followers[number].take(store.state)).lines()
            if not is_new:
                own = feed.lines.between(told[number], store.state.cursor).concerning(masks[number])
                assert lines.heads["cursor"].tolist() == own.heads["cursor"].tolist()
                num_compared += len(own)
            told[number] = store.state.cursor
    assert num_compared > 1000


def test_a_core_is_told_of_its_own_arrays_lines_and_of_their_retractions_before_the_archive_has_them(store):
    near, far = Reader(store, 2), Reader(store, 3)
    write(store, 0, line(1, 1, 2))
    assert near.owners() == dict.fromkeys([1, 2], name_of("e", BASE + 1))
    outcome = write(store, 0, line(2, first=1, status="retracted", freed=[1, 2]))
    assert near.owners() == far.owners() == far.view.events == {}
    store.flush()
    pages = [GroundLines(store.archive).page_before(BASE + 9, np.arange(9) == array) for array in (2, 3)]
    assert pages[0].lines[1:] == as_revisions(outcome.lines) and pages[1].lines == []


@pytest.mark.parametrize("is_archived", [False, True])
def test_a_core_that_gains_an_array_knows_its_events_as_they_now_stand(store, is_archived):
    reader = Reader(store, 1)
    write(store, 0, line(1, 1, 2), line(2, 4))
    assert set(reader.owners()) == {1, 2}
    write(store, 0, line(3, 2, first=1, freed=[1]))
    reader.tell()
    write(store, 0, line(4, 3, first=1, freed=[2]))
    if is_archived:
        reader.tell()
        store.flush()
    reader.follow(1, 2, 4)
    assert reader.owners() == {4: name_of("e", BASE + 2)}
    reader.follow(1)
    assert reader.owners() == {}


def test_lines_that_were_sifted_for_some_arrays_serve_fewer_and_are_sifted_again_for_others(store):
    write(store, 0, line(1, 1), line(2, 2), line(3, 3))
    store.flush()
    lines = GroundLines(store.archive)
    for arrays in ([1, 2], [2], [1, 2], [2, 3], [1]):
        found = lines.events_between(START_S - 60, START_S + 60, BASE + 9, np.isin(np.arange(9), arrays))
        assert [each.report_ids[0] for each in found] == arrays


def test_a_core_reads_the_same_head_as_the_whole_state_gives(store):
    reader = HeadReader()
    for part, state, checkpoint in (
        (0, "healthy", None),
        (1, "healthy", b"a"),
        (0, "degraded", b"b"),
        (1, None, b"c"),
    ):
        regions = state and [region(f"r{part}", state)]
        write(store, part, line(store.state.cursor - BASE + 1), regions=regions, checkpoint=checkpoint)
        store.flush()
        head = reader.read([block for (block,) in store.archive.essential("state")])
        assert head == store.archive.state().head()
    assert head.checkpoints == {0: b"b", 1: b"c"} and len(head.regions) == 2
