"""The laws of a site's detectors as a locator needs them, which are richer than the estimator's own.

The compiled locator matches the reports round each believed sound once they have all come, and the usual
learning of noise takes it from there. The laws of timing are the estimator's, which knows the clocks' errors.
"""

import math
from dataclasses import replace

import numpy as np

from soundfix.calibrate.estimator.belief import Belief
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
from soundfix.model.report import CHAINSAW_KIND, REPORT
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
        onsets_s = np.full(len(self._noise.onset_sigma_s), _STUDENT_SCALE * belief.learned.onset_sigma_s)
        onsets_s[CHAINSAW_KIND] = _SAW_ONSET_SIGMA_S
        return self._habits.with_rates(replace(self._noise, onset_sigma_s=onsets_s))

    def describe(self, placements: Table) -> None:
        """Give `PLACEMENT` rows their arrays' own laws."""
        self._arrays = widened(
            self._arrays, max(len(self._arrays), int(placements["array"].max(initial=0)) + 1)
        )
        for name in _ARRAY_LAWS.names or ():
            placements[name] = self._arrays[name][placements["array"]]

    def count_strays(self, belief: Belief, detections: Detections, now_s: float) -> None:
        """Count the reports that have had time to join a sound, and lie near none."""
        rows = detections.rows[detections.rows["id"].searchsorted(self._counted_id, "right") :]
        rows = rows[rows["received_s"] < now_s - _AFTER_S]
        is_stray = (rows["kind"] != CHAINSAW_KIND) & ~np.isnan(rows["time_s"])
        for sound in belief.sounds if len(rows) else ():
            if sound.last_s + _AFTER_S > np.nanmin(rows["time_s"], initial=np.inf):
                is_near = (rows["time_s"] > sound.time_s - _BEFORE_S) & (
                    rows["time_s"] < sound.last_s + _AFTER_S
                )
                is_stray &= ~(is_near & np.isin(rows["array"], sound.candidates["array"]))
        self._counted_id = int(rows["id"].max(initial=self._counted_id))
        self._habits.count(now_s, int(is_stray.sum()), 0)

    def has_lesson(self, belief: Belief, now_s: float) -> bool:
        return (
            bool(belief.sounds)
            and self._taught_s < belief.sounds[-1].time_s
            and belief.sounds[-1].last_s < now_s - _AFTER_S
        )

    def learn(
        self, belief: Belief, detections: Detections, calibration: Calibration, now_s: float, effort: Effort
    ) -> None:
        """Learn from the newest sound's reports."""
        sound = belief.sounds[-1]
        self._habits.count(
            now_s, 0, sum(len(each.gaps_s) for each in belief.sounds if each.time_s > self._taught_s)
        )
        self._taught_s = sound.time_s + _BEFORE_S
        rows = detections.between(sound.time_s - _BEFORE_S, sound.last_s + _AFTER_S)
        reports = recast(rows[np.isin(rows["array"], sound.listening)], REPORT)
        heard = Association.of(reports, WorkingMap.resume(calibration), effort)
        if not len(heard.trusted().sounds) or 2 * (heard.matches["sound"] != NO_ROW).sum() < len(reports) / 2:
            return
        learned = learn_noise(heard.reports, Sounds(heard.sounds, heard.matches), calibration)
        held = _TIMING_LAWS + _GROUND_LAWS * (len(belief.sounds) < _SOUNDS_FOR_GROUND)
        self._noise = replace(learned.noise, **{name: getattr(self._noise, name) for name in held})
        self._arrays[learned.placements["array"]] = recast(learned.placements, _ARRAY_LAWS)
