"""What rangers are still told wrongly, or not told. In virtual time."""

from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from prometheus_client import CollectorRegistry

from soundfix.calibrate.state.changes import moves_found_s
from soundfix.cluster.files.settings import AppriseSettings
from soundfix.connectors import problems
from soundfix.connectors.courier import AlertMetrics, Courier
from soundfix.connectors.locale import Locale
from soundfix.connectors.sections import read_sections
from soundfix.connectors.tables import Destination, Table
from soundfix.districts.overview import Overview
from soundfix.model.calibration import CHANGE, Reason
from tests.support.connectors.outbox import DAY_S
from tests.support.connectors.phones_end_right import REFUSED, Calls
from tests.support.connectors.waking_the_right_ranger import geojson
from tests.support.locate.forest import START_S
from tests.support.site.stage import GROVE


@pytest.mark.parametrize("refused_s", [0, 5])
def test_a_phone_first_hears_of_a_shot_only_while_it_is_in_its_section(refused_s):
    run, locale = Calls(), Locale(read_sections(geojson().encode()))
    settings = AppriseSettings(name="north", urls_file=Path(), sections=("North",))
    table = Table(settings, SimpleNamespace(traits=run.traits, can_show=lambda _: True), locale)
    courier = Courier(None, Destination([table]), "key", AlertMetrics(CollectorRegistry()), locale)
    shot = run.publish(500, 1500)
    run.play(refused_s, REFUSED)
    run.publish(500, -4000, revises=shot)
    run.now_s += 60
    run.outbox.read(run.feed[run.outbox.place.cursor :], run.now_s)
    due = map(run.incident, run.outbox.due(run.now_s, 8))
    assert not any(courier._draft(run.outbox, run.flood, each, run.cursor, run.now_s) for each in due)


@pytest.mark.parametrize("days", [0.9, 1.1, 40])
def test_a_phone_hears_of_a_late_retraction(days):
    run = Calls()
    ghost = run.publish()
    run.play(5)
    run.now_s += days * DAY_S
    run.publish(revises=ghost, status="retracted")
    run.play(400)
    assert [alert.news for alert in run.sent] == ["opened", "retracted"]


@pytest.mark.parametrize("days", [0.9, 1.1])
def test_a_move_is_a_problem_when_it_is_found_however_late(days):
    service = SimpleNamespace(
        now_s=lambda: START_S + days * DAY_S,
        census=SimpleNamespace(absent=lambda: np.zeros(len(GROVE.arrays), bool)),
        last_heard=lambda: (None, SimpleNamespace(unreachable=[])),
        regions=[],
    )
    changes = np.zeros(1, CHANGE)
    changes["what"], changes["time_s"] = Reason.MOVED, START_S
    found = replace(GROVE, changes=changes, moves_found_s=moves_found_s(changes, GROVE, service.now_s()))
    epochs = Overview.of(1, GROVE), Overview.of(2, found)
    assert [[sign.key for sign in problems._of_arrays(service, each, [])] for each in epochs] == [
        [],
        ["moved"],
    ]
