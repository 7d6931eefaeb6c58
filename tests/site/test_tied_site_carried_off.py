"""A site whose map is from ties is switched off for hours, and may be laid out again elsewhere."""

import functools

import numpy as np

from soundfix.calibrate.calibrator import CalibratorOptions
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.model.tie import Tie
from tests.support.calibrate.plain import Plain
from tests.support.open_bugs import open_bug
from tests.support.site.after_a_reboot import ARRAYS, BACK_S, PLACES, Forest, since_back, state_at
from tests.support.site.any_order import TO_PLANE, CalibratedStage


class TiedStage(CalibratedStage):
    def restart_calibrator(self):
        super().restart_calibrator()
        self.calibrator = SiteCalibrator(self.roster, self.calibration, CalibratorOptions())
        fixes = (TO_PLANE(place.real, place.imag, inverse=True)[::-1] for place in PLACES)
        self.calibrator.set_ties([Tie(f"a{array}", *fix, 5.0) for array, fix in enumerate(fixes)])


class TiedForest(Forest):
    """Too few shots to link by have given its arrays their headings."""

    STAGE = TiedStage

    def __init__(self, seed):
        Plain.__init__(self, seed)
        self.put(ARRAYS, PLACES)
        self.beat(0, 4000)
        self.sounds(2000, 4000, 0.01, width_m=1800.0)


def test_no_shot_is_put_at_the_old_site_of_a_tied_site_that_was_carried_off():
    forest = TiedForest(21)
    stage = forest.play(PLACES + forest.rng.normal(0, 50, (len(PLACES), 2)) @ [1, 1j], None, 8)
    assert stage.calibration.frames[0].is_surveyed
    assert not since_back(each.location for each in stage.feed)
    assert [(each.state, each.reason) for each in stage.history.head().regions[0]] == [
        ("degraded", "unlocated")
    ]


def test_a_tied_site_that_was_hung_back_facing_any_way_locates_every_shot():
    forest = TiedForest(22)
    stage = forest.play(PLACES, None, 8)
    assert [forest.shot_of(line) for line in since_back(stage.standing())] == list(range(8))
    assert state_at(stage, BACK_S + 390) == "unconfirmed"
    # This reason is given only where nothing else is amiss. No sound can rule out a move that all share.
    assert [(each.state, each.reason) for each in stage.history.head().regions[0]] == [
        ("unconfirmed", "ties")
    ]


@functools.cache
def laid_out_alike(away_m):
    """Return a site that is switched on again so far east, with the same layout and headings."""
    forest = TiedForest(23)
    return forest, forest.play(PLACES + away_m, list(forest.headings.values()), 1, spot=away_m + 100j)


def test_a_site_that_is_laid_out_alike_elsewhere_sends_the_reports_of_one_that_stayed():
    stayed, moved = (laid_out_alike(away_m)[0].reports for away_m in (0, 5000))
    for name in stayed.dtype.names:
        np.testing.assert_allclose(moved[name], stayed[name], rtol=0, atol=1e-6)
    assert since_back(laid_out_alike(0)[1].standing())


@open_bug("journal/bugs/site-laid-out-alike-elsewhere.md")
def test_no_shot_is_put_at_the_old_site_of_one_that_is_laid_out_alike_elsewhere():
    forest, stage = laid_out_alike(5000)
    assert not any(map(forest.is_missed, since_back(stage.standing())))
