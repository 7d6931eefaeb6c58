"""What a cell tells the site of its map: a few hundred arrays of each frame, whatever the cell's size."""

from collections.abc import Sequence

import msgspec
import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.publishing.anchors import Anchoring, Laid, Stitch, lay_frames
from soundfix.calibrate.publishing.distortion import possible_distortion
from soundfix.calibrate.publishing.unfolding import unfolded_m2
from soundfix.calibrate.state.motion import tying_of
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import Calibration, Frame
from soundfix.model.ground import measure_ground
from soundfix.model.tie import Tie

# The first five are as in `PLACEMENT`, in the cell's untied axes.
_PLACED = ("position_m", "position_sigma_m", "height_sigma_m", "bending_covariance_m2", "crest_shift_m")
SAMPLE = np.dtype(
    [
        ("position_m", "<f8", 3),
        ("position_sigma_m", "<f4"),
        ("height_sigma_m", "<f4"),
        ("bending_covariance_m2", "<f4", (2, 2)),
        ("crest_shift_m", "<f4", 2),
        ("shared_m2", "<f4"),  # on each axis: how far the cell's map may be out of shape here
        ("possible_m2", "<f4"),  # `Distortion.variance_m2`
        ("given_m", "<f8", 3),  # where the cell publishes it, or will once it has followed its stitch
        ("given_m2", "<f4", (2, 2)),  # the error that its stitch adds there
        ("own", "?"),  # the cell is its home
        ("anchor", "?"),  # one of those that cover the whole frame evenly
    ]
)

# So many anchors fix a similarity far better than the map's shape is known, and lie a few kilometres apart
# in the largest cell. The outermost array in each of some directions is one too.
_NUM_ANCHORS, _NUM_DIRECTIONS = 200, 16
_PRIME = 2**31 - 1
_NUM_PER_BORDER = 60  # on each side of it; the errors of more would add nothing, since they are shared


class Piece(msgspec.Struct, frozen=True):
    """One frame of one cell, condensed."""

    cell: int
    frame: Frame
    """That of `given_m`."""
    given_shares: tuple[float, float] | None
    """Its anchoring's shares of distortion and crest shift. None if it has no anchoring."""
    names: list[str]
    rows: bytes
    """A `SAMPLE` for each name, and then for each of `ties`."""
    ties: list[Tie]
    num_own: int
    own_middle_m: tuple[float, float, float]
    own_spread_m2: float
    """The mean squared distance of its own arrays from their middle."""
    speed_mps: float
    scale_sigma: float
    ironed_sigma: float
    """The first is the frame's own error of scale, and this is `Distortion.scale_sigma`."""
    tilt_sigma_rad: float

    @property
    def samples(self) -> Table:
        return np.frombuffer(self.rows, SAMPLE, len(self.names))

    @property
    def tied(self) -> Table:
        return np.frombuffer(self.rows, SAMPLE)[len(self.names) :]


def condense(
    calibration: Calibration,
    names: Sequence[str],
    own: Sequence[str],
    margins: Sequence[Sequence[str]],
    ties: Sequence[Tie],
    stitch: Stitch,
) -> list[Piece]:
    """Return a piece for each frame that has some of a cell's `own` arrays.

    `margins` are the arrays that it reads from each other cell. Any others have left, and their places are
    no longer kept up. `stitch` is the newest that it was given, which the calibration may not have followed.
    """
    index = {name: array for array, name in enumerate(names)}
    placements, frame_of = calibration.placements.copy(), calibration.regions["frame"]
    frame_of = frame_of[placements["region"]]
    for number, frame in enumerate(calibration.frames):
        placements[frame_of == number] = tying_of(frame).inverse().placements(placements[frame_of == number])
    is_own, *in_margins = (
        np.isin(placements["array"], [index[name] for name in group if name in index])
        for group in (own, *margins)
    )
    present = placements["until_s"] == np.inf
    anchored = lay_frames(stitch, index, placements[present], frame_of[present])
    heard = np.any([is_own, *in_margins], axis=0)
    tied = [(tie, row) for tie, row in _tied_rows(placements, index, ties) if heard[row]]
    pieces = []
    for number in np.unique(frame_of[present & is_own]).tolist():
        rows = np.flatnonzero((frame_of == number) & heard)
        cell = _Map(placements[rows], is_own[rows], names)
        chosen = cell.choose([margin[rows] & ~is_own[rows] for margin in in_margins])
        own_ties = [(tie, int(rows.searchsorted(row))) for tie, row in tied if frame_of[row] == number]
        speed_mps = calibration.regions["speed_mps"][placements["region"][rows]].mean()
        frame = calibration.frames[number]
        piece = cell.piece(calibration.cell, frame, chosen, own_ties, float(speed_mps / frame.tie_scale))
        pieces.append(_as_given(piece, *anchored[number]) if number in anchored else piece)
    return pieces


def _tied_rows(placements: Table, index: dict[str, int], ties: Sequence[Tie]) -> list[tuple[Tie, int]]:
    """Return each tie with the row of the placement that it is of, if there is one."""
    order, pairs = np.argsort(placements["array"], kind="stable"), []
    arrays, until_s = placements["array"][order], placements["until_s"]
    for tie in ties:
        if (array := index.get(tie.array)) is not None:
            rows = order[slice(*arrays.searchsorted([array, array + 1]))]
            rows = rows if tie.time is None else rows[until_s[rows] > tie.time]
            pairs += [(tie, row) for row in rows[:1].tolist()]
    return pairs


class _Map:
    """The placements of one frame, in untied axes."""

    def __init__(self, placements: Table, own: Mask, names: Sequence[str]) -> None:
        self._placements, self._present = placements, placements["until_s"] == np.inf
        self._own, self._xy_m = own, placements["position_m"][:, :2]
        self._names = [names[array] for array in placements["array"].tolist()]
        # Every cell draws the same lot for a name, so two that sample one border choose the same arrays.
        self._lots = np.array([pow(int.from_bytes(name.encode()), 17, _PRIME) for name in self._names])
        self._anchors = self._drawn(np.flatnonzero(self._present), _NUM_ANCHORS)
        turns = np.exp(2j * np.pi * np.arange(_NUM_DIRECTIONS) / _NUM_DIRECTIONS)
        outermost = (self._xy_m[self._present] @ [turns.real, turns.imag]).argmax(axis=0)
        self._anchors = np.union1d(self._anchors, np.flatnonzero(self._present)[outermost])

    def choose(self, margins: list[Mask]) -> Ints:
        """Return the anchors, some of each margin, and some of the own arrays that face it."""
        chosen, own = [self._anchors], np.flatnonzero(self._own & self._present)
        for margin in margins:
            if len(rows := np.flatnonzero(margin & self._present)):
                facing = own[np.argsort(KDTree(self._xy_m[rows]).query(self._xy_m[own])[0])[: len(rows)]]
                chosen += [self._drawn(rows, _NUM_PER_BORDER), self._drawn(facing, _NUM_PER_BORDER)]
        return np.unique(np.concatenate(chosen))

    def piece(
        self, cell: int, frame: Frame, chosen: Ints, tied: list[tuple[Tie, int]], speed_mps: float
    ) -> Piece:
        placements, rows = self._placements, np.array([*chosen, *(row for _, row in tied)])
        distortion = possible_distortion(placements)
        shared_m2 = placements["bending_covariance_m2"] + distortion.untied_m2
        shared_m2 += unfolded_m2(placements, measure_ground(placements["position_m"])[0])
        samples = np.zeros(len(rows), SAMPLE)
        for name in _PLACED:
            samples[name] = placements[name][rows]
        samples["shared_m2"] = np.trace(shared_m2[rows], axis1=1, axis2=2) / 2
        samples["possible_m2"] = distortion.variance_m2[rows]
        samples["given_m"] = tying_of(frame).apply(samples["position_m"])
        samples["own"], samples["anchor"] = self._own[rows], np.isin(rows, self._anchors)
        own_m: Floats = placements["position_m"][self._own & self._present]
        return Piece(
            cell=cell,
            frame=frame,
            given_shares=None,
            names=[self._names[row] for row in chosen.tolist()],
            rows=samples.tobytes(),
            ties=[tie for tie, _ in tied],
            num_own=len(own_m),
            own_middle_m=tuple(own_m.mean(axis=0).tolist()),
            own_spread_m2=float(own_m[:, :2].var(axis=0).sum()),
            speed_mps=speed_mps,
            scale_sigma=frame.scale_sigma,
            ironed_sigma=distortion.scale_sigma,
            tilt_sigma_rad=distortion.tilt_sigma_rad,
        )

    def _drawn(self, rows: Ints, count: int) -> Ints:
        return rows[np.argsort(self._lots[rows], kind="stable")[:count]]


def _as_given(piece: Piece, anchoring: Anchoring, laid: Laid) -> Piece:
    samples = np.frombuffer(piece.rows, SAMPLE).copy()
    samples["given_m"] = laid.motion.apply(samples["position_m"])
    samples["given_m2"] = laid.added_m2(samples["position_m"])
    shares = anchoring.distortion_share, anchoring.shift_share
    return msgspec.structs.replace(piece, frame=anchoring.frame, given_shares=shares, rows=samples.tobytes())
