"""What a site's reports show without any map: its air, what each array measures, and how many are strays."""

from dataclasses import replace

import numpy as np
from scipy.special import exprel

from soundfix.calibrate.mapping.scale import assumed_speed, is_plausible
from soundfix.calibrate.options import CalibratorOptions
from soundfix.model.arrays import Table
from soundfix.model.noise import Noise
from soundfix.model.sensing import SIDES, count_side, judge_sensing
from soundfix.model.tables import widened

_READING_LASTS_S = 3 * 3600.0  # A thermometer's reading counts until this long after the newest of all.
_THERMOMETER_SIGMA_MPS = 2.0  # Thermometers in boxes read a few degrees warm, and damp air is faster.
_RATE_MEMORY_S = 6 * 3600.0  # The rates of strays and of sounds are those of about this long.
_LATELY_S = 120.0
_MOST_OVER_LATELY = 2.0  # The rate of strays is never over so many times that of about the last `_LATELY_S`.
_FIRST_RATE_S = 5.0  # The defaults of `Noise` count as this long. They are those of a busy site.
# With clocks from receipts, only this share of their rate of sounds counts, or birds make ghosts at first.
_FIRST_SOUNDS_SHARE = 0.25
_LEAST_CLUTTER_HZ = 2e-3  # Echoes and cracks come with sounds, however rare strays are in between.
_LEAST_SOUNDS_HZ_PER_KM2 = 2e-4  # One sound makes the next far likelier than the long-run rate says.
_KM2_PER_ARRAY = 0.075  # The usual spacing is near enough for a rate that only sets the odds.

_HABIT = np.dtype([("temperature_c", "f8"), ("read_s", "f8"), ("sides", "f8", SIDES)])


class Habits:
    """Give it every report."""

    def __init__(self, options: CalibratorOptions) -> None:
        self._options, self._arrays = options, np.zeros(0, _HABIT)
        self._counted_s: float | None = None
        self._span_s, first = _FIRST_RATE_S, Noise()
        sounds_hz = (
            (1.0 if options.true_clocks else _FIRST_SOUNDS_SHARE) * first.sounds_hz_per_km2 * _KM2_PER_ARRAY
        )
        self._totals = _FIRST_RATE_S * np.array([first.clutter_hz, sounds_hz])
        """The strays and the sounds of that span, for each array."""
        self._lately = np.array([self._totals[0], _FIRST_RATE_S])
        """The strays of the last minutes, for each array, and the span that they were counted in."""

    def observe(self, reports: Table) -> None:
        if (count := int(reports["array"].max()) + 1) > len(self._arrays):
            self._arrays = widened(self._arrays, count)
        read = reports[is_plausible(reports["temperature_c"])]
        self._arrays["temperature_c"][read["array"]] = read["temperature_c"]
        self._arrays["read_s"][read["array"]] = read["received_s"]
        self._counted_s = self._counted_s or float(reports["received_s"][0])
        aimed = reports[reports["reliability"] > 0]
        for array, doa_z in zip(aimed["array"].tolist(), aimed["doa"][:, 2].tolist(), strict=True):
            count_side(self._arrays["sides"][array], doa_z)

    def told_speed(self) -> tuple[float, float]:
        """Return the speed of sound by the settings, or else by the thermometers, and its sigma."""
        options, read_s = self._options, self._arrays["read_s"]
        recent = (read_s > 0) & (read_s > read_s.max(initial=0.0) - _READING_LASTS_S)
        if recent.any() and options.temperature_c is None and options.speed_of_sound_mps is None:
            temperature_c = float(np.median(self._arrays["temperature_c"][recent]))
            return assumed_speed(replace(options, temperature_c=temperature_c))[0], _THERMOMETER_SIGMA_MPS
        speed_mps, sigma = assumed_speed(options)
        return speed_mps, sigma * speed_mps

    def note_sensing(self, stations: Table) -> None:
        """Give stations what their arrays have been seen to measure of a direction."""
        sides = widened(self._arrays, max(len(self._arrays), int(stations["array"].max()) + 1))["sides"]
        stations["sensing"] = judge_sensing(sides[stations["array"]], stations["sensing"])

    def count(self, now_s: float, num_strays: float, num_sounds: float) -> None:
        """Note what the arrays have reported since the last count."""
        now_s = max(now_s, self._counted_s or now_s)
        passed_s = now_s - (self._counted_s or now_s)
        fading = np.exp(-passed_s / _RATE_MEMORY_S)
        self._totals = fading * self._totals + np.array([num_strays, num_sounds]) / max(len(self._arrays), 1)
        self._span_s, self._counted_s = fading * self._span_s + _RATE_MEMORY_S * (1 - fading), now_s
        fading = np.exp(-passed_s / _LATELY_S)
        news = (
            num_strays / max(len(self._arrays), 1) * exprel(-passed_s / _LATELY_S),
            _LATELY_S * (1 - fading),
        )
        self._lately = fading * self._lately + news
        # A shower that has ended is no habit, and a map that still expected it would believe no shot.
        lately_hz = max(self._lately[0] / self._lately[1], _LEAST_CLUTTER_HZ)
        self._totals[0] = min(self._totals[0], _MOST_OVER_LATELY * lately_hz * self._span_s)

    def with_rates(self, noise: Noise) -> Noise:
        """Return the noise laws with the rates that have been counted, and any dead time that is stated.

        Once there have been sounds, each array has a rate of its own, of the strays that come with them.
        """
        strays_hz, sounds_hz = (self._totals / self._span_s).tolist()
        sounds_hz_per_km2 = max(sounds_hz / _KM2_PER_ARRAY, _LEAST_SOUNDS_HZ_PER_KM2)
        return replace(
            noise,
            dead_s=self._options.dead_time_s or noise.dead_s,
            clutter_hz=max(strays_hz, _LEAST_CLUTTER_HZ),
            sounds_hz_per_km2=sounds_hz_per_km2,
            forerunner_hz=2 * sounds_hz_per_km2 * _KM2_PER_ARRAY,
        )
