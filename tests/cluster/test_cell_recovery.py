"""A real site with one cell, which loses machines and disks at the worst moments."""

import asyncio
import contextlib
import shutil
import socket
import subprocess
import sys
from types import SimpleNamespace

import msgspec
import pytest

from soundfix.cluster import recovery
from soundfix.cluster.cells.answers import GetSetting, ListCells, OpenPorts, PutSetting
from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.directory import Directory
from soundfix.cluster.cells.first_start import ListUnneeded
from soundfix.cluster.cells.site_condition import SiteCondition
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.files.keys import any_identity
from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.files.settings import NodeSettings, Settings, load_settings
from soundfix.cluster.serving.tally import Tally
from soundfix.cluster.serving.wire import Wire
from soundfix.model.errors import InputError
from soundfix.store.archive_files import read_ledger
from soundfix.store.cells import ROOT, CellSpec, Member, cell_key, new_cursor_base, seed_key
from tests.cluster.sites import ENVIRONMENT, eventually


def ask(site, cell, request, node="n1"):
    """Return the reply of one node's replica, as soon as it gives one."""

    async def attempt():
        settings = load_settings(site.folder / "soundfix.toml")
        async with contextlib.aclosing(Wire(settings, any_identity(settings))) as wire:
            cells = CellClient(node, wire, None)
            with contextlib.suppress(Unavailable):
                cells.specs = {spec.number: spec for spec in await cells.ask(ROOT, ListCells())}
                return [await cells.ask_replica(cell, node, request)]

    return eventually(lambda: asyncio.run(attempt()))[0]


def soundfix(*arguments):
    command = [sys.executable, "-m", "soundfix", *map(str, arguments)]
    return subprocess.run(command, env=ENVIRONMENT, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_a_cell_outlives_a_death_at_its_founding_a_power_cut_and_the_loss_of_two_disks(site, tmp_path):
    site.up("--nodes", "3")
    n1, n2, n3 = site.nodes
    members = [ask(site, ROOT, OpenPorts(), node["name"]) for node in site.nodes]
    site.kill(n3)
    spec = CellSpec(1, members, new_cursor_base(1), ROOT, 0)
    ask(site, ROOT, PutSetting(seed_key(1), msgspec.msgpack.encode([])))
    ask(site, ROOT, PutSetting(cell_key(1), msgspec.msgpack.encode(spec)))
    ask(site, 1, PutSetting("kept", b"since the founding"))
    # Once it has been cut it has records that matter, so only the operator can give a replica up.
    eventually(lambda: ask(site, ROOT, ListUnneeded(1)) == [])

    for node in (n1, n2):
        site.kill(node)
    for node in (n1, n2):
        node["pid"] = site.start(node["command"]).pid
    settings = load_settings(site.folder / "soundfix.toml")
    # The command asks that the nodes be running.
    eventually(lambda: all(_listens(settings.node(name)) for name in ("n1", "n2")))
    said = soundfix("recover", "--settings", site.folder / "soundfix.toml", "--without", "n3")
    assert "these cells: 1." in said
    assert ask(site, 1, GetSetting("kept")) == b"since the founding"

    archive = settings.node("n1").dir / "cells" / "1" / ARCHIVE_FILE
    eventually(lambda: "kept" in read_ledger(archive)[1])
    site.kill(n2)
    for name in ("n2", "n3"):
        shutil.rmtree(settings.node(name).dir)
    soundfix("backup", tmp_path / "backup", "--dir", site.folder)
    site.kill(n1)
    site.launcher.terminate()
    site.launcher.wait()
    soundfix("restore", tmp_path / "backup", "--dir", site.folder, "--replace")
    site.restart(n1, n2, n3)
    assert ask(site, 1, GetSetting("kept"), "n3") == b"since the founding"


def _listens(node):
    socket.create_connection((node.host, node.peer_port)).close()
    return True


def test_a_cell_with_no_majority_left_is_named_and_one_that_lost_nothing_is_left_alone(tmp_path):
    settings = Settings(
        nodes=[
            NodeSettings(
                name=f"n{n}",
                dir=tmp_path / str(n),
                port=n,
                peer_port=10 + n,
                etcd_port=20 + n,
                etcd_peer_port=30 + n,
            )
            for n in range(1, 6)
        ]
    )
    specs = [
        CellSpec(number, [Member(name, 1, 2, 3) for name in names], 0, ROOT, 0)
        for number, names in {1: ["n1", "n2", "n3"], 2: ["n3", "n4", "n5"]}.items()
    ]
    assert asyncio.run(recovery.cells_go_on_without(settings, specs[:1], ["n4", "n5"])) == []
    with pytest.raises(InputError, match=r"^cell 2 has no majority left"):
        asyncio.run(recovery.cells_go_on_without(settings, specs, ["n4", "n5"]))


def test_a_new_cells_seed_is_not_counted_twice_in_the_status():
    async def tally_of(cell, _):
        return Tally({"calibrated": 300 if cell == ROOT else 140}, 200.0), []

    async def every_cell():
        return [ROOT, 1]

    cells = SimpleNamespace(ask=tally_of, specs={1: CellSpec(1, [], 0, ROOT, 0)})
    root, history = SimpleNamespace(health=list), SimpleNamespace(every_cell=every_cell)
    tally = asyncio.run(SiteCondition(root, cells, history, SimpleNamespace(version=0), Directory()).tally())
    assert tally.states == {"calibrated": 300}
    assert [cell.arrays for cell in tally.cells] == [300, 0]
