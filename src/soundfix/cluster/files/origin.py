"""Where a site's present log began. Each node keeps a copy in its folder, and it is etcd's first write.

A restore, or a recovery from the loss of most disks, begins a new generation of the log from one node's
archive. What other nodes hold from an earlier generation may contradict it, so they put that aside.

A folder changes its generation whole or not at all. Everything new is first made in `history.incoming/`, the
origin last. After that only renames remain, and whoever next locks the folder finishes them. What a
generation leaves behind goes to a folder of its own in `set-aside/`, and is never deleted.
"""

import contextlib
import secrets
import shutil
import time
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Self

import msgspec

from soundfix.store.disk import replacing, sync_path
from soundfix.store.segments.files import folder_of, make_folder, names_in

ARCHIVE_FILE = "archive.sqlite"
ETCD_FOLDER = "etcd"
EMBEDDED_LOG_FILE = "log.sqlite"
SPARE_FILE = f"{EMBEDDED_LOG_FILE}-spare"
"""A single node's earlier copy of its archive. It goes wherever the log does, which has the rest."""
LOG_END_FILE = "log-end"
_ORIGIN_FILE = "origin"
UNTRIED_FILE = "untried"
SITE_FILE = "site-id"
"""Which site of several nodes the folder belongs to, for when its archive cannot say."""
TRIAL_KEY = "trial"
"""The setting that marks a history as a trial's, wherever it is copied or set aside.

Its value is the time until which the trial knows what the real site's admins did.
"""
_INCOMING_FOLDER = "history.incoming"
_OUTGOING_FOLDER = "outgoing"
_ASIDE_FOLDER = "set-aside"
_GENERATIONS_PER_S = 10**9
_LEAST_FINE_GENERATION = 10**12  # Releases up to 0.4.0 counted one a second.
_DIFFERING = "differing"
_RECORD = "record"
_REPLACED = "replaced"
_RESUMED_FILE = "resumed"
_CLOCKS_AGREE_S = 60.0
# A disk that damages every copy must not be filled with them.
_UNUSABLE_KEPT = 3


class Origin(msgspec.Struct, frozen=True, order=True):
    generation: int = 0
    # The log's first record has position `base + 1`.
    base: int = 0

    @property
    def begun_s(self) -> float:
        """No earlier than its command was given, nor than a history on that machine had served. Or 0."""
        if self.generation < _LEAST_FINE_GENERATION:
            return self.generation and self.generation + 1.0
        return self.generation / _GENERATIONS_PER_S + 1

    def encode(self) -> bytes:
        text = b"%d %d" % (self.generation, self.base)
        return b"%s %08x\n" % (text, zlib.crc32(text))

    @classmethod
    def decode(cls, stored: bytes) -> Self:
        """Raises ValueError if `stored` is damaged."""
        generation, base, _ = stored.split()
        origin = cls(int(generation), int(base))
        if origin.encode() != stored:
            raise ValueError("the checksum is wrong")
        return origin


class Untried(msgspec.Struct, frozen=True):
    """Kept beside an origin that was declared in this folder, until a majority has run with it."""

    replaces: bool = True
    """Whether the operator has agreed that other nodes give up their histories for it."""
    source: str = ""
    """Names the history that it was made from."""
    outranked_by: int | None = None
    """The generation of a history that has gone on instead. The next origin declared here passes it."""
    given_s: float = 0.0
    """When the operator gave the command, by this machine's clock."""
    known_s: float = 0.0
    """The last time at which a history that the command knew of had served."""
    heard_s: float | None = None
    """The same of the other replicas', if they have put the command in doubt. The next one knows of it."""
    provisional: bool = False
    """Whether it has yet to learn what the other replicas' histories hold."""
    revoked: list[str] = []
    """The ids of tokens that it is not to take from them."""
    uptime: tuple[str, float] | None = None
    """As `machine_uptime`, when the command was given."""
    from_trial: bool = False
    """Whether its source is a trial's history."""
    replicas: list[str] = []
    """The nodes that are to found the log beside this one. The settings' replicas fill any other place."""

    def dated(self, now_s: float) -> Self:
        """Returns it with `given_s` by a clock that says `now_s`, or 0 if the machine has restarted since."""
        if self.uptime is None:
            return self
        (boot, then_s), (this_boot, uptime_s) = self.uptime, machine_uptime()
        return msgspec.structs.replace(
            self, given_s=now_s - (uptime_s - then_s) if boot == this_boot else 0.0
        )

    def foresaw(self, served_s: float, now_s: float) -> bool:
        """Whether the command came after a history last served, on a machine whose clock says `now_s`."""
        by_clocks = served_s <= self.given_s <= now_s + _CLOCKS_AGREE_S
        return served_s <= self.known_s or (by_clocks and self.heard_s is None)

    def save(self, folder: Path) -> None:
        write_durably(folder / UNTRIED_FILE, msgspec.json.encode(self))


def machine_uptime() -> tuple[str, float]:
    """Returns the name of this run of the machine, and its length, which no setting of the clock moves."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return boot, float(Path("/proc/uptime").read_text().split()[0])


def load_untried(node_dir: Path, archived: int = 0) -> Untried | None:
    """An archive that has gone past its origin has been in service, if only as a single node."""
    if archived > load_origin(node_dir).base:
        return None
    try:
        return msgspec.json.decode((node_dir / UNTRIED_FILE).read_bytes(), type=Untried)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError:
        return Untried(replaces=False)


def name_founders(node_dir: Path, replicas: list[str]) -> None:
    """Sets `Untried.replicas`. No other node may have heard of the origin yet."""
    if untried := load_untried(node_dir):
        msgspec.structs.replace(untried, replicas=replicas).save(node_dir)


def load_origin(node_dir: Path) -> Origin:
    """A lost or damaged copy reads as the oldest generation, which never overrules another node."""
    try:
        return Origin.decode((node_dir / _ORIGIN_FILE).read_bytes())
    except (FileNotFoundError, ValueError):
        return Origin()


def last_generation(node_dir: Path) -> int:
    """Returns the latest that this folder has heard of."""
    return max(load_origin(node_dir).generation, (load_untried(node_dir) or Untried()).outranked_by or 0)


def note_resumption(node_dir: Path, served_s: float) -> None:
    """Records that the history goes on without a replica. Its archive shows that only a moment later."""
    write_durably(node_dir / _RESUMED_FILE, msgspec.json.encode(max(time.time(), served_s + 1)))


def resumed_s(node_dir: Path) -> float:
    """Returns the time of the last `note_resumption`, or 0."""
    try:
        return msgspec.json.decode((node_dir / _RESUMED_FILE).read_bytes(), type=float)
    except (FileNotFoundError, msgspec.DecodeError):
        return 0.0


@contextlib.contextmanager
def incoming_archive(node_dir: Path) -> Iterator[Path]:
    """Yields where to make an archive for `declare_origin`, and removes it unless that has taken it."""
    incoming = node_dir / _INCOMING_FOLDER
    incoming.mkdir(mode=0o700, parents=True, exist_ok=True)
    try:
        yield incoming / ARCHIVE_FILE
    finally:
        if not (incoming / _ORIGIN_FILE).exists():
            shutil.rmtree(incoming, ignore_errors=True)


def generation_at(time_s: float) -> int:
    return int(time_s) * _GENERATIONS_PER_S


def declare_origin(node_dir: Path, archived: int, *, after: int = 0, untried: Untried | None = None) -> None:
    """Makes the incoming archive, which reaches position `archived`, the start of a stopped node's new log.

    `after` is the latest generation that other folders have heard of.
    """
    # The clock usually outranks generations that nothing on this machine ever heard of.
    untried = untried or Untried()
    latest = max(last_generation(node_dir), after, generation_at(max(time.time(), untried.known_s)))
    # Two that are declared at once must differ, since their archives do.
    generation = latest + 1 + secrets.randbelow(_GENERATIONS_PER_S)
    with incoming_archive(node_dir) as archive:
        untried.save(archive.parent)
        adopt_origin(node_dir, Origin(generation, archived))


def adopt_origin(node_dir: Path, origin: Origin) -> None:
    """Puts aside all that this node holds of an earlier generation."""
    with incoming_archive(node_dir) as archive:
        # Whatever needs room on the disk comes before the origin.
        (archive.parent / _OUTGOING_FOLDER).mkdir(exist_ok=True)
        (node_dir / _ASIDE_FOLDER).mkdir(exist_ok=True)
        sync_path(node_dir)
        write_durably(archive.parent / _ORIGIN_FILE, origin.encode())
    finish_adoption(node_dir)


def finish_adoption(node_dir: Path) -> None:
    """Completes a change of generation whose origin was written, and drops any other. It may be repeated."""
    incoming = node_dir / _INCOMING_FOLDER
    if (incoming / _ORIGIN_FILE).exists():
        if (outgoing := incoming / _OUTGOING_FOLDER).exists():
            marks = (UNTRIED_FILE, SITE_FILE, _RESUMED_FILE, _ORIGIN_FILE)
            _move(node_dir, (ARCHIVE_FILE, ETCD_FOLDER, EMBEDDED_LOG_FILE, LOG_END_FILE, *marks), outgoing)
            if any(outgoing.iterdir()):
                outgoing.rename(_next_aside(node_dir, _REPLACED))
                sync_path(node_dir / _ASIDE_FOLDER)
            else:
                outgoing.rmdir()
            sync_path(incoming)
        _move(incoming, (ARCHIVE_FILE, UNTRIED_FILE), node_dir)
        _move(incoming, (_ORIGIN_FILE,), node_dir)
    shutil.rmtree(incoming, ignore_errors=True)


def set_aside(node_dir: Path, name: str) -> None:
    """Moves a file or folder that cannot be used out of the way. The first and the last few are kept."""
    if any(node_dir.glob(f"{name}*")):
        (folder := _next_aside(node_dir, name)).mkdir()
        sync_path(folder.parent)
        # The archive's segments stay, since the copy that takes its place lists the same ones.
        _move(node_dir, (name,), folder, staying=folder_of(node_dir / ARCHIVE_FILE))
        for surplus in sorted(folder.parent.glob(f"*-{name}"), key=_number)[1 : 1 - _UNUSABLE_KEPT]:
            shutil.rmtree(surplus, ignore_errors=True)


def set_differing_aside(node_dir: Path) -> None:
    """Moves away for good an archive that differs from the others'. It gets its own links to its segments."""
    (folder := _next_aside(node_dir, _DIFFERING)).mkdir()
    sync_path(folder.parent)
    segments, links = folder_of(node_dir / ARCHIVE_FILE), make_folder(folder_of(folder / ARCHIVE_FILE))
    for name in names_in(segments):
        (links / name).hardlink_to(segments / name)
    sync_path(links)
    _move(node_dir, (ARCHIVE_FILE,), folder, staying=segments)


def set_record_aside(node_dir: Path, name: str, entry: bytes) -> Path:
    """Keeps for good an entry of the log that has a record which the node passes over."""
    (folder := _next_aside(node_dir, _RECORD)).mkdir()
    sync_path(folder.parent)
    write_durably(folder / name, entry)
    return folder / name


def records_set_aside(node_dir: Path, pattern: str) -> list[Path]:
    """Returns the files of `set_record_aside`."""
    return sorted((node_dir / _ASIDE_FOLDER).glob(f"*-{_RECORD}/{pattern}"))


def differing_archives(node_dir: Path) -> list[Path]:
    """Returns those of `set_differing_aside`."""
    return [path for path in archives_set_aside(node_dir) if path.parent.name.endswith(_DIFFERING)]


def replaced_archives(node_dir: Path) -> list[Path]:
    """Returns those of earlier generations, oldest first."""
    return [path for path in archives_set_aside(node_dir) if path.parent.name.endswith(_REPLACED)]


def archives_set_aside(node_dir: Path) -> list[Path]:
    """Returns them oldest first. The folder of a release up to 0.4.0 has no number."""
    return sorted((node_dir / _ASIDE_FOLDER).glob(f"*/{ARCHIVE_FILE}"), key=lambda path: _number(path.parent))


def origins_set_aside(node_dir: Path) -> list[Origin]:
    """Returns those that this folder had taken up, or served with, before it went on to another."""
    folders = (node_dir / _ASIDE_FOLDER).glob(f"*-{_REPLACED}")
    return [load_origin(folder) for folder in folders if not (folder / UNTRIED_FILE).exists()]


def _next_aside(node_dir: Path, label: str) -> Path:
    (aside := node_dir / _ASIDE_FOLDER).mkdir(exist_ok=True)
    return aside / f"{1 + max(map(_number, aside.iterdir()), default=0):04}-{label}"


def _number(folder: Path) -> int:
    number = folder.name.partition("-")[0]
    return int(number) if number.isdecimal() else 0


def _move(source: Path, names: tuple[str, ...], destination: Path, staying: Path | None = None) -> None:
    """A file's journals go with it."""
    for name in names:
        for path in sorted(source.glob(f"{name}*")):
            if path != staying:
                path.rename(destination / path.name)
    sync_path(destination)
    sync_path(source)


def write_durably(path: Path, content: bytes) -> None:
    """Replaces a file whole or not at all. Only its owner can read it."""
    with replacing(path) as file:
        file.write(content)
