"""When the reports that another history has given back were first received.

`received_s` never falls as the id rises, so such a report is stored with the time at which it came back.
Withdrawals and retirements must go by the time at which the other history took it. The ledger keeps that
in a setting for each record, as runs of ids that share it.
"""

from collections.abc import Callable, Mapping

import numpy as np

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.report import Report
from soundfix.model.tables import recast
from soundfix.store.schema.blocks import join, pack_table, unpack_table
from soundfix.store.schema.state import Setting

FIRST_RECEIPTS_PREFIX = "first-receipts/"

_RUN = np.dtype([("first_id", "i8"), ("stop_id", "i8"), ("first_s", "f8"), ("stored_s", "f8")])


class GivenReport(Report, frozen=True, kw_only=True, gc=False):
    """A delivery that another history took at the time `received`. Its token is not judged again."""


class FirstReceipts:
    """Those of one ledger or archive."""

    def __init__(self, settings: Mapping[str, Setting]) -> None:
        keys = sorted(key for key in settings if key.startswith(FIRST_RECEIPTS_PREFIX))
        blocks = [settings[key].value for key in keys]
        self._runs = join([recast(unpack_table(block), _RUN) for block in blocks if block], _RUN)
        self._room = self._runs
        """The runs are its first rows, so that adding some does not copy all."""
        self._flipped: dict[tuple[float, float], bytes] = {}

    @property
    def stop_id(self) -> int:
        """No report from this id on was given back."""
        return int(self._runs["stop_id"][-1]) if len(self._runs) else 0

    def add(self, ids: Ints, first_s: Floats, stored_s: float, store: Callable[[Setting], None]) -> None:
        """Take the newest reports, in order. Those that were not given back have a `first_s` of 0."""
        if not (is_given := first_s > 0).any():
            return
        ids, first_s = ids[is_given], np.minimum(first_s[is_given], stored_s)
        starts = np.flatnonzero((np.diff(ids, prepend=-2) != 1) | (np.diff(first_s, prepend=0.0) != 0))
        runs = np.zeros(len(starts), _RUN)
        runs["first_id"], runs["stop_id"] = ids[starts], np.append(ids[starts[1:] - 1], ids[-1]) + 1
        runs["first_s"], runs["stored_s"] = first_s[starts], stored_s
        if (count := len(self._runs) + len(runs)) > len(self._room):
            self._room = join([self._runs, np.zeros(len(runs) + count // 4, _RUN)], _RUN)
        self._room[len(self._runs) : count] = runs
        self._runs = self._room[:count]
        self._flipped = {span_s: _flip(bounds, runs, *span_s) for span_s, bounds in self._flipped.items()}
        block = pack_table(runs, rising=("first_id", "stop_id", "first_s"))
        # The zeros make the keys' order that of the ids.
        store(Setting(f"{FIRST_RECEIPTS_PREFIX}{ids[0]:016}", 1, block))

    def within(self, ids: range) -> "FirstReceipts":
        """Return as much as concerns these reports."""
        part, runs = FirstReceipts({}), self._runs
        part._runs = runs[runs["stop_id"].searchsorted(ids.start) : runs["first_id"].searchsorted(ids.stop)]
        return part

    def of(self, ids: Ints, stored_s: Floats) -> Floats:
        """Return when these reports were first received, given their `received_s`."""
        if not len(ids) or ids.min() >= self.stop_id:
            return stored_s
        runs = self._runs[np.maximum(self._runs["first_id"].searchsorted(ids, "right") - 1, 0)]
        return np.where((runs["first_id"] <= ids) & (ids < runs["stop_id"]), runs["first_s"], stored_s)

    def as_first_received(self, reports: Table) -> Table:
        """Return `REPORT` rows with their first receipts, in that order."""
        if not len(reports) or reports["id"][0] >= self.stop_id:
            return reports
        reports = reports.copy()
        reports["received_s"] = self.of(reports["id"], reports["received_s"])
        return reports[reports["received_s"].argsort(kind="stable")]

    def flipped(self, since_s: float, until_s: float) -> bytes:
        """Return `Withdrawn.flipped` for a span of time."""
        if (since_s, until_s) not in self._flipped:
            self._flipped[since_s, until_s] = _flip(b"", self._runs, since_s, until_s)
        return self._flipped[since_s, until_s]


def _flip(bounds: bytes, runs: Table, since_s: float, until_s: float) -> bytes:
    """Return the bounds with those of the runs whose two times lie on different sides of the span."""
    first, stored = ((since_s <= runs[name]) & (runs[name] < until_s) for name in ("first_s", "stored_s"))
    runs = runs[first != stored]
    added = np.setxor1d(runs["first_id"], runs["stop_id"], assume_unique=True)
    return np.setxor1d(np.frombuffer(bounds, np.int64), added, assume_unique=True).tobytes()
