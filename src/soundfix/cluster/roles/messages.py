"""What a node and its children say to each other: MessagePack, each message after its length."""

import math
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np

from soundfix.calibrate.options import CalibratorOptions
from soundfix.districts.assignment import Assignment, share_of
from soundfix.districts.options import DistrictOptions
from soundfix.districts.plan import WHOLE_SITE, Plan
from soundfix.model.arrays import Mask
from soundfix.site.feed.withdrawals import Withdrawn
from soundfix.store.schema.district_epochs import Chain
from soundfix.store.schema.state import Setting

_LENGTH_BYTES = 4


class _Message(msgspec.Struct, array_like=True, tag=True, gc=False):
    pass


class Warm(_Message):
    """The child has loaded its code, and waits to begin."""


class StepFailed(_Message):
    """From a standby that has met an error. It heeds nothing more until it is told to begin again."""


class Status(_Message):
    """To the core: where the node stands."""

    clock_offset_s: float
    """The service's clock less the machine's monotonic one."""
    archived_id: int
    """The archive has every report below this."""
    epoch: int
    """The newest in the archive."""
    is_spare: bool = False
    """Whether enough other cores stand by to take over from the leader."""
    resting: bool = False
    """Whether the whole node rests, with nothing to locate."""
    sheds: bool = False
    """Whether the node's standbys must go cold, to leave the CPU to the parts that it holds."""
    holds_old_debts: bool = False
    """Whether the backfill of the distant past must wait, to leave the CPU to the node's districts."""
    clock_ahead_s: float = 0.0
    """As `Peers.ahead_s`."""


class Exclude(_Message):
    """To a child: what does not count."""

    withdrawals: list[Withdrawn]
    absent: bytes
    """`numpy.packbits` of whether each array is absent."""

    @classmethod
    def of(cls, withdrawals: list[Withdrawn], absent: Mask) -> "Exclude":
        """Return the message. It does not change when the roster gains an array that is present."""
        return cls(withdrawals, np.packbits(absent).tobytes().rstrip(b"\0"))

    def absent_mask(self) -> Mask:
        """Return, by array, whether it is absent. Those beyond its end are not."""
        return np.unpackbits(np.frombuffer(self.absent, np.uint8)).astype(np.bool_)


class Spare(_Message):
    """To the core: what has changed in each withdrawal's `spared`, which may be megabytes long."""

    patches: list[tuple[int, bytes]]
    """Where each begins, and its bytes."""
    flipped: list[bytes]
    """The whole of each one's `flipped`, which is short."""

    @classmethod
    def between(cls, earlier: list[Withdrawn], later: list[Withdrawn]) -> "Spare":
        """Return the message. The two differ in nothing else."""
        patches = []
        for before, after in zip(earlier, later, strict=True):
            size = max(len(before.spared), len(after.spared))
            old, new = (np.frombuffer(each.spared.ljust(size, b"\0"), np.uint8) for each in (before, after))
            changed = np.flatnonzero(old != new).tolist() or [0]
            patches.append((changed[0], new[changed[0] : changed[-1] + 1].tobytes()))
        return cls(patches, [each.flipped for each in later])

    def applied_to(self, withdrawals: Sequence[Withdrawn]) -> list[Withdrawn]:
        """Return the later ones, given the earlier."""
        return [
            msgspec.structs.replace(
                each,
                spared=each.spared[:at].ljust(at, b"\0") + patch + each.spared[at + len(patch) :],
                flipped=flipped,
            )
            for each, (at, patch), flipped in zip(withdrawals, self.patches, self.flipped, strict=True)
        ]


class Tied(_Message):
    """To the core: the setting that names the ties in force, and the blocks that it names."""

    ties: bytes | None
    blocks: dict[str, Setting]


class Planned(_Message):
    """To the core: its part, and the parts' plan with its number. Plan 0 has no block."""

    part: int
    number: int
    block: bytes | None

    def assignment(self) -> Assignment:
        """Return the part's share of the plan."""
        return share_of(Chain(Plan).unpack(self.block) if self.block else WHOLE_SITE, self.number, self.part)


class Begin(_Message):
    """To the core: start from the archive. The reports from `status.archived_id` on will follow."""

    archive: str
    tail: str
    """The path of the node's `Tail`."""
    status: Status
    arrays: list[str]
    kinds: list[str]
    masked_id: int
    """Reports below this id are left to the backfill, because one of them may be what crashes the core."""
    holds_backfill: bool
    """Whether even the backfill must wait, because its sounds may be what crashes the core."""
    exclude: Exclude
    planned: Planned
    is_awaited: bool = True
    """Whether its part has no other holder. If it has, the core catches up at a low priority."""


class Heard(_Message):
    """To the core: the next `REPORT` rows of the arrays that it reads, and the site's new names."""

    rows: bytes
    stop_id: int
    """The site's reports go up to this id."""
    heard_s: float
    """The receipt of the last of those."""
    arrays: list[str]
    kinds: list[str]
    feed: bytes | None = None
    """The next message from its `Follower` to its `Inbox`."""


class Lead(_Message):
    """To the core: lead in this term, or stand by if it is None."""

    term: int | None


class Suspected(_Message):
    """To a standby: its part's holder has fallen silent, and this node may claim the seat."""


class Pulse(_Message):
    """From the core: it is running, and has read the reports below this id."""

    next_report_id: int
    ignored: dict[str, int]
    """By cause, the reports that the locator has turned away since the last pulse."""
    is_cold: bool = False
    """Whether it would have to read the last seconds again before it could lead."""
    is_ready: bool = True
    """Whether it has followed the open sounds of its ground from their start."""
    cpu_s: float = 0.0
    """The CPU time that it has taken so far."""


class Decided(_Message):
    """From the core: steps of the feed to commit."""

    term: int
    steps: list[bytes]
    took_s: float


class Prepare(_Message):
    """To a calibrator, the planner or the stitcher: start from the archive's newest calibration."""

    archive: str
    options: CalibratorOptions
    processes: int | None
    reread: bool = True
    """Whether to read the recent reports again. One of them may be what crashed it."""
    exclude: Exclude = msgspec.field(default_factory=lambda: Exclude([], b""))
    resumes: bool = True
    """Whether saved progress will do. That of a calibrator which asked to be replaced will not."""
    district: int = 0
    districts: DistrictOptions = DistrictOptions()
    afresh: bool = False
    """Whether a map from ties must forget what it has learned. That may be what crashed it."""


class Calibrate(_Message):
    """To a calibrator or the planner: read the archive's new reports, and run a round."""

    now_s: float
    ties: bytes | None
    """The setting that names the ties in force. The blocks that it names are in the archive."""
    exclude: Exclude | None = None
    """That of `Prepare`, with what has been spared since, and the arrays that are absent now."""
    awaited_since_s: float = math.inf
    """For `before_awaited`."""
    test_sounds: bytes | None = None
    """Like `ties`."""
    uptime_s: float = math.nan
    """The same moment as `now_s`, by a clock that nothing sets or slews."""
    gives_way: bool = False
    """As `Workers.must_give_way`."""


class Calibrated(_Message):
    """From either: a round is over, perhaps with a packed calibration, version or plan."""

    block: bytes | None
    key_frame: bool
    pause_s: float
    crowded: bool = False
    """Whether it holds withdrawn reports, or many names that came to nothing, and must be replaced."""
    lacking: bool = False
    """Whether it passed over reports that a new calibrator would read, since their array is back."""
    frames: list[str] = []
    """The names of an uncut site's."""
    outgrown: bool = False
    """Whether the site, which is not cut, has more arrays than one calibrator should."""
    cpu_s: float = 0.0
    """What a district's round took."""
    mapped_share: float = 0.0
    """Of those of a district's own arrays that have reported, the share that have a place and a clock."""


class Stitch(_Message):
    """To the stitcher: read the archive's new versions, and make what is due."""

    now_s: float
    proposal: bytes | None
    """The planner's next plan, until the stitcher has answered it."""


class Stitched(_Message):
    """From the stitcher: perhaps a plan or an epoch to commit."""

    block: bytes | None
    pause_s: float | None
    """None if nothing is due until more versions come."""
    has_answered: bool = False


class Searches(_Message):
    """From the planner, within a round: packed searches. To it, and from a thread that searched: answers."""

    blocks: list[bytes]


class Seek(_Message):
    """To a thread of a process that districts share: answer a search from the archive."""

    archive: str
    withdrawals: list[Withdrawn]
    search: bytes


class Addressed(_Message):
    """To or from one thread of a process that districts share."""

    thread: int
    body: bytes
    """A message in its `frame`. An empty body ends the thread."""


class Failed(_Message):
    """From such a thread, in place of its answer."""

    cause: str
    is_damage: bool
    """Whether it met damage in the archive."""


Message = (
    Warm
    | StepFailed
    | Status
    | Exclude
    | Spare
    | Tied
    | Begin
    | Heard
    | Lead
    | Suspected
    | Pulse
    | Planned
    | Decided
    | Prepare
    | Calibrate
    | Calibrated
    | Stitch
    | Stitched
    | Searches
    | Seek
    | Addressed
    | Failed
)

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Message).decode


def frame(message: Message) -> bytes:
    """Return a message as it is sent."""
    body = _encode(message)
    return len(body).to_bytes(_LENGTH_BYTES) + body


class Unframer:
    """Turns bytes, cut anywhere, back into messages."""

    def __init__(self) -> None:
        self._buffer = bytearray()

    def feed(self, data: bytes) -> list[Message]:
        """Return the messages that these bytes complete."""
        buffer = self._buffer
        buffer += data
        messages: list[Any] = []
        while len(buffer) >= (end := _LENGTH_BYTES + int.from_bytes(buffer[:_LENGTH_BYTES])):
            messages.append(_decode(buffer[_LENGTH_BYTES:end]))
            del buffer[:end]
        return messages
