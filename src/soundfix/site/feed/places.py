"""A located line as far as it matters to incidents, and what two such places say of their sources."""

import math

import numpy as np

from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.location import SIGMAS_95
from soundfix.site.feed.incidents import ALERT_KINDS

PLACE = np.dtype(
    [
        ("event", "i8"),  # These two ids are the cursors that they were made from.
        ("incident", "i8"),
        ("kind", "i4"),  # These two are numbers of words, of which the first are the `KINDS`.
        ("frame", "i4"),
        ("time_s", "f8"),
        ("x_m", "f8"),
        ("y_m", "f8"),
        ("semi_major_m", "f8"),
        ("semi_minor_m", "f8"),
        ("azimuth_deg", "f8"),
        ("is_run", "?"),
        ("is_moving", "?"),
        ("is_rough", "?"),  # A rough bang has so few reports that an engine may have made it.
    ],
    align=True,
)

# A detector that does not know engines calls one now a saw, and now something that it has no name for.
SAW = "chainsaw"
SHOT = "gunshot"
KINDS = (SAW, "other", SHOT)
SAW_KIND, UNNAMED_KIND, SHOT_KIND = range(len(KINDS))
_ALERT_WORDS = tuple(map(KINDS.index, ALERT_KINDS))
# A sawyer walks round a tree, so events this much farther apart than their ellipses are still one.
SLACK_M = 15.0
# In squared sigmas of both ellipses: two lines of one engine are within the first, and hardly ever past the
# second. A rough bang needs the third to join a settled incident, since it is as often a new source's first.
SAME_Q, APART_Q, ROUGH_Q = 9.0, 16.0, 6.0
# Within this, two lines are never reason enough to part what has been shown as one.
_ONE_SITE_M = 50.0
_FASTEST_MPS = 25.0  # on a forest track
# A sawyer keeps to one tree for a while. So lines of still runs that are within this time, but past this
# distance and these squared sigmas, are of two saws. Joined, the second would have two incidents in turn.
_SIDE_BY_SIDE_S, _BESIDE_M, _BESIDE_Q = 30.0, 80.0, 6.0


@kernel
def alerts(kind: int) -> bool:
    """Return whether a word is among the `ALERT_KINDS`."""
    return kind in _ALERT_WORDS


@kernel
def is_engine(place: Record) -> bool:
    """Return whether a line is of a run or a saw."""
    return bool(place["is_run"] or place["kind"] == SAW_KIND)


@kernel
def is_nameless(place: Record) -> bool:
    """Return whether nothing says that a line is not an engine's."""
    return bool(place["is_rough"] and place["kind"] == UNNAMED_KIND)


@kernel
def may_share_source(one: Record, other: Record) -> bool:
    """Return whether an engine could have made both lines. A shot is never taken for one."""
    if (one["kind"] == SHOT_KIND) != (other["kind"] == SHOT_KIND):
        return False
    if is_engine(one):
        return is_engine(other) or is_nameless(other)
    return is_engine(other) and is_nameless(one)


@kernel
def apart_m(one: Record, other: Record) -> float:
    """Return the distance between two lines."""
    return math.hypot(one["x_m"] - other["x_m"], one["y_m"] - other["y_m"])


@kernel
def _covariance(place: Record) -> tuple[float, float, float]:
    """Return `Ellipse.covariance` of a line."""
    major, minor = (place["semi_major_m"] / SIGMAS_95) ** 2, (place["semi_minor_m"] / SIGMAS_95) ** 2
    east, north = math.sin(math.radians(place["azimuth_deg"])), math.cos(math.radians(place["azimuth_deg"]))
    along = major - minor
    return minor + along * east * east, along * east * north, minor + along * north * north


@kernel
def misfit(one: Record, other: Record, speed_mps: float) -> tuple[float, float]:
    """Return the squared sigmas between two places of one source, and the area of one such sigma."""
    own, others = _covariance(one), _covariance(other)
    loose_m2 = (SLACK_M**2 + (speed_mps * (one["time_s"] - other["time_s"])) ** 2) / SAME_Q
    xx, xy, yy = own[0] + others[0] + loose_m2, own[1] + others[1], own[2] + others[2] + loose_m2
    x_m, y_m, determinant = one["x_m"] - other["x_m"], one["y_m"] - other["y_m"], xx * yy - xy * xy
    return (yy * x_m * x_m - 2 * xy * x_m * y_m + xx * y_m * y_m) / determinant, math.sqrt(determinant)


@kernel
def is_apart(one: Record, other: Record) -> bool:
    """Return whether two lines are clearly of two sources."""
    speed_mps = _FASTEST_MPS if one["is_moving"] or other["is_moving"] else 0.0
    return apart_m(one, other) > _ONE_SITE_M and misfit(one, other, speed_mps)[0] > APART_Q


@kernel
def is_beside(one: Record, other: Record) -> bool:
    """Return whether two lines are likelier to be of two runs that sound side by side than of one."""
    still = one["is_run"] and other["is_run"] and not (one["is_moving"] or other["is_moving"])
    together = abs(one["time_s"] - other["time_s"]) <= _SIDE_BY_SIDE_S
    return (
        bool(still and together)
        and apart_m(one, other) > _BESIDE_M
        and misfit(one, other, 0.0)[0] > _BESIDE_Q
    )
