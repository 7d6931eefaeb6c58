"""A site's calibrator, which keeps its one map by the estimator or by the two steps.

Ties for half of the arrays give the estimator a map before any sound, and it keeps that while sounds are
rare. Once they are frequent, the two steps start from its result, and take over when they have nearly all its
arrays. When the site is quiet again, or they lack many tied arrays, the estimator carries on from theirs. The
frame stays, unless sounds refute the survey. See `handover` and `legacy` for what passes between them.

The estimator's clocks are true or come from receipts, so a recording with neither gets only the two steps.
"""

import math
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from soundfix.calibrate.calibrator import Calibrator, Round
from soundfix.calibrate.clocks.receipts.torn_times import TornTimes, without_tears
from soundfix.calibrate.estimator.crowds import with_busy_rates
from soundfix.calibrate.estimator.estimated_map import EstimatedMap
from soundfix.calibrate.mapping.tied_start import Known
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.changes import moves_found_s
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.tied.coincidence import share_hearing_together
from soundfix.calibrate.tied.contest import Contest
from soundfix.calibrate.tied.handover import Places, handed_back, with_surveyed_starts
from soundfix.calibrate.tied.layout import FEWEST_ARRAYS, Stay, read_survey
from soundfix.calibrate.tied.lead_fit import MEMORY_S
from soundfix.calibrate.tied.legacy import Legacy, frames_of, main_frame
from soundfix.calibrate.tied.plan import is_from_ties
from soundfix.calibrate.tied.traffic import Traffic
from soundfix.calibrate.workers import Workers
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import MAP_FAULTS, NO_ROW, Calibration, Refusal, last_numbers
from soundfix.model.known_sound import KnownSound
from soundfix.model.report import Roster
from soundfix.model.tie import Tie

_LEAST_COVER = 0.5  # Ties for a smaller share of the arrays are too few to start from.
_TAKEOVER_SHARE = 0.9
_TRUE_PAUSE_S = 1.0  # With true clocks, an array's first report waits this long for an epoch that has it.
_PAUSE_S = 5.0
_SPELL_GAP_S = 900.0  # A busy spell has ended once the site has been quiet for this long.
_TIED_SHARE = 0.75  # of a map's arrays must have ties that it bears out, for it to be handed back
_FIRST_RECEIPTS_S = 8.0  # By then most arrays of a busy site have delivered a few times.
# Within each of these times of being noticed, even an uneven rush of sounds shows on so much ground.
_WIDENING = ((6.0, 0.5), (14.0, 0.8))
_RUSH_S = 120.0  # A rush that has given no map in this time is of sounds that give none.
# The estimator keeps up with a rush on so many arrays. On more, the two steps take over with this share.
_MOST_KEEPING_UP, _RUSH_TAKEOVER_SHARE = 200, 0.4
# A map with under the first share of the survey has stalled unless it gains the second in this time.
_STALLED_SHARE, _GROWTH_SHARE, _GROWTH_S = 0.75, 0.05, 25.0
# To locate more arrays at peak on times alone would take most of a core, so those wait longer for sounds.
_MOST_STARTING, _LARGE_START_S = 1000, 600.0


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
        """The estimator begins `afresh` if what it has stored keeps crashing it."""
        self._torn_times, previous = TornTimes(previous), without_tears(previous)
        self._roster, self._published, self._options = roster, previous, options
        self._found = Calibration(last_numbers=last_numbers(previous)) if is_from_ties(previous) else previous
        """The newest calibration of the two steps."""
        self._calibrator = Calibrator(roster, self._found, options, workers)
        self._estimator = (
            EstimatedMap(roster, previous, options, (), afresh) if is_from_ties(previous) else None
        )
        """None unless it keeps the map."""
        self._traffic, self._contest = Traffic(previous), Contest()
        self._test_sounds: Sequence[KnownSound] = ()
        self._ties: Sequence[Tie] = ()
        self._stays: Sequence[Stay] = ()
        self._moves: Sequence[Stay] = ()
        """Those of the stays that are not their arrays' first."""
        self._newest_ties: dict[str, Tie] = {}
        self._places, self._legacy = Places((), roster), Legacy(previous, -math.inf, has_past=False)
        self._known = set[int]()
        """The arrays that the two steps have placed or judged, since they took over."""
        self._due_s = -math.inf
        """When the two steps asked to be run again. The estimator is attended to more often."""
        self._busy_s = -math.inf
        """The last round at which the site was busy."""
        self._rush_s = -math.inf, -math.inf
        """The first and the last round of the newest rush."""
        self._grown_s, self._grown_share = math.inf, math.inf
        """When the two steps' share of the tied arrays was last ample or changing, and what it then was."""

    def observe(self, reports: Table) -> None:
        """Take `REPORT` rows, without repeats and in order of id. Those of a new array may be of the past."""
        reports = self._calibrator.observe(self._torn_times.mended(reports))
        past, reports = np.split(reports, [int(np.sum(reports["id"] < self._traffic.next_id))])
        self._traffic.observe(reports)
        if self._estimator:
            # Without these, an array would have no clock until its next report. Their ages are unchecked.
            if len(past := past.compress(past["age_s"] == 0)):
                self._traffic.heard.update(past["array"].tolist())
                self._estimator.take_receipts(past)
            self._estimator.observe(reports)
            self._contest.observe(reports)

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the ties."""
        self._calibrator.set_ties(ties)
        self._ties, self._stays, self._due_s = ties, read_survey(ties)[0], -math.inf
        self._places = Places(self._stays, self._roster)
        self._moves = [stay for stay in self._stays if stay.from_s > -math.inf]
        self._newest_ties = {stay.tie.array: stay.tie for stay in self._stays}
        if self._estimator:
            self._estimator.set_ties(ties)

    def set_test_sounds(self, sounds: Sequence[KnownSound]) -> None:
        """Replace the test sounds. The two steps have no use for them."""
        self._test_sounds = sounds
        if self._estimator:
            self._estimator.set_test_sounds(sounds)

    def note_uptime(self, now_s: float, uptime_s: float) -> None:
        """Take the service's time, and the same moment by a clock that nothing sets or slews."""
        self._calibrator.note_uptime(now_s, uptime_s)

    def run(self, now_s: float) -> Round:
        """Do whatever work is due at this time on the service's clock."""
        pause_s = _TRUE_PAUSE_S if self._options.true_clocks else _PAUSE_S
        done, effort = Round(None, 0.0, pause_s), Effort()
        tied = list(self._traffic.heard.intersection(self._places.arrays.tolist()))
        self._traffic.set_tied(tied)
        self._follow_spells(now_s)
        attending = self._estimator is not None or self._options.true_clocks
        if not attending or (now_s >= self._due_s and self._needs_two_steps(now_s)):
            self._calibrator.set_known(self._known_now(now_s))
            done = self._calibrator.run(now_s)
            self._due_s = now_s + done.delay_s + done.pause_s
            self._found = done.calibration or self._found
        calibration = done.calibration
        is_swamped = self._is_swamped(now_s)
        if self._estimator and self._found.frames and self._is_outdone(tied, is_swamped, now_s, effort):
            self._estimator, calibration = None, self._found
            self._legacy = Legacy(self._published, now_s, is_from_ties(self._published))
        elif not self._estimator and ((is_quiet := self._is_quiet_again(now_s)) or self._lacks(tied, now_s)):
            self._hand_back(is_quiet, now_s, effort)
        if self._estimator:
            calibration = None if is_swamped else self._estimator.update(now_s, effort)
            if is_swamped or self._is_swamped(now_s):
                newest = with_busy_rates(calibration or self._published)
                is_news = newest.noise.sounds_hz_per_km2 > self._published.noise.sounds_hz_per_km2
                calibration = newest if calibration or is_news else None
        elif calibration:
            calibration = self._legacy.added_to(calibration)
            if self._options.true_clocks:
                calibration = with_surveyed_starts(calibration, self._stays, self._roster)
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
            steps=() if self._estimator else done.steps,
        )

    @property
    def _is_surveyed(self) -> bool:
        return len(self._stays) >= _LEAST_COVER * self._traffic.num_arrays

    def _follow_spells(self, now_s: float) -> None:
        """When a quiet site turns busy, have the two steps begin with the spell's first report.

        What they had made of the quiet hours is worse than the estimator's map, and would slow their linking.
        """
        if not self._traffic.is_busy(now_s):
            return
        if self._estimator and now_s - self._busy_s > _SPELL_GAP_S:
            if not self._calibrator.start_again(self._traffic.spell_id(now_s)):
                return
            self._found, self._due_s = Calibration(), -math.inf
        self._busy_s = now_s

    def _known_now(self, now_s: float) -> Known:
        """Return what the two steps start from. That needs ties for most arrays, and many sounds."""
        if self._is_surveyed and self._traffic.is_busy(now_s):
            return self._places.at(now_s, self._published)
        return Known(origin=self._published.frames[0].origin_lat_lon if self._published.frames else None)

    def _needs_two_steps(self, now_s: float) -> bool:
        """On a quiet site they run only until sounds bear half of the survey out, as it may be wrong."""
        traffic, own = self._traffic, self._published.placements
        if not (self._estimator and self._is_surveyed) or traffic.is_busy(now_s):
            return True
        is_borne_out = (own["until_s"] == np.inf) & ~own["provisional"] & ~own["unproven"]
        return traffic.can_link(now_s) and is_borne_out.sum() < _LEAST_COVER * traffic.num_arrays

    def _is_outdone(self, tied: list[int], is_swamped: bool, now_s: float, effort: Effort) -> bool:
        """Return whether the two steps should take over from the estimator."""
        assert self._estimator is not None
        found, timed, placed = self._found, _timed(self._found), self._estimator.placed
        if self._covers(timed, now_s, tied, placed):
            is_wider = _TAKEOVER_SHARE * len(timed) > len(placed)
            return is_wider or self._options.true_clocks or self._traffic.is_busy(now_s)
        if is_swamped and np.isin(tied, timed).mean() >= _RUSH_TAKEOVER_SHARE:
            return True
        if len(tied) < _LEAST_COVER * len(clocked := np.flatnonzero(found.arrays["clock"] != NO_ROW)):
            return True
        judged = np.union1d(timed, np.intersect1d(list(self._refuted()), clocked))
        return self._covers(judged, now_s, tied, placed) and self._contest.refutes(
            self._published, found, now_s, effort
        )

    def _lacks(self, tied: list[int], now_s: float) -> bool:
        """Return whether the estimator should keep the map, since the two steps lack many tied arrays."""
        options, fewest = self._options, max(FEWEST_ARRAYS, _LEAST_COVER * self._traffic.num_arrays)
        if len(tied) < fewest or not (options.has_receipts or options.true_clocks):
            return False
        faulty = np.flatnonzero(np.isin(self._found.arrays["reason"], MAP_FAULTS))
        placed = self._found.placements["array"][_are_tied(self._found)]
        self._known.update(placed.tolist(), faulty.tolist(), self._refuted())
        if self._traffic.is_busy(now_s) and not options.true_clocks and self._is_awaited(tied, now_s):
            return False
        return not self._covers(list(self._known), now_s, tied)

    def _is_awaited(self, tied: list[int], now_s: float) -> bool:
        """Return whether a busy site's two steps are likely to give it a map sooner than the estimator."""
        traffic, share = self._traffic, len(self._known) / len(tied)
        if share >= _STALLED_SHARE or abs(share - self._grown_share) >= _GROWTH_SHARE:
            self._grown_s, self._grown_share = now_s, share
        if traffic.num_arrays > _MOST_STARTING:
            return bool(self._found.frames) or now_s < traffic.first_s + _LARGE_START_S
        if self._found.frames:
            return now_s < self._grown_s + _GROWTH_S
        return self._has_rush(now_s) or now_s <= traffic.first_s + _FIRST_RECEIPTS_S

    def _is_swamped(self, now_s: float) -> bool:
        """Return whether the estimator should leave a rush to the two steps, as it covers a patch a round."""
        if not (self._estimator and is_from_ties(self._published)) or self._options.true_clocks:
            return False
        # Birds make neighbours report together too, and a peak's rates would make ghosts of them.
        has_rush = len(self._estimator.placed) > _MOST_KEEPING_UP and self._has_rush(now_s)
        return has_rush and self._estimator.has_had_crowds(self._rush_s[0] - _PAUSE_S)

    def _has_rush(self, now_s: float) -> bool:
        """Return whether sounds have lately begun to overlap on nearly all the ground, and may give a map."""
        if not self._traffic.is_rushing(now_s):
            return False
        self._rush_s = (now_s if now_s > self._rush_s[1] + _RUSH_S else self._rush_s[0]), now_s
        if (age_s := now_s - self._rush_s[0]) < _WIDENING[0][0]:
            return True
        if age_s > _RUSH_S or not self._calibrator.is_building:
            return False
        least = max(share for after_s, share in _WIDENING if age_s >= after_s) * len(self._stays)
        places = self._places.at(now_s, Calibration()).places
        reports = self._traffic.rushing(now_s)
        return (
            share_hearing_together(reports[reports["received_s"] >= self._rush_s[0]], places) * len(places)
            >= least
        )

    def _covers(self, arrays: Ints | list[int], now_s: float, *wanted: Ints | list[int]) -> bool:
        arrays = np.setdiff1d(arrays, list(self._moved_unheard(now_s)))
        return all(np.isin(each, arrays).sum() >= _TAKEOVER_SHARE * len(each) for each in wanted)

    def _moved_unheard(self, now_s: float) -> set[int]:
        """Return the arrays that the survey has moved, where no sound or later place bears that out."""
        if not self._moves:
            return set()
        index, heard_s, ties = self._roster.arrays.index, self._calibrator.heard_s, self._found.ties
        used = set(ties[ties["rejection"] == NO_ROW][["lat", "lon"]].tolist())
        stays = (stay for stay in self._moves if (stay.tie.lat, stay.tie.lon) not in used)
        moves = ((index.get(stay.tie.array, len(heard_s)), stay.from_s) for stay in stays)
        return {
            array for array, moved_s in moves if array < len(heard_s) and heard_s[array] < moved_s <= now_s
        }

    def _refuted(self, or_left: bool = True) -> set[int]:
        """Return the arrays whose newest ties the two steps have set aside, `or_left` since those."""
        found, names = self._found, self._roster.arrays.names
        left_s = dict(found.gaps[["array", "from_s"]].tolist() if or_left else ())
        rejected = set(found.ties[found.ties["rejection"] != NO_ROW][["array", "lat", "lon"]].tolist())
        return {
            array
            for array in {*left_s, *(array for array, _, _ in rejected)}
            if (tie := self._newest_ties.get(names[array]))
            if (array, tie.lat, tie.lon) in rejected or (tie.time or 0) < left_s.get(array, -math.inf)
        }

    def _is_quiet_again(self, now_s: float) -> bool:
        """Return whether a well tied map has so few sounds that receipts would keep better clocks.

        The two steps need many sounds to find a moved array. So if its new tie waits, a lull is enough.
        """
        found, options, traffic = self._published, self._options, self._traffic
        if options.true_clocks or not options.has_receipts:
            return False
        is_awaited = bool(self._moves) and traffic.is_in_lull(now_s) and bool(self._moved_unheard(now_s))
        if not is_awaited and now_s - self._busy_s < _SPELL_GAP_S:
            return False
        num_tied = np.sum(found.ties["rejection"] == NO_ROW)
        if not 0 < _TIED_SHARE * np.sum(found.arrays["clock"] != NO_ROW) <= num_tied:
            return False
        return not main_frame(found)[1].unconfirmed and (
            is_awaited or traffic.has_been_quiet(self._busy_s, now_s)
        )

    def _hand_back(self, is_quiet: bool, now_s: float, effort: Effort) -> None:
        """Have the estimator carry on from the published map, and from a sample of the sounds behind that."""
        found = with_surveyed_starts(self._published, self._stays, self._roster)
        past, later = self._traffic.split(self._calibrator.sounds_s)
        effort.spend(Task.ASSOCIATE_REPORT, len(past) * bool(found.frames))
        found = handed_back(found, past, self._calibrator.heard_s, self._options)
        refuted = self._refuted(or_left=not is_quiet) - self._moved_unheard(now_s)
        self._estimator = EstimatedMap(self._roster, found, self._options, refuted)
        self._estimator.set_ties(self._ties)
        self._estimator.set_test_sounds(self._test_sounds)
        self._estimator.observe(later if found.frames else self._traffic.recent)
        self._calibrator.rename_frames()
        self._found, self._known = Calibration(), set()
        # Whatever rush there is has had its chance, or the two would hand the map to and fro.
        self._grown_share, self._rush_s = math.inf, (-math.inf, now_s)
        if is_quiet:
            self._calibrator.start_again(self._traffic.next_id)


def _are_tied(calibration: Calibration) -> Mask:
    """Return which placements are on the Earth."""
    tied = np.array([frame.origin_lat_lon is not None for frame in calibration.frames], bool)
    return np.asarray(tied[frames_of(calibration)])


def _timed(calibration: Calibration) -> Ints:
    """Return the arrays that have a clock, and a present place on the Earth."""
    placements = calibration.placements
    arrays = placements["array"][_are_tied(calibration) & (placements["until_s"] == np.inf)]
    return np.asarray(arrays[calibration.arrays["clock"][arrays] != NO_ROW])
