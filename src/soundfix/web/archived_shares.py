"""Catches up the filtered clients that are further behind than the lines in memory.

The archive keeps lines in the feed's order, so finding one client's means reading the whole site's. One pass
therefore serves all the clients that have reached a page. Once there is much of that, it runs outside the
node's process and at low priority. So any number of clients cost one page at a time.
"""

import asyncio
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from soundfix.feed.packed.lines import PackedLines
from soundfix.store.archive.reader import Archive
from soundfix.store.queries.events import lines_between
from soundfix.web.catching_up import CatchingUp
from soundfix.web.filters import FeedFilter, FilterIndex

if TYPE_CHECKING:  # The process that reads the archive imports this module, and needs no service.
    from soundfix.cluster.service import Service

_PAGE_LINES = 16_384  # The archive takes 0.15 s for so many.
_MOST_COPIED_LINES = 16 * _PAGE_LINES  # A page ends early if its filters' shares would add up to more.
_MOST_PAGES_WAITED = 8  # A client waits for those who are so little further behind, and they go on together.


class Share(NamedTuple):
    """What a client is due of some stretch of the feed."""

    lines: PackedLines
    last: int
    """The cursor at which that stretch ends."""


class _Wish(NamedTuple):
    wanted: FeedFilter
    after: int


class ArchivedShares:
    """One node's. Clients are served in turn, so one that is far behind holds up no other."""

    def __init__(self, service: "Service", catching_up: CatchingUp) -> None:
        self._service, self._catching_up = service, catching_up
        self._wishes: dict[asyncio.Future[Share], _Wish] = {}
        self._reading: asyncio.Task[None] | None = None

    async def next(self, wanted: FeedFilter, after: int) -> Share:
        """Return a filter's share of some lines that follow a cursor. The archive must have the first."""
        loop = asyncio.get_running_loop()
        answer: asyncio.Future[Share] = loop.create_future()
        self._wishes[answer] = _Wish(wanted, after)
        if self._reading is None or self._reading.done():
            self._reading = loop.create_task(self._keep_reading())
        try:
            return await answer
        finally:
            del self._wishes[answer]

    async def _keep_reading(self) -> None:
        await self._catching_up.step()
        while cursors := [wish.after for answer, wish in self._wishes.items() if not answer.done()]:
            least = cursors[0] - _MOST_PAGES_WAITED * _PAGE_LINES
            await self._read(min(cursor for cursor in cursors if cursor >= least))
            # This step follows those in which the clients are sent their lines, so they have asked again.
            await asyncio.sleep(0)
            await self._catching_up.step()

    async def _read(self, cursor: int) -> None:
        after, last = self._service.feed.archived_span(cursor, _PAGE_LINES)
        stop = max(last, cursor + 1)
        wishes = {answer: wish for answer, wish in self._wishes.items() if cursor <= wish.after < stop}
        filters = list({wish.wanted for wish in wishes.values()})
        try:
            found, end = await self._service.feed.replay(_shares_between, after, last, filters)
        except Exception as error:  # Each client's own task raises it again.
            for answer in (each for each in wishes if not each.done()):
                answer.set_exception(error)
            return
        shares = dict(zip(filters, found, strict=True))
        for answer, wish in wishes.items():
            # One that is beyond the end of a page which was cut short waits for a later page.
            if not answer.done() and (end == last or wish.after < end):
                answer.set_result(Share(lines_past(shares[wish.wanted], wish.after), end))


def lines_past(lines: PackedLines, cursor: int) -> PackedLines:
    """Return those that follow a cursor, with no copy."""
    return lines[int(lines.heads["cursor"].searchsorted(cursor, "right")) :]


def _shares_between(
    archive: Archive, after: int, last: int, filters: list[FeedFilter]
) -> tuple[list[PackedLines], int]:
    """Return a copy of each filter's lines with after < cursor <= end, and an end no later than `last`."""
    index, page = FilterIndex(), lines_between(archive, after, last)
    for wanted in filters:
        index.add(wanted)
    shares = index.shares(page)
    copies = np.zeros(len(page), np.int64)
    for rows in shares.values():
        copies[rows] += 1
    count = max(int(copies.cumsum().searchsorted(_MOST_COPIED_LINES, "right")), 1)
    kept = ([row for row in shares.get(wanted, ()) if row < count] for wanted in filters)
    return [PackedLines.join([page.lines.take(own)]) for own in kept], after + count if count < len(
        page
    ) else last
