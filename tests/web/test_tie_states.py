"""Each tie is shown with its own state, by the command and by the page."""

import dataclasses

import pytest
from playwright.sync_api import expect

from soundfix.model.tie import Tie, judged
from tests.support.web.map_page import CHROMIUM, browser, visit  # noqa: F401
from tests.support.web.maps import Axes, beat, calibration
from tests.support.web.marks_ties_and_kinds import command

TIES = "array,lat,lon,accuracy_m,time\na1,54.01,-2,8,\na1,54.02,-2,8,1700000000\na1,55,-2,8,\na2,55,-2,8,\n"
STATES = ["in use", "set aside: 250 m out", "waiting for the calibration", "waiting for the calibration"]


@pytest.fixture
def half_judged(node):
    """The epoch in force has judged only the first two ties."""
    beat(node)
    ties, rejected = judged(
        [(1, Tie("a1", 54.01, -2, 8), ""), (1, Tie("a1", 54.02, -2, 8, 1.7e9), "250 m out")]
    )
    node.calibrate(dataclasses.replace(calibration(Axes("f1")), ties=ties, rejected_ties=rejected))
    assert node.ask("PUT", "/v1/ties", TIES).status == 200
    return node


def test_the_command_blames_only_the_wrong_tie_and_accepts_none_before_it_is_judged(half_judged):
    rows = command(half_judged, "ties").stdout.splitlines()[1:5]
    assert [row.rstrip().endswith(state) for row, state in zip(rows, STATES, strict=True)] == [True] * 4


@pytest.mark.skipif(not CHROMIUM, reason="needs Chromium")
def test_the_page_blames_only_the_wrong_tie_and_accepts_none_before_it_is_judged(half_judged, visit):  # noqa: F811
    page = visit(half_judged.url, "token=admin&view=operator")
    expect(page.locator("#ties li")).to_contain_text(STATES)
