"""A perfect result scores perfectly, and each way of spoiling it shows in the figure meant to catch it."""

import copy
import json
import math

import numpy as np
import pytest
from click.testing import CliRunner

from soundfix.cli.main import main
from soundfix.model.errors import InputError
from soundfix.simulator.laws import FALSE
from soundfix.simulator.scoring.feed import load_feed
from soundfix.simulator.truth import make_world
from tests.support.simulator.perfect import EPOCH_S, WAIT_S, cite, perfect_result


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("world")


@pytest.fixture(scope="module")
def world(folder):
    return make_world("grove", 1, folder, duration_s=100)


@pytest.fixture(scope="module")
def churn():
    return make_world("churn", 1, num_arrays=70, duration_s=600)


@pytest.fixture
def result(world):
    return perfect_result(world)


@pytest.fixture
def score(world, tmp_path):
    return lambda result: result.score(world, tmp_path)


def add_event(result, name, **fields):
    line = copy.deepcopy(result.locations[-1]) | {"event": name, "revision": 1} | fields
    result.locations.append(line)
    return result.in_order()


def retract(result, event):
    last = {name: result.locations[-1][name] for name in ("epoch", "published")}
    result.locations.append({"event": event, "revision": 9, "status": "retracted"} | last)
    return result.in_order()


@pytest.mark.parametrize("tied", [False, True])
def test_a_perfect_result_scores_perfectly(world, score, tied):
    figures = score(perfect_result(world, tied))
    for name in ("misses.all", "ghosts.ever", "twins.ever", "order.breaches", "final.p95_m", "arrays.p95_m"):
        assert figures[name] == pytest.approx(0, abs=1e-6), name
    assert figures["recall.three"] == figures["wait.within_2s_of_third"] == figures["arrays.calibrated"] == 1
    assert figures["wait.p99_s"] == pytest.approx(WAIT_S, abs=1e-5)
    assert figures["tied"] == tied


@pytest.mark.parametrize(("azimuth_deg", "misses"), [(60, 0), (240, 0), (30, 1), (120, 1)])
def test_an_ellipses_azimuth_runs_clockwise_from_y(result, score, azimuth_deg, misses):
    for line in result.locations:
        line["x"] += 20 * math.sin(math.radians(60))
        line["y"] += 20 * math.cos(math.radians(60))
        line["ellipse"] = {"semi_major_m": 21, "semi_minor_m": 2, "azimuth_deg": azimuth_deg}
    figures = score(result)
    assert figures["misses.all"] == misses
    assert figures["final.median_m"] == pytest.approx(20)


def test_misses_are_split_by_revision_and_kind(result, score):
    for line in result.locations:
        line["x"] += 6 * (line["revision"] == 1 and line["kind"] == "gunshot")
    figures = score(result)
    assert figures["misses.final"] < 0.02 < figures["misses.all"] < figures["misses.first"]
    assert figures["misses.worst_kind"] == figures["misses.kind.gunshot"] >= 0.5
    assert figures["misses.kind.other"] == 0


def test_a_wrong_scale_is_never_aligned_away(result, score):
    for line in result.locations + result.calibration:
        line.update({axis: 1.02 * line[axis] for axis in "xyz"})
    figures = score(result)
    assert figures["misses.all"] > 0.8
    assert figures["arrays.median_m"] > 10
    assert figures["arrays.scale_error"] == pytest.approx(0.02)
    assert figures["arrays.shape_median_m"] < 1e-6


def test_a_tied_frame_is_never_aligned(world, score):
    result = perfect_result(world, tied=True)
    for line in result.locations + result.calibration:
        line["lat"] += 1e-4
    figures = score(result)
    assert figures["misses.all"] == 1
    assert figures["final.median_m"] == pytest.approx(11.1, abs=0.1) == figures["arrays.median_m"]


def test_each_frame_is_aligned_by_its_own_arrays_and_one_without_any_misses(result, score):
    for line in result.locations + result.calibration:
        if line["epoch"] > 5:
            line.update(frame="f2", x=-line["y"], y=line["x"])
    assert score(result)["misses.all"] == 0
    result.calibration = [line for line in result.calibration if line["frame"] == "f1"]
    assert score(result)["misses.all"] > 0.3


def test_a_sliding_frame_is_measured(result, score):
    for line in result.calibration:
        line["x"] += 7 * (line["epoch"] == 3)
    assert score(result)["arrays.slide_m"] == pytest.approx(7)


def test_a_ghost_is_a_miss_and_stays_counted_when_retracted(world, result, score):
    false = np.flatnonzero(world.origins["path"] == FALSE)[:3]
    figures = score(add_event(result, "ghost", reports=cite(world, false)))
    assert figures["ghosts.ever"] == figures["ghosts.left"] == 1 / figures["events"]
    figures = score(retract(result, "ghost"))
    assert (figures["ghosts.ever"], figures["ghosts.left"]) == (1 / figures["events"], 0)
    assert figures["misses.all"] == 1 / (figures["lines"] - 1)


@pytest.mark.parametrize(("num_false", "is_ghost"), [(2, False), (3, True)])
def test_an_event_needs_more_than_half_of_the_reports(world, result, score, num_false, is_ghost):
    false = np.flatnonzero(world.origins["path"] == FALSE)[:num_false]
    result.locations[0]["reports"] += cite(world, false)
    assert (score(result)["ghosts.ever"] > 0) == is_ghost


def test_a_twin_is_counted_until_retracted(result, score):
    last = result.locations[-1]["reports"]
    figures = score(add_event(result, "twin", reports=[last.pop()]))
    assert figures["twins.ever"] == figures["twins.left"] > 0 == figures["order.breaches"]
    figures = score(retract(result, "twin"))
    assert figures["twins.ever"] > 0 == figures["twins.left"]


def test_an_event_never_located_is_late_and_one_retracted_is_not_recalled(result, score):
    result.locations = [line for line in result.locations if not line["event"].endswith("0")]
    figures = score(result)
    assert figures["recall.three"] == figures["wait.within_2s_of_third"] == pytest.approx(0.9, abs=0.01)
    assert figures["wait.p99_s"] == math.inf
    assert score(retract(result, "e1"))["recall.three"] < figures["recall.three"]


def test_waits_run_to_when_a_client_saw_the_line(result, score):
    for line in result.locations:
        line["seen"] = line["published"] + 1
    figures = score(result)
    assert figures["wait.p50_s"] == pytest.approx(1 + WAIT_S, abs=1e-5)
    assert figures["wait.within_2s_of_sound"] < 0.7 < 0.95 < figures["wait.floor"]


def test_a_cold_start_ends_only_when_the_arrays_are_truly_right(result, score):
    for number, line in enumerate(result.calibration):
        line["state"] = "calibrating" if line["epoch"] <= 2 else "calibrated"
        line["x"] += 200 * (line["epoch"] <= 4 and number % 5 == 0)
    figures = score(result)
    assert figures["cold_start_s"] == 4 * EPOCH_S
    assert figures["arrays.wrongly_calibrated"] > 0


def second_revision(lines):
    return next(line for line in lines if line["revision"] == 2)


SPOILERS = {
    "epoch_fell": lambda lines: lines[-2].update(epoch=99),
    "published_fell": lambda lines: lines[-2].update(published=lines[-1]["published"] + 1),
    "first_revision_not_1": lambda lines: lines[0].update(revision=0),
    "revision_not_rising": lambda lines: second_revision(lines).update(revision=1),
    "report_held_twice": lambda lines: lines[-1]["reports"].append(lines[0]["reports"][0]),
    "cursor_reused": lambda lines: lines[1].update(cursor=lines[0]["cursor"]),
    "late_not_marked": lambda lines: lines[0].update(time=lines[0]["published"] - 3, delayed=False),
    "solved_in_later_epoch": lambda lines: lines[0].update(solved_epoch=2),
    "located_incomplete": lambda lines: lines[0].pop("ellipse"),
    "delayed_with_position": lambda lines: lines[-1].update(status="delayed"),
    "unknown_report": lambda lines: lines[0]["reports"].append(["nobody", 1, 1]),
    "report_not_yet_received": lambda lines: lines[0].update(
        published=lines[0]["published"] - WAIT_S - 0.003
    ),
}


@pytest.mark.parametrize("rule", SPOILERS)
def test_each_breach_is_counted_under_its_rule(result, score, rule):
    SPOILERS[rule](result.locations)
    figures = score(result)
    assert figures[f"order.{rule}"] == figures["order.breaches"] == 1


@pytest.mark.parametrize(("freed_first", "breaches"), [(True, 0), (False, 3)])
def test_a_report_must_be_freed_before_it_is_taken(result, score, freed_first, breaches):
    taken = result.locations[0]
    add_event(retract(result, taken["event"]), "heir", reports=taken["reports"], status="delayed")
    if not freed_first:
        result.locations[-2:] = result.locations[:-3:-1]
    assert score(result)["order.report_held_twice"] == breaches


def test_only_the_directions_step_is_allowed_a_scale(world, result, score):
    placements = world.placements
    step = {"published": world.header.start, "positions": (placements["position_m"] / 2).tolist()}
    step["arrays"] = [world.roster.arrays.names[array] for array in placements["array"]]
    result.steps = [step | {"step": name} for name in ("directions", "timing")]
    figures = score(result)
    assert figures["steps.directions.median_m"] < 1e-6 < 100 < figures["steps.timing.median_m"]


def test_recovery_from_a_reboot_runs_until_the_new_boot_is_cited(churn, tmp_path):
    result = perfect_result(churn)
    reboots = churn.changes[churn.changes["change"] == "reboot"]
    reboot_s = {churn.roster.arrays.names[array]: time_s for array, _, time_s, _ in reboots}
    for line in result.locations:
        since_s = {name: line["published"] - time_s for name, time_s in reboot_s.items()}
        line["reports"] = [cited for cited in line["reports"] if not 0 < since_s.get(cited[0], 0) < 40]
    assert 40 <= result.score(churn, tmp_path)["recovery.reboot.median_s"] < 60


def test_recovery_waits_for_an_epoch_with_the_new_pose(churn, tmp_path):
    result = perfect_result(churn)
    figures = result.score(churn, tmp_path)
    assert figures["order.breaches"] == 0  # although counters wrap
    assert max(figures["recovery.move.worst_s"], figures["recovery.turn.worst_s"]) < 30
    first = {line["array"]: line for line in result.calibration[::-1]}
    result.calibration = [
        line | first[line["array"]] | {"epoch": line["epoch"], "published": line["published"]}
        for line in result.calibration
    ]
    figures = result.score(churn, tmp_path)
    assert figures["recovery.move.median_s"] == figures["recovery.turn.median_s"] == math.inf
    assert figures["arrays.median_m"] < 1e-6  # the array left behind does not drag the alignment


def test_region_states_are_judged_by_the_true_outage(churn, tmp_path):
    outages = churn.changes[churn.changes["change"] == "outage"]
    down = {churn.roster.arrays.names[array] for array in outages["array"]}
    result = perfect_result(churn)
    for line in result.calibration:
        line["region"] = "down" if line["array"] in down else "up"
    result.regions = [
        {"region": "down", "state": state, "reachable": 0.5, "arrays": len(down), "published": time_s}
        for state, time_s in (
            ("degraded", outages["time_s"][0] + 12),
            ("healthy", outages["until_s"][0] + 23),
        )
    ]
    figures = result.score(churn, tmp_path)
    assert figures["regions.outage_unmarked_s"] == pytest.approx(12, abs=1)
    assert figures["regions.wrongly_degraded"] == pytest.approx(23 / (2 * 600 - 48), rel=0.1)


def test_the_command_prints_a_table_or_json_and_draws(folder, result, tmp_path):
    result.write(tmp_path)
    command = ["score", str(folder), str(tmp_path)]
    assert "Ellipse misses" in CliRunner().invoke(main, [*command, f"--plot={tmp_path / 'score.png'}"]).output
    assert (tmp_path / "score.png").read_bytes().startswith(b"\x89PNG")
    assert json.loads(CliRunner().invoke(main, [*command, "--json"]).output)["recall.three"] == 1
    (tmp_path / "locations.jsonl").write_text('{"event":"e1"}\n')
    assert "locations.jsonl: Object missing required field" in CliRunner().invoke(main, command).output


def test_lines_that_cite_two_districts_are_scored_apart(result, score):
    assert "border.median_m" not in score(result)
    middle_m = np.median([line["x"] for line in result.calibration])
    eastern = {line["array"] for line in result.calibration if line["x"] > middle_m}
    for line in result.calibration:
        line["region"] = "r200001" if line["array"] in eastern else "r100001"
    for line in result.locations:
        if len({array in eastern for array, *_ in line["reports"]}) == 2:
            line["x"] += 100
    figures = score(result)
    assert (figures["border.median_m"], figures["inside.median_m"]) == pytest.approx((100, 0), abs=0.01)
    assert (figures["border.misses"], figures["inside.misses"]) == (1, 0)


def test_a_viewer_s_record_is_refused_since_its_lines_name_no_reports(world, tmp_path):
    line = {"event": "e1", "revision": 1, "epoch": 1, "status": "delayed", "published": 1.0, "cursor": "1"}
    (path := tmp_path / "locations.jsonl").write_text(json.dumps(line | {"heard_by": 4}) + "\n")
    with pytest.raises(InputError, match="admin's token"):
        load_feed(path, world)
