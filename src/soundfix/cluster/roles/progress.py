"""Saves a calibrator's whole state while its map is growing, so that the next process need not begin again.

The file can always be done without: a calibrator then starts from the newest epoch and the recent reports.
So it is never synced, and one that is damaged, or was written for other code or settings, is passed over.
"""

import contextlib
import functools
import hashlib
import logging
import os
import pickle
from collections.abc import Callable
from pathlib import Path
from typing import Any

import zstandard

_logger = logging.getLogger(__name__)


class Progress:
    """One file, in the node's own folder. It shows where the arrays are, so only its owner can read it."""

    def __init__(self, path: Path, settings: bytes, unsaved: type) -> None:
        """State is good only for the same `settings`. Objects of the type `unsaved` are left out of it."""
        self._path, self._unsaved = path, unsaved
        self._key = hashlib.sha256(_source_digest() + settings).digest()

    def save(self, state: object) -> None:
        """Replace the file. If that fails, as on a full disk, there is none."""
        draft = self._path.with_suffix(".draft")
        try:
            with open(draft, "wb", opener=functools.partial(os.open, mode=0o600)) as file:
                file.write(self._key)
                with zstandard.ZstdCompressor(level=-1, write_checksum=True).stream_writer(file) as packed:
                    _Pickler(packed, self._unsaved).dump(state)
            draft.replace(self._path)
        except OSError as error:
            _logger.warning("the calibrator's progress was not saved: %s", error)
            draft.unlink(missing_ok=True)
            self.discard()

    def load(self, substitute: object) -> Any:
        """Return the state, with `substitute` for what was left out; or None."""
        with contextlib.suppress(OSError, zstandard.ZstdError), self._path.open("rb") as file:
            if file.read(len(self._key)) == self._key and _is_whole(file.read):
                file.seek(len(self._key))
                return _Unpickler(zstandard.ZstdDecompressor().stream_reader(file), substitute).load()
        return None

    def discard(self) -> None:
        self._path.unlink(missing_ok=True)


def _is_whole(read: Callable[[int], bytes]) -> bool:
    """Check the frame to its checksum, before any of it is unpickled."""
    frame = zstandard.ZstdDecompressor().decompressobj()
    while not frame.eof and (piece := read(1 << 16)):
        frame.decompress(piece)
    return frame.eof


@functools.cache
def _source_digest() -> bytes:
    digest = hashlib.sha256()
    for path in sorted(Path(__file__).parents[2].rglob("*.py")):
        digest.update(path.read_bytes())
    return digest.digest()


class _Pickler(pickle.Pickler):
    def __init__(self, file: Any, unsaved: type) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL)
        self._unsaved = unsaved

    def persistent_id(self, obj: object) -> str | None:
        return "unsaved" if isinstance(obj, self._unsaved) else None


class _Unpickler(pickle.Unpickler):
    def __init__(self, file: Any, substitute: object) -> None:
        super().__init__(file)
        self._substitute = substitute

    def persistent_load(self, pid: str) -> object:
        return self._substitute
