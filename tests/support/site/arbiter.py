"""An arbiter that is given scripted sounds."""

import numpy as np
from msgspec.structs import replace

from soundfix.feed.history import Batch
from soundfix.locate.proposal import Fix, Proposal
from soundfix.model.calibration import REGION, Calibration, Frame
from soundfix.model.report import REPORT, Names, Roster
from soundfix.site.dating.live_spans import LiveSpans
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.arbiter import Arbiter
from soundfix.site.feed.feed_writer import FeedWriter
from soundfix.site.feed.published import Published
from soundfix.site.storage.labels import Labels
from soundfix.site.storage.memory import MemoryHistory
from tests.support.site.feed_rules import check_order

EPOCH = Epoch(1, Calibration(frames=(Frame("f1", (54.0, -2.0)),), regions=np.zeros(1, REGION)))
GUNSHOT, CHAINSAW = 2, 3


def sound(track, ids, *, time_s=100.0, x_m=0.0, variance_m2=25.0, kind=GUNSHOT, located=True, **more):
    fix = Fix(x_m, 0.0, 0.0, (variance_m2, 0.0, variance_m2)) if ids and located else None
    return Proposal(track, time_s, sorted(ids), kind, time_s, 0, fix, **more)


class Desk:
    """An arbiter over a history of 40 reports, which can be replaced by a new one at any time."""

    def __init__(self, num_arrays=40, can_refit=True):
        self.reports = reports = np.zeros(40, REPORT)
        reports["id"] = reports["seq"] = range(40)
        reports["array"] = reports["id"] % num_arrays
        self.roster = Roster(Names(f"a{n}" for n in range(40)))
        self.history = MemoryHistory(reports)
        self.history.receive_until(0.0)
        self.feed, self.can_refit = [], can_refit
        self.replace()

    def replace(self, **head):
        published = Published(self.history)
        labels, spans = Labels(self.roster, self.history), LiveSpans(self.roster)
        self.feed_writer = FeedWriter(
            replace(self.history.head(), **head), self.roster, labels, spans, published
        )
        self.feed_writer.epoch = 1
        self.arbiter = Arbiter(
            published,
            self.feed_writer,
            lambda ids, _: (sound(0, ids), EPOCH) if self.can_refit and len(ids) >= 3 else None,
        )

    def run(self, verb, *proposals, now_s=101.0):
        """Return the event's order of appearance, the status and the reports of each new line."""
        self.feed_writer.advance(now_s)
        (transactor := self.feed_writer.transactor).follow()
        transactor.resume(1)
        transactor.transact_each((getattr(self.arbiter, verb), (each, EPOCH), None) for each in proposals)
        lines, _ = self.feed_writer.finish()
        transactor.close(batch := Batch(1, self.feed_writer.now_s, lines))
        self.history.commit(batch)
        self.feed += lines
        events = list(check_order(self.feed))
        return [(events.index(line.location.event), line.location.status, line.report_ids) for line in lines]

    @property
    def last(self):
        return self.feed[-1].location
