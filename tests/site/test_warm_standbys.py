"""A standby that builds its tracks from the feed's lines takes over as one that has located them does."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from soundfix.locate.locator import Locator
from soundfix.locate.proposal import Fix, Proposal
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site import leader, site
from soundfix.site.feed import refinements
from soundfix.site.feed.refinements import Refinements
from soundfix.site.parts import duty, lateness
from soundfix.site.parts.checkpoint import Checkpoint
from tests.support.site.feed_rules import check_order
from tests.support.site.parted import assert_as_good, begun, share_held_up, tiles

END_S = 50
GAP_S = 0.4


@pytest.fixture(autouse=True)
def every_load_is_heavy(monkeypatch):
    monkeypatch.setattr(duty, "HEAVY_HZ", -1.0)


@pytest.fixture(scope="module")
def world():
    return make_world("fernmoor", 31, num_arrays=800, duration_s=END_S)


def with_losses(world, columns, is_new, is_expected=False):
    run = begun(world, tiles(true_calibration(world), columns, 1))
    for loss_s in range(11, END_S, 11):
        for part in range(columns * (not is_new)):
            run.stand_by(part)
        run.until(loss_s)
        run.leaders.clear()
        run.until(loss_s + GAP_S / 2)
        for standby in run.standbys.values() if is_expected else ():
            standby.expect_to_lead()
        run.until(loss_s + GAP_S)
        for part in range(columns):
            run.lead(part)
    run.until(END_S + 60)
    return run


@pytest.mark.parametrize(
    ("columns", "is_new", "is_expected"),
    [(1, False, False), (1, False, True), (3, False, True), (3, True, False)],
)
def test_takeovers_lose_double_and_hold_up_no_more_sounds(world, monkeypatch, columns, is_new, is_expected):
    sifted = with_losses(world, columns, is_new, is_expected)
    # With every refinement published, a needless revision after a takeover shows in the count of lines.
    monkeypatch.setattr(Refinements, "sift", lambda _, new, epoch, now_s: [(each, epoch) for each in new])
    warm = with_losses(world, columns, is_new, is_expected)
    monkeypatch.setattr(duty, "HEAVY_HZ", np.inf)
    hot = with_losses(world, columns, is_new)
    for each in (warm, sifted):
        assert_as_good(each, hot)
        assert share_held_up(each, hot, 0.2) <= 0.005


def test_it_searches_only_the_reports_that_its_holder_has_long_failed_to_pass(world, monkeypatch):
    run = begun(world)
    run.stand_by(0)
    run.until(2)
    standby, searched, step = run.standbys[0], [], Locator.step

    def count(locator, reports, now_s):
        searched.extend(reports["received_s"] if locator is standby._tracks.locator else ())
        return step(locator, reports, now_s)

    monkeypatch.setattr(Locator, "step", count)
    run.until(10)
    assert standby.is_ready and not searched
    run.paused.add(run.leaders[0])
    run.until(15)
    assert standby.is_ready and run.now_s - 2 < max(searched) < run.now_s - 1


def test_a_checkpoint_does_not_take_reports_that_wait_as_done(world, monkeypatch):
    monkeypatch.setattr(site, "_REPORTS_A_STEP", 20)
    monkeypatch.setattr(lateness, "LONGEST_LAG_S", np.inf)
    run = begun(world)
    run.until(25)
    done_id = Checkpoint.decode(run.history.head().checkpoints[0]).done_report_id
    assert 0 < done_id < np.max([line.report_ids[-1] for line in run.feed if line.report_ids])


def test_the_only_part_of_a_site_skips_ahead_too_and_loses_nothing(world, monkeypatch):
    whole, slow = begun(world), begun(world)
    whole.until(END_S + 60)
    slow.until(10)
    with monkeypatch.context() as starved:
        starved.setattr(site, "_REPORTS_A_STEP", 40)
        slow.until(30)
    assert "overloaded" in {state.reason for state in slow.regions[-1].values()}
    assert max(line.location.time or 0.0 for line in slow.feed) > slow.now_s - 5
    slow.until(END_S + 60)
    assert len(whole.located().keys() - slow.located().keys()) <= 0.002 * len(whole.located())


def test_sounds_that_wait_while_frames_join_take_few_refits_a_step_and_none_is_lost(world, monkeypatch):
    whole, run, refits = begun(world), begun(world), Counter()
    whole.until(END_S + 60)
    run.until(20)
    with monkeypatch.context() as outdated:
        outdated.setattr(run.history, "news", lambda *_: None)
        run.until(24)
    frames = tuple(replace(frame, name="joined") for frame in run.calibration.frames)
    run.adopt(replace(run.calibration, frames=frames))
    refit = leader.refit
    monkeypatch.setattr(leader, "refit", lambda *given: (refits.update([run.now_s]), refit(*given))[1])
    run.until(25)
    assert max(refits.values()) == leader._MOST_REFITS_A_STEP
    run.until(END_S + 60)
    assert len(whole.located().keys() - run.located().keys()) <= 0.002 * len(whole.located())


def test_a_false_alarm_does_no_harm_to_a_later_takeover(world):
    whole, run = begun(world), begun(world)
    whole.until(END_S + 60)
    run.stand_by(0)
    for alarm_s in range(5, 20, 2):
        run.until(alarm_s)
        run.standbys[0].expect_to_lead()
    run.until(21)
    run.lead(0)
    run.until(END_S + 60)
    assert_as_good(run, whole)


@pytest.mark.parametrize("is_alive", [False, True])
def test_a_false_alarm_ends_with_the_holder_s_next_lines(world, is_alive):
    run = begun(world)
    run.stand_by(0)
    run.until(10)
    run.standbys[0].expect_to_lead()
    run.until(10 + 0.4 * is_alive)
    run.leaders.clear()
    run.until(11)
    assert (len(run.standbys[0]._tracks.waiting) > 100) == is_alive


def test_a_heavy_part_publishes_fewer_lines_with_the_same_first_and_last_ones(world, monkeypatch):
    sifted = begun(world)
    sifted.until(END_S + 60)
    monkeypatch.setattr(duty, "HEAVY_HZ", np.inf)
    every = begun(world)
    every.until(END_S + 60)
    assert len(sifted.feed) < 0.9 * len(every.feed)
    (firsts, lasts), (all_firsts, all_lasts) = map(firsts_and_lasts, (sifted, every))
    assert firsts == all_firsts and lasts.keys() == all_lasts.keys()
    live = [key for key, published_s in all_lasts.items() if published_s < world.header.end - 2]
    assert max(lasts[key] - all_lasts[key] for key in live) < refinements.WAIT_S + 0.25


def firsts_and_lasts(run):
    """Return when the events' first and last lines came, each by its reports and its place."""
    lines = [each for each in run.feed if each.location.revision == 1], check_order(run.feed).values()
    return [
        {(*each.report_ids, each.location.x): each.location.published for each in some if each.report_ids}
        for some in lines
    ]


def test_a_correction_does_not_wait_and_takes_the_place_of_a_refinement():
    first = Proposal(1, 0.0, [1, 2, 3], 0, 0.0, 0, Fix(0.0, 0.0, 0.0, (1.0, 0.0, 1.0)))
    refined, sifter = structs.replace(first, report_ids=[1, 2, 3, 4], is_refinement=True), Refinements()
    moved = structs.replace(first, report_ids=[1, 2, 5])
    assert [each for each, _ in sifter.sift([first, refined, moved], None, 0.0)] == [first, moved]
    assert not sifter.pending
    weak = structs.replace(first, fix=structs.replace(first.fix, log_odds=1.0))
    assert [each for each, _ in sifter.sift([weak, refined], None, 0.0)] == [weak, refined]
