"""A site that has started from its ties."""

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.model.calibration import Calibration
from tests.support.calibrate.driving import Drive


def started(plain, ties, previous=None, start_s=0.0, left_handed=False):
    drive = Drive(plain, start_s=start_s)
    drive.calibrator = SiteCalibrator(
        plain.roster, previous or Calibration(), CalibratorOptions(true_clocks=True, left_handed=left_handed)
    )
    drive.calibrator.set_ties(ties)
    return drive
