"""Arrays are carried elsewhere while the calibrator runs."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from soundfix.calibrate.repair import audit
from soundfix.model.calibration import Reason
from soundfix.model.tables import joined
from soundfix.simulator.laws import DIRECT
from soundfix.site.epochs.restating import EpochPlacements, Passage
from tests.support.calibrate.driving import after, calibrated, central, errors_m, grove, present
from tests.support.calibrate.mend import CHANGE_S, spoiled
from tests.support.calibrate.plain import Plain


@pytest.mark.parametrize("rebooted", [False, True])
def test_a_short_move_of_a_young_placement_is_a_move_and_no_correction(monkeypatch, rebooted):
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
    reports["boot"][after(world, reports, [array], CHANGE_S)] += rebooted
    last = spoiled(reports, CHANGE_S + 150).last
    old, new = last.placements[last.placements["array"] == array]
    assert 12 < np.linalg.norm((new["position_m"] - old["position_m"])[:2]) < 24
    assert Reason.MOVED in last.changes["what"][last.changes["array"] == array]


@pytest.mark.parametrize("rebooted", [False, True])
def test_a_corner_array_that_is_carried_outward_is_found_moved_though_a_new_clock_fits(rebooted):
    plain = Plain(2)
    plain.put(range(16), plain.grid(4, 4))
    plain.sounds(0, 150, 1.5, width_m=900)
    corner = max(plain.places, key=lambda array: abs(plain.places[array]))
    place = plain.places[corner]
    plain.put([corner], [place * (1 + 80 / abs(place))], [plain.headings[corner]], reboot=rebooted)
    plain.sounds(153, 240, 1.5, width_m=900)
    last = plain.drive(240).last
    errors_m = plain.map_errors_m(last, range(16))
    assert len(errors_m) == 16 and errors_m.max() < 20
    assert last.changes["array"][last.changes["what"] == Reason.MOVED].tolist() == [corner]


@pytest.mark.parametrize("stepped", [False, True])
def test_a_whole_site_that_is_put_down_elsewhere_keeps_its_old_map_and_gets_a_new_one(stepped):
    """If most clocks step too, the few that do not linger in the old frame, and must not take it along."""
    here, there = grove(), grove(2)
    earlier = here.reports[here.reports["received_s"] < here.header.start + CHANGE_S]
    boots, offsets_s = np.zeros(len(here.placements), np.int64), np.zeros(len(here.placements))
    boots[earlier["array"]] = earlier["boot"]
    offsets_s[earlier["array"]] = earlier["array_time_s"] - here.origins["time_s"][: len(earlier)]
    later, shift_s = there.reports.copy(), here.header.start + CHANGE_S - there.header.start
    steady_s = there.origins["time_s"] + offsets_s[later["array"]]
    later["array_time_s"] = (later["array_time_s"] if stepped else steady_s) + shift_s
    later["received_s"] += shift_s
    later["boot"], later["seq"] = boots[later["array"]], later["seq"] + earlier["seq"].max()
    later["id"] = len(earlier) + np.arange(len(later))
    drive = spoiled(joined(earlier, later), CHANGE_S)
    before = drive.last
    last = drive.until(CHANGE_S + 400).last
    assert len(calibrated(last)) > 50 and np.abs(errors_m(there, last, scaled=True)).max() < 25
    assert (present(last, calibrated(last))["from_s"] > here.header.start + CHANGE_S - 60).all()
    ((frame, from_m, to_m),) = Passage(EpochPlacements(before), "f1", EpochPlacements(last)).pairs()
    assert frame.name == "f1" and len(to_m) > 50 and np.abs(from_m - to_m).max() < 5
