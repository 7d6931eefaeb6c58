"""Doubts which way a rebooted array faces while it has a stand-in, and measures that along with its clock.

Whoever changes a battery takes the array down, and hangs it back only roughly as it was. The doubt is added
to the placement's own sigmas and taken off again, so it needs no other record and outlives a restart.
"""

import numpy as np

from soundfix.calibrate.mending.resector import blur_of
from soundfix.calibrate.resect.case import TURN, sigmas
from soundfix.calibrate.resect.fit import Fit, fit
from soundfix.calibrate.state.chart import Chart
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.rehanging import rehang
from soundfix.locate.stand_ins import DOUBTED_HEADING_RAD
from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import Reason

_HEADING_RAD, _TILT_RAD = DOUBTED_HEADING_RAD, np.float32(np.radians(6.0))
_VAGUE_RAD = _HEADING_RAD / 2  # a heading that is known no better than this is left as it is


def doubt_headings(chart: Chart) -> None:
    """Widen the sigmas of the rebooted arrays that have stand-ins, and narrow those of any others again."""
    placements, clocks = chart.placements, chart.clocks[chart.stand_ins()]
    doubted = np.zeros(len(placements), bool)
    doubted[clocks["placement"]] = chart.arrays["reason"][clocks["array"]] == Reason.REBOOTED
    widened, known = are_widened(placements), placements["heading_sigma_rad"] < _VAGUE_RAD
    sign = np.select([doubted & known, ~doubted & widened], [1.0, -1.0])
    for name, rad in (("heading_sigma_rad", _HEADING_RAD), ("tilt_sigma_rad", _TILT_RAD)):
        variance = placements[name][sign != 0].astype(float) ** 2 + sign[sign != 0] * float(rad) ** 2
        placements[name][sign != 0] = np.sqrt(variance.clip(0))


def end_doubt(array: int, found: Fit, chart: Chart, intake: Intake) -> None:
    """Measure a doubted heading by the sounds that have given its array a clock."""
    placement = chart.placements[chart.arrays["placement"][array]]
    if are_widened(placement):
        free, blur = found.sigmas + sigmas(heading_rad=np.pi), blur_of(placement)
        faced = fit(found.case, found.guess, free, found.sigmas + blur, blur)
        sigmas_rad = float(faced.sigmas[TURN][2]), float(placement["tilt_sigma_rad"])
        rehang(array, faced.guess.frame_from_array, sigmas_rad, chart, intake)


def are_widened(placements: Table) -> Mask:
    """Return the placements whose headings are doubted."""
    heading_rad = placements["heading_sigma_rad"]
    widened = (heading_rad >= _HEADING_RAD) & (heading_rad < np.hypot(_HEADING_RAD, _VAGUE_RAD))
    return np.asarray(widened & (placements["tilt_sigma_rad"] >= _TILT_RAD))
