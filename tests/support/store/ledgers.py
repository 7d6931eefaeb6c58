"""A ledger and its archive, driven by hand."""

import numpy as np

from soundfix.feed.history import Batch, Revision
from soundfix.model.location import Ellipse, Location
from soundfix.model.report import Report
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter, create_archive
from soundfix.store.feed.steps import encode_steps
from soundfix.store.ledger.machine import Ledger
from soundfix.store.reports.drafts import Draft
from soundfix.store.reports.repeats import NEW, UNSURE
from soundfix.store.schema.epochs import pack_calibration
from soundfix.store.schema.records import (
    CALIBRATOR,
    LEADER,
    Beat,
    CalibrationPart,
    Claim,
    Feed,
    decode_entry,
    encode_entry,
    encode_record,
)

BASE = 2**48
START_S = 1.8e9


def report(array="a1", boot=1, seq=1, time=START_S, **fields):
    fields = {"doa": (0.6, -0.8, 0.0), "reliability": 0.82, "kind": "gunshot", **fields}
    return Report(array=array, boot=boot, seq=seq, time=time, **fields)


def name_of(letter, cursor):
    return letter + np.base_repr(cursor, 36).lower()


def location(cursor, first=None, **fields):
    """A line of the event that began at cursor `first`."""
    event = name_of("e", first or cursor)
    usual = {"revision": 1, "epoch": 0, "status": "located", "kind": "gunshot", "incident": "i" + event[1:]}
    usual |= {"time": START_S, "published": START_S, "frame": "f1", "region": "r1"}
    usual |= {"x": 0.0, "y": 0.0, "z": 0.0, "ellipse": Ellipse(9.0, 5.0, 37.0)}
    return Location(event=event, cursor=str(cursor), **{**usual, **fields})


class Store:
    def __init__(self, path, has_peers=True, **options):
        self.path, self._has_peers, self._options = path, has_peers, options
        if not path.exists():
            create_archive(path)
        self._open()
        self.apply(Beat("n1", START_S, None, [], {}, BASE))

    def _open(self):
        self.writer, self.archive = ArchiveWriter(self.path, has_peers=self._has_peers), Archive(self.path)
        self.ledger = Ledger(self.archive, **self._options)
        self.state = self.ledger.state

    def close(self):
        self.archive.close()
        self.writer.close()

    def flush(self):
        self.writer.write(self.ledger.take_changes())
        self.ledger.reports.forget(self.state.next_report_id)

    def restart(self):
        self.flush()
        self.close()
        self._open()

    def apply(self, record, origin=1):
        record.origin = origin
        return self.ledger.apply(
            self.state.position + 1, *decode_entry(encode_entry([encode_record(record)]))
        )

    def record_of(self, reports, received_s=START_S, sender=""):
        """What a node that takes these reports in would append."""
        draft = Draft(reports, [sender] * len(reports), self.ledger.roster)
        verdicts = self.ledger.applier.repeats.peek(draft.rows)
        new, unsure = verdicts == NEW, verdicts == UNSURE
        if unsure.any():
            self.flush()
            new[unsure] = ~self.archive.holds(draft.rows[unsure])
        return draft.record(draft.rows[new], received_s, self.state.next_report_id)

    def submit(self, reports, received_s=START_S):
        return self.apply(self.record_of(reports, received_s))

    def claim(self, name, origin=1):
        seat = self.state.seats[name]
        assert self.apply(Claim(f"n{origin}", name, seat.term, seat.pulse), origin).taken

    def _fence(self, name):
        if not self.state.seats[name].origin:
            self.claim(name)
        return self.state.seats[name].term, self.state.seats[name].sequence

    def feed_of(self, locations, epoch=None, published_s=START_S, regions=None):
        revisions = [Revision(line, [int(line.cursor) % 1000]) for line in locations]
        batch = Batch(self.state.epoch if epoch is None else epoch, published_s, revisions, regions)
        return Feed(*self._fence(LEADER), list(encode_steps(batch, self.ledger.roster)))

    def publish(self, *lines, **batch):
        """Each line is the fields of `location`. Return their cursors."""
        cursors = range(self.state.cursor + 1, self.state.cursor + 1 + len(lines))
        locations = [location(cursor, **line) for cursor, line in zip(cursors, lines, strict=True)]
        assert self.apply(self.feed_of(locations, **batch)).taken
        return list(cursors)

    def calibrate(self, calibration, base=None):
        block = pack_calibration(calibration, base)
        names = [frame.name for frame in calibration.frames]
        assert self.apply(
            CalibrationPart(*self._fence(CALIBRATOR), base is None, True, block, frames=names)
        ).taken
