"""A node's data folder: who may use it, which generation it belongs to, and how far its archive reaches."""

import contextlib
import fcntl
import logging
import os
import shutil
import sqlite3
import tempfile
import threading
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path

from msgspec.structs import replace

from soundfix.cluster.files.last_requests import keep_last_requests
from soundfix.cluster.files.log_end import LogEnd, load_log_end
from soundfix.cluster.files.origin import (
    ARCHIVE_FILE,
    EMBEDDED_LOG_FILE,
    ETCD_FOLDER,
    LOG_END_FILE,
    SITE_FILE,
    TRIAL_KEY,
    UNTRIED_FILE,
    Origin,
    adopt_origin,
    finish_adoption,
    last_generation,
    load_origin,
    load_untried,
    origins_set_aside,
    resumed_s,
    set_aside,
    set_differing_aside,
    write_durably,
)
from soundfix.model.errors import InputError
from soundfix.store.archive.checks import find_lost_segment, take_over
from soundfix.store.archive.reader import Archive
from soundfix.store.disk import sync_path
from soundfix.store.log.etcd import LogReplaced
from soundfix.store.recovery.archive_files import (
    has_all_of,
    import_archive,
    read_catalogue,
    read_state,
    take_in,
)
from soundfix.store.schema.blocks import ArchiveDamaged, OldBlockDamaged
from soundfix.store.schema.state import fingerprint
from soundfix.store.segments.files import folder_of, names_in

REFILL_PATIENCE_S = 120.0
"""How long a refill waits for one segment. A full one takes that long at 3 Mbit/s."""

_SCRATCH_FOLDER = "scratch"
_LOCK_TRIES, _LOCK_RETRY_S = 10, 0.1  # longer than a reader's lock is exclusive

_logger = logging.getLogger(__name__)


class InUse(InputError):
    """Another soundfix process has locked the folder."""


@contextlib.contextmanager
def locked(path: Path, *, to_read: bool = False) -> Iterator[None]:
    """Creates the folder if need be, and keeps other soundfix processes out. It needs no free space.

    The holder never sees half a restore: one that was cut short is first finished, or dropped.
    A reader is waited for. It is known by its lock, which it makes a shared one.
    """
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    sync_path(path.parent)
    descriptor = os.open(path, os.O_RDONLY)
    try:
        patience = 0 if to_read else _LOCK_TRIES
        while not _try_lock(descriptor, fcntl.LOCK_EX):
            if patience and _try_lock(descriptor, fcntl.LOCK_SH):
                fcntl.flock(descriptor, fcntl.LOCK_UN)
            elif (patience := patience - 1) < 0:
                raise InUse(f"{path} is in use by a running soundfix")
            time.sleep(_LOCK_RETRY_S)
        finish_adoption(path)
        if to_read and not _try_lock(descriptor, fcntl.LOCK_SH):
            raise InUse(f"{path} is in use by a running soundfix")
        yield
    finally:
        os.close(descriptor)


def _try_lock(descriptor: int, kind: int) -> bool:
    try:
        fcntl.flock(descriptor, kind | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def is_one_of_several(node_dir: Path) -> bool:
    """Returns whether a folder last followed the log of several nodes, whatever the settings say now."""
    has_marks = (node_dir / ETCD_FOLDER).exists() or (node_dir / SITE_FILE).exists()
    return has_marks and not (node_dir / EMBEDDED_LOG_FILE).exists()


class NodeFolder:
    """`archived` is never more than what the archive in the folder has synced. Lock the folder first."""

    def __init__(self, path: Path, archived: int = 0, *, has_peers: bool = False) -> None:
        self.path = path
        self.archive = path / ARCHIVE_FILE
        self.origin = load_origin(path)
        self.untried = load_untried(path, archived)
        self._earlier = origins_set_aside(path)
        self.lacks_only_old_blocks = False
        """Whether the damage that the last inspection found can make no answer wrong."""
        self.damage: str | None = None
        """What is wrong with the archive. It stays in its place until a sound copy is at hand."""
        self.lost_segment: str | None = None
        """What the last inspection found wrong with an older segment of a node that has no peers."""
        self._outvoted_by: Collection[str] = ()
        self.log_end = load_log_end(path) or LogEnd()
        """What it had past its archive, until the site's history is seen to have that too."""
        self.has_peers = has_peers
        """Whether there are nodes to fetch segments from. Otherwise the lack of one is damage."""
        self.lacking: dict[str, int] = {}
        """The part of the archive's `catalogue_of` that has no sound file here."""
        self.is_refilling = False
        """Whether it is taking another node's copy, and so is about to need segments."""
        self._damaged_segments: set[str] = set()
        # The fetcher's thread must not have the archive open while that is being replaced.
        self._replacing = threading.RLock()
        self._archived = archived
        self._unread = False
        self._site = 0
        self._is_trial: bool | None = None
        self._served = (0, 0.0)
        self._synced: Callable[[], int] | None = None
        self._origin_is_fixed = False
        shutil.rmtree(path / _SCRATCH_FOLDER, ignore_errors=True)

    @property
    def archived(self) -> int:
        """What other nodes may rely on."""
        return 0 if self.damage else self.synced

    @property
    def synced(self) -> int:
        return self._archived if self._synced is None else max(self._archived, self._synced())

    @property
    def taken_up(self) -> list[Origin]:
        """Every generation that it has had, but for one that is untried."""
        return self._earlier if self.untried else [*self._earlier, self.origin]

    @property
    def is_unread(self) -> bool:
        """Whether there is an archive of which `archived` says nothing."""
        return bool(self.damage) or self._unread

    @property
    def site(self) -> int:
        """The number from which the archive's cursors count, which no two sites share. 0 if it is unknown."""
        if not self._site and self.archived:
            with contextlib.suppress(ArchiveDamaged, sqlite3.Error):
                self._site = read_state(self.archive).cursor_base
            if self._site and self._site != self._noted_site():
                with contextlib.suppress(OSError):
                    write_durably(self.path / SITE_FILE, b"%d" % self._site)
        return self._site or (self._noted_site() if self.is_unread or self._has(ETCD_FOLDER) else 0)

    @property
    def is_trial(self) -> bool:
        """Whether its archive is known to come from `restore --trial`."""
        if self._is_trial is None and self.archived:
            with (
                contextlib.suppress(ArchiveDamaged, sqlite3.Error),
                contextlib.closing(Archive(self.archive)) as archive,
            ):
                self._is_trial = bool((mark := archive.settings().get(TRIAL_KEY)) and mark.value)
        return bool(self._is_trial)

    def _noted_site(self) -> int:
        try:
            return int((self.path / SITE_FILE).read_bytes())
        except (OSError, ValueError):
            return 0

    def _has(self, name: str) -> bool:
        return (self.path / name).exists()

    def check_log(self, name: str, *, alone: bool) -> None:
        """Raises InputError if its archive has followed the other kind of log, which has other records."""
        recover = f"stop every node, and run `soundfix recover --settings FILE --from-archive {name}`"
        if alone and is_one_of_several(self.path):
            raise InputError(
                f"{self.path} is from a site of several nodes, and the others may have more. List them in "
                f"the settings again. To go on alone and give up what only they have, {recover}"
            )
        if not alone and self._has(EMBEDDED_LOG_FILE) and self._has(ETCD_FOLDER):
            raise InputError(
                f"{self.path} has served alone since it was one of several nodes, so their histories differ. "
                f"To keep theirs, move it away. To keep this one, {recover}"
            )

    @property
    def served_s(self) -> float:
        """The last time at which its history is known to have been in service, or 0."""
        if (archived := self.archived) != self._served[0]:
            with contextlib.suppress(ArchiveDamaged, sqlite3.Error):
                self._served = archived, read_state(self.archive).active_s
        return max(self._served[1], resumed_s(self.path))

    @property
    def archive_bytes(self) -> int:
        try:
            return self.archive.stat().st_size
        except FileNotFoundError:
            return 0

    @contextlib.contextmanager
    def archiving(self, synced: Callable[[], int]) -> Iterator[None]:
        """Follows an open archive's synced position."""
        self._synced = synced
        try:
            yield
        finally:
            self._archived, self._synced = self.synced, None

    def inspect_archive(self, *, whole: bool = False) -> None:
        """Learns how far the archive reaches, or its `damage`. It must not be open. It blocks.

        Raises `sqlite3.Error` or `OSError` if that cannot be told just now.
        """
        self._unread = not self._archived
        try:
            archived = (
                take_over(self.archive, whole=whole, partial=self.has_peers) if self.archive.exists() else 0
            )
            self.survey_segments()
            lost = find_lost_segment(self.archive) if archived and not (whole or self.has_peers) else None
            self.lost_segment = None if lost is None else str(lost)
        except ArchiveDamaged as error:
            self.damage, self.lacks_only_old_blocks = str(error), isinstance(error, OldBlockDamaged)
            return
        self._archived, self._unread, self.damage = archived, False, None if whole else self.damage
        if archived > self.origin.base:
            self.untried = None

    def note_if_deleted(self) -> None:
        """An open archive whose file was deleted goes on working, but only until the node stops."""
        if self._synced is not None and not self.damage and not self.archive.exists():
            _logger.error("%s has been deleted", self.archive)
            self.damage = "its file has been deleted"

    def survey_segments(self, damaged: Iterable[str] = ()) -> None:
        """Learns which segments it lacks, given any that were found damaged. It blocks."""
        with self._replacing:
            self._damaged_segments.update(damaged)
            listed = read_catalogue(self.archive) if self.has_peers and self.archive.exists() else {}
            sound = names_in(folder_of(self.archive)) - self._damaged_segments
            self.lacking = {name: position for name, position in listed.items() if name not in sound}

    def note_segment(self, name: str) -> None:
        """It now has a sound file of this segment."""
        with self._replacing:
            self._damaged_segments.discard(name)
            self.lacking.pop(name, None)

    def note_split(self, outvoted_by: Collection[str]) -> None:
        """Its archive has made something else of the log than these nodes, whose history counts."""
        self._outvoted_by, self.damage = outvoted_by, "it differs from the other nodes'"

    def may_copy(self, name: str) -> bool:
        """Returns whether that node's archive could take the place of its own."""
        return not self._outvoted_by or name in self._outvoted_by

    def take_copy(self, copy: Path) -> None:
        """Puts a copy in the archive's place, or raises `ArchiveDamaged` and changes nothing. It blocks.

        Raises InputError if the archive has records that the copy lacks.
        """

        def make_way(locks: contextlib.ExitStack) -> None:
            differs = bool(self._outvoted_by)
            if self.archived and not differs:
                try:
                    both = copy, self.archive, self.log_end.committed, REFILL_PATIENCE_S
                    # A node that comes too late to compare digests may have been split from the others too.
                    if (differs := not has_all_of(*both)) and not has_all_of(*both, or_split=True):
                        raise self.forked()
                except OldBlockDamaged:
                    raise  # No node has sent the segment that would tell.
                except ArchiveDamaged as error:
                    self.damage = str(error)
            self.keep_last_requests()
            locks.enter_context(self._replacing)
            if differs:
                _logger.error("setting the archive aside, since its history differs from the other nodes'")
                take_in(self.archive, self.log_end.committed)
                set_differing_aside(self.path)
            elif self.damage:
                _logger.warning("setting the damaged archive aside: %s", self.damage)
                set_aside(self.path, ARCHIVE_FILE)

        with contextlib.ExitStack() as locks:
            archived = import_archive(copy, self.archive, lambda: make_way(locks))
            self.survey_segments()
        self.note_refill(archived)
        self.forget_log_end()

    def last_entry(self) -> tuple[int, int] | None:
        """Returns the `fingerprint` of the last entry that it knows to be committed, if any. It blocks."""
        if self.log_end.committed:
            return fingerprint(*self.log_end.committed[-1])
        if self.archived <= self.origin.base:
            return None
        state = read_state(self.archive)
        return state.last_entry if state.last_entry[0] == state.position else None

    def keep_log_end(self) -> None:
        """Makes `log_end` outlast the etcd folder. It blocks."""
        if self.log_end.position and not self._has(LOG_END_FILE):
            self.log_end.save(self.path)

    def keep_last_requests(self) -> bool:
        """The site may lack the doubtful entries of `log_end`. Returns whether they are kept. It blocks."""
        try:
            keep_last_requests(self.path, self.log_end)
        except (
            Exception
        ) as error:  # They were most likely never acknowledged, so they must not stop the node.
            _logger.error("cannot keep the requests at the end of this node's last log: %r", error)
            return False
        return True

    def forget_log_end(self) -> None:
        """The site's history has it."""
        self.log_end = LogEnd()
        if self._has(LOG_END_FILE):  # A read-only disk refuses even to delete what it lacks.
            (self.path / LOG_END_FILE).unlink()

    def forked(self) -> InputError:
        """Returns the refusal for an archive that is no part of the site's present history."""
        return InputError(
            f"{self.archive} has records that the site has gone on without, or is another site's: "
            f"move {self.path} away. `soundfix restore` can open it in a new folder"
        )

    def note_refill(self, archived: int) -> None:
        self._archived, self._site, self._unread, self.damage = archived, 0, False, None
        self._served, self._outvoted_by, self._is_trial = (0, 0.0), (), None

    def join(self, origin: Origin, *, for_good: bool = False) -> None:
        """Makes the folder one of this generation. After `for_good`, only a restart can change it."""
        if self.untried is not None and origin != self.origin:
            # The other history goes on from here, so the operator's earlier word no longer covers it.
            outranked_by = max(origin.generation, last_generation(self.path))
            replace(self.untried, replaces=False, outranked_by=outranked_by).save(self.path)
            raise InputError(
                f"{self.path} was restored or recovered, but other nodes have a history that this has not "
                "replaced. To replace it, stop every node, and run `soundfix restore --replace` or "
                "`soundfix recover` here again. To keep it, move this folder away"
            )
        if origin < self.origin:
            raise InputError(
                f"{self.path} is from a restore or a recovery that the other nodes had no part in, such as a "
                "trial. Move it away, and this node will copy theirs"
            )
        if origin > self.origin and self._origin_is_fixed:
            raise LogReplaced("the site was restored or recovered while this node ran")
        if origin > self.origin:
            _logger.info("taking up the log that begins after position %d", origin.base)
            self.note_refill(0)
            with self._replacing:
                adopt_origin(self.path, origin)
                self.lacking = {}
            self.origin, self._earlier, self.log_end = origin, origins_set_aside(self.path), LogEnd()
        if for_good:
            self.forget_untried()
        self._origin_is_fixed |= for_good

    def check_site(self, sites: list[int]) -> None:
        """Raises InputError if most of the other nodes that know their `site` have another."""
        agree = [site == self.site for site in sites if site and self.site]
        if agree.count(False) > agree.count(True):
            raise InputError(f"{self.archive} is another site's: move {self.path} away")

    def note_doubt(self, served_s: float) -> None:
        """Other replicas have served until this time, which the operator may not have known."""
        if self.untried is not None and self.untried.heard_s != served_s:
            untried = replace(self.untried, heard_s=served_s)
            untried.save(self.path)
            self.untried = untried

    def note_merged(self) -> None:
        """Its archive has taken in what it must of the other replicas' histories."""
        assert self.untried is not None
        untried = replace(self.untried, provisional=False)
        untried.save(self.path)
        self.untried = untried

    def forget_untried(self) -> None:
        """From here on the folder is like any other of its generation."""
        if self.untried is not None:
            (self.path / UNTRIED_FILE).unlink(missing_ok=True)
            sync_path(self.path)
            self.untried = None

    @contextlib.contextmanager
    def scratch_file(self) -> Iterator[Path]:
        """Yields an unused path on the archive's disk, and removes what is left there."""
        (self.path / _SCRATCH_FOLDER).mkdir(exist_ok=True)
        with tempfile.TemporaryDirectory(
            dir=self.path / _SCRATCH_FOLDER, ignore_cleanup_errors=True
        ) as folder:
            yield Path(folder) / ARCHIVE_FILE
