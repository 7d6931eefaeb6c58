"""Flat arrays, steep ground, warm thermometers and left-handed axes, from reports to ellipses."""

import json

import msgspec
import numpy as np
import pytest

from soundfix.calibrate.calibrator import Calibrator
from soundfix.calibrate.options import CalibratorOptions
from soundfix.model.calibration import MIRROR
from soundfix.model.measurement import Sensing
from soundfix.model.tie import MIRRORED
from soundfix.simulator.truth import make_world
from tests.support.calibrate.calibrator import tied_errors_m
from tests.support.calibrate.driving import Drive, calibrated, grove, present
from tests.support.model.measurement import as_reported
from tests.support.simulator.trial import replay_and_score, run_trial

SMALL = {"num_arrays": 60, "duration_s": 240}


def test_each_arrays_kind_is_learned_and_survives_a_restart_in_silence():
    world = grove()
    reports, kinds = world.reports.copy(), np.arange(len(world.roster.arrays)) % len(Sensing)
    for sensing in Sensing:
        own = kinds[reports["array"]] == sensing
        reports["doa"][own] = as_reported(reports["doa"][own], sensing)
    learned = Drive(world, reports).until(200).last
    arrays = calibrated(learned)
    assert len(arrays) >= 57
    assert present(learned, arrays)["sensing"].tolist() == kinds[arrays].tolist()
    restarted = Drive(world, reports[:0], previous=learned, start_s=200, ties=world.ties).until(220).last
    assert present(restarted, arrays)["sensing"].tolist() == kinds[arrays].tolist()


@pytest.mark.parametrize("duration_s", [240, 480])
@pytest.mark.parametrize(("scenario", "seed", "tied"), [("flat", 9, False), ("slope", 1, True)])
def test_ellipses_hold(tmp_path, scenario, seed, tied, duration_s):
    assert run_trial(tmp_path, scenario, seed, tied=tied, num_arrays=60, duration_s=duration_s).failures == {}


def test_ties_hold_though_the_calibrator_starts_again_every_45_seconds(tmp_path, monkeypatch):
    run, began_s = Calibrator.run, {}

    def run_for_a_while(calibrator, now_s):
        if now_s > began_s.setdefault(calibrator, now_s) + 45:
            raise InterruptedError  # a replay then starts another, as a node would
        return run(calibrator, now_s)

    monkeypatch.setattr(Calibrator, "run", run_for_a_while)
    trial = run_trial(tmp_path, "grove", 1, tied=True, **SMALL)
    assert len(began_s) >= 4
    assert trial.failures == {}
    assert trial.figures["arrays.ever_wrong"] == 0 and trial.figures["arrays.calibrated"] > 0.95


@pytest.mark.parametrize(("effects", "height_m", "shape_m"), [([], 4, 2), (["flat"], 12, 5)])
def test_mountains_keep_their_height_even_if_no_array_gives_an_elevation(
    tmp_path, effects, height_m, shape_m
):
    trial = run_trial(tmp_path, "mountains", 1, effects=effects, num_arrays=80, duration_s=300)
    assert trial.world.placements["position_m"][:, 2].std() > 100
    assert trial.failures == {}
    assert trial.figures["arrays.height_median_m"] < height_m
    assert trial.figures["arrays.shape_median_m"] < shape_m
    assert not any("z_unsure" in line for line in trial.lines("locations")[-50:])


def test_heights_are_marked_as_unsure_where_all_arrays_are_flat(tmp_path):
    make_world("grove", 1, tmp_path, **SMALL)
    reports = [json.loads(line) for line in (tmp_path / "reports.jsonl").read_text().splitlines()]
    for report in (each for each in reports if each.get("doa")):
        report["doa"][2] = abs(report["doa"][2])
    (tmp_path / "reports.jsonl").write_text("".join(json.dumps(report) + "\n" for report in reports))
    trial = replay_and_score(tmp_path)
    for name in ("locations", "calibration"):
        assert {line.get("z_unsure") for line in trial.lines(name) if "z" in line} == {True}


def test_boxed_thermometers_are_covered_unless_the_operator_vouches_for_them(tmp_path):
    covered = run_trial(tmp_path, "boxed", 2, num_arrays=150, duration_s=200)
    assert covered.figures["arrays.scale_error"] > 0.005
    assert covered.failures == {}
    vouched = replay_and_score(tmp_path, options=["--thermometer-error", 1]).figures
    # The allowance is 2.45 sigmas of 1.3%, along the 1.3 km to the usual sound.
    assert 30**2 < covered.figures["final.semi_major_m"] ** 2 - vouched["final.semi_major_m"] ** 2 < 50**2


@pytest.fixture(scope="module")
def left_handed():
    world = make_world("grove", 1, duration_s=420.0)
    world.reports["doa"] *= MIRROR
    return world


def test_ties_mirror_the_map_of_left_handed_arrays_and_that_survives_a_restart(left_handed):
    told = {"ties": left_handed.ties, "options": CalibratorOptions(left_handed=True)}
    tied = Drive(left_handed, **told).until(150).last
    restarted = Drive(left_handed, previous=tied, start_s=150, **told).until(300).last
    unsaid = Drive(left_handed, previous=tied, start_s=150, ties=left_handed.ties).until(160).epochs[0][1]
    assert unsaid.frames[0].origin_lat_lon is None
    assert tied.frames[0].name == restarted.frames[0].name
    for found in (tied, restarted):
        assert found.frames[0].mirrored
        assert found.rejected_ties == ()
        assert len(calibrated(found)) >= 58
        assert tied_errors_m(found).max() < 20


def test_ties_with_the_wrong_sign_tie_nothing_until_they_are_put_right():
    signless = [msgspec.structs.replace(tie, lat=-tie.lat) for tie in grove().ties]
    drive = Drive(grove(), ties=signless).until(150)
    assert not any(frame.origin_lat_lon for _, found in drive.epochs for frame in found.frames)
    assert [cause for _, cause in drive.last.rejected_ties] == [MIRRORED] * len(signless)
    drive.calibrator.set_ties(grove().ties)
    assert tied_errors_m(drive.until(170).last).max() < 20


def test_three_ties_name_the_cause_and_tie_nothing(left_handed):
    found = Drive(left_handed, ties=left_handed.ties[:3]).until(150).last
    assert found.frames[0].origin_lat_lon is None
    assert ["left-handed" in cause for _, cause in found.rejected_ties] == [True] * 3


def test_two_ties_that_disagree_are_both_named_and_tie_nothing():
    first, second = grove().ties[:2]
    swapped = msgspec.structs.replace(first, lat=first.lon / 2, lon=first.lat)
    found = Drive(grove(), ties=[swapped, second]).until(150).last
    assert found.frames[0].origin_lat_lon is None
    assert len(found.rejected_ties) == 2
    assert len({cause for _, cause in found.rejected_ties}) == 1


def test_a_mirrored_site_gets_right_latitudes_and_its_lines_say_so(tmp_path):
    trial = run_trial(tmp_path, "mirrored", 1, tied=True, options=["--left-handed"], **SMALL)
    assert trial.failures == {}
    placed = [line for line in trial.lines("calibration") if line.get("lat") is not None]
    assert placed
    assert all(line["mirrored"] for line in placed)
