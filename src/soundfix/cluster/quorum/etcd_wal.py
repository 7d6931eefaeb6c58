"""Reads where an etcd member's Raft log ends, from its write-ahead log, without running the member.

etcd has no call for this: a member answers nobody until it has a majority, and by then it has voted. The
format is that of etcd's `wal` package. A segment is a run of frames, each a little-endian 64-bit length and a
protobuf record, and each record holds the CRC-32C of the data of all records up to and including itself.
"""

import collections
import contextlib
import json
import operator
from collections.abc import Iterator, Sequence
from contextvars import ContextVar
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c
from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet

_WORD_BYTES = 8
# Far above any entry, so a greater length is damage.
_MAX_FRAME_BYTES = 16 << 20
# The top byte of a length says how much padding follows.
_SIZE_MASK = (1 << 56) - 1
_RECORD_TYPE, _RECORD_CRC, _RECORD_DATA = 1, 2, 3
_METADATA, _ENTRY, _STATE, _SNAPSHOT = 1, 2, 3, 5
_METADATA_MEMBER = 1
_ENTRY_TYPE, _ENTRY_TERM, _ENTRY_INDEX, _ENTRY_DATA = 1, 2, 3, 4
_STATE_COMMIT = 3
_CHANGE_TYPE, _CHANGE_MEMBER, _CHANGE_CONTEXT = 2, 3, 4
_ADD_VOTER, _REMOVE_MEMBER = 0, 1
_REQUEST_HEADER = 100
PUT, PUT_VALUE = 4, 2
_SNAPSHOT_INDEX, _SNAPSHOT_TERM = 1, 2
# A power cut tears only the last write, which is far shorter. etcd itself refuses damage further back.
_CHECKED_RECORDS = 10_000
# A new cluster's members write their own names in this term, and its first leader has a later one.
FOUNDING_TERM = 1

_Records = list[tuple[int, dict[int, Any]]]
_known = ContextVar[dict[Path, _Records]]("known")


class RaftEnd(NamedTuple):
    """The last entry of a Raft log. Of two logs, the one with the greater end is the more up to date."""

    term: int
    index_: int


@contextlib.contextmanager
def reading_once() -> Iterator[None]:
    """Within the block, this thread reads each log only once. That is right for a stopped member's."""
    token = _known.set({})
    try:
        yield
    finally:
        _known.reset(token)


def read_end(wal_dir: Path) -> RaftEnd | None:
    """Returns the last entry before any torn write, or None if there is no readable one."""
    try:
        records = _last_records(wal_dir)
    except OSError:
        return None
    last_entry = last_snapshot = None
    with contextlib.suppress(KeyError):
        for kind, fields in records:
            if kind == _ENTRY:
                # An entry replaces any at or after its index, so the last one written is the end.
                last_entry = RaftEnd(fields[_ENTRY_TERM], fields[_ENTRY_INDEX])
            elif kind == _SNAPSHOT:
                last_snapshot = RaftEnd(fields[_SNAPSHOT_TERM], fields[_SNAPSHOT_INDEX])
    return max((end for end in (last_entry, last_snapshot) if end is not None), default=None)


def read_member_id(wal_dir: Path) -> int:
    """Returns the id of the member that wrote the log. Raises OSError or ValueError."""
    with contextlib.suppress(DecodeError, KeyError, TypeError):
        for record in map(fields_of, _frames(max(wal_dir.glob("*.wal")))):
            if record[_RECORD_TYPE] == _METADATA:
                return int(fields_of(record[_RECORD_DATA])[_METADATA_MEMBER])
    raise ValueError(f"{wal_dir} does not name its member")


def read_requests(wal_dir: Path, after: int) -> list[tuple[bytes | None, bool]]:
    """Returns etcd's requests past a Raft index, each with whether it is known to be committed.

    A change of members is None. Raises OSError, or ValueError if some are missing.
    """
    entries, commit = _last_entries(wal_dir)
    indexes = range(after + 1, next(reversed(entries), after) + 1)
    if not all(index in entries for index in indexes):
        raise ValueError(f"entries after {after} are missing")
    return [
        (None if entries[index].get(_ENTRY_TYPE) else entries[index].get(_ENTRY_DATA, b""), index <= commit)
        for index in indexes
    ]


def members_after(
    wal_dir: Path, index: int, voters: set[int], urls: dict[int, str]
) -> tuple[list[str], list[str], set[int], list[str], bool]:
    """Applies each committed change past an index.

    Returns the addresses of all members and of the voters, the ids that those changes removed, the addresses
    that changes add which are not known to be committed, and whether any such change could alter the members.
    """
    members, voting, removed, coming, is_changing = _after_changes(wal_dir, index, voters, urls)
    return sorted(members.values()), sorted(members[each] for each in voting), removed, coming, is_changing


def voters_after(wal_dir: Path, index: int, voters: set[int], urls: dict[int, str]) -> set[int]:
    """Does as `members_after`, and returns the voters' ids."""
    return _after_changes(wal_dir, index, voters, urls)[1]


def _after_changes(
    wal_dir: Path, index: int, voters: set[int], urls: dict[int, str]
) -> tuple[dict[int, str], set[int], set[int], list[str], bool]:
    entries, commit = _last_entries(wal_dir)
    # An id is never used again, so the order of the changes does not matter.
    named = collections.defaultdict[int, set[int]](set)
    coming: list[str] = []
    pending = set[tuple[int, int]]()
    for each, entry in entries.items():
        if index < each and entry.get(_ENTRY_TYPE):
            change = fields_of(entry[_ENTRY_DATA])
            added = json.loads(change.get(_CHANGE_CONTEXT) or "{}").get("peerURLs") or []
            if each > commit:
                coming += added
                pending.add((change[_CHANGE_TYPE], change[_CHANGE_MEMBER]))
            else:
                named[change[_CHANGE_TYPE]].add(change[_CHANGE_MEMBER])
                urls = urls | {change[_CHANGE_MEMBER]: added[0]} if added else urls
    members = {each: url for each, url in urls.items() if each not in named[_REMOVE_MEMBER]}
    voting = members.keys() & (voters | named[_ADD_VOTER])
    # Several nodes may ask for one removal, and all but the first then do nothing.
    is_changing = any(kind != _REMOVE_MEMBER or member in members for kind, member in pending)
    return members, voting, named[_REMOVE_MEMBER], coming, is_changing


def read_puts(wal_dir: Path, end: int) -> dict[int, bytes]:
    """Returns the values of the last puts in a log that ends at this index, by index and in order."""
    entries: dict[int, dict[int, Any]] = {}
    with contextlib.suppress(KeyError):
        for kind, fields in _last_records(wal_dir):
            if kind == _ENTRY:
                entries[fields[_ENTRY_INDEX]] = fields
            elif kind == _SNAPSHOT:
                covered = fields[_SNAPSHOT_INDEX]
                if entries.get(covered, {}).get(_ENTRY_TERM) != fields[_SNAPSHOT_TERM]:
                    # It came from the leader, and may stand for other entries than those before it.
                    entries = {index: entry for index, entry in entries.items() if index > covered}
    kinds = {
        index: kinds_of(entries[index].get(_ENTRY_DATA, b""))
        for index in sorted(entries)
        if index <= end and not entries[index].get(_ENTRY_TYPE)
    }
    return {index: fields_of(each[PUT])[PUT_VALUE] for index, each in kinds.items() if PUT in each}


def fits(values: list[bytes], puts: Sequence[bytes]) -> set[int]:
    """Returns each number of these puts, other than none, after which a database could end in `values`."""
    counts = (count for count, put in enumerate(puts, 1) if [put] == values[-1:])
    return {count for count in counts if all(map(operator.eq, puts[count - 1 :: -1], reversed(values)))}


def kinds_of(request: bytes) -> dict[int, Any]:
    """Returns a request's fields. A member announces itself in an older form, which is passed over."""
    fields = fields_of(request)
    return fields if _REQUEST_HEADER in fields else {}


def _last_entries(wal_dir: Path) -> tuple[dict[int, dict[int, Any]], int]:
    """Returns the entries' fields by index, in the order of their writing, and the last committed index."""
    entries: dict[int, dict[int, Any]] = {}
    commit = 0
    with contextlib.suppress(KeyError):
        for kind, fields in _last_records(wal_dir):
            if kind == _ENTRY:
                entries.pop(fields[_ENTRY_INDEX], None)
                entries[fields[_ENTRY_INDEX]] = fields
            elif kind == _STATE:
                commit = fields[_STATE_COMMIT]
    return entries, commit


def _last_records(wal_dir: Path) -> _Records:
    """Returns the kinds and fields of the last entries, states and snapshots before any torn write."""
    known = _known.get({})
    if wal_dir not in known:
        frames, records = _last_frames(wal_dir), _Records()
        with contextlib.suppress(DecodeError, KeyError, TypeError):
            for kind, data in _intact_records(frames):
                if kind in (_ENTRY, _STATE, _SNAPSHOT):
                    records.append((kind, fields_of(data)))
        known[wal_dir] = records
    return known[wal_dir]


def _last_frames(wal_dir: Path) -> collections.deque[bytes]:
    # The newest segment may have only just been begun.
    frames: collections.deque[bytes] = collections.deque(maxlen=_CHECKED_RECORDS)
    for segment in sorted(wal_dir.glob("*.wal"))[-2:]:
        frames.extend(_frames(segment))
    return frames


def _frames(segment: Path) -> Iterator[bytes]:
    # A segment is set aside at its full size, so zeros follow the last frame.
    with segment.open("rb") as file:
        while 0 < (size := int.from_bytes(file.read(_WORD_BYTES), "little") & _SIZE_MASK) <= _MAX_FRAME_BYTES:
            yield file.read(size + -size % _WORD_BYTES)[:size]


def _intact_records(frames: collections.deque[bytes]) -> Iterator[tuple[int, bytes]]:
    crc = None
    for frame in frames:
        record = fields_of(frame)
        data = record.get(_RECORD_DATA, b"")
        if crc is not None and google_crc32c.extend(crc, data) != record[_RECORD_CRC]:
            return
        crc = record[_RECORD_CRC]
        yield record[_RECORD_TYPE], data


def fields_of(message: bytes) -> dict[int, Any]:
    """Returns a protobuf message's fields by number."""
    return {field.field_number: field.data for field in UnknownFieldSet(Empty.FromString(message))}
