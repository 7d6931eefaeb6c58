"""The last entries that a replica had when it stopped, which its archive had yet to take in.

A replica that rejoins gives up its etcd folder. If the site has gone on without some of those entries, as
after a `recover --without`, that folder was their only copy. So they are kept in a file until the site's
history is seen to have them.
"""

from pathlib import Path

import msgspec

from soundfix.cluster.files.origin import LOG_END_FILE, write_durably
from soundfix.store.log.interface import Entry
from soundfix.store.schema.blocks import ArchiveDamaged, seal, unseal
from soundfix.store.schema.records import (
    PackedReports,
    Put,
    Reports,
    decode_entry,
    encode_entry,
    encode_record,
    format_of,
)


class LogEnd(msgspec.Struct, frozen=True):
    committed: list[Entry] = []
    """Entries that a majority had. A history that lacks one has forked."""
    doubtful: list[Entry] = []
    """The later ones, which may have been acknowledged or replaced."""

    @property
    def entries(self) -> list[Entry]:
        """All that an archive may take in."""
        return [*self.committed, *((position, _requests_only(entry)) for position, entry in self.doubtful)]

    @property
    def position(self) -> int:
        """Of its last entry, or 0."""
        return max((position for position, _ in (*self.committed, *self.doubtful)), default=0)

    def save(self, node_dir: Path) -> None:
        write_durably(node_dir / LOG_END_FILE, seal(self))


def load_log_end(node_dir: Path) -> LogEnd | None:
    """Returns what a folder has kept, if anything."""
    try:
        return unseal((node_dir / LOG_END_FILE).read_bytes(), LogEnd)
    except (FileNotFoundError, ArchiveDamaged):
        return None


def _requests_only(entry: bytes) -> bytes:
    """This entry may have been acknowledged, or replaced by another.

    What clients sent may land either way. Lines may not, since others may have gone out with their cursors.
    """
    records = decode_entry(entry)
    sent = [
        each
        for each in records
        if isinstance(each, PackedReports | Reports) or (isinstance(each, Put) and not each.term)
    ]
    return encode_entry(list(map(encode_record, sent)), format_of(entry))
