"""The direction of a sound, by steered response power over every pair of microphones (SRP-PHAT).

A plane wave from the unit vector u reaches the microphone at p earlier than the origin by u·p/c. The
cross-spectrum of microphones i and j then has the phase ω u·(p_i - p_j)/c. The steered response of a
direction is how well the measured phases agree with those. It is sought on a grid, and then refined.
"""

import math
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
from scipy import fft

from soundfix.model.arrays import Floats

Spectra = npt.NDArray[np.complexfloating]

LOWEST_HZ = 150.0  # Wind is loudest below this.
HIGHEST_HZ = 7000.0  # Air and leaves leave little above this after a few hundred metres.
# Phases are used up to this many wavelengths across the array, so that the grid resolves the main lobe.
_MOST_WAVELENGTHS = 8.0
_NUM_DIRECTIONS = 6000
# Cross-correlations are tabulated at this many points for each period of the highest frequency.
_POINTS_PER_PERIOD = 24
# An array is flat if it is thinner than this share of its width.
_FLAT_SHARE = 0.02
_DEAF_SHARE = 0.2  # A channel with less than this share of the best one's response did not hear the sound.
_NUM_REFINEMENTS = 5
_STENCIL = np.array([(across, along) for across in (-1, 0, 1) for along in (-1, 0, 1)], float)


class Bearing(NamedTuple):
    """A unit vector toward a sound, and how well the phases agree with it."""

    doa: Floats
    agreement: float
    """The weighted mean cosine of the phases' residuals: 1 for a perfect plane wave, and 0 by chance."""
    deaf: tuple[int, ...] = ()
    """The channels that did not hear it."""
    is_ambiguous: bool = False
    """Whether the others cannot tell it from another direction, since they lie in a plane or a line."""


class Beamformer:
    """Works on frames of `frame_length` samples. Cross-spectra have the shape (pairs, bins in its band)."""

    def __init__(self, microphones_m: Floats, rate_hz: int, speed_mps: float, frame_length: int) -> None:
        self._microphones_m, self._spans = microphones_m, spans(microphones_m)
        self._first, self._second = np.triu_indices(len(microphones_m), 1)
        self._baselines_s = (microphones_m[self._first] - microphones_m[self._second]) / speed_mps
        self.crossing_s = float(np.linalg.norm(self._baselines_s, axis=1).max())
        """The longest that a sound takes to cross the array."""
        highest_hz = min(HIGHEST_HZ, 0.45 * rate_hz, _MOST_WAVELENGTHS / self.crossing_s)
        bins_hz = fft.rfftfreq(frame_length, 1 / rate_hz)
        self._frame_length = frame_length
        self._band = slice(*np.searchsorted(bins_hz, [LOWEST_HZ, highest_hz]))
        self._omegas = 2 * math.pi * bins_hz[self._band]
        self._num_lags = fft.next_fast_len(math.ceil(_POINTS_PER_PERIOD * self._band.stop), real=True)
        self._up = _flat_side(microphones_m)
        self._grid = _sphere(_NUM_DIRECTIONS)
        if self._up is not None:
            self._grid = self._grid[self._grid @ self._up >= 0]
        lags = self._baselines_s @ self._grid.T * (rate_hz / frame_length * self._num_lags)
        self._lags = np.rint(lags).astype(np.intp) % self._num_lags

    def spectra(self, frames: Floats) -> Spectra:
        """Return the band's bins of frames whose last axis is time. A short frame is padded."""
        spectra: Spectra = fft.rfft(frames, self._frame_length)
        return spectra[..., self._band]

    def phases(self, spectra: Spectra) -> Spectra:
        """Return the pairs' cross-spectra with their magnitudes taken out, from (channels, bins)."""
        cross = spectra[self._first] * spectra[self._second].conj()
        phases: Spectra = cross / np.maximum(np.abs(cross), np.finfo(np.float32).tiny)
        return phases

    def pair_weights(self, weights: Floats) -> Floats:
        """Return the pairs' weights, from those of the channels."""
        return weights[self._first] * weights[self._second]

    def response(self, cross: Spectra) -> Floats:
        """Return the steered response for each direction of the grid."""
        padded = np.zeros((len(cross), self._num_lags // 2 + 1), np.complex64)
        padded[:, self._band] = cross.conj()
        correlations = fft.irfft(padded, self._num_lags) * (self._num_lags / 2)
        response: Floats = np.take_along_axis(correlations, self._lags, axis=1).sum(axis=0)
        return response

    def bearing(self, cross: Spectra, response: Floats) -> Bearing:
        """Refine the best direction of a `response`, by these weighted cross-spectra."""
        doa, step_rad = self._grid[response.argmax()], math.sqrt(4 * math.pi / _NUM_DIRECTIONS)
        for _ in range(_NUM_REFINEMENTS):
            tried = doa + step_rad * _STENCIL @ np.linalg.svd(doa[None])[2][1:]
            tried /= np.linalg.norm(tried, axis=1, keepdims=True)
            angles = ((tried @ self._baselines_s.T)[..., None] * self._omegas).astype(np.float32)
            by_pair = (cross.real * np.cos(angles) + cross.imag * np.sin(angles)).sum(axis=2)
            powers = by_pair.sum(axis=1)
            doa, step_rad = tried[powers.argmax()], step_rad / 2
        if self._up is not None:
            doa = doa - 2 * min(float(doa @ self._up), 0.0) * self._up
        agreement = float(powers.max() / max(np.abs(cross).sum(), np.finfo(np.float32).tiny))
        by_channel = np.bincount(np.append(self._first, self._second), np.tile(by_pair[powers.argmax()], 2))
        is_deaf = by_channel.clip(0) < _DEAF_SHARE * by_channel.max()
        is_ambiguous = bool(is_deaf.any()) and spans(self._microphones_m[~is_deaf]) < self._spans
        return Bearing(doa, agreement, tuple(np.flatnonzero(is_deaf).tolist()), is_ambiguous)


def spans(microphones_m: Floats) -> int:
    """Return the number of dimensions that the microphones span."""
    widths_m = np.linalg.svd(microphones_m - microphones_m.mean(axis=0), compute_uv=False)
    return int(np.count_nonzero(widths_m > _FLAT_SHARE * widths_m[0]))


def _flat_side(microphones_m: Floats) -> Floats | None:
    """A flat array hears a sound and its mirror image alike. Return the normal of its upper side."""
    if spans(microphones_m) == 3:
        return None
    normal: Floats = np.linalg.svd(microphones_m - microphones_m.mean(axis=0))[2][2]
    return normal if normal[2] >= 0 else -normal


def _sphere(count: int) -> Floats:
    """Return unit vectors that are evenly spread, on a Fibonacci spiral."""
    z = 1 - (2 * np.arange(count) + 1) / count
    turns = math.pi * (3 - math.sqrt(5)) * np.arange(count)
    return np.column_stack([np.sqrt(1 - z * z) * np.cos(turns), np.sqrt(1 - z * z) * np.sin(turns), z])
