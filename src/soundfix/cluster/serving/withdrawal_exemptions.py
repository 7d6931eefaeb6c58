"""Works out which of a withdrawn sender's reports count all the same, as other senders brought them too.

That means reading all of its copies, which can be done a slice at a time. The answer depends only on the
withdrawals and the copies, however the reading was divided.
"""

from collections.abc import Iterable

import msgspec
import numpy as np

from soundfix.model.arrays import Table
from soundfix.site.feed.withdrawals import Withdrawn, is_withdrawn
from soundfix.store.ledger.recent import RecentCopies
from soundfix.store.schema.copies import standing_in

_SLICE_CHUNKS = 2  # a millisecond or two


class WithdrawalExemptions:
    """For one list of `plain` withdrawals, which spare nothing. It must be told of all further copies."""

    def __init__(
        self, plain: list[Withdrawn], copies: RecentCopies, earlier: Iterable["WithdrawalExemptions"] = ()
    ) -> None:
        self.plain, self._copies = plain, copies
        self._found = {each: each for each in plain}
        self._unread = {each: each.first_id for each in plain if _may_spare(each)}
        """The report from which each one's copies have yet to be read."""
        for other in earlier:
            # Only another sender's withdrawals alter the answer.
            changed = {each.number for each in {*plain} ^ {*other.plain} if each.column == "sender"}
            for each in [each for each in self._unread if each in other.plain and changed <= {each.number}]:
                self._found[each] = other._found[each]
                if each in other._unread:
                    self._unread[each] = other._unread[each]
                else:
                    del self._unread[each]

    @property
    def withdrawals(self) -> list[Withdrawn]:
        """With what they spare, once everything has been read."""
        return list(self._found.values())

    def note(self, copies: Table) -> None:
        """Take `COPY` rows that have just come."""
        ids, owners = range(copies["id"].min(), copies["id"].max() + 1), set(copies["owner"].tolist())
        for each in self.plain:
            if _may_spare(each) and each.number in owners:
                self._read(each, ids)

    def is_long(self) -> bool:
        """Return whether any has more than a slice left for `read_rest`."""
        return self._next_slice() is not None

    def read_slice(self) -> bool:
        """Read one if it `is_long`, and return whether it was."""
        if found := self._next_slice():
            each, ids = found
            self._read(each, ids)
            self._unread[each] = ids.stop
        return found is not None

    def read_rest(self, stop_id: int) -> None:
        """Finish, given the id of the site's next report."""
        for each, first_id in self._unread.items():
            self._read(each, range(first_id, stop_id))
        self._unread = {}

    def _next_slice(self) -> tuple[Withdrawn, range] | None:
        for each, first_id in self._unread.items():
            if (stop_id := self._copies.stop_after(each.number, first_id, _SLICE_CHUNKS)) > first_id:
                return each, range(first_id, stop_id)
        return None

    def _read(self, each: Withdrawn, ids: range) -> None:
        self._found[each] = _spare(self._found[each], ids, self.plain, self._copies)


def _may_spare(withdrawn: Withdrawn) -> bool:
    return withdrawn.column == "sender" and not withdrawn.cancelled and withdrawn.number >= 0


def _spare(withdrawn: Withdrawn, ids: range, others: list[Withdrawn], known: RecentCopies) -> Withdrawn:
    """Return it with those of these reports, or their reserves, spared too that the `others` leave."""
    (name, *strikers), spared = withdrawn.name.split("+"), bytearray(withdrawn.spared)
    for copies in known.of(withdrawn.number, max(ids.start, withdrawn.first_id), ids.stop, withdrawn.until_s):
        counts = copies["first_s"] >= withdrawn.since_s
        for other in others:
            if other.column == "sender" and (struck := is_withdrawn(copies, [other])).any():
                strikers.append(other.name)
                counts &= ~struck
        offsets = standing_in(copies.compress(counts)) - withdrawn.first_id
        spared += bytes(max(offsets.max(initial=-1) // 8 + 1 - len(spared), 0))
        np.bitwise_or.at(np.frombuffer(spared, np.uint8), offsets // 8, (1 << offsets % 8).astype(np.uint8))
    return msgspec.structs.replace(
        withdrawn, name="+".join([name, *sorted(set(strikers))]), spared=bytes(spared)
    )
