"""Whole nodes that have lost a voter go on after one command, and keep every report that any confirmed."""

import contextlib
import json
import shutil
import sys
import threading
import time
from pathlib import Path

import pytest
import uvloop
from msgspec.structs import replace

from bench.ports import lay_out, ports_for_a_site
from bench.promises import distant
from soundfix.cluster.files.origin import ARCHIVE_FILE, ETCD_FOLDER, load_origin
from soundfix.cluster.files.settings import LOOPBACK, SETTINGS_FILE, load_settings, render_settings
from soundfix.cluster.quorum.copied_folder import note_current
from soundfix.cluster.quorum.etcd_member import raft_url
from soundfix.formats.frames import encode_frames
from soundfix.store.archive.writer import install
from soundfix.store.recovery.archive_files import export_state, read_state
from soundfix.store.uplink_file import HOLD_FILE, Uplink, UplinkFile
from tests.support.cluster.folders import invoke, soundfix
from tests.support.cluster.members import member_urls, trim_on_disk
from tests.support.cluster.sites import eventually, group_is_gone
from tests.support.store.ledgers import report


def without(site, name, *options):
    return "recover", "--settings", site.folder / SETTINGS_FILE, "--without", name, *options


def start(site, *nodes):
    for node in nodes:
        node["pid"] = site.start(node["command"]).pid


def until_advised(site, nodes, command):
    for node in nodes:
        eventually(lambda node=node: f"`soundfix recover {command}`" in site.why_not_ready(node))


def until_all_kept(site, nodes):
    site.nodes = nodes
    for node in nodes:
        eventually(
            lambda node=node: len(site.call(node, "/v1/reports", "admin").splitlines()) >= len(site.sent)
        )
    site.assert_every_report_is_kept_once()


def make_changes(site, node):
    """Returns what says whether another node has them."""
    tie = b"array,lat,lon\na1,-2.33311,34.83321\n"
    eventually(lambda: site.call(node, "/v1/ties", "admin", tie, method="PUT"))
    issued = json.loads(eventually(lambda: site.call(node, "/v1/tokens", "admin", b'{"role": "admin"}')))
    return lambda other: all(
        wanted in site.call(other, path, "admin")
        for path, wanted in (("/v1/ties", b"34.83321"), ("/v1/tokens", issued["id"].encode()))
    )


def test_one_of_two_voters_dies_before_the_third_replica_is_back(site):
    site.up("--nodes", "4")
    n1, n2, n3, worker = site.nodes
    site.report(n3)
    site.kill(n3)
    site.report(n1)
    soundfix(*without(site, "n3"))
    site.report(n1)
    site.kill(n1)
    start(site, n3)
    until_advised(site, [n2, n3], "--without n1")
    soundfix(*without(site, "n1"))
    for node in (n2, n3, worker):
        site.report(node)
    until_all_kept(site, [n2, n3, worker])
    for node in (n2, n3):
        site.kill(node)
    site.restart(n2, n3)
    site.restart(n1)
    until_all_kept(site, [n1, n2, n3, worker])


def test_a_last_voter_whose_log_has_moved_on_from_its_archive_copies_a_later_one_first(site):
    site.up("--nodes", "3")
    n1, n2, n3 = site.nodes
    own, other = (site.folder / name / ARCHIVE_FILE for name in ("n2", "n3"))
    site.report(n1)
    eventually(lambda: read_state(own).next_report_id)
    export_state(own, old := own.with_name("old"))
    for _ in range(3):
        site.report(n1)
    eventually(lambda: read_state(other).next_report_id == len(site.sent))
    site.kill(n3)
    soundfix(*without(site, "n3"))
    uvloop.run(trim_on_disk(load_settings(site.folder / SETTINGS_FILE), "n2", read_state(other).position))
    site.report(n1)
    for node in (n1, n2):
        site.kill(node)
    install(old, own)  # It is as if n2's own process had hung since then, while its member voted on.
    start(site, n2, n3)
    until_advised(site, [n2, n3], "--without n1")
    soundfix(*without(site, "n1"))
    site.report(n3)
    until_all_kept(site, [n2, n3])


def test_a_report_that_only_a_dead_replica_had_is_given_up_only_knowingly_and_comes_back_with_it(site):
    site.up("--nodes", "3")
    n1, n2, n3 = site.nodes
    site.report(n1)
    site.assert_every_report_is_kept_once()
    site.kill(n3)
    site.report(n1)
    for node in (n1, n2):
        site.kill(node)
    shutil.rmtree(site.folder / "n2")
    start(site, n2, n3)
    until_advised(site, [n2, n3], "--without n1 --accept-loss")
    assert "add --accept-loss" in invoke(*without(site, "n1")).output
    soundfix(*without(site, "n1", "--accept-loss"))
    site.report(n2)
    assert len(eventually(lambda: site.call(n2, "/v1/reports", "admin")).splitlines()) == 2
    site.restart(n1)
    until_all_kept(site, [n1, n2, n3])


@pytest.mark.parametrize("only_logged", [False, True])
def test_replicas_that_went_back_to_a_replaced_history_stop_for_the_later_one_and_nothing_is_lost(
    site, only_logged
):
    """The two must resume, since all that they can see is what a power cut beside a dead n3 leaves."""
    site.up("--nodes", "3")
    n1, n2, n3 = site.nodes
    site.report(n3)
    site.kill(n3)
    soundfix(*without(site, "n3"))
    for node in (n1, n2):
        site.kill(node)
    folder = site.folder / "n2"
    snapshot = shutil.copytree(folder, site.folder / "snapshot")
    start(site, n2, n3)
    until_advised(site, [n2, n3], "--without n1")
    soundfix(*without(site, "n1"))
    site.report(n3)
    for node in (n2, n3):
        site.kill(node)
    if only_logged:  # n3 was killed before it had archived anything of the later history.
        archive = site.folder / "n3" / ARCHIVE_FILE
        for suffix in ("-wal", "-shm"):  # A dying thread can still hold the index of the deleted writes.
            archive.with_name(ARCHIVE_FILE + suffix).unlink(missing_ok=True)
        assert read_state(archive).position == load_origin(archive.parent).base
    shutil.rmtree(folder)
    note_current(snapshot.rename(folder) / ETCD_FOLDER)  # A snapshot of a whole disk is not known as a copy.
    site.restart(n1, n2)
    site.report(n1)
    has_changes = make_changes(site, n1)
    start(site, n3)
    until_advised(site, [n3], "--from-archive n3")
    for node in (n1, n2):
        eventually(lambda node=node: "must not serve again" in site.why_not_ready(node))
    for node in site.nodes:
        site.kill(node)
    soundfix("recover", "--settings", site.folder / SETTINGS_FILE, "--from-archive", "n3")
    start(site, n1, n2)
    for node in (n1, n2):
        eventually(lambda node=node: "and n3 may hold the newest" in site.why_not_ready(node))
    site.restart(n3)
    until_all_kept(site, [n1, n2, n3])
    eventually(lambda: has_changes(n3))


def on_other_machines(site, folder):
    """Returns the nodes of the site with other addresses. Only n1 keeps its disk."""
    settings, free = load_settings(site.folder / SETTINGS_FILE), iter(ports_for_a_site())
    shutil.copytree(settings.keys, folder / "keys")
    keys = ("port", "peer_port", "etcd_port", "etcd_peer_port")
    nodes = [replace(each, **{key: next(free) for key in keys}) for each in settings.nodes]
    nodes[1:] = [replace(each, dir=folder / each.name) for each in nodes[1:]]
    (path := folder / SETTINGS_FILE).write_text(render_settings(nodes, settings.http))
    command = [sys.executable, "-m", "soundfix", "node", "--settings", str(path), "--name"]
    return [{"url": f"http://{each.address(each.port)}", "command": [*command, each.name]} for each in nodes]


@contextlib.contextmanager
def link_mended(monkeypatch, *folders):
    """Passes calls for n1's peer port in the first settings on to that in the second."""
    old, new = (load_settings(folder / SETTINGS_FILE).node("n1").peer_port for folder in folders)
    monkeypatch.setattr(distant, "_BEHIND_PROXY", LOOPBACK)
    serving = distant.Proxy().serve({old: new}, stopping := threading.Event())
    threading.Thread(target=uvloop.run, args=[serving], daemon=True).start()
    try:
        yield
    finally:
        stopping.set()


@pytest.mark.parametrize("at_contact", ["running", "starting"])
def test_replicas_that_ran_on_behind_a_broken_link_give_the_recovered_site_their_reports(
    site, tmp_path, monkeypatch, at_contact
):
    site.up("--nodes", "3")
    n1, *cut_off = site.nodes
    site.report(n1)
    issued = json.loads(eventually(lambda: site.call(n1, "/v1/tokens", "admin", b'{"role": "viewer"}')))
    site.assert_every_report_is_kept_once()
    site.kill(n1)
    site.report(cut_off[0])
    recovered = on_other_machines(site, folder := tmp_path / "recovered")
    soundfix("recover", "--settings", folder / SETTINGS_FILE, "--from-archive", "n1")
    site.restart(*recovered)
    for node in (*recovered, *cut_off):
        site.report(node)
    eventually(
        lambda: site.call(cut_off[0], f"/v1/tokens/{issued['id']}", "admin", method="DELETE") is not None
    )
    assert issued["id"].encode() in site.call(recovered[0], "/v1/tokens", "admin")
    has_changes = make_changes(site, cut_off[1])
    if at_contact == "starting":
        for node in cut_off:
            site.kill(node)
        (frame,) = encode_frames([report(seq=len(site.sent), time=time.time())])
        with contextlib.closing(UplinkFile(site.folder / "n3" / HOLD_FILE)) as held:
            held.change((), {Uplink("mqtt/radio", "a1", frame): time.time()}, {})
        site.sent.add(len(site.sent))
    with link_mended(monkeypatch, site.folder, folder):
        if at_contact == "starting":
            start(site, *cut_off)
        eventually(lambda: all(group_is_gone(node["pid"]) for node in cut_off))
    site.nodes = recovered
    site.assert_every_report_is_kept_once()
    assert issued["id"].encode() not in site.call(recovered[0], "/v1/tokens", "admin")
    assert has_changes(recovered[0])


def until_voters(site, *nodes):
    settings = load_settings(site.folder / SETTINGS_FILE)
    wanted = {raft_url(settings.node(node["name"])) for node in nodes}
    eventually(lambda: uvloop.run(member_urls(settings, voters=True)) == wanted)


def test_a_substitute_goes_on_with_a_spare_after_every_listed_replica_has_died(site):
    lay_out(site.folder, 5)
    settings = load_settings(path := site.folder / SETTINGS_FILE)
    nodes = [
        replace(node, dir=Path(node.name), replica=number < 3) for number, node in enumerate(settings.nodes)
    ]
    soon = render_settings(nodes).replace("[log]\n", "[log]\ntake_vote_after_s = 2\n", 1)
    path.write_text(soon)
    site.up()
    n1, n2, n3, n4, n5 = site.nodes
    site.report(n3)
    site.kill(n3)
    until_voters(site, n1, n2, n4)
    eventually(
        lambda: "The running replicas are n1, n2, n4." in invoke("status", "--dir", site.folder).output
    )
    site.report(n4)
    site.kill(n5)
    site.kill(n1)
    until_voters(site, n2, n4)
    site.report(n2)
    site.kill(n2)
    start(site, n5)
    until_advised(site, [n4], "--without n2")
    soundfix(*without(site, "n2"))
    site.report(n5)
    for node in (n4, n5):
        site.kill(node)
    site.restart(n4, n5)
    until_all_kept(site, [n4, n5])
    site.restart(n1)
    until_voters(site, n1, n4, n5)
    site.restart(n2, n3)
    until_all_kept(site, [n1, n2, n3, n4, n5])
