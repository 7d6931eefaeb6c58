"""From one grouping of blocks into parts to the next: parts take in new blocks, merge, shed and split.

Each step leaves alone whatever is good enough, so that a site with a steady load soon keeps one grouping.
Part 0 is never merged away, since its seat is the leader's.
"""

import itertools
import math

import numpy as np
from scipy.optimize import linear_sum_assignment

from soundfix.districts.cutting.bisection import across_fewest_borders
from soundfix.districts.plan import NO_DISTRICT
from soundfix.model.arrays import Ints
from soundfix.site.balancing.blocks import Blocks

NO_PART = NO_DISTRICT
OVERFULL = 1.25
"""A part that is fuller than this sheds blocks, or splits."""
ROOMY = 0.9
"""Parts merge only if none is then fuller than this, so the halves of a split are far from merging again."""

_TOLERABLE = 1.1  # A part takes in a new block, or one that another must shed, up to this fullness.
_WORTH_A_CHANGE = 0.85  # A change must bring the fullest part, or the sum of all, down to this share.
_MORE_PIECES = 1.12  # Each try at a cut has this many times the pieces of the last.
_LEAST_WEIGHT = 1e-6  # A cut needs every block to have some.
_BEST_READ = 1.1  # With their margins, the parts of a fresh cut read at least this many times the whole site.


def regrouped(blocks: Blocks, before: Ints, most_parts: int, *, may_merge: bool, may_recut: bool) -> Ints:
    """Return each block's part, given the one that it has, or NO_PART."""
    grouping = _Grouping(blocks, before.copy(), most_parts)
    grouping.house()
    if may_merge:
        grouping.merge()
    for part in grouping.by_fullness()[::-1]:
        if grouping.fullness(part) > OVERFULL:
            grouping.relieve(part)
    if may_recut:
        grouping.recut()
    return grouping.part


class _Grouping:
    def __init__(self, blocks: Blocks, part: Ints, most_parts: int) -> None:
        self.part = part
        self._blocks = blocks
        self._most_parts = most_parts

    def fullness(self, part: int) -> float:
        return self._blocks.fullness(self.part == part)

    def by_fullness(self) -> list[int]:
        return sorted(self._parts(), key=self.fullness)

    def house(self) -> None:
        """Give each block that has no part to a neighbour with room. The rest make a part, however full."""
        self._hand_out(NO_PART, _TOLERABLE, until=0.0)
        if (homeless := self.part == NO_PART).any():
            parts = self.by_fullness()
            fits = parts and self._blocks.fullness(homeless | (self.part == parts[0])) <= _TOLERABLE
            self.part[homeless] = parts[0] if fits or len(parts) >= self._most_parts else self._free(1)[0]

    def merge(self) -> None:
        """Dissolve each part for which the others have room."""
        for part in self.by_fullness():
            if part != 0 and not self._hands_out(part, ROOMY, until=0.0):
                own = self.part == part
                others = [other for other in sorted({0, *self._parts()}) if other != part]
                joint, host = min((self._blocks.fullness(own | (self.part == each)), each) for each in others)
                if joint <= ROOMY or not (self.part == host).any() or len(others) >= self._most_parts:
                    self.part[own] = host

    def relieve(self, part: int) -> None:
        """Shed blocks to neighbours that have room, or else split, or else even the load out."""
        if not self._hands_out(part, _TOLERABLE, until=_TOLERABLE) and not self._splits(part):
            bearable = _WORTH_A_CHANGE * self.fullness(part)
            self._hands_out(part, bearable, until=bearable)

    def recut(self) -> None:
        """Take a fresh cut of the whole site, if it reads much less, or relieves what nothing else could."""
        old, whole = list(map(self.fullness, self._parts())), np.arange(len(self.part))
        may_read_less = _WORTH_A_CHANGE * sum(old) > _BEST_READ * self._blocks.fullness(whole)
        if len(old) > 1 and (may_read_less or max(old) > OVERFULL):
            pieces = self._fewest_pieces(whole, self._most_parts)
            new = list(map(self._blocks.fullness, pieces))
            reads_less = sum(new) < _WORTH_A_CHANGE * sum(old) and max(new) <= max(OVERFULL, *old)
            if reads_less or (max(old) > OVERFULL and max(new) < _WORTH_A_CHANGE**2 * max(old)):
                self._number(pieces)

    def _parts(self) -> list[int]:
        parts: list[int] = np.setdiff1d(self.part, NO_PART).tolist()
        return parts

    def _free(self, count: int) -> list[int]:
        taken = set(self._parts())
        return list(itertools.islice(itertools.filterfalse(taken.__contains__, itertools.count()), count))

    def _hands_out(self, part: int, up_to: float, until: float) -> bool:
        """Like `_hand_out`, but change nothing and return False unless the part gets down so far."""
        before = self.part.copy()
        self._hand_out(part, up_to, until)
        if self.fullness(part) > until:
            self.part = before
        return self.part is not before

    def _hand_out(self, part: int, up_to: float, until: float) -> None:
        """Give a part's blocks to their neighbours, longest border first, until it is no fuller than that."""
        while self.fullness(part) > until and (move := self._best_move(part, up_to)):
            self.part[move[0]] = move[1]

    def _best_move(self, part: int, up_to: float) -> tuple[int, int] | None:
        own, others = np.flatnonzero(self.part == part), np.setdiff1d(self.part, (part, NO_PART))
        borders = self._blocks.borders[own] @ (self.part[:, None] == others)
        gains = borders - self._blocks.borders[np.ix_(own, own)].sum(axis=1, keepdims=True)
        for row, column in sorted(np.argwhere(borders).tolist(), key=lambda each: -gains[*each]):
            joint = np.append(np.flatnonzero(self.part == others[column]), own[row])
            if self._blocks.fullness(joint) <= up_to:
                return own[row], others[column]
        return None

    def _splits(self, part: int) -> bool:
        room = 1 + self._most_parts - len(self._parts())
        pieces = self._fewest_pieces(np.flatnonzero(self.part == part), room)
        if is_worth_it := max(map(self._blocks.fullness, pieces)) < _WORTH_A_CHANGE * self.fullness(part):
            self._number(pieces)
        return is_worth_it

    def _fewest_pieces(self, some: Ints, most: int) -> list[Ints]:
        """Cut blocks into as few pieces as are tolerable, or little fuller than one of their blocks alone."""
        most, count = min(most, len(some)), int(self._blocks.fullness(some)) + 1
        while count < most:
            if all(map(self._is_tolerable, pieces := self._bisected(some, count))):
                return pieces
            count = math.ceil(_MORE_PIECES * count)
        return self._bisected(some, most)

    def _is_tolerable(self, piece: Ints) -> bool:
        return self._blocks.fullness(piece) <= max(
            _TOLERABLE, self._blocks.alone[piece].max() / _WORTH_A_CHANGE
        )

    def _bisected(self, some: Ints, count: int) -> list[Ints]:
        if count <= 1 or len(some) == 1:
            return [some]
        low = count // 2
        weights = self._blocks.alone[some] + _LEAST_WEIGHT
        ranks = across_fewest_borders(self._blocks.borders_among(some), weights, low / count)
        ordered = some[np.argsort(ranks)]
        first = self._blocks.running_fullness(ordered)[:-1] / low
        second = self._blocks.running_fullness(ordered[::-1])[-2::-1] / (count - low)
        cut = 1 + int(np.maximum(first, second).argmin())
        return self._bisected(ordered[:cut], low) + self._bisected(ordered[cut:], count - low)

    def _number(self, pieces: list[Ints]) -> None:
        """Make each piece a part, numbered so that the fewest arrays change homes."""
        former = np.unique(self.part[np.concatenate(pieces)]).tolist()
        numbers = np.array([*former, *self._free(max(len(pieces) - len(former), 0))])
        staying = np.array([self._blocks.sizes[each] @ (self.part[each, None] == numbers) for each in pieces])
        staying[:, numbers == 0] += self._blocks.sizes.sum()
        for row, column in zip(*linear_sum_assignment(staying, maximize=True), strict=True):
            self.part[pieces[row]] = numbers[column]
