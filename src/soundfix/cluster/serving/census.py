"""Which of the site's names count, which reports do not, and whether a sender may bring another name.

A name is *absent* if an admin has retired it, or if it came to nothing: it has no place, and has been silent
for a day or was last brought by a token that is now revoked. An absent name is in no region, quota or limit.
It keeps its number, which its stored reports need, and its next report makes it present again.

Quotas are applied before the log. Each node counts its own records that are on their way, but cannot see the
others'. So a record says how much room its senders had, and the ledger takes off what has come since.

A withdrawal takes effect on every node as its record is applied. If that would mean reading many copies, a
notice of it is written first, and the nodes read them between their other work.
"""

import asyncio
import contextlib
import math
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from typing import NoReturn

import msgspec
import numpy as np

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.withdrawal_exemptions import WithdrawalExemptions
from soundfix.model.arrays import Mask
from soundfix.model.calibration import Calibration
from soundfix.model.report import MAX_ARRAYS, Report
from soundfix.site.feed.withdrawals import Withdrawn
from soundfix.store.archive import Archive
from soundfix.store.ledger import Outcome
from soundfix.store.records import Put, Record, Regained
from soundfix.store.senders import (
    HELD_PREFIX,
    NOTICE_KEY,
    RETIREMENT_PREFIX,
    RETURN_PREFIX,
    WITHDRAWAL_PREFIX,
    Retirement,
    Sender,
    Withdrawal,
    over_quota,
    read_all,
)
from soundfix.store.settings import TOKEN_PREFIX, token_id_of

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
        self._placed_names: set[str] = set()
        self._placed = np.zeros(0, np.bool_)
        self._retired_s = np.zeros(0)
        self._revoked = np.zeros(0, np.bool_)
        """By sender."""
        self._coming: defaultdict[str, Counter[str]] = defaultdict(Counter)
        """By sender: the names in this node's records that are on their way to the log."""
        self._epoch, self._epoch_read_s = self._ledger.state.stored_epoch, -math.inf
        self._note_placed(archive.calibration(self._epoch))
        self._read_settings()
        replica.observers.append(self._observe)

    async def run(self) -> NoReturn:
        """Work until cancelled."""
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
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
        return next(each for each in sparing.withdrawals if each.name.startswith(withdrawal.id))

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
        if epoch != self._epoch and len(self._placed_names) < len(self._ledger.roster.arrays):
            self._epoch_read_s = time.monotonic()
            self._note_placed(await archiver.read(Archive.calibration, epoch, slow=True))
            self._epoch = epoch

    def retired(self) -> Mask:
        """Return, by array, whether it has been retired, and any report since is withdrawn."""
        heard_s = self._ledger.last_heard["received_s"].copy()
        retired_s = _padded(self._retired_s, len(heard_s), -np.inf)
        for each in sorted(self.withdrawals, key=lambda each: -each.since_s):
            applies = each.column == "array" and each.number != _NOBODY and not each.cancelled
            if applies and each.since_s <= heard_s[each.number] < each.until_s:
                # The last report that counts came before the withdrawal, and perhaps before the retirement.
                heard_s[each.number] = math.nextafter(each.since_s, -math.inf)
                if retired_s[each.number] < self._returned_s(each.number) >= each.since_s:
                    heard_s[each.number] = min(heard_s[each.number], retired_s[each.number])
        return np.asarray((retired_s >= heard_s) & np.isfinite(retired_s))

    def _returned_s(self, array: int) -> float:
        value = self._ledger.setting(RETURN_PREFIX + self._ledger.roster.arrays.names[array]).value
        return -math.inf if value is None else msgspec.msgpack.decode(value, type=float)

    def absent(self) -> Mask:
        """Return, by array, whether it is absent."""
        heard = self._ledger.last_heard
        revoked = _padded(self._revoked, len(self._ledger.roster.senders), False)[heard["sender"]]
        lapsed = revoked | (heard["received_s"] < self._clock() - LAPSE_S)
        return np.asarray(self.retired() | lapsed & ~_padded(self._placed, len(heard), False))

    def unplaced(self) -> dict[str, int]:
        """Return how much of each sender's quota is used."""
        counts = np.bincount(self._charged(self.absent()) + 1)[1:]
        return dict(zip(self._ledger.roster.senders.names, counts.tolist(), strict=False))

    @contextlib.contextmanager
    def admitting(self, requests: Sequence[tuple[Sender, Sequence[Report]]]) -> Iterator["Admission"]:
        """Decide which arrays each request may report for. Room for them is held until the block ends."""
        admission, held = (
            Admission(len(requests), len(self._ledger.roster.arrays)),
            list[tuple[str, list[str]]](),
        )
        wanted = [{report.array for report in reports} - self._placed_names for _, reports in requests]
        if any(wanted):
            absent = self.absent()
            admission.num_absent, charged = int(absent.sum()), self._charged(absent)
            for (sender, _), names, refused in zip(requests, wanted, admission.refused, strict=True):
                if new := self._uncharged(sender, names, charged):
                    number = self._ledger.roster.senders.index.get(sender.name)
                    room = sender.max_unplaced - int(np.count_nonzero(charged == number))
                    admission.room[sender.name] = room
                    admitted = self._make_room(sender, room, new, absent, charged, refused)
                    held.append((sender.name, admitted))
                    regained = admission.regained.setdefault(sender.name, self._ledger.regained(sender.name))
                    regained.arrays.extend(filter(self._ledger.roster.arrays.index.__contains__, admitted))
        try:
            yield admission
        finally:
            for name, arrays in held:
                self._coming[name] -= Counter(arrays)

    def _charged(self, absent: Mask) -> np.ndarray:
        """Return, by array, the sender in whose quota it is, or _NOBODY."""
        free = absent | _padded(self._placed, len(absent), False)
        return np.where(free, _NOBODY, self._ledger.last_heard["sender"])

    def _uncharged(self, sender: Sender, names: set[str], charged: np.ndarray) -> list[str]:
        roster = self._ledger.roster
        number, index = roster.senders.index.get(sender.name), roster.arrays.index
        return sorted(name for name in names if name not in index or charged.item(index[name]) != number)

    def _make_room(
        self,
        sender: Sender,
        room: int,
        names: list[str],
        absent: Mask,
        charged: np.ndarray,
        refused: dict[str, str],
    ) -> list[str]:
        """Return the names that there is room for, and add the others to `refused` with the cause."""
        index, coming = self._ledger.roster.arrays.index, self._coming[sender.name]
        room -= len(self._uncharged(sender, set(coming), charged))
        site_room = MAX_ARRAYS - np.count_nonzero(~absent)
        for name in (name for name in names if name not in coming):
            returns = name not in index or absent.item(index[name])
            if room <= 0:
                refused[name] = over_quota(sender.max_unplaced)
            elif returns and site_room <= 0:
                refused[name] = SITE_IS_FULL
            else:
                room, site_room = room - 1, site_room - returns
        coming.update(admitted := [name for name in names if name not in refused])
        return admitted

    def awaited_since_s(self, longest_s: float) -> float:
        """Return since when a withdrawn report may yet be spared, by recent copies that were so prompt."""
        now_s = self._clock()
        lags_s = [
            lag_s for came_s, lag_s in self._lags if lag_s <= longest_s and came_s > now_s - _LAGS_KEPT_S
        ]
        return now_s - min(_LAG_MARGIN * max(lags_s) + _LAG_SLACK_S, longest_s) if lags_s else math.inf

    def _note_placed(self, calibration: Calibration) -> None:
        names = self._ledger.roster.arrays.names
        self._placed = _padded(self._placed, len(names), False)
        arrays = calibration.placements["array"]
        arrays = arrays[arrays < len(names)]
        self._placed_names.update(names[array] for array in arrays[~self._placed[arrays]].tolist())
        self._placed[arrays] = True

    def _observe(self, record: Record, outcome: Outcome) -> None:
        if outcome.copies is not None:
            for sparing in (self._sparing, *self._ahead):
                sparing.note(outcome.copies)
            earlier, self.withdrawals = self.withdrawals, self._sparing.withdrawals
            if self.withdrawals != earlier:
                came_s = float(outcome.copies["received_s"].max())
                self._lags.append((came_s, came_s - float(outcome.copies["first_s"].min())))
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
        self.withdrawals = self._sparing.withdrawals
        self._ahead = [each for each in self._ahead if not {*each.plain} <= {*self._sparing.plain}]
        self._awaited: list[Withdrawal] = [each for each in stored if self._number_of(each) == _NOBODY]
        self._retired_s = np.full(len(roster.arrays), -np.inf)
        for retirement in read_all(settings, RETIREMENT_PREFIX, Retirement):
            arrays = [roster.arrays.index[name] for name in retirement.arrays if name in roster.arrays.index]
            self._retired_s[arrays] = np.maximum(self._retired_s[arrays], retirement.time)
        revoked = {
            token_id_of(key.removeprefix(TOKEN_PREFIX))
            for key, setting in settings.items()
            if key.startswith(TOKEN_PREFIX) and setting.value is None
        }
        self._revoked = np.array([name.removeprefix(HELD_PREFIX) in revoked for name in roster.senders.names])


SITE_IS_FULL = f"the site already has {MAX_ARRAYS} arrays, which is its limit"


class Admission:
    """What was decided of some requests."""

    def __init__(self, num_requests: int, num_known: int) -> None:
        self.refused: list[dict[str, str]] = [{} for _ in range(num_requests)]
        """For each request: the cause, by array."""
        self.num_absent = 0
        self.room: dict[str, int] = {}
        """What was left of the quota of each sender of new names, when the roster had `num_known` arrays."""
        self.num_known = num_known
        self.regained: dict[str, Regained] = {}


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


def _padded(values: np.ndarray, size: int, fill: float) -> np.ndarray:
    return (
        values if len(values) == size else np.append(values, np.full(size - len(values), fill, values.dtype))
    )
