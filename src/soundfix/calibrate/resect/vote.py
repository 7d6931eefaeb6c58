"""First guesses at a placement, from the votes of pairs of a report and a sound.

Given the array's clock, the time from a sound to a report is a range. Given its heading too, the report's
bearing makes that a point. So each pair votes for one point at each heading, and true pairs agree. A place
is charged for every sound that an array there should have heard, so a busy district does not win by chance.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from scipy import fft
from scipy.spatial import KDTree

from soundfix.calibrate.resect.case import Guess, RoughClock
from soundfix.calibrate.resect.fit import EARSHOT, heard_share
from soundfix.calibrate.resect.level import levelling
from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Floats, Table
from soundfix.model.jit import compiled

# A vote falls on the four cells around its point. That spans what a step of heading and a bearing's own
# error move it by, at the usual range.
_CELLS_A_RANGE = 6.5
_NUM_HEADINGS = 36
_VOTING_RANGES = (0.1, 1.4)  # in half ranges: a nearer sound is too steep, and a further one too vague
_BEARING_WIDTH_RAD = 0.25  # within which a true pair's bearing lies, at the nearest heading
_CAUGHT_SHARE = 0.6  # of the true pairs, those whose votes fall on the pile
_CHANCE_SHARE = 0.15  # of the wary rate that a fit assumes: a vote only has to rank places
_LAG_SIGMAS = 2.0  # clocks are tried this far each way from the rough one
_LEAST_SCORE = 12.0  # in nats; 49 in 50 piles that lead to a placement have more
_APART_CELLS = 2.5  # nearer piles are one
_HEIGHT_SOUNDS = 5  # a guess is as high as this many nearest sounds

_PAIR = np.dtype([(name, "f4") for name in ("column", "row", "ahead", "aside", "gain")], align=True)
_PILE = np.dtype([("score", "f4"), ("heading_rad", "f4"), ("lag_s", "f4"), ("side", "f4")], align=True)


class Scope(NamedTuple):
    """What a search tries, besides every heading."""

    clock: RoughClock
    upside_down: bool = True
    """Whether to try that too."""
    centre_m: Floats | None = None
    reach_m: float = 0.0
    """How far from the centre, if there is one."""
    sigma_m: float = 0.0
    """If the centre is a known place, its error on each level axis."""


class Atlas:
    """One frame's landmarks on a grid, made once for all the arrays that are sought among them."""

    def __init__(self, landmarks: Table) -> None:
        self.landmarks = landmarks
        self.num_votes = self.num_fitted = 0
        """Votes cast and reports fitted so far, as measures of work."""
        range_m, xy_m = float(landmarks["half_range_m"].mean()), landmarks["position_m"][:, :2]
        self.cell_m = range_m / _CELLS_A_RANGE
        self.cell_s = self.cell_m / float(landmarks["speed_mps"].mean())
        self._earshot_m = EARSHOT * float(landmarks["half_range_m"].max())
        self._corner_m = xy_m.min(axis=0) - self._earshot_m
        self._tree = KDTree(xy_m, leafsize=64, balanced_tree=False, compact_nodes=False)
        self._times_s = np.ascontiguousarray(landmarks["time_s"])
        self._weight_before = np.concatenate([[0.0], np.cumsum(landmarks["weight"], dtype=float)])

        sounded = np.zeros(((xy_m.max(axis=0) + self._earshot_m - self._corner_m) // self.cell_m).astype(int))
        np.add.at(sounded, tuple(np.rint(self._cells(xy_m)).astype(int).T), landmarks["weight"])
        steps = np.arange(-round(EARSHOT * _CELLS_A_RANGE), round(EARSHOT * _CELLS_A_RANGE) + 1)
        heard = heard_share(np.hypot(steps[:, None], steps) / _CELLS_A_RANGE)
        self._audible = _convolved(sounded, heard).astype(np.float32)

    def near(self, position_m: Floats) -> Table:
        """Return the landmarks that an array there could hear."""
        rows = self._tree.query_ball_point(position_m[:2], self._earshot_m, return_sorted=True)
        return self.landmarks.take(np.array(rows, np.int64))

    def luck(self, scope: Scope) -> float:
        """Return the log of the number of places and clocks that a search tries."""
        cells = self._audible.size if scope.centre_m is None else (1 + 2 * scope.reach_m / self.cell_m) ** 2
        return math.log(cells * len(self._lags_s(scope.clock)))

    def guesses(self, heard: Table, scope: Scope) -> Iterator[Guess]:
        """Yield the placements and clocks of the piles, highest first."""
        heard = heard[heard["doa"].any(axis=1)]
        if not len(heard):
            return
        level_from_array = levelling(heard["doa"])
        piles = self._vote(heard, heard["doa"] @ level_from_array.T, scope)
        cells = np.argwhere(piles["score"] > _LEAST_SCORE)
        if scope.centre_m is not None:
            away = np.abs(cells - self._cells(scope.centre_m[:2])).max(axis=1, initial=0)
            cells = cells[away <= scope.reach_m / self.cell_m + 1]
        cells = cells[np.argsort(-piles["score"][tuple(cells.T)], kind="stable")]
        while len(cells):
            _, heading_rad, lag_s, side = piles[tuple(cells[0])].tolist()
            cos, sin = math.cos(heading_rad), math.sin(heading_rad)
            turn = np.array([[cos, -sin, 0], [sin, cos, 0], [0, 0, 1]]) * [1, side, side]
            clock = float(heard["array_time_s"][len(heard) // 2]), scope.clock.offset_s + lag_s, 0.0
            yield Guess(self._on_ground(cells[0]), turn @ level_from_array, *clock)
            cells = cells[np.linalg.norm(cells - cells[0], axis=1) > _APART_CELLS]

    def clock_sigma_s(self, scope: Scope) -> float:
        """Return how far a guess's clock may be out. One of several that were tried is a step out at best."""
        return math.hypot(scope.clock.sigma_s, self.cell_s * (len(self._lags_s(scope.clock)) > 1))

    def _vote(self, heard: Table, level: Floats, scope: Scope) -> Table:
        """Return each cell's highest `_PILE`."""
        time_s = heard["array_time_s"] - scope.clock.offset_s
        azimuth_rad = np.arctan2(level[:, 1], level[:, 0])
        flight_s = self._earshot_m / self.cell_m * self.cell_s
        first, stop = self._weight_before[np.searchsorted(self._times_s, [time_s[0] - flight_s, time_s[-1]])]
        charge = self._audible * np.float32(_CAUGHT_SHARE * (stop - first) / self._weight_before[-1])
        piles = np.zeros(charge.shape, _PILE)
        for lag_s in self._lags_s(scope.clock):
            spans = np.searchsorted(self._times_s, [time_s - lag_s - flight_s, time_s - lag_s])
            room = np.empty(np.diff(spans, axis=0).sum(), _PAIR)
            pairs = _pair(
                heard, time_s - lag_s, azimuth_rad, spans, self.landmarks, self._corner_m, self.cell_m, room
            )
            for side in (1.0, -1.0)[: 1 + scope.upside_down]:
                _pile_up(pairs, side, lag_s, charge, piles)
                self.num_votes += _NUM_HEADINGS * len(pairs)
        return piles

    def _lags_s(self, clock: RoughClock) -> Floats:
        steps = round(_LAG_SIGMAS * clock.sigma_s / self.cell_s)
        return self.cell_s * np.arange(-steps, steps + 1.0)

    def _cells(self, xy_m: Floats) -> Floats:
        return np.asarray((xy_m - self._corner_m) / self.cell_m)

    def _on_ground(self, cell: Floats) -> Floats:
        xy_m = self._corner_m + self.cell_m * cell
        nearest = self._tree.query(xy_m, range(1, min(_HEIGHT_SOUNDS, len(self.landmarks)) + 1))[1]
        return np.append(xy_m, self.landmarks["position_m"][nearest, 2].mean())


def _convolved(grid: Floats, square: Floats) -> Floats:
    """Return a grid convolved with a square of odd size. `scipy.signal` would take a second to import."""
    shape, half = [fft.next_fast_len(size + len(square) - 1, True) for size in grid.shape], len(square) // 2
    whole = fft.irfft2(fft.rfft2(grid, shape) * fft.rfft2(square, shape), shape)
    return np.asarray(whole[half : half + grid.shape[0], half : half + grid.shape[1]])


@compiled
def _pair(
    heard: Table,
    time_s: Floats,
    azimuth_rad: Floats,
    spans: Table,
    landmarks: Table,
    corner_m: Floats,
    cell_m: float,
    room: Table,
) -> Table:
    """Return a `_PAIR`, in cells, for each report and each landmark in its span that it could have heard."""
    count = 0
    for i in range(len(heard)):
        cos, sin = math.cos(azimuth_rad[i]), math.sin(azimuth_rad[i])
        for j in range(spans[0, i], spans[1, i]):
            landmark, pair = landmarks[j], room[count]
            range_m = (time_s[i] - landmark["time_s"]) * landmark["speed_mps"]
            if _VOTING_RANGES[0] < range_m / landmark["half_range_m"] < _VOTING_RANGES[1]:
                pair["column"] = (landmark["position_m"][0] - corner_m[0]) / cell_m
                pair["row"] = (landmark["position_m"][1] - corner_m[1]) / cell_m
                pair["ahead"], pair["aside"] = cos * range_m / cell_m, sin * range_m / cell_m
                pair["gain"] = _gain(heard[i], landmark, range_m, 2 * cell_m)
                count += 1
    return room[:count]


@kernel
def _gain(heard: Table, landmark: Table, range_m: float, width_m: float) -> float:
    """Return the log-likelihood ratio that a pair adds to a pile of this width."""
    chance = _CHANCE_SHARE * heard["chance_hz"] * width_m / landmark["speed_mps"]
    chance *= math.sqrt(_BEARING_WIDTH_RAD**2 + (width_m / range_m) ** 2)
    ratio = _CAUGHT_SHARE * heard_share(range_m / landmark["half_range_m"]) / chance
    return float(landmark["weight"] * math.log(1 + ratio))


@compiled
def _pile_up(pairs: Table, side: float, lag_s: float, charge: Table, piles: Table) -> None:
    """Cast the pairs' votes at each heading, and keep each cell's best pile."""
    rows = np.uint64(charge.shape[1])
    charges, best = charge.reshape(-1), piles.reshape(-1)
    sums, cells = np.zeros(len(charges), np.float32), np.empty(len(pairs), np.uint64)
    around = (np.uint64(0), np.uint64(1), rows, rows + np.uint64(1))
    for step in range(_NUM_HEADINGS):
        heading_rad = step * math.tau / _NUM_HEADINGS
        cos, sin = math.cos(heading_rad), math.sin(heading_rad)
        for k in range(len(pairs)):
            pair = pairs[k]
            column = pair["column"] - cos * pair["ahead"] + side * sin * pair["aside"]
            row = pair["row"] - sin * pair["ahead"] - side * cos * pair["aside"]
            cells[k] = np.uint64(np.int64(column)) * rows + np.uint64(np.int64(row))
            for beside in around:
                sums[cells[k] + beside] += pair["gain"]
        for first in cells:
            for beside in around:
                cell = first + beside
                score, sums[cell] = sums[cell] - charges[cell], 0.0
                if score > _LEAST_SCORE and score > best[cell]["score"]:
                    pile = best[cell]
                    pile["score"], pile["heading_rad"] = score, heading_rad
                    pile["lag_s"], pile["side"] = lag_s, side
