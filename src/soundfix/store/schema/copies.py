"""Which further senders have brought a stored report, so that it outlasts the withdrawal of the first.

Each sender's first copy is kept. One that differs from the stored report is also stored whole, as a reserve:
a report with an id of its own, which does not count. Once the first sender is withdrawn, the earliest copy
that is not withdrawn decides which one report counts.
"""

import numpy as np

from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.jit import brief
from soundfix.model.report import NUM_MEASUREMENTS, REPORT_BITS
from soundfix.site.feed.withdrawals import is_reserve
from soundfix.site.storage.repeats import IDENTITY, is_same_report
from soundfix.store.schema.blocks import join

COPY = np.dtype(
    [
        ("id", "i8"),  # of the stored report
        ("owner", "i4"),  # its sender
        ("sender", "i4"),
        ("first_s", "f8"),  # its first receipt
        ("received_s", "f8"),  # the copy's
        ("next_id", "i8"),  # the site's next report when it came: its own reserve, if it has one
        ("differs", "?"),
    ]
)


def copies_among(deliveries: Table, stored: Table) -> tuple[Ints, Table]:
    """Return the places of the deliveries that are copies, and a `COPY` that names each one's original.

    Both are `REPORT` rows with the site's numbers. Sender 0, which is not known, has and brings no copies.
    """
    order = stored["array_time_s"].argsort(kind="stable")
    starts = stored["array_time_s"][order].searchsorted(deliveries["array_time_s"])
    places, copies = np.empty(len(deliveries), np.int64), np.zeros(len(deliveries), COPY)
    count = _match(deliveries, stored, order, starts, places, copies)
    return places[:count], copies[:count]


@brief
def _match(
    deliveries: Table,
    stored: Table,
    order: Ints,
    starts: Ints,
    places: Ints,
    copies: Table,
) -> int:
    count, delivered_bits, stored_bits = 0, deliveries.view(REPORT_BITS), stored.view(REPORT_BITS)
    for place in range(len(deliveries)):
        row, found = deliveries[place], -1
        for other in order[starts[place] :]:
            if stored[other]["array_time_s"] != row["array_time_s"]:
                break
            if stored[other]["sender"] > 0 and is_same_report(stored[other], row):
                found = other
        if found < 0 or row["sender"] == 0 or row["sender"] == stored[found]["sender"]:
            continue
        # Bits are compared, by which a missing measurement equals itself.
        own, first, copy = delivered_bits[place], stored_bits[found], copies[count]
        copy["id"], copy["owner"], copy["first_s"] = first["id"], first["sender"], first["received_s"]
        differs = own["kind"] != first["kind"] or own["array_time_s"] != first["array_time_s"]
        for column in range(NUM_MEASUREMENTS):
            differs |= own["measurements"][column] != first["measurements"][column]
        copy["differs"], places[count], count = differs, place, count + 1
    return count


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
