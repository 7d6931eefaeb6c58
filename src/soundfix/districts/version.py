"""A version: one district's calibration at one time, with all that is needed to publish or to resume it."""

from dataclasses import dataclass, field

import numpy as np

from soundfix.districts.stitching.pieces import SHAPE_ERROR, Piece
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import Calibration
from soundfix.model.numbering import Numbering

REGIONS_A_DISTRICT = 100_000
"""Region n of district d is the site's region d * REGIONS_A_DISTRICT + n."""
_MOST_DISTRICTS = 2**31 // REGIONS_A_DISTRICT
_CHANGES_A_SEED = 2**26  # This is a reboot every night for 60 years, of each of 3,000 arrays.


@dataclass(frozen=True, slots=True, eq=False)
class Version:
    """Immutable. The default is that of a district that knows nothing yet."""

    district: int
    number: int = 0
    """It rises by one with each version of this district under one plan."""
    plan: int = 0
    """The number of the plan under which it was made."""
    arrays: Ints = field(default_factory=lambda: np.zeros(0, np.int64))
    """By the district's own number of an array: its number in the site's roster."""
    calibration: Calibration = field(default_factory=Calibration)
    """Of all that it reads, in its own numbers, axes and time."""
    seed_plan: int = 0
    last_inherited_change: int = 0
    """The plan under which it last started from the site's map, and that map's highest change number."""
    shape_errors: Table = field(default_factory=lambda: np.zeros(0, SHAPE_ERROR))
    """Row for row with the placements. Like the pieces, it is empty on a site that has never been cut."""
    pieces: tuple[Piece, ...] = ()
    num_routine: int = 0
    """How many of its district's versions in a row, up to this one, were routine. See `routine.py`."""

    @property
    def serial(self) -> tuple[int, int]:
        """What names it among its district's versions. A later one is greater."""
        return self.plan, self.number

    def in_site_numbers(self) -> Calibration:
        """Return its calibration with the arrays numbered as the site's roster has them."""
        return Numbering(self.arrays).widen(self.calibration)

    def site_region_numbers(self) -> Ints:
        """Return the number that each region has in the site."""
        return np.asarray(self.district * REGIONS_A_DISTRICT + self.calibration.regions["number"])

    def site_change_numbers(self) -> Ints:
        """Return the number that each change has in the site. An inherited change keeps its own."""
        numbers = self.calibration.changes["number"]
        first = (self.seed_plan * _MOST_DISTRICTS + self.district) * _CHANGES_A_SEED
        return np.where(
            numbers > self.last_inherited_change, first + numbers - self.last_inherited_change, numbers
        )
