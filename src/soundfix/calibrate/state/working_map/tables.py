"""The rows of a working map: those of a calibration, with the fields that are not published."""

from dataclasses import dataclass, field

import numpy as np
from numpy.typing import ArrayLike

from soundfix.calibrate.solve.problem import NUM_LATENESS_TERMS
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import (
    ARRAY,
    CLOCK,
    PLACEMENT,
    REGION,
    Frame,
)
from soundfix.model.sensing import SIDES
from soundfix.model.tables import extended, joined, recast

# A crystal's rate follows its temperature, by about a part in a million over an hour or so.
# This is the least that is allowed for; the tracker learns whether there is more.
WANDER = 2e-8
SHARED_DRIFT_SIGMA = 7e-6  # crystals of one batch in one weather err alike, and only receipts show it
# A backlog is not expected to be older than this, so clocks that ended before it are forgotten.
CLOCK_MEMORY_S = 30 * 86_400.0

Rows = Ints | Mask | int | slice
"""Any way of choosing rows of a table."""

PLACED = extended(
    PLACEMENT,
    ("id", "i8"),
    ("shown", "?"),  # it has passed `state.gate`
    ("withheld", "?"),  # not published for now, since a larger frame locates the sounds that it hears
    ("awaits_pass", "?"),  # the sounds round it are to be heard again by the frame's next passes
    ("tie_lat_lon", "f8", 2),  # of a tie that agreed with its frame's others
    ("tie_sigma_m", "f8"),  # 0 without one
    ("inherited", "?"),  # from before a restart, and not yet outgrown by the evidence heard since
    ("useful_share", "f8"),  # of its reports, by the linker or its last pass: see `sampling`. 0 if unknown
)
TRACKED = extended(
    CLOCK,
    ("id", "i8"),
    ("updated_array_time_s", "f8"),  # its sigmas include the wander up to here
    ("fresh", "?"),  # one straight line through the passes' window, not yet followed by the tracker
)
WEATHER = extended(
    REGION,
    # These three are for speed, and wind along x and y.
    ("variance", "f8", 3),  # of the estimate
    ("gust_variance", "f8", 3),  # of one sound's air about the region's
    ("gust_information", "f8", 3),
    ("swing", "f8", 3),  # how far the estimate has moved within the life of an epoch
    ("swing_variance", "f8", 3),
)
_LEAST_AIR_SIGMA_MPS = 0.05  # Fits divide by the air's variance, and a filter with none would never learn.
NUM_SYMPTOMS = 5  # a shift along x or y, and a turn about each axis
WATCHED = extended(
    ARRAY,
    ("num_reports", "i8"),  # without heartbeats
    ("since_id", "i8"),  # the first report that its present clock, or the last one, may not fit
    ("since_reports", "i8"),  # `num_reports` at that report
    ("stepped_array_time_s", "f8"),  # no new clock of this boot reaches back beyond a step here; or -inf
    ("boot_id", "i8"),  # the first report of its present boot
    ("due_reports", "i8"),  # it is not examined again before `num_reports` reaches this
    ("review_reports", "i8"),  # when its young placement is to be reviewed; 0 if that is not planned
    ("recheck_reports", "i8"),  # when the place that its new clock took on trust is to be checked; or 0
    ("stray_share", "f8"),  # of its reports, those that no sound explains
    ("misfit", "f8"),  # a cumulative sum of the evidence that it has begun to miss its sounds
    ("symptoms", "f8", NUM_SYMPTOMS),  # fading sums of residuals
    ("symptom_variances", "f8", NUM_SYMPTOMS),
    ("sides", "f8", SIDES),  # the tally of `model.sensing`
    ("temperature_c", "f8"),
    ("temperature_s", "f8"),
    ("last_received_s", "f8"),
    ("first_id", "i8"),
    ("last_id", "i8"),
    ("num_deliveries", "i8"),
)
# These fields say what a row belongs to, what time it covers and what state it is in.
_STATE_FIELDS = frozenset({
    "id", "array", "boot", "placement", "region", "frame", "from_s", "until_s", "from_array_time_s",
    "until_array_time_s", "first_id", "shown", "withheld", "awaits_pass", "inherited", "provisional",
    "unproven", "handling", "fresh", "rough", "fault",
})  # fmt: skip


def write_estimates(table: Table, rows: Rows, estimates: dict[str, ArrayLike]) -> None:
    """Write some fields of some rows. A field that holds a state needs a transition, and is refused."""
    if refused := _STATE_FIELDS.intersection(estimates):
        raise ValueError(f"{sorted(refused)} hold a state, which only a transition may change")
    for name, values in estimates.items():
        table[name][rows] = values


def grown(table: Table, count: int, **values: float) -> Table:
    """Return a table with at least so many rows. New rows are zero but for the fields that are given."""
    if count <= len(table):
        return table
    new = np.zeros(count - len(table), table.dtype)
    for name, value in values.items():
        new[name] = value
    return joined(table, new)


def array_time_s(clocks: Table, site_time_s: Floats | float) -> Floats:
    """Return what some clocks show at these site times."""
    roughly_s = site_time_s + clocks["offset_s"]
    return np.asarray(roughly_s + clocks["drift"] * (roughly_s - clocks["reference_array_time_s"]))


def weather_of(regions: Table) -> Table:
    """Return `WEATHER` rows for `REGION` rows. Half of each stated variance is taken to be the gusts'."""
    weather = recast(regions, WEATHER)
    sigmas_mps = np.column_stack([regions["speed_sigma_mps"], *[regions["wind_sigma_mps"]] * 2])
    weather["variance"] = weather["gust_variance"] = np.maximum(sigmas_mps, _LEAST_AIR_SIGMA_MPS) ** 2 / 2
    return weather


def site_time_s(clocks: Table, array_times_s: Floats | float) -> Floats:
    """Return the site times at which some clocks show these."""
    since_s = array_times_s - clocks["reference_array_time_s"]
    return np.asarray(array_times_s - clocks["offset_s"] - clocks["drift"] * since_s)


@dataclass(slots=True)
class FrameState:
    """A frame, and the state of the work on it."""

    scale_sigma: float
    published: Frame | None = None
    """As last published. None before that, and after its axes have changed."""
    founded_s: float = -np.inf
    assumed: tuple[float, float] | None = None
    """The speed of sound that it was founded with, and that speed's relative error."""
    passes_due: int = 0
    """The passes still to run."""
    window_id: int | None = None
    """The first report that it was linked from, until its first passes end."""
    rough: bool = False
    """It is as the linker left it."""
    seamed: bool = False
    """It has taken in another frame, and the seam is not closed yet."""
    lateness: Floats = field(default_factory=lambda: np.zeros(NUM_LATENESS_TERMS))
    crest_share: float = 0.0
    num_newcomers: int = 0
    """Arrays that joined since the last pass."""
    refined_reports: float = 0.0
    """Its arrays' mean number of reports when it was last refined."""
