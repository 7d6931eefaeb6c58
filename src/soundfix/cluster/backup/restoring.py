"""Beginning a stopped site's log anew: from a backup, or from one node's archive. The others then copy it.

Both go one way. Every folder on this machine is locked and read, and every node is asked whether it runs. The
new archive is made and checked beside the old one. Only then does `declare_origin` change anything.
"""

import asyncio
import contextlib
import math
import os
import socket
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from soundfix.cluster.backup.encryption import decrypt_secrets
from soundfix.cluster.backup.held_uplinks import find_doubted, hold_again, with_uplinks
from soundfix.cluster.backup.later_changes import LaterChanges
from soundfix.cluster.backup.restore_notes import note_restore
from soundfix.cluster.backup.restore_settings import (
    Outlasting,
    has_lasting_admin,
    keep_reports,
    last_history,
    lift_doubtful_limit,
    outlast,
    tokens_in_force,
)
from soundfix.cluster.backup.stopped import (
    UNREADABLE,
    History,
    furthest_from,
    local_folders,
    read_history,
    read_set_aside,
    read_survivors,
)
from soundfix.cluster.backup.told_records import later_records, pages_of
from soundfix.cluster.files.carried import Carried, PutBack, has_connectors, put_back
from soundfix.cluster.files.folder import locked
from soundfix.cluster.files.keys import FIRST_TOKENS_FILE, any_identity, identity_of, load_first_tokens
from soundfix.cluster.files.origin import (
    ARCHIVE_FILE,
    ETCD_FOLDER,
    TRIAL_KEY,
    UNTRIED_FILE,
    Untried,
    declare_origin,
    generation_at,
    incoming_archive,
    last_generation,
    load_origin,
    load_untried,
    machine_uptime,
    replaced_archives,
)
from soundfix.cluster.files.settings import SETTINGS_FILE, NodeSettings, Settings, settings_in
from soundfix.cluster.files.site_folder import FIRST_NODE, renew_first_tokens
from soundfix.cluster.quorum.channel import Peers
from soundfix.evidence.keys import EVIDENCE_KEY
from soundfix.formats.times import format_time
from soundfix.model.errors import InputError
from soundfix.store.archive.checks import check_archive
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.senders import SENDER_PREFIX, read_all
from soundfix.store.ledger.settings import TOKEN_PREFIX, Role, Token, hash_token, new_secret, new_token
from soundfix.store.log.interface import Trimmed
from soundfix.store.recovery.archive_files import (
    CLOCK_ALLOWANCE_S,
    RESTORED_POSITION,
    read_enclosure,
    restore_archive,
    restored_to,
)
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.schema.retention import days_of, horizon_of
from soundfix.store.schema.state import Setting, State

Purpose = Literal["real", "trial"]


class ChangesUnknown(InputError):
    """Nothing at hand shows what admins took away after the backup."""


@dataclass(frozen=True, slots=True)
class Restored:
    """What a restore has made of a site."""

    state: State
    num_reports: int
    tokens: list[Token]
    """Those that are not revoked, though some may have expired."""
    withheld: list[Token]
    unknown: list[str]
    """Ids to revoke that only another replica can know of."""
    known_until_s: float
    """Whatever an admin took away after this is not known."""
    new_secrets: Mapping[Role, str]
    secrets_are_saved: bool
    """Whether `cluster.json` has those."""
    carried: Carried | None
    """None if the backup has no settings."""
    put_back: PutBack
    days: int | None
    """The limit of retention that is in force."""
    backup_days: int | None
    doubted_uplinks: Mapping[str, int]
    """How many of the backup's uplinks will be stored as withdrawn, by the token of that withdrawal."""
    is_from_trial: bool
    lacking_secrets: list[str]
    """Those that the backup has encrypted, and that no key here has opened."""


@dataclass(frozen=True, slots=True)
class _StoppedSite:
    """The locked folders on this machine."""

    target: Path
    folders: list[Path]
    present: list[History]
    set_aside: list[History]
    is_alone: bool
    """Whether it is to run as one node, which will ask no other for its history."""

    def lift_doubtful_limit(self, source: History, settings: dict[str, Setting]) -> None:
        if self.is_alone:
            histories = [*self.present, *self.set_aside]
            folders = [[each for each in histories if folder in each.path.parents] for folder in self.folders]
            lift_doubtful_limit(settings, source, self.present, self.set_aside, folders)

    @contextlib.contextmanager
    def beginning_from(
        self,
        source: History,
        settings: Mapping[str, Setting],
        position: int,
        replaces: bool,
        later: LaterChanges,
    ) -> Iterator[State]:
        """Yield the state of a checked archive, which becomes the site's history if the block succeeds."""
        # The source's file may have its evidence key only encrypted.
        kept = [
            each for key, each in settings.items() if each != source.settings.get(key) or key == EVIDENCE_KEY
        ]
        others = [(each.state, each.counted_s()) for each in (*self.present, *self.set_aside)]
        if later.restored_cursor is not None:
            others.append((restored_to(source.state, later.restored_cursor), source.counted_s()))
        heard_s = [word.heard_s or 0.0 for word in map(load_untried, self.folders) if word]
        known_s = max([0.0, *heard_s, *(each.served_s() for each in self.present)])
        now_s, uptime = time.time(), machine_uptime()
        with incoming_archive(self.target) as path:
            yield restore_archive(
                source.path,
                path,
                now_s,
                kept,
                position=position,
                rest=source.rest,
                as_of_s=source.counted_s(),
                others=others,
            )
            # By a slow clock it would seem to have begun while its source served, as a trial does.
            after = max(generation_at(source.state.active_s), *map(last_generation, self.folders))
            name = f"{source.state.cursor_base} {source.state.cursor} {source.state.position}"
            untried = Untried(
                replaces,
                name,
                given_s=now_s,
                known_s=known_s,
                provisional=True,
                revoked=list(later.revoked),
                uptime=uptime,
                from_trial=source.is_trial(),
            )
            declare_origin(self.target, position, after=after, untried=untried)
        for folder in self.folders:
            if not folder.samefile(self.target):
                (folder / UNTRIED_FILE).unlink(missing_ok=True)


def fetching_folder(site_dir: Path, name: str | None) -> Path:
    """Return where to put a stored backup, on the disk that it will be restored to."""
    settings = settings_in(site_dir)
    return (_replica_here(settings, name).dir if settings else site_dir) / "fetched-backup"


def restore(
    backup: Path,
    site_dir: Path,
    purpose: Purpose,
    later: LaterChanges,
    name: str | None = None,
    replace: bool = False,
    keep_tokens: bool = False,
    trust_clock: bool = False,
    keys: Path | None = None,
) -> Restored:
    """Make a backup the start of a stopped site's history. Whatever it replaces is set aside, not deleted.

    `keep_tokens` brings back every viewer and admin that is not known to be revoked. `keys` is a folder
    that must open the backup's secrets. Without it, the site's own keys are tried.
    """
    settings = settings_in(site_dir)
    target = _replica_here(settings, name).dir if settings else site_dir / FIRST_NODE
    if not settings and not target.exists() and (other := next(site_dir.glob(f"*/{ETCD_FOLDER}"), None)):
        raise InputError(
            f"{other.parent} is a replica's data, and no node would use a history in {target}: "
            f"give --dir the folder with {SETTINGS_FILE}"
        )
    try:
        check_archive(backup, whole=True)
        carried, source = read_enclosure(backup, Carried), read_history(backup)
    except UNREADABLE as error:
        raise InputError(f"{backup} is not a sound backup: {error}") from error
    lacking_secrets: list[str] = []
    if carried:
        own_keys = settings.keys if settings else site_dir / "keys"
        carried, evidence_key, lacking_secrets = decrypt_secrets(carried, keys or own_keys)
        if keys and lacking_secrets:
            raise InputError(f"no key in {keys} opens this backup's secrets. Nothing has been changed")
        source.settings.update({evidence_key.key: evidence_key} if evidence_key else {})
    if purpose == "trial":
        if has_connectors(site_dir):
            raise InputError(
                f"{site_dir / SETTINGS_FILE} has [[mqtt]] or [[alerts]], so a trial there could take the "
                "real site's uplinks, or alert its rangers: give --dir a new folder, or take them out"
            )
        carried = carried and carried.for_trial()
    if not trust_clock:
        # One machine's clock may have been ahead, and the service's is the majority's.
        _check_clock(backup, min(source.state.active_s, carried.taken_s if carried else math.inf))
    if backup.name == ARCHIVE_FILE:
        # A history that was set aside has the end of its log beside it.
        (source,) = read_survivors([backup.parent])
    with contextlib.ExitStack() as stack:
        if site_dir.resolve() != target.resolve():
            stack.enter_context(locked(site_dir))
        site = stack.enter_context(_stopped(settings, target))
        for folder in site.folders:
            if not replace and (folder / ARCHIVE_FILE).exists():
                raise InputError(f"{folder} has a history already: give --replace to set it aside")
        if any(each.path.samefile(backup) for each in site.set_aside):
            # The other replicas here have set the same log aside, and may have had more of it.
            fellows = [
                each.path.parent for each in (*site.present, *site.set_aside) if each.shares_log(source)
            ]
            source, _ = furthest_from(backup.parent, fellows)
        kept = outlast(source, site.present, site.set_aside, later.revoked, keep_tokens, purpose == "trial")
        if kept.unknown and not (settings and len(site.present) < len(settings.replicas) > 1):
            raise InputError(f"the backup has no token with the id {kept.unknown[0]}")
        if purpose == "real" and not (kept.has_witness or later.are_all):
            raise ChangesUnknown(format_time(kept.known_until_s))
        if not kept.has_witness:
            keep_reports(kept.settings, None)  # An admin may have lifted the limit since.
        site.lift_doubtful_limit(source, kept.settings)
        _check_withdrawn(source, carried, later)
        later.apply(kept.settings, max(time.time(), source.state.active_s))
        secrets = _issue_lacking_tokens(settings, kept, source)
        if source.is_trial() != (purpose == "trial"):
            version = kept.settings.get(TRIAL_KEY, Setting(TRIAL_KEY)).version + 1
            mark = str(kept.known_until_s).encode() if purpose == "trial" else None
            kept.settings[TRIAL_KEY] = Setting(TRIAL_KEY, version, mark)
        if purpose == "real" and (last := last_history(source, site.present, site.set_aside)):
            kept.settings.update(later_records(source, last, pages_of(last)))
        is_undo = purpose == "real" and any(
            backup.samefile(path) for each in site.folders for path in replaced_archives(each)
        )
        kept.settings.update(note_restore(source, site.present, time.time(), is_undo))
        survivors, held = [*site.present, *site.set_aside], carried if carried and carried.uplinks else None
        in_doubt = find_doubted(held, kept.settings, source, survivors) if held else set()
        whole = with_uplinks(source, held, kept.settings, in_doubt) if held else source
        with site.beginning_from(whole, kept.settings, RESTORED_POSITION, replace, later) as state:
            is_own = any(each.shares_log(source) for each in survivors)
            doubted = hold_again(target, held, in_doubt) if held else {}
            put = put_back(site_dir, carried, is_own)
            are_saved = bool(settings and secrets and renew_first_tokens(site_dir, settings, secrets))
    tokens, withheld = tokens_in_force(kept.settings), list(kept.withheld.values())
    return Restored(
        state,
        state.next_report_id - horizon_of(kept.settings).report_id,
        tokens,
        withheld,
        kept.unknown,
        kept.known_until_s,
        secrets,
        are_saved,
        carried,
        put,
        days_of(kept.settings),
        days_of(source.settings),
        doubted,
        source.is_trial(),
        lacking_secrets,
    )


def begin_from_archive(
    settings: Settings, name: str, trust_clock: bool = False, accept_loss: bool = False
) -> int:
    """Make a stopped node's archive the start of a new log, and return its position.

    Clients may have seen more than the archive holds, so cursors, epochs and revisions jump as in a restore.
    Unless `accept_loss`, it refuses an archive that a log here has moved on from, since most replicas then
    had a later one. A damaged log is passed over, since logs are what has failed.
    """
    path = (folder := _replica(settings, name).dir) / ARCHIVE_FILE
    missing = InputError(f"there is no archive at {path}: run this on the machine of {name}")
    if not folder.exists():
        raise missing
    with _stopped(settings, folder) as site:
        # Only taking the lock finishes a recovery that was cut short.
        if not path.exists():
            raise missing
        return _begin_from(site, trust_clock, () if accept_loss else (Trimmed,))


def begin_from_own_archive(folder: Path, trust_clock: bool, accept_loss: bool) -> int:
    """Do as `begin_from_archive`, for a replica that has locked its folder and closed its archive and log.

    The operator has been told that nothing is lost, so unless `accept_loss`, all of its log must be read.
    """
    site = _StoppedSite(folder, [folder], read_survivors([folder]), read_set_aside([folder]), is_alone=False)
    return _begin_from(site, trust_clock, () if accept_loss else UNREADABLE)


def _begin_from(site: _StoppedSite, trust_clock: bool, refused: tuple[type[Exception], ...]) -> int:
    """`refused` has the faults of the newest log that the operator has not agreed to."""
    path = (folder := site.target) / ARCHIVE_FILE
    try:
        source, fault = furthest_from(folder, site.folders)
        if not trust_clock:
            _check_clock(path, source.state.active_s)
        if not source.state.position:
            raise InputError(f"{path} is empty: use another node's, or a backup")
        for other in site.present:
            if _has_more(other, source) and _is_sound(other):
                raise InputError(
                    f"{other.path} has records that {path} lacks: begin from that node's archive, "
                    "or move its folder away"
                )
        if isinstance(fault, refused):
            raise InputError(
                f"{path} lacks acknowledged records, and the newest log here cannot supply them ({fault}). "
                "Begin from a node with a later archive, or add --accept-loss to give them up"
            )
        same_log = [each for each in site.present if each.shares_log(source)]
        kept = outlast(source, same_log, [], keep_tokens=True)
        site.lift_doubtful_limit(source, kept.settings)
        position = source.state.position
        with site.beginning_from(source, kept.settings, position, True, LaterChanges()) as state:
            return state.position
    except ArchiveDamaged as error:
        raise InputError(f"{path} is damaged ({error}): use another node's, or a backup") from error


def _check_withdrawn(source: History, carried: Carried | None, later: LaterChanges) -> None:
    """A mistyped name would leave the reports that were meant counting."""
    with contextlib.closing(Archive(source.path)) as archive:
        known = {*archive.roster().arrays.names, *read_all(source.settings, SENDER_PREFIX, str)}
    for uplink in carried.uplinks if carried else ():
        known |= {uplink.sender, uplink.array}
    for sender, array, _ in later.withdrawn:
        if (sender or array) not in known:
            raise InputError(f"the backup has no report of {sender or array}, so there is none to withdraw")


def _check_clock(path: Path, served_s: float) -> None:
    if time.time() < served_s - CLOCK_ALLOWANCE_S:
        raise InputError(
            f"{path} was in service at {format_time(served_s)}, but this machine's clock says "
            f"{format_time(time.time())}. Set the clock first: the new cursors and epochs go by it. "
            "If it is right, give --trust-clock"
        )


def _has_more(other: History, source: History) -> bool:
    """Return whether it has got further with the same log, or has served with a later one."""
    origin, own = load_origin(other.path.parent), load_origin(source.path.parent)
    if origin != own:
        return origin > own and other.state.position > origin.base
    ends = [(each.state.cursor, each.state.next_report_id) for each in (other, source)]
    return other.shares_log(source) and ends[0] > ends[1]


def _is_sound(history: History) -> bool:
    with contextlib.suppress(*UNREADABLE):
        return bool(check_archive(history.path, whole=True))
    return False


@contextlib.contextmanager
def _stopped(settings: Settings | None, target: Path) -> Iterator[_StoppedSite]:
    _check_user([target, *([settings.keys] if settings else [])])
    if settings and (names := asyncio.run(_running_nodes(settings))):
        raise InputError(f"{', '.join(names)} must be stopped first")
    with contextlib.ExitStack() as locks:
        locks.enter_context(locked(target))
        others = [each for each in (local_folders(settings) if settings else ()) if not each.samefile(target)]
        for folder in others:
            locks.enter_context(locked(folder))
        folders = [target, *others]
        is_alone = not settings or settings.embedded
        yield _StoppedSite(target, folders, read_survivors(folders), read_set_aside(folders), is_alone)


def _check_user(folders: list[Path]) -> None:
    """All that is written is for its owner only, so the node could not read another user's."""
    folder = next(filter(Path.exists, folders), None)
    if folder is not None and (owner := folder.stat().st_uid) != os.geteuid():
        raise InputError(f"{folder} is another user's: run this as its owner, with `sudo -u '#{owner}'`")


async def _running_nodes(settings: Settings) -> list[str]:
    """One that is silent holds nothing up."""
    if settings.embedded or not settings.keys.exists():
        return []
    async with contextlib.aclosing(Peers(any_identity(settings))) as peers:
        return [name for name, answer in (await peers.progress(settings.nodes)).items() if answer]


def _replica(settings: Settings, name: str) -> NodeSettings:
    node = settings.node(name)
    if node not in settings.replicas and not ((node.dir / ETCD_FOLDER).exists() or load_untried(node.dir)):
        raise InputError(
            f"{name} is no replica, and a log can begin only on one. To go on from its archive, run "
            f"`soundfix backup FILE --name {name} --incomplete`, and restore that file to a replica"
        )
    return node


def _replica_here(settings: Settings, name: str | None) -> NodeSettings:
    """A history in the folder of a node that never runs here would leave the site to start empty."""
    nodes = [_replica(settings, name)] if name else settings.replicas
    if settings.embedded:
        return nodes[0]
    if not (here := [node for node in nodes if _can_run_here(settings, node)]):
        raise InputError(f"this is not the machine of {name or 'a replica'}: run this there")
    if len({node.host for node in here}) > 1 and not any(node.dir.exists() for node in here):
        raise InputError("give --name, to say which node runs on this machine")
    return next((node for node in here if node.dir.exists()), here[0])


def _can_run_here(settings: Settings, node: NodeSettings) -> bool:
    family = socket.AF_INET6 if ":" in node.bind_host else socket.AF_INET
    try:
        socket.create_server((node.bind_host, 0), family=family).close()
    except OSError:
        return False
    return identity_of(settings.keys, node.name).key.exists() or not settings.keys.exists()


def _issue_lacking_tokens(settings: Settings | None, kept: Outlasting, source: History) -> dict[Role, str]:
    """Add a token for each first token that was withheld, and an admin's if none would last."""
    if settings is None or not (settings.keys / FIRST_TOKENS_FILE).exists():
        return {}  # `up` or `init` will make first tokens.
    first = {TOKEN_PREFIX + digest: role for digest, role in load_first_tokens(settings.keys).items()}
    # A trial, which ran in another folder, may have left out some that cannot be brought back.
    left_out = {
        key
        for key in first
        if source.is_trial() and source.has_withheld(key) and not kept.settings[key].value
    }
    lacking = {first[key] for key in first.keys() & {*kept.withheld, *left_out}}
    to_come = [role for key, role in first.items() if key not in kept.settings]
    if "admin" not in to_come and not has_lasting_admin(kept.settings):
        lacking.add("admin")
    secrets = {role: new_secret() for role in sorted(lacking)}
    for role, secret in secrets.items():
        token = new_token(
            digest := hash_token(secret), role, f"{role} token after a restore", source.state.active_s
        )
        kept.settings[TOKEN_PREFIX + digest] = Setting(
            TOKEN_PREFIX + digest, 1, msgspec.msgpack.encode(token)
        )
    return secrets
