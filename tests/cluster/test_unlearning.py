"""What a withdrawal does to the places that were learned from its reports. Over a real archive."""

import itertools
import math

import msgspec
import numpy as np
import pytest

from soundfix.calibrate.options import CalibratorOptions
from soundfix.cluster.roles.calibrator_process import CalibratorHost
from soundfix.cluster.roles.messages import Calibrate, Exclude, Prepare
from soundfix.model.calibration import State, has_heading
from soundfix.model.report import Report, Roster
from soundfix.model.tie import Tie
from soundfix.site.feed.withdrawals import Withdrawn
from soundfix.store.fix_sets import TIES
from soundfix.store.records import CALIBRATOR, CalibrationPart, Put
from soundfix.store.settings import TIES_KEY
from soundfix.store.unfounded import unfounded_arrays
from tests.calibrate import plain as plains
from tests.locate.forest import CHAINSAW
from tests.site.stage import Stage
from tests.store.ledgers import START_S, Store

NUM_ARRAYS, LATER_S = 25, 150


class Clearing(plains.Plain):
    def saw(self, since_s, until_s, place):
        """It has no onset: each array within range reports it every 2 to 4 s."""
        for array, here in self.places.items():
            path, times_s = place - here, since_s + self.rng.uniform(2, 4, int(until_s - since_s)).cumsum()
            for time_s in times_s[(times_s < until_s) & (abs(path) < 650)]:
                doa = np.array([path.real, path.imag, 0.0]) / abs(path) + self.rng.normal(0, 0.04, 3)
                self._report(array, time_s, doa, CHAINSAW)


class Site:
    """A plain's reports in a store, and a calibrator's process over it."""

    def __init__(self, folder):
        self.plain, self.store = Clearing(1), Store(folder / "archive.sqlite")
        self.plain.put(range(NUM_ARRAYS), self.plain.grid())
        self.now_s, self._due_s = 0, 0.0
        self.restart([])

    def restart(self, withdrawals, reread=True):
        self.store.flush()
        exclude = Exclude(withdrawals, b"")
        self._host = CalibratorHost(Prepare(str(self.store.path), CalibratorOptions(), 1, reread, exclude))
        self._due_s = 0.0

    def until(self, end_s):
        store, reports = self.store, self.plain.reports
        seconds = np.ceil(reports["received_s"] - plains.START_S)
        while self.now_s < end_s:
            self.now_s += 1
            if batch := [_as_sent(row) for row in reports[seconds == self.now_s]]:
                store.submit(batch, START_S + self.now_s)
            if self._due_s <= self.now_s:
                store.flush()
                done = self._host.run(Calibrate(START_S + self.now_s, store.ledger.setting(TIES_KEY).value))
                self._due_s = self.now_s + done.pause_s
                if done.block:
                    self.commit(done.block, done.key_frame)
        store.flush()
        return store.archive.calibration(store.state.stored_epoch)

    def commit(self, block, key_frame=True):
        store = self.store
        store.apply(CalibrationPart(*store._fence(CALIBRATOR), key_frame, True, block))
        store.publish(epoch=store.state.stored_epoch, published_s=START_S + self.now_s)

    def feed_until(self, end_s):
        """Return the lines that stand once a core has had the further reports, and each epoch in its time."""
        store, since_s, first_id = self.store, self.now_s, self.store.state.next_report_id
        epochs = [(self.until(now_s), store.state.stored_epoch) for now_s in range(since_s + 1, end_s + 1)]
        stage = Stage(
            store.archive.reports_by_id(first_id, store.state.next_report_id), calibration=epochs[0][0]
        )
        stage.leap(since_s + 1)
        for (_, before), (calibration, epoch) in itertools.pairwise(epochs):
            stage.until(stage.now_s + 1)
            if epoch != before:
                stage.adopt(calibration)
        return stage.standing()

    def number(self, array):
        return self.store.ledger.roster.arrays.index[f"a{array}"]

    def withdrawn(self, array, since_s, until_s=math.inf):
        return Withdrawn(f"w{array}", "array", self.number(array), START_S + since_s, START_S + until_s, 0)


def _as_sent(row):
    fields = {name: row[name].tolist() for name in ("boot", "seq", "doa", "reliability", "temperature_c")}
    time_s = float(row["array_time_s"]) - plains.START_S + START_S
    kind = Roster().kinds.names[row["kind"]]
    return msgspec.convert(fields | {"array": f"a{row['array']}", "time": time_s, "kind": kind}, Report)


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path)
    site.plain.sounds(0, LATER_S - 5, 1.5)
    yield site
    site.store.close()


def count_calibrated(found):
    return np.sum(found.arrays["state"] == State.CALIBRATED)


def test_a_withdrawal_that_is_cancelled_costs_no_place(site):
    assert (count := count_calibrated(site.until(LATER_S))) > 20
    withdrawals = [site.withdrawn(array, 0) for array in range(NUM_ARRAYS)]
    site.restart(withdrawals)
    site.until(LATER_S + 1)
    site.restart([msgspec.structs.replace(each, cancelled=True) for each in withdrawals])
    assert count_calibrated(site.until(LATER_S + 2)) >= count


def withdraw_all(site):
    site.until(LATER_S)
    site.restart([site.withdrawn(array, 0, LATER_S) for array in range(NUM_ARRAYS)])


def test_a_saw_is_located_after_a_withdrawal_that_reaches_back_to_the_installation(site):
    site.plain.saw(LATER_S + 10, LATER_S + 40, 100 + 50j)
    withdraw_all(site)
    lines = site.feed_until(LATER_S + 40)
    assert {line.sort for line in lines} == {"lasting"} and len({line.incident for line in lines}) == 1
    assert min(line.published for line in lines) < START_S + LATER_S + 30


def test_a_lone_shot_is_located_after_a_withdrawal_that_reaches_back_to_the_installation(site):
    site.plain.sound(LATER_S + 10, 100 + 50j)
    withdraw_all(site)
    (line,) = site.feed_until(LATER_S + 40)
    assert line.time == pytest.approx(START_S + LATER_S + 10, abs=0.5)


def forgetting(site, arrays, since_s):
    withdrawals = (site.withdrawn(array, since_s, LATER_S) for array in arrays)
    return [msgspec.structs.replace(each, forgets=each.name) for each in withdrawals]


def test_a_map_that_rests_on_withdrawn_reports_is_given_up_if_the_admin_says_so_and_learned_again(site):
    site.plain.sounds(LATER_S + 5, 2 * LATER_S, 1.0)
    site.until(LATER_S)
    site.restart(withdrawals := forgetting(site, range(NUM_ARRAYS), 0))
    assert not len(site.until(LATER_S + 1).placements)
    assert (count := count_calibrated(site.until(2 * LATER_S + 10))) > 20
    site.restart(withdrawals, reread=False)
    assert count_calibrated(site.until(2 * LATER_S + 11)) >= count


def test_only_the_places_that_were_learned_from_withdrawn_reports_are_forgotten(site):
    before = site.until(LATER_S).arrays["placement"]
    site.restart([*forgetting(site, [3], 0), *forgetting(site, [4], LATER_S - 10)])
    after = site.until(LATER_S + 1).arrays["placement"]
    assert np.flatnonzero((before >= 0) & (after < 0)).tolist() == [site.number(3)]


def test_a_map_from_ties_forgets_the_headings_that_withdrawn_reports_gave_it_and_keeps_its_ties(tmp_path):
    site, metres_per_degree = Site(tmp_path), 111_000
    places = site.plain.places.items()
    ties = [Tie(f"a{n}", *(np.array([at.imag, at.real]) / metres_per_degree).tolist(), 8) for n, at in places]
    site.store.apply(Put(TIES_KEY, 0, msgspec.msgpack.encode(TIES.packed(ties)[0])))
    site.plain.sounds(0, 1500, 0.02)
    learned = site.until(1800)
    assert learned.frames[0].is_surveyed and has_heading(learned.placements).sum() > 15
    withdrawals = [site.withdrawn(array, 0, 1800) for array in range(NUM_ARRAYS)]
    assert unfounded_arrays(site.store.archive, withdrawals[12]) == [site.number(12)]
    site.restart([msgspec.structs.replace(each, forgets=each.name) for each in withdrawals])
    left = site.until(1900)
    assert len(left.placements) == len(learned.placements) and not len(left.sightings)
    assert not has_heading(left.placements).any()
    site.store.close()
