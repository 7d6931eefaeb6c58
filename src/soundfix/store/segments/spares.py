"""A second copy of each open block, which a node with no peers keeps until the block is sealed with parity.

Triggers keep the copies, in the same transaction as the blocks. The table's presence also tells whoever seals
a segment to write its parity.
"""

from soundfix.store.database import Database
from soundfix.store.segments.directory import Series


def has_spares(db: Database) -> bool:
    """Return whether this archive guards against its own disk."""
    return db.has("spare_blocks")


def add_spares(db: Database) -> None:
    """Begin to keep them, unless it does already."""
    if has_spares(db):
        return
    db.select("CREATE TABLE spare_blocks (place INTEGER PRIMARY KEY, block BLOB NOT NULL)")
    for series in Series:
        db.select(f"INSERT OR REPLACE INTO spare_blocks SELECT place, block FROM open_{series}")
        db.select(
            f"""CREATE TRIGGER spare_{series}_added AFTER INSERT ON open_{series}
            BEGIN INSERT OR REPLACE INTO spare_blocks VALUES (new.place, new.block); END"""
        )
        db.select(
            f"""CREATE TRIGGER spare_{series}_removed AFTER DELETE ON open_{series}
            BEGIN DELETE FROM spare_blocks WHERE place = old.place; END"""
        )


def drop_spares(db: Database) -> None:
    """Stop keeping them, since other nodes have every block."""
    for series in Series:
        for change in ("added", "removed"):
            db.select(f"DROP TRIGGER IF EXISTS spare_{series}_{change}")
    db.select("DROP TABLE IF EXISTS spare_blocks")
