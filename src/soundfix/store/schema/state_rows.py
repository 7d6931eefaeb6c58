"""The ledger's state in the archive's table `state`.

Its first row is written with every change. Each part's checkpoint is far larger and changes seldom, so it has
a row of its own after that. Up to format 4 the first row held those too.
"""

import hashlib
import sqlite3
from collections.abc import Collection, Sequence

import msgspec
from msgspec.structs import asdict

from soundfix.store.schema.blocks import ArchiveDamaged, seal, unseal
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
