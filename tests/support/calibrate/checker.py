"""A calibrated site, and the faults that its checker finds."""

import functools

from soundfix.model.calibration import Reason
from tests.support.calibrate.driving import Drive, calibrated, grove

START_S = 130.0


@functools.cache
def calibrated_site():
    world = grove(2, 480.0, num_arrays=160)
    return world, Drive(world).until(START_S).last


def faults(drive):
    return {Reason(fault) for _, found in drive.epochs for fault in found.regions["fault"] if fault}


def fewest_in_use(drive):
    return min(len(calibrated(found)) for _, found in drive.epochs)
