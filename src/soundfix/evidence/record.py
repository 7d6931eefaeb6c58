"""What an evidence file holds. Vectors are in the frame of their fix: see `model/calibration.py`.

A file is read for years, so a field that is added here needs a default.
"""

import msgspec

from soundfix.model.calibration import mended_s
from soundfix.model.location import Location
from soundfix.model.report import Report
from soundfix.site.epochs.calibration_lines import TieLine
from soundfix.store.ledger.marks import Mark, Verdict
from soundfix.store.queries.types import StoredIncident

Triple = tuple[float, float, float]


class Clock(msgspec.Struct, frozen=True):
    """An array's clock, as a straight line."""

    reference_array_time_s: float
    offset_s: float
    drift: float
    tear_s: float = 0.0

    def site_time_s(self, array_time_s: float) -> float:
        """Return the time on the service's clock at which the array's showed this."""
        array_time_s = float(mended_s(array_time_s, self.tear_s))
        return array_time_s - self.offset_s - self.drift * (array_time_s - self.reference_array_time_s)


class Observation(msgspec.Struct, frozen=True, kw_only=True):
    """One report as it was stored, with its array's calibration."""

    report: Report
    position_m: Triple
    position_sigma_m: float
    frame_from_array: tuple[Triple, Triple, Triple]
    sensing: int
    """A `measurement.Sensing`."""
    clock: Clock | None
    lag_s: float
    """How late an onset is usually noticed at its range."""
    sigmas: tuple[float | None, float | None, float | None]
    """The errors expected in time, azimuth and elevation, in seconds and radians. None for one not used."""


class Fix(msgspec.Struct, frozen=True, kw_only=True):
    """One position of one sound, with all that is needed to solve it again."""

    line: Location
    epoch: int
    origin_lat_lon: tuple[float, float] | None
    speed_mps: float
    wind_mps: tuple[float, float]
    ground_slope: float
    ground_roughness: float
    time_dof: float
    direction_dof: float
    observations: list[Observation]
    unplaced: list[Report]
    """Reports whose arrays have no place in this frame and epoch."""
    missing: list[tuple[str, int, int]] = []
    """The `array`, `boot` and `seq` of reports that the line names, and the archive could not give."""


class Sound(msgspec.Struct, frozen=True, kw_only=True):
    """An event that belongs to the incident, or once did."""

    revisions: list[Location]
    """As published, oldest first."""
    published: Fix | None
    """Its last located revision, by the epoch that solved it."""
    restated: Fix | None
    """The same by the epoch in force, if newer ties or a newer map put it elsewhere."""


class EpochNote(msgspec.Struct, frozen=True, kw_only=True):
    """A calibration that a fix rests on."""

    epoch: int
    published: float
    num_ties: int
    ties: list[tuple[str, TieLine]]
    """The nearest to the incident, each with its array's name."""


class Evidence(msgspec.Struct, frozen=True, kw_only=True):
    """All that the service knew of an incident at one moment."""

    incident: StoredIncident
    """As history gave it then."""
    sounds: list[Sound]
    epochs: list[EpochNote]
    marks: list[Mark]
    verdict: Verdict | None
    made: float
    made_by: str
    """The label of the token that asked for it."""
    release: str
    time_zone: str

    def standing(self) -> list[Fix]:
        """Return the fixes that give the incident its position in history."""
        newest = ((sound, sound.revisions[-1]) for sound in self.sounds)
        return [
            fix
            for sound, line in newest
            if (line.status, line.incident) == ("located", self.incident.incident)
            and (fix := sound.restated or sound.published)
        ]

    def missing_reports(self) -> str | None:
        """Return a warning if the file lacks any of the reports that its position rests on."""
        if count := sum(len(fix.missing) for fix in self.standing()):
            return f"The site's history was damaged or split, and {count} of them could not be found."
        return None
