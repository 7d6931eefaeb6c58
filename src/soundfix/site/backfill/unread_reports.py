"""The reports that no sound clock has read yet. They wait here, and are owed again when their clocks change.

They are kept as spans of ids, each of one array, one boot and one cause. A span remembers which clock rows
covered its times and how they read its last report, which is enough to tell when another look is worth
taking. A change to the clocks of another boot leaves it waiting, and if it is unread, so does one of
another time.
"""

import math
from enum import IntEnum
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from soundfix.locate.locator import Locator
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import EVERY_BOOT, NO_ROW, clock_sigma_s
from soundfix.model.report import HEARTBEAT_KIND, REPORT
from soundfix.site.backfill.past_calibration import STALE_S, reading_error_s
from soundfix.site.epochs.epoch import Epoch

_FRESH_S = 60.0  # a clock that was set this shortly before a report has not run on
MISREAD_S = 0.5
"""Two readings of a report that differ by more than this, and their errors, cannot both be right."""
GROSS_S = 5.0
"""An event that is misdated by less is among those that the arbiter recalls for its reports."""
# Reports this far apart get spans of their own, so that what lies between them is not swept again.
_SPAN_GAP_S, _MOST_SPANS = 3600.0, 16


class Cause(IntEnum):
    """Why a report's reading is not to be trusted."""

    NONE = 0
    UNREAD = 1
    ROUGH = 2
    STALE = 3
    EARLY = 4
    """It seems to have been made after the present."""


class Extent(NamedTuple):
    """The boots and the times whose clock rows bear on some reports."""

    least_boot: int
    most_boot: int
    from_array_time_s: float
    until_array_time_s: float


_WIDEST_EXTENT = Extent(-(2**63), 2**63 - 1, -1e300, 1e300)


class Doubt(msgspec.Struct, frozen=True, array_like=True):
    """Some reports of one array. The fields from `last_id` to `read_s` are of the last of them."""

    array: int
    boot: int
    cause: int
    coverage: int
    first_id: int
    since_s: float
    last_id: int
    received_s: float
    array_time_s: float
    read_s: float | None
    extent: Extent = _WIDEST_EXTENT


class Lifted(NamedTuple):
    """A doubt whose reports are owed a look."""

    doubt: Doubt
    misread_s: float
    """By how much they were read wrongly: 0 if they were not, and infinite if their clock has gone."""


def find_doubts(reports: Table, epoch: Epoch, now_s: float | None = None) -> list[Doubt]:
    """Return the doubts about `REPORT` rows in order of id, as of now or of each one's receipt."""
    rows, time_s = epoch.clock_index.read(reports)
    causes = _causes(
        reports, epoch.calibration.clocks, rows, time_s - (reports["received_s"] if now_s is None else now_s)
    )
    chosen = np.flatnonzero((causes != Cause.NONE) & (reports["kind"] != HEARTBEAT_KIND))
    if not len(chosen):
        return []
    newest_boots = np.append(epoch.calibration.arrays["boot"], NO_ROW).take(reports["array"], mode="clip")
    boots = np.where(newest_boots == EVERY_BOOT, EVERY_BOOT, reports["boot"])
    keys = np.stack([causes[chosen], boots[chosen], reports["array"][chosen]])
    order = np.lexsort(keys)
    chosen, keys = chosen[order], keys[:, order]
    breaks = np.diff(keys).any(axis=0) | (np.diff(reports["received_s"][chosen]) > _SPAN_GAP_S)
    starts, shown_s = np.flatnonzero(np.append(True, breaks)), reports["array_time_s"][chosen]
    firsts, lasts = chosen[starts], chosen[np.append(breaks, True)]
    from_s, until_s = np.minimum.reduceat(shown_s, starts), np.maximum.reduceat(shown_s, starts)
    # A step that is found anywhere in a boot bears on all that its vague lines have read.
    is_read = rows[lasts] != NO_ROW
    from_s[is_read], until_s[is_read] = _WIDEST_EXTENT.from_array_time_s, _WIDEST_EXTENT.until_array_time_s
    extents = map(Extent, boots[lasts].tolist(), boots[lasts].tolist(), from_s.tolist(), until_s.tolist())
    return [
        Doubt(
            int(reports["array"][last]),
            int(boots[last]),
            int(causes[last]),
            _coverage(epoch, int(reports["array"][last]), extent),
            int(reports["id"][first]),
            float(reports["received_s"][first]),
            int(reports["id"][last]),
            float(reports["received_s"][last]),
            float(reports["array_time_s"][last]),
            None if rows[last] == NO_ROW else float(time_s[last]),
            extent,
        )
        for first, last, extent in zip(firsts, lasts, extents, strict=True)
    ]


class UnreadReports:
    """All of a part's."""

    def __init__(self, inherited: list[Doubt]) -> None:
        self._by_array: dict[int, list[Doubt]] = {}
        self._reviewed: Epoch | None = None
        self._unreviewed: set[int] = set()
        self.add(inherited)

    def outstanding(self) -> list[Doubt]:
        """Return them all."""
        return [doubt for doubts in self._by_array.values() for doubt in doubts]

    def add(self, doubts: list[Doubt]) -> None:
        """Take more, which may be by an older epoch."""
        for new in doubts:
            self._by_array.setdefault(new.array, []).append(new)
            self._unreviewed.add(new.array)

    def release(self, arrays: Ints) -> None:
        """Forget these arrays' doubts, which are another part's now."""
        for array in self._by_array.keys() & arrays.tolist():
            del self._by_array[array]
            self._unreviewed.discard(array)

    def lift(self, epoch: Epoch, leapt: bool) -> list[Lifted]:
        """Remove and return those that this epoch reads anew, and the early ones if the present has leapt."""
        arrays = self._unreviewed if epoch is self._reviewed and not leapt else set(self._by_array)
        self._reviewed, self._unreviewed = epoch, set()
        if not (doubts := [doubt for array in sorted(arrays) for doubt in self._by_array.pop(array)]):
            return []
        lasts, clocks = np.zeros(len(doubts), REPORT), epoch.calibration.clocks
        for name in ("array", "boot", "array_time_s", "received_s"):
            lasts[name] = [getattr(doubt, name) for doubt in doubts]
        lasts["id"] = [doubt.last_id for doubt in doubts]
        rows, time_s = epoch.clock_index.read(lasts)
        causes, lifted = _causes(lasts, clocks, rows, np.zeros(len(doubts))), []
        for doubt, cause, read_s, error_s in zip(
            doubts, causes, time_s, reading_error_s(lasts, clocks, rows), strict=True
        ):
            moved_s = (
                0.0 if doubt.read_s is None else float(np.nan_to_num(abs(read_s - doubt.read_s), nan=np.inf))
            )
            misread_s = 0.0 if moved_s <= MISREAD_S + min(np.nan_to_num(error_s), GROSS_S) else moved_s
            mended = leapt if doubt.cause == Cause.EARLY else cause != doubt.cause
            if mended or misread_s or doubt.coverage != _coverage(epoch, doubt.array, doubt.extent):
                lifted.append(Lifted(doubt, 0.0 if doubt.cause == Cause.EARLY else misread_s))
            else:
                self._keep(doubt, epoch)
        for array in arrays:
            if len(self._by_array.get(array, ())) > _MOST_SPANS:
                self._by_array[array] = _fewer(self._by_array[array], epoch)
        return lifted

    def _keep(self, doubt: Doubt, epoch: Epoch) -> None:
        own = self._by_array.setdefault(doubt.array, [])
        if near := [old for old in own if _adjoin(old, doubt)]:
            own[own.index(near[0])] = _joined([near[0], doubt], epoch)
        else:
            own.append(doubt)


def _causes(reports: Table, clocks: Table, rows: Ints, ahead_s: Floats) -> Ints:
    causes, covered = np.full(len(reports), Cause.UNREAD.value), rows != NO_ROW
    own, shown_s = clocks.take(rows[covered]), reports["array_time_s"][covered]
    stale = (shown_s > own["reference_array_time_s"] + _FRESH_S) & (clock_sigma_s(own, shown_s) > STALE_S)
    causes[covered] = np.where(own["rough"], Cause.ROUGH.value, Cause.STALE.value * stale)
    causes[ahead_s >= Locator.HORIZON_S] = Cause.EARLY
    return causes


def _coverage(epoch: Epoch, array: int, extent: Extent) -> int:
    """Return a number that changes when rows cover other parts of this extent, or are no longer rough."""
    index, (least_boot, most_boot, first_s, last_s) = epoch.clock_index, extent
    rows = index.order[slice(*index.starts.take([array, array + 1], mode="clip"))]
    spans = index.clocks[["boot", "from_array_time_s", "until_array_time_s", "rough"]][rows].tolist()
    # A row that ends with its array's place has that end moved by each refit, mostly by under a millisecond.
    # That is no reason to read hours of reports again.
    digits = 0 if last_s - first_s > _SPAN_GAP_S else 6
    parts = [
        (
            boot,
            round(from_s, digits) if from_s > first_s else -math.inf,
            round(until_s, digits) if until_s <= last_s else math.inf,
            rough,
        )
        for boot, from_s, until_s, rough in spans
        if least_boot <= boot <= most_boot or boot == EVERY_BOOT
        if from_s <= last_s and max(from_s, first_s) < until_s
    ]
    # The hash of numbers is the same in every process.
    return hash(tuple(sorted(parts)))


def _adjoin(one: Doubt, other: Doubt) -> bool:
    """Return whether two doubts are close together, and were read alike."""
    if max(one.since_s, other.since_s) - min(one.received_s, other.received_s) > _SPAN_GAP_S:
        return False
    offsets_s = [0.0 if each.read_s is None else each.array_time_s - each.read_s for each in (one, other)]
    alike = (one.boot, one.cause, one.coverage) == (other.boot, other.cause, other.coverage)
    return alike and abs(offsets_s[0] - offsets_s[1]) <= MISREAD_S


def _joined(doubts: list[Doubt], epoch: Epoch) -> Doubt:
    """Return one doubt for several of one array, none of which this epoch lifts."""
    last = max(doubts, key=lambda each: each.last_id)
    least_boots, most_boots, from_s, until_s = zip(*(each.extent for each in doubts), strict=True)
    extent = Extent(min(least_boots), max(most_boots), min(from_s), max(until_s))
    return replace(
        last,
        first_id=min(each.first_id for each in doubts),
        since_s=min(each.since_s for each in doubts),
        coverage=_coverage(epoch, last.array, extent),
        extent=extent,
    )


def _fewer(doubts: list[Doubt], epoch: Epoch) -> list[Doubt]:
    """Return one array's doubts with the oldest made one, for which no one report's reading stands."""
    doubts = sorted(doubts, key=lambda each: each.last_id)
    return [replace(_joined(doubts[: 1 - _MOST_SPANS], epoch), read_s=None), *doubts[1 - _MOST_SPANS :]]
