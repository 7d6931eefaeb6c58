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

from soundfix.locate.locator import Locator
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import EVERY_BOOT, NO_ROW, clock_sigma_s
from soundfix.model.report import HEARTBEAT_KIND, REPORT
from soundfix.model.tables import equal_pairs, joined, recast, rows_of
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
    """Some reports of one array, as stored. The fields from `last_id` to `read_s` are of the last of them."""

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


DOUBT = np.dtype(
    [
        (name, "f8" if name.endswith("_s") else "i8")
        for name in (*Doubt.__struct_fields__[:-1], *Extent._fields)
    ]
)
"""A `Doubt` with the fields of its extent, and NaN for None."""
_MIXER = np.uint64(0x9E3779B97F4A7C15)  # Multiplying by this odd number carries each bit to the higher ones.


def tabulated(doubts: list[Doubt]) -> Table:
    """Return stored doubts as `DOUBT` rows."""
    return np.array([(*msgspec.structs.astuple(each)[:-1], *each.extent) for each in doubts], DOUBT)


def as_stored(doubts: Table) -> list[Doubt]:
    """Undo `tabulated`."""
    *fields, read_s = (doubts[name].tolist() for name in Doubt.__struct_fields__[:-1])
    extents = map(Extent, *(doubts[name].tolist() for name in Extent._fields))
    return list(map(Doubt, *fields, (None if math.isnan(each) else each for each in read_s), extents))


def find_doubts(reports: Table, epoch: Epoch, now_s: float | None = None) -> Table:
    """Return the doubts about `REPORT` rows in order of id, as of now or of each one's receipt."""
    rows, time_s = epoch.clock_index.read(reports)
    causes = _causes(
        reports, epoch.calibration.clocks, rows, time_s - (reports["received_s"] if now_s is None else now_s)
    )
    chosen = np.flatnonzero((causes != Cause.NONE) & (reports["kind"] != HEARTBEAT_KIND))
    if not len(chosen):
        return np.zeros(0, DOUBT)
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
    doubts = recast(rows_of(reports, lasts), DOUBT)
    doubts["boot"] = doubts["least_boot"] = doubts["most_boot"] = boots[lasts]
    doubts["cause"], doubts["read_s"], doubts["last_id"] = causes[lasts], time_s[lasts], reports["id"][lasts]
    doubts["first_id"], doubts["since_s"] = reports["id"][firsts], reports["received_s"][firsts]
    doubts["from_array_time_s"], doubts["until_array_time_s"] = from_s, until_s
    doubts["coverage"] = _coverage(doubts, epoch)
    return doubts


class UnreadReports:
    """All of a part's, as `DOUBT` rows."""

    def __init__(self, inherited: Table) -> None:
        self._reviewed, self._unreviewed = inherited[:0], inherited
        self._epoch: Epoch | None = None

    def outstanding(self) -> Table:
        """Return them all."""
        return joined(self._reviewed, self._unreviewed)

    def add(self, doubts: Table) -> None:
        """Take more, which may be by an older epoch."""
        self._unreviewed = joined(self._unreviewed, doubts)

    def release(self, arrays: Ints) -> None:
        """Forget these arrays' doubts, which are another part's now."""
        self._reviewed, self._unreviewed = (
            each.compress(~np.isin(each["array"], arrays)) for each in (self._reviewed, self._unreviewed)
        )

    def lift(self, epoch: Epoch, leapt: bool) -> tuple[Table, Floats]:
        """Remove and return those that this epoch reads anew, and the early ones if the present has leapt.

        Return also by how much each was read wrongly: 0 if it was not, and infinite if its clock has gone.
        """
        if epoch is not self._epoch or leapt:
            self._epoch, self._reviewed, self._unreviewed = epoch, self._reviewed[:0], self.outstanding()
        doubts, self._unreviewed = self._unreviewed, self._unreviewed[:0]
        if not len(doubts):
            return doubts, np.zeros(0)
        lasts, clocks = recast(doubts, REPORT), epoch.calibration.clocks
        lasts["id"], is_early = doubts["last_id"], doubts["cause"] == Cause.EARLY
        rows, time_s = epoch.clock_index.read(lasts)
        moved_s = np.nan_to_num(np.abs(time_s - doubts["read_s"]), nan=np.inf)
        error_s = np.minimum(np.nan_to_num(reading_error_s(lasts, clocks, rows)), GROSS_S)
        misread_s = np.where(np.isnan(doubts["read_s"]) | (moved_s <= MISREAD_S + error_s), 0.0, moved_s)
        mended = np.where(
            is_early, leapt, _causes(lasts, clocks, rows, np.zeros(len(rows))) != doubts["cause"]
        )
        lifted = mended | (misread_s > 0) | (doubts["coverage"] != _coverage(doubts, epoch))
        if not lifted.all():
            kept = joined(self._reviewed, rows_of(doubts, np.flatnonzero(~lifted)))
            self._reviewed = _fewer(_adjoined(kept, epoch), epoch)
        return doubts.compress(lifted), np.where(is_early, 0.0, misread_s)[lifted]


def _causes(reports: Table, clocks: Table, rows: Ints, ahead_s: Floats) -> Ints:
    causes, covered = np.full(len(reports), Cause.UNREAD.value), rows != NO_ROW
    own, shown_s = clocks.take(rows[covered]), reports["array_time_s"][covered]
    stale = (shown_s > own["reference_array_time_s"] + _FRESH_S) & (clock_sigma_s(own, shown_s) > STALE_S)
    causes[covered] = np.where(own["rough"], Cause.ROUGH.value, Cause.STALE.value * stale)
    causes[ahead_s >= Locator.HORIZON_S] = Cause.EARLY
    return causes


def _coverage(doubts: Table, epoch: Epoch) -> Ints:
    """Return numbers that change when rows cover other parts of each one's extent, or are no longer rough."""
    clocks = epoch.calibration.clocks
    ones, rows = equal_pairs(doubts["array"], clocks["array"])
    least_boots, most_boots, first_s, last_s = (doubts[name][ones] for name in Extent._fields)
    boots, from_s, until_s = (
        clocks[name][rows] for name in ("boot", "from_array_time_s", "until_array_time_s")
    )
    bears = ((least_boots <= boots) & (boots <= most_boots)) | (boots == EVERY_BOOT)
    bears &= (from_s <= last_s) & (np.maximum(from_s, first_s) < until_s)
    ends_s = np.where([from_s > first_s, until_s <= last_s], [from_s, until_s], [[-np.inf], [np.inf]])
    # A row that ends with its array's place has that end moved by each refit, mostly by under a millisecond.
    # That is no reason to read hours of reports again.
    ends_s = np.where(last_s - first_s > _SPAN_GAP_S, ends_s.round(), ends_s.round(6))
    hashes, sums = clocks["rough"][rows] + np.uint64(1), np.zeros(len(doubts), np.uint64)
    for column in (boots, *ends_s):
        hashes = (hashes * _MIXER ^ column.view(np.uint64)) * _MIXER
        hashes ^= hashes >> 32
    np.add.at(sums, ones[bears], hashes[bears])
    return sums.view(np.int64)


def _adjoined(doubts: Table, epoch: Epoch) -> Table:
    """Return the doubts with any that are close together, and were read alike, made one."""
    offsets_s = np.nan_to_num(doubts["array_time_s"] - doubts["read_s"])
    keys = np.array([doubts[name] for name in ("coverage", "cause", "boot", "array")])
    order = np.lexsort((offsets_s, *keys))
    unlike = np.diff(keys[:, order]).any(axis=0) | (np.diff(offsets_s[order]) > MISREAD_S)
    doubts = rows_of(doubts, order[np.lexsort((doubts["first_id"][order], np.cumsum(np.append(0, unlike))))])
    return _joined(doubts, unlike | (doubts["since_s"][1:] - doubts["received_s"][:-1] > _SPAN_GAP_S), epoch)


def _fewer(doubts: Table, epoch: Epoch) -> Table:
    """Return the doubts with the oldest of an array that has too many made one, which has no reading."""
    if np.bincount(doubts["array"]).max() <= _MOST_SPANS:
        return doubts
    doubts = rows_of(doubts, np.lexsort((doubts["last_id"], doubts["array"])))
    starts, stops = doubts["array"].searchsorted([doubts["array"], doubts["array"] + 1])
    is_old = (stops - starts > _MOST_SPANS) & (stops - np.arange(len(doubts)) >= _MOST_SPANS)
    doubts["read_s"][is_old] = np.nan
    return _joined(doubts, ~(is_old[1:] & is_old[:-1]), epoch)


def _joined(doubts: Table, breaks: Mask, epoch: Epoch) -> Table:
    """Return one doubt for each run between the `breaks`, which lie between rows. This epoch lifts none."""
    if breaks.all():
        return doubts
    starts, runs = np.flatnonzero(np.append(True, breaks)), np.cumsum(np.append(0, breaks))
    found = rows_of(doubts, np.lexsort((doubts["last_id"], runs))[np.append(breaks, True)])
    for name in ("first_id", "since_s", "least_boot", "from_array_time_s"):
        found[name] = np.minimum.reduceat(doubts[name], starts)
    for name in ("most_boot", "until_array_time_s"):
        found[name] = np.maximum.reduceat(doubts[name], starts)
    found["coverage"] = _coverage(found, epoch)
    return found
