"""A line says how loud its sound was at the source, and how likely it is to be of its kind."""

import csv
import io

import numpy as np
import pytest

from soundfix.formats.exports import EVENT_COLUMNS, FORMATS, INCIDENT_COLUMNS, flatten
from soundfix.model.report import OTHER_KIND
from soundfix.site.feed.incidents import summarise
from tests.support.site.stage import GROVE, SPOTS_M, Stage, heartbeats, shots
from tests.support.site.unplaced import thunder


def line_of(source_db, *more, num_others=0, num_broken=0):
    reports = shots(90.0)
    ranges_m = np.linalg.norm(GROVE.placements["position_m"][reports["array"]] - (*SPOTS_M[0], 0), axis=1)
    reports["level_db"] = source_db - 20 * np.log10(ranges_m) - 0.01 * ranges_m
    reports["level_db"][:num_broken] = 900
    reports["kind"][1 : 2 * num_others : 2] = OTHER_KIND
    stage = Stage(heartbeats(np.arange(0.0, 120, 30.0)), reports, *more)
    stage.until(120, step_s=0.5)
    (line,) = stage.standing()
    return line


@pytest.mark.parametrize("num_broken", [0, 2])
def test_the_level_is_taken_back_to_the_source_whatever_a_few_arrays_say(num_broken):
    assert line_of(131, num_broken=num_broken).source_db == 131


def test_a_bang_that_is_too_quiet_for_a_gun_is_doubted_though_every_array_calls_it_one():
    loud, unknown, quiet = (line_of(each) for each in (135, np.nan, 85))
    assert unknown.source_db is None
    assert loud.confidence >= unknown.confidence > 0.9 and quiet.confidence < 0.6


def test_arrays_that_call_it_something_else_lower_the_confidence():
    assert line_of(np.nan, num_others=3).confidence < line_of(np.nan).confidence - 0.1


@pytest.mark.parametrize("peal_s", [40.0, 100.0])
def test_a_shot_that_may_be_thunder_is_less_sure(peal_s):
    peal = thunder(peal_s, (200.0, 0.0, 1500.0))
    peal["array_time_s"] += GROVE.clocks["offset_s"]
    line = line_of(135, peal)
    assert (line.may_be, line.confidence) == ("thunder", 0.9)


def test_an_incident_has_those_of_its_surest_event_in_every_export():
    loud = line_of(135)
    incident = summarise([loud, line_of(85)])
    for row, columns in (
        (flatten(loud, EVENT_COLUMNS), EVENT_COLUMNS),
        (flatten(incident, INCIDENT_COLUMNS), INCIDENT_COLUMNS),
    ):
        (cells,) = csv.DictReader(io.StringIO(FORMATS["csv"].head(columns) + FORMATS["csv"].item(row)))
        assert list(cells.items())[-2:] == [("confidence", "0.99"), ("source_db", "135")]
        assert "confidence 99%, 135 dB at 1 m" in FORMATS["gpx"].item({**row, "lat": 1.0, "lon": 2.0})
