"""Tells whether a district's map still lies where it did, so that restating may take one for the other.

Most epochs change only clocks. The writers of versions and epochs compare each with the last in which they
found a change, and the ledger keeps, by district, since which epoch its map has been *steady*. A reader then
loads no map for a sound that was solved since. The tolerances sum to less than restating leaves unsaid.
"""

from collections.abc import Sequence

import numpy as np

from soundfix.districts.stitching.stitch import Alignment, Stitch
from soundfix.districts.version import Version
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import Frame

_TRIFLE_M = 0.25  # No ellipse is under 20 times as long.
_TRIFLING_SHARE = 0.05  # Of the root of a shared covariance's trace, which is about 3% of an ellipse's axis.
_MOST_LONE_CHANGES = 2  # Their neighbours outvote so many placements that have come, gone or moved.
_REACH_M = 10_000.0  # A district of the usual size reaches no further from its centre.
_CORNERS_M = _REACH_M * np.array([[1, 0, 0], [-1, 0, 0], [0, 1, 0], [0, -1, 0]])

Laid = dict[int, tuple[Alignment, Frame]]
"""How the stitch lays one district's pieces, by their indices."""


def has_same_map(old: Version, new: Version) -> bool:
    """Return whether two versions of a district have nearly the same placements, in their own axes."""
    before, after = old.calibration, new.calibration
    count, names = (
        len(before.placements),
        [[_axes(frame) for frame in each.frames] for each in (before, after)],
    )
    if names[0] != names[1] or count > len(after.placements) or len(old.pieces) != len(new.pieces):
        return False
    then, now = before.placements, after.placements[:count]
    trifle_m = _TRIFLE_M + _TRIFLING_SHARE * _sizes_m(then["bending_covariance_m2"])
    differs = np.linalg.norm(now["position_m"] - then["position_m"], axis=1) > trifle_m
    differs |= old.arrays[then["array"]] != new.arrays[now["array"]]
    differs |= before.regions["frame"][then["region"]] != after.regions["frame"][now["region"]]
    differs |= (then["from_s"] != now["from_s"]) | (then["until_s"] != now["until_s"])
    for name in ("shared_covariance_m2", "bending_covariance_m2"):
        differs |= ~np.isclose(_sizes_m(now[name]), _sizes_m(then[name]), _TRIFLING_SHARE, _TRIFLE_M)
    # On a map from ties, one array's move restates the sounds that it heard.
    allowed = 0 if any(frame.is_surveyed for frame in after.frames) else _MOST_LONE_CHANGES
    return bool(differs.sum() + len(after.placements) - count <= allowed)


def layings_of(stitch: Stitch) -> dict[int, Laid]:
    """Return how a stitch lays each district."""
    found: dict[int, Laid] = {}
    for (district, index), alignment in stitch.alignments.items():
        found.setdefault(district, {})[index] = alignment, stitch.frames[alignment.frame]
    return found


def is_laid_alike(old: Laid, new: Laid) -> bool:
    """Return whether two stitches put a district's rows in nearly the same place, with like errors."""
    return old.keys() == new.keys() and all(_is_aligned_alike(*old[index], *new[index]) for index in old)


def _is_aligned_alike(old: Alignment, old_frame: Frame, new: Alignment, new_frame: Frame) -> bool:
    before_m, after_m = _errors_m(old, old_frame), _errors_m(new, new_frame)
    if (_axes(old_frame), len(before_m), old.verdicts) != (_axes(new_frame), len(after_m), new.verdicts):
        return False
    corners_m = _CORNERS_M + np.append(old.time.centre_m, 0.0)
    moved_m = new.site_from_district.apply(old.site_from_district.inverse().apply(corners_m)) - corners_m
    shares = np.array([(each.distortion_share, each.shift_share, each.bending_share) for each in (old, new)])
    return bool(
        np.linalg.norm(moved_m, axis=1).max() <= _TRIFLE_M + _TRIFLING_SHARE * before_m[1:].min()
        and (np.abs(after_m - before_m) <= _TRIFLE_M + _TRIFLING_SHARE * before_m).all()
        and (np.abs(shares[1] - shares[0]) <= _TRIFLING_SHARE * shares[0]).all()
    )


def _errors_m(alignment: Alignment, frame: Frame) -> Floats:
    """Return the error of the frame's scale at a piece, and then that of the stitch at each of its points."""
    stretch_m = frame.stretch_sigma * np.hypot(*np.subtract(alignment.time.centre_m, frame.middle_m))
    return np.append(stretch_m, 0.0 if alignment.added_m2 is None else _sizes_m(alignment.added_m2))


def _axes(frame: Frame) -> Sequence[object]:
    doubts = frame.unconfirmed, frame.z_unsure, frame.ties_unchecked
    return frame.name, frame.origin_lat_lon, frame.is_surveyed, *doubts


def _sizes_m(covariances_m2: Table | Floats) -> Floats:
    return np.asarray(np.sqrt(covariances_m2[:, 0, 0] + covariances_m2[:, 1, 1]))
