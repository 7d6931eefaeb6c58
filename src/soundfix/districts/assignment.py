"""A plan as one district sees it. Unlike the plan, this does not grow with the site."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from soundfix.districts.plan import NO_DISTRICT, Plan
from soundfix.model.arrays import Ints, Mask
from soundfix.model.numbering import UNNUMBERED

_SAMPLES_A_SIDE = 80  # A map's errors along a border are mostly shared, so more arrays would add nothing.
_GOLDEN = 2_654_435_761  # Multiplying by this, modulo 2**32, scatters consecutive numbers evenly.


@dataclass(frozen=True, slots=True, eq=False)
class Assignment:
    """Arrays go by the site's roster, and each list of them rises."""

    district: int
    plan: int
    """The plan's number. Plan 0 is `WHOLE_SITE`, and each later plan has the next number."""
    own: Ints
    margin: Ints
    compared: Ints
    """The arrays on either side of its borders by which it and its neighbours are stitched."""
    owns_from: int = UNNUMBERED
    """Every array from this one on is its own too."""

    @property
    def is_whole_site(self) -> bool:
        """Whether the site has never been cut, so that this district's map is the site's as it stands."""
        return self.plan == 0

    def owns(self, arrays: Ints) -> Mask:
        """Return which of some arrays have their home here."""
        return np.asarray(np.isin(arrays, self.own) | (arrays >= self.owns_from))

    def has_arrays_of(self, other: "Assignment") -> bool:
        """Return whether it differs from another only in its plan."""
        lists = ((self.own, other.own), (self.margin, other.margin), (self.compared, other.compared))
        return self.owns_from == other.owns_from and all(np.array_equal(*pair) for pair in lists)

    def read(self, num_arrays: int) -> Ints:
        """Return, rising, the arrays that it reads among the roster's first so many."""
        listed = np.union1d(self.own, self.margin)
        return np.union1d(listed[listed < num_arrays], np.arange(self.owns_from, num_arrays))


def assign(plan: Plan, number: int, districts: Sequence[int] | None = None) -> list[Assignment]:
    """Return each district's share of the plan with this number, or only some districts'."""
    districts = plan.districts if districts is None else districts
    compared = defaultdict[int, list[Ints]](lambda: [np.zeros(0, np.int64)])
    for district, margin in plan.margins.items():
        homes = plan.home_of(margin)
        for neighbour in np.setdiff1d(homes, NO_DISTRICT).tolist():
            for each in {district, neighbour}.intersection(districts):
                side = margin[homes == neighbour]
                compared[each].append(side[in_drawn_order(side)[:_SAMPLES_A_SIDE]])
    return [
        Assignment(
            district,
            number,
            np.flatnonzero(plan.home == district),
            plan.margins[district],
            np.unique(np.concatenate(compared[district])),
            len(plan.home) if district == plan.default_home else UNNUMBERED,
        )
        for district in districts
    ]


def share_of(plan: Plan, number: int, member: int) -> Assignment:
    """Return one part's share of the parts' plan. Its `compared` are those of its own that others read."""
    owns_from = len(plan.home) if member == plan.default_home else UNNUMBERED
    own = np.flatnonzero(plan.home == member)
    shared = own[np.isin(own, np.concatenate([own[:0], *plan.margins.values()]), kind="table")]
    return Assignment(member, number, own, plan.margins.get(member, own[:0]), shared, owns_from)


def in_drawn_order(arrays: Ints) -> Ints:
    """Return the indices that shuffle some arrays. Any two arrays always come in the same order."""
    return np.argsort(arrays.astype(np.int64) * _GOLDEN % 2**32, kind="stable")
