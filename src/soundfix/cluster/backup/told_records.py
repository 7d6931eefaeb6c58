"""Takes what rangers' tools were told after a backup from a history that has survived.

A restore takes the site back in time, but not the tools. With these records it can still put them right.
"""

import contextlib
import logging

import msgspec

from soundfix.cluster.backup.stopped import UNREADABLE, History
from soundfix.store.ledger.settings import VALUE_PREFIX
from soundfix.store.recovery.archive_files import ledger_after
from soundfix.store.recovery.damaged import DamagedArchive
from soundfix.store.schema.state import PAGE_PREFIX, Setting

_PLACES, _NOTICES = VALUE_PREFIX + "tools/", VALUE_PREFIX + "notices/"
_READ_AT_ONCE = 256

_logger = logging.getLogger(__name__)


def pages_of(history: History, most_bytes: float = float("inf")) -> list[Setting]:
    """Return the pages of every tool's records, as far as they can be read. A limit keeps the newest."""
    tools = [key.removeprefix(_PLACES) for key in history.settings if key.startswith(_PLACES)]
    found: dict[str, Setting] = {}
    try:
        with contextlib.closing(DamagedArchive(history.path)) as archive:
            for prefix in (f"{PAGE_PREFIX}{tool}/" for tool in tools):
                numbers, room = archive.page_numbers(prefix), most_bytes / len(tools)
                while numbers and room > 0:
                    for number, page in archive.pages(prefix, numbers[-_READ_AT_ONCE:]).items():
                        found[f"{prefix}{number}"] = Setting(f"{prefix}{number}", 1, page)
                        room -= len(page)
                    del numbers[-_READ_AT_ONCE:]
            if tools and history.rest:
                found |= ledger_after(archive, history.rest).take_changes().settings
    except UNREADABLE as error:
        _logger.warning("cannot read all that %s says tools were told: %s", history.path, error)
    return [each for key, each in found.items() if key.startswith(PAGE_PREFIX)]


def later_records(source: History, later: History, pages: list[Setting]) -> dict[str, Setting]:
    """Return the settings that a new log, which begins from the source, takes from the later history."""
    taken = {each.key: each for each in pages}
    for key, setting in later.settings.items():
        if key.startswith(_NOTICES):
            taken[key] = setting
        elif key.startswith(_PLACES) and setting.value and not source.settings.get(key, Setting(key)).value:
            # This tool was added since, so its place is one that the source's feed never reached.
            moved = {"cursor": source.state.cursor, "epoch": source.state.epoch}
            place = msgspec.msgpack.decode(setting.value) | moved
            taken[key] = Setting(key, setting.version, msgspec.msgpack.encode(place))
    return taken
