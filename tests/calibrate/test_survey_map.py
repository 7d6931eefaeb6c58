"""What a survey's map holds, and when it is the one that is published."""

import numpy as np
import pytest
from msgspec.structs import replace as changed

from soundfix.calibrate.calibrator import Calibrator
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.calibrate.tied.traffic import Traffic
from soundfix.model.calibration import Calibration, ClockIndex, State
from soundfix.model.location import Ellipse, Location
from soundfix.model.report import HEARTBEAT_KIND, REPORT, Roster
from soundfix.model.tie import Tie
from soundfix.site.epochs.restating import EpochPlacements, Passage, has_moved
from soundfix.store.schema.epochs import pack_calibration, unpack_calibration, unpack_tables
from tests.support.calibrate.places import ALL, PLACES_M, START_S, Site, causes, errors_m, tie

SURVEY = [tie(array, PLACES_M[array]) for array in ALL]
MOVED_S = START_S + 1000


class Surveyed:
    """A site whose arrays send only heartbeats, so any map from sounds is the one that it starts with."""

    def __init__(self, ties, previous=None, arrays=ALL):
        self.roster, self.last, self.now_s = Roster(), previous or Calibration(), START_S
        for array in ALL:
            self.roster.arrays.add(f"a{array}")
        self.calibrator = SiteCalibrator(self.roster, self.last, CalibratorOptions(true_clocks=True))
        self.beat(arrays)
        self.run(ties)

    def beat(self, arrays, boot=0):
        reports = np.zeros(len(arrays), REPORT)
        reports["array"], reports["kind"], reports["boot"] = arrays, HEARTBEAT_KIND, boot
        reports["id"] = (self.now_s - START_S) * len(ALL) + np.arange(len(arrays))
        reports["array_time_s"], reports["received_s"], reports["temperature_c"] = (
            self.now_s,
            self.now_s,
            np.nan,
        )
        self.calibrator.observe(reports)

    def run(self, ties=None):
        if ties is not None:
            self.calibrator.set_ties(ties)
        for _ in range(2):
            self.now_s += 20
            self.last = self.calibrator.run(self.now_s).calibration or self.last
        return self.last

    @property
    def state(self):
        """The frames' names, and how many arrays are in use."""
        in_use = np.isin(self.last.arrays["state"], (State.CALIBRATED, State.SILENT))
        return [frame.name for frame in self.last.frames], int(in_use.sum())


def from_sounds(arrays, ties=SURVEY, places_m=PLACES_M):
    site = Site()
    site.working_map.drop(np.ones(len(ALL), bool), START_S)
    site.put(arrays, places_m[arrays], 0)
    return site.publish(ties)


def restated_m(before, after, time_s):
    """How far a sound amid all the arrays moves."""
    x, y = before.placements["position_m"][:, :2].mean(axis=0).tolist()
    place = {"frame": before.frames[0].name, "x": x, "y": y, "z": 0.0, "ellipse": Ellipse(12.0, 12.0, 0.0)}
    line = Location(
        cursor="", epoch=1, event="e1", revision=1, status="located", published=time_s, time=time_s, **place
    )
    passage = Passage(EpochPlacements(before), line.frame, EpochPlacements(after))
    found = passage.restate(line, ALL.tolist()) if len(passage) else line
    return complex(found.x - x, found.y - y)


@pytest.mark.parametrize("moved", [ALL[-3:], ALL[-6:], ALL])
def test_a_dated_tie_begins_a_new_placement_and_leaves_earlier_sounds_alone(moved):
    site = Surveyed(SURVEY)
    before, ties = site.last, SURVEY + [tie(array, PLACES_M[array] + 300, MOVED_S) for array in moved]
    for found in (site.run(ties), Surveyed(ties, site.last).last):
        assert causes(found) == [] and restated_m(before, found, MOVED_S - 1) == 0
        reports = np.zeros(2, REPORT)
        reports["array"], reports["array_time_s"] = 11, (MOVED_S - 1, MOVED_S + 1)
        rows = found.clocks["placement"][ClockIndex(found.clocks).read(reports)[0]]
        assert errors_m(found, rows, PLACES_M[11] + [0, 300]).max() < 1
        assert (
            found.arrays["placement"][11] == rows[1] == found.clocks["placement"][found.arrays["clock"][11]]
        )


def test_sounds_between_a_move_and_its_ties_go_with_the_arrays_that_heard_them():
    site = Surveyed(SURVEY)
    before, found = (
        site.last,
        site.run(SURVEY + [tie(array, PLACES_M[array] + 300, MOVED_S) for array in ALL]),
    )
    assert restated_m(before, found, MOVED_S + 1) == pytest.approx(300, abs=1)
    assert has_moved(EpochPlacements(before), EpochPlacements(found))


def test_one_more_fix_of_the_same_place_is_no_move():
    found = Surveyed([*SURVEY, tie(3, PLACES_M[3] + 5, MOVED_S)]).last
    assert len(found.placements) == len(ALL) and (found.placements["from_s"] == -np.inf).all()


def test_a_map_from_sounds_that_began_after_a_move_takes_no_earlier_sound_along():
    ties = SURVEY + [tie(array, PLACES_M[array] + 300, MOVED_S) for array in ALL[-4:]]
    places_m = PLACES_M + 300 * (ALL >= 8)
    site = Surveyed(ties, from_sounds(ALL, places_m=places_m))
    assert site.state == (["f1"], 12)
    assert site.last.placements["from_s"].tolist() == [-np.inf] * 8 + [MOVED_S] * 4


@pytest.mark.parametrize(
    "far", [Tie("a5", 0.0, 110.0, 4.0), tie(5, PLACES_M[5] + 100e3j)], ids=["90°", "100 km"]
)
def test_a_tie_far_from_the_survey_is_set_aside_and_the_rest_are_used(far):
    site = Surveyed([*SURVEY[:5], far, *SURVEY[6:]])
    assert site.state == (["s1"], 11)
    assert site.last.rejected_ties == ((5, "it is over 10 km from the rest of the survey"),)


def test_a_survey_is_used_though_sounds_have_made_a_small_map_first():
    site = Surveyed([], from_sounds(ALL[:6], ()))
    assert site.state == (["f1"], 6)
    site.run(SURVEY)
    assert site.state == (["s1"], 12)


def test_a_survey_that_is_cleared_and_given_again_comes_back_and_no_name_does():
    site = Surveyed(SURVEY, from_sounds(ALL[:6]))
    states = [site.state]
    for ties in ([], SURVEY, [], SURVEY):
        site.run(ties)
        states.append(site.state)
    assert states[::2] == [(["f1"], 12), (["s1"], 12), (["s2"], 12)]
    assert states[1][1] == states[3][1] == 6 and len({"f1", *states[1][0], *states[3][0]}) == 3


def test_a_survey_comes_back_for_arrays_that_are_switched_on_later():
    site = Surveyed(SURVEY, from_sounds(ALL[:6]), ALL[:6])
    assert site.state == (["f1"], 6)
    site.beat(ALL)
    site.run()
    assert site.state == (["f1"], 12)


def test_a_survey_that_comes_back_keeps_the_arrays_that_only_sounds_have_placed():
    ties = SURVEY[:6] + SURVEY[9:]
    site = Surveyed(ties, from_sounds(ALL[:9], ties), ALL[:9])
    assert site.state == (["f1"], 9)
    site.beat(ALL)
    site.run()
    for each in (site, Surveyed(ties, site.last)):
        each.run()
        assert (
            each.state == (["f1"], 12)
            and errors_m(each.last, each.last.arrays["placement"], PLACES_M).max() < 1
        )
    moved = [tie(array, PLACES_M[array] + 300) for array in (*ALL[:6], *ALL[9:])]
    site.run(moved)
    assert site.state[1] == 9, "what was borrowed rested on ties that are gone"


def with_loans():
    """Return a site whose survey has come back and borrowed three places, and its ties."""
    ties = SURVEY[:6] + SURVEY[9:]
    site = Surveyed(ties, from_sounds(ALL[:9], ties), ALL[:9])
    site.beat(ALL)
    site.run()
    assert site.state == (["f1"], 12)
    return site, ties


@pytest.mark.parametrize(("apart_m", "count"), [(5, 12), (60, 9)])
def test_borrowed_places_outlast_a_tie_that_is_taken_again_unless_it_lies_elsewhere(apart_m, count):
    site, ties = with_loans()
    for each in (Surveyed(ties, site.last), site):
        each.run([tie(0, PLACES_M[0] + apart_m), *ties[1:]])
        assert (
            each.state[1] == Surveyed([tie(0, PLACES_M[0] + apart_m), *ties[1:]], each.last).state[1] == count
        )


def test_borrowed_places_return_when_a_wrong_tie_is_undone_after_a_restart():
    site, ties = with_loans()
    before, wrong = site.last, [tie(0, PLACES_M[0] + 60), *ties[1:]]
    lapsed = Surveyed(wrong, site.run(wrong))
    block = pack_calibration(lapsed.last, None)
    back = Surveyed(ties, unpack_calibration(block, unpack_tables([block], {})))
    assert (lapsed.state[1], back.state[1]) == (9, 12) and not len(back.last.lapsed_loans)
    assert back.last.placements["position_m"] == pytest.approx(before.placements["position_m"], abs=0.5)


@pytest.mark.parametrize("boot", [0, 1], ids=["switched on", "rebooted"])
def test_a_survey_comes_back_for_a_site_that_it_says_was_moved(boot):
    site, there_m = Surveyed(SURVEY, from_sounds(ALL)), 3000 + np.roll(PLACES_M, 5) * 1.1
    site.now_s = MOVED_S + 10
    site.beat(ALL, boot)
    found = site.run(SURVEY + [tie(array, there_m[array], MOVED_S) for array in ALL])
    assert site.state == (["f1"], 12) and errors_m(found, found.arrays["placement"], there_m).max() < 1


def test_a_move_that_is_still_to_come_does_not_bring_the_survey_back():
    later = [tie(array, PLACES_M[array] + 300, MOVED_S) for array in ALL[-3:]]
    site = Surveyed(SURVEY + later, from_sounds(ALL))
    assert site.state == (["f1"], 12)


def test_a_survey_does_not_come_back_with_ties_that_sounds_refute():
    swapped = [changed(each, lat=each.lon, lon=each.lat) for each in SURVEY]
    site = Surveyed(swapped, from_sounds(ALL))
    assert site.state == (["f2"], 12) and len(causes(site.last)) == 12


def test_boots_of_long_ago_are_forgotten():
    site = Surveyed(SURVEY)
    for boot in range(1, 60):
        for _ in range(2):  # a boot that is heard only once would pass for a wake from sleep
            site.now_s += 43_200
            site.beat(ALL, boot)
        site.run()
    assert set(site.last.clocks["boot"].tolist()) >= set(range(30, 60))
    assert len(site.last.clocks) < 34 * len(ALL)


def test_attending_to_the_survey_brings_no_round_of_the_calibrator_forward(monkeypatch):
    site, rounds_s = Surveyed(SURVEY), []
    monkeypatch.setattr(Calibrator, "_filter", lambda _, now_s, __: rounds_s.append(now_s))

    def busy(calibrator, now_s, _):
        calibrator._due_s = now_s + 8
        return 1.5

    monkeypatch.setattr(Calibrator, "_schedule", busy)
    monkeypatch.setattr(Traffic, "is_busy", lambda *_: True)
    for step in range(80):
        site.calibrator.run(site.now_s + 20 + step / 2)
    assert len(set(rounds_s)) > 3 and np.diff(np.unique(rounds_s)).min() >= 8
