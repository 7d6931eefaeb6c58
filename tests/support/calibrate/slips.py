"""A survey whose rows can slip."""

import numpy as np

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.model.calibration import Calibration
from tests.support.calibrate.driving import Drive
from tests.support.calibrate.plain import Plain
from tests.support.calibrate.survey_contest import survey

NUM_ARRAYS, END_S = 42, 70


def surveyed(slipped=slice(0), slip=0, hz=1.5, rain_hz=0.0, silent=(), in_order=True):
    """Return a drive, its reports and its shots' places. The survey lists the arrays line by line."""
    plain = Plain(1)
    places = np.array(sorted(plain.grid(7, 6), key=lambda place: (round(place.real / 275), place.imag)))
    if not in_order:
        places = np.random.default_rng(0).permutation(places)
    plain.put(range(NUM_ARRAYS), places)
    plain.clocks = dict.fromkeys(plain.clocks, (1, 0.0))
    _, shots = plain.shots(0, round(END_S * hz), 1 / hz)
    plain.false_reports(0, END_S, rain_hz)
    kept = ~np.isin(plain.reports["array"], silent)
    kept[np.unique(plain.reports["array"], return_index=True)[1]] = True
    reports = plain.reports[kept]
    reports["reliability"] = 0
    places[slipped] = np.roll(places[slipped], slip)
    plain.places, drive = dict(enumerate(places)), Drive(plain, reports)
    drive.calibrator = SiteCalibrator(plain.roster, Calibration(), CalibratorOptions(true_clocks=True))
    drive.calibrator.set_ties(survey(plain))
    return drive.until(END_S), reports, shots
