import copy
import functools
from unittest import mock

import numpy as np
import pytest

from soundfix.calibrate.merge import aligner, merge
from soundfix.calibrate.merge.aligner import Aligner, Unaligned
from soundfix.calibrate.resect.case import Guess
from soundfix.calibrate.state.effort import Effort
from soundfix.model.calibration import ClockIndex, State
from soundfix.model.tables import joined
from soundfix.simulator.truth import make_world
from tests.support.calibrate.driving import Drive, after, calibrated, errors_m, grove, present, true_xy


def two_parts(half_gap_m):
    world = grove(2, 480.0, num_arrays=160)
    x_m = true_xy(world, np.arange(160)).real
    away_m = np.abs(x_m - np.median(x_m))
    # The strip's arrays come late, or the linker would join the parts itself.
    late = np.isin(world.reports["array"], np.flatnonzero(away_m < 750))
    arrived = after(world, world.reports, np.flatnonzero(away_m > half_gap_m), 130)
    return world, Drive(world, world.reports[~late | arrived])


def test_frames_are_joined_across_a_gap():
    world, drive = two_parts(150)
    assert len(drive.until(130).calibrator._working_map.frames()) == 2
    last = drive.until(400).last
    assert len(last.frames) == 1
    assert np.abs(errors_m(world, last)).max() < 20


@functools.cache
def unjoined():
    """A calibrator that has been kept from joining two frames which hear each other's sounds."""
    with mock.patch.object(merge.Merger, "merge"):
        world, drive = two_parts(150)
        return world, drive.until(400).calibrator


def aligned(change_landmarks):
    calibrator = unjoined()[1]
    (host, guest), merger = calibrator._working_map.frames()[:2], calibrator._merger
    landmarks = change_landmarks(merger._evidence.landmarks.copy(), guest)
    aligner = Aligner(guest, host, calibrator._working_map, calibrator._intake, landmarks, Effort())
    return aligner.align(aligner.timed(guest), aligner.timed(host))


def test_an_alignment_gives_the_motion_and_the_lag():
    (world, calibrator), found = unjoined(), aligned(lambda landmarks, _: landmarks).alignment
    working_map = copy.deepcopy(calibrator._working_map)
    host, guest = working_map.frames()[:2]
    working_map.transform(guest, found.host_from_guest)
    working_map.shift_time(guest, found.shift_s)
    both = working_map.snapshot()
    both.arrays["state"][np.isin(working_map.frame_of_arrays(), [host, guest])] = State.CALIBRATED
    assert np.abs(errors_m(world, both)).max() < 15
    late = after(world, world.reports, calibrated(both), 380) & (
        world.reports["received_s"] < world.header.start + 400
    )
    error_s = ClockIndex(both.clocks).read(world.reports[late])[1] - world.origins["time_s"][late]
    assert np.nanquantile(np.abs(error_s - np.nanmedian(error_s)), 0.9) < 0.03


def test_a_lag_that_both_sounds_and_receipts_show_is_counted_once():
    calibrator, right = unjoined()[1], aligned(lambda landmarks, _: landmarks).alignment
    working_map, landmarks = (
        copy.deepcopy(calibrator._working_map),
        calibrator._merger._evidence.landmarks.copy(),
    )
    (host, guest), strayed_s = working_map.frames()[:2], 1.3
    working_map.shift_time(guest, strayed_s)
    landmarks["time_s"][landmarks["frame"] == guest] += strayed_s
    landmarks, lag_s = landmarks[np.argsort(landmarks["time_s"])], right.shift_s - strayed_s
    aligner = Aligner(guest, host, working_map, calibrator._intake, landmarks, Effort(), lag_s)
    found = aligner.align(aligner.timed(guest), aligner.timed(host))
    assert not isinstance(found, Unaligned) and abs(found.alignment.shift_s - lag_s) < 0.05


@pytest.mark.parametrize("later_s", [7.0, 11.0, 19.0, 29.0, 43.0, 61.0, -7.0, -13.0, -23.0, -37.0])
def test_frames_that_share_no_sound_are_not_aligned(later_s):
    def of_other_times(landmarks, _):
        landmarks["time_s"] += later_s
        return landmarks

    assert aligned(of_other_times) in (Unaligned.NO_CONTACT, Unaligned.UNSURE)


def test_one_shared_spot_gives_no_alignment():
    world, calibrator = unjoined()
    working_map, arrays = (
        calibrator._working_map,
        np.flatnonzero(calibrator._working_map.arrays["placement"] >= 0),
    )
    nearest = arrays[np.argsort(np.abs(true_xy(world, arrays) - true_xy(world, arrays).mean()))]

    def near_the_gap(landmarks, guest):
        array = nearest[working_map.frame_of_arrays()[nearest] == guest][0]
        away_m = (
            landmarks["position_m"]
            - working_map.placements["position_m"][working_map.arrays["placement"][array]]
        )
        return landmarks[(landmarks["frame"] == guest) & (np.linalg.norm(away_m, axis=1) < 60)]

    assert isinstance(aligned(near_the_gap), Unaligned)


def test_an_alignment_waits_while_its_sounds_are_too_old_for_the_next_solve_to_hear():
    def after_quiet(quiet_s):
        def with_a_late_sound(landmarks, _):
            newest = landmarks[-1:].copy()
            newest["time_s"] += quiet_s
            return joined(landmarks, newest)

        return aligned(with_a_late_sound)

    assert not isinstance(after_quiet(600.0), Unaligned)
    assert after_quiet(2 * 3600.0) == Unaligned.STALE


def test_two_frames_become_one_with_a_new_name_when_arrays_fill_the_gap():
    world = grove(2, 480.0, num_arrays=160)
    x_m = true_xy(world, np.arange(160)).real
    gap = np.flatnonzero(np.abs(x_m - np.median(x_m)) < 750)
    reports = world.reports[~np.isin(world.reports["array"], gap) | after(world, world.reports, gap, 260)]
    drive = Drive(world, reports).until(260)
    earlier = {frame.name for frame in drive.last.frames}
    assert len(earlier) >= 2
    last = drive.until(480).last
    assert len(last.frames) == 1
    assert last.frames[0].name not in earlier
    assert len(calibrated(last)) > 144
    assert np.median(np.abs(errors_m(world, last))) < 4


def test_a_strip_that_no_one_array_spans_well_is_bridged_within_the_cold_start():
    world = make_world("weather", 5, num_arrays=160, duration_s=330.0, storm=False)
    last = Drive(world).until(300).last
    assert len(last.frames) == 1 and len(calibrated(last)) > 150
    assert np.abs(errors_m(world, last)).max() < 50


def test_parts_out_of_earshot_stay_two_frames_and_both_are_published_at_once():
    _, drive = two_parts(750)
    drive.until(400)
    first_s, whole = drive.epochs[0][0], len(calibrated(drive.last))
    assert len(drive.last.frames) == 2
    assert drive.first_time_s(lambda found: len(calibrated(found)) > 0.8 * whole, 0) < first_s + 150


def test_a_slow_site_is_bridged_and_its_sides_stay_in_step():
    end_s, rate_hz = 4 * 3600.0, 0.15 / 160
    world = make_world(
        "weather", 5, num_arrays=160, duration_s=end_s, storm=False, events_per_array_s=rate_hz
    )
    drive = Drive(world).until(end_s)
    assert any(len(found.frames) > 1 for _, found in drive.epochs)
    assert len(drive.last.frames) == 1 and len(calibrated(drive.last)) > 150
    assert np.abs(errors_m(world, drive.last)).max() < 50
    late = after(world, world.reports, calibrated(drive.last), end_s - 400)
    error_s = ClockIndex(drive.last.clocks).read(world.reports[late])[1] - world.origins["time_s"][late]
    assert np.nanquantile(np.abs(error_s - np.nanmedian(error_s)), 0.9) < 0.03


def test_ties_on_both_sides_hold_the_hinge():
    world = make_world("weather", 7, num_arrays=160, duration_s=330.0, storm=False)
    last = Drive(world, ties=world.ties).until(300).last
    bending_m2 = present(last, calibrated(last))["bending_covariance_m2"]
    assert len(last.frames) == 1
    assert np.median(np.trace(bending_m2, axis1=1, axis2=2)) < 15**2


def test_two_probes_with_one_score_are_no_fault(monkeypatch):
    def place(*_):
        guess = Guess(np.zeros(3), np.eye(3), 0.0, 0.0, 0.0)
        return mock.Mock(varied_score=aligner._CLEAR_PROBE_SCORE, guess=guess)

    monkeypatch.setattr(Aligner, "_place", place)
    calibrator = unjoined()[1]
    (host, guest), landmarks = calibrator._working_map.frames()[:2], calibrator._merger._evidence.landmarks
    twice = Aligner(guest, host, calibrator._working_map, calibrator._intake, landmarks, Effort())._proposals(
        [0, 0]
    )
    assert [probe for probe, _ in twice] == [0]
