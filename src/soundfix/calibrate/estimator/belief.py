"""What the estimator keeps: placements, sounds with their candidate reports, and the site's learned laws.

Only priors and observations are evidence. The estimates beside them are where the next fit starts, and what
is published until then. Times are array times less their clocks' leads: see `tied.receipts`.
"""

import math
from dataclasses import dataclass, field, replace
from functools import cache

import numpy as np
from scipy.spatial.distance import cdist

from soundfix.calibrate.estimator.gaussians import correlation
from soundfix.calibrate.estimator.options import EstimatorOptions, PriorOptions
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import joined

TERMS = 7
"""The unknowns of a placement, and of a sound. Both begin with x, y and z."""
HEIGHT = 2
TILT_X, TILT_Y, HEADING, LAG = 3, 4, 5, 6
"""An array is turned by its heading, and then tilted about y and about x. Its lag is its link's."""
ORIGIN, SPEED, WIND_X, WIND_Y = 3, 4, 5, 6
"""A sound's time, and its air."""
TIME, AZIMUTH, ELEVATION = 0, 1, 2
"""What a report measures."""
MOST_SHOTS = 12

FIRST_SIGMAS, FIRST_CHANCE = (0.04, 0.1), 0.9
"""A report enters a fit with these sigmas of its time and azimuth, and this chance of being direct."""
GATE_SIGMAS = 3.0
"""It does so only if its error is within so many of them."""

_GROUND_BLUR_M = 100.0

PLACED = np.dtype(
    [
        ("array", "i8"),
        ("from_s", "f8"),
        ("until_s", "f8"),
        ("sensing", "i4"),
        # The prior.
        ("tie", "i8"),  # the row of the survey at which it stands, or NO_ROW
        ("prior_m", "f8", 3),  # the height is NaN without an altitude
        ("prior_sigma_m", "f8"),
        ("tied_s", "f8"),  # when that tie was taken, or -inf
        ("hung_s", "f8"),  # when a crew last hung it afresh, perhaps on another tree; or -inf
        ("compass_rad", "f8"),  # NaN without one
        ("distrusts_compass", "?"),  # it was dropped before a restart, so its tie's is not taken up again
        ("spot", "i8"),  # placements with one number here stand in one place,
        ("link", "i8"),  # and those with one number here have one lag
        ("usual_lag_s", "f8"),
        # The estimate.
        ("state", "f8", TERMS),
        ("variance", "f8", TERMS),
        ("own_variance", "f8", TERMS),  # against its neighbours
        ("shared_m2", "f8", (2, 2)),  # what a fix beside it inherits beyond the arrays' own variances
        ("slope_variance", "f8"),  # of the lags' gradient along one axis there, which that leaves out
        ("seam_chance", "f8"),  # that some of the ties in its patch share an offset,
        ("seam_m", "f8", 2),  # and that offset
        ("disputed_m", "f8", 2),  # how far a layout that sounds have yet to refute would move such a fix
        ("sighted_array_time_s", "f8"),  # of its newest direct report, or NaN
        ("sighted_boot", "i8"),
        ("sighted_offset_s", "f8"),  # its lead then, with that lead's error and its lag
        ("lag_offset_covariance_s2", "f8", (2, 2)),  # of the lag and that offset, against its neighbours
        ("tested_sigma_m", "f8"),  # with which its reports alone would place it, in its worst direction
        ("proven_s", "f8"),  # of the newest sound that it fitted in time and in bearing, or 0
        ("proven_boot", "i8"),
        ("absent_log_odds", "f8"),  # what the sounds since then say for its being elsewhere
        ("num_direct", "i8"),
        ("num_aimed", "i8"),
        ("is_borrowed", "?"),  # its marginals are a neighbour's
        ("is_stale", "?"),  # no fit has had its present prior
    ],
    align=True,
)

CANDIDATE = np.dtype(
    [
        ("array", "i4"),
        ("boot", "i8"),
        ("id", "i8"),  # of its first report
        ("array_time_s", "f8"),  # these two are taken back to the sound's first shot
        ("received_s", "f8"),
        ("lead_s", "f8"),
        ("lead_sigma_s", "f8"),
        ("azimuth_rad", "f8"),  # these two are in the array's frame, and NaN if they were not measured
        ("elevation_rad", "f8"),
        ("reliability", "f8"),
        ("shot_ids", "i8", MOST_SHOTS),  # the report of each shot, or NO_ROW
        ("count", "i8"),
        ("log_gain", "f8"),  # the likelihood of its labels and gaps, over their density as clutter
        ("chance", "f8"),  # that it is the direct sound; 0 for all but its array's likeliest
        ("aimed", "f8"),  # that its azimuth is right too
        ("weight", "f8", 3),  # its precisions in the fit
    ],
    align=True,
)
"""One way in which an array's reports could be a sound's shots."""


@dataclass(eq=False, slots=True)
class Sound:
    """One bang, or a volley from one spot."""

    number: int
    kind: int
    state: Floats
    told_speed_mps: float
    half_range_m: float
    candidates: Table
    listening: Ints
    """The arrays round it that were working."""
    gaps_s: Floats = field(default_factory=lambda: np.zeros(1))
    """Each shot's time after the first."""
    noted_m: Floats | None = None
    """A test sound's x and y, and their sigma."""
    log_rate: float = 0.0
    """The prior density of such sounds, for each square metre and second."""
    log_odds: float = 0.0
    is_sampled: bool = False
    """It is one of a crowd, and has only the reports that the locator gave it."""
    place_m: Floats = field(default_factory=lambda: np.zeros(2))
    covariance_m2: Floats = field(default_factory=lambda: np.eye(2))
    """These two are the moments of the mixture over associations."""

    @property
    def time_s(self) -> float:
        return float(self.state[ORIGIN])

    @property
    def last_s(self) -> float:
        return float(self.state[ORIGIN] + self.gaps_s[-1])

    @property
    def direct(self) -> Table:
        """The candidates that are more likely direct than not."""
        return np.asarray(self.candidates[self.candidates["chance"] > 0.5])

    def shift(self, by_s: float) -> None:
        """Count from another first shot, which came so much later."""
        self.state[ORIGIN] += by_s
        self.candidates["array_time_s"] += by_s
        self.candidates["received_s"] += by_s

    def copy(self) -> "Sound":
        return replace(self, state=self.state.copy(), candidates=self.candidates.copy())


@dataclass(slots=True)
class Learned:
    """What the site's sounds have shown of its laws."""

    onset_sigma_s: float
    azimuth_sigma_rad: float
    half_range_m: float
    shares: dict[str, Floats] = field(default_factory=dict)
    """By the name of a prior with several sizes: the posterior chance of each."""
    retriggers_s: dict[int, float] = field(default_factory=dict)
    """By sound: the delay after which its hearers' detectors fired again."""
    thunder_s: float = -math.inf


@dataclass(eq=False, slots=True)
class Belief:
    """A site's, or a working copy of one patch of it."""

    options: EstimatorOptions
    true_clocks: bool
    learned: Learned
    placements: Table = field(default_factory=lambda: np.zeros(0, PLACED))
    """Those of one array never overlap."""
    sounds: list[Sound] = field(default_factory=list)
    """Oldest first."""
    ties: Table = field(default_factory=lambda: np.zeros(0, PLACED))
    """A placement at each tie, in the survey's order. Its array is NO_ROW until that has reported."""
    told_sigma_mps: float = 1.0
    """By how much all the sounds' `told_speed_mps` may be wrong alike."""
    lag_sigma_s: float = 0.1
    """By how much the receipts suggest that lags differ."""

    @classmethod
    def first(cls, options: EstimatorOptions, true_clocks: bool) -> "Belief":
        laws = options.reports
        return cls(
            options, true_clocks, Learned(laws.onset_sigma_s, laws.azimuth_sigma_rad, laws.half_range_m)
        )

    def standing(self, time_s: float) -> Mask:
        """Return the placements that hold at a time, which may be infinite."""
        until_s = self.placements["until_s"]
        return np.asarray((self.placements["from_s"] <= time_s) & ((time_s < until_s) | (until_s == np.inf)))

    def rows_at(self, arrays: Ints, time_s: float) -> Ints:
        """Return each array's placement at a time, or NO_ROW."""
        rows = np.flatnonzero(self.standing(time_s))
        owners = self.placements["array"][rows]
        by_array = np.full(max(int(owners.max(initial=0)), int(arrays.max(initial=0))) + 1, NO_ROW)
        by_array[owners] = rows
        return np.asarray(by_array[arrays])

    def num_reported(self) -> Ints:
        """Return how many kept sounds each placement has an unexpected report beside, direct or not."""
        counts = np.zeros(len(self.placements) + 1, np.int64)
        for sound in self.sounds:
            counts[
                self.rows_at(sound.candidates["array"][sound.candidates["log_gain"] > 0], sound.time_s)
            ] += 1
        return counts[:-1]

    def add(self, placements: Table) -> None:
        self.placements = joined(self.placements, placements)

    def ground_m(self, xy_m: Floats) -> Floats:
        """Return a first guess of an array's height at each of (n, 2) points."""
        places_m = self.placements["state"][:, :3]
        if not len(places_m):
            return np.zeros(len(xy_m))
        weights = (cdist(xy_m, places_m[:, :2], "sqeuclidean") + _GROUND_BLUR_M**2) ** -2
        return np.asarray(weights @ places_m[:, 2] / weights.sum(axis=1))

    def wind_variance_mps2(self) -> float:
        """Return the variance of the newest sound's wind along one axis, before any report."""
        variances, shares = _wind_variances_mps2(self.options.priors)
        return float(variances @ self.learned.shares.get("wind", shares))

    def wind_covariance_mps2(self, times_s: Floats, newest_s: float) -> Floats:
        """Return the prior covariance of the wind along one axis among some times."""
        covariances, shares = wind_priors(self.options.priors, times_s, newest_s)
        return np.tensordot(self.learned.shares.get("wind", shares), covariances, 1)


def wind_priors(
    options: PriorOptions, times_s: Floats, newest_s: float
) -> tuple[list[Floats], tuple[float, ...]]:
    """Return the rival covariances of the wind along one axis among some times, and their shares."""
    prevailing, changing, gusts = options.wind_parts
    weather, own = correlation(times_s, options.weather_s), np.eye(len(times_s))
    usual = [sigma**2 * (prevailing + changing * weather + gusts * own) for sigma in options.wind_sigmas_mps]
    risen_mps = options.gale_sigma_mps * np.exp(-(((times_s - newest_s) / options.gale_s) ** 2) / 2)
    gale = np.outer(risen_mps, risen_mps) * ((1 - gusts) * weather + gusts * own)
    shares = np.outer([1 - options.gale_share, options.gale_share], options.wind_shares)
    return usual + [each + gale for each in usual], tuple(shares.ravel())


@cache
def _wind_variances_mps2(options: PriorOptions) -> tuple[Floats, tuple[float, ...]]:
    covariances, shares = wind_priors(options, np.zeros(1), 0.0)
    return np.ravel(covariances), shares


def new_label(placements: Table, column: str, array: int) -> int:
    """Return a `spot` or `link` that no placement has, given all those of the array."""
    labels = placements[column]
    return int(labels[labels >> 32 == array].max(initial=int(array) << 32)) + 1


def stand_at(placements: Table, ties: Table) -> None:
    """Give placements the priors of some ties' spots. A compass is its own array's, so it is left out."""
    for name in ("tie", "prior_m", "prior_sigma_m", "tied_s", "spot"):
        placements[name] = ties[name]


def stand_free(placement: Table, belief: Belief) -> None:
    """Give one placement a spot of its own, with hardly any prior, where its state has it."""
    placement["tie"], placement["prior_sigma_m"] = NO_ROW, belief.options.priors.untied_sigma_m
    placement["tied_s"] = placement["hung_s"] = -np.inf
    placement["prior_m"], placement["compass_rad"] = (*placement["state"][0, :2], np.nan), np.nan
    placement["spot"] = new_label(belief.placements, "spot", int(placement["array"][0]))
