"""How wrong reports are, and how far sounds carry. The defaults are wide, and only start the learning."""

from dataclasses import dataclass, field

import numpy as np

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.report import MAX_KINDS

RELIABILITY_KNOTS = np.linspace(0.0, 1.0, 11)
RANGE_KNOTS = np.linspace(0.0, 3.0, 13)
"""Ranges, as multiples of the half range of the sound's kind."""
LONGEST_DEAD_S = 2.0
"""No detector is taken to be deaf for longer after a report. Echoes have died away by then."""


def _fading_detection() -> Floats:
    return np.asarray(0.8 / (1 + (RANGE_KNOTS / 1.15) ** 4))


def _cue_table(reliability: float, level_db: float) -> Floats:
    return np.repeat([[reliability], [level_db]], len(RANGE_KNOTS) + 1, axis=1)


@dataclass(frozen=True, slots=True, eq=False)
class Noise:
    """A site's noise laws. Sigmas are the scales of Student-t laws with the stated degrees of freedom."""

    azimuth_sigma_rad: Floats = field(default_factory=lambda: np.radians(np.linspace(9.0, 3.0, 11)))
    """At each of RELIABILITY_KNOTS."""
    elevation_sigma_rad: Floats = field(default_factory=lambda: np.radians(np.linspace(15.0, 6.0, 11)))
    direction_by_range: Floats = field(default_factory=lambda: np.ones(len(RANGE_KNOTS)))
    """A factor on both, at each of RANGE_KNOTS."""
    direction_dof: float = 4.0
    onset_sigma_s: Floats = field(default_factory=lambda: np.full(MAX_KINDS, 0.02))
    """By the kind of the sound, which is the one that most of its reports give."""
    onset_by_range: Floats = field(default_factory=lambda: np.ones(len(RANGE_KNOTS)))
    """A factor on it, at each of RANGE_KNOTS."""
    lag_s: Floats = field(default_factory=lambda: np.zeros(len(RANGE_KNOTS)))
    """How much later than a near one an onset is usually noticed, at each of RANGE_KNOTS."""
    path_sigma_s_per_m: float = 2e-5
    """Timing error that grows with range, added in quadrature."""
    time_dof: float = 4.0
    late_share: float = 0.05
    """The share of direct reports that come late, beyond that law: faint onsets, and paths round a hill."""
    late_s: float = 0.05
    """Their mean lateness."""
    cue_mean: Floats = field(default_factory=lambda: _cue_table(0.5, 60.0))
    """Two rows: a direct report's reliability and level at each of RANGE_KNOTS, then a chance report's."""
    cue_sigma: Floats = field(default_factory=lambda: _cue_table(0.3, 20.0))
    half_range_m: Floats = field(default_factory=lambda: np.full(MAX_KINDS, 650.0))
    """By kind: half the arrays at this range report a sound."""
    detection: Floats = field(default_factory=_fading_detection)
    """The share of arrays that report a sound by its direct path, at each of RANGE_KNOTS."""
    kind_share: Floats = field(default_factory=lambda: np.full(MAX_KINDS, 1 / MAX_KINDS))
    """The share of sounds that are of each kind."""
    wrong_label_share: float = 0.25
    echo_share: float = 0.2
    """Echoes reported for each direct report."""
    echo_delay_s: float = 0.4
    """Their mean delay behind the direct sound."""
    dead_s: float = 0.1
    """How long the usual array is deaf after a report."""
    clutter_hz: float = 0.2
    """Reports that belong to no located sound, for an array whose own rate is not known."""
    forerunner_hz: float = 0.05
    """An array's direct reports that are the first or second of their sound, and so have no track yet."""
    sounds_hz_per_km2: float = 0.2
    ground_slope: float = 0.15
    """The sigma of the ground's rise over a distance of some hundred metres, for each metre."""
    ground_roughness: float = 0.15
    """The part of that which a plane through the nearest arrays does not follow."""
    evidence: float = 0.0
    """How many reports these laws rest on. It weighs them against the next reports."""

    def sigmas(
        self, reliability: Floats, sound_kind: Ints, range_m: Floats, direction_scale: Floats | float = 1.0
    ) -> tuple[Floats, Floats, Floats]:
        """Return each report's scales in time, azimuth and elevation; infinite with no direction."""
        relative_range = range_m / self.half_range_m[sound_kind]
        onset_s = self.onset_sigma_s[sound_kind] * np.interp(relative_range, RANGE_KNOTS, self.onset_by_range)
        factor = direction_scale * np.interp(relative_range, RANGE_KNOTS, self.direction_by_range)
        factor = np.where(reliability > 0, factor, np.inf)
        return (
            np.hypot(onset_s, self.path_sigma_s_per_m * range_m),
            factor * np.interp(reliability, RELIABILITY_KNOTS, self.azimuth_sigma_rad),
            factor * np.interp(reliability, RELIABILITY_KNOTS, self.elevation_sigma_rad),
        )


def with_defaults(placements: Table, noise: Noise) -> Table:
    """Return a copy of `PLACEMENT` rows in which whatever has not been learned, and is 0, is the site's."""
    placements = placements.copy()
    for name, default in (("direction_scale", 1.0), ("range_scale", 1.0), ("clutter_hz", noise.clutter_hz)):
        placements[name] = np.where(placements[name] > 0, placements[name], default)
    return placements
