"""One array's detector: audio goes in, and reports come out. Its clock is the count of samples."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from scipy import fft, signal

from soundfix.detect.channels import hearing, prominences_db
from soundfix.detect.classifier import AFTER_ONSET_S, CLIP_S, saw_or_other, shot_or_other
from soundfix.detect.directions import Beamformer, Bearing, spans
from soundfix.detect.lasting import FRAMES_PER_SPAN, LastingFinder
from soundfix.detect.onsets import Onset, OnsetFinder
from soundfix.model.acoustics import speed_of_sound
from soundfix.model.arrays import Floats
from soundfix.model.errors import InputError
from soundfix.model.kinds import HEARTBEAT
from soundfix.model.report import Report

BLOCK_S = 0.05
RATES_HZ = (8000, 192_000)
MAX_CHANNELS = 32
WIDTHS_M = (0.02, 3.0)
"""The least and the most between the two microphones that are farthest apart."""

_KEPT_S = CLIP_S + 2 * BLOCK_S
_FRAME_S = 0.032
# A bang's direction is taken from this much of its start, before most echoes have come.
_DIRECT_S = 0.006
_LEAD_S = 0.002
_NUM_NOISE_FRAMES = 8
# A bang's reliability is halved if its phases, by their weights, amount to this many independent ones.
_FEW_PHASES = 6.0
_LEAST_RELIABILITY = 0.01
# A microphone has failed if it misses so many sounds in a row whose other phases agree this well.
_MISSES_OF_A_FAULT = 3
_CLEAR_AGREEMENT = 0.4
_CLEAR_PROMINENCE_DB = 15.0  # With no directions, a bang is clear if it stands so far out in some channel.
# A source that has kept one direction for this long, such as a river or a pump, is reported less often.
_FIXTURE_S = 1800.0
_FIXTURE_EVERY_S = 60.0
_SAME_DIRECTION = math.cos(math.radians(10))

Classifier = Callable[[Floats, int], str | None]
"""Takes `CLIP_S` of audio, as (samples, channels), and the rate. It gives a label, or None for no report."""


class _Sound(NamedTuple):
    """One that has been found, and has yet to be labelled."""

    kind: str | Classifier
    clip_end: int
    time_s: float
    bearing: Bearing | None
    power: float
    duration_s: float


@dataclass(frozen=True, slots=True, kw_only=True)
class DetectorOptions:
    """What the builder of an array chooses."""

    array: str
    boot: int
    start_s: float
    """The array's clock at the first sample."""
    kind: str | Classifier = shot_or_other
    """The label of every bang, or what chooses each one's."""
    lasting_kind: str | Classifier = saw_or_other
    keep_clip: Callable[[Report, Floats, int], None] | None = None
    """Takes each sound's report, the audio that a classifier gets, and the rate."""
    threshold_db: float = 12.0
    full_scale_db: float = 120.0
    temperature_c: float | None = None
    lasting_every_s: float = 2.0
    heartbeat_s: float = 60.0


class Detector:
    """`microphones_m` has a row for each channel. If they all lie in a line, it gives no `doa`."""

    def __init__(self, microphones_m: Floats, rate_hz: int, options: DetectorOptions) -> None:
        _check(microphones_m, rate_hz)
        self._rate_hz, self._options = rate_hz, options
        self._block = round(BLOCK_S * rate_hz)
        self._onsets = OnsetFinder(rate_hz, options.threshold_db)
        self._audio: Any = np.zeros((len(microphones_m), round(_KEPT_S * rate_hz)), np.float32)
        self._waiting = self._audio[:, :0]
        self._end = self._seq = 0
        self._unlabelled: list[_Sound] = []
        self._heartbeat_due_s = 0.0 if options.heartbeat_s else math.inf
        self._lasting_due_s = 0.0
        self._lasting_since: tuple[float, Floats] | None = None
        self._beamformer: Beamformer | None = None
        self._num_missed = np.zeros(len(microphones_m), np.int64)
        """By channel: how many clear sounds in a row it has not heard."""
        if spans(microphones_m) > 1:
            speed_mps, _ = speed_of_sound(options.temperature_c)
            frame_length = fft.next_fast_len(round(_FRAME_S * rate_hz), real=True)
            self._beamformer = Beamformer(microphones_m, rate_hz, speed_mps, frame_length)
            self._lasting = LastingFinder(self._beamformer, frame_length)
            self._leads_s = (microphones_m - microphones_m.mean(axis=0)) / speed_mps

    @property
    def deaf_channels(self) -> set[int]:
        """Those whose microphones seem to have failed."""
        return set(np.flatnonzero(self._num_missed >= _MISSES_OF_A_FAULT).tolist())

    def take(self, samples: Floats) -> list[Report]:
        """Take the next (samples, channels), where full scale is 1. The reports do not depend on the cuts."""
        finite = np.nan_to_num(samples.T.astype(np.float32), posinf=0.0, neginf=0.0)
        self._waiting = np.concatenate([self._waiting, finite], axis=1)
        reports = []
        while self._waiting.shape[1] >= self._block:
            reports += self._step(self._block)
        return reports

    def finish(self) -> list[Report]:
        """Return the reports that were waiting for more audio."""
        return self._step(self._waiting.shape[1], is_last=True)

    def _step(self, length: int, is_last: bool = False) -> list[Report]:
        block, self._waiting = self._waiting[:, :length], self._waiting[:, length:]
        self._audio, self._end = np.concatenate([self._audio[:, length:], block], axis=1), self._end + length
        now_s = self._end / self._rate_hz
        sounds = [*self._unlabelled, *map(self._bang, self._onsets.find(self._audio, self._end, is_last))]
        if self._beamformer and not is_last and self._lasting.add(self._audio):
            sounds += filter(None, [self._steady(now_s)])
        self._unlabelled = [sound for sound in sounds if sound.clip_end > self._end and not is_last]
        reports = [self._labelled(sound) for sound in sounds if sound.clip_end <= self._end or is_last]
        if now_s >= self._heartbeat_due_s:
            self._heartbeat_due_s += self._options.heartbeat_s
            reports.append(self._report(now_s, HEARTBEAT))
        return [report for report in reports if report]

    def _bang(self, onset: Onset) -> _Sound:
        start, kind = self._audio.shape[1] - (self._end - onset.sample), self._options.kind
        is_clip_used = callable(kind) or self._options.keep_clip
        clip_end = onset.sample + round(AFTER_ONSET_S * self._rate_hz) if is_clip_used else self._end
        time_s, bearing = onset.sample / self._rate_hz, None
        if self._beamformer:
            bearing = self._direct_bearing(self._beamformer, start)
            # The pick is of the first microphone that the sound reached, and a report is of their centre.
            time_s += float((self._leads_s @ bearing.doa).max())
        elif (levels_db := prominences_db(self._audio, start, self._rate_hz)).max() > _CLEAR_PROMINENCE_DB:
            self._note_missing(tuple(np.flatnonzero(~hearing(levels_db)).tolist()))
        return _Sound(kind, clip_end, time_s, bearing, onset.power, onset.duration_s)

    def _direct_bearing(self, beamformer: Beamformer, start: int) -> Bearing:
        """Each phase counts by how far the sound stands above the noise just before it, at that frequency."""
        start -= round(_LEAD_S * self._rate_hz)
        length = round((_LEAD_S + beamformer.crossing_s + _DIRECT_S) * self._rate_hz)
        pieces = self._audio[:, start - _NUM_NOISE_FRAMES * length : start + length]
        pieces = np.pad(pieces, ((0, 0), (0, (_NUM_NOISE_FRAMES + 1) * length - pieces.shape[1])), "edge")
        frames = pieces.reshape(len(pieces), -1, length)
        frames = (frames - frames.mean(axis=2, keepdims=True)) * signal.windows.tukey(length, 0.4)
        spectra = beamformer.spectra(frames)
        powers = np.abs(spectra) ** 2 + np.finfo(np.float32).tiny
        gains = np.maximum(1 - 2 * powers[:, :-1].mean(axis=1) / powers[:, -1], 0.0)
        weights = beamformer.pair_weights(gains)
        cross = weights * beamformer.phases(spectra[:, -1])
        bearing = beamformer.bearing(cross, beamformer.response(cross))
        num_phases = float(weights.mean(axis=0).sum()) * length / (_FRAME_S * self._rate_hz)
        return bearing._replace(agreement=bearing.agreement * num_phases / (num_phases + _FEW_PHASES))

    def _steady(self, now_s: float) -> _Sound | None:
        span_s = FRAMES_PER_SPAN * BLOCK_S
        if (steady := self._lasting.steady()) is None:
            self._lasting_since = None
            return None
        doa = steady.bearing.doa
        if self._lasting_since is None or self._lasting_since[1] @ doa < _SAME_DIRECTION:
            self._lasting_since = now_s - 2 * span_s, doa
        duration_s = now_s - self._lasting_since[0]
        wait_s = _FIXTURE_EVERY_S if duration_s > _FIXTURE_S else 0.0
        if now_s < self._lasting_due_s + wait_s:
            return None
        self._lasting_due_s = now_s + self._options.lasting_every_s - span_s / 2
        kind = self._options.lasting_kind
        return _Sound(kind, self._end, now_s - span_s, steady.bearing, steady.power, duration_s)

    def _labelled(self, sound: _Sound) -> Report | None:
        """The clip has silence for whatever came before the audio's start, or after its end."""
        length = round(CLIP_S * self._rate_hz)
        heard = self._audio[:, sound.clip_end - self._end - length :][:, :length]
        clip = np.pad(heard, ((0, 0), (0, length - heard.shape[1]))).T
        if not (kind := sound.kind(clip.copy(), self._rate_hz) if callable(sound.kind) else sound.kind):
            return None
        report = self._report(sound.time_s, kind, sound.bearing, sound.power, sound.duration_s)
        if self._options.keep_clip:
            self._options.keep_clip(report, clip, self._rate_hz)
        return report

    def _note_missing(self, channels: tuple[int, ...]) -> None:
        """Count a clear sound against the channels that did not hear it, and clear the others."""
        self._num_missed = (self._num_missed + 1) * np.isin(np.arange(len(self._num_missed)), channels)

    def _report(
        self,
        time_s: float,
        kind: str,
        bearing: Bearing | None = None,
        power: float = 0.0,
        duration_s: float = 0.0,
    ) -> Report:
        options, is_sound = self._options, kind != HEARTBEAT
        self._seq += 1
        if bearing and bearing.agreement > _CLEAR_AGREEMENT:
            self._note_missing(bearing.deaf)
        bearing = None if bearing and bearing.is_ambiguous else bearing
        reliability = round(max(bearing.agreement, _LEAST_RELIABILITY), 2) if bearing else 0.0
        return Report(
            array=options.array,
            boot=options.boot,
            seq=self._seq,
            time=round(options.start_s + time_s, 6),
            doa=tuple(bearing.doa.round(4).tolist()) if bearing else None,
            reliability=reliability if is_sound else None,
            kind=kind,
            level_db=round(options.full_scale_db + 10 * math.log10(2 * power), 1) if power > 0 else None,
            duration_s=round(min(duration_s, _FIXTURE_S), 3) or None,
        )


def _check(microphones_m: Floats, rate_hz: int) -> None:
    if not RATES_HZ[0] <= rate_hz <= RATES_HZ[1]:
        raise InputError(
            f"the audio has {rate_hz} samples a second, and needs {RATES_HZ[0]} to {RATES_HZ[1]}"
        )
    if not 0 < len(microphones_m) <= MAX_CHANNELS:
        raise InputError(f"there are {len(microphones_m)} microphones, and there must be 1 to {MAX_CHANNELS}")
    width_m = np.linalg.norm(microphones_m[:, None] - microphones_m, axis=2).max()
    if len(microphones_m) > 1 and not WIDTHS_M[0] <= width_m <= WIDTHS_M[1]:
        raise InputError(
            f"the microphones are up to {width_m:g} m apart, and that must be "
            f"{WIDTHS_M[0]} to {WIDTHS_M[1]:g} m. Are their places in metres?"
        )
