"""Measures which way a rebooted array faces, along with its clock. `model.handling` doubts it until then."""

import numpy as np

from soundfix.calibrate.repair.resector import blur_of
from soundfix.calibrate.resect.case import TURN, sigmas
from soundfix.calibrate.resect.fit import Fit, fit
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.rehanging import rehang
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.calibration import Handling
from soundfix.model.handling import with_doubts


def end_doubt(array: int, found: Fit, working_map: WorkingMap, intake: Intake) -> None:
    """Measure a doubted heading by the sounds that have given its array a clock."""
    placement = working_map.placements[working_map.arrays["placement"][array]]
    if placement["handling"] != Handling.NONE:
        tilt_rad = float(with_doubts(placement)["tilt_sigma_rad"])
        # An array that was hung back facing any way has a new tilt too.
        tilted = placement["handling"] == Handling.REMEASURED
        free, blur = found.sigmas + sigmas(tilt_rad=tilted * tilt_rad, heading_rad=np.pi), blur_of(placement)
        faced = fit(found.case, found.guess, free, found.sigmas + blur, blur)
        sigmas_rad = faced.sigmas[TURN]
        tilt_rad = float(sigmas_rad[:2].max()) if tilted else tilt_rad
        rehang(array, faced.guess.frame_from_array, (float(sigmas_rad[2]), tilt_rad), working_map, intake)
