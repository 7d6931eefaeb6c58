"""Calls between cells, and the reports and notes that cross a border."""

import asyncio
import random

import msgspec
import pytest

from soundfix.cluster.cells.answers import GetSetting
from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.margins import MarginReader, MarginSource, Pull
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service, ServiceOptions
from soundfix.cluster.tasks import running
from soundfix.model.errors import InputError
from soundfix.site.history import Note
from soundfix.store.cells import GROUND_KEY, CellSpec, Ground, Member
from soundfix.store.senders import Sender
from soundfix.store.sqlite_log import SqliteLog
from tests.cluster.logs import DEADLINE_S
from tests.store.ledgers import report


def client(network, *nodes):
    cells = CellClient(nodes[0], network, None)
    cells.specs = {1: CellSpec(1, [Member(node, 1, 2, 3) for node in nodes], 0, 0, 1)}
    return cells


class Replicas:
    """Each node does as its name says."""

    def __init__(self):
        self.asked = []

    async def ask(self, node, port, request):
        self.asked.append(node)
        if node == "paused":
            await asyncio.Event().wait()
        if node != "well":
            raise {"dead": Unavailable, "refusing": InputError}[node](node)
        return b"answer"


def test_a_call_passes_over_dead_and_silent_replicas_and_stays_with_the_one_that_answers():
    async def main():
        cells = client(network := Replicas(), "dead", "paused", "well")
        assert [await cells.ask(1, GetSetting("key")) for _ in range(2)] == [b"answer"] * 2
        assert network.asked == ["dead", "paused", "well", "well"]
        with pytest.raises(InputError):
            await client(network, "refusing", "well").ask(1, GetSetting("key"))
        with pytest.raises(Unavailable, match="cell 1 does not answer"):
            await client(network, "dead").ask(1, GetSetting("key"))

    asyncio.run(main())


class LossyNetwork:
    def __init__(self, service):
        self._service, self._random = service, random.Random(1)

    async def ask(self, node, port, request):
        if port is None:
            raise Unavailable("there is no root")
        reply = await self._service.calls.answer(request)
        if self._random.random() < 0.3:
            raise Unavailable("the reply was lost")
        return reply


async def until(condition):
    async with asyncio.timeout(DEADLINE_S):
        while not condition():
            await asyncio.sleep(0.02)


def with_two_cells(folder, scenario):
    async def main():
        logs = [SqliteLog(folder / f"log-{cell}", 0) for cell in (1, 2)]
        home, reader = (
            Service("n1", log, folder / f"archive-{cell}", ServiceOptions(cell=cell))
            for cell, log in enumerate(logs, 1)
        )
        MarginSource(home)
        async with running(home.run(), reader.run()):
            await until(lambda: home.ready and reader.ready)
            await scenario(home, reader)
        for log in logs:
            await log.close()

    asyncio.run(main())


def test_a_margin_arrives_once_and_in_order_though_replies_are_lost_and_two_leaders_pull(tmp_path):
    async def scenario(home, reader):
        await reader.put_setting(GROUND_KEY, msgspec.msgpack.encode(Ground([], {1: ["near"]})))
        pulling = [MarginReader(reader, client(LossyNetwork(home), "n1")).run() for _ in range(2)]
        ledger = reader.replica.ledger
        async with running(*pulling):
            await until(lambda: 1 in ledger.state.pulled)
            for seq in range(40):
                both = [report(array, seq=seq, time=home.now_s()) for array in ("far", "near")]
                await home.submit(both, Sender("gate"))
            await until(lambda: ledger.state.pulled[1][0] == 80)
        copies = ledger.reports.by_id(0, ledger.state.next_report_id)
        assert ledger.roster.arrays.names == ["near"]
        assert copies[["seq", "home", "home_id"]].tolist() == [(seq, 2, 2 * seq + 1) for seq in range(40)]
        assert {ledger.roster.senders.names[sender] for sender in copies["sender"]} == {"gate"}

    with_two_cells(tmp_path, scenario)


def test_a_note_waits_for_the_cut_of_the_line_that_freed_its_reports(tmp_path):
    async def scenario(home, _):
        for note in (Note(2, b"want"), Note(3, b"another's"), Note(2, b"lend", 7), Note(2, b"later")):
            home.replica.ledger.sent_notes.add(note)
        first = await home.calls.answer(Pull(2, 1, [], (0, 0)))
        assert first.notes == [Note(1, b"want")]
        home.note_cut(6)
        assert (await home.calls.answer(Pull(2, 1, None, first.until))).notes == []
        home.note_cut(7)
        second = await home.calls.answer(Pull(2, 1, None, first.until))
        assert second.notes == [Note(1, b"lend"), Note(1, b"later")]

    with_two_cells(tmp_path, scenario)


def test_a_cell_with_no_ground_yet_answers_for_no_array_and_gives_up_none(tmp_path):
    async def scenario(home, _):
        await home.submit([report("near", time=home.now_s())], Sender("gate"))
        assert home.census.own().tolist() == home.census.absent().tolist() == [False]

    with_two_cells(tmp_path, scenario)
