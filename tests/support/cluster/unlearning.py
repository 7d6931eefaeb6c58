"""A simulated site with a real calibrator."""

import itertools
import math

import msgspec
import numpy as np

from soundfix.calibrate.options import CalibratorOptions
from soundfix.cluster.roles.calibrator_process import CalibratorHost
from soundfix.cluster.roles.messages import Calibrate, Exclude, Prepare
from soundfix.model.calibration import State
from soundfix.model.report import Report, Roster
from soundfix.site.feed.withdrawals import Withdrawn
from soundfix.store.ledger.settings import TIES_KEY
from soundfix.store.schema.records import CALIBRATOR, CalibrationPart
from tests.support.calibrate import plain as plains
from tests.support.locate.forest import CHAINSAW
from tests.support.site.stage import Stage
from tests.support.store.ledgers import START_S, Store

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


def count_calibrated(found):
    return np.sum(found.arrays["state"] == State.CALIBRATED)
