"""The records of the log that a node passes over, so that one defect does not stop the site for good.

No node can have acknowledged a record that every node fails at. If only some do, their digests then differ,
and the side that is outvoted gives back what only it has.
"""

import logging
from pathlib import Path

from soundfix.cluster.files.origin import records_set_aside, set_record_aside
from soundfix.store.ledger.inapplicable import Inapplicable, RecordId

_SUFFIX = ".entry"

_logger = logging.getLogger(__name__)


class VoidRecords:
    """One node's. Each has a file, which holds its entry."""

    def __init__(self, node_dir: Path) -> None:
        self._node_dir = node_dir
        paths = records_set_aside(node_dir, f"[0-9]*{_SUFFIX}")
        self.files = {RecordId(*map(int, path.stem.split("_"))): path for path in paths}
        self._suspect: RecordId | None = None

    def note(self, failure: Inapplicable) -> None:
        """A record gets a second try, on a ledger that is read afresh. Raises `OSError`."""
        if (record := failure.record) == self._suspect:
            name = "_".join(map(str, record)) + _SUFFIX
            self.files[record] = set_record_aside(self._node_dir, name, failure.entry)
            _logger.error("%s, so it is void, and is kept in %s", failure, self.files[record])
        self._suspect = record

    def fault(self) -> str | None:
        """Return what to tell the operator, until the files have been removed."""
        folder = next((path.parent for path in self.files.values() if path.exists()), None)
        return f"it could not apply a record of the log: report that, and remove {folder}" if folder else None
