"""An uneven site with fixes is located by a draft, until its quiet ground is ready for a map."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from soundfix.calibrate.calibrator import Calibrator
from soundfix.calibrate.epochs.publish import is_draft
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.locate.batch import associate
from soundfix.model.calibration import Calibration, State
from soundfix.model.noise import Noise
from soundfix.simulator.truth import make_world
from tests.support.calibrate.driving import Drive, calibrated, errors_m

NUM_ARRAYS = 340
QUIET_S = 60.0


@pytest.fixture(autouse=True)
def large(monkeypatch):
    monkeypatch.setitem(vars(SAMPLING), "large_arrays", 50)


@cache
def uneven_world():
    """Return a world and its reports, where one side hears only a tenth of its sounds at first."""
    world = make_world("fernmoor", 5, num_arrays=NUM_ARRAYS, duration_s=160.0, fix_share=0.95)
    x_m, event = world.events["position_m"][:, 0], world.origins["event"]
    is_lost = (x_m > np.quantile(x_m, 0.6)) & (np.arange(len(x_m)) % 10 > 0)
    is_lost &= world.events["time_s"] < world.header.start + QUIET_S
    return world, world.reports[(event < 0) | ~is_lost[event]]


def started(ties=None, previous=None, start_s=0.0):
    drive = Drive(*uneven_world(), start_s=start_s)
    drive.calibrator = SiteCalibrator(drive.world.roster, previous or Calibration(), CalibratorOptions())
    drive.calibrator.set_ties(ties or drive.world.ties)
    return drive


def test_a_draft_locates_within_half_a_minute_and_its_frame_becomes_the_maps():
    drive = started().until(150)
    drafts = [(at_s, found) for at_s, found in drive.epochs if is_draft(found)]
    assert drafts[0][0] < 25 and drive.epochs[len(drafts)][0] > QUIET_S
    assert not any(State.CALIBRATED in found.arrays["state"] for _, found in drafts)
    assert {frame.name for _, found in drive.epochs for frame in found.frames} == {"f1"}
    world, reports = uneven_world()
    heard = reports[np.abs(reports["received_s"] - world.header.start - 40) < 10]
    early = [found for at_s, found in drafts if at_s < 35][-1]
    assert len(associate(heard, early).sounds) > 0.85 * len(associate(heard, drive.last).sounds) > 40
    assert len(calibrated(drive.last)) > 0.95 * NUM_ARRAYS
    assert np.abs(errors_m(world, drive.last, scaled=True)).max() < 25


def test_a_draft_has_learned_how_sharp_the_directions_are():
    drive = started().until(150)
    first, last = (found.noise.azimuth_sigma_rad[5:] for found in (drive.epochs[0][1], drive.last))
    assert is_draft(drive.epochs[0][1])
    assert np.abs(np.log(first / last)).mean() < np.abs(np.log(Noise().azimuth_sigma_rad[5:] / last)).mean()


def test_blundered_fixes_stay_out_of_the_first_map():
    world, _ = uneven_world()
    ties = [replace(tie, lat=tie.lat + 0.0014 * (k % 15 == 0)) for k, tie in enumerate(world.ties)]
    first = next(found for _, found in started(ties).until(150).epochs if not is_draft(found))
    assert len(calibrated(first)) > 0.85 * NUM_ARRAYS
    assert np.abs(errors_m(world, first, scaled=True)).max() < 50


def test_a_restart_learns_nothing_from_a_draft_and_keeps_its_name():
    draft = started().until(30).last
    drive = started(previous=draft, start_s=30.0)
    assert is_draft(draft) and not len(drive.calibrator._calibrator._working_map.placements)
    assert len(calibrated(drive.until(150).last)) > 0.95 * NUM_ARRAYS
    assert {frame.name for _, found in drive.epochs for frame in found.frames} == {"f1"}


def test_a_draft_that_no_map_follows_is_withdrawn():
    draft, (world, reports) = started().until(30).last, uneven_world()
    calibrator = Calibrator(world.roster, draft, CalibratorOptions())
    calibrator.observe(reports[reports["received_s"] < world.header.start + 10])
    assert calibrator.run(world.header.start + 200).calibration is None
    assert not len(calibrator.run(world.header.start + 400).calibration.placements)
