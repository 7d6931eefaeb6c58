"""Finds where sounds begin: a trigger on the power in a few bands, and then a pick to the sample.

A band triggers when it is well above its background, and also above all of the last tenth of a second. The
second rule keeps a sound's own reverberation from triggering again. The pick is the split of the waveform
into a quiet and a loud part that has the least Akaike information criterion (Maeda's picker, from
seismology).
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from scipy import fft, signal

from soundfix.detect.directions import HIGHEST_HZ, LOWEST_HZ
from soundfix.model.arrays import Floats

_HOP_S = 0.004  # A frame is two hops long.
_BAND_EDGES_HZ = (LOWEST_HZ, 700.0, 2000.0, HIGHEST_HZ)
_BACKGROUND_FRAMES = 250
_RECENT_FRAMES = 25
# A sound may take this long to rise, so the newest frames are left out of the recent ones.
_RISE_FRAMES = 6
_OVER_RECENT = 4.0
_DEAD_FRAMES = 20
# The trigger looks this far past a frame, for a louder one that will show which bands hold the sound.
_PEAK_FRAMES = 4
# Whatever is this far under a sound's peak counts as quiet, so that the echo of an earlier one is not picked.
_QUIET_SHARE = 0.002
# A sound has ended when it is this far under its peak, or back within this ratio of the background.
_ENDED_SHARE = 0.03
_ENDED_OVER_BACKGROUND = 3.0
LONGEST_WAIT_S = 0.15
"""A report waits for no longer than this to learn a sound's duration."""
# Digital silence is no background to trigger against. This is the power of 16 bits' rounding.
_LEAST_POWER = 1e-10


@dataclass(frozen=True, slots=True)
class Onset:
    """The start of a sound."""

    sample: int
    """Counted from the start of the audio."""
    power: float
    """At its peak, where a square wave at full scale has 1."""
    duration_s: float


class OnsetFinder:
    """Takes audio piece by piece. Its onsets do not depend on how the audio is cut, to within a block."""

    def __init__(self, rate_hz: int, threshold_db: float) -> None:
        self._rate_hz, self._hop = rate_hz, round(_HOP_S * rate_hz)
        self._threshold = 10 ** (threshold_db / 10)
        self._window = signal.windows.hann(2 * self._hop, sym=False).astype(np.float32)
        band_of = np.digitize(fft.rfftfreq(2 * self._hop, 1 / rate_hz), _BAND_EDGES_HZ) - 1
        scale = 1 / (self._hop * float(self._window @ self._window))
        self._bands = scale * (band_of[:, None] == np.arange(len(_BAND_EDGES_HZ) - 1)).astype(np.float32)
        self._filters = [signal.butter(2, hz, "high", fs=rate_hz, output="sos") for hz in _BAND_EDGES_HZ[:-1]]
        self._powers = np.zeros((0, self._bands.shape[1]))
        self._num_frames = 0
        self._next_frame = _RECENT_FRAMES + _RISE_FRAMES

    def find(self, audio: Floats, end: int, is_last: bool = False) -> list[Onset]:
        """`audio` is (channels, samples) up to the sample `end`, and reaches back a second before the new."""
        self._add_frames(audio, end)
        first = self._num_frames - len(self._powers)
        if len(self._powers) <= _RECENT_FRAMES + _RISE_FRAMES:
            return []
        background = np.maximum(np.median(self._powers, axis=0), _LEAST_POWER)
        onsets = []
        while (frame := self._trigger(first, background)) is not None:
            ahead = self._powers[frame - first :][: round(LONGEST_WAIT_S / _HOP_S)]
            num_loud = _count_loud(ahead, background)
            if num_loud == len(ahead) < round(LONGEST_WAIT_S / _HOP_S) and not is_last:
                break
            peak = ahead[:_PEAK_FRAMES].max(axis=0)
            sample = self._pick(audio, end, frame, np.log(np.maximum(peak / background, 1.0)))
            onsets.append(Onset(sample, float(ahead[:num_loud].sum(axis=1).max()), num_loud * _HOP_S))
            self._next_frame = frame + _DEAD_FRAMES
        return onsets

    def _add_frames(self, audio: Floats, end: int) -> None:
        fresh = audio[:, audio.shape[1] - (end - self._num_frames * self._hop) :]
        if fresh.shape[1] >= len(self._window):
            frames = sliding_window_view(fresh, len(self._window), axis=1)[:, :: self._hop]
            # A microphone's constant offset would leak into the lowest band.
            spectra = fft.rfft((frames - frames.mean(axis=2, keepdims=True)) * self._window)
            powers = (spectra.real**2 + spectra.imag**2).mean(axis=0) @ self._bands
            self._powers = np.concatenate([self._powers[-_BACKGROUND_FRAMES:], powers])
            self._num_frames += len(powers)

    def _trigger(self, first: int, background: Floats) -> int | None:
        """Return the next frame that triggers, and note that none before it does."""
        start = self._next_frame - first
        powers = self._powers[start:]
        for index in np.flatnonzero((powers > self._threshold * background).any(axis=1)).tolist():
            recent = self._powers[: start + index - _RISE_FRAMES][-_RECENT_FRAMES:].max(axis=0)
            if (powers[index] > np.maximum(self._threshold * background, _OVER_RECENT * recent)).any():
                self._next_frame = first + start + index
                return self._next_frame
        self._next_frame = max(self._next_frame, self._num_frames)
        return None

    def _pick(self, audio: Floats, end: int, frame: int, log_ratios: Floats) -> int:
        """The waveform is cut off below the lowest band in which the sound stands out well."""
        sos = self._filters[int(np.argmax(log_ratios >= log_ratios.max() / 2))]
        settle, start = 4 * self._hop, (frame - 2 * _RISE_FRAMES) * self._hop
        offset = audio.shape[1] - end
        piece = audio[:, offset + start - settle : offset + (frame + 3) * self._hop]
        energy = (signal.sosfilt(sos, piece - piece[:, :1])[:, settle:] ** 2).mean(axis=0) + _LEAST_POWER
        energy += _QUIET_SHARE * energy.max()
        # The loud part ends at the peak, or its decay would pass for more of the quiet.
        energy = energy[: max(int(energy.argmax()) + self._hop // 4, (2 * _RISE_FRAMES + 1) * self._hop)]
        num_before, before = np.arange(1, len(energy)), np.cumsum(energy)[:-1]
        num_after, after = len(energy) - num_before, np.cumsum(energy[::-1])[-2::-1]
        criterion = num_before * np.log(before / num_before) + num_after * np.log(after / num_after)
        criterion[: self._hop] = math.inf
        return start + 1 + int(criterion.argmin())


def _count_loud(powers: Floats, background: Floats) -> int:
    """Return how many of these frames come before the sound's end."""
    ratios = (powers / background).max(axis=1)
    ended = ratios < np.maximum(_ENDED_SHARE * np.maximum.accumulate(ratios), _ENDED_OVER_BACKGROUND)
    ended[:_PEAK_FRAMES] = False
    return int(ended.argmax()) if ended.any() else len(powers)
