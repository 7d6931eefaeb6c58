"""Audio of a forest, by wave physics that the detector does not share.

A sound reaches an array directly, off the ground, and off each of many trunks. Every path has its own
direction, delay and loss to the air. The background is noise from many directions, and each microphone's own.
"""

import numpy as np
from scipy import fft

SPEED_MPS = 341.0
TETRAHEDRON_M = 0.07 * np.array([[1, 1, 1], [1, -1, -1], [-1, 1, -1], [-1, -1, 1]])
SQUARE_M = 0.07 * np.array([[1, 1, 0], [-1, 1, 0], [-1, -1, 0], [1, -1, 0]])
_NUM_TRUNKS = 60
_TAIL_S = 0.6


def shot(rate_hz, rng):
    """A Friedlander blast wave, whose positive phase lasts about a millisecond. Its peak is 1."""
    phase = np.arange(round(0.02 * rate_hz)) / (rate_hz * rng.uniform(0.0005, 0.0015))
    return (1 - phase) * np.exp(-phase)


def saw(rate_hz, seconds, rng):
    """A two-stroke engine whose speed wanders, with the hiss of its chain. Its power is 1."""
    times_s = np.arange(round(seconds * rate_hz)) / rate_hz
    firing_hz = rng.uniform(120, 190) * (1 + 0.08 * np.sin(rng.uniform(1, 3) * times_s))
    turns = 2 * np.pi * np.cumsum(firing_hz) / rate_hz
    wave = sum(np.sin(n * turns + rng.uniform(0, 7)) / n**0.7 for n in range(1, int(0.4 * rate_hz / 205)))
    wave = wave + 0.3 * rng.standard_normal(len(wave))
    return wave / wave.std() * np.minimum(times_s / 0.5, 1.0)


def background(microphones_m, rate_hz, seconds, rng):
    """Pink noise from all round. It is (samples, channels), of power 1."""
    length = round(0.1 * rate_hz)
    hz = fft.rfftfreq(length, 1 / rate_hz)
    lengths_m = np.linalg.norm(microphones_m[:, None] - microphones_m, axis=2)
    coherence = 0.9 * np.sinc(2 * hz[:, None, None] * lengths_m / SPEED_MPS) + 0.1 * np.eye(len(lengths_m))
    mixing = np.linalg.cholesky(coherence) / np.sqrt(np.maximum(hz, 100.0))[:, None, None]
    count = int(seconds * 20) + 2
    white = rng.standard_normal((len(hz), len(lengths_m), 2 * count)).view(complex)
    frames = (
        fft.irfft(mixing @ white, length, axis=0) * np.sin(np.pi * np.arange(length) / length)[:, None, None]
    )
    half = length // 2
    noise = (
        (frames[half : 2 * half, :, :-1] + frames[:half, :, 1:])
        .transpose(2, 0, 1)
        .reshape(-1, len(lengths_m))
    )
    return (noise / noise.std())[: round(seconds * rate_hz)].astype(np.float32)


def arrive(wave, source_m, microphones_m, rate_hz, rng):
    """Return a delay, and the microphones' audio from then on. The sound arrives 10 ms into it.

    The wave is as heard at 1 m, and the ground is level at z = 0.
    """
    centre_m = microphones_m.mean(axis=0)
    range_m = np.linalg.norm(source_m - centre_m)
    turns, away_m = rng.uniform(0, 2 * np.pi, _NUM_TRUNKS), 1.5 + rng.exponential(25, _NUM_TRUNKS)
    heights_m = rng.uniform(0, 12, _NUM_TRUNKS)
    trunks_m = np.column_stack(
        [centre_m[0] + away_m * np.cos(turns), centre_m[1] + away_m * np.sin(turns), heights_m]
    )
    points_m = np.vstack([source_m, source_m * (1, 1, -1), trunks_m])
    before_m = np.r_[0, 0, np.linalg.norm(trunks_m - source_m, axis=1)]
    paths_m = before_m[:, None] + np.linalg.norm(points_m[:, None] - microphones_m, axis=2)
    # The farther a sound has come, the more of it has been scattered.
    scattered = rng.standard_normal(_NUM_TRUNKS) * np.exp(-away_m / 40) * 0.12 * np.sqrt(1 + range_m / 150)
    gains = np.r_[1, 0.6, scattered] * (paths_m[:, 0] - range_m < 0.9 * _TAIL_S * SPEED_MPS)
    length = fft.next_fast_len(round(_TAIL_S * rate_hz), real=True)
    hz = fft.rfftfreq(length, 1 / rate_hz)
    delays_s = (paths_m - range_m) / SPEED_MPS + 0.01
    angles = (-2 * np.pi * delays_s[..., None] * hz).astype(np.float32)
    response = np.tensordot(gains, np.cos(angles), 1) + 1j * np.tensordot(gains, np.sin(angles), 1)
    loss_db = range_m * (0.005 + 0.01 * hz / 1000 + 0.001 * (hz / 1000) ** 2)
    impulses = fft.irfft(response * 10 ** (-loss_db / 20) / range_m, length)
    total = fft.next_fast_len(len(wave) + length, real=True)
    return range_m / SPEED_MPS - 0.01, fft.irfft(fft.rfft(impulses, total) * fft.rfft(wave, total), total).T


def mix_in(audio, rate_hz, time_s, piece):
    """Add a piece that begins at a time, to a fraction of a sample."""
    start, fraction = divmod(time_s * rate_hz, 1)
    shift = np.exp(-2j * np.pi * fft.rfftfreq(len(piece)) * fraction)[:, None]
    piece = fft.irfft(fft.rfft(piece, axis=0) * shift, len(piece), axis=0)[: max(len(audio) - int(start), 0)]
    audio[int(start) : int(start) + len(piece)] += piece
