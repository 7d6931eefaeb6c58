"""One leader's dealings with the other cells. It stands between the proposals and the arbiter.

At any moment one cell holds a report, or it is in a note on its way to one, and a line lists only reports
that its cell holds. That alone keeps a report in one live event. All the rest decides only which cell gets a
sound, and how soon.
"""

from collections.abc import Sequence

import msgspec

from soundfix.site.arbiter import Arbiter, Refit
from soundfix.site.border.claims import Claims
from soundfix.site.border.ground import Ground
from soundfix.site.border.holdings import Holdings
from soundfix.site.border.lender import Lender
from soundfix.site.border.neighbours import Event, Neighbours
from soundfix.site.border.notes import Give, Listed, Outbox, Want, read_note
from soundfix.site.debts import Debts
from soundfix.site.epoch import Epoch
from soundfix.site.history import Batch, History, Note
from soundfix.site.pen import Pen
from soundfix.site.published import Published


class Border:
    """In each step call `begin` and `read`, pass proposals to `claims`, and call `work` and `complete`."""

    def __init__(
        self,
        ground: Ground,
        history: History,
        published: Published,
        pen: Pen,
        arbiter: Arbiter,
        refit: Refit,
        epoch: Epoch,
    ) -> None:
        self._outbox, self._neighbours = Outbox(), Neighbours()
        self.holdings = Holdings(ground.cell, history)
        self._lender = Lender(self.holdings, published, pen, self._outbox)
        self.claims = Claims(
            ground, self.holdings, self._lender, self._neighbours, self._outbox, arbiter, refit, epoch
        )
        self._notes_read = self._notes_committed = history.head().notes_read
        pen.watcher = self._lender.watch

    def begin(self, epoch: Epoch, now_s: float) -> None:
        self.claims.epoch, self.claims.now_s, self._lender.now_s = epoch, now_s, now_s

    def read(self, notes: Sequence[Note]) -> None:
        """Take the next notes. The reports that came before them must have been heard."""
        for note in notes:
            self._notes_read += 1
            self._neighbours.hear(note.cell, self.claims.now_s)
            for message in read_note(note):
                match message:
                    case Want():
                        self._outbox.send(note.cell)
                        self._lender.consider(message, self.claims.epoch)
                    case Give():
                        report_ids = self._lender.accept(message, note.cell)
                        self.claims.stir(report_ids, note.cell if self.holdings.copies(report_ids) else None)
                    case Listed():
                        self._learn(message, note.cell)

    def work(self) -> None:
        """Publish what has waited, and then answer the other cells' claims."""
        self.claims.work()
        self._lender.serve(self.claims.keeps)

    def do_chores(self) -> list[Debts]:
        """Return what the backfill is now owed. Call it about once a second."""
        self.holdings.age()
        self._neighbours.forget(self.claims.now_s)
        self._lender.do_chores(self.claims.needs)
        return self.claims.do_chores()

    @property
    def has_news(self) -> bool:
        """Whether there is something to commit. Reports change hands only by notes."""
        return bool(self._outbox) or self._notes_read != self._notes_committed

    def complete(self, batch: Batch) -> Batch:
        """Return the step's batch with its notes, which must be committed with its lines or after them."""
        self._notes_committed = self._notes_read
        notes, holders = self._outbox.take(), self.holdings.take_changes()
        return msgspec.structs.replace(batch, notes=notes, holders=holders, notes_read=self._notes_read)

    def _learn(self, listed: Listed, cell: int) -> None:
        report_ids, unlisted_ids = self.holdings.known(listed.reports), self.holdings.known(listed.unlisted)
        event = Event(cell, report_ids, unlisted_ids, len(listed.reports), listed.located, self.claims.now_s)
        self.claims.stir(self._neighbours.record(listed.event, event))
        if listed.twin:
            self._lender.settle_twins(listed, cell)
