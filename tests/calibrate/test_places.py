"""A published placement is ended, never deleted or moved, and each tie finds its own placement."""

import numpy as np
import pytest

from soundfix.calibrate.clocks.filters.receipts import reset_clocks
from soundfix.calibrate.georeference.pairing import AMBIGUOUS, UNCONFIRMED
from soundfix.calibrate.mapping.initializer import Initializer
from soundfix.calibrate.mapping.scale import assumed_speed
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.workers import InProcess
from soundfix.model.calibration import ClockIndex
from soundfix.model.report import REPORT
from soundfix.site.epochs.calibration_lines import calibration_lines
from soundfix.site.epochs.restating import EpochPlacements, Passage
from tests.support.calibrate.places import (
    ALL,
    HEARD_AGAIN_S,
    LAST_HEARD_S,
    PLACES_M,
    START_S,
    Site,
    causes,
    errors_m,
    tie,
)

IN_GAP_S = LAST_HEARD_S + 2000
# Array 9 is carried across its line to array 0, so that those two ties alone cannot tell its places apart.
CARRIED_M = PLACES_M[9] * np.exp(0.17j)


@pytest.mark.parametrize(("others", "rebooted"), [([0], True), ([0, 2, 11], True), ([0, 2, 11], False)])
def test_a_tie_taken_before_a_moved_array_is_heard_again_goes_to_its_new_place(others, rebooted):
    site = Site()
    if rebooted:
        site.reboot(9, IN_GAP_S - 120)
    site.put([9], CARRIED_M, 0, HEARD_AGAIN_S)
    ties = [*(tie(array, PLACES_M[array]) for array in others), tie(9, CARRIED_M, IN_GAP_S)]
    for found in (site.publish(ties), Site(site.last).publish(ties[::-1])):
        assert causes(found) == []
        assert errors_m(found, slice(None), np.append(PLACES_M, CARRIED_M)).max() < 1


def test_a_tie_of_the_old_place_from_that_time_stays_there_if_the_others_bear_it_out():
    site = Site()
    site.reboot(9, IN_GAP_S - 120)
    site.put([9], CARRIED_M, 0, HEARD_AGAIN_S)
    found = site.publish([tie(array, PLACES_M[array], IN_GAP_S) for array in (0, 2, 9, 11)])
    assert causes(found) == [] and errors_m(found, ALL, PLACES_M).max() < 1


def test_a_tie_that_may_be_of_either_place_is_set_aside():
    site = Site()
    site.put([9], CARRIED_M, 0, HEARD_AGAIN_S)
    found = site.publish([tie(0, PLACES_M[0]), tie(9, CARRIED_M, IN_GAP_S)])
    assert causes(found) == [AMBIGUOUS] and found.frames[0].origin_lat_lon is None


def test_a_tie_taken_since_a_reboot_waits_for_a_sound_or_for_two_other_ties():
    site = Site()
    site.reboot(9, IN_GAP_S - 120)
    assert causes(site.publish([tie(0, PLACES_M[0]), tie(9, CARRIED_M, IN_GAP_S)])) == [UNCONFIRMED]
    for others, time_s in (([0], IN_GAP_S - 600), ([0, 2], IN_GAP_S)):
        found = site.publish(
            [*(tie(array, PLACES_M[array]) for array in others), tie(9, PLACES_M[9], time_s)]
        )
        assert causes(found) == [] and errors_m(found, ALL, PLACES_M).max() < 1


@pytest.mark.parametrize("reported", [False, True])
def test_a_fix_taken_before_a_moved_array_reports_leaves_a_site_of_two_ties_tied(reported):
    site = Site()
    if reported:
        site.reboot(9, IN_GAP_S + 10)
    found = site.publish([tie(0, PLACES_M[0]), tie(9, PLACES_M[9]), tie(9, CARRIED_M, IN_GAP_S)])
    assert causes(found) == [UNCONFIRMED] and errors_m(found, ALL, PLACES_M).max() < 1


def test_a_restart_does_not_take_a_heartbeat_for_a_sound_that_bears_a_held_tie_out():
    site, beat = Site(), np.zeros(1, REPORT)
    beat["array"], beat["array_time_s"], beat["received_s"] = 9, HEARD_AGAIN_S, HEARD_AGAIN_S
    reset_clocks(beat, site.working_map)
    ties = [tie(0, PLACES_M[0]), tie(9, PLACES_M[9]), tie(9, CARRIED_M, IN_GAP_S)]
    for _ in range(3):
        found = site.publish(ties)
        assert causes(found) == [UNCONFIRMED] and errors_m(found, ALL, PLACES_M).max() < 1
        site = Site(found)


def test_ties_taken_before_moved_arrays_first_report_do_not_untie_their_old_map():
    site, there_m = Site(), 3000 + np.random.default_rng(0).permutation(PLACES_M) * 1.1
    for array in ALL:
        site.reboot(array, IN_GAP_S + 600)
    ties = [tie(array, PLACES_M[array]) for array in ALL]
    found = site.publish(ties + [tie(array, there_m[array], IN_GAP_S) for array in ALL])
    assert causes(found) == [UNCONFIRMED] * len(ALL) and errors_m(found, ALL, PLACES_M).max() < 1


@pytest.mark.parametrize("times_s", [(START_S, IN_GAP_S), (None, None)], ids=["dated", "undated"])
def test_a_site_that_is_put_down_elsewhere_keeps_its_old_map_with_its_ties(times_s):
    site, rng = Site(), np.random.default_rng(0)
    there_m = 3000 + rng.permutation(PLACES_M) * 1.1
    ties = [
        tie(array, places_m[array], time_s)
        for places_m, time_s in zip((PLACES_M, there_m), times_s, strict=True)
        for array in (0, 2, 9, 11)
    ]
    before = site.publish(ties[:4])
    site.leave(ALL)
    site = Site(site.publish(ties[:4]))
    site.working_map.arrays["last_received_s"] = HEARD_AGAIN_S
    site.put(ALL, there_m, site.new_frame(), headings_rad=rng.uniform(0, 6, len(ALL)))
    found = site.publish(ties)
    assert causes(found) == [] and errors_m(found, slice(None), np.append(PLACES_M, there_m)).max() < 1
    ((frame, from_m, to_m),) = Passage(EpochPlacements(before), "f1", EpochPlacements(found)).pairs()
    assert frame.name == "f1" and np.abs(from_m - to_m).max() < 1
    reports = np.zeros(2, REPORT)
    reports["array_time_s"] = reports["received_s"] = START_S, HEARD_AGAIN_S
    reports["received_s"] += 0.2
    assert found.clocks["placement"][ClockIndex(found.clocks).read(reports)[0]].tolist() == [0, len(ALL)]


@pytest.mark.parametrize("turned", [False, True])
def test_old_ties_serve_a_map_that_was_only_found_again_and_not_a_copy_of_its_layout(turned):
    site = Site()
    site.leave(ALL)
    headings_rad = 1.0 + turned * np.random.default_rng(0).uniform(1, 5, len(ALL))
    site.put(ALL, PLACES_M * np.exp(1j), site.new_frame(), headings_rad=headings_rad)
    found = site.publish([tie(array, PLACES_M[array], START_S) for array in (0, 11)])
    assert [frame.origin_lat_lon is None for frame in found.frames] == [False, turned]


def test_a_successor_that_comes_to_nothing_leaves_the_next_no_earlier_a_start():
    site = Site()
    site.leave(ALL)
    for _ in range(2):
        site.put(ALL, PLACES_M + 3000, site.new_frame())
        assert (site.working_map.placements["from_s"][-len(ALL) :] == LAST_HEARD_S).all()
        site.working_map.drop(np.ones(len(site.working_map.placements), bool), HEARD_AGAIN_S)


def test_names_of_frames_and_regions_that_are_gone_are_not_given_again_after_a_restart():
    site = Site()
    site.working_map.drop(ALL >= 6, START_S)
    site.put(ALL[6:], PLACES_M[6:], site.new_frame())
    assert [frame.name for frame in site.publish().frames] == ["f1", "f2"]
    site.working_map.drop(ALL >= 6, START_S)
    site = Site(site.publish())
    site.put(ALL[6:], PLACES_M[6:], site.new_frame())
    found = site.publish()
    assert [frame.name for frame in found.frames] == ["f1", "f3"]
    assert found.regions["number"].tolist() == [1, 3]


def test_each_tie_of_an_array_has_its_own_state():
    site = Site()
    ties = [tie(array, PLACES_M[array]) for array in (0, 2, 9, 11)]
    ties += [tie(9, PLACES_M[9] + 250), tie(9, PLACES_M[9] + 101e3j, START_S)]
    calibration = site.publish(ties)
    assert calibration_lines(1, START_S, calibration, site.roster, widened=False)[9].ties is None
    line = calibration_lines(1, START_S, calibration, site.roster)[9]
    assert [(each.lat, each.time) for each in line.ties] == [
        (each.lat, each.time) for each in (ties[2], *ties[4:])
    ]
    assert [(each.rejected or "")[:11] for each in line.ties] == ["", "it is 250 m", "it is over "]


def test_a_tie_that_claims_no_error_at_all_is_used_like_any_other():
    site = Site()
    site.working_map.placements["position_sigma_m"] = 0.0
    found = site.publish([tie(array, PLACES_M[array], accuracy_m=1e-300) for array in (0, 2, 9, 11)])
    assert causes(found) == [] and errors_m(found, ALL, PLACES_M).max() < 1
    assert (site.working_map.placements["tie_sigma_m"][[0, 2, 9, 11]] > 1e-3).all()


def test_an_epoch_records_how_far_its_frame_has_ever_strayed_under_one_name():
    site = Site()
    for step, shift_m in enumerate((0, 45, 90, 135, 90, 45, 0)):
        site = Site(site.last) if step == 2 else site
        found = site.publish([tie(array, PLACES_M[array] + shift_m) for array in (0, 2, 9, 11)])
    assert 115 <= found.strayed_m["f1"] <= 135


def test_a_new_frame_borrows_the_air_only_of_one_that_has_heard_a_sound_lately():
    working_map = Site().working_map
    initializer = Initializer(working_map, Intake(working_map), CalibratorOptions(), InProcess())
    assert initializer._speed(LAST_HEARD_S + 600)[1] < 0.006
    assert initializer._speed(LAST_HEARD_S + 86_400) == assumed_speed(CalibratorOptions())
