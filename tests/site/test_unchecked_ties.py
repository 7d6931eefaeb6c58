"""A line says `unconfirmed` for as long as a fault of the ties could put it far out, unseen."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from soundfix.simulator.truth import make_world
from soundfix.site.epochs.restating import EpochPlacements, Passage
from tests.support.calibrate.georeference import Site
from tests.support.simulator.trial import replay_and_score
from tests.support.site.stage import DAY_S, GROVE, Stage, shots


def replayed(folder, ties):
    rows = [f"{tie.array},{tie.lat},{tie.lon},{tie.accuracy_m}" for tie in ties]
    (folder / "ties.csv").write_text("\n".join(["array,lat,lon,accuracy_m", *rows]))
    return replay_and_score(folder, tied=True)


def signless(ties):
    return [msgspec.structs.replace(tie, lon=-tie.lon) for tie in ties]


def far_misses(trial):
    """Return the lines with a latitude whose ellipses miss their sounds, from over 100 m away."""
    far = trial.score.verdicts.missed & ~(np.hypot(*trial.score.offset_m.T) < 100)
    return [
        line for line, is_far in zip(trial.lines("locations"), far, strict=True) if is_far and "lat" in line
    ]


@pytest.fixture(scope="module")
def two_signless(tmp_path_factory):
    world = make_world("grove", 1, folder := tmp_path_factory.mktemp("grove"), duration_s=150)
    return replayed(folder, signless(world.ties[:2]))


def test_every_line_that_two_ties_without_their_signs_misplace_is_unconfirmed(two_signless):
    assert {line.get("unconfirmed") for line in far_misses(two_signless)} == {True}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/r30-few-ties.md")
def test_two_ties_without_their_signs_misplace_no_sound(two_signless):
    assert not far_misses(two_signless)


def test_every_line_that_a_survey_without_its_signs_misplaces_is_unconfirmed(tmp_path):
    world = make_world("forest", 1, tmp_path, duration_s=3 * DAY_S)
    assert {line.get("unconfirmed") for line in far_misses(replayed(tmp_path, signless(world.ties)))} == {
        True
    }


def slipped(ties):
    """The survey lists the arrays line by line, and each row has the next one's name."""
    ties = sorted(ties, key=lambda tie: (round(tie.lat * 111_000 / 275), tie.lon))
    names = np.roll([tie.array for tie in ties], -1)
    return [msgspec.structs.replace(tie, array=name) for tie, name in zip(ties, names, strict=True)]


def test_every_line_that_slipped_rows_misplace_is_unconfirmed(tmp_path):
    world = make_world("forest", 1, tmp_path, duration_s=3 * DAY_S)
    assert {line.get("unconfirmed") for line in far_misses(replayed(tmp_path, slipped(world.ties)))} == {True}


@pytest.mark.parametrize(("aside_m", "is_unchecked"), [(5.0, True), (100.0, False)])
def test_ties_check_each_other_only_if_they_do_not_stand_in_a_line(aside_m, is_unchecked):
    site = Site()
    site.true[:4] = [0, 900 + 1j * aside_m, 2000, 3000]
    site.frame_m[:4, :2] = np.column_stack([site.true.real, site.true.imag])[:4]
    assert site.fit(np.zeros(4)).is_unchecked == is_unchecked


def test_history_clears_the_mark_once_better_ties_have_moved_the_map():
    unchecked = replace(GROVE, frames=(replace(GROVE.frames[0], ties_unchecked=True),))
    stage = Stage(shots(20), calibration=unchecked)
    stage.until(40)
    (line,), checked = stage.standing(), replace(GROVE, frames=(replace(GROVE.frames[0], name="f9"),))
    restated = Passage(EpochPlacements(unchecked), line.frame, EpochPlacements(checked)).restate(line, [])
    assert (line.unconfirmed, restated.unconfirmed) == (True, None)
