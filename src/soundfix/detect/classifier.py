"""The default classifier: a small convolutional network that tells shots and saws from other sounds.

It hears only 100 to 3,800 Hz, which every supported rate has, and which is all that is left of a distant
sound. It does not know a sound's level, since an array knows no range. `bench/audio/train.py` makes the
weights, and `classifier-credits.md` names the recordings that they were learned from.
"""

import functools
from importlib import resources

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from scipy import fft

from soundfix.detect.channels import hearing, prominences_db
from soundfix.model.arrays import Floats

CLIP_S = 2.56
"""How much audio a classifier gets."""
AFTER_ONSET_S = 0.64
"""How much of that follows a bang's onset. The bang's report waits for this long."""
NUM_FRAMES, NUM_BANDS = 256, 48
STRIDES = ((2, 2), (2, 2), (1, 1), (1, 2), (2, 1), (1, 1), (1, 1))
"""Of each convolution, in time and in frequency."""
NUM_PLANAR = 4
"""So many convolutions slide along both axes. The later ones take all frequencies at once."""

# The long frame parts an engine's harmonics, and the short one shows how fast a sound rises.
_FRAMES_S = (0.032, 0.012)
_LOWEST_HZ, _HIGHEST_HZ = 100.0, 3800.0
_MEL_KNEE_HZ = 900.0
_RANGE = 1e-6
"""Power is cut off this far below the clip's peak."""
_BACKGROUND_PERCENTILE = 20
# The site can doubt a false shot by its level, but nothing brings back a missed one.
_SHOT_LOG_ODDS = -0.5
# A lasting sound is judged every few seconds, so a saw can afford a high bar, and a cow gets many tries.
_SAW_LOG_ODDS = 3.0


def shot_or_other(samples: Floats, rate_hz: int) -> str:
    """Label a bang that begins `AFTER_ONSET_S` before the end of (samples, channels)."""
    has_heard = hearing(prominences_db(samples.T, len(samples) - round(AFTER_ONSET_S * rate_hz), rate_hz))
    return "gunshot" if log_odds(samples[:, has_heard], rate_hz)[0] > _SHOT_LOG_ODDS else "other"


def saw_or_other(samples: Floats, rate_hz: int) -> str:
    """Label a sound that goes on to the end of (samples, channels)."""
    return "chainsaw" if log_odds(samples, rate_hz)[1] > _SAW_LOG_ODDS else "other"


def log_odds(samples: Floats, rate_hz: int) -> Floats:
    """Return those of a shot and of a saw."""
    weights, planes = _weights(), spectrogram(samples, rate_hz)
    for layer, (time_step, band_step) in enumerate(STRIDES):
        if layer == NUM_PLANAR:
            planes = planes.reshape(len(planes), 1, -1)
        kernel = weights[f"kernel{layer}"]
        size = kernel.shape[2:]
        padded = np.pad(planes, [(size[0] // 2,) * 2, (size[1] // 2,) * 2, (0, 0)])
        patches = sliding_window_view(padded, size, axis=(0, 1))[::time_step, ::band_step]
        planes = np.maximum(
            np.tensordot(patches, kernel, ((2, 3, 4), (1, 2, 3))) + weights[f"bias{layer}"], 0
        )
    steps = planes[:, 0]
    onset = round(len(steps) * (1 - AFTER_ONSET_S / CLIP_S))
    summary = np.concatenate([steps[onset + 1], steps.mean(axis=0), steps.max(axis=0)])
    odds: Floats = weights["kernel_out"] @ summary + weights["bias_out"]
    return odds


def spectrogram(samples: Floats, rate_hz: int) -> Floats:
    """Return (frames, bands, 3): the level in long frames, in short ones, and over the background."""
    # Of three or more microphones, one that has failed is the quietest or the loudest.
    wave = samples[:, np.argsort([channel.var() for channel in samples.T])[samples.shape[1] // 2]]
    fine, brief = (_powers(wave, rate_hz, frame_s) for frame_s in _FRAMES_S)
    floor = _RANGE * fine.max() + np.finfo(np.float32).tiny
    # Before a recording's start and after its end there is no audio, which must not pass for a quiet.
    is_audio = fine.any(axis=1) | ~fine.any()
    background = np.percentile(fine[is_audio], _BACKGROUND_PERCENTILE, axis=0)
    fine[~is_audio] = brief[~is_audio] = 2 * background
    over_background = np.log10((fine + floor) / (background + floor))
    planes = [
        np.log10(fine / floor + 1) / 2 - 1.5,
        np.log10(brief / floor + 1) / 2 - 1.5,
        over_background / 1.5,
    ]
    return np.stack(planes, axis=2).astype(np.float32)


def _powers(wave: Floats, rate_hz: int, frame_s: float) -> Floats:
    window, bands = _filters(rate_hz, frame_s)
    length, hop = len(window), CLIP_S * rate_hz / NUM_FRAMES
    starts = (len(wave) - hop * np.arange(NUM_FRAMES, 0, -1)).round().astype(int).clip(0)
    frames = sliding_window_view(np.pad(wave, (length // 2, length), "edge"), length)[starts]
    spectra = fft.rfft((frames - frames.mean(axis=1, keepdims=True)) * window)[:, : len(bands)]
    powers: Floats = (spectra.real**2 + spectra.imag**2) @ bands
    return powers


@functools.cache
def _filters(rate_hz: int, frame_s: float) -> tuple[Floats, Floats]:
    """Return a window, and the weight of each frequency in each band. White noise is level at any rate."""
    length = round(frame_s * rate_hz)
    window = np.hanning(length + 1)[:-1]
    hz = np.arange(round(4000 * frame_s)) * rate_hz / length
    centres_hz = np.geomspace(_LOWEST_HZ + _MEL_KNEE_HZ, _HIGHEST_HZ + _MEL_KNEE_HZ, NUM_BANDS) - _MEL_KNEE_HZ
    widths_hz = np.maximum(np.gradient(centres_hz), 1 / frame_s)
    bands = np.maximum(1 - abs(hz[:, None] - centres_hz) / widths_hz, 0)
    return window.astype(np.float32), (bands / bands.sum(axis=0) / (window @ window)).astype(np.float32)


@functools.cache
def _weights() -> dict[str, Floats]:
    with resources.files(__package__).joinpath("classifier.npz").open("rb") as file:
        return {name: values.astype(np.float32) for name, values in np.load(file).items()}
