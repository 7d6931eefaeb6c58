"""Makes a stitch from the districts' pieces. It has no state, so any node can take the work over."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np

from soundfix.calibrate.options import CalibratorOptions
from soundfix.districts.stitching.assembly import assemble
from soundfix.districts.stitching.continuity import Continuity
from soundfix.districts.stitching.lone_joins import is_young
from soundfix.districts.stitching.pieces import Piece
from soundfix.districts.stitching.stitch import Alignment, Stitch
from soundfix.districts.stitching.times import fit_times, steadying_s
from soundfix.model.arrays import Table
from soundfix.model.calibration import CLOCK
from soundfix.model.tables import joined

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
        maps = _stitch_maps(pieces, Continuity(earlier, earlier_pieces, options.frame_floor), options, now_s)
    elif all(map(Piece.has_same_map, pieces, earlier_pieces)):
        maps = earlier
    else:
        maps = replace(earlier, outdated_s=min(earlier.outdated_s, now_s))
    return _stitch_times(pieces, maps, _site_clocks(earlier_pieces, earlier.alignments), now_s)


def _stitch_maps(
    pieces: Sequence[Piece], continuity: Continuity, options: CalibratorOptions, now_s: float
) -> Stitch:
    pieces, alignments = sorted(pieces, key=lambda piece: -piece.num_own), {}
    young = {piece.key for piece in pieces if is_young(piece, continuity, now_s)}
    for stated, members, aligned in assemble(pieces, young, continuity, options):
        frame = continuity.name(stated, members, list(map(Alignment.site_from_piece, aligned, members)))
        for piece, alignment in zip(members, aligned, strict=True):
            alignments[piece.key] = replace(alignment, frame=frame)
    # The doubt of a young map must end even if no map changes.
    return replace(continuity.conclude(pieces, alignments), outdated_s=now_s if young else math.inf)


def _stitch_times(pieces: Sequence[Piece], maps: Stitch, published: Table, now_s: float) -> Stitch:
    """`published` has the clocks on the borders, on the site's time as it was in the last epoch."""
    alignments, frames = dict(maps.alignments), defaultdict[int, list[Piece]](list)
    for piece in pieces:
        frames[alignments[piece.key].frame].append(piece)
    for members in frames.values():
        laid = [(piece, alignments[piece.key].site_from_piece(piece)) for piece in members]
        compared_m = [motion.apply(piece.compared["position_m"]) for piece, motion in laid]
        centres_m = np.array([motion.apply(piece.middle_m) for piece, motion in laid])
        for piece, shift in zip(members, fit_times(members, compared_m, centres_m, now_s), strict=True):
            alignments[piece.key] = replace(alignments[piece.key], time=shift)
        back_s = steadying_s(_site_clocks(members, alignments), published, now_s)
        for piece in members:
            shift = alignments[piece.key].time
            alignments[piece.key] = replace(
                alignments[piece.key], time=replace(shift, shift_s=shift.shift_s + back_s)
            )
    return replace(maps, alignments=alignments)


def _site_clocks(pieces: Sequence[Piece], alignments: Mapping[tuple[int, int], Alignment]) -> Table:
    """Return some pieces' clocks on the site's time."""
    return joined(np.zeros(0, CLOCK), *(alignments[piece.key].site_clocks(piece) for piece in pieces))
