"""All that the planner needs of the site's calibration: one small row for each array."""

from dataclasses import dataclass, field

import numpy as np

from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import NO_ROW, Calibration, Frame, State

STANDING = np.dtype(
    [
        ("array", "i4"),  # in the site's roster
        ("frame", "i4"),  # of its present placement, or NO_ROW
        ("position_m", "f4", 3),
        ("in_use", "?"),  # It has a placement and a clock that nothing has put in doubt.
        ("was_placed", "?"),  # It has a placement, or has had one.
    ]
)


@dataclass(frozen=True, slots=True, eq=False)
class SiteMap:
    """Immutable. The default is that of a site of which nothing is known."""

    frames: tuple[Frame, ...] = ()
    standings: Table = field(default_factory=lambda: np.zeros(0, STANDING))
    """At most one `STANDING` for each array, in any order."""
    absent: Ints = field(default_factory=lambda: np.zeros(0, np.int64))
    """The names that were retired or came to nothing, and so are no part of the site."""

    @classmethod
    def of(cls, calibration: Calibration) -> "SiteMap":
        """Return the map in a calibration of the whole site."""
        return cls(calibration.frames, standings_of(calibration, np.arange(len(calibration.arrays))))

    @property
    def is_empty(self) -> bool:
        """Whether no array has ever had a place."""
        return not self.standings["was_placed"].any()


def standings_of(calibration: Calibration, numbers: Ints) -> Table:
    """Return a `STANDING` for each array of a calibration, given their numbers in the site's roster."""
    arrays, placements = calibration.arrays, calibration.placements
    rows, placed = np.zeros(len(arrays), STANDING), arrays["placement"] != NO_ROW
    present = arrays["placement"][placed]
    rows["array"], rows["frame"] = numbers[: len(arrays)], NO_ROW
    rows["frame"][placed] = calibration.regions["frame"][placements["region"][present]]
    rows["position_m"][placed] = placements["position_m"][present]
    is_doubted = np.isin(arrays["state"], (State.CALIBRATING, State.SUSPECT))
    rows["in_use"] = placed & (arrays["clock"] != NO_ROW) & ~is_doubted
    rows["was_placed"][placements["array"]] = True
    return rows
