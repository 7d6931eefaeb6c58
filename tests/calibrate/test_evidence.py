import numpy as np

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.simulator.truth import true_calibration
from tests.support.calibrate.driving import grove


def test_a_match_from_beyond_earshot_is_not_kept_for_the_map():
    working_map, evidence, reports = (
        WorkingMap.resume(true_calibration(grove())),
        SoundReservoir(),
        grove().reports[:2000],
    )
    hearing = Association.of(reports[reports["kind"] != HEARTBEAT_KIND], working_map, Effort()).trusted()
    far = np.arange(len(hearing.matches)) % 10 == 0
    hearing.matches["range_m"][far] = 2.5 * working_map.half_range_m
    evidence.add(hearing, hearing.landmarks(working_map), working_map, followed=True)
    kept = np.isin(hearing.matches["site_time_s"], evidence.reports["site_time_s"])
    assert kept[~far].mean() > 0.5 and not kept[far].any()
