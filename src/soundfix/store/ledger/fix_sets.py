"""Every set of ties, and of test sounds, that a site has had. Each is a walk in the forest, so none is lost.

A `Register` is the history of one kind of row. Its settings are these, here for the ties:

| Key | Holds |
|---|---|
| `ties` | The pieces of the set in force. The setting's version is the set's. |
| `ties/VERSION` | A `KeptSet`, from the moment that another replaces it. |
| `ties-by/VERSION` | That set's author and time, which come in the same record as the set. |
| `ties-again/VERSION/DIGEST` | A `KeptSet` of those rows of that set which someone entered again. |
| `ties-block/DIGEST` | A block of consecutive rows, compressed. It never changes. |

A piece is a row, or the digest of a block. The rows themselves decide where a block ends, so an edit makes
new blocks only where it changes something, and sets share all the others. A change therefore fits one record
however large the set is, once its new blocks are stored.
"""

import base64
import functools
import hashlib
import zlib
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Generic, NamedTuple, TypeVar

import msgspec
import zstandard

from soundfix.model.known_sound import KnownSound
from soundfix.model.tie import Tie
from soundfix.store.ledger.settings import TEST_SOUNDS_KEY, TIES_KEY
from soundfix.store.schema.state import Setting

Row = TypeVar("Row", bound=Tie | KnownSound)
Settings = Mapping[str, Setting]

_LEAST_BLOCK_ROWS = 32  # The digests of the largest set then fit a third of a record.
_MOST_BLOCK_ROWS = 1024  # Two sets' last rows, which are in no block, then fit beside them.
_END_ODDS = 128  # One row in so many ends a block.
_DIGEST_BYTES = 9
_DECODED_BLOCKS = 8192  # So many hold the largest set.

_encode = msgspec.msgpack.Encoder().encode


class KeptSet(msgspec.Struct, Generic[Row], frozen=True):
    """The rows from one change until the next. Version 0 is a new site's, which has none."""

    version: int
    pieces: list[Row | str] = msgspec.field(name="ties")
    time: float | None = None
    by: str | None = None
    """The label of the token that made it. Neither this nor `time` is known of an early release's."""
    undo: int | None = None
    """The version that it is a change of."""
    undoes: int | None = None
    """The version whose change it took back, if later changes were left standing."""
    made_as: int | None = None
    """If an undo brought it back, the version that it first had."""
    token: str | None = None
    """The id of the token that made it. Releases up to 0.6.0 kept only its label."""
    first_time: float | None = None
    """If a replaced history gave the change back: when it was made there."""

    @property
    def made_s(self) -> float:
        """When its author made the change, in whichever history. It is 0 if that is not known."""
        return self.first_time or self.time or 0.0

    @property
    def origin(self) -> tuple[float, str, str | None]:
        """What tells the change from others, in every history that has it."""
        return self.made_s, self.by or "", self.token

    def may_be_by(self, by: str | None, token: str | None) -> bool:
        """Return whether the token with this label and id may have made it."""
        return self.token == token if self.token and token else self.by in (by, None)

    @property
    def first_version(self) -> int:
        return self.version if self.made_as is None else self.made_as


class Difference(NamedTuple, Generic[Row]):
    """From one set to another."""

    added: list[Row]
    removed: list[Row]


@dataclass(frozen=True, slots=True)
class Register(Generic[Row]):
    """Reads one kind of row from a ledger's settings, and says how to write it."""

    key: str
    row: type[Row]
    noun: str
    """Its rows, in messages."""

    @property
    def author_prefix(self) -> str:
        return f"{self.key}-by/"

    @property
    def block_prefix(self) -> str:
        return f"{self.key}-block/"

    @property
    def again_prefix(self) -> str:
        return f"{self.key}-again/"

    def set_key(self, version: int) -> str:
        """Return the setting that keeps a set."""
        return f"{self.key}/{version}"

    def version(self, settings: Settings) -> int:
        """Return the version of the set in force."""
        return settings[self.key].version if self.key in settings else 0

    def in_force(self, settings: Settings) -> KeptSet[Row]:
        """Return the present set."""
        present = self.kept(settings, self.version(settings))
        assert present is not None
        return present

    def kept(self, settings: Settings, version: int) -> KeptSet[Row] | None:
        """Return a set, if it is kept."""
        found = self._read(settings, self.set_key(version))
        if found is None and version == self.version(settings):
            earlier = (number for number in self._kept_versions(settings) if number < version)
            pieces = self.pieces(settings[self.key].value if version else None)
            found = KeptSet(version, pieces, undo=max(earlier, default=None))
        author = self._read(settings, f"{self.author_prefix}{version}")
        return msgspec.structs.replace(author, pieces=found.pieces) if found and author else found

    def as_of(self, settings: Settings, version: int) -> KeptSet[Row] | None:
        """Return the last set up to a version. After a restore, many versions have none."""
        versions = (*self._kept_versions(settings), self.version(settings))
        return self.kept(settings, max((each for each in versions if each <= version), default=version))

    def history(self, settings: Settings) -> list[KeptSet[Row]]:
        """Return every set, newest first."""
        versions = sorted({*self._kept_versions(settings), self.version(settings)}, reverse=True)
        return [found for version in versions if (found := self.kept(settings, version))]

    def pieces(self, value: bytes | None) -> list[Row | str]:
        """Return what the setting `key` holds."""
        return _decoder(list[self.row | str]).decode(value) if value else []  # type: ignore[name-defined]

    def rows(self, settings: Settings, pieces: Iterable[Row | str]) -> list[Row]:
        """Return the rows of some pieces, in order."""
        rows: list[Row] = []
        for piece in pieces:
            if isinstance(piece, str):
                rows += _decode_block(settings[self.block_prefix + piece].value, self.row)  # type: ignore[arg-type]
            else:
                rows.append(piece)
        return rows

    def each_row(self, settings: Settings, pieces: Iterable[Row | str]) -> Iterator[Row]:
        """Yield the same rows, and keep none. That is for a reader of few among a large site's."""
        for piece in pieces:
            if isinstance(piece, str):
                yield from _decode_block.__wrapped__(settings[self.block_prefix + piece].value, self.row)
            else:
                yield piece

    def difference(self, settings: Settings, old: KeptSet[Row] | None, new: KeptSet[Row]) -> Difference[Row]:
        """Return what one set changed of another. The blocks that they share are not read."""
        before, after = Counter(old.pieces if old else ()), Counter(new.pieces)
        came, went = (self.rows(settings, each.elements()) for each in (after - before, before - after))
        return Difference(without(came, went), without(went, came))

    def packed(self, rows: Sequence[Row]) -> tuple[list[Row | str], dict[str, bytes]]:
        """Return some rows as pieces, and the settings of the blocks among those."""
        pieces: list[Row | str] = []
        blocks, start = {}, 0
        for stop, row in enumerate(rows, 1):
            count = stop - start
            if count >= _LEAST_BLOCK_ROWS and (
                count == _MOST_BLOCK_ROWS or zlib.crc32(_encode(row)) % _END_ODDS == 0
            ):
                block, start = _encode(rows[start:stop]), stop
                digest = base64.urlsafe_b64encode(hashlib.sha256(block).digest()[:_DIGEST_BYTES]).decode()
                blocks[self.block_prefix + digest] = zstandard.compress(block)
                pieces.append(digest)
        return [*pieces, *rows[start:]], blocks

    def author_setting(self, made: KeptSet[Row]) -> dict[str, bytes]:
        """Return the setting that holds all of a set but its rows."""
        return {f"{self.author_prefix}{made.version}": _encode(msgspec.structs.replace(made, pieces=[]))}

    def again_setting(self, again: KeptSet[Row]) -> dict[str, bytes]:
        """Return the setting which says that an author has entered some rows of a set again."""
        digest = hashlib.sha256(value := _encode(again)).digest()[:_DIGEST_BYTES].hex()
        return {f"{self.again_prefix}{again.version}/{digest}": value}

    def shared_rows(self, settings: Settings, change: KeptSet[Row]) -> set[Row]:
        """Return the rows that other authors have entered again since a change."""
        found = (self._read(settings, key) for key in list(settings) if key.startswith(self.again_prefix))
        later = (each for each in found if each and each.version >= change.first_version)
        others = (each for each in later if not each.may_be_by(change.by, change.token))
        return {row for each in others for row in self.rows(settings, each.pieces)}

    def _read(self, settings: Settings, key: str) -> KeptSet[Row] | None:
        setting = settings.get(key)
        shape = KeptSet[self.row]  # type: ignore[name-defined]
        return _decoder(shape).decode(setting.value) if setting and setting.value else None

    def _kept_versions(self, settings: Settings) -> list[int]:
        prefix = f"{self.key}/"
        return [int(key.removeprefix(prefix)) for key in list(settings) if key.startswith(prefix)]


TIES = Register(TIES_KEY, Tie, "ties")
KNOWN_SOUNDS = Register(TEST_SOUNDS_KEY, KnownSound, "test sounds")


def without(rows: Iterable[Row], unwanted: Iterable[Row]) -> list[Row]:
    """Return some rows, less one for each that is unwanted. Of two that are alike, the other stays."""
    owed, left = Counter(unwanted), []
    for row in rows:
        if owed.get(row):
            owed[row] -= 1
        else:
            left.append(row)
    return left


@functools.cache
def _decoder(shape: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(shape)


@functools.lru_cache(_DECODED_BLOCKS)
def _decode_block(block: bytes, row: Any) -> list[Any]:
    rows: list[Any] = _decoder(list[row]).decode(zstandard.decompress(block))
    return rows
