"""The log's records as a stopped replica's etcd folder has them, which is further than its archive does."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

from google.protobuf.message import DecodeError

from soundfix.cluster.files.log_end import LogEnd
from soundfix.cluster.files.origin import ETCD_FOLDER, load_origin
from soundfix.cluster.quorum.etcd_db import read_database, read_voters
from soundfix.cluster.quorum.etcd_member import Mark
from soundfix.cluster.quorum.etcd_wal import (
    PUT,
    PUT_VALUE,
    RaftEnd,
    fields_of,
    kinds_of,
    read_end,
    read_member_id,
    read_requests,
    voters_after,
)
from soundfix.cluster.quorum.rejoin import majority
from soundfix.store.log.etcd import ORIGIN_REVISION, verified
from soundfix.store.log.interface import Trimmed
from soundfix.store.schema.blocks import ArchiveDamaged

_TRANSACTION = 6
_UNREADABLE = (OSError, ValueError, KeyError, DecodeError)


def voted_end(node_dir: Path) -> RaftEnd | None:
    """Returns where the node's Raft log ends, unless it is unreadable or has never caught up."""
    folder = node_dir / ETCD_FOLDER
    return None if any((folder / mark.value).exists() for mark in Mark) else read_end(folder / "member/wal")


def count_members(node_dir: Path) -> int:
    """Returns how many replicas the node's log had, or 0 if that cannot be read."""
    try:
        return len(read_voters(node_dir / ETCD_FOLDER / "member/snap/db")[2])
    except (OSError, ValueError, KeyError):
        return 0


def has_last_word(node_dirs: Sequence[Path]) -> bool:
    """Returns whether nothing can have been committed past the first of these logs, which is the furthest.

    The next entry would be on most of the voters that it names. Spares may have taken places, so those need
    not be the replicas of the settings.
    """
    voters, found = set[int](), set[int]()
    for node_dir in node_dirs:
        with contextlib.suppress(*_UNREADABLE):
            member = node_dir / ETCD_FOLDER / "member"
            if node_dir == node_dirs[0]:
                voters = voters_after(member / "wal", *read_voters(member / "snap/db"))
            found.add(read_member_id(member / "wal"))
    return len(voters & found) >= majority(len(voters))


def has_gap(node_dir: Path, after: int) -> bool:
    """Returns whether `read_remains` fails."""
    try:
        read_remains(node_dir, after)
    except (ArchiveDamaged, Trimmed):
        return True
    return False


def read_remains(node_dir: Path, after: int) -> LogEnd:
    """Returns every entry past a position. Raises `Trimmed`, or `ArchiveDamaged`."""
    member, shift = node_dir / ETCD_FOLDER / "member", load_origin(node_dir).base - ORIGIN_REVISION
    try:
        index, revision, values = read_database(member / "snap/db", after - shift)
        committed = revision
        for request, is_committed in read_requests(member / "wal", index):
            kinds = kinds_of(request or b"")
            # The only transaction that writes is the first, of the origin.
            if PUT in kinds or (_TRANSACTION in kinds and revision < ORIGIN_REVISION):
                revision += 1
                values[revision] = fields_of(kinds[PUT])[PUT_VALUE] if PUT in kinds else b""
                committed += is_committed
    except _UNREADABLE as error:
        raise ArchiveDamaged(f"cannot read the log in {member}: {error}") from error
    end = LogEnd([], [])
    for each in range(after - shift + 1, revision + 1):
        if each not in values:
            raise Trimmed(f"position {each + shift} has left the log in {member}")
        if (entry := verified(values[each])) is None:
            raise ArchiveDamaged(f"the log in {member} is damaged at position {each + shift}")
        (end.committed if each <= committed else end.doubtful).append((each + shift, entry))
    return end
