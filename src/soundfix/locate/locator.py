"""Turns a stream of reports into proposals. It has no clock: time comes in with the reports.

The output depends only on the reports, and on where among them the calibration and the reachable arrays
change. It does not depend on how the stream is cut into calls.
"""

import math
from typing import NamedTuple

import numpy as np

from soundfix.locate.drive import drive
from soundfix.locate.options import LocatorOptions
from soundfix.locate.proposal import Proposal
from soundfix.locate.state.memory import (
    DIRECTIONS,
    HABITS,
    HORIZON_S,
    RADIO_LAW,
    REFUSALS,
    RETENTION_S,
    RIFLES,
    empty_memory,
    with_room,
)
from soundfix.locate.state.scene import Scene, lay_out, steady_arrays
from soundfix.locate.stream import read_again
from soundfix.locate.sustained.workspace import Workspace
from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, ClockIndex, State
from soundfix.model.numbering import Numbering, arrays_known
from soundfix.model.tables import rows_of

# Room for each array to send a few reports a second, and for a busy camp on a small site.
_REPORTS_PER_ARRAY = 64
_REPORT_ROOM = (2**15, 2**19)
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
    numbering: Numbering
    """All the rest is in these numbers."""


class Locator:
    """Groups and locates the reports of a whole site."""

    HORIZON_S = HORIZON_S

    def __init__(
        self,
        calibration: Calibration,
        options: LocatorOptions = _DEFAULTS,
        *,
        first_track: int = 0,
        share: float = 1.0,
    ) -> None:
        """Tracks are numbered from after `first_track`. It has this share of the room for a whole site."""
        self._share = share
        self._options = options
        self._memory = empty_memory(streaming=True)
        self._memory.scratch["last_number"] = first_track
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
        steady = steady_arrays(self._scene, scene, max(num_arrays, len(self._memory.listeners)))
        usable = _usable_arrays(calibration, num_arrays)
        return Setting(scene, frames, ClockIndex(calibration.clocks), usable, steady, numbering)

    def enter(self, setting: Setting) -> None:
        """Do the rest. The setting must come from a locator whose calibration was this one's."""
        self._scene, self._frames, self._clocks = setting.scene, setting.frames, setting.clocks
        self._numbering, num_arrays = setting.numbering, len(setting.usable)
        room = int(np.clip(_REPORTS_PER_ARRAY * len(setting.scene.posts) * self._share, *_REPORT_ROOM))
        degraded = np.isin(setting.scene.regions["number"], self._degraded_numbers)
        self._memory = memory = with_room(self._memory, num_arrays, room)._replace(degraded=degraded)
        memory.listeners["usable"] = _padded(setting.usable, len(memory.listeners), False)
        slots = np.flatnonzero(
            ~_padded(setting.steady, len(memory.listeners), False)[memory.reports["array"]]
        )
        slots = slots[memory.heard["usable"][slots]]
        reports = rows_of(memory.reports, slots)
        clock_rows, times_s = self._clocks.read(reports)
        clock_rows[reports["received_s"] < memory.scratch["now_s"] - RETENTION_S] = NO_ROW
        read_again(self._scene, memory, slots, clock_rows, times_s)

    def learn_from(self, elder: "Locator") -> None:
        """Take what another has learned of the radio and of each array's habits, where it has heard more."""
        scratch, known = self._memory.scratch, elder._memory
        if known.scratch["num_delays"] > scratch["num_delays"]:
            for name in (*RADIO_LAW, *RIFLES, *DIRECTIONS):
                scratch[name] = known.scratch[name]
        ours, theirs = (
            self._memory.listeners[: len(known.listeners)],
            known.listeners[: len(self._memory.listeners)],
        )
        rows = np.flatnonzero((theirs["num_strays"] > ours["num_strays"]) | (ours["dead_s"] == 0))
        for name in HABITS:
            ours[name][rows] = theirs[name][rows]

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
        memory, reports = self._memory, np.ascontiguousarray(self._numbering.reports(reports))
        clock_rows, times_s = self._clocks.read(reports)
        proposals = drive(self._scene, memory, self._workspace, reports, clock_rows, times_s, float(now_s))
        deadline_s = memory.deadlines["due_s"][0] if memory.scratch["num_deadlines"] else math.inf
        self._next_deadline_s = float(min(deadline_s, memory.scratch["sweep_s"]))
        return proposals

    def ignored(self) -> dict[str, int]:
        """Return how many reports were turned away, by cause."""
        return {cause: int(self._memory.scratch[cause]) for cause in REFUSALS}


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
