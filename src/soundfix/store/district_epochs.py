"""The messages of calibration by district as blocks: plans, assignments, versions and the site's epochs.

Each series of them is a chain, in which a block is a difference from the one before. A new chain begins with
a key frame. An epoch holds no row of any array, only a stitch and the numbers of a plan and of some versions.
"""

import dataclasses
import io
from typing import Any, Generic, TypeVar

import msgspec
import numpy as np
import zstandard

from soundfix.districts.assignment import Assignment
from soundfix.districts.epochs import SiteEpoch
from soundfix.districts.plan import Plan
from soundfix.districts.version import Version
from soundfix.model.calibration import Calibration
from soundfix.store.blocks import seal, unseal
from soundfix.store.epochs import Tables, pack_calibration, unpack_calibration, unpack_tables

_Message = TypeVar("_Message", bound=Plan | Assignment | SiteEpoch | Version)


class Chain(Generic[_Message]):
    """Packs a series of messages of one kind, or unpacks it, in order from its first."""

    def __init__(self, kind: type[_Message]) -> None:
        self._decode = msgspec.msgpack.Decoder(kind, dec_hook=lambda _, npy: np.load(io.BytesIO(npy))).decode
        self._last = b""

    def pack(self, message: _Message) -> bytes:
        """Return the next block."""
        compressor = zstandard.ZstdCompressor(dict_data=self._dictionary(), write_checksum=True)
        self._last = msgspec.msgpack.encode(message, enc_hook=_without_numpy)
        return seal(compressor.compress(self._last))

    def unpack(self, block: bytes) -> _Message:
        """Return the next message."""
        self._last = zstandard.ZstdDecompressor(self._dictionary()).decompress(unseal(block, bytes))
        return self._decode(self._last)

    def _dictionary(self) -> zstandard.ZstdCompressionDict:
        return zstandard.ZstdCompressionDict(self._last, zstandard.DICT_TYPE_RAWCONTENT)


class VersionChain:
    """A `Chain` of one district's versions. Their calibrations are packed as a small site's epochs are."""

    def __init__(self) -> None:
        self._rest = Chain(Version)
        self._packed: Calibration | None = None
        self._unpacked: Tables = {}

    def pack(self, version: Version) -> bytes:
        """Return the next block."""
        calibration, self._packed = pack_calibration(version.calibration, self._packed), version.calibration
        return seal((calibration, self._rest.pack(dataclasses.replace(version, calibration=Calibration()))))

    def unpack(self, block: bytes) -> Version:
        """Return the next version."""
        calibration, rest = unseal(block, tuple[bytes, bytes])
        self._unpacked = unpack_tables([calibration], self._unpacked)
        return dataclasses.replace(
            self._rest.unpack(rest), calibration=unpack_calibration(calibration, self._unpacked)
        )


def _without_numpy(value: Any) -> Any:
    if isinstance(value, np.generic):
        return value.item()
    np.save(file := io.BytesIO(), value, allow_pickle=False)
    return file.getvalue()
