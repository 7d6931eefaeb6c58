"""A stretch of the feed, as those who follow it are given it."""

import functools
from collections.abc import Callable, Iterator, Sequence

import msgspec
import numpy as np

from soundfix.feed.packed.lines import PackedLines
from soundfix.feed.packed.outlines import Outlines
from soundfix.feed.packed.packing import decode_location
from soundfix.model.arrays import Floats, Ints
from soundfix.model.location import Location
from soundfix.model.name_table import NameTable
from soundfix.store.queries.types import Line


def unpack(lines: PackedLines, array_names: Sequence[str] | NameTable) -> list[Line]:
    """Return each of some lines as an object, without its earlier revisions."""
    shown = lines.viewer_json()
    texts = zip(lines.heads["cursor"].tolist(), lines.json(array_names), shown, strict=True)
    return [Line(cursor, whole, decode_location(text), (), text) for cursor, whole, text in texts]


class Stretch:
    """Consecutive lines. Choose among them by their columns, since a `Line` costs far more than those.

    One that is made for some filters may leave out lines whose events have never yet come near those.
    """

    def __init__(
        self,
        lines: PackedLines,
        with_earlier: Callable[[PackedLines], PackedLines],
        array_names: Sequence[str] | NameTable,
    ) -> None:
        self.lines = lines
        self._with_earlier = with_earlier
        self._array_names = array_names

    @classmethod
    def of(cls, revisions: PackedLines, count: int, array_names: Sequence[str] | NameTable) -> "Stretch":
        """Return the last so many of some lines. The others are their earlier revisions."""
        return cls(revisions[len(revisions) - count :], lambda _: revisions, array_names)

    def __len__(self) -> int:
        return len(self.lines)

    def __iter__(self) -> Iterator[Line]:
        return iter(self.of_events(self.lines.heads["event"]))

    @property
    def last_cursor(self) -> int:
        """That of its last line. It must have one."""
        return int(self.lines.heads["cursor"][-1])

    @functools.cached_property
    def revisions(self) -> PackedLines:
        """The earlier lines of its events, and then its own."""
        return self._with_earlier(self.lines)

    @functools.cached_property
    def outlines(self) -> Outlines:
        """Those of the `revisions`."""
        return self.revisions.outlines()

    @functools.cached_property
    def northward(self) -> tuple[Floats, Ints]:
        """The y and the latitude of the `revisions`, as two rows, and the order of each."""
        norths = np.array([self.outlines.rows["y"], self.outlines.rows["lat"]])
        return norths, norths.argsort()

    @functools.cached_property
    def by_event(self) -> tuple[Ints, Ints]:
        """The events of the `revisions`, and their stable order."""
        events = self.revisions.heads["event"].copy()
        return events, events.argsort(kind="stable")

    def only(self, rows: Ints) -> "Stretch":
        """Return the lines in some rows. The stretch must be one that looks its earlier revisions up."""
        return Stretch(self.lines.take(rows), self._with_earlier, self._array_names)

    def of_events(self, events: Ints) -> list[Line]:
        """Return its lines of some events, each with its earlier revisions."""
        revisions = self.revisions
        rows = np.flatnonzero(np.isin(revisions.heads["event"], events))
        before, own = np.split(rows, [rows.searchsorted(len(revisions) - len(self))])
        known, lines = dict[str, tuple[Location, ...]](), []
        for at in revisions.take(before).locations():
            known[at.event] = (*known.get(at.event, ()), at)
        for line in unpack(revisions.take(own), self._array_names):
            lines.append(msgspec.structs.replace(line, earlier=known.get(line.location.event, ())))
            known[line.location.event] = (*lines[-1].earlier, line.location)
        return lines
