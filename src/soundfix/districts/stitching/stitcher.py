"""Makes a stitch from the districts' pieces. It has no state, so any node can take the work over."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.sim3 import Sim3, tying_of
from soundfix.districts.stitching.continuity import Continuity
from soundfix.districts.stitching.network import Network, join
from soundfix.districts.stitching.pieces import Piece
from soundfix.districts.stitching.site_ties import TiedNetwork, reprojection
from soundfix.districts.stitching.stitch import Alignment, Stitch, grid_m
from soundfix.districts.stitching.times import fit_times
from soundfix.model import earth

_REFIT_S = 60.0  # Fitting the largest site takes seconds, so slight changes of its maps wait this long.
_ONE_SITE_M = 300e3  # A district whose ties lie further from the site's middle has wrong ones.

_Aligned = Iterator[tuple[tuple[int, int], Alignment]]


def stitch(
    pieces: Sequence[Piece],
    earlier: Stitch,
    earlier_pieces: Sequence[Piece],
    options: CalibratorOptions,
    now_s: float,
) -> Stitch:
    """Return the stitch of some pieces, given the last one that was published and the pieces of that."""
    are_near = len(pieces) == len(earlier_pieces) and all(map(Piece.has_near_map, pieces, earlier_pieces))
    if not are_near or now_s > earlier.outdated_s + _REFIT_S:
        maps = _stitch_maps(pieces, Continuity(earlier, earlier_pieces, options.frame_floor), options)
    elif all(map(Piece.has_same_map, pieces, earlier_pieces)):
        maps = earlier
    else:
        maps = replace(earlier, outdated_s=min(earlier.outdated_s, now_s))
    return _stitch_times(pieces, maps, now_s)


def _stitch_maps(pieces: Sequence[Piece], continuity: Continuity, options: CalibratorOptions) -> Stitch:
    pieces, alignments = sorted(pieces, key=lambda piece: -piece.num_own), dict[tuple[int, int], Alignment]()
    from_sounds = [piece for piece in pieces if not piece.frame.is_surveyed]
    frames = [next((frame.name for frame in continuity.frames_of([piece])), None) for piece in from_sounds]
    for network in sorted(join(from_sounds, frames), key=lambda each: -_size(each.pieces)):
        alignments |= dict(_align_network(network, continuity, options))
    for group in sorted(_group_surveys(pieces), key=_size, reverse=True):
        alignments |= dict(_align_surveys(group, continuity))
    return continuity.conclude(pieces, alignments)


def _size(pieces: Sequence[Piece]) -> int:
    return sum(piece.num_own for piece in pieces)


def _earlier_origin(pieces: Sequence[Piece], continuity: Continuity) -> tuple[float, float] | None:
    return next(
        (frame.origin_lat_lon for frame in continuity.frames_of(pieces) if frame.origin_lat_lon), None
    )


def _align_network(network: Network, continuity: Continuity, options: CalibratorOptions) -> _Aligned:
    tied = TiedNetwork(network, _earlier_origin(network.pieces, continuity), options)
    pieces, motions, found = network.pieces, tied.network.motions, tied.tie_fit
    if found.fit:
        site_from_network = continuity.at_same_height(pieces, motions, found.fit.motion)
    else:
        site_from_network = continuity.untied_axes(pieces, motions)
    frame = continuity.name(
        tied.frame(site_from_network), pieces, list(map(site_from_network.after, motions))
    )
    for row, piece in enumerate(pieces):
        network_from_district = motions[row].after(tying_of(piece.frame).inverse())
        added_m2 = tied.added_m2(row, network_from_district.apply(grid_m(piece)), site_from_network)
        yield (
            piece.key,
            Alignment(
                frame,
                site_from_network.after(network_from_district),
                added_m2.astype(np.float32),
                float(tied.growth * found.distortion_share),
                float(found.shift_share),
                float(found.bending_share),
                tied.verdicts(row),
            ),
        )


def _group_surveys(pieces: Sequence[Piece]) -> list[list[Piece]]:
    """Return the maps from ties in groups that can each be one frame. They need no border, being tied."""
    surveys = [piece for piece in pieces if piece.frame.is_surveyed]
    groups = defaultdict[object, list[Piece]](list)
    tied = [piece for piece in surveys if piece.frame.origin_lat_lon]
    near = {
        piece.key for piece, away_m in zip(tied, _off_centre_m(tied), strict=True) if away_m < _ONE_SITE_M
    }
    for piece in surveys:
        groups[piece.frame.mirrored if piece.key in near else piece.key].append(piece)
    return list(groups.values())


def _off_centre_m(pieces: Sequence[Piece]) -> list[float]:
    """Return how far each tied piece's origin is from the middle of all of theirs."""
    if not pieces:
        return []
    points_m = earth.points_m(*np.array([piece.frame.origin_lat_lon for piece in pieces]).T)
    return list(np.linalg.norm(points_m - np.median(points_m, axis=0), axis=1))


def _align_surveys(pieces: list[Piece], continuity: Continuity) -> _Aligned:
    stated, motions = pieces[0].frame, [Sim3()]
    if stated.origin_lat_lon:
        origin = pieces[int(np.argmin(_off_centre_m(pieces)))].frame.origin_lat_lon or stated.origin_lat_lon
        if earlier := _earlier_origin(pieces, continuity):
            apart_m = np.linalg.norm(np.subtract(*earth.points_m(*np.transpose([origin, earlier]))))
            origin = earlier if apart_m < _ONE_SITE_M else origin
        stated = replace(stated, origin_lat_lon=origin)
        motions = [
            reprojection(piece.frame.origin_lat_lon or origin, origin, piece.middle_m) for piece in pieces
        ]
    frame = continuity.name(stated, pieces, motions)
    return ((piece.key, Alignment(frame, motion)) for piece, motion in zip(pieces, motions, strict=True))


def _stitch_times(pieces: Sequence[Piece], maps: Stitch, now_s: float) -> Stitch:
    alignments, frames = dict(maps.alignments), defaultdict[int, list[Piece]](list)
    for piece in pieces:
        frames[alignments[piece.key].frame].append(piece)
    for members in frames.values():
        laid = [(piece, alignments[piece.key].site_from_piece(piece)) for piece in members]
        compared_m = [motion.apply(piece.compared["position_m"]) for piece, motion in laid]
        centres_m = np.array([motion.apply(piece.middle_m) for piece, motion in laid])
        for piece, shift in zip(members, fit_times(members, compared_m, centres_m, now_s), strict=True):
            alignments[piece.key] = replace(alignments[piece.key], time=shift)
    return replace(maps, alignments=alignments)
