"""Many clocks are found at once, also on a map that no solve has touched yet."""

import numpy as np

from soundfix.calibrate.clocks.repair.offsets import sharpen
from soundfix.calibrate.mapping.overlay import rough_air
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.working_map import WorkingMap
from tests.support.locate.forest import SPEED_MPS, START_S, hear, numbered
from tests.support.site.stage import GROVE


def test_clocks_are_found_in_a_frame_that_has_only_just_been_linked():
    rng, draft, rows = np.random.default_rng(1), WorkingMap.resume(GROVE), np.arange(0, 49, 3)
    reports = numbered(*(hear(GROVE, *rng.uniform(-700, 700, 2), 5.0 * k, 20) for k in range(40)))
    draft.regions = rough_air(SPEED_MPS, START_S)
    draft.shift_clocks(rows, errors_s := rng.normal(0, 0.02, len(rows)))
    found = sharpen(reports, draft, rows, (0.03, 0.01), Effort())
    assert np.abs(found.steps_s + errors_s).max() < 0.003
