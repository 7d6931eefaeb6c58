"""Parts that read too little of each other double the sounds between them, until their margins widen."""

import pytest

from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site.backfill import backfill, invalidations
from tests.support.open_bugs import open_bug
from tests.support.site.parted import Parted, begun, count_twins, events_by_sound, tiles

WIDENED_S, END_S = 40, 130


@pytest.fixture(scope="module")
def world():
    return make_world("fernmoor", 21, num_arrays=300, duration_s=60)


@pytest.fixture(scope="module")
def whole(world):
    run = begun(world)
    run.until(END_S)
    return run


@pytest.mark.parametrize("change", ["none", "new cores", "parts swap ground", "parts merge"])
def test_the_twins_of_a_thin_margin_are_merged_once_it_widens(world, whole, change):
    run = Parted(world)
    run.adopt(run.calibration)
    run.follow(homes := tiles(run.calibration, 2, 1), half_ranges=0.1)
    run.until(WIDENED_S)
    assert count_twins(run) >= 10
    if change == "new cores":
        run.leaders.clear()
    run.follow({"parts swap ground": 1 - homes, "parts merge": 0 * homes}.get(change, homes))
    run.until(END_S)
    assert count_twins(run) <= count_twins(whole)
    assert events_by_sound(whole).keys() <= events_by_sound(run).keys()


def test_ground_that_changes_parts_with_full_margins_owes_no_seam(world, monkeypatch):
    seams, find = [], invalidations.widened_seams
    monkeypatch.setattr(
        invalidations, "widened_seams", lambda *given: seams.append(find(*given)) or seams[-1]
    )
    run = begun(world, homes := tiles(true_calibration(world), 2, 1))
    run.until(15)
    run.follow(homes, coming := tiles(run.calibration, 1, 2))
    run.until(30)
    run.leaders.clear()
    num_before = len(seams)
    run.follow(coming)
    run.until(35)
    assert 0 < num_before < len(seams) and not any(map(len, seams))


def test_the_twins_are_merged_even_while_old_debts_are_held(world, whole, monkeypatch):
    monkeypatch.setattr(backfill, "_RECENT_REPORTS", 300)
    run = Parted(world)
    run.adopt(run.calibration)
    run.follow(homes := tiles(run.calibration, 2, 1), half_ranges=0.1)
    run.until(WIDENED_S)
    num_twins = count_twins(run)
    for site in run.leaders.values():
        site.holds_old_debts = True
    run.follow(homes)
    run.until(END_S)
    assert count_twins(run) - count_twins(whole) <= num_twins // 10


@open_bug("journal/bugs/thin-margins-leave-twins.md")
def test_a_margin_that_is_still_thin_doubles_no_sound(world):
    run = Parted(world)
    run.adopt(run.calibration)
    run.follow(tiles(run.calibration, 2, 1), half_ranges=0.1)
    run.until(15)
    assert not count_twins(run)
