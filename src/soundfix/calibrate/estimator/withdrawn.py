"""Takes back what a map owes to ties that the operator has since removed.

No sound shows a shift that all arrays share, so a placement that only such a tie gave would stay for good.
"""

import math
from collections.abc import Callable, Sequence

import numpy as np

from soundfix.calibrate.estimator.belief import Belief
from soundfix.calibrate.estimator.rearranging import forget
from soundfix.calibrate.tied.layout import Stay
from soundfix.model.arrays import Mask, Table


def absorbing(old: Sequence[Stay], new: Sequence[Stay]) -> set[Stay]:
    """Return the new stays that go on through a time at which the old ones had their arrays move."""
    moves_s = dict[str, list[float]]()
    for stay in old:
        moves_s.setdefault(stay.tie.array, []).append(stay.from_s)
    return {
        stay
        for stay in new
        if any(stay.from_s < each < stay.until_s for each in moves_s.get(stay.tie.array, ()))
    }


def take_back_move(
    belief: Belief, tie: Table, old_ties: Table, is_at: Callable[[Table, Table], Mask]
) -> float:
    """Within a tie's span, end its array's placements at its other, old ties. Return from when that is."""
    own, (array, from_s, until_s) = belief.placements, tie[["array", "from_s", "until_s"]].item()
    rows = np.flatnonzero((own["array"] == array) & (own["until_s"] > from_s) & (own["from_s"] < until_s))
    is_wrong = np.array([is_at(own[[row]], old_ties).any() for row in rows], bool) & ~is_at(own[rows], tie)
    if not len(wrong := rows[is_wrong]):
        return math.inf
    first_s, last_s = max(own["from_s"][wrong[0]], from_s), min(own["until_s"][wrong[-1]], until_s)
    # The array's other placements keep what they have learned, and take over the time that is freed.
    if len(kept := rows[~is_wrong]):
        own["from_s"][kept[0]] = min(own["from_s"][kept[0]], first_s)
        own["until_s"][kept[-1]] = max(own["until_s"][kept[-1]], last_s)
    began_before = own["from_s"][wrong] < from_s
    own["until_s"][wrong[began_before]], own["from_s"][wrong[~began_before]] = from_s, until_s
    own["is_stale"][rows] = True
    belief.placements = own[own["from_s"] < own["until_s"]]
    forget(belief, np.array([array]), np.array([first_s]))
    return float(first_s)
