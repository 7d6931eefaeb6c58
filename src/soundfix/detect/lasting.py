"""Follows a sound that goes on, such as a running saw, by its steady direction and not by its level.

Only the imaginary part of the pairs' coherence is used. Wind, rain, reverberation and electrical hum come
from no one side, so their coherence is real, however loud they are. A saw is therefore found even if it was
already running when the audio began.
"""

import math
from collections import deque
from typing import NamedTuple

import numpy as np
from scipy import signal

from soundfix.detect.directions import Beamformer, Bearing, Spectra
from soundfix.model.arrays import Floats

# A direction must hold in two successive spans of this many frames, which no bang does.
FRAMES_PER_SPAN = 10
# Chance reaches about 4.5 standard deviations in one span, somewhere on the grid.
_LEAST_SIGMAS = 7.0


class Steady(NamedTuple):
    """What was heard in the last two spans."""

    bearing: Bearing
    power: float
    """Of the part that came from that direction."""


class LastingFinder:
    """Takes one frame of each block of audio."""

    def __init__(self, beamformer: Beamformer, frame_length: int) -> None:
        self._beamformer = beamformer
        self._window = signal.windows.hann(frame_length, sym=False).astype(np.float32)
        self._frames: list[Floats] = []
        self._spans: deque[tuple[Spectra, Floats, Floats]] = deque(maxlen=2)

    def add(self, audio: Floats) -> bool:
        """Take the newest frame of (channels, samples). Return whether it completes a span."""
        self._frames.append(audio[:, -len(self._window) :] * self._window)
        if len(self._frames) < FRAMES_PER_SPAN:
            return False
        spectra, self._frames = self._beamformer.spectra(np.array(self._frames)), []
        coherence = np.mean([self._beamformer.phases(frame) for frame in spectra], axis=0)
        # A random phase's sine has the variance 1/2, and so has that of the steering phase.
        sigma = math.sqrt(coherence.size / (4 * FRAMES_PER_SPAN))
        sigmas = self._beamformer.response(1j * coherence.imag) / sigma
        scale = 2 / (len(self._window) * float(self._window @ self._window))
        self._spans.append((coherence, sigmas, scale * np.median(np.abs(spectra) ** 2, axis=(0, 1))))
        return True

    def steady(self) -> Steady | None:
        """Return the strongest source that both of the last two spans had, if there is one."""
        if len(self._spans) < 2:
            return None
        (earlier, earlier_sigmas, _), (later, later_sigmas, powers) = self._spans
        sigmas = np.minimum(earlier_sigmas, later_sigmas)
        if sigmas.max() < _LEAST_SIGMAS:
            return None
        coherence = (earlier + later) / 2
        bearing = self._beamformer.bearing(coherence * np.abs(coherence) ** 2, sigmas)
        return Steady(bearing, float(powers @ np.abs(coherence).mean(axis=0)))
