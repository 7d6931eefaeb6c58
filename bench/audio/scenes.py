"""Draws the clips that the classifier learns from: a sound, its way through the forest, and a background."""

import numpy as np
from scipy import signal

from bench.audio import render, synthetic
from bench.audio.synthetic import RATE_HZ, between, coloured, surroundings, unit, white
from soundfix.detect.classifier import AFTER_ONSET_S, CLIP_S

_LENGTH = round(CLIP_S * RATE_HZ)
_ONSET = _LENGTH - round(AFTER_ONSET_S * RATE_HZ)
# For each sort of other sound: its share, and the share of it that is loud enough to come from afar.
_OTHERS = {
    "things": (0.25, 0.03),
    "shatter": (0.025, 0.05),
    "esc10": (0.17, 0.3),
    "ambient": (0.07, 0.1),
    "call": (0.065, 0.5),
    "bellow": (0.08, 0.4),
    "buzz": (0.03, 0.0),
    "bell": (0.025, 0.6),
    "knock": (0.05, 0.1),
    "crackle": (0.04, 0.0),
    "rustle": (0.065, 0.0),
    "rumble": (0.04, 0.5),
    "machine": (0.09, 0.5),
}


def scene(rng, recordings):
    """Return a clip, and whether it has a shot at the onset and a saw."""
    sort = rng.choice(["shot", "saw", "other"], p=[0.24, 0.1, 0.66])
    wave, least_db = {"shot": _shot, "saw": _saw, "other": _other}[sort](rng, recordings)
    wave = coloured(rng, wave, 3, rng.normal(0, 1), between(rng, 20, 700 if sort == "shot" else 400))
    background = _background(rng, recordings)
    if sort == "saw" or (sort == "other" and rng.random() < 0.3):
        wave = unit(wave) * 10 ** (rng.triangular(least_db - 12, 5, 40) / 20)
    else:
        # The trigger needs a band to stand well above the background.
        peaks = _band_powers(wave[_ONSET - 256 : _ONSET + 512]).max(axis=1)
        ratio = (peaks / _band_powers(background).mean(axis=1)).max()
        gain = 10 ** (rng.triangular(least_db, least_db + 5, max(least_db + 55, 68)) / 20) / np.sqrt(
            ratio + 1e-20
        )
        wave = wave * min(gain, 10_000 / (wave.std() + 1e-12))
    wave += background
    if rng.random() < 0.12:
        wave = wave.clip(*np.array([-1, 1]) * max(abs(wave).max() * between(rng, 0.05, 1), 5))
    if rng.random() < 0.2:
        wave[: rng.integers(_ONSET - 1200)] = 0
    return wave.astype(np.float32), (sort == "shot", sort == "saw")


def _band_powers(wave):
    powers = abs(np.fft.rfft(wave.reshape(-1, 64) * np.hanning(64))) ** 2
    return np.add.reduceat(powers, [2, 6, 16], axis=1).T


def _recorded(rng, clips, spread):
    """Return a clip that is played faster or slower, and its onsets."""
    wave, onsets = clips[rng.integers(len(clips))]
    at = rng.choice(onsets) if rng.random() < 0.8 or len(wave) < 4 * RATE_HZ else rng.integers(len(wave))
    return _resampled(rng, wave, at, spread)


def _resampled(rng, wave, at, spread):
    first, up = max(at - 3 * RATE_HZ, 0), round(16 * between(rng, 1 / spread, spread))
    return signal.resample_poly(wave[first : at + 3 * RATE_HZ], up, 16), [(at - first) * up // 16]


def _placed(wave, onset, at=_ONSET):
    clip, shift = np.zeros(_LENGTH, np.float32), at - onset
    piece = wave[max(-shift, 0) :][: _LENGTH - max(shift, 0)]
    clip[max(shift, 0) :][: len(piece)] = piece
    return clip


def _carried(rng, wave, direct_db, decay_s, high_hz):
    wave = signal.fftconvolve(wave, surroundings(rng, direct_db, decay_s))[:_LENGTH]
    return coloured(rng, wave, 1, high_hz=high_hz)


def _through_trunks(rng, wave, range_m):
    """Open woodland, which scatters little. `render.arrive` puts 10 ms before the sound."""
    _, heard = render.arrive(wave, np.array([range_m, 0, 1.5]), np.array([[0, 0, 3.0]]), RATE_HZ, rng)
    return heard[RATE_HZ // 100 :][:_LENGTH, 0].astype(np.float32)


def _shot(rng, recordings):
    """Like `_saw` and `_other`, it also returns the least by which the sound stands above the background."""
    if is_real := rng.random() < 0.3:
        wave, onsets = recordings["shots"][rng.integers(len(recordings["shots"]))]
        wave, (onset,) = _resampled(rng, wave, rng.choice(onsets), 1.35)
    else:
        wave, onset = synthetic.blast(rng), 0
    if is_volley := rng.random() < 0.12:
        one, count = wave[onset:][:RATE_HZ], rng.integers(2, 5)
        wave, onsets = synthetic.repeated(rng, lambda: one, count, between(rng, 0.45, 1.6), 0.15, 1)
        onset = rng.choice(onsets)
    wave = _placed(wave, onset, _ONSET + rng.integers(-200, 80))
    if not is_real and rng.random() < 0.2:
        # A weaker path may come first, and so may a supersonic bullet's crack, which is thinner.
        lead = round(between(rng, 0.02, 0.5) * RATE_HZ)
        first = (np.diff(wave, prepend=0) if rng.random() < 0.5 else wave) * between(rng, 0.04, 0.8)
        if rng.random() < 0.5:
            wave = wave + np.r_[first[lead:], np.zeros(lead)]
        else:
            wave = first + np.r_[np.zeros(lead), wave[:-lead]]
    elif is_real and rng.random() < 0.3:
        return wave, 15
    elif not is_real and rng.random() < 0.16:
        range_m = between(rng, 25, 900)
        return _through_trunks(rng, wave, range_m), 20 + 18 * np.log10(900 / range_m)
    elif not is_real and rng.random() < 0.18:  # Open ground, where a shot is drier the nearer it is.
        direct_db = rng.uniform(-3, 15)
        wave = _carried(rng, wave, direct_db, between(rng, 0.2, 0.9), between(rng, 400, 4000))
        return wave, 24 + 1.5 * direct_db
    wave = _carried(rng, wave, rng.uniform(-30, 0), between(rng, 0.75, 3.5), between(rng, 500, 9000))
    return wave, 15 if is_volley else 10


def _saw(rng, recordings):
    if rng.random() < 0.8:
        wave = np.trim_zeros(recordings["saws"][rng.integers(len(recordings["saws"]))][0])
        wave, _ = _resampled(rng, wave, len(wave) // 2, 1.2)
    else:
        wave = synthetic.saw(rng)
    late = rng.integers(RATE_HZ // 2) if rng.random() < 0.15 else 0
    wave = coloured(rng, _placed(wave, rng.integers(max(len(wave) - _LENGTH, 1)), late), 2)
    if rng.random() < 0.2:
        return wave, 14
    return _carried(rng, wave, rng.uniform(-12, 12), between(rng, 0.2, 2), between(rng, 700, 6000)), 14


def _other(rng, recordings):
    sort = rng.choice(list(_OTHERS), p=[share for share, _ in _OTHERS.values()])
    if sort in recordings:
        wave, onsets = _recorded(rng, recordings[sort], 2.5 if rng.random() < 0.3 else 1.5)
    else:
        wave, onsets = getattr(synthetic, sort)(rng)
    if sort == "things" and len(wave) < 1.5 * RATE_HZ and rng.random() < 0.55:
        one, first = wave, onsets[0]
        wave, starts = synthetic.repeated(rng, lambda: one, rng.integers(2, 8), between(rng, 0.12, 0.9), 0.2)
        onsets = starts + first
    if sort in ("ambient", "esc10", "machine", "buzz") and rng.random() < 0.35:
        # Something is switched on, and goes on.
        at = _ONSET if rng.random() < 0.6 else rng.integers(_ONSET)
        wave = _placed(wave[rng.integers(max(len(wave) - _LENGTH, 1)) :], 0, at)
    else:
        wave = _placed(wave, rng.choice(onsets), _ONSET + rng.integers(-200, 80))
    high_hz = between(rng, 600, 10_000)
    if rng.random() < _OTHERS[sort][1]:
        return _carried(rng, wave, rng.uniform(-10, 6), between(rng, 0.4, 2), high_hz), 8
    if rng.random() < 0.2:
        return _through_trunks(rng, wave, between(rng, 20, 300)), 8
    if rng.random() < 0.7:
        return _carried(rng, wave, rng.uniform(-4, 15), between(rng, 0.12, 0.65), high_hz), 8
    return wave, 8


def _background(rng, recordings):
    """Its power is about 1."""
    wave = unit(coloured(rng, white(rng, _LENGTH), 2, rng.uniform(-6, 0.5)))
    if rng.random() < 0.45:
        ambient, _ = recordings["ambient"][rng.integers(len(recordings["ambient"]))]
        wave += between(rng, 0.3, 4) * unit(_placed(ambient, rng.integers(len(ambient) - _LENGTH), 0))
    if rng.random() < 0.3:
        wave += between(rng, 0.1, 2) * synthetic.insects(rng, _LENGTH)
    if rng.random() < 0.3:
        other = (synthetic.call if rng.random() < 0.6 else synthetic.crackle)(rng)[0]
        other = _placed(other, rng.integers(len(other)), rng.integers(_LENGTH))
        wave += between(rng, 1, 15) * other / (abs(other).max() + 1e-12)
    return unit(wave)
