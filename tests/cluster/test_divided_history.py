"""Every read of the API on a real site that divides while a forest plays, checked against its own feed."""

import base64
import contextlib
import http.server
import json
import os
import shutil
import signal
import sys
import threading
import time
import urllib.error
import urllib.request
from dataclasses import replace
from pathlib import Path

import psutil
import pytest
from prometheus_client.parser import text_string_to_metric_families

from bench.park import calibrated
from soundfix.cluster.backups import back_up, restore
from soundfix.model.errors import InputError
from soundfix.model.ids import make_id
from soundfix.simulator.scenario import SCENARIOS
from soundfix.store.archive_files import export_archive
from soundfix.store.cells import cell_of
from tests.cluster.logs import PATIENT_MS
from tests.cluster.sites import LOOPBACK_ONLY, Site, eventually

ARRAYS, SEED, DURATION_S, LEAD_S = 160, 7, 40, 6
SETTINGS = """
[cells]
most_arrays = 130
[[alerts]]
name = "rangers"
tool = "webhook"
url = "http://127.0.0.1:{port}/"
secret_file = "rangers.secret"
"""


class Rangers(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.server.alerts.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


class Divided(Site):
    def play(self, port):
        self.up("--nodes", "3")
        self.stop()
        settings = self.folder / "soundfix.toml"
        patient = settings.read_text().replace("[log]\n", f"[log]\nelection_timeout_ms = {PATIENT_MS}\n")
        settings.write_text(patient + SETTINGS.format(port=port))
        (self.folder / "rangers.secret").write_bytes(b"whsec_" + base64.b64encode(bytes(32)))
        scenario = replace(SCENARIOS["fernmoor"], num_arrays=ARRAYS, duration_s=DURATION_S)
        calibrated.make(scenario, SEED, cache := self.folder / "calibration.pickle")
        calibrated.store(Path(self.nodes[0]["dir"]), scenario, SEED, start_s := time.time() + LEAD_S, cache)
        world = [f"--seed={SEED}", f"--arrays={ARRAYS}", f"--duration={DURATION_S}", f"--start={start_s}"]
        player = [sys.executable, "-m", "soundfix", "simulate", "fernmoor", *world]
        urls = [node["url"] for node in self.nodes]
        playing = self.start([*player, "--token=" + self.tokens["device"], "--to", *urls])
        self.up()
        assert playing.wait() == 0
        # On a slow machine the division outlasts the forest, so the cells are given sounds of their own.
        eventually(self.is_divided)
        self.send_again(self.lines("/v1/reports"), is_new=True)

    def is_divided(self):
        cells = self.ask("/v1/status").get("cells", ())
        return len(cells) >= 3 and cells[0]["arrays"] == 0 and all(cell["serving"] for cell in cells)

    def cells_publishing_after(self, cursor):
        return {cell_of(line["event"]) for line in self.feed() if int(line["cursor"]) > int(cursor)}

    def stop(self):
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            process.communicate()
        self.processes = []

    def ask(self, path, body=None, method=None, node=0):
        answer = self.call(self.nodes[node], path, "admin", body and json.dumps(body).encode(), method)
        return json.loads(answer or "null")

    def lines(self, path, node=0):
        return [json.loads(line) for line in self.call(self.nodes[node], path, "admin").splitlines()]

    def feed(self):
        """Returns every line so far."""
        end, lines = self.ask("/v1/status")["cursor"], []
        headers = {"Authorization": f"Bearer {self.tokens['admin']}"}
        request = urllib.request.Request(self.nodes[0]["url"] + "/v1/feed?after=0", headers=headers)
        with LOOPBACK_ONLY.open(request, timeout=10) as stream:
            while not lines or lines[-1]["cursor"] != end:
                if (text := stream.readline()).startswith(b'data: {"event"'):
                    lines.append(json.loads(text[6:]))
        return lines

    def at_rest(self, read):
        """Returns the feed, and what was read while no line was added to it."""

        def attempt():
            feed, answer = self.feed(), read()
            return feed[-1]["cursor"] == self.ask("/v1/status")["cursor"] and (feed, answer)

        return eventually(attempt)

    def every(self, name, query=""):
        """Returns the items of every page, asking each node in turn."""
        items, page = [], ""
        while page is not None:
            answer = self.ask(f"/v1/{name}?limit=7&{query}{page}", node=len(items) % 3)
            items += answer[name]
            page = answer["next"] and f"&page={answer['next']}"
        return items

    def send_again(self, reports, is_new):
        """Sends ten seconds of the reports, as repeats or as those of the same sounds made just now."""
        until_s = reports[len(reports) * 9 // 10]["received"]
        last = [each for each in reports if until_s - 10 < each["received"] <= until_s]
        if is_new:
            later_s = time.time() - until_s
            last = [each | {"time": each["time"] + later_s, "seq": each["seq"] + 1000} for each in last]
        body = "\n".join(map(json.dumps, last)).encode()
        answer = eventually(lambda: self.call(self.nodes[1], "/v1/reports", "device", body))
        assert json.loads(answer)["accepted"] == len(last)

    @contextlib.contextmanager
    def without_cell(self, cell):
        """Pauses every replica of one cell."""
        children = (each for node in self.nodes for each in psutil.Process(node["pid"]).children())
        replicas = [each for each in children if f'"number":{cell},' in " ".join(each.cmdline())]
        assert len(replicas) == 3
        try:
            for replica in replicas:
                os.kill(replica.pid, signal.SIGSTOP)
            yield
        finally:
            for replica in replicas:
                os.kill(replica.pid, signal.SIGCONT)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    site = Divided(tmp_path_factory.mktemp("divided") / "site")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Rangers) as rangers:
        site.alerts = rangers.alerts = []
        threading.Thread(target=rangers.serve_forever, daemon=True).start()
        try:
            site.play(rangers.server_port)
            eventually(lambda: site.cells_publishing_after(0) >= {1, 2})
            yield site
        finally:
            site.stop()
            rangers.shutdown()


def newest_of(feed):
    return {line["event"]: line for line in feed}


def live(feed):
    return [line for line in newest_of(feed).values() if line["status"] != "retracted"]


def test_history_has_each_live_event_once_in_order_and_as_the_feed_gave_it(site):
    feed, (oldest, newest) = site.at_rest(
        lambda: (site.every("events"), site.every("events", "order=newest"))
    )
    assert {line["event"]: line for line in oldest} == newest_of(live(feed))
    assert len(oldest) == len(live(feed))
    assert [line["time"] for line in oldest] == sorted(line["time"] for line in oldest)
    assert newest == oldest[::-1]


def test_an_id_finds_its_event_and_one_of_no_cell_finds_none(site):
    names = list(newest_of(site.feed()))[::5]
    feed, found = site.at_rest(lambda: [site.ask(f"/v1/events/{name}", node=1) for name in names])
    assert found == [newest_of(feed)[name] for name in names]
    for name in (make_id("e", 1 << 52), make_id("e", 900 << 52), "ezzzzzzzzzzzz"):
        with pytest.raises(urllib.error.HTTPError, match="404"):
            site.ask(f"/v1/events/{name}")


def test_a_box_gives_just_the_events_in_it(site):
    located = sorted((line for line in live(site.feed()) if "x" in line), key=lambda line: line["x"])
    east_m, frame = located[len(located) // 2]["x"] + 0.001, located[0]["frame"]
    feed, found = site.at_rest(lambda: site.every("events", f"frame={frame}&bbox=-1e6,-1e6,{east_m},1e6"))
    inside = {line["event"] for line in live(feed) if line.get("x", 1e9) < east_m}
    assert {line["event"] for line in found if "x" in line} == inside


def test_incidents_carry_the_feeds_cursors_and_a_mark_covers_what_the_ranger_saw(site):
    feed, incidents = site.at_rest(lambda: site.every("incidents"))
    names = {line["incident"] for line in live(feed) if "incident" in line}
    assert sorted(each["incident"] for each in incidents) == sorted(names)
    for incident in incidents:
        own = [line for line in newest_of(feed).values() if line.get("incident") == incident["incident"]]
        last = max(own, key=lambda line: int(line["cursor"]))
        assert (incident["cursor"], incident["published"]) == (last["cursor"], last["published"])
        assert incident.get("delayed", False) == all(line["delayed"] for line in own if "x" in line)
    incident = next(each for each in incidents if cell_of(each["incident"]))
    path = f"/v1/incidents/{incident['incident']}"
    joined = next(int(line["cursor"]) for line in feed if line["event"] == incident["last_event"])
    site.ask(path + "/mark", {"verdict": "seen", "cursor": str(joined - 1)}, "PUT")
    assert "mark" not in site.ask(path, node=1)
    site.ask(path + "/mark", {"verdict": "confirmed", "cursor": str(joined)}, "PUT")
    assert site.ask(path, node=2)["mark"]["verdict"] == "confirmed"


def test_rangers_are_told_of_each_cells_incidents_by_an_opening(site):
    wanted = {each["incident"] for each in site.every("incidents", "kind=gunshot,chainsaw")}
    assert {cell_of(name) for name in wanted} >= {1, 2}
    eventually(lambda: wanted <= {alert["data"]["incident"] for alert in site.alerts})
    firsts = {alert["data"]["incident"]: alert["type"] for alert in reversed(site.alerts)}
    assert {firsts[name] for name in wanted} == {"incident.opened"}


def test_an_epoch_has_each_array_once_and_is_the_same_on_every_node(site):
    in_force = site.ask("/v1/status")["epoch"]
    for epoch in range(1, in_force + 1):
        first, *others = (site.lines(f"/v1/calibration?epoch={epoch}", node) for node in range(3))
        assert len({line["array"] for line in first}) == len(first) == ARRAYS
        assert len({(line["epoch"], line["published"]) for line in first}) == 1
        assert first[0]["epoch"] == epoch and others == [first, first]
    assert site.lines("/v1/calibration")[0]["epoch"] >= in_force
    assert site.ask("/v1/restated?epoch=0")["restated"]
    assert not site.ask(f"/v1/restated?epoch={in_force}")["restated"]
    with pytest.raises(urllib.error.HTTPError, match="404"):
        site.ask(f"/v1/calibration?epoch={in_force + 1000}")


def test_the_export_has_each_report_once_in_order_of_receipt(site):
    reports = site.lines("/v1/reports")
    keys = [(each["array"], each["boot"], each["seq"]) for each in reports]
    assert len(set(keys)) == len(keys)
    assert set(keys) >= {tuple(report) for line in site.feed() for report in line.get("reports", ())}
    received_s = [each["received"] for each in reports]
    assert received_s == sorted(received_s)
    since_s, until_s = received_s[len(reports) // 4], received_s[-len(reports) // 4]
    part = site.lines(f"/v1/reports?since={since_s}&until={until_s}", node=1)
    assert part == [each for each in reports if since_s <= each["received"] < until_s]


def test_status_condition_and_metrics_count_each_array_once(site):
    status, condition = site.ask("/v1/status"), site.ask("/v1/condition")
    assert sum(status["arrays"].values()) == sum(cell["arrays"] for cell in status["cells"]) == ARRAYS
    assert all(cell["serving"] and len(cell["replicas"]) == 3 for cell in status["cells"])
    assert condition["working"] + len(condition["silent"]) == status["arrays"]["calibrated"]
    families = list(text_string_to_metric_families(site.call(site.nodes[0], "/metrics", "viewer").decode()))
    samples = {family.name: family.samples for family in families}
    assert len(samples) == len(families)
    assert sum(sample.value for sample in samples["soundfix_arrays_by_state"]) == ARRAYS
    assert {sample.labels["cell"] for sample in samples["soundfix_cell_stored_reports"]} >= {"1", "2"}


def test_a_retired_array_is_back_once_it_reports_to_its_cell(site):
    last = site.lines("/v1/reports")[-1]
    assert site.ask("/v1/retired", {"arrays": [last["array"]]}) == {"arrays": [last["array"]]}
    assert sum(site.ask("/v1/status", node=1)["arrays"].values()) == ARRAYS - 1
    beat = {"array": last["array"], "boot": last["boot"], "seq": last["seq"] + 99, "kind": "heartbeat"}
    assert site.ask("/v1/reports", beat | {"time": last["time"] + 30})["accepted"] == 1
    assert site.ask("/v1/retired", node=2) == {"arrays": []}


def test_a_withdrawal_reaches_every_cell_that_used_the_array(site):
    def cells_using(array, feed):
        using = (line for line in live(feed) if any(name == array for name, _, _ in line.get("reports", ())))
        return {cell_of(line["event"]) for line in using}

    feed = site.feed()
    array = max(
        (line["array"] for line in site.lines("/v1/calibration")), key=lambda a: len(cells_using(a, feed))
    )
    assert len(cells_using(array, feed)) >= 2
    withdrawal = site.ask("/v1/withdrawals", {"array": array, "since": 1})
    assert all(each.get("withdrawn") for each in site.lines("/v1/reports", 1) if each["array"] == array)
    eventually(lambda: site.ask("/v1/withdrawals", node=2)["withdrawals"][0]["done"])
    assert not cells_using(array, site.every("events"))
    site.ask(f"/v1/withdrawals/{withdrawal['id']}", method="DELETE")
    assert not any(each.get("withdrawn") for each in site.lines("/v1/reports", 1))


def test_a_read_that_needs_a_dead_cell_names_it_and_the_others_go_on(site):
    events = {cell_of(line["event"]): line for line in site.feed()}
    with site.without_cell(2):
        for path in (f"/v1/events/{events[2]['event']}", "/v1/incidents", "/v1/reports", "/v1/calibration"):
            with pytest.raises(urllib.error.HTTPError, match="503") as refusal:
                site.ask(path)
            assert b"cell 2 " in refusal.value.read()
        assert site.ask(f"/v1/events/{events[1]['event']}")["event"] == events[1]["event"]
        assert (
            site.ask(f"/v1/events?frame={live(events.values())[0]['frame']}&bbox=9e5,9e5,1e6,1e6")["events"]
            == []
        )
        status = site.ask("/v1/status")
        assert [cell["cell"] for cell in status["cells"] if not cell["serving"]] == [2]
        assert status["arrays"]["unknown"] == status["cells"][2]["arrays"] > 0
    eventually(lambda: site.ask("/v1/incidents"))


def test_a_restore_brings_back_every_cell_as_it_was_and_the_site_goes_on(site, tmp_path):
    def take():
        (tmp_path / "backup").unlink(missing_ok=True)
        return back_up(site.folder, None, tmp_path / "backup")

    feed, held = site.at_rest(take)
    assert (held.num_lines, held.num_cells) == (len(feed), len(site.ask("/v1/status")["cells"]))
    reports, calibration = site.lines("/v1/reports"), site.lines("/v1/calibration?epoch=3")
    site.send_again(reports, is_new=True)
    eventually(lambda: site.cells_publishing_after(feed[-1]["cursor"]))
    seen = site.ask("/v1/status")
    site.stop()
    restore(tmp_path / "backup", site.folder, None, True)
    site.up()

    assert eventually(lambda: site.lines("/v1/reports")) == reports
    assert eventually(lambda: site.lines("/v1/calibration?epoch=3", node=1)) == calibration
    assert site.ask("/v1/status")["epoch"] > seen["epoch"]
    site.send_again(reports, is_new=False)
    assert site.lines("/v1/reports", node=2) == reports
    site.send_again(reports, is_new=True)
    eventually(lambda: site.every("events", f"since={seen['now']}"))
    eventually(lambda: site.cells_publishing_after(seen["cursor"]) >= {1, 2})
    assert site.feed()[: len(feed)] == feed
    eventually(lambda: not list(site.folder.glob("*/restored-cells/*")))


def test_a_backup_that_would_lack_a_cell_is_neither_written_nor_restored(site, tmp_path):
    site.stop()
    assert back_up(site.folder, None, tmp_path / "whole").num_cells >= 3
    for node in site.nodes:
        shutil.rmtree(Path(node["dir"]) / "cells/1")
    with pytest.raises(InputError, match="cell 1 cannot be copied"):
        back_up(site.folder, None, tmp_path / "part")
    assert [path.name for path in tmp_path.iterdir()] == ["whole"]
    export_archive(Path(site.nodes[0]["dir"]) / "archive.sqlite", tmp_path / "root")
    with pytest.raises(InputError, match="lacks cell 1"):
        restore(tmp_path / "root", tmp_path / "new", None, False)
