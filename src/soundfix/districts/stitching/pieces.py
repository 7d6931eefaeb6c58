"""What a district tells the stitcher: a few hundred arrays of each of its frames, whatever its size.

A piece is one frame of one district. Its positions are in untied axes, which are the frame's own without the
scale, tilt and reflection that the district's ties gave it. The site's ties are fitted once, by the stitcher.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from soundfix.calibrate.georeference.distortion import possible_distortion, slope_of
from soundfix.calibrate.georeference.georeference import project
from soundfix.calibrate.georeference.pairing import AMBIGUOUS, SHIFT_S, UNCONFIRMED
from soundfix.calibrate.georeference.unfolding import unfolded_m2
from soundfix.calibrate.state.sim3 import tying_of
from soundfix.districts.assignment import Assignment, in_drawn_order
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import CLOCK, NO_ROW, Calibration, Frame
from soundfix.model.tables import ranks, recast
from soundfix.model.tie import Tie

# How far a district's map may be out of shape at one placement, besides its bending. It is in the axes of
# that placement's frame, and has nothing of the ties' error.
SHAPE_ERROR = np.dtype(
    [
        ("possible_m2", "f4"),  # `Distortion.variance_m2`
        ("untied_m2", "f4", (2, 2)),  # `Distortion.untied_m2`
        ("unfolded_m2", "f4", (2, 2)),
    ]
)

# One placement of a piece. The fields without a comment are as in `PLACEMENT`.
SAMPLE = np.dtype(
    [
        ("array", "i4"),  # in the site's roster
        ("from_s", "f8"),
        ("until_s", "f8"),
        ("position_m", "f8", 3),
        ("position_sigma_m", "f4"),
        ("height_sigma_m", "f4"),
        ("bending_covariance_m2", "f4", (2, 2)),
        ("crest_shift_m", "f4", 2),
        ("possible_m2", "f4"),  # `Distortion.variance_m2`
        ("shared_m2", "f4"),  # on each axis: all of how far the map may be out of shape here
    ]
)

_NUM_ANCHORS = 48  # So many show which frame a piece was in, even after it has been cut in four.
_MOST_TIES = 256  # The mean of so many is far better than the bias that phones share.
_TRUSTED_TIES = 12  # A district that uses so many ties judges each of them as well as the whole site could.
_NEAR_SHARE = 0.9  # A solve, or a change of axes, restates more of the anchors than the rest of this.
_NEAR_BOUNDS_M = 100.0  # The error of a stitch hardly changes over this distance.
_SQUARE_M = 600.0  # One array in each such square shows well enough where two pieces hear the same sounds.
_NEAR_SQUARES = 2  # A piece that has grown by more may have reached a neighbour.
_CLOCKS_AN_ARRAY = 2  # After a reboot or a step, two districts still share the clock from before it.


@dataclass(frozen=True, slots=True, eq=False)
class Piece:
    """One frame of one district, condensed. The three tables of placements are `SAMPLE` rows."""

    district: int
    index: int
    """Of its frame, in the district's calibration."""
    frame: Frame
    anchors: Table
    """Own placements from all over it."""
    compared: Table
    """The present placements of `Assignment.compared`."""
    tied: Table
    ties: tuple[Tie, ...]
    """Of own arrays, row for row with `tied`, in an order in which any first few are a fair sample."""
    clocks: Table
    """The newest `CLOCK` rows of the compared arrays. Their `placement` is a row of `compared`."""
    num_own: int
    middle_m: Floats
    spread_m2: float
    """The mean squared distance of its own placements from `middle_m`."""
    read_spread_m2: float
    """The same of all its placements, with those of the margin."""
    bounds_m: Floats
    """(4, 2), in its frame's own axes: the least x and y of all own placements, then of the present ones,
    and the greatest of the present ones, then of all."""
    speed_mps: float
    ironed_sigma: float
    """`Distortion.scale_sigma`."""
    tilt_sigma_rad: float
    ground_m: Floats
    """(n, 3): one present own placement from each square of ground that has any."""

    @property
    def key(self) -> tuple[int, int]:
        return self.district, self.index

    def has_same_map(self, other: "Piece") -> bool:
        """Return whether two pieces differ in no more than their clocks and their air."""
        tables = ("anchors", "compared", "tied", "bounds_m", "ground_m")
        return (self.key, self.frame, self.ties) == (other.key, other.frame, other.ties) and all(
            np.array_equal(getattr(self, name), getattr(other, name)) for name in tables
        )

    def has_near_map(self, other: "Piece") -> bool:
        """Return whether one alignment will do for both for a while, since only a few arrays have changed."""
        _, mine, theirs = np.intersect1d(self.anchors["array"], other.anchors["array"], return_indices=True)
        unmoved = (self.anchors["position_m"][mine] == other.anchors["position_m"][theirs]).all(axis=1)
        return bool(
            (self.key, self.frame, self.ties) == (other.key, other.frame, other.ties)
            and unmoved.sum() >= _NEAR_SHARE * max(len(self.anchors), len(other.anchors))
            and len(other.compared) >= _NEAR_SHARE * len(self.compared)
            and len(self.ground_m) <= len(other.ground_m) + _NEAR_SQUARES
            and np.allclose(self.bounds_m, other.bounds_m, 0, _NEAR_BOUNDS_M)
        )


def condense(
    calibration: Calibration, arrays: Ints, assignment: Assignment, ties: Sequence[tuple[int, Tie]]
) -> tuple[Table, tuple[Piece, ...]]:
    """Return a `SHAPE_ERROR` for each placement, and a piece for each frame that has own placements.

    `arrays` gives the site's number for each of the calibration's, and each tie comes with the latter.
    The pieces have no clocks yet: see `with_clocks`.
    """
    placements, pieces = calibration.placements, []
    frames, errors = (
        calibration.regions["frame"][placements["region"]],
        np.zeros(len(placements), SHAPE_ERROR),
    )
    is_own, paired = assignment.owns(arrays[placements["array"]]), _pair(calibration, ties)
    for index in np.unique(frames[is_own]).tolist():
        rows, frame = np.flatnonzero(frames == index), calibration.frames[index]
        mapped, own = placements.take(rows), is_own[rows]
        mapped["position_m"] -= mapped["era_shift_m"]
        distortion = possible_distortion(mapped)
        errors["possible_m2"][rows], errors["untied_m2"][rows] = distortion.variance_m2, distortion.untied_m2
        errors["unfolded_m2"][rows] = unfolded_m2(mapped, slope_of(mapped))
        samples, present = _sampled(mapped, errors[rows], frame, arrays), mapped["until_s"] == np.inf
        standing = own & present if (own & present).any() else own
        tied = [
            (tie, int(rows.searchsorted(row))) for tie, row in paired if is_own[row] and frames[row] == index
        ]
        drawn = in_drawn_order(samples["array"][[row for _, row in tied]])[:_MOST_TIES].tolist()
        all_m, standing_m = (placements["position_m"][rows[each], :2] for each in (own, standing))
        pieces.append(
            Piece(
                assignment.district,
                index,
                frame,
                anchors=samples[standing][in_drawn_order(samples["array"][standing])[:_NUM_ANCHORS]],
                compared=samples[present & np.isin(samples["array"], assignment.compared)],
                tied=samples[[tied[each][1] for each in drawn]],
                ties=tuple(tied[each][0] for each in drawn),
                clocks=np.zeros(0, CLOCK),
                num_own=int(standing.sum()),
                middle_m=samples["position_m"][standing].mean(axis=0),
                spread_m2=float(standing_m.var(axis=0).sum()),
                read_spread_m2=float(mapped["position_m"][:, :2].var(axis=0).sum()),
                bounds_m=np.array([all_m.min(0), standing_m.min(0), standing_m.max(0), all_m.max(0)]),
                speed_mps=float(calibration.regions["speed_mps"][mapped["region"]].mean() / frame.tie_scale),
                ironed_sigma=distortion.scale_sigma,
                tilt_sigma_rad=distortion.tilt_sigma_rad,
                ground_m=_one_a_square(samples["position_m"][standing]),
            )
        )
    return errors, tuple(pieces)


def with_clocks(piece: Piece, calibration: Calibration, arrays: Ints) -> Piece:
    """Return a piece with its calibration's present clocks, which change more often than its map."""
    clocks = calibration.clocks
    wanted = np.isin(arrays[clocks["array"]], piece.compared["array"])
    wanted &= calibration.placements["until_s"][clocks["placement"]] == np.inf
    clocks = clocks[wanted & (clocks["from_array_time_s"] < clocks["until_array_time_s"])]
    clocks = clocks[np.argsort(clocks["offset_s"] - clocks["reference_array_time_s"], kind="stable")]
    clocks = clocks[ranks(clocks["array"]) < _CLOCKS_AN_ARRAY]
    clocks["array"], order = arrays[clocks["array"]], np.argsort(piece.compared["array"])
    clocks["placement"] = order[np.searchsorted(piece.compared["array"], clocks["array"], sorter=order)]
    return replace(piece, clocks=clocks)


def _sampled(placements: Table, errors: Table, frame: Frame, arrays: Ints) -> Table:
    samples = recast(placements, SAMPLE)
    samples["array"], samples["possible_m2"] = arrays[placements["array"]], errors["possible_m2"]
    samples["position_m"] = tying_of(frame).inverse().apply(placements["position_m"])
    shared_m2 = placements["bending_covariance_m2"] + errors["untied_m2"] + errors["unfolded_m2"]
    samples["shared_m2"] = np.trace(shared_m2, axis1=1, axis2=2) / 2
    return samples


def _one_a_square(positions_m: Floats) -> Floats:
    rows = np.unique(positions_m[:, :2] // _SQUARE_M @ [1, 1j], return_index=True)[1]
    return np.asarray(positions_m[rows].round().astype(np.float32))


def _pair(calibration: Calibration, ties: Sequence[tuple[int, Tie]]) -> list[tuple[Tie, int]]:
    """Return the ties that the site should judge, each with the row of the placement that it is a fix of."""
    placements, causes, pairs = calibration.placements, {}, []
    for array, rejection, lat, lon in calibration.ties[["array", "rejection", "lat", "lon"]].tolist():
        causes[array, lat, lon] = "" if rejection == NO_ROW else calibration.rejected_ties[rejection][1]
    is_trusted = (calibration.ties["rejection"] == NO_ROW).sum() >= _TRUSTED_TIES
    rows_of: dict[int, list[int]] = {}
    for row in np.argsort(placements["from_s"], kind="stable").tolist():
        rows_of.setdefault(int(placements["array"][row]), []).append(row)
    for array, tie in ties:
        cause, rows = causes.get((array, tie.lat, tie.lon)), rows_of.get(array, [])
        if cause in (UNCONFIRMED, AMBIGUOUS) or (cause and is_trusted):
            continue
        if cause == "" and len(rows) > 1:
            rows = [rows[np.argmin([_miss_m(calibration, row, tie) for row in rows])]]
        elif cause != "" and tie.time is not None:
            spans_s = zip(rows, placements[["from_s", "until_s"]][rows].tolist(), strict=True)
            rows = [row for row, (from_s, until_s) in spans_s if from_s - SHIFT_S <= tie.time < until_s]
        pairs += [(tie, row) for row in rows[:1]]
    return pairs


def _miss_m(calibration: Calibration, row: int, tie: Tie) -> float:
    """Return how far a tie is from a placement, by the district's own fit."""
    placement = calibration.placements[row]
    origin = calibration.frames[calibration.regions["frame"][placement["region"]]].origin_lat_lon
    return abs(project(origin, [tie])[0] - complex(*placement["position_m"][:2])) if origin else math.inf
