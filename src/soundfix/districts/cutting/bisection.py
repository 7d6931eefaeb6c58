"""Recursive bisection of arrays into compact pieces of equal size."""

import itertools
from collections.abc import Callable

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import dijkstra
from scipy.sparse.linalg import splu

from soundfix.model.arrays import Floats, Ints

_ANGLES_RAD = np.radians(np.arange(0, 360, 15))  # A cut is tried across each of these.
_DIRECTIONS = np.column_stack([np.cos(_ANGLES_RAD), np.sin(_ANGLES_RAD)])
_BORDER_SHARE = 0.1  # of the points on each side of a cut, whose depth measures how short the cut is
_MODES = 4  # The smoothest modes of a graph, in whose planes a cut is sought.
_ITERATIONS = 30  # of inverse iteration, after which the smooth modes are all that is left
_GROUNDING = 1e-6  # This makes a Laplacian invertible, and is far below a connected site's least eigenvalue.
_PIVOTS = 32  # The ways from so many groups, far apart, lay all the others out.
# A border that is in no triangle may be false, and would fold the layout. It counts as so many steps.
_LONE_BORDER_STEPS = 6.0

Ordering = Callable[[Ints, float], Ints]
"""Given arrays and a share, returns indices that sort them so that the first such share is one side."""


def bisected(arrays: Ints, count: int, ordering: Ordering) -> list[Ints]:
    """Return the arrays in so many pieces."""
    if count <= 1:
        return [arrays]
    low = count // 2
    first, second = np.split(arrays[ordering(arrays, low / count)], [len(arrays) * low // count])
    return bisected(first, low, ordering) + bisected(second, count - low, ordering)


def across_shortest_cut(points_m: Floats, share: float) -> Ints:
    """Order (n, 3) points across the straight cut that has the fewest of them near it."""
    centred_m = points_m - np.median(points_m, axis=0)
    # Directions alone give the plane, so that one wild tie cannot tilt it.
    toward = centred_m / (np.linalg.norm(centred_m, axis=1, keepdims=True) + 1.0)
    plane = np.linalg.eigh(toward.T @ toward)[1][:, 1:]
    along_m = _DIRECTIONS @ (centred_m @ plane).T
    before_m, after_m = np.quantile(along_m, [share - _BORDER_SHARE, share + _BORDER_SHARE], axis=1)
    return np.argsort(along_m[np.argmax(after_m - before_m)], kind="stable")


def across_laid_out(borders: sparse.csr_array, sizes: Ints, share: float) -> Ints:
    """Return each group's rank across a straight cut of a plane in which the ways between them are kept.

    A cut of the fewest borders would wind along quiet ground, and leave long pieces whose maps bend.
    """
    touching = (borders - sparse.diags_array(borders.diagonal())).sign()
    near = touching @ touching
    lengths = _LONE_BORDER_STEPS * touching - (_LONE_BORDER_STEPS - 1) * near.multiply(touching).sign()
    ways = dijkstra(lengths, indices=[int(sizes.argmax())])
    for _ in range(min(_PIVOTS, len(sizes)) - 1):
        ways = np.vstack([ways, dijkstra(lengths, indices=int(ways.min(axis=0).argmax()))])
    # This is multidimensional scaling by pivots (Brandes and Pich).
    squares = ways.clip(max=ways[ways < np.inf].max() + 1) ** 2
    squares -= squares.mean(axis=0)
    _, strengths, modes = np.linalg.svd(squares - squares.mean(axis=1, keepdims=True), full_matrices=False)
    plane, near = np.resize(np.sqrt(strengths[:2, None]) * modes[:2], (2, len(sizes))), near + touching

    def arrays_beside(order: Ints) -> float:
        is_first = np.zeros(len(sizes), bool)
        is_first[order] = np.cumsum(sizes[order]) <= share * sizes.sum()
        return float(sizes @ np.where(is_first, near @ ~is_first > 0, near @ is_first > 0))

    return np.argsort(min(map(np.argsort, _DIRECTIONS @ plane), key=arrays_beside))


def across_fewest_borders(borders: sparse.csr_array, sizes: Ints | Floats, share: float) -> Ints:
    """Return each group's rank across a spectral cut. `borders` has the edges between each two groups."""
    # A busy border has many times the edges of a quiet one, and is no longer.
    weights = borders.log1p().tocoo()
    laplacian = sparse.diags_array(weights.sum(axis=1) + _GROUNDING * sizes) - weights
    solve, root = splu(laplacian.tocsc()).solve, np.sqrt(sizes)[:, None]
    modes = np.column_stack([root, np.random.default_rng(0).normal(size=(len(sizes), _MODES))])
    for _ in range(_ITERATIONS):
        modes = np.linalg.qr(root * solve(root * modes))[0]
    modes = np.pad(modes / root, ((0, 0), (0, 1 + _MODES - modes.shape[1])))

    def cut_weight(order: Ints) -> float:
        is_first = np.zeros(len(sizes), bool)
        is_first[order] = np.cumsum(sizes[order]) <= share * sizes.sum()
        return float(weights.data @ (is_first[weights.row] != is_first[weights.col]))

    planes = itertools.combinations(modes.T[1:], 2)
    orders = (np.argsort(along) for plane in planes for along in _DIRECTIONS @ np.array(plane))
    return np.argsort(min(orders, key=cut_weight))
