"""The simulated cluster with real districts, a real planner's host and a real stitcher, in virtual time."""

import asyncio
import contextlib
import functools

import numpy as np

from soundfix.cluster.roles import calibrator
from soundfix.cluster.roles.calibration import planner_process
from soundfix.cluster.roles.calibration.districts_process import Threads
from soundfix.cluster.roles.calibration.searching import answer_search, search_through
from soundfix.cluster.roles.calibration.stitcher_process import StitcherHost
from soundfix.cluster.roles.calibrator_process import CalibratorHost
from soundfix.cluster.roles.messages import Prepare, Searches, Seek
from soundfix.cluster.roles.worker import CALIBRATOR, CORE, WorkerEnded
from soundfix.districts.cutting.redrawing import are_alike
from soundfix.districts.plan import Plan, Planned
from soundfix.model.calibration import Calibration
from soundfix.site.replay import Inline
from soundfix.store.archive.reader import Archive
from tests.support.cluster import simulation
from tests.support.cluster.simulated_faults import Radio


class LoneSearcher:
    """Stands for a planner's node, and answers its searches at once."""

    def __init__(self, prepare):
        self._seek = functools.partial(Seek, prepare.archive, prepare.exclude.withdrawals)

    def send(self, searches):
        self._answers = [answer_search(self._seek(block)).blocks[0] for block in searches.blocks]

    def receive(self, timeout_s):
        return [Searches(self._answers)]


HOSTS = {
    CALIBRATOR: CalibratorHost,
    calibrator.PLANNER: lambda prepare: planner_process.PlannerHost(
        prepare, functools.partial(search_through, LoneSearcher(prepare))
    ),
    calibrator.STITCHER: StitcherHost,
}
ANSWER_S = 0.3  # Every answer takes this long, so that faults can fall between it and its request.
STALLED_S = 5.0  # A node ends a child that owes an answer and has not run for this long.
BATCH_S = 0.25


class Child:
    """Any of calibration's processes."""

    is_still = False

    def __init__(self, module):
        self.module, self.paused = module, False
        self._answers = asyncio.Queue()
        self.threads = Threads(self._answers.put_nowait, Inline)

    def kill(self):
        self._answers.put_nowait(WorkerEnded("killed", crashed=False))

    def send(self, message):
        if self.paused:
            stalled = WorkerEnded("it has stopped running", crashed=False)
            asyncio.get_running_loop().call_later(STALLED_S, self._answers.put_nowait, stalled)
        elif self.module == calibrator.DISTRICTS:
            self.threads.take(message)
        elif isinstance(message, Prepare):
            self.host = HOSTS[self.module](message)
        else:
            self._answers.put_nowait(self.host.run(message))

    async def receive(self, timeout_s):
        if isinstance(answer := await self._answers.get(), Exception):
            raise answer
        await asyncio.sleep(ANSWER_S)
        return answer


class Node(simulation.Node):
    def start(self):
        self.children = []
        super().start()

    @contextlib.asynccontextmanager
    async def _start_worker(self, module):
        if module == CORE:
            async with super()._start_worker(module) as core:
                yield core
        else:
            self.children.append(child := Child(module))
            try:
                yield child
            finally:
                self.children.remove(child)


class Script:
    """A planner that gives each of some plans in turn, from its time on. It keeps no state."""

    def __init__(self, world, plans, roster, *_, **__):
        self._world, self._plans, self._roster = world, plans, roster

    def observe(self, reports):
        pass

    def set_ties(self, ties):
        pass

    def replan(self, now_s, plan, site):
        due = [each for at_s, each in self._plans.items() if self._world.header.start + at_s <= now_s]
        due = list(map(self._in_site_numbers, due))
        done = max((row for row, each in enumerate(due, 1) if are_alike(plan, each)), default=0)
        return Planned(next(iter(due[done:]), None))

    def _in_site_numbers(self, plan):
        numbers = site_numbers(self._world, self._roster)
        margins = {district: np.sort(numbers[margin]) for district, margin in plan.margins.items()}
        return Plan(plan.home[np.argsort(numbers)], margins)


def site_numbers(world, roster):
    """Return, by a world's number of an array, its number in a site that has heard from them all."""
    return np.array([roster.arrays.index[name] for name in world.roster.arrays.names])


class Cluster(simulation.Cluster):
    """It is played a world for as long as it runs."""

    def __init__(self, monkeypatch, folder, world, districts, plans=None, seed=0, num_nodes=3):
        options = functools.partial(simulation.ServiceOptions, districts=districts, calibrator_processes=1)
        monkeypatch.setattr(simulation, "ServiceOptions", options)
        monkeypatch.setattr(simulation, "Node", Node)
        if plans:
            monkeypatch.setattr(planner_process, "SitePlanner", functools.partial(Script, world, plans))
        super().__init__(monkeypatch, folder, Calibration(), world.header.start, seed, num_nodes)
        self.world, self._radio, self._sent_s = world, Radio(self, world), 0.0
        self.epochs_s, self.versions_s = {}, {}
        """When each epoch, and each district's version, was first stored anywhere."""

    def step(self):
        if self.now_s >= self._sent_s + BATCH_S:
            self._sent_s = self.now_s
            self._radio.step()
            self.epochs_s.setdefault(self.state.stored_epoch, self.now_s)
            for district in self.state.districts.numbers:
                self.versions_s.setdefault((district, self.state.districts.newest(district)), self.now_s)
        super().step()

    @property
    def state(self):
        """That of the node which has got furthest."""
        return max(
            (node.service._state for node in self.nodes if node.service), key=lambda each: each.position
        )

    def run_until(self, now_s):
        self.run(now_s - self.now_s)

    def holder_of(self, seat):
        """Return the node that is working in a seat, if any is."""
        live = [node for node in self.nodes if node.service and not node.paused and node.log.cut_at_s is None]
        return next((node for node in live if seat in node.service.seats), None)

    def children(self, module):
        running = [child for node in self.nodes if node.service for child in node.children]
        return [child for child in running if child.module == module]

    def archive(self, node=None):
        """Return an archive that has everything so far. Use it with `with`."""
        node = node or self.leader()
        self.call(node, node.service.until_archived())
        return contextlib.closing(Archive(node.archive))
