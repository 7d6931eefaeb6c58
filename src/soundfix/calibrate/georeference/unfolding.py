"""How far each placement may be out because the map has unfolded a ridge.

Sound that follows the ground over a crest fits a flatter ridge, whose far slope has swung up and outward.
There are two signs of that. A solve finds how the map yields to the crests that it can see (`solve.crests`).
But an unfolded map hides its crests, and then only gravity shows them: a slope's arrays all lean one way.
"""

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu
from scipy.spatial import KDTree

from soundfix.calibrate.state.neighbours import rings_of
from soundfix.model.arrays import Floats, Table
from soundfix.model.ground import RIDGED_SLOPE

_ASIDE_SHARE = 0.15  # of a crest shift's variance, in any direction, since the crests are only roughly known
_UPRIGHT = 0.7  # a cosine; an array that leans further has fallen
_NUM_NEIGHBOURS = 8
_NUM_ALIKE = 4  # neither sign shows just where a slope hinges, so each array takes the worst of so many
_NEAR_M = 200.0  # nearer arrays say no more of each other's tilt than those at this distance
_REACH_M = 3000.0  # sways fade over a few times this, so that far hills do not add up
_NUM_DRAWS = 8  # give the sway of chance leans to a sixth
_CHANCE_SIGMAS = 1.7  # arrays that were put up at random sway this far at one place in four
_SWAY_SHARE = 0.75  # of a sway's square, on each axis; leans are too scattered to give its direction
# Among knolls, the errors of the heights alone give signs of up to this size on each axis, in a map that is
# right to a metre. So on ground up to the first slope a sign counts from that size, and in full from twice
# it. Beyond the second slope every sign counts.
_KNOLLS_M, _KNOLL_SLOPES = 7.0, (0.1, 0.16)


def unfolded_m2(placements: Table, slope: float, shift_share: float = 1.0) -> Floats:
    """Return the (placements, 2, 2) covariance, in the placements' axes.

    `slope` is the ground's, as in `measure_ground`. `shift_share` multiplies the crest shifts' variance.
    """
    places_m, shift_m = placements["position_m"], placements["crest_shift_m"].astype(np.float64)
    alike = rings_of(places_m, _NUM_ALIKE)
    worst = alike[np.arange(len(alike)), np.vecdot(shift_m, shift_m)[alike].argmax(axis=1)]
    shift_m = np.sqrt(shift_share) * shift_m[worst]
    shift_m2 = np.vecdot(shift_m, shift_m)
    even_m2 = _ASIDE_SHARE * shift_m2
    if slope > RIDGED_SLOPE and len(placements) > _NUM_NEIGHBOURS:
        tops = placements["frame_from_array"][:, :, 2]
        lean = tops[:, :2] * (tops[:, 2:] > _UPRIGHT)
        lean -= lean.mean(axis=0)
        chance = np.random.default_rng(0).normal(0, lean.std(), (len(lean), _NUM_DRAWS, 2))
        sway_m2 = _sways_m(places_m, np.hstack([lean[:, None], chance])) ** 2
        beyond_m2 = sway_m2[:, 0].sum(axis=1) - _CHANCE_SIGMAS**2 * sway_m2[:, 1:].mean(axis=(1, 2))
        # Both are signs of one error, so the sway adds only what the shift leaves of it.
        even_m2 = np.maximum(even_m2, _SWAY_SHARE * beyond_m2[alike].max(axis=1) - shift_m2)
    knolls_m = np.interp(slope, _KNOLL_SLOPES, (_KNOLLS_M, 1e-9))
    kept = np.clip(np.sqrt(even_m2 + shift_m2 / 2) / knolls_m - 1, 0.0, 1.0) ** 2
    whole_m2 = even_m2[:, None, None] * np.eye(2) + shift_m[:, :, None] * shift_m[:, None]
    return np.asarray(kept[:, None, None] * whole_m2)


def _sways_m(positions_m: Floats, leans: Floats) -> Floats:
    """Return how far each array has moved sideways if (arrays, cases, 2) leans are the map's own tilt.

    A tilt moves the higher of two neighbours by their difference in height. To second order it also moves
    them apart, which is all that shows of a slope that the map has laid level. Least squares adds up those
    moves over the map.
    """
    other = KDTree(positions_m).query(positions_m, range(2, _NUM_NEIGHBOURS + 2))[1].ravel()
    own, each = np.arange(len(other)) // _NUM_NEIGHBOURS, sparse.eye_array(len(positions_m), format="csr")
    span_m = positions_m[own] - positions_m[other]
    per_m = 1 / np.maximum(np.linalg.norm(span_m, axis=1), _NEAR_M)
    strain = sparse.diags_array(per_m) @ (each[own] - each[other])
    # The square of a tilt is taken from two arrays' leans, since one's own square is never zero.
    rise_m = span_m[:, None, 2] + np.matvec(leans[other], span_m[:, :2]) / 2
    moved = (per_m[:, None] * rise_m)[:, :, None] * leans[own]
    solver = splu((strain.T @ strain + each / _REACH_M**2).tocsc())
    return np.asarray(solver.solve(strain.T @ moved.reshape(len(own), -1)).reshape(leans.shape))
