"""Arrays are carried elsewhere while the calibrator runs."""

import numpy as np
from scipy.spatial.transform import Rotation

from soundfix.calibrate.mending import audit
from soundfix.model.calibration import Reason
from soundfix.simulator.laws import DIRECT
from tests.calibrate.driving import after, central, grove
from tests.calibrate.test_mend import CHANGE_S, spoiled


def test_a_short_move_of_a_young_placement_is_a_move_and_no_correction(monkeypatch):
    monkeypatch.setattr(audit, "YOUNG_SUPPORT", 10**6)
    world, reports, (array,) = grove(), grove().reports.copy(), central(grove(), 1)
    (true,) = world.placements[world.placements["array"] == array]
    rows = after(world, reports, [array], CHANGE_S) & (world.origins["path"] == DIRECT)
    old_m = world.events["position_m"][world.origins["event"][rows]] - true["position_m"]
    new_m = old_m - [18.0, 0.0, 0.0]
    old_range_m, new_range_m = (np.linalg.norm(each, axis=1, keepdims=True) for each in (old_m, new_m))
    reports["array_time_s"][rows] += (new_range_m - old_range_m)[:, 0] / 343
    turn = Rotation.from_quat(true["orientation"], scalar_first=True).as_matrix()
    doa = reports["doa"][rows] + (new_m / new_range_m - old_m / old_range_m) @ turn
    reports["doa"][rows] = doa / np.linalg.norm(doa, axis=1, keepdims=True)
    last = spoiled(reports, CHANGE_S + 150).last
    old, new = last.placements[last.placements["array"] == array]
    assert 12 < np.linalg.norm((new["position_m"] - old["position_m"])[:2]) < 24
    assert Reason.MOVED in last.changes["what"][last.changes["array"] == array]
