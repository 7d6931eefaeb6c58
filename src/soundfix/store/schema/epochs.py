"""Calibrations as they are stored: each a difference from the one before, with a key frame now and then."""

import dataclasses
from collections.abc import Container, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np

from soundfix.model.arrays import Table
from soundfix.model.calibration import Calibration
from soundfix.model.tables import recast
from soundfix.store.schema.blocks import pack_table, seal, unpack_run, unseal
from soundfix.store.schema.district_state import CutEpoch

# Reading an old epoch unpacks at most this many.
KEY_FRAME_EVERY = 32

_EMPTY = Calibration()
_FIELDS = [field.name for field in dataclasses.fields(Calibration)]
TABLES = tuple(name for name in _FIELDS if isinstance(getattr(_EMPTY, name), np.ndarray))

Tables = dict[str, Table]

_decode_rest = msgspec.msgpack.Decoder(Calibration, dec_hook=lambda _, numbers: np.array(numbers)).decode


@dataclass(frozen=True, slots=True)
class StoredEpoch:
    """A calibration, in force since `published_s`."""

    number: int
    published_s: float
    calibration: Calibration
    widened: bool = True
    """Whether its arrays' ellipses are those of `array_ellipse.py`. An epoch's lines never change, so
    one that was stored by a release up to 0.4.0, or beside one, keeps that release's lines."""


class _Stored(msgspec.Struct):
    tables: dict[str, bytes]
    rest: bytes
    """The other fields by name, so that one that is added later takes its default."""
    widened: bool = False


class _StoredCut(msgspec.Struct):
    cut: CutEpoch | None = None
    widened: bool = False


def pack_cut(cut: CutEpoch) -> bytes:
    """Return the block of an epoch of a site that has been cut."""
    return seal(_StoredCut(cut, widened=True))


def cut_of(block: bytes) -> CutEpoch | None:
    """Return what `pack_cut` was given, or None for a block of `pack_calibration`."""
    return unseal(block, _StoredCut).cut


def pack_calibration(calibration: Calibration, base: Calibration | None) -> bytes:
    """Return the calibration as a difference from `base`, or as a key frame."""
    tables = {name: pack_table(getattr(calibration, name), base=getattr(base, name, None)) for name in TABLES}
    rest = {name: getattr(calibration, name) for name in _FIELDS if name not in TABLES}
    encoded = msgspec.msgpack.encode(rest, enc_hook=lambda numbers: numbers.tolist())
    # Once stored, a calibration that cannot be read back would keep every node from starting.
    _decode_rest(encoded)
    return seal(_Stored(tables, encoded, widened=True))


def is_widened(block: bytes) -> bool:
    """Return a packed calibration's `StoredEpoch.widened`."""
    return unseal(block, _StoredCut).widened


def unpack_tables(blocks: Sequence[bytes], base: Tables, wanted: Container[str] = TABLES) -> Tables:
    """Return the tables of the last of consecutive epochs, given those before the first, if it has a base."""
    stored = [unseal(block, _Stored).tables for block in blocks]
    tables = {}
    for name in filter(wanted.__contains__, stored[-1]):
        # An epoch that an earlier release wrote may lack a table, which the next then holds whole.
        start = max((row + 1 for row, each in enumerate(stored) if name not in each), default=0)
        tables[name] = unpack_run([each[name] for each in stored[start:]], None if start else base.get(name))
    return tables


def unpack_calibration(block: bytes, tables: Tables) -> Calibration:
    """Return the whole calibration, given its `unpack_tables`."""
    rest = _decode_rest(unseal(block, _Stored).rest)
    known: dict[str, Any] = {
        name: recast(tables[name], getattr(_EMPTY, name).dtype) for name in TABLES if name in tables
    }
    return dataclasses.replace(rest, **known)
