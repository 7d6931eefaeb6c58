"""What is assumed of a sound beside its own measurements: where the ground is, and why it comes late.

A detector notices a faint onset late. Left out, that delay passes for distance, and makes a site 0.2 to 0.3%
too large. It is taken to grow as the intensity falls, with the square of range over the sound's reach.
One term is the same for all sounds, and one is in proportion to how blurred the onsets of its kind are.
A sound's own sigmas would not do for that: they grow with its ranges, and so would stand in for the scale.

A path over a ridge is longer than the straight one, which pushes the ridge's two sides apart. The third term
is in proportion to that detour. Its size is learned too, since wind and warm air may carry sound over.
Such a sound also seems to come from the crest: see `crests`.
"""

import numpy as np
from scipy.spatial.transform import Rotation

from soundfix.calibrate.solve.measurement import Evidence
from soundfix.calibrate.solve.problem import NUM_LATENESS_TERMS
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.ground import RIDGED_SLOPE, measure_ground, over_ridges, plane_shares
from soundfix.model.measurement import MIN_RANGE_M, Sensing

# Sounds from one place share the error of its ground, and each repeats it, which wears the hills down. So the
# ground's sigma grows with the site's slope, up to the first factor where only flat arrays heard the sound,
# and the second where only full ones did.
_GENTLE_SLOPE = 0.04
_GROUND_MARGINS = (1.5, 5.0)
# Every sound behind a ridge repeats the error of its crest: so twice a path's climb is added to the
# elevation's sigma, and a third of its detour to the time's.
_RIDGE_SIGMAS = {"elevation_sigma_rad": 2.0, "time_sigma_s": 1e-3}
_DETOUR_M = 3.4  # sound goes this far in one sigma of a term's prior
_TYPICAL_SIGMA_S = 0.015  # only keeps the first two terms of one size


def survey(
    sounds: Table, starts: Ints, observations: Table, nodes: Table, outdoors: bool, crest_share: float
) -> tuple[Evidence, Floats | None]:
    """Return the evidence of these sounds, as it looks from where they and the nodes now are.

    On ridged ground, also return the (observations, 3) turns that lower each direction from its crest to its
    sound. The evidence's directions have been turned by `crest_share` of that.
    """
    node, lowering_rad = observations["clock"].astype(np.int64), None
    sound, count = observations["sound"], np.diff(starts)

    def total(values: Floats) -> Floats:
        return np.add.reduceat(values, starts[:-1], dtype=np.float64)

    path_m = sounds["position_m"][sound] - nodes["position_m"][node]
    range_m = np.sqrt(np.einsum("ij,ij->i", path_m, path_m))
    reach_m = np.maximum(total(range_m) / count, MIN_RANGE_M)
    arrays_m = nodes["position_m"][np.unique(nodes["pose"], return_index=True)[1]]
    slope, roughness = measure_ground(arrays_m)
    share, ground_m2 = plane_shares(-path_m[:, :2], starts, roughness, slope)
    margin = np.interp(total(nodes["sensing"][node] == Sensing.FULL) / count, (0, 1), _GROUND_MARGINS)
    margin = np.minimum(margin, slope / _GENTLE_SLOPE)
    ground_sigma_m = margin * np.sqrt(ground_m2) if outdoors else np.full(len(sounds), np.inf)
    faintness = np.zeros((len(sound), NUM_LATENESS_TERMS), np.float32)
    if outdoors:
        faintness[:, 0] = (range_m / reach_m[sound]) ** 2
        faintness[:, 1] = faintness[:, 0] * sounds["onset_sigma_s"][sound] / _TYPICAL_SIGMA_S
    if outdoors and slope > RIDGED_SLOPE:
        ground_m, from_m = np.vstack([arrays_m, sounds["position_m"]]), nodes["position_m"][node]
        detour_m, crest_rad = over_ridges(ground_m, from_m, path_m, roughness, slope)
        # A flat array cannot tell a direction from its mirror image, which the same turn would raise.
        crest_rad *= nodes["sensing"][node] == Sensing.FULL
        axis = np.cross([0.0, 0.0, 1.0], path_m)
        lowering_rad = axis * (crest_rad / (np.linalg.norm(axis, axis=1) + MIN_RANGE_M))[:, None]
        own_rad, observations = np.vecmat(lowering_rad, nodes["frame_from_array"][node]), observations.copy()
        observations["doa"] = Rotation.from_rotvec(crest_share * own_rad).apply(observations["doa"])
        faintness[:, 2], climb_rad = detour_m / _DETOUR_M, np.sqrt(2 * detour_m / (range_m + MIN_RANGE_M))
        for name, doubt in (("elevation_sigma_rad", climb_rad), ("time_sigma_s", detour_m)):
            observations[name] = np.hypot(observations[name], _RIDGE_SIGMAS[name] * doubt)
    return Evidence(
        sounds, starts, observations, node, reach_m, faintness, share, ground_sigma_m
    ), lowering_rad
