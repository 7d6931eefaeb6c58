"""What the map from ties knows: stations, the sounds that they have heard, and their sightings of them.

A *station* is an array's placement together with its priors. A *sighting* is one station's report of one
sound, and measures three things: its time, its azimuth and its elevation. Stations and sounds are fitted in
turn. Each tells the other, for every sighting, what it would predict had that sighting been left out. So a
report is always judged by the other reports, and no evidence counts twice.
"""

from dataclasses import dataclass, field

import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, PLACEMENT
from soundfix.model.noise import Noise
from soundfix.model.sightings import KEPT_SOUND, SIGHTING
from soundfix.model.tables import extended, joined, ranks, renumbering

TIME, AZIMUTH, ELEVATION = range(3)
MOST_SIGHTINGS = 32
"""A station keeps so many. By then its errors are far below those of one report."""
SPOT_M = 40.0
"""Each path has errors of its own, which repeat. Sounds within this distance of each other share theirs."""
_REPEATED_SHARE = 0.5  # of a report's variance, which repeats with every sound from one spot

STATION = extended(
    PLACEMENT,
    ("fix_m", "f8", 3),  # where its tie puts it; NaN without one
    ("fix_sigma_m", "f8"),
    ("altitude_sigma_m", "f8"),  # inf if its tie has no altitude
    ("compass_rad", "f8"),  # the bearing of its +x axis by its tie, as far as sounds bear that out; or NaN
    ("taken_s", "f8"),  # when its tie was taken; or -inf
    ("tied_from_s", "f8"),  # when its array came to this place, by the ties alone
    ("retied_m", "f8", 2),  # from `Stay.earlier` to its tie; or zeros
    ("retied_sigma_m", "f8"),
    ("anchored", "?"),  # it is taken to stand at its tie
    ("exchanged", "?"),  # that tie was listed for another array
    ("placed", "?"),  # it has a position, by its tie or by sounds
    ("num_direct", "i8"),
    ("doubted_s", "f8"),  # when a sound was last located only without its heading; or 0
    ("disputed_m", "f8"),  # how far apart the shots of one volley that it heard were located; or 0
    (
        "taught_m2",
        "f8",
    ),  # the error, on each axis, that it has taken over from its sounds
    ("lag_s", "f8"),  # how much longer than the site's usual ones its reports take over the radio
    ("lag_variance_s2", "f8"),
    ("has_fields", "?"),  # a joint fit has given it the next three
    ("ground_m", "f8"),  # the height and the lag that the site's smooth fields have here
    ("usual_lag_s", "f8"),
    ("fields_m2", "f8", (2, 2)),  # the error that a fix beside it has from what is unknown of those
    ("seam_m", "f8", 2),  # by how much the two groups of ties that meet here disagree; or zeros
    ("seam_is_long", "?"),  # both of those groups are large, and may go on to the edge of the map
    ("lag_prior_s2", "f8"),  # what that variance would be without its sightings
    ("offsets_s", "f8", 2),  # its present run's lead and that lag, at the run's reference and `AHEAD_S` later
    ("offset_covariance_s2", "f8", (2, 2)),
)
SOUND = extended(
    KEPT_SOUND,
    ("fix_m", "f8", 2),  # where a crew says that it made the sound
    ("fix_sigma_m", "f8"),  # 0 unless it is a test sound
    ("sigma_m", "f8"),  # on each horizontal axis
    ("twin_s", "f8"),  # the gap between the two halves of a sound at its spot that stood twice; or 0
    # What its sightings alone say of its air's excess over the told speed and calm: a value and a precision.
    ("air_seen_mps", "f8", 3),
    ("air_precision", "f8", 3),
)
SEEN = extended(
    SIGHTING,
    ("station", "i8"),
    # What each end predicts of the three errors without this sighting, less what it predicts as it stands.
    ("station_shift", "f8", 3),
    ("station_variance", "f8", 3),
    ("sound_shift", "f8", 3),
    ("sound_variance", "f8", 3),
    ("surprise", "f8", 3),  # the errors by both of those predictions
    ("noise", "f8", 3),  # the variance of the report's own errors
    ("weight", "f8", 3),  # a robust factor on each precision
    ("direct", "f8"),  # the chance that it came by the direct path, and is no echo or stray
    ("aimed", "f8"),  # the chance that its direction is right as well
)


@dataclass(slots=True)
class Spreads:
    """What is learned of the site as a whole. The defaults are wide, and only start the learning."""

    lag_sigma_s: float = 0.0
    """How much the arrays' steady delays over the radio differ."""
    air_mps: Floats = field(default_factory=lambda: np.zeros(3))
    """The usual excess of the speed of sound over the told one, and the usual wind."""
    air_sigma_mps: Floats = field(default_factory=lambda: np.full(3, 2.5))
    """How far one sound's air may be from that."""


@dataclass(slots=True)
class Evidence:
    """`seen` is in order of sound, and `sounds` in order of learning."""

    noise: Noise
    told_sigma_mps: float = 0.0
    """The error of the speed of sound that the thermometers or the settings give."""
    spreads: Spreads = field(default_factory=Spreads)
    stations: Table = field(default_factory=lambda: np.zeros(0, STATION))
    sounds: Table = field(default_factory=lambda: np.zeros(0, SOUND))
    seen: Table = field(default_factory=lambda: np.zeros(0, SEEN))

    def add(self, sounds: Table, seen: Table) -> None:
        """Add `SOUND` rows and their `SEEN` rows, which count sounds from the first of these."""
        seen["sound"] += len(self.sounds)
        self.sounds, self.seen = joined(self.sounds, sounds), joined(self.seen, seen)
        self.find_stations()
        self._drop_repeats()

    def find_stations(self) -> None:
        """Give each sighting the station of its array and time. `stations` is in order of those two."""
        keys = self.stations["array"] + 1j * self.stations["from_s"].clip(-1e18)
        wanted = self.seen["array"] + 1j * self.sounds["time_s"][self.seen["sound"]]
        self.seen["station"] = np.searchsorted(keys, wanted, side="right") - 1
        self.keep(np.append(self.stations["array"], NO_ROW)[self.seen["station"]] == self.seen["array"])

    def keep(self, kept: Mask) -> None:
        """Drop the other sightings, and the sounds that are left with none."""
        self.seen = self.seen[kept]
        heard = np.bincount(self.seen["sound"], minlength=len(self.sounds)) > 0
        self.sounds, self.seen["sound"] = self.sounds[heard], renumbering(heard)[self.seen["sound"]]

    def present_of(self, arrays: Ints | list[int]) -> Mask:
        """Return the last stations of some arrays."""
        return np.asarray(np.isin(self.stations["array"], arrays) & (self.stations["until_s"] == np.inf))

    def set_aside(self, stations: Mask) -> None:
        """Take some stations out of use, until sounds have found them again."""
        self.stations["anchored"][stations] = self.stations["placed"][stations] = False
        # What they seemed to match was chance, and only what was left over can show where they are.
        self.keep(~stations[self.seen["station"]] | (self.seen["direct"] < 0.5))

    def grid(self, stations: Ints) -> Ints:
        """Return (stations, k): the rows of each one's sightings, oldest first, and then NO_ROW."""
        places = np.full(len(self.stations), NO_ROW)
        places[stations] = np.arange(len(stations))
        rows = np.flatnonzero(places[self.seen["station"]] != NO_ROW)
        rows = rows[np.argsort(self.sounds["time_s"][self.seen["sound"][rows]], kind="stable")]
        columns = ranks(self.seen["station"][rows]) if len(rows) else rows
        grid = np.full((len(stations), int(columns.max(initial=0)) + 1), NO_ROW)
        grid[places[self.seen["station"][rows]], columns] = rows
        return grid

    def repeats(self, grid: Ints) -> Ints:
        """Return, for each sighting in a `grid`, how many of its station's others are from the same spot."""
        spots, filled = np.full(grid.shape, np.nan, complex), grid != NO_ROW
        spots[filled] = self.sounds["position_m"][self.seen["sound"][grid[filled]], :2] @ [1, 1j]
        return np.asarray((np.abs(spots[:, :, None] - spots[:, None]) < SPOT_M).sum(axis=2) - filled)

    def repeat_factors(self, grid: Ints) -> Floats:
        """Return the factor on the variance of each sighting in a `grid`, for the errors that repeat."""
        return np.asarray(1 + _REPEATED_SHARE * self.repeats(grid))

    def _drop_repeats(self) -> None:
        """Have each station that has too many sightings drop the older of the two from the nearest spots."""
        kept = np.ones(len(self.seen), bool)
        full = np.flatnonzero(np.bincount(self.seen["station"]) > MOST_SIGHTINGS)
        grid = self.grid(full)
        while len(grid := grid[(grid != NO_ROW).sum(axis=1) > MOST_SIGHTINGS]):
            spots = self.sounds["position_m"][self.seen["sound"][grid], :2] @ [1, 1j]
            later = np.triu(np.ones(2 * grid.shape[1:], bool), 1) & (grid != NO_ROW)[:, None, :]
            apart_m = np.where(later, np.abs(spots[:, :, None] - spots[:, None, :]), np.inf).min(axis=2)
            dropped = np.arange(len(grid)), np.where(grid != NO_ROW, apart_m, np.inf).argmin(axis=1)
            kept[grid[dropped]], grid[dropped] = False, NO_ROW
        self.keep(kept)
