"""A place that was learned from withdrawn reports is not kept. Over a real archive."""

import math
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.motion import Motion, tied_axes
from soundfix.cluster.roles.calibrator_process import CalibratorHost
from soundfix.cluster.roles.messages import Calibrate, Exclude, Prepare
from soundfix.locate.batch import associate
from soundfix.model.calibration import State
from soundfix.model.report import Report
from soundfix.site.withdrawals import Withdrawn
from soundfix.store.epochs import pack_calibration
from soundfix.store.records import CALIBRATOR, CalibrationPart
from tests.calibrate import plain as plains
from tests.store.ledgers import START_S, Store

NUM_ARRAYS, LATER_S = 25, 150


class Site:
    """A plain's reports in a store, and a calibrator's process over it."""

    def __init__(self, folder):
        self.plain, self.store = plains.Plain(1), Store(folder / "archive.sqlite")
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
                done = self._host.run(Calibrate(START_S + self.now_s, None))
                self._due_s = self.now_s + done.pause_s
                if done.block:
                    self.commit(done.block, done.key_frame)
        store.flush()
        return store.archive.calibration(store.state.stored_epoch)

    def commit(self, block, key_frame=True):
        store = self.store
        store.apply(CalibrationPart(*store._fence(CALIBRATOR), key_frame, True, block))
        store.publish(epoch=store.state.stored_epoch, published_s=START_S + self.now_s)

    def number(self, array):
        return self.store.ledger.roster.arrays.index[f"a{array}"]

    def withdrawn(self, array, since_s, until_s=math.inf):
        return Withdrawn(f"w{array}", "array", self.number(array), START_S + since_s, START_S + until_s, 0)


def _as_sent(row):
    fields = {name: row[name].tolist() for name in ("boot", "seq", "doa", "reliability", "temperature_c")}
    time_s = float(row["array_time_s"]) - plains.START_S + START_S
    return msgspec.convert(fields | {"array": f"a{row['array']}", "time": time_s, "kind": "gunshot"}, Report)


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path)
    site.plain.sounds(0, LATER_S - 5, 1.5)
    yield site
    site.store.close()


def count_calibrated(found):
    return np.sum(found.arrays["state"] == State.CALIBRATED)


def test_a_map_that_rests_on_withdrawn_reports_is_given_up_and_one_that_is_learned_again_is_kept(site):
    assert count_calibrated(site.until(LATER_S)) > 20
    withdrawals = [site.withdrawn(array, 0, LATER_S) for array in range(NUM_ARRAYS)]
    site.restart(withdrawals)
    found = site.until(LATER_S + 1)
    assert not len(found.placements) and not len(found.clocks) and not count_calibrated(found)
    site.plain.put(range(NUM_ARRAYS), site.plain.grid(), reboot=False)
    site.plain.sounds(LATER_S + 5, 2 * LATER_S - 40, 1.5)
    assert (count := count_calibrated(site.until(2 * LATER_S - 30))) > 20
    site.restart(withdrawals)
    assert count_calibrated(site.until(2 * LATER_S - 29)) >= count


def test_only_the_places_that_were_learned_from_withdrawn_reports_are_given_up(site):
    moved, invented, honest, old = 3, NUM_ARRAYS, NUM_ARRAYS + 1, 4
    site.plain.put([moved, invented, honest], [100 + 50j, -150 - 90j, 60 - 200j])
    site.plain.sounds(LATER_S, 2 * LATER_S, 1.5)
    before = site.until(2 * LATER_S)
    numbers = [site.number(array) for array in (moved, invented, honest, old)]
    assert (before.arrays["state"][numbers] == State.CALIBRATED).all()
    withdrawals = [site.withdrawn(array, LATER_S) for array in (moved, invented, old)]
    site.restart([*withdrawals, site.withdrawn(honest, LATER_S, LATER_S + 10)])
    after = site.until(2 * LATER_S + 1)
    assert np.flatnonzero(after.arrays["state"] != before.arrays["state"]).tolist() == sorted(numbers[:2])
    assert [np.sum(after.placements["array"] == number) for number in numbers] == [1, 0, 1, 1]
    assert (after.placements["array"][after.clocks["placement"]] == after.clocks["array"]).all()
    assert len(site.until(2 * LATER_S + 40).placements) == len(before.placements) - 2


def cancelled(withdrawals):
    return [
        msgspec.structs.replace(each, name=each.name + "/cancelled", cancelled=True) for each in withdrawals
    ]


def count_located(site, found, since_s, until_s):
    """Return how many sounds of a span it locates with most of their reports."""
    reports = site.store.archive.reports_by_id(0, site.store.state.next_report_id)
    reports = reports[
        (START_S + since_s <= reports["received_s"]) & (reports["received_s"] < START_S + until_s)
    ]
    return sum(len(sound.report_ids) > 7 for sound in associate(reports, found).proposals())


def positions_m(found):
    return found.placements["position_m"][found.arrays["placement"]]


@pytest.mark.parametrize("num_withdrawn", [NUM_ARRAYS, 10])
def test_cancelling_brings_back_the_places_that_a_withdrawal_took_and_their_sounds(site, num_withdrawn):
    before = site.until(LATER_S)
    withdrawals = [site.withdrawn(array, 0) for array in range(num_withdrawn)]
    site.restart(withdrawals)
    assert count_calibrated(site.until(LATER_S + 20)) == NUM_ARRAYS - num_withdrawn
    site.restart(cancelled(withdrawals), reread=False)
    for end_s in (LATER_S + 21, LATER_S + 60):
        after = site.until(end_s)
        assert count_calibrated(after) == NUM_ARRAYS
        assert np.abs(positions_m(after) - positions_m(before)).max() < 3
        assert count_located(site, after, 0, 60) > 0.95 * count_located(site, before, 0, 60) > 50


def test_a_place_comes_back_only_once_every_withdrawal_that_it_rests_on_is_cancelled(site):
    site.until(LATER_S)
    first = site.withdrawn(3, 0)
    second = msgspec.structs.replace(first, name="again")
    steps = [[first], [first, second], [*cancelled([first]), second], cancelled([first, second])]
    missing = []
    for withdrawals in steps:
        site.restart(withdrawals, reread=False)
        missing.append(NUM_ARRAYS - count_calibrated(site.until(site.now_s + 2)))
    assert missing == [1, 1, 1, 0]


def test_places_come_back_in_the_axes_and_the_time_that_their_frame_has_since_taken(site):
    before = site.until(LATER_S)
    withdrawals = [site.withdrawn(array, 0) for array in range(10)]
    site.restart(withdrawals)
    without = site.until(LATER_S + 1)
    motion = Motion(1.02, tied_axes((0.01, 0.0), 2.0, False), np.array([300.0, -80.0, 5.0]))
    without.clocks["offset_s"] -= 0.7
    frames = tuple(replace(frame, name="f9", tie_scale=1.02) for frame in without.frames)
    placements, regions = motion.placements(without.placements), motion.air(without.regions)
    site.commit(
        pack_calibration(replace(without, frames=frames, placements=placements, regions=regions), None)
    )
    site.restart(cancelled(withdrawals), reread=False)
    after = site.until(LATER_S + 2)
    assert np.abs(positions_m(after) - motion.apply(positions_m(before))).max() < 0.01
    offsets_s = [each.clocks["offset_s"][each.arrays["clock"]] for each in (before, after)]
    assert offsets_s[0] - offsets_s[1] == pytest.approx(0.7, abs=1e-3)


MOVED = pytest.mark.xfail(strict=True, reason="an old place does not come back beside a newer, different one")


@pytest.mark.parametrize("turn_rad", [0.0, pytest.param(1.0, marks=MOVED)])
def test_arrays_that_were_placed_again_after_a_reboot_regain_their_old_sounds(site, turn_rad):
    before = site.until(LATER_S)
    withdrawals = [site.withdrawn(array, 0, LATER_S) for array in range(NUM_ARRAYS)]
    site.restart(withdrawals)
    arrays = range(NUM_ARRAYS)
    headings = [site.plain.headings[n] + turn_rad for n in arrays]
    site.plain.put(arrays, [site.plain.places[n] for n in arrays], headings)
    site.plain.sounds(LATER_S + 5, 2 * LATER_S, 1.5)
    again = site.until(2 * LATER_S)
    assert count_calibrated(again) == NUM_ARRAYS and not count_located(site, again, 0, 60)
    site.restart(cancelled(withdrawals), reread=False)
    after = site.until(2 * LATER_S + 20)
    assert np.abs(positions_m(after) - positions_m(again)).max() < 3
    assert count_located(site, after, 0, 60) > 0.9 * count_located(site, before, 0, 60)
