"""The settings that a backup carries: those of the site, with the files that they name.

They say whom the site alerts, where its uplinks come from, and how it calibrates. Nodes, addresses, HTTPS
and the log belong to the machines, which a restored site may not share, so those are left to it. The HTTPS
files go along all the same, for a machine that is rebuilt with the settings that it had.
"""

import contextlib
import logging
import shutil
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from soundfix.cluster.files.keys import authority_of, has_authority_key
from soundfix.cluster.files.origin import write_durably
from soundfix.cluster.files.settings import (
    SETTINGS_FILE,
    WAITING_FILE,
    Settings,
    has_nodes,
    load_settings,
    render_table,
)
from soundfix.model.errors import InputError
from soundfix.store.uplink_file import Uplink

RESTORED_FOLDER = "restored"
"""In a site's folder: the files that restored settings name."""
_EARLIER_FILE = SETTINGS_FILE + ".before-restore"
_ADDED_FILE = f"{RESTORED_FOLDER}/added.toml"
_WRITTEN = "# Written by `soundfix restore`."
_CONNECTORS = ("alerts", "mqtt")
_BACKUPS = "backups"
CREDENTIALS_FILE = f"{RESTORED_FOLDER}/{_BACKUPS}.credentials_file"
"""It is named, but never carried: a backup must not give the means to delete all the others."""
_PUBLIC_FILES = (f"{RESTORED_FOLDER}/site.sections", f"{RESTORED_FOLDER}/http.basemap")

_logger = logging.getLogger(__name__)


class Encrypted(msgspec.Struct):
    """The secrets of a backup that has left the site."""

    names: list[str]
    """What they are, in words."""
    copies: list[bytes]
    """One for each key that may read them."""


class Carried(msgspec.Struct):
    """Part of a settings file, whose paths all lead into RESTORED_FOLDER."""

    table: dict[str, Any]
    files: dict[str, bytes]
    """By path."""
    authority: bytes
    """The certificate that tells the folder which they came from."""
    https: bool
    taken_s: float = 0.0
    """By the clock of the machine that took the backup."""
    uplinks: list[Uplink] = []
    """Those that the nodes of that machine had confirmed, and that the log may not have had yet."""
    encrypted: Encrypted | None = None

    def without_secrets(self) -> tuple["Carried", list[str]]:
        """Return what anybody may read, and the rest in words. An address can be a secret, like a file."""
        table = {key: each for key, each in self.table.items() if key not in _CONNECTORS}
        table["site"] = {key: each for key, each in self.table["site"].items() if key != "ping_url"}
        names = [
            f"the settings and secrets of {each} `{name}`"
            for each in _CONNECTORS
            for name in self.names(each)
        ]
        names += ["`site.ping_url`"] * (table["site"] != self.table["site"])
        names += ["the HTTPS certificate and key"] * self.https
        files = {name: each for name, each in self.files.items() if name in _PUBLIC_FILES}
        return replace(self, table=table, files=files), names

    def names(self, connector: str) -> list[str]:
        """Return the names of the `alerts` or of the `mqtt` brokers."""
        return [each["name"] for each in self.table.get(connector, ())]

    def for_trial(self) -> "Carried":
        """Return them without the brokers, the tools and the backups, which are the real site's."""
        real = (*_CONNECTORS, _BACKUPS)
        return replace(self, table={key: each for key, each in self.table.items() if key not in real})


class PutBack(NamedTuple):
    """What a restore has done about a site's settings."""

    added: list[str]
    """The keys and connectors that they have gained."""
    written: list[Path]
    """Files that they name, which were missing."""
    missing: list[Path]
    """Those that still are."""


def named_files(settings: Settings) -> dict[str, Path]:
    """Return the files that the settings name, each by its path in a backup."""
    sections: dict[str, msgspec.Struct] = {"http": settings.http, "site": settings.site}
    sections |= {f"{name}.{each.name}": each for name in _CONNECTORS for each in getattr(settings, name)}
    sections |= {_BACKUPS: settings.backups} if settings.backups else {}
    return {
        _carried_path(label, key): path
        for label, section in sections.items()
        for key, path in msgspec.structs.asdict(section).items()
        if isinstance(path, Path) and key != "tiles"  # Those may take gigabytes, and can be had again.
    }


def _carried_path(label: str, key: str) -> str:
    return f"{RESTORED_FOLDER}/{label}.{key}"


def has_connectors(site_dir: Path) -> bool:
    """Return whether a folder's settings have a broker or a tool, even if they still wait for their nodes."""
    return (site_dir / SETTINGS_FILE).exists() and any(map(_read_table(site_dir).get, _CONNECTORS))


def collect(site_dir: Path) -> Carried:
    """Return what a backup of this site is to carry."""
    settings, written = load_settings(site_dir / SETTINGS_FILE), _read_table(site_dir)
    carried = Carried({}, {}, _authority(settings), settings.http.certificate is not None, time.time())
    named = named_files(settings)
    for name, path in named.items():
        try:
            if name != CREDENTIALS_FILE:
                carried.files[name] = path.read_bytes()
        except OSError as error:
            # The history matters more, so the backup goes on.
            _logger.warning("the backup lacks %s: %s", path, error.strerror)

    def carry(label: str, table: dict[str, Any]) -> dict[str, Any]:
        return table | {key: name for key in table if (name := _carried_path(label, key)) in named}

    basemap = {key: value for key, value in written.get("http", {}).items() if key == "basemap"}
    carried.table = {
        "http": carry("http", basemap),
        "site": carry("site", written.get("site", {})),
        "calibration": written.get("calibration", {}),
        "parts": written.get("parts", {}),
    }
    if settings.backups:
        carried.table[_BACKUPS] = carry(_BACKUPS, written[_BACKUPS])
    for connector in _CONNECTORS:
        carried.table[connector] = [
            carry(f"{connector}.{each['name']}", each) for each in written.get(connector, ())
        ]
    return carried


def put_back(site_dir: Path, carried: Carried | None, is_own: bool) -> PutBack:
    """Give a site what it lacks of the settings and the files that were carried.

    A folder that has no settings yet gets them when they are made. The folder that they came from has later
    ones, in which a tool may have been removed on purpose, so those stay as they are. It is known by its
    keys, or `is_own` says that it has had the backup's own log, as a trial has not.
    """
    path, added = site_dir / SETTINGS_FILE, []
    if not has_nodes(site_dir):
        if carried:
            (site_dir / RESTORED_FOLDER).mkdir(mode=0o700, parents=True, exist_ok=True)
            # From here on the settings file has the last word, whatever the operator does with it.
            write_durably(site_dir / WAITING_FILE, msgspec.msgpack.encode(replace(carried, table={})))
            table: dict[str, Any] = {}
            added = list(_add_missing(table, carried.table, lambda _: True))
            head = f"{_WRITTEN} `up` or `init` will add the nodes to what is here then.\n"
            _write_files(site_dir, carried, text := render_table(table), "")
            write_durably(path, (head + text).encode())
        return PutBack(added, [], [])
    if carried and not (
        is_own or (carried.authority and carried.authority == _authority(load_settings(path)))
    ):
        added = _add_to_file(site_dir, carried, is_copy=not has_authority_key(load_settings(path).keys))
    lacking = {name: file for name, file in named_files(load_settings(path)).items() if not file.exists()}
    lacking.pop(CREDENTIALS_FILE, None)  # A node starts without it.
    for name, file in lacking.items():
        if carried and name in carried.files:
            # The history matters more, and the command says what is still missing.
            with contextlib.suppress(OSError):
                file.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
                write_durably(file, carried.files[name])
    files = list(dict.fromkeys(lacking.values()))
    return PutBack(
        added, [each for each in files if each.exists()], [each for each in files if not each.exists()]
    )


def note_edits(site_dir: Path, nodes: dict[str, Any]) -> None:
    """Keep what the operator has made of the settings that wait, before their file is replaced."""
    if (waiting := site_dir / WAITING_FILE).exists() and (site_dir / SETTINGS_FILE).exists():
        carried = msgspec.msgpack.decode(waiting.read_bytes(), type=Carried)
        carried.table = _read_table(site_dir)
        load_settings(site_dir / SETTINGS_FILE, carried.table | nodes)  # refuses a slip
        write_durably(waiting, msgspec.msgpack.encode(carried))


def put_back_waiting(site_dir: Path) -> None:
    """Finish a `put_back` that came before the site had settings."""
    if (waiting := site_dir / WAITING_FILE).exists():
        _add_to_file(site_dir, msgspec.msgpack.decode(waiting.read_bytes(), type=Carried))
        waiting.unlink()


def check_added(path: Path) -> None:
    """Raise InputError if a copy from `init` has replaced a settings file, without what a restore had added.

    Adding that again would be wrong for a trial, which must not take the real site's uplinks.
    """
    text = path.read_text(encoding="utf-8-sig")
    if (kept := path.parent / _ADDED_FILE).exists() and _WRITTEN not in text:
        added = tomllib.loads(kept.read_text(encoding="utf-8-sig"))
        if lacking := list(_add_missing(tomllib.loads(text), added, lambda _: True)):
            raise InputError(
                f"{path} lacks {', '.join(lacking)}, which a restore had added. Add what {kept} has to the "
                f"settings where you run `soundfix init`, with the folder {RESTORED_FOLDER}, and copy them "
                "here again. If they are not wanted, delete that file"
            )
        with contextlib.suppress(OSError):  # A node may not be let write its settings' folder.
            kept.unlink()


def _note_added(site_dir: Path, table: dict[str, Any]) -> None:
    """Keep what this has and the settings file lacks, beside what an earlier restore added."""
    before, kept, gained = _read_table(site_dir), site_dir / _ADDED_FILE, dict[str, Any]()
    for section, content in table.items():
        if section in _CONNECTORS:
            gained[section] = [each for each in content if each not in before.get(section, ())]
        elif isinstance(content, dict):
            gained[section] = {
                key: each for key, each in content.items() if key not in before.get(section, {})
            }
    earlier = tomllib.loads(kept.read_text(encoding="utf-8-sig")) if kept.exists() else {}
    list(_add_missing(earlier, gained, lambda _: True))
    write_durably(kept, render_table(earlier).encode())


def _add_to_file(site_dir: Path, carried: Carried, is_copy: bool = False) -> list[str]:
    def is_valid(table: dict[str, Any]) -> bool:
        with contextlib.suppress(InputError):
            return bool(load_settings(site_dir / SETTINGS_FILE, table))
        return False

    table = _read_table(site_dir)
    if added := list(_add_missing(table, carried.table, is_valid)):
        text = render_table(table)
        (site_dir / RESTORED_FOLDER).mkdir(mode=0o700, exist_ok=True)
        before = (site_dir / SETTINGS_FILE).read_text(encoding="utf-8-sig")
        _write_files(site_dir, carried, text, before)
        if is_copy:
            _note_added(site_dir, table)
        shutil.copy(site_dir / SETTINGS_FILE, site_dir / _EARLIER_FILE)
        head = f"{_WRITTEN} The file as it was, with its comments, is {_EARLIER_FILE}.\n"
        write_durably(site_dir / SETTINGS_FILE, (head + text).encode())
    return added


def _write_files(site_dir: Path, carried: Carried, text: str, before: str) -> None:
    """Write those that a settings file has come to name."""
    for name, content in carried.files.items():
        if name in text and name not in before:
            write_durably(site_dir / RESTORED_FOLDER / Path(name).name, content)


def _add_missing(
    table: dict[str, Any], carried: dict[str, Any], is_valid: Callable[[dict[str, Any]], bool]
) -> Iterator[str]:
    """Add to `table` the keys and the connectors that it lacks and does not contradict. Yield their names."""

    def add(section: str, content: object) -> bool:
        if fits := is_valid(table | {section: content}):
            table[section] = content
        return fits

    for section, content in carried.items():
        if section in _CONNECTORS:
            known = {each["name"] for each in table.get(section, ())}
            for each in content:
                if each["name"] not in known and add(section, [*table.get(section, ()), each]):
                    yield f"{section} `{each['name']}`"
        elif section == _BACKUPS or not isinstance(content, dict):
            if section not in table and add(section, content):
                yield f"`{section}`"
        else:
            for key, value in content.items():
                if key not in (own := table.get(section, {})) and add(section, own | {key: value}):
                    yield f"`{section}.{key}`"


def _read_table(site_dir: Path) -> dict[str, Any]:
    return tomllib.loads((site_dir / SETTINGS_FILE).read_text(encoding="utf-8-sig"))


def _authority(settings: Settings) -> bytes:
    path = authority_of(settings.keys)
    return path.read_bytes() if path.exists() else b""
