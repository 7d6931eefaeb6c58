"""Which reports are owed a second look, and when to take it.

Each array has one debt, a span of ids, which is due once the array has a clock. A cold start places arrays in
waves, and each wave is owed the whole past. Such debts wait for one another, so the past is seldom read.
They also wait while new frames may be about to join, since each would locate the sounds between them.
"""

from collections.abc import Set
from functools import reduce

import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask, Table

BackfillQueue = dict[int, tuple[int, int]]
"""By array: the first and last id of the reports that are owed a second look."""
SharedDebt = tuple[int, int, Ints]
"""The same for many arrays at once, followed by those arrays."""

# A backlog comes in over some seconds. A sweep waits for a lull in new debts, so that it sees whole sounds,
# but not for ever.
_LULL_S, _LONGEST_WAIT_S = 5.0, 30.0
# A debt that reaches into what has been swept waits this share of its age for others like it, up to a limit.
_REREAD_WAIT_SHARE, _LONGEST_REREAD_WAIT_S = 0.5, 600.0
_WAVE_SHARE = 0.15  # of all arrays; so many are worth a reading at once, and there are at most six such waves
# A long wave waits until this share of the arrays that owe as much have clocks, or for this share of its age.
_WHOLE_SHARE, _MAP_WAIT_SHARE, _LONGEST_MAP_WAIT_S = 0.97, 0.4, 120.0
# Neighbouring frames of a busy site join within about half this time.
_JOINING_S = 60.0
# What a sweep has failed on is tried again after this, and then after twice as long each time.
_FIRST_RETRY_S, _LONGEST_RETRY_S = 30.0, 3600.0
MOST_LISTED = 256
"""With more debts than this, a checkpoint names each common span only once."""
_LEAST_SHARING = 8  # A span takes as much room as a few arrays' own debts.
_ROUNDING_SHARE = 0.25  # Each end of a debt moves by up to this share of its length, to meet others'.
_MOST_SWEEPS = 4  # at once; newer debts do not wait for a long sweep of older ones

SPAN = np.dtype([("first_id", "i8"), ("last_id", "i8")])
LAST_ID = np.iinfo(np.int64).max
_NO_SPAN = np.array((LAST_ID, -1), SPAN)


class Debtors:
    """Every array's debt. Times are on the clock of `received_s`."""

    def __init__(self, inherited: BackfillQueue) -> None:
        self._owed = np.zeros(0, SPAN)
        self._sweeping: list[Table] = []
        self._leading: Table | None = None
        """The sweep that older debts wait for. Those begun beside it may follow one another for ever."""
        self._put_off = np.zeros(0, SPAN)
        self._retry_s, self._retry_wait_s = np.inf, _FIRST_RETRY_S
        self._seen_s, self._ripe_s = np.zeros(0), np.zeros(0)
        """By array: when its debt was first seen, and when it has waited long enough. NaN until known."""
        self._hurried = False
        """A former leader's debts have had their wait; otherwise frequent takeovers would starve them."""
        self._num_ripe, self._newest_id = 0, -1
        self._ripe_since_s: float | None = None
        self._grew_s = self._swept_s = -np.inf
        self._frames: Set[str] | None = None
        self._joining_until_s = -np.inf
        self._due, self._mapped_by_s = np.zeros(0, bool), np.inf
        self.inherit(inherited, [])

    def inherit(self, debts: BackfillQueue, shared: list[SharedDebt]) -> None:
        """Take a former owner's `summary`."""
        self._hurried |= bool(debts or shared)
        self.owe(np.array(list(debts), np.int64), *np.array(list(debts.values()), np.int64).reshape(-1, 2).T)
        for first_id, last_id, arrays in shared:
            self.owe(arrays, first_id, last_id)

    def take_unclocked(self, other: "Debtors", clocked: Mask, least_ids: int) -> None:
        """Take over another's debts of arrays that have long had no clock, with their recent ends."""
        spans, count = other._owed, len(other._owed)
        owes_here = np.pad(self._owed["last_id"] >= 0, (0, count))[:count]
        arrays = np.flatnonzero((spans["last_id"] >= 0) & ~np.pad(clocked, (0, count))[:count])
        arrays = arrays[
            owes_here[arrays] | (spans["last_id"][arrays] - least_ids >= spans["first_id"][arrays])
        ]
        self.owe(arrays, spans["first_id"][arrays], spans["last_id"][arrays])
        spans[arrays], other._seen_s[arrays], other._ripe_s[arrays] = _NO_SPAN, np.nan, np.nan

    def take_older(self, spans: Table, stop_id: int, least_ids: int) -> None:
        """Owe what another's sweep has before an id, where that is long, and take it out of the sweep."""
        older = _within(spans, 0, stop_id - 1)
        older = older[arrays := np.flatnonzero(older["last_id"] - least_ids >= older["first_id"])]
        self.owe(arrays, older["first_id"], older["last_id"])
        spans[arrays] = _within(spans[arrays], stop_id, LAST_ID)

    def release(self, arrays: Ints) -> None:
        """Forget these arrays' debts, which are another part's now. Sweeps go on without them."""
        for spans in (self._owed, self._put_off, *self._sweeping):
            spans[arrays[arrays < len(spans)]] = _NO_SPAN
        arrays = arrays[arrays < len(self._owed)]
        self._seen_s[arrays] = self._ripe_s[arrays] = np.nan

    def summary(self, more: Table) -> tuple[BackfillQueue, list[SharedDebt]]:
        """Return at least all that is `outstanding`, briefly: single debts, and spans that many share.

        It also covers `more`, which are `SPAN` rows with an array each.
        """
        others = Debtors({})
        others.owe(more["array"], more["first_id"], more["last_id"])
        debts = reduce(
            _widened,
            sorted([self._owed, self._put_off, others._owed, *self._sweeping], key=len, reverse=True),
        )
        debts, shared = debts[arrays := np.flatnonzero(debts["last_id"] >= 0)], []
        if len(arrays) > MOST_LISTED:
            lengths = debts["last_id"] - debts["first_id"]
            steps = 1 << np.log2(np.maximum(_ROUNDING_SHARE * lengths, 1)).astype(np.int64)
            ends = debts["first_id"] // steps * steps + 1j * (debts["last_id"] // steps * steps)
            _, groups, sizes = np.unique(ends, return_inverse=True, return_counts=True)
            for group in np.flatnonzero(sizes >= _LEAST_SHARING):
                alike = debts[rows := np.flatnonzero(groups == group)]
                shared.append((int(alike["first_id"].min()), int(alike["last_id"].max()), arrays[rows]))
            arrays, debts = (each[sizes[groups] < _LEAST_SHARING] for each in (arrays, debts))
        return dict(zip(arrays.tolist(), debts.tolist(), strict=True)), shared

    def outstanding(self) -> BackfillQueue:
        """Return everything that is not yet on the feed, the present sweeps' included."""
        debts = reduce(_widened, [self._owed, self._put_off, *self._sweeping])
        arrays = np.flatnonzero(debts["last_id"] >= 0)
        return dict(zip(arrays.tolist(), debts[arrays].tolist(), strict=True))

    def swept_id(self) -> int:
        """Return an id before which nothing is being swept, or was due to be at the last look."""
        spans = [self._owed[: len(self._due)][self._due], *self._sweeping]
        return int(min(each["first_id"].min(initial=LAST_ID) for each in spans))

    def next_sweep_s(self) -> float:
        """Return a time before which no sweep will begin, unless more is owed or an epoch comes."""
        if self._ripe_since_s is not None:
            lulled_s = min(self._grew_s + _LULL_S, self._ripe_since_s + _LONGEST_WAIT_S)
            return max(lulled_s, self._joining_until_s)
        ripe_s = np.nan_to_num(self._ripe_s[: len(self._due)][self._due], nan=-np.inf)
        return float(ripe_s.min(initial=self._retry_s))

    def owe(
        self, arrays: Ints, first_ids: Ints | int, last_ids: Ints | int, since_s: Floats | float = np.nan
    ) -> None:
        """Widen the debts of these arrays, which may repeat. `since_s` dates a debt that is not new."""
        if (num_new := int(arrays.max(initial=-1)) + 1 - len(self._owed)) > 0:
            self._owed = np.append(self._owed, np.full(num_new, _NO_SPAN))
            self._seen_s = np.append(self._seen_s, np.full(num_new, np.nan))
            self._ripe_s = np.append(self._ripe_s, np.full(num_new, np.nan))
        np.minimum.at(self._owed["first_id"], arrays, first_ids)
        np.maximum.at(self._owed["last_id"], arrays, last_ids)
        np.fmin.at(self._seen_s, arrays, since_s)

    def expect_more(self, now_s: float) -> None:
        """Say that a backlog may be coming in."""
        self._grew_s = now_s

    def note_frames(self, frames: Set[str], now_s: float) -> None:
        """Say which frames there are. Those that a new leader finds have had their wait."""
        if self._frames is not None and frames != self._frames:
            self._joining_until_s = now_s + _JOINING_S if len(frames) > 1 else -np.inf
        self._frames = frames

    def begin_sweep(self, now_s: float, clocked: Mask, long_ids: int = LAST_ID) -> Table | None:
        """Return a `SPAN` for each array, if it is time to sweep. Call it about once a second.

        Debts of `long_ids` or more wait a while for the rest of the map.
        """
        if now_s >= self._retry_s:
            self._owed, self._put_off = _widened(self._owed, self._put_off), self._put_off[:0]
            self._retry_s, self._retry_wait_s = np.inf, min(2 * self._retry_wait_s, _LONGEST_RETRY_S)
        owing = self._owed["last_id"] >= 0
        if not owing.any():
            self._due, self._num_ripe, self._ripe_since_s = owing, 0, None
            return None
        self._seen_s[owing & np.isnan(self._seen_s)] = now_s
        due = self._due = owing & np.pad(clocked, (0, len(owing)))[: len(owing)]
        if self._leading is not None:
            newer = self._owed["first_id"] > self._newest_id
            due = due & newer & (len(self._sweeping) < _MOST_SWEEPS)
        due = due & ~self._await_map(
            owing & (self._owed["last_id"] - long_ids >= self._owed["first_id"]), now_s
        )
        ripe = self._ripen(due, now_s)
        if not self._has_lulled(int(ripe.sum()), now_s) or now_s < self._joining_until_s:
            return None
        # Any that reach back not much further than the ripe ones cost little more.
        age_s = now_s - self._seen_s
        chosen = due & (age_s <= 2 * age_s[ripe].max())
        self._sweeping.append(spans := np.where(chosen, self._owed, _NO_SPAN))
        self._leading = spans if self._leading is None else self._leading
        self._newest_id = max(self._newest_id, int(spans["last_id"].max()))
        self._owed[chosen], self._seen_s[chosen], self._ripe_s[chosen] = _NO_SPAN, np.nan, np.nan
        self._swept_s, self._ripe_since_s, self._num_ripe, self._hurried = now_s, None, 0, False
        return spans

    def put_off(self, spans: Table, first_id: int, last_id: int, now_s: float) -> None:
        """Say that a sweep has failed on these of its reports. They are owed again after a wait."""
        failed = _within(spans, first_id, last_id)
        self._put_off = _widened(*sorted((failed, self._put_off), key=len, reverse=True))
        self._retry_s = min(self._retry_s, now_s + self._retry_wait_s)

    def end_sweep(self, spans: Table) -> None:
        """Say that what a sweep had is on the feed."""
        self._sweeping = [each for each in self._sweeping if each is not spans]
        self._leading = None if self._leading is spans else self._leading
        if not len(self._put_off):
            self._retry_wait_s = _FIRST_RETRY_S

    def _await_map(self, is_long: Mask, now_s: float) -> Mask:
        """Return the long debts that must wait, because they are many and so are those with no clock yet."""
        due, count = is_long & self._due, np.count_nonzero(is_long)
        if self._hurried or not _WAVE_SHARE * len(due) <= due.sum() < _WHOLE_SHARE * count:
            self._mapped_by_s = np.inf
            return np.zeros_like(due)
        wait_s = min(_MAP_WAIT_SHARE * (now_s - self._seen_s[due].min()), _LONGEST_MAP_WAIT_S)
        self._mapped_by_s = min(self._mapped_by_s, now_s + wait_s)
        return np.asarray(due & (now_s < self._mapped_by_s))

    def _ripen(self, due: Mask, now_s: float) -> Mask:
        new = due & np.isnan(self._ripe_s)
        wait_s = np.minimum(_REREAD_WAIT_SHARE * (now_s - self._seen_s[new]), _LONGEST_REREAD_WAIT_S)
        self._ripe_s[new] = now_s + wait_s * (self._seen_s[new] <= self._swept_s)
        waiting = due & (self._ripe_s > now_s)
        return due if waiting.sum() >= _WAVE_SHARE * len(due) else due & ~waiting

    def _has_lulled(self, num_ripe: int, now_s: float) -> bool:
        if num_ripe > self._num_ripe:
            self._grew_s = now_s
        self._num_ripe = num_ripe
        if not num_ripe:
            self._ripe_since_s = None
            return False
        if self._ripe_since_s is None:
            self._ripe_since_s = now_s - (_LONGEST_WAIT_S - _LULL_S if self._hurried else 0.0)
        return now_s - self._grew_s >= _LULL_S or now_s - self._ripe_since_s >= _LONGEST_WAIT_S


def swept_to(spans: Table, next_id: int) -> None:
    """Say that a sweep is done with all earlier reports, so that a new leader need not start again."""
    spans[:] = _within(spans, next_id, LAST_ID)


def as_spans(debts: BackfillQueue) -> Table:
    """Return a `SPAN` for each array up to the last of these."""
    spans = np.full(max(debts) + 1, _NO_SPAN)
    spans[list(debts)] = list(debts.values())
    return spans


def in_spans(reports: Table, spans: Table) -> Mask:
    """Return which `REPORT` rows lie in their own array's `SPAN`."""
    own = spans.take(reports["array"], mode="clip")
    within = (own["first_id"] <= reports["id"]) & (reports["id"] <= own["last_id"])
    return np.asarray(within & (reports["array"] < len(spans)))


def _widened(spans: Table, others: Table) -> Table:
    """Return each span widened to take in the other of its array. `others` may be the shorter."""
    spans, count = spans.copy(), len(others)
    spans["first_id"][:count] = np.minimum(spans["first_id"][:count], others["first_id"])
    spans["last_id"][:count] = np.maximum(spans["last_id"][:count], others["last_id"])
    return spans


def _within(spans: Table, first_id: int, last_id: int) -> Table:
    spans = spans.copy()
    spans["first_id"], spans["last_id"] = spans["first_id"].clip(first_id), spans["last_id"].clip(max=last_id)
    return np.where(spans["first_id"] <= spans["last_id"], spans, _NO_SPAN)
