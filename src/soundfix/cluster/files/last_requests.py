"""What clients asked for in the entries that a stopped replica did not know to be committed.

After an ordinary crash, the others have either kept those entries or never acknowledged them. But if the site
went on from an old disk, they may have been acknowledged and lost. The node cannot tell which, so it keeps
the requests in a file, in a form that fits any history, until it has given them to the site.
"""

import contextlib
from pathlib import Path

import msgspec

from soundfix.cluster.files.log_end import LogEnd
from soundfix.cluster.files.origin import ARCHIVE_FILE, LOG_END_FILE, write_durably
from soundfix.store.archive.reader import Archive
from soundfix.store.queries.export import StoredReport
from soundfix.store.recovery.archive_files import ledger_after
from soundfix.store.recovery.lacking import deliveries_since
from soundfix.store.schema.blocks import seal, unseal
from soundfix.store.schema.records import GuardedPut, decode_entry

# The name begins as the log's end does, so that the file is set aside with its generation.
_NAME = LOG_END_FILE + "-{}.requests"


class LastRequests(msgspec.Struct, frozen=True):
    """Only those that the node's own ledger would have taken."""

    reports: list[StoredReport]
    puts: list[GuardedPut]


def keep_last_requests(node_dir: Path, end: LogEnd) -> None:
    """Write the file, if there is anything to keep. It blocks, and raises as reading the archive does."""
    doubtful = end.entries[len(end.committed) :]
    if not any(decode_entry(entry) for _, entry in doubtful):
        return
    with contextlib.closing(Archive(node_dir / ARCHIVE_FILE, 0)) as archive:
        ledger, puts = ledger_after(archive, end.committed), []
        first_id = ledger.take_changes().state.next_report_id
        for position, entry in doubtful:
            for record in ledger.begin_entry(position, entry) if position > ledger.state.position else ():
                if ledger.apply(position, record).taken and isinstance(record, GuardedPut):
                    puts.append(record)
        reports = deliveries_since(archive, ledger, first_id)
    if reports or puts:
        write_durably(node_dir / _NAME.format(end.position), seal(LastRequests(reports, puts)))


def last_requests_files(node_dir: Path) -> list[Path]:
    """Return those that the node has yet to give to the site."""
    return sorted(node_dir.glob(_NAME.format("*")))


def read_last_requests(path: Path) -> LastRequests:
    """Raises `ArchiveDamaged` or `OSError`."""
    return unseal(path.read_bytes(), LastRequests)
