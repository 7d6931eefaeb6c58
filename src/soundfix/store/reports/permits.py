"""Which arrays each sender's token lets it report for, as the ledger's settings stand.

Most tokens may report for any array. For the others, each array remembers a few tokens that were found to
allow it, so that a token's list of names is consulted once for an array, and not for each report.
"""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from soundfix.model.arrays import Ints, Table
from soundfix.model.jit import brief
from soundfix.model.report import Names
from soundfix.store.ledger.senders import NOT_ITS_ARRAY, REVOKED, Sender
from soundfix.store.ledger.settings import TOKEN_PREFIX, decode_token, token_id_of
from soundfix.store.mappings import Growing
from soundfix.store.schema.state import Setting

_TOKENS_REMEMBERED = 4  # Few arrays are in reach of more gateways.
_UNLIMITED = 0

PermitTables = tuple[Table, Table]


class Permits:
    """Follows the settings and the roster's senders, of whose changes it must be told."""

    def __init__(self, settings: Mapping[str, Setting], senders: Names) -> None:
        self._settings, self._senders = settings, senders
        self._keys: dict[str, str] = {}
        """The setting of each token, by its id."""
        self._num_limits = 0
        self._limit_of = Growing(np.dtype(np.int32))
        """By sender: a serial number of its token's present limit. A revoked token has one too."""
        self._allowed_by = Growing(np.dtype((np.int32, _TOKENS_REMEMBERED)))
        """By array: the serial numbers of some limits that allow it."""

    def note_token(self, key: str) -> None:
        """Take note that a token's setting has been written."""
        self._keys[name := token_id_of(key.removeprefix(TOKEN_PREFIX))] = key
        self.note_sender(name)

    def note_sender(self, name: str) -> None:
        """Take note that the roster may have gained this sender."""
        if name in self._keys and (number := self._senders.index.get(name)) is not None:
            token = decode_token(self._settings[self._keys[name]].value)
            self._limit_of.make_room(number + 1)
            is_limited = token is None or token.arrays is not None
            self._num_limits += is_limited
            self._limit_of.rows[number] = self._num_limits if is_limited else _UNLIMITED

    def as_it_stands(self, sender: Sender) -> Sender:
        """Return a sender with the present limits of its token, if it has one in force."""
        key = self._keys.get(sender.name)
        token = None if key is None else decode_token(self._settings[key].value)
        return sender if token is None else token.sender

    def barred(
        self, rows: Table, known: Sequence[str], num_known: int, new: Sequence[str]
    ) -> Iterator[tuple[int, str, str, str]]:
        """Yield the place, the sender, the array and the cause of each `REPORT` row that may not be brought.

        The first `num_known` numbers of arrays stand for names in `known`, and the rest for those in `new`.
        """
        for place in self.unproven(rows, num_known) if self._num_limits else ():
            number, array = rows["sender"].item(place), rows["array"].item(place)
            sender, name = (
                self._senders.names[number],
                known[array] if array < num_known else new[array - num_known],
            )
            token = decode_token(self._settings[self._keys[sender]].value)
            if token is None or name not in (token.arrays or ()):
                yield place, sender, name, NOT_ITS_ARRAY if token else REVOKED
            elif array < num_known:
                self._remember(array, self._limit_of.rows.item(number))

    def unproven(self, rows: Table, num_known: int) -> list[int]:
        """Return the places of the rows whose senders have limits that are not yet known to allow them."""
        places = np.empty(len(rows), np.int64)
        count = find_unproven(rows, num_known, *self.tables(), places)
        return list(places[:count].tolist())

    def tables(self) -> PermitTables:
        """Return what `find_unproven` goes by. They last until the next change."""
        return self._limit_of.rows, self._allowed_by.rows

    def _remember(self, array: int, limit: int) -> None:
        self._allowed_by.make_room(array + 1)
        if limit not in (limits := self._allowed_by.rows[array].tolist()):
            self._allowed_by.rows[array] = [limit, *limits[:-1]]


@brief
def find_unproven(rows: Table, num_known: int, limit_of: Table, allowed_by: Table, places: Ints) -> int:
    """Do as `Permits.unproven`. Fill the first of some places, and return their number."""
    count = 0
    for place in range(len(rows)):
        sender, array = rows[place]["sender"], rows[place]["array"]
        is_proven = sender >= len(limit_of) or limit_of[sender] == _UNLIMITED
        if not is_proven and array < num_known and array < len(allowed_by):
            for way in range(_TOKENS_REMEMBERED):
                is_proven |= allowed_by[array, way] == limit_of[sender]
        if not is_proven:
            places[count], count = place, count + 1
    return count
