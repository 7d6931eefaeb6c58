"""A map from ties notices that they are its mirror image, and stops saying so once they are put right."""

import numpy as np
import pytest
from msgspec.structs import replace

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.calibrate.tied.plan import is_from_ties
from soundfix.locate.batch import associate
from soundfix.model.calibration import Calibration, are_mirrored, has_heading
from soundfix.site.epochs.calibration_lines import calibration_lines
from tests.calibrate.driving import Drive
from tests.calibrate.plain import Plain
from tests.calibrate.test_survey_contest import survey

GAP_S, NUM_SHOTS = 100.0, 24


def quiet_plain(seed=1):
    plain = Plain(seed)
    plain.put(range(25), plain.grid())
    plain.clocks = dict.fromkeys(plain.clocks, (1, 0.0))
    plain.shots(0, NUM_SHOTS, GAP_S)
    return plain


def started(plain, ties, previous=None, start_s=0.0):
    drive = Drive(plain, start_s=start_s)
    drive.calibrator = SiteCalibrator(
        plain.roster, previous or Calibration(), CalibratorOptions(true_clocks=True)
    )
    drive.calibrator.set_ties(ties)
    return drive


def aimed_share(plain, found):
    """The share of all reports that the map puts into sounds, now that it knows the headings."""
    assert is_from_ties(found) and has_heading(found.placements).mean() > 0.7
    return np.mean(associate(plain.reports, found).matches["sound"] >= 0)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_right_ties_are_never_taken_for_a_mirror_image(seed):
    drive = started(plain := quiet_plain(seed), survey(plain)).until(8 * GAP_S)
    assert not any(are_mirrored(found.placements).any() for _, found in drive.epochs)


def test_ties_without_their_signs_are_called_mirrored_through_a_restart_and_until_they_are_put_right():
    right = survey(plain := quiet_plain())
    signless = [replace(tie, lon=-tie.lon) for tie in right]
    found = started(plain, signless).until(8 * GAP_S).last
    assert all(line.mirrored for line in calibration_lines(1, 0.0, found, plain.roster) if line.frame)
    assert aimed_share(plain, found) > 0.9
    drive = started(plain, signless, found, 8 * GAP_S).until(10 * GAP_S)
    assert all(are_mirrored(each.placements).all() for _, each in drive.epochs)
    drive.calibrator.set_ties(right)
    found = drive.until(18 * GAP_S).last
    assert not are_mirrored(found.placements).any() and aimed_share(plain, found) > 0.9
