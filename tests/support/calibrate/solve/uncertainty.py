"""Maps that can bend, and how far they do."""

import numpy as np

from tests.support.calibrate.solve.scene import SPACING_M, square


def bending_m(found):
    return np.sqrt(np.trace(found.bending_covariance_m2, axis1=1, axis2=2))


def dumbbell():
    neck_m = SPACING_M * np.column_stack([np.arange(5, 10), np.full(5, 2)])
    return np.vstack([square(5), neck_m, square(5) + np.array([10 * SPACING_M, 0])])
