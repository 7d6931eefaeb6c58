"""The messages of calibration by district as blocks: plans, versions and the site's epochs. No I/O.

Each series of them is a chain, in which a block is a difference from the one before. A new chain begins with
a key frame. An epoch holds no row of any array, only a stitch and the numbers of a plan and of some versions.
"""

import dataclasses
import functools
import io
from collections.abc import Mapping
from typing import Any, Generic, TypeVar

import msgspec
import numpy as np
import zstandard

from soundfix.districts.epochs import SiteEpoch
from soundfix.districts.overview import briefs_of
from soundfix.districts.plan import Plan
from soundfix.districts.steadiness import Laid, has_same_map, is_laid_alike, layings_of
from soundfix.districts.version import Version
from soundfix.model.arrays import Table
from soundfix.model.calibration import Calibration
from soundfix.model.tables import joined
from soundfix.store.schema.blocks import pack_table, seal, unseal
from soundfix.store.schema.district_state import EPOCHS, PLANS, Draft, Serial
from soundfix.store.schema.epochs import KEY_FRAME_EVERY, TABLES, Tables

ROSTER = "roster"
"""The name under which `Version.arrays` is stored."""
BRIEFS = "briefs"
"""The same for its `briefs_of`."""

# Each is a thousandth of the best estimate's error, or less.
_STEPS = {
    "placements": {"position_m": 2.0**-12, "frame_from_array": 2.0**-20},
    "clocks": {"offset_s": 2.0**-22, "drift": 2.0**-38},
}
_CLOCK_SIGMAS = ("offset_sigma_s", "drift_sigma", "wander")
_SIGMA_STEP = 2.0**-13  # Those are rounded up, by less than twice this share.
# A node needs every segment of each newest chain to start. A quiet district's could lie in 32 others.
_MOST_SPANNED_BLOCKS = 5120
_ROSTER_ROW = np.dtype([("array", "i8")])
_NPY_PREFIX_BYTES = (
    10  # A .npy file begins with its magic, its version, and two bytes of the header's length.
)
_HEADERS_KEPT = 4096  # The pieces of a large site have tables of about so many types and lengths.

_Message = TypeVar("_Message")


class Chain(Generic[_Message]):
    """Packs a series of messages of one kind, or unpacks it, in order from its first."""

    def __init__(self, kind: type[_Message]) -> None:
        self._decode = _decoder(kind).decode  # type: ignore[arg-type]
        self._last = b""

    def pack(self, message: _Message) -> bytes:
        """Return the next block."""
        compressor = zstandard.ZstdCompressor(dict_data=self._dictionary(), write_checksum=True)
        self._last = msgspec.msgpack.encode(message, enc_hook=_without_numpy)
        # Once stored, a message that cannot be read back would stop every reader.
        self._decode(self._last)
        return seal(compressor.compress(self._last))

    def unpack(self, *blocks: bytes) -> _Message:
        """Return the message of the last of the next blocks."""
        for block in blocks:
            self._last = zstandard.ZstdDecompressor(self._dictionary()).decompress(unseal(block, bytes))
        message: _Message = self._decode(self._last)
        return message

    def _dictionary(self) -> zstandard.ZstdCompressionDict:
        return zstandard.ZstdCompressionDict(self._last, zstandard.DICT_TYPE_RAWCONTENT)


class PackedVersion(msgspec.Struct, array_like=True):
    """The data of a version's block."""

    tables: dict[str, bytes]
    """Those that differ from the last version's. A key frame has them all."""
    rest: bytes
    """The version with no tables, as a block of a `Chain`."""


def pack_plan(plan: Plan, number: int) -> bytes:
    """Return the `Draft` of a plan, which is always a key frame."""
    districts = dict.fromkeys(plan.districts, (number, 0))
    return _encode(Draft(PLANS, (number, 0), None, Chain(Plan).pack(plan), districts))


class _Drafts(Generic[_Message]):
    """Begins a new chain every `KEY_FRAME_EVERY` messages."""

    def __init__(self, kind: type[_Message]) -> None:
        self._kind, self._chain = kind, Chain(kind)
        self._serials: list[Serial] = []

    def _pack(self, message: _Message, serial: Serial, anew: bool = False) -> tuple[Serial | None, bytes]:
        """Return the message's base and its block."""
        if anew or len(self._serials) == KEY_FRAME_EVERY:
            self._chain, self._serials = Chain(self._kind), []
        base = self._serials[-1] if self._serials else None
        self._serials.append(serial)
        return base, self._chain.pack(message)


class EpochChain(_Drafts[SiteEpoch]):
    """Packs the site's epochs. Once one has failed to be stored, the rest are void."""

    def __init__(self) -> None:
        super().__init__(SiteEpoch)
        self._layings: dict[int, Laid] = {}
        """By district: how it was laid when it last moved."""

    def pack(self, epoch: SiteEpoch) -> bytes:
        """Return the next `Draft`."""
        serial, old, new = (epoch.plan, epoch.number), self._layings, layings_of(epoch.stitch)
        steady = {each: old[each] for each in new if each in old and is_laid_alike(old[each], new[each])}
        self._layings, moved = new | steady, sorted((old | new).keys() - steady.keys())
        frames = [frame.name for frame in epoch.stitch.frames]
        return _encode(Draft(EPOCHS, serial, *self._pack(epoch, serial), epoch.versions, moved, frames))


class VersionChain(_Drafts[Version]):
    """Packs one district's versions. Once one has failed to be stored, the rest are void."""

    def __init__(self) -> None:
        super().__init__(Version)
        self._tables: Tables = {}
        self._first_block = 0
        self._last_moved: Version | None = None

    def pack(self, version: Version, last_block: int = 0) -> bytes:
        """Return the next `Draft`, given a recent `Districts.last_block`."""
        anew = last_block > self._first_block + _MOST_SPANNED_BLOCKS
        base, rest = self._pack(with_tables(version, EMPTY_TABLES), version.serial, anew)
        self._first_block = self._first_block if base else last_block
        before, self._tables = self._tables if base else {}, _as_stored(version)
        changed = {
            name: pack_table(table, base=before.get(name))
            for name, table in self._tables.items()
            if name not in before or not _are_same(table, before[name])
        }
        if has_moved := not (self._last_moved and has_same_map(self._last_moved, version)):
            self._last_moved = version
        data = _encode(PackedVersion(changed, rest))
        return _encode(
            Draft(version.district, version.serial, base, data, moved=[version.district] * has_moved)
        )


def tables_of(version: Version) -> Tables:
    """Return by name all of a version's tables that have rows for its arrays."""
    own = {ROSTER: version.arrays.astype(np.int64).view(_ROSTER_ROW), "shape_errors": version.shape_errors}
    return {name: getattr(version.calibration, name) for name in TABLES} | own


def with_tables(version: Version, tables: Mapping[str, Table]) -> Version:
    """Return a version with these in the place of its `tables_of`."""
    own: dict[str, Any] = {name: tables[name] for name in TABLES}
    return dataclasses.replace(
        version,
        arrays=tables[ROSTER]["array"],
        calibration=dataclasses.replace(version.calibration, **own),
        shape_errors=tables["shape_errors"],
    )


EMPTY_TABLES = tables_of(Version(0)) | {BRIEFS: briefs_of(Calibration())}


def _as_stored(version: Version) -> Tables:
    """The last bits of an estimate are noise, which does not compress. So they are cleared."""
    tables = tables_of(version) | {BRIEFS: briefs_of(version.calibration)}
    for name, steps in _STEPS.items():
        table = tables[name] = joined(tables[name])
        for column, step in steps.items():
            table[column] = np.round(table[column] / step) * step
    for column in _CLOCK_SIGMAS:
        fractions, exponents = np.frexp(tables["clocks"][column])
        tables["clocks"][column] = np.ldexp(np.ceil(fractions / _SIGMA_STEP) * _SIGMA_STEP, exponents)
    return tables


def _are_same(one: Table, other: Table) -> bool:
    """It goes by the bytes of each column, so that neither a NaN nor the padding counts as a difference."""
    return all(one[name].tobytes() == other[name].tobytes() for name in one.dtype.names or ())


def _encode(value: object) -> bytes:
    return msgspec.msgpack.encode(value, enc_hook=_without_numpy)


@functools.cache
def _decoder(kind: type) -> "msgspec.msgpack.Decoder[Any]":
    return msgspec.msgpack.Decoder(kind, dec_hook=_with_numpy)


def _without_numpy(value: Any) -> Any:
    if isinstance(value, np.generic):
        return value.item()
    np.save(file := io.BytesIO(), np.asarray(value, order="C"), allow_pickle=False)
    return file.getvalue()


def _with_numpy(_: type, npy: bytes) -> Any:
    """Do what `np.load` does, which spends 50 µs on each header. A large site's stitch has 500 of them."""
    start = _NPY_PREFIX_BYTES + int.from_bytes(npy[_NPY_PREFIX_BYTES - 2 : _NPY_PREFIX_BYTES], "little")
    shape, dtype = _read_header(npy[:start])
    return np.frombuffer(bytearray(npy[start:]), dtype).reshape(shape)


@functools.lru_cache(_HEADERS_KEPT)
def _read_header(header: bytes) -> tuple[tuple[int, ...], np.dtype[Any]]:
    np.lib.format.read_magic(file := io.BytesIO(header))
    shape, _, dtype = np.lib.format.read_array_header_1_0(file)
    return shape, dtype
