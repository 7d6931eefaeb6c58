"""Which further senders have brought a stored report, so that it outlasts the withdrawal of the first.

Each sender's first copy is kept. One that differs from the stored report is also stored whole, as a reserve:
a report with an id of its own, which does not count. Once the first sender is withdrawn, the earliest copy
that is not withdrawn decides which one report counts.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.report import REPORT
from soundfix.site.feed.withdrawals import is_reserve
from soundfix.site.storage.repeats import IDENTITY, among
from soundfix.store.blocks import join

COPY = np.dtype(
    [
        ("id", "i8"),  # of the stored report
        ("owner", "i4"),  # its sender
        ("sender", "i4"),
        ("first_s", "f8"),  # its receipt
        ("received_s", "f8"),
        ("next_id", "i8"),  # the site's next report when it came: its own reserve, if it has one
        ("differs", "?"),
    ]
)
_CONTENT = [name for name in REPORT.names or () if name not in ("id", "received_s", "age_s", "sender")]
_PACKED = np.dtype([(name, REPORT[name]) for name in _CONTENT])


class Original(NamedTuple):
    """The stored report that a delivery repeats."""

    id: int
    owner: int
    first_s: float
    differs: bool


def originals_of(deliveries: Table, stored: Table) -> Iterator[tuple[int, Original]]:
    """Yield the row of each delivery that is a copy, and what it repeats.

    Both are `REPORT` rows with the site's numbers. Sender 0, which is not known, has and brings no copies.
    """
    stored = stored[among(stored, deliveries) & (stored["sender"] > 0)]
    origins = stored[["id", "sender", "received_s"]].tolist()
    known = dict(zip(_identities(stored), zip(origins, _contents(stored), strict=True), strict=True))
    rows = zip(_identities(deliveries), _contents(deliveries), deliveries["sender"].tolist(), strict=True)
    for row, (identity, content, sender) in enumerate(rows):
        if identity in known:
            (report_id, owner, first_s), first_content = known[identity]
            if sender not in (0, owner):
                yield row, Original(report_id, owner, first_s, content != first_content)


def not_in_reserve(deliveries: Table, stored: Table) -> Mask:
    """Return which deliveries have no reserve of their sender's, among the stored or in an earlier row."""
    reserves = stored[is_reserve(stored)]
    taken = set(zip(_identities(reserves), (-reserves["sender"]).tolist(), strict=True))
    found = np.zeros(len(deliveries), np.bool_)
    for row, key in enumerate(zip(_identities(deliveries), deliveries["sender"].tolist(), strict=True)):
        found[row] = key not in taken
        taken.add(key)
    return found


def standing_in(copies: Table) -> Ints:
    """Return the id of the report that counts for each withdrawn one, given the copies that count."""
    if not copies["differs"].any():
        return copies["id"]
    rows = copies[np.lexsort([copies["differs"], copies["next_id"], copies["id"]])]
    rows = rows.compress(np.diff(rows["id"], prepend=-1) != 0)
    return np.where(rows["differs"], rows["next_id"], rows["id"])


def succeeding(copies: Table) -> tuple[Ints, Table]:
    """Given the differing copies of lost reports, return each one's first reserve, and the others as its."""
    rows = copies[np.lexsort([copies["next_id"], copies["id"]])]
    is_first = np.diff(rows["id"], prepend=-1) != 0
    firsts = rows[is_first][np.cumsum(is_first) - 1]
    rows["id"], rows["owner"], rows["first_s"] = firsts["next_id"], firsts["sender"], firsts["received_s"]
    return rows["id"][is_first], rows[~is_first]


def merged(tables: list[Table]) -> Table:
    """Return the first `COPY` of each report by each sender, in order of id."""
    rows = join(tables, COPY)
    rows = rows[
        np.lexsort([rows["differs"], rows["next_id"], rows["received_s"], rows["sender"], rows["id"]])
    ]
    return rows.compress((np.diff(rows["id"], prepend=-1) != 0) | (np.diff(rows["sender"], prepend=-1) != 0))


def _identities(reports: Table) -> list[tuple[int, int, int, float]]:
    return list(reports[IDENTITY].tolist())


def _contents(reports: Table) -> list[bytes]:
    """As bytes, by which a missing measurement equals itself."""
    return [row.tobytes() for row in reports[_CONTENT].astype(_PACKED)]
