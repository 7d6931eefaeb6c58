"""A ranger is woken and led to a shot, and an operator finds an array, on three real nodes and then on two.

The site begins from its true calibration, and hears a simulated forest. The tests run in order.
"""

import contextlib
import json
import re
import time

import gpxpy
import pytest
from playwright.sync_api import expect

from bench.park import calibrated
from soundfix.model.calibration import Frame
from soundfix.simulator.scenario import SCENARIOS
from soundfix.site.epochs.epoch import geolocate
from tests.support.cluster.evidence_of_a_site import SOUNDFIX, run
from tests.support.cluster.sites import Site, eventually
from tests.support.connectors.tools import Phone
from tests.support.connectors.waking_the_right_ranger import geojson
from tests.support.web.map_page import PHONE, browser, visit  # noqa: F401
from tests.support.web.map_page import pytestmark as needs_browser
from tests.support.web.scripted import ORIGIN

# ruff: noqa: F811
SEED = 1
DEGREES = re.compile(r"(-?\d+\.\d{5}), (-?\d+\.\d{5})")
SECTIONS = {
    "Forest": [[-179, -80], [179, -80], [179, 80], [-179, 80]],
    "Ice": [[0, 85], [1, 85], [1, 86], [0, 86]],
}
TABLES = {
    "forest": 'sections = ["Forest"]\nlimit = 100000',
    "ice": 'sections = ["Ice"]\nnotices = []',
    "warden": 'kinds = []\nnotices = ["nodes"]',
}
NOTICE_DEADLINE_S = 300  # A node is told of once it has been down for two minutes.


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    site = Site((folder := tmp_path_factory.mktemp("three")) / "site")
    with contextlib.ExitStack() as stack:
        site.phones = {name: stack.enter_context(contextlib.closing(Phone())) for name in TABLES}
        stack.callback(lambda: [each.terminate() or each.communicate() for each in site.processes[1:]])
        site.up("--nodes", "3")
        site.launcher.terminate()
        site.launcher.communicate()
        add_tables(site)
        calibrated.store(
            site.folder / "n1", SCENARIOS["grove"], SEED, start_s := time.time(), folder / "truth"
        )
        site.up()
        tie(site)
        world = ["grove", f"--seed={SEED}", f"--start={start_s}", "--gateways"]
        urls = [node["url"] for node in site.nodes]
        site.player = site.start(
            [*SOUNDFIX, "simulate", *world, "--token", site.tokens["device"], "--to", *urls]
        )
        site.alert = eventually(lambda: next(iter(shots(site)), None))
        site.incident = incident_of(site.alert)
        site.all_nodes = list(site.nodes)
        yield site


def add_tables(site):
    (site.folder / "sections.json").write_text(geojson(rings=SECTIONS))
    settings = site.folder / "soundfix.toml"
    text = re.sub(r"(?m)^# sections = .*", 'sections = "sections.json"', settings.read_text(), count=1)
    for name, keys in TABLES.items():
        (site.folder / f"{name}.urls").write_text(site.phones[name].apprise_url)
        text += f'\n[[alerts]]\nname = "{name}"\ntool = "apprise"\nurls_file = "{name}.urls"\n{keys}\n'
    settings.write_text(text)


def tie(site):
    """Return once the ties are in force. A sound before then has no latitude, and goes to every section."""
    rows, frame = ["array,lat,lon,accuracy_m"], Frame("f1", ORIGIN)
    for text in eventually(lambda: site.call(site.nodes[0], "/v1/calibration", "admin")).splitlines()[::4]:
        lat, lon, _ = geolocate(frame, (line := json.loads(text))["x"], line["y"])
        rows.append(f"{line['array']},{lat},{lon},5")
    eventually(lambda: site.call(site.nodes[0], "/v1/ties", "admin", "\n".join(rows).encode(), "PUT"))
    eventually(lambda: is_tied(site))


def is_tied(site):
    lines = (site.call(site.nodes[0], "/v1/calibration", "admin") or b"").splitlines()
    return any(json.loads(line).get("lat") for line in lines)


def shots(site):
    located = [each for each in site.phones["forest"].messages if re.match("Gunshot.*within", each["title"])]
    return [each for each in located if DEGREES.search(each["message"])]


def incident_of(alert):
    return alert["message"].rpartition("#incident=")[2]


def ask(site, node, *words):
    return run(*words, "--url", node["url"], "--token", site.tokens["admin"])


def test_every_node_gives_an_array_s_gateway_battery_and_place(site):
    def arrays(node):
        return json.loads(site.call(node, "/v1/arrays?state=calibrated", "admin"))["arrays"]

    line = eventually(lambda: next((each for each in arrays(site.nodes[0]) if "gateway" in each), None))
    beat = {"array": "spare", "boot": 1, "seq": 1, "time": time.time(), "kind": "heartbeat", "battery_v": 3.1}
    eventually(lambda: site.call(site.nodes[0], "/v1/reports", "device", json.dumps(beat).encode()))
    for node in site.nodes:
        assert re.search(f"Gateway +{line['gateway']}\n", ask(site, node, "arrays", line["array"]))
        assert "3.10 V" in ask(site, node, "arrays", "spare")
    exported = ask(site, node, "export", "arrays", "--format", "gpx", "--gateway", line["gateway"])
    assert line["array"] in [each.name for each in gpxpy.parse(exported).waypoints]


def test_the_right_ranger_is_woken_before_and_after_the_leader_is_lost(site):
    assert "in Forest" in site.alert["message"]
    health = json.loads(eventually(lambda: site.call(site.nodes[0], "/v1/status", "admin")))["nodes"]
    (site.lost,) = [each["name"] for each in health if "leader" in each["roles"]]
    (leader,) = [node for node in site.nodes if node["name"] == site.lost]
    site.kill(leader)
    site.nodes.remove(leader)
    earlier = set(map(incident_of, shots(site)))
    eventually(lambda: set(map(incident_of, shots(site))) - earlier)
    assert site.phones["ice"].messages == []


@needs_browser
def test_an_alert_s_link_leads_a_phone_to_the_shot(site, visit):
    urls = [node["url"] for node in site.all_nodes]
    lat, lon = map(float, DEGREES.search(site.alert["message"]).groups())
    place = {"geolocation": {"latitude": lat - 0.2, "longitude": lon}, "permissions": ["geolocation"]}
    link = f"token={site.tokens['viewer']}&incident={site.incident}"
    page = visit(site.nodes[0]["url"], link, urls, **place, **PHONE)
    expect(page.locator("#facts")).to_contain_text(site.incident)
    page.tap("#me")
    expect(page.locator("#way")).to_contain_text("km N (")
    assert page.get_attribute("#navigate", "href").startswith("geo:")
    expect(page.locator("#cue")).to_be_visible()
    page.go_back()
    page.tap("#summary-open")
    expect(page.locator("#summary tr", has_text="Forest").locator("td").nth(1)).to_have_text(
        re.compile("^[1-9]")
    )


@needs_browser
def test_the_page_finds_an_array_and_shows_the_lost_node(site, visit):
    link, urls = f"token={site.tokens['admin']}&view=operator", [node["url"] for node in site.all_nodes]
    page = visit(site.nodes[1]["url"], link, urls, **PHONE)
    expect(page.locator("#problems")).to_contain_text(f"The node {site.lost} is down")
    page.fill("#array-search", "SPARE")
    page.locator("#trouble button", has_text="spare").tap()
    expect(page.locator("#array-facts")).to_contain_text("3.1 V")


def test_the_warden_is_told_of_the_lost_node(site):
    site.player.terminate()
    deadline_s = time.monotonic() + NOTICE_DEADLINE_S
    while not any(f"The node {site.lost} is down" in title for title in site.phones["warden"].titles):
        assert time.monotonic() < deadline_s
        time.sleep(0.5)
