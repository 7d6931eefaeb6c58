"""The lines of another locator, which one that follows it is told of: see `associate/following.py`."""

import struct
from collections.abc import Sequence

import msgspec
import numpy as np

from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import NO_ROW

TOLD = np.dtype(
    [
        ("after_id", "i8"),
        ("number", "i8"),
        ("first", "i8"),  # its reports are told_ids[first:stop]
        ("stop", "i8"),
        ("frame", "i8"),
        ("x_m", "f8"),
        ("y_m", "f8"),
        ("variance_m2", "f8"),
    ]
)
_pack = struct.Struct("".join(TOLD[name].char for name in TOLD.names or ())).pack


class Told(msgspec.Struct, frozen=True, gc=False):
    """One line of a bang's event."""

    after_id: int
    """It is taken once the report with this id has been."""
    number: int
    """The event's, from `Locator.new_number`."""
    report_ids: Sequence[int] = ()
    """With none, the event has ended."""
    frame: str | None = None
    x_m: float = 0.0
    y_m: float = 0.0
    variance_m2: float = 0.0
    """The trace of its covariance."""


def tabulate(lines: Sequence[Told], frames: Sequence[str]) -> tuple[Table, Ints]:
    """Return `TOLD` rows, and the ids of their reports. A frame goes by its place in `frames`."""
    places: dict[str | None, int] = {name: place for place, name in enumerate(frames)}
    rows, ids = bytearray(), list[int]()
    for line in lines:
        first, frame = len(ids), places.get(line.frame, NO_ROW)
        ids += line.report_ids
        rows += _pack(
            line.after_id, line.number, first, len(ids), frame, line.x_m, line.y_m, line.variance_m2
        )
    return np.frombuffer(rows, TOLD), np.array(ids, np.int64)
