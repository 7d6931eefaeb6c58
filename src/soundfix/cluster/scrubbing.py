"""Checks a running node's whole archive now and then, to find damage while others have sound copies."""

import asyncio
import contextlib
import logging
import os
import sqlite3
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NoReturn

from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.helpers import Helper
from soundfix.store.archive.checks import check_archive, damaged_segments
from soundfix.store.archive.reader import Archive
from soundfix.store.recovery.archive_files import mend_segments
from soundfix.store.schema.blocks import ArchiveDamaged, OldBlockDamaged
from soundfix.store.segments.files import folder_of, names_in

# The first is soon, as a large archive is not checked whole at start-up, but not while the node catches up.
_FIRST_AFTER_S = 600.0
_EVERY_S = 86_400.0
_NICENESS = 19

_logger = logging.getLogger(__name__)


async def keep_scrubbing(folder: NodeFolder) -> NoReturn:
    """Raises `ArchiveDamaged` for damage that could make an answer wrong. The folder notes any other."""
    wait_s = _FIRST_AFTER_S
    while True:
        await asyncio.sleep(wait_s)
        try:
            rebuilt, damaged = await _scrub(folder.archive, folder.has_peers)
            for name in rebuilt:
                _logger.error(
                    "the segment %s was damaged, and has been rebuilt: the disk may be failing", name
                )
            for name in damaged:
                _logger.error("the segment %s is damaged, and will be fetched again", name)
            await asyncio.to_thread(folder.survey_segments, damaged)
        except OldBlockDamaged as damage:
            _logger.error("the archive is damaged: %s", damage)
            folder.damage = str(damage)
        except (EOFError, OSError, sqlite3.Error) as error:
            _logger.warning("the archive could not be checked, and will be later: %r", error)
            wait_s = _FIRST_AFTER_S
            continue
        wait_s = _EVERY_S


async def _scrub(path: Path, has_peers: bool) -> tuple[list[str], list[str]]:
    """Returns the segments that were rebuilt, and the damaged ones that other nodes can replace."""
    with contextlib.closing(Helper(_check, path, has_peers)) as helper:
        answer = asyncio.ensure_future(asyncio.to_thread(helper.receive))
        try:
            found: tuple[list[str], list[str]] | Exception = await asyncio.shield(answer)
        finally:
            # The pipe must not be closed under the thread that reads it.
            helper.process.kill()
            await asyncio.gather(answer, return_exceptions=True)
    if isinstance(found, Exception):
        raise found
    return found


def _check(pipe: Connection, path: Path, has_peers: bool) -> None:
    os.nice(_NICENESS)
    try:
        rebuilt = mend_segments(path)
        check_archive(path, whole=True, partial=has_peers)
        with contextlib.closing(Archive(path, patience_s=0)) as archive:
            names = names_in(folder_of(path)) if has_peers else ()
            pipe.send((rebuilt, [name for name, _ in damaged_segments(archive, names)]))
    except (ArchiveDamaged, OSError, sqlite3.Error) as error:
        pipe.send(error)
