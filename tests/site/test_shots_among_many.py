"""On a site with no ties, a shot that cannot be located is fired while others are located kilometres away."""

import numpy as np
import pytest

from tests.support.locate.forest import changed, hear
from tests.support.open_bugs import open_case
from tests.support.site.lost_sounds import beating, wrong_map
from tests.support.site.stage import GROVE


@pytest.mark.parametrize(
    ("num_others", "num_hearers", "apart_m"),
    [
        *((*each, 3000) for each in [(36, 14), (50, 14), (0, 9), (36, 9), (50, 5), (0, 4)]),
        open_case(50, 9, 1200, reason="Among so many near shots, one would explain any burst"),
    ],
)
def test_it_gets_a_delayed_line(num_others, num_hearers, apart_m):
    is_east, rng = GROVE.placements["position_m"][:, 0] > 400, np.random.default_rng(0)
    positions_m = GROVE.placements["position_m"] + np.outer(is_east, [apart_m, 0, 0])
    true, known = (
        changed(each, "placements", position_m=positions_m) for each in (GROVE, wrong_map(is_east))
    )
    others = [
        hear(true, rng.uniform(-800, 200), rng.uniform(-800, 800), time_s, 4)
        for time_s in np.linspace(94, 103, num_others, endpoint=False)
    ]
    stage = beating(*others, hear(true, apart_m + 700, 100, 100, num_hearers), calibration=known)
    stage.until(300, step_s=0.5)
    located = stage.standing()
    if len(located) != num_others or any(line.x > apart_m for line in located):
        raise RuntimeError("the located shots are not just the others")
    delayed = [each.report_ids for each in stage.feed if each.location.status == "delayed"]
    assert stage.standing("delayed")
    assert any(is_east[stage.reports["array"][list(ids)]].sum() >= 4 for ids in delayed)
