"""Decides which pieces make one frame, and gives each its place there.

Maps from sounds are joined by their borders, and then tied. Maps from ties are on the Earth already. A site
that is busy in some districts and quiet in others has both kinds, and they are one frame if they agree.
"""

from collections import defaultdict
from collections.abc import Sequence, Set
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.georeference.georeference import CHECKED_TIES
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.sim3 import Sim3, tying_of
from soundfix.districts.stitching.borders import shared_rows
from soundfix.districts.stitching.continuity import Continuity
from soundfix.districts.stitching.heights import fit_bumps, level_surveys_m
from soundfix.districts.stitching.lone_joins import LoneJoins
from soundfix.districts.stitching.network import join
from soundfix.districts.stitching.pieces import Piece
from soundfix.districts.stitching.site_ties import TiedNetwork, reprojection
from soundfix.districts.stitching.steps import find_steps
from soundfix.districts.stitching.stitch import Alignment, grid_m
from soundfix.model import earth
from soundfix.model.arrays import Floats, Ints
from soundfix.model.calibration import NO_ROW, Frame
from soundfix.model.tie import MIRRORED

_ONE_SITE_M = 300e3  # A district whose ties lie further from the site's middle has wrong ones.
_AGREEING_M = 30.0  # The usual tie is well within this of where a sound map puts its array.


class Assembly(NamedTuple):
    """One frame, as yet without a name. Its alignments are row for row with its pieces."""

    stated: Frame
    pieces: list[Piece]
    alignments: list[Alignment]

    @property
    def size(self) -> int:
        return sum(piece.num_own for piece in self.pieces)

    def compared(self) -> tuple[Ints, Floats]:
        """Return the arrays on its pieces' borders, and their positions in the frame."""
        motions = map(Alignment.site_from_piece, self.alignments, self.pieces)
        at_m = map(Sim3.apply, motions, (piece.compared["position_m"] for piece in self.pieces))
        return np.concatenate([piece.compared["array"] for piece in self.pieces]), np.concatenate(list(at_m))


def assemble(
    pieces: Sequence[Piece], young: Set[tuple[int, int]], continuity: Continuity, options: CalibratorOptions
) -> list[Assembly]:
    """Return the frames that some pieces make. Both come largest first. `young` has some pieces' keys."""
    surveys = _largest_first([_of_surveys(group, continuity) for group in _group_surveys(pieces)])
    origin = surveys[0].stated.origin_lat_lon if surveys else None
    from_sounds = [piece for piece in pieces if not piece.frame.is_surveyed]
    frames = [next((frame.name for frame in continuity.frames_of([piece])), None) for piece in from_sounds]
    networks = [
        TiedNetwork(network, origin or _earlier_origin(network.pieces, continuity), options)
        for network in join(from_sounds, frames)
    ]
    # Two ties fit a mirror image as well as the ground, so a network with few goes by the site's others.
    if any(MIRRORED in cause for each in networks for _, cause in each.tie_fit.refused):
        for network in networks:
            network.refuse_fewer_ties_than(CHECKED_TIES, MIRRORED)
    apart, joined = list[Assembly](), list[Assembly]()
    for found in _largest_first([_of_network(network, young, continuity) for network in networks]):
        levelled = _levelled_with(surveys[0], found) if origin else None
        (joined if levelled else apart).append(levelled or found)
    if joined:
        joined.append(surveys[0])
        members = [piece for each in joined for piece in each.pieces]
        surveys[0] = Assembly(joined[0].stated, members, [one for each in joined for one in each.alignments])
    return _largest_first(apart + surveys)


def _largest_first(assemblies: list[Assembly]) -> list[Assembly]:
    return sorted(assemblies, key=lambda each: -each.size)


def _earlier_origin(pieces: Sequence[Piece], continuity: Continuity) -> tuple[float, float] | None:
    return next((frame.origin_lat_lon for frame in continuity.tied_frames_of(pieces)), None)


def _levelled_with(survey: Assembly, found: Assembly) -> Assembly | None:
    """Return a map from sounds at the height of a map from ties, or None unless they agree."""
    axes = {(each.stated.origin_lat_lon, each.stated.mirrored) for each in (survey, found)}
    (arrays, surveyed_m), (found_arrays, found_m) = survey.compared(), found.compared()
    if len(axes) > 1:
        return None
    if (rows := shared_rows([arrays, found_arrays]).get((0, 1))) is None:
        # A seed has only its own kind of map, so for a while after one nothing but the ties joins the two.
        return found if sum(each.verdicts.count("") for each in found.alignments) >= CHECKED_TIES else None
    apart_m = surveyed_m[rows[:, 0]] - found_m[rows[:, 1]]
    if np.median(np.linalg.norm(apart_m[:, :2], axis=1)) > _AGREEING_M:
        return None
    rise = Sim3(shift_m=np.median(apart_m, axis=0) * [0, 0, 1])
    raised = [
        replace(each, site_from_district=rise.after(each.site_from_district)) for each in found.alignments
    ]
    return found._replace(alignments=raised)


def _of_network(tied: TiedNetwork, young: Set[tuple[int, int]], continuity: Continuity) -> Assembly:
    pieces, motions, found, alignments = tied.network.pieces, tied.network.motions, tied.tie_fit, []
    if found.fit:
        site_from_network = continuity.at_same_height(pieces, motions, found.fit.motion)
    else:
        site_from_network = continuity.untied_axes(pieces, motions)
    bumps_m = [fit_bumps(tied.network, row) for row in range(len(pieces))]
    steps_m = find_steps(tied.network, bumps_m)
    has_tie = np.array(["" in tied.verdicts(row) for row in range(len(pieces))]) & bool(found.fit)
    lone_joins = LoneJoins(tied.network, np.array([piece.key in young for piece in pieces]), has_tie)
    for row, piece in enumerate(pieces):
        network_from_district = motions[row].after(tying_of(piece.frame).inverse())
        points_m = network_from_district.apply(grid_m(piece))
        swung_m2 = np.multiply.outer(lone_joins.variance_m2(row, points_m), np.eye(2))
        added_m2 = tied.added_m2(row, points_m, site_from_network) + swung_m2
        alignments.append(
            Alignment(
                NO_ROW,
                site_from_network.after(network_from_district),
                added_m2.astype(np.float32),
                float(tied.growth * found.distortion_share),
                float(found.shift_share),
                float(found.bending_share),
                tied.verdicts(row),
                bumps_m=bumps_m[row],
                steps_m=steps_m[row],
            )
        )
    return Assembly(tied.frame(site_from_network), pieces, alignments)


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


def _of_surveys(pieces: list[Piece], continuity: Continuity) -> Assembly:
    stated, motions = pieces[0].frame, [Sim3()]
    if stated.origin_lat_lon:
        origin = pieces[int(np.argmin(_off_centre_m(pieces)))].frame.origin_lat_lon or stated.origin_lat_lon
        for earlier in filter(None, (frame.origin_lat_lon for frame in continuity.all_frames_of(pieces)[:1])):
            apart_m = np.linalg.norm(np.subtract(*earth.points_m(*np.transpose([origin, earlier]))))
            origin = earlier if apart_m < _ONE_SITE_M else origin
        stated = replace(stated, origin_lat_lon=origin)
        motions = [
            Sim3(shift_m=np.array([0.0, 0.0, rise_m])).after(
                reprojection(each.frame.origin_lat_lon or origin, origin, each.middle_m)
            )
            for each, rise_m in zip(pieces, level_surveys_m(pieces), strict=True)
        ]
    return Assembly(stated, pieces, [Alignment(NO_ROW, motion) for motion in motions])
