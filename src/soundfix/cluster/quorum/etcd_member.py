"""One etcd member: its folder and its process. When it may start is decided elsewhere."""

import asyncio
import contextlib
import enum
import logging
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
from collections.abc import AsyncIterator, Mapping
from typing import IO, Literal, NamedTuple

from google.protobuf.message import DecodeError

from soundfix.cluster import children
from soundfix.cluster.files.keys import identity_of
from soundfix.cluster.files.origin import ETCD_FOLDER, Origin, write_durably
from soundfix.cluster.files.settings import LogSettings, NodeSettings, Settings, join_address
from soundfix.cluster.quorum.etcd_db import read_database, read_last, read_removed, read_version, read_voters
from soundfix.cluster.quorum.etcd_wal import (
    FOUNDING_TERM,
    PUT,
    RaftEnd,
    fits,
    kinds_of,
    members_after,
    read_end,
    read_puts,
    read_requests,
    reading_once,
)
from soundfix.cluster.quorum.links import Links
from soundfix.cluster.tasks import running
from soundfix.cluster.vitals import LOOK_EVERY_S, Vitals
from soundfix.model.errors import InputError
from soundfix.store.disk import sync_path
from soundfix.store.log.etcd import ORIGIN_REVISION
from soundfix.store.log.rest import Rest

# Enough to hand over the lead. With no majority left, etcd would go on trying for seconds.
_STOP_GRACE_S = 1.0
# The fewest that etcd allows. Heartbeats are nearly all of an idle member's work.
_HEARTBEATS_PER_ELECTION_TIMEOUT = 5
# The write-ahead log makes an entry durable. The database only spares a member from replaying that log, and a
# commit of it costs two syncs and several pages. It is committed after this long, or after so many changes.
_COMMIT_EVERY_S = 20
_COMMIT_EVERY_CHANGES = 100
# A snapshot frees all but the last 5,000 entries from memory. It also commits the database, which therefore
# never ends before the part of the write-ahead log that `etcd_wal` reads, however many writes are empty.
_SNAPSHOT_EVERY_ENTRIES = 1000
# Trimming keeps the log short. A quota, once passed, would stop all writes until an etcd expert came.
_NO_QUOTA = -1
# Before 3.4 there are no learners, the first three of 3.5 can skip a write after a crash, and 3.7 has
# dropped a flag that is used here.
_USABLE_VERSION = re.compile(r"etcd Version: 3\.(4\.|5\.(?![012]\b)|6\.)")
_VERSIONS = "etcd 3.4, 3.5.3 or a later 3.5, or 3.6"
# Settings of Go's runtime, which the node's own environment overrides.
_GO_RUNTIME = {
    # With one thread, each sync holds up the network for a moment. More than two only wake each other.
    "GOMAXPROCS": "2",
    # A member always holds its last 5,000 entries, and Go would let the heap grow to twice their size.
    "GOMEMLIMIT": "1200MiB",
}
# Go's monitor thread sleeps for 20 µs at a time whenever anything runs. That was a third of a member's CPU.
_TIMER_SLACK_NS = 1_000_000
# A write passes through many threads, each of which would wait its turn. On full machines it took 140 ms.
_NICENESS = -15
# The others do without a member that stands still, so there is no hurry to replace it.
_STILL_LOOKS = 20
_PAUSING_S = 0.002
_RESTING_LOOK_EVERY_S = 5.0

_MINOR_VERSION = re.compile(r"\b3\.(\d+)\.")
# etcd's gRPC library ignores the log level, and warns of every call that a client cancels. That of etcd 3.4
# puts the date after the level, and later ones before it.
_GRPC_CHATTER = re.compile(rb"([0-9/]+ [0-9:.]+ )?(WARNING|INFO): ")

_ADDRESS_FILE = "address"
_UNREADABLE = (OSError, ValueError, KeyError, DecodeError)

_logger = logging.getLogger(__name__)


class Mark(enum.Enum):
    """A file in the folder of a member that began empty in a running cluster, until it has caught up.

    A node that has stood down keeps the first.
    """

    LEARNER = "learner"
    STAND_IN = "stand-in"


class Stored(NamedTuple):
    """What a member's folder says, as in `Holding`."""

    end: RaftEnd | None = None
    members: list[str] | None = None
    revision: int = 0
    """Of the last write in its log."""
    version: str = ""
    """Of etcd, as its cluster had agreed on it."""
    voters: tuple[str, ...] = ()
    """The addresses of those that it would count in an election."""
    num_removed: int = 0
    places: tuple[str, ...] = ()


def find_etcd(log: LogSettings) -> str:
    program = shutil.which(log.etcd)
    if program is None:
        raise InputError(
            f"a site of several nodes needs {_VERSIONS}, and {log.etcd!r} was not found. "
            "Install Debian's `etcd-server`, conda-forge's `etcd` or a build from "
            "https://github.com/etcd-io/etcd/releases, or run scripts/get-etcd in a checkout. "
            "Then put it on PATH, or set `log.etcd` to its path"
        )
    if not _USABLE_VERSION.match(said := _version_line(program)):
        raise InputError(f"a site of several nodes needs {_VERSIONS}, but {program} says {said!r}")
    return program


def _version_line(program: str) -> str:
    said = subprocess.run([program, "--version"], capture_output=True, text=True, check=False).stdout
    return said.partition("\n")[0]


def _minor_version(text: str) -> int:
    """Returns 5 for 3.5.16, and 0 for a cluster that has not agreed on a version yet."""
    found = _MINOR_VERSION.search(text)
    return int(found[1]) if found else 0


def raft_url(node: NodeSettings) -> str:
    return f"https://{node.address(node.etcd_peer_port)}"


def has_no_vote(node: NodeSettings) -> bool:
    """Whether its disk is marked as that of a member which has given up its place, or is still a learner."""
    return (node.dir / ETCD_FOLDER / Mark.LEARNER.value).exists()


def _relay(stderr: IO[bytes]) -> None:
    with stderr:
        for line in stderr:
            if line.strip() and not _GRPC_CHATTER.match(line):
                message = line.partition(b',"stacktrace"')[0].decode(errors="replace")
                _logger.warning("etcd: %s", message.rstrip())


class EtcdMember:
    def __init__(self, settings: Settings, node: NodeSettings, links: Links | None = None) -> None:
        self.election_timeout_s = settings.log.election_timeout_s
        """The one that it was last started with."""
        self._timing = links or settings.log
        self._program = find_etcd(settings.log)
        self._minor_version = _minor_version(_version_line(self._program))
        self._settings = settings
        self._node = node
        self._folder = node.dir / ETCD_FOLDER
        self._wal_dir = self._folder / "member" / "wal"
        self._database = self._folder / "member" / "snap" / "db"
        self._process: subprocess.Popen[bytes] | None = None
        self._reading: asyncio.Future[Stored] | None = None

    @property
    def running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    @property
    def is_lengthened(self) -> bool:
        """Whether its election timeout is longer than the setting."""
        return self.election_timeout_s > self._settings.log.election_timeout_s

    @property
    def has_data(self) -> bool:
        return self._wal_dir.exists()

    @property
    def mark(self) -> Mark | None:
        return next((mark for mark in Mark if (self._folder / mark.value).exists()), None)

    @property
    def has_folder(self) -> bool:
        return self._folder.exists()

    @property
    def joined_at(self) -> str | None:
        """The Raft address of the last `note_address`."""
        path = self._folder / _ADDRESS_FILE
        return path.read_text(errors="replace") if path.exists() else None

    def why_too_old(self, cluster_version: str) -> str | None:
        """etcd refuses to be a member of a cluster that has run on a later minor version than its own."""
        if (needed := _minor_version(cluster_version)) <= self._minor_version:
            return None
        return (
            f"the site has run on etcd 3.{needed}, and {self._program} is 3.{self._minor_version}. "
            f"Install etcd 3.{needed} on this machine, and restart the node"
        )

    def note_address(self) -> None:
        write_durably(self._folder / _ADDRESS_FILE, raft_url(self._node).encode())

    async def read(self) -> Stored:
        """It is empty if the log is unreadable or has never caught up."""
        if not self.has_data or self.mark is not None:
            return Stored()
        # Every waiting replica asks ten times a second, and a stopped member's log stays as it is.
        reading = self._reading or asyncio.ensure_future(asyncio.to_thread(self._read))
        if not self.running:
            self._reading = reading
        stored = await asyncio.shield(reading)
        if stored.end is None:
            self._reading = None  # It may have been only for want of a descriptor.
        return stored

    def _read(self) -> Stored:
        with contextlib.nullcontext() if self.running else reading_once():
            return self._read_folder()

    def _read_folder(self) -> Stored:
        if (end := read_end(self._wal_dir)) is None or not (self.running or self._is_verified(end)):
            return Stored()
        with contextlib.suppress(*_UNREADABLE):
            index, voter_ids, urls = read_voters(self._database)
            requests = [request for request, _ in read_requests(self._wal_dir, index)]
            revision = 0 if self.running else read_database(self._database, sys.maxsize)[1]
            if revision and (num_puts := sum(PUT in kinds_of(each) for each in requests if each)):
                # The origin comes before any put, and may not have reached the database either.
                revision = max(revision, ORIGIN_REVISION) + num_puts
            members, voters, removed, coming, is_changing = members_after(
                self._wal_dir, index, voter_ids, urls
            )
            num_removed = len(removed | read_removed(self._database))
            version = read_version(self._database)
            known, places = None if is_changing else members, (*members, *coming)
            return Stored(end, known, revision, version, tuple(voters), num_removed, places)
        return Stored(end)

    def _is_verified(self, end: RaftEnd) -> bool:
        """Whether its database is shown to give records the same positions as the other members' do.

        Its revision and applied index have no checksum. So the first is compared with its copy. By the
        second, its last values must be those of the write-ahead log, and fit that log in no other place.

        A sound member fails this too if it stopped between applying an entry and logging it. But that entry
        was committed without it, so a majority of the others have all that it has.
        """
        if end.term <= FOUNDING_TERM:
            return True  # It has no record, and may have no database yet.
        try:
            applied, agrees, values = read_last(self._database, ORIGIN_REVISION)
            read_requests(self._wal_dir, applied)
            puts = read_puts(self._wal_dir, end.index_)
        except _UNREADABLE:
            return False
        num_applied = sum(index <= applied for index in puts)
        places = fits(values, list(puts.values()))
        if len(places) > 1 and self._has_only(len(puts)):
            # Late copies of the first records fit at the start too, but no values came before those.
            places = {count for count in places if count >= len(values)} or places
        return agrees and applied <= end.index_ and places == {num_applied} - {0}

    def _has_only(self, num_puts: int) -> bool:
        """Whether its write-ahead log has every entry from the very first, and just so many puts."""
        try:
            requests = read_requests(self._wal_dir, 0)
        except _UNREADABLE:
            return False
        return sum(PUT in kinds_of(request) for request, _ in requests if request) == num_puts

    async def reaches(self, index: int) -> bool:
        """Whether its log has this entry. After a snapshot, etcd itself answers nobody for five seconds."""
        end = await asyncio.to_thread(read_end, self._wal_dir)
        return end is not None and end.index_ >= index

    def wipe(self, mark: Mark | None) -> None:
        self._reading = None
        self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_path(self._node.dir)
        # The mark goes first, so that no crash leaves a half-deleted log without one. It needs no data block.
        if mark is not None:
            (self._folder / mark.value).touch()
        for other in set(Mark) - {mark}:
            (self._folder / other.value).unlink(missing_ok=True)
        sync_path(self._folder)
        shutil.rmtree(self._folder / "member", ignore_errors=True)

    @contextlib.asynccontextmanager
    async def held_still(self) -> AsyncIterator[None]:
        """Keeps the running member from acknowledging anything."""
        assert self._process is not None
        try:
            while not children.try_to_pause(self._process):
                await asyncio.sleep(_PAUSING_S)
            yield
        finally:
            self._process.send_signal(signal.SIGCONT)

    async def interrupt(self) -> bool:
        """Kills the member, but only in a state from which it may start again. Returns whether it did."""
        if self._process is None or not self.running or self.mark is not None:
            return False
        async with self.held_still():
            end = await asyncio.to_thread(read_end, self._wal_dir)
            if may_start := end is not None and await asyncio.to_thread(self._is_verified, end):
                self._process.kill()
        return may_start

    def sync_folders(self) -> None:
        """etcd syncs its files, but not all the folders that name them."""
        member = self._wal_dir.parent
        for folder in (member / "snap", self._wal_dir, member, self._folder):
            sync_path(folder)

    def clear_mark(self) -> None:
        if (mark := self.mark) is not None:
            (self._folder / mark.value).unlink()
            sync_path(self._folder)

    def start(self, origin: Origin, state: Literal["new", "existing"], urls: Mapping[str, str]) -> None:
        """`urls` has every member's Raft address by name. etcd ignores the arguments if it has data."""
        assert not self.running
        self._reading, self.election_timeout_s = None, self._timing.election_timeout_s
        flags = {
            **self._network_flags(),
            **self._raft_flags(),
            "name": self._node.name,
            "data-dir": self._folder,
            "initial-cluster": ",".join(f"{name}={url}" for name, url in urls.items()),
            "initial-cluster-state": state,
            "initial-cluster-token": f"soundfix-{origin.generation}",
            "logger": "zap",
            "log-level": "error",
        }
        # etcd takes flags and proxies from the environment too.
        environment = {
            key: value
            for key, value in os.environ.items()
            if not key.startswith("ETCD_") and not key.lower().endswith("_proxy")
        }
        self._process = children.spawn(
            [self._program, *(f"--{flag}={value}" for flag, value in flags.items())],
            timer_slack_ns=_TIMER_SLACK_NS,
            env=_GO_RUNTIME | environment,
            stdin=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
        )
        children.run_promptly(self._process.pid, _NICENESS)
        threading.Thread(target=_relay, args=[self._process.stderr], name="etcd-stderr", daemon=True).start()

    async def until_exit(self, rest: Rest) -> int:
        """A member that has stalled is killed."""

        async def kill_if_stalled(process: subprocess.Popen[bytes]) -> None:
            vitals = Vitals(process.pid, _STILL_LOOKS)
            while not vitals.has_stalled():
                await rest.sleep(LOOK_EVERY_S, _RESTING_LOOK_EVERY_S)
            _logger.warning("etcd has stopped running, and will be restarted")
            process.kill()

        assert self._process is not None
        async with running(kill_if_stalled(self._process)):
            return await children.until_exit(self._process, rest.sleep)

    async def stop(self, grace_s: float = _STOP_GRACE_S) -> None:
        if self._process is not None:
            await children.stop(self._process, grace_s)

    def _network_flags(self) -> dict[str, object]:
        node = self._node
        identity = identity_of(self._settings.keys, node.name)
        tls = {
            "cert-file": identity.certificate,
            "key-file": identity.key,
            "trusted-ca-file": identity.authority,
            "client-cert-auth": "true",
        }
        return {
            **tls,
            **{f"peer-{flag}": value for flag, value in tls.items()},
            # The certificate proves membership. Which address a machine calls from is up to routing.
            "experimental-peer-skip-client-san-verification": "true",
            "listen-client-urls": f"https://{join_address(node.bind_host, node.etcd_port)}",
            "advertise-client-urls": f"https://{node.address(node.etcd_port)}",
            "listen-peer-urls": f"https://{join_address(node.bind_host, node.etcd_peer_port)}",
            "initial-advertise-peer-urls": raft_url(node),
            "enable-grpc-gateway": "false",
            "grpc-keepalive-min-time": "1s",
        }

    def _raft_flags(self) -> dict[str, object]:
        least_timeout_ms = self._settings.log.election_timeout_ms
        return {
            "election-timeout": round(1000 * self.election_timeout_s),
            "heartbeat-interval": least_timeout_ms // _HEARTBEATS_PER_ELECTION_TIMEOUT,
            # With these two, a member that comes back does not unseat a healthy leader.
            "pre-vote": "true",
            "initial-election-tick-advance": "false",
            # The check refuses changes for 5 s after any reconnection. `Voter` makes its own.
            "strict-reconfig-check": "false",
            "snapshot-count": _SNAPSHOT_EVERY_ENTRIES,
            "backend-batch-interval": f"{_COMMIT_EVERY_S}s",
            "backend-batch-limit": _COMMIT_EVERY_CHANGES,
            "max-wals": 2,
            "max-snapshots": 2,
            "quota-backend-bytes": _NO_QUOTA,
        }
