"""What the feed carries: revisions of events, and the states of regions."""

import math
from enum import StrEnum
from typing import Literal

import msgspec

# A 2-D Gaussian lies within this many sigmas 95% of the time.
SIGMAS_95 = math.sqrt(-2 * math.log(0.05))

Status = Literal["located", "delayed", "retracted"]


class MayBe(StrEnum):
    """What else a line may be of, than a sound of its kind at its place."""

    THUNDER = "thunder"
    """It was heard in a storm, and detectors take thunder for other things."""
    ENGINE = "engine"
    """It is called a saw, but has yet to stay put on the ground, and so may be a vehicle or an aircraft."""
    NOISE = "noise"
    """Its reports are so few or so vague that unrelated ones may have met by chance."""
    SEVERAL = "several"
    """Its reports may be of several sources, such as saws near each other, and its position between them."""
    ECHO = "echo"
    """It lies where a rock face would mirror another shot of the same moment."""
    DISTANT = "distant"
    """It has no position, and may have come from far outside its rough area."""


def ellipse_axes(xx: float, xy: float, yy: float, north_deg: float) -> tuple[float, float, float]:
    """Return the fields of `Ellipse.from_covariance`. Compiled code calls this too."""
    mean, spread = (xx + yy) / 2, math.hypot((xx - yy) / 2, xy)
    major_m = SIGMAS_95 * math.sqrt(mean + spread)
    minor_m = SIGMAS_95 * math.sqrt(max(mean - spread, 0.0))
    azimuth_deg = 90.0 - math.degrees(math.atan2(2 * xy, xx - yy)) / 2 - north_deg
    return math.ceil(major_m * 100) / 100, math.ceil(minor_m * 100) / 100, round(azimuth_deg, 1) % 180


class Ellipse(msgspec.Struct, frozen=True, gc=False):
    """A horizontal 95% region. The major axis is clockwise from +y, or from true north when tied."""

    semi_major_m: float
    semi_minor_m: float
    azimuth_deg: float

    @classmethod
    def from_covariance(cls, xx: float, xy: float, yy: float, north_deg: float = 0.0) -> "Ellipse":
        """`north_deg` is true north, clockwise from +y. Axes are rounded up to a centimetre."""
        return cls(*ellipse_axes(xx, xy, yy, north_deg))

    def covariance(self, north_deg: float = 0.0) -> tuple[float, float, float]:
        """Return xx, xy and yy in square metres: the inverse of `from_covariance`."""
        major, minor = (self.semi_major_m / SIGMAS_95) ** 2, (self.semi_minor_m / SIGMAS_95) ** 2
        azimuth_rad = math.radians(self.azimuth_deg + north_deg)
        east, north = math.sin(azimuth_rad), math.cos(azimuth_rad)
        along = major - minor
        return minor + along * east * east, along * east * north, minor + along * north * north


class Position(msgspec.Struct, frozen=True, omit_defaults=True, kw_only=True, gc=False):
    """A position and its ellipse, in a location's fields."""

    frame: str
    region: str
    x: float
    y: float
    z: float
    z_unsure: bool | None = None
    unconfirmed: bool | None = None
    lat: float | None = None
    lon: float | None = None
    ellipse: Ellipse

    @classmethod
    def of(cls, located: msgspec.Struct) -> "Position":
        """Return that of an event or an incident."""
        names = (name for name in cls.__struct_fields__ if hasattr(located, name))
        return cls(**{name: getattr(located, name) for name in names})


class Location(msgspec.Struct, frozen=True, omit_defaults=True, kw_only=True, gc=False):
    """One revision of one event, with the API's field names. Absent fields are None."""

    event: str
    revision: int
    epoch: int
    solved_epoch: int | None = None
    status: Status
    delayed: bool | None = None
    kind: str | None = None
    sort: Literal["lasting", "moving"] | None = None
    """Absent for a bang. Otherwise the source goes on sounding, and was located on directions alone."""
    incident: str | None = None
    time: float | None = None
    time_earliest: float | None = None
    """With `time_latest`, it bounds the sound's time by every reading of the clocks that is not refuted.
    A retraction has neither, nor has a line that was published by release 0.5.0 or an earlier one."""
    time_latest: float | None = None
    steady_link_assumed: bool | None = None
    """True if too few of its reports state their ages. Those bounds then hold only if no link has changed,
    and no clock has been set and put back, in a way that receipts cannot show."""
    published: float
    frame: str | None = None
    region: str | None = None
    x: float | None = None
    y: float | None = None
    z: float | None = None
    z_unsure: bool | None = None
    """True if the frame's arrays are flat, so that `z` may be upside down. Nothing else depends on it."""
    unconfirmed: bool | None = None
    """True if its ellipse holds only as long as something untested is right. That is a survey which sounds
    have yet to bear out, ties that cannot check each other, or a map that is deafened or loses sounds."""
    may_repeat: bool | None = None
    """True if it may be a second event of a sound that is published already, and not a new sound."""
    may_be: str | None = None
    """What else it may be of: a word of `MayBe`, or one that a later release has added."""
    confidence: float | None = None
    """The chance that it is of its `kind`. A line that belongs to no frame has none."""
    source_db: int | None = None
    """Its level at 1 m, if it is located and its reports give levels."""
    lat: float | None = None
    lon: float | None = None
    ellipse: Ellipse | None = None
    region_bbox_m: tuple[float, float, float, float] | None = None
    """Only with the status `delayed`: its region's `bbox_m` at the time."""
    region_bbox: tuple[float, float, float, float] | None = None
    """The same in degrees, once tied."""
    as_published: Position | None = None
    """In history only: what the feed gave, if later ties or a later map put the sound otherwise."""
    heard_by: int | None = None
    """The number of its reports."""
    reports: list[tuple[str, int, int]] | None = None
    """For admins only, since names beside positions give the arrays away."""
    merged_into: str | None = None
    cursor: str


class RegionReason(StrEnum):
    """Why a region is not healthy."""

    UNPLACED = "unplaced"
    """Its arrays have no place yet."""
    UNREACHABLE = "unreachable"
    """Most of its arrays cannot deliver."""
    UNUSABLE = "unusable"
    """Most of its arrays cannot be used, since their clocks or their places are lost."""
    QUIET = "quiet"
    """Most of its arrays send no heartbeats, and have been silent for far longer than usual."""
    TIES = "ties"
    """Its ties do not show where it now lies on the Earth."""
    REBOOTED = "rebooted"
    """Most of its arrays have rebooted, and no sound has shown that they still stand where they stood."""
    CROWDED = "crowded"
    """Sounds follow each other so fast somewhere in it that faint ones cannot be told from chance."""
    DEAFENED = "deafened"
    """Most of its arrays are swamped by false reports, as in heavy rain."""
    DETACHED = "detached"
    """Sounds no longer hold some of its arrays to the rest of their frame."""
    DOUBLED = "doubled"
    """Sounds came out double along a crack in its map."""
    UNEXPLAINED = "unexplained"
    """Its map does not explain what a district of its arrays reports."""
    UNLOCATED = "unlocated"
    """Its arrays have lately heard shots that its map could not locate, so its positions may be wrong."""
    OVERLOADED = "overloaded"
    """Its sounds come faster than they can be located, so some are located only afterwards."""
    UNSERVED = "unserved"
    """No node is able to locate its sounds."""


class RegionState(msgspec.Struct, frozen=True, omit_defaults=True, kw_only=True):
    """One region's state. Before the first calibration there is a single region, with no frame."""

    region: str
    state: Literal["calibrating", "healthy", "unconfirmed", "degraded"]
    """An `unconfirmed` region has no known fault, but nothing recent shows that it locates every sound."""
    reason: str | None = None
    """Why it is not healthy: a word of `RegionReason`, or one that a later release has added."""
    reachable: float
    """The share of its arrays that can deliver."""
    arrays: int
    published: float
    frame: str | None = None
    bbox_m: tuple[float, float, float, float] | None = None
    """West, south, east and north in the frame, rounded outward so that they give away no array."""
    bbox: tuple[float, float, float, float] | None = None
    """The same in degrees, once tied."""
