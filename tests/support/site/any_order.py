"""Plays a world of troubles through a site and its calibrator, and judges the feed."""

import bisect
import math
from collections import Counter, defaultdict

import numpy as np

from soundfix.calibrate.calibrator import Calibrator, CalibratorOptions
from soundfix.model import earth
from soundfix.model.calibration import Calibration
from soundfix.model.tie import Tie
from soundfix.site.feed.withdrawals import Withdrawn, is_withdrawn, without_withdrawn
from soundfix.site.health.regions import UNPLACED
from tests.support.locate.forest import SPEED_MPS, START_S
from tests.support.site import troubles
from tests.support.site.feed_rules import check_order
from tests.support.site.stage import GROVE, Stage

TO_PLANE = earth.projection((54.0, -2.0))
TIES = [
    Tie(f"a{array}", *TO_PLANE(*GROVE.placements["position_m"][array, :2], inverse=True)[::-1], 3.0)
    for array in (0, 3, 6, 21, 24, 27, 42, 45, 48)
]
LEAST_REPORTS, NEAR_M, NEAR_S = 5, 50.0, 1.0
CHANCE = "invented from three shots at once"
"""One report of each of three shots may fit a fourth place by chance, however good the clocks are."""
MOST_CHANCE_SHARE = 0.001  # of all lines; about one in 85,000 is
CLOSE_S = 6.0  # an unproven step back of all the clocks widens every later line, by 4 s in world 305
CLOSE_WORLDS = {0, 6, 7, 12, 51, 213, 305, 7190, 7196, 7449}
"""The seeds whose lines need no allowance for a lag that could be hidden."""
LONGEST_UNSEEN_S = 45.0  # of a link's lag
MOST_DRIFT = 45e-6  # of a crystal
ON_TOP_S = 0.15  # counting distance as time of travel


class CalibratedStage(Stage):
    """The calibrator runs beside the core, as on a node. An idle clock leaps, as in a replay."""

    def __init__(self, reports):
        super().__init__(reports, calibration=Calibration())
        self.received_s, self.pending = (self.reports["received_s"] - START_S).tolist(), None
        self.restart_calibrator()

    def restart_calibrator(self):
        self.calibrator = Calibrator(self.roster, self.calibration, CalibratorOptions())
        self.calibrator.set_ties(TIES)
        memory_s = Calibrator.memory_s(self.calibration, START_S + self.now_s)
        newest_s = self.received_s[max(self.history.head().next_report_id - 1, 0)]
        self.observed_id = bisect.bisect_left(self.received_s, newest_s - memory_s)
        least_id = self.history.head().next_report_id - Calibrator.memory_reports(self.calibration)
        self.observed_id = max(min(self.observed_id, least_id), 0)
        self.pending, self.due_s = None, self.now_s

    def withdraw_past(self, arrays, until_s, cancelled):
        kept = [each for each in self.withdrawals if each.until_s != START_S + until_s]
        new = [
            Withdrawn(f"{array}/{until_s}/{cancelled}", "array", array, 0.0, START_S + until_s, 0, cancelled)
            for array in arrays.tolist()
        ]
        self.exclude(kept + new)
        self.restart_calibrator()

    def play(self, until_s):
        active_s = self.now_s
        while self.now_s < until_s:
            self.until(self.now_s + 0.01, step_s=0.05 if self.site.busy else 0.5)
            self._calibrate()
            next_id = self.history.head().next_report_id
            active_s = max(active_s, self.received_s[max(next_id - 1, 0)])
            if (idle_s := self.now_s - active_s) > 25 and self.site.settled and not self.pending:
                self.leap(max(self.now_s, min(self.now_s + idle_s, until_s, *self.received_s[next_id:][:1])))

    def _calibrate(self):
        if self.pending and self.now_s >= self.pending[0]:
            self.adopt(self.pending[1])
            self.pending = None
        if self.now_s >= self.due_s and not self.pending:
            new = self.reports[self.observed_id : self.history.head().next_report_id]
            self.observed_id += len(new)
            self.calibrator.observe(without_withdrawn(new, self.withdrawals))
            done = self.calibrator.run(START_S + self.now_s)
            self.pending = done.calibration and (self.now_s + done.delay_s, done.calibration)
            self.due_s = self.now_s + done.delay_s + done.pause_s


class Played:
    """A world that has been played to its end. Faults are the times of shots, by what went wrong."""

    def __init__(self, world, firmware=lambda reports: None):
        """`firmware` may change the reports' counters and times in place."""
        self.world = world
        self.reports, self.shot_of, self.datable = troubles.report(world)
        firmware(self.reports)
        stage = CalibratedStage(self.reports)
        for time_s, name, arguments in world.cues:
            stage.play(time_s)
            getattr(stage, name)(*arguments)
        stage.play(stage.received_s[-1] + 900)
        self.calibration = stage.calibration
        self.feed, self.counting = stage.feed, ~is_withdrawn(self.reports, stage.withdrawals)
        self.standing = [event for event in check_order(self.feed).values() if event.report_ids]
        shots = self.shot_of[self.counting & self.datable & (self.shot_of >= 0)]
        self.locatable = np.bincount(shots, minlength=len(world.shots)) >= LEAST_REPORTS

    def shot(self, event):
        """Return the shot that gave most of a line's reports, and whether it gave more than half."""
        ((shot, shared),) = Counter(self.shot_of[event.report_ids].tolist()).most_common(1)
        return shot, 2 * shared > len(event.report_ids)

    def faults_on_the_way(self):
        """No line may be of no shot, or have bounds that miss its shot's time.

        A line of no region stands for a whole burst of shots, so its bounds must hold any one of them.
        """
        faults, times_s = defaultdict(list), np.array(self.world.shots)[:, 0]
        for event in (event for event in self.feed if event.report_ids):
            line, (shot, is_real) = event.location, self.shot(event)
            is_burst = line.region == UNPLACED
            made_s = START_S + times_s[self.shot_of[event.report_ids] if is_burst else [shot]]
            assert line.time_earliest <= line.time <= line.time_latest
            if not (is_real or is_burst or self._is_blend(event, shot)):
                faults[CHANCE if len(event.report_ids) == 3 else "invented"].append(times_s[shot])
            elif not ((line.time_earliest <= made_s) & (made_s <= line.time_latest)).any():
                faults["outside its bounds"].append(times_s[shot])
        return dict(faults)

    def hidable_lags_s(self, events):
        """Return for each line how much slower the links of all but one of its arrays could be, unseen.

        A lag that begins between the two deliveries round a change of a clock may be as long as their gap.
        In a silence it may pass for drift, and a new core knows a clock only as of its last sound.
        """
        restarts_s = [time_s for time_s, name, _ in self.world.cues if name == "restart"]
        reports, hidable_s = self.reports, np.zeros(len(self.reports))
        for array in troubles.ARRAYS:
            own = np.flatnonzero(reports["array"] == array)
            received_s = reports["received_s"][own] - START_S
            changes_s = [time_s for time_s, changed, *_ in self.world.clock_changes if changed == array]
            gaps_s = np.diff(received_s, prepend=received_s[0])
            changed = np.isin(np.arange(len(own)), np.searchsorted(received_s, changes_s))
            restarted = np.isin(np.arange(len(own)), np.searchsorted(received_s, restarts_s))
            timed_s = np.maximum.accumulate(np.append(0.0, (received_s * (self.shot_of[own] >= 0))[:-1]))
            drifts_s = MOST_DRIFT * np.where(restarted, received_s - timed_s, gaps_s)
            hidable_s[own] = np.cumsum(gaps_s * changed) + np.maximum.accumulate(drifts_s)
        return np.array([np.sort(hidable_s[each.report_ids])[1] for each in events]).clip(0, LONGEST_UNSEEN_S)

    def _is_blend(self, event, shot):
        """Return whether all of a line's reports are of shots on top of this one, which no array can part."""
        shots = np.array(self.world.shots)
        apart = shots[self.shot_of[event.report_ids]] - shots[shot]
        return bool((np.abs(apart[:, 0]) + np.hypot(*apart[:, 1:].T) / SPEED_MPS < ON_TOP_S).all())

    def faults_at_the_end(self):
        """Each shot must stand once, at its place and time.

        An even blend of shots on top of each other stands for the one of them that has no other line.
        """
        faults, events = defaultdict(list), Counter()
        for event in sorted(self.standing, key=lambda event: not self.shot(event)[1]):
            line, (shot, is_real) = event.location, self.shot(event)
            if not is_real and self._is_blend(event, shot):
                shot, is_real = min(self.shot_of[event.report_ids].tolist(), key=events.__getitem__), True
            time_s, *xy_m = self.world.shots[shot]
            events[shot] += 1
            if line.status != "located" or not self.counting[event.report_ids].all():
                faults["unsettled" if line.status != "located" else "withdrawn"].append(time_s)
            elif not is_real:
                faults["invented"].append(time_s)
            elif abs(line.time - START_S - time_s) > NEAR_S:
                faults["misdated"].append(time_s)
            elif (
                line.lat
                and math.dist(TO_PLANE(line.lon, line.lat), xy_m) > NEAR_M + 2 * line.ellipse.semi_major_m
            ):
                faults["misplaced"].append(time_s)
        for shot, (time_s, *_) in enumerate(self.world.shots):
            if events[shot] > 1 or (not events[shot] and self.locatable[shot]):
                faults["doubled" if events[shot] else "lost"].append(time_s)
        assert events.total() > troubles.PEAK_HZ * troubles.CALIBRATED_S / 2 or faults
        return dict(faults)


def widths_s(events):
    return np.array([each.location.time_latest - each.location.time_earliest for each in events])


def faults_of(world):
    return Played(world).faults_at_the_end()


def assert_is_right(seed, may_be_misdated=0, unproven_step_s=0.0):
    """So many shots may end at a wrong time, if that is within their bounds. Return their true times.

    A step back of all clocks that nothing proves may be a slower link, and so widens every later line.
    """
    played = Played(troubles.draw(seed))
    story, on_the_way, at_the_end = (
        "\n".join(played.world.story),
        played.faults_on_the_way(),
        played.faults_at_the_end(),
    )
    assert len(on_the_way.pop(CHANCE, ())) <= MOST_CHANCE_SHARE * len(played.feed), story
    misdated_s = at_the_end.pop("misdated", ())
    assert len(misdated_s) <= may_be_misdated, story
    assert not on_the_way and not at_the_end, story
    allowed_s = 0.0 if seed in CLOSE_WORLDS else played.hidable_lags_s(played.standing)
    assert np.quantile(widths_s(played.standing) - allowed_s, 0.8) < CLOSE_S + unproven_step_s, story
    return misdated_s
