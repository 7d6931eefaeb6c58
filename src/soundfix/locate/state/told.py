"""The lines of another locator, which one that follows it is told of: see `associate/following.py`."""

from collections.abc import Sequence
from itertools import chain
from typing import NamedTuple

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


class Told(NamedTuple):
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
    rows, stop = [], 0
    for after_id, number, report_ids, frame, *fix in lines:
        first, stop = stop, stop + len(report_ids)
        rows.append((after_id, number, first, stop, places.get(frame, NO_ROW), *fix))
    ids = chain.from_iterable(line.report_ids for line in lines)
    return np.array(rows, TOLD), np.fromiter(ids, np.int64, stop)
