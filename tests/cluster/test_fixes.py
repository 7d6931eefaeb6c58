"""Ties and test sounds of any number outlast nodes and restores, and reach the calibrator."""

import msgspec
import pytest

from soundfix.calibrate.options import CalibratorOptions
from soundfix.cluster.roles.calibrator_process import CalibratorHost
from soundfix.cluster.roles.messages import Calibrate, Exclude, Prepare
from soundfix.model.known_sound import KnownSound
from soundfix.model.tie import Tie
from soundfix.store.ledger.fix_sets import KNOWN_SOUNDS, TIES
from soundfix.store.schema.records import Put
from tests.support.cluster.folders import RESTORE_REAL, history_of, soundfix, writing
from tests.support.cluster.guarded_writes import cluster, together, unstarted  # noqa: F401
from tests.support.cluster.lineage import one  # noqa: F401
from tests.support.store.ledgers import START_S, Store


def some(register, numbers):
    if register is TIES:
        return [Tie(f"a{n}", 54 + n / 1e5, -2.0, 8.0) for n in numbers]
    return [KnownSound(54 + n / 1e5, -2.0, 8.0, START_S - n) for n in numbers]


def put(store, register, rows):
    """Return the setting that names the rows, which are enough to fill blocks."""
    pieces, blocks = register.packed(rows)
    assert blocks
    for key, block in blocks.items():
        store.apply(Put(key, 0, block))
    store.apply(Put(register.key, register.version(store.ledger.settings), msgspec.msgpack.encode(pieces)))
    return store.ledger.setting(register.key).value


def test_large_files_that_are_added_through_different_nodes_at_once_are_all_kept(cluster):  # noqa: F811
    files = [some(TIES, range(20_000 * n, 20_000 * (n + 1))) for n in range(3)]
    edits = (
        (node, node.service.ties.edit(lambda old, new=new: old + new))
        for node, new in zip(cluster.nodes, files, strict=True)
    )
    assert sorted(made.kept.version for made in together(cluster, *edits)) == [1, 2, 3]
    cluster.nodes[0].kill()
    for node in cluster.nodes[1:]:
        rows = cluster.call(node, node.service.ties.in_force()).rows
        assert sorted(rows, key=lambda tie: tie.lat) == [tie for file in files for tie in file]


@pytest.mark.parametrize("register", [TIES, KNOWN_SOUNDS], ids=["ties", "test sounds"])
def test_a_restore_brings_back_the_backup_s_and_keeps_the_later(one, tmp_path, register):  # noqa: F811
    saved, later = some(register, range(2000)), some(register, range(1000, 4000))
    with writing(one.n1) as store:
        put(store, register, saved)
    soundfix("backup", backup := tmp_path / "tuesday", "--dir", one.dir)
    with writing(one.n1) as store:
        put(store, register, later)
    soundfix(*RESTORE_REAL, backup, "--dir", one.dir, "--replace")
    settings = history_of(one.n1).settings
    sets = [register.rows(settings, each.pieces) for each in register.history(settings)]
    assert sets[:2] == [saved, later]


def test_the_calibrator_is_given_the_ties_and_the_test_sounds(tmp_path, monkeypatch):
    store, given = Store(tmp_path / "archive.sqlite"), []
    ties, sounds = (some(register, range(2000)) for register in (TIES, KNOWN_SOUNDS))
    named = {"ties": put(store, TIES, ties), "test_sounds": put(store, KNOWN_SOUNDS, sounds)}
    store.flush()
    host = CalibratorHost(Prepare(str(store.path), CalibratorOptions(), 1, True, Exclude([], b"")))
    for name in ("set_ties", "set_test_sounds"):
        monkeypatch.setattr(type(host._work.district.calibrator), name, lambda _, rows: given.append(rows))
    for _ in range(2):
        host.run(Calibrate(START_S, **named))
    assert given == [ties, sounds]
