"""Turns a stream of reports into proposals. It has no clock: time comes in with the reports.

The output depends only on the reports, and on where among them the calibration and the reachable arrays
change. It does not depend on how the stream is cut into calls.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from soundfix.locate import habits
from soundfix.locate.drive import drive
from soundfix.locate.options import LocatorOptions
from soundfix.locate.proposal import Proposal
from soundfix.locate.state.memory import HORIZON_S, REFUSALS, RETENTION_S, Memory
from soundfix.locate.state.room import MOST_REPORTS, empty_memory, with_room
from soundfix.locate.state.scene import Scene, lay_out, steady_arrays
from soundfix.locate.state.told import Told, tabulate
from soundfix.locate.stream import follow_rows, read_again
from soundfix.locate.sustained.workspace import Workspace
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, ClockIndex, State
from soundfix.model.numbering import UNNUMBERED, Numbering, arrays_known
from soundfix.model.tables import counterparts, rows_of

# The rings begin with room for the first number of reports from each array, since a report settles only when
# its array makes the next. They grow with the load, up to the second, which is a few a second.
_REPORTS_PER_ARRAY = (2, 64)
_LEAST_REPORTS = 2**15  # This is room for a busy camp on a small site.
_DEFAULTS = LocatorOptions()


class Setting(NamedTuple):
    """A calibration made ready for locators, which only read it."""

    scene: Scene
    frames: tuple[str, ...]
    """Every frame so far. The scene knows each by its place here."""
    clocks: ClockIndex
    usable: Mask
    steady: Mask
    """By array: whether its reports read as they did in the setting before."""
    placement_rows: Ints
    """For each placement of the setting before: its row now, or NO_ROW."""
    numbering: Numbering
    """All the rest is in these numbers."""


class Locator:
    """Groups and locates the reports of a site, or of one part of it."""

    HORIZON_S = HORIZON_S

    def __init__(
        self,
        calibration: Calibration,
        options: LocatorOptions = _DEFAULTS,
        *,
        share: float = 1.0,
    ) -> None:
        """It has this share of the usual room for reports."""
        self._share = share
        self._options = options
        self._memory = empty_memory(streaming=True)
        self._workspace = Workspace()
        self._next_deadline_s = math.inf
        self._degraded_numbers = np.zeros(0, np.int32)
        self._scene = lay_out(Calibration(), [], options)
        self._frames: tuple[str, ...] = ()
        self._numbering = Numbering()
        self.recalibrate(calibration)

    def recalibrate(self, calibration: Calibration) -> None:
        """Go on with a new calibration. Open tracks carry on, in a new frame if theirs is gone."""
        self.enter(self.prepare(calibration))

    def prepare(self, calibration: Calibration) -> Setting:
        """Do the part of `recalibrate` that changes nothing, so that it may run beside `step`."""
        numbering = self._numbering.extended(arrays_known(calibration))
        calibration = numbering.narrow(calibration)
        frames = tuple(dict.fromkeys([*self._frames, *(frame.name for frame in calibration.frames)]))
        scene = lay_out(
            calibration, [frames.index(frame.name) for frame in calibration.frames], self._options
        )
        num_arrays = count_arrays(calibration)
        rows = counterparts(self._scene.placements, scene.placements)
        steady = steady_arrays(self._scene, scene, rows, max(num_arrays, len(self._memory.listeners)))
        usable = _usable_arrays(calibration, num_arrays)
        return Setting(scene, frames, ClockIndex(calibration.clocks), usable, steady, rows, numbering)

    def enter(self, setting: Setting) -> None:
        """Do the rest. The setting must come from a locator whose calibration was this one's."""
        self._scene, self._frames, self._clocks = setting.scene, setting.frames, setting.clocks
        self._numbering, num_arrays = setting.numbering, len(setting.usable)
        rooms = np.multiply(_REPORTS_PER_ARRAY, len(setting.scene.posts) * self._share)
        room, self._memory.scratch["most_reports"] = (
            rooms.clip(_LEAST_REPORTS, MOST_REPORTS).astype(int).tolist()
        )
        degraded = np.isin(setting.scene.regions["number"], self._degraded_numbers)
        memory = self._memory._replace(degraded=degraded)
        self._memory = memory = with_room(memory, num_arrays, room)
        memory.listeners["usable"] = _padded(setting.usable, len(memory.listeners), False)
        for records in (memory.runs, memory.tracks, memory.heard):
            slots = follow_rows(records, setting.placement_rows, setting.scene.placements, setting.steady)
        slots = slots[memory.heard["usable"][slots]]
        reports = rows_of(memory.reports, slots)
        clock_rows, times_s = self._clocks.read(reports)
        clock_rows[reports["received_s"] < memory.scratch["now_s"] - RETENTION_S] = NO_ROW
        read_again(self._scene, memory, slots, clock_rows, times_s)

    def site_habits(self) -> dict[str, bytes]:
        """Return what it has learned of the radio and of the site's sounds, for another's `learn`."""
        return habits.site_habits(self._memory)

    def crags(self, arrays: Ints) -> tuple[Ints, Ints]:
        """Return those of some arrays whose strays come from few places, and those places."""
        known = (numbers := self._numbering.of(arrays)) != UNNUMBERED
        has_any, crags = habits.crags(self._memory, numbers[known])
        return arrays[known][has_any], crags

    def most_echoed(self, arrays: Ints, count: int) -> Ints:
        """Return so many of some arrays: those whose `crags` matter most."""
        known = (numbers := self._numbering.of(arrays)) != UNNUMBERED
        return np.asarray(arrays[known][habits.most_echoed(self._memory, numbers[known], count)])

    def learn(self, site_habits: dict[str, bytes], arrays: Ints, crags: Ints) -> None:
        """Take another's `site_habits` and `crags`, where it has heard far more."""
        known = (numbers := self._numbering.of(arrays)) != UNNUMBERED
        habits.learn_site_habits(self._memory, site_habits)
        habits.learn_crags(self._memory, numbers[known], crags[known])

    def set_reachable(self, reachable: Mask, degraded: Mask) -> None:
        """Say which arrays can deliver and which regions are degraded. Any left out are well."""
        listeners = self._memory.listeners
        listeners["reachable"] = _padded(self._numbering.mask(reachable, True), len(listeners), True)
        listeners["listening_s"][~(listeners["reachable"] & listeners["usable"])] = np.inf
        self._memory.degraded[:] = _padded(degraded, len(self._memory.degraded), False)
        self._degraded_numbers = self._scene.regions["number"][self._memory.degraded]

    def step(self, reports: Table, now_s: float) -> list[Proposal]:
        """Take `REPORT` rows in order of id, each at its `received_s`, and then let time run to `now_s`."""
        if not len(reports) and now_s < self._next_deadline_s:
            return []
        return self._drive(reports, now_s)

    def new_number(self) -> int:
        """Return the number under which another locator's event will be proposed here."""
        self._memory.scratch["last_number"] += 1
        return int(self._memory.scratch["last_number"])

    def follow(self, reports: Table, lines: Sequence[Told]) -> list[Proposal]:
        """Take `REPORT` rows that another locator has made these lines of, for a third of the work of `step`.

        The lines are in order of `after_id`. What is proposed stands for them, and is not for publishing.
        """
        told, told_ids = tabulate(lines, self._frames)
        self._memory, scratch = self._memory._replace(told=told, told_ids=told_ids), self._memory.scratch
        scratch["following"], scratch["next_told"] = True, 0
        proposals = self._drive(reports, -math.inf)
        scratch["following"] = False
        return proposals

    def ignored(self) -> dict[str, int]:
        """Return how many reports were turned away, by cause."""
        return {cause: int(self._memory.scratch[cause]) for cause in REFUSALS}

    def _drive(self, reports: Table, now_s: float) -> list[Proposal]:
        reports = np.ascontiguousarray(self._numbering.reports(reports))
        read = reports, *self._clocks.read(reports)
        proposals = drive(self._scene, self._memory, self._workspace, *read, float(now_s), self._widen)
        deadlines, scratch = self._memory.deadlines, self._memory.scratch
        deadline_s = deadlines.item(0)[0] if scratch["num_deadlines"] else math.inf
        self._next_deadline_s = min(deadline_s, float(scratch["sweep_s"]))
        return proposals

    def _widen(self, memory: Memory) -> Memory:
        self._memory = with_room(memory, 0, 2 * len(memory.heard))
        return self._memory


def count_arrays(calibration: Calibration) -> int:
    return max(len(calibration.arrays), int(calibration.placements["array"].max(initial=-1)) + 1)


def _usable_arrays(calibration: Calibration, size: int) -> Mask:
    """Return the arrays whose next report could be used. Only their silence is evidence."""
    usable = np.zeros(size, np.bool_)
    clocks, states = calibration.clocks, calibration.arrays["state"]
    usable[clocks["array"][clocks["until_array_time_s"] == np.inf]] = True
    usable[: len(states)] &= (states != State.SUSPECT) & (states != State.SILENT)
    return usable


def _padded(mask: Mask, size: int, fill: bool) -> Mask:
    padded = np.full(size, fill)
    padded[: len(mask)] = mask[:size]
    return padded
