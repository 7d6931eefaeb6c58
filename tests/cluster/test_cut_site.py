"""All that a site's one calibrator does, each district of a cut site does. The real planner cuts it."""

import dataclasses
import shutil

import numpy as np
import pytest

from soundfix.calibrate.stage_options import STAGES
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.roles import calibrator
from soundfix.cluster.roles.calibrator import DISTRICTS
from soundfix.districts.cutting.planner import SitePlanner
from soundfix.districts.district import District
from soundfix.districts.options import DistrictOptions
from soundfix.model.calibration import NO_ROW, Reason, State
from soundfix.model.known_sound import KnownSound
from soundfix.model.report import Report
from soundfix.model.tie import Tie
from soundfix.simulator.truth import make_world
from soundfix.store.recovery.archive_files import restore_archive
from soundfix.store.schema.records import CALIBRATOR, DistrictPart, district_seat
from tests.support.cluster.simulated_districts import Cluster
from tests.support.cluster.simulated_faults import begin_fault
from tests.support.districts.sites import true_places_m

OPTIONS = DistrictOptions(own_arrays=35, margin_m=700.0)
GROWN_S, MAPPED_S = 110, 170
END_S = 230


@pytest.fixture(scope="module")
def world():
    return make_world("fernmoor", 3, num_arrays=100, duration_s=END_S)


@pytest.fixture(scope="module")
def started(world, tmp_path_factory):
    """The archive of one node after a cold start, and its last calibration."""
    with pytest.MonkeyPatch.context() as patch:
        ran, run = [], District.run
        patch.setattr(
            District,
            "run",
            lambda own, now_s: ran.append((own.version.plan, len(own.roster.arrays))) or run(own, now_s),
        )
        with Cluster(patch, tmp_path_factory.mktemp("cold"), world, OPTIONS, num_nodes=1) as cluster:
            cluster.start()
            cluster.run_until(MAPPED_S)
            found = newest(cluster)
    assert all(count <= OPTIONS.most_uncut for plan, count in ran if not plan), "one calibrator had the whole"
    return cluster.nodes[0].archive, found


@pytest.fixture
def resume(monkeypatch, tmp_path, world, started):
    """Restores that archive to some nodes, which are played the rest of the world."""
    clusters = []

    def resume(num_nodes=1, alter=lambda reports: reports):
        later = world.reports[world.reports["received_s"] > world.header.start + MAPPED_S]
        rest = dataclasses.replace(world, reports=alter(later))
        clusters.append(cluster := Cluster(monkeypatch, tmp_path, rest, OPTIONS, num_nodes=num_nodes))
        cluster.now_s = MAPPED_S
        (first := cluster.nodes[0].archive).parent.mkdir()
        restored = restore_archive(started[0], first, cluster.wall_s)
        for node in cluster.nodes[1:]:
            shutil.copytree(first.parent, node.archive.parent)
        cluster.base = restored.position
        cluster.start()
        cluster.until(lambda: len(hosts(cluster)) == len(restored.districts.numbers))
        cluster.until(lambda: cluster.state.epoch > restored.stored_epoch)
        return cluster

    yield resume
    clusters.pop().__exit__()


def newest(cluster):
    with cluster.archive() as archive:
        return archive.calibration(archive.state().stored_epoch)


def until_epoch(cluster, condition, limit_s=20.0):
    """Return the first new calibration that meets a condition."""
    end_s = cluster.now_s + limit_s
    while True:
        last = cluster.state.stored_epoch
        cluster.until(lambda last=last: cluster.state.stored_epoch > last, end_s - cluster.now_s)
        if condition(found := newest(cluster)):
            return found


def test_a_large_site_loads_its_districts_code_while_it_waits_for_its_first_cut(monkeypatch, tmp_path, world):
    monkeypatch.setattr(calibrator, "LARGE_ARRAYS", 90)
    with Cluster(monkeypatch, tmp_path, world, OPTIONS, num_nodes=2) as cluster:
        cluster.start()
        cluster.until(lambda: len(list(cluster.children(DISTRICTS))) >= 2, 20)
        assert not any(cluster.state.districts.numbers)


def hosts(cluster):
    return [host for child in cluster.children(DISTRICTS) for host in child.threads.hosts.values()]


def in_use(found):
    return found.arrays["state"] == State.CALIBRATED


def test_a_cold_start_is_cut_and_stitched_into_one_frame(started):
    _, found = started
    assert len(np.unique(found.regions["number"] // 100_000)) == 3
    assert in_use(found).mean() >= 0.9 and len(found.frames) == 1
    assert (found.arrays["state_since_s"][in_use(found)] > 0).all()


def test_a_restored_site_keeps_its_frame_and_names_the_next_past_any_that_it_lost(resume, started, world):
    cluster, before = resume(), started[1]
    after = newest(cluster)
    assert after.frames[0].name == before.frames[0].name and (in_use(after) >= in_use(before)).all()
    assert (after.arrays["state_since_s"] == before.arrays["state_since_s"])[in_use(before)].all()
    cluster.call(node := cluster.leader(), node.service.ties.replace(world.ties))
    (frame,) = until_epoch(cluster, lambda found: found.frames[0].origin_lat_lon).frames
    assert int(frame.name[1:]) > cluster.state.revision_floor > 0
    cluster.call(node, node.service.ties.replace([]))
    until_epoch(cluster, lambda found: not found.frames[0].origin_lat_lon)


def test_every_district_is_given_the_test_sounds(resume, monkeypatch):
    cluster, given = resume(), []
    monkeypatch.setattr(SiteCalibrator, "set_test_sounds", lambda _, sounds: given.append(sounds))
    sounds = [KnownSound(time=cluster.wall_s, lat=1.0, lon=2.0, accuracy_m=5.0)]
    cluster.call(node := cluster.leader(), node.service.test_sounds.replace(sounds))
    cluster.until(lambda: given == [sounds] * 3, 2.0)


def test_a_withdrawal_reaches_the_districts_that_read_its_array_and_its_place_is_forgotten(
    resume, started, monkeypatch
):
    cluster, observe, read = resume(), District.observe, set()
    node, before = cluster.leader(), hosts(cluster)
    readers = np.bincount(np.concatenate([host._known_arrays() for host in before]))
    array = int(np.flatnonzero((readers == 2) & in_use(started[1]))[0])
    unconcerned = {host for host in before if array not in host._known_arrays()}
    name = node.service.roster.arrays.names[array]
    withdrawal = cluster.call(node, node.service.withdraw(None, name, 0.0, None, "Ada", places="forget"))
    monkeypatch.setattr(
        District, "observe", lambda own, rows: read.update(rows["array"]) or observe(own, rows)
    )
    found = until_epoch(cluster, lambda found: array not in found.placements["array"])
    assert found.forgotten == (withdrawal.id,) and in_use(found).sum() >= in_use(started[1]).sum() - 1
    cluster.run(10)
    assert read and array not in read and set(before) & set(hosts(cluster)) == unconcerned
    assert not any(array in host._work.newest.placements["array"] for host in hosts(cluster))


def test_a_report_that_crashes_a_district_is_passed_over_and_harms_no_other(resume, monkeypatch):
    cluster, observe = resume(), District.observe
    victim, *others = hosts(cluster)
    district, first_id = victim._prepare.district, cluster.state.next_report_id

    def poisoned(own, rows):
        if own.version.district == district and np.isin(rows["id"], range(first_id, first_id + 50)).any():
            raise FloatingPointError("a poisonous report")
        return observe(own, rows)

    monkeypatch.setattr(District, "observe", poisoned)
    cluster.run(20)
    assert cluster.leader().gauge("worker_restarts_total", worker="calibrator") == 2
    (successor,) = set(hosts(cluster)) - set(others)
    cluster.until(lambda: successor._work.next_id > first_id + 500, STAGES.rounds.quiet_pause_s + 1)
    assert set(hosts(cluster)) == {successor, *others}
    assert in_use(newest(cluster)).mean() >= 0.9


def test_a_district_that_keeps_failing_on_one_node_moves_to_another(resume, monkeypatch):
    cluster = resume(3)
    host = hosts(cluster)[0]
    seat, run = district_seat(host._prepare.district), type(host).run
    faulty = cluster.holder_of(seat)

    def failing(own, request):
        assert (own._prepare.archive, own._prepare.district) != (str(faulty.archive), host._prepare.district)
        return run(own, request)

    monkeypatch.setattr(type(host), "run", failing)
    cluster.until(lambda: cluster.holder_of(seat) not in (None, faulty), 15.0)


@pytest.mark.parametrize("fault", ["kill", "pause", "cut"])
def test_a_reboot_is_repaired_in_20_s_while_its_district_loses_its_machine(resume, started, world, fault):
    rebooted_s, number = world.header.start + MAPPED_S + 15, np.bincount(world.reports["array"]).argmax()

    def with_reboot(reports):
        later = (reports["array"] == number) & (reports["received_s"] > rebooted_s)
        reports["boot"][later] += 1
        reports["array_time_s"][later] -= 5000.0
        return reports

    cluster = resume(3, with_reboot)
    with cluster.archive() as archive:
        array = archive.roster().arrays.index[world.roster.arrays.names[number]]
        seat = district_seat(int(archive.districts.plan().home[array]))
    cluster.run_until(MAPPED_S + 15)
    begin_fault(cluster, cluster.holder_of(seat), fault)
    seats = [CALIBRATOR, *map(district_seat, cluster.state.districts.numbers)]
    cluster.until(lambda: all(map(cluster.holder_of, seats)), 7.0)

    def is_repaired(found):
        assert in_use(found).sum() >= in_use(started[1]).sum() - 1
        clock, is_seen = (
            found.arrays["clock"][array],
            (array, Reason.REBOOTED) in found.changes[["array", "what"]].tolist(),
        )
        return is_seen and clock != NO_ROW and not found.clocks["rough"][clock]

    until_epoch(cluster, is_repaired, rebooted_s + 20 - cluster.wall_s)


@pytest.mark.parametrize("lands", [False, True])
def test_a_district_outlives_a_term_that_ends_while_its_version_is_on_the_way(
    resume, world, monkeypatch, lands
):
    cluster = resume()
    node, before, lost = cluster.leader(), hosts(cluster), set()
    commit = node.service._replica.commit

    async def losing_answers(record, **options):
        if not isinstance(record, DistrictPart) or record.seat in {CALIBRATOR, *lost}:
            return await commit(record, **options)
        lost.add(record.seat)
        if lands:
            await commit(record, **options)
        raise Unavailable("the answer was lost")

    monkeypatch.setattr(node.service._replica, "commit", losing_answers)
    for ties in world.ties, []:
        cluster.call(node, node.service.ties.replace(ties))
        until_epoch(cluster, lambda found, ties=ties: len(found.ties) == len(ties))
    assert len(lost) == 3 and hosts(cluster) == before
    assert not node.gauge("log_records_total", kind="DistrictPart", outcome="void")


def test_an_idle_site_rests(resume):
    cluster = resume(alter=lambda reports: reports[:0])
    node = cluster.leader()
    cluster.run(100)
    writes, resting = node.gauge("archive_seconds_count"), []
    for _ in range(100):
        cluster.run(1)
        resting.append(node.gauge("resting"))
    assert np.mean(resting) >= 0.8 and node.gauge("archive_seconds_count") - writes <= 10


def test_a_quiet_site_that_junk_names_have_cut_is_mapped_once_they_are_retired(monkeypatch, tmp_path, world):
    junk, silent = (
        [f"junk{number}" for number in range(100)],
        dataclasses.replace(world, reports=world.reports[:0]),
    )
    ties = [Tie(f"a{n}", 1 + n % 5 / 400, 1 + n // 5 / 400, 5.0) for n in range(25)]
    with Cluster(monkeypatch, tmp_path, silent, OPTIONS, num_nodes=1) as cluster:
        cluster.start()
        node, names = cluster.leader(), [*junk, *(tie.array for tie in ties)]
        for seq in range(3):
            beats = [
                Report(array=name, boot=1, seq=seq, time=cluster.wall_s, kind="heartbeat") for name in names
            ]
            cluster.call(node, node.service.submit(beats))
        cluster.until(lambda: cluster.state.districts.plan, 60.0)
        cluster.call(node, node.service.ties.replace(ties))
        cluster.call(node, node.service.retire(junk))
        until_epoch(cluster, lambda found: len(found.placements) == len(ties), 90.0)
        assert [len(host._work.district.roster.arrays) for host in hosts(cluster)] == [len(ties)]


def test_the_planner_knows_the_gateways_when_it_starts_and_as_they_change(monkeypatch, tmp_path, world):
    seen, replan = [], SitePlanner.replan
    monkeypatch.setattr(
        SitePlanner,
        "replan",
        lambda own, *rest: seen.append(dict(own._roster.gateways)) or replan(own, *rest),
    )
    silent = dataclasses.replace(world, reports=world.reports[:0])
    with Cluster(monkeypatch, tmp_path, silent, OPTIONS, num_nodes=1) as cluster:
        cluster.start()

        def beat(seq, gateway):
            fields = {"boot": 1, "seq": seq, "time": cluster.wall_s, "kind": "heartbeat", "gateway": gateway}
            node = cluster.leader()
            cluster.call(node, node.service.submit([Report(array=f"a{n}", **fields) for n in range(80)]))

        beat(1, "north")
        beat(2, "north")
        cluster.until(lambda: seen, 60.0)
        assert seen[0] == dict.fromkeys(range(80), "north")
        beat(3, "south")
        cluster.until(lambda: seen[-1] == dict.fromkeys(range(80), "south"), 60.0)


@pytest.mark.parametrize("num_arrays", [78, 100], ids=["into two", "into three"])
def test_a_mapped_site_that_grows_until_it_is_cut_keeps_its_whole_map(
    monkeypatch, tmp_path, world, num_arrays
):
    ranks = true_places_m(world)[:, 0].argsort().argsort()[world.reports["array"]]
    is_late = world.reports["received_s"] > world.header.start + GROWN_S
    grown = dataclasses.replace(world, reports=world.reports[ranks < np.where(is_late, num_arrays, 65)])
    with Cluster(monkeypatch, tmp_path, grown, OPTIONS, num_nodes=1) as cluster:
        cluster.start()
        cluster.run_until(GROWN_S)
        before, first = newest(cluster), cluster.state.stored_epoch
        used = np.flatnonzero(in_use(before))
        assert not cluster.state.districts.plan and len(used) > 55
        cluster.run_until(END_S)
        assert len(cluster.state.districts.numbers) == round(num_arrays / OPTIONS.own_arrays)
        with cluster.archive() as archive:
            epochs = list(map(archive.calibration, range(first, archive.state().stored_epoch + 1)))
    for found in epochs:
        assert found.frames[0].name == before.frames[0].name and in_use(found)[used].all()
        old_m, new_m = (
            each.placements["position_m"][each.arrays["placement"][used]] for each in (before, found)
        )
        assert np.abs(new_m - old_m)[:, :2].max() < 20
    assert in_use(epochs[-1]).sum() >= 0.9 * num_arrays
