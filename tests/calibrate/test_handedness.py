"""A map from ties notices that they are its mirror image, and is untied until they are put right."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from soundfix.calibrate.tied.plan import is_from_ties
from soundfix.locate.batch import associate
from soundfix.model.calibration import MIRROR, are_mirrored, has_heading
from soundfix.model.tie import MIRRORED
from soundfix.site.epochs.calibration_lines import calibration_lines
from tests.support.calibrate.handedness import started
from tests.support.calibrate.plain import Plain
from tests.support.calibrate.survey_contest import survey

GAP_S, NUM_SHOTS = 100.0, 24


def quiet_plain(seed=1):
    plain = Plain(seed)
    plain.put(range(25), plain.grid())
    plain.clocks = dict.fromkeys(plain.clocks, (1, 0.0))
    plain.shots(0, NUM_SHOTS, GAP_S)
    return plain


def aimed_share(plain, found):
    """The share of all reports that the map puts into sounds, now that it knows the headings."""
    assert is_from_ties(found) and has_heading(found.placements).mean() > 0.7
    return np.mean(associate(plain.reports, found).matches["sound"] >= 0)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_right_ties_are_never_taken_for_a_mirror_image(seed):
    drive = started(plain := quiet_plain(seed), survey(plain)).until(8 * GAP_S)
    assert all(found.frames[0].origin_lat_lon for _, found in drive.epochs)


def assert_untied(plain, found, ties):
    """The map has no place on the Earth, and each tie says why."""
    lines = [line for line in calibration_lines(1, 0.0, found, plain.roster) if line.frame]
    assert len(lines) > 20 and not any(line.lat or line.mirrored for line in lines)
    assert [cause for _, cause in found.rejected_ties] == [MIRRORED] * len(found.ties)
    assert set(found.ties["lon"]) <= {tie.lon for tie in ties}


def assert_tied(plain, found):
    assert found.frames[0].origin_lat_lon == (54.3, -2.5) and not found.rejected_ties
    assert aimed_share(plain, found) > 0.9


def test_ties_without_their_signs_give_no_latitude_through_a_restart_and_until_they_are_put_right():
    right = survey(plain := quiet_plain())
    signless = [replace(tie, lon=-tie.lon) for tie in right]
    drive = started(plain, signless)
    assert_untied(plain, drive.until(8 * GAP_S).last, signless)
    found = drive.until(13 * GAP_S).last
    assert plain.map_errors_m(found, found.placements["array"]).max() < 15
    assert aimed_share(plain, found) > 0.9
    drive = started(plain, signless, found, 13 * GAP_S).until(15 * GAP_S)
    for _, each in drive.epochs:
        assert_untied(plain, each, signless)
    assert drive.last.frames == found.frames and aimed_share(plain, drive.last) > 0.9
    drive.calibrator.set_ties(right)
    assert drive.until(15 * GAP_S + 5).last.frames[0].origin_lat_lon
    assert_tied(plain, drive.until(23 * GAP_S).last)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a few shots fit a mirror image about as well")
def test_ties_without_their_signs_give_no_latitude_after_the_first_shot():
    right = survey(plain := quiet_plain())
    signless = [replace(tie, lon=-tie.lon) for tie in right]
    assert not started(plain, signless).until(GAP_S / 2).last.frames[0].origin_lat_lon


def test_left_handed_arrays_are_untied_until_the_operator_says_what_they_are():
    ties = survey(plain := quiet_plain())
    for reports in plain._parts:
        reports["doa"] *= MIRROR
    assert_untied(plain, found := started(plain, ties).until(8 * GAP_S).last, ties)
    drive = started(plain, ties, found, 8 * GAP_S, left_handed=True).until(16 * GAP_S)
    assert all(each.frames[0].origin_lat_lon for _, each in drive.epochs)
    assert_tied(plain, drive.last)
    assert are_mirrored(drive.last.placements).all()
    unsaid = started(plain, ties, drive.last, 16 * GAP_S).until(16 * GAP_S + 5)
    assert_untied(plain, unsaid.epochs[0][1], ties)


def test_arrays_that_all_hang_upside_down_are_named_as_a_cause_and_can_be_read_as_left_handed():
    ties = survey(plain := quiet_plain())
    for reports in plain._parts:
        reports["doa"] *= [1, -1, -1]
    assert_untied(plain, found := started(plain, ties).until(8 * GAP_S).last, ties)
    assert all("upside down" in cause for _, cause in found.rejected_ties)
    assert_tied(plain, started(plain, ties, found, 8 * GAP_S, left_handed=True).until(16 * GAP_S).last)


def test_a_map_that_release_0_6_found_mirrored_is_carried_on():
    right = survey(plain := quiet_plain())
    signless = [replace(tie, lon=-tie.lon) for tie in right]
    found = started(plain, signless).until(8 * GAP_S).last
    cause = (
        "the ties are the map's mirror image: their minus signs were dropped, or latitude and longitude are "
        "swapped, or the setting for left-handed arrays is wrong"
    )
    rejected = tuple((array, cause) for array, _ in found.rejected_ties)
    drive = started(plain, signless, dataclasses.replace(found, rejected_ties=rejected), 8 * GAP_S)
    assert_untied(plain, drive.until(8 * GAP_S + 5).last, signless)
    assert drive.last.frames == found.frames
