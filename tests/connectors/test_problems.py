"""Those who run a site, and its rangers, are told when it is broken, and when it is well again."""

import asyncio
import dataclasses
import json
import os
import re
import shutil
import time
from pathlib import Path
from zoneinfo import ZoneInfo

import msgspec
import numpy as np
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from soundfix.cli.main import main
from soundfix.cluster.backup.backups import BACKUP_MARK_FILE
from soundfix.cluster.files.settings import (
    HttpSettings,
    MqttSettings,
    NodeSettings,
    Settings,
    WebhookSettings,
)
from soundfix.connectors import dispatch, node_checks, problems
from soundfix.connectors.alert import Traits, Undelivered
from soundfix.connectors.locale import Locale
from soundfix.connectors.node_checks import NodeChecks
from soundfix.connectors.notices import Notifier
from soundfix.connectors.problems import Problem, Sign
from soundfix.connectors.tables import Destination, Table
from soundfix.model.calibration import CHANGE, Reason, State
from soundfix.site.backfill.ranges import STORED_DEBT, as_ranges, pack_ranges
from soundfix.site.parts.checkpoint import Checkpoint
from tests.support.connectors.alerts import count, site, until_placed  # noqa: F401
from tests.support.connectors.certificates import issue
from tests.support.connectors.outbox import DAY_S
from tests.support.connectors.waking_the_right_ranger import ask_for, phone  # noqa: F401
from tests.support.web.maps import Axes, beat
from tests.support.web.maps import calibration as calibration_of
from tests.support.web.scripted import Node, region, wait_for


@pytest.fixture
def prompt(monkeypatch):
    monkeypatch.setattr(dispatch, "_LOOK_EVERY_S", 0.05)
    monkeypatch.setattr(node_checks, "_CHECK_EVERY_S", 0.05)
    monkeypatch.setattr(Problem, "must_last_s", 0.0)


def titles(node):
    return {
        each["key"]: each["title"]
        for each in node.ask("GET", "/v1/problems", token="viewer").json["problems"]
    }


def status(node):
    return CliRunner().invoke(main, ["status", "--url", node.url, "--token", "viewer"])


def test_a_degraded_region_is_told_to_every_tool_once_and_so_is_its_end(site, phone, prompt):  # noqa: F811
    south, north = region("r1", box_m=(100, 100, 900, 900)), region("r2", box_m=(100, 1100, 900, 1900))
    down = replace(north, state="degraded", reason="unreachable")
    title = "Sounds may be missed or late in North: 1 region degraded (unreachable)"
    site.edit('name = "first",', 'name = "first", sections = ["Río Sur"],')
    with site.node() as node:
        until_placed(node)
        node.publish(regions=[south, north])
        assert status(node).exit_code == 0
        node.publish(regions=[south, down])
        wait_for(lambda: phone.titles == [title] and site.counts() == (0, 0, 1, 2))
        assert (site.event["title"], site.event["priority"]) == (title, 200)
        assert status(node).exit_code == 3 and title in status(node).output
    with site.node() as node:
        node.publish(regions=[south, north])
        wait_for(
            lambda: site.event["state"] == "resolved" and not site.tak.items and "OVER" in phone.titles[-1]
        )
        node.publish(regions=[replace(south, state="unconfirmed", reason="quiet"), north])
        wait_for(lambda: site.first.news == [("notice.began", "regions")])
    assert (
        site.ranger.all[0]["title"] == f"OVER: {title}"
        and "unconfirmed (quiet)" in site.first.all[0]["data"]["title"]
    )


def test_a_crowded_region_is_another_problem_than_a_quiet_one(site):  # noqa: F811
    south, north = region("r1", box_m=(100, 100, 900, 900)), region("r2", box_m=(100, 1100, 900, 1900))
    quiet = replace(south, state="unconfirmed", reason="quiet")
    with site.node() as node:
        until_placed(node)
        node.publish(regions=[quiet, replace(north, state="unconfirmed", reason="crowded")])
        found = titles(node)
    assert found["crowded"] == "Faint sounds may be missed among so many: 1 region crowded"
    assert found["unconfirmed"] == "Nothing shows that sounds are heard: 1 region unconfirmed (quiet)"


def test_status_shows_a_backlog_until_it_is_located_and_an_old_one_is_a_problem(site):  # noqa: F811
    def owe(arrays, age_s):
        owed = pack_ranges(as_ranges(STORED_DEBT, arrays, 0, 9, due_s=time.time() - age_s))
        node.decide(checkpoint=msgspec.msgpack.encode(Checkpoint(owed=owed)))
        wait_for(lambda: getattr(node.service.backlog(), "arrays", 0) == len(arrays))
        return status(node)

    with site.node() as node:
        until_placed(node)
        young, old, paid = owe([0, 1, 2], 20), owe([0, 1], 610), owe([], 0)
    assert young.exit_code == 0 and "Past reports of 3 of the arrays are still to be located" in young.output
    assert old.exit_code == 3 and "Past sounds have waited 10 min to be located" in old.output
    assert paid.exit_code == 0 and "Past" not in paid.output


class Clockwork:
    """A service whose time is set by hand, and a tool that keeps its notices."""

    def __init__(self, settings):
        self.time_s, self.values, self.notices = 0.0, {}, []
        self._destination = Destination([Table(settings, self, locale := Locale(zone=ZoneInfo("UTC")))])
        self.take_over = lambda: setattr(self, "notifier", Notifier(self, self._destination, "key", locale))
        self.take_over()

    def now_s(self):
        return self.time_s

    async def get_value(self, key):
        return self.values.get(key)

    async def put_value(self, key, value):
        self.values[key] = value

    async def notify(self, notice, *_):
        self.notices.append(("OVER: " * notice.over + notice.title, notice.revision))

    def live(self, minutes, num_silent):
        for _ in range(minutes):
            asyncio.run(self.notifier.update([Sign("silent")] * num_silent))
            self.time_s += 60


WARDEN = WebhookSettings(name="warden", url="", secret_file=Path(), notices=("arrays",))


@pytest.mark.parametrize("refused", [True, False])
def test_a_notice_that_a_tool_never_takes_holds_up_no_other(refused):
    class Choosy(Clockwork):
        traits = Traits()

        async def notify(self, notice, *others):
            if notice.title == "bad":
                raise Undelivered("it does not take that", refused=refused)
            await super().notify(notice, *others)

    clockwork = Choosy(replace(WARDEN, notices=("nodes",)))
    for minute in range(12):
        signs = [Sign("first", "bad"), *[Sign("second", "A node is down")] * (minute >= 5)]
        asyncio.run(clockwork.notifier.update(signs))
        clockwork.time_s += 60
    assert clockwork.notices == [("A node is down", 1)]


def test_a_problem_is_told_once_it_has_lasted_and_again_only_if_it_grows():
    clockwork = Clockwork(WARDEN)
    for minutes, num_silent in [
        (10, 50),
        (10, 0),
        (600, 4),
        (60, 5),
        (5, 0),
        (60, 5),
        (60, 30),
        (60, 2),
        (60, 6),
    ]:
        clockwork.live(minutes, num_silent)
        clockwork.take_over()
    clockwork.live(60, 0)
    told = ["4 arrays silent", "30 arrays silent", "6 arrays silent", "OVER: 6 arrays silent"]
    assert clockwork.notices == list(zip(told, range(1, 5), strict=True)) and not any(
        clockwork.values.values()
    )


def test_a_notice_waits_for_a_table_s_hours_and_one_that_is_over_by_then_is_dropped():
    clockwork = Clockwork(replace(WARDEN, hours="06:00-18:00"))
    for minutes, num_silent in [(60, 1), (60, 0), (230, 2)]:
        clockwork.live(minutes, num_silent)
    assert not clockwork.notices
    clockwork.live(20, 2)
    assert clockwork.notices == [("2 arrays silent", 1)]


def test_silent_moved_and_faulty_arrays_are_counted_and_never_named(tmp_path):
    with Node(tmp_path) as node:
        beat(node)
        calibration, changes = calibration_of(Axes("f1")), np.zeros(3, CHANGE)
        calibration.arrays["state"][:3] = State.SILENT
        changes["array"], changes["time_s"] = [3, 4, 5], time.time() - np.array([0, 0, 2 * DAY_S])
        changes["what"] = Reason.MOVED, Reason.REBOOTED, Reason.MOVED
        node.calibrate(dataclasses.replace(calibration, changes=changes))
        node.ask("POST", "/v1/retired", json.dumps({"arrays": node.service.roster.arrays.names[:1]}))
        node.ask("POST", "/v1/reports", '{"array":"secret"}', token="device")
        wait_for(lambda: "devices" in titles(node))
        assert titles(node) == {
            "silent": "2 arrays silent",
            "moved": "1 array found moved or turned in the last day",
            "devices": "1 device losing reports: `soundfix device-faults` says why",
        }


def test_a_node_s_disk_certificate_broker_and_backups_are_watched(tmp_path, prompt, monkeypatch):
    issue(tmp_path, "ca", to_day=3650)
    certificate, key = issue(tmp_path, "https", "127.0.0.1", from_day=-80, to_day=10)
    broker = MqttSettings(name="forest", server="chirpstack", host="127.0.0.1", ca=tmp_path / "ca.pem")
    settings = Settings(
        nodes=[NodeSettings(name="n1", dir=tmp_path)],
        http=HttpSettings(certificate=certificate, key=key),
        mqtt=(broker,),
    )
    usage, silent = shutil.disk_usage(tmp_path)._replace(free=1 << 30), ["forest"]
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    (mark := tmp_path / BACKUP_MARK_FILE).touch()
    os.utime(mark, (time.time() - 8 * DAY_S,) * 2)
    with Node(tmp_path, checks=NodeChecks(settings, settings.nodes[0], lambda: silent)) as node:
        wait_for(
            lambda: set(titles(node)) == {"disk/n1", "certificate/https.pem/n1", "broker/forest/n1", "backup"}
        )
        usage, silent = usage._replace(free=1 << 40), []
        mark.touch()
        issue(tmp_path, "https", "127.0.0.1", from_day=-60, to_day=30)
        wait_for(lambda: not titles(node))
        key.write_text("half written")
        wait_for(lambda: "still serves an earlier certificate" in titles(node).get("https/n1", ""))


def test_a_tool_that_fails_is_told_of_through_another(site, phone, prompt):  # noqa: F811
    ask_for(site, 'kinds = [], notices = ["nodes"]')
    site.ranger.status = 401
    with site.node() as node:
        until_placed(node)
        node.publish(node.line())
        wait_for(lambda: phone.titles == ["Alerts do not reach er: it answered 401"])
        site.ranger.status = None
        wait_for(lambda: len(phone.titles) == 2 and not titles(node))
    assert phone.titles[1].startswith("OVER")


def test_the_dashboard_asks_only_for_metrics_that_a_node_has(site):  # noqa: F811
    dashboard = json.loads((Path(__file__).parents[2] / "deploy" / "grafana.json").read_text())
    asked = {
        name
        for each in dashboard["panels"]
        for name in re.findall(r"soundfix_\w+", each["targets"][0]["expr"])
    }
    with site.node() as node:
        text = node.ask("GET", "/metrics").body.decode()
    assert {name.removesuffix("_bucket") for name in asked} <= set(re.findall(r"# TYPE (\w+)", text))


def test_a_first_device_token_that_nobody_has_limited_is_advised_against_and_then_a_problem(
    tmp_path, monkeypatch
):
    with Node(tmp_path) as node:
        assert "forge a shot" in status(node).output and "token" not in titles(node)
        monkeypatch.setattr(problems, "_UNLIMITED_S", -1.0)
        assert "forge a shot" in titles(node)["token"] and status(node).exit_code == 3
        (first,) = (each for each in node.ask("GET", "/v1/tokens").json["tokens"] if each["role"] == "device")
        node.ask("PATCH", f"/v1/tokens/{first['id']}", '{"arrays": ["oak"]}')
        assert "forge a shot" not in status(node).output
