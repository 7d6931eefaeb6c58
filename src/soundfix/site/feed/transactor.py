"""Sees one writer's transactions through the ledger, which voids those that race with another part's.

A *transaction* is the lines that one piece of work writes, such as the arbitration of a proposal. The writer
has one batch of transactions on its way at a time. Meanwhile it writes nothing, and work waits here. After
the verdict the view is the committed feed, and the work of each void transaction is done again on that,
before any newer work.

A writer that has long had the feed to itself does not wait. It adds a few *pipelined* batches to its draft,
which the ledger voids if anything has come between after all.
"""

from collections.abc import Callable, Hashable, Iterable, Sized
from dataclasses import dataclass
from itertools import chain
from typing import Any, TypeVar

from soundfix.feed.history import Batch, History, Verdict
from soundfix.site.feed.published import Published, Taken
from soundfix.site.jobs import Steps

_ALONE_DRAFTS = (
    20  # A writer is pipelined once it has settled so many drafts, and no other has written a line.
)
_MOST_BATCHES = 12  # A draft ends after so many, so that one which is overtaken loses only about 0.2 s.

_Item = TypeVar("_Item")
Deal = tuple[Callable[..., object], tuple[Any, ...], Hashable]
"""Some work, its arguments and its subject, if any, such as a track. A later deal on that supersedes it.

Work reads the view afresh each time, so doing it again is harmless.
"""


@dataclass(slots=True)
class Bookmark:
    """The place in the feed by which all the work that was asked for before it has been committed."""

    cursor: int | None = None
    """None until that is known."""

    def is_in(self, history: History) -> bool:
        """Return whether a history, and so any job, has the feed up to here."""
        return self.cursor is not None and self.cursor <= history.head().cursor

    def until_in(self, history: History) -> Steps[int]:
        """Wait until it `is_in` a history, and return its cursor."""
        while self.cursor is None or not self.is_in(history):
            yield False
        return self.cursor


class Transactor:
    """One leader's. Each step calls `resume`, `transact_each`, any number of `transact`, and then `close`."""

    def __init__(self, published: Published, queued: Sized, flush: Callable[[], None]) -> None:
        """Work may leave lines `queued`, which `flush` adds to the draft before any other work is done."""
        self._published, self._queued, self._flush = published, queued, flush
        self._waiting: list[Deal] = []
        self._made: list[tuple[Deal, int]] = []
        """For each transaction of the draft: what to do if it is void, and its end row."""
        self._sent: list[Batch] = []
        self.num_sent = 0
        """So many of the draft's lines have gone into batches."""
        self._bookmarks, self._sent_bookmarks = list[Bookmark](), list[Bookmark]()
        self._least_epoch = self._num_alone = 0
        self.is_open = False
        """Whether lines may be written now."""

    @property
    def is_idle(self) -> bool:
        """Whether all that it was given has been committed."""
        return self._published.has_begun and not (self._waiting or self._published.draft)

    @property
    def joined(self) -> list[int]:
        """`Transactions.joined` for the lines that have not been sent."""
        starts = {0, *(stop for _, stop in self._made)}
        assert len(self._published.draft) in starts, "a line was written outside any transaction"
        return [
            row - self.num_sent
            for row in range(self.num_sent, len(self._published.draft))
            if row not in starts
        ]

    def follow(self) -> Taken | None:
        """Catch up with the committed feed, unless a verdict is still awaited."""
        own_cursor = self._published.cursor + self.num_sent
        if taken := self._published.follow(self._sent):
            self._num_alone = (
                self._num_alone + bool(self._sent) if self._published.cursor == own_cursor else 0
            )
        if taken and taken.verdict:
            self._take(taken.verdict)
        return taken

    def resume(self, epoch: int) -> None:
        """Open, if lines may be written by this epoch. Work that has waited is done with the next deals."""
        is_awaited = self._bookmarks or self._sent_bookmarks
        most_batches = _MOST_BATCHES if self._num_alone >= _ALONE_DRAFTS and not is_awaited else 1
        self.is_open = (
            self._published.has_begun and len(self._sent) < most_batches and epoch >= self._least_epoch
        )

    def transact(self, work: Callable[[], object]) -> None:
        """Do some work as soon as lines may be written, and again until it stands."""
        self.transact_each([(work, (), None)])

    def transact_each(self, deals: Iterable[Deal]) -> None:
        """Do the same for each of some deals. Those in a row with one kind of work may share a flush."""
        if not self.is_open:
            self._waiting += deals
            return
        waiting, self._waiting, last_work = self._waiting, [], None
        for deal in chain(waiting, deals):
            if (work := deal[0]) != last_work:
                last_work, _ = work, self._flush()
            work(*deal[1])
            self._made.append((deal, len(self._published.draft) + len(self._queued)))
        self._flush()

    def until_it_stands(self, correct: Callable[[_Item], Iterable[bool]], items: list[_Item]) -> Steps[None]:
        """Take the steps that correct each of some items, and again for those that wrote a void line.

        Each step is one transaction, so this must be advanced only while lines may be written.
        """
        while items:
            again, bookmark = dict[int, _Item](), Bookmark(0)
            for place, item in enumerate(items):
                for busy in chain(correct(item), [None]):
                    if (stop := len(self._published.draft)) > (self._made[-1][1] if self._made else 0):
                        self._made.append(((again.setdefault, (place, item), None), stop))
                        bookmark = self.bookmark()
                    if busy is not None:
                        yield busy
            while bookmark.cursor is None:
                yield False
            items = list(again.values())

    def bookmark(self) -> Bookmark:
        """Return one for the present moment."""
        if self.is_idle:
            return Bookmark(self._published.cursor)
        self._bookmarks.append(Bookmark())
        return self._bookmarks[-1]

    def close(self, batch: Batch | None) -> None:
        """End a step in which lines could be written. Any new ones have gone into this batch."""
        self._sent_bookmarks += self._bookmarks
        self._bookmarks, self.is_open = [], False
        if batch and batch.revisions:
            self._sent.append(batch)
            self.num_sent = len(self._published.draft)
        elif not self._sent:
            self._made = []
            self._place_bookmarks()

    def _take(self, verdict: Verdict) -> None:
        made, self._least_epoch = self._made, verdict.least_epoch
        self._made, self._sent, self.num_sent = [], [], 0
        if all(cursors := verdict.cursors):
            self._place_bookmarks()
            return
        again, start, first_void = list[Deal](), 0, cursors.index(0)
        for deal, stop in made:
            if start < stop and cursors[start]:
                again = [each for each in again if deal[2] is None or each[2] != deal[2]]
            elif stop > first_void:
                # Work that wrote nothing may have found a void line that made it needless.
                again.append(deal)
            start = stop
        self._waiting[:0], self._bookmarks[:0] = again, self._sent_bookmarks
        self._sent_bookmarks = []

    def _place_bookmarks(self) -> None:
        while self._sent_bookmarks:
            self._sent_bookmarks.pop().cursor = self._published.cursor
