"""The records of the log. An entry is one byte of format version, then a MessagePack list of them.

Any record may land twice, late, or not at all. Each therefore carries what the ledger needs to void a
stale copy: reports their own identity, a claim the seat as it was seen, a seat holder's records
their term and sequence, and a setting the version that it replaces.
"""

from collections.abc import Sequence
from typing import get_args

import msgspec

from soundfix.store.schema.versions import FORMAT, check_format

# etcd refuses a request of over 1.5 MiB, and one long record delays all that queue behind it.
PART_BYTES = 256 * 1024
_LONG_LIST = 0xDC  # In MessagePack, this byte and two of length open a list of 16 items or more.

SeatName = str
LEADER: SeatName = "leader"
"""The seat of part 0, which also has the site's duties. The other parts' seats are of its kind."""
CALIBRATOR: SeatName = "calibrator"
"""The seat that plans and stitches the districts. Their seats are of its kind."""
PARTS_PLAN_KEY = "parts-plan"
"""The setting that holds the last `PartsPlan`. Its version is the plan's number."""


def part_seat(part: int) -> SeatName:
    """Return the name of a part's seat."""
    return f"part/{part}" if part else LEADER


def district_seat(district: int) -> SeatName:
    """Return the name of a district's seat."""
    return f"district/{district}" if district else CALIBRATOR


def seat_kind(seat: SeatName) -> SeatName:
    """Return LEADER for a part's seat, and CALIBRATOR for a district's."""
    return LEADER if seat.startswith((LEADER, "part/")) else CALIBRATOR


def seat_number(seat: SeatName) -> int:
    """Return the number of a seat's part or district."""
    return int(seat.partition("/")[2] or 0)


class _Record(msgspec.Struct, array_like=True, kw_only=True, gc=False):
    origin: int = 0
    """Drawn afresh by each run of each node."""
    ticket: int = 0
    """Counts the origin's records, so that it knows its own when they come back."""


# A record's fields are stored by position, those of `_Record` last. A release passes over any that follow
# the ones that it knows. A new field is keyword-only, has a default, and goes last in the last subclass.
class PlainBeat(_Record, tag=1):
    """What the ledger reads of a heartbeat. The first in a log founds the site."""

    node: str
    wall_s: float
    """The machine's own clock."""
    clock_s: float | None
    """The service's clock there, once the node is ready."""
    able: list[SeatName]
    """The kinds of seat that it could work in."""
    holds: dict[SeatName, int]
    """The term of each seat that it is working in."""
    cursor_base: int
    """The base that it proposes for a new site."""


class Usage(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """What a machine has for seats, after its node and any replica of the log, and what they take."""

    cores: float
    speed: float
    """Of one core, against a usual one."""
    memory_bytes: float
    busy_cores: dict[SeatName, float] = {}
    """The recent CPU time of each seat's work there, over the time that passed."""
    idle_cores: float = 1.0
    """How many of its cores have lately run nothing at all."""
    serving_cores: float = 0.0
    """What the node's own process, etcd and the kernel's networking take."""
    all_cores: float = 0.0
    """All that it may run on. It is 0 if it has not said."""
    stolen_share: float = 0.0
    """The share of the time that its processors wanted, and that a virtual machine's host kept."""


class Applied(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """What a node has made of the log. See `cluster/serving/agreement.py`."""

    entry: tuple[int, int]
    digest: int
    """`State.last_entry` and `State.digest`."""
    is_replica: bool
    confirmed: int
    """The last position at which it knows a majority of the replicas to have had its digest."""
    is_tied: bool
    """Whether it has heard every replica, and no majority has its digest."""
    is_at_odds: bool = False
    """As `is_at_odds_with_feed`, when its service started."""

    @property
    def position(self) -> int:
        return self.entry[0]


class Beat(PlainBeat, tag=10, kw_only=True):
    """A node's heartbeat, with what it tells the other nodes."""

    faults: list[str] = []
    """What on that node does not work, for the operator."""
    core_lag: int = 0
    """Reports that its core has still to read."""
    position: int = 0
    """The last entry that the node had applied."""
    rest_s: float = 0.0
    """It will not beat again for this long, unless an entry after `position` wakes the site."""
    wakes: bool = False
    """Whether this beat wakes the site, because something about the node has changed."""
    ready: list[SeatName] = []
    """The seats that it does not hold, and could take over with no stall."""
    usage: Usage | None = None
    """Only some beats have it."""
    round_trip_s: float = 0.0
    """How long the node's beats have lately taken to come back."""
    core_lag_s: float = 0.0
    """How far behind the slowest core is, of the parts that it holds."""
    applied: Applied | None = None
    reports_hz: float = 0.0
    """How many live reports it has lately taken in."""
    lags: bool = False
    """Whether it is so much slower than the other nodes that they should have its work."""
    pause_s: float = 0.0
    """How late its event loop has lately run timers."""
    archive_s: float = 0.0
    """How long each write of its archive has lately taken, or 0 if it does not say."""
    sheds_gateways: bool = False
    """Whether it is so late that it sends its gateways to the other nodes."""
    backlog_hz: float = 0.0
    """The pace at which it takes backlogs, or 0 if it has none."""


class _ReportsFields(_Record):
    received_s: float
    checked_id: int
    arrays: list[str]
    kinds: list[str]
    rows: bytes


class Reports(_ReportsFields, tag=2, kw_only=True):
    """`PackedReports` as the first releases wrote them. See `store/reports/opening.py`."""

    senders: list[tuple[str, int]] = []
    """Who brought the rows, in runs: a sender's name, and a number of rows."""
    num_absent: int = 0
    """How many of the roster's names do not count toward its limit."""


class Copy(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Another sender's delivery of a stored report."""

    sender: str
    array: str
    id: int
    owner: int
    first_s: float
    row: bytes = b""
    """The delivery, in the form of the record's rows, if it differs from that report."""
    kind: str = ""
    """That row's."""


class Regained(msgspec.Struct, array_like=True, frozen=True):
    """Names of the roster that were not in a sender's quota, and that a record would put in it."""

    num_before: int
    """The ledger's count of such names of that sender's, when its room was reckoned."""
    received_s: float
    """That of the site's last report then. A name that the sender has brought since is counted already."""
    arrays: list[str]


class DeviceHints(msgspec.Struct, array_like=True):
    """Gateways and batteries that have changed: by row in a record, and by array in the archive."""

    gateway: dict[int, str] = {}
    battery_percent: dict[int, float] = {}
    battery_v: dict[int, float] = {}

    def __bool__(self) -> bool:
        return bool(self.gateway or self.battery_percent or self.battery_v)


class GuardedReports(Reports, tag=9, kw_only=True):
    """`PackedReports` as release 0.5.0 wrote them."""

    room: dict[str, int] = {}
    """By sender: how many more names its quota allowed when the roster had `num_known` arrays."""
    num_known: int = 0
    copies: list[Copy] = []
    """Of reports below `checked_id`. The ledger finds those of later ones among the rows."""
    regained: dict[str, Regained] = {}
    ages_s: list[float] = []
    """The rows' `age_s`, if any has one."""
    hints: DeviceHints | None = None


class RosterSize(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """How many arrays, kinds and senders a roster had, and a checksum of the last name of each."""

    counts: tuple[int, ...] = (0, 0, 0)
    checksum: int = 0


class Quotas(msgspec.Struct, array_like=True):
    """How much room there was for the names that a record would add to the site, or to a quota."""

    num_absent: int = 0
    """How many of the roster's names do not count toward its limit."""
    num_known: int = 0
    room: dict[str, int] = {}
    """By sender: how many more names its quota allowed when the roster had `num_known` arrays."""
    regained: dict[str, Regained] = {}


class PackedCopies(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Other senders' deliveries of stored reports."""

    rows: bytes
    originals: bytes
    """An `ORIGINAL` for each row."""
    first_s: bytes = b""
    """As in `GivenReports`, if any row was given back."""


class PackedReports(_Record, tag=20):
    """Reports that one node took in together. None repeats a report with an id below `checked_id`.

    The ledger leaves out the rows that their sender's token, as it then stands, may not bring.
    """

    received_s: float
    checked_id: int
    roster: RosterSize
    new_names: dict[str, list[str]]
    """By column of the rows: the names behind the numbers past the end of that roster."""
    num_rows: int
    rows: bytes
    """As `pack_rows` gives them."""
    quotas: Quotas | None = None
    copies: PackedCopies | None = None
    """Of reports below `checked_id`. The ledger finds those of later ones among the rows."""
    hints: DeviceHints | None = None


class GivenReports(PackedReports, tag=24, kw_only=True):
    """Some of these rows were given back by another history. The ledger does not judge their tokens."""

    first_s: bytes
    """A float64 for each row: when that history received it, or 0 for an ordinary row."""


class Claim(_Record, tag=3):
    """Takes a seat, if its term and pulse are still as the claimant saw them."""

    node: str
    seat: SeatName
    term: int
    pulse: int | None
    """None in a handover, where the holder is alive and works until the claim lands."""


class Resign(_Record, tag=4):
    """Leaves a seat, so that nobody need wait for its holder to fall silent."""

    seat: SeatName
    term: int


class Unserved(Resign, tag=23):
    """Degrades the regions of a part that nobody works in, and ends its term. It counts as a claim would."""

    pulse: int
    published_s: float


class _Sequenced(_Record):
    term: int
    sequence: int


class Fenced(_Sequenced, kw_only=True):
    """A record of a seat's holder. It counts only in its own term, and in sequence."""

    seat: SeatName = LEADER


class _OfCalibrator(Fenced, kw_only=True):
    seat: SeatName = CALIBRATOR
    frames: list[str] = []
    """With the last piece of an epoch: the names of its frames."""


class Feed(Fenced, tag=5):
    """A part's next steps, each a `feed.steps.Step` in MessagePack."""

    steps: list[bytes]


class PartsPlan(Fenced, tag=21):
    """A piece of the leader's next plan of the parts. With the last piece their seats open and close."""

    parts: list[int]
    last: bool
    data: bytes


class Placing(Fenced, tag=22):
    """The leader's wishes for who works where. They fence nothing."""

    nodes: dict[SeatName, list[str]]
    """By seat: the node that should hold it, and then those that should stand by."""


class CalibrationPart(_OfCalibrator, tag=6):
    """A piece of the next calibration. The last piece gives it its epoch."""

    key_frame: bool
    """Otherwise it is a difference from the newest stored calibration."""
    last: bool
    data: bytes


class DistrictPart(_OfCalibrator, tag=30):
    """A piece of a `Draft`: the districts' next plan, a district's next version, or the next epoch."""

    last: bool
    data: bytes


class Put(_Record, tag=7):
    """Replaces a setting, if it still has this version. None deletes it."""

    key: str
    version: int
    value: bytes | None
    term: int | None = None
    """If given, the write is void unless this is still the leader's term."""


class GuardedPut(Put, tag=8, kw_only=True):
    """A `Put` that rests on other settings too, and may add some. It is taken whole or not at all."""

    guards: dict[str, int] = {}
    """The version that each of these settings must still have."""
    beside: dict[str, bytes] = {}
    """Settings that it adds, none of which may exist."""
    counts: dict[str, int] = {}
    """How many settings there must still be whose keys begin with each of these."""


Record = (
    PlainBeat
    | Beat
    | Reports
    | Claim
    | Resign
    | Unserved
    | Feed
    | PartsPlan
    | Placing
    | CalibrationPart
    | DistrictPart
    | Put
    | GuardedPut
    | GuardedReports
    | PackedReports
    | GivenReports
)
_KINDS: dict[int, type[Record]] = {kind.__struct_config__.tag: kind for kind in get_args(Record)}

_encode = msgspec.msgpack.Encoder().encode
_decode_entry = msgspec.msgpack.Decoder(list[Record]).decode


def encode_record(record: Record) -> bytes:
    """Return the record for `encode_entry`."""
    return _encode(record)


def kind_of(record: bytes) -> type[Record]:
    """Return an encoded record's type, without decoding it. Its tag follows the list's header."""
    return _KINDS[record[3 if record[0] == _LONG_LIST else 1]]


def needs_guard(record: Record) -> bool:
    """Return whether it rests on a token that only its sender has judged, as formats 1 and 2 allowed."""
    return type(record) is Reports or (type(record) is Put and record.term is None)


def encode_entry(records: Sequence[bytes], version: int = FORMAT) -> bytes:
    """Return encoded records as one entry of the log."""
    return bytes([version]) + _encode(list(map(msgspec.Raw, records)))


def format_of(entry: bytes) -> int:
    """Return the version of an entry's format."""
    return entry[0]


def decode_entry(entry: bytes) -> list[Record]:
    """Return an entry's records."""
    check_format(format_of(entry), "an entry of the log")
    return _decode_entry(memoryview(entry)[1:])
