"""The estimator's own solutions of shots travel in epochs, and become proposals once each."""

from dataclasses import replace

import numpy as np

from soundfix.model.calibration import Calibration
from soundfix.model.location import SIGMAS_95
from soundfix.site.backfill.solutions import new_solutions
from soundfix.store.schema.epochs import pack_calibration, unpack_calibration, unpack_tables
from tests.support.calibrate.woods import HOUR_S, Woods


def test_each_shot_of_a_volley_is_proposed_with_its_own_reports_and_an_ellipse_that_holds_it():
    woods = Woods(1).wait(6 * HOUR_S)
    woods.volley(6)
    before, place, shots = woods.wait(6 * HOUR_S).last, 200 - 100j, []
    for gap_s in (1.0, 1.7, 2.9):
        first = len(woods._parts)
        woods.sound(woods.now_s + gap_s, place)
        shots.append({float(report["array_time_s"][0]) for report in woods._parts[first:]})
    block = pack_calibration(woods.wait(30, 5).last, None)
    after, times_s = (
        unpack_calibration(block, unpack_tables([block], {})),
        np.concatenate(woods.log)["array_time_s"],
    )
    proposals = new_solutions(before, after)
    assert len(proposals) == len(shots)
    for proposal, shot in zip(proposals, shots, strict=True):
        assert set(times_s[proposal.report_ids]) <= shot and len(proposal.report_ids) > 0.8 * len(shot)
        radius_m = SIGMAS_95 * np.sqrt(min(proposal.fix.covariance_m2[::2]))
        assert abs(woods._true(proposal.fix.x_m + 1j * proposal.fix.y_m) - place) < radius_m < 20
    assert not new_solutions(after, after)
    assert len(new_solutions(Calibration(), replace(after, solutions=after.solutions[1:]))) == len(shots) - 1
