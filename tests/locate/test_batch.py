import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from bench.locator import figures, judge
from soundfix.locate.batch import associate
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.noise import Noise
from soundfix.simulator.truth import make_world, true_calibration
from tests.support.locate.forest import START_S, changed, forest, hear, numbered

SITE = forest()


def test_each_report_is_told_its_sound_whatever_the_order():
    early, late = hear(SITE, 100, -70), hear(SITE, -300, 200, 0.4)
    reports = np.concatenate([late, early[::-1]])
    reports["id"], reports["received_s"] = 500 - np.arange(24), np.nan
    found = associate(reports, SITE)
    assert found.sounds["time_s"] - START_S == pytest.approx([0, 0.4], abs=1e-3)
    assert found.sounds["position_m"][:, :2] == pytest.approx(np.array([[100, -70], [-300, 200]]), abs=0.2)
    assert found.matches["sound"].tolist() == [1] * 12 + [0] * 12
    assert np.abs(found.matches["residual"]).max() < 2e-3
    assert [each.report_ids for each in found.proposals()] == [list(range(477, 489)), list(range(489, 501))]


def test_a_late_report_from_the_wrong_side_is_an_echo_and_a_lone_one_is_not():
    shot = hear(SITE, 100, -70)
    strays = np.repeat(shot[:1], 2)
    strays["doa"], strays["array_time_s"] = -strays["doa"], strays["array_time_s"] + [0.2, 9]
    matches = associate(np.concatenate([shot, strays]), SITE).matches[-2:]
    assert matches["sound"].tolist() == [NO_ROW, NO_ROW]
    assert matches["echo"].tolist() == [True, False]


def test_leverage_sums_to_the_number_of_unknowns_that_the_reports_decide():
    leverage = associate(hear(SITE, 100, -70), SITE).matches["leverage"].sum()
    assert 3 < leverage < 4


@pytest.mark.parametrize(("count", "calibration"), [(0, SITE), (12, Calibration())])
def test_nothing_usable_gives_no_sounds(count, calibration):
    found = associate(numbered(hear(SITE, 0, 0, count=count)), calibration)
    assert found.proposals() == []
    assert found.matches["sound"].tolist() == [NO_ROW] * count


def test_a_rough_calibration_that_owns_up_to_its_errors_still_groups_reports():
    world, rng = make_world("grove", 13, duration_s=300), np.random.default_rng(0)
    true = true_calibration(world)
    count, placements = len(true.placements), true.placements
    turns = Rotation.from_euler("z", rng.normal(0, 4, (count, 1)), degrees=True).as_matrix()
    rough = changed(
        Calibration(true.frames, true.regions, true.arrays, placements, true.clocks, Noise()),
        "placements",
        position_m=placements["position_m"] + rng.normal(0, 10, (count, 3)),
        frame_from_array=turns @ placements["frame_from_array"],
        position_sigma_m=10,
        height_sigma_m=10,
        heading_sigma_rad=np.radians(4),
    )
    offset_s = true.clocks["offset_s"] + rng.normal(0, 0.02, len(true.clocks))
    rough = changed(rough, "clocks", offset_s=offset_s, offset_sigma_s=0.02)
    row = figures(world, judge(world, associate(world.reports, rough).proposals()))
    assert row["recall4"] > 96
    assert row["g.left"] < 1
    assert row["miss"] < 5
