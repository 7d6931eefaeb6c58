"""A node's face for the whole site: the root's service, which asks the other cells once there are any.

It only puts the parts together.
"""

from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractAsyncContextManager
from pathlib import Path
from typing import Protocol

from soundfix.cluster.cells.answers import ListCells, OpenPorts
from soundfix.cluster.cells.assembly import equip_cell
from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.homes import Homes
from soundfix.cluster.cells.merged_feed import MergedFeed
from soundfix.cluster.cells.rebuilding import keep_balancing, keep_rebuilding
from soundfix.cluster.cells.restoring import RestoredCells
from soundfix.cluster.cells.sequencer import Sequencer
from soundfix.cluster.cells.site_reads import SiteReads
from soundfix.cluster.cells.stamps import Stamps
from soundfix.cluster.cells.stitching import Stitching
from soundfix.cluster.service import ANYBODY, ServiceOptions
from soundfix.cluster.serving.calls import Network
from soundfix.cluster.serving.feed import Listener, Watch
from soundfix.cluster.tasks import running
from soundfix.model.location import RegionState
from soundfix.model.report import Report
from soundfix.store.cells import CELL_PREFIX, CellSpec, Member, cell_specs
from soundfix.store.ledger import Outcome
from soundfix.store.log import Log
from soundfix.store.queries import Line
from soundfix.store.records import Put, Record
from soundfix.store.senders import Sender


class Hosting(Protocol):
    """What runs this node's replicas of cells."""

    def follow(self, specs: Mapping[int, CellSpec]) -> None:
        """Run a replica of each of these cells that names this node."""

    def open_ports(self) -> Member:
        """Set free ports aside for a new replica."""


class Front(SiteReads):
    """A site of one node has neither a network nor a host."""

    def __init__(
        self,
        name: str,
        log: Log,
        archive_path: Path,
        options: ServiceOptions | None = None,
        network: Network | None = None,
        host: Hosting | None = None,
    ) -> None:
        super().__init__(name, log, archive_path, options)
        self.cells = CellClient(name, network, self.calls)
        self.stamps = Stamps(self.replica, self._archive)
        self._merged = MergedFeed(self, self.cells, self.stamps)
        self.sequencer = Sequencer(self, self.cells, self._merged.views)
        self.while_leading(self.sequencer.run)
        self.on_cells_changed: list[Callable[[], None]] = [self.sequencer.wake]
        self._host = host
        self._read_cells()
        self.replica.observers.append(self._observe_cells)
        equip_cell(self, self.cells)
        self.while_leading(Stitching(self, self.cells, self._options.calibrator.thermometer_error_c).run)
        self._homes = Homes(self, self.cells, self._options)
        self.directory = self._homes.directory
        self.sequencer.directory_version = lambda: self.directory.version
        self._open_reads()
        self._restored = RestoredCells(self, self.cells)
        self.calls.add(ListCells, self._list_cells)
        self.calls.add(OpenPorts, self._open_ports)
        if host:
            self.while_leading(lambda: keep_rebuilding(self, self.cells, self._options.rebuild_after_s))
            self.while_leading(lambda: keep_balancing(self, self.cells))

    async def run(self) -> None:
        """Serve until cancelled."""
        async with running(self._merged.run(), self._restored.run()):
            await super().run()

    @property
    def cursor(self) -> int:
        """The site's last line that has been given to listeners."""
        return self._merged.cursor

    @property
    def epoch(self) -> int:
        """The site's epoch in force."""
        return self.stamps.epoch

    @property
    def regions(self) -> list[RegionState]:
        """Those of every cell."""
        return self._merged.region_states

    def subscribe(self, listener: Listener, *, watches: bool = False) -> Callable[[], None]:
        """Tell the listener of the site's feed after `cursor`. Call the result to stop."""
        return self._merged.subscribe(listener, watches)

    def watching(self, watch: Watch) -> AbstractAsyncContextManager[None]:
        """Return a block during which listeners hear of all that the watch wants."""
        return self._merged.watching(watch)

    async def lines_after(self, cursor: int, limit: int = 500) -> list[Line]:
        """Return the site's next lines."""
        return await self._merged.lines_after(cursor, limit)

    async def lines_for(self, watch: Watch, cursor: int, limit: int) -> tuple[list[Line], int]:
        """Return the site's next lines that a watch may want, and the cursor that they go up to."""
        return await self._merged.lines_for(watch, cursor, limit)

    async def submit(self, reports: Sequence[Report], sender: Sender = ANYBODY) -> dict[int, str]:
        """Store each report in its home cell."""
        return await self._homes.submit(reports, sender)

    def _observe_cells(self, record: Record, outcome: Outcome) -> None:
        if isinstance(record, Put) and outcome.taken and record.key.startswith(CELL_PREFIX):
            self._read_cells()

    def _read_cells(self) -> None:
        self.cells.specs = cell_specs(self.replica.ledger.settings)
        if self._host:
            self._host.follow(self.cells.specs)
        for tell in self.on_cells_changed:
            tell()

    async def _list_cells(self, _: ListCells) -> list[CellSpec]:
        return list(self.cells.specs.values())

    async def _open_ports(self, _: OpenPorts) -> Member:
        assert self._host
        return self._host.open_ports()
