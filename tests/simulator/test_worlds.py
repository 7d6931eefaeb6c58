"""The worlds hold the physics that the docs state, measured from their files alone."""

import json

import numpy as np
import pytest
from click.testing import CliRunner

from soundfix.cli.main import main
from soundfix.model.calibration import ClockIndex
from soundfix.simulator.laws import BEAT, ECHO, FALSE
from soundfix.simulator.oracle import Sightings, oracle_fixes
from soundfix.simulator.scenario import SCENARIOS
from soundfix.simulator.truth import load_world, make_world, true_calibration


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("world")


@pytest.fixture(scope="module")
def world(folder):
    return make_world("fernmoor", 1, folder, duration_s=60)


@pytest.fixture(scope="module")
def churn():
    return make_world("churn", 1, num_arrays=140, duration_s=400)


def direct_errors(world):
    sightings = Sightings(world, np.flatnonzero(world.direct))
    return sightings, sightings.linearise(sightings.true_source)[0]


def test_a_seed_gives_the_same_files_and_another_seed_does_not(tmp_path):
    for name, seed in (("a", 1), ("b", 1), ("c", 2)):
        make_world("grove", seed, tmp_path / name, duration_s=20)
    a, b, c = ((tmp_path / name / "reports.jsonl").read_bytes() for name in "abc")
    assert a == b != c


def test_sound_reaches_the_third_array_after_about_point_eight_seconds(world):
    event, onset_s = world.origins["event"][world.direct], world.origins["time_s"][world.direct]
    counts = world.num_direct()
    third = (np.cumsum(counts) - counts + 2)[counts >= 3]
    travel_s = onset_s[np.lexsort((onset_s, event))][third] - world.events["time_s"][counts >= 3]
    assert np.percentile(travel_s, [50, 99]) == pytest.approx([0.8, 1.55], rel=0.12)
    assert 5 <= np.percentile(counts, 5) < np.percentile(counts, 95) <= 30


def test_echoes_false_reports_and_wrong_labels_have_their_shares(world):
    path, event = world.origins["path"], world.origins["event"]
    assert 0.09 < (path == ECHO).sum() / (event >= 0).sum() < 0.15
    assert 0.05 < (path == FALSE).mean() < 0.40
    assert 0.04 < (world.reports["kind"] != world.events["kind"][event])[world.direct].mean() < 0.20


def test_echoes_come_late(world):
    origins = world.origins[world.origins["path"] == ECHO]
    events = world.events[origins["event"]]
    range_m = np.linalg.norm(
        events["position_m"] - world.placements["position_m"][origins["placement"]], axis=1
    )
    assert np.percentile(origins["time_s"] - events["time_s"] - range_m / events["speed_mps"], 25) > 0.02


def test_directions_err_by_degrees_with_heavy_tails_and_more_in_elevation(world):
    reliability = world.reports["reliability"][world.direct]
    errors_deg = np.degrees(np.abs(direct_errors(world)[1][reliability > 0, 1:]))
    size_deg = np.hypot(*errors_deg.T)
    assert 2 < np.median(size_deg) < 6
    assert np.percentile(size_deg, 99) > 5 * np.median(size_deg)  # a Gaussian's ratio is under 4
    assert np.median(errors_deg[:, 1]) > 1.3 * np.median(errors_deg[:, 0])
    assert -0.6 < np.corrcoef(reliability[reliability > 0], size_deg)[0, 1] < -0.1


def test_most_timing_error_of_a_shot_repeats_on_its_path(world):
    sightings, errors = direct_errors(world)
    shots = world.events["kind"][sightings.event] == world.roster.kinds.index["gunshot"]
    paths = np.column_stack([sightings.true_source, sightings.listener_m])[shots]
    _, path, counts = np.unique(paths, axis=0, return_inverse=True, return_counts=True)
    error_s = errors[shots, 0]
    within_s = error_s - (np.bincount(path, error_s) / counts)[path]
    assert (within_s**2).sum() / (counts - 1).sum() < 0.5 * error_s.var()


def test_the_radio_delays_loses_and_repeats(world, folder):
    lines = [json.loads(line) for line in (folder / "reports.jsonl").read_text().splitlines()]
    assert np.all(np.diff([line["received"] for line in lines]) >= 0)
    assert len(lines) / len(world.reports) == pytest.approx(1.05, abs=0.01)
    delay_s = world.reports["received_s"] - world.origins["time_s"]
    assert np.percentile(delay_s, [50, 95]) == pytest.approx([0.25, 0.48], abs=0.03)
    ordered = world.reports[np.lexsort((world.origins["time_s"], world.reports["array"]))]
    steps = np.diff(ordered["seq"])[np.diff(ordered["array"]) == 0]
    assert (steps > 1).mean() == pytest.approx(0.03, abs=0.005)


def test_the_true_calibration_reads_every_clock_through_churn(churn):
    clocks = true_calibration(churn).clocks
    row, site_time_s = ClockIndex(clocks).read(churn.reports)
    right = np.abs(site_time_s - churn.origins["time_s"]) < 1e-3
    assert right.mean() > 0.9999  # a clock stepped back reads the same twice
    assert np.array_equal(clocks["placement"][row][right], churn.origins["placement"][right])
    assert 2.5 < np.percentile(np.abs(clocks["offset_s"]), 95) < 3.1
    assert 15e-6 < np.percentile(np.abs(clocks["drift"]), 95) < 22e-6


def test_churn_has_every_kind_of_change(churn):
    assert set(churn.changes["change"]) == {"reboot", "step", "move", "turn", "outage"}
    assert churn.reports["array_time_s"].min() < 1000
    counters = churn.reports[["array", "boot", "seq"]].tolist()
    assert len(set(counters)) < len(counters)
    moved = churn.changes["array"][churn.changes["change"] == "move"]
    assert churn.roster.arrays.index[churn.ties[0].array] in moved


def test_an_outage_holds_reports_back_until_it_ends(churn):
    held = churn.cut_off(churn.reports["array"], churn.origins["time_s"])
    end_s = churn.changes["until_s"][churn.changes["change"] == "outage"][0]
    assert held.sum() > 500
    assert churn.reports["received_s"][held].min() > end_s


@pytest.mark.parametrize("name", [name for name, scenario in SCENARIOS.items() if not scenario.quiet])
def test_every_scenario_can_be_made_small(name):
    shortened = 4 if name in ("offpeak", "chorus") else 20  # these have a seventh of the usual traffic
    small = make_world(name, 3, num_arrays=30, duration_s=SCENARIOS[name].duration_s / shortened)
    origins = small.origins
    assert (small.num_direct() >= 3).sum() > 10
    assert np.all(origins["time_s"] > small.placements["from_s"][origins["placement"]] - 0.2)
    assert (origins["path"] == BEAT).any() == bool(SCENARIOS[name].heartbeat_s)


def test_the_oracles_jacobian_matches_finite_differences(world):
    sightings = Sightings(world, np.flatnonzero(world.direct)[:500])
    _, jacobian = sightings.linearise(sightings.true_source)
    for axis, step in enumerate(1e-4 * np.eye(4)):
        ahead, behind = (sightings.linearise(sightings.true_source + sign * step)[0] for sign in (1, -1))
        assert (behind - ahead) / 2e-4 == pytest.approx(jacobian[:, :, axis], abs=1e-6)


def test_the_oracles_own_ellipses_are_honest(world):
    fixes, heard = oracle_fixes(world), world.num_direct() >= 3
    offset_m = fixes.offset_m[heard]
    distance2 = np.vecdot(offset_m, np.matvec(np.linalg.inv(fixes.covariance_m2[heard]), offset_m))
    assert 0.02 < (distance2 > 5.99).mean() < 0.08
    assert np.isnan(fixes.offset_m[~heard]).all()


def test_a_world_without_received_still_loads(tmp_path):
    done = CliRunner().invoke(
        main, ["simulate", "grove", "--duration=20", "--no-received", f"--out={tmp_path}"]
    )
    assert done.exit_code == 0
    assert b"received" not in (tmp_path / "reports.jsonl").read_bytes()
    assert not load_world(tmp_path).has_received


@pytest.mark.parametrize(
    ("option", "cause"),
    [
        ("--arrays=3", "8 to 400,000 arrays"),
        ("--duration=nan", "duration"),
        ("--duration=1e12", "at most"),
        ("--false-share=1", "false detections"),
        ("--heartbeat=0.001", "heartbeats"),
        ("--shard=2/2", "I/N"),
        ("--to=nowhere", "address"),
    ],
)
def test_bad_options_are_refused_with_their_cause(tmp_path, option, cause):
    done = CliRunner().invoke(main, ["simulate", "grove", f"--out={tmp_path}", option])
    assert done.exit_code != 0
    assert cause in done.output
