"""Which further senders have brought a stored report, so that it outlasts the withdrawal of the first.

A delivery is a copy only if it says all that the stored report does. Each sender's first is kept.
"""

from collections.abc import Iterator

import numpy as np

from soundfix.model.arrays import Table
from soundfix.model.report import REPORT
from soundfix.site.repeats import among
from soundfix.store.blocks import join

COPY = np.dtype(
    [
        ("id", "i8"),  # of the stored report
        ("owner", "i4"),  # its sender
        ("sender", "i4"),
        ("first_s", "f8"),  # its receipt
        ("received_s", "f8"),
    ]
)
_CONTENT = [name for name in REPORT.names or () if name not in ("id", "received_s", "sender")]
_PACKED = np.dtype([(name, REPORT[name]) for name in _CONTENT])


def originals_of(deliveries: Table, stored: Table) -> Iterator[tuple[int, int, int, float]]:
    """Yield the row of each delivery that is a copy, and the id, sender and receipt of its stored report.

    Both are `REPORT` rows with the site's numbers. Sender 0, which is not known, has and brings no copies.
    """
    stored = stored[among(stored, deliveries) & (stored["sender"] != 0)]
    known = dict(zip(_contents(stored), stored[["id", "sender", "received_s"]].tolist(), strict=True))
    for row, (content, sender) in enumerate(zip(_contents(deliveries), deliveries["sender"], strict=True)):
        if (original := known.get(content)) and sender not in (0, original[1]):
            yield (row, original[0], original[1], original[2])


def merged(tables: list[Table]) -> Table:
    """Return the first `COPY` of each report by each sender, in order of id."""
    rows = join(tables, COPY)
    rows = rows[np.lexsort([rows["received_s"], rows["sender"], rows["id"]])]
    return rows.compress((np.diff(rows["id"], prepend=-1) != 0) | (np.diff(rows["sender"], prepend=-1) != 0))


def _contents(reports: Table) -> list[bytes]:
    """As bytes, by which a missing measurement equals itself."""
    return [row.tobytes() for row in reports[_CONTENT].astype(_PACKED)]
