"""The error that a fix has if the radio's lag grows across its hearers, as far as their times leave it open.

Such a slope moves a fix by about 150 m for each second a kilometre. It is not quite the same as another
place, since a place changes near and far arrays' times alike and a slope changes the far ones' more. So a
sound's own residuals show a steep slope, and rule one out. See journal/young-maps.md.
"""

import math

from soundfix.locate.fit.measure import Row, compare, pull, robust_weights, spread
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.scene import Scene

Symmetric = tuple[float, float, float]
"""The xx, xy and yy of a matrix."""

# Slopes have heavy tails. The steep and the mild ones of the estimator's prior have these multiples of the
# variance that the map states. The steep are given twice its share, as a margin.
_STEEP_SHARE, _STEEP_VARIANCE, _MILD_VARIANCE = 0.12, 11.0, 0.36
_MISSED_SHARE = 0.05


@kernel
def slope_covariance(scene: Scene, memory: Memory, track: Record) -> Symmetric:
    """Return the expected square of that error, for a track that has just been fitted."""
    prior = float(scene.placements[track["placement"]]["lag_slope_sigma_s_per_m"]) ** 2
    if not prior > 0:
        return 0.0, 0.0, 0.0
    east = north = (0.0, 0.0, 0.0, 0.0)
    xx = xy = yy = east_score = north_score = 0.0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        seen = compare(scene.laws, track, heard)
        time, precision = seen.time, robust_weights(scene.laws, seen)[0] / seen.time.variance
        x_m, y_m = heard["x_m"] - track["source"][0], heard["y_m"] - track["source"][1]
        x, y = precision * x_m, precision * y_m
        east, north = _added(east, x, time.slopes), _added(north, y, time.slopes)
        xx, xy, yy = xx + x * x_m, xy + x * y_m, yy + y * y_m
        east_score, north_score = east_score + x * time.residual, north_score + y * time.residual
    # The fit takes up part of each slope. That part moves the fix, and only the rest shows.
    covariance, by_east, by_north = track["covariance"], Row(0.0, 0.0, east), Row(0.0, 0.0, north)
    for axis in range(4):
        xy -= north[axis] * pull(covariance, by_east, axis)
    xx, yy = max(xx - spread(covariance, by_east), 0.0), max(yy - spread(covariance, by_north), 0.0)
    # For a far source these are small differences of large sums, which must not leave negative information.
    information = xx, math.copysign(min(abs(xy), math.sqrt(xx * yy)), xy), yy
    mild_log, mild = _posterior(information, east_score, north_score, _MILD_VARIANCE * prior)
    steep_log, steep = _posterior(information, east_score, north_score, _STEEP_VARIANCE * prior)
    chance = 1 / (1 + (1 / _STEEP_SHARE - 1) * math.exp(mild_log - steep_log))
    # A 95% ellipse must hold more of a rare wide sort than its share of the second moment would.
    chance = max(chance, 1 - math.log(max(chance, _MISSED_SHARE)) / math.log(_MISSED_SHARE))
    xx = mild[0] + chance * (steep[0] - mild[0])
    xy = mild[1] + chance * (steep[1] - mild[1])
    yy = mild[2] + chance * (steep[2] - mild[2])
    a, b = pull(covariance, by_east, 0), pull(covariance, by_north, 0)
    c, d = pull(covariance, by_east, 1), pull(covariance, by_north, 1)
    return (
        a * a * xx + 2 * a * b * xy + b * b * yy,
        a * c * xx + (a * d + b * c) * xy + b * d * yy,
        c * c * xx + 2 * c * d * xy + d * d * yy,
    )


@kernel
def _added(
    total: tuple[float, float, float, float], factor: float, slopes: tuple[float, float, float, float]
) -> tuple[float, float, float, float]:
    return (
        total[0] + factor * slopes[0],
        total[1] + factor * slopes[1],
        total[2] + factor * slopes[2],
        total[3] + factor * slopes[3],
    )


@kernel
def _posterior(information: Symmetric, east: float, north: float, prior: float) -> tuple[float, Symmetric]:
    """Return the log evidence of a prior variance, given the scores, and the slope's second moments."""
    xx, xy, yy = information[0] + 1 / prior, information[1], information[2] + 1 / prior
    determinant = max(xx * yy - xy * xy, prior**-2)
    x, y = (yy * east - xy * north) / determinant, (xx * north - xy * east) / determinant
    log_evidence = (x * east + y * north - math.log(determinant * prior**2)) / 2
    return log_evidence, (yy / determinant + x * x, x * y - xy / determinant, xx / determinant + y * y)
