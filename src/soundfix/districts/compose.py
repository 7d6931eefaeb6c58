"""Makes one calibration, in the site's frames and time, from the versions that an epoch names.

A reader composes only the districts that it covers. An array's place and clock do not depend on that choice.
"""

import dataclasses
import pickle
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any, Generic, TypeVar

import numpy as np

from soundfix.districts.excerpts import excerpt, side_by_side
from soundfix.districts.plan import Plan
from soundfix.districts.stitching.heights import rises_m
from soundfix.districts.stitching.pieces import Piece
from soundfix.districts.stitching.site_ties import reprojection
from soundfix.districts.stitching.steps import felt_m
from soundfix.districts.stitching.stitch import Alignment, Stitch, between_grid_m2
from soundfix.districts.stitching.times import TimeShift
from soundfix.districts.version import Version
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, Frame
from soundfix.model.noise import Noise
from soundfix.model.numbering import UNNUMBERED, Numbering, unknown_arrays
from soundfix.model.tables import joined, put_rows, rows_of
from soundfix.model.tie import Tie, judged

_AMPLE_TIES = 12  # A district that uses so many ties has a fit of its own that can be relied on.
_BY_KIND = ("onset_sigma_s", "half_range_m")

_Result = TypeVar("_Result")


def compose(plan: Plan, stitch: Stitch, versions: Sequence[Version]) -> Calibration:
    """Return the calibration of these districts' own arrays. Others seem never to have reported."""
    return Composer().compose(plan, stitch, versions)


class Composer:
    """Composes one epoch after another, and does again only the steps whose inputs have changed."""

    def __init__(self) -> None:
        self._shares: dict[int, _Share] = {}

    def compose(
        self,
        plan: Plan,
        stitch: Stitch,
        versions: Sequence[Version],
        arrays: Ints | None = None,
        needed: Ints | None = None,
    ) -> Calibration:
        """Do as `compose`. Given distinct `arrays`, keep only those, and number them in that order.

        Given those that are `needed`, it may leave out any other but the lowest-numbered of each region.
        """
        if len(versions) == 1 and versions[0].plan == 0:
            whole = versions[0].calibration
            everywhere = np.ones(len(whole.placements), bool)
            return whole if arrays is None else excerpt(whole, arrays, np.arange(len(arrays)), everywhere)
        noise = pooled_noise(versions)
        numbering = None if arrays is None else Numbering(arrays)
        self._shares = {each.district: self._shares.get(each.district) or _Share() for each in versions}
        excerpts, homed = [], [np.zeros(0, np.int64)]
        for version in versions:
            numbers = numbering.of(version.arrays) if numbering else version.arrays
            own = np.flatnonzero((plan.home_of(version.arrays) == version.district) & (numbers != UNNUMBERED))
            own = own if needed is None else _needed_among(own, version, needed)
            excerpts.append(self._shares[version.district].of(version, own, numbers[own], stitch))
            homed.append(numbers[own])
        whole, numbers = side_by_side(excerpts), np.concatenate(homed)
        table = unknown_arrays(int(numbers.max(initial=-1)) + 1 if arrays is None else len(arrays))
        table[numbers] = whole.arrays
        _restate_hearing(whole.placements, excerpts, noise)
        delays_s = [each.radio_delays_s for each in excerpts if each.radio_delays_s]
        return replace(
            whole,
            frames=_with_surveyed_regions(stitch, versions),
            arrays=table,
            noise=noise,
            last_numbers=stitch.last_numbers,
            strayed_m=stitch.strayed_m,
            radio_delays_s=tuple(np.median(delays_s, axis=0).tolist()) if delays_s else (),
            lags=np.sort(whole.lags, order="array"),
            proven_lag=max((each.proven_lag for each in excerpts if each.proven_lag), default=None),
            forgotten=tuple(dict.fromkeys(withdrawal for each in excerpts for withdrawal in each.forgotten)),
        )


class _Step(Generic[_Result]):
    """Remembers its last result, and the inputs that gave it."""

    def __init__(self) -> None:
        self._last: tuple[Sequence[object], _Result] | None = None

    def result(self, inputs: Sequence[object], make: Callable[[], _Result]) -> _Result:
        """A table counts as the same input only if it is the same object."""
        if self._last is None or not all(
            old is new or (not isinstance(new, np.ndarray) and old == new)
            for old, new in zip(self._last[0], inputs, strict=True)
        ):
            self._last = inputs, make()
        return self._last[1]


class _Share:
    """Makes one district's share of each epoch. Its time changes with every epoch, and its map seldom."""

    def __init__(self) -> None:
        self._verdicts = _Step[tuple[Table, tuple[tuple[int, str], ...]]]()
        self._excerpt = _Step[Calibration]()
        self._placements = _Step[Table]()

    def of(self, version: Version, own: Ints, numbers: Ints, stitch: Stitch) -> Calibration:
        """Return the `excerpt` of these arrays, in the site's frames and time."""
        alignments, chosen = [stitch.alignments[piece.key] for piece in version.pieces], _bytes(own, numbers)
        found = self._in_own_axes(version, own, numbers, stitch)
        placements = self._placements.result(
            (version.calibration.placements, version.shape_errors, chosen, maps_of(version, stitch)),
            lambda: _in_site_frames(found.placements, version, own, stitch),
        )
        clocks, regions, sounds = joined(found.clocks), joined(found.regions), joined(found.kept_sounds)
        solutions = joined(found.solutions)
        frames = found.regions["frame"][placements["region"]][clocks["placement"]]
        for piece, alignment in zip(version.pieces, alignments, strict=True):
            timed, in_regions = np.flatnonzero(frames == piece.index), found.regions["frame"] == piece.index
            moved = alignment.time.clocks(
                rows_of(clocks, timed), placements["position_m"][clocks["placement"][timed]]
            )
            put_rows(clocks, timed, moved)
            regions[in_regions] = alignment.time.air(alignment.site_from_district.air(regions[in_regions]))
            regions["frame"][in_regions] = alignment.frame
            if piece is version.pieces[0]:
                sounds["position_m"] = alignment.site_from_district.apply(sounds["position_m"])
            solutions["position_m"] = alignment.site_from_district.apply(solutions["position_m"])
        whole = replace(found, placements=placements, clocks=clocks, regions=regions, kept_sounds=sounds)
        return replace(whole, solutions=_with_seams(solutions, numbers, found, whole))

    def _in_own_axes(self, version: Version, own: Ints, numbers: Ints, stitch: Stitch) -> Calibration:
        """Return the excerpt with the site's numbers and verdicts. A placement of no piece is left out."""
        found = version.calibration
        verdicts = [(piece.ties, stitch.alignments[piece.key].verdicts) for piece in version.pieces]

        def make() -> Calibration:
            changes, regions = found.changes.copy(), found.regions.copy()
            changes["number"], regions["number"] = (
                version.site_change_numbers(),
                version.site_region_numbers(),
            )
            ties, rejected = self._verdicts.result(
                (found.ties, found.rejected_ties, version.arrays, verdicts),
                lambda: _verdicts(version, stitch),
            )
            named = replace(found, changes=changes, regions=regions, ties=ties, rejected_ties=rejected)
            return excerpt(named, own, numbers, _are_in_pieces(version))

        return self._excerpt.result((*_identity(version), _bytes(own, numbers), verdicts), make)


def _needed_among(own: Ints, version: Version, needed: Ints) -> Ints:
    """Return those of some of a version's arrays that are needed, or the first of their regions."""
    found, numbers = version.calibration, version.arrays[own]
    if len(found.solutions):  # Each of those is stitched by all its hearers.
        return own
    rows = np.append(found.arrays["placement"], NO_ROW).take(own, mode="clip")
    regions = np.append(found.placements["region"], NO_ROW)[rows]
    np.minimum.at(firsts := np.full(len(found.regions) + 1, UNNUMBERED), regions, numbers)
    return own.compress(np.isin(numbers, needed, kind="table") | (numbers == firsts[regions]))


def maps_of(version: Version, stitch: Stitch) -> bytes:
    """Return all that says where a version's placements lie in the site's frames, for comparing."""
    alignments = [stitch.alignments[piece.key] for piece in version.pieces]
    return _bytes(
        [replace(each, time=TimeShift(), verdicts=()) for each in alignments],
        [(piece.index, piece.frame, piece.bounds_m) for piece in version.pieces],
        [(stitch.frames[each.frame].origin_lat_lon, each.verdicts.count("")) for each in alignments],
        version.calibration.regions["frame"],
    )


def _with_seams(solutions: Table, numbers: Ints, before: Calibration, after: Calibration) -> Table:
    """Return an excerpt's solutions with the shift of time and the errors that stitching gave their hearers.

    The `numbers` are its arrays'. Neighbours' axes differ by too little to turn an ellipse.
    """
    if not len(solutions):
        return solutions
    own = before.arrays[Numbering(numbers).of(solutions["array"])]
    is_timed = own["clock"] != NO_ROW
    solutions, own = solutions[is_timed], own[is_timed]
    old, new = (each.clocks[own["clock"]] for each in (before, after))
    shifts_s = old["offset_s"] - new["offset_s"]
    old, new = (each.placements["shared_covariance_m2"][own["placement"]] for each in (before, after))
    added_m2 = np.linalg.eigvalsh(new - old)[:, 1].clip(0)
    shots = np.unique(solutions["time_s"], return_inverse=True)[1]
    shifts_s, added_m2 = (
        (np.bincount(shots, each) / np.bincount(shots))[shots] for each in (shifts_s, added_m2)
    )
    solutions["time_s"] += shifts_s
    solutions["covariance_m2"] += np.outer(added_m2, [1, 0, 1])
    return np.asarray(solutions)


def _identity(version: Version) -> list[object]:
    """Return what two readings of one version have in common, if they have the same tables."""
    values = [getattr(version.calibration, field.name) for field in dataclasses.fields(Calibration)]
    return [version.serial, version.pieces, *(value for value in values if isinstance(value, np.ndarray))]


def _bytes(*values: object) -> bytes:
    return pickle.dumps(values)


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


def _are_in_pieces(version: Version) -> Mask:
    found = version.calibration
    in_pieces = np.isin(found.regions["frame"], [each.index for each in version.pieces])
    return np.asarray(in_pieces[found.placements["region"]])


def _in_site_frames(excerpted: Table, version: Version, own: Ints, stitch: Stitch) -> Table:
    """Return an excerpt's placements in the site's frames, given which of a version's arrays it has."""
    found, placements = version.calibration, joined(excerpted)
    taken = np.flatnonzero(np.isin(found.placements["array"], own) & _are_in_pieces(version))
    frames = found.regions["frame"][found.placements["region"]]
    for piece in version.pieces:
        if len(rows := np.flatnonzero(frames[taken] == piece.index)):
            alignment = stitch.alignments[piece.key]
            moved = _aligned(
                rows_of(placements, rows),
                rows_of(version.shape_errors, taken[rows]),
                piece,
                alignment,
                stitch.frames[alignment.frame],
                rows_of(found.placements, np.flatnonzero(frames == piece.index)),
            )
            put_rows(placements, rows, moved)
    return placements


def _restate_hearing(placements: Table, excerpts: Sequence[Calibration], noise: Noise) -> None:
    """An array's hearing is stated against the noise laws, which are now the site's."""
    start = 0
    for each in excerpts:
        rows, shares = placements[start : (start := start + len(each.placements))], each.noise.kind_share
        rows["range_scale"] *= shares @ each.noise.half_range_m / (shares @ noise.half_range_m)
        rows["direction_scale"] *= np.mean(each.noise.azimuth_sigma_rad / noise.azimuth_sigma_rad)


def _aligned(
    placements: Table, errors: Table, piece: Piece, alignment: Alignment, frame: Frame, of_piece: Table
) -> Table:
    """Return some of the placements `of_piece` in the site's frame, with their shared errors there."""
    motion = alignment.site_from_district
    moved, flat = motion.placements(placements), motion.scale * motion.rotation[:2, :2]
    moved["era_shift_m"] = motion.scale * placements["era_shift_m"] @ motion.rotation.T
    moved["shared_covariance_m2"] = own_m2 = flat @ placements["shared_covariance_m2"] @ flat.T
    if alignment.bumps_m is not None:
        moved["position_m"][:, 2] += rises_m(alignment.bumps_m, placements["position_m"])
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
        middle_m = of_piece["position_m"].mean(axis=0)
        by_itself = reprojection(piece.frame.origin_lat_lon, frame.origin_lat_lon, middle_m)
        apart_m = (moved["position_m"] - by_itself.apply(placements["position_m"]))[:, :2, None]
        own_m2 = own_m2 + apart_m @ apart_m.mT
        is_tighter = _traces(own_m2) < _traces(shared_m2)
        # Only the district knows which of its arrays were carried off since their ties, so its doubt stands.
        if piece.frame.unconfirmed or of_piece["era_shift_m"].any():
            shared_m2[~is_tighter] = own_m2[~is_tighter]
        elif alignment.verdicts.count("") >= _AMPLE_TIES:
            shared_m2[is_tighter] = own_m2[is_tighter]
    if alignment.steps_m is not None:
        # Each side answers for half of a step, and either may be the one that is wrong.
        level_m, height_m = felt_m(alignment.steps_m, placements["position_m"]).T / 2
        moved["position_sigma_m"] = np.hypot(moved["position_sigma_m"], level_m)
        moved["height_sigma_m"] = np.hypot(moved["height_sigma_m"], height_m)
        shared_m2 += level_m[:, None, None] ** 2 * np.eye(2)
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


def pooled_noise(versions: Sequence[Version]) -> Noise:
    """Return the mean of some districts' noise laws, each weighed by the reports behind it."""
    if not (laws := [version.calibration.noise for version in versions if version.pieces]):
        return Noise()
    weights, pooled = np.array([law.evidence + 1.0 for law in laws]), dict[str, Any]()
    by_kind = weights[:, None] * (np.array([law.kind_share for law in laws]) + 1e-9)
    for name in (field.name for field in dataclasses.fields(Noise)):
        mean = np.average([getattr(law, name) for law in laws], 0, by_kind if name in _BY_KIND else weights)
        pooled[name] = mean if np.ndim(mean) else float(mean)
    return Noise(**pooled)
