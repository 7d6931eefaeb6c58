"""Arrays whose clocks are true report to a machine whose own clock is slow."""

import numpy as np
import pytest

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tie import Tie
from tests.support.calibrate.plain import Plain
from tests.support.calibrate.woods import lat_lon
from tests.support.open_bugs import open_case
from tests.support.site.any_order import CalibratedStage

SHOTS = {60.0: -200 + 150j, 90.0: 250 - 100j, 120.0: 100 + 300j}


class TrueStage(CalibratedStage):
    def __init__(self, reports, ties):
        self.ties = ties
        super().__init__(reports)

    def restart_calibrator(self):
        super().restart_calibrator()
        self.calibrator = SiteCalibrator(self.roster, self.calibration, CalibratorOptions(true_clocks=True))
        self.calibrator.set_ties(self.ties)


@pytest.mark.parametrize(
    "slow_s", [0, open_case(600, reason="Reports seem to come from the future, and wait for the machine.")]
)
def test_shots_are_located_promptly_whatever_the_machine_s_clock_says(slow_s):
    plain = Plain(1)
    plain.put(range(49), plain.grid(7, 7))
    # Times here are the machine's, so the true clocks are ahead of them.
    plain.clocks = dict.fromkeys(plain.places, (1, slow_s))
    for array in plain.places:
        for time_s in np.arange(plain.rng.uniform(0, 5), 130, 15):
            plain._report(array, time_s, np.ones(3), HEARTBEAT_KIND)
    for time_s, place in SHOTS.items():
        plain.sound(time_s, place)
    ties = [Tie(f"a{array}", *lat_lon(place), 5.0) for array, place in plain.places.items()]
    stage, counts = TrueStage(plain.reports, ties), []
    for time_s in SHOTS:
        stage.play(time_s + 10)
        counts.append(len(stage.standing()))
    assert counts == [1, 2, 3]
