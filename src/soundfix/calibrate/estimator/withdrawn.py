"""Takes back what a map owes to ties that the operator has since removed.

No sound shows a shift that all arrays share, so a placement that only such a tie gave would stay for good.
But where sounds have fitted it together with arrays whose ties stand, the array really hung there.
"""

import math
from collections.abc import Callable, Sequence

import numpy as np
from scipy.spatial.distance import cdist

from soundfix.calibrate.estimator.belief import Belief
from soundfix.calibrate.estimator.rearranging import forget
from soundfix.calibrate.tied.layout import Stay
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import equal_pairs

_WITNESSES = 3  # So many arrays of known place fix a sound without the help of a doubted one.
_PROVING_SOUNDS = 2  # An array with a heading and a lag of its own may fit one sound from a wrong place.
_PROVING_SIGMAS = 3.0  # Its reports alone must tell its place from its tie's by so much.

IsAt = Callable[[Table, Table], Mask]


def absorbing(old: Sequence[Stay], new: Sequence[Stay]) -> set[Stay]:
    """Return the new stays that go on through a time at which the old ones had their arrays move."""
    moves_s = dict[str, list[float]]()
    for stay in old:
        moves_s.setdefault(stay.tie.array, []).append(stay.from_s)
    return {
        stay
        for stay in new
        if any(_vouched_from_s(stay) < each < stay.until_s for each in moves_s.get(stay.tie.array, ()))
    }


def _vouched_from_s(stay: Stay) -> float:
    """A tie that says `moved` says that its array was elsewhere before, though no tie now tells where."""
    return max(stay.from_s, stay.tie.time) if stay.tie.moved and stay.tie.time is not None else stay.from_s


def unproven(belief: Belief, ties: Table, old_ties: dict[int, Table], is_at: IsAt) -> list[int]:
    """Return those keys of `old_ties`, which are rows of `ties`, whose moves sounds do not bear out."""
    own, doubted = belief.placements, dict[int, Ints]()
    rows, tie_rows = equal_pairs(own["array"], ties["array"])
    is_firm = np.isin(np.arange(len(own)), rows[is_at(own[rows], ties[tie_rows])])
    # Sounds are not kept for ever. While they were, the many arrays round it could have refuted a place.
    are_few = 2 * len(np.unique(ties["array"][list(old_ties)])) < len(np.unique(own["array"][is_firm]))
    for row, old in old_ties.items():
        rows, is_wrong = _within(own, ties[[row]], old, is_at)
        is_firm[rows[is_wrong]] = False
        if not (are_few and _outlast_their_sounds(belief, own[rows[is_wrong]]).any()):
            doubted[row] = rows[is_wrong]
    fitted = [(each.time_s, belief.rows_at(each.direct["array"], each.time_s)) for each in belief.sounds]
    fitted = [(time_s, rows[rows != NO_ROW]) for time_s, rows in fitted]
    # A proven placement is a witness in its turn, so the proof spreads inward from the rim of a moved group.
    while witnessed := [(time_s, rows) for time_s, rows in fitted if is_firm[rows].sum() >= _WITNESSES]:
        times_s = np.concatenate([np.full(len(rows), time_s) for time_s, rows in witnessed])
        hearers, num_doubted = np.concatenate([rows for _, rows in witnessed]), len(doubted)
        for row, wrong in list(doubted.items()):
            is_within = (ties["from_s"][row] <= times_s) & (times_s < ties["until_s"][row])
            apart_m = np.linalg.norm(own["state"][wrong, :2] - ties["state"][row, :2], axis=1)
            is_proven = np.bincount(hearers, is_within, len(own))[wrong] >= _PROVING_SOUNDS
            if (is_proven := is_proven & (apart_m > _PROVING_SIGMAS * own["tested_sigma_m"][wrong])).any():
                is_firm[doubted.pop(row)[is_proven]] = True
        if len(doubted) == num_doubted:
            break
    return list(doubted)


def _outlast_their_sounds(belief: Belief, placements: Table) -> Mask:
    """Return the placements that had ended before the first of the sounds that are kept near them."""
    places_m = np.reshape([each.place_m for each in belief.sounds], (-1, 2))
    is_near = cdist(placements["state"][:, :2], places_m) < belief.learned.half_range_m
    is_earlier = placements["until_s"][:, None] > [each.time_s for each in belief.sounds]
    return np.asarray(is_near.any(axis=1) & ~(is_near & is_earlier).any(axis=1))


def _within(own: Table, tie: Table, old_ties: Table, is_at: IsAt) -> tuple[Ints, Mask]:
    """Return an array's placements within a tie's span, and which are at its other, old ties."""
    array, from_s, until_s = tie[["array", "from_s", "until_s"]].item()
    rows = np.flatnonzero((own["array"] == array) & (own["until_s"] > from_s) & (own["from_s"] < until_s))
    return rows, np.array([is_at(own[[row]], old_ties).any() for row in rows], bool) & ~is_at(own[rows], tie)


def take_back_move(belief: Belief, tie: Table, old_ties: Table, is_at: IsAt) -> float:
    """Within a tie's span, end its array's placements at its other, old ties. Return from when that is."""
    own, (array, from_s, until_s) = belief.placements, tie[["array", "from_s", "until_s"]].item()
    rows, is_wrong = _within(own, tie, old_ties, is_at)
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
