"""Compares the channels of a recording, since a failed microphone may be silent, or may hiss or hum."""

import functools

import numpy as np
from scipy import signal

from soundfix.model.arrays import Floats, Mask

# All rates have this band, and a distant shot stands out in it.
_BAND_HZ = (200.0, 3800.0)
_FRAME_S = 0.008
_FRAMES_BEFORE, _FRAMES_AFTER = 40, 6
# A channel has heard a bang if that has this prominence in it, or this share of the best channel's.
_HEARD_DB, _HEARD_SHARE = 10.0, 1 / 3


def prominences_db(audio: Floats, onset: int, rate_hz: int) -> Floats:
    """Return how far a bang stands above its own background in each row of (channels, samples)."""
    length = round(_FRAME_S * rate_hz)
    piece = audio[:, onset - _FRAMES_BEFORE * length : onset + _FRAMES_AFTER * length]
    passed = signal.sosfilt(_band_pass(rate_hz), piece - piece[:, :1])
    powers = np.add.reduceat(passed**2, range(0, passed.shape[1], length), axis=1) + np.finfo(np.float32).tiny
    before, after = powers[:, :_FRAMES_BEFORE], powers[:, _FRAMES_BEFORE - 1 :]
    return np.asarray(10 * np.log10(after.max(axis=1) / np.median(before, axis=1)))


def hearing(prominences_db: Floats) -> Mask:
    """Return which channels heard a bang that has these prominences in them."""
    best_db = prominences_db.max()
    return np.asarray(prominences_db >= min(_HEARD_SHARE * best_db, best_db, _HEARD_DB))


@functools.cache
def _band_pass(rate_hz: int) -> Floats:
    return np.asarray(signal.butter(2, _BAND_HZ, "bandpass", fs=rate_hz, output="sos"))
