"""Which deliveries are live."""

import numpy as np
import pytest

from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.report import REPORT

NOW_S = 1.8e9


def deliveries(made_s, received_s, offset_s=0.0, boot=1):
    reports = np.zeros(len(made_s), REPORT)
    reports["array_time_s"], reports["boot"] = NOW_S + np.asarray(made_s) + offset_s, boot
    reports["received_s"], reports["temperature_c"] = NOW_S + np.asarray(received_s) + 0.2, np.nan
    return reports


def live(made_s, offset_s=0.0, boot=1):
    return deliveries(made_s, made_s, offset_s, boot)


def leads_s(*parts):
    """The array's live lead after each delivery, or NaN."""
    intake, reports, found = Intake(WorkingMap()), np.concatenate(parts).astype(REPORT), []
    reports = reports[np.argsort(reports["received_s"], kind="stable")]
    reports["id"] = reports["seq"] = np.arange(len(reports))
    for row in range(len(reports)):
        intake.observe(reports[row : row + 1])
        found.append(intake.leads.leads_s(intake.leads.live)[0] + 0.2)
    return np.array(found)


@pytest.mark.parametrize("gap_s", [0.01, 1.0, 30.0])
def test_a_backlog_that_drains_is_not_live_until_it_has_caught_up(gap_s):
    made_s = np.arange(60) * max(7.0, 3 * gap_s)
    received_s = made_s[-1] + 500 + gap_s * np.arange(60)
    found = leads_s(deliveries(made_s, received_s), live(received_s[-1] + np.array([1.0, 8.0, 16.0])))
    assert np.isnan(found[2:-2]).all() and abs(found[-1]) < 0.01


def test_a_backlog_beside_live_deliveries_leaves_their_lead():
    made_s = np.cumsum(np.random.default_rng(1).exponential(4.0, 100))
    found = leads_s(live(1000 + 120 * np.arange(5), 3.0), deliveries(made_s, 1001 + 5 * np.arange(100), 3.0))
    assert np.abs(found - 3.0).max() < 0.01


def test_one_report_from_the_future_is_outweighed_by_the_next():
    found = leads_s(live(np.arange(0, 60, 5)), live([60], 86_400.0), live([65]))
    assert abs(found[-1]) < 0.01


def test_a_lead_that_has_fallen_and_holds_is_the_new_one():
    assert abs(leads_s(live(np.arange(0, 60, 5)), live(np.arange(60, 90, 5), -60.0))[-1] + 60) < 0.01


@pytest.mark.parametrize(("offset_s", "believed"), [(2.0, True), (-NOW_S, True), (-200.0, False)])
def test_a_lone_report_of_a_new_boot_is_live_unless_it_seems_made_in_the_silence(offset_s, believed):
    found = leads_s(live(np.arange(0, 60, 5)), live([600, 900], offset_s, boot=2))
    assert np.isfinite(found[-2]) == believed and abs(found[-1] - offset_s) < 0.01
