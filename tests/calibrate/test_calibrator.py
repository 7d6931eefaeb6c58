"""The calibrator from end to end: a cold start, a restart, ties and scale."""

import copy
import functools

import msgspec
import numpy as np
import pytest

from soundfix.calibrate.calibrator import Calibrator, CalibratorOptions
from soundfix.model.acoustics import speed_of_sound
from soundfix.model.calibration import Calibration, ClockIndex, State, position_covariance_m2
from soundfix.model.errors import InputError
from soundfix.model.location import SIGMAS_95
from soundfix.model.report import Roster
from soundfix.simulator.truth import true_calibration
from tests.support.calibrate.calibrator import tied_errors_m
from tests.support.calibrate.driving import Drive, calibrated, errors_m, grove, present


@functools.cache
def settled():
    return Drive(grove()).until(300)


def median_error_m(calibration):
    return np.median(np.abs(errors_m(grove(), calibration)))


def test_a_cold_start_takes_all_three_steps_and_places_nine_arrays_in_ten():
    drive = settled()
    assert list(dict.fromkeys(name for name, _, _ in drive.steps)) == [
        "link",
        "directions",
        "timing",
        "refine",
    ]
    assert drive.first_time_s(lambda found: len(calibrated(found)) >= 54, 0) < 120
    assert len(drive.last.frames) == 1
    assert median_error_m(drive.last) < 2


def test_every_calibrated_array_is_near_and_nearly_all_are_in_their_ellipses():
    for _, calibration in settled().epochs:
        errors = errors_m(grove(), calibration)
        placements = present(calibration, calibrated(calibration))
        xy = np.column_stack([errors.real, errors.imag])
        misfit = np.vecdot(
            xy, np.linalg.solve(position_covariance_m2(calibration, placements), xy[..., None])[..., 0]
        )
        assert np.abs(errors).max() < 50
        assert np.mean(misfit > SIGMAS_95**2) < 0.15


def test_site_time_is_the_services_and_clocks_agree_to_milliseconds():
    world = grove()
    rows = np.flatnonzero(np.abs(world.origins["time_s"] - world.header.start - 280) < 20)
    error_s = ClockIndex(settled().last.clocks).read(world.reports[rows])[1] - world.origins["time_s"][rows]
    assert abs(np.nanmedian(error_s)) < 0.1
    assert np.nanmedian(np.abs(error_s - np.nanmedian(error_s))) < 0.004


def test_the_frame_keeps_its_name_and_does_not_slide():
    first, last = settled().epochs[0][1], settled().last
    both = np.intersect1d(calibrated(first), calibrated(last))
    moved_m = present(last, both)["position_m"] - present(first, both)["position_m"]
    assert first.frames[0].name == last.frames[0].name
    assert np.abs(moved_m[:, :2].mean(axis=0)).max() < 0.5


def test_a_calm_site_has_few_epochs_and_no_false_alarms():
    drive = copy.deepcopy(settled()).until(420)
    assert len(drive.epochs) - len(settled().epochs) <= 4
    assert not any((found.arrays["state"] == State.SUSPECT).any() for _, found in drive.epochs)
    assert np.isinf(drive.last.clocks["until_array_time_s"]).all()


def test_the_same_reports_give_the_same_bytes_and_published_epochs_never_change():
    again = Drive(grove()).until(130)
    assert len(again.epochs) >= 2
    for (time_s, one), (other_s, other) in zip(again.epochs, settled().epochs, strict=False):
        assert time_s == other_s
        for name in ("placements", "clocks", "regions", "arrays"):
            assert np.array_equal(getattr(one, name), getattr(other, name))


def solved_now(drive):
    """Solves fall due by the number of reports, so two runs' last solves have not heard the same sounds."""
    for frame_state in drive.calibrator._working_map.frame_states:
        frame_state.refined_reports = 0.0
    return drive.until(drive.now_s + 20).last


def test_false_reports_hardly_move_the_map():
    world, rng = grove(), np.random.default_rng(0)
    false = world.reports[rng.choice(len(world.reports), int(0.3 * len(world.reports)))]
    shift_s = rng.uniform(-20, 20, len(false))
    false["array_time_s"] += shift_s
    false["received_s"] += shift_s
    false["doa"] = false["doa"][rng.permutation(len(false))]
    false["reliability"] *= false["doa"].any(axis=1)
    reports = np.concatenate([world.reports, false], dtype=false.dtype)
    reports = reports[np.argsort(reports["received_s"], kind="stable")]
    reports["id"] = np.arange(len(reports))
    noisy = Drive(world, reports).until(300)
    assert len(calibrated(noisy.last)) >= 54
    assert median_error_m(noisy.last) < median_error_m(settled().last) + 0.5
    assert median_error_m(solved_now(noisy)) < median_error_m(solved_now(copy.deepcopy(settled()))) + 0.5


def test_it_starts_when_receipt_only_echoes_the_arrays_clocks():
    reports = grove().reports[np.argsort(grove().reports["array_time_s"])]
    reports["id"], reports["received_s"] = np.arange(len(reports)), reports["array_time_s"]
    last = Drive(grove(), reports).until(240).last
    assert len(calibrated(last)) >= 54
    assert median_error_m(last) < 2.5
    assert abs(np.median(last.clocks["offset_s"])) < 0.3


@pytest.mark.parametrize("memory_s", [0, 200])
def test_a_restart_keeps_the_frame_and_the_map_gets_no_worse(memory_s):
    world, before = grove(), settled().last
    reports = world.reports[world.reports["received_s"] > world.header.start + 300 - memory_s]
    drive = Drive(world, reports, previous=before, start_s=300).until(420)
    assert drive.last.frames[0].name == before.frames[0].name
    assert len(calibrated(drive.last)) >= len(calibrated(before))
    assert median_error_m(drive.last) < median_error_m(before) + 0.2


def test_it_carries_on_from_a_calibration_with_no_uncertainty():
    drive = Drive(grove(), previous=true_calibration(grove())).until(100)
    assert len(calibrated(drive.last)) == 60
    assert median_error_m(drive.last) < 0.5


def test_it_says_nothing_until_it_knows_something():
    result = Calibrator(Roster(), Calibration(), CalibratorOptions()).run(0.0)
    assert result.calibration is None
    assert result.pause_s > 0


def retied(ties):
    drive = copy.deepcopy(settled())
    drive.calibrator.set_ties(ties)
    return drive.until(drive.now_s + 1)


def test_ties_rename_the_frame_once_and_that_survives_a_restart():
    world, drive = grove(), retied(grove().ties)
    tied = drive.last
    assert tied.frames[0].name != settled().last.frames[0].name
    assert tied_errors_m(tied).max() < 20
    drive.calibrator.set_ties(world.ties[1:])
    assert drive.until(340).last.frames[0].name == tied.frames[0].name
    restarted = Drive(world, previous=tied, start_s=310, ties=world.ties).until(400).last
    assert restarted.frames[0].name == tied.frames[0].name
    assert abs(np.median(tied_errors_m(restarted)) - np.median(tied_errors_m(tied))) < 1


def test_a_wrong_tie_is_named():
    wrong = msgspec.structs.replace(grove().ties[0], lat=grove().ties[0].lat + 0.003)
    last = retied([wrong, *grove().ties[1:]]).last
    assert [array for array, _ in last.rejected_ties] == [grove().roster.arrays.index[wrong.array]]
    assert tied_errors_m(last).max() < 20


def test_swapped_ties_are_all_refused():
    # Moved west or east as a whole, so that each longitude could pass for a latitude.
    shift = 20 - grove().ties[0].lon
    last = retied(
        [msgspec.structs.replace(tie, lat=tie.lon + shift, lon=tie.lat) for tie in grove().ties]
    ).last
    assert last.frames[0].origin_lat_lon is None
    assert {cause for _, cause in last.rejected_ties} == {"latitude and longitude look swapped"}


@pytest.mark.parametrize("told", [False, True])
def test_with_no_thermometer_the_scale_is_as_honest_as_what_it_was_told(told):
    world, reports = grove(), grove().reports.copy()
    reports["temperature_c"] = np.nan
    speed_mps = float(world.events["speed_mps"].mean())
    options = CalibratorOptions(speed_of_sound_mps=speed_mps if told else None)
    last = Drive(world, reports, options=options).until(200).last
    stretch_m = np.abs(errors_m(world, last) - errors_m(world, last, scaled=True))
    arms_m = present(last, calibrated(last))["position_m"][:, :2]
    error = stretch_m.mean() / np.linalg.norm(arms_m - arms_m.mean(axis=0), axis=1).mean()
    assert error < 2 * last.frames[0].scale_sigma
    assert (last.frames[0].scale_sigma < 0.004) == told


def test_a_stated_humidity_enlarges_the_map_as_it_speeds_the_sound():
    damp = Drive(grove(), options=CalibratorOptions(humidity_percent=100)).until(300).last
    dry_m, damp_m = (each.placements["position_m"].std(axis=0)[:2].sum() for each in (settled().last, damp))
    temperature_c = float(np.nanmean(grove().reports["temperature_c"]))
    rise = speed_of_sound(temperature_c, 100)[0] / speed_of_sound(temperature_c)[0] - 1
    assert damp_m / dry_m - 1 == pytest.approx(rise, rel=0.3)


@pytest.mark.parametrize(
    "settings",
    [
        {"humidity_percent": 101.0},
        {"temperature_c": 300.0},
        {"speed_of_sound_mps": 1.0},
        {"temperature_c": 9.0, "speed_of_sound_mps": 337.0},
    ],
)
def test_impossible_settings_are_refused(settings):
    with pytest.raises(InputError):
        CalibratorOptions(**settings)
