"""Whole sites as their users run them: `soundfix up`, `cluster.json`, signals and HTTP."""

import json
import os
import shutil
import signal
import sys
from pathlib import Path

from soundfix.cluster.ports import Ports
from tests.support.cluster.logs import PATIENT_MS
from tests.support.cluster.sites import eventually, group_is_gone


def test_one_node_stops_cleanly_and_resumes_with_its_tokens_and_reports(site):
    site.up_on_any_ports()
    tokens = site.tokens
    site.report(site.nodes[0])
    assert (site.folder / "cluster.json").stat().st_mode & 0o777 == 0o600
    holders = [
        p.name for p in site.folder.rglob("*") if p.is_file() and tokens["admin"].encode() in p.read_bytes()
    ]
    assert holders == ["cluster.json"]

    site.launcher.send_signal(signal.SIGINT)
    assert site.launcher.wait() == 0
    eventually(lambda: group_is_gone(site.nodes[0]["pid"]))
    site.up()
    assert site.tokens == tokens
    site.assert_every_report_is_kept_once()


def test_three_nodes_keep_every_report_through_a_pause_a_power_cut_and_lost_disks(site):
    site.up_on_any_ports("--nodes", "3")
    n1, n2, n3 = site.nodes
    site.report(n1)
    os.killpg(n1["pid"], signal.SIGSTOP)
    site.report(n2)
    os.killpg(n1["pid"], signal.SIGCONT)

    # From the restart on, the log is trimmed so soon that a lost archive can only come from a peer.
    settings = site.folder / "soundfix.toml"
    tuned = f"[log]\nkeep_s = 0.3\nelection_timeout_ms = {PATIENT_MS}\n"
    settings.write_text(settings.read_text().replace("[log]\n", tuned))
    site.report(n3)
    for node in site.nodes:
        site.kill(node)
    shutil.rmtree(n3["dir"])
    site.restart(*site.nodes)
    site.report(n3)
    site.assert_every_report_is_kept_once()

    # The node's own process alone: its children must not outlive it.
    os.kill(n1["pid"], signal.SIGKILL)
    eventually(lambda: group_is_gone(n1["pid"]))
    site.report(n2)
    # A node that has had to copy an archive also has an empty folder for segments.
    for path in filter(Path.is_file, Path(n1["dir"]).glob("archive.sqlite*")):
        path.write_bytes(b"\xa5" * path.stat().st_size)
    site.restart(n1)
    site.report(n1)
    site.assert_every_report_is_kept_once()

    # Most disks: the operator begins again from the one archive that is left.
    cursor = json.loads(eventually(lambda: site.call(n2, "/v1/status", "viewer")))["cursor"]
    for node in site.nodes:
        site.kill(node)
    for node in (n1, n3):
        shutil.rmtree(node["dir"])
    recover = ["recover", "--settings", str(settings), "--from-archive", "n2"]
    assert site.start([sys.executable, "-m", "soundfix", *recover]).wait() == 0
    site.restart(*site.nodes)
    site.report(n1)
    site.assert_every_report_is_kept_once()
    assert int(json.loads(eventually(lambda: site.call(n3, "/v1/status", "viewer")))["cursor"]) > int(cursor)


def test_the_status_gives_the_addresses_that_up_has_chosen(site):
    site.up("--nodes", "3")
    first_urls = [node["url"] for node in site.nodes]
    site.launcher.send_signal(signal.SIGINT)
    assert site.launcher.wait() == 0
    with Ports() as taken:
        taken.claim("127.0.0.1", int(first_urls[0].rpartition(":")[2]))
        site.up()
    urls = [node["url"] for node in site.nodes]
    assert eventually(lambda: json.loads(site.call(site.nodes[1], "/v1/status", "viewer")))["urls"] == urls
    assert urls != first_urls
