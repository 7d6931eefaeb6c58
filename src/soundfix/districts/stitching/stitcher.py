"""Makes a stitch from the districts' pieces. It has no state, so any node can take the work over."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from soundfix.calibrate.options import CalibratorOptions
from soundfix.districts.stitching.assembly import assemble
from soundfix.districts.stitching.continuity import Continuity
from soundfix.districts.stitching.pieces import Piece
from soundfix.districts.stitching.stitch import Alignment, Stitch
from soundfix.districts.stitching.times import fit_times

_REFIT_S = 60.0  # Fitting the largest site takes seconds, so slight changes of its maps wait this long.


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
    pieces, alignments = sorted(pieces, key=lambda piece: -piece.num_own), {}
    for stated, members, aligned in assemble(pieces, continuity, options):
        frame = continuity.name(stated, members, list(map(Alignment.site_from_piece, aligned, members)))
        for piece, alignment in zip(members, aligned, strict=True):
            alignments[piece.key] = replace(alignment, frame=frame)
    return continuity.conclude(pieces, alignments)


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
