"""Epochs, versions and stitches: their deadlines, their storage, and what readers make of them."""

from contextlib import closing
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.state.sim3 import Sim3, tied_axes
from soundfix.calibrate.state.working_map import site_time_s
from soundfix.cluster.roles.core_epochs import CoreEpochs
from soundfix.cluster.roles.pool import ProcessPool
from soundfix.districts.assignment import Assignment, assign
from soundfix.districts.compose import Composer, compose
from soundfix.districts.district import District
from soundfix.districts.epochs import EpochMaker
from soundfix.districts.handover import heirs_of, with_homes_kept
from soundfix.districts.plan import NO_DISTRICT
from soundfix.districts.routine import Reading, is_routine, is_routine_for
from soundfix.model.calibration import NO_ROW
from soundfix.model.numbering import UNNUMBERED
from soundfix.simulator.truth import make_world
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.health.own_regions import keepers
from soundfix.site.parts.ground import Ground
from soundfix.site.replay import Inline
from soundfix.site.replaying.calibration_run import Hosting
from soundfix.store.schema.district_epochs import Chain, VersionChain
from soundfix.store.schema.epochs import TABLES, pack_calibration
from tests.support.districts.sites import calibrated, cut, recording_of, start

OPTIONS = CalibratorOptions()
STOPPED_S = 100.0


class Site:
    """Four districts, stopped soon after they have made one map."""

    def __init__(self):
        self.world = world = make_world("fernmoor", 7, num_arrays=200, duration_s=170)
        self.plan, self.now_s = cut(world, 4), world.header.start + STOPPED_S
        self.assignments = {each.district: each for each in assign(self.plan, 1)}
        run = start(world, {0: self.plan})
        self.epochs = calibrated(world, self.until_stopped(run)).epochs
        self.epoch, self.versions = run.epochs.epoch, run.epochs.versions
        self.whole = compose(self.plan, self.epoch.stitch, list(self.versions.values()))

    def until_stopped(self, run):
        for adopted in run:
            if adopted.published_s > self.now_s:
                return
            yield adopted

    def maker(self):
        return EpochMaker(OPTIONS, self.epoch, self.versions.values())

    def altered(self, district, **tables):
        """Return a district's next version, with some of its tables replaced."""
        last = self.versions[district]
        seed = replace(last, calibration=replace(last.calibration, **tables))
        version = District(self.world.roster, self.assignments[district], seed, OPTIONS).follow(
            self.assignments[district]
        )
        return replace(version, number=last.number + 1)

    def composed(self, maker, version):
        maker.offer(version, self.now_s)
        return compose(self.plan, maker.advance(self.now_s).stitch, list(maker.versions.values()))


@pytest.fixture(scope="module")
def site():
    return Site()


def readings(calibration, arrays, shown_s):
    """Return where some arrays stand, and the site time at which their clocks show a time."""
    rows = calibration.arrays[arrays]
    return calibration.placements["position_m"][rows["placement"]], site_time_s(
        calibration.clocks[rows["clock"]], shown_s
    )


def stored(message):
    """Return a message as it is read back from a key frame."""
    return Chain(type(message)).unpack(Chain(type(message)).pack(message))


def timed(calibration):
    return np.flatnonzero(calibration.arrays["clock"] != NO_ROW)


def test_a_districts_own_axes_and_time_make_no_difference(site):
    found, turn = (
        site.versions[2].calibration,
        Sim3(1.0, tied_axes((0, 0), 2.0, False), np.array([9e3, -4e3, 70])),
    )
    clocks = found.clocks.copy()
    clocks["offset_s"] += 40.0 + 5e-6 * (clocks["reference_array_time_s"] - site.now_s)
    clocks["drift"] += 5e-6
    version = site.altered(
        2, placements=turn.placements(found.placements), regions=turn.air(found.regions), clocks=clocks
    )
    after = site.composed(site.maker(), version)
    (then_m, then_s), (now_m, now_s) = (
        readings(each, timed(after), site.now_s + 3600) for each in (site.whole, after)
    )
    assert after.frames == site.whole.frames and np.abs(now_m - then_m).max() < 0.1
    assert np.ptp(now_s - then_s) < 1e-3 and abs(np.mean(now_s - then_s)) < 0.1


def test_the_sites_time_does_not_jump_when_a_district_sets_its_own(site):
    clocks = site.versions[2].calibration.clocks.copy()
    clocks["offset_s"] -= 0.16
    after = site.composed(site.maker(), site.altered(2, clocks=clocks))
    then_s, now_s = (readings(each, timed(after), site.now_s)[1] for each in (site.whole, after))
    assert np.abs(now_s - then_s).max() < 2e-3


def test_a_district_that_does_not_fit_is_a_frame_of_its_own_until_it_does(site):
    placements, maker = site.versions[3].calibration.placements.copy(), site.maker()
    placements["position_m"][:, 0] += 150 * np.sin(placements["position_m"][:, 1] / 300)
    apart = site.composed(maker, bent := site.altered(3, placements=placements))
    frames = apart.regions["frame"][apart.placements["region"]]
    assert (frames == (site.plan.home[apart.placements["array"]] == 3)).all()
    assert apart.frames[0].name == site.whole.frames[0].name != apart.frames[1].name
    joined = site.composed(maker, replace(site.versions[3], number=bent.number + 1))
    assert [frame.name for frame in joined.frames] == [site.whole.frames[0].name]
    assert set(Epoch(2, joined).absorbed_since(Epoch(1, apart))) == set(
        apart.placements["array"][frames == 1]
    )


def test_a_reader_of_one_district_gets_the_same_places_and_clocks(site):
    part = compose(site.plan, site.epoch.stitch, [site.versions[2]])
    assert set(timed(part)) == set(timed(site.whole)) & set(site.assignments[2].own) != set()
    for some, all_of_them in zip(
        *(readings(each, timed(part), site.now_s) for each in (part, site.whole)), strict=True
    ):
        assert np.array_equal(some, all_of_them)


def test_a_silent_district_holds_no_epoch_up_and_an_old_version_changes_nothing(site):
    maker = site.maker()
    maker.offer(replace(site.versions[1], number=1), site.now_s)
    assert maker.due_s == np.inf
    maker.follow(2, site.plan, site.now_s, heirs=[4])
    for district in 1, 2, 3:
        maker.offer(replace(site.versions[district], plan=2, number=1), site.now_s)
    assert site.now_s + 5 < maker.due_s <= site.now_s + 10
    epoch = maker.advance(maker.due_s)
    assert epoch.versions == {1: (2, 1), 2: (2, 1), 3: (2, 1), 4: site.epoch.versions[4]}
    assert (epoch.number, epoch.plan, epoch.stitch.frames) == (site.epoch.number + 1, 2, site.whole.frames)


def test_a_plan_that_moves_no_placed_array_waits_for_nobody(site):
    maker = site.maker()
    maker.follow(2, site.plan, site.now_s, heirs_of(site.plan, site.plan, timed(site.whole)))
    assert maker.due_s < site.now_s + 1
    maker.advance(maker.due_s)
    assert not maker.is_settled


@pytest.mark.parametrize("is_heir", [False, True])
def test_a_plan_can_be_replaced_though_a_district_has_not_started_unless_pasts_would_be_lost(site, is_heir):
    maker = site.maker()
    maker.follow(2, site.plan, site.now_s, [4] * is_heir)
    for district in (1, 2, 3):
        maker.offer(replace(site.versions[district], plan=2, number=1), site.now_s)
    epoch = maker.advance(site.now_s + 86_400.0)
    assert epoch.versions[4] == site.epoch.versions[4]
    restarted = EpochMaker(CalibratorOptions(), epoch, maker.versions.values())
    restarted.follow(2, site.plan, site.now_s, [4] * is_heir)
    restarted.advance(site.now_s + 86_400.0)
    assert maker.is_settled == restarted.is_settled == (not is_heir)


def test_an_array_that_a_plan_leaves_out_keeps_its_home(site):
    home, array = site.plan.home.copy(), timed(site.whole)[0]
    home[array] = NO_DISTRICT
    kept = with_homes_kept(replace(site.plan, home=home), site.plan, timed(site.whole))
    assert np.array_equal(kept.home, site.plan.home)


def test_an_epoch_is_read_back_from_its_blocks_and_another_stitcher_carries_on(site):
    plan, epoch = (
        stored(site.plan),
        stored(site.epoch),
    )
    versions = [stored(version) for version in site.versions.values()]
    assert pack_calibration(compose(plan, epoch.stitch, versions), None) == pack_calibration(site.whole, None)
    placements = site.versions[1].calibration.placements.copy()
    placements["position_m"][::9] += 0.5
    version = site.altered(1, placements=placements)
    key_frame, block = map(VersionChain().pack, (site.versions[1], version))
    assert len(block) < len(key_frame) / 4
    taken_over = site.composed(EpochMaker(OPTIONS, epoch, versions), stored(version))
    assert pack_calibration(taken_over, None) == pack_calibration(site.composed(site.maker(), version), None)


def test_a_district_carries_on_from_its_stored_version(site):
    last = stored(site.versions[2])
    assignment = stored(site.assignments[2])
    district, reports, maker = (
        District(site.world.roster, assignment, last, OPTIONS),
        site.world.reports,
        site.maker(),
    )
    times_s = np.arange(site.now_s, site.world.header.end, 5.0)
    for now_s, new in zip(
        times_s, np.split(reports, reports["received_s"].searchsorted(times_s)), strict=False
    ):
        district.observe(district.select(new))
        if version := district.run(now_s)[1]:
            after = site.composed(maker, version)
    assert district.version.serial > last.serial
    assert [frame.name for frame in after.frames] == [site.whole.frames[0].name]
    assert set(after.regions["number"]) == set(site.whole.regions["number"])
    assert set(timed(after)) >= set(timed(site.whole))
    (then_m, then_s), (now_m, now_s) = (
        readings(each, timed(site.whole), site.now_s) for each in (site.whole, after)
    )
    assert np.median(np.abs(now_m - then_m)) < 2 and np.median(np.abs(now_s - then_s)) < 0.01


def test_worker_processes_make_the_same_epochs(site):
    with closing(ProcessPool(2)) as pool:
        hosting = Hosting(pool, 2, partial(replace, recording_of(site.world)))
        shared = calibrated(
            site.world, site.until_stopped(start(site.world, {0: site.plan}, hosting=hosting))
        )
    alone, together = (
        [(at_s, pack_calibration(found, None)) for at_s, found in each.epochs] for each in (site, shared)
    )
    assert len(alone) > 3 and alone == together


def test_a_routine_version_waits_for_a_common_epoch_and_one_with_news_does_not(site):
    maker, last = site.maker(), site.versions[1]
    maker.follow(1, site.plan, site.now_s)
    maker.advance(site.now_s)
    maker.offer(replace(last, number=last.number + 1, num_routine=1), site.now_s + 5)
    assert site.now_s + 30 <= maker.due_s <= site.now_s + 60
    # The stitcher may never see the version between, which had news.
    maker.offer(replace(last, number=last.number + 3, num_routine=1), site.now_s + 10)
    assert maker.due_s < site.now_s + 11
    assert maker.advance(maker.due_s).versions[1] == (1, last.number + 3) and maker.due_s == np.inf


@pytest.mark.parametrize(
    ("table", "field", "change", "is_news"),
    [
        ("clocks", "offset_s", 0.002, False),
        ("clocks", "offset_s", 0.05, True),
        ("clocks", "first_id", 1, True),
        ("placements", "position_m", 20.0, True),
        ("placements", "shared_covariance_m2", 900.0, True),
        ("regions", "speed_mps", 0.1, False),
        ("regions", "speed_mps", 5.0, True),
        ("regions", "fault", 1, True),
    ],
)
def test_only_fresh_clocks_and_air_are_routine(site, monkeypatch, table, field, change, is_news):
    monkeypatch.setitem(vars(SAMPLING), "large_arrays", 10)
    last = site.versions[1].calibration
    (rows := getattr(last, table).copy())[field][0] += change
    assert is_routine(last, replace(last, **{table: rows})) != is_news


def with_step(site, array):
    """Return the site's next epoch as a `Reading`, in which one array's clock has stepped."""
    last = site.versions[district := int(site.plan.home[array])]
    (clocks := last.calibration.clocks.copy())["offset_s"][last.arrays[clocks["array"]] == array] += 0.3
    version = replace(last, number=last.number + 1, calibration=replace(last.calibration, clocks=clocks))
    return Reading(site.epoch, list((site.versions | {district: version}).values()))


def test_an_epoch_is_routine_for_a_reader_unless_its_own_arrays_frames_or_times_change(site, monkeypatch):
    monkeypatch.setitem(vars(SAMPLING), "large_arrays", 10)
    last, stitch = Reading(site.epoch, list(site.versions.values())), site.epoch.stitch
    stepped, *others = np.intersect1d(site.plan.own(1, 200), site.whole.clocks["array"]).tolist()
    assert is_routine_for(np.array(others), last, with_step(site, stepped))
    assert not is_routine_for(np.array([stepped, *others]), last, with_step(site, stepped))
    key, old = next(iter(stitch.alignments.items()))
    later = replace(old, time=replace(old.time, shift_s=old.time.shift_s + 0.05))
    for changed in (
        replace(stitch, frames=tuple(each.named("f99") for each in stitch.frames)),
        replace(stitch, alignments=stitch.alignments | {key: later}),
        replace(
            stitch, alignments=stitch.alignments | {key: replace(old, site_from_district=Sim3(scale=2.0))}
        ),
    ):
        assert not is_routine_for(
            np.array(others), last, last._replace(epoch=replace(site.epoch, stitch=changed))
        )


def test_a_core_enters_its_own_news_at_once_and_any_other_epoch_within_a_minute(site, monkeypatch):
    monkeypatch.setitem(vars(SAMPLING), "large_arrays", 10)
    others, own, *rest = np.intersect1d(site.plan.own(1, 200), site.whole.clocks["array"]).tolist()
    readings = [None, with_step(site, others), *[with_step(site, own)] * 40]
    readings.insert(1, Reading(site.epoch, list(site.versions.values())))
    for number, reading in enumerate(readings[1:], 1):
        readings[number] = reading._replace(
            versions=[replace(each, number=number) for each in reading.versions]
        )
    reader = SimpleNamespace(
        homes=lambda *_: list(site.versions),
        site_epoch=lambda number: readings[number].epoch,
        versions=lambda number, _: readings[number].versions,
        for_part=lambda *_: None,
    )
    assignment = SimpleNamespace(owns_from=UNNUMBERED)
    entered, ground = [], SimpleNamespace(read_arrays=np.array([own, *rest]), assignment=assignment)
    core = SimpleNamespace(ground=ground, needs_epoch=False, prepare=lambda n, *_: n, enter=entered.append)
    epochs = CoreEpochs(core, SimpleNamespace(districts=reader), Inline())
    for stored, now_s in (
        (1, 0),
        (2, 4),
        (3, 8),
        (4, 12),
        (5, 16),
        (5, 47),
        (5, 49),
        (6, 50),
        (6, 57),
        (40, 58),
    ):
        epochs.follow(stored, now_s, wait=False)
        entered.append(-now_s)
    assert entered == [1, 0, -4, 3, -8, -12, -16, -47, 5, -49, -50, 6, -57, 40, -58]


def test_a_part_gets_the_same_calibration_and_keepers_from_only_the_arrays_that_it_needs(site):
    own = np.flatnonzero(np.arange(200) % 5 == 3)
    ground, versions = Ground(Assignment(1, 1, own, own[:9] + 1, own[:0]), 200), list(site.versions.values())
    needed = Composer().compose(site.plan, site.epoch.stitch, versions, needed=ground.read_arrays)
    assert 40 < len(needed.placements) < len(site.whole.placements) / 2
    assert keepers(needed) == keepers(site.whole)
    found, due = ground.narrow(needed), ground.narrow(site.whole)
    for table in TABLES:
        for name in getattr(due, table).dtype.names:
            np.testing.assert_allclose(getattr(found, table)[name], getattr(due, table)[name], 1e-12, 1e-12)
