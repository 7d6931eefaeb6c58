"""Two shots that are nearly on top of each other, which the locator cannot always tell apart."""

import numpy as np
import pytest

from soundfix.locate.locator import Locator
from tests.support.locate.forest import forest, hear, numbered, play, standing

SITE = forest()
NUM_PAIRS = 60
OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/lines-of-two-shots.md")


def pairs(apart_m, apart_s):
    """Return the proposals for many pairs of shots, and each report's shot."""
    rng, parts = np.random.default_rng(0), []
    for turn, (x_m, y_m) in enumerate(rng.uniform(-700, 700, (NUM_PAIRS, 2))):
        parts += [hear(SITE, x_m + k * apart_m, y_m, 6.0 * turn + k * apart_s) for k in (0, 1)]
    for shot, reports in enumerate(parts):
        reports["seq"] = shot
        reports["array_time_s"] += rng.normal(0, 0.002, len(reports))
        reports["received_s"] += rng.uniform(0, 0.2, len(reports))
        doa = reports["doa"] + rng.normal(0, 0.035, (len(reports), 3))
        reports["doa"] = doa / np.linalg.norm(doa, axis=1, keepdims=True)
    reports = numbered(*parts)
    return play(Locator(SITE), reports), reports["seq"]


@pytest.mark.parametrize(("apart_m", "apart_s"), [(200, 0.5), pytest.param(15, 0.001, marks=OPEN)])
def test_both_shots_of_a_pair_stand(apart_m, apart_s):
    assert len(standing(pairs(apart_m, apart_s)[0])) == 2 * NUM_PAIRS


@pytest.mark.parametrize(("apart_m", "apart_s"), [(200, 1.5), (46, 0.06)])
def test_most_reports_of_every_line_are_of_one_shot(apart_m, apart_s):
    proposals, shots = pairs(apart_m, apart_s)
    lines = [shots[each.report_ids] for each in proposals if each.report_ids]
    assert all(2 * np.bincount(line).max() > len(line) for line in lines)
