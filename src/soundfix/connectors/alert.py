"""An alert, and what every rangers' tool must do with one."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Literal, Protocol
from weakref import WeakValueDictionary

from soundfix.formats.times import describe_doubt
from soundfix.site.incidents import Incident

TIMEOUT_S = 10.0
"""For one call to a tool."""
TOO_SLOW = f"it did not answer in {TIMEOUT_S:.0f} s"


@dataclass(frozen=True, slots=True)
class Alert:
    """An incident as it stands. It is whole, so a tool that missed earlier ones needs none of them."""

    news: Literal["opened", "updated", "retracted", "test"]
    incident: Incident
    revision: int
    """The feed's end plus the epoch, when the incident was read. Of two alerts, the higher is the newer."""
    time_s: float
    """When it was read, by the service's clock. The machine's may be wrong."""
    only_check: bool = False
    """Whether the tool has taken the same, and what its users have made of it since is to be left alone."""
    no_news: bool = False
    """Whether it brings no new sound. An incident that was deleted or renamed there stays so."""

    @property
    def title(self) -> str:
        """One line for a ranger."""
        incident = self.incident
        words = (incident.kind or "sound").capitalize()
        if incident.events > 1:
            words += f", heard {incident.events} times"
        if incident.ellipse:
            words += f", within {math.ceil(incident.ellipse.semi_major_m)} m"
        if incident.delayed:
            words += " (reported late)"
        return f"TEST, not a real sound: {words}" if self.news == "test" else words

    @property
    def time_doubt(self) -> str:
        """A remark for a ranger if the sounds may be of another time than they are dated; else empty."""
        incident = self.incident
        first_s, last_s = incident.first_time or 0.0, incident.last_time or 0.0
        return describe_doubt(incident.time_earliest, incident.time_latest, first_s, last_s)


class Undelivered(Exception):
    """The tool did not take an alert. The message says why, and holds no secret."""

    def __init__(self, cause: str, wait_s: float = 0.0) -> None:
        super().__init__(cause)
        self.wait_s = wait_s
        """How long the tool asked to be left alone."""


async def _do_nothing() -> None:
    pass


@dataclass(frozen=True, slots=True)
class Memo:
    """The incidents for which a tool has begun a change that takes several calls, with its note of each."""

    notes: dict[str, bytes] = field(default_factory=dict)
    store: Callable[[], Awaitable[None]] = _do_nothing
    """Returns once the next leader would know them, or raises `Undelivered`."""
    confirm_lead: Callable[[], Awaitable[None]] = _do_nothing
    """Raises `Undelivered` if another node may have taken the changes over."""
    _turns: WeakValueDictionary[str, asyncio.Lock] = field(default_factory=WeakValueDictionary)

    def turn(self, incident: str) -> asyncio.Lock:
        """Return what to hold from the first call of a change to its last."""
        return self._turns.setdefault(incident, asyncio.Lock())


class Tool(Protocol):
    """Somewhere that alerts go. Sending one twice must not make two incidents there."""

    address: str
    """Where it is. Tools with the same one share their incidents."""
    needs_ties: bool
    """Whether it can only show a latitude and longitude. An alert without them takes its position back."""
    keeps_newest: bool
    """Whether it goes by `revision`. Otherwise a write that lands late replaces a newer one."""
    can_amend: bool
    """Whether it heeds `Alert.no_news`. Any other opens each incident that it lacks."""
    shown_for_s: float
    """How long it shows an alert."""

    async def send(self, alert: Alert, memo: Memo | None = None) -> None:
        """Return once the tool has the alert, or raise `Undelivered`."""

    async def aclose(self) -> None:
        """Release any connections. The next alert opens new ones."""
