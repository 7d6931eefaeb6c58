"""Retention deletes old reports and epochs on every node alike, and spares what marks and lines rest on."""

import contextlib
import dataclasses
import shutil
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from soundfix.cluster.errors import Expired
from soundfix.cluster.serving import housekeeping, retention
from soundfix.cluster.serving.writes import SERVICE_ITSELF
from soundfix.model.calibration import Frame
from soundfix.model.errors import InputError
from soundfix.model.report import Report
from soundfix.store.archive.checks import check_archive
from soundfix.store.archive.growth import measure_room
from soundfix.store.ledger.marks import Mark
from soundfix.store.queries.search import find_events
from soundfix.store.queries.types import Query
from soundfix.store.recovery.archive_files import (
    export_archive,
    export_state,
    has_all_of,
    keeping_segments,
    read_catalogue,
    restore_archive,
)
from soundfix.store.recovery.salvage import salvage_archive
from soundfix.store.segments.directory import DAY_S
from soundfix.store.segments.files import folder_of, names_in
from tests.support.cluster.copies import restart, withdraw
from tests.support.cluster.retention import ask, delete
from tests.support.cluster.service import stored_reports
from tests.support.cluster.simulation import Cluster
from tests.support.cluster.withdrawals import HONEST, send
from tests.support.store.histories import add_days
from tests.support.store.ledgers import START_S, Store, report
from tests.support.store.segments import store  # noqa: F401
from tests.support.store.spoiling import spoil_block
from tests.support.web.locating import calibration, heartbeats, shot, spot


@pytest.fixture
def cluster(monkeypatch, tmp_path):
    """Two shots were located three days ago, and one array has reported on each day since."""
    monkeypatch.setattr(retention, "_LOOK_EVERY_S", 1.0)
    monkeypatch.setattr(housekeeping, "GRACE_S", 3.0)
    monkeypatch.setattr(housekeeping, "_RETRY_S", 1.0)
    with Cluster(monkeypatch, tmp_path, calibration(), START_S) as cluster:
        cluster.start()
        send(cluster, heartbeats(), HONEST)
        cluster.shots = [shot(*spot(east_m), cluster.wall_s - 1.5 - east_m / 50, 12) for east_m in (300, 0)]
        cluster.until(lambda: cluster.nodes[0].service.epoch)
        for reports in cluster.shots:
            send(cluster, reports[:7], HONEST)
        cluster.until(lambda: len(events(cluster)) == 2)
        for day in range(3):
            cluster.start_s += DAY_S
            restart(cluster)
            send(cluster, heartbeats([f"a0{day}"], cluster.wall_s), HONEST)
        cluster.run(10)
        yield cluster


def events(cluster):
    return [line.location for line in ask(cluster, lambda service: service.events(Query())).items]


def mark(cluster, event):
    ask(cluster, lambda service: service.marks.add(Mark(event.incident, "confirmed", "", "Ada", 0.0)))


def keep_one_day(cluster):
    ask(cluster, lambda service: service.retention.limit(1, SERVICE_ITSELF))
    cluster.until(lambda: all(node.service.retention.horizon.report_id for node in cluster.nodes))


def report_files(node):
    return sum(name.startswith("reports") for name in names_in(folder_of(node.archive)))


def test_old_reports_go_only_once_a_limit_is_set_and_a_marked_incident_keeps_its_evidence(cluster):
    marked, unmarked = before = events(cluster)
    mark(cluster, marked)
    evidence = ask(cluster, lambda service: service.evidence(marked.incident))
    assert len(stored_reports(cluster, cluster.nodes[0])) == 24 + 14 + 3
    assert [report_files(node) for node in cluster.nodes] == [3] * 3
    keep_one_day(cluster)
    cluster.until(lambda: [report_files(node) for node in cluster.nodes] == [1] * 3)
    restart(cluster)
    for number, node in enumerate(cluster.nodes):
        assert [each["array"] for each in stored_reports(cluster, node)] == ["a01", "a02"]
        assert ask(cluster, lambda service: service.evidence(marked.incident), number) == evidence
        with pytest.raises(Expired, match="had no mark"):
            ask(cluster, lambda service: service.evidence(unmarked.incident), number)
        assert check_archive(node.archive, whole=True)
    assert events(cluster) == before


def test_a_mark_that_races_with_a_deletion_keeps_its_evidence(cluster, monkeypatch):
    async def after_a_mark(replica, key, value):
        await cluster.leader().service.marks.add(Mark(second.incident, "seen", "", "Bo", 0.0))
        await write_once(replica, key, value)

    (first, second), write_once = events(cluster), retention.write_once
    mark(cluster, first)
    monkeypatch.setattr(retention, "write_once", after_a_mark)
    keep_one_day(cluster)
    _, (sound,), _ = ask(cluster, lambda service: service.evidence(second.incident))
    assert len(sound.published.observations) == 7


def test_nothing_from_behind_the_horizon_is_located_again(cluster):
    keep_one_day(cluster)
    before = events(cluster)
    for _ in range(2):
        send(cluster, cluster.shots[0], HONEST)
    send(cluster, cluster.shots[1][7:], HONEST)
    cluster.run(45)
    assert [len(stored_reports(cluster, node)) for node in cluster.nodes] == [2 + 12 + 5] * 3
    assert events(cluster) == before
    with pytest.raises(InputError, match="can no longer be corrected"):
        withdraw(cluster, HONEST)


def test_a_clock_that_falls_back_into_the_deleted_days_loses_no_report(cluster):
    keep_one_day(cluster)
    old = cluster.shots[0][0]
    live = [msgspec.convert(old | {"seq": old["seq"] + more}, Report) for more in (1, 2, 3)]
    assert ask(cluster, lambda service: service.submit(live, HONEST)) == {}
    assert len(stored_reports(cluster, cluster.nodes[0])) == 2 + 3


def test_a_file_stays_while_a_backup_is_being_made(cluster, tmp_path):
    node = cluster.nodes[0]
    with keeping_segments(node.archive):
        keep_one_day(cluster)
        cluster.until(lambda: report_files(cluster.nodes[1]) == 1)
        cluster.run(2)
        assert report_files(node) == 3
    cluster.until(lambda: report_files(node) == 1)
    export_archive(node.archive, tmp_path / "backup")
    assert restore_archive(tmp_path / "backup", tmp_path / "new", cluster.wall_s).cursor > node.service.cursor


@pytest.mark.parametrize("is_marked", [False, True])
def test_old_epochs_go_but_their_events_are_still_restated(store, is_marked):  # noqa: F811
    def moved(east_m):
        placements = calibration().placements.copy()
        placements["position_m"][:, 0] += east_m
        return dataclasses.replace(calibration(), placements=placements, frames=(Frame("f1", (54.3, -2.4)),))

    for day, east_m in enumerate([0, 0, 0, 40, 40, 40, 90, 90, 90]):
        now_s, (x_m, y_m) = START_S + day * DAY_S, spot(east_m)
        store.submit([report(seq=day, time=now_s)], now_s)
        store.calibrate(moved(east_m))
        line = {"x": x_m, "y": y_m, "solved_epoch": day + 1, "time": now_s, "published": now_s}
        store.publish(line, epoch=day + 1, published_s=now_s)
    store.flush()
    store.writer.seal_all()
    before = find_events(store.archive, Query(), []).items
    assert [line.location.x for line in before] == pytest.approx([spot(90)[0]] * 9, abs=0.1)
    delete(store, 1, [before[1].location.incident] * is_marked)
    store.restart()
    assert [epoch for epoch in range(1, 10) if store.archive.epoch(epoch)] == [
        1,
        *[2, 3] * is_marked,
        4,
        7,
        8,
        9,
    ]
    assert names_in(folder_of(store.path)) == set(read_catalogue(store.path))
    assert find_events(store.archive, Query(), []).items == before


def test_an_archive_that_has_deleted_reports_can_refill_an_older_one_and_be_salvaged(store, tmp_path):  # noqa: F811
    add_days(store, [0])
    export_archive(store.path, old := tmp_path / "old")
    add_days(store, range(1, 5))
    store.writer.seal_all()
    delete(store, 1)
    export_state(store.path, tmp_path / "new")
    shutil.copytree(folder_of(store.path), folder_of(old))
    assert has_all_of(tmp_path / "new", old)
    spoil_block(store.path, "reports", 3600)
    assert 0 < salvage_archive(store.path, tmp_path / "copy").reports <= 1200
    assert check_archive(tmp_path / "copy", whole=True)


@pytest.mark.parametrize("num_steps", [0, 1])
def test_reports_that_an_earlier_release_stored_are_deleted_before_they_are_converted(
    tmp_path, monkeypatch, num_steps
):
    monkeypatch.setattr("soundfix.store.segments.conversion._STEP_REPORTS", 4096)
    shutil.unpack_archive(Path(__file__).with_name("site-0.1.0.tar.xz"), tmp_path)
    with contextlib.closing(Store(tmp_path / "n1" / "archive.sqlite")) as old:
        for day in (1, 3):
            old.submit([report(seq=day)], old.state.received_s + day * DAY_S)
        old.flush()
        for _ in range(num_steps):
            old.writer.convert()
        delete(old, 1)
        while old.writer.delete_rows():
            pass
        for _ in range(2):
            assert old.archive.reports_of(None, 0, old.state.next_report_id)["seq"].tolist() == [3]
            assert check_archive(old.path, whole=True)
            while old.writer.convert():
                pass


def test_a_long_silence_counts_as_one_day_before_the_days_ahead_of_it_are_converted(tmp_path):
    shutil.unpack_archive(Path(__file__).with_name("site-0.5.0.tar.xz"), tmp_path)
    with contextlib.closing(Store(tmp_path / "n1" / "archive.sqlite")) as old:
        num_old = old.state.next_report_id
        for day, num_deleted in ((30, 0), (1, 0), (1, num_old)):
            old.submit([report(seq=old.state.next_report_id)], old.state.received_s + day * DAY_S)
            old.flush()
            delete(old, 2)
            assert old.archive.frozen() and old.archive.horizon().report_id == num_deleted


def test_a_state_of_a_large_map_that_lasted_for_one_epoch_is_kept(store):  # noqa: F811
    placements = np.resize(calibration().placements, 9000)
    placements["array"] = np.arange(len(placements))
    base = None
    for epoch in range(1, 49):
        now_s, moved = START_S + (epoch - 1) // 8 * DAY_S, placements.copy()
        moved["position_m"][:, 0] += 40 * (epoch == 11)
        new = dataclasses.replace(calibration(), placements=moved)
        store.submit([report(seq=epoch, time=now_s)], now_s)
        store.calibrate(new, base if (epoch - 1) % 8 else None)
        store.publish({"time": now_s, "published": now_s}, epoch=epoch, published_s=now_s)
        base = new
    store.flush()
    delete(store, 1)
    assert store.archive.epoch(11) and not store.archive.epoch(19)


def test_a_clock_that_jumps_ahead_by_a_year_deletes_only_a_day_more(store):  # noqa: F811
    add_days(store, range(5))
    store.submit([report("b")], START_S + 365 * DAY_S)
    store.flush()
    delete(store, 3)
    assert store.archive.horizon().report_id == 2 * 1200


def test_the_days_until_a_disk_is_full_allow_for_the_limit(store, monkeypatch):  # noqa: F811
    add_days(store, range(9))
    store.writer.seal_all()
    a_day = sum(path.stat().st_size for path in folder_of(store.path).iterdir()) / 8
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=round(100 * a_day)))
    assert measure_room(store.archive, None).days_until_full == pytest.approx(100, rel=0.15)
    assert (
        measure_room(store.archive, 500).days_until_full == measure_room(store.archive, None).days_until_full
    )
    assert measure_room(store.archive, 5).days_until_full > 250
