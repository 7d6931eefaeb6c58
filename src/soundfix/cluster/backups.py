"""Backing a site up from one node's archive, and restoring it to one. The other nodes then copy that one."""

import contextlib
import sqlite3
import time
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec

from soundfix.cluster.files.carried import Carried, collect, put_back
from soundfix.cluster.files.folder import locked
from soundfix.cluster.files.origin import ARCHIVE_FILE, declare_origin, set_aside, where_set_aside
from soundfix.cluster.files.settings import SETTINGS_FILE, load_settings
from soundfix.cluster.serving.archiver import WRITE_EVERY_S
from soundfix.model.errors import InputError
from soundfix.store.archive import Archive
from soundfix.store.archive_files import (
    check_archive,
    export_archive,
    import_archive,
    read_enclosure,
    read_state,
    restore_archive,
)
from soundfix.store.blocks import ArchiveDamaged
from soundfix.store.senders import RETIREMENT_PREFIX, WITHDRAWAL_PREFIX, Withdrawal, read_all
from soundfix.store.settings import TOKEN_PREFIX, Token, token_id_of
from soundfix.store.state import Setting, State

_FIRST_NODE = "n1"
_RESTORED_FILE = "restored.sqlite"


@dataclass(frozen=True, slots=True)
class Restored:
    """What a restore has made of a site."""

    state: State
    settings: Mapping[str, Setting]
    known_until_s: float
    """A token that was revoked after this may be in force again."""
    carried: Carried | None
    """None if the backup has no settings."""
    added: list[str]
    """What the site's settings have gained."""

    @property
    def tokens(self) -> list[Token]:
        """Those that are in force, oldest first."""
        return sorted(read_all(self.settings, TOKEN_PREFIX, Token), key=lambda token: token.issued)


def back_up(site_dir: Path, name: str | None, destination: Path) -> State:
    """Copy the named node's archive, or the furthest here, with the settings. The site may be running."""
    archives = [path for folder in _node_folders(site_dir, name) if (path := folder / ARCHIVE_FILE).exists()]
    if not archives:
        raise InputError(f"no node of {site_dir} has an archive on this machine")
    if destination.exists():
        raise InputError(f"{destination} exists already: a backup never replaces a file")
    # What was acknowledged before the command began is then in the archive.
    time.sleep(2 * WRITE_EVERY_S)
    carried = collect(site_dir) if (site_dir / SETTINGS_FILE).exists() else None
    try:
        furthest = max(archives, key=lambda path: read_state(path).position)
        export_archive(furthest, destination, whole=True, enclosure=carried)
    except ArchiveDamaged as error:
        raise InputError(f"an archive is damaged ({error}): name another node") from error
    return read_state(destination)


def restore(
    backup: Path, site_dir: Path, name: str | None, replace: bool, revoke: Collection[str] = ()
) -> Restored:
    """Make a backup the start of a stopped site's history. Whatever it replaces is set aside, not deleted.

    `revoke` has the ids of tokens that are not to come back.
    """
    folders = _node_folders(site_dir, name)
    if not replace and any((folder / ARCHIVE_FILE).exists() for folder in folders):
        raise InputError(f"{site_dir} has a history already: give --replace to set it aside")
    folder = next((folder for folder in folders if folder.exists()), folders[0])
    try:
        check_archive(backup, whole=True)
        carried, (saved, settings) = read_enclosure(backup, Carried), _read(backup)
    except ArchiveDamaged as error:
        raise InputError(f"{backup} is not a sound backup: {error}") from error
    revocations = list(_revocations(settings, revoke))
    with locked(site_dir), locked(folder):
        kept: dict[str, Setting] = {}
        known_until_s = _last_active_s(saved)
        for later, later_settings in _surviving_archives(folders):
            same_site = later.cursor_base == saved.cursor_base
            # One that has been restored since may have missed revocations itself.
            if same_site and later.gaps == saved.gaps:
                known_until_s = max(known_until_s, _last_active_s(later))
            for setting in later_settings.values():
                if _outlasts_restore(setting, settings, same_site):
                    kept[setting.key] = max(setting, kept.get(setting.key, setting), key=_precedence)
        kept |= {setting.key: setting for setting in revocations}
        settings |= {key: _fitted(setting, saved) for key, setting in kept.items()}
        state = restore_archive(backup, folder / _RESTORED_FILE, time.time(), [settings[key] for key in kept])
        added = put_back(site_dir, carried) if carried else []
        # In this order a crash leaves no archive, rather than one that does not fit the log beside it.
        set_aside(folder, ARCHIVE_FILE)
        declare_origin(folder, state.position)
        import_archive(folder / _RESTORED_FILE, folder / ARCHIVE_FILE)
    return Restored(state, settings, known_until_s, carried, added)


def _read(path: Path) -> tuple[State, dict[str, Setting]]:
    with contextlib.closing(Archive(path)) as archive:
        return archive.state(), archive.settings()


def _last_active_s(state: State) -> float:
    return max(state.published_s, state.received_s)


def _surviving_archives(folders: list[Path]) -> Iterator[tuple[State, dict[str, Setting]]]:
    """Yield what can still be read of these nodes' archives, and of those that they have set aside."""
    for folder in folders:
        for path in (folder / ARCHIVE_FILE, where_set_aside(folder, ARCHIVE_FILE)):
            with contextlib.suppress(ArchiveDamaged, sqlite3.Error):
                yield _read(path)


def _outlasts_restore(setting: Setting, saved: Mapping[str, Setting], same_site: bool) -> bool:
    """Whether an admin has taken away, since the backup, something that a restore must not give back."""
    is_token, then = setting.key.startswith(TOKEN_PREFIX), saved.get(setting.key)
    if is_token and setting.value is None:
        return True
    if not same_site or (then and _precedence(then) >= _precedence(setting)):
        return False
    return (is_token and then is not None) or setting.key.startswith((WITHDRAWAL_PREFIX, RETIREMENT_PREFIX))


def _precedence(setting: Setting) -> tuple[bool, int]:
    return setting.value is None, setting.version


def _fitted(setting: Setting, saved: State) -> Setting:
    """The reports after the backup are lost, and others will get their ids."""
    if not (setting.key.startswith(WITHDRAWAL_PREFIX) and setting.value):
        return setting
    withdrawal = msgspec.msgpack.decode(setting.value, type=Withdrawal)
    first_report = min(withdrawal.first_report, saved.next_report_id)
    value = msgspec.msgpack.encode(msgspec.structs.replace(withdrawal, first_report=first_report))
    return Setting(setting.key, setting.version, value)


def _revocations(settings: Mapping[str, Setting], token_ids: Collection[str]) -> Iterator[Setting]:
    keys = {
        token_id_of(key.removeprefix(TOKEN_PREFIX)): key for key in settings if key.startswith(TOKEN_PREFIX)
    }
    for token_id in token_ids:
        if token_id not in keys:
            raise InputError(f"the backup has no token with the id {token_id}")
        yield Setting(keys[token_id], settings[keys[token_id]].version + 1)


def _node_folders(site_dir: Path, name: str | None) -> list[Path]:
    if not (site_dir / SETTINGS_FILE).exists():
        return [site_dir / (name or _FIRST_NODE)]
    settings = load_settings(site_dir / SETTINGS_FILE)
    return [node.dir for node in ([settings.node(name)] if name else settings.replicas)]
