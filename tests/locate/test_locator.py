from dataclasses import replace

import numpy as np
import pytest

from bench.locator import figures, judge, learned_calibration, stream
from soundfix.locate.batch import associate
from soundfix.locate.locator import Locator
from soundfix.locate.options import LocatorOptions
from soundfix.model.calibration import Calibration, Frame
from soundfix.model.location import SIGMAS_95
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.simulator.truth import make_world
from tests.support.locate.forest import (
    SPEED_MPS,
    START_S,
    blinded,
    changed,
    error_m,
    forest,
    hear,
    numbered,
    play,
    sigmas2,
    standing,
)

SITE = forest()
NO_ARRAYS = np.zeros(0, bool)


@pytest.fixture(scope="module")
def grove():
    world = make_world("grove", 11, duration_s=600)
    return world, learned_calibration(world)


def seasoned(calibration=SITE, wild=False):
    """A locator that has heard enough to know the radio, and whether some directions are `wild`."""
    locator = Locator(calibration)
    reports = numbered(*(hear(SITE, 90 * n - 400, 50, 10 * n - 130) for n in range(10)))
    if wild:
        reports["doa"][5::24] *= -1
    locator.step(reports, START_S - 1)
    return locator


def test_a_sound_is_published_at_its_third_report_and_exactly():
    reports = hear(SITE, 100, -70)
    proposals = play(Locator(SITE), reports)
    assert proposals[0].report_ids == [0, 1, 2]
    assert proposals[0].decided_s == reports["received_s"][2]
    assert {each.track for each in proposals} == {proposals[0].track}
    assert 2 <= len(proposals) <= 4
    assert all(error_m(each, 100, -70) < 0.2 for each in proposals)
    assert proposals[-1].time_s == pytest.approx(START_S, abs=1e-3)


def test_two_reports_give_no_position():
    assert play(Locator(SITE), hear(SITE, 100, -70, count=2)) == []


@pytest.mark.parametrize("late_s", [0.3, 0.6])
@pytest.mark.parametrize("outliers", [[0, 1], [0, 3], [1, 2], [2, 3]])
def test_four_reports_of_which_two_are_outliers_give_no_position(outliers, late_s):
    reports = hear(SITE, 100, -70, count=4)
    reports["array_time_s"][outliers] += [late_s, 2 * late_s]
    reports["doa"][outliers] *= -1
    assert play(seasoned(), reports) == []
    assert associate(reports, SITE).proposals() == []


@pytest.mark.parametrize("radio_s", [0.3, 0.6, 0.9])
@pytest.mark.parametrize("outliers", [[0, 1], [0, 3], [1, 2], [2, 3]])
def test_two_that_remain_give_no_position_when_time_is_short_and_no_more_can_come(outliers, radio_s):
    locator, reports = seasoned(), hear(SITE, 100, -70, count=4)
    reports["array_time_s"][outliers] += [0.3, 0.6]
    reports["doa"][outliers] *= -1
    reports["received_s"] += radio_s
    locator.set_reachable(np.isin(np.arange(49), reports["array"]), NO_ARRAYS)
    assert play(locator, reports) == []


@pytest.mark.parametrize("late_s", [0.02, 0.05, 0.08])
def test_a_third_report_too_little_off_to_be_known_for_an_outlier_is_allowed_for_in_the_ellipse(late_s):
    reports = hear(SITE, 100, -70, count=3)
    reports["array_time_s"][2] += late_s
    reports["doa"][2] *= -1
    assert sigmas2(play(seasoned(wild=True), reports)[0], 100, -70) < SIGMAS_95**2


def test_however_late_a_wrong_third_report_is_no_ellipse_misses():
    located = []
    for late_s in np.arange(0.01, 0.3, 0.01):
        reports = hear(SITE, 100, -70, count=3)
        reports["array_time_s"][2] += late_s
        reports["doa"][2] *= -1
        located += [each for wild in (False, True) for each in play(seasoned(wild=wild), reports) if each.fix]
    assert located and all(sigmas2(each, 100, -70) < SIGMAS_95**2 for each in located)


def test_two_reports_in_a_degraded_region_are_proposed_without_a_fix_until_a_third_comes():
    locator, reports = Locator(SITE), hear(SITE, 100, -70, count=3)
    reports["received_s"][2] += 5
    locator.set_reachable(np.isin(np.arange(49), reports["array"]), np.ones(1, bool))
    pair, located = play(locator, reports)
    assert (pair.fix, pair.report_ids) == (None, [0, 1])
    assert 0.8 < pair.decided_s - reports["received_s"][1] < 1.2
    assert located.track == pair.track
    assert error_m(located, 100, -70) < 0.2


def test_times_alone_locate_a_sound():
    (proposal,) = standing(play(Locator(SITE), blinded(hear(SITE, 100, -70))))
    assert len(proposal.report_ids) > 3
    assert error_m(proposal, 100, -70) < 0.2


def test_silence_counts_only_from_arrays_that_can_deliver():
    far = numbered(hear(SITE, 0, 0, count=24)[[15, 19, 23]])
    assert play(seasoned(), far) == []
    locator = seasoned()
    locator.set_reachable(np.isin(np.arange(49), far["array"]), NO_ARRAYS)
    (proposal,) = standing(play(locator, far))
    assert error_m(proposal, 0, 0) < 0.2


def test_a_crag_that_several_arrays_hear_is_not_a_second_sound():
    echoes = hear(SITE, 420, 300, np.hypot(420, 300) / SPEED_MPS, count=12)[[4, 7, 10]]
    proposals = play(seasoned(), numbered(hear(SITE, 0, 0, count=20), echoes))
    assert len({each.track for each in proposals}) == 1


def test_a_crag_that_arrays_have_often_pointed_at_is_known_for_one():
    def after(strays):
        locator = seasoned()
        locator.step(numbered(*strays), START_S + 1000)
        return standing(play(locator, numbered(hear(SITE, 0, 0, 1000, count=20), echoes)))

    # The arrays nearest to the crag answer together, just as they would to a real sound there.
    echoes = hear(SITE, 420, 300, 1000 + np.hypot(420, 300) / SPEED_MPS, count=5)
    singly = [hear(SITE, 420, 300, 8 * n, count=5)[[n % 5]] for n in range(120)]
    elsewhere = [each.copy() for each in singly]
    for each in elsewhere:
        each["doa"] *= -1
    assert (len(after(singly)), len(after(elsewhere))) == (1, 2)


def test_a_third_report_with_no_direction_is_enough():
    reports = hear(SITE, 100, -70)
    reports[2:3] = blinded(reports[2:3])
    assert play(seasoned(), reports)[0].report_ids == [0, 1, 2]


def test_a_located_track_whose_third_report_is_another_sounds_keeps_its_name():
    first, second = hear(SITE, 100, -70, count=6), hear(SITE, 100, 500, count=49)
    # One array hears both at once, and reports only the second. The first sound's other reports are slow.
    second = second[(np.arange(49) < 4) | (second["array"] == first["array"][2])]
    second["array_time_s"] += (lag_s := first["array_time_s"][2] - second["array_time_s"][-1])
    second["received_s"] = np.append(first["received_s"][2] + np.arange(1, 5) / 100, first["received_s"][2])
    first["received_s"][3:] += 0.3
    proposals = play(seasoned(), numbered(np.delete(first, 2), second))
    own = [each for each in proposals if each.track == proposals[0].track]
    assert all(len(each.report_ids) >= 3 for each in proposals)
    assert error_m(own[-1], 100, -70) < 1
    assert sorted(each.time_s - START_S for each in standing(proposals)) == pytest.approx(
        [lag_s, 0], abs=1e-3
    )
    assert len({each.track for each in proposals}) == 2


def test_a_sound_does_not_wait_for_a_far_event_that_has_taken_one_of_its_reports():
    first, second = hear(SITE, 100, -70, count=3), hear(SITE, -100, -370, count=3)
    assert second["array"][0] == first["array"][2]
    second["array_time_s"] += first["array_time_s"][2] - second["array_time_s"][0]
    second["received_s"] += first["received_s"][2] - second["received_s"][0]
    reports = numbered(first[:2], second)
    mixed, retraction, own = play(seasoned(wild=True), reports)[:3]
    assert (mixed.report_ids, retraction.report_ids, own.report_ids) == ([0, 1, 2], [], [2, 3, 4])
    assert own.decided_s == reports["received_s"][4]
    # Where no direction has been wild, the mix is not proposed at all.
    (own,) = play(seasoned(), reports)
    assert (own.report_ids, own.decided_s) == ([2, 3, 4], reports["received_s"][4])


def first_to_arrive(*sounds):
    """Each array reports only the first of some sounds, as it is then deaf."""
    reports = numbered(*sounds)
    return numbered(reports[np.unique(reports["array"], return_index=True)[1]])


def test_two_shots_at_one_moment_and_a_few_metres_apart_are_told_apart():
    for angle_rad in np.arange(8) * np.pi / 8:
        x_m, y_m = 14 * np.cos(angle_rad), 14 * np.sin(angle_rad)
        spots_m = [(100 + x_m, y_m - 70), (100 - x_m, -y_m - 70)]
        reports = first_to_arrive(*(hear(SITE, *spot_m, count=24) for spot_m in spots_m))
        sounds = standing(play(seasoned(), reports))
        assert len(sounds) == 2
        assert all(min(error_m(sound, *spot_m) for sound in sounds) < 3 for spot_m in spots_m)


def test_sounds_in_crowded_camps_are_found_and_keep_their_names():
    world = make_world("camps", 16, duration_s=600)
    row = figures(world, judge(world, stream(world, learned_calibration(world), LocatorOptions())[0]))
    assert row["twin"] <= 1
    assert row["recall4"] >= 99.5


def test_each_shot_of_a_volley_keeps_its_own_reports():
    reports = numbered(*(hear(SITE, 100, -70, 0.25 * shot) for shot in range(5)))
    shots = standing(play(seasoned(), reports))
    assert [each.time_s - START_S for each in shots] == pytest.approx(0.25 * np.arange(5), abs=1e-3)


def test_every_rev_of_a_saw_that_only_three_arrays_hear_is_located():
    blurred = replace(SITE, noise=replace(SITE.noise, onset_sigma_s=8 * SITE.noise.onset_sigma_s))
    reports = numbered(*(hear(SITE, 1100, 40, rev, count=3) for rev in range(20)))
    reports["reliability"] = 0.5
    revs = standing(play(seasoned(blurred), reports))
    assert [each.time_s - START_S for each in revs] == pytest.approx(range(20), abs=0.01)


def test_a_pulse_that_every_array_reports_twice_is_one_sound():
    proposals = play(Locator(SITE), numbered(hear(SITE, 100, -70), hear(SITE, 100, -70, 0.004)))
    assert len({each.track for each in proposals}) == 1


@pytest.mark.parametrize("stream_it", [True, False])
def test_a_sound_that_hundreds_of_arrays_report_is_one_sound(stream_it):
    dense = forest(side=30)
    dense = changed(dense, "placements", position_m=dense.placements["position_m"] / 4)
    reports = hear(dense, 20, -30, count=350)
    proposals = play(Locator(dense), reports) if stream_it else associate(reports, dense).proposals()
    assert len({each.track for each in proposals}) == 1
    assert error_m(proposals[-1], 20, -30) < 0.2


def test_wrong_labels_are_outvoted():
    reports = hear(SITE, 100, -70)
    reports["kind"][[0, 5]] = 3, 77
    (proposal,) = standing(play(Locator(SITE), reports))
    assert proposal.kind == reports["kind"][1]


def test_three_late_reports_with_one_wrong_label_are_no_second_sound():
    rng = np.random.default_rng(0)
    for spot_m in rng.uniform(-200, 200, (20, 2)):
        reports, wrong = hear(SITE, *spot_m, count=16), rng.choice(16, 3, replace=False)
        reports["kind"][wrong] = 3
        reports["array_time_s"][wrong] += 0.02
        assert len({each.track for each in play(Locator(SITE), reports)}) == 1


def test_the_first_shot_after_a_quiet_day_is_located_honestly_on_directions():
    stale = changed(SITE, "clocks", drift_sigma=3e-6)
    rng, misses = np.random.default_rng(1), 0
    for _ in range(20):
        x_m, y_m = rng.uniform(-500, 500, 2)
        reports = hear(SITE, x_m, y_m, 86_400)
        reports["array_time_s"] += rng.normal(0, 0.26, len(reports))
        (proposal,) = standing(play(Locator(stale), reports))
        assert error_m(proposal, x_m, y_m) < 20
        assert proposal.fix.covariance_m2[0] > 4**2
        misses += sigmas2(proposal, x_m, y_m) > SIGMAS_95**2
    assert misses == 0


def test_a_fix_inherits_the_error_that_its_arrays_share():
    shared = changed(SITE, "placements", shared_covariance_m2=[[400, 30], [30, 100]])
    plain, wide = (play(Locator(each), hear(SITE, 100, -70))[0].fix.covariance_m2 for each in (SITE, shared))
    assert np.subtract(wide, plain) == pytest.approx([400, 30, 100])


def test_a_wrong_scale_widens_a_fix_along_its_own_line_from_the_middle():
    unsure = replace(SITE, frames=(replace(SITE.frames[0], stretch_sigma=0.02, middle_m=(-200.0, -470.0)),))
    plain, wide = (play(Locator(each), hear(SITE, 100, -70))[0].fix for each in (SITE, unsure))
    x_m, y_m = 0.02 * (wide.x_m + 200), 0.02 * (wide.y_m + 470)
    assert np.subtract(wide.covariance_m2, plain.covariance_m2) == pytest.approx([x_m**2, x_m * y_m, y_m**2])


def test_an_open_track_carries_on_in_a_new_frame():
    moved = changed(SITE, "placements", position_m=SITE.placements["position_m"] + [5000, 0, 0])
    locator, reports = Locator(SITE), hear(SITE, 100, -70)
    (first,) = locator.step(reports[:3], reports["received_s"][2])
    locator.recalibrate(replace(moved, frames=(Frame("f2"),)))
    (last,) = standing(play(locator, reports[3:]))
    assert last.track == first.track
    assert error_m(last, 5100, -70) < 0.2


def test_an_open_track_follows_its_placements_and_its_region_to_other_rows():
    placements, clocks, regions = SITE.placements[::-1].copy(), SITE.clocks[::-1].copy(), SITE.regions[[0, 0]]
    placements["region"], clocks["placement"] = 1, len(placements) - 1 - clocks["placement"]
    regions["number"][0], regions["speed_mps"][0] = 99, 100.0
    locator, reports = Locator(SITE), hear(SITE, 100, -70)
    (first,) = locator.step(reports[:3], reports["received_s"][2])
    setting = locator.prepare(replace(SITE, placements=placements, clocks=clocks, regions=regions))
    locator.enter(setting)
    (last,) = standing(play(locator, reports[3:]))
    assert setting.steady.all() and (last.track, last.region) == (first.track, 1)
    assert error_m(last, 100, -70) < 0.2


def test_a_locator_takes_over_anothers_crags_and_radio():
    strays = np.repeat(hear(SITE, 100, -70, count=1), 100)
    for name in ("array_time_s", "received_s"):
        strays[name] += 20.0 * np.arange(100)
    elder, heir, arrays = Locator(SITE), Locator(SITE), strays["array"][:1]
    play(elder, numbered(strays))
    heir.learn(elder.site_habits(), *elder.crags(arrays))
    (theirs,), (ours,) = (each._memory.listeners["strays"][arrays] for each in (elder, heir))
    assert theirs.max() > 20 and np.abs(ours - theirs).max() < 1
    assert heir.site_habits() == elder.site_habits() != Locator(SITE).site_habits()


def test_an_array_that_loses_its_clock_leaves_an_open_track():
    locator, reports = Locator(SITE), hear(SITE, 100, -70, count=16)
    first = locator.step(reports[:5], reports["received_s"][4])[0]
    locator.recalibrate(replace(SITE, clocks=np.delete(SITE.clocks, reports["array"][0])))
    (last,) = standing(play(locator, reports[5:]))
    assert last.track == first.track
    assert 0 not in last.report_ids


def test_frames_that_lie_on_each_other_do_not_mix():
    regions = np.repeat(SITE.regions, 2)
    regions["frame"] = 0, 1
    site = changed(SITE, "placements", region=np.arange(49) % 2)
    reports = hear(SITE, 100, -70, count=20)
    sounds = standing(play(Locator(replace(site, frames=(Frame("a"), Frame("b")), regions=regions)), reports))
    assert sorted(each.region for each in sounds) == [0, 1]
    assert all((reports["array"][each.report_ids] % 2 == each.region).all() for each in sounds)


def test_reports_that_cannot_be_used_are_counted_by_cause():
    reports = np.repeat(hear(SITE, 0, 0, count=1), 5)
    reports["kind"][0], reports["boot"][1], reports["array"][2] = HEARTBEAT_KIND, 9, 100_000
    reports["array_time_s"][3:] += [-13, 1e6]
    locator = Locator(SITE)
    assert play(locator, numbered(reports)) == []
    assert {cause: n for cause, n in locator.ignored().items() if n} == {"uncovered": 2, "untimely": 2}


def test_nothing_is_located_before_the_first_calibration():
    assert play(Locator(Calibration()), hear(SITE, 0, 0)) == []


def test_a_flood_from_one_array_does_not_hide_a_sound():
    rng, flood = np.random.default_rng(2), np.repeat(hear(SITE, 100, -70, count=1), 100_000)
    flood["array_time_s"] += rng.uniform(-10, 10, len(flood))
    flood["received_s"] += rng.uniform(-1, 1, len(flood))
    flood["doa"] = (doa := rng.normal(size=(len(flood), 3))) / np.linalg.norm(doa, axis=1, keepdims=True)
    locator = Locator(SITE)
    (proposal,) = standing(play(locator, numbered(flood, hear(SITE, 100, -70)[1:])))
    assert error_m(proposal, 100, -70) < 1
    assert locator.ignored()["flooding"] > 99_000


def test_every_sound_is_found_after_the_rings_have_wrapped():
    shot = hear(SITE, 100, -70, count=4)
    reports = np.tile(shot, 10_000)
    for name in ("array_time_s", "received_s"):
        reports[name] += np.repeat(3.0 * np.arange(10_000), len(shot))
    locator = Locator(SITE)
    assert len(standing(play(locator, numbered(reports)))) == 10_000
    assert not any(locator.ignored().values())


def test_a_full_memory_forgets_its_oldest_reports_and_takes_the_new():
    site, places_m, num_rounds = forest(side=22), range(-2400, 2401, 800), 90
    shots = numbered(*(hear(site, x_m, y_m, count=8) for x_m in places_m for y_m in places_m))
    reports = np.tile(shots, num_rounds)
    for name in ("array_time_s", "received_s"):
        reports[name] += np.repeat(0.15 * np.arange(num_rounds), len(shots))
    locator = Locator(site)
    assert len(standing(play(locator, numbered(reports)))) == num_rounds * len(places_m) ** 2
    assert not locator.ignored()["overloaded"]


def test_sounds_in_a_crowd_are_published_once():
    world = make_world("grove", 13, duration_s=30, events_per_array_s=0.6, num_arrays=100)
    row = figures(world, judge(world, stream(world, learned_calibration(world), LocatorOptions())[0]))
    assert row["twin"] <= 2
    assert row["recall4"] >= 90


def test_the_output_does_not_depend_on_how_the_stream_is_cut(grove):
    world, calibration = grove
    reports, locator, cut = world.reports[:6000], Locator(calibration), []
    for part in np.split(reports, np.unique(np.random.default_rng(3).integers(1, 6000, 2500))):
        cut += locator.step(reports[:0], part["received_s"][0] - 0.001)
        cut += locator.step(part, part["received_s"][-1])
    cut += locator.step(reports[:0], reports["received_s"][-1] + 30)
    assert cut == play(Locator(calibration), reports)


@pytest.mark.parametrize("scenario", ["grove", "camps"])
def test_a_report_is_freed_before_another_track_takes_it(scenario):
    world = make_world(scenario, 12, duration_s=600, num_arrays=100, false_share=0.4)
    proposals, _ = stream(world, learned_calibration(world), LocatorOptions())
    holder, held, withdrawn = {}, {}, set()
    for proposal in proposals:
        assert proposal.track not in withdrawn
        for report_id in held.pop(proposal.track, []):
            del holder[report_id]
        assert holder.keys().isdisjoint(proposal.report_ids)
        assert proposal.report_ids == sorted(set(proposal.report_ids))
        assert len(set(world.reports["array"][proposal.report_ids])) == len(proposal.report_ids)
        assert (proposal.fix is not None) == (len(proposal.report_ids) >= 3)
        assert proposal.merged_into is None or proposal.merged_into in held
        holder |= dict.fromkeys(proposal.report_ids, proposal.track)
        held[proposal.track] = proposal.report_ids
        withdrawn |= set() if proposal.report_ids else {proposal.track}
    assert withdrawn
    assert (np.diff([each.decided_s for each in proposals]) >= 0).all()


def test_a_simulated_grove_gets_right_answers_without_waiting(grove):
    world, calibration = grove
    row = figures(world, judge(world, stream(world, calibration, LocatorOptions())[0]))
    assert max(row["miss"], row["first"], row["final"], row["kind"]) <= 5
    assert row["ghost"] <= 0.5
    assert row["twin"] <= 1
    assert row["recall3"] >= 99
    assert row["wait50"] == 0
    assert row["wait99"] <= 150
    assert row["err/orc"] <= 1.3
    assert row["area/orc"] <= 5


def test_it_works_when_receipts_are_seconds_early_or_late(grove):
    world, calibration = grove
    # With no `received`, lines come in the order of the arrays' own clocks.
    order = np.argsort(world.reports["array_time_s"], kind="stable")
    reports = world.reports[order]
    reports["id"], reports["received_s"] = np.arange(len(reports)), reports["array_time_s"]
    world = replace(world, reports=reports, origins=world.origins[order])
    row = figures(world, judge(world, stream(world, calibration, LocatorOptions())[0]))
    assert row["miss"] <= 5
    assert row["ghost"] <= 1
    assert row["recall3"] >= 99


def test_options_that_contradict_each_other_are_refused():
    with pytest.raises(ValueError, match="odds must rise"):
        LocatorOptions(publish_odds=-3)
