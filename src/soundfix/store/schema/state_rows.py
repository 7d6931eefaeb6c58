"""The ledger's state in the archive's table `state`.

Its first row is written with every change. Each part's checkpoint is far larger and changes seldom, so it has
a row of its own after that. Up to format 4 the first row held those too.
"""

import hashlib
import sqlite3
from collections.abc import Collection, Sequence

import msgspec
from msgspec.structs import asdict

from soundfix.feed.history import Head
from soundfix.model.location import RegionState
from soundfix.store.schema.blocks import ArchiveDamaged, seal, unseal
from soundfix.store.schema.district_state import Districts
from soundfix.store.schema.state import State

_HASH_BYTES = 16


class _First(State):
    """The first row. Its `checkpoints` are empty."""

    checkpoint_rows: Sequence[tuple[int, bytes]] = ()
    """Each further row's part, and a hash of its checkpoint."""


class _Brief(msgspec.Struct):
    """What a writer needs of the first row."""

    position: int = 0
    checkpoint_rows: list[tuple[int, bytes]] = []


class _OfHead(msgspec.Struct):
    """What `State.head` needs of the first row."""

    gaps: list[tuple[int, int]] = []
    cursor: int = 0
    epoch: int = 0
    published_s: float = 0.0
    revision_floor: int = 0
    next_report_id: int = 0
    part_regions: dict[int, msgspec.Raw] = {}
    checkpoints: dict[int, bytes] = {}
    checkpoint_rows: list[tuple[int, bytes]] = []


class Outline(msgspec.Struct):
    """What a calibrator needs of the state in every round. The rest grows with the site's parts."""

    districts: Districts = msgspec.field(default_factory=Districts)
    next_report_id: int = 0


_decode_regions = msgspec.msgpack.Decoder(list[RegionState]).decode


def read_state(blocks: Sequence[bytes]) -> State:
    """Return the state, given all the rows in order."""
    fields = asdict(unseal(blocks[0], _First)) if blocks else {}
    parts = [part for part, _ in fields.pop("checkpoint_rows", ())]
    if len(blocks) != 1 + len(parts):
        raise ArchiveDamaged("the state is missing")
    fields["checkpoints"] |= {
        part: unseal(block, bytes) for part, block in zip(parts, blocks[1:], strict=True)
    }
    return State(**fields)


class HeadReader:
    """Gives `State.head` again and again. It unpacks only the regions and checkpoints that have changed."""

    def __init__(self) -> None:
        self._regions: dict[bytes, list[RegionState]] = {}
        self._checkpoints: dict[bytes, bytes] = {}
        """By the hash of each."""

    def read(self, blocks: Sequence[bytes]) -> Head:
        """Return it, given all the rows in order."""
        first = unseal(blocks[0], _OfHead) if blocks else _OfHead()
        if not first.checkpoint_rows or len(blocks) != 1 + len(first.checkpoint_rows):
            return read_state(blocks).head()
        packed = {part: bytes(each) for part, each in first.part_regions.items()}
        self._regions = {each: self._regions.get(each) or _decode_regions(each) for each in packed.values()}
        self._checkpoints = {
            own: self._checkpoints.get(own) or unseal(block, bytes)
            for (_, own), block in zip(first.checkpoint_rows, blocks[1:], strict=True)
        }
        fields = asdict(first)
        fields["part_regions"] = {part: self._regions[each] for part, each in packed.items()}
        fields["checkpoints"] |= {part: self._checkpoints[own] for part, own in fields.pop("checkpoint_rows")}
        return State(**fields).head()


def read_position(db: sqlite3.Connection) -> int:
    """Return the state's position, with less work."""
    return _read_brief(db).position


def write_state(db: sqlite3.Connection, state: State, unchanged: Collection[int] = ()) -> None:
    """Replace the state, within the caller's transaction. The `unchanged` parts keep their checkpoints."""
    stored = _read_brief(db).checkpoint_rows
    hashes = {part: own for part, own in stored if part in unchanged}
    wanted = [
        (part, hashes[part] if part in unchanged else hashlib.sha256(each).digest()[:_HASH_BYTES])
        for part, each in state.checkpoints.items()
    ]
    first, *others = (row for (row,) in db.execute("SELECT rowid FROM state NOT INDEXED ORDER BY rowid"))
    if len(others) != len(stored):
        raise ArchiveDamaged("the state is missing")
    stale = [(row,) for row, each in zip(others, stored, strict=True) if each not in wanted]
    db.executemany("DELETE FROM state WHERE rowid = ?", stale)
    new = [each for each in wanted if each not in stored]
    db.executemany("INSERT INTO state VALUES (?)", [(seal(state.checkpoints[part]),) for part, _ in new])
    rows = [*(each for each in stored if each in wanted), *new]
    rest = _First(**asdict(state), checkpoint_rows=rows)
    rest.checkpoints = dict.fromkeys(state.checkpoints, b"")
    db.execute("UPDATE state SET block = ? WHERE rowid = ?", [seal(rest), first])


def _read_brief(db: sqlite3.Connection) -> _Brief:
    for (block,) in db.execute("SELECT block FROM state NOT INDEXED ORDER BY rowid LIMIT 1").fetchall():
        return unseal(block, _Brief)
    raise ArchiveDamaged("the state is missing")
