"""A site's calibrator, which publishes either the map from ties or the map from sounds alone.

Ties for half of the arrays give a map before any sound does, and a quiet site keeps that map. Once sounds are
frequent, the map from sounds starts from it, and takes over if it has nearly all the tied arrays, and is tied
or refutes the ties. With true clocks it does so however quiet the site is. When the site is quiet again, the
map from ties carries on from the map from sounds: see `handover`.

The map from ties also comes back whenever it has many arrays that sounds have never placed, or not since the
ties say that they were moved. Arrays that report no directions never are. It then borrows the places of those
with no ties. Each change of map begins a new frame.
Its clocks are true or come from receipts, so a recording that has neither gets only the map from sounds.
"""

import math
from collections.abc import Sequence
from dataclasses import replace
from functools import partial

import numpy as np

from soundfix.calibrate.calibrator import Calibrator, Round
from soundfix.calibrate.clocks.receipts.torn_times import TornTimes, without_tears
from soundfix.calibrate.estimator.estimated_map import EstimatedMap
from soundfix.calibrate.mapping.tied_start import Known
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.changes import moves_found_s
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.tied.coincidence import share_hearing_together
from soundfix.calibrate.tied.contest import Contest
from soundfix.calibrate.tied.handover import Places, handed_back
from soundfix.calibrate.tied.layout import FEWEST_ARRAYS, Stay, read_survey
from soundfix.calibrate.tied.plan import is_from_ties, survey_frame
from soundfix.calibrate.tied.receipts import MEMORY_S
from soundfix.calibrate.tied.rush import Rush
from soundfix.calibrate.tied.traffic import Traffic
from soundfix.calibrate.workers import Workers
from soundfix.model import earth
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import MAP_FAULTS, NO_ROW, SURVEY_LETTER, Calibration, Refusal, last_numbers
from soundfix.model.known_sound import KnownSound
from soundfix.model.report import Roster
from soundfix.model.tie import Tie

_LEAST_COVER = 0.5  # Ties for a smaller share of the arrays are too few to start from.
_TAKEOVER_SHARE = 0.9
_TRUE_PAUSE_S = 1.0  # With true clocks, an array's first report waits this long for an epoch that has it.
_PAUSE_S = 5.0
_SPELL_GAP_S = 900.0  # A busy spell has ended once the site has been quiet for this long.
_QUIET_S = 1200.0  # Most arrays send a heartbeat within this time.
_TIED_SHARE = 0.75  # of a map's arrays must have ties that it bears out, for it to be handed back
# In a rush, a map from sounds with this share of the arrays locates more than the one from ties.
_RUSH_TAKEOVER_SHARE = 0.4


class SiteCalibrator:
    """Carries on from a site's newest calibration. The roster may grow between calls."""

    @staticmethod
    def memory_s(previous: Calibration, now_s: float) -> float:
        """After a restart, give it the ties and the reports of this long before its first run."""
        return MEMORY_S if is_from_ties(previous) else Calibrator.memory_s(previous, now_s)

    def __init__(
        self,
        roster: Roster,
        previous: Calibration,
        options: CalibratorOptions,
        workers: Workers | None = None,
        afresh: bool = False,
    ) -> None:
        """A map from ties begins `afresh` if what it has stored keeps crashing its calibrator."""
        self._torn_times, previous = TornTimes(previous), without_tears(previous)
        self._roster, self._published, self._options = roster, previous, options
        self._from_sounds = (
            Calibration(last_numbers=last_numbers(previous)) if is_from_ties(previous) else previous
        )
        self._calibrator = Calibrator(roster, self._from_sounds, options, workers)
        self._tied_map = (
            EstimatedMap(roster, previous, options, (), afresh) if is_from_ties(previous) else None
        )
        """None unless it is the one that is published."""
        self._traffic, self._contest = Traffic(previous), Contest()
        self._test_sounds: Sequence[KnownSound] = ()
        self._ties: Sequence[Tie] = ()
        self._stays: Sequence[Stay] = ()
        self._places, self._last_tied = Places((), roster), Calibration()
        self._known = set[int]()
        """The arrays that the map from sounds has placed or judged, since it took over."""
        self._due_s = -math.inf
        """When the map from sounds asked to be run again. The map from ties is attended to more often."""
        self._rush = Rush()
        self._now_s = self._busy_s = -math.inf
        """The time of the last round, and of the last at which the site was busy."""

    def observe(self, reports: Table) -> None:
        """Take `REPORT` rows, without repeats and in order of id."""
        self._traffic.observe(reports := self._calibrator.observe(self._torn_times.mended(reports)))
        if self._tied_map:
            self._tied_map.observe(reports)
            self._contest.observe(reports)

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the ties."""
        self._calibrator.set_ties(ties)
        self._ties, self._stays, self._due_s = ties, read_survey(ties)[0], -math.inf
        self._places = Places(self._stays, self._roster)
        if self._tied_map:
            self._tied_map.set_ties(ties)

    def set_test_sounds(self, sounds: Sequence[KnownSound]) -> None:
        """Replace the test sounds. A map from sounds alone has no use for them."""
        self._test_sounds = sounds
        if self._tied_map:
            self._tied_map.set_test_sounds(sounds)

    def note_uptime(self, now_s: float, uptime_s: float) -> None:
        """Take the service's time, and the same moment by a clock that nothing sets or slews."""
        self._calibrator.note_uptime(now_s, uptime_s)

    def run(self, now_s: float) -> Round:
        """Do whatever work is due at this time on the service's clock."""
        pause_s = _TRUE_PAUSE_S if self._options.true_clocks else _PAUSE_S
        done, effort = Round(None, 0.0, pause_s), Effort()
        self._traffic.set_tied(self._tied_arrays())
        self._follow_spells(now_s)
        self._now_s = now_s
        attending = self._tied_map is not None or self._options.true_clocks
        if not attending or (now_s >= self._due_s and self._may_take_over(now_s)):
            self._calibrator.set_known(self._known_now(now_s))
            done = self._calibrator.run(now_s)
            self._due_s = now_s + done.delay_s + done.pause_s
            self._from_sounds = done.calibration or self._from_sounds
        calibration = done.calibration
        if self._tied_map and self._from_sounds.frames and self._is_outdone(now_s, effort):
            self._tied_map, calibration, self._last_tied = None, self._from_sounds, self._published
        elif not self._tied_map and self._is_quiet_again(now_s):
            self._hand_back(effort)
        elif not self._tied_map and self._wants_ties(now_s):
            self._start_from_ties(self._published, self._traffic.recent, self._refuted())
        if self._tied_map:
            calibration = None if self._is_waiting(now_s) else self._tied_map.update(now_s, effort)
        elif calibration and self._options.true_clocks:
            calibration = _with_surveyed_starts(calibration, self._stays, self._roster)
        if calibration:
            before, now = last_numbers(self._published), last_numbers(calibration)
            numbers = {letter: max(number, before.get(letter, 0)) for letter, number in now.items()}
            found_s = moves_found_s(calibration.changes, self._published, float(now_s))
            calibration = self._published = replace(calibration, last_numbers=numbers, moves_found_s=found_s)
        elif self._torn_times.have_changed and len(self._published.clocks):
            calibration = self._published
        torn = ((self._roster.arrays.names[array], Refusal.TORN_TIMES) for array in self._torn_times.arrays)
        return replace(
            done,
            calibration=calibration and self._torn_times.written(calibration),
            unfit=(*done.unfit, *torn),
            delay_s=done.delay_s + effort.spent_s,
            pause_s=min(done.pause_s, pause_s) if attending else done.pause_s,
            steps=() if self._tied_map else done.steps,
        )

    def _follow_spells(self, now_s: float) -> None:
        """When a quiet site turns busy, have the map from sounds begin with the spell's first report.

        What it had made of the quiet hours is worse than the map from ties, and they would slow its linking.
        """
        # With true clocks the map from ties keeps up with a rush, so it need not give way early.
        if self._stays and not self._options.true_clocks and self._traffic.is_rushing(now_s):
            mapped_share = len(_timed(self._from_sounds)) / len(self._stays)
            self._rush.note(now_s, partial(self._hearing_share, now_s), mapped_share)
            # A map from ties that was still in force at a restart had been kept in spite of this rush.
            if self._tied_map and self._now_s == -math.inf:
                self._rush.give_up()
        if not self._traffic.is_busy(now_s):
            return
        is_new = self._tied_map is not None and now_s - self._busy_s > _SPELL_GAP_S
        if is_new and not self._calibrator.start_again(self._traffic.spell_id(now_s)):
            return
        if is_new:
            self._from_sounds, self._due_s = Calibration(), -math.inf
        self._busy_s = now_s

    def _hearing_share(self, now_s: float, since_s: float) -> float:
        """Return the share of the survey whose ground has had sounds, and not only strays, since a time."""
        places = self._places.at(now_s, Calibration()).places
        share = share_hearing_together(self._traffic.rushing(since_s, now_s), places)
        return share * len(places) / len(self._stays)

    def _known_now(self, now_s: float) -> Known:
        """Return what the map from sounds starts from. It needs ties for most arrays, and many sounds."""
        is_surveyed = len(self._stays) >= _LEAST_COVER * self._traffic.num_arrays
        if is_surveyed and self._traffic.is_busy(now_s):
            return self._places.at(now_s, self._published)
        return Known()

    def _may_take_over(self, now_s: float) -> bool:
        """Return whether the map from sounds is worth its rounds while the map from ties is published."""
        too_few = len(self._stays) < _LEAST_COVER * self._traffic.num_arrays
        return too_few or self._options.true_clocks or self._traffic.can_link(now_s)

    def _tied_arrays(self) -> list[int]:
        """Return the arrays that have reported and have a tie that is not astray."""
        index = self._roster.arrays.index
        return list(self._traffic.heard.intersection(index.get(stay.tie.array) for stay in self._stays))

    def _wants_ties(self, now_s: float) -> bool:
        """Return whether the ties should give the map, since that from sounds lacks many of their arrays."""
        fewest = max(FEWEST_ARRAYS, _LEAST_COVER * self._traffic.num_arrays)
        if len(self._stays) < fewest or not (self._options.has_receipts or self._options.true_clocks):
            return False
        traffic = self._traffic
        if traffic.is_busy(now_s) and not self._options.true_clocks:
            is_first = not (self._published.frames or self._rush.is_awaited(now_s))
            if not (traffic.is_starting(now_s) and (is_first or self._rush.has_stalled(now_s))):
                return False
        tied = self._tied_arrays()
        return len(tied) >= fewest and not self._covers(self._ever_known(), tied)

    def _is_outdone(self, now_s: float, effort: Effort) -> bool:
        """Return whether the map from sounds should take over from the survey's."""
        assert self._tied_map is not None
        found, tied, placed = self._from_sounds, self._tied_arrays(), self._tied_map.placed
        if self._covers(_timed(found), tied, placed):
            is_wider = _TAKEOVER_SHARE * len(_timed(found)) > len(placed)
            return is_wider or self._options.true_clocks or self._traffic.is_busy(now_s)
        if self._is_swamped(now_s, tied) and np.isin(tied, _timed(found)).mean() >= _RUSH_TAKEOVER_SHARE:
            return True
        if len(tied) < _LEAST_COVER * (found.arrays["clock"] != NO_ROW).sum():
            return True
        rejected = np.intersect1d(list(self._refuted()), np.flatnonzero(found.arrays["clock"] != NO_ROW))
        return self._covers(np.union1d(_timed(found), rejected), tied, placed) and self._contest.refutes(
            self._published, found, now_s, effort
        )

    def _is_waiting(self, now_s: float) -> bool:
        """Return whether the map from ties should stand still, while a new rush gives a map from sounds."""
        is_awaited = is_from_ties(self._published) and self._rush.is_awaited(now_s)
        return is_awaited and self._covers(_timed(self._published), self._tied_arrays())

    def _is_swamped(self, now_s: float, tied: list[int]) -> bool:
        """Return whether nearly all the ground has a new rush, so that any array may soon be placed."""
        return self._rush.is_awaited(now_s) and self._covers(self._traffic.sounding(now_s), tied)

    def _covers(self, arrays: Ints | list[int], *wanted: Ints | list[int]) -> bool:
        arrays = np.setdiff1d(arrays, list(self._moved_unheard()))
        return all(np.isin(each, arrays).sum() >= _TAKEOVER_SHARE * len(each) for each in wanted)

    def _moved_unheard(self) -> set[int]:
        """Return the arrays that the survey has moved, where no sound or later place bears that out."""
        index, heard_s, ties = self._roster.arrays.index, self._calibrator.heard_s, self._from_sounds.ties
        used = set(ties[ties["rejection"] == NO_ROW][["lat", "lon"]].tolist())
        stays = (stay for stay in self._stays if (stay.tie.lat, stay.tie.lon) not in used)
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
        index = self._roster.arrays.index
        newest = {index.get(stay.tie.array): stay.tie for stay in self._stays}
        left_s = dict(self._from_sounds.gaps[["array", "from_s"]].tolist())
        left = {
            array
            for array, time_s in left_s.items()
            if array in newest and (newest[array].time or 0) < time_s
        }
        return left | self._rejected()

    def _rejected(self) -> set[int]:
        """Return the arrays whose newest ties the map from sounds has set aside."""
        found, index = self._from_sounds, self._roster.arrays.index
        newest = {index.get(stay.tie.array): stay.tie for stay in self._stays}
        rejected = found.ties[found.ties["rejection"] != NO_ROW][["array", "lat", "lon"]].tolist()
        return {
            array
            for array, *place in rejected
            if array in newest and place == [newest[array].lat, newest[array].lon]
        }

    def _is_quiet_again(self, now_s: float) -> bool:
        """Return whether a well tied map from sounds has so few that heartbeats would keep better clocks."""
        found, options = self._published, self._options
        if (
            options.true_clocks
            or not options.has_receipts
            or len(found.frames) != 1
            or found.frames[0].mirrored
        ):
            return False
        num_timed = len(_timed(found))
        if not 0 < _TIED_SHARE * num_timed <= np.sum(found.ties["rejection"] == NO_ROW):
            return False
        has_ended = now_s - self._busy_s > _SPELL_GAP_S and not found.frames[0].unconfirmed
        return has_ended and self._traffic.has_been_quiet(now_s - _QUIET_S, now_s)

    def _hand_back(self, effort: Effort) -> None:
        """Go back to a map from ties, which starts from the map from sounds and a sample of its sounds."""
        found = _with_surveyed_starts(self._published, self._stays, self._roster)
        number = max(last_numbers(found)[SURVEY_LETTER], self._options.frame_floor) + 1
        frame = survey_frame(number, found.frames[0].origin_lat_lon, self._options)
        past, later = self._traffic.split()
        effort.spend(Task.ASSOCIATE_REPORT, len(past))
        self._start_from_ties(handed_back(found, self._last_tied, past, frame), later, self._rejected())
        self._calibrator.start_again(self._traffic.next_id)
        self._last_tied = Calibration()

    def _start_from_ties(self, previous: Calibration, reports: Table, refuted: set[int]) -> None:
        refuted -= self._moved_unheard()
        self._tied_map = EstimatedMap(self._roster, previous, self._options, refuted)
        self._tied_map.set_ties(self._ties)
        self._tied_map.set_test_sounds(self._test_sounds)
        self._tied_map.observe(reports)
        self._calibrator.rename_frames()
        self._from_sounds, self._known = Calibration(), set()


def _tied(calibration: Calibration) -> Table:
    """Return the placements that are on the Earth."""
    tied = np.array([frame.origin_lat_lon is not None for frame in calibration.frames], bool)
    return np.asarray(
        calibration.placements.compress(tied[calibration.regions["frame"][calibration.placements["region"]]])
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
