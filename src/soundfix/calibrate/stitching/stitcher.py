"""Gives each map that the cells' pieces make its axes, its name and its tie to the Earth.

It needs no memory, since each piece says which frame it was last given. So another node can take over.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from soundfix.calibrate.growing.scale import on_the_earth
from soundfix.calibrate.publishing.anchors import ANCHOR, Anchoring, Stitch, pack_anchors
from soundfix.calibrate.publishing.georeference import MARGIN, Georeference, sigmas_m
from soundfix.calibrate.publishing.tie_fit import TieFit, TieFitter
from soundfix.calibrate.publishing.tying import SITE_PREFIX, are_other_axes, frame_name, frames_differ
from soundfix.calibrate.state.motion import Motion, tied_axes, with_motion
from soundfix.calibrate.stitching.network import Fixes, Network, join
from soundfix.calibrate.stitching.pieces import SAMPLE, Piece
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import Frame
from soundfix.model.earth import projection
from soundfix.model.tables import ranks
from soundfix.model.tie import Tie

# Every row of a cell that moves costs its epoch some bytes for ever. So a cell is told again only when an
# anchor is out by this share of its error plus a floor, or when an error is out by this ratio.
_RESTATED_SIGMAS, _FLOOR_M, _RESTATED_RATIO = 0.1, 0.3, 1.1
_SHAPING_TIES_A_PIECE = 16  # more say little of a similarity, and their rows are dense
_NUM_WHOLE_ANCHORS = 400
_HEIGHT_SLACK = 3.0  # a height may be out by so many times as much


@dataclass(frozen=True, slots=True)
class Verdict:
    """What one cell is to be told."""

    stitch: Stitch
    is_news: bool
    """It differs enough from what the cell has, apart from the rejected ties."""
    renames: bool


class Stitcher:
    """One for the site. No I/O and no clock."""

    def __init__(self, thermometer_error_c: float) -> None:
        self._thermometer_error_c = thermometer_error_c
        self._last_number = 0

    def stitch(
        self, pieces: Mapping[int, Sequence[Piece]], ties: Sequence[Tie], now_s: float
    ) -> dict[int, Verdict]:
        """Return a verdict for each cell that has pieces. Old ones may have ties that are gone."""
        taken: set[str] = set()
        given: defaultdict[int, list[tuple[Piece, Anchoring]]] = defaultdict(list)
        rejected: defaultdict[int, list[tuple[str, str]]] = defaultdict(list)
        for network in join([piece for own in pieces.values() for piece in own]):
            site = _Map(network, frozenset(ties), self._thermometer_error_c)
            name = next(
                (frame.name for frame in site.frames if frame.name not in taken and site.keeps(frame)), ""
            )
            if not name:
                self._last_number = max(self._last_number + 1, int(now_s))
                name = frame_name(SITE_PREFIX, self._last_number)
            taken.add(name)
            for row, piece in enumerate(network.pieces):
                given[piece.cell].append((piece, site.anchoring(row, name)))
                rejected[piece.cell] += [
                    (tie.array, site.refused[tie]) for tie in piece.ties if tie in site.refused
                ]
        return {
            cell: Verdict(
                Stitch(tuple(anchoring for _, anchoring in pairs), tuple(sorted(rejected[cell]))),
                is_news=any(_is_news(*pair) for pair in pairs),
                renames=any(piece.frame.name != anchoring.frame.name for piece, anchoring in pairs),
            )
            for cell, pairs in given.items()
        }


def of_the_whole(stitches: Iterable[Stitch]) -> Stitch:
    """Return the stitch for the map that the site had before it was divided, given those of its cells."""
    by_frame: defaultdict[str, list[Anchoring]] = defaultdict(list)
    for stitch in stitches:
        for anchoring in stitch.anchorings:
            by_frame[anchoring.frame.name].append(anchoring)
    anchorings = []
    for own in by_frame.values():
        anchors = {name: row for each in own for name, row in zip(each.names, each.anchors, strict=True)}
        names = list(anchors)[:: 1 + len(anchors) // _NUM_WHOLE_ANCHORS]
        rows = np.array([anchors[name] for name in names], ANCHOR).tobytes()
        anchorings.append(msgspec.structs.replace(own[0], names=names, rows=rows, ties=()))
    return Stitch(tuple(anchorings))


class _Map:
    """One network, with its ties fitted."""

    def __init__(self, network: Network, standing: frozenset[Tie], thermometer_error_c: float) -> None:
        self._network, pieces = network, network.pieces
        votes: Counter[str] = Counter()
        for piece in pieces:
            votes[piece.frame.name] += piece.num_own
        named = {piece.frame.name: piece.frame for piece in pieces}
        self.frames = [named[name] for name, _ in votes.most_common()]
        """Those that its pieces have now, the commonest first."""
        shares = np.array([piece.num_own for piece in pieces]) / votes.total()
        self._middle_m = shares @ network.centres_m
        apart_m2 = np.square(network.centres_m - self._middle_m)[:, :2].sum(axis=1)
        spreads_m2 = np.array([piece.own_spread_m2 + 1.0 for piece in pieces])
        self._spread_m2 = float(shares @ (spreads_m2 + apart_m2))
        # The distortion that hills may hide grows with a map's radius, and each cell allows only for its own.
        heard_m2 = [
            piece.samples["position_m"][piece.samples["anchor"], :2].var(axis=0).sum() for piece in pieces
        ]
        self._growth = math.sqrt(max(self._spread_m2 / (shares @ heard_m2 + 1.0), 1.0))
        # The cells' thermometers and leans may all err alike, so neither error is taken to average out.
        scale_sigma, ironed_sigma, speed_mps, self._tilt_sigma_rad = shares @ [
            (piece.scale_sigma, piece.ironed_sigma, piece.speed_mps, piece.tilt_sigma_rad) for piece in pieces
        ]
        self._scale_sigma = math.hypot(
            on_the_earth(scale_sigma, speed_mps, thermometer_error_c), ironed_sigma
        )
        ties, homes, samples = _tied_samples(pieces, standing)
        self._tied = self._fit_ties(ties, homes, samples)
        if self._tied.fit and len(pieces) > 1:
            self._network = network.straightened(self._fixes(self._tied.fit, ties, homes, samples))
            self._tied = self._fit_ties(ties, homes, samples)
        self.refused = {ties[index]: cause for index, cause in self._tied.refused}
        self._agreed = set(ties) - self.refused.keys()
        self._motions: dict[str, Motion] = {}

    def keeps(self, frame: Frame) -> bool:
        """Return whether the map's axes are still those of a frame that some of its pieces have."""
        if (fit := self._tied.fit) is None:
            return frame.origin_lat_lon is None
        stitched_m, given_m, _ = self._anchors_in(frame.name)
        moved_m = np.abs(fit.apply(stitched_m) - given_m)[:, :2].max()
        return not are_other_axes(frame, Frame("", fit.origin_lat_lon), moved_m)

    def anchoring(self, row: int, name: str) -> Anchoring:
        """Return what one piece is told, if the map has this name."""
        network, (fit, share, shift_share, _) = self._network, self._tied
        piece, motion = network.pieces[row], self._motion(name)
        chosen = np.flatnonzero(piece.samples["anchor"])
        stitched_m = network.motions[row].apply(piece.samples["position_m"][chosen])
        flat = motion.scale * motion.rotation[:2, :2]
        added_m2 = flat @ network.covariance_m2(row, stitched_m) @ flat.T
        if fit:
            frame = Frame(name, fit.origin_lat_lon, mirrored=fit.mirrored)
            added_m2 += fit.covariance_m2(stitched_m)
        else:
            x_m, y_m, _ = motion.apply(self._middle_m).tolist()
            frame = Frame(name, stretch_sigma=self._scale_sigma, middle_m=(x_m, y_m))
        frame = replace(with_motion(frame, motion.after(network.motions[row])), scale_sigma=self._scale_sigma)
        agreed = tuple(tie for tie in piece.ties if tie in self._agreed)
        names, rows = [piece.names[each] for each in chosen], pack_anchors(motion.apply(stitched_m), added_m2)
        return Anchoring(frame, names, rows, float(share * self._growth), float(shift_share), agreed)

    def _fit_ties(self, ties: list[Tie], pieces: Ints, samples: Table) -> TieFit:
        tied = samples.copy()
        for piece, motion in enumerate(self._network.motions):
            at_m = tied["position_m"][pieces == piece] = motion.apply(samples["position_m"][pieces == piece])
            tied["bending_covariance_m2"][pieces == piece] += self._network.covariance_m2(piece, at_m)
        return TieFitter().fit(
            ties,
            tied,
            self._growth * tied["possible_m2"],
            spread_m2=self._spread_m2,
            scale_sigma=self._scale_sigma,
            tilt_sigma_rad=self._tilt_sigma_rad,
            origin=next((frame.origin_lat_lon for frame in self.frames if frame.origin_lat_lon), None),
        )

    def _fixes(self, fit: Georeference, ties: list[Tie], pieces: Ints, samples: Table) -> Fixes:
        """Return the surest of each piece's ties that agreed."""
        rows = np.argsort(sigma_m := fit.doubt * sigmas_m(ties), kind="stable")
        rows = rows[~np.isin(rows, [index for index, _ in fit.rejected])]
        rows = rows[ranks(pieces[rows]) < _SHAPING_TIES_A_PIECE]
        pieces, samples, motions = pieces[rows], samples[rows], self._network.motions
        on_earth_m = fit.apply(
            np.array(
                [motions[piece].apply(at) for piece, at in zip(pieces, samples["position_m"], strict=True)]
            )
        )
        lon_lat = np.array([(ties[row].lon, ties[row].lat) for row in rows])
        on_earth_m[:, :2] = np.column_stack(projection(fit.origin_lat_lon)(*lon_lat.T))
        # The ties of one piece share its errors.
        shared_m2 = np.maximum(np.bincount(pieces)[pieces] / 2, 1.0) * samples["shared_m2"]
        variance_m2 = MARGIN * sigma_m[rows] ** 2 + samples["position_sigma_m"] ** 2 + shared_m2
        return Fixes(
            pieces, samples["position_m"], fit.motion.inverse().apply(on_earth_m)[:, :2], variance_m2
        )

    def _motion(self, name: str) -> Motion:
        """Return the way from the network's axes to the frame's, which stays where its pieces have it."""
        if name not in self._motions:
            known = any(frame.name == name for frame in self.frames)
            stitched_m, given_m, weights = self._anchors_in(name if known else self.frames[0].name)
            if fit := self._tied.fit:
                rise_m = weights @ (given_m - fit.apply(stitched_m))[:, 2]
                self._motions[name] = Motion(shift_m=np.array([0.0, 0.0, rise_m])).after(fit.motion)
            else:
                from_m, to_m = weights @ stitched_m, weights @ given_m
                old_m, new_m = (stitched_m - from_m)[:, :2] @ [1, 1j], (given_m - to_m)[:, :2] @ [1, 1j]
                rotation = tied_axes((0.0, 0.0), float(np.angle(weights @ (new_m * old_m.conj()))), False)
                self._motions[name] = Motion(1.0, rotation, to_m - rotation @ from_m)
        return self._motions[name]

    def _anchors_in(self, name: str) -> tuple[Floats, Floats, Floats]:
        """Return the anchors of the pieces in a frame: as stitched, as given, and weights that sum to one."""
        stitched_m, given_m, weights = [], [], []
        for piece, motion in zip(self._network.pieces, self._network.motions, strict=True):
            if piece.frame.name == name:
                anchors = piece.samples[piece.samples["anchor"]]
                stitched_m.append(motion.apply(anchors["position_m"]))
                given_m.append(anchors["given_m"])
                weights += [piece.num_own / len(anchors)] * len(anchors)
        return np.concatenate(stitched_m), np.concatenate(given_m), np.array(weights) / sum(weights)


def _tied_samples(pieces: list[Piece], standing: frozenset[Tie]) -> tuple[list[Tie], Ints, Table]:
    """Return some pieces' ties, each with a piece and its `SAMPLE` there: its array's home, if possible."""
    found = {}
    for number, piece in enumerate(pieces):
        for tie, sample in zip(piece.ties, piece.tied, strict=True):
            if tie in standing and (sample["own"] or tie not in found):
                found[tie] = number, sample
    ties = sorted(found, key=lambda tie: (tie.array, tie.time or 0.0))
    numbers = np.array([found[tie][0] for tie in ties], np.int64)
    return ties, numbers, np.array([found[tie][1] for tie in ties], SAMPLE)


def _is_news(piece: Piece, anchoring: Anchoring) -> bool:
    old, new = piece.samples[piece.samples["anchor"]], anchoring.anchors
    frame = replace(anchoring.frame, tie_scale=piece.frame.tie_scale, tie_tilt=piece.frame.tie_tilt)
    if piece.given_shares is None or frames_differ(piece.frame, frame):
        return True
    old_m, new_m = (
        np.sqrt(np.trace(added_m2, axis1=1, axis2=2) / 2 + old["shared_m2"] + _FLOOR_M**2)
        for added_m2 in (old["given_m2"], new["added_m2"])
    )
    moved_m = np.abs(new["position_m"] - old["given_m"]) / [1.0, 1.0, _HEIGHT_SLACK]
    shares = np.sqrt(np.divide(piece.given_shares, (anchoring.distortion_share, anchoring.shift_share)))
    ratios = np.append(old_m / new_m, shares)
    return bool(
        (moved_m.max(axis=1) > _RESTATED_SIGMAS * np.sqrt(old["shared_m2"]) + _FLOOR_M).any()
        or ((ratios > _RESTATED_RATIO) | (ratios < 1 / _RESTATED_RATIO)).any()
    )
