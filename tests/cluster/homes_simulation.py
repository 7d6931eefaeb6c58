"""A divided site's routers, planner and ledgers in virtual time, with nothing that locates or calibrates.

Calls and commits are delayed, doubled and lose their replies. Each router learns of the root's settings late.
A cell's survey has the true positions of the arrays that it was seeded with or reads.
"""

import asyncio
import contextlib
import random
import time
from collections import Counter
from types import SimpleNamespace

import msgspec
import numpy as np

from soundfix.cluster.cells import surveys
from soundfix.cluster.cells.answers import OpenPorts, PutSetting
from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.directory import Directory
from soundfix.cluster.cells.handover import answer_seals
from soundfix.cluster.cells.planner import Planner
from soundfix.cluster.cells.router import Router, take_routed_reports
from soundfix.cluster.errors import Conflict, Overloaded, Unavailable
from soundfix.cluster.serving.calls import Calls, reply_decoder
from soundfix.store.archive import Archive
from soundfix.store.archive_writer import create_archive
from soundfix.store.cells import GROUND_KEY, ROOT, Member, cell_specs, ground_of, seed_key
from soundfix.store.ledger import Ledger
from soundfix.store.records import LEADER, Claim, Put, draft_reports, pack_reports
from soundfix.store.senders import Sender
from tests.cluster.simulation import Loop

MARGIN_M = 250.0


def survey_of(places, counts=None, lost=()):
    """Return the survey of arrays at these places, by name."""
    points = np.zeros(len(places), surveys._POINT)
    points["ground_m"], points["lost"] = (
        np.reshape(list(places.values()), (-1, 2)),
        [n in lost for n in places],
    )
    points["present"] = ~points["lost"]
    points["count"] = 0 if counts is None else counts
    digest = surveys.checksum(points.tobytes())
    return surveys.Survey(1, digest, MARGIN_M, list(places), points.tobytes())


class Cell:
    """Stands in for a cell's service. Its replicas share one ledger."""

    def __init__(self, site, number):
        self.site, self.number, self.dead, self.flooding = site, number, False, set()
        self.ledger, self.replica = Ledger(site.archive), self
        self.calls = Calls(lambda: not self.dead)
        self.census = SimpleNamespace(absent=lambda: np.zeros(len(self.ledger.roster.arrays), bool))
        seed = site.cells[ROOT].ledger.setting(seed_key(number)).value if number else None
        self.known = set(msgspec.msgpack.decode(seed)) if seed else set()
        answer_seals(self.calls, self)
        take_routed_reports(self)
        self.calls.add(surveys.GetSurvey, self._survey)
        self.calls.add(PutSetting, self._put_setting)

    def health(self):
        return [SimpleNamespace(name=name, ready=True) for name in self.site.nodes]

    @property
    def ground(self):
        return ground_of(self.ledger.settings)

    async def commit(self, record):
        if isinstance(record, Put) and record.term is not None:
            record.origin = record.term
        return await self.site.unreliably(lambda: self._apply(record))

    async def _apply(self, record):
        outcome = self.ledger.apply(0, record)
        self.site.observe(self, record, outcome)
        return outcome

    async def submit(self, reports, sender):
        calm = [report for report in reports if report.array not in self.flooding]
        record = pack_reports(*draft_reports(calm), 0.0, 0)
        record.directory = sender.directory
        if calm and not (await self.commit(record)).taken:
            raise Conflict("routed by an old directory")
        if len(calm) < len(reports):
            raise Overloaded("an array floods")
        return {}

    async def _survey(self, request):
        if ground := self.ground:
            self.known.update(ground.own, *ground.read.values())
        homeless = {name for name in self.site.places if self.site.directory.home_of(name) == ROOT}
        site, names = self.site, sorted(self.known | homeless)
        own_m = np.reshape(
            [site.places[name] for name in ground.own if name not in site.carried] if ground else [], (-1, 2)
        )
        lost = [
            name for name in site.carried if not (np.hypot(*(own_m - site.places[name]).T) < MARGIN_M).any()
        ]
        survey = survey_of(
            {name: site.carried[name] if name in lost else site.places[name] for name in names}, lost=lost
        )
        ground_sum = surveys.checksum(self.ledger.setting(GROUND_KEY).value)
        news = None if survey.digest == request.digest else survey
        return surveys.Standing(news, ground_sum, self.ledger.state.next_report_id)

    async def _put_setting(self, request):
        await self.commit(Put(request.key, self.ledger.setting(request.key).version, request.value))


class Site:
    """`trouble` is the chance that a call or commit is late, is doubled, or loses its reply."""

    def __init__(self, monkeypatch, folder, places, most_arrays, seed=0, trouble=0.0):
        self.places, self.most_arrays, self.trouble = places, most_arrays, trouble
        self.random, self.now_s, self.nodes = random.Random(seed), 0.0, ["n1", "n2", "n3"]
        monkeypatch.setattr(time, "monotonic", lambda: self.now_s)
        create_archive(folder / "archive.sqlite")
        self.archive, self.loop = Archive(folder / "archive.sqlite"), Loop()
        self.cells, self.directory, self.stored, self.calls_made = {}, Directory(), Counter(), Counter()
        self.cells[ROOT] = Cell(self, ROOT)
        self.cells[ROOT].calls.add(OpenPorts, lambda request: self.ask("n1", None, request))
        self.client = self._new_client("n1")
        self.fronts = [self._new_front(name) for name in self.nodes]
        self.num_nodes = len(self.nodes)
        self.carried = {}
        """Where arrays were, which only a cell whose own arrays are near their new place can find."""
        self.planner, self.steps_to_live = None, None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        while tasks := asyncio.all_tasks(self.loop):
            for task in tasks:
                task.cancel()
            self.loop.step()
        self.loop.close()
        self.archive.close()

    def _new_client(self, name):
        return CellClient(name, self, self.cells[ROOT].calls)

    def _new_front(self, name):
        directory, client = Directory(), self._new_client(name)
        router = Router(directory, client, self.cells[ROOT].submit)
        return SimpleNamespace(directory=directory, client=client, router=router, due_s=0.0)

    def elect(self):
        """End the planner, as its node's death would, and start one that knows only the root's settings."""
        if self.planner:
            self.planner.cancel()
        root = self.cells[ROOT]
        seat = root.ledger.state.seats[LEADER]
        root.ledger.apply(0, Claim("n1", LEADER, seat.term, seat.pulse, origin=seat.term + 1))
        self.directory = Directory(root.ledger.settings.values())
        self.planner = self.loop.create_task(
            Planner(root, self.client, self.directory, self.most_arrays, self.num_nodes).run()
        )

    def observe(self, cell, record, outcome):
        if outcome.reports is not None:
            names = cell.ledger.roster.arrays.names
            rows = outcome.reports[["array", "boot", "seq", "array_time_s"]].tolist()
            self.stored.update((names[array], *rest) for array, *rest in rows)
            return
        if cell.number == ROOT and isinstance(record, Put) and outcome.taken:
            self.directory.note(record.key, record.value)
            self.client.specs = specs = cell_specs(cell.ledger.settings)
            self.cells |= {number: Cell(self, number) for number in specs if number not in self.cells}
            for front in self.fronts:
                front.due_s = max(front.due_s + 1e-6, self.now_s + self._delay_s(3 * self.trouble))
                self.loop.call_at(front.due_s, self._tell, front, record, specs)
        if self.steps_to_live is not None:
            self.steps_to_live -= 1
            if self.steps_to_live == 0:
                self.elect()

    def _tell(self, front, put, specs):
        front.client.specs = specs
        if front.directory.note(put.key, put.value):
            front.router.note_change()

    def _delay_s(self, trouble):
        return 3 * self.random.random() ** 2 if self.random.random() < trouble else 0.002

    async def unreliably(self, work):
        """The work goes on even if its caller has gone."""

        async def later(trouble):
            await asyncio.sleep(self._delay_s(trouble))
            return await work()

        def start(trouble):
            task = self.loop.create_task(later(trouble))
            task.add_done_callback(lambda _: task.cancelled() or task.exception())
            return task

        if self.random.random() < self.trouble:
            start(1.0)
        task = start(self.trouble)
        if self.random.random() < self.trouble:
            raise Unavailable("the reply was lost")
        return await asyncio.shield(task)

    async def ask(self, node, port, request):
        if isinstance(request, OpenPorts):
            return Member(node, max(self.client.specs, default=0) + 1, 0, 0)
        cell, kind = self.cells[port], type(request)
        self.calls_made[kind.__name__] += 1
        if cell.dead:
            await asyncio.Future()
        sent = cell.calls.decode(kind.__name__, msgspec.Raw(msgspec.msgpack.encode(request)))
        reply = await self.unreliably(lambda: cell.calls.answer(sent))
        return reply_decoder(kind)(msgspec.msgpack.encode(reply))

    async def deliver(self, reports):
        """Send through any router until it is acknowledged, which it may be only once they are stored."""
        while True:
            with contextlib.suppress(Unavailable, Overloaded):
                assert await self.random.choice(self.fronts).router.submit(reports, Sender()) == {}
                break
            await asyncio.sleep(0.2)
        assert all(self.stored[identity(report)] for report in reports)

    def until(self, condition, limit_s=300.0):
        deadline_s = self.now_s + limit_s
        self.loop.step()
        while not condition():
            assert self.now_s < deadline_s, "it never happened"
            if self.planner and self.planner.done():
                self.planner.result()
            self.now_s = max(self.now_s, self.loop._scheduled[0].when())
            self.loop.step()

    def call(self, coroutine):
        task = self.loop.create_task(coroutine)
        self.until(task.done)
        return task.result()

    def run(self, duration_s):
        self.call(asyncio.sleep(duration_s))

    def sizes(self):
        return [len(self.directory.names_of(cell)) for cell in self.client.specs]


def identity(report):
    return report.array, report.boot, report.seq, report.time
