"""Carries the site's frames from one stitch to the next: their names, axes and how far they have strayed.

A frame is known by its arrays. So it keeps its name while districts solve, restart, split and merge, and gets
a new one only when its axes change, as the frame of a single calibrator does.
"""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from soundfix.calibrate.georeference.pairing import SHIFT_S
from soundfix.calibrate.georeference.tying import SAME_AXES_M, frames_differ
from soundfix.calibrate.state.sim3 import Sim3, tied_axes
from soundfix.districts.stitching.borders import fit_similarity
from soundfix.districts.stitching.pieces import Piece
from soundfix.districts.stitching.stitch import Alignment, Stitch
from soundfix.model.arrays import Floats
from soundfix.model.calibration import FRAME_LETTER, NO_ROW, SURVEY_LETTER, Frame
from soundfix.model.tables import find_rows

_ANCHOR = np.dtype([("array", "i8"), ("from_s", "f8"), ("frame", "i8"), ("position_m", "f8", 3)])

_MOVED_QUANTILE = 0.95  # The few anchors beyond it may have moved by themselves.
_WATCHED_ANCHORS = 4  # So many of each piece show how far it strays.
_STRAYED_MARGIN = 1.5  # The rim of a frame strays further than its few watched anchors do.
_STRAYED_STEP_M = 10.0  # The record is rounded down to this.


class Continuity:
    """Names the frames of one new stitch. They must be offered largest first."""

    def __init__(self, earlier: Stitch, pieces: Sequence[Piece], frame_floor: int) -> None:
        """The `pieces` are those that the earlier stitch was fitted to."""
        self._earlier, self._floor, self._numbers = earlier, frame_floor, dict(earlier.last_numbers)
        self._frames: list[Frame] = []
        tables = [np.zeros(0, _ANCHOR)]
        for piece in pieces:
            alignment, table = earlier.alignments[piece.key], np.zeros(len(piece.anchors), _ANCHOR)
            table["array"], table["from_s"] = piece.anchors["array"], piece.anchors["from_s"]
            table["position_m"] = alignment.site_from_piece(piece).apply(piece.anchors["position_m"])
            table["frame"] = alignment.frame
            tables.append(table)
        anchors = np.concatenate(tables)
        self._anchors = anchors[np.lexsort((-anchors["from_s"], anchors["array"]))]

    def frames_of(self, pieces: Sequence[Piece]) -> list[Frame]:
        """Return the earlier frames of their own kind that some pieces were in, the commonest first."""
        return [
            each for each in self.all_frames_of(pieces) if each.is_surveyed == pieces[0].frame.is_surveyed
        ]

    def tied_frames_of(self, pieces: Sequence[Piece]) -> list[Frame]:
        """Return those that are on the Earth, whose axes both kinds of map share."""
        return [each for each in self.all_frames_of(pieces) if each.origin_lat_lon]

    def all_frames_of(self, pieces: Sequence[Piece]) -> list[Frame]:
        """Return those of either kind: from ties, or from sounds."""
        votes = Counter[int]()
        for piece in pieces:
            for frame, count in Counter(self._find(piece)[0].tolist()).items():
                votes[frame] += count * piece.num_own // len(piece.anchors)
        return [self._earlier.frames[frame] for frame, _ in votes.most_common() if frame != NO_ROW]

    def untied_axes(self, pieces: Sequence[Piece], motions: Sequence[Sim3]) -> Sim3:
        """Return the level turn and the shift that leave a network where most of it was published."""
        for frame in self.frames_of(pieces):
            if frame.origin_lat_lon is None:
                now_m, then_m = self._pairs(pieces, motions, frame)
                motion, used = fit_similarity(now_m, then_m)
                rotation = tied_axes((0.0, 0.0), math.atan2(*motion.rotation[1::-1, 0]), False)
                return Sim3(1.0, rotation, then_m[used].mean(axis=0) - rotation @ now_m[used].mean(axis=0))
        return Sim3()

    def at_same_height(self, pieces: Sequence[Piece], motions: Sequence[Sim3], tying: Sim3) -> Sim3:
        """Return a network's tying with the rise that keeps its heights, of which ties say nothing."""
        for frame in (self.tied_frames_of(pieces) or self.frames_of(pieces))[:1]:
            now_m, then_m = self._pairs(pieces, motions, frame)
            return Sim3(shift_m=np.median(then_m - tying.apply(now_m), axis=0) * [0, 0, 1]).after(tying)
        return tying

    def name(self, stated: Frame, pieces: Sequence[Piece], motions: Sequence[Sim3]) -> int:
        """Add a frame that holds some pieces by these motions, and return its index."""
        earlier = self.all_frames_of(pieces) if stated.origin_lat_lon else self.frames_of(pieces)
        taken = {frame.name for frame in self._frames}
        for old in earlier[:1]:
            now_m, then_m = self._pairs(pieces, motions, old)
            moved_m = np.quantile(np.abs(now_m - then_m)[:, :2].max(axis=1), _MOVED_QUANTILE)
            has_moved = old.origin_lat_lon is not None and moved_m > SAME_AXES_M
            if old.name not in taken and old.origin_lat_lon == stated.origin_lat_lon and not has_moved:
                has_joined = len(self.all_frames_of(pieces)) > 1
                stated = replace(stated.named(old.name), num_joins=old.num_joins + has_joined)
                self._frames.append(stated if has_joined or frames_differ(old, stated) else old)
                return len(self._frames) - 1
        letter = SURVEY_LETTER if stated.is_surveyed else FRAME_LETTER
        self._numbers[letter] = max(self._numbers.get(letter, 0), self._floor) + 1
        self._frames.append(replace(stated, name=f"{letter}{self._numbers[letter]}", num_joins=0))
        return len(self._frames) - 1

    def conclude(self, pieces: Sequence[Piece], alignments: dict[tuple[int, int], Alignment]) -> Stitch:
        """Return the new stitch, once every frame is named."""
        earlier, strayed_m = self._earlier, dict[str, float]()
        first_m: dict[str, dict[int, tuple[float, float, float]]] = {frame.name: {} for frame in self._frames}
        for piece in pieces:
            alignment, watched = alignments[piece.key], piece.anchors[:_WATCHED_ANCHORS]
            name = self._frames[alignment.frame].name
            known, before_m = earlier.first_m.get(name, {}), earlier.strayed_m.get(name, 0.0)
            now_m, moved_m = alignment.site_from_piece(piece).apply(watched["position_m"]).tolist(), []
            for array, (x_m, y_m, _), was in zip(
                watched["array"].tolist(), now_m, self._find(piece)[0], strict=False
            ):
                first = first_m[name][array] = (was != NO_ROW and known.get(array)) or (x_m, y_m, before_m)
                moved_m.append(first[2] + _STRAYED_MARGIN * math.dist(first[:2], (x_m, y_m)))
            if most_m := max(
                max(moved_m) // _STRAYED_STEP_M * _STRAYED_STEP_M, strayed_m.get(name, before_m)
            ):
                strayed_m[name] = most_m
        return Stitch(tuple(self._frames), alignments, self._numbers, strayed_m, first_m)

    def _find(self, piece: Piece) -> tuple[Floats, Floats]:
        """Return the earlier frame of each of a piece's anchors, or NO_ROW, and its position there."""
        rows = find_rows(self._anchors["array"], piece.anchors["array"])
        found = np.zeros(len(rows), _ANCHOR)
        found[rows != NO_ROW] = self._anchors[rows[rows != NO_ROW]]
        same = (rows != NO_ROW) & np.isclose(found["from_s"], piece.anchors["from_s"], 0, SHIFT_S)
        return np.where(same, found["frame"], NO_ROW), found["position_m"]

    def _pairs(self, pieces: Sequence[Piece], motions: Sequence[Sim3], frame: Frame) -> tuple[Floats, Floats]:
        """Return where the anchors that were in an earlier frame are now, and where they were."""
        now_m, then_m, index = [], [], self._earlier.frames.index(frame)
        for piece, motion in zip(pieces, motions, strict=True):
            frames, positions_m = self._find(piece)
            now_m.append(motion.apply(piece.anchors["position_m"][frames == index]))
            then_m.append(positions_m[frames == index])
        return np.concatenate(now_m), np.concatenate(then_m)
