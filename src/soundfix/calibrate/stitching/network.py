"""Fits one similarity for each piece, so that the arrays that pieces share coincide, and finds its error.

A map's errors along one border are nearly all shared, so a border counts as at most one array however many
it has. Each piece also knows its own scale and its own vertical, which keeps a long chain from drifting.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import combinations
from typing import NamedTuple

import numpy as np
from scipy.spatial.transform import Rotation

from soundfix.calibrate.publishing.anchors import fit_similarity
from soundfix.calibrate.solve.stitch import similarity_modes
from soundfix.calibrate.state.motion import Motion
from soundfix.calibrate.stitching.pieces import Piece
from soundfix.model.arrays import Floats, Ints
from soundfix.model.calibration import Frame

_NUM_MODES = 7  # three shifts, three turns and a swelling
_LEVEL_MODES = [0, 1, 5, 6]
_LEAST_SHARED = 4  # fewer arrays could not show that one of them is wrong
_MOST_HEADING_SIGMA_RAD = 0.03  # a border that fixes the turn no better than this is a hinge
# A border's shared errors count as those of one array for each so many that it has, within these bounds.
_ARRAYS_A_DRAW, _DRAWS = 40.0, (0.25, 1.0)
# Heights bend more than places do, since arrays and sounds all lie near one plane.
_HEIGHT_RATIO, _LEAST_HEIGHT_M = 3.0, 3.0
_LEAST_SIGMA_M = 0.3  # published rows are not restated for less
_REGIONAL_SCALE_SIGMA = 1e-3  # damp and delay differ between cells, which no thermometer shows
# A border does not fit when its median array misses by this many sigmas. Pieces that are already one frame
# are allowed the second number, so that none flickers.
_JOINING_SIGMAS, _PARTING_SIGMAS = 3.0, 5.0
_MEDIAN_SIGMAS = 1.18  # of the length of a 2-D Gaussian error
_MOST_STRETCH_SIGMAS, _LEAST_STRETCH = 6.0, 0.03  # maps whose metres differ by more than both are not alike
_NUM_STEPS = 3
_FREE_SIGMA_M, _FREE_SIGMA_RAD = 1e3, 0.1  # hold the place and the heading of the whole, which nothing fixes


class Fixes(NamedTuple):
    """Ties that agree, which say something of a network's shape."""

    pieces: Ints
    """The index of each one's piece."""
    positions_m: Floats
    """(ties, 3): its array, in that piece's axes."""
    fixes_m: Floats
    """(ties, 2): where it puts that array, in the network's axes."""
    variance_m2: Floats


@dataclass(frozen=True, slots=True, eq=False)
class Network:
    """Pieces that make one map. Its axes are near those of the first, and its metres are their mean."""

    pieces: list[Piece]
    motions: list[Motion]
    centres_m: Floats
    covariances: Floats
    """(pieces, 7, 7), of `similarity_modes` about each centre, once the whole is laid over the ground."""
    borders: list["_Border"]

    def straightened(self, fixes: Fixes) -> "Network":
        """Fit it again with ties, which stop its far parts from swinging about a narrow join."""
        return _fit(self.pieces, self.motions, self.borders, fixes)

    def covariance_m2(self, piece: int, positions_m: Floats) -> Floats:
        """Return (n, 2, 2): the stitch's error at points of a piece, given in the network's axes."""
        modes = similarity_modes(positions_m - self.centres_m[piece])[:, :2]
        return np.asarray(modes @ self.covariances[piece] @ modes.mT)


@dataclass(frozen=True, slots=True, eq=False)
class _Border:
    ends: tuple[int, int]
    positions_m: tuple[Floats, Floats]
    """Of the shared arrays, in each end's axes."""
    variance_m2: Floats
    """On each horizontal axis, of an array's two places' difference."""
    weights: Floats
    """(arrays, 3)."""
    second_to_first: Motion
    limit_sigmas: float
    alike: bool
    firm: bool
    """It can join two pieces by itself."""

    def sigmas(self, first: Motion, second: Motion) -> float:
        """Return the median miss, in sigmas."""
        miss_m = (first.apply(self.positions_m[0]) - second.apply(self.positions_m[1]))[:, :2]
        return float(np.median(np.sqrt(np.vecdot(miss_m, miss_m) / self.variance_m2)))


def join(pieces: Sequence[Piece]) -> list[Network]:
    """Return the maps that some pieces make, largest first. One that does not fit the others stands alone."""
    pieces = sorted(pieces, key=lambda piece: (-piece.num_own, piece.cell))
    borders = _borders(pieces)
    while True:
        networks, misfits = [], defaultdict[int, list[float]](list)
        for members, motions in _groups(pieces, borders):
            inside = [
                replace(border, ends=(members.index(border.ends[0]), members.index(border.ends[1])))
                for border in borders
                if set(border.ends) <= motions.keys()
            ]
            network = _fit([pieces[each] for each in members], [motions[each] for each in members], inside)
            networks.append(network)
            for border in inside:
                sigmas = border.sigmas(*(network.motions[end] for end in border.ends))
                for end in border.ends:
                    misfits[members[end]].append(
                        max(sigmas / border.limit_sigmas, 2.0 * (border.firm and not border.alike))
                    )
        if not (suspects := [piece for piece, own in misfits.items() if max(own) > 1]):
            return sorted(networks, key=lambda network: -sum(piece.num_own for piece in network.pieces))
        # The wrong piece fails at more of its borders than its neighbours do. Of two, the smaller goes.
        worst = max(
            suspects, key=lambda piece: (np.mean(np.array(misfits[piece]) > 1), sum(misfits[piece]), piece)
        )
        borders = [border for border in borders if worst not in border.ends]


def _borders(pieces: Sequence[Piece]) -> list[_Border]:
    """Return the borders, the firmest first."""
    holders, shared = defaultdict(list), defaultdict(list)
    for number, piece in enumerate(pieces):
        for row, name in enumerate(piece.names):
            holders[name].append((number, row))
    for held in holders.values():
        for (first, first_row), (second, second_row) in combinations(held, 2):
            shared[first, second].append((first_row, second_row))
    found = (
        _border(pieces, ends, np.array(rows)) for ends, rows in shared.items() if len(rows) >= _LEAST_SHARED
    )
    return sorted(found, key=lambda border: -border.weights[:, 0].sum())


def _border(pieces: Sequence[Piece], ends: tuple[int, int], rows: Ints) -> _Border:
    first, second = (pieces[end] for end in ends)
    one, other = first.samples[rows[:, 0]], second.samples[rows[:, 1]]
    motion, used = fit_similarity(other["position_m"], one["position_m"], Frame(""))
    one, other = one[used], other[used]
    own_m2 = one["position_sigma_m"] ** 2 + other["position_sigma_m"] ** 2 + _LEAST_SIGMA_M**2
    shared_m2 = one["shared_m2"] + other["shared_m2"]
    repeats = len(one) / np.clip(len(one) / _ARRAYS_A_DRAW, *_DRAWS)
    height_m2 = one["height_sigma_m"] ** 2 + other["height_sigma_m"] ** 2
    height_m2 += repeats * (_HEIGHT_RATIO**2 * shared_m2 + _LEAST_HEIGHT_M**2)
    weights = 1 / np.column_stack([own_m2 + repeats * shared_m2] * 2 + [height_m2]).astype(np.float64)
    arm_m = (one["position_m"] - np.average(one["position_m"], 0, weights[:, 0]))[:, :2]
    together = first.frame.name == second.frame.name
    most_stretch = max(_MOST_STRETCH_SIGMAS * np.hypot(first.scale_sigma, second.scale_sigma), _LEAST_STRETCH)
    return _Border(
        ends,
        (one["position_m"], other["position_m"]),
        own_m2 + shared_m2,
        weights,
        motion,
        _PARTING_SIGMAS if together else _JOINING_SIGMAS,
        alike=abs(motion.scale - 1) < most_stretch and motion.rotation[2, 2] > 0,
        firm=together or weights[:, 0] @ np.vecdot(arm_m, arm_m) > _MOST_HEADING_SIGMA_RAD**-2,
    )


def _groups(pieces: Sequence[Piece], borders: list[_Border]) -> list[tuple[list[int], dict[int, Motion]]]:
    """Chain the pieces by their firmest borders. A cell's epoch cannot give two frames one name."""
    group_of = [{number: Motion()} for number in range(len(pieces))]
    for border in borders:
        first, second = border.ends
        host, guest = group_of[first], group_of[second]
        if border.firm and {pieces[each].cell for each in host}.isdisjoint(
            pieces[each].cell for each in guest
        ):
            into_host = host[first].after(border.second_to_first).after(guest[second].inverse())
            for number, motion in guest.items():
                host[number], group_of[number] = into_host.after(motion), host
    return [
        (sorted(group), {each: group[number].inverse().after(motion) for each, motion in group.items()})
        for number, group in enumerate(group_of)
        if number == min(group)
    ]


def _fit(
    own: list[Piece], motions: list[Motion], borders: list[_Border], fixes: Fixes | None = None
) -> Network:
    middles_m, size = np.array([piece.own_middle_m for piece in own]), _NUM_MODES * len(own)
    span = np.arange(size).reshape(-1, _NUM_MODES)
    for step in range(_NUM_STEPS):
        centres_m = np.array(
            [motion.apply(middle) for motion, middle in zip(motions, middles_m, strict=True)]
        )
        weights, errors = np.concatenate([_prior(*each) for each in zip(own, motions, strict=True)], axis=1)
        normal, gradient = np.diag(weights), weights * errors
        for border in borders:
            rows = list(border.ends)
            one_m, other_m = (
                motions[row].apply(at) for row, at in zip(rows, border.positions_m, strict=True)
            )
            # Both ends' modes are taken at one point, or the fit could gain by shrinking the whole.
            modes = [similarity_modes((one_m + other_m) / 2 - centres_m[row])[:, :3] for row in rows]
            design = np.concatenate([modes[0], -modes[1]], axis=2).reshape(-1, 2 * _NUM_MODES)
            # A border that fits worse than its maps claim is trusted less, by as much.
            excess = border.sigmas(*(motions[row] for row in rows)) / _MEDIAN_SIGMAS if step else 1.0
            weighted = design.T * border.weights.ravel() / max(excess, 1.0) ** 2
            columns = span[rows].ravel()
            normal[np.ix_(columns, columns)] += weighted @ design
            gradient[columns] += weighted @ (one_m - other_m).ravel()
        if fixes:
            tied, misses = _tie_rows(fixes, motions, centres_m)
            normal, gradient = normal + tied.T @ tied, gradient + tied.T @ misses
        root = np.sqrt(normal.diagonal())
        covariance = np.linalg.inv(normal / np.outer(root, root)) / np.outer(root, root)
        changes = -(covariance @ gradient).reshape(-1, _NUM_MODES)
        motions = [_moved(*each) for each in zip(motions, changes, centres_m, strict=True)]
    centres_m = np.array([motion.apply(middle) for motion, middle in zip(motions, middles_m, strict=True)])
    kept = np.eye(size) - _of_the_whole(own, motions, centres_m)
    blocks = kept.reshape(len(own), _NUM_MODES, size)
    return Network(own, motions, centres_m, blocks @ covariance @ blocks.mT, borders)


def _tie_rows(fixes: Fixes, motions: list[Motion], centres_m: Floats) -> tuple[Floats, Floats]:
    """Return weighted rows and their errors: how the tied arrays miss the best similarity of their ties."""
    pieces, count = fixes.pieces, len(fixes.pieces)
    at_m = np.array([motions[piece].apply(at) for piece, at in zip(pieces, fixes.positions_m, strict=True)])
    design = np.zeros((count, 2, len(motions), _NUM_MODES))
    design[np.arange(count), :, pieces] = similarity_modes(at_m - centres_m[pieces])[:, :2]
    root = np.repeat(fixes.variance_m2**-0.5, 2)[:, None]
    rows = root * np.column_stack([design.reshape(len(root), -1), (at_m[:, :2] - fixes.fixes_m).ravel()])
    whole = similarity_modes(at_m - at_m.mean(axis=0))[:, :2, _LEVEL_MODES].reshape(len(root), -1)
    absorbed = np.linalg.qr(root * whole)[0]
    rows -= absorbed @ (absorbed.T @ rows)
    return rows[:, :-1], rows[:, -1]


def _prior(piece: Piece, motion: Motion) -> Floats:
    """Return (2, 7): the weight and the present error of what a piece knows of each mode by itself."""
    east, north, _ = motion.rotation[:, 2]
    scale_sigma = np.linalg.norm([piece.scale_sigma, piece.ironed_sigma, _REGIONAL_SCALE_SIGMA])
    sigmas = np.array([*[_FREE_SIGMA_M] * 3, *[piece.tilt_sigma_rad] * 2, _FREE_SIGMA_RAD, scale_sigma])
    return np.array([sigmas**-2, [0, 0, 0, -north, east, 0, np.log(motion.scale)]])


def _moved(motion: Motion, change: Floats, centre_m: Floats) -> Motion:
    scale, rotation = float(np.exp(change[6])), Rotation.from_rotvec(change[3:6]).as_matrix()
    return Motion(scale, rotation, centre_m + change[:3] - scale * rotation @ centre_m).after(motion)


def _of_the_whole(pieces: list[Piece], motions: list[Motion], centres_m: Floats) -> Floats:
    """Return the matrix that takes the pieces' modes to the part of them that is one similarity of all."""
    whole = np.zeros((len(pieces), _NUM_MODES, _NUM_MODES))
    whole[:, :6], whole[:, 6, 6] = similarity_modes(centres_m - centres_m.mean(axis=0)), 1.0
    weighted = np.zeros_like(whole)
    for row, (piece, motion) in enumerate(zip(pieces, motions, strict=True)):
        samples = piece.samples[piece.samples["anchor"]]
        samples = samples[samples["own"]] if samples["own"].sum() >= _LEAST_SHARED else samples
        modes = similarity_modes(motion.apply(samples["position_m"]) - centres_m[row])[:, :3]
        weighted[row] = piece.num_own * (modes.mT @ modes).mean(axis=0) @ whole[row]
    design, fitting = whole.reshape(-1, _NUM_MODES), weighted.reshape(-1, _NUM_MODES).T
    return np.asarray(design @ np.linalg.lstsq(fitting @ design, fitting, 1e-15)[0])
