"""Once disks are lost, a node may have records that the replicas lack."""

import shutil
import subprocess

from msgspec.structs import replace

from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.keys import certify
from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.files.settings import SETTINGS_FILE
from soundfix.cluster.quorum.backing import open_backing
from soundfix.store.archive_files import read_state
from tests.cluster.folders import invoke
from tests.cluster.logs import DEADLINE_S, until_waiting, write
from tests.cluster.sites import eventually
from tests.cluster.test_members import with_new_ports


def test_the_waiting_replicas_name_a_worker_that_has_the_best_archive(check, ports):
    async def test(cluster):
        archived = max(await write(cluster, "n1", b"before"))
        await cluster.kill(*cluster.names)
        for name in ("n2", "n3"):
            shutil.rmtree(cluster.folder(name))
        first = cluster.settings.nodes[0]
        worker = replace(
            with_new_ports(first, ports), name="w", port=4, dir=first.dir.with_name("w"), replica=False
        )
        cluster.settings = replace(cluster.settings, nodes=[*cluster.settings.nodes, worker])
        certify(cluster.settings.keys, cluster.settings.nodes)
        worker.dir.mkdir()
        async with open_backing(cluster.settings, worker, NodeFolder(worker.dir, archived)):
            await cluster.start("n1", archived=archived - 5)
            await cluster.start("n2", "n3")
            await until_waiting(cluster, "n2", "backup FILE --name w --incomplete")

    check(test)


def test_a_node_does_not_rejoin_with_records_that_the_site_has_gone_on_without(site, tmp_path):
    def position(node):
        return read_state(site.folder / node["name"] / ARCHIVE_FILE).position

    def kill_all():
        for node in site.nodes:
            site.kill(node)

    site.up("--nodes", "3")
    away, *others = site.nodes
    site.report(away)
    kill_all()
    for node in others:
        shutil.copytree(site.folder / node["name"], tmp_path / node["name"])
    site.restart(*site.nodes)
    site.report(away)
    eventually(lambda: read_state(site.folder / away["name"] / ARCHIVE_FILE).next_report_id == 2)
    kill_all()
    for node in others:
        shutil.rmtree(site.folder / node["name"])
        shutil.move(tmp_path / node["name"], site.folder)
        site.start(node["command"])
    without = ("recover", "--settings", site.folder / SETTINGS_FILE, "--without", away["name"])
    eventually(lambda: invoke(*without).exit_code == 0)
    while position(others[0]) <= position(away):
        site.report(others[0])
    back = site.start(away["command"], stderr=subprocess.PIPE)
    assert b"has records that the site has gone on without" in back.communicate(timeout=DEADLINE_S)[1]
