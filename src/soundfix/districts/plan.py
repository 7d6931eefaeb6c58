"""The plan, which says which arrays each district calibrates, and what is asked of whoever makes plans.

A district is a compact piece of ground with a calibrator of its own. An array's home is the one district
whose results for it are published. A district's margin is the other arrays that it reads, so that it hears
the sounds at its edge whole, and shares arrays with its neighbours. Arrays go by the site's roster.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

import numpy as np

from soundfix.districts.cutting.site_map import SiteMap
from soundfix.model.arrays import Ints, Table
from soundfix.model.tie import Tie

NO_DISTRICT = -1


@dataclass(frozen=True, slots=True, eq=False)
class Plan:
    """Immutable. The default has no district, so that nothing is calibrated.

    A district that keeps its number keeps its calibrator. One with a new number starts from the site's map.
    """

    home: Ints = field(default_factory=lambda: np.zeros(0, np.int64))
    """By array: its home's number, or NO_DISTRICT. It may stop short of the roster."""
    margins: dict[int, Ints] = field(default_factory=dict)
    """By district, with an entry for every one: the arrays of its margin, rising. They need have no home."""
    default_home: int = NO_DISTRICT
    """The home of every array beyond `home`."""

    @property
    def districts(self) -> list[int]:
        """Their numbers, rising."""
        return sorted(self.margins)

    def homes(self, num_arrays: int) -> Ints:
        """Return `home` for a roster of this length."""
        return self.home_of(np.arange(num_arrays))

    def home_of(self, arrays: Ints) -> Ints:
        """Return the homes of some arrays."""
        homes, listed = np.full(len(arrays), self.default_home), arrays < len(self.home)
        homes[listed] = self.home[arrays[listed]]
        return homes

    def own(self, district: int, num_arrays: int) -> Ints:
        """Return, rising, the arrays whose home a district is."""
        return np.flatnonzero(self.homes(num_arrays) == district)

    def read(self, district: int, num_arrays: int) -> Ints:
        """Return, rising, a district's own arrays and its margin."""
        return np.union1d(self.own(district, num_arrays), self.margins[district])


WHOLE_SITE = Plan(margins={0: np.zeros(0, np.int64)}, default_home=0)
"""The plan that every site begins with, and that a small one keeps: district 0 is home to every array."""


class Planned(NamedTuple):
    """What one look at the plan produced."""

    plan: Plan | None
    """None if the present one should stay."""
    delay_s: float = 0.0
    """When a replay lets it take effect, as in `Round.delay_s`."""


class Planner(Protocol):
    """Cuts a site into districts. It has no I/O and no clock, and its roster may grow between calls."""

    def observe(self, reports: Table) -> None:
        """Take the whole site's `REPORT` rows, without repeats and in order of id."""

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the ties."""

    def replan(self, now_s: float, plan: Plan, site: SiteMap) -> Planned:
        """Look at the plan in force, given the site's newest map.

        This is called every few seconds, so it must cost little when there is nothing to do.
        """
