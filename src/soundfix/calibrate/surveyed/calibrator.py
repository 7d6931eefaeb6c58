"""The calibrator of a site whose clocks are true.

The site calibrates itself as any other does, and one of two maps is published. The map from sounds takes over
once it has nearly all the survey's arrays that have reported, and is tied or refutes the survey. The survey's
comes back, as a new frame, whenever it has many that sounds have never placed, or not since it says that they
were moved. Arrays that report no directions never are. It then borrows the places of those with no ties.
"""

import math
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from soundfix.calibrate.calibrator import Calibrator, Round
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.surveyed.contest import Contest
from soundfix.calibrate.surveyed.layout import Stay
from soundfix.calibrate.surveyed.survey_map import SurveyMap, is_surveyed
from soundfix.calibrate.workers import Workers
from soundfix.model import earth
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import MAP_FAULTS, NO_ROW, Calibration, last_numbers
from soundfix.model.known_sound import KnownSound
from soundfix.model.report import Roster
from soundfix.model.tie import Tie

_TAKEOVER_SHARE = 0.9
_PAUSE_S = 1.0  # an array's first report waits this long for an epoch that has it


def calibrator_for(
    roster: Roster, previous: Calibration, options: CalibratorOptions, workers: Workers | None = None
) -> "AnyCalibrator":
    """Return the calibrator that carries on from a site's newest calibration."""
    if options.true_clocks:
        return SurveyedCalibrator(roster, previous, options, workers)
    return Calibrator(roster, _from_sounds(previous), options, workers)


class SurveyedCalibrator:
    """Chooses between the survey's map and the map from sounds."""

    def __init__(
        self, roster: Roster, previous: Calibration, options: CalibratorOptions, workers: Workers | None
    ) -> None:
        self._roster, self._published = roster, previous
        self._calibrator = Calibrator(roster, _from_sounds(previous), options, workers)
        self._survey = SurveyMap(roster, previous, options)
        self._surveying = is_surveyed(previous) or not previous.frames
        self._from_sounds = _from_sounds(previous)
        self._contest = Contest()
        self._known = set[int]()
        """The arrays that the map from sounds has placed or judged, since it took over."""
        self._due_s = -math.inf
        """When the calibrator asked to be run again. The survey's map is attended to more often."""
        self._now_s = -math.inf

    def observe(self, reports: Table) -> None:
        """Take `REPORT` rows, without repeats and in order of id."""
        self._calibrator.observe(reports)
        self._survey.observe(reports)
        self._contest.observe(reports)

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the survey."""
        self._calibrator.set_ties(ties)
        self._survey.set_ties(ties)
        self._due_s = -math.inf

    def set_test_sounds(self, sounds: Sequence[KnownSound]) -> None:
        """Replace the test sounds."""
        self._calibrator.set_test_sounds(sounds)

    def note_uptime(self, now_s: float, uptime_s: float) -> None:
        """Take the service's time, and the same moment by a clock that nothing sets or slews."""
        self._calibrator.note_uptime(now_s, uptime_s)

    def run(self, now_s: float) -> Round:
        """Do whatever work is due at this time on the service's clock."""
        done, effort, self._now_s = Round(None, 0.0, _PAUSE_S), Effort(), now_s
        if now_s >= self._due_s:
            done = self._calibrator.run(now_s)
            self._due_s = now_s + done.delay_s + done.pause_s
            self._from_sounds = done.calibration or self._from_sounds
        calibration = done.calibration
        if self._surveying and self._from_sounds.frames and self._is_outdone(now_s, effort):
            self._surveying, calibration = False, self._from_sounds
            self._survey.end()
        elif not self._surveying and not self._covers(self._ever_known()):
            self._return_to_survey()
        if self._surveying:
            calibration = self._survey.update(now_s, effort)
        elif calibration:
            calibration = _with_surveyed_starts(calibration, self._survey.stays, self._roster)
        if calibration:
            before, now = last_numbers(self._published), last_numbers(calibration)
            numbers = {letter: max(number, before.get(letter, 0)) for letter, number in now.items()}
            calibration = self._published = replace(calibration, last_numbers=numbers)
        steps = () if self._surveying else done.steps
        return Round(calibration, done.delay_s + effort.spent_s, min(done.pause_s, _PAUSE_S), steps)

    def _is_outdone(self, now_s: float, effort: Effort) -> bool:
        """Return whether the map from sounds should take over from the survey's."""
        found = self._from_sounds
        if self._covers(_timed(found)):
            return True
        rejected = np.intersect1d(list(self._refuted()), np.flatnonzero(found.arrays["clock"] != NO_ROW))
        return self._covers(np.union1d(_timed(found), rejected)) and self._contest.refutes(
            self._published, found, now_s, effort
        )

    def _covers(self, arrays: Ints | list[int]) -> bool:
        arrays = np.setdiff1d(arrays, list(self._moved_unheard()))
        wanted = self._survey.arrays, self._survey.tied_arrays
        return all(np.isin(each, arrays).sum() >= _TAKEOVER_SHARE * len(each) for each in wanted)

    def _moved_unheard(self) -> set[int]:
        """Return the arrays that the survey has moved, where no sound or later place bears that out."""
        index, heard_s, ties = self._roster.arrays.index, self._calibrator.heard_s, self._from_sounds.ties
        used = set(ties[ties["rejection"] == NO_ROW][["lat", "lon"]].tolist())
        stays = (stay for stay in self._survey.stays if (stay.tie.lat, stay.tie.lon) not in used)
        stays = (stay for stay in stays if stay.from_s <= self._now_s)
        moves = ((index.get(stay.tie.array, len(heard_s)), stay.from_s) for stay in stays)
        return {array for array, moved_s in moves if array < len(heard_s) and heard_s[array] < moved_s}

    def _ever_known(self) -> list[int]:
        found = self._from_sounds
        faulty = np.flatnonzero(np.isin(found.arrays["reason"], MAP_FAULTS))
        self._known.update(_tied(found)["array"].tolist(), faulty.tolist(), self._refuted())
        return list(self._known)

    def _refuted(self) -> set[int]:
        """Return the arrays that sounds have shown not to be where their newest ties put them."""
        found, index = self._from_sounds, self._roster.arrays.index
        newest = {index.get(stay.tie.array): stay.tie for stay in self._survey.stays}
        left_s = dict(found.gaps[["array", "from_s"]].tolist())
        left = {
            array
            for array, time_s in left_s.items()
            if array in newest and (newest[array].time or 0) < time_s
        }
        rejected = found.ties[found.ties["rejection"] != NO_ROW][["array", "lat", "lon"]].tolist()
        return left | {
            array
            for array, *place in rejected
            if array in newest and place == [newest[array].lat, newest[array].lon]
        }

    def _return_to_survey(self) -> None:
        self._survey.begin(self._published, self._refuted() - self._moved_unheard())
        self._calibrator.rename_frames()
        self._surveying, self._from_sounds, self._known = True, Calibration(), set()


AnyCalibrator = Calibrator | SurveyedCalibrator


def _from_sounds(previous: Calibration) -> Calibration:
    return Calibration(last_numbers=last_numbers(previous)) if is_surveyed(previous) else previous


def _tied(calibration: Calibration) -> Table:
    """Return the placements that are on the Earth."""
    tied = np.array([frame.origin_lat_lon is not None for frame in calibration.frames], bool)
    return np.asarray(
        calibration.placements[tied[calibration.regions["frame"][calibration.placements["region"]]]]
    )


def _timed(calibration: Calibration) -> Ints:
    """Return the arrays that have a clock, and a present place on the Earth."""
    tied = _tied(calibration)
    arrays = tied["array"][tied["until_s"] == np.inf]
    return np.asarray(arrays[calibration.arrays["clock"][arrays] != NO_ROW])


def _with_surveyed_starts(calibration: Calibration, stays: Sequence[Stay], roster: Roster) -> Calibration:
    """Date the placement of each array that sounds first found after a move that the survey records.

    It would otherwise pass for the place that the array had left, and take that place's sounds along.
    """
    moved = {stay.tie.array for stay in stays if stay.from_s > -math.inf}
    placements = calibration.placements.copy()
    for name in moved & roster.arrays.index.keys():
        own = [stay for stay in stays if stay.tie.array == name]
        first = (placements["array"] == roster.arrays.index[name]) & (placements["from_s"] == -np.inf)
        for row in np.flatnonzero(first).tolist():
            frame = calibration.frames[calibration.regions["frame"][placements["region"][row]]]
            if frame.origin_lat_lon:
                project, xy_m = earth.projection(frame.origin_lat_lon), placements["position_m"][row, :2]
                nearest = min(own, key=lambda stay: math.dist(project(stay.tie.lon, stay.tie.lat), xy_m))
                placements["from_s"][row] = min(nearest.from_s, placements["until_s"][row])
    return replace(calibration, placements=placements)
