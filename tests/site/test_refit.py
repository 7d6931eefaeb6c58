"""A refit on a site of its own arrays must agree with one on the whole site."""

import pytest

from soundfix.locate.batch import associate
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.refit import refit
from soundfix.site.storage.memory import MemoryHistory


def test_a_refit_finds_what_the_whole_calibration_does():
    world = make_world("fernmoor", 3, num_arrays=200, duration_s=10)
    epoch, history = Epoch(1, true_calibration(world)), MemoryHistory(world.reports)
    sounds = associate(history.receive_until(world.header.end), epoch.calibration).proposals()
    large = [sound.report_ids[1:] for sound in sounds if len(sound.report_ids) > 6]
    assert len(large) > 20
    for report_ids in large:
        found = refit(report_ids, history, epoch)
        (wanted,) = associate(world.reports[report_ids], epoch.calibration).proposals()
        assert (found.report_ids, found.region) == (wanted.report_ids, wanted.region)
        assert (found.fix.x_m, found.fix.y_m) == pytest.approx((wanted.fix.x_m, wanted.fix.y_m), abs=0.1)
        assert found.fix.covariance_m2 == pytest.approx(wanted.fix.covariance_m2, rel=0.02, abs=0.1)
    assert refit(large[0][:1], history, epoch) is None
