"""A sound that two groups of clocks have each located ends as one event, and two sounds stay two."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from soundfix.feed.history import Revision
from soundfix.model.location import Ellipse
from soundfix.model.tables import ranks
from soundfix.site.backfill.copies import find_copies
from tests.support.locate.forest import START_S, blinded, changed, hear, numbered
from tests.support.open_bugs import open_bug, open_case
from tests.support.site.stage import GROVE, SPOTS_M, Stage, heartbeats, held_until


@pytest.mark.parametrize("step_s", [0.3, -1.2])
def test_copies_of_a_sound_are_merged_although_no_clock_is_corrected(step_s):
    reports = numbered(hear(GROVE, *SPOTS_M[0], 20, count=14))
    reports["array_time_s"][::3] += step_s
    stage = Stage(held_until(reports, 100))
    stage.until(150)
    (kept,), (copy,) = stage.standing(), stage.standing("retracted")
    assert copy.merged_into == kept.event and stage.times_s() == [20]


@pytest.mark.parametrize("gap_s", [0.3, 1.2])
def test_two_shots_from_one_spot_stay_two(gap_s):
    first, second = (hear(GROVE, *SPOTS_M[0], time_s, count=14) for time_s in (20, 20 + gap_s))
    stage = Stage(held_until(numbered(first, second), 100))
    stage.until(150)
    assert stage.times_s() == [20, 20 + gap_s]


def test_copies_are_merged_although_their_arrays_hear_a_further_shot_from_that_way_just_then():
    x_m, y_m = SPOTS_M[0]
    shot, further = hear(GROVE, x_m, y_m, 20, count=14), hear(GROVE, x_m + 150, y_m, 20, count=14)
    shot["array_time_s"][::3] += 1.2
    stage = Stage(held_until(numbered(shot, further), 100))
    stage.until(150)
    assert stage.times_s() == [20, 20]


def test_a_gunshot_is_no_copy_of_a_sound_of_another_kind():
    reports = numbered(hear(GROVE, *SPOTS_M[0], 20, count=14))
    reports["array_time_s"][::3] += 0.3
    reports["kind"] = 3
    reports["kind"][::3] = 2
    stage = Stage(held_until(reports, 100))
    stage.until(150)
    assert [line.kind for line in stage.standing()] == ["chainsaw", "gunshot"]


def counted(*parts, step=1):
    """The reports between two heartbeats of every array, each with its array's count."""
    beats = heartbeats([5, 35])
    beats["array_time_s"] += GROVE.clocks["offset_s"][beats["array"]]
    reports = numbered(beats, *parts)
    reports["seq"] = step * ranks(reports["array"])
    return reports


def test_two_shots_from_one_spot_stay_two_although_each_array_has_lost_one_report():
    first, second = (hear(GROVE, *SPOTS_M[0], time_s, count=14) for time_s in (20, 21.2))
    reports = counted(first, second)
    lost_s = np.concatenate([first["array_time_s"][::3], np.delete(second["array_time_s"], np.s_[::3])])
    stage = Stage(held_until(numbered(reports[~np.isin(reports["array_time_s"], lost_s)]), 100))
    stage.until(150)
    assert stage.times_s() == [20, 21.2]


def one_report_each():
    """Two shots at one spot. Each array has lost one of its two reports, and has sent nothing else."""
    first, second = (hear(GROVE, *SPOTS_M[0], time_s, count=14) for time_s in (20, 21.2))
    second["seq"] = 1
    return numbered(np.delete(first, np.s_[::3]), second[::3])


@pytest.mark.parametrize(("is_one_shot", "num_events"), [(False, 2), (True, 1)])
def test_receipts_tell_two_shots_from_a_step_of_clocks(is_one_shot, num_events):
    reports = one_report_each()
    reports["received_s"] += np.random.default_rng(0).uniform(0, 0.3, 14) - 1.2 * is_one_shot * reports["seq"]
    stage = Stage(reports)
    stage.until(50)
    found = find_copies(lambda: stage.history, GROVE, START_S, START_S + 50, set(range(14)))
    assert len(stage.standing()) - len(found) == num_events


def test_a_part_that_has_ceased_to_read_some_arrays_does_not_take_their_silence_for_proof_of_a_copy():
    first, second = (hear(GROVE, *SPOTS_M[0], time_s, count=14) for time_s in (20, 20.8))
    first = np.delete(first, np.s_[::3])
    stage = Stage(reports := held_until(numbered(first, second), 100))
    stage.until(150)
    unread, events = first["array"], stage.history.events_between(START_S, START_S + 50)
    # The other arrays' late reports of the second shot have made an event of their own.
    kept = [reports["id"][np.isin(reports["array"], unread) != is_read] for is_read in (False, True)]
    split = [
        Revision(event.location, sorted({*event.report_ids} & {*ids.tolist()}))
        for event, ids in zip(sorted(events, key=lambda each: each.location.time), kept, strict=True)
    ]
    stage.history.events_between, around = lambda *_: split, stage.history.reports_around
    stage.history.reports_around = lambda *span_s: (rows := around(*span_s))[~np.isin(rows["array"], unread)]
    assert not find_copies(lambda: stage.history, GROVE, START_S, START_S + 50, set(range(len(reports))))


@pytest.mark.parametrize(("is_backlog", "num_events"), [(True, 2), (False, 1)])
def test_a_shot_is_no_copy_of_one_that_is_fired_just_as_its_backlog_comes(is_backlog, num_events):
    early, late = (hear(GROVE, *SPOTS_M[0], time_s, count=14) for time_s in (20, 28))
    early, late = np.delete(early, np.s_[::3]), late[::3]
    beats = heartbeats([14, 18, 24], early["array"])
    beats["array_time_s"] += GROVE.clocks["offset_s"][beats["array"]]
    slow = numbered(early, beats)
    # Either a gateway held those reports up, or all were live and their clocks are 8 s behind.
    slow["received_s"] = START_S + 29 if is_backlog else slow["received_s"] + 8
    stage = Stage(slow, late)
    stage.until(60)
    first, second = sorted(
        {each.location.event: each for each in stage.feed if each.report_ids}.values(),
        key=lambda each: each.location.time,
    )
    bounded = [
        Revision(
            msgspec.structs.replace(each.location, time_earliest=START_S + since_s, time_latest=START_S + 28),
            each.report_ids,
        )
        for each, since_s in ((first, 10), (second, 27))
    ]
    stage.history.events_between = lambda *_: bounded
    found = find_copies(lambda: stage.history, GROVE, START_S, START_S + 50, set(first.report_ids))
    assert 2 - len(found) == num_events


@pytest.mark.parametrize(("mended_s", "num_kept"), [(0.0, 9), (1.2, 5)])
def test_a_weaker_event_of_a_newer_epoch_is_kept_only_if_that_epoch_has_other_clocks(mended_s, num_kept):
    stage = Stage(one_report_each())
    stage.until(50)
    events = sorted(stage.history.events_between(START_S, START_S + 50), key=lambda each: each.location.time)
    events = [
        Revision(msgspec.structs.replace(each.location, solved_epoch=number), each.report_ids)
        for number, each in enumerate(events, 1)
    ]
    epochs = {1: GROVE, 2: changed(GROVE, "clocks", offset_s=GROVE.clocks["offset_s"] - mended_s)}
    stage.history.events_between = lambda *_: events
    stage.history.calibrations = lambda first, _: iter([(first, epochs[first])])
    ((_, kept),) = find_copies(lambda: stage.history, GROVE, START_S, START_S + 50, set(range(14)))
    assert len(kept.report_ids) == num_kept


@open_bug("In a backlog, one shot and a step of a third of the clocks give the same reports")
def test_two_shots_in_a_backlog_stay_two_although_no_counter_shows_the_lost_reports():
    stage = Stage(held_until(one_report_each(), 100))
    stage.until(150)
    assert stage.times_s() == [20, 21.2]


@pytest.mark.parametrize("step", [1, 2])
def test_copies_are_merged_however_the_firmware_counts(step):
    shot = hear(GROVE, *SPOTS_M[0], 20, count=14)
    shot["array_time_s"][::3] += 1.2
    stage = Stage(held_until(counted(shot, step=step), 100))
    stage.until(150)
    assert stage.times_s() == [20]


DEAF = replace(GROVE, noise=replace(GROVE.noise, dead_s=1.0))


def test_a_faint_shot_is_no_copy_of_a_loud_one_that_comes_while_its_arrays_are_deaf():
    faint, loud = (hear(GROVE, *SPOTS_M[0], time_s, count) for time_s, count in ((20, 5), (20.6, 20)))
    stage = Stage(held_until(numbered(faint, loud[5:]), 100), calibration=DEAF)
    stage.until(150)
    assert stage.times_s() == [20, 20.6]


def vaguely_tied():
    placements = GROVE.placements.copy()
    placements["shared_covariance_m2"] = 60.0**2 * np.eye(2)
    return replace(GROVE, placements=placements)


def two_guns(apart_m):
    """Each array is deaf after its first report, so it reports only one of them."""
    x_m, y_m = SPOTS_M[3]
    reports = numbered(hear(GROVE, x_m, y_m, 20, 18), hear(GROVE, x_m + apart_m, y_m, 20.1, 18))
    return numbered(reports[np.unique(reports["array"], return_index=True)[1]])


@pytest.mark.parametrize("sensed", [np.copy, blinded])
def test_two_guns_stay_two_although_the_error_of_the_ties_covers_both(sensed):
    stage = Stage(held_until(sensed(two_guns(200)), 100), calibration=vaguely_tied())
    stage.until(150)
    assert stage.times_s() == [20, 20.1]


def test_two_guns_stay_two_if_their_own_ellipses_meet_but_the_directions_tell_them_apart():
    stage = Stage(held_until(two_guns(200), 100))
    stage.until(150)
    vague = Ellipse(150.0, 150.0, 0.0)
    events = [
        Revision(msgspec.structs.replace(each.location, ellipse=vague), each.report_ids)
        for each in stage.history.events_between(START_S, START_S + 50)
    ]
    stage.history.events_between = lambda *_: events
    assert len(events) == 2
    assert not find_copies(lambda: stage.history, GROVE, START_S, START_S + 50, set(events[0].report_ids))


def test_copies_are_still_merged_under_vague_ties():
    reports = numbered(hear(GROVE, *SPOTS_M[0], 20, count=14))
    reports["array_time_s"][::3] += 0.3
    stage = Stage(held_until(reports, 100), calibration=vaguely_tied())
    stage.until(150)
    assert stage.times_s() == [20] and len(stage.standing("retracted")) == 1


ROUGH = changed(GROVE, "clocks", offset_sigma_s=0.08)


@pytest.mark.parametrize(("apart_m", "gap_s"), [(0, 0.5), (0, 1.5), (100, 0.8), (500, 0.2)])
def test_two_shots_stay_two_while_clocks_are_vague(apart_m, gap_s):
    x_m, y_m = SPOTS_M[3]
    reports = numbered(hear(GROVE, x_m, y_m, 20, 14), hear(GROVE, x_m + apart_m, y_m, 20 + gap_s, 9))
    stage = Stage(held_until(reports, 100), calibration=ROUGH)
    stage.until(150)
    assert stage.times_s() == [20, 20 + gap_s]


@pytest.mark.parametrize(("sigma_s", "num_events"), [(1.0, 1), (0.08, 2)])
def test_copies_that_are_seconds_apart_are_merged_if_their_clocks_are_so_vague(sigma_s, num_events):
    reports = numbered(hear(GROVE, *SPOTS_M[0], 20, count=16))
    reports["array_time_s"][::2] -= 4.5
    stage = Stage(held_until(reports, 100))
    stage.until(150)
    stage.history.calibrations = lambda *_: iter([(1, changed(GROVE, "clocks", offset_sigma_s=sigma_s))])
    found = find_copies(lambda: stage.history, GROVE, START_S, START_S + 50, set(range(16)))
    assert len(stage.standing()) == 2 and 2 - len(found) == num_events


@pytest.mark.parametrize(
    "calibration", [DEAF, open_case(GROVE, reason="Silence is excused only by a learned dead time")]
)
def test_both_of_two_close_guns_are_located_although_the_detectors_are_deaf_for_long(calibration):
    stage = Stage(held_until(two_guns(70), 100), calibration=calibration)
    stage.until(150)
    assert stage.times_s() == [20, 20.1]


def test_a_faint_second_shot_is_no_copy_of_the_first_although_clocks_are_vague():
    x_m, y_m = SPOTS_M[0]
    reports = numbered(hear(GROVE, x_m, y_m, 20, 23), hear(GROVE, x_m + 10, y_m, 21.5, 5))
    stage = Stage(held_until(reports, 100))
    stage.until(150)
    stage.history.calibrations = lambda *_: iter([(1, changed(GROVE, "clocks", offset_sigma_s=0.08))])
    assert stage.times_s() == [20, 21.5]
    assert not find_copies(lambda: stage.history, GROVE, START_S, START_S + 50, set(range(len(reports))))


def test_copies_are_merged_although_one_is_in_a_former_frame():
    reports = numbered(hear(GROVE, *SPOTS_M[0], 20, count=14))
    late = reports[::3].copy()
    late["array_time_s"] += 0.6
    stage = Stage(np.delete(reports, np.s_[::3]), held_until(late, 100))
    stage.until(60)
    moved = changed(GROVE, "placements", position_m=GROVE.placements["position_m"] + [2000.0, 0.0, 0.0])
    stage.adopt(replace(moved, frames=(replace(GROVE.frames[0], name="f9"),)))
    stage.until(150)
    (kept,), (copy,) = stage.standing(), stage.standing("retracted")
    assert copy.merged_into == kept.event and copy.frame != kept.frame


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/marking-what-may-be-wrong.md")
def test_a_step_that_is_as_long_as_a_volley_s_gaps_adds_no_shot_to_it():
    reports = numbered(*(hear(GROVE, *SPOTS_M[0], time_s, count=14) for time_s in (20, 21, 22)))
    reports["array_time_s"][reports["array"] % 3 == 0] += 1.0
    stage = Stage(held_until(reports, 100))
    stage.until(150)
    assert stage.times_s() == [20, 21, 22]


def test_a_faint_shot_is_no_copy_of_a_loud_one_before_the_dead_time_has_been_learned():
    faint, loud = (hear(GROVE, *SPOTS_M[0], time_s, count) for time_s, count in ((20, 5), (20.6, 20)))
    stage = Stage(held_until(numbered(faint, loud[5:]), 100))
    stage.until(150)
    assert stage.times_s() == [20, 20.6]


def with_a_larger_copy():
    reports = numbered(hear(GROVE, *SPOTS_M[0], 20, count=16))
    reports["array_time_s"][(np.arange(16) > 3) & (np.arange(16) % 4 > 0)] += 1.2
    return Stage(reports)


def test_an_event_that_takes_over_a_sure_copy_no_longer_says_that_it_may_repeat():
    stage = with_a_larger_copy()
    stage.until(100)
    (kept,) = stage.standing()
    assert not kept.may_repeat
    assert any(each.location.may_repeat for each in stage.feed if each.location.event == kept.event)


def test_it_is_not_published_again_in_a_frame_that_has_gone():
    stage = with_a_larger_copy()
    stage.until(24)
    stage.adopt(replace(GROVE, frames=(replace(GROVE.frames[0], name="renamed"),)))
    stage.until(100)
    lines = [each.location for each in stage.feed if each.location.epoch == 2]
    assert any(line.merged_into for line in lines)
    assert {line.frame for line in lines if line.status != "retracted"} <= {"renamed"}
