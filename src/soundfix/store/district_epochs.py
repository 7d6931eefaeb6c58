"""The messages of calibration by district as blocks: plans, orders, versions and the site's epochs.

A district's versions are a chain of differences, as a small site's epochs are. An epoch of a site that has
been cut holds no row of any array, only the stitch and the numbers of a plan and of some versions.
"""

import dataclasses
import io
from typing import Any, TypeVar

import msgspec
import numpy as np

from soundfix.districts.assignment import Assignment
from soundfix.districts.epochs import SiteEpoch
from soundfix.districts.plan import Plan
from soundfix.districts.version import Version
from soundfix.model.calibration import Calibration
from soundfix.store.blocks import seal, unseal
from soundfix.store.epochs import TABLES, pack_calibration, unpack_calibration, unpack_tables

_Message = TypeVar("_Message", Plan, Assignment, SiteEpoch, Version)

# These fields of a version seldom change, and are left out while they are as in the version before.
_STEADY = ("arrays", "shape_errors")


class _StoredVersion(msgspec.Struct):
    calibration: bytes
    rest: bytes
    unchanged: list[str]


def pack_message(message: _Message) -> bytes:
    """Return a plan, an assignment or an epoch as a block."""
    return seal(msgspec.msgpack.encode(message, enc_hook=_array_bytes))


def unpack_message(block: bytes, kind: type[_Message]) -> _Message:
    """Return what `pack_message` was given."""
    return msgspec.msgpack.decode(
        unseal(block, bytes), type=kind, dec_hook=lambda _, npy: np.load(io.BytesIO(npy))
    )


def pack_version(version: Version, base: Version | None) -> bytes:
    """Return a version as a difference from its district's last, or as a key frame."""
    unchanged = [
        name for name in _STEADY if base and np.array_equal(getattr(version, name), getattr(base, name))
    ]
    blanks: dict[str, Any] = {name: getattr(version, name)[:0] for name in unchanged}
    rest = pack_message(dataclasses.replace(version, calibration=Calibration(), **blanks))
    calibration = pack_calibration(version.calibration, base.calibration if base else None)
    return seal(_StoredVersion(calibration, rest, unchanged))


def unpack_version(block: bytes, base: Version | None) -> Version:
    """Return what `pack_version` was given, with the same base."""
    stored = unseal(block, _StoredVersion)
    tables = {name: getattr(base.calibration, name) for name in TABLES} if base else {}
    calibration = unpack_calibration(stored.calibration, unpack_tables([stored.calibration], tables))
    unchanged = {name: getattr(base, name) for name in stored.unchanged}
    return dataclasses.replace(unpack_message(stored.rest, Version), calibration=calibration, **unchanged)


def _array_bytes(array: Any) -> Any:
    if isinstance(array, np.generic):
        return array.item()
    np.save(file := io.BytesIO(), array, allow_pickle=False)
    return file.getvalue()
