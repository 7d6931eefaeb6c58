"""How much of a site with no fixes a horn walk calibrates."""

import pytest

from soundfix.simulator.scoring.score import score_result
from soundfix.simulator.world import load_world
from tests.support.cli.survey import run

REBOOTS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/horn-walk-falls-short.md"
)


@pytest.mark.parametrize("hours", [6, pytest.param(48, marks=REBOOTS)])
def test_thirteen_test_sounds_a_km2_calibrate_nine_arrays_in_ten(tmp_path, hours):
    """The walk ends in the sixth hour."""
    options = "--seed", 4002, "--fixes", 0, "--test-sounds", 13, "--duration", hours * 3600
    run("simulate", "forest", *options, "--out", tmp_path)
    run("replay", tmp_path / "reports.jsonl", "--out", tmp_path / "result")
    assert score_result(load_world(tmp_path), tmp_path / "result").figures["arrays.calibrated"] >= 0.9
