"""A month's incidents are counted by section, hour and verdict, in the site's time zone."""

import json
from datetime import datetime
from zoneinfo import ZoneInfo

import pytest
from playwright.sync_api import expect

from soundfix.cluster.files.settings import SiteSettings
from soundfix.model.location import Ellipse
from tests.support.web.arrays import run
from tests.support.web.map_page import PHONE, browser, pixel_at_centre, visit  # noqa: F401
from tests.support.web.map_page import pytestmark as needs_browser
from tests.support.web.scripted import Node, degrees, region, wait_for
from tests.support.web.summary import feature

# ruff: noqa: F811
ZONE = "Europe/London"
SOUTH = "<b>South</b> $x^$"
MARCH = "since=2026-03-01&until=2026-04-01"


def local(text):
    return datetime.fromisoformat(text).replace(tzinfo=ZoneInfo(ZONE)).timestamp()


def counts(confirmed=0, false=0, seen=0, none=0):
    return {"confirmed": confirmed, "false": false, "seen": seen, "none": none}


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """The clocks went forward on 29 March. The month has more incidents than one page of history."""
    folder, features = (
        tmp_path_factory.mktemp("node"),
        [feature("North", 2000, 4000), feature(SOUTH, 0, 2000)],
    )
    (folder / "beats.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    with Node(folder, site=SiteSettings(sections=folder / "beats.geojson", time_zone=ZONE)) as node:
        lines = node.publish(
            node.line(1000, 3000, time=local("2026-03-01 00:00")),
            node.line(1000, 3000, time=local("2026-03-31 23:30")),
            node.line(3000, 1000, time=local("2026-03-10 23:10"), kind="chainsaw"),
            node.line(9000, 9000, time=local("2026-03-10 12:00"), ellipse=Ellipse(900.0, 10.0, 0.0)),
            node.line(500, 500, time=local("2026-03-10 12:00"), tied=False, frame="f2"),
            node.line(1000, 3000, time=local("2026-03-10 12:00"), kind="other"),
            node.line(1000, 3000, time=local("2026-04-01 00:30")),
            *(node.line(1000, 3000, time=local("2026-03-15 05:00") + each) for each in range(250)),
            regions=[region(box_m=(0, 0, 4000, 4000))],
        )
        node.publish(node.line(revises=lines[-1], status="retracted"))
        for line, verdict in zip(lines, ("confirmed", "seen", "false"), strict=False):
            node.ask("PUT", f"/v1/incidents/{line.incident}/mark", json.dumps({"verdict": verdict}))
        yield node


def test_a_month_is_counted_by_section_hour_and_verdict(site):
    found = site.ask("GET", f"/v1/summary?{MARCH}&except_kind=other", token="viewer").json
    assert (found["time_zone"], found["verdicts"]) == (ZONE, counts(1, 1, 1, 251))
    assert found["sections"] == {"North": counts(1, 0, 1, 249), SOUTH: counts(false=1)}
    assert (found["outside"], found["unplaced"]) == (counts(none=1), counts(none=1))
    assert found["kinds"]["chainsaw"] == counts(false=1)
    hours = {hour: each for hour, each in enumerate(found["hours"]) if any(each.values())}
    assert hours == {0: counts(1), 5: counts(none=249), 12: counts(none=2), 23: counts(false=1, seen=1)}
    busiest, untied = found["hot_spots"]
    assert (busiest["incidents"], untied) == (251, {"incidents": 1, "frame": "f2", "x": 750, "y": 750})
    assert (busiest["lat"], busiest["lon"]) == pytest.approx(degrees(1000, 3000), abs=0.004)


def test_a_summary_with_no_end_counts_up_to_when_it_was_asked_for(node):
    node.publish(node.line(), node.line(time=node.service.now_s() + 600))
    assert node.ask("GET", "/v1/summary").json["verdicts"] == counts(none=1)


def test_history_takes_a_bare_date_in_the_site_s_zone(site):
    for day, time in (
        ("2026-03-31&until=2026-04-01", "2026-03-31 23:30"),
        ("2026-04-01", "2026-04-01 00:30"),
    ):
        events = site.ask("GET", f"/v1/events?since={day}").json["events"]
        assert [each["time"] for each in events] == [local(time)]
    assert site.ask("GET", "/v1/events?since=0001-01-01&until=9999-12-31").status == 200
    assert "not a date" in site.ask("GET", "/v1/summary?since=2026-31-03").json["error"]
    assert "cell_m" in site.ask("GET", "/v1/summary?cell_m=0").json["error"]


def test_a_token_of_one_section_counts_nothing_of_another(site):
    wish = json.dumps({"role": "viewer", "label": "south post", "sections": [SOUTH]})
    token = site.ask("POST", "/v1/tokens", wish).json["token"]
    found = site.ask("GET", f"/v1/summary?{MARCH}", token=token).json
    assert (found["sections"], found["outside"]) == ({SOUTH: counts(false=1)}, counts())
    assert not any("lat" in spot for spot in found["hot_spots"])
    assert site.ask("GET", "/v1/summary?section=North", token=token).status == 403


def test_the_command_prints_the_tables_and_draws_the_map(site, tmp_path):
    month = ("--since", "2026-03-01", "--until", "2026-04-01")
    shown = run(site, "summary", *month, "--map", str(tmp_path / "hot.svg")).stdout
    assert shown.startswith(f"Incidents since 2026-03-01 00:00 until 2026-04-01 00:00 ({ZONE}): 254\n")
    rows = [line.split() for line in shown.splitlines()]
    assert ["North", "251", "1", "0", "1", "249"] in rows and ["23:00", "2", "0", "1", "1", "0"] in rows
    assert "North" in (tmp_path / "hot.svg").read_text()
    assert json.loads(run(site, "summary", *month, "--verdict", "false", "--json").stdout)["hot_spots"] == []
    empty = run(site, "summary", "--until", "2020-01-01", "--map", str(tmp_path / "none.png"))
    assert empty.exit_code == 0 and (tmp_path / "none.png").exists()
    assert run(site, "summary", "--map", "hot.doc").exit_code == 2


# The browser runs an event loop on this thread from here on, so the commands are tested above.
@needs_browser
def test_the_page_gives_the_counts_and_shades_the_hot_spots(site, visit):
    page = visit(site.url, **PHONE)
    expect(page.locator("#link")).to_have_text("Live")
    page.tap("#summary-open")
    page.fill("#summary-from", "2026-03-01")
    page.fill("#summary-to", "2026-03-31")
    expect(page.locator("#summary-state")).to_have_text(f"254 incidents. Days and hours are in {ZONE}.")
    expect(page.locator("#summary tr", has_text=SOUTH).locator("td")).to_have_text([SOUTH, *"10100"])
    assert page.evaluate("document.querySelector('#incidents').scrollWidth <= innerWidth")
    page.locator("#hot-spots button").first.tap()
    wait_for(lambda: pixel_at_centre(page)[3] > 150)
    page.tap("label.other")
    expect(page.locator("#summary-state")).to_contain_text("255 incidents")
    page.select_option("#section", "North")
    expect(page.locator("#summary tr", has_text="North")).to_contain_text("252")
    expect(page.locator("#summary tr", has_text=SOUTH)).to_have_count(0)
    page.tap("#summary-open")
    expect(page.locator("#count")).to_be_visible()
    wait_for(lambda: pixel_at_centre(page)[3] < 100)
