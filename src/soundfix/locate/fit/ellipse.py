"""The covariance that is published: the fit's own, and everything that the fit does not know.

To the fit's it adds the heavy tails of few reports, the chance that a member does not belong, the error of
the air, which all the members share, and the error of the map at that place.
"""

from soundfix.locate.associate.crowds import crowding
from soundfix.locate.associate.receipt_clocks import handling_factor
from soundfix.locate.associate.volleys import is_on_quiet_site
from soundfix.locate.clutter.songs import song_doubts
from soundfix.locate.fit.measure import compare, pull, robust_weights
from soundfix.locate.fit.sloping import slope_covariance
from soundfix.locate.fit.strangers import stranger_covariance
from soundfix.locate.fit.strokes import stroke_var
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.scene import Scene

# With three reports the fix follows their errors, Student-t tails and all, and none of them is checked by the
# others. Its variance is widened by this much. Further reports outvote an outlier, and the excess fades.
_TAIL_EXCESS = 2.1
# A clock is tracked against sounds that the map located, so it takes on the map's error and then confirms it.
# That grows with what the tracker is left to follow, which its own variance shows, up to this sigma.
_CLOCK_MARGIN, _MOST_FOLLOWED_S = 12.0, 0.008
# On vague clocks a sound shows its wind only to about this, so no rare sounds rule out a rising gale.
# They also understate a windy site's changes, so the variance that they show counts twice.
_UNSEEN_WIND_MPS = 3.0


@kernel
def honest_covariance(scene: Scene, memory: Memory, track: Record) -> tuple[float, float, float]:
    """Return xx, xy and yy for a track that has just been fitted and weighed."""
    covariance, air_shift = track["covariance"], memory.scratch["air_shift"]
    # Reweighting overstates the information in a Student-t sample by this factor.
    factor = (scene.laws["time_dof"] + 3) / (scene.laws["time_dof"] + 1)
    clock_margin = _CLOCK_MARGIN
    if scene.regions[track["region"]]["by_receipts"]:
        factor, clock_margin = 1.0, 0.0
    factor *= scene.options["margin"] * (1 + _TAIL_EXCESS / max(track["count"] - 2, 1))
    crowded = crowding(scene, memory, track)
    factor *= 1 + scene.options["crowd_excess"] * crowded
    factor *= handling_factor(scene, memory, track)
    xx, xy, yy = factor * covariance[0, 0], factor * covariance[0, 1], factor * covariance[1, 1]
    blur_var, drawn = song_doubts(scene, memory, track)
    xx, xy, yy = xx + drawn[0], xy + drawn[1], yy + drawn[2]
    for cause in range(3):
        air_shift[cause, 0] = air_shift[cause, 1] = 0.0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        seen = compare(scene.laws, track, heard)
        time, weight = seen.time, robust_weights(scene.laws, seen)[0]
        precision = weight / time.variance
        x, y = pull(covariance, time, 0), pull(covariance, time, 1)
        added = precision**2 * (clock_margin * min(heard["clock_var"], _MOST_FOLLOWED_S**2) + blur_var)
        xx, xy, yy = xx + added * x * x, xy + added * x * y, yy + added * y * y
        doubted = stranger_covariance(scene, memory, track, seen, track["gains"][k], crowded)
        xx, xy, yy = xx + doubted[0], xy + doubted[1], yy + doubted[2]
        travel_s = seen.range_m / track["speed_mps"]
        # How this arrival changes with the wind's two parts, and with the speed.
        by_air = (travel_s * time.slopes[0], travel_s * time.slopes[1], travel_s / track["speed_mps"])
        for cause in range(3):
            air_shift[cause, 0] += precision * by_air[cause] * x
            air_shift[cause, 1] += precision * by_air[cause] * y
    wind_var = track["wind_var"] + is_on_quiet_site(track) * (track["wind_var"] + _UNSEEN_WIND_MPS**2)
    for cause in range(3):
        variance = track["speed_var"] if cause == 2 else wind_var
        x, y = air_shift[cause, 0], air_shift[cause, 1]
        xx, xy, yy = xx + variance * x * x, xy + variance * x * y, yy + variance * y * y
    sloped = slope_covariance(scene, memory, track)
    xx, xy, yy = xx + sloped[0], xy + sloped[1], yy + sloped[2]
    map_xx, map_xy, map_yy = map_covariance(scene, track)
    extent_var = stroke_var(scene, memory, track)
    return xx + map_xx + extent_var, xy + map_xy, yy + map_yy + extent_var


@kernel
def map_covariance(scene: Scene, track: Record) -> tuple[float, float, float]:
    """The error that the nearest array shares with its neighbours, and that of the frame's scale."""
    shared, region = (
        scene.placements[track["placement"]]["shared_covariance_m2"],
        scene.regions[track["region"]],
    )
    x_m = region["stretch_sigma"] * (track["source"][0] - region["middle_m"][0])
    y_m = region["stretch_sigma"] * (track["source"][1] - region["middle_m"][1])
    return shared[0, 0] + x_m * x_m, shared[0, 1] + x_m * y_m, shared[1, 1] + y_m * y_m
