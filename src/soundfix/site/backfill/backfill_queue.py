"""Which reports are owed a second look, and when to take it.

A debt is a range of one array's ids, which is due once the array has a clock. Debts that are far apart stay
apart, so a new one never brings back what lies between them. A cold start places arrays in waves, and each
wave is owed the whole past. Such debts wait for one another, so the past is seldom read.
They also wait while new frames may be about to join, since each would locate the sounds between them.
"""

from collections.abc import Set

import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.tables import extended, joined, recast
from soundfix.site.backfill.ranges import (
    LAST_ID,
    RANGE,
    STORED_DEBT,
    Why,
    as_ranges,
    finish,
    merged,
    unfinished,
    within,
)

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
"""With more debts than this, a checkpoint rounds their ends, by about one report of each."""
# Debts are joined if an array makes about this many reports between them. A look's margins hold as many.
_NEAR_REPORTS = 8
_NEAR_IDS = 100_000  # So are any that are this near, since the site's reports between them take only seconds.
_MOST_SWEEPS = 4  # at once; newer debts do not wait for a long sweep of older ones

DEBT = extended(RANGE, ("why", "i8"), ("seen_s", "f8"), ("ripe_s", "f8"), ("due_s", "f8"))
"""A `STORED_DEBT`, with when it was first seen and when it has waited long enough. Unknown times are NaN."""


class Debtors:
    """Every array's debts. A sweep is a table of `DEBT`. Times are on the clock of `received_s`."""

    def __init__(self) -> None:
        self.num_site_arrays = 0
        """About how many arrays share the ids. The caller keeps it."""
        self._merged = self._put_off = np.zeros(0, DEBT)
        self._added: list[Table] = []
        self._clocked = np.ones(1, bool)
        """By array, and for all further ones, as of the last look."""
        self._sweeping: list[Table] = []
        self._leading: Table | None = None
        """The sweep that older debts wait for. Those begun beside it may follow one another for ever."""
        self._retry_s, self._retry_wait_s = np.inf, _FIRST_RETRY_S
        self._hurried = False
        """A former leader's debts have had their wait; otherwise frequent takeovers would starve them."""
        self._num_ripe, self._newest_id, self._num_arrays = 0, -1, 0
        self._ripe_since_s: float | None = None
        self._grew_s = self._swept_s = -np.inf
        self._frames: Set[str] | None = None
        self._joining_until_s = -np.inf
        self._due_arrays, self._mapped_by_s = np.zeros(1, bool), np.inf
        """By array, and for all further ones: whether it had a debt and a clock at the last look."""

    @property
    def _owed(self) -> Table:
        """The debts that no sweep has taken."""
        if self._added:
            self._merged = merged(joined(self._merged, *self._added), self._near_ids)
            self._added = []
        return self._merged

    def _near_ids(self, arrays: Ints) -> Ints:
        """An array that has no clock owes all its reports, however seldom they come."""
        near_ids = max(_NEAR_REPORTS * self.num_site_arrays, _NEAR_IDS) if self.num_site_arrays else 0
        return np.where(self._clocked.take(arrays, mode="clip"), near_ids, LAST_ID)

    def inherit(self, debts: Table) -> None:
        """Take a former owner's `summary`."""
        self._hurried |= bool(len(debts))
        debts = recast(debts, DEBT)
        debts["due_s"][debts["due_s"] == 0] = np.nan
        self._add_afresh(debts)

    def take_unclocked(self, other: "Debtors", clocked: Mask, least_ids: int) -> None:
        """Take over another's debts of arrays that have long had no clock, with their recent ends."""
        debts = other._owed
        long = debts["array"][debts["last_id"] - least_ids >= debts["first_id"]]
        taken = np.isin(debts["array"], np.append(long, self._owed["array"])) & ~_have(clocked, debts)
        self._add_afresh(debts.compress(taken))
        other._merged = debts.compress(~taken)

    def take_older(self, sweep: Table, stop_id: int, least_ids: int) -> None:
        """Owe what another's sweep has before an id, and take it out. What a fault left must also be long."""
        older = within(sweep, 0, stop_id - 1)
        is_old = older["last_id"] - least_ids >= older["first_id"]
        is_old |= (sweep["why"] == Why.CALIBRATED) & (sweep["last_id"] < stop_id)
        self._add_afresh(older.compress(is_old))
        sweep[is_old] = within(sweep[is_old], stop_id, LAST_ID)

    def release(self, arrays: Ints) -> None:
        """Forget these arrays' debts, which are another part's now. Sweeps go on without them."""
        for debts in (self._owed, self._put_off, *self._sweeping):
            finish(debts, np.isin(debts["array"], arrays))
        self._merged, self._put_off = unfinished(self._owed), unfinished(self._put_off)

    def summary(self, more: Table) -> Table:
        """Return all that is `outstanding` as `STORED_DEBT`, and some `more` ranges."""
        debts = joined(self.outstanding(), as_debts(more["array"], more["first_id"], more["last_id"]))
        if len(debts) > MOST_LISTED:
            # Ends that have been rounded stay where they are, however often they change hands.
            step, firsts, lasts = 1 << (len(debts).bit_length() - 1), debts["first_id"], debts["last_id"]
            debts["first_id"] = (firsts // step * step).clip(firsts.min())
            debts["last_id"] = (lasts // step * step + step - 1).clip(max=lasts.max())
        debts = merged(debts)
        debts["due_s"] = np.nan_to_num(debts["due_s"])
        return recast(debts, STORED_DEBT)

    def outstanding(self) -> Table:
        """Return everything that is not yet on the feed, the present sweeps' included."""
        return merged(joined(self._owed, self._put_off, *self._sweeping))

    def swept_id(self) -> int:
        """Return an id before which nothing is being swept, or was due to be at the last look."""
        return int(min(each["first_id"].min(initial=LAST_ID) for each in (self._due(), *self._sweeping)))

    def next_sweep_s(self) -> float:
        """Return a time before which no sweep will begin, unless more is owed or an epoch comes."""
        if self._ripe_since_s is not None:
            lulled_s = min(self._grew_s + _LULL_S, self._ripe_since_s + _LONGEST_WAIT_S)
            return max(lulled_s, self._joining_until_s)
        return float(np.nan_to_num(self._due()["ripe_s"], nan=-np.inf).min(initial=self._retry_s))

    def owe(
        self,
        arrays: Ints,
        first_ids: Ints | int,
        last_ids: Ints | int,
        since_s: Floats | float = np.nan,
        why: Ints | Why = Why.MISSED,
    ) -> None:
        """Add a debt for each of these arrays, which may repeat. `since_s` dates a debt that is not new."""
        if len(arrays):
            self._added.append(as_debts(arrays, first_ids, last_ids, seen_s=since_s, why=why))

    def expect_more(self, now_s: float) -> None:
        """Say that a backlog may be coming in."""
        self._grew_s = now_s

    def note_frames(self, frames: Set[str], now_s: float) -> None:
        """Say which frames there are. Those that a new leader finds have had their wait."""
        if self._frames is not None and frames != self._frames:
            self._joining_until_s = now_s + _JOINING_S if len(frames) > 1 else -np.inf
        self._frames = frames

    def begin_sweep(
        self, now_s: float, clocked: Mask, long_ids: int = LAST_ID, held: Ints | None = None
    ) -> Table | None:
        """Return some `merged` debts, if it is time to sweep them. Call it about once a second.

        Debts of `long_ids` or more wait a while for the rest of the map. Those of `held` arrays wait too.
        """
        if now_s >= self._retry_s:
            self._add_afresh(self._put_off)
            self._put_off = self._put_off[:0]
            self._retry_s, self._retry_wait_s = np.inf, min(2 * self._retry_wait_s, _LONGEST_RETRY_S)
        owed, self._clocked = self._owed, np.append(clocked, False)
        if not len(owed):
            self._due_arrays, self._num_ripe, self._ripe_since_s = np.zeros(1, bool), 0, None
            return None
        due, self._num_arrays = _have(clocked, owed), max(self._num_arrays, int(owed["array"][-1]) + 1)
        owed["seen_s"][np.isnan(owed["seen_s"])] = now_s
        owed["due_s"] = np.where(due, np.fmin(owed["due_s"], np.fmax(owed["ripe_s"], now_s)), np.nan)
        self._due_arrays = np.append(np.bincount(owed["array"][due], minlength=self._num_arrays) > 0, False)
        if held is not None:
            due &= ~np.isin(owed["array"], held)
        if self._leading is not None:
            due &= (owed["first_id"] > self._newest_id) & (len(self._sweeping) < _MOST_SWEEPS)
        due &= ~self._await_map(owed["last_id"] - long_ids >= owed["first_id"], now_s)
        ripe = self._ripen(due, now_s)
        if not self._has_lulled(self._count_arrays(ripe), now_s) or now_s < self._joining_until_s:
            return None
        # Any that reach back not much further than the ripe ones cost little more.
        age_s = now_s - owed["seen_s"]
        chosen = due & (age_s <= 2 * age_s[ripe].max(initial=0))
        sweep, self._merged = owed.compress(chosen), owed.compress(~chosen)
        sweep["due_s"] = sweep["due_s"].clip(max=now_s)
        self._sweeping.append(sweep)
        self._leading = sweep if self._leading is None else self._leading
        self._newest_id = max(self._newest_id, int(sweep["last_id"].max()))
        self._swept_s, self._ripe_since_s, self._num_ripe, self._hurried = now_s, None, 0, False
        return sweep

    def put_off(self, debts: Table, now_s: float) -> None:
        """Say that a sweep could not pay these `DEBT` rows. They are owed again after a wait."""
        self._put_off = merged(joined(self._put_off, debts), self._near_ids)
        self._retry_s = min(self._retry_s, now_s + self._retry_wait_s)

    def end_sweep(self, sweep: Table) -> None:
        """Say that what a sweep had is on the feed."""
        self._sweeping = [each for each in self._sweeping if each is not sweep]
        self._leading = None if self._leading is sweep else self._leading
        if not len(self._put_off):
            self._retry_wait_s = _FIRST_RETRY_S

    def _add_afresh(self, debts: Table) -> None:
        """Take `DEBT` rows. They keep their age, but begin their wait for others again."""
        debts["seen_s"] = debts["ripe_s"] = np.nan
        self._added.append(debts)

    def _due(self) -> Table:
        return self._owed.compress(self._due_arrays.take(self._owed["array"], mode="clip"))

    def _count_arrays(self, chosen: Mask) -> int:
        return int(np.count_nonzero(np.diff(self._owed["array"][chosen], prepend=-1)))

    def _is_wave(self, chosen: Mask) -> bool:
        """Return whether some debts are those of a large share of the arrays."""
        return self._count_arrays(chosen) >= _WAVE_SHARE * self._num_arrays

    def _await_map(self, is_long: Mask, now_s: float) -> Mask:
        """Return the long debts that must wait, because they are many and so are those with no clock yet."""
        due = is_long & self._due_arrays[self._owed["array"]]
        is_whole = self._count_arrays(due) >= _WHOLE_SHARE * self._count_arrays(is_long)
        if self._hurried or is_whole or not self._is_wave(due):
            self._mapped_by_s = np.inf
            return np.zeros(len(due), bool)
        wait_s = min(_MAP_WAIT_SHARE * (now_s - self._owed["seen_s"][due].min()), _LONGEST_MAP_WAIT_S)
        self._mapped_by_s = min(self._mapped_by_s, now_s + wait_s)
        return np.asarray(due & (now_s < self._mapped_by_s))

    def _ripen(self, due: Mask, now_s: float) -> Mask:
        seen_s, ripe_s, due_s = (self._owed[name] for name in ("seen_s", "ripe_s", "due_s"))
        new = due & np.isnan(ripe_s)
        wait_s = np.minimum(_REREAD_WAIT_SHARE * (now_s - seen_s[new]), _LONGEST_REREAD_WAIT_S)
        wait_s *= seen_s[new] <= self._swept_s
        ripe_s[new], due_s[new] = now_s + wait_s, due_s[new] + wait_s
        waiting = due & (ripe_s > now_s)
        return np.asarray(due if self._is_wave(waiting) else due & ~waiting)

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


def as_debts(arrays: Ints, first_ids: Ints | int, last_ids: Ints | int, **columns: object) -> Table:
    """Return a `DEBT` for each of these arrays. The times that are not given are not known."""
    unknown = dict.fromkeys(("seen_s", "ripe_s", "due_s"), np.nan)
    return as_ranges(DEBT, arrays, first_ids, last_ids, **{**unknown, "why": Why.MISSED, **columns})


def _have(clocked: Mask, debts: Table) -> Mask:
    return np.append(clocked, False).take(debts["array"], mode="clip")
