"""Every part of a site in one process, for a replay. They locate side by side, and take turns at the feed.

The plan is made as on a running site, but from the reports alone, so the output never depends on the machine.
"""

import math
from collections.abc import Callable, Iterator
from operator import attrgetter
from typing import Any

import numpy as np

from soundfix.districts.assignment import Assignment, share_of
from soundfix.districts.plan import WHOLE_SITE, Plan
from soundfix.feed.history import Batch, History
from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.report import Roster
from soundfix.model.tables import widened
from soundfix.site.balancing.loads import Loads, PartOptions
from soundfix.site.balancing.planning import Survey, is_small, steps_to, wanted_plan
from soundfix.site.leader import OPEN_S
from soundfix.site.parts.tracks import CUT_SHORT_S
from soundfix.site.site import Site
from soundfix.site.storage.memory import MemoryHistory, MemoryView

# The plan is looked at this often. By then a part has heard the whole of its future arrays' open sounds.
_PLANNING_S = CUT_SHORT_S + OPEN_S
_URGENT_PLANNING_S = 1.0  # After new ground is mapped it waits only so long, to have some load to count.
_NEW_GROUND_ARRAYS = 100  # A district's first map has more, and its later growth seldom does.
# A part writes the lines of this long in one turn. Its neighbours' lines are stamped up to as much too late.
_TURN_S = 0.04

Run = Callable[..., Iterator[Any]]
"""Works like `map`, and may share the calls among threads."""


class AllParts:
    """Stands for one core of the whole site, which leads."""

    def __init__(
        self,
        roster: Roster,
        history: MemoryHistory,
        new_core: Callable[[History, Assignment], Site],
        run: Run,
        options: PartOptions,
    ) -> None:
        self._roster, self._history, self._new_core, self._run, self._options = (
            roster,
            history,
            new_core,
            run,
            options,
        )
        self._cores: dict[int, Site] = {}
        self._views: dict[int, MemoryView] = {}
        self._epoch = 0, Calibration()
        self._loads, self._counts = Loads(options.settle_s), np.zeros(0, np.int64)
        self._planned_s, self._split_s = math.nan, -math.inf
        self._plan_number = -1
        self._steps: list[Plan] = []
        self._has_new_ground = False
        """Whether parts may have come to touch since the last look, and so need margins at once."""
        self._follow(WHOLE_SITE)

    @property
    def busy(self) -> bool:
        """As for a core."""
        return any(core.busy for core in self._cores.values())

    @property
    def settled(self) -> bool:
        """As for a core."""
        return all(core.settled for core in self._cores.values())

    def outlook(self) -> tuple[float, Mask]:
        """As for a core."""
        times_s, masks = zip(*(core.outlook() for core in self._cores.values()), strict=True)
        return min(times_s), np.logical_or.reduce([widened(each, max(map(len, masks))) for each in masks])

    def adopt(self, epoch: int, calibration: Calibration) -> None:
        """As for a core."""
        before, self._epoch = self._epoch[1], (epoch, calibration)
        self._has_new_ground |= len(calibration.frames) < len(before.frames)
        self._has_new_ground |= len(calibration.placements) > len(before.placements) + _NEW_GROUND_ARRAYS
        self._enter(list(self._cores.values()))

    def receive(self, reports: Table) -> None:
        """As for a core."""
        counts = np.bincount(reports["array"], minlength=len(self._roster.arrays))
        self._counts = counts + widened(self._counts, len(counts))
        for core in self._cores.values():
            core.receive(reports)

    def decide(self, now_s: float) -> Iterator[Batch]:
        """Yield what is new for the feed. Each batch has been committed."""
        for part, core in self._cores.items():
            self._views[part].follow(core.ground.read_arrays)
        self._enter([core for core in self._cores.values() if core.needs_epoch])
        if len(cores := list(self._cores.values())) > 1:
            list(self._run(lambda core: core.locate(now_s), cores))
            while (core := min(cores, key=attrgetter("proposed_s"))).proposed_s < math.inf:
                yield from self._committed(core.publish_until(core.proposed_s + _TURN_S))
        plan = self._next_plan(now_s)
        for core in cores:
            if plan is not None:
                core.hand_over()
            yield from self._committed(core.decide(now_s))
        if plan is not None:
            self._follow(plan)

    def _committed(self, batch: Batch | None) -> Iterator[Batch]:
        if batch:
            self._history.commit(batch)
            yield batch

    def _enter(self, cores: list[Site]) -> None:
        for core, prepared in zip(
            cores, self._run(lambda core: core.prepare(*self._epoch), cores), strict=True
        ):
            core.enter(prepared)

    def _next_plan(self, now_s: float) -> Plan | None:
        is_urgent = self._has_new_ground and len(self._cores) > 1 and not self._steps
        if (elapsed_s := now_s - self._planned_s) < (_URGENT_PLANNING_S if is_urgent else _PLANNING_S):
            return None
        self._has_new_ground &= bool(self._steps)
        counts, self._counts = widened(self._counts, len(self._roster.arrays)), self._counts[:0]
        self._planned_s, calibration = now_s, self._epoch[1]
        if not elapsed_s > 0:
            return None
        self._loads.add(counts, elapsed_s, self._plan, {})
        is_whole = self._plan is WHOLE_SITE and is_small(len(counts), self._loads.total_hz, self._options)
        if not (self._steps or is_whole):
            survey = Survey(
                parts=self._plan,
                loads_hz=self._loads.means_hz,
                present=np.ones(len(counts), np.bool_),
                options=self._options,
                num_cores=len(counts),
                may_merge=now_s > self._split_s + self._options.settle_s,
            )
            self._steps = steps_to(self._plan, wanted_plan(survey, WHOLE_SITE, lambda _: calibration))
        if not self._steps:
            return None
        self._split_s = now_s if len(self._steps[0].margins) > len(self._cores) else self._split_s
        return self._steps.pop(0)

    def _follow(self, plan: Plan) -> None:
        self._plan, self._plan_number = plan, self._plan_number + 1
        self._history.note_plan(self._plan_number, plan.districts)
        for part in self._cores.keys() - plan.districts:
            del self._cores[part], self._views[part]
        for part in plan.districts:
            if part in self._cores:
                self._cores[part].assign(share_of(plan, self._plan_number, part))
            else:
                view = self._views[part] = MemoryView(self._history)
                core = self._cores[part] = self._new_core(view, share_of(plan, self._plan_number, part))
                if self._epoch[0]:
                    core.adopt(*self._epoch)
                core.lead()
