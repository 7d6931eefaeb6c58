"""The laws of a site's detectors as a locator needs them, which are richer than the estimator's own.

The compiled locator matches the reports round each believed sound once they have all come, and the usual
learning of noise takes it from there. The laws of timing are the estimator's, which knows the clocks' errors.
"""

import math
from dataclasses import replace

import numpy as np

from soundfix.calibrate.estimator.belief import Belief
from soundfix.calibrate.estimator.crowds import Crowds, Lesson
from soundfix.calibrate.estimator.detections import Detections
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tied.habits import Habits
from soundfix.calibrate.tracking.learn_noise import learn_noise
from soundfix.locate.batch import Sounds
from soundfix.model.arrays import Table
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.noise import Noise
from soundfix.model.report import CHAINSAW_KIND, GUNSHOT_KIND, REPORT
from soundfix.model.tables import recast, widened

_SAW_ONSET_SIGMA_S = 0.04  # A saw's onset is blurred.
_FIRST_ECHO_SHARE = 0.6  # Echoes are first taken to be as common as among cliffs. That only costs a wait.
_STUDENT_SCALE = (
    0.8  # The scale of the locator's Student-t law that is nearest to the estimator's, over its sigma.
)
_BEFORE_S, _AFTER_S = 4.0, 9.0
_SOUNDS_FOR_GROUND = 30  # Until so many have shown the heights, the ground keeps its first laws.
_GROUND_LAWS = ("ground_slope", "ground_roughness")
_TIMING_LAWS = ("onset_sigma_s", "onset_by_range", "lag_s", "path_sigma_s_per_m", "late_share", "late_s")
_ARRAY_LAWS = np.dtype([("direction_scale", "f4"), ("range_scale", "f4"), ("clutter_hz", "f4")])


class Detectors:
    """Carries on from the laws of a map from ties, or from an empty calibration."""

    def __init__(self, previous: Calibration, habits: Habits) -> None:
        self._noise = previous.noise if len(previous.placements) else Noise(echo_share=_FIRST_ECHO_SHARE)
        self._arrays = np.zeros(len(previous.arrays), _ARRAY_LAWS)
        self._arrays[previous.placements["array"]] = recast(previous.placements, _ARRAY_LAWS)
        self._habits, self._counted_id = habits, -1
        self._taught_s = float(previous.kept_sounds["time_s"].max(initial=-math.inf)) + _BEFORE_S

    def noise(self, belief: Belief) -> Noise:
        sharp_s = belief.learned.onset_sigma_s
        blurred_s = _STUDENT_SCALE * math.hypot(sharp_s, belief.options.reports.blur_sigma_s)
        # Shots say little of other kinds' onsets, so those are never sharper than by the first laws.
        onsets_s = Noise().onset_sigma_s.clip(blurred_s)
        onsets_s[[GUNSHOT_KIND, CHAINSAW_KIND]] = _STUDENT_SCALE * sharp_s, _SAW_ONSET_SIGMA_S
        return self._habits.with_rates(replace(self._noise, onset_sigma_s=onsets_s))

    def describe(self, placements: Table) -> None:
        """Give `PLACEMENT` rows their arrays' own laws."""
        self._arrays = widened(
            self._arrays, max(len(self._arrays), int(placements["array"].max(initial=0)) + 1)
        )
        for name in _ARRAY_LAWS.names or ():
            placements[name] = self._arrays[name][placements["array"]]

    def count_strays(self, belief: Belief, detections: Detections, crowds: Crowds, now_s: float) -> None:
        """Count the reports that have had time to join a sound, and lie near none. Crowds are sampled."""
        rows = detections.rows[detections.rows["id"].searchsorted(self._counted_id, "right") :]
        rows = rows[rows["received_s"] < now_s - _AFTER_S]
        yields = crowds.yields(rows["array"])
        is_stray = (rows["kind"] != CHAINSAW_KIND) & ~np.isnan(rows["time_s"])
        is_stray &= np.isnan(yields[:, 0])
        for sound in belief.sounds if len(rows) else ():
            if sound.last_s + _AFTER_S > np.nanmin(rows["time_s"], initial=np.inf):
                is_near = (rows["time_s"] > sound.time_s - _BEFORE_S) & (
                    rows["time_s"] < sound.last_s + _AFTER_S
                )
                is_stray &= ~(is_near & np.isin(rows["array"], sound.candidates["array"]))
        self._counted_id = int(rows["id"].max(initial=self._counted_id))
        num_strays, num_sounds = np.nansum(yields, axis=0).tolist()
        self._habits.count(now_s - _AFTER_S, num_strays + int(is_stray.sum()), num_sounds)

    def has_lesson(self, belief: Belief, now_s: float) -> bool:
        return (
            bool(belief.sounds)
            and self._taught_s < belief.sounds[-1].time_s
            and not belief.sounds[-1].is_sampled
            and belief.sounds[-1].last_s < now_s - _AFTER_S
        )

    def learn(
        self, belief: Belief, detections: Detections, calibration: Calibration, now_s: float, effort: Effort
    ) -> None:
        """Learn from the newest sound's reports."""
        sound = belief.sounds[-1]
        news = (each for each in belief.sounds if each.time_s > self._taught_s and not each.is_sampled)
        self._habits.count(now_s - _AFTER_S, 0, sum(len(each.gaps_s) for each in news))
        self._taught_s = sound.time_s + _BEFORE_S
        rows = detections.between(sound.time_s - _BEFORE_S, sound.last_s + _AFTER_S)
        reports = recast(rows[np.isin(rows["array"], sound.listening)], REPORT)
        heard = Association.of(reports, WorkingMap.resume(calibration), effort)
        if len(heard.trusted().sounds) and 2 * (heard.matches["sound"] != NO_ROW).sum() >= len(reports) / 2:
            self.learn_from(Lesson(heard, calibration), belief)

    def learn_from(self, lesson: Lesson, belief: Belief) -> None:
        """Learn from reports that the locator has matched."""
        heard, calibration = lesson
        learned = learn_noise(heard.reports, Sounds(heard.sounds, heard.matches), calibration)
        held = _TIMING_LAWS + _GROUND_LAWS * (len(belief.sounds) < _SOUNDS_FOR_GROUND)
        self._noise = replace(learned.noise, **{name: getattr(self._noise, name) for name in held})
        self._arrays[learned.placements["array"]] = recast(learned.placements, _ARRAY_LAWS)
