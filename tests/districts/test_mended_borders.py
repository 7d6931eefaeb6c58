"""A step that the stitcher knows of doubles no sound. One that it does not is made good once it is mended."""

from dataclasses import replace
from unittest.mock import patch

import numpy as np
import pytest

from soundfix.calibrate.state.sim3 import Sim3
from soundfix.districts.stitching import assembly, network
from soundfix.simulator.truth import make_world
from tests.support.districts.sites import cut, replayed, start

MENDED_S = 100.0  # The fault ends here, when the first map has been in use for 35 s.
END_S = 200.0  # This leaves time for a new fit of the stitch, which may wait a minute.
ASIDE_M = 40.0  # A young district's map may lie tens of metres from its neighbour's.
MOST_TWINS_EVER = 0.01  # The target for the share of sounds that are ever published twice.
MOST_TWINS_LEFT = 0.002  # The aim for the share that stay so.


@pytest.fixture(scope="module")
def world():
    return make_world("fernmoor", 3, num_arrays=100, duration_s=END_S)


@pytest.fixture(scope="module")
def rounds(world):
    return list(start(world, {0: cut(world, 2)}))


def with_a_district_aside(world, rounds):
    """Yield the rounds, with one district's arrays shifted in each epoch before `MENDED_S`."""
    home = cut(world, 2).home
    for adopted in rounds:
        if (found := adopted.round.calibration) and adopted.published_s < world.header.start + MENDED_S:
            found = replace(found, placements=found.placements.copy())
            found.placements["position_m"][home[found.placements["array"]] == 2, 0] += ASIDE_M
        yield replace(adopted, round=replace(adopted.round, calibration=found))


@pytest.fixture(scope="module")
def aside(world, rounds, tmp_path_factory):
    return replayed(world, with_a_district_aside(world, rounds), tmp_path_factory.mktemp("aside"))


def test_a_border_with_no_fault_leaves_no_twins(world, rounds, tmp_path):
    figures = replayed(world, rounds, tmp_path).figures
    assert figures["twins.ever"] <= MOST_TWINS_EVER and figures["twins.left"] <= MOST_TWINS_LEFT
    assert figures["recall.four"] >= 0.995


def test_a_map_that_lay_aside_doubles_no_sound_made_after_it_is_mended(world, aside):
    feed, mended_s = aside.score.feed, min(at_s for at_s, _ in aside.epochs if at_s >= MENDED_S)
    sounds = feed.true_event[feed.first & (feed.true_event >= 0)]
    later = sounds[world.events["time_s"][sounds] > world.header.start + mended_s]
    assert len(np.unique(later)) == len(later) > 200


def test_twins_are_retracted_when_a_map_that_lay_aside_is_mended(aside):
    assert aside.figures["twins.ever"] > MOST_TWINS_EVER
    assert aside.figures["twins.left"] <= MOST_TWINS_LEFT


def test_a_step_that_the_stitch_leaves_doubles_no_sound_and_is_in_the_ellipses(world, tmp_path):
    def askew(*args):
        shift = Sim3(shift_m=np.array([ASIDE_M, 0, 0]))
        return [
            replace(each, motions=[each.motions[0], *map(shift.after, each.motions[1:])])
            for each in network.join(*args)
        ]

    with patch.object(assembly, "join", askew):
        figures = replayed(world, start(world, {0: cut(world, 2)}), tmp_path).figures
    assert figures["twins.ever"] <= MOST_TWINS_EVER and figures["twins.left"] <= MOST_TWINS_LEFT
    assert figures["recall.four"] >= 0.995 and figures["misses.all"] <= 0.05


def test_twins_are_retracted_when_two_frames_are_stitched(world, tmp_path):
    run, early = iter(start(world, {0: cut(world, 2)})), []
    with patch.object(network, "find_borders", return_value=[]):
        while not early or early[-1].published_s < world.header.start + MENDED_S:
            early.append(next(run))
    outcome = replayed(world, [*early, *run], tmp_path)
    assert [len(outcome.at(at_s).frames) for at_s in (MENDED_S, END_S)] == [2, 1]
    assert outcome.figures["twins.ever"] > MOST_TWINS_EVER
    assert outcome.figures["twins.left"] <= MOST_TWINS_LEFT and outcome.figures["recall.four"] >= 0.995


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/steps-between-districts.md")
def test_districts_that_touch_with_no_margin_double_no_sound(world, tmp_path):
    outcome = replayed(world, start(world, {0: cut(world, 2, margin_m=0.0)}), tmp_path)
    assert outcome.figures["twins.ever"] <= MOST_TWINS_EVER
