"""A site whose arrays come back from a power cut."""

import numpy as np

from soundfix.model.report import HEARTBEAT_KIND
from tests.support.calibrate.plain import START_S, Plain
from tests.support.site.any_order import TO_PLANE, CalibratedStage
from tests.support.site.stage import GROVE

PLACES = GROVE.placements["position_m"][:, :2] @ [1, 1j]
ARRAYS, BACK_S, GAP_S = range(len(PLACES)), 8000.0, 60.0


class Forest(Plain):
    """It is mapped by 200 s. Once they are back, its arrays send a heartbeat every five minutes."""

    STAGE = CalibratedStage

    def __init__(self, seed):
        super().__init__(seed)
        self.put(ARRAYS, PLACES)
        self.sounds(0, 200, 1.5, width_m=1800.0)
        self.old_headings = np.array(list(self.headings.values()))

    def beat(self, since_s, until_s):
        for array in ARRAYS:
            for time_s in np.arange(since_s, until_s, 300.0) + self.rng.uniform(0, 5):
                self._report(array, time_s, np.ones(3), HEARTBEAT_KIND)

    def play(self, places, headings, num_shots, spot=None):
        """Switch the arrays on as they now stand, fire some shots, and return the stage with their lines."""
        self.put(ARRAYS, places, headings)
        self.times_s = BACK_S + 400 + GAP_S * np.arange(num_shots)
        self.beat(BACK_S, BACK_S + 1000 + GAP_S * num_shots)
        spread_m = 800 if spot is None else 3
        self.spots = (spot or 0) + self.rng.uniform(-spread_m, spread_m, (num_shots, 2)) @ [1, 1j]
        for time_s, place in zip(self.times_s, self.spots, strict=True):
            self.sound(time_s, place)
        stage = self.STAGE(self.reports)
        stage.play(BACK_S + 500 + GAP_S * num_shots)
        return stage

    def shot_of(self, line):
        return np.abs(self.times_s - (line.time - START_S)).argmin()

    def is_missed(self, line):
        error = complex(*TO_PLANE(line.lon, line.lat)) - self.spots[self.shot_of(line)]
        (xx, xy, yy), error_m = line.ellipse.covariance(), np.array([error.real, error.imag])
        return error_m @ np.linalg.solve([[xx, xy], [xy, yy]], error_m) > 5.99


def since_back(lines):
    return [line for line in lines if line.status == "located" and line.time > START_S + BACK_S]


def state_at(stage, time_s):
    return [state for at_s, state in stage.states if at_s < time_s][-1]
