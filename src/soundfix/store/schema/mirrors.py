"""A second copy of each column of the archive that no checksum covers.

Each copy is an SQLite index, so `integrity_check` compares it with its table. The few tables that a site
cannot do without are copied whole.
"""

from soundfix.store.database import Database
from soundfix.store.schema.blocks import ArchiveDamaged

# The first column is the table's key. Only the archive of an earlier release has the last two tables.
_COLUMNS = {
    "marks": "stop_id",
    "copies": "key",
    "epochs": "epoch, key_frame, published_s",
    "reports": "first, count",
    "lines": "first, count",
}
ESSENTIALS = {
    "state": "block",
    "names": "block",
    "settings": "block",
    "marks": "stop_id, block",
    "hints": "block",
}
"""The tables that are kept twice, each with the columns that its index `TABLE_twin` holds."""


def add_mirrors(db: Database) -> None:
    """Make those that are missing. That of the epochs waits until an earlier release's blocks are gone."""
    for table in ("marks", "copies") if db.has("reports") else ("marks", "copies", "epochs"):
        db.select(f"CREATE INDEX IF NOT EXISTS {table}_mirror ON {table} ({_COLUMNS[table]})")
    for table, columns in ESSENTIALS.items():
        db.select(f"CREATE INDEX IF NOT EXISTS {table}_twin ON {table} ({columns})")


def check_mirror(db: Database, table: str, first: int = -(2**63), last: int = 2**63 - 1) -> None:
    """Raise `ArchiveDamaged` unless rows with these keys match their copies."""
    if db.has(f"{table}_mirror"):
        columns = _COLUMNS[table]
        rows, copies = (
            f"SELECT {columns} FROM {table} {source} WHERE {columns.partition(',')[0]} BETWEEN ?1 AND ?2"
            for source in ("NOT INDEXED", f"INDEXED BY {table}_mirror")
        )
        sql = f"SELECT 1 WHERE EXISTS ({rows} EXCEPT {copies}) OR EXISTS ({copies} EXCEPT {rows})"
        if db.select(sql, first, last):
            raise ArchiveDamaged(f"a row of the {table} differs from its copy")
