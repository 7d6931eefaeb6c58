"""Several writers share the feed, each with a stale view of it. The ledger must keep it as if there were one.

`SOUNDFIX_SEEDS=500` runs more seeds than the usual ten.
"""

import contextlib
import itertools
import os
import random
from collections import Counter
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from soundfix.feed.history import Batch, Revision, Transactions
from soundfix.feed.packed.packing import pack
from soundfix.model.ids import make_id, number_of
from soundfix.store.feed import races
from soundfix.store.feed.stamping import stamped
from soundfix.store.feed.steps import encode_steps
from soundfix.store.queries.events import as_revisions
from soundfix.store.schema.records import LEADER, Feed
from tests.support.store.ledgers import BASE, START_S, Store, location

MOST_UNSEEN = 24
MOST_TOUCHES = 64


class Breach(Exception):
    pass


class View:
    """The feed up to a cursor. It refuses a line that a sole writer could not have written next."""

    def __init__(self, lines=()):
        self.cursor, self.events, self.owners, self.incidents = BASE, {}, {}, []
        for line in lines:
            self.take(line)

    def take(self, line):
        at, self.cursor = line.location, self.cursor + 1
        old = self.events.get(at.event)
        for each in old.report_ids if old else ():
            del self.owners[each]
        if at.incident == make_id("i", self.cursor):
            self.incidents.append(at.incident)
        promises = {
            "cursors rise by one": at.cursor == str(self.cursor),
            "an id is the first line's cursor": old or at.event == make_id("e", self.cursor),
            "an incident has a first line": at.incident in self.incidents,
            "revisions rise by one": at.revision == (old.location.revision + 1 if old else 1),
            "a report is in one live event": self.owners.keys().isdisjoint(line.report_ids),
            "an heir is live": at.merged_into is None or at.merged_into in self.owners.values(),
        }
        for promise in (promise for promise, is_kept in promises.items() if not is_kept):
            raise Breach(promise)
        self.events[at.event] = line
        self.owners.update(dict.fromkeys(line.report_ids, at.event))

    @property
    def live(self):
        return sorted(set(self.owners.values()))


class Draft:
    """One writer's batch, made on the lines that it has read."""

    def __init__(self, read, now_s=START_S, x=0.0):
        self.view, self.seen, self.now_s, self.x = View(read), BASE + len(read), now_s, x
        self.lines, self.transactions = [], Transactions([], {})

    def transact(self, event, report_ids=(), heir=None, incident=None):
        """Give an event, or a new one, just these reports, which any other event loses first."""
        start, view = len(self.lines), self.view
        for rival in sorted({view.owners.get(each, event) for each in report_ids} - {event}):
            self._write(rival, sorted(set(view.events[rival].report_ids).difference(report_ids)))
        self._write(event, list(report_ids), heir, incident)
        self.transactions.joined.extend(range(start + 1, len(self.lines)))
        return self

    def _write(self, event, report_ids, heir=None, incident=None):
        cursor, old = self.view.cursor + 1, self.view.events.get(event)
        if old and (freed := sorted(set(old.report_ids).difference(report_ids))):
            self.transactions.freed[len(self.lines)] = freed
        at = location(
            cursor,
            event and number_of(event),
            revision=old.location.revision + 1 if old else 1,
            status="located" if report_ids else "retracted",
            incident=incident or (old.location.incident if old else make_id("i", cursor)),
            merged_into=heir,
            published=self.now_s,
            x=self.x,
        )
        self.lines.append(Revision(at, report_ids))
        self.view.take(self.lines[-1])

    def packed(self):
        return pack(self.lines, (), 0, self.now_s)

    def step(self, epoch=0):
        return next(encode_steps(Batch(epoch, self.now_s, self.lines, transactions=self.transactions)))

    def naive_verdicts(self, unseen):
        """The rule as it is stated, pair by pair."""

        def touched(line):
            return {line.location.event, line.location.merged_into, *line.report_ids} - {None}

        def rests_on(row, void):
            shared = touched(self.lines[row]) & {
                *touched(self.lines[void]),
                *self.transactions.freed.get(void, ()),
            }
            return shared or self.lines[row].location.incident == make_id("i", self.seen + 1 + void)

        raced = {
            key
            for line in unseen
            for key in touched(line)
            if isinstance(key, int) or number_of(key) <= self.seen
        }
        rows, void = range(len(self.lines)), []
        deal_numbers = np.cumsum([row not in self.transactions.joined for row in rows])
        for _, group in itertools.groupby(rows, deal_numbers.__getitem__):
            transaction = list(group)
            if any(
                touched(self.lines[row]) & raced or any(rests_on(row, each) for each in void)
                for row in transaction
            ):
                void += transaction
        is_recent = len(unseen) <= MOST_UNSEEN and sum(map(len, map(touched, unseen))) <= MOST_TOUCHES
        return [is_recent and row not in void for row in rows]

    def as_committed(self, cursors, published_s):
        """Return what the lines that stand must read, once they have these cursors."""
        names = {
            make_id(letter, self.seen + 1 + row): make_id(letter, cursor)
            for row, cursor in enumerate(cursors)
            for letter in "ei"
        }

        def renamed(at, cursor):
            ids = {field: getattr(at, field) for field in ("event", "incident", "merged_into")}
            ids = {field: names.get(name, name) for field, name in ids.items()}
            return replace(at, cursor=str(cursor), published=published_s, **ids)

        pairs = zip(self.lines, cursors, strict=True)
        return [Revision(renamed(line.location, cursor), line.report_ids) for line, cursor in pairs if cursor]


def random_draft(rng, read, turn):
    # A third is no whole number of centimetres, so such lines are stored as text.
    draft = Draft(read, START_S + turn / 4 + rng.uniform(-2, 2), rng.choice([1.25, 1 / 3]))
    for _ in range(rng.randint(1, 4)):
        live, reports = draft.view.live[-8:], range(turn // 4, turn // 4 + 24)
        if len(live) > 1 and rng.random() < 0.25:
            event, heir = rng.sample(live, 2)
            draft.transact(event, heir=rng.choice([heir, heir, None]))
        else:
            incident = rng.choice([None, None, *draft.view.incidents[-2:]])
            report_ids = sorted(rng.sample(reports, rng.randint(1, 3)))
            draft.transact(rng.choice([None] * 6 + live), report_ids, incident=incident)
    return draft


def simulate(path, seed):
    """Writers read, write and crash, while the node archives, forgets, crashes and applies its log again."""
    rng, counts, feed, truth, log, flying, published_s = (
        random.Random(seed),
        Counter(),
        [],
        View(),
        [],
        {},
        0.0,
    )
    with contextlib.closing(Store(path)) as store:
        store.claim(LEADER)
        store.flush()
        for turn in range(400):
            writer, chance = rng.randrange(2 + seed % 4), rng.random()
            if chance < 0.06:
                store.flush()
                store.ledger.feed.lines.forget(store.state.cursor - rng.randrange(5))
            elif chance < 0.1:
                store.close()
                store._open()
                for position, record, cursors, lines in (
                    each for each in log if each[0] > store.state.position
                ):
                    again = store.ledger.apply(position, record)
                    assert (again.verdicts[0].cursors, as_revisions(again.lines)) == (cursors, lines)
                    counts["applied again"] += 1
            elif writer not in flying:
                flying[writer] = random_draft(rng, feed[: len(feed) - rng.choice([0, 0, 3])], turn)
            elif chance < 0.2:
                # The writer crashes and starts again. Its batch may still land, however late.
                flying[-turn] = flying.pop(writer)
            else:
                draft = flying.pop(min(flying) if chance < 0.3 else writer)
                outcome = store.apply(record := Feed(1, len(log), [draft.step()]))
                cursors, lines = outcome.verdicts[0].cursors, as_revisions(outcome.lines)
                for line in lines:
                    truth.take(line)
                unseen = feed[draft.seen - BASE :]
                published_s = max(published_s, draft.now_s)
                assert lines == draft.as_committed(cursors, published_s)
                counts["misjudged"] += list(map(bool, cursors)) != draft.naive_verdicts(unseen)
                counts.update(
                    "void" if not cursor else "overtaken" if unseen else "first" for cursor in cursors
                )
                feed += lines
                log.append((store.state.position, record, cursors, lines))
        store.restart()
        assert as_revisions(store.archive.lines(range(BASE + 1, store.state.cursor + 1))) == feed
    return counts


@pytest.fixture(autouse=True)
def short_memory(monkeypatch):
    monkeypatch.setattr("soundfix.store.schema.state.MOST_UNSEEN_LINES", MOST_UNSEEN)
    monkeypatch.setattr(races, "MOST_UNSEEN_TOUCHES", MOST_TOUCHES)
    monkeypatch.setattr("soundfix.store.feed.ledger._MOMENT_S", 1000.0)


@pytest.mark.parametrize("seed", range(int(os.environ.get("SOUNDFIX_SEEDS", 10))))
def test_racing_writers_make_a_feed_that_one_could_have_written_through_any_crash(tmp_path, seed):
    counts = simulate(tmp_path / "archive", seed)
    assert counts["misjudged"] == 0
    assert min(counts[each] for each in ("void", "overtaken", "applied again")) > 0


def every_transaction(view):
    subsets = [each for size in (1, 2, 3) for each in itertools.combinations(range(3), size)]
    yield from itertools.product([None, *view.live], subsets)
    yield from ((event, (), heir) for event in view.live for heir in [None, *view.live] if heir != event)


@pytest.mark.parametrize(
    "held", [[], [[0]], [[0, 1]], [[0, 1, 2]], [[0], [1]], [[0, 1], [2]], [[0], [1], [2]]]
)
def test_no_transaction_can_overtake_any_two_others_and_break_a_promise(held):
    """Up to symmetry, these are all the ways in which events can hold three reports."""
    start = Draft([])
    for report_ids in held:
        start.transact(None, report_ids)
    winners = [
        (Draft(start.lines).transact(*transaction), races.Touches())
        for transaction in every_transaction(start.view)
    ]
    for winner, unseen in winners:
        unseen.add(winner.packed())
    for first in every_transaction(start.view):
        for second in every_transaction(Draft(start.lines).transact(*first).view):
            written = (late := Draft(start.lines).transact(*first).transact(*second)).packed()
            for winner, unseen in winners:
                stands = unseen.standing(written, late.transactions, late.seen)
                if stands.any():
                    kept, _, _ = stamped(written, stands, [], winner.view.cursor, 0, START_S)
                    assert (
                        View([*start.lines, *winner.lines, *as_revisions(kept)]).cursor > winner.view.cursor
                    )


@pytest.mark.parametrize(
    "weakened",
    [
        lambda rule, lines, transactions, *_: np.ones(len(lines), bool),
        lambda rule, lines, transactions, *rest: rule(lines, replace(transactions, freed={}), *rest),
    ],
    ids=["no rule", "no heed of the reports that a void transaction would have freed"],
)
def test_the_simulation_finds_a_breach_of_a_weakened_rule(tmp_path, monkeypatch, weakened):
    rule = races.Touches.standing
    monkeypatch.setattr(races.Touches, "standing", lambda self, *rest: weakened(partial(rule, self), *rest))
    with pytest.raises(Breach):
        for seed in range(10):
            simulate(tmp_path / str(seed), seed)


def test_a_batch_is_void_whole_if_it_is_ahead_of_the_feed_or_names_an_epoch_that_is_not_stored(tmp_path):
    first = Draft([]).transact(None, [1])
    with contextlib.closing(Store(tmp_path / "archive")) as store:
        store.claim(LEADER)
        outcome = store.apply(
            Feed(1, 0, [Draft(first.lines).transact(None, [2]).step(), first.step(1), first.step()])
        )
    assert outcome.taken and [each.cursors for each in outcome.verdicts] == [[0], [0], [BASE + 1]]
