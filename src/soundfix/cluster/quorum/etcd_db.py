"""Reads a stopped etcd member's database: its values by revision, and how much of the Raft log it holds.

A member answers nobody without a majority, which a backup of a stopped site and a recovery both lack. The
file is bbolt's: a B+ tree of pages, whose root holds buckets that are trees themselves.
"""

import collections
import contextlib
import json
import mmap
import struct
from collections.abc import Callable, Iterator
from pathlib import Path

from soundfix.cluster.quorum.etcd_wal import fields_of

_PAGE = struct.Struct("<QHHI")  # id, flags, count, overflow
_META = struct.Struct("<IIIIQQQQQ")  # magic, version, page size, flags, root, sequence, freelist, end, txid
_BRANCH = struct.Struct("<IIQ")  # offset, key size, page
_LEAF = struct.Struct("<IIII")  # flags, offset, key size, value size
_BUCKET = struct.Struct("<QQ")  # root, sequence
_IS_BRANCH = 1
_REVISION_BYTES = 8
_STORED_REVISION, _STORED_VALUE = 3, 5
# After a stall a node sends all its waiting entries again, in their order. This is more than can be waiting.
_LAST_VALUES = 1024

_ReadBucket = Callable[[bytes], Iterator[tuple[bytes, bytes]]]


def read_database(path: Path, after: int) -> tuple[int, int, dict[int, bytes]]:
    """Returns the last Raft index applied, the last revision, and the values of the revisions past `after`.

    Raises OSError, or ValueError if the file is damaged.
    """
    with _opened(path) as read:
        revision, values = 1, {}
        for key, stored in read(b"key"):
            if (revision := int.from_bytes(key[:_REVISION_BYTES])) > after:
                values[revision] = fields_of(stored)[_STORED_VALUE]
        return _applied(read), revision, values


def read_last(path: Path, after: int) -> tuple[int, bool, list[bytes]]:
    """Returns the last Raft index applied, whether the last revisions equal their copies, and their values.

    Values up to the revision `after` are left out.
    """
    with _opened(path) as read:
        rows = collections.deque(read(b"key"), _LAST_VALUES)
        last = [(int.from_bytes(key[:_REVISION_BYTES]), fields_of(stored)) for key, stored in rows]
        agrees = all(revision == fields[_STORED_REVISION] for revision, fields in last)
        values = [fields[_STORED_VALUE] for revision, fields in last if revision > after]
        return _applied(read), agrees, values


def read_version(path: Path) -> str:
    """Returns the version of etcd that the members had agreed on."""
    with _opened(path) as read:
        return dict(read(b"cluster")).get(b"clusterVersion", b"").decode()


def read_voters(path: Path) -> tuple[int, set[int], dict[int, str]]:
    """Returns the last Raft index applied, ids that have been given a vote, and the members' addresses by id.

    etcd 3.5.1 to 3.5.19 leave a promoted member marked as a learner (etcd issue 19557), but from 3.5 on the
    database also has Raft's own list of voters. No member becomes a learner again, so either is proof.
    """
    with _opened(path) as read:
        members = [json.loads(member) for _, member in read(b"members")]
        voters = {member["id"] for member in members if not member.get("isLearner")}
        voters.update(json.loads(dict(read(b"meta")).get(b"confState", b"{}")).get("voters", ()))
        return _applied(read), voters, {member["id"]: member["peerURLs"][0] for member in members}


def read_removed(path: Path) -> set[int]:
    """Returns the id of every member that has been removed."""
    with _opened(path) as read:
        return {int(key, 16) for key, _ in read(b"members_removed")}


@contextlib.contextmanager
def _opened(path: Path) -> Iterator[_ReadBucket]:
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as pages:
        try:
            first = _META.unpack_from(pages, _PAGE.size)
            size = first[2]
            newest = max(first, _META.unpack_from(pages, size + _PAGE.size), key=lambda meta: meta[-1])
            buckets = dict(_items(pages, size, pages, newest[4] * size))
            yield lambda name: _bucket(pages, size, buckets[name])
        except (struct.error, LookupError, TypeError, OverflowError, RecursionError) as error:
            raise ValueError(f"{path} is damaged: {error!r}") from error


def _applied(read: _ReadBucket) -> int:
    return int.from_bytes(dict(read(b"meta")).get(b"consistent_index", b""))


def _bucket(pages: mmap.mmap, size: int, header: bytes) -> Iterator[tuple[bytes, bytes]]:
    """A small bucket has no root: its one page follows its header."""
    root, _ = _BUCKET.unpack_from(header)
    return _items(pages, size, pages, root * size) if root else _items(pages, size, header, _BUCKET.size)


def _items(pages: mmap.mmap, size: int, page: mmap.mmap | bytes, start: int) -> Iterator[tuple[bytes, bytes]]:
    _, flags, count, _ = _PAGE.unpack_from(page, start)
    for at in range(start + _PAGE.size, start + _PAGE.size + count * _LEAF.size, _LEAF.size):
        if flags & _IS_BRANCH:
            yield from _items(pages, size, pages, _BRANCH.unpack_from(page, at)[2] * size)
        else:
            _, offset, key_size, value_size = _LEAF.unpack_from(page, at)
            value_at = at + offset + key_size
            yield page[at + offset : value_at], page[value_at : value_at + value_size]
