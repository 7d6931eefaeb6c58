"""Makes one calibration, in the site's frames and time, from the versions that an epoch names.

A reader composes only the districts that it covers. An array's place and clock do not depend on that choice.
"""

import dataclasses
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from soundfix.districts.excerpts import excerpt, side_by_side
from soundfix.districts.plan import Plan
from soundfix.districts.stitching.pieces import Piece
from soundfix.districts.stitching.site_ties import reprojection
from soundfix.districts.stitching.stitch import Alignment, Stitch, between_grid_m2
from soundfix.districts.version import Version
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import NO_ROW, Calibration, Frame
from soundfix.model.noise import Noise
from soundfix.model.numbering import Numbering, unknown_arrays
from soundfix.model.tie import Tie, judged

_AMPLE_TIES = 12  # A district that uses so many ties has a fit of its own that can be relied on.
_BY_KIND = ("onset_sigma_s", "half_range_m")


def compose(plan: Plan, stitch: Stitch, versions: Sequence[Version]) -> Calibration:
    """Return the calibration of these districts' own arrays. Others seem never to have reported."""
    if len(versions) == 1 and versions[0].plan == 0:
        return versions[0].calibration
    noise = _pooled([version.calibration.noise for version in versions if version.pieces])
    excerpts, homed = [], [np.zeros(0, np.int64)]
    for version in versions:
        own = np.flatnonzero(plan.home_of(version.arrays) == version.district)
        found = _in_site_frames(version, stitch, noise)
        aligned = found.regions["frame"][found.placements["region"]] != NO_ROW
        excerpts.append(excerpt(found, own, version.arrays[own], aligned))
        homed.append(version.arrays[own])
    whole, numbers = side_by_side(excerpts), np.concatenate(homed)
    arrays = unknown_arrays(int(numbers.max(initial=-1)) + 1)
    arrays[numbers] = whole.arrays
    delays_s = [each.radio_delays_s for each in excerpts if each.radio_delays_s]
    return replace(
        whole,
        frames=_with_surveyed_regions(stitch, versions),
        arrays=arrays,
        noise=noise,
        last_numbers=stitch.last_numbers,
        strayed_m=stitch.strayed_m,
        radio_delays_s=tuple(np.median(delays_s, axis=0).tolist()) if delays_s else (),
        lags=np.sort(whole.lags, order="array"),
        proven_lag=max((each.proven_lag for each in excerpts if each.proven_lag), default=None),
        forgotten=tuple(dict.fromkeys(withdrawal for each in excerpts for withdrawal in each.forgotten)),
    )


def _with_surveyed_regions(stitch: Stitch, versions: Sequence[Version]) -> tuple[Frame, ...]:
    """Return the stitch's frames. One from sounds is told of any maps from ties that it holds."""
    frames = list(stitch.frames)
    for version in versions:
        for piece in version.pieces:
            row, numbers = stitch.alignments[piece.key].frame, version.site_region_numbers().tolist()
            if piece.frame.is_surveyed and not stitch.frames[row].is_surveyed:
                frames[row] = replace(
                    frames[row],
                    surveyed_regions=(*frames[row].surveyed_regions, *numbers),
                    air_lasts_s=piece.frame.air_lasts_s,
                    by_receipts=piece.frame.by_receipts,
                )
    return tuple(frames)


def _in_site_frames(version: Version, stitch: Stitch, noise: Noise) -> Calibration:
    """Return a version's calibration as the site has it. A region of no piece has NO_ROW for a frame."""
    found = version.calibration
    placements, clocks, regions = found.placements.copy(), found.clocks.copy(), found.regions.copy()
    changes, sounds = found.changes.copy(), found.kept_sounds.copy()
    changes["number"], regions["frame"] = version.site_change_numbers(), NO_ROW
    regions["number"] = version.site_region_numbers()
    for piece in version.pieces:
        alignment, in_regions = stitch.alignments[piece.key], found.regions["frame"] == piece.index
        motion, rows = alignment.site_from_district, in_regions[placements["region"]]
        moved = _aligned(
            placements[rows], version.shape_errors[rows], piece, alignment, stitch.frames[alignment.frame]
        )
        placements[rows], timed = moved, rows[clocks["placement"]]
        clocks[timed] = alignment.time.clocks(
            clocks[timed], placements["position_m"][clocks["placement"][timed]]
        )
        regions[in_regions] = alignment.time.air(motion.air(regions[in_regions]))
        regions["frame"][in_regions] = alignment.frame
        if piece.frame.is_surveyed:
            sounds["position_m"] = motion.apply(sounds["position_m"])
    # An array's hearing is stated against the noise laws, which are now the site's.
    shares = found.noise.kind_share
    placements["range_scale"] *= shares @ found.noise.half_range_m / (shares @ noise.half_range_m)
    placements["direction_scale"] *= np.mean(found.noise.azimuth_sigma_rad / noise.azimuth_sigma_rad)
    ties, rejected = _verdicts(version, stitch)
    return replace(
        found,
        placements=placements,
        clocks=clocks,
        regions=regions,
        changes=changes,
        kept_sounds=sounds,
        ties=ties,
        rejected_ties=rejected,
    )


def _aligned(placements: Table, errors: Table, piece: Piece, alignment: Alignment, frame: Frame) -> Table:
    """Return a piece's placements in the site's frame, with their shared errors there."""
    motion = alignment.site_from_district
    moved, flat = motion.placements(placements), motion.scale * motion.rotation[:2, :2]
    moved["era_shift_m"] = motion.scale * placements["era_shift_m"] @ motion.rotation.T
    moved["shared_covariance_m2"] = own_m2 = flat @ placements["shared_covariance_m2"] @ flat.T
    if alignment.added_m2 is None:
        return moved
    is_tied = frame.origin_lat_lon is not None
    distortion_m2 = errors["possible_m2"][:, None, None] * np.eye(2) if is_tied else errors["untied_m2"]
    shape_m2 = alignment.bending_share * placements["bending_covariance_m2"]
    shape_m2 += (
        alignment.distortion_share * distortion_m2 + max(alignment.shift_share, 1) * errors["unfolded_m2"]
    )
    shared_m2 = flat @ shape_m2 @ flat.T + between_grid_m2(
        piece, alignment.added_m2, placements["position_m"]
    )
    if frame.origin_lat_lon and piece.frame.origin_lat_lon:
        # The district's own ties give a second bound: their error, and how far the site has moved it since.
        middle_m = placements["position_m"].mean(axis=0)
        by_itself = reprojection(piece.frame.origin_lat_lon, frame.origin_lat_lon, middle_m)
        apart_m = (moved["position_m"] - by_itself.apply(placements["position_m"]))[:, :2, None]
        own_m2 = own_m2 + apart_m @ apart_m.mT
        is_tighter = _traces(own_m2) < _traces(shared_m2)
        # Only the district knows which of its arrays were carried off since their ties, so its doubt stands.
        if piece.frame.unconfirmed or placements["era_shift_m"].any():
            shared_m2[~is_tighter] = own_m2[~is_tighter]
        elif alignment.verdicts.count("") >= _AMPLE_TIES:
            shared_m2[is_tighter] = own_m2[is_tighter]
    moved["shared_covariance_m2"] = shared_m2
    return moved


def _traces(covariances_m2: Floats) -> Floats:
    return np.asarray(covariances_m2[:, 0, 0] + covariances_m2[:, 1, 1])


def _verdicts(version: Version, stitch: Stitch) -> tuple[Table, tuple[tuple[int, str], ...]]:
    """Return a version's `ties` and `rejected_ties`, with the site's verdicts in place of the district's."""
    found, numbering, verdicts = version.calibration, Numbering(version.arrays), {}
    for array, rejection, lat, lon, accuracy_m, time_s in found.ties.tolist():
        cause = "" if rejection == NO_ROW else found.rejected_ties[rejection][1]
        verdicts[array, Tie("", lat, lon, accuracy_m, time_s if time_s > -np.inf else None)] = cause
    for piece in version.pieces:
        arrays, causes = numbering.of(piece.tied["array"]).tolist(), stitch.alignments[piece.key].verdicts
        for array, tie, cause in zip(arrays, piece.ties, causes, strict=False):
            verdicts[array, Tie("", tie.lat, tie.lon, tie.accuracy_m, tie.time)] = cause
    return judged((array, tie, cause) for (array, tie), cause in verdicts.items())


def _pooled(laws: Sequence[Noise]) -> Noise:
    """Return the mean of some districts' noise laws, each weighed by the reports behind it."""
    if not laws:
        return Noise()
    weights, pooled = np.array([law.evidence + 1.0 for law in laws]), dict[str, Any]()
    by_kind = weights[:, None] * (np.array([law.kind_share for law in laws]) + 1e-9)
    for name in (field.name for field in dataclasses.fields(Noise)):
        mean = np.average([getattr(law, name) for law in laws], 0, by_kind if name in _BY_KIND else weights)
        pooled[name] = mean if np.ndim(mean) else float(mean)
    return Noise(**pooled)
