"""Which part is home to each array, as the load moves.

A layout holds no coordinates, so it outlives a frame. Three are kept: a new one is read for a period before
it is in force, and an old one for a period after. So parts split, merge and move with nothing handed over,
and a part has always heard the whole of a sound that it speaks for. Only the leader counts the load.
"""

import math
from collections import defaultdict, deque
from itertools import starmap

import msgspec
import numpy as np

from soundfix.locate.locator import Locator
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.tables import joined
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.parts.cuts import divide, nearest_known, spread

PART_LOAD_HZ = 7_500.0
"""A part is given up to this many reports a second, which is a third of what its thread can carry."""
# Margins and letters cost too, so a site is not cut until it has this many parts' load, or this many reports
# a second. With more, one thread could not both locate and arbitrate.
_WHOLE_LOADS, _MOST_WHOLE_HZ = 2.0, 10_000.0
# Parts merge only when the rest would be this full, and borders move when one has this times its share.
_MERGED_FULLNESS, _UNEVEN = 0.75, 1.25
_PEAK_HZ_PER_ARRAY = 0.8  # assumed until the load has been counted
# Above the first rate an array's sounds overlap, and each of its reports costs more, by up to this factor.
# What it sends above the last is no sound, and is soon turned away.
_CROWDED_HZ, _MOST_CROWDING, _FASTEST_HZ = 1.5, 5.0, 10.0
_PERIOD_S = 10.0  # longer than a track stays open, and than the past that its odds depend on
# While a part has this many times its share, and its due load, a period covers only a sound's usual reports.
_SWAMPED, _HURRIED_PERIOD_S = 2.5, 4.0
_HURRIED_LOOKS = 3  # of a second each: enough to tell a crowd from chance
# In half ranges: from a sound's first array to nearly all that hear it, or whose silence counts. In a crowd
# the far ones are mostly busy with other sounds, and parts are so small that margins are most of the cost.
_MARGIN, _CROWD_MARGIN = 2.0, 1.25
_CROWD_LOAD_HZ = 6.0  # a site is a crowd while most of its load is from arrays that each have more than this
_NO_HOME = -1

_PAST, _PRESENT, _NEXT = range(3)


class Summary(msgspec.Struct, frozen=True):
    """`Layouts` as they pass between nodes."""

    number: int = 0
    homes: bytes = b""
    """A byte for each layout and array. Empty for a site of one part."""
    crowded: bool = False


class Layouts:
    """The past, present and next layouts of a site."""

    def __init__(self, part_load_hz: float) -> None:
        self.number = 0
        """Rises whenever they move on."""
        self.crowded = False
        self._part_load_hz = part_load_hz
        self._homes = np.zeros((3, 0), np.int64)
        self._known = np.zeros(0, np.bool_)
        """By array: whether it has a home."""
        self._counted = defaultdict[Epoch, list[Table]](list)
        self._looks: deque[tuple[float, Ints]] = deque(maxlen=round(_PERIOD_S) + 1)
        """For each recent look at the load: its time, and the array of each report since the one before."""
        self._rained_s = np.zeros(0)
        """By array: when its reports were last nearly all false."""
        self._moved_s = self._planned_s = -math.inf

    def __len__(self) -> int:
        """Return the number of parts."""
        return int(self._homes.max(initial=0)) + 1

    @property
    def present(self) -> Ints:
        """By array, the part that speaks for the sounds that it is first to report."""
        return np.asarray(self._homes[_PRESENT])

    def arrays_of(self, part: int) -> list[int]:
        """Return the arrays whose sounds a part speaks for, or lately did."""
        arrays: list[int] = np.flatnonzero(self._known & (self._homes[:_NEXT] == part).any(axis=0)).tolist()
        return arrays

    def readers(self, epoch: Epoch) -> Ints:
        """Return, by array, a bit for each part that must read it. The last stands for all further arrays."""
        readers = np.zeros(len(self._known) + 1, np.int64)
        bits = np.bitwise_or.reduce(1 << self._homes[:, epoch.placed])
        margin_m = (_CROWD_MARGIN if self.crowded else _MARGIN) * float(
            epoch.calibration.noise.half_range_m.max()
        )
        readers[epoch.placed] = spread(epoch.placed_ground_m, bits, margin_m)
        return readers

    def summary(self) -> Summary:
        """Return them for `restore`, on another node."""
        homes = np.where(self._known, self._homes, _NO_HOME).astype(np.int8)
        return Summary(self.number, homes.tobytes() if len(self) > 1 else b"", self.crowded)

    def restore(self, summary: Summary, epoch: Epoch) -> None:
        """Take another node's."""
        homes = np.frombuffer(summary.homes, np.int8).reshape(3, -1).astype(np.int64)
        self.number, self.crowded = summary.number, summary.crowded
        self._homes, self._known = homes.clip(min=0), homes[_PRESENT] != _NO_HOME
        self.complete(epoch, most_parts=1)

    def complete(self, epoch: Epoch, most_parts: int) -> None:
        """Find homes for the arrays that are newly placed."""
        placed, more = epoch.placed, max(0, len(epoch.calibration.arrays) - len(self._known))
        self._homes = np.pad(self._homes, [(0, 0), (0, more)])
        known = np.pad(self._known, (0, more))[placed]
        if 2 * known.sum() < len(placed) and len(self) == 1:
            # Most of the site is new, so there is next to no past for a part to catch up with.
            self._homes[:] = self._plan(epoch, np.full(len(placed), _PEAK_HZ_PER_ARRAY), most_parts)
        elif known.any() and not known.all() and len(self) > 1:
            self._homes[:, placed[~known]] = self._homes[
                :, placed[nearest_known(epoch.placed_ground_m, known)]
            ]
        self._known = np.zeros(self._homes.shape[1], np.bool_)
        self._known[placed] = True

    def count(self, reports: Table, epoch: Epoch) -> None:
        """Add to the load. A backlog is none, since the locators pass it over."""
        self._counted[epoch].append(reports)

    def note_rain(self, arrays: Ints, now_s: float) -> None:
        """Say whose reports are nearly all false. They make no crowd, since the search has a budget."""
        if (more := int(arrays.max(initial=-1)) + 1 - len(self._rained_s)) > 0:
            self._rained_s = np.pad(self._rained_s, (0, more), constant_values=-math.inf)
        self._rained_s[arrays] = now_s

    def move_on(self, epoch: Epoch, now_s: float, most_parts: int) -> bool:
        """Move on if it is time, and return whether anything has changed. Call it about once a second."""
        arrays = np.concatenate([np.zeros(0, np.int32), *starmap(_timely_arrays, self._counted.items())])
        self._counted.clear()
        if not self._looks or now_s - self._looks[-1][0] > _PERIOD_S:
            self._looks.clear()
            self._moved_s = self._planned_s = now_s
        if self._looks and now_s <= self._looks[-1][0]:
            return False
        if self._looks or len(arrays):
            self._looks.append((now_s, arrays))
        if now_s - self._moved_s < _HURRIED_PERIOD_S:
            return False
        loads_hz = self._loads_hz(epoch, _HURRIED_LOOKS)
        largest_hz = max(np.bincount(layout[epoch.placed], loads_hz).max(initial=0) for layout in self._homes)
        if largest_hz <= _SWAMPED * max(loads_hz.sum() / most_parts, self._part_load_hz):
            if now_s - self._planned_s < _PERIOD_S:
                return False
            loads_hz = self._loads_hz(epoch, len(self._looks))
        self._planned_s = now_s
        homes = np.stack([*self._homes[_PRESENT:], self._plan(epoch, loads_hz, most_parts)])
        if np.array_equal(homes, self._homes):
            return False
        self._homes, self._moved_s, self.number = homes, now_s, self.number + 1
        self.crowded = bool(2 * loads_hz[loads_hz > _CROWD_LOAD_HZ].sum() > loads_hz.sum())
        return True

    def _loads_hz(self, epoch: Epoch, num_looks: int) -> Floats:
        """Return the load of each placed array, over so many of the latest looks."""
        (since_s, _), *looks = list(self._looks)[-num_looks - 1 :]
        counts = np.bincount(np.concatenate([arrays for _, arrays in looks]), minlength=len(self._known))
        rates_hz = counts[epoch.placed] / (looks[-1][0] - since_s)
        crowding = np.clip(rates_hz / _CROWDED_HZ, 1, _MOST_CROWDING)
        crowding[np.isin(epoch.placed, np.flatnonzero(self._rained_s >= since_s))] = 1
        return np.asarray(np.minimum(rates_hz, _FASTEST_HZ) * crowding)

    def _plan(self, epoch: Epoch, loads_hz: Floats, most_parts: int) -> Ints:
        """Return the layout for these loads, which is the next one as it stands if that will do."""
        layout, placed, total_hz = self._homes[_NEXT], epoch.placed, float(loads_hz.sum())
        num_parts = int(layout.max(initial=0)) + 1
        whole_hz = min(_WHOLE_LOADS * self._part_load_hz, _MOST_WHOLE_HZ)
        fewest, most = (
            math.ceil(load_hz / self._part_load_hz) if load_hz > whole_hz else 1
            for load_hz in (total_hz, total_hz / _MERGED_FULLNESS)
        )
        wanted = min(max(num_parts, fewest), most, most_parts)
        largest_hz = np.bincount(layout[placed], loads_hz).max(initial=0)
        if wanted == num_parts and largest_hz <= _UNEVEN * total_hz / num_parts:
            return np.asarray(layout)
        new = np.zeros_like(layout)
        new[placed] = divide(epoch.placed_ground_m, loads_hz, wanted)
        return np.asarray(new)


def _timely_arrays(epoch: Epoch, tables: list[Table]) -> Ints:
    """Return the array of each report that is no backlog's."""
    reports = joined(*tables)
    timely = np.abs(reports["received_s"] - epoch.clock_index.read(reports)[1]) < Locator.HORIZON_S
    return np.asarray(reports["array"][timely])
