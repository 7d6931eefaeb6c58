"""A quiet district moves to a node that has none of its old reports, and keeps what they taught it."""

import msgspec
import numpy as np
import pytest

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.workers import InProcess
from soundfix.cluster.roles.calibration.district_host import DistrictHost
from soundfix.cluster.roles.messages import Prepare
from soundfix.districts.plan import Plan
from soundfix.model.calibration import has_heading
from soundfix.model.report import Report, Roster
from soundfix.model.tie import Tie
from soundfix.store.ledger.fix_sets import TIES
from soundfix.store.ledger.settings import TIES_KEY
from soundfix.store.schema.district_epochs import pack_plan
from soundfix.store.schema.records import Put, district_seat
from tests.support.cluster.unlearning import NUM_ARRAYS, Site
from tests.support.store.cut_sites import CutStore
from tests.support.store.ledgers import START_S

METRES_A_DEGREE = 111_000


class OneDistrict(Site):
    def restart(self, withdrawals, reread=True):
        self.store.flush()
        prepare = Prepare(str(self.store.path), CalibratorOptions(), 1, reread, district=1)
        self._host, self._due_s = DistrictHost(prepare, Roster(), InProcess()), 0.0

    def cut_at(self, now_s):
        """Store the reports so far, and make their arrays district 1."""
        self._due_s = now_s + 1
        self.until(now_s)
        home = np.ones(len(self.store.ledger.roster.arrays), np.int64)
        assert CutStore.commit(self.store, pack_plan(Plan(home, {1: home[:0]}), 1))

    def commit(self, block, key_frame=True):
        assert CutStore.commit(self.store, block, district_seat(1))

    def placements_at(self, end_s):
        self.until(end_s)
        self.found = self.store.archive.districts.version(1).in_site_numbers()
        return np.sort(self.found.placements, order="array")


@pytest.fixture
def site(tmp_path):
    yield (site := OneDistrict(tmp_path))
    site.store.close()


def test_a_map_from_ties_keeps_its_sounds_and_adds_to_them(site):
    places = site.plain.places.items()
    ties = [
        Tie(f"a{n}", float(at.imag / METRES_A_DEGREE), float(at.real / METRES_A_DEGREE), 8)
        for n, at in places
    ]
    site.store.apply(Put(TIES_KEY, 0, msgspec.msgpack.encode(TIES.packed(ties)[0])))
    site.plain.sounds(0, 1500, 0.02)
    site.plain.shots(2000, 2)
    site.cut_at(1000)
    before, sounds_s = site.placements_at(1800), site.found.kept_sounds["time_s"]
    site.restart([], reread=False)
    after, kept_s = site.placements_at(2200), site.found.kept_sounds["time_s"]
    assert has_heading(after).sum() >= has_heading(before).sum() > 15
    assert np.sum(kept_s < sounds_s.max() + 1) == len(sounds_s) < len(kept_s)
    assert np.median(after["heading_sigma_rad"] / before["heading_sigma_rad"]) <= 1.05


def test_a_map_from_sounds_is_not_overruled_by_the_few_that_follow(site):
    site.plain.sounds(0, 400, 1.0)
    site.plain.sounds(500, 3000, 0.03)
    site.cut_at(30)
    before = site.placements_at(450)
    site.restart([], reread=False)
    after = site.placements_at(3100)
    assert len(after) == len(before) == NUM_ARRAYS
    assert (after["position_sigma_m"] <= 1.05 * before["position_sigma_m"]).all()
    assert np.abs(after["position_m"] - before["position_m"])[:, :2].max() < 3


def test_a_quiet_tract_keeps_its_map_once_busy_ground_beside_it_has_outgrown_its_own(site):
    site.plain.put(range(64), site.plain.grid(16, 4, spacing_m=330.0))
    for middle_m in -2100, -800, 500:
        site.plain.sounds(0, 60, 0.7, middle_m)
        site.plain.sounds(900, 2000, 1.0, middle_m)
    site.plain.sounds(0, 800, 0.7, 2000)
    site.cut_at(30)
    before = site.placements_at(850)
    site.restart([], reread=False)
    after = site.placements_at(2100)
    tract = [site.number(array) for array, at in site.plain.places.items() if at.real > 1700]
    assert (after["position_sigma_m"] <= 1.05 * before["position_sigma_m"])[tract].all()
    assert np.median(after["position_sigma_m"] / before["position_sigma_m"]) < 0.7


def tie_and_cut(site, num_arrays):
    """Tie every array, and make district 1 of the first so many. Each has then sent one heartbeat."""
    places = ((n, complex(at) / METRES_A_DEGREE) for n, at in site.plain.places.items())
    ties = [Tie(f"a{n}", at.imag, at.real, 8) for n, at in places]
    site.store.apply(Put(TIES_KEY, 0, msgspec.msgpack.encode(TIES.packed(ties)[0])))
    beats = [Report(array=tie.array, boot=1, seq=0, time=START_S + 0.7, kind="heartbeat") for tie in ties]
    site.store.submit(beats, START_S + 1)
    site.plain.shots(1000, 1)  # A plain needs some sound, and this one is never reached.
    replan(site, num_arrays)


def replan(site, num_arrays):
    home, number = np.ones(num_arrays, np.int64), site.store.state.districts.plan + 1
    assert CutStore.commit(site.store, pack_plan(Plan(home, {1: home[:0]}), number))


def test_a_tied_array_that_is_housed_after_its_only_report_gets_its_place(site):
    tie_and_cut(site, 15)
    site.store.submit([Report(array="a0", boot=1, seq=1, time=START_S + 1.7, kind="heartbeat")], START_S + 2)
    assert len(site.placements_at(60)) == 15
    replan(site, NUM_ARRAYS)
    assert len(site.placements_at(200)) == len(site.found.clocks) == NUM_ARRAYS


def test_a_plan_that_leaves_a_district_as_it_was_costs_it_no_new_pieces(site, monkeypatch):
    tie_and_cut(site, NUM_ARRAYS)
    site.placements_at(60)
    before = site.store.archive.districts.version(1)
    monkeypatch.setattr("soundfix.districts.district.condense", None)
    replan(site, NUM_ARRAYS)
    site.placements_at(90)
    after = site.store.archive.districts.version(1)
    assert after.plan == before.plan + 1
    assert [each.num_own for each in after.pieces] == [each.num_own for each in before.pieces] == [NUM_ARRAYS]


def test_a_district_holds_the_ties_of_only_the_arrays_that_it_reads(site):
    tie_and_cut(site, 15)
    site.placements_at(60)
    assert len(site._host._work.district._site_ties) == 15
