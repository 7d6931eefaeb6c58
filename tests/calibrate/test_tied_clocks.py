"""A quiet site's clocks through restarts, slower links and heartbeats with whole seconds."""

import numpy as np
import pytest

from soundfix.model.calibration import ClockIndex
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.store.schema.epochs import pack_calibration, unpack_calibration, unpack_tables
from tests.support.calibrate.plain import START_S
from tests.support.calibrate.weathered import Weathered
from tests.support.calibrate.woods import HOUR_S, NUM_ARRAYS
from tests.support.open_bugs import open_bug


class Unsteady(Weathered):
    """Clocks and links can be changed as time runs on."""

    def __init__(self, seed):
        self.steps_s, self.links_s, self._made_s = np.zeros(NUM_ARRAYS), np.zeros(NUM_ARRAYS), {}
        self.reboots = np.zeros(NUM_ARRAYS, int)
        super().__init__(seed)
        self.east = np.array([place.real > 0 for place in self.places.values()])

    def restart(self):
        block = pack_calibration(self.last, None)
        self.last = unpack_calibration(block, unpack_tables([block], {}))
        super().restart()

    def unserved(self, span_s):
        """Let reports be stored for this long, with no epoch."""
        last = self.last
        self.wait(span_s).last = last

    def errors_s(self, reports):
        """Return how far the last epoch misdates some reports."""
        made_s = [self._made_s[key] for key in reports[["array", "received_s"]].tolist()]
        return ClockIndex(self.last.clocks).read(reports)[1] - made_s

    def crack_s(self):
        """Return how far the clocks of the two halves disagree."""
        errors_s = self.errors_s(reports := self.log[-1])
        east = self.east[reports["array"]]
        return abs(errors_s[east].mean() - errors_s[~east].mean())

    def shoot_between_halves(self):
        self.sound(self.now_s + 1, 1j * self.rng.uniform(-300, 300))
        return self.wait(20, 5).wait(HOUR_S)

    def _report(self, array, time_s, doa, kind):
        super()._report(array, time_s, doa, kind)
        self._parts[-1]["array_time_s"] += self.steps_s[array]
        self._parts[-1]["boot"] += self.reboots[array]
        self._parts[-1]["received_s"] += self.links_s[array]
        self._made_s[array, self._parts[-1]["received_s"].item()] = START_S + time_s


class WholeBeats(Unsteady):
    """Heartbeats come by a timer with a crystal of its own, and their times are cut to whole seconds."""

    def _report(self, array, time_s, doa, kind):
        super()._report(array, time_s, doa, kind)
        if kind == HEARTBEAT_KIND:
            self._parts[-1]["array_time_s"] //= 1


def settled(seed=1):
    woods = Unsteady(seed).wait(6 * HOUR_S)
    woods.volley(6)
    return woods


@pytest.mark.parametrize("rereads", [True, False])
@pytest.mark.parametrize(
    ("step_s", "unserved_s"), [(3600.0, 700.0), (1e9, 700.0), (18.0, 5 * HOUR_S), (-3600.0, 700.0)]
)
def test_a_restart_after_a_step_leaves_the_past_as_it_was(step_s, unserved_s, rereads):
    woods = settled()
    past = np.concatenate(woods.log)
    woods.steps_s += step_s
    woods.unserved(unserved_s)
    for reports in () if rereads else woods.log:
        reports["received_s"] = 0.0
    woods.restart()
    for span_s in (10, 700, 2 * HOUR_S):
        assert np.abs(woods.wait(span_s).errors_s(past)).max() < 0.5
    assert np.abs(woods.errors_s(woods.log[-1])).max() < 0.5


def test_restarts_do_not_move_the_clocks_of_earlier_runs():
    woods = settled()
    past = np.concatenate(woods.log)
    woods.steps_s += 100.0
    before_s = woods.wait(3 * HOUR_S).errors_s(past)
    for _ in range(4):
        woods.restart()
        assert np.abs(woods.wait(HOUR_S).errors_s(past) - before_s).max() < 0.001


def test_a_restart_into_a_backlog_keeps_the_clocks():
    woods = Unsteady(1).wait(HOUR_S)
    woods.cut_off(96 * HOUR_S).unserved(96 * HOUR_S + 900)
    woods.restart()
    for span_s in (10, 2 * HOUR_S):
        # These are dated by a line that reaches four days back.
        assert np.median(np.abs(woods.wait(span_s).errors_s(woods.log[0]))) < 0.7
    assert np.abs(woods.errors_s(woods.log[-1])).max() < 0.5


@pytest.mark.parametrize(("link_s", "step_s"), [(0.6, 0.0), (1.5, 0.0), (0.0, -0.6), (0.0, 0.6)])
def test_one_sound_tells_a_slower_link_from_a_step_of_the_clocks(link_s, step_s):
    woods = settled()
    woods.links_s[woods.east], woods.steps_s[woods.east] = link_s, step_s
    assert woods.wait(2 * HOUR_S).shoot_between_halves().crack_s() < 0.08
    woods.restart()
    assert woods.wait(HOUR_S).crack_s() < 0.08
    errors_m, majors_m = woods.volley(8).T
    assert (errors_m < majors_m).all()


def test_a_link_that_has_been_slow_before_needs_no_sound():
    woods = settled()
    woods.links_s[woods.east] = 0.6
    woods.wait(2 * HOUR_S).shoot_between_halves()
    for link_s in (0.0, 0.6, 0.0):
        woods.wait(6 * HOUR_S).links_s[woods.east] = link_s
        assert woods.wait(2 * HOUR_S).crack_s() < 0.08


@pytest.mark.parametrize("link_s", [0.0, 0.6])
def test_a_slow_link_may_last_through_a_reboot_or_end_unseen_in_it(link_s):
    woods = settled()
    woods.links_s[woods.east] = 0.6
    woods.wait(2 * HOUR_S).shoot_between_halves()
    woods.links_s[woods.east], woods.reboots[woods.east] = link_s, 1
    assert woods.wait(2 * HOUR_S).shoot_between_halves().crack_s() < 0.08


@pytest.mark.parametrize(("link_s", "step_s"), [(0.15, 0.0), (0.0, -0.15)])
def test_sounds_tell_a_slightly_slower_link_from_a_slight_step(link_s, step_s):
    woods = settled()
    woods.volley(12)
    woods.links_s[woods.east], woods.steps_s[woods.east] = link_s, step_s
    assert woods.wait(6 * HOUR_S).shoot_between_halves().shoot_between_halves().crack_s() < 0.05


def test_a_slight_delay_that_comes_and_goes_does_not_add_up():
    woods = settled()
    for link_s in [0.25, 0.0] * 10:
        woods.links_s[woods.east] = link_s
        woods.wait(1.5 * HOUR_S)
    assert woods.crack_s() < 0.25


def test_sounds_show_a_link_that_has_always_been_slower():
    woods = Unsteady(1)
    woods.links_s[woods.east] = 1.5
    woods.wait(6 * HOUR_S)
    for _ in range(8):
        woods.shoot_between_halves()
    assert woods.crack_s() < 0.2


def test_a_link_that_was_always_slower_is_kept_through_a_restart_and_may_recover():
    woods = Unsteady(2)
    woods.links_s[woods.east] = 2.5
    woods.wait(6 * HOUR_S)
    for _ in range(6):
        woods.shoot_between_halves()
    woods.restart()
    for link_s in (2.5, 0.0):
        woods.links_s[woods.east] = link_s
        assert np.median(np.abs(woods.wait(2 * HOUR_S).errors_s(woods.log[-1]))) < 0.3
        assert woods.crack_s() < 0.3


def test_sounds_show_that_a_link_which_was_always_slower_has_recovered_in_a_reboot():
    woods = Unsteady(1)
    woods.links_s[woods.east] = 1.5
    woods.wait(6 * HOUR_S)
    for _ in range(8):
        woods.shoot_between_halves()
    woods.links_s[woods.east], woods.reboots[woods.east] = 0.0, 1
    assert woods.wait(2 * HOUR_S).shoot_between_halves().shoot_between_halves().crack_s() < 0.2


@pytest.mark.parametrize("links_s", [(0, 0.7, 1.6), (0, 0.8, 2, 3), (0, 1.5, 1.5, 1.5)])
def test_sounds_from_anywhere_show_any_number_of_links(links_s):
    woods = Unsteady(3)
    woods.links_s[:] = np.resize(links_s, NUM_ARRAYS)
    woods.wait(6 * HOUR_S)
    for x_m, y_m in woods.rng.uniform(-500, 500, (12, 2)):
        woods.sound(woods.now_s + 1, complex(x_m, y_m))
        woods.wait(20, 5).wait(HOUR_S)
    assert np.quantile(np.abs(woods.errors_s(woods.log[-1])), 0.8) < 0.3


def test_sounds_show_two_links_that_have_always_been_slower():
    woods = Unsteady(1)
    woods.links_s[:] = np.arange(NUM_ARRAYS) % 3 * 1.4
    woods.wait(6 * HOUR_S)
    for _ in range(8):
        woods.shoot_between_halves()
    assert np.quantile(np.abs(woods.errors_s(woods.log[-1])), 0.8) < 0.5


@pytest.mark.parametrize("link_s", [0.2, -0.15])
def test_a_slight_change_of_one_link_needs_no_sound_and_outlasts_a_restart(link_s):
    woods = settled(2)
    woods.links_s[woods.east] = link_s
    assert woods.wait(5 * HOUR_S).crack_s() < 0.05
    woods.restart()
    assert woods.wait(HOUR_S).crack_s() < 0.05


def test_slight_steps_of_unlike_sizes_are_put_down_to_no_link():
    woods = Unsteady(3).wait(12 * HOUR_S)
    woods.steps_s += woods.rng.normal(-0.1, 0.12, NUM_ARRAYS)
    assert not woods.wait(6 * HOUR_S).last.link_delays["link_s"].any()


def test_ellipses_hold_after_a_step_that_sounds_show_before_receipts_do():
    woods = settled(4)
    woods.volley(12)
    woods.steps_s[woods.east] = 0.15
    woods.wait(1)
    lines = [woods.fire(woods.rng.uniform([-250, -500], [250, 500]) @ [1, 1j])[-1] for _ in range(8)]
    assert all(error_m < major_m for error_m, major_m in lines)


def test_shots_that_stand_twice_for_a_moment_spoil_no_later_one():
    woods = settled(5)
    woods.volley(12)
    assert np.median(woods.last.clocks["offset_sigma_s"]) < 0.03
    woods.sound(woods.now_s + 1, 0j)
    woods.steps_s[woods.east] = 0.35
    for after_s in (6, 11, 16):  # The locator blends the halves of some shots, and doubles others.
        woods.sound(woods.now_s + after_s, 0j)
    woods.steps_s[:] = 0.0
    errors_m, majors_m = woods.wait(40, 5).wait(HOUR_S).volley(21).T
    assert (errors_m > majors_m).sum() <= 1
    assert np.median(woods.last.clocks["offset_sigma_s"]) < 0.03


def test_heartbeats_with_whole_seconds_are_not_taken_for_exact():
    woods = WholeBeats(1)
    woods.false_reports(0.0, 48 * HOUR_S, 15 / 86_400)
    errors_m, majors_m = woods.wait(12 * HOUR_S).volley(30).T
    assert (errors_m > majors_m).sum() <= 1 and np.median(errors_m) < 8


@open_bug("journal/bugs/steady-slower-link-is-not-learned.md")
def test_sounds_show_a_link_that_has_always_been_seven_seconds_slower():
    woods = Unsteady(1)
    woods.links_s[woods.east] = 7.0
    woods.wait(6 * HOUR_S)
    for _ in range(8):
        woods.shoot_between_halves()
    assert woods.crack_s() < 0.2
