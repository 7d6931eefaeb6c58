"""Gets from other nodes the segments that this one lacks, or has a damaged file of.

Those that a reader is waiting for come first. A replica then fetches all the rest, the newest first.
Any other node does not. When its disk runs short, it evicts segments that a majority of the replicas have,
and if that leaves no room for one that is wanted, the reader goes without.

The work is on a thread of its own, so that even the event loop's thread may wait for a segment.
"""

import contextlib
import fcntl
import http.client
import itertools
import logging
import math
import shutil
import sqlite3
import ssl
import statistics
import threading
import time
from collections.abc import Callable, Iterator, Sequence, Set
from http import HTTPStatus

from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.keys import identity_of, tls_context
from soundfix.cluster.files.origin import archives_set_aside
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.quorum.channel import SEGMENTS_PATH
from soundfix.cluster.quorum.rejoin import majority
from soundfix.store.disk import holding_lock, sync_path
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.segments.files import (
    NOWHERE,
    folder_of,
    make_folder,
    names_in,
    span_of,
    store_copy,
    verify_segment,
    wanted_folder,
)

_LOOK_EVERY_S = 0.05  # For readers' requests, while any segment is lacking.
_IDLE_LOOK_EVERY_S = 1.0  # Otherwise only damage leads to a request.
_SURVEY_EVERY_S = 60.0  # A segment that no node sends may have been deleted by retention meanwhile.
_RETRY_S = 2.0  # For a segment that no node has sent.
_SILENCE_S = 2.0  # A node that is silent for so long goes to the end of the queue.
_LEAST_FREE_SHARE = 0.2  # Of its disk, which a node that is no replica keeps free if it can.
_EVICT_EVERY_S = 10.0
_LEAST_KEPT_S = 10.0  # A file that came more lately may still be read, so it goes only to make way.
# Backfills and calibrators read so far back. Such files stay while over half of that share is free.
_USUALLY_KEPT_S = 1800.0
_ENOUGH_FREE_BYTES = 2**30  # It fetches nothing that would leave less than both this and half of that share.
_SIZES_SAMPLED = 50
_NEEDED_TO_START = 2  # The newest segments of each series, which are never evicted.

_FAILURES = (OSError, http.client.HTTPException, ArchiveDamaged)

_logger = logging.getLogger(__name__)


def has_room_for_all(folder: NodeFolder) -> bool:
    """Return whether the disk could take the segments it lacks, going by the size of some that it has."""
    files = folder_of(folder.archive)
    sample = itertools.islice(names_in(files), _SIZES_SAMPLED) if folder.lacking else ()
    lacking_bytes = len(folder.lacking) * statistics.fmean(
        [(files / name).stat().st_size for name in sample] or [0]
    )
    return shutil.disk_usage(folder.path).free - lacking_bytes >= _ENOUGH_FREE_BYTES


class Fetcher:
    """It keeps the folder's `lacking` up to date."""

    def __init__(self, settings: Settings, node: NodeSettings, folder: NodeFolder) -> None:
        self.keeps_all: Callable[[], bool] = lambda: node.replica
        self.replicas: Callable[[], Sequence[NodeSettings]] = lambda: settings.replicas
        """Both are as the settings have them, unless they are set."""
        self._settings, self._folder = settings, folder
        self._files, self._wanted = folder_of(folder.archive), wanted_folder(folder.archive)
        self._tls = tls_context(identity_of(settings.keys, node.name), ssl.Purpose.SERVER_AUTH)
        others = [each for each in settings.nodes if each.name != node.name]
        self._peers = sorted(others, key=lambda each: not each.replica)
        self._retry_s: dict[str, float] = {}
        self._stopping = threading.Event()

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        """Work until the block ends."""
        thread = threading.Thread(target=self._keep_working, name="fetcher", daemon=True)
        thread.start()
        try:
            yield
        finally:
            self._stopping.set()
            thread.join(2 * _SILENCE_S)  # A fetch over a slow link must not hold up the node's end.

    def _keep_working(self) -> None:
        while not self._stopping.is_set():
            try:
                with holding_lock(make_folder(self._wanted), fcntl.LOCK_EX):
                    self._work()
            except OSError as error:
                _logger.debug("cannot fetch segments just now: %s", error)
                self._stopping.wait(_RETRY_S)

    def _work(self) -> None:
        folder, surveyed_s, evicted_s = self._folder, time.monotonic(), time.monotonic()
        while not self._stopping.is_set():
            if time.monotonic() > evicted_s + _EVICT_EVERY_S:
                with contextlib.suppress(BlockingIOError):
                    self._evict()
                evicted_s = time.monotonic()
            if time.monotonic() > surveyed_s + _SURVEY_EVERY_S:
                surveyed_s = time.monotonic()
                with contextlib.suppress(sqlite3.Error, ArchiveDamaged):
                    if self._retry_s:
                        self._retry_s.clear()
                        folder.survey_segments()
            if name := self._next():
                self._get(name)
            else:
                self._stopping.wait(
                    _LOOK_EVERY_S if folder.lacking or folder.is_refilling else _IDLE_LOOK_EVERY_S
                )

    def _next(self) -> str | None:
        now_s = time.monotonic()
        for names in (names_in(self._wanted), list(self._folder.lacking) if self.keeps_all() else ()):
            for name in names:
                if self._retry_s.get(name, now_s) <= now_s:
                    return name
        return None

    def _get(self, name: str) -> None:
        folder = self._folder
        answers = (
            {HTTPStatus.OK} if self._is_sound(name) or self._link_old(name) else self._fetch_from_any(name)
        )
        if HTTPStatus.OK in answers:
            folder.note_segment(name)
            self._retry_s.pop(name, None)
        else:
            self._retry_s[name] = time.monotonic() + _RETRY_S
        # The folder does not yet list what a copy needs, and its reader would discard the whole copy.
        may_come = (
            folder.is_refilling and HTTPStatus.OK not in answers and HTTPStatus.NOT_FOUND not in answers
        )
        if name not in folder.lacking and not may_come:
            (self._wanted / name).unlink(missing_ok=True)

    def _link_old(self, name: str) -> bool:
        """A history that was set aside has most of a recovered one, and may leave no room for a copy."""
        for archive in archives_set_aside(self._folder.path):
            with (
                contextlib.suppress(OSError, ArchiveDamaged),
                (old := folder_of(archive) / name).open("rb") as file,
            ):
                verify_segment(file, name)
                (make_folder(self._files) / name).hardlink_to(old)
                sync_path(self._files)
                return True
        return False

    def _is_sound(self, name: str) -> bool:
        """Return whether a segment needs no fetching after all. If it does, the folder is told."""
        try:
            with (self._files / name).open("rb") as file:
                verify_segment(file, name)
            return True
        except (OSError, ArchiveDamaged):
            if name not in self._folder.lacking:
                with contextlib.suppress(sqlite3.Error, ArchiveDamaged):
                    self._folder.survey_segments(damaged=[name])
            return False

    def _fetch_from_any(self, name: str) -> Set[int | None]:
        """Return what came of asking the peers in turn, as `_fetch` gives it."""
        answers = set()
        for peer in list(self._peers):
            if (status := self._fetch(peer, name)) == HTTPStatus.OK:
                return {status}
            answers.add(status)
        with contextlib.suppress(OSError), (self._wanted / name).open("r+b") as request:
            request.truncate(request.write(NOWHERE if answers - {None} == {HTTPStatus.NOT_FOUND} else b""))
        return answers

    def _fetch(self, peer: NodeSettings, name: str) -> int | None:
        """Return the status of the attempt, or None if the peer has failed."""
        try:
            with self._asking(peer, "GET", name) as answer:
                if answer.status == HTTPStatus.OK:
                    if not self._make_way(answer.length or 0):
                        return HTTPStatus.INSUFFICIENT_STORAGE
                    store_copy(answer, self._files / name)
                return answer.status
        except _FAILURES as error:
            _logger.debug("could not fetch %s from %s: %r", name, peer.name, error)
            self._peers.sort(key=lambda each: each is peer)
            return None

    def _make_way(self, size: int) -> bool:
        """Return whether to store a file of this size. A replica must, and so must a node that refills."""
        if self.keeps_all():
            return True
        with contextlib.suppress(BlockingIOError):
            self._evict(size)
        free_bytes, wanted_bytes = self._free_and_wanted_bytes()
        return self._folder.is_refilling or free_bytes - size >= min(wanted_bytes / 2, _ENOUGH_FREE_BYTES)

    @contextlib.contextmanager
    def _asking(self, peer: NodeSettings, method: str, name: str) -> Iterator[http.client.HTTPResponse]:
        link = http.client.HTTPSConnection(
            peer.address(peer.peer_port), timeout=_SILENCE_S, context=self._tls
        )
        with contextlib.closing(link):
            link.request(method, f"{SEGMENTS_PATH}/{name}")
            with link.getresponse() as answer:
                yield answer

    def _evict(self, coming_bytes: int = 0) -> None:
        """A node that is no replica deletes the files that it has had longest, until it has room."""
        if self.keeps_all() or self._has_room(coming_bytes):
            return
        replicas, (free_bytes, wanted_bytes) = list(self.replicas()), self._free_and_wanted_bytes()
        is_pressed = free_bytes - coming_bytes <= wanted_bytes / 2
        kept_s = _USUALLY_KEPT_S if not is_pressed else -math.inf if coming_bytes else _LEAST_KEPT_S
        by_series = itertools.groupby(
            sorted(names_in(self._files), key=span_of), lambda name: span_of(name)[0]
        )
        older = [name for _, names in by_series for name in list(names)[:-_NEEDED_TO_START]]
        for since_s, name in sorted(((self._files / name).stat().st_mtime, name) for name in older):
            if self._has_room(coming_bytes) or self._stopping.is_set() or since_s > time.time() - kept_s:
                return
            if self._num_copies(replicas, name) >= majority(len(self._settings.replicas)):
                with holding_lock(self._files, fcntl.LOCK_EX | fcntl.LOCK_NB):
                    (self._files / name).unlink()
                self._folder.lacking[name] = 0

    def _has_room(self, coming_bytes: int) -> bool:
        free_bytes, wanted_bytes = self._free_and_wanted_bytes()
        return free_bytes - coming_bytes >= wanted_bytes

    def _free_and_wanted_bytes(self) -> tuple[int, float]:
        """Room that the file system reserves is no part of the disk, since no eviction could free it."""
        disk = shutil.disk_usage(self._folder.path)
        return disk.free, _LEAST_FREE_SHARE * (disk.used + disk.free)

    def _num_copies(self, replicas: list[NodeSettings], name: str) -> int:
        """Count the replicas that have a segment. One that does not answer is taken off the list."""
        count = 0
        for replica in list(replicas):
            try:
                with self._asking(replica, "HEAD", name) as answer:
                    count += answer.status == HTTPStatus.OK
            except _FAILURES:
                replicas.remove(replica)
        return count
