"""Takes what rangers' tools were told from a history that a restore or a recovery replaces.

The site goes back in time, but the tools do not. With these records it can still put them right. Those that
come after the new log has begun are left in it as values, since only a tool's courier may change its records.
"""

import contextlib
import hashlib
import logging
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec

from soundfix.cluster.backup.stopped import UNREADABLE, History
from soundfix.cluster.service import Service
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.settings import VALUE_PREFIX
from soundfix.store.recovery.archive_files import ledger_after
from soundfix.store.recovery.damaged import DamagedArchive
from soundfix.store.schema.state import PAGE_PREFIX, Setting

LATE_PREFIX = "told-late/"
"""With the digest of a tool's address, a value that is set once its courier has pages to take.

Each is a `ToldPage`, under that name, a slash and a digest.
"""

_DIGEST_DIGITS = 24
_PLACES, _NOTICES = VALUE_PREFIX + "tools/", VALUE_PREFIX + "notices/"
_READ_AT_ONCE = 256

_logger = logging.getLogger(__name__)


class ToldPage(msgspec.Struct, frozen=True):
    """One page of a tool's records, as a replaced history has it."""

    tool: str
    """The key of its place there."""
    address: str
    number: int
    data: bytes
    gaps: list[tuple[int, int]]
    """The site's `State.gaps`. The incidents that it lacks are those that began in one."""


def told_since(history: History, site_archive: Path) -> list[ToldPage]:
    """Return the pages that the site has otherwise, or not at all. It blocks."""
    found = []
    with contextlib.closing(Archive(site_archive, 0)) as archive:
        gaps = [each for each in archive.state().gaps if each not in history.state.gaps]
        for page in pages_of(history) if gaps else ():
            tool, number = page.key.removeprefix(PAGE_PREFIX).split("/")
            own = archive.pages(f"{PAGE_PREFIX}{tool}/", [int(number)]).get(int(number))
            if page.value and page.value != own and (address := _address_of(tool, history.settings)):
                found.append(ToldPage(tool, address, int(number), page.value, gaps))
    return found


async def leave_for_couriers(service: Service, pages: Sequence[ToldPage]) -> None:
    """A tool that was added in the replaced history has another key on the site, so they go by address."""
    names = set()
    for page in pages:
        names.add(name := LATE_PREFIX + (_address_of(page.tool, service.settings) or page.address))
        value = msgspec.msgpack.encode(page)
        await service.share_value(f"{name}/{hashlib.sha256(value).hexdigest()[:_DIGEST_DIGITS]}", value)
    for name in names:
        await service.share_value(name, b"1")


def _address_of(tool: str, settings: Mapping[str, Setting]) -> str | None:
    place = settings.get(_PLACES + tool)
    return msgspec.msgpack.decode(place.value)["address"] if place and place.value else None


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
