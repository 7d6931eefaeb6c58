"""A ledger that is restarted, killed, restored or given a copy judges every record as one that ran on."""

import contextlib
import random
import shutil
from collections import Counter

import msgspec
import pytest

from soundfix.feed.history import Batch, Revision
from soundfix.model.calibration import Calibration, Frame
from soundfix.model.report import MAX_ARRAYS, MAX_KINDS
from soundfix.store.feed import ledger as feed_ledger
from soundfix.store.feed.races import MOST_UNSEEN_TOUCHES
from soundfix.store.feed.steps import encode_steps
from soundfix.store.ledger.senders import RETIREMENT_PREFIX, Retirement
from soundfix.store.ledger.settings import Token
from soundfix.store.recovery.archive_files import (
    export_archive,
    export_state,
    import_archive,
    restore_archive,
)
from soundfix.store.reports import applier
from soundfix.store.schema import state as ledger_state
from soundfix.store.schema.epochs import pack_calibration
from soundfix.store.schema.records import (
    CALIBRATOR,
    LEADER,
    CalibrationPart,
    Claim,
    Feed,
    GuardedPut,
    Quotas,
    Reports,
    encode_entry,
    encode_record,
)
from soundfix.store.schema.retention import HORIZON_KEY, Horizon
from soundfix.store.schema.versions import FORMAT, GUARDED_KEY
from soundfix.store.segments.directory import DAY_S
from soundfix.store.segments.files import folder_of
from tests.support.store import earlier_reports
from tests.support.store.earlier_reports import COLUMNS, SENDERS
from tests.support.store.ledgers import START_S, Store, location, report

ARRAYS = [f"a{number}" for number in range(120)]


class Pair:
    """Two ledgers on one log. Either may draft a record, which may land late or twice."""

    def __init__(self, folder, seed):
        self.folder, self.draw = folder, random.Random(seed)
        self.both = [Store(folder / name / "archive", max_arrays=90) for name in ("steady", "disturbed")]
        self.steady, self.disturbed = self.both
        self.format, self.now_s = 2, START_S
        self.log, self.sent, self.drafted, self.seen = [], [], [], Counter()

    def close(self):
        for store in self.both:
            store.close()

    def land(self, entry):
        self.log.append((self.steady.state.position + 1, entry))
        own, other = (verdicts_of(store, *self.log[-1]) for store in self.both)
        assert own == other
        assert self.steady.state == self.disturbed.state
        assert self.steady.ledger.settings == self.disturbed.ledger.settings
        self.seen.update(name for each in own for name, value in each.items() if value)

    def entry(self, record):
        record.origin = 1
        return encode_entry([encode_record(record)], self.format)

    def step(self):
        draw, store = self.draw, self.draw.choice(self.both)
        self.now_s += draw.choices([0, 1, 15, DAY_S], [30, 60, 7, 3])[0]
        makers = [self.reports, self.lines, self.token, self.retirement, self.deletion, self.calibration]
        if self.format < 3:
            record = earlier_reports.record_of(draw, store.ledger, self.now_s)
            if isinstance(record, Reports):
                record.checked_id = 0  # Its rows were not looked up.
        else:
            record = draw.choices(makers, [24, 8, 1, 2, 2, 1])[0](store)
        self.drafted.append(self.entry(record))
        while self.drafted and draw.random() < 0.75:
            draw.shuffle(self.drafted)
            self.land(self.drafted[-1] if draw.random() < 0.1 else self.drafted.pop())
        if draw.random() < 0.15:
            draw.choices([self.restart, self.kill, self.copy, self.restore], [8, 8, 4, 0.3])[0]()

    def reports(self, store):
        draw, sender, roster = self.draw, self.draw.choice(SENDERS), store.ledger.roster
        times_s = (self.now_s - draw.choice([0, 0, 900, 3 * DAY_S, START_S]) for _ in range(3))
        new = [report(draw.choice(ARRAYS), draw.randrange(3), draw.randrange(9), each) for each in times_s]
        self.sent += new
        again = [*draw.choices(self.sent, k=2), draw.choice(self.sent[-9:])]
        again = [msgspec.structs.replace(each, level_db=draw.choice([None, 60])) for each in again]
        record = store.record_of(new + again, self.now_s, sender)
        regained = store.ledger.applier.regained(sender)
        regained.arrays.extend(sorted({each.array for each in new} & roster.arrays.index.keys()))
        record.quotas = Quotas(0, len(roster.arrays), {sender: draw.randrange(6)}, {sender: regained})
        return record

    def lines(self, store):
        state, draw = store.state, self.draw
        if not (seat := state.seats[LEADER]).origin:
            return Claim("n1", LEADER, seat.term, None)
        # A writer that has not seen the last lines races with them.
        seen, times = state.cursor - draw.choice([0, 0, 2, 9]), {"time": self.now_s, "published": self.now_s}
        lines = [location(seen + row, epoch=state.stored_epoch, **times) for row in (1, 2)]
        batch = Batch(state.stored_epoch, self.now_s, [Revision(each, [draw.randrange(9)]) for each in lines])
        return Feed(seat.term, seat.sequence, list(encode_steps(batch, store.ledger.roster)))

    def calibration(self, store):
        if not (seat := store.state.seats[CALIBRATOR]).origin:
            return Claim("n1", CALIBRATOR, seat.term, None)
        block = pack_calibration(Calibration((Frame(name := self.draw.choice(["f1", "f2"])),)), None)
        return CalibrationPart(seat.term, seat.sequence, True, True, block, frames=[name])

    def token(self, store):
        name, limit = self.draw.choice(SENDERS[:3]), frozenset(self.draw.sample(ARRAYS, 80))
        token = Token(name, "device", "", 0.0, self.draw.choice([None, limit]))
        return put(store, f"token/{name}", self.draw.choice([token, token, None]))

    def retirement(self, store):
        retirement = Retirement(self.draw.sample(ARRAYS, 9), self.now_s + self.draw.choice([-1, 0, 5]))
        return put(store, f"{RETIREMENT_PREFIX}{self.draw.getrandbits(48)}", retirement)

    def deletion(self, store):
        store.flush()
        time_s = (store.state.received_s // DAY_S - 1) * DAY_S
        first_id = store.archive.first_id_since(time_s, store.state.next_report_id)
        return put(store, HORIZON_KEY, Horizon(time_s, first_id, began_s=START_S))

    def restart(self):
        self.disturbed.restart()
        self.disturbed.writer.seal_all()

    def kill(self):
        with self.stopped(self.disturbed):
            pass

    def copy(self):
        export_state(self.steady.path, self.folder / "copy")
        with self.stopped(self.disturbed):
            import_archive(self.folder / "copy", self.disturbed.path)
            if folder_of(self.steady.path).exists():
                shutil.copytree(*(folder_of(store.path) for store in self.both), dirs_exist_ok=True)

    def restore(self):
        """The site goes on from a backup, with the end of its log, and the other node copies that."""
        backup, log, self.log = self.folder / "backup", self.log, []
        export_archive(self.disturbed.path, backup, rest=log)
        with self.stopped(self.steady):
            restore_archive(backup, self.steady.path, self.now_s + 1)
        self.drafted.clear()
        self.copy()

    @contextlib.contextmanager
    def stopped(self, store):
        store.close()
        yield
        store._open()
        for position, entry in self.log:
            if position > store.state.position:
                verdicts_of(store, position, entry)


def put(store, key, value):
    return GuardedPut(key, store.ledger.setting(key).version, value and msgspec.msgpack.encode(value))


def verdicts_of(store, position, entry):
    outcomes = [store.ledger.apply(position, each) for each in store.ledger.begin_entry(position, entry)]
    return [
        {
            "void": not each.taken,
            "reports": each.reports is not None and each.reports[COLUMNS[:-2] + COLUMNS[-1:]].tolist(),
            "copies": each.copies is not None and each.copies.tolist(),
            "barred": each.barred,
            "over_quota": each.over_quota,
            "no_room": each.refused_arrays,
            "lines": each.lines.locations(),
            "void_lines": [verdict for verdict in each.verdicts if not all(verdict.cursors)],
        }
        for each in outcomes
    ]


@pytest.mark.parametrize("seed", range(6))
def test_a_verdict_depends_on_the_log_alone(tmp_path, seed):
    with contextlib.closing(Pair(tmp_path, seed)) as pair:
        for store in pair.both:
            store.flush()
        pair.land(pair.entry(put(pair.steady, GUARDED_KEY, True)))
        for pair.format, num_steps in ((2, 30), (3, 200), (FORMAT, 500)):
            for _ in range(num_steps):
                pair.step()
        assert len(pair.seen) == 8, "some kind of verdict was never given"
        assert pair.disturbed.archive.horizon().report_id
        assert {"return", "regained"} <= {key.partition("/")[0] for key in pair.steady.ledger.settings}


def test_the_limits_that_decide_verdicts_are_those_under_which_stored_logs_were_written():
    """To change one, raise the format, and keep the old value for the entries of earlier formats."""
    assert (MAX_ARRAYS, MAX_KINDS) == (500_000, 256)
    assert (applier._CHECK_LASTS_S, applier._CHECK_LASTS_REPORTS) == (10, 381_300)
    assert (ledger_state.MOST_EPOCHS_BEHIND, ledger_state.MOST_UNSEEN_LINES) == (32, 2**16)
    assert (feed_ledger._MOMENT_S, MOST_UNSEEN_TOUCHES) == (10, 2**19)
