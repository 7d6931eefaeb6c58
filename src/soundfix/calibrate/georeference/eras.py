"""Parts a frame's ties by date, where the later ones put the whole map somewhere else than the earlier.

No sound shows that all arrays were carried one way, so the frame has their new places on top of the old.
Each placement then follows the ties of its own era. One that stood through two eras follows the later, and
its error reaches to where the earlier put it, since either its sounds or its first ties belong there.

Ties that share a blunder look just like such a move, and so do ties that correct one. Only the operator
knows. Until he marks the later ties as `moved`, or removes the wrong ones, each error reaches to both places.
"""

from collections.abc import Callable, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.distance import cdist

from soundfix.calibrate.georeference.carrying import rehangings, taken_s
from soundfix.calibrate.georeference.georeference import MARGIN, Georeference, project, sigmas_m
from soundfix.calibrate.georeference.pairing import SHIFT_S
from soundfix.model import earth
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.tie import Tie

_LEAST_TIES = 2  # of an era
LATER_TIES = 4  # in use in any but the first; fewer may share a blunder, and must not outvote the rest
_SAMPLE_TIES = 200  # of more, the distances of the newest so many are compared, and of as many others
_MOST_MISFIT = 16.0  # of the distance between two ties, in squared sigmas, so that a blunder has little say
_DOUBT_SHARE, _DOUBT_MISFIT = 0.25, 0.1  # this share of honest distances fit better than this
_CUT_MISFIT = 0.5  # a date is tried if the distances across it fit worse than the rest by this much
_REHUNG_SIGMAS, _TURN_SIGMAS = 3.0, 4.0  # two eras are shifted by more than the first, and turned by less
# With no rehanging between them, a shift is less likely and widens every ellipse. So it takes more sigmas,
# and this many ties in each that agree about as well as they claim.
_SURE_SIGMAS, _SURE_TIES, _MOST_DOUBT = 5.0, 3, 2.0
_COVERED_SIGMAS = 2.0
_ONE_MOVE_S = 30 * 86_400.0  # Ties that are marked as moved tell of one move, unless so long parts them.
_NEIGHBOURS = 8  # a past sound moves with most of so many placements


class Era(NamedTuple):
    """Some ties, by their indices in order of time, and their fit."""

    ties: Ints
    fit: Georeference
    confirmed: bool = False
    """The operator has said that the arrays were moved before it, or it is the first."""

    @property
    def used(self) -> Ints:
        return np.delete(self.ties, [index for index, _ in self.fit.rejected])


def find_eras(
    ties: Sequence[Tie], own: Table, rows: Ints, gaps: Table, fitting: Callable[[Ints], Georeference | None]
) -> list[Era]:
    """Return the eras, oldest first, or none if no date parts the ties. They are of these `rows` of `own`."""
    if len(np.unique(taken_s(ties))) < 2:
        return []
    tied, eras = own[rows], list[Era]()
    for part in (parts := _stated_parts(ties, fitting)):
        found = _sought_eras(part, ties, own, tied, gaps, fitting)
        if not found and len(parts) > 1 and (fit := fitting(part)):
            found = [Era(part, fit)]
        eras += [era._replace(confirmed=True) for era in found[:1]]
        for early, late in pairwise(found):
            # A second move soon after the first has no mark of its own, but sounds may show its rehanging.
            marked = all(ties[index].moved for index in late.used.tolist())
            eras.append(late._replace(confirmed=marked and bool(_between(early, late, ties, own, gaps))))
    return eras


def _stated_parts(ties: Sequence[Tie], fitting: Callable[[Ints], Georeference | None]) -> list[Ints]:
    """Return the ties in order of time, cut at each stated move whose two sides have a fit."""
    times_s = taken_s(ties)
    order, moves_s = np.argsort(times_s, kind="stable"), np.sort(times_s[[tie.moved for tie in ties]])
    cuts = times_s[order].searchsorted(moves_s[np.diff(moves_s, prepend=-np.inf) > _ONE_MOVE_S])
    first, *later = (part for part in np.split(order, cuts) if len(part))
    parts = [first]
    for part in later:
        if fitting(parts[-1]) and fitting(part):
            parts.append(part)
        else:
            parts[-1] = np.append(parts[-1], part)
    return parts


def _sought_eras(
    order: Ints,
    ties: Sequence[Tie],
    own: Table,
    tied: Table,
    gaps: Table,
    fitting: Callable[[Ints], Georeference | None],
) -> list[Era]:
    """Return the eras that some ties, which are in order of time, show by themselves; or none."""
    groups, recut = _rough_groups(order, ties, tied), False
    while len(groups) > 1:
        eras = [Era(group, fit) for group in groups if (fit := fitting(group))]
        if len(eras) < len(groups):
            joint = min(next(k for k, group in enumerate(groups) if not fitting(group)), len(groups) - 2)
        elif not recut:
            groups, recut = _recut(eras, ties, tied), True
            continue
        else:
            apart = [
                _apart(*pair, ties, tied, bool(_between(*pair, ties, own, gaps))) for pair in pairwise(eras)
            ]
            if min(apart) > 1:
                return eras
            joint = int(np.argmin(apart))
        groups[joint : joint + 2], recut = [np.concatenate(groups[joint : joint + 2])], False
    return []


def share_out(eras: Sequence[Era], ties: Sequence[Tie], own: Table, gaps: Table) -> tuple[Ints, Floats]:
    """Return the era that each of a frame's placements follows, and (n, 2, 2) for others that it covers."""
    first, last = np.zeros(len(own), np.int64), np.full(len(own), len(eras) - 1)
    for index, (early, late) in enumerate(pairwise(eras)):
        if between := _between(early, late, ties, own, gaps):
            last[(own["until_s"] <= between[0][1]) & (last > index)] = index
            first[own["from_s"] >= between[-1][0] - SHIFT_S] = index + 1
    places_m = np.array([era.fit.apply(own["position_m"])[:, :2] for era in eras])
    moved_m = (places_m - places_m[last, np.arange(len(own))]) / _COVERED_SIGMAS
    # Eras that no stated move parts may each be wrong about the others' placements.
    moves = np.cumsum([era.confirmed for era in eras])
    for index, each_m in enumerate(moved_m):
        stayed = _are_many(own, (first <= index) & (index < last), last == index)
        each_m[~stayed & (moves[last] != moves[index])] = 0.0
    return last, np.einsum("kni,knj->nij", moved_m, moved_m)


def _are_many(own: Table, stayed: Mask, ended: Mask) -> Mask:
    """Return those that `stayed` after an era, unless those round them that `ended` with it outvote them."""
    rows, many = np.flatnonzero(stayed | ended), stayed.copy()
    if len(rows):
        places_m = own["position_m"][rows, :2]
        nearest = KDTree(places_m).query(places_m, range(1, min(_NEIGHBOURS, len(rows)) + 1))[1]
        many[rows] &= stayed[rows][nearest].mean(axis=1) >= 0.5
    return many


def _map_m2(tied: Table) -> Floats:
    """Return the variance on each axis that placements share with their neighbours."""
    shift_m2 = np.vecdot(tied["crest_shift_m"], tied["crest_shift_m"])
    return np.asarray((np.trace(tied["bending_covariance_m2"], axis1=1, axis2=2) + shift_m2) / 2)


def _rough_groups(order: Ints, ties: Sequence[Tie], tied: Table) -> list[Ints]:
    """Cut ties that are in order of time at the dates that `_cut` finds in a sample of them."""
    times_s = taken_s(ties)
    sample = np.append(order[: -_SAMPLE_TIES : len(order) // _SAMPLE_TIES + 1], order[-_SAMPLE_TIES:])
    misfits = _misfits([ties[index] for index in sample.tolist()], tied[sample])
    firsts = [group[0] for group in _cut(np.arange(len(sample)), times_s[sample], misfits)[1:]]
    return np.split(order, times_s[order].searchsorted(times_s[sample[firsts]]))


def _misfits(ties: Sequence[Tie], tied: Table) -> Floats:
    """Return, for each two ties, how far their distance is from their placements', in squared sigmas."""
    points_m = earth.points_m([tie.lat for tie in ties], [tie.lon for tie in ties])
    apart_m, mapped_m = cdist(points_m, points_m), cdist(tied["position_m"][:, :2], tied["position_m"][:, :2])
    own_m2 = sigmas_m(ties) ** 2 + tied["position_sigma_m"] ** 2 + _map_m2(tied)
    scale = np.median((apart_m[mapped_m > 0] / mapped_m[mapped_m > 0]).tolist() or [1.0])
    misfits = (apart_m - scale * mapped_m) ** 2 / np.add.outer(own_m2, own_m2)
    # Ties may all be worse than they claim. The best fitting pairs show that, whatever the eras.
    doubt = np.quantile(misfits[mapped_m > 0].tolist() or [0.0], _DOUBT_SHARE) / _DOUBT_MISFIT
    return np.asarray(np.minimum(misfits / max(doubt, 1.0), _MOST_MISFIT))


def _cut(order: Ints, times_s: Floats, misfits: Floats) -> list[Ints]:
    """Cut ties that are in order of time at each date across which their distances fit badly."""
    if not len(counts := _possible_cuts(order, times_s)):
        return [order]
    sums = misfits[np.ix_(order, order)].cumsum(axis=0).cumsum(axis=1)
    across, pairs = sums[counts - 1, -1] - sums[counts - 1, counts - 1], counts * (len(order) - counts)
    rest = len(order) * (len(order) - 1) / 2 - pairs
    excess = across / pairs - (sums[-1, -1] / 2 - across) / rest
    if excess[best := (excess * np.sqrt(pairs * rest)).argmax()] < _CUT_MISFIT:
        return [order]
    return [group for part in np.split(order, [counts[best]]) for group in _cut(part, times_s, misfits)]


def _recut(eras: Sequence[Era], ties: Sequence[Tie], tied: Table) -> list[Ints]:
    """Move each cut to where the fits on its two sides miss least. Distances place it only roughly."""
    groups, times_s = [era.ties for era in eras], taken_s(ties)
    misfits = [
        np.minimum(np.abs(_misses_m(era.fit, ties, tied)) ** 2 / _own_m2(era.fit, ties, tied), _MOST_MISFIT)
        for era in eras
    ]
    for index, (early, late) in enumerate(pairwise(misfits)):
        order = np.concatenate(groups[index : index + 2])
        counts = _possible_cuts(order, times_s)
        groups[index : index + 2] = np.split(
            order, [counts[(early - late)[order].cumsum()[counts - 1].argmin()]]
        )
    return groups


def _possible_cuts(order: Ints, times_s: Floats) -> Ints:
    """Return how many of some ties, which are in order of time, may be the earlier of two eras."""
    counts = np.arange(_LEAST_TIES, len(order) - _LEAST_TIES + 1)
    return np.asarray(counts[times_s[order[counts - 1]] < times_s[order[counts]]])


def _between(
    early: Era, late: Era, ties: Sequence[Tie], own: Table, gaps: Table
) -> list[tuple[float, float]]:
    """Return the spans of time between two eras in which most arrays were rehung."""
    since_s, until_s = taken_s(ties)[[early.used[-1], late.used[0]]]
    spans_s = ((time_s, float(own["until_s"][old].max())) for time_s, old, _ in rehangings(own, gaps))
    return sorted(span_s for span_s in spans_s if span_s[0] <= until_s and since_s <= span_s[1])


def _apart(early: Era, late: Era, ties: Sequence[Tie], tied: Table, rehung: bool) -> float:
    """Return over 1 if two eras surely differ by a shift. Ties that agree by chance also turn the map."""
    if len(late.used) < LATER_TIES:
        return 0.0
    turn = np.angle(np.exp(1j * (late.fit.heading_rad - early.fit.heading_rad)))
    variance = sum(era.fit.heading_variance + era.fit.bent_variance for era in (early, late))
    if turn**2 > _TURN_SIGMAS**2 * variance or early.fit.mirrored != late.fit.mirrored:
        return 0.0
    if not rehung and any(len(era.used) < _SURE_TIES or era.fit.doubt > _MOST_DOUBT for era in (early, late)):
        return 0.0
    sigmas = max(_sigmas_aside(one, other.fit, ties, tied) for one, other in ((early, late), (late, early)))
    return sigmas / (_REHUNG_SIGMAS if rehung else _SURE_SIGMAS)


def _sigmas_aside(era: Era, fit: Georeference, ties: Sequence[Tie], tied: Table) -> float:
    """Return how far an era's ties lie to one side of another's fit, even without any one of them."""
    used, tied = [ties[index] for index in era.used.tolist()], tied[era.used]
    weights = 1 / _own_m2(era.fit, used, tied)
    totals, moments, pulls = (
        each.sum(axis=0) - each
        for each in (weights, weights[:, None] * tied["position_m"], weights * _misses_m(fit, used, tied))
    )
    fit_m2 = fit.covariance_m2(moments / totals[:, None])
    variance_m2 = np.maximum(1 / totals, era.fit.shift_variance_m2) + _map_m2(tied).mean()
    variance_m2 += np.trace(fit_m2, axis1=1, axis2=2) / (2 * MARGIN)
    return float((np.abs(pulls / totals) / np.sqrt(variance_m2)).min())


def _misses_m(fit: Georeference, ties: Sequence[Tie], tied: Table) -> Floats:
    """Return, as complex numbers, how far each tie is from where a fit puts its placement."""
    return np.asarray(project(fit.origin_lat_lon, ties) - fit.apply(tied["position_m"])[:, :2] @ [1, 1j])


def _own_m2(fit: Georeference, ties: Sequence[Tie], tied: Table) -> Floats:
    """Return the variance on each axis that a tie and its placement share with no other."""
    return np.asarray((fit.doubt * sigmas_m(ties)) ** 2 + tied["position_sigma_m"] ** 2)
