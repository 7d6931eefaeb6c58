"""Whether a sender may bring another name that has no place yet.

Quotas are applied before the log. Each node counts its own records that are on their way, but cannot see the
others'. So a record says how much room its senders had, and the ledger takes off what has come since.

Counting the whole roster takes milliseconds on a large site. Between two counts the names that have entered
a quota are added, and those that have left it are not yet taken off, so the room is never overstated.
"""

import contextlib
import math
import time
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping

import numpy as np

from soundfix.cluster.serving.census import Census
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.report import MAX_ARRAYS
from soundfix.store.ledger.machine import Ledger
from soundfix.store.ledger.senders import Sender, over_quota
from soundfix.store.schema.records import Quotas

SITE_IS_FULL = f"the site already has {MAX_ARRAYS} arrays, which is its limit"
# A count lasts this long for each array: 0.26 s on the reserve. Counting then takes 1% of a core.
_COUNT_LASTS_S = 1e-6


class QuotaKeeper:
    """One node's."""

    def __init__(self, census: Census, ledger: Ledger) -> None:
        self._census, self._ledger, self._roster = census, ledger, ledger.roster
        self._coming: defaultdict[str, Counter[str]] = defaultdict(Counter)
        """By sender: the names in this node's records that are on their way to the log."""
        # The rest is as it was at the last count.
        self._counted_s = -math.inf
        self._num_arrays = self._num_absent = 0
        self._used: Ints = np.zeros(0, np.int64)
        self._num_regained: dict[str, int] = {}

    def entering(self, rows: Table, num_known: int) -> Mask | None:
        """Return which rows of a `Draft` would add a name to their sender's quota, or None if none would."""
        arrays = rows["array"]
        if np.count_nonzero(is_placed := self._census.is_placed(arrays)) == len(rows):
            return None
        entering, known = ~is_placed, np.flatnonzero(~is_placed & (arrays < num_known))
        entering[known] = self._census.charged(arrays[known]) != rows["sender"][known]
        return entering if np.count_nonzero(entering) else None

    @contextlib.contextmanager
    def admitting(
        self, entering: Mapping[Sender, Collection[str]]
    ) -> Iterator[tuple[Quotas, dict[Sender, dict[str, str]]]]:
        """Give the room for a record, and the cause for each name that has none. The block holds the room."""
        quotas, refused, held = Quotas(num_known=len(self._roster.arrays)), {}, []
        self._count_if_due()
        applier, senders = self._ledger.applier, self._roster.senders
        num_regained = sum(applier.num_regained.values()) - sum(self._num_regained.values())
        quotas.num_absent = max(self._num_absent - num_regained, 0)
        used = np.bincount(self._ledger.last_heard["sender"][self._num_arrays :], minlength=len(senders) + 1)
        used[: len(self._used)] += self._used
        for sender, names in entering.items():
            regained = quotas.regained.setdefault(sender.name, applier.regained(sender.name))
            num_regained = regained.num_before - self._num_regained.get(sender.name, 0)
            room = sender.max_unplaced - used.item(senders.index.get(sender.name, -1)) - num_regained
            quotas.room[sender.name] = room
            if causes := self._without_room(sender, room, names, quotas.num_absent):
                refused[sender] = causes
            admitted = [name for name in names if name not in causes]
            self._coming[sender.name].update(admitted)
            held.append((sender.name, admitted))
            regained.arrays.extend(filter(self._roster.arrays.index.__contains__, admitted))
        try:
            yield quotas, refused
        finally:
            for name, arrays in held:
                self._coming[name] -= Counter(arrays)

    def _count_if_due(self) -> None:
        num_arrays = len(self._roster.arrays)
        if time.monotonic() >= self._counted_s + num_arrays * _COUNT_LASTS_S:
            self._counted_s, self._num_arrays = time.monotonic(), num_arrays
            absent = self._census.absent()
            self._num_absent, self._used = int(np.count_nonzero(absent)), self._census.used(absent)
            self._num_regained = dict(self._ledger.applier.num_regained)

    def _without_room(
        self, sender: Sender, room: int, names: Collection[str], num_absent: int
    ) -> dict[str, str]:
        """Return the cause for each of these names that there is no room for."""
        index, coming = self._roster.arrays.index, self._coming[sender.name]
        site_room = MAX_ARRAYS - (len(index) - num_absent)
        if len(names) <= min(room - len(coming), site_room):
            return {}
        # Some of the names that are on their way may have come, and be counted already.
        charged = self._census.charged(np.array([index[name] for name in coming if name in index], np.int64))
        room -= len(coming) - int(np.count_nonzero(charged == self._roster.senders.index.get(sender.name)))
        known = [name for name in names if name in index]
        is_absent = self._census.absent(np.array([index[name] for name in known], np.int64))
        present, refused = {name for name, gone in zip(known, is_absent, strict=True) if not gone}, {}
        for name in (name for name in names if name not in coming):
            if room <= 0:
                refused[name] = over_quota(sender.max_unplaced)
            elif name not in present and site_room <= 0:
                refused[name] = SITE_IS_FULL
            else:
                room, site_room = room - 1, site_room - (name not in present)
        return refused
