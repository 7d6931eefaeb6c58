"""The uplinks that a node has taken and the log does not have yet, in memory and on the node's disk.

Nothing leaves the hold but by `settle`, so room is shared out on entry: an uplink is taken while its array's
reports, its sender's and everybody's add up to less than `3 * ROOM_REPORTS`. Nothing is then refused below
`ROOM_REPORTS` in all, and an array or a sender that floods is refused while others still have room.
Other nodes' copies are taken only up to half of that, so that they leave room for what nobody else has.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import sqlite3
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

from soundfix.cluster.errors import Overloaded
from soundfix.cluster.files.origin import set_aside
from soundfix.cluster.tasks import keep_running, running
from soundfix.formats.frames import count_reports
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.uplink_file import HOLD_FILE, Uplink, UplinkFile

ROOM_REPORTS = 200_000
"""Many hours of what LoRaWAN can carry."""
AGREEING_S = 2.0
"""Two clocks that are set from a time server are this near."""
# The log usually has an uplink sooner than this, and it then costs the disk nothing.
_WRITE_AFTER_S = 0.1
_LEAD_STEP_S = 0.5  # A lead is written again only once it has changed by this much.
_WRITE_UPLINKS = 10_000

_logger = logging.getLogger(__name__)


@dataclass(slots=True, eq=False)
class Held:
    """An uplink, and how far it has got."""

    uplink: Uplink
    num_reports: int
    copies: int = 1
    """How many times a radio server has brought it while it was held."""
    safe: bool = False
    """It is settled, or on the disk. From then on the radio server may have been told that it is taken."""
    settled: bool = False
    """The log has its reports, unless there is a `refusal`."""
    refusal: str | None = None
    heard_s: float | None = None
    """When it would have come by the quickest way and with no airtime, on the monotonic clock."""
    gateways: tuple[str, ...] = ()
    battery_percent: float | None = None
    """This and the gateways are as in `Opened`. The disk keeps neither."""
    zero_s: float | None = None
    """If `heard_s` rests on a wall clock: what that showed at an uptime of 0. It may prove to be wrong."""
    read_zero_s: float | None = None
    """The same, if `heard_s` was read from the disk. It counts only if the service's clock agrees."""
    on_settled: tuple[Callable[[], None], ...] = ()

    @property
    def checked_heard_s(self) -> float | None:
        """`heard_s` for a disk or another node, neither of which learns that a wall clock was wrong."""
        return self.heard_s if self.zero_s is None and self.read_zero_s is None else None


class Hold:
    """Use it inside `running`. `on_held` is told once of each uplink that is found on the disk."""

    def __init__(
        self, folder: Path, on_held: Callable[[Held], None], on_damage: Callable[[str], None]
    ) -> None:
        self.num_reports = 0
        self.failure: str | None = None
        """Why the disk takes nothing, while that is so."""
        self.uncopied: dict[Held, None] = {}
        """Those that are on this disk, and not known to be on another node's. The oldest is first."""
        self.is_alone = True
        """Whether no other node takes copies."""
        self.is_in_minority = False
        """Whether the nodes that take its copies are cut off with it, and so may be lost with it."""
        self.has_peers = False
        """Whether the site has other nodes, in reach or not."""
        self._file, self._file_is_read = UplinkFile(folder / HOLD_FILE), False
        self._on_held, self._on_damage = on_held, on_damage
        self._held: dict[Uplink, Held] = {}
        self._by_sender = Counter[str]()
        self._by_array: dict[tuple[str, str], int] = {}
        # What the file still lacks, and what it may have that is settled. Both are oldest first.
        self._unwritten: dict[Uplink, Held] = {}
        self._unremoved: dict[Uplink, None] = {}
        self._leads_s: dict[str, float] = {}
        self._written_leads_s: dict[str, float] = {}
        """By sender and clock: how far the wall clock is ahead of that. Only it outlasts a reboot."""
        self._checked_zeros_s: tuple[float, float] | None = None
        """The true time at an uptime of 0 when that was last known, and what the wall clock gave for it."""
        self._disk = ThreadPoolExecutor(1, "hold")
        self._progress: asyncio.Event | None = None

    @contextlib.asynccontextmanager
    async def running(self) -> AsyncIterator[None]:
        """Read the file, and keep it in step until the block ends."""
        try:
            await self._write(0)
            async with running(keep_running(self._keep_writing)):
                yield
        finally:
            await self._write(len(self._unwritten))
            if self._unwritten:
                _logger.warning("stopping with %d uplinks that are not on the disk", len(self._unwritten))
            await asyncio.wrap_future(self._disk.submit(self._file.close))
            self._disk.shutdown()

    def __contains__(self, uplink: Uplink) -> bool:
        return uplink in self._held

    def reports_of(self, sender: str, array: str) -> int:
        """Return how many of one array's reports are held for a sender."""
        return self._by_array.get((sender, array), 0)

    def leads_of(self, sender: str) -> dict[str, float]:
        """Return by clock what was last given to `note_lead`, perhaps before a restart."""
        parts = ((key.partition("\n"), lead_s - uptime_zero_s()) for key, lead_s in self._leads_s.items())
        return {clock: lead_s for (own, _, clock), lead_s in parts if own == sender}

    def note_lead(self, sender: str, clock: str, lead_s: float | None) -> None:
        """Keep how far the monotonic clock is ahead of one of a sender's clocks, or with None forget that."""
        key = f"{sender}\n{clock}"
        if lead_s is None:
            self._leads_s.pop(key, None)
        elif abs(lead_s + uptime_zero_s() - self._leads_s.get(key, math.inf)) > _LEAD_STEP_S:
            self._leads_s[key] = lead_s + uptime_zero_s()

    def note_clock(self, zero_s: float) -> None:
        """Take the true time at an uptime of 0. The disk gets no time of hearing until that is known."""
        self._checked_zeros_s = zero_s, uptime_zero_s()

    @property
    def true_zero_s(self) -> float | None:
        """What `note_clock` was given, unless the wall clock has since jumped to some other time."""
        zeros_s, wall_s = self._checked_zeros_s or (), uptime_zero_s()
        # Such a jump may mean that the machine was suspended, which its uptime does not count.
        return zeros_s[0] if zeros_s and any(abs(wall_s - each) < AGREEING_S for each in zeros_s) else None

    def take(self, uplink: Uplink, *, is_copy: bool = False) -> Held:
        """Hold an uplink, unless it is held already. Raises `Overloaded` if there is no room for it."""
        if held := self._held.get(uplink):
            held.copies += not is_copy
            return held
        of_array, of_sender = self.reports_of(uplink.sender, uplink.array), self._by_sender[uplink.sender]
        if of_array + of_sender + self.num_reports >= (1.5 if is_copy else 3) * ROOM_REPORTS:
            raise Overloaded(
                f"this node holds {of_sender} reports from this sender, {of_array} of them from this array, "
                "and has no room for more until the log takes some"
            )
        self._unwritten[uplink] = held = self._add(uplink)
        held.copies -= is_copy
        return held

    def may_confirm(self, held: Held) -> bool:
        """Return whether the log has an uplink, or this disk and those of the other nodes in reach do."""
        return held.safe and (self.is_alone or held not in self.uncopied)

    def needs_no_copy(self, held: Held) -> bool:
        """Return whether an uplink would outlast any cut-off nodes that have it, or the site has only one."""
        is_exposed = held in self.uncopied or (self.is_in_minority and not held.settled)
        return held.safe and not (self.has_peers and is_exposed)

    def note_copies(self, copied: Iterable[Held], *, is_alone: bool) -> None:
        """Take note of what other nodes' disks now have, and of whether any is in reach."""
        self.is_alone = is_alone
        for held in copied:
            self.uncopied.pop(held, None)
        self._tell()

    def settle(self, held: Held, refusal: str | None) -> None:
        """Let go of an uplink whose reports the log has, or has refused for good."""
        del self._held[held.uplink]
        self.uncopied.pop(held, None)
        self._count(held.uplink, -held.num_reports)
        if self._unwritten.pop(held.uplink, None) is None or not self._file_is_read:
            self._unremoved[held.uplink] = None
        held.safe, held.settled, held.refusal = True, True, refusal
        for tell in held.on_settled:
            tell()
        held.on_settled = ()
        self._tell()

    async def until(self, condition: Callable[[], object]) -> None:
        """Return once something is true of a `Held`, or of `failure`."""
        while not condition():
            self._progress = self._progress or asyncio.Event()
            await self._progress.wait()

    def _tell(self) -> None:
        if self._progress is not None:
            self._progress.set()
            self._progress = None

    def _add(self, uplink: Uplink) -> Held:
        self._held[uplink] = held = Held(uplink, count_reports(uplink.frame))
        self._count(uplink, held.num_reports)
        return held

    def _count(self, uplink: Uplink, change: int) -> None:
        key = uplink.sender, uplink.array
        self.num_reports += change
        self._by_sender[uplink.sender] += change
        if count := self._by_array.pop(key, 0) + change:
            self._by_array[key] = count

    async def _keep_writing(self) -> NoReturn:
        while True:
            waiting = list(itertools.islice(self._unwritten.values(), _WRITE_UPLINKS))
            await asyncio.sleep(_WRITE_AFTER_S)
            await self._write(sum(not held.settled for held in waiting))

    async def _write(self, num_uplinks: int) -> None:
        """Write the oldest unwritten uplinks, and remove the settled ones."""
        try:
            if not self._file_is_read:
                await self._read()
            if num_uplinks or self._unremoved or self._leads_s != self._written_leads_s:
                await self._change(num_uplinks)
            self.failure = None
        except (ArchiveDamaged, sqlite3.Error, OSError) as error:
            if isinstance(error, ArchiveDamaged):
                self._file_is_read = False
            if not self.failure:
                _logger.error(
                    "cannot write %s, so uplinks are held only in memory: %s", self._file.path, error
                )
            self.failure = f"this node cannot write uplinks to its disk: {error}"
        self._tell()

    async def _change(self, num_uplinks: int) -> None:
        added = dict(itertools.islice(self._unwritten.items(), num_uplinks))
        removed, self._unremoved = self._unremoved, {}
        for uplink in added:
            del self._unwritten[uplink]
        booted_s, leads_s = self.true_zero_s, dict(self._leads_s)
        times_s = {
            each: booted_s and held.checked_heard_s and held.checked_heard_s + booted_s
            for each, held in added.items()
        }
        try:
            await asyncio.wrap_future(self._disk.submit(self._file.change, removed, times_s, leads_s))
        except BaseException:
            self._unremoved = removed | self._unremoved
            unsettled = {uplink: held for uplink, held in added.items() if not held.settled}
            self._unwritten = unsettled | self._unwritten
            raise
        self._written_leads_s = leads_s
        for held in added.values():
            held.safe = True
            if held.copies and not held.settled:
                self.uncopied[held] = None

    async def _read(self) -> None:
        found, leads_s, damage = await asyncio.wrap_future(self._disk.submit(_salvage, self._file))
        self._leads_s, self._written_leads_s, booted_s = leads_s | self._leads_s, leads_s, uptime_zero_s()
        for uplink, time_s in found.items():
            if uplink not in self._held and uplink not in self._unremoved:
                self._on_held(held := self._add(uplink))
                held.safe, held.heard_s, held.read_zero_s = True, time_s and time_s - booted_s, booted_s
                self.uncopied[held] = None
        if damage:
            _logger.error("setting %s aside, having read %d uplinks: %s", self._file.path, len(found), damage)
            self._on_damage(
                f"{self._file.path} was damaged, and may have held uplinks that no other node got"
            )
            self._unwritten = dict(self._held)
            await asyncio.wrap_future(self._disk.submit(_set_aside, self._file))
        self._file_is_read = True


def uptime_zero_s() -> float:
    """Return the wall clock's time at the monotonic clock's zero."""
    return time.time() - time.monotonic()


def _salvage(file: UplinkFile) -> tuple[dict[Uplink, float | None], dict[str, float], ArchiveDamaged | None]:
    found: dict[Uplink, float | None] = {}
    try:
        for uplink in file.read():
            found[uplink] = None
        times_s, leads_s = file.read_times(found)
    except ArchiveDamaged as damage:
        return found, {}, damage
    return found | times_s, leads_s, None


def _set_aside(file: UplinkFile) -> None:
    file.close()
    set_aside(file.path.parent, file.path.name)
