"""A restore lets retention delete nothing that the operator's latest word would have kept."""

import shutil

import pytest

from soundfix.cluster.backup import stopped
from soundfix.cluster.backup.restore_settings import lift_doubtful_limit
from soundfix.store.schema.retention import days_of
from tests.support.cluster.folders import (
    RESTORE_REAL,
    add_reports,
    history_of,
    leave_in_log,
    reports_for,
    soundfix,
)
from tests.support.cluster.lineage import backed_up
from tests.support.cluster.restored_limits import limit


@pytest.mark.parametrize(("later", "kept"), [(None, None), (90, 90), (30, 30), (1, 30), ("unknown", None)])
def test_a_restore_keeps_the_longer_limit_and_says_which(tmp_path, later, kept):
    add_reports(node := tmp_path / "site" / "n1", 3)
    limit(node, 30)
    soundfix("backup", tmp_path / "backup", "--dir", node.parent)
    if later == "unknown":
        shutil.rmtree(node)
    else:
        limit(node, later)
        leave_in_log(node, lambda store: reports_for(store, 1))
    said = soundfix(*RESTORE_REAL, tmp_path / "backup", "--dir", node.parent, "--replace")
    assert days_of(history_of(node).settings) == kept
    assert (f"DELETED after {kept} days" if kept else "soundfix retention --days 30") in said


@pytest.mark.parametrize("was_alone", [True, False])
def test_one_node_keeps_the_limit_of_its_archive_only_if_it_had_no_peers(tmp_path, ports, was_alone):
    site = backed_up(tmp_path, ports, 1)
    limit(site.n1, 30)
    if was_alone:
        leave_in_log(site.n1, lambda store: reports_for(store, 1))
    soundfix(*site.recover, "n1")
    assert days_of(history_of(site.n1).settings) == (30 if was_alone else None)


@pytest.mark.parametrize(("num_replicas", "days"), [(3, 30), (5, None)])
def test_two_disks_vouch_for_a_limit_only_if_they_were_a_majority(
    tmp_path, ports, monkeypatch, num_replicas, days
):
    site = backed_up(tmp_path, ports, 3)
    monkeypatch.setattr(stopped, "count_members", lambda _: num_replicas)
    for folder in (folders := [site.n1, site.dir / "n2"]):
        limit(folder, 30)
    one, other = stopped.read_survivors(folders)
    lift_doubtful_limit(settings := dict(one.settings), one, [one, other], [], [[one], [other]], majority=2)
    assert days_of(settings) == days
