"""The feed's lines as Server-Sent Events, as one kind of token is sent them. No I/O."""

import itertools
from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np

from soundfix.connectors.sections import Section
from soundfix.feed.packed.lines import PackedLines
from soundfix.model.location import Location
from soundfix.model.name_table import NameTable
from soundfix.store.ledger.settings import Role
from soundfix.web.sections import stand_in

Text = bytes | memoryview


class Events(NamedTuple):
    """Some lines, each as an unnamed event, end to end. So a stream that wants them all needs no copy."""

    text: memoryview
    edges: list[int]
    """Where each line's event begins, with one edge more for the end."""

    @classmethod
    def of(
        cls,
        lines: PackedLines,
        array_names: NameTable,
        role: Role,
        own_sections: tuple[Section, ...] = (),
        judged_by: Sequence[Location] = (),
    ) -> Self:
        """`judged_by` has the places that decide their sections, if those may not be the published ones."""
        text, edges = lines.written(array_names if role == "admin" else None, True)
        events = cls(text.data, edges.tolist())
        if not own_sections:
            return events
        each, cursors = events.each(), lines.heads["cursor"].tolist()
        for row, line in enumerate(judged_by or lines.locations()):
            if other := stand_in(own_sections, line):
                each[row] = b"id: %d\ndata: %b\n\n" % (cursors[row], other)
        return cls(memoryview(b"".join(each)), [0, *itertools.accumulate(map(len, each))])

    @classmethod
    def of_some(
        cls,
        lines: PackedLines,
        shares: Sequence[Sequence[int]],
        array_names: NameTable,
        role: Role,
        own_sections: tuple[Section, ...],
    ) -> Self:
        """Write only the lines in some lists of rows. The other rows are left empty."""
        if len(lines) in map(len, shares) or len(rows := sorted(set().union(*shares))) == len(lines):
            return cls.of(lines, array_names, role, own_sections)
        text, edges = cls.of(lines.take(rows), array_names, role, own_sections)
        return cls(text, np.take(edges, np.searchsorted(rows, np.arange(len(lines) + 1))).tolist())

    def each(self) -> list[bytes]:
        """Return a copy of each."""
        text = self.text
        return [text[start:stop].tobytes() for start, stop in itertools.pairwise(self.edges)]

    def at(self, rows: Sequence[int]) -> Text:
        """Return those in some rising rows."""
        text, edges = self
        if rows[-1] - rows[0] == len(rows) - 1:
            return text[edges[rows[0]] : edges[rows[-1] + 1]]
        return b"".join([text[edges[row] : edges[row + 1]] for row in rows])


def location_events(
    lines: PackedLines,
    array_names: NameTable,
    role: Role,
    own_sections: tuple[Section, ...] = (),
    judged_by: Sequence[Location] = (),
) -> list[bytes]:
    """Return each of the `Events` of some lines."""
    return Events.of(lines, array_names, role, own_sections, judged_by).each()
