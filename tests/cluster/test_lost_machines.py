"""Whole nodes are lost for good while reports arrive: one replica, and then most of them."""

import contextlib
import itertools
import json
import os
import re
import signal
import threading
import time
import tomllib

from soundfix.cluster.backup.stopped import read_set_aside
from soundfix.cluster.files.settings import SETTINGS_FILE, render_settings, render_table
from soundfix.cluster.launcher import Plan, _lay_out
from soundfix.cluster.ports import Ports
from soundfix.formats.times import parse_time
from tests.cluster.folders import invoke, refusal, soundfix
from tests.cluster.sites import eventually


def start(site, zones, **log):
    """Starts a node in each of these zones. The first three are the replicas."""
    with Ports() as ports:
        table = tomllib.loads(render_settings(_lay_out(Plan(site.folder, len(zones), 3), ports)))
    for node, zone in zip(table["nodes"], zones, strict=True):
        node["zone"] = zone
    site.folder.mkdir()
    (site.folder / SETTINGS_FILE).write_text(render_table(table | {"log": log}))
    site.up()
    return site.nodes


@contextlib.contextmanager
def reports_to(site, node, array):
    """Yields, for each report that is acknowledged until the block ends, when that was."""
    acknowledged, ending = {}, threading.Event()

    def keep_sending():
        for seq in itertools.takewhile(lambda _: not ending.wait(0.05), itertools.count()):
            report = {"array": f"{array}{seq % 20}", "boot": 1, "seq": seq, "time": time.time()}
            body = json.dumps(report | {"reliability": 0, "kind": "other"}).encode()
            with contextlib.suppress(OSError):
                if json.loads(site.call(node, "/v1/reports", "device", body))["accepted"]:
                    acknowledged[report["array"], seq] = time.time()

    (sender := threading.Thread(target=keep_sending)).start()
    try:
        eventually(lambda: len(acknowledged) >= 20)
        yield acknowledged
    finally:
        ending.set()
        sender.join()


def stored(site, node):
    reports = map(json.loads, eventually(lambda: site.call(node, "/v1/reports", "admin")).splitlines())
    names = [(each["array"], each["seq"]) for each in reports]
    assert len(names) == len(set(names))
    return set(names)


def until_replicas(site, *nodes):
    def agrees(node):
        status = json.loads(site.call(node, "/v1/status", "viewer"))
        is_named = sorted(status["replicas"]["names"]) == [each["name"] for each in nodes]
        return is_named and not site.why_not_ready(node)

    eventually(lambda: all(map(agrees, nodes)))


def test_a_spare_in_its_own_zone_takes_a_dead_replicas_vote_and_archive(site):
    n1, n2, n3, n4, n5 = start(site, "aabab", replace_after_s=10.0)
    with reports_to(site, n4, "a") as acknowledged:
        site.kill(n3)
        until_replicas(site, n1, n2, n5)
        for node in (n1, n2, n4, n5):
            site.kill(node)
        site.restart(n1, n2, n4, n5)
        site.restart(n3)
        until_replicas(site, n1, n2, n5)
        said = invoke("status", "--dir", site.folder).output
        site.kill(n1)
        count = len(acknowledged)
        eventually(lambda: len(acknowledged) > count + 10)
    assert "Replicas, 3 of 3: n1, n2, n5." in said
    assert "n3 ceased to be a replica, because it had not voted" in said and "n5 became a replica" in said
    for node in (n5, n3):
        assert acknowledged.keys() <= stored(site, node)


def go_on_without_the_first_two(site, survivors):
    """Gives the command that the smaller data centre's replica names, and returns the time that it prints."""
    options = "--without n1 --without n2 --accept-loss"
    eventually(lambda: f"`soundfix recover {options}`" in site.why_not_ready(survivors[0]))
    eventually(lambda: all("majority" in site.why_not_ready(node) for node in survivors))
    command = ("recover", "--settings", site.folder / SETTINGS_FILE, *options.split())
    assert "--accept-loss" in refusal(*command[:-1])
    return parse_time(re.search(r"which ends at (\S+)\.", soundfix(*command))[1])


def assert_all_rejoin(site, kept):
    """n1 and n2 are a majority of the old replicas, and are offered reports from their first moment."""
    n1, n2, n3, *_ = site.nodes
    with reports_to(site, n1, "b") as returned, reports_to(site, n3, "c") as since:
        until_replicas(site, n1, n2, n3)
    for node in (n1, n2, n3):
        assert since.keys() | returned.keys() <= (now := stored(site, node))
        assert {each for each in now if each[0].startswith("a")} == kept


def test_one_command_goes_on_from_a_lagging_replica_and_says_from_when_reports_are_missing(site):
    n1, n2, n3 = start(site, "aab")
    with reports_to(site, n1, "a") as acknowledged:
        shared = stored(site, n3)
        site.kill(n3)
        count = len(acknowledged)
        eventually(lambda: len(acknowledged) > count + 20)
    for node in (n1, n2):
        site.kill(node)
    n3["pid"] = site.start(n3["command"]).pid
    kept_until_s = go_on_without_the_first_two(site, [n3])
    site.kill(n3)
    site.restart(n3)
    kept = stored(site, n3)
    assert shared <= kept and acknowledged.keys() - kept
    assert all(acknowledged[each] > kept_until_s for each in acknowledged.keys() - kept)
    for node in (n1, n2):
        site.start(node["command"])
    assert_all_rejoin(site, kept)
    (given_up,) = read_set_aside([site.folder / "n1"])
    assert given_up.state.next_report_id >= len(acknowledged)


def test_running_nodes_go_on_without_the_larger_data_centre_which_acknowledges_nothing_when_it_wakes(site):
    n1, n2, n3, n4 = start(site, "aabb")
    options = ("--without", "n1", "--without", "n2", "--accept-loss")
    assert "n1 is running" in refusal("recover", "--settings", site.folder / SETTINGS_FILE, *options)
    try:
        with reports_to(site, n4, "a") as acknowledged:
            for node in (n1, n2):
                os.killpg(node["pid"], signal.SIGSTOP)
            go_on_without_the_first_two(site, [n3, n4])
            until_replicas(site, n3, n4)
            count = len(acknowledged)
            eventually(lambda: len(acknowledged) > count + 10)
        kept = stored(site, n3)
        assert acknowledged.keys() <= kept
    finally:
        for node in (n1, n2):
            os.killpg(node["pid"], signal.SIGCONT)
    assert_all_rejoin(site, kept)
