"""What history can be asked, and the shapes of its answers."""

from dataclasses import dataclass
from typing import Generic, TypeVar

import msgspec

from soundfix.model.errors import InputError
from soundfix.model.location import Location, Position, RegionState
from soundfix.site.feed.incidents import Incident

MAX_PAGE = 1000

Box = tuple[float, float, float, float]
"""West, south, east and north. In degrees, west > east spans the 180th meridian."""

_Item = TypeVar("_Item")


class Line(msgspec.Struct, frozen=True, gc=False):
    """A committed line of the feed."""

    cursor: int
    json: bytes
    """The whole location, with no line end. It names the arrays, so only an admin may see it."""
    location: Location
    """Without its `reports`."""
    earlier: tuple[Location, ...] = ()
    """The event's earlier revisions, oldest first, so that a filter needs no memory of its own.

    Filled in on the feed, live and catching up; empty in look-ups and history.
    """
    viewer_json: bytes = b""
    """`json` without its `reports`."""

    @classmethod
    def of(cls, cursor: int, whole: Location) -> "Line":
        """Return the line with these fields, `reports` among them."""
        outline = msgspec.structs.replace(whole, reports=None)
        return cls(cursor, msgspec.json.encode(whole), outline, (), msgspec.json.encode(outline))

    def json_for(self, role: str) -> bytes:
        """Return what a token of this role is shown."""
        return self.json if role == "admin" else self.viewer_json


class StoredIncident(Incident, frozen=True, omit_defaults=True, kw_only=True):
    """An incident as history gives it."""

    as_published: Position | None = None
    """Where its lines on the feed put it, if a later calibration has restated any of them."""
    last_event: str | None = None
    """Of its located events, the one that was the last to be published for the first time."""
    joined_cursor: str | None = None
    """That of the line by which the last of its events joined it, whether that is located or delayed."""


@dataclass(frozen=True, slots=True, kw_only=True)
class Query:
    """Selects events by their newest revision. Retracted events are left out."""

    since_s: float | None = None
    until_s: float | None = None
    """since_s <= time < until_s."""
    kinds: tuple[str, ...] = ()
    """Any of these, by `kind_key`; every kind if empty."""
    except_kinds: tuple[str, ...] = ()
    bbox: Box | None = None
    """West, south, east and north: in metres with `frame`, else in degrees (west > east spans 180°)."""
    frame: str | None = None
    near: Box | None = None
    """In degrees. Events that are far from it may be left out, since the caller wants none of them."""
    newest_first: bool = False
    limit: int = 100
    page: str | None = None
    """`Page.next` of the page before."""

    def __post_init__(self) -> None:
        if not 1 <= self.limit <= MAX_PAGE:
            raise InputError(f"limit must be from 1 to {MAX_PAGE}")

    def may_hold(self, area: Box | None) -> bool:
        """Return whether a sound of no frame may be in the box, given its rough area in degrees."""
        return self.bbox is None or self.frame is not None or area is None or overlap(self.bbox, area)

    def overlaps(self, region: RegionState) -> bool:
        """Return whether the region may have ground in the box. One of unknown extent may."""
        extent = region.bbox if self.frame is None else region.bbox_m
        return self.bbox is None or extent is None or overlap(self.bbox, extent)


def halves(box: Box) -> list[Box]:
    """Cut a box at the 180th meridian, if it spans it."""
    west, south, east, north = box
    return [box] if west <= east else [(west, south, 180.0, north), (-180.0, south, east, north)]


def holds(box: Box, x: float, y: float) -> bool:
    """Return whether a point is in a box."""
    west, south, east, north = box
    return south <= y <= north and (west <= x <= east if west <= east else x >= west or x <= east)


def overlap(one: Box, other: Box) -> bool:
    """Return whether two boxes share any point."""
    if one[0] <= one[2] and other[0] <= other[2]:
        return one[0] <= other[2] and other[0] <= one[2] and one[1] <= other[3] and other[1] <= one[3]
    return any(overlap(a, b) for a in halves(one) for b in halves(other))


@dataclass(frozen=True, slots=True)
class Page(Generic[_Item]):
    """Part of an answer, in order of time. `next` is None on the last page."""

    items: list[_Item]
    next: str | None
