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
from soundfix.store.archive_files import OldBlockDamaged, check_archive
from soundfix.store.blocks import ArchiveDamaged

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
            await _scrub(folder.archive)
        except OldBlockDamaged as damage:
            _logger.error("the archive is damaged: %s", damage)
            folder.damage = str(damage)
        except (EOFError, OSError, sqlite3.Error) as error:
            _logger.warning("the archive could not be checked, and will be later: %r", error)
            wait_s = _FIRST_AFTER_S
            continue
        wait_s = _EVERY_S


async def _scrub(path: Path) -> None:
    with contextlib.closing(Helper(_check, path)) as helper:
        answer = asyncio.ensure_future(asyncio.to_thread(helper.receive))
        try:
            error = await asyncio.shield(answer)
        finally:
            # The pipe must not be closed under the thread that reads it.
            helper.process.kill()
            await asyncio.gather(answer, return_exceptions=True)
    if error is not None:
        raise error


def _check(pipe: Connection, path: Path) -> None:
    os.nice(_NICENESS)
    try:
        check_archive(path, whole=True)
        pipe.send(None)
    except (ArchiveDamaged, OSError, sqlite3.Error) as error:
        pipe.send(error)
