"""The lines of a world folder, as they are written and read. docs/simulator.md describes the files."""

import msgspec
from pyproj import Proj

FORMAT = 1


class Line(msgspec.Struct, omit_defaults=True, gc=False):
    pass


class ReportLine(Line):
    array: str
    boot: int
    seq: int
    time: float
    doa: tuple[float, float, float] | None = None
    reliability: float | None = None
    kind: str = ""
    level_db: float | None = None
    temperature_c: float | None = None
    gateway: str | None = None
    received: float | None = None


class OriginLine(Line):
    event: int | None
    path: str
    time: float
    sigma_time_s: float | None = None
    sigma_azimuth_rad: float | None = None
    sigma_elevation_rad: float | None = None


class EventLine(Line):
    event: int
    time: float
    x: float
    y: float
    z: float
    kind: str
    speed_mps: float
    wind_mps: tuple[float, float]
    sort: str = "bang"
    own: bool = False
    optional: bool = False
    until: float | None = None
    track: list[tuple[float, float, float, float]] | None = None


class PlacementLine(Line, rename={"since": "from"}):
    array: str
    since: float
    until: float | None
    x: float
    y: float
    z: float
    orientation: tuple[float, float, float, float]


class ChangeLine(Line):
    array: str
    change: str
    time: float
    until: float | None = None


class Origin(Line):
    lat: float
    lon: float

    def projection(self) -> Proj:
        """From longitude and latitude to the truth's x and y."""
        return Proj(proj="aeqd", lat_0=self.lat, lon_0=self.lon, datum="WGS84")


class Spell(Line, rename={"since": "from"}):
    what: str
    since: float
    until: float


class Header(Line):
    format: int
    scenario: str
    seed: int
    start: float
    end: float
    origin: Origin
    laws: dict[str, object] | None = None  # for people; the scorer does not read it
    effects: tuple[str, ...] = ()
    spells: tuple[Spell, ...] = ()
