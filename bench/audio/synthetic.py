"""Made-up sounds for training the classifier, and the ways by which sounds reach a microphone.

Every magnitude is drawn from a wide range. All waves are at `RATE_HZ`, and of any level.
"""

import numpy as np
from scipy import fft, signal

RATE_HZ = 8000
_MIDDLE = 2 * RATE_HZ


def between(rng, low, high):
    """Draw evenly on a logarithmic scale."""
    return low * (high / low) ** rng.random()


def times(seconds):
    return np.arange(max(round(seconds * RATE_HZ), 8), dtype=np.float32) / RATE_HZ


def white(rng, length):
    return rng.standard_normal(length, np.float32)


def wander(rng, length, per_s):
    """A random curve of about unit size, with so many corners a second."""
    corners = rng.standard_normal(int(length / RATE_HZ * per_s) + 2)
    return np.interp(np.arange(length) * (per_s / RATE_HZ), np.arange(len(corners)), corners).astype(
        np.float32
    )


def coloured(rng, wave, ripple_db, slope_db=0.0, low_hz=1.0, high_hz=1e6, knots=9):
    """Filter with random ripples, a slope for each octave, and soft band edges. Nothing comes earlier."""
    hz = np.linspace(1, RATE_HZ / 2, 129)
    octaves = np.log2(hz + 100)
    db = np.interp(octaves, np.linspace(6.6, 12, knots), rng.normal(0, ripple_db, knots)) + slope_db * octaves
    db -= 10 * np.log10((1 + (low_hz / hz) ** 4) * (1 + (hz / high_hz) ** 4))
    cepstrum = fft.irfft(np.maximum(db - db.max(), -70) / 8.686)
    taps = fft.irfft(np.exp(fft.rfft(np.r_[cepstrum[0], 2 * cepstrum[1:128]], 256)))[:128]
    return np.convolve(wave.astype(np.float32), taps.astype(np.float32))[: len(wave)]


def unit(wave):
    return wave / (wave.std() + 1e-12)


def repeated(rng, make, count, gap_s, jitter=0.1, spread_db=3.0):
    """Return a series of sounds, and their onsets."""
    starts = np.r_[0, np.cumsum(gap_s * np.exp(rng.normal(0, jitter, count - 1)))]
    starts = (starts[starts < 4] * RATE_HZ).astype(int)
    pieces = [make() * 10 ** (rng.normal(0, spread_db) / 20) for _ in starts]
    wave = np.zeros(starts[-1] + max(map(len, pieces)), np.float32)
    for start, piece in zip(starts, pieces, strict=True):
        wave[start : start + len(piece)] += piece
    return wave, starts


def surroundings(rng, direct_db, decay_s):
    """An impulse response outdoors. `direct_db` is the direct sound's energy over that of the scattered."""
    t = times(min(1.2 * decay_s, 2.0) + 0.1)
    noise = white(rng, len(t))
    if rng.random() < 0.4:  # Few trunks or walls, and not a multitude.
        noise *= rng.random(len(t)) < between(rng, 0.01, 0.3) * (1 + 30 * t)
    low = signal.lfilter([0.35], [1, -0.65], noise)
    fall = -6.9 * t / decay_s
    tail = low * np.exp(fall) + (noise - low) * np.exp(fall * rng.uniform(1, 2.2))
    tail += rng.uniform(0, 1) * noise * np.exp(-t / between(rng, 0.01, 0.08))
    tail *= (1 - np.exp(-t / between(rng, 0.001, 0.06))) * np.exp(
        rng.uniform(0, 0.4) * wander(rng, len(t), 15)
    )
    for _ in range(rng.poisson(0.6)):
        lag = rng.integers(100, len(t) - 1)
        tail[lag:] += rng.uniform(0.1, 0.5) * np.exp(-2 * lag / len(t)) * tail[:-lag]
    if rng.random() < 0.4:  # The ground beside the source or the microphone cancels some frequencies.
        lag = rng.integers(2, 50)
        tail[lag:] += rng.uniform(-0.9, 0.9) * tail[:-lag]
    response = tail / (np.linalg.norm(tail) + 1e-12)
    response[0] += 10 ** (direct_db / 20)
    response[rng.integers(1, 30)] += rng.uniform(0, 0.6) * 10 ** (direct_db / 20)
    return response.astype(np.float32)


def blast(rng):
    """A Friedlander wave."""
    phase = times(0.03) / between(rng, 0.00015, 0.002)
    return (1 - phase) * np.exp(-phase)


def _harmonics(rng, hz, slope, roughness=0.0):
    """A periodic wave whose pitch follows `hz`, from a table of one period."""
    orders = np.arange(1, max(int(0.49 * RATE_HZ / np.percentile(hz, 90)), 1) + 1)
    sizes = orders**-slope * np.exp(rng.normal(0, 0.5, len(orders)) + 1j * rng.normal(0, 1.2, len(orders)))
    period = fft.irfft(np.r_[0, sizes], 4096).astype(np.float32)
    turns = np.cumsum(hz / RATE_HZ, dtype=np.float64)
    strokes = 1 + roughness * white(rng, int(turns[-1]) + 1)
    return unit(period[(turns % 1 * 4096).astype(int)] * strokes[turns.astype(int)])


def saw(rng):
    """A two-stroke engine, which races at 10,000 to 13,500 turns a minute and sags as it cuts."""
    n = len(times(3.0))
    throttle = 1 / (1 + np.exp(-4 * (wander(rng, n, between(rng, 0.5, 3)) + rng.uniform(0.3, 3))))
    top_hz = rng.uniform(125, 215) * np.exp(between(rng, 0.02, 0.1) * wander(rng, n, between(rng, 0.7, 5)))
    hz = (50 + throttle * (top_hz - 50)) * (1 + between(rng, 0.002, 0.015) * wander(rng, n, 25))
    wave = _harmonics(rng, hz, rng.uniform(0.1, 0.9), rng.uniform(0, 0.4))
    wave += between(rng, 0.2, 1.0) * coloured(rng, white(rng, n), 2)
    return coloured(rng, wave * (0.15 + throttle), 4, low_hz=between(rng, 50, 400))


def machine(rng):
    """An engine that fires slower than a saw, or a motor, a siren or a hum."""
    n = len(times(3.0))
    hz, unsteadiness = [
        (between(rng, 8, 85), between(rng, 0.002, 0.1)),
        (between(rng, 45, 700), between(rng, 0.0001, 0.003)),
        (between(rng, 330, 1500), between(rng, 0.003, 0.25)),
    ][rng.integers(3)]
    pitch = hz * np.exp(unsteadiness * wander(rng, n, between(rng, 0.3, 4)))
    wave = _harmonics(rng, pitch, rng.uniform(0.2, 1.8), rng.uniform(0, 0.3) * (hz < 85))
    roar = unit(coloured(rng, white(rng, n), 4, rng.uniform(-5, 1), knots=rng.choice([9, 25])))
    if rng.random() < 0.35:  # An aircraft's roar and its image in the ground make a comb, which slides.
        lags = between(rng, 8, 90) * np.exp(rng.uniform(0, 0.3) * wander(rng, n, 0.5))
        roar = 5 * (roar + rng.uniform(0.4, 1) * np.interp(np.arange(n) - lags, np.arange(n), roar))
    wave += between(rng, 0.03, 8) * roar * np.exp(rng.uniform(0, 0.3) * wander(rng, n, between(rng, 1, 15)))
    return coloured(rng, wave, 5), rng.integers(_MIDDLE, n, size=1)


def call(rng):
    """A bird, a frog or a mammal: whistles, harsh caws and croaks, in a series."""
    t = times(between(rng, 0.03, 0.9))
    n, slope, roughness = len(t), rng.uniform(0, 2.5), rng.uniform(0, 0.6)
    hz = between(rng, 30, 3000) * np.exp(between(rng, 0.02, 0.3) * wander(rng, n, between(rng, 3, 40)))
    wave = _harmonics(rng, hz.clip(20, 3800), slope, roughness) + between(rng, 0.01, 0.7) * white(rng, n)
    if rng.random() < 0.4:
        wave *= (1 + np.sin(2 * np.pi * between(rng, 10, 120) * t)) ** rng.uniform(1, 4)
    wave *= np.minimum(t / between(rng, 0.004, 0.1), 1) * (1 - t / t[-1]) ** rng.uniform(0.1, 1.2)
    formant_hz = between(rng, 300, 3000)
    wave = coloured(rng, wave, 7, 0, formant_hz / rng.uniform(1, 3), formant_hz * rng.uniform(1, 3), 16)
    return repeated(rng, lambda: wave, rng.integers(1, 9), t[-1] * between(rng, 1.1, 5))


def _formants(rng, wave, spacing_hz):
    for order in np.arange(0.5, 3600 / spacing_hz)[:6]:
        hz = min(order * spacing_hz * rng.uniform(0.75, 1.25), 3800)
        wave = wave + between(rng, 1, 10) * signal.lfilter(
            *signal.iirpeak(hz, rng.uniform(3, 10), RATE_HZ), wave
        )
    return wave


def bellow(rng):
    """Cattle, sheep, apes and people: a long voice at a saw's pitch, which rises and falls with a breath."""
    t = times(between(rng, 0.5, 3.5))
    n, arch = len(t), np.sin(np.pi * (t / t[-1]) ** rng.uniform(0.4, 1.3)).clip(0)
    bleat = np.sin(2 * np.pi * rng.uniform(5, 14) * t + wander(rng, n, 4)) * (rng.random() < 0.45)
    bend = rng.uniform(0, 0.35) * arch**0.5 + between(rng, 0.005, 0.06) * wander(rng, n, between(rng, 1, 20))
    hz = between(rng, 65, 380) * np.exp(bend + rng.uniform(0, 0.06) * bleat)
    wave = _harmonics(rng, hz, rng.uniform(0.6, 2), rng.uniform(0, 0.3)) + between(rng, 0.003, 0.2) * white(
        rng, n
    )
    opening = arch ** rng.uniform(0.5, 3) * rng.random()
    wave = wave + opening * _formants(rng, wave, rng.uniform(400, 1200))
    wave = wave * arch ** rng.uniform(0.1, 0.7) * (1 + rng.uniform(0.1, 0.8) * bleat)
    wave, starts = repeated(rng, lambda: wave, rng.integers(1, 4), t[-1] * rng.uniform(1.05, 2))
    return wave, np.r_[starts[0], rng.integers(len(wave) // 3, len(wave), 3)]


def buzz(rng):
    """A fly or a bee beside the microphone: pure harmonics, whose level and timbre change as it turns."""
    n = len(times(3.0))
    hz = between(rng, 110, 550) * np.exp(between(rng, 0.008, 0.07) * wander(rng, n, between(rng, 2, 15)))
    slope, depth, pace = rng.uniform(0.6, 1.8), rng.uniform(0.2, 1), between(rng, 1.5, 12)
    wave = sum(_harmonics(rng, hz, slope) * np.exp(depth * wander(rng, n, pace)) for _ in range(2))
    return coloured(rng, wave, 4), rng.integers(_MIDDLE, n, size=1)


def bell(rng):
    """Metal that rings on."""
    t = times(2.5)
    hz = between(rng, 100, 900) * np.cumprod(np.r_[1, rng.uniform(1.04, 1.4, 18)])
    hz = hz[hz < 3900, None].astype(np.float32)
    sizes = np.exp(rng.normal(0, 0.9, hz.shape)).astype(np.float32)
    wave = (sizes * np.sin(2 * np.pi * hz * t) * np.exp(-t * (hz / 500) ** 0.5 / between(rng, 0.3, 3))).sum(
        axis=0
    )

    def stroke():
        return (
            wave[(np.arange(len(t) // 2) * rng.choice([1, 1, 1.12, 1.26, 1.5, 2])).astype(int)]
            if is_peal
            else wave
        )

    is_peal = rng.random() < 0.5
    return repeated(rng, stroke, rng.integers(1, 12), between(rng, 0.25, 1.8))


def rustle(rng):
    """Steps, breaths, wings and hand saws: puffs of noise, which do not die away as an echo does."""
    length_s, rise, fall, grain = (
        between(rng, 0.06, 1.2),
        rng.uniform(0.03, 1),
        rng.uniform(0.1, 1.5),
        rng.random(),
    )

    def puff():
        t = times(length_s * rng.uniform(0.7, 1.3))
        shape = (t / t[-1]) ** rise * (1 - t / t[-1]) ** fall * np.exp(grain * wander(rng, len(t), 60))
        return white(rng, len(t)) * shape

    wave, starts = repeated(rng, puff, rng.integers(1, 9), length_s * between(rng, 1.1, 5), 0.2, 4)
    centre_hz = between(rng, 100, 3000)
    return coloured(
        rng, wave, 5, 0, centre_hz / between(rng, 1, 8), centre_hz * between(rng, 1, 8), 14
    ), starts


def knock(rng):
    """Wood, metal, a drop or a foot: a few modes that ring, and a short scrape."""
    t = times(0.35)
    hz = between(rng, 70, 2500) * np.cumprod(np.r_[1, rng.uniform(1.1, 1.9, rng.integers(1, 8))])
    hz, ring_s = hz[hz < 3900, None], between(rng, 0.006, 0.15)
    decays = np.exp(-t / (ring_s * (hz[0] / hz) ** 0.6))
    wave = (np.exp(rng.normal(0, 0.7, hz.shape)) * np.sin(2 * np.pi * hz * t) * decays).sum(axis=0)
    wave += between(rng, 0.02, 0.8) * white(rng, len(t)) * np.exp(-t / between(rng, 0.001, 0.02))
    return repeated(rng, lambda: wave, rng.integers(1, 9), between(rng, 0.06, 0.9), rng.uniform(0.02, 0.4))


def crackle(rng):
    """Twigs, drops on the casing, or hands: clicks close by, with little below a few hundred hertz."""
    t, decay_s = times(0.08), between(rng, 0.0005, 0.012)
    count, gap_s = int(between(rng, 1, 100)), between(rng, 0.01, 0.6)
    wave, starts = repeated(rng, lambda: white(rng, len(t)) * np.exp(-t / decay_s), count, gap_s, 0.7, 6)
    return coloured(rng, wave, 5, 0, between(rng, 250, 3000), knots=14), starts


def shatter(rng):
    """Something breaks: a bright crash, and pieces that ring and go on falling."""
    t, fall_s = times(1.2), between(rng, 0.05, 0.5)
    hits = white(rng, len(t)) * (rng.random(len(t)) < between(rng, 0.003, 0.1)) * np.exp(-t / fall_s)
    hits = hits * np.exp(rng.uniform(0.4, 1.2) * wander(rng, len(t), 25))
    hits[0] = abs(hits).max() * between(rng, 0.7, 4)
    hz, ringing = rng.uniform(500, 3900, (rng.integers(4, 25), 1)), t[: RATE_HZ // 4]
    ring = (np.sin(2 * np.pi * hz * ringing) * np.exp(-ringing / between(rng, 0.02, 0.15))).sum(axis=0)
    wave = unit(hits) + between(rng, 0.4, 2) * unit(signal.fftconvolve(hits, ring)[: len(t)])
    return coloured(rng, wave, 3, rng.uniform(0, 5)), [0]


def rumble(rng):
    """Thunder, a gust or a falling tree: noise that swells, and goes on unevenly."""
    t = times(3.0)
    swell = np.minimum(t / between(rng, 0.01, 0.8), 1) * np.exp(-t / between(rng, 0.7, 5))
    swell *= np.exp(rng.uniform(0.3, 0.9) * wander(rng, len(t), between(rng, 3, 40)))
    return coloured(rng, white(rng, len(t)) * swell, 3, rng.uniform(-9, 0)), rng.integers(RATE_HZ, size=3) * [
        0,
        0,
        1,
    ]


def insects(rng, length):
    hz = rng.uniform(2000, 3900) * (1 + between(rng, 0.001, 0.06) * wander(rng, length, 300))
    beat = 1 + rng.random() * np.sin(np.arange(length) * (2 * np.pi * between(rng, 1, 60) / RATE_HZ))
    return (np.sin(np.cumsum(hz * (2 * np.pi / RATE_HZ))) * beat).astype(np.float32)
