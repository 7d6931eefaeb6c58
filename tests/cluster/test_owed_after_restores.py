"""What a history that has been set aside owes a site that was restored."""

import shutil
import time

import pytest

from soundfix.cluster.backup.restore_peers import FolderHistories
from soundfix.cluster.files.origin import adopt_origin, load_origin, load_untried, replaced_archives
from soundfix.cluster.replaced_histories import owed_archives
from soundfix.store.schema.versions import FORMAT
from tests.support.cluster.folders import RESTORE_REAL, add_reports, history_of, soundfix, writing
from tests.support.cluster.lineage import backed_up
from tests.support.cluster.restoring import set_clock
from tests.support.store.ledgers import report


@pytest.fixture
def one(tmp_path, ports):
    """Its history has this release's format, as one that a node has served has."""
    site = backed_up(tmp_path, ports, 1)
    with writing(site.n1) as store:
        store.state.format = FORMAT
    soundfix("backup", backup := tmp_path / "tuesday", "--dir", site.dir)
    site.restore = (*RESTORE_REAL, backup, "--dir", site.dir, "--replace")
    return site


def owed_by(node_dir, site_dir):
    """Returns the `since_s` of each history that the node would give back, once it has set its own aside."""
    site = history_of(site_dir)
    if load_origin(node_dir) != load_origin(site_dir):
        adopt_origin(node_dir, load_origin(site_dir))
    return list(owed_archives(node_dir, site.state.cursor_base, site.settings).values())


def test_a_restore_by_a_slow_clock_is_owed_nothing_of_what_it_replaced(one, tmp_path, monkeypatch):
    other = shutil.copytree(one.n1, tmp_path / "other")
    with writing(other) as store:
        store.submit([report(seq=99)], time.time() + 30)
    with monkeypatch.context() as patch:
        set_clock(patch, -300)
        soundfix(*one.restore)
    FolderHistories(one.n1).merge_later(load_untried(one.n1), [FolderHistories(other).tell()], [], 1)
    assert owed_by(other, one.n1) == []


@pytest.mark.parametrize("serves_on", [False, True])
def test_a_node_that_missed_a_restore_and_a_recovery_owes_only_if_it_served_on(one, tmp_path, serves_on):
    add_reports(one.n1, 5)
    away = shutil.copytree(one.n1, tmp_path / "away")
    soundfix(*one.restore)
    add_reports(one.n1, 1)
    soundfix(*one.recover, "n1")
    if serves_on:
        later_s = time.time() + 1
        with writing(away) as store:
            store.submit([report(seq=99)], later_s)
    assert [since_s > 0 for since_s in owed_by(away, one.n1)] == [True] * serves_on


def test_the_undoing_of_a_restore_is_owed_all_that_other_machines_have_of_that_history(one, tmp_path):
    other = shutil.copytree(one.n1, tmp_path / "other")
    add_reports(other, 5)
    soundfix(*one.restore)
    add_reports(one.n1, 1)
    assert owed_by(other, one.n1) == []
    (aside,) = replaced_archives(one.n1)
    soundfix(*RESTORE_REAL, aside, "--dir", one.dir, "--replace")
    assert owed_by(other, one.n1) == [0.0]
    assert owed_by(one.n1, one.n1) == [0.0], "what the undone restore went on to serve is given up"
