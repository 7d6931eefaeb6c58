"""Puts together a node's directory, router and planner."""

import functools
from collections.abc import Sequence

from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.directory import Directory
from soundfix.cluster.cells.first_start import answer_new_cells
from soundfix.cluster.cells.planner import Planner
from soundfix.cluster.cells.router import Router
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service, ServiceOptions
from soundfix.model.report import Report
from soundfix.store.cells import ROOT
from soundfix.store.ledger import Outcome
from soundfix.store.records import Put, Record
from soundfix.store.senders import Sender


class Homes:
    """Make it before the root's service runs."""

    def __init__(self, root: Service, cells: CellClient, options: ServiceOptions) -> None:
        self.directory = directory = Directory(root.replica.ledger.settings.values())
        self._root, self._has_been_ready = root, False
        self._router = Router(directory, cells, functools.partial(Service.submit, root))
        root.census.is_away = lambda name: directory.home_of(name) != ROOT
        root.census.note_away([name for cell in cells.specs for name in directory.names_of(cell)])
        root.replica.observers.append(self._observe)
        answer_new_cells(root, cells, directory)
        root.while_leading(
            lambda: Planner(root, cells, directory, options.most_arrays, options.num_nodes).run()
        )

    async def submit(self, reports: Sequence[Report], sender: Sender) -> dict[int, str]:
        """Do as `Service.submit`, for the whole site."""
        # A node that is still catching up may not know that the token has been revoked.
        if self.directory.version and not self._has_been_ready:
            raise Unavailable("this node is not ready")
        return await self._router.submit(reports, sender)

    def _observe(self, record: Record, outcome: Outcome) -> None:
        self._has_been_ready = self._has_been_ready or self._root.ready
        if (
            isinstance(record, Put)
            and outcome.taken
            and (move := self.directory.note(record.key, record.value))
        ):
            self._router.note_change()
            if move.giver == ROOT and move.marks is None:
                self._root.census.note_away(move.arrays)
