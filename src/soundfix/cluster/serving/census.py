"""Which of the site's names count, in whose quota each is, and which reports do not count.

A name is *absent* if an admin has retired it, or if it came to nothing: it has no place, and has been silent
for a day or was last brought by a token that is now revoked. An absent name is in no region, quota or limit.
It keeps its number, which its stored reports need, and its next report makes it present again.

A withdrawal takes effect on every node as its record is applied. If that would mean reading many copies, a
notice of it is written first, and the nodes read them between their other work.
"""

import asyncio
import contextlib
import math
import time
from collections import deque
from collections.abc import Callable
from typing import NoReturn

import msgspec
import numpy as np

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.withdrawal_exemptions import WithdrawalExemptions
from soundfix.districts.overview import Overview
from soundfix.model.arrays import Ints, Mask
from soundfix.model.tables import widened
from soundfix.site.feed.withdrawals import Withdrawn
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.machine import Outcome
from soundfix.store.ledger.senders import (
    HELD_PREFIX,
    NOTICE_KEY,
    RETIREMENT_PREFIX,
    RETURN_PREFIX,
    WITHDRAWAL_PREFIX,
    Retirement,
    Withdrawal,
    read_all,
)
from soundfix.store.ledger.settings import TOKEN_PREFIX, token_id_of
from soundfix.store.schema.records import GivenReports, Put, Record

# Lapsing harms no real array, but each name leaves a row behind. At one quota a day those are few.
LAPSE_S = 86_400.0
_LOOK_EVERY_S = 1.0
_READ_EPOCH_EVERY_S = 10.0  # a large site's takes tens of milliseconds to unpack
_BETWEEN_SLICES_S = 0.001
_NOBODY = -1
_LAGS_KEPT, _LAGS_KEPT_S = 256, 3600.0
_LAG_MARGIN, _LAG_SLACK_S = 1.25, 0.05


class Census:
    """One node's count, which follows its ledger."""

    def __init__(self, replica: Replica, archive: Archive, clock: Callable[[], float]) -> None:
        self.withdrawals: list[Withdrawn] = []
        self.on_change: list[Callable[[], None]] = []
        """Told when `withdrawals` or `absent` may have changed."""
        self._sparing = WithdrawalExemptions([], replica.ledger.copies)
        self._ahead: list[WithdrawalExemptions] = []
        """The same for the withdrawals as they will be, if there has been a notice."""
        self._noticed, self._read_ahead = asyncio.Event(), asyncio.Event()
        self._lags: deque[tuple[float, float]] = deque(maxlen=_LAGS_KEPT)
        """When copies of withdrawn reports last came, and how long after those."""
        self._replica, self._ledger, self._clock = replica, replica.ledger, clock
        # The next three end with a value that stands for all later numbers.
        self._placed = np.zeros(1, np.bool_)
        self._retired_s = np.full(1, -np.inf)
        self._revoked = np.zeros(1, np.bool_)
        """By sender."""
        self._epoch, self._epoch_read_s = self._ledger.state.stored_epoch, -math.inf
        self._note_placed(archive.overview(self._epoch))
        archive.forget()  # This reader lasts as long as the node, and is asked for no other epoch.
        self._read_settings()
        replica.observers.append(self._observe)

    async def run(self) -> NoReturn:
        """Work until cancelled."""
        while True:
            await self._replica.rest.sleep(_LOOK_EVERY_S, _READ_EPOCH_EVERY_S)
            if time.monotonic() > self._epoch_read_s + _READ_EPOCH_EVERY_S:
                with contextlib.suppress(Unavailable):
                    await self.read_epoch()
            self._tell()

    async def keep_reading_ahead(self) -> NoReturn:
        """Work until cancelled."""
        while True:
            await self._noticed.wait()
            while any(each.read_slice() for each in self._ahead):
                await asyncio.sleep(_BETWEEN_SLICES_S)
            self._noticed.clear()
            self._read_ahead.set()

    def needs_notice(self, withdrawal: Withdrawal) -> bool:
        """Return whether storing it now would hold the node up."""
        return self._sparing_with(withdrawal).is_long()

    async def until_read_ahead(self) -> None:
        """Return once this node has done all that a notice allows."""
        while self._noticed.is_set():
            self._read_ahead.clear()
            await self._read_ahead.wait()

    def as_it_would_be(self, withdrawal: Withdrawal) -> Withdrawn:
        """Return one that is about to be stored, with the reports that it spares. Give notice of it first."""
        sparing = self._sparing_with(withdrawal)
        sparing.read_rest(self._ledger.state.next_report_id)
        return next(each for each in self._found_by(sparing) if each.name.startswith(withdrawal.id))

    def _found_by(self, sparing: WithdrawalExemptions) -> list[Withdrawn]:
        """Copies are stored with their first receipts, so only reports need `flipped`."""
        receipts = self._ledger.applier.receipts
        return [
            msgspec.structs.replace(each, flipped=receipts.flipped(each.since_s, each.until_s))
            for each in sparing.withdrawals
        ]

    def _sparing_with(self, withdrawal: Withdrawal) -> WithdrawalExemptions:
        stored = {each.id: each for each in read_all(self._ledger.settings, WITHDRAWAL_PREFIX, Withdrawal)}
        return self._sparing_of([*(stored | {withdrawal.id: withdrawal}).values()])

    def _sparing_of(self, stored: list[Withdrawal]) -> WithdrawalExemptions:
        plain = [_as_withdrawn(each, self._number_of(each)) for each in stored]
        return WithdrawalExemptions(plain, self._ledger.copies, [self._sparing, *self._ahead])

    async def read_epoch(self) -> None:
        """Learn which names the newest stored calibration has placed."""
        archiver = self._replica.archiver
        epoch = archiver.stored.stored_epoch
        if epoch != self._epoch and np.count_nonzero(self._placed) < len(self._ledger.roster.arrays):
            self._epoch_read_s = time.monotonic()
            self._note_placed(await archiver.read(Archive.overview, epoch, slow=True, may_move=True))
            self._epoch = epoch

    def retired(self, arrays: Ints | None = None) -> Mask:
        """Return, for these arrays or all, whether it was retired, and any report since is withdrawn."""
        heard = self._ledger.last_heard
        found = np.zeros(len(heard if arrays is None else arrays), np.bool_)
        if len(self._retired_s) == 1:
            return found
        ever_s = self._retired_s if arrays is None else self._retired_s.take(arrays, mode="clip")
        places = np.flatnonzero(np.isfinite(ever_s))
        numbers = places if arrays is None else arrays[places]
        heard_s, retired_s = heard["received_s"][numbers], ever_s[places]
        for each in sorted(self.withdrawals, key=lambda each: -each.since_s):
            if each.column == "array" and each.number != _NOBODY and not each.cancelled:
                # The last report that counts came before the withdrawal, and perhaps before the retirement.
                own = (numbers == each.number) & (each.since_s <= heard_s) & (heard_s < each.until_s)
                heard_s[own] = math.nextafter(each.since_s, -math.inf)
                if own.any() and retired_s[own][0] < self._returned_s(each.number) >= each.since_s:
                    heard_s[own] = np.minimum(heard_s, retired_s)[own]
        found[places] = retired_s >= heard_s
        return found

    def _returned_s(self, array: int) -> float:
        value = self._ledger.setting(RETURN_PREFIX + self._ledger.roster.arrays.names[array]).value
        return -math.inf if value is None else msgspec.msgpack.decode(value, type=float)

    def absent(self, arrays: Ints | None = None) -> Mask:
        """Return, for these arrays or for all, whether it is absent."""
        heard, which = self._ledger.last_heard, slice(None) if arrays is None else arrays
        has_lapsed = heard["received_s"][which] < self._clock() - LAPSE_S
        if self._revoked.any():
            has_lapsed |= self._revoked.take(heard["sender"][which], mode="clip")
        is_unplaced = self._unplaced() if arrays is None else ~self.is_placed(arrays)
        return np.asarray(self.retired(arrays) | (is_unplaced & has_lapsed))

    def is_placed(self, arrays: Ints) -> Mask:
        """Return which of these arrays a calibration has placed. Their numbers may be past the roster's."""
        return self._placed.take(arrays, mode="clip")

    def placed_share(self) -> float:
        """Return the share of the site's names that a calibration has placed."""
        return int(np.count_nonzero(self._placed)) / max(len(self._ledger.roster.arrays), 1)

    def charged(self, arrays: Ints) -> Ints:
        """Return the sender in whose quota each of these arrays is, or -1."""
        free = self.absent(arrays) | self.is_placed(arrays)
        return np.where(free, _NOBODY, self._ledger.last_heard["sender"][arrays])

    def used(self, absent: Mask) -> Ints:
        """Return, by sender, how much of its quota is used."""
        return np.bincount(self._ledger.last_heard["sender"][self._unplaced() & ~absent])

    def unplaced(self) -> dict[str, int]:
        """Return the same by name."""
        return dict(zip(self._ledger.roster.senders.names, self.used(self.absent()).tolist(), strict=False))

    def _unplaced(self) -> Mask:
        return ~widened(self._placed[:-1], len(self._ledger.roster.arrays))

    def awaited_since_s(self, longest_s: float) -> float:
        """Return since when a withdrawn report may yet be spared, by recent copies that were so prompt."""
        now_s = self._clock()
        lags_s = [
            lag_s for came_s, lag_s in self._lags if lag_s <= longest_s and came_s > now_s - _LAGS_KEPT_S
        ]
        return now_s - min(_LAG_MARGIN * max(lags_s) + _LAG_SLACK_S, longest_s) if lags_s else math.inf

    def _note_placed(self, overview: Overview) -> None:
        num_arrays, arrays = len(self._ledger.roster.arrays), np.flatnonzero(overview.arrays["was_placed"])
        self._placed = widened(self._placed, num_arrays + 1)
        self._placed[arrays[arrays < num_arrays]] = True

    def _observe(self, record: Record, outcome: Outcome) -> None:
        if outcome.copies is not None:
            for sparing in (self._sparing, *self._ahead):
                sparing.note(outcome.copies)
            earlier, self.withdrawals = self.withdrawals, self._found_by(self._sparing)
            if self.withdrawals != earlier:
                came_s = float(outcome.copies["received_s"].max())
                self._lags.append((came_s, came_s - float(outcome.copies["first_s"].min())))
        elif isinstance(record, GivenReports):
            self.withdrawals = self._found_by(self._sparing)
        if isinstance(record, Put) and outcome.taken:
            revokes = record.key.startswith(TOKEN_PREFIX) and record.value is None
            if revokes or record.key.startswith((WITHDRAWAL_PREFIX, RETIREMENT_PREFIX)):
                self._read_settings()
                self._tell()
            elif record.key == NOTICE_KEY and record.value:
                self._ahead = [self._sparing_with(msgspec.msgpack.decode(record.value, type=Withdrawal))]
                self._noticed.set()
        elif outcome.reports is not None and self._awaited and self._awaited != self._unknown():
            # After a restore, a withdrawal may be older than its sender's first report.
            self._read_settings()
            self._tell()

    def _tell(self) -> None:
        for tell in self.on_change:
            tell()

    def _unknown(self) -> list[Withdrawal]:
        return [each for each in self._awaited if self._number_of(each) == _NOBODY]

    def _number_of(self, withdrawal: Withdrawal) -> int:
        roster = self._ledger.roster
        if withdrawal.array is not None:
            return roster.arrays.index.get(withdrawal.array, _NOBODY)
        return roster.senders.index.get(withdrawal.token or "", _NOBODY)

    def _read_settings(self) -> None:
        settings, roster = self._ledger.settings, self._ledger.roster
        stored = read_all(settings, WITHDRAWAL_PREFIX, Withdrawal)
        self._sparing = self._sparing_of(stored)
        self._sparing.read_rest(self._ledger.state.next_report_id)
        self.withdrawals = self._found_by(self._sparing)
        self._ahead = [each for each in self._ahead if not {*each.plain} <= {*self._sparing.plain}]
        self._awaited: list[Withdrawal] = [each for each in stored if self._number_of(each) == _NOBODY]
        retirements = read_all(settings, RETIREMENT_PREFIX, Retirement)
        self._retired_s = np.full(len(roster.arrays) + 1 if retirements else 1, -np.inf)
        for retirement in retirements:
            arrays = [roster.arrays.index[name] for name in retirement.arrays if name in roster.arrays.index]
            self._retired_s[arrays] = np.maximum(self._retired_s[arrays], retirement.time)
        revoked = {
            token_id_of(key.removeprefix(TOKEN_PREFIX))
            for key, setting in settings.items()
            if key.startswith(TOKEN_PREFIX) and setting.value is None
        }
        self._revoked = np.array(
            [*(name.removeprefix(HELD_PREFIX) in revoked for name in roster.senders.names), False]
        )


def _as_withdrawn(withdrawal: Withdrawal, number: int) -> Withdrawn:
    """Return a withdrawal as the core takes it, given the number of its array or sender."""
    return Withdrawn(
        name=withdrawal.id + ("/cancelled" if withdrawal.cancelled else ""),
        column="sender" if withdrawal.array is None else "array",
        number=number,
        since_s=withdrawal.since,
        until_s=math.inf if withdrawal.until is None else withdrawal.until,
        first_id=withdrawal.first_report,
        cancelled=withdrawal.cancelled,
        forgets=withdrawal.id if withdrawal.places == "forget" and not withdrawal.cancelled else "",
    )
