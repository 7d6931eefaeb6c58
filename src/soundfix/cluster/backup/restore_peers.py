"""What a restore learns from the other machines' disks, before any node takes it up.

The command could read only its own machine's. So its archive is provisional until every other replica has
told what it holds, and the others wait for that. No clock is needed to pass what they have.
"""

import logging
from collections.abc import Sequence
from pathlib import Path

import msgspec

from soundfix.cluster.backup.restore_notes import amend_note
from soundfix.cluster.backup.restore_settings import last_history, lift_doubtful_limit, outlast_others
from soundfix.cluster.backup.stopped import UNREADABLE, History, read_history, read_set_aside, read_survivors
from soundfix.cluster.backup.told_records import later_records, pages_of
from soundfix.cluster.files.origin import ARCHIVE_FILE, Untried
from soundfix.store.recovery.archive_files import amend_restored
from soundfix.store.schema.state import Setting, State

_MOST_PAGE_BYTES = 4 << 20  # That is the newest 20,000 records of what tools were told.

_logger = logging.getLogger(__name__)


class _Told(msgspec.Struct):
    state: State
    settings: dict[str, Setting]
    begun_s: float
    pages: list[Setting] = []


class FolderHistories:
    """Implements `Histories`. The node has locked the folder, and has not opened its archive."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def tell(self) -> bytes:
        served = self._served()
        told = [_Told(each.state, each.settings, each.begun_s) for each in served]
        if served:
            told[-1].pages = pages_of(served[-1], _MOST_PAGE_BYTES)
        return msgspec.msgpack.encode(told)

    def merge_later(
        self, untried: Untried, replicas: Sequence[bytes], workers: Sequence[bytes], majority: int
    ) -> None:
        folders, pages = [self._served()], list[tuple[History, list[Setting]]]()
        for answer in (*replicas, *workers):
            told = msgspec.msgpack.decode(answer, type=list[_Told])
            folders.append(
                [History(Path(), each.state, each.settings, begun_s=each.begun_s) for each in told]
            )
            pages += [(history, each.pages) for history, each in zip(folders[-1], told, strict=True)]
        last = [each for histories in folders for each in histories[-1:]]
        earlier = [each for histories in folders for each in histories[:-1]]
        try:
            restored = read_history(self._folder / ARCHIVE_FILE)
            source = _before_restore(restored, untried)
            settings = outlast_others(source, last, earlier, untried.revoked)
            lift_doubtful_limit(settings, source, last, earlier, folders[: len(replicas) + 1], majority)
            # The command has already taken those of this machine's histories.
            latest = None if restored.is_trial() else last_history(source, last, earlier)
            for history, own in pages:
                if history is latest:
                    settings |= later_records(source, history, own)
            changed = [each for key, each in settings.items() if each != restored.settings.get(key)]
            # A worker may still be following replicas that the restore does not wait for.
            stopped = [each for histories in folders[: len(replicas) + 1] for each in histories]
            note = amend_note(restored.settings, source, stopped, untried.given_s)
            amend_restored(
                restored.path, [*changed, *note.values()], [each.state for each in (*last, *earlier)]
            )
        except UNREADABLE as error:
            raise OSError(f"cannot amend {self._folder / ARCHIVE_FILE}: {error}") from error
        if changed:
            _logger.warning("keeping %d later settings from the other replicas' histories", len(changed))

    def _served(self) -> list[History]:
        """Return the histories that have been in service, the latest last."""
        histories = [*read_set_aside([self._folder]), *read_survivors([self._folder])]
        return [each for each in histories if each.has_served()]


def _before_restore(restored: History, untried: Untried) -> History:
    """Return it with the counters of the history that it was made from."""
    _, cursor, position = map(int, untried.source.split())
    gaps = [gap for gap in restored.state.gaps if gap[1] <= cursor]
    state = msgspec.structs.replace(restored.state, cursor=cursor, position=position, gaps=gaps)
    return History(restored.path, state, restored.settings, is_promoted=untried.from_trial)
