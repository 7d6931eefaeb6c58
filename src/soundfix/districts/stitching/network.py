"""Fits one similarity for each piece, so that the arrays that pieces share coincide, and finds its error.

This is a pose graph over similarities. Each piece also knows its own scale and its own vertical, which keeps
a long chain of them from drifting.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from scipy.linalg import cho_factor, cho_solve, solve_triangular
from scipy.spatial.transform import Rotation

from soundfix.calibrate.solve.coarse_space import similarity_modes
from soundfix.calibrate.state.sim3 import Sim3
from soundfix.districts.stitching.borders import Border, find_borders
from soundfix.districts.stitching.pieces import Piece
from soundfix.model.arrays import Floats, Ints

_NUM_MODES = 7  # These are three shifts, three turns and a swelling, as in `similarity_modes`.
_LEVEL_MODES = [0, 1, 5, 6]
_REGIONAL_SCALE_SIGMA = 1e-3  # Damp and delay differ between districts, and no thermometer shows that.
# This share of the sigma of a piece's tilt is its own. The rest is a lean that all arrays may share.
# With looser verticals, a wide site would follow the Earth's curve downward at its rim.
_OWN_TILT_SHARE = 0.3
_JOINING_SIGMAS = 3.0  # A border does not fit when its median array misses by more.
_PARTING_SIGMAS = 5.0  # Pieces that are already one frame are allowed this instead, so that none flickers.
# Two districts that meet at a corner share only a few arrays, at the rims of both maps. So a piece stays
# joined unless its failing borders hold more than this share of the arrays on all its borders.
_MOST_FAILED_SHARE = 0.1
_MEDIAN_SIGMAS = 1.18  # This is the median length of a Gaussian error on two axes.
_NUM_STEPS = 3
# These two hold the place and the heading of the whole, which nothing else fixes.
_FREE_SIGMA_M = 1e3
_FREE_SIGMA_RAD = 0.1


class Fixes(NamedTuple):
    """What the Earth says of a network's shape, through ties that agree."""

    pieces: Ints
    """By tie: the index of its piece."""
    positions_m: Floats
    """(ties, 3): its array, in that piece's axes."""
    fixes_m: Floats
    """(ties, 2): where it puts that array, in the network's axes."""
    variance_m2: Floats
    scales: Floats
    """By piece: by how much the map projection enlarges its ground, against the others'."""


@dataclass(frozen=True, slots=True, eq=False)
class Network:
    """Pieces that make one map. Its axes are near those of the first, and its metres are their mean."""

    pieces: list[Piece]
    motions: list[Sim3]
    """By piece: from its axes to the network's."""
    centres_m: Floats
    covariances: Floats
    """(pieces, 7, 7), of `similarity_modes` about each centre, once the whole is laid over the ground."""
    borders: list[Border]

    def straightened(self, fixes: Fixes) -> "Network":
        """Fit it again with ties, which stop its far parts from swinging about a narrow join."""
        return _fit(self.pieces, self.motions, self.borders, fixes)

    def covariance_m2(self, piece: int, positions_m: Floats) -> Floats:
        """Return (n, 2, 2): the stitch's error at points of a piece, given in the network's axes."""
        modes = similarity_modes(positions_m - self.centres_m[piece])[:, :2]
        return np.asarray(modes @ self.covariances[piece] @ modes.mT)


def join(pieces: Sequence[Piece], frames: Sequence[str | None]) -> list[Network]:
    """Return the maps that some pieces make. A piece that does not fit the others stands alone.

    The pieces come largest first, and `frames` names the site's frame that each was last in.
    """
    borders = find_borders(pieces, frames)
    while True:
        networks, (shared, failed) = [], np.zeros((2, len(pieces)))
        for motions in _groups(len(pieces), borders):
            members = sorted(motions)
            inside = [
                replace(border, ends=(members.index(border.ends[0]), members.index(border.ends[1])))
                for border in borders
                if set(border.ends) <= motions.keys()
            ]
            network = _fit([pieces[each] for each in members], [motions[each] for each in members], inside)
            networks.append(network)
            for border in inside:
                ends, misfit = [members[end] for end in border.ends], _misfit(border, network.motions)
                shared[ends] += len(border.weights)
                failed[ends] += len(border.weights) * (misfit > 1)
        shares = failed / shared.clip(1)
        if shares.max(initial=0.0) <= _MOST_FAILED_SHARE:
            return networks
        # The wrong piece fails at more of its borders than its neighbours do. Of two, the smaller goes.
        is_worst = shares > max(_MOST_FAILED_SHARE, shares.max() / 2)
        for first, second in (border.ends for border in borders):
            is_worst[first if shares[first] <= shares[second] else second] = False
        borders = [border for border in borders if not is_worst[list(border.ends)].any()]


def laid_m(motions: Sequence[Sim3], pieces: Ints, positions_m: Floats) -> Floats:
    """Return (n, 3) points of various pieces, each moved by its own piece's motion."""
    moved_m = np.empty_like(positions_m)
    for piece in np.unique(pieces).tolist():
        moved_m[pieces == piece] = motions[piece].apply(positions_m[pieces == piece])
    return moved_m


def _misfit(border: Border, motions: list[Sim3]) -> float:
    """Return how badly a border fits. It fails above 1."""
    sigmas = border.sigmas(*(motions[end] for end in border.ends))
    limit = _PARTING_SIGMAS if border.was_joined else _JOINING_SIGMAS
    return max(sigmas / limit, 2.0 * (border.is_firm and not border.is_alike))


def _groups(num_pieces: int, borders: list[Border]) -> list[dict[int, Sim3]]:
    """Chain the pieces by their firmest borders. Return each group's motions into its first piece's axes."""
    group_of = [{piece: Sim3()} for piece in range(num_pieces)]
    for border in borders:
        first, second = border.ends
        host, guest = group_of[first], group_of[second]
        if border.is_firm and host is not guest:
            host_from_guest = host[first].after(border.first_from_second).after(guest[second].inverse())
            for piece, motion in guest.items():
                host[piece], group_of[piece] = host_from_guest.after(motion), host
    return [
        {each: group[piece].inverse().after(motion) for each, motion in group.items()}
        for piece, group in enumerate(group_of)
        if piece == min(group)
    ]


def _fit(
    pieces: list[Piece], motions: list[Sim3], borders: list[Border], fixes: Fixes | None = None
) -> Network:
    middles_m, size = np.array([piece.middle_m for piece in pieces]), _NUM_MODES * len(pieces)
    span, each = np.arange(size).reshape(-1, _NUM_MODES), np.arange(len(pieces))
    scales = fixes.scales if fixes else np.ones(len(pieces))
    for step in range(_NUM_STEPS):
        centres_m = laid_m(motions, each, middles_m)
        weights, errors = np.concatenate(list(map(_prior, pieces, motions, scales)), axis=1)
        normal, gradient = np.diag(weights), weights * errors
        for border in borders:
            ends = list(border.ends)
            one_m, other_m = (
                motions[end].apply(at) for end, at in zip(ends, border.positions_m, strict=True)
            )
            # Both ends' modes are taken at one point, or the fit could gain by shrinking the whole.
            modes = [similarity_modes((one_m + other_m) / 2 - centres_m[end])[:, :3] for end in ends]
            design = np.concatenate([modes[0], -modes[1]], axis=2).reshape(-1, 2 * _NUM_MODES)
            # A border that fits worse than its maps claim is trusted less, by as much.
            excess = border.sigmas(*(motions[end] for end in ends)) / _MEDIAN_SIGMAS if step else 1.0
            weighted, columns = design.T * border.weights.ravel() / max(excess, 1.0) ** 2, span[ends].ravel()
            normal[np.ix_(columns, columns)] += weighted @ design
            gradient[columns] += weighted @ (one_m - other_m).ravel()
        if fixes:
            tied, misses = _tie_rows(fixes, motions, centres_m)
            normal, gradient = normal + tied.T @ tied, gradient + tied.T @ misses
        root = np.sqrt(normal.diagonal())
        factor = cho_factor(normal / np.outer(root, root))
        changes = -(cho_solve(factor, gradient / root) / root).reshape(-1, _NUM_MODES)
        motions = list(map(_moved, motions, changes, centres_m))
    centres_m = laid_m(motions, each, middles_m)
    kept = np.eye(size) - _of_the_whole(pieces, motions, centres_m)
    spread = solve_triangular(factor[0], (kept / root).T, "T").T.reshape(len(pieces), _NUM_MODES, size)
    return Network(pieces, motions, centres_m, spread @ spread.mT, borders)


def _tie_rows(fixes: Fixes, motions: list[Sim3], centres_m: Floats) -> tuple[Floats, Floats]:
    """Return weighted rows and their errors: how the tied arrays miss the best similarity of their ties."""
    pieces, count = fixes.pieces, len(fixes.pieces)
    at_m, design = laid_m(motions, pieces, fixes.positions_m), np.zeros((count, 2, len(motions), _NUM_MODES))
    design[np.arange(count), :, pieces] = similarity_modes(at_m - centres_m[pieces])[:, :2]
    root = np.repeat(fixes.variance_m2**-0.5, 2)[:, None]
    rows = root * np.column_stack([design.reshape(len(root), -1), (at_m[:, :2] - fixes.fixes_m).ravel()])
    whole = similarity_modes(at_m - at_m.mean(axis=0))[:, :2, _LEVEL_MODES].reshape(len(root), -1)
    absorbed = np.linalg.qr(root * whole)[0]
    rows -= absorbed @ (absorbed.T @ rows)
    return rows[:, :-1], rows[:, -1]


def _prior(piece: Piece, motion: Sim3, scale: float) -> Floats:
    """Return (2, 7): the weight and the present error of what a piece knows of each mode by itself."""
    east, north, _ = motion.rotation[:, 2]
    scale_sigma = np.linalg.norm([piece.frame.scale_sigma, piece.ironed_sigma, _REGIONAL_SCALE_SIGMA])
    tilt_sigma_rad = piece.tilt_sigma_rad * (1.0 if piece.frame.z_unsure else _OWN_TILT_SHARE)
    sigmas = np.array([*[_FREE_SIGMA_M] * 3, *[tilt_sigma_rad] * 2, _FREE_SIGMA_RAD, scale_sigma])
    return np.array([sigmas**-2, [0, 0, 0, -north, east, 0, np.log(motion.scale / scale)]])


def _moved(motion: Sim3, change: Floats, centre_m: Floats) -> Sim3:
    scale, rotation = float(np.exp(change[6])), Rotation.from_rotvec(change[3:6]).as_matrix()
    return Sim3(scale, rotation, centre_m + change[:3] - scale * rotation @ centre_m).after(motion)


def _of_the_whole(pieces: list[Piece], motions: list[Sim3], centres_m: Floats) -> Floats:
    """Return the matrix that takes the pieces' modes to the part of them that is one similarity of all."""
    if len(pieces) == 1:
        return np.eye(_NUM_MODES)
    whole = np.zeros((len(pieces), _NUM_MODES, _NUM_MODES))
    whole[:, :6], whole[:, 6, 6] = similarity_modes(centres_m - centres_m.mean(axis=0)), 1.0
    weighted = np.zeros_like(whole)
    for row, (piece, motion) in enumerate(zip(pieces, motions, strict=True)):
        modes = similarity_modes(motion.apply(piece.anchors["position_m"]) - centres_m[row])[:, :3]
        weighted[row] = piece.num_own * (modes.mT @ modes).mean(axis=0) @ whole[row]
    design, fitting = whole.reshape(-1, _NUM_MODES), weighted.reshape(-1, _NUM_MODES).T
    return np.asarray(design @ np.linalg.lstsq(fitting @ design, fitting, 1e-15)[0])
