"""Whole archives: copying and restoring them. Every call blocks."""

import contextlib
import fcntl
import functools
import math
import operator
import secrets
import sqlite3
import zipfile
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from soundfix.feed.packed.lines import PackedLines
from soundfix.model.errors import InputError
from soundfix.store.archive.checks import check_archive, damaged_segments
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter, install, new_draft, remove_archive
from soundfix.store.database import Database, connect
from soundfix.store.disk import holding_lock
from soundfix.store.ledger.machine import Ledger
from soundfix.store.ledger.senders import REGAINED_PREFIX, RETURN_PREFIX, SENDER_PREFIX
from soundfix.store.log.interface import Entry
from soundfix.store.schema.blocks import ArchiveDamaged, OldBlockDamaged, seal, unseal
from soundfix.store.schema.state import Changes, Seat, Setting, State
from soundfix.store.segments.files import SegmentGone, folder_of, store_copy
from soundfix.store.segments.parity import keeps_parity, parity_path
from soundfix.store.segments.sealing import catalogue_of, forget_positions

RESTORED_POSITION = 1
"""Where a restored archive stands. Its new log begins after it."""

# Clients may have seen counters that no archive here holds. So a new log begins above a level that rises with
# the site's age faster than any site can count, and that is the same whichever backup it begins from.
_CURSORS_PER_S = 1_000_000
_MOST_CURSOR = 2**53  # JavaScript holds no larger whole number exactly.
_EPOCHS_PER_S = 10
_REVISIONS_PER_S = 10
# It also passes what each archive at hand could have reached by now. Sites count at under this share of those
# rates, and a small one keeps a history that has jumped close to the level.
_SHARE_IN_USE = 0.2
CLOCK_ALLOWANCE_S = 3600.0
"""How far behind the clock of a restore may be."""
_UNSEEN_S = 10.0  # how much of a history that has stopped may be missing from a replica's disk
_UNKNOWN_AGE_S = 365 * 86_400.0  # when the clock is earlier than the archive

_Value = TypeVar("_Value")


def read_state(path: Path) -> State:
    """Return where an archive stands."""
    with contextlib.closing(Archive(path)) as archive:
        return archive.state()


def count_reports(path: Path) -> int:
    """Return how many reports an archive has, without those that retention has deleted."""
    with contextlib.closing(Archive(path)) as archive:
        return archive.state().next_report_id - archive.horizon().report_id


def read_catalogue(path: Path) -> dict[str, int]:
    """Return an archive's `catalogue_of`."""
    with contextlib.closing(Archive(path)) as archive:
        return catalogue_of(archive.blocks)


def export_state(path: Path, copy_path: Path) -> None:
    """Write a checked copy of just the SQLite file, at one moment. The node may be running."""
    with _copying(path, copy_path, (), path) as draft:
        check_archive(draft, whole=True, partial=True)


def export_archive(
    path: Path,
    copy_path: Path,
    *,
    enclosure: object = None,
    rest: Sequence[Entry] = (),
    held: Mapping[str, Path] | None = {},
    segments_of: Path | None = None,
) -> None:
    """Write a checked backup of the archive at one moment, as one file. The node may be running.

    `rest` is the end of its log. An enclosure goes with the copy, for `read_enclosure`, and is no part of an
    archive restored from it. The segments that are `held` by earlier backups are left out, or with None all.
    """
    segments_of = segments_of or path
    with keeping_segments(segments_of), _copying(path, copy_path, rest, segments_of) as draft:
        with contextlib.closing(Archive(draft, 0, segments_of)) as archive:
            archive.select("CREATE TABLE backup (base)")
            for base in dict.fromkeys(held.values()) if held else ():
                archive.select("INSERT INTO backup VALUES (?)", str(base))
            if enclosure is not None:
                archive.select("CREATE TABLE enclosure AS SELECT ? AS block", seal(enclosure))
            if names := [] if held is None else sorted(catalogue_of(archive.blocks).keys() - held.keys()):
                with zipfile.ZipFile(draft, "a") as carrier:
                    for name in names:
                        with carrier.open(name, "w", force_zip64=True) as file:
                            file.write(archive.blocks.files.read_whole(name))
        check_archive(draft, whole=True, partial=True)
        with contextlib.closing(Archive(draft, 0)) as archive:
            for _, damage in damaged_segments(archive, names):
                raise damage


def segments_held(backup: Path) -> dict[str, Path]:
    """Return the segments that a backup's chain has sound files of, each with its carrier. All are read.

    The carriers come in the order in which a reader tries them.
    """
    with contextlib.closing(Archive(backup, 0)) as archive:
        if (carriers := archive.blocks.files.carriers) is None:
            raise InputError(f"{backup} is no backup of release 0.6.0 or later, so none can add to it")
        names = catalogue_of(archive.blocks)
        sound = names.keys() - {name for name, _ in damaged_segments(archive, names)}
        return {name: carrier for name, carrier in carriers.found.items() if name in sound}


def keeping_segments(path: Path) -> contextlib.AbstractContextManager[None]:
    """Keep a running node from deleting any of its segments' files."""
    folder = folder_of(path)
    return holding_lock(folder, fcntl.LOCK_SH) if folder.exists() else contextlib.nullcontext()


def mend_segments(path: Path) -> list[str]:
    """Give each segment of a node with no peers sound parity, and return those whose files were rebuilt.

    A node with peers fetches a damaged segment instead, so any parity of its own is used once more,
    since new peers may have no copy yet, and is then deleted.
    """
    mended = []
    with contextlib.closing(Archive(path, patience_s=0)) as archive:
        for name in catalogue_of(archive.blocks):
            parity, is_alone = parity_path(folder_of(path) / name), keeps_parity(archive)
            if is_alone or parity.exists():
                # The check that follows names what is past mending.
                with keeping_segments(path), contextlib.suppress(OldBlockDamaged):
                    mended += [name] * archive.blocks.files.mend(name)
            if not is_alone:
                parity.unlink(missing_ok=True)
    return mended


def ledger_after(archive: Archive, rest: Sequence[Entry]) -> Ledger:
    """Return an archive's ledger once it has applied those of these entries that it lacks."""
    ledger = Ledger(archive)
    for position, entry in rest:
        if position > ledger.state.position:
            for record in ledger.begin_entry(position, entry):
                ledger.apply(position, record)
    return ledger


def take_in(path: Path, rest: Sequence[Entry], segments_of: Path | None = None) -> None:
    """Store in an archive that nobody has open those of these entries that it lacks."""
    if rest:
        with contextlib.closing(Archive(path, 0, segments_of)) as archive:
            changes = ledger_after(archive, rest).take_changes()
        with _writing(path) as writer:
            writer.write(changes)


def read_enclosure(path: Path, kind: type[_Value]) -> _Value | None:
    """Return what `export_archive` enclosed, if anything."""
    with contextlib.closing(Archive(path)) as archive:
        if archive.has("enclosure"):
            return unseal(archive.select("SELECT block FROM enclosure")[0][0], kind)
    return None


def import_archive(copy_path: Path, path: Path, make_way: Callable[[], None] = lambda: None) -> int:
    """Move an `export_state`, on the same disk, into the place of a stopped node's archive.

    Return its position. `make_way` is called once the copy is known to be sound.
    """
    position = check_archive(copy_path, whole=True, partial=True)
    copy_path.chmod(0o600)
    make_way()
    install(copy_path, path)
    return position


def has_all_of(
    path: Path,
    earlier_path: Path,
    rest: Sequence[Entry] = (),
    patience_s: float = 0.0,
    or_split: bool = False,
) -> bool:
    """Return whether an archive has the last report and line of another, and its settings or later ones.

    It has, if it is a later state of the same log. `rest` is the end of the other's log. Both read the
    other's segments. With `or_split`, the reports may differ if retention has deleted any, since the nodes of
    release 0.6.0 could then make different things of one log.
    """
    with (
        _giving_up_on_segments(),
        contextlib.closing(Archive(path, patience_s, earlier_path)) as later,
        contextlib.closing(Archive(earlier_path, patience_s)) as earlier,
    ):
        now, settings = later.state(), later.settings()
        # A copy may be taken before the site's archives have all of that end, which the log then still has.
        ledger = ledger_after(earlier, [entry for entry in rest if entry[0] <= now.position])
        then = ledger.state
        stop_id = 0 if or_split and earlier.horizon().report_id else then.next_report_id
        if stop_id > now.next_report_id or then.cursor_base not in (0, now.cursor_base):
            return False
        last = max(stop_id - 1, later.horizon().report_id), stop_id
        own, other = ledger.reports.by_id(*last), later.reports_by_id(*last)
        own_lines, other_lines = (each.lines_before(then.cursor + 1) for each in (earlier, later))
        own_lines = PackedLines.join([own_lines, ledger.take_changes().lines])
        if or_split:  # The two may have numbered their arrays differently, and a viewer is shown no names.
            lines = own_lines[-1:].viewer_json(), other_lines[-1:].viewer_json()
        else:
            lines = (
                own_lines[-1:].json(ledger.roster.arrays.names),
                other_lines[-1:].json(later.array_names()),
            )
        identity = ["boot", "seq", "received_s"]
        return (own[identity].tolist(), lines[0]) == (other[identity].tolist(), lines[1]) and all(
            settings.get(key) == setting or settings.get(key, Setting(key)).version > setting.version
            for key, setting in ledger.settings.items()
            # The ledger's own settings differ between releases.
            if not key.startswith((SENDER_PREFIX, RETURN_PREFIX, REGAINED_PREFIX))
        )


@contextlib.contextmanager
def _giving_up_on_segments() -> Iterator[None]:
    """An archive that needs a segment which no node has is damaged, since waiting would never end."""
    try:
        yield
    except SegmentGone as error:
        raise ArchiveDamaged(str(error)) from error


def restore_archive(
    source: Path,
    path: Path,
    now_s: float,
    kept: Iterable[Setting] = (),
    *,
    position: int = RESTORED_POSITION,
    rest: Sequence[Entry] = (),
    as_of_s: float = 0.0,
    others: Iterable[tuple[State, float]] = (),
) -> State:
    """Make a checked archive that stands at this position of a new log, and return its state.

    Cursors, epochs and revisions jump past any that clients may have seen, of the source's history or of the
    `others`, each as of a time. The `kept` settings replace the source's, and `rest` is the end of its log.
    """
    with _copying(source, path, rest, source) as draft:
        with contextlib.closing(Archive(draft, 0, source)) as archive:
            for name in catalogue_of(archive.blocks):
                archive.blocks.files.use(name, functools.partial(store_copy, path=folder_of(path) / name))
            old = archive.state()
            own = old, max(old.active_s, as_of_s)
            state = _jump(old, position, now_s, _began_s(archive, old), [own, *others])
            changes = _jumping(archive, old, state)
        changes.settings = {setting.key: setting for setting in kept}
        with _writing(draft) as writer:
            writer.write(changes)
            with writer.transaction() as blocks:
                forget_positions(blocks)
        check_archive(draft, whole=True, partial=True)
    return state


def restored_to(source: State, cursor: int) -> State:
    """Return the most that a restore can have made of the source's counters, given a cursor that followed it.

    A restore raises all of them by the same span of time, at their own rates.
    """
    if not source.cursor_base <= cursor < _MOST_CURSOR:
        raise InputError(f"{cursor} is not a cursor of this site")
    span_s = max(cursor - source.cursor, 0) / _CURSORS_PER_S
    return _past(
        source, source.position, [_counters_after(source, span_s + source.num_lines / _CURSORS_PER_S)]
    )


def amend_restored(path: Path, kept: Iterable[Setting], others: Iterable[State]) -> None:
    """Give a restored archive that has not served these settings, and counters past those of the `others`."""
    with contextlib.closing(Archive(path)) as archive:
        old = archive.state()
        bounds = [own := _counters_after(old, 0.0)]
        for each in others:
            is_passed = all(map(operator.lt, _counters_after(each, _SHARE_IN_USE * _UNSEEN_S), own))
            if each.cursor_base == old.cursor_base and not is_passed:
                bounds.append(_counters_after(each, _SHARE_IN_USE * _drawn(CLOCK_ALLOWANCE_S)))
        changes = _jumping(archive, old, _past(old, old.position, bounds)) if bounds[1:] else Changes(old)
    changes.settings = {setting.key: setting for setting in kept}
    with contextlib.closing(ArchiveWriter(path)) as writer:
        writer.write(changes)
        writer.sync()


def _jumping(archive: Archive, old: State, state: State) -> Changes:
    changes = Changes(state, in_force=[(old.epoch, state.epoch, state.published_s)])
    changes.calibrations.append((state.epoch, True, archive.districts.key_frame(old.stored_epoch)))
    return changes


@contextlib.contextmanager
def _copying(path: Path, destination: Path, rest: Sequence[Entry], segments_of: Path) -> Iterator[Path]:
    """Yield a copy of the SQLite file with no enclosure. It then goes to the destination, or is removed."""
    draft = new_draft(destination)
    try:
        # This leaves out the free pages, which hold blocks that have since been sealed.
        with contextlib.closing(Database(path)) as source:
            source.select("VACUUM INTO ?", draft.resolve().as_uri())
        with contextlib.closing(connect(draft)) as copy:
            # An enclosure holds secrets, and an archive is copied from node to node.
            copy.execute("PRAGMA secure_delete = ON")
            copy.executescript("DROP TABLE IF EXISTS enclosure; DROP TABLE IF EXISTS backup;")
        take_in(draft, rest, segments_of)
        yield draft
        install(draft, destination)
    except sqlite3.OperationalError as error:
        raise OSError(f"cannot copy {path} to {destination}: {error}") from error
    finally:
        remove_archive(draft)


@contextlib.contextmanager
def _writing(draft: Path) -> Iterator[ArchiveWriter]:
    with contextlib.closing(ArchiveWriter(draft)) as writer:
        yield writer
    # Closing gives no error if the disk has no room to take in the write-ahead file. This does.
    with contextlib.closing(connect(draft)) as db:
        db.execute("PRAGMA journal_mode = DELETE")


def _began_s(archive: Archive, state: State) -> float:
    """Return when the site received its first report, on which all of its backups agree."""
    if not state.next_report_id:
        return state.published_s or math.inf
    return archive.horizon().began_s or float(archive.reports_by_id(0, 1)["received_s"][0])


def _counters_after(start: State, span_s: float) -> tuple[int, int, int]:
    return (
        start.cursor + math.ceil(span_s * _CURSORS_PER_S),
        start.stored_epoch + math.ceil(span_s * _EPOCHS_PER_S),
        start.revision_floor + math.ceil(span_s * _REVISIONS_PER_S),
    )


def _drawn(least_s: float) -> float:
    """Return a span up to twice as long, at random.

    Two histories must not share cursors, though neither knows of the other. Where the clock sets the jump,
    its microseconds tell them apart. Everywhere else this does.
    """
    return least_s * (1 + secrets.SystemRandom().random())


def _jump(
    old: State, position: int, now_s: float, began_s: float, known: Iterable[tuple[State, float]]
) -> State:
    site_age_s = now_s - began_s if now_s > began_s else _drawn(CLOCK_ALLOWANCE_S)
    level = _counters_after(State(cursor=old.cursor_base), site_age_s + CLOCK_ALLOWANCE_S)
    bounds = [level]
    for each, as_of_s in known:
        age_s = now_s - as_of_s
        # A log that begins above the level would be undercut by a restore on a machine with no archive.
        is_passed = age_s > 0 and all(map(operator.lt, _counters_after(each, _SHARE_IN_USE * age_s), level))
        if each.cursor_base == old.cursor_base and not is_passed:
            is_known = as_of_s and age_s > -CLOCK_ALLOWANCE_S
            span_s = max(age_s, 0.0) + CLOCK_ALLOWANCE_S if is_known else _UNKNOWN_AGE_S
            bounds.append(_counters_after(each, _SHARE_IN_USE * _drawn(span_s)))
    return _past(old, position, bounds)


def _past(old: State, position: int, bounds: Sequence[tuple[int, int, int]]) -> State:
    cursor, epoch, floor = map(max, zip(*bounds, strict=True))
    # `published_s` stays: it is the floor of the service's clock, which one machine's must not set.
    return msgspec.structs.replace(
        old,
        position=position,
        gaps=[*old.gaps, (old.cursor, cursor)],
        cursor=cursor,
        epoch=epoch,
        stored_epoch=epoch,
        revision_floor=floor,
        seats={name: Seat() for name in old.seats},
    )
