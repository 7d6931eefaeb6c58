"""Arrays keep their pasts, and frames their names, while arrays, ties and districts change."""

from functools import partial
from itertools import pairwise

import msgspec
import numpy as np
import pytest

from soundfix.districts.cutting.planner import SitePlanner
from soundfix.districts.options import DistrictOptions
from soundfix.districts.plan import WHOLE_SITE, Planned
from soundfix.model.calibration import NO_ROW, Reason
from soundfix.model.tie import MIRRORED
from soundfix.simulator.truth import make_world
from tests.support.districts.changing_plans import CARRIED_S, with_one_carried
from tests.support.districts.sites import (
    altered_world,
    bisected,
    by_ground,
    calibrated,
    cut,
    phone_fixes,
    replayed,
    start,
    true_places_m,
    with_margins,
)
from tests.support.open_bugs import open_bug

DAY_S = 86_400.0


@pytest.fixture(scope="module")
def replanned(tmp_path_factory):
    """An array is carried to the other district. That splits; a border and the margins move; all merge."""
    world = altered_world("fernmoor", 5, with_one_carried, num_arrays=160, duration_s=380)
    then_m, now_m = true_places_m(world), true_places_m(world, world.header.end)
    array, home = int(world.changes["array"][0]), bisected(then_m, 2, 1)
    plans = {0: with_margins(home.copy(), then_m)}
    home[array] = 2
    plans[150] = with_margins(home.copy(), now_m)
    home[home == 2] = bisected(now_m[home == 2], 2, 3)
    plans[260] = with_margins(home.copy(), now_m)
    home[plans[260].margins[1][::2]] = 1
    plans[300] = with_margins(home.copy(), now_m, 900.0)
    plans[340] = with_margins(np.full(len(home), 5), now_m)
    assert array not in plans[0].read(2, len(home))
    run = start(world, plans, world.ties)
    outcome = replayed(world, run, tmp_path_factory.mktemp("replanned"))
    assert len(run.plans) == 6 and not outcome.failed
    return outcome, array


def test_answers_stay_right_while_districts_split_move_and_merge(replanned):
    outcome, _ = replanned
    # These eight ties give one calibrator a median semi-major of 15.8 m, which is above the table's 15 m too.
    assert outcome.failures(tied=True).keys() <= {"final.semi_major_m"}
    assert outcome.figures["final.semi_major_m"] < 1.1 * 15.8


def test_a_carried_array_is_found_in_its_new_district_and_keeps_its_old_place(replanned):
    outcome, array = replanned
    world, found = outcome.world, outcome.at(260)
    old, new = np.sort(found.placements[found.placements["array"] == array], order="from_s")
    assert old["from_s"] == -np.inf and old["until_s"] <= new["from_s"] and new["until_s"] == np.inf
    assert abs(new["from_s"] - world.header.start - CARRIED_S) < 60
    carried_m = (true_places_m(world, world.header.end) - true_places_m(world))[array]
    assert np.linalg.norm((new["position_m"] - old["position_m"])[:2] - carried_m) < 25
    assert found.arrays["clock"][array] != NO_ROW


def test_the_planner_has_a_carried_array_back_in_use_within_two_minutes():
    world = altered_world("fernmoor", 5, with_one_carried, num_arrays=160, duration_s=CARRIED_S + 125)
    halves, array = cut(world, 2), int(world.changes["array"][0])

    class FromHalves(SitePlanner):
        def replan(self, now_s, plan, site):
            return Planned(halves) if plan is WHOLE_SITE else super().replan(now_s, plan, site)

    run = start(world, partial(FromHalves, options=DistrictOptions(70, 700.0)))
    found = calibrated(world, run).at(CARRIED_S + 120)
    assert array not in halves.read(run.plans[-1].home[array], 160)
    assert found.arrays["clock"][array] != NO_ROW and (found.placements["array"] == array).sum() == 2


def test_no_epoch_loses_a_placement_its_start_or_a_change(replanned):
    outcome, array = replanned
    first = outcome.at(260)
    assert (array, Reason.REBOOTED) in first.changes[["array", "what"]].tolist()
    for found in (found for at_s, found in outcome.epochs if at_s > 260):
        for table, fields in ("placements", ["array", "from_s"]), ("changes", ["array", "what", "number"]):
            assert set(getattr(first, table)[fields].tolist()) <= set(getattr(found, table)[fields].tolist())
        assert len(np.unique(found.changes["number"])) == len(found.changes) == len(first.changes)


def test_the_frame_keeps_its_name_and_axes_and_regions_are_named_once(replanned):
    outcome, _ = replanned
    for before, after in pairwise(found for at_s, found in outcome.epochs if at_s > 100):
        assert [frame.name for frame in after.frames] == [before.frames[0].name]
        assert len(np.unique(after.regions["number"])) == len(after.regions)
        both = (before.arrays["clock"] != NO_ROW) & (after.arrays["clock"] != NO_ROW)
        then_m, now_m = (
            each.placements["position_m"][each.arrays["placement"][both]] for each in (before, after)
        )
        assert np.median(np.linalg.norm((now_m - then_m)[:, :2], axis=1)) < 3


def test_ties_that_come_and_change_later_are_judged_by_the_whole_site(tmp_path):
    world = make_world("fernmoor", 6, num_arrays=160, duration_s=200)
    plan, index = cut(world, 4), world.roster.arrays.index
    fixes = phone_fixes(world, 40)
    lone = list({plan.home[index[tie.array]]: tie for tie in fixes}.values())
    wrong = msgspec.structs.replace(fixes[0], lat=fixes[0].lat + 0.003)
    coming = [(110, lone), (135, [wrong, *fixes[1:4], *lone]), (160, [*fixes[:4], *lone]), (185, [])]
    run = start(world, {0: plan})

    def rounds():
        for adopted in run:
            if coming and adopted.published_s > world.header.start + coming[0][0]:
                run.set_ties(coming.pop(0)[1])
            yield adopted

    outcome = replayed(world, rounds(), tmp_path)
    for ground in by_ground(world, outcome.score, plan, 110):
        assert ground["sounds"] > 50 and ground["recall"] >= 0.99
        assert ground["twins"] <= 0.01 and ground["misses"] <= 0.05
    untied, tied, blundered, mended, bare = stages = [outcome.at(at_s) for at_s in (110, 135, 160, 185, 210)]
    assert [each.frames[0].origin_lat_lon is not None for each in stages] == [False, True, True, True, False]
    assert [(each.ties["rejection"] == NO_ROW).sum() for each in stages] == [0, 4, 7, 8, 0]
    assert [array for array, _ in blundered.rejected_ties] == [index[wrong.array]]
    assert tied.frames[0].name == blundered.frames[0].name == mended.frames[0].name
    assert len({each.frames[0].name for each in (untied, tied, bare)}) == 3


@pytest.mark.parametrize("left_handed", [False, True])
def test_a_mirrored_site_is_tied_only_if_it_is_said_to_be_left_handed(left_handed, tmp_path):
    world = make_world("mirrored", 2, num_arrays=120, duration_s=110)
    run = start(world, {0: cut(world, 3)}, phone_fixes(world, 8), left_handed=left_handed)
    outcome = replayed(world, run, tmp_path)
    (frame,), causes = outcome.epochs[-1][1].frames, dict(outcome.epochs[-1][1].rejected_ties).values()
    assert (frame.origin_lat_lon is not None) == frame.mirrored == left_handed
    assert set(causes) == (set() if left_handed else {MIRRORED})
    assert not left_handed or outcome.figures["misses.all"] <= 0.05


@pytest.fixture(scope="module")
def grown_forest(tmp_path_factory):
    world = make_world("drop", 2, num_arrays=80, duration_s=15 * DAY_S, drop_share=0.9, heartbeat_s=7200.0)
    run = start(world, partial(SitePlanner, options=DistrictOptions(20, 700.0)), world.ties)
    return run, replayed(world, run, tmp_path_factory.mktemp("grown"), world.ties)


@open_bug("journal/bugs/growing-forest-misses.md")
def test_at_most_one_in_twenty_of_a_growing_forest_s_ellipses_misses(grown_forest):
    assert grown_forest[1].figures["misses.all"] <= 0.05


def test_a_quiet_forest_that_is_laid_out_over_weeks_is_cut_as_it_grows(grown_forest):
    run, outcome = grown_forest
    score = outcome.score
    last = outcome.epochs[-1][1]
    assert len(run.plans[-1].districts) >= 3 and not outcome.failed
    assert {frame.name for _, found in outcome.epochs for frame in found.frames} == {"s1"}
    assert (last.arrays["clock"] != NO_ROW).mean() > 0.85
    assert (score.feed.located & score.verdicts.missed).sum() <= 9 and outcome.figures["ghosts.ever"] == 0
    assert outcome.figures["recall.four"] >= 0.95 and outcome.figures["twins.ever"] <= 0.01
    counts = np.array([len(found.sightings) for _, found in outcome.epochs])
    assert (counts >= 0.8 * np.maximum.accumulate(counts) - 10).all(), "a new plan made the map forget sounds"
