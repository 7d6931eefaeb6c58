"""The calibrator of a site whose clocks are true.

It publishes the survey's map, while the site calibrates itself as any other does. The map from sounds takes
over for good once it is tied and has nearly all the survey's arrays. Arrays that report no directions never
get that far.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from soundfix.calibrate.calibrator import Calibrator, Round
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.surveyed.survey_map import SurveyMap, is_surveyed
from soundfix.calibrate.workers import Workers
from soundfix.model.arrays import Table
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.report import Roster
from soundfix.model.tie import Tie

_TAKEOVER_SHARE = 0.9
_PAUSE_S = 1.0  # an array's first report waits this long for an epoch that has it


def calibrator_for(
    roster: Roster, previous: Calibration, options: CalibratorOptions, workers: Workers | None = None
) -> "AnyCalibrator":
    """Return the calibrator that carries on from a site's newest calibration."""
    if options.true_clocks and (is_surveyed(previous) or not previous.frames):
        return SurveyedCalibrator(roster, previous, options, workers)
    return Calibrator(roster, Calibration() if is_surveyed(previous) else previous, options, workers)


class SurveyedCalibrator:
    """For a site that has published no map but the survey's."""

    def __init__(
        self, roster: Roster, previous: Calibration, options: CalibratorOptions, workers: Workers | None
    ) -> None:
        self._calibrator = Calibrator(roster, Calibration(), options, workers)
        self._survey: SurveyMap | None = SurveyMap(roster, previous, options)
        self._from_sounds: Calibration | None = None
        self._due_s = -np.inf
        """When the calibrator asked to be run again. The survey's map is attended to more often."""

    def observe(self, reports: Table) -> None:
        """Take `REPORT` rows, without repeats and in order of id."""
        self._calibrator.observe(reports)
        if self._survey:
            self._survey.observe(reports)

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the survey."""
        self._calibrator.set_ties(ties)
        if self._survey:
            self._survey.set_ties(ties)

    def run(self, now_s: float) -> Round:
        """Do whatever work is due at this time on the service's clock."""
        if self._survey is None:
            return self._calibrator.run(now_s)
        done, effort = Round(None, 0.0, _PAUSE_S), Effort()
        if now_s >= self._due_s:
            done = self._calibrator.run(now_s)
            self._due_s = now_s + done.delay_s + done.pause_s
            self._from_sounds = done.calibration or self._from_sounds
        if self._from_sounds and _num_tied(self._from_sounds) >= _TAKEOVER_SHARE * self._survey.num_placed:
            self._survey = None
            return replace(done, calibration=self._from_sounds)
        calibration = self._survey.update(now_s, effort)
        return Round(calibration, done.delay_s + effort.spent_s, min(done.pause_s, _PAUSE_S))


AnyCalibrator = Calibrator | SurveyedCalibrator


def _num_tied(calibration: Calibration) -> int:
    """Return how many arrays have a clock, and a place on the Earth."""
    tied = np.array([frame.origin_lat_lon is not None for frame in calibration.frames], bool)
    placed = calibration.arrays["placement"][calibration.arrays["clock"] != NO_ROW]
    return int(tied[calibration.regions["frame"][calibration.placements["region"][placed]]].sum())
