"""What the log keeps of one tool's queue. Earlier releases read it too, and ignore the fields they lack."""

import hashlib
from collections.abc import Iterable

import msgspec

from soundfix.connectors.unsent import Spans


class Place(msgspec.Struct, frozen=True):
    """The durable part."""

    cursor: int
    owed: dict[str, bool] = {}
    """For each incident, whether the tool is still to be told that it exists."""
    version: int = 2
    """Releases up to 0.4.0 wrote 1. They restated by another rule, so their `epoch` says nothing now."""
    epoch: int = 0
    """What the tool has been told, or is owed, is right by this epoch. With 0 it is right by none."""
    first_cursor: int = 0
    """Where the feed ended when the tool was added. It is never sent what is older. Release 0.3.0 left 0."""
    blank: bool = False
    """Whether the tool is known never to have been sent anything."""
    unsteady_cursor: int = 0
    """An incident that began by then may have changed, and changed back, since its opening was tried."""
    sweep_cursor: int = 0
    """The incidents that began before this are still to be corrected."""
    sweep_again: bool = False
    """Whether those that the sweep has passed have moved since."""
    shown: dict[int, int] = {}
    """For a tool whose alerts expire: until each time, it may show the incidents from this one on."""
    doubted: dict[str, int] = {}
    """Since when each incident has waited for a write that may land very late."""
    no_news: bytes = b""
    """A bit for each of `owed`, lowest first. It is set if that has gained no sound."""
    no_line: bytes = b""
    """Likewise, if it is only a correction or a repeat."""
    other_kind: bytes = b""
    """Likewise, if only sounds of kinds that the tool does not take have made it due."""
    passed_over: Spans = {}
    under_review: Spans = {}
    """See `Unsent`."""
    upgraded_cursor: int = 0
    """An earlier release served the tool up to here, and did not record what it passed over."""
    upgrade_reviewed: bool = False
    """Whether a correction has since been through those incidents, so that `passed_over` is whole."""
    address: str = ""
    """By `digest_of`. Releases up to 0.4.0 left none."""
    kinds_since: dict[str, int] = {}
    """For each kind that it has ever taken, the cursor after which the tool may have had it. See `reach`."""


def digest_of(address: str) -> str:
    """Return what the log keeps of a tool's address, which may hold a secret."""
    return hashlib.sha256(address.encode()).hexdigest()[:16]


def pack_bits(bits: Iterable[bool]) -> bytes:
    """Return a bit for each, lowest first."""
    number = sum(bit << row for row, bit in enumerate(bits))
    return number.to_bytes((number.bit_length() + 7) // 8, "little")


def bit_of(packed: bytes, row: int) -> bool:
    """Return one bit of `pack_bits`."""
    return row // 8 < len(packed) and bool(packed[row // 8] >> row % 8 & 1)


def read_place(value: bytes) -> Place:
    """Return a stored place. After an earlier release's, the tool's incidents are corrected."""
    place = msgspec.msgpack.decode(value, type=Place)
    if place.version > 1:
        return place
    return msgspec.structs.replace(place, epoch=0, upgraded_cursor=place.cursor)
