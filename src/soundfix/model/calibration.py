"""A calibration: everything that locating needs to know about a site. Immutable once made.

Conventions, stated once:
- A frame is right-handed, in metres, z up. `frame_from_array @ doa` points toward the sound.
- A bearing is anticlockwise from +x, in radians. Only a published ellipse is clockwise from +y.
- Site time is on the service's clock: site_time = array_time - offset - drift * (array_time - reference).

A calibration holds past placements and clocks beside the present ones, so a late report is read with
those of its own time. A report that no `CLOCK` row covers is not used. Rows are only appended or
changed in place between epochs where possible, because epochs are stored as differences.
"""

import math
from dataclasses import dataclass, field, replace
from enum import IntEnum
from typing import Any

import numpy as np

from soundfix.compiler.prefetch import fetch_at
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.jit import compiled, inlined
from soundfix.model.noise import Noise
from soundfix.model.sightings import KEPT_SOUND, LINK_DELAY, SIGHTING, SOLUTION


class State(IntEnum):
    """An array's state. The API's word is the lower-case name."""

    CALIBRATING = 0
    CALIBRATED = 1
    SUSPECT = 2
    SILENT = 3
    UNCONFIRMED = 4
    """It is in use, but too few sounds bear its place out, or it has lately missed those round it."""


class Reason(IntEnum):
    """Why an array is not `calibrated`, or how it has changed, for the operator."""

    NONE = 0
    UNLINKED = 1
    WEAK_GEOMETRY = 2
    REBOOTED = 3
    CLOCK_STEPPED = 4
    MOVED = 5
    TURNED = 6
    RESIDUALS = 7
    SHARED_NAME = 8
    DETACHED = 20
    DOUBLED = 21
    UNEXPLAINED = 22


MAP_FAULTS = (Reason.DETACHED, Reason.DOUBLED, Reason.UNEXPLAINED)
"""The faults of a whole district. Each is also a region's reason, by the same name."""


class Handling(IntEnum):
    """What is known to have been done to a rebooted array, while it has only a stand-in for a clock."""

    NONE = 0
    DOUBTED = 1
    """Nothing is known, so each sound's own bearings must bear its arrays out."""
    UNTOUCHED = 2
    REHUNG = 3
    """It stands where it stood, and faces roughly as it did."""
    TURNED = 4
    """It stands where it stood, but may face any way, so only its times are used."""
    REMEASURED = 5
    """It was turned. Its placement began with the reboot, and has a roughly measured heading."""
    DISPLACED = 6
    """Its bearings refute its placement, and it may have been carried off. Its stand-in is withheld."""


class Refusal(IntEnum):
    """Why the last attempt to place an array, to find its clock or to publish it was declined."""

    NONE = 0
    NO_MATCH = 1
    """Nothing explains its reports much better than chance."""
    FEW_SPOTS = 2
    """The sounds that it matches are too few, or come from too few spots."""
    VAGUE = 3
    """They do not fix its position sharply."""
    UNHEARD = 4
    """It has missed most of the sounds that an array there would hear."""
    RIVAL = 5
    """Another place or clock fits about as well."""
    LOOSE_MAP = 6
    """The map itself may be bent where it stands."""
    UNCHECKED = 7
    """It was matched with a part of the map that was still rough, and waits for the next solve."""
    WHOLE_SECONDS = 8
    """Its times are cut to whole seconds."""
    CLOCK_RESTARTS = 9
    """Its clock starts again every few reports, as if at each wake from sleep."""
    UNPADDED_TIMES = 10
    """The fractions of its times lack their leading zeros, so one report in ten is of no use."""
    TORN_TIMES = 11
    """The seconds and the fractions of its times roll over apart. They are mended by `CLOCK.tear_s`."""


# One row for each array of the roster that the calibrator has seen, by the roster's index.
ARRAY = np.dtype(
    [
        ("state", "i4"),
        ("reason", "i4"),
        ("boot", "i8"),  # the newest
        ("clock", "i4"),  # its present row of Calibration.clocks, or NO_ROW
        ("placement", "i4"),  # its present row of Calibration.placements, or NO_ROW
        ("refusal", "i4"),
        (
            "second_name",
            "?",
        ),  # its device is used under another name; not a Reason, which old nodes must know
        ("state_since_s", "f8"),  # when a node's calibrator found it in this state; 0 if that is not known
    ],
    align=True,
)

SHIFT_BY_SLOPE = 2.7e5
"""This times `lag_slope_sigma_s_per_m` is the sigma in metres of a fix that does not test that slope."""

# A stretch of time in which one array keeps its position and orientation.
PLACEMENT = np.dtype(
    [
        ("array", "i4"),
        ("region", "i4"),  # index into Calibration.regions, which names the frame
        ("from_s", "f8"),  # site time; -inf for an array's first
        ("until_s", "f8"),  # inf while it lasts
        ("position_m", "f8", 3),
        ("frame_from_array", "f8", (3, 3)),
        # Error that this array does not share with its neighbours. It acts like noise on its reports.
        ("position_sigma_m", "f4"),  # on each horizontal axis
        ("height_sigma_m", "f4"),
        ("heading_sigma_rad", "f4"),
        ("tilt_sigma_rad", "f4"),
        # Horizontal error that it shares with them: the map's bending and the ties, with their margin.
        # A fix made here inherits it whole, however many reports it has. `Frame.stretch_sigma` adds to it.
        ("shared_covariance_m2", "f4", (2, 2)),
        ("lag_slope_sigma_s_per_m", "f4"),  # how fast their clocks' errors may grow along each axis, besides
        ("direction_scale", "f4"),  # this array's direction errors over the site's, at equal reliability
        ("range_scale", "f4"),  # how far it hears, over the site's range
        ("clutter_hz", "f4"),  # its reports that belong to no located sound
        ("retrigger_s", "f4", 2),  # the least and greatest gap at which it reports a sound again, or zeros
        ("sensing", "i4"),  # a `measurement.Sensing`: what it measures of a direction
        ("provisional", "?"),  # too few distinct spots have borne it out yet
        ("unproven", "?"),  # its array has rebooted, and nothing has shown that it still stands here
        ("handling", "i1"),  # a Handling, which adds to the sigmas above: see `model.handling`
        # What the calibrator needs to carry on after a restart.
        ("bending_covariance_m2", "f4", (2, 2)),  # the part of the shared error that is the map's bending
        ("num_observations", "i4"),  # the evidence behind it
        ("crest_shift_m", "f4", 2),  # a sigma of how far sound that comes over crests may have moved it
        ("era_shift_m", "f4", 3),  # how far the ties of an earlier time put it from where the newest would
    ],
    align=True,
)

# A stretch of one boot in which the clock runs smoothly and the placement is the same.
# Rows are in any order. Those of one array and boot overlap only round a step. A report's receipt then
# chooses between them: see `ClockIndex.read`.
CLOCK = np.dtype(
    [
        ("array", "i4"),
        ("placement", "i4"),
        ("boot", "i8"),
        ("from_array_time_s", "f8"),  # covers from <= array time < until; either may be infinite
        ("until_array_time_s", "f8"),
        ("reference_array_time_s", "f8"),
        ("offset_s", "f8"),  # the array's clock minus the site's, at the reference
        ("drift", "f8"),  # seconds a second
        # Variance against its neighbours at dt from the reference:
        # offset_sigma² + (drift_sigma * dt)² + wander² * |dt|³ / 3
        ("offset_sigma_s", "f8"),
        ("drift_sigma", "f8"),
        ("wander", "f8"),  # random walk of the drift, per root second
        ("first_id", "i8"),  # of a backlog that another row covers too, it takes no report before this one
        ("rough", "?"),  # it rests on receipts alone, and a clock from sounds will replace it whole
        ("tear_s", "f4"),  # how long before its seconds its fraction rolls over: see `mended_s`
    ],
    align=True,
)

# The part of a frame that one worker owns, and the air over it. Sound leaving along the unit
# vector d travels at speed + wind · d.
REGION = np.dtype(
    [
        ("number", "i4"),  # published as "r<number>"; steady from epoch to epoch
        ("frame", "i4"),  # index into Calibration.frames
        ("speed_mps", "f8"),  # in the frame's own metres
        ("wind_mps", "f8", 2),
        ("air_time_s", "f8"),  # the site time of that estimate; it grows stale on either side
        ("speed_sigma_mps", "f8"),  # against the frame's metres, so without the frame's unknown scale
        ("wind_sigma_mps", "f8"),
        ("fault", "i4"),  # a Reason, while the calibrator has taken arrays here out of use for it
    ],
    align=True,
)

# Something that happened to an array. Rows are in any order, and only its newest few of each kind are kept.
CHANGE = np.dtype(
    [
        ("number", "i8"),  # unique in the site; a calibrator's own rise as it records them
        ("array", "i4"),
        ("what", "i4"),  # a Reason: REBOOTED, CLOCK_STEPPED, MOVED, TURNED or SHARED_NAME
        ("time_s", "f8"),  # site time
        ("first_id", "i8"),  # the first report after it; NO_ROW if it was too slight to spoil any
        ("step_s", "f8"),  # how far forward its clock went
        ("moved_m", "f4"),  # on the level
        ("turned_rad", "f4"),
    ],
    align=True,
)

# A time in which an array left one place for another, at a moment that nothing shows. Oldest first.
GAP = np.dtype(
    [
        ("array", "i4"),
        ("from_s", "f8"),  # site time of the last sound that bore out the old place
        ("until_s", "f8"),  # and of the first that bore out the new; inf while there is none
        ("rebooted_s", "f8"),  # its last reboot before that; or -inf
    ],
    align=True,
)

# An array whose reports steadily take longer or less long than the site's usual ones. In order of array.
LAG = np.dtype([("array", "i4"), ("delay_s", "f4")], align=True)

# An array whose clock has been set by receipts since the last sound that bore its placement out.
UNHEARD = np.dtype([("array", "i4"), ("since_s", "f8")], align=True)

# A tie that is in use or was set aside. One that still waits for a map, or for a second tie, has no row.
JUDGED_TIE = np.dtype(
    [
        ("array", "i4"),
        ("rejection", "i4"),  # index into Calibration.rejected_ties; NO_ROW if it is in use
        ("lat", "f8"),
        ("lon", "f8"),
        ("accuracy_m", "f8"),
        ("time_s", "f8"),  # -inf without one
    ],
    align=True,
)

# A place that a map from ties has borrowed and may not use for now, or one of the ties that those rest on.
LAPSED_LOAN = np.dtype(
    [
        ("array", "i4"),
        ("is_place", "?"),
        ("lat", "f8"),
        ("lon", "f8"),
        ("accuracy_m", "f8"),
        ("heading_deg", "f8"),  # NaN without one
        ("from_s", "f8"),
        ("until_s", "f8"),
    ],
    align=True,
)

NO_ROW = -1
EVERY_BOOT = 2**63 - 1
"""The boot of an array whose clock runs on from boot to boot. A clock with this boot reads any."""
PROVISIONAL_SIGMA_M = 122.0
"""`Frame.provisional_sigma_m` for a map from sounds, which gives an ellipse of 300 m. A few sounds can fit a
wrong place anywhere among an array's neighbours, and about one array in 65,000 is first placed 175 m out."""
MIRROR = np.array([1.0, -1.0, 1.0])
"""Factors on x, y and z that turn left-handed axes into right-handed ones."""
UNKNOWN_HEADING_RAD = math.pi
"""A placement with this `heading_sigma_rad` has no known orientation, so its directions are not used."""
_TURNED = int(Handling.TURNED)
FRAME_LETTER, SURVEY_LETTER, REGION_LETTER = "f", "s", "r"
"""A name is one of these and a number."""
# No report comes before its sound, so a reading that is early counts as this many times as far out as one
# that is late. It is not ruled out, because site time may be a little ahead of the service's.
_EARLY_PENALTY = 20.0
_EARLY_S = 3.0  # a report from before a row's first, which by it came this long before its sound, is not its
_BACKLOG_S = 12.0  # of a report that is later than this, the receipt says less than the order of delivery


@dataclass(frozen=True, slots=True)
class Frame:
    """A map whose arrays are linked by sounds. It gets a new name whenever its axes change."""

    name: str
    origin_lat_lon: tuple[float, float] | None = None
    """Set once tied: x and y are then east and north in `model.earth`'s projection about this point."""
    scale_sigma: float = 0.0
    """The relative error of its metres before ties, as far as it can be measured."""
    tie_scale: float = 1.0
    """By how much the ties stretched it."""
    stretch_sigma: float = 0.0
    """The error of scale that its placements' covariances leave out. It moves a point along its own line
    from `middle_m`, so it is worked out where each fix stands."""
    middle_m: tuple[float, float] = (0.0, 0.0)
    tie_tilt: tuple[float, float] = (0.0, 0.0)
    """How far the ties leaned it, to the east and to the north, for each metre of height."""
    mirrored: bool = False
    """It is tied, and its arrays' axes are left-handed. Each `frame_from_array` is then a reflection."""
    founded_s: float = -math.inf
    """When it was linked. A calibrator that restarts treats a young frame as it did before."""
    air_lasts_s: float = 0.0
    """Its regions' sigmas already cover the air's changes for so long on either side of `air_time_s`."""
    unconfirmed: bool = False
    """Its ties do not show where it now lies: most arrays were rehung since, or the newest ties put it
    elsewhere and nobody has said why, or it has too few of the site's ties to show a wrong one."""
    z_unsure: bool = False
    """Its arrays are flat, so its hills may really be hollows."""
    ties_unchecked: bool = False
    """Its ties are two, or stand in a line. They would fit as well if one were far out, or all mirrored."""
    by_receipts: bool = False
    """Its clocks rest on receipts. Their stated errors outweigh a report's own, and need no margin."""
    reflected_origin_lat_lon: tuple[float, float] | None = None
    """Of an untied map that was laid out from the reflection of mirrored ties. It is no real place."""
    num_joins: int = 0
    """Of a stitched frame: how often it has taken in another published frame, and kept its own axes."""
    surveyed_regions: tuple[int, ...] = ()
    """Of a stitched frame from sounds: the numbers of the regions whose districts have maps from ties.
    `air_lasts_s` and `by_receipts` then speak of those regions alone."""
    provisional_sigma_m: float = 50.0
    """What a provisional placement adds to its own ellipse. A fix does not inherit it, since the reports of
    an array that is far out misfit, and count for little."""
    from_ties: bool | None = None
    """Whether the estimator keeps it now. None if the letter of its name says so, as it did at first."""

    def named(self, name: str) -> "Frame":
        """Return the frame under a name that it inherits, whichever way that one's map was kept."""
        return replace(self, name=name, from_ties=self.is_surveyed)

    def in_region(self, number: int) -> "Frame":
        """Return the frame as it holds in one of its regions."""
        if not self.surveyed_regions or number in self.surveyed_regions:
            return self
        return replace(self, surveyed_regions=(), air_lasts_s=0.0, by_receipts=False)

    @property
    def is_surveyed(self) -> bool:
        """Whether a survey gave its placements, or some of them, and not sounds."""
        from_ties = self.name.startswith(SURVEY_LETTER) if self.from_ties is None else self.from_ties
        return from_ties or bool(self.surveyed_regions)


@dataclass(frozen=True, slots=True, eq=False)
class Calibration:
    """The content of one epoch. The default is epoch 0, in which nothing is known."""

    frames: tuple[Frame, ...] = ()
    regions: Table = field(default_factory=lambda: np.zeros(0, REGION))
    arrays: Table = field(default_factory=lambda: np.zeros(0, ARRAY))
    placements: Table = field(default_factory=lambda: np.zeros(0, PLACEMENT))
    clocks: Table = field(default_factory=lambda: np.zeros(0, CLOCK))
    noise: Noise = field(default_factory=Noise)
    rejected_ties: tuple[tuple[int, str], ...] = ()
    """The array and the cause, for each tie that was set aside."""
    changes: Table = field(default_factory=lambda: np.zeros(0, CHANGE))
    gaps: Table = field(default_factory=lambda: np.zeros(0, GAP))
    last_numbers: dict[str, int] = field(default_factory=dict)
    """By the letter that frames' and regions' names begin with, the highest number ever given."""
    strayed_m: dict[str, float] = field(default_factory=dict)
    """By frame: how far it has ever been from where it was first published, if that is more than a little."""
    ties: Table = field(default_factory=lambda: np.zeros(0, JUDGED_TIE))
    unheard: Table = field(default_factory=lambda: np.zeros(0, UNHEARD))
    radio_delays_s: tuple[float, ...] = ()
    """Quantiles of the radio's delay, once they are known. A quiet site could not learn them again."""
    lags: Table = field(default_factory=lambda: np.zeros(0, LAG))
    lapsed_loans: Table = field(default_factory=lambda: np.zeros(0, LAPSED_LOAN))
    proven_lag: tuple[float, float] | None = None
    """When all reports last became late alike and were proven not to owe it to the link, and by how much."""
    kept_sounds: Table = field(default_factory=lambda: np.zeros(0, KEPT_SOUND))
    sightings: Table = field(default_factory=lambda: np.zeros(0, SIGHTING))
    link_delays: Table = field(default_factory=lambda: np.zeros(0, LINK_DELAY))
    solutions: Table = field(default_factory=lambda: np.zeros(0, SOLUTION))
    moves_found_s: dict[int, float] = field(default_factory=dict)
    """By its number in `changes`: when a move or a turn was first published, if that is known."""
    forgotten: tuple[str, ...] = ()
    """The ids of the withdrawals whose places have been forgotten."""


def frames_of_regions(calibration: Calibration) -> list[Frame]:
    """Return each region's frame, as it holds in that region."""
    regions = calibration.regions[["frame", "number"]].tolist()
    return [calibration.frames[row].in_region(number) for row, number in regions]


def last_numbers(calibration: Calibration) -> dict[str, int]:
    """Return `Calibration.last_numbers` with its own names counted, which is all that an old epoch knows."""
    numbers = dict.fromkeys((FRAME_LETTER, SURVEY_LETTER, REGION_LETTER), 0) | calibration.last_numbers
    names = [(frame.name[0], int(frame.name[1:])) for frame in calibration.frames if frame.name[1:].isdigit()]
    for letter, number in [*names, (REGION_LETTER, int(calibration.regions["number"].max(initial=0)))]:
        numbers[letter] = max(numbers.get(letter, 0), number)
    return numbers


@inlined
def has_heading(placements: Any) -> Any:
    """Return whether it is known which way a `PLACEMENT` row faces, or each of a table of them."""
    return (placements["heading_sigma_rad"] < UNKNOWN_HEADING_RAD / 2) & (placements["handling"] != _TURNED)


def are_mirrored(placements: Table) -> Mask:
    """Return which `PLACEMENT` rows are reflections, because their arrays' axes are left-handed."""
    return np.asarray(np.linalg.det(placements["frame_from_array"]) < 0)


def position_covariance_m2(calibration: Calibration, placements: Table) -> Floats:
    """Return (n, 2, 2): the whole horizontal error of some of a calibration's `PLACEMENT` rows."""
    frame = calibration.regions["frame"][placements["region"]]
    sigma = np.array([each.stretch_sigma for each in calibration.frames])[frame]
    middle_m = np.reshape([each.middle_m for each in calibration.frames], (-1, 2))[frame]
    stretch_m = sigma[:, None] * (placements["position_m"][:, :2] - middle_m)
    doubt_m = np.array([each.provisional_sigma_m for each in calibration.frames])[frame]
    doubt_m *= placements["provisional"]
    own_m2 = np.hypot(placements["position_sigma_m"], doubt_m)[:, None, None] ** 2 * np.eye(2)
    return np.asarray(
        placements["shared_covariance_m2"] + own_m2 + stretch_m[:, :, None] * stretch_m[:, None]
    )


def clock_sigma_s(clocks: Table, array_time_s: Floats) -> Floats:
    """Return each `CLOCK` row's error against its neighbours, at one time for each."""
    since_s = np.abs(array_time_s - clocks["reference_array_time_s"])
    variance = clocks["offset_sigma_s"] ** 2 + (clocks["drift_sigma"] * since_s) ** 2
    return np.asarray(np.sqrt(variance + clocks["wander"] ** 2 * since_s**3 / 3))


@inlined
def mended_s(array_time_s: Any, tear_s: Any) -> Any:
    """Return the time with the same fraction that lies within a second after its own seconds plus a tear.

    A whole second is left as it is, since it may never have had a fraction.
    """
    fraction = array_time_s % 1
    return array_time_s + np.ceil(tear_s - fraction) * (fraction != 0)


_AHEAD, _CLOCK_END = 8, CLOCK.itemsize - 1


class ClockIndex:
    """Finds the clock that covers each report. Build one for each calibration."""

    def __init__(self, clocks: Table) -> None:
        self.clocks = clocks
        self.order = np.argsort(clocks["array"], kind="stable")
        """Rows of array a are order[starts[a]:starts[a + 1]]."""
        self.starts = np.concatenate([[0], np.cumsum(np.bincount(clocks["array"]))])

    def read(self, reports: Table) -> tuple[Ints, Floats]:
        """Return each report's clock row and site time; NO_ROW and NaN where none covers it.

        A clock that has stepped back shows some times twice. Of two rows that cover a report, the one is
        taken by which its receipt is most plausible; in a backlog, the one that `first_id` says.
        """
        return _read_clocks(reports, self.clocks, self.order, self.starts)


@compiled
def _read_clocks(reports: Table, clocks: Table, order: Ints, starts: Ints) -> tuple[Ints, Floats]:
    rows = np.full(len(reports), NO_ROW, np.int64)
    site_time_s = np.full(len(reports), np.nan)
    for i in range(len(reports)):
        # A large site's clocks have left the cache since they were last read.
        coming = reports[min(i + _AHEAD, len(reports) - 1)]["array"]
        if coming < len(starts) and starts[coming] < len(order):
            fetch_at(clocks[order[starts[coming]]], 0)
            fetch_at(clocks[order[starts[coming]]], _CLOCK_END)
        array, shown_s = reports[i]["array"], reports[i]["array_time_s"]
        if array + 1 >= len(starts):
            continue
        least_s = np.inf
        for k in range(starts[array], starts[array + 1]):
            clock = clocks[order[k]]
            time_s = mended_s(shown_s, clock["tear_s"]) if clock["tear_s"] else shown_s
            covers = clock["from_array_time_s"] <= time_s < clock["until_array_time_s"]
            if covers and (clock["boot"] == reports[i]["boot"] or clock["boot"] == EVERY_BOOT):
                since_s = time_s - clock["reference_array_time_s"]
                read_s = time_s - clock["offset_s"] - clock["drift"] * since_s
                delay_s = reports[i]["received_s"] - read_s
                out_s = max(delay_s, -_EARLY_PENALTY * delay_s)
                if delay_s < -_EARLY_S and reports[i]["id"] < clock["first_id"]:
                    continue
                if delay_s > _BACKLOG_S and reports[i]["id"] < clock["first_id"]:
                    out_s = np.inf
                if rows[i] == NO_ROW or out_s <= least_s:
                    rows[i], site_time_s[i], least_s = order[k], read_s, out_s
    return rows, site_time_s


def are_unconfirmed(arrays: Table) -> Mask:
    """Return the `ARRAY` rows that are `unconfirmed`, or were while they still sent and are now `silent`."""
    was = (arrays["state"] == State.SILENT) & (arrays["refusal"] == Refusal.UNHEARD)
    return np.asarray(was | (arrays["state"] == State.UNCONFIRMED))
