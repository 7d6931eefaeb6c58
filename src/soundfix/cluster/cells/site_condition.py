"""How a divided site's arrays and cells are doing, put together from each cell's count of its own ground."""

import asyncio
import contextlib
from collections.abc import Iterable

from prometheus_client import Metric, generate_latest
from prometheus_client.parser import text_string_to_metric_families

from soundfix.cluster.cells import reads
from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.decrees import Decrees
from soundfix.cluster.cells.directory import Directory
from soundfix.cluster.cells.site_history import SiteHistory
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.serving.peers import NodeHealth
from soundfix.cluster.serving.tally import CellHealth, Roll, Tally, add_tallies
from soundfix.cluster.tasks import all_of
from soundfix.store.cells import ROOT
from soundfix.store.senders import Withdrawal


class SiteCondition:
    """Every coroutine may raise `Unavailable`."""

    def __init__(
        self,
        root: Service,
        cells: CellClient,
        history: SiteHistory,
        decrees: Decrees,
        directory: Directory,
    ) -> None:
        self._root, self._cells, self._history = root, cells, history
        self._decrees, self._names_of = decrees, directory.names_of

    async def tally(self) -> Tally:
        """See `Service.tally`. A cell that is down is part of the answer."""
        answers = await all_of(map(self._tally_of, await self._history.every_cell()))
        whole = add_tallies([tally for tally, _ in answers if tally])
        whole.cells = [health for _, health in answers]
        if unknown := sum(cell.arrays for cell in whole.cells if not cell.serving):
            whole.states["unknown"] = unknown
        return whole

    async def roll(self) -> Roll:
        """See `Service.roll`."""
        cells = await self._inhabited()
        if (roll := await self._roll(cells, False)).all_quiet:
            roll = await self._roll(cells, True)
        # A cell has not heard an array that fell silent before it was handed over.
        ledger = self._root.replica.ledger
        heard_s, index = ledger.last_heard["received_s"], ledger.roster.arrays.index
        for name in (name for name, at_s in roll.silent.items() if not at_s and name in index):
            roll.silent[name] = round(heard_s.item(index[name]), 1)
        return roll

    async def retired(self) -> list[str]:
        """See `Service.retired`."""
        cells = await self._inhabited()
        lists = await all_of(
            self._cells.ask(cell, reads.ListRetired(self._decrees.version)) for cell in cells
        )
        return sorted(set[str]().union(*lists))

    async def withdrawals(self) -> list[tuple[Withdrawal, bool]]:
        """See `Service.withdrawals`. One is done when it is done in every cell."""
        cells = await self.cells_in_use()
        stored = [each for each, _ in await Service.withdrawals(self._root)]
        request = reads.ListCarriedOut(self._decrees.version)
        done = await all_of(self._history.ask(cell, request) for cell in cells) if stored else []
        return [(each, all((each.id, each.cancelled) in own for own in done)) for each in stored]

    async def has_brought(self, sender: str) -> bool:
        """See `Service.has_brought`. A cell that is down matters only if no other knows the sender."""
        asked = (self._cells.ask(cell, reads.HasBrought(sender)) for cell in await self.cells_in_use())
        answers = await asyncio.gather(*asked, return_exceptions=True)
        failure = next((answer for answer in answers if isinstance(answer, BaseException)), None)
        if failure and True not in answers:
            raise failure
        return True in answers

    async def metrics(self) -> bytes:
        """Return those of this node's replicas of cells, as `soundfix_cell_...` with the label `cell`."""
        texts: dict[int, bytes] = {}

        async def fetch(cell: int) -> None:
            with contextlib.suppress(Unavailable):
                texts[cell] = await self._cells.ask_replica(cell, self._root.name, reads.GetMetrics())

        await all_of(map(fetch, self._cells.specs))
        return await asyncio.to_thread(generate_latest, _Relabelled(texts))

    async def cells_in_use(self) -> list[int]:
        """Return every cell but those that are only starting, which have neither arrays nor a feed."""
        return sorted({*await self._history.cells_with_feeds(), *filter(self._names_of, self._cells.specs)})

    async def _inhabited(self) -> list[int]:
        return [cell for cell in await self._history.every_cell() if cell == ROOT or self._names_of(cell)]

    async def _roll(self, cells: list[int], others_quiet: bool) -> Roll:
        request = reads.CallRoll(self._decrees.version, others_quiet)
        return Roll.of_all(await all_of(self._cells.ask(cell, request) for cell in cells))

    async def _tally_of(self, cell: int) -> tuple[Tally | None, CellHealth]:
        try:
            tally, replicas = await self._cells.ask(cell, reads.TakeTally(self._decrees.version))
        except Unavailable:
            if cell == ROOT:
                raise
            return None, CellHealth(cell, False, len(self._names_of(cell)), self._replicas(cell, []))
        if cell != ROOT and not self._names_of(cell):
            # Until its first handover, a cell's arrays are still counted by its parent.
            tally.states = dict.fromkeys(tally.states, 0)
        shown = replicas if cell == ROOT else self._replicas(cell, replicas)
        return tally, CellHealth(cell, True, sum(tally.states.values()), shown)

    def _replicas(self, cell: int, heard: list[NodeHealth]) -> list[NodeHealth]:
        """Return a cell's members. One that it has not heard is alive if its node is, and is not ready."""
        nodes = {
            node.name: NodeHealth(node.name, node.alive, False, [], node.silent_s, node.clock_error_s)
            for node in self._root.health()
        } | {replica.name: replica for replica in heard}
        names = [member.node for member in self._cells.specs[cell].members]
        return [nodes.get(name) or NodeHealth(name, False, False, [], 0.0, 0.0) for name in names]


class _Relabelled:
    """A collector of several cells' metrics, in which each family appears once."""

    def __init__(self, texts: dict[int, bytes]) -> None:
        self._texts = texts

    def collect(self) -> Iterable[Metric]:
        families: dict[str, Metric] = {}
        for cell, text in sorted(self._texts.items()):
            for own in text_string_to_metric_families(text.decode()):
                family = families.setdefault(
                    own.name, Metric(_renamed(own.name), own.documentation, own.type)
                )
                for sample in own.samples:
                    family.add_sample(
                        _renamed(sample.name), sample.labels | {"cell": str(cell)}, sample.value
                    )
        return families.values()


def _renamed(name: str) -> str:
    return "soundfix_cell_" + name.removeprefix("soundfix_")
