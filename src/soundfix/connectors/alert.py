"""What is sent to rangers' tools, and what every such tool must do with it."""

import math
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple, Protocol

import msgspec
from pyproj import Geod

from soundfix.formats.times import describe_doubt
from soundfix.model.cautions import cautions_of
from soundfix.model.location import Ellipse
from soundfix.site.feed.incidents import Incident
from soundfix.store.queries.types import Box

TIMEOUT_S = 10.0
"""For one call to a tool."""
TOO_SLOW = f"it did not answer in {TIMEOUT_S:.0f} s"

# A title counts the repeats in its own words. Only a webhook is given a height, and its data has that flag.
_NOT_IN_TITLES = frozenset({"possible_repeats", "z_unsure"})
_EARTH = Geod(ellps="WGS84")


class Area(NamedTuple):
    """Where on the Earth a ranger should look."""

    lat: float
    lon: float
    ellipse: Ellipse

    @classmethod
    def of(cls, incident: Incident) -> "Area | None":
        """Return an incident's ellipse, or the rough area of one that is not located yet. Both need ties."""
        if incident.lat is not None and incident.lon is not None and incident.ellipse:
            return cls(incident.lat, incident.lon, incident.ellipse)
        return cls.round(incident.region_bbox) if incident.region_bbox else None

    @classmethod
    def round(cls, box: Box) -> "Area":
        """Return the circle round a box of degrees."""
        west, south, east, north = box
        lat, lon = (south + north) / 2, (west + (east - west) % 360 / 2 + 180) % 360 - 180
        radius_m = float(math.ceil(max(_EARTH.inv(lon, lat, west, edge)[2] for edge in (south, north))))
        return cls(round(lat, 7), round(lon, 7), Ellipse(radius_m, radius_m, 0.0))


def box_round(boxes: Sequence[Box]) -> Box | None:
    """Return the box that holds these, which may lie on both sides of the 180th meridian."""
    if not boxes:
        return None
    _, souths, _, norths = zip(*boxes, strict=True)
    lons = sorted((lon for box in boxes for lon in box[::2]), key=lambda lon: (lon - boxes[0][0] + 180) % 360)
    return lons[0], min(souths), lons[-1], max(norths)


def _time_doubt(incident: Incident) -> str:
    first_s, last_s = incident.first_time or 0.0, incident.last_time or 0.0
    return describe_doubt(incident.time_earliest, incident.time_latest, first_s, last_s)


def warnings_of(incident: Incident) -> tuple[str, ...]:
    """Return the reasons to doubt its place or time. Titles have them, and a new one is worth a message."""
    cautions = [each.brief for each in cautions_of(incident) if _NOT_IN_TITLES.isdisjoint(each.fields)]
    return (*cautions, "time uncertain") if _time_doubt(incident) else tuple(cautions)


class Quote(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What messages have said of an incident, by which a reader knows the one that a later message means."""

    kind: str | None
    times_s: tuple[float, ...]
    """The time in the first message, and in the last. Release 0.6.0 did not always record it."""
    lat_lon: tuple[float, float] | None


@dataclass(frozen=True, slots=True)
class Alert:
    """An incident as it stands. It is whole, so a tool that missed earlier ones needs none of them."""

    news: Literal["opened", "updated", "retracted", "test"]
    incident: Incident
    revision: int
    """The feed's end plus the epoch, when the incident was read. Of two alerts, the higher is the newer."""
    time_s: float
    """When it was read, by the service's clock. The machine's may be wrong."""
    no_news: bool = False
    """Whether it brings no new sound. An incident that rangers have deleted from the tool then stays so."""
    may_predate_tool: bool = False
    """Whether the incident may be from before the tool was added, which release 0.3.0 did not record."""
    link: str = ""
    """Where the map page shows the incident."""
    sections: tuple[str, ...] = ()
    """The names of those that it may be in, if its place on the Earth is known."""
    earlier: Quote | None = None
    """What a tool that wakes people may have been told before."""
    is_lost: bool = False
    """Whether it is retracted only because a restore has lost it, so that it may have been real."""

    @property
    def area(self) -> Area | None:
        return Area.of(self.incident)

    @property
    def title(self) -> str:
        """One line for a ranger."""
        incident = self.incident
        words = (incident.kind or "sound").capitalize()
        if self.earlier and self.earlier.kind and self.earlier.kind != incident.kind:
            words += f" (first taken for {self.earlier.kind})"
        if incident.possible_repeats:
            words += f", heard {incident.events - incident.possible_repeats} to {incident.events} times"
        elif incident.unlocated_events:
            words += f", heard at least {incident.events} times"
        elif incident.events > 1:
            words += f", heard {incident.events} times"
        if incident.ellipse:
            words += f", within {math.ceil(incident.ellipse.semi_major_m)} m"
        if incident.status == "delayed":
            words += ", place not yet known"
            if area := self.area:
                words += f" (within about {area.ellipse.semi_major_m / 1000:.1f} km of here)"
        elif incident.delayed:
            words += " (reported late)"
        words += "".join(f" ({warning})" for warning in warnings_of(incident))
        return f"TEST, not a real sound: {words}" if self.news == "test" else words

    @property
    def time_doubt(self) -> str:
        """A remark for a ranger if the sounds may be of another time than they are dated; else empty."""
        return _time_doubt(self.incident)


class Notice(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A message that is about the site, and not about one sound."""

    id: str
    """It is the same at a problem's beginning and at its end, and no other problem has it."""
    topic: str
    title: str
    since: float
    revision: int
    """It starts at 1, and rises when the problem has grown, and at its end."""
    over: bool = False
    bbox: Box | None = None
    """The ground that it concerns, in degrees."""
    link: str = ""


class Undelivered(Exception):
    """The tool did not take a message. The text says why, and holds no secret."""

    def __init__(self, cause: str, wait_s: float = 0.0, *, refused: bool = False) -> None:
        super().__init__(cause)
        self.wait_s = wait_s
        """How long the tool asked to be left alone."""
        self.refused = refused
        """Whether it is sure that the message has not arrived, and never will."""


def is_refusal(error: Undelivered | TimeoutError) -> bool:
    """Return whether a message that failed so is sure not to arrive."""
    return isinstance(error, Undelivered) and error.refused


async def _do_nothing() -> None:
    pass


@dataclass(slots=True)
class Memo:
    """A tool's own note about one incident or notice. The log keeps it for the next leader."""

    note: bytes = b""
    store: Callable[[], Awaitable[None]] = _do_nothing
    """Returns once the next leader would know the note. Raises `Undelivered` if this node no longer leads."""
    is_from_backup: bool = False
    """If so, the note may lack later writes."""


@dataclass(frozen=True, slots=True, kw_only=True)
class Traits:
    """How a kind of tool treats what it is sent."""

    drops_repeats: bool = False
    """It keeps only the first of an incident's openings, so a later one that says more is lost."""
    last_write_wins: bool = False
    """A write that lands late replaces a newer one."""
    shown_for_s: float = math.inf
    """How long it shows an alert."""
    wakes_people: bool = False
    """Each message rings a phone, so only a change of where to go is worth another."""
    at_once: int = 8
    """So many calls to it may be open, besides those for new gunshots."""
    extra_shots: int = 4
    """So many more may be open for new gunshots, which need them only while the tool is slow."""


class Tool(Protocol):
    """Somewhere that alerts go."""

    address: str
    """Where it is. Tables with the same one share their incidents."""
    traits: Traits

    def can_show(self, incident: Incident) -> bool:
        """Return whether it can show an incident that stands. If not, an alert takes its position back."""

    async def send(self, alert: Alert, memo: Memo) -> None:
        """Return once the tool has the alert, or raise `Undelivered`."""

    async def notify(self, notice: Notice, time_s: float, memo: Memo) -> None:
        """Likewise for a notice. `time_s` is the service's present time."""

    async def aclose(self) -> None:
        """Release any connections. The next message opens new ones."""
