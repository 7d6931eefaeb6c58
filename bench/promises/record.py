"""The record of a run: the files in its folder, and the lines in them. Times are the recorder's, in Unix s.

world/            the simulated world, whose reports were sent
run.json          Run
NAME.jsonl        one of LINES
clients/N.msgpack Follower
feeds/NODE.jsonl  each node's whole feed at the end, read as an admin; reports/NODE.jsonl, its reports
result/           what `soundfix score` takes
"""

from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct

NO_ANSWER = 0
"""In place of an HTTP status."""
EXTRA_TAKEN, EXTRA_OFFERED = "extra-taken.jsonl", "extra-offered.jsonl"
"""Reports from outside the world: those that were acknowledged, and the rest."""
DELIVERY = np.dtype([("cursor", "i8"), ("crc", "i8"), ("seen_s", "f8")])


class Run(Struct):
    nodes: list[str]
    start_s: float
    end_s: float
    last_cursor: int
    """The end of the feed once all was acknowledged. Every client is expected to get this far."""


class Send(Struct, gc=False):
    """One attempt to deliver lines `first` to `first + count` of the world's reports."""

    first: int
    count: int
    node: str
    start_s: float
    end_s: float
    status: int
    accepted: int = 0
    retry_after: bool = False


class Lookup(Struct, gc=False):
    call: str
    subject: str
    """The event asked about, if any."""
    node: str
    start_s: float
    end_s: float
    status: int
    answer: dict


class Readiness(Struct):
    """A change in a node's answer to /readyz."""

    node: str
    time_s: float
    ready: bool


class Holders(Struct):
    time_s: float
    by_role: dict[str, str]
    seats: dict[str, str] = {}
    """The holder of each seat."""


class Fault(Struct):
    kind: str
    nodes: list[str]
    start_s: float
    end_s: float
    """When the last node was started again, or the fault was lifted."""
    minority: list[str] = []
    """Nodes that run, but can reach no majority."""
    outage: bool = False
    """Whether no majority is left."""


class Access(Struct):
    """What a token in this role got, and what it should have."""

    call: str
    role: str
    node: str
    status: int
    allowed: bool


class History(Struct):
    """Every page of a node's history, at the end."""

    node: str
    cursor: int
    """The end of the feed before the first page was read."""
    revisions: list[tuple[str, int]]


class OldEpoch(Struct):
    """An epoch as a node gave it at the end."""

    node: str
    epoch: int
    crc: int
    """0 if it gave none."""


class Marking(Struct):
    """One attempt to mark an incident, with a note that only its own resend has."""

    note: str
    node: str
    status: int


class Marks(Struct):
    """The notes of every mark that a node holds at the end."""

    node: str
    notes: list[str]


class Edit(Struct):
    """One attempt to add an array's tie, or to withdraw some of its reports."""

    call: str
    array: str
    node: str
    status: int = NO_ANSWER


class Edited(Struct):
    """The ties or the withdrawals that a node holds at the end."""

    call: str
    node: str
    rows: list[dict]


class Usage(Struct):
    """One server over the last few seconds, by its own clock."""

    node: str
    time_s: float
    busy: float
    """The share of all its cores' time, whoever used it."""
    log_mb: float
    cores: dict[str, float]
    """By kind of process."""
    largest_mb: float


class Stream(Struct):
    """One connection to the feed."""

    node: str
    asked_s: float
    status: int = NO_ANSWER
    opened_s: float = 0.0
    ended_s: float = 0.0
    regions_first: bool = True


class Follower(Struct):
    """A feed client."""

    number: int
    home: str
    query: dict[str, str]
    moves: bool
    """False for one that stays with its node whatever happens."""
    streams: list[Stream] = []
    packed: bytearray = bytearray()
    role: str = "viewer"
    away_s: float = 0.0
    """How long it stays away after each stream, which it soon leaves."""

    @property
    def deliveries(self) -> np.ndarray:
        return np.frombuffer(self.packed, DELIVERY)


LINES = {
    Send: "sends",
    Lookup: "lookups",
    Readiness: "readiness",
    Holders: "holders",
    Fault: "faults",
    Access: "access",
    History: "histories",
    OldEpoch: "old-epochs",
    Marking: "markings",
    Marks: "marks",
    Edit: "edits",
    Edited: "edited",
    Usage: "usage",
}


def append(folder: Path, line: Struct) -> None:
    with (folder / f"{LINES[type(line)]}.jsonl").open("ab") as file:
        file.write(msgspec.json.encode(line) + b"\n")


def read(folder: Path, kind: type) -> list:
    path = folder / f"{LINES[kind]}.jsonl"
    return msgspec.json.Decoder(kind).decode_lines(path.read_bytes()) if path.exists() else []


def gone_in(folder: Path) -> set[str]:
    """Return the nodes that are never to return."""
    return {name for fault in read(folder, Fault) if fault.kind == "gone" for name in fault.nodes}


class Record:
    """All of a run, in memory, but for the stored reports."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.run = msgspec.json.decode((folder / "run.json").read_bytes(), type=Run)
        self.sends, self.lookups = read(folder, Send), read(folder, Lookup)
        self.readiness, self.holders = read(folder, Readiness), read(folder, Holders)
        self.access, self.usage = read(folder, Access), read(folder, Usage)
        self.histories, self.old_epochs = read(folder, History), read(folder, OldEpoch)
        self.markings, self.marks = read(folder, Marking), read(folder, Marks)
        self.edits, self.edited = read(folder, Edit), read(folder, Edited)
        self.faults = sorted(read(folder, Fault), key=lambda fault: fault.start_s)
        self.survivors = set(self.run.nodes) - gone_in(folder)
        paths = sorted(folder.glob("clients/*"), key=lambda path: int(path.stem))
        self.followers = [msgspec.msgpack.decode(path.read_bytes(), type=Follower) for path in paths]
        self.feeds = {path.stem: path.read_bytes().splitlines() for path in sorted(folder.glob("feeds/*"))}
        self.texts = max(self.feeds.values(), key=len, default=[])
        """The feed that the rest is held against."""
        self.lines = [msgspec.json.decode(text) for text in self.texts]
