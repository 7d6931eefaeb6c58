"""Learns a site's noise laws from the sounds that it has located. It needs no truth.

Each call moves the previous laws toward what one window of reports shows. The previous value of every
parameter counts as a number of reports, so a short window moves it little and an empty one not at all.
"""

from dataclasses import replace

import numpy as np
from numpy.typing import ArrayLike
from scipy.spatial import KDTree

from soundfix.calibrate.tracking.learn_detectors import Located, learn_detectors
from soundfix.locate.batch import Sounds
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.ground import measure_ground
from soundfix.model.measurement import Sensing
from soundfix.model.noise import RANGE_KNOTS, RELIABILITY_KNOTS, Noise, with_defaults
from soundfix.model.report import HEARTBEAT_KIND, MAX_KINDS

# A sound with fewer reports has been chosen for how well they agree.
_LEAST_SUPPORT = 5
# A residual that the fit follows more closely than this says little, and that little is not linear.
_MOST_LEVERAGE = 0.7
# Association drops about this share of direct reports, the worst. They are put back as outliers.
_GATED_SHARE = 0.015
# What a previous value is worth, in reports: at least this, and at most the memory of its kind.
_PRIOR_REPORTS = 15.0
_SITE_MEMORY = 3000.0
_MEMORY_PER_ARRAY = 150.0
# While a blurred kind is silent, the few sounds that go by its name are sharp ones with wrong labels. So for
# a kind's law to narrow, its reports must outweigh this share of the site's memory. It may widen at once.
_MISLABELLED_SHARE = 0.05
_FRAME_APART_M = 1e7
_SWEEPS = 3
_MOST_RESIDUALS = 60_000
_MOST_SOUNDS = 1500
_LEAST_ONSET_SIGMA_S = 5e-4
_LEAST_SOUNDS_HZ_PER_KM2 = 1e-3
_LEAST_CLUTTER_HZ = 2e-3
# A frame is cramped for a sound if its arrays' RMS range is under this many half ranges. Such sounds are seen
# to fade only if their hearers' mean square range is under this share of all the arrays'.
_CRAMPED_HALF_RANGES = 0.3
_FADED_SHARE = 0.8
_RANGE_SCALE = (0.6, 1.5)
# A greater lag is an error in the speed of sound, which is for the calibration to find.
_MOST_LAG_S = 0.02
_OUTLIER_SIGMAS = 3.0
_LATE_SHARE = (0.02, 0.3)
_LATE_S = (0.02, 0.1)
# Of reliability and of level in decibels. Firmware that always sends one value proves nothing by it.
_LEAST_CUE_SIGMA = (0.05, 3.0)


def learn_noise(reports: Table, sounds: Sounds, calibration: Calibration) -> Calibration:
    """Return the calibration with new `noise`, and with each placement's scales, clutter and retriggers.

    `sounds` is what `associate` made of `reports` with this calibration, and the reports are all that
    their arrays sent in one stretch of time.
    """
    window = _Window(reports, sounds, calibration)
    if not len(window.used):
        return calibration
    noise, placements = calibration.noise, with_defaults(calibration.placements, calibration.noise)
    noise = _learn_lag(window, _learn_timing(window, noise))
    noise, placements["direction_scale"] = _learn_directions(window, noise, placements["direction_scale"])
    noise = _learn_cues(
        window, _learn_kinds(window, _learn_lateness(window, noise), placements), placements["range_scale"]
    )
    noise, placements["range_scale"] = _learn_detection(window, noise, placements)
    noise, placements["clutter_hz"] = _learn_clutter(window, noise, placements)
    located = Located(window.sounds, window.matches, placements["position_m"][window.placement])
    noise, placements["retrigger_s"] = learn_detectors(
        window.reports, window.placement, located, noise, placements["retrigger_s"], window.site_memory
    )
    noise = replace(_learn_ground(window, noise, placements), evidence=noise.evidence + len(window.used))
    return replace(calibration, noise=noise, placements=placements)


class _Window:
    """The usable reports, and among them the members of well-supported sounds."""

    def __init__(self, reports: Table, sounds: Sounds, calibration: Calibration) -> None:
        usable = (sounds.matches["clock"] != NO_ROW) & (reports["kind"] != HEARTBEAT_KIND)
        self.sounds, self.matches = sounds.sounds, sounds.matches[usable]
        self.reports = reports[usable]
        self.labels, self.reliability = reports["kind"][usable], reports["reliability"][usable].astype(float)
        self.cues = (
            np.where(self.reliability > 0, self.reliability, np.nan),
            reports["level_db"][usable].astype(float),
        )
        self.placement = calibration.clocks["placement"][self.matches["clock"]]
        self._full = calibration.placements["sensing"][self.placement] == Sensing.FULL
        self.listening = np.unique(self.placement)
        self.frames = calibration.regions["frame"]
        self.duration_s = max(float(np.ptp(self.matches["site_time_s"])), 1.0) if usable.any() else 1.0
        self.members = np.flatnonzero(self.matches["sound"] != NO_ROW)
        supported = self.sounds["support"][self.matches["sound"][self.members]] >= _LEAST_SUPPORT
        self.used = self.members[supported][-_MOST_RESIDUALS:]
        evidence, count = calibration.noise.evidence, max(len(self.used), 1)
        self.site_memory = min(evidence, _SITE_MEMORY) / count
        """What the past is worth for each report of this window, in a law of the whole site."""
        self.array_memory = min(evidence, _MEMORY_PER_ARRAY * len(self.listening)) / count

    def apart(self, places: Table) -> Floats:
        """Return the positions of sounds or placements, with each frame moved out of the others' reach."""
        return np.asarray(
            places["position_m"] + np.outer(self.frames[places["region"]], [_FRAME_APART_M, 0, 0])
        )

    def kind(self, rows: Ints) -> Ints:
        return np.asarray(self.sounds["kind"][self.matches["sound"][rows]], np.int64)

    def residuals(self, part: int) -> tuple[Ints, Floats, Floats]:
        """Return the rows that can judge one of the three measurements, with squared error and variance."""
        rows = self.used[self.matches["leverage"][self.used, part] < _MOST_LEVERAGE]
        rows = rows[self.reliability[rows] > 0] if part else rows
        rows = rows[self._full[rows]] if part == 2 else rows
        residual, sigma, leverage = (
            self.matches[name][rows, part].astype(float) for name in ("residual", "sigma", "leverage")
        )
        return rows, residual**2 / (1 - leverage), sigma**2


class _Factor:
    """A table of log factors on variance, each residual lying at an entry or between two."""

    def __init__(self, position: Floats | Ints, size: int, memory: float) -> None:
        self._below = np.clip(position, 0, size - 1).astype(np.int64)
        self._share = np.clip(position, 0, size - 1) - self._below
        self._memory, self.logs = memory, np.zeros(size)

    def at_residuals(self) -> Floats:
        padded = np.append(self.logs, 0.0)
        return np.asarray(
            np.exp(padded[self._below] * (1 - self._share) + padded[self._below + 1] * self._share)
        )

    def step(self, surprise: Floats, influence: Floats, dof: float) -> None:
        """Take a Fisher scoring step. `influence` is the share of each variance that the factor scales."""
        information = self._sum(influence**2) * dof / (dof + 3)
        prior = _PRIOR_REPORTS + self._memory * information
        self.logs += ((self._sum(influence * surprise) - prior * self.logs) / (information + prior)).clip(
            -1, 1
        )

    def on_sigma(self) -> Floats:
        return np.exp(self.logs / 2)

    def _sum(self, values: Floats) -> Floats:
        size = len(self.logs) + 1
        above = np.bincount(self._below + 1, values * self._share, size)
        return np.asarray((np.bincount(self._below, values * (1 - self._share), size) + above)[:-1], float)


def _fit_factors(
    squares: Floats, variance: Floats, terms: list[tuple[Floats, list[_Factor]]], dof: float
) -> None:
    """Fit the factors on each term of the variance by Student-t likelihood. The rest of it is held."""
    parts = [part.copy() for part, _ in terms]
    held = np.maximum(variance - sum(parts), 0.0)
    # Where the calibration's stated errors outweigh the noise, their excess would be taken off the noise.
    telling = held < sum(parts)
    for _ in range(_SWEEPS):
        for index, (_, factors) in enumerate(terms):
            for factor in factors:
                total = held + sum(parts)
                weighted = (dof + 1) * squares / (dof * total + squares)
                surprise = (1 - _GATED_SHARE) * weighted + _GATED_SHARE * (dof + 1) - 1
                before = factor.at_residuals()
                factor.step(surprise, telling * parts[index] / total, dof)
                parts[index] *= factor.at_residuals() / before


def _range_knot(range_m: Floats, half_range_m: Floats) -> Floats:
    return np.asarray(range_m / half_range_m / RANGE_KNOTS[1])


def _rising(table: Floats) -> Floats:
    """Far ranges are seldom seen, and are no better than near ones."""
    return np.maximum.accumulate(table)


def _learn_timing(window: _Window, noise: Noise) -> Noise:
    rows, squares, variance = window.residuals(0)
    kind, range_m = window.kind(rows), window.matches["range_m"][rows].astype(float)
    path_var = (noise.path_sigma_s_per_m * range_m) ** 2
    onset_var = noise.sigmas(window.reliability[rows], kind, range_m)[0] ** 2 - path_var
    by_kind = _Factor(kind, MAX_KINDS, window.site_memory)
    by_range = _Factor(_range_knot(range_m, noise.half_range_m[kind]), len(RANGE_KNOTS), window.site_memory)
    by_path = _Factor(np.zeros(len(rows)), 1, window.site_memory)
    _fit_factors(squares, variance, [(path_var, [by_path]), (onset_var, [by_kind, by_range])], noise.time_dof)
    onset_by_range, shift = _pinned(_rising(noise.onset_by_range * by_range.on_sigma()))
    counts, change = np.bincount(kind, minlength=MAX_KINDS), by_kind.on_sigma() * shift
    mislabelled = 1 + _MISLABELLED_SHARE * min(noise.evidence, _SITE_MEMORY)
    change **= np.where(change < 1, counts**2 / (counts**2 + mislabelled**2), counts > 0)
    return replace(
        noise,
        onset_sigma_s=np.maximum(noise.onset_sigma_s * change, _LEAST_ONSET_SIGMA_S),
        onset_by_range=onset_by_range,
        path_sigma_s_per_m=float(noise.path_sigma_s_per_m * by_path.on_sigma()[0]),
    )


def _pinned(by_range: Floats) -> tuple[Floats, float]:
    """Return the table scaled to 1 at a middling range, and the factor taken out of it."""
    shift = float(np.interp(0.75, RANGE_KNOTS, by_range))
    return by_range / shift, shift


def _learn_directions(window: _Window, noise: Noise, direction_scale: Floats) -> tuple[Noise, Floats]:
    (across, across_squares, across_var), (above, above_squares, above_var) = map(window.residuals, (1, 2))
    rows, is_above = np.concatenate([across, above]), np.repeat([False, True], [len(across), len(above)])
    kind, range_m = window.kind(rows), window.matches["range_m"][rows].astype(float)
    reliability, placement = window.reliability[rows], window.placement[rows]
    _, azimuth, elevation = noise.sigmas(reliability, kind, range_m, direction_scale[placement])
    knots = len(RELIABILITY_KNOTS)
    by_angle = _Factor(is_above.astype(np.int64), 2, window.site_memory)
    by_reliability = _Factor(reliability * (knots - 1), knots, window.site_memory)
    by_range = _Factor(_range_knot(range_m, noise.half_range_m[kind]), len(RANGE_KNOTS), window.site_memory)
    by_array = _Factor(placement, len(direction_scale), window.array_memory)
    _fit_factors(
        np.concatenate([across_squares, above_squares]),
        np.concatenate([across_var, above_var]),
        [(np.where(is_above, elevation, azimuth) ** 2, [by_angle, by_range, by_reliability, by_array])],
        noise.direction_dof,
    )
    direction_by_range, shift = _pinned(_rising(noise.direction_by_range * by_range.on_sigma()))
    direction_scale = direction_scale * by_array.on_sigma()
    typical = np.exp(np.log(direction_scale[window.listening]).mean())
    direction_scale[window.listening] /= typical
    factor = by_reliability.on_sigma() * shift * typical
    noise = replace(
        noise,
        azimuth_sigma_rad=noise.azimuth_sigma_rad * factor * by_angle.on_sigma()[0],
        elevation_sigma_rad=noise.elevation_sigma_rad * factor * by_angle.on_sigma()[1],
        direction_by_range=direction_by_range,
    )
    return noise, direction_scale


def _blend(previous: ArrayLike, total: ArrayLike, count: ArrayLike, memory: float) -> Floats:
    """Return the mean of `count` new values that sum to `total`, drawn toward the previous mean."""
    prior = _PRIOR_REPORTS + memory * np.asarray(count)
    return np.asarray((np.asarray(total) + prior * np.asarray(previous)) / (np.asarray(count) + prior))


def _learn_lag(window: _Window, noise: Noise) -> Noise:
    """Move the lag at each range by the robust mean of the residuals there."""
    rows, squares, variance = window.residuals(0)
    knot = np.rint(_range_knot(window.matches["range_m"][rows], noise.half_range_m[window.kind(rows)]))
    knot, size = knot.clip(0, len(RANGE_KNOTS) - 1).astype(np.int64), len(RANGE_KNOTS)
    weight = 1 / (noise.time_dof * variance + squares)
    weight /= weight.mean() if len(rows) else 1.0
    pulls_s = np.bincount(knot, weight * window.matches["residual"][rows, 0], size)
    lag_s = _rising(noise.lag_s + _blend(0.0, pulls_s, np.bincount(knot, weight, size), window.site_memory))
    return replace(noise, lag_s=(lag_s - lag_s[0]).clip(0, _MOST_LAG_S))


def _learn_lateness(window: _Window, noise: Noise) -> Noise:
    """Measure the late tail by how far it outweighs the early one."""
    rows, squares, variance = window.residuals(0)
    residual_s = window.matches["residual"][rows, 0][squares > _OUTLIER_SIGMAS**2 * variance]
    late_s = residual_s[residual_s > 0]
    # About as many again are late by too little to stand out.
    share = _blend(noise.late_share, 2.0 * (2 * len(late_s) - len(residual_s)), len(rows), window.site_memory)
    mean_s = _blend(noise.late_s, float(late_s.sum()), len(late_s), window.site_memory)
    return replace(noise, late_share=float(share.clip(*_LATE_SHARE)), late_s=float(mean_s.clip(*_LATE_S)))


def _learn_cues(window: _Window, noise: Noise, range_scale: Floats) -> Noise:
    """Learn the reliability and level of direct reports at each range, and of the reports left over."""
    members, size = window.members, len(RANGE_KNOTS) + 1
    half_range_m = noise.half_range_m[window.kind(members)] * range_scale[window.placement[members]]
    column = np.full(len(window.matches), size - 1)
    column[members] = np.rint(_range_knot(window.matches["range_m"][members], half_range_m)).clip(0, size - 2)
    means, sigmas = noise.cue_mean.copy(), noise.cue_sigma.copy()
    for cue, values in enumerate(window.cues):
        at, values = column[~np.isnan(values)], values[~np.isnan(values)]
        if not len(values):
            continue
        counts, memory = np.bincount(at, minlength=size), window.site_memory
        # A range that has few reports is drawn toward all the reports, so that it favours neither side.
        mean, variance = (means[cue], sigmas[cue] ** 2) if noise.evidence else (values.mean(), values.var())
        means[cue] = _blend(mean, np.bincount(at, values, size), counts, memory)
        variance = _blend(variance, np.bincount(at, (values - means[cue, at]) ** 2, size), counts, memory)
        sigmas[cue] = np.sqrt(variance).clip(_LEAST_CUE_SIGMA[cue])
    return replace(noise, cue_mean=means, cue_sigma=sigmas)


def _shows_range(window: _Window, noise: Noise, placements: Table) -> Mask:
    """Return the used reports that show how far sounds carry. In a yard, where all hear all, none does."""
    listeners, sounds = placements[window.listening], window.sounds[window.matches["sound"][window.used]]
    all_m2 = np.zeros(len(sounds))
    for frame in np.unique(frames := window.frames[listeners["region"]]):
        places_m, own = listeners["position_m"][frames == frame], window.frames[sounds["region"]] == frame
        all_m2[own] = np.square(sounds["position_m"][own] - places_m.mean(axis=0)).sum(axis=1)
        all_m2[own] += places_m.var(axis=0).sum()
    kind, shares = sounds["kind"], window.matches["range_m"][window.used] ** 2 / all_m2
    cramped = np.sqrt(all_m2) < _CRAMPED_HALF_RANGES * noise.half_range_m[kind]
    faded = np.bincount(kind, cramped * (shares - _FADED_SHARE), MAX_KINDS) < 0
    return np.asarray(~cramped | faded[kind])


def _learn_kinds(window: _Window, noise: Noise, placements: Table) -> Noise:
    kind, memory = window.kind(window.used), window.site_memory
    telling = _shows_range(window, noise, placements)
    counts = np.bincount(kind, telling, MAX_KINDS)
    total_m = np.bincount(kind, telling * window.matches["range_m"][window.used], MAX_KINDS)
    # Arrays spread evenly over a disc have a mean range of two thirds of its radius.
    half_range_m = _blend(noise.half_range_m, 1.5 * total_m, counts, memory)
    made = np.bincount(window.sounds["kind"], minlength=MAX_KINDS).astype(float)
    wrong = float((window.labels[window.used] != kind).sum())
    return replace(
        noise,
        half_range_m=half_range_m,
        kind_share=_blend(noise.kind_share, made, made.sum(), memory),
        wrong_label_share=max(float(_blend(noise.wrong_label_share, wrong, len(kind), memory)), 0.02),
    )


def _learn_detection(window: _Window, noise: Noise, placements: Table) -> tuple[Noise, Floats]:
    """Count, for a sample of sounds, which of the arrays within reach reported them."""
    sample = np.arange(0, len(window.sounds), -(-len(window.sounds) // _MOST_SOUNDS))
    sounds, listening = window.sounds[sample], window.listening
    half_range_m = noise.half_range_m[sounds["kind"]]
    pairs = KDTree(window.apart(sounds)).sparse_distance_matrix(
        KDTree(window.apart(placements[listening])),
        RANGE_KNOTS[-1] * half_range_m.max(),
        output_type="ndarray",
    )
    sound, placement = pairs["i"], listening[pairs["j"]]
    time_s = sounds["time_s"][sound]
    present = (placements["from_s"][placement] <= time_s) & (time_s < placements["until_s"][placement])
    sound, placement, range_m = sound[present], placement[present], pairs["v"][present]
    members = window.matches["sound"][window.members].astype(np.int64) * len(placements)
    heard = np.isin(sample[sound] * len(placements) + placement, members + window.placement[window.members])

    range_scale = placements["range_scale"].astype(float)
    relative_range = range_m / (half_range_m[sound] * range_scale[placement])
    knot, size = np.rint(relative_range / RANGE_KNOTS[1]).astype(np.int64), len(RANGE_KNOTS)
    hits = np.bincount(knot, heard, size)[:size]
    trials = np.bincount(knot, minlength=size)[:size].astype(float)
    detection = _blend(noise.detection, hits, trials, window.site_memory)
    expected = np.bincount(placement, np.interp(relative_range, RANGE_KNOTS, detection), len(placements))
    surplus = _blend(1.0, np.bincount(placement, heard, len(placements)), expected, window.array_memory)
    # The sounds that an array hears grow with the square of its range.
    range_scale *= np.sqrt(surplus)
    range_scale[listening] /= np.median(range_scale[listening])
    return replace(noise, detection=detection), range_scale.clip(*_RANGE_SCALE)


def _learn_clutter(window: _Window, noise: Noise, placements: Table) -> tuple[Noise, Floats]:
    """Share the reports that belong to no sound between each array's clutter and the echoes."""
    free = (window.matches["sound"] == NO_ROW) & ~window.matches["lasting"]
    placement, echo_hz = window.placement[free], window.matches["echo_hz"][free]
    clutter_hz = placements["clutter_hz"].astype(float)
    is_clutter = clutter_hz[placement] / (clutter_hz[placement] + echo_hz)
    counts = np.bincount(placement, is_clutter, len(placements))[window.listening]
    listening = window.listening
    typical_hz = max(counts.mean() / window.duration_s, _LEAST_CLUTTER_HZ)
    # Until there is a past, each array is drawn toward the others by the worth of two reports.
    pooled_s, past_s = 2 / typical_hz, window.array_memory * window.duration_s
    rate_hz = (counts + 2 + past_s * clutter_hz[listening]) / (window.duration_s + pooled_s + past_s)
    clutter_hz[listening] = np.maximum(rate_hz, _LEAST_CLUTTER_HZ)
    echoes = float((1 - is_clutter).sum())
    echo_share = float(_blend(noise.echo_share, echoes, len(window.members), window.site_memory))
    return replace(noise, clutter_hz=float(clutter_hz[listening].mean()), echo_share=echo_share), clutter_hz


def _learn_ground(window: _Window, noise: Noise, placements: Table) -> Noise:
    """Learn how steep the site is and how many sounds are made on it, from each array's nearest others."""
    position_m = window.apart(placements[window.listening])
    flat_m = position_m[:, :2]
    apart_m, (slope, roughness) = KDTree(flat_m).query(flat_m, 4)[0], measure_ground(position_m)
    area_km2 = len(flat_m) * np.pi * np.median(apart_m[:, 3]) ** 2 / 3 / 1e6
    count = len(window.sounds)
    rate = count / window.duration_s / max(area_km2, 0.1)
    rate = float(
        _blend(noise.sounds_hz_per_km2, rate * len(window.used), len(window.used), window.site_memory)
    )
    forerunner_hz = 2 * rate * max(area_km2, 0.1) / len(flat_m)
    return replace(
        noise,
        forerunner_hz=forerunner_hz,
        ground_slope=slope,
        ground_roughness=roughness,
        sounds_hz_per_km2=max(rate, _LEAST_SOUNDS_HZ_PER_KM2),
    )
