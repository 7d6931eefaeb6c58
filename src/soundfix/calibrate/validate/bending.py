"""Measures a smooth bend of the map from the residuals of matched reports.

A bend has no edge, so every report is still matched. But it stretches, turns and shears each patch of the map
by its own small amount, which is the patch's strain. A turned patch hears every bearing to one side, and a
sheared one hears sounds early along one axis and late along the other. One smooth field of displacements is
fitted to all the strains. So a wide bend shows even where no patch stands out from its neighbours.
"""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.georeference.distortion import patches_of
from soundfix.calibrate.resect.case import LANDMARK
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.sound_reservoir import spot_weights
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.compiler.small_matrices import invert
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import compiled
from soundfix.model.measurement import student_weight
from soundfix.model.tables import recast, rows_of, stable_order, widened

_MEMORY_REPORTS = 10.0  # An array's residuals fade over so many reports, which is 15 s at peak.
_DOF = 4.0  # the tails of onset errors and of bearings
_LEAST_ARRAYS = 40  # In a smaller frame every patch hears the same sounds, so their strains are not separate.
_NEAREST_M = 20.0  # Within this range, the slopes of a bearing mean nothing.
_SOUND_PRECISION = (100.0**-2, 100.0**-2, 1.0)  # about the associator's answer; metres and seconds
_VAGUE_STRAIN = 0.1  # This is the sigma of a strain that no report has measured.
# Hills and uneven air give a right map these strains. A front of cold air looks like a stretch.
_USUAL_STRAINS = np.array([0.004, 0.001, 0.001, 0.001])
# The prior sigmas of the strain of a mode that spans the frame, and of a bump.
_WIDE_STRAIN = 0.01
_BUMP_STRAIN = 0.002
_MOST_BUMPS = 32  # of the narrowest, which are then about 2.5 km apart in a district
_BUMPS_PER_WIDER = 4
_BUMP_RADII = 2.0  # A bump is this many times as wide as the ground that it stands for.
_SAME_PLACE_M = 50.0  # The modes are kept until an array has left such a cell.
_REWEIGHTINGS = 2
_WILD_MISFIT = 8.0  # A patch whose four squared sigmas sum to more, as at a crack, counts for less.
# A frame is bent if some patch has moved by this many sigmas, and this far. Right maps reach 2.5 sigmas.
_BENT_SIGMAS = 3.5
_BENT_M = 4.0
# The fit finds a third to three quarters of a bend, since its worst reports are not matched. It finds still
# less at first, so the peak of any bend gets at least this sigma.
_MARGIN = 1.5
_LEAST_PEAK_M = 22.0

# The normal equations of a strain: its stretch, its turn, and its two shears. The last column is the score.
_SUMS = np.dtype([("equations", "f8", (4, 5))])


class _Modes(NamedTuple):
    """The ways in which a frame may bend, each at one sigma."""

    known: bytes
    """Where its arrays were."""
    patch: Ints
    """By array."""
    shifts_m: Floats
    """(patches, modes), as complex numbers, and without a similarity."""
    strains: Floats
    """(patches, 4, modes)."""


class Bending:
    """Keeps the evidence of the newest sounds, each with the array that was nearest to it."""

    def __init__(self, working_map: WorkingMap) -> None:
        self._working_map, self._sums = working_map, np.zeros(0, _SUMS)
        self._modes: dict[int, _Modes] = {}
        """By frame."""

    def note(self, trusted: Association) -> None:
        """Take sounds that are surely real, with only their own reports."""
        working_map, sounds = self._working_map, trusted.sounds
        sums = self._sums = widened(self._sums, len(working_map.arrays))
        arrays, sound = trusted.reports["array"].astype(np.int64), trusted.matches["sound"]
        sums["equations"] *= np.exp(-np.bincount(arrays, minlength=len(sums)) / _MEMORY_REPORTS)[
            :, None, None
        ]
        places, order = recast(sounds, LANDMARK), stable_order(sound)
        _add_sounds(
            trusted.matches,
            sounds["position_m"][sound]
            - working_map.placements["position_m"][trusted.placements(working_map)],
            arrays,
            order,
            np.searchsorted(sound[order], np.arange(len(sounds) + 1)),
            working_map.regions["speed_mps"][sounds["region"]],
            spot_weights(places, places, per_spot=1),
            sums,
        )

    def sigmas_m(self) -> Floats:
        """Return, by array, the error on each axis that a bend gives it, or 0 where none shows."""
        working_map, frames = self._working_map, self._working_map.frame_of_arrays()
        self._sums, sigmas_m = widened(self._sums, len(frames)), np.zeros(len(frames))
        for frame in working_map.frames():
            if len(arrays := np.flatnonzero(frames == frame)) >= _LEAST_ARRAYS:
                placements = rows_of(working_map.placements, working_map.arrays["placement"][arrays])
                known = (placements["position_m"] // _SAME_PLACE_M).tobytes()
                if frame not in self._modes or self._modes[frame].known != known:
                    self._modes[frame] = _modes(known, placements)
                sigmas_m[arrays] = _sigmas_m(self._modes[frame], self._sums["equations"][arrays])
        return sigmas_m


def _sigmas_m(modes: _Modes, equations: Floats) -> Floats:
    shifts_m, sigmas = _measure(modes, equations)
    if not (peak_m := np.max(shifts_m * (sigmas > _BENT_SIGMAS))) > _BENT_M:
        return np.zeros(len(equations))
    # Ties, or the fit of the frame to the ground, spread some of any bend over the whole frame.
    spread_m = np.hypot(shifts_m, np.sqrt(np.mean(shifts_m**2)))
    return np.asarray(spread_m[modes.patch] * max(_MARGIN, _LEAST_PEAK_M / peak_m))


def _measure(modes: _Modes, equations: Floats) -> tuple[Floats, Floats]:
    """Return how far a bend has moved each patch, in metres and in sigmas of its noise."""
    _, patch, shifts_m, slopes = modes
    summed = np.zeros((patch.max() + 1, *equations.shape[1:]))
    np.add.at(summed, patch, equations)
    covariance = np.linalg.inv(summed[:, :, :4] + np.eye(4) / _VAGUE_STRAIN**2)
    strains = np.matvec(covariance, summed[:, :, 4])
    strains[:, :2] -= np.median(strains[:, :2], axis=0)
    whiten = np.linalg.inv(np.linalg.cholesky(covariance + np.diag(_USUAL_STRAINS**2)))
    design, strains, roots = whiten @ slopes, np.matvec(whiten, strains), np.ones((len(summed), 1))
    for _ in range(_REWEIGHTINGS):
        rows = (design * roots[:, :, None]).reshape(strains.size, -1)
        inverse = np.linalg.inv(rows.T @ rows + np.eye(rows.shape[1]))
        amounts = inverse @ (rows.T @ (strains * roots).ravel())
        misfit = np.sum((strains - design @ amounts) ** 2, axis=1, keepdims=True)
        if misfit.max() < _WILD_MISFIT:
            break
        roots = np.sqrt(_WILD_MISFIT / misfit.clip(_WILD_MISFIT))
    noise_m2 = np.vecdot(shifts_m, shifts_m @ (inverse - inverse @ inverse)).real / 2
    moved_m = np.abs(shifts_m @ amounts)
    return moved_m, moved_m / np.sqrt(noise_m2.clip(1e-9))


def _modes(known: bytes, placements: Table) -> _Modes:
    """They are polynomials over the whole frame, and bumps of several widths."""
    patch, xy_m = patches_of(placements, fewest=1), placements["position_m"][:, :2] @ [1, 1j]
    count, radius_m = int(patch.max()) + 1, float(np.std(xy_m))
    places_m = _middles_m(patch, xy_m)
    z = (places_m - xy_m.mean()) / radius_m
    zeros, ones = np.zeros(count), np.ones(count)
    # Of a shift u(z), du/dz is the stretch and the turn, and du/d(conj z) is the two shears.
    modes = _WIDE_STRAIN * np.array(
        [
            (radius_m * z, ones, zeros),
            (radius_m * z.conj(), zeros, ones),
            (radius_m * z**2 / 2, z, zeros),
            (radius_m * z * z.conj() / 2, z.conj() / 2, z / 2),
            (radius_m * z.conj() ** 2 / 2, zeros, z.conj()),
        ]
    )
    num_bumps = min(count, _MOST_BUMPS)
    while num_bumps >= _BUMPS_PER_WIDER:
        centres_m = _middles_m(area := patch * num_bumps // count, xy_m)
        width_m = _BUMP_RADII * np.sqrt(np.mean(np.abs(xy_m - centres_m[area]) ** 2)) + _NEAREST_M
        arms = (places_m - centres_m[:, None]) / width_m
        bumps = _BUMP_STRAIN * np.exp(-(np.abs(arms) ** 2) / 2)
        level = np.stack([width_m * bumps, -arms.conj() * bumps / 2, -arms * bumps / 2], axis=1)
        modes, num_bumps = np.concatenate([modes, level]), num_bumps // _BUMPS_PER_WIDER
    shifts_m, turning, shearing = np.concatenate([modes, 1j * modes]).transpose(1, 2, 0)
    similarity = np.linalg.qr(np.column_stack([ones, z])).Q
    shifts_m = shifts_m - similarity @ (similarity.conj().T @ shifts_m)
    strains = np.stack([turning.real, turning.imag, shearing.real, shearing.imag], axis=1)
    return _Modes(known, patch, shifts_m, strains)


def _middles_m(groups: Ints, xy_m: Floats) -> Floats:
    sums_m = np.bincount(groups, xy_m.real) + 1j * np.bincount(groups, xy_m.imag)
    return np.asarray(sums_m / np.bincount(groups))


@compiled
def _add_sounds(
    matches: Table,
    paths_m: Floats,
    arrays: Ints,
    order: Ints,
    starts: Ints,
    speeds_mps: Floats,
    weights: Floats,
    sums: Table,
) -> None:
    """Add what each sound says of the strain round it, once its own place and time are eliminated."""
    # A row has the slopes by the strain, the residual, and the slopes by the sound's place and time.
    rows, normal, own = np.zeros((2, 8)), np.zeros((8, 8)), np.zeros((3, 3))
    for j in range(len(weights)):
        normal[:], nearest, slowness = 0.0, order[starts[j]], 1 / speeds_mps[j]
        for i in order[starts[j] : starts[j + 1]]:
            match, x_m, y_m = matches[i], paths_m[i, 0], paths_m[i, 1]
            nearest = i if match["range_m"] < matches[nearest]["range_m"] else nearest
            level_m2 = x_m**2 + y_m**2 + _NEAREST_M**2
            cosine, sine = (x_m**2 - y_m**2) / level_m2, 2 * x_m * y_m / level_m2
            by_range = slowness / max(match["range_m"], _NEAREST_M)
            flight_s = level_m2 * by_range
            rows[0, 0], rows[0, 2], rows[0, 3] = flight_s, flight_s * cosine, flight_s * sine
            rows[0, 5], rows[0, 6], rows[0, 7] = x_m * by_range, y_m * by_range, 1.0
            rows[1, 1], rows[1, 2], rows[1, 3] = 1.0, -sine, cosine
            rows[1, 5], rows[1, 6] = -y_m / level_m2, x_m / level_m2
            for part in range(2):
                residual, sigma = match["residual"][part], match["sigma"][part]
                if 0 < sigma < np.inf and np.isfinite(residual):
                    rows[part, 4] = residual
                    precision = student_weight((residual / sigma) ** 2, 1.0, _DOF) / sigma**2
                    for a in range(8):
                        for b in range(8):
                            normal[a, b] += precision * rows[part, a] * rows[part, b]
        for a in range(3):
            for b in range(3):
                own[a, b] = normal[5 + a, 5 + b] + (a == b) * _SOUND_PRECISION[a]
        invert(own, 3)
        equations = sums[arrays[nearest]]["equations"]
        for a in range(4):
            for b in range(5):
                left = normal[a, b]
                for c in range(3):
                    for d in range(3):
                        left -= normal[a, 5 + c] * own[c, d] * normal[5 + d, b]
                equations[a, b] += weights[j] * left
