"""What the log keeps of one tool: its place in the feed, and a record of each incident that concerns it.

A record is stored before each write to the tool, and again after it. So the tool has nothing that the records
lack, and a new leader knows which writes may still be on their way. No I/O.
"""

import hashlib
import math
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

import msgspec
import numpy as np

from soundfix.connectors.alert import Area, Notice, Quote, warnings_of
from soundfix.model.arrays import Ints
from soundfix.model.earth import METRES_A_DEGREE
from soundfix.model.ids import number_of
from soundfix.site.feed.incidents import Incident

# Records are stored in pages, by their incidents' cursors. The largest fits one value of the log.
_PAGE_CURSORS = 64
_MOST_RELEASED = 50_000  # The numbers of so many pages take 3 MB.
_TRIFLING = 0.25  # A move or a change of size below this share of the ellipse changes no ranger's path.
_TRIFLING_S = 2.0  # Nor does a change of time below this.
# An ellipse holds a sound 74% of the time, not 95%, if the honest one is this many times as wide.
_MUCH_WIDER = 1.5
_IN_SIGHT_M = 10.0  # An ellipse that grows by less than this sends no ranger anywhere else.
_MISDATED_S = 60.0


class ShownFlood(msgspec.Struct, frozen=True):
    """A message about a flood that a tool may still show."""

    notice: Notice
    until_s: float
    incidents: list[str]
    """Those that it counts, if they are few. It ends early once they are all retracted."""


class Place(msgspec.Struct, kw_only=True):
    """Every line up to `cursor` has either left its mark in a record, or does not concern the tool."""

    tool: str
    """Its kind, as in the settings."""
    address: str
    """By `digest_of`."""
    names: list[str]
    """Those of its tables."""
    cursor: int
    epoch: int
    """The records have been compared with history as this epoch gives it, unless `correcting`."""
    correcting: bool = False
    since: dict[str, int] = {}
    """For each kind that it takes: the cursor after which a sound of that kind is news."""
    kinds_ever: list[str] = []
    """An incident stands in the tool for as long as it has a sound of one of these."""
    absent: bool = False
    """Whether a leader has run with no table for the tool."""
    resumed_s: float = 0.0
    """If its table has been put back since: the lines that were published before this time are no news."""
    inherited_cursor: int = 0
    """Releases that kept no records may have sent the tool any incident that began by then."""
    first_pending_page: int = 0
    """No earlier page has a record that `is_pending`, so a new leader need not read those."""
    floods: list[ShownFlood] = []
    floor_cursor: int = 0
    restored_s: float = 0.0
    """The cursor that the last restore jumped to, and when that was noticed. The records went back with the
    backup, so the tool may since have been told anything of an incident that was last sent before then."""
    seeks_arrivals: bool = False
    """Whether history is still to be searched for sounds that new ties have put in the tool's sections."""


class Summary(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """As much of an alert as tells whether another is needed."""

    status: str
    """An incident's, or `hidden` if the tool cannot show it."""
    kind: str | None = None
    events: int = 0
    frame: str | None = None
    first_s: float = 0.0
    doubt_s: float = 0.0
    """The width of its interval of time, beyond that of its sounds."""
    xy_m: tuple[float, float] | None = None
    lat_lon: tuple[float, float] | None = None
    axes_m: tuple[float, float] = (0.0, 0.0)
    warnings: tuple[str, ...] | None = None
    """None if release 0.6.0 stored it, which recorded neither these nor `span_s`."""
    span_s: float = 0.0
    """From its first sound to its last."""

    @classmethod
    def of(cls, incident: Incident, can_show: bool) -> "Summary":
        if incident.status == "retracted" or not can_show:
            return cls("retracted" if incident.status == "retracted" else "hidden")
        area, first_s = Area.of(incident), incident.first_time or 0.0
        ellipse = area.ellipse if area else incident.ellipse
        bounds_s = (incident.time_latest or 0.0) - (incident.time_earliest or 0.0)
        span_s = (incident.last_time or 0.0) - first_s
        return cls(
            incident.status,
            incident.kind,
            incident.events,
            incident.frame,
            first_s,
            max(bounds_s - span_s, 0.0),
            None if incident.x is None or incident.y is None else (incident.x, incident.y),
            area and (area.lat, area.lon),
            (ellipse.semi_major_m, ellipse.semi_minor_m) if ellipse else (0.0, 0.0),
            warnings_of(incident),
            span_s,
        )

    @property
    def stands(self) -> bool:
        """Whether the tool shows the incident."""
        return self.status not in ("retracted", "hidden")

    @property
    def digest(self) -> int:
        """A number above 0 that tells it from another."""
        return zlib.crc32(msgspec.msgpack.encode(self)) + 1

    def differs(self, new: "Summary") -> bool:
        """Return whether a map that shows this needs the new one."""
        stories = {
            (each.status, each.frame, each.kind, each.events, not each.lat_lon) for each in (self, new)
        }
        redated_s = max(abs(new.first_s - self.first_s), abs(new.doubt_s - self.doubt_s))
        changed_m = max(self._moved_m(new), abs(new.axes_m[0] - self.axes_m[0]))
        is_retold = len(stories) > 1 or self.warnings not in (None, new.warnings)
        return is_retold or redated_s > _TRIFLING_S or changed_m > _TRIFLING * self.axes_m[1]

    def misleads(self, new: "Summary") -> bool:
        """Return whether a ranger who was told this would go wrong, or would trust it too far."""
        stories = {(each.status, each.kind, not each.lat_lon) for each in (self, new)}
        told_m, told_s = self.axes_m[0], self.first_s + self.span_s
        has_moved = bool(new.lat_lon) and self._moved_m(new) > told_m
        has_grown = bool(new.lat_lon) and new.axes_m[0] > max(_MUCH_WIDER * told_m, told_m + _IN_SIGHT_M)
        redated_s = max(new.first_s - told_s, told_s - new.first_s - new.span_s)
        is_warned = self.warnings is not None and not {*(new.warnings or ())} <= {*self.warnings}
        return (
            len(stories) > 1 or has_moved or has_grown or is_warned or redated_s > _MISDATED_S + self.doubt_s
        )

    def _moved_m(self, new: "Summary") -> float:
        if self.lat_lon and new.lat_lon:
            east_deg = (new.lat_lon[1] - self.lat_lon[1] + 180) % 360 - 180
            east_deg *= math.cos(math.radians(new.lat_lon[0]))
            return METRES_A_DEGREE * math.hypot(east_deg, new.lat_lon[0] - self.lat_lon[0])
        return math.dist(self.xy_m, new.xy_m) if self.xy_m and new.xy_m else 0.0


class Told(msgspec.Struct, array_like=True, gc=False):
    """One incident's record. Its fields are stored by position, so new ones go at the end."""

    kind: str
    """That of the sound which made it concern the tool."""
    heard_s: float
    """When its newest sound of such a kind was published."""
    owed: bool = True
    """Whether it has changed since it was last compared with `shown`."""
    sent: bool = False
    """Whether any write has begun that was not refused. If not, the tool has never heard of it."""
    opened: bool = False
    """Whether the tool has acknowledged an opening."""
    shown: Summary | None = None
    """What the tool last acknowledged. None if that is nothing, or is not known."""
    unanswered: bool = False
    """Whether such a write has begun since then."""
    opening: int = 0
    """The digest of all that was sent before `opened`, or -1 if that was not always the same."""
    last_event: int = 0
    """The number of the newest event that the tool has been told of. A later one is news."""
    num_alerts: int = 0
    opened_s: float = 0.0
    sent_s: float = 0.0
    doubted_s: float = 0.0
    """When the tool first acknowledged a write after one that may still land."""
    check_s: float = 0.0
    """When it is to be sent again for that reason, or 0."""
    folded: bool = False
    """Whether it was left out of a flood, and is still to be counted in the message about that."""
    may_predate_tool: bool = False
    note: bytes = b""
    """The tool's `Memo`."""
    table: str = ""
    """The one whose `limit` its opening counts toward."""
    refused: bool = False
    """Whether the tool refused the last write, which is then still owed however old it grows."""
    declined_by: int = 0
    """The `Destination.filters` that kept it from being opened, -1 if it was the hour, or else 0."""
    # The rest are kept only for a tool that wakes people.
    tried: Summary | None = None
    """What the last write said that was not refused."""
    quote: Quote | None = None
    num_repeats: int = 0
    """How many more times it is to be sent, since a message that says otherwise may still land."""

    def is_pending(self, opened_since_s: float) -> bool:
        """Return whether something is still to be sent, or it was opened lately and counts toward a limit."""
        return self.owed or self.folded or self.check_s > 0 or self.opened_s > opened_since_s


_decode_page = msgspec.msgpack.Decoder(dict[str, Told]).decode


def page_of(name: str) -> int:
    """Return the number of the page for an incident's record."""
    return number_of(name) // _PAGE_CURSORS


def pages_of(incidents: Ints) -> set[int]:
    """Return the same for many incidents, given by number. The number 0 stands for none."""
    return set(np.unique(incidents[incidents > 0] // _PAGE_CURSORS).tolist())


class Records(dict[str, Told]):
    """Those of one tool's that are in memory, by incident. Whoever adds or changes one calls `touch`.

    A page is in memory whole or not at all. So an incident may be looked up or added only once its page is
    not `lacking`.
    """

    def __init__(self, pages: Iterable[bytes] = (), last_stored: int = -1) -> None:
        """No page with a number above `last_stored` is stored without being in memory."""
        super().__init__()
        self._names: defaultdict[int, set[str]] = defaultdict(set)
        self._changed: set[int] = set()
        self._last_stored = last_stored
        self._released: set[int] = set()
        """The stored pages above that. On a busy site most pages have nothing for a tool of a small area."""
        for page in pages:
            self.update(_decode_page(page))
        for name in self:
            self._names[page_of(name)].add(name)

    @property
    def num_pages(self) -> int:
        """How many are in memory."""
        return len(self._names)

    @property
    def has_changed(self) -> bool:
        """Whether `changed_pages` would return any."""
        return bool(self._changed)

    def first_page(self, cursor: int) -> int:
        """Return the oldest in memory, or else the page of an incident that begins at a cursor."""
        return min(self._names, default=cursor // _PAGE_CURSORS)

    def lacking(self, pages: Iterable[int]) -> list[int]:
        """Return those of these pages that may be stored, and are not in memory."""
        stored = (page for page in pages if page <= self._last_stored or page in self._released)
        return sorted({page for page in stored if page not in self._names})

    def numbers_on(self, pages: Iterable[int]) -> list[int]:
        """Return the numbers of the incidents that have a record on these pages."""
        return [number_of(name) for page in pages for name in self._names.get(page, ())]

    def add_page(self, page: int, data: bytes | None) -> list[str]:
        """Take a page that was lacking, or None if it was never stored. Return its incidents."""
        records = _decode_page(data) if data else {}
        self.update(records)
        self._names[page] = set(records)
        return list(records)

    def release(self, num_kept: int, is_in_use: Callable[[str], bool]) -> None:
        """Drop each page from memory that is unchanged and not in use, but for the newest `num_kept`."""
        for page in sorted(self._names, reverse=True)[num_kept:]:
            if page not in self._changed and not any(map(is_in_use, self._names[page])):
                for name in self._names.pop(page):
                    self._released.add(page)
                    del self[name]
        if len(self._released) > _MOST_RELEASED:
            self._last_stored, self._released = max(self._last_stored, *self._released), set()

    def touch(self, name: str) -> Told:
        """Return a record, which will be in the next `changed_pages`."""
        self._names[page := page_of(name)].add(name)
        self._changed.add(page)
        return self[name]

    def changed_pages(self) -> dict[int, bytes]:
        """Return by number the pages that have been touched since the last call."""
        changed, self._changed = self._changed, set()
        return {
            page: msgspec.msgpack.encode({name: self[name] for name in sorted(self._names[page])})
            for page in changed
        }


def lost_records(page: bytes, gaps: Sequence[tuple[int, int]]) -> dict[str, Told]:
    """Return the records, on a replaced history's page, of lost incidents that the tool may have."""
    return {
        name: told
        for name, told in _decode_page(page).items()
        if told.sent and any(start < number_of(name) <= stop for start, stop in gaps)
    }


def digest_of(address: str) -> str:
    """Return what the log keeps of a tool's address, which may hold a secret."""
    return hashlib.sha256(address.encode()).hexdigest()[:16]
