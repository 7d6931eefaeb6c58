"""What a working map holds, and the questions that it answers. Nothing here changes it."""

from dataclasses import dataclass, field, replace
from enum import IntEnum
from typing import Self

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.clocks.receipts.radio import Radio
from soundfix.calibrate.state.changes import ChangeLog
from soundfix.calibrate.state.gaps import Gaps
from soundfix.calibrate.state.neighbours import tree_of
from soundfix.calibrate.state.working_map.tables import (
    PLACED,
    TRACKED,
    WATCHED,
    WEATHER,
    FrameState,
)
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import (
    ARRAY,
    CLOCK,
    NO_ROW,
    PLACEMENT,
    REGION,
    Calibration,
    ClockIndex,
    Frame,
)
from soundfix.model.tables import joined, recast

_FRAMES_APART_M = 1e7  # This is wider than any site.


class PlacementState(IntEnum):
    """How well an array's present placement is known. The order is that of rising trust."""

    UNPLACED = 0
    """It has none, at first and after `vacate` or `drop`."""
    ROUGH = 1
    """`place` or `part_frame` has given it one, which is not published yet."""
    PROVISIONAL = 2
    """`show` has let it be published, with a wide ellipse. `unconfirm` leads back here."""
    CONFIRMED = 3
    """`confirm` has noted that sounds from enough distinct spots bear it out."""


class ClockState(IntEnum):
    """How well an array's present clock is known. The order is that of rising trust."""

    UNKNOWN = 0
    """It has none, at first and after a reboot, `place` or `withdraw_clocks`."""
    BY_RECEIPTS = 1
    """It has none, but `set_receipt_clocks` has given it a segment that rests on its times of receipt."""
    FRESH = 2
    """It is one straight line that the frame's passes still solve, until `end_passes`."""
    UNANCHORED = 3
    """The tracker follows it, but its frame's time is a guess until `anchor_time`."""
    TRACKED = 4
    """The tracker follows it, on the service's time."""


@dataclass
class MapView:
    """Every array, placement, clock segment, region and frame."""

    calibration: Calibration = field(default_factory=Calibration)
    """Holds the noise laws."""
    frame_states: list[FrameState] = field(default_factory=list)
    regions: Table = field(default_factory=lambda: np.zeros(0, WEATHER))
    arrays: Table = field(default_factory=lambda: np.zeros(0, WATCHED))
    placements: Table = field(default_factory=lambda: np.zeros(0, PLACED))
    clocks: Table = field(default_factory=lambda: np.zeros(0, TRACKED))
    radio: Radio = field(default_factory=Radio)
    changes: ChangeLog = field(default_factory=ChangeLog)
    gaps: Gaps = field(default_factory=Gaps)
    next_id: int = 0
    last_region: int = 0

    def placement_states(self) -> Ints:
        """Return each array's `PlacementState`."""
        states = PlacementState.CONFIRMED - self.placements["provisional"].astype(np.int64)
        states[~self.placements["shown"]] = PlacementState.ROUGH
        return np.asarray(np.append(states, PlacementState.UNPLACED)[self.arrays["placement"]])

    def clock_states(self) -> Ints:
        """Return each array's `ClockState`."""
        states = ClockState.TRACKED - self.clocks["rough"].astype(np.int64)
        states[self.clocks["fresh"]] = ClockState.FRESH
        states = np.append(states, ClockState.UNKNOWN)[self.arrays["clock"]]
        states[self.clocks["array"][self.receipt_clocks()]] = ClockState.BY_RECEIPTS
        return np.asarray(states)

    def are_unanchored(self) -> Mask:
        """Return, by array, whether its clock is `UNANCHORED`, or will be once it is no longer `FRESH`."""
        return np.asarray(np.append(self.clocks["rough"], False)[self.arrays["clock"]])

    def draft(self) -> Self:
        """Return a copy on which to try changes. It shares the radio and the records of changes and gaps."""
        tables = {name: joined(getattr(self, name)) for name in ("regions", "arrays", "placements", "clocks")}
        return replace(self, frame_states=list(self.frame_states), **tables)  # type: ignore[arg-type]

    def snapshot(self) -> Calibration:
        """Return everything, shown or not, row for row."""
        return replace(
            self.calibration,
            frames=tuple(Frame(str(index)) for index in range(len(self.frame_states))),
            regions=recast(self.regions, REGION),
            arrays=recast(self.arrays, ARRAY),
            placements=recast(self.placements, PLACEMENT),
            clocks=recast(self.clocks, CLOCK),
        )

    def read(self, reports: Table) -> tuple[Ints, Floats]:
        """Return each report's segment and site time, or NO_ROW and NaN where none covers it."""
        return ClockIndex(recast(self.clocks, CLOCK)).read(reports)

    def frame_of_placements(self) -> Ints:
        return self.regions["frame"].astype(np.int64).take(self.placements["region"])

    def frame_of_arrays(self) -> Ints:
        """Return the frame of each array's present placement, or NO_ROW."""
        return np.append(self.frame_of_placements(), NO_ROW).take(self.arrays["placement"])

    def members(self, frame: int) -> Ints:
        """Return the rows of a frame's present placements."""
        return np.asarray(self.arrays["placement"][self.frame_of_arrays() == frame], np.int64)

    def frames(self) -> list[int]:
        """Return the frames that have arrays, largest first."""
        sizes = np.bincount(self.frame_of_arrays() + 1, minlength=1)[1:]
        return [frame for frame in np.argsort(-sizes, kind="stable").tolist() if sizes[frame]]

    def speed_mps(self, frame: int) -> float:
        """Return the present speed of sound over a frame, in its own metres."""
        return float(self.regions["speed_mps"][self.placements["region"][self.members(frame)]].mean())

    def mean_reports(self, frame: int) -> float:
        """Return how many reports a frame's arrays have sent each."""
        return float(self.arrays["num_reports"][self.frame_of_arrays() == frame].mean())

    @property
    def half_range_m(self) -> float:
        """The range at which half the arrays hear the loudest kind of sound."""
        return float(self.calibration.noise.half_range_m.max())

    def receipt_clocks(self) -> Mask:
        """Return the clock rows that only stand in for a present one: see `receipt_clocks.py`."""
        arrays = self.clocks["array"]
        untimed = (self.arrays["clock"][arrays] == NO_ROW) & (
            self.arrays["boot"][arrays] == self.clocks["boot"]
        )
        return np.asarray(untimed & (self.clocks["until_array_time_s"] == np.inf))

    def nearest_member(self, frame: int, position_m: Floats) -> int:
        members = self.members(frame)
        return int(
            members[np.square(self.placements["position_m"][members] - position_m).sum(axis=1).argmin()]
        )

    def arrays_near(self, arrays: Ints, range_m: float) -> Mask:
        """Return, by array, whether it is within range of any of these placed arrays, in its own frame."""
        frames, near = self.frame_of_arrays(), np.zeros(len(self.arrays), bool)
        xy_m = self.placements["position_m"][self.arrays["placement"], :2]
        for frame in np.unique(frames[arrays]):
            tree = KDTree(xy_m[arrays[frames[arrays] == frame]])
            near[frames == frame] = (
                tree.query(xy_m[frames == frame], distance_upper_bound=range_m)[0] < np.inf
            )
        return near

    def nearest(self, arrays: Ints, among: Ints, count: int) -> Ints:
        """Return (arrays, up to `count`): the nearest of some placed arrays, those of its own frame first."""
        xy_m = self.placements["position_m"][self.arrays["placement"], :2]
        points_m = np.column_stack([xy_m, _FRAMES_APART_M * self.frame_of_arrays()])
        ranks = range(1, min(count, len(among)) + 1)
        return np.asarray(among[tree_of(points_m[among]).query(points_m[arrays], ranks)[1]])
