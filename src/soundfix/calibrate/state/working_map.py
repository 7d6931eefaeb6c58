"""The calibrator's working map: a calibration that can be changed, and what it has not published yet.

Invariants:
- Coordinates are untied. Ties give axes only on the way out, and a solve takes only shape from them.
- `shared_covariance_m2` is zero here, since an error that neighbours share does not show in residuals.
- Placement and clock rows have rising `id`s, which outlive their row numbers.
- Rows of `frame_states` and `regions` are never removed, though they may be left with no placements.
- A placement that its array has left is ended and kept, and the next one begins no sooner. Only one that was
  never right is dropped. So a frame may hold ended placements alone: it is still published, for its sounds.
- An array's present clock, if it has one, belongs to its present placement and its newest boot.
"""

from dataclasses import dataclass, field, replace

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.clocks.receipts.one_report_clocks import are_pins
from soundfix.calibrate.clocks.receipts.radio import Radio
from soundfix.calibrate.solve.partition import NEW, partition
from soundfix.calibrate.solve.problem import NUM_LATENESS_TERMS
from soundfix.calibrate.state.changes import ChangeLog
from soundfix.calibrate.state.gaps import Gaps, last_reboots_s
from soundfix.calibrate.state.sim3 import Sim3, tying_of
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import (
    ARRAY,
    CLOCK,
    NO_ROW,
    PLACEMENT,
    REGION,
    REGION_LETTER,
    Calibration,
    Frame,
    Reason,
    Refusal,
    last_numbers,
)
from soundfix.model.report import REPORT
from soundfix.model.sensing import SIDES, judge_sensing
from soundfix.model.tables import extended, joined, recast, renumbering

# A crystal's rate follows its temperature, by about a part in a million over an hour or so.
# This is the least that is allowed for; the tracker learns whether there is more.
WANDER = 2e-8
SHARED_DRIFT_SIGMA = 7e-6  # crystals of one batch in one weather err alike, and only receipts show it
# A backlog is not expected to be older than this, so clocks that ended before it are forgotten.
CLOCK_MEMORY_S = 30 * 86_400.0
_FRAMES_APART_M = 1e7  # wider than any site
# A filter that resumed with no uncertainty would never learn, be it a clock's or the air's.
_LEAST_CLOCK_SIGMAS = {"offset_sigma_s": 1e-5, "drift_sigma": 1e-9, "wander": WANDER}
_LEAST_AIR_SIGMA_MPS = 0.05
_FIRST_STRAY_SHARE = 0.5  # amid the range of real arrays

PLACED = extended(
    PLACEMENT,
    ("id", "i8"),
    ("shown", "?"),  # it has passed `state.gate`
    ("withheld", "?"),  # not published for now, since a larger frame locates the sounds that it hears
    ("unsurveyed", "?"),  # the sounds round it are to be heard again by the frame's next passes
    ("tie_lat_lon", "f8", 2),  # of a tie that agreed with its frame's others
    ("tie_sigma_m", "f8"),  # 0 without one
    ("inherited", "?"),  # from before a restart, and not yet outgrown by the evidence heard since
)
TRACKED = extended(
    CLOCK,
    ("id", "i8"),
    ("updated_array_time_s", "f8"),  # its sigmas include the wander up to here
    ("fresh", "?"),  # one straight line through a survey's window, not yet followed by the tracker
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


def array_time_s(clocks: Table, site_time_s: Floats | float) -> Floats:
    """Return what some clocks show at these site times."""
    roughly_s = site_time_s + clocks["offset_s"]
    return np.asarray(roughly_s + clocks["drift"] * (roughly_s - clocks["reference_array_time_s"]))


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
    """Survey passes still to run."""
    window_id: int | None = None
    """The first report that it was linked from, until its first survey ends."""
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


@dataclass(slots=True)
class WorkingMap:
    """Every array, placement, clock, region and frame."""

    calibration: Calibration = field(default_factory=Calibration)
    """Holds the noise laws."""
    frame_states: list[FrameState] = field(default_factory=list)
    regions: Table = field(default_factory=lambda: np.zeros(0, WEATHER))
    arrays: Table = field(default_factory=lambda: np.zeros(0, WATCHED))
    placements: Table = field(default_factory=lambda: np.zeros(0, PLACED))
    clocks: Table = field(default_factory=lambda: np.zeros(0, TRACKED))
    radio: Radio = field(default_factory=Radio)
    changes: ChangeLog = field(default_factory=ChangeLog)
    gaps: Gaps = field(default_factory=Gaps)
    next_id: int = 0
    last_region: int = 0

    @classmethod
    def resume(cls, previous: Calibration) -> "WorkingMap":
        """Carry on from a published calibration."""
        working_map = cls(Calibration(noise=previous.noise), changes=ChangeLog(previous.changes))
        working_map.gaps, working_map.last_region = Gaps(previous.gaps), last_numbers(previous)[REGION_LETTER]
        working_map.radio = Radio(previous.radio_delays_s, previous.proven_lag)
        working_map.frame_states = [
            FrameState(frame.scale_sigma, frame, frame.founded_s) for frame in previous.frames
        ]
        working_map.regions = recast(previous.regions, WEATHER)
        sigmas_mps = np.column_stack(
            [previous.regions["speed_sigma_mps"], *[previous.regions["wind_sigma_mps"]] * 2]
        )
        working_map.regions["variance"] = working_map.regions["gust_variance"] = (
            np.maximum(sigmas_mps, _LEAST_AIR_SIGMA_MPS) ** 2 / 2
        )
        working_map.know_arrays(len(previous.arrays))
        for name in ARRAY.names or ():
            working_map.arrays[name] = previous.arrays[name]
        reboots = previous.changes[previous.changes["what"] == Reason.REBOOTED]
        np.maximum.at(working_map.arrays["boot_id"], reboots["array"], reboots["first_id"])
        working_map.placements, working_map.clocks = (
            recast(previous.placements, PLACED),
            recast(previous.clocks, TRACKED),
        )
        working_map.placements["id"], working_map.clocks["id"] = (
            np.arange(len(working_map.placements)),
            np.arange(len(working_map.clocks)),
        )
        working_map.next_id = max(len(working_map.placements), len(working_map.clocks))
        working_map.follow_links()
        working_map.radio.links.resume(previous.lags, working_map.radio.usual_s)
        working_map.placements["position_m"] -= working_map.placements["era_shift_m"]
        working_map.placements["shared_covariance_m2"] = working_map.placements["era_shift_m"] = 0
        working_map.placements["shown"] = working_map.placements["inherited"] = True
        working_map.clocks["updated_array_time_s"] = working_map.clocks["reference_array_time_s"]
        timed = working_map.clocks[~working_map.clocks["rough"]]
        heard_s = np.minimum(timed["reference_array_time_s"], timed["until_array_time_s"])
        working_map.gaps.confirm(timed["array"], site_time_s(timed, heard_s))
        working_map.gaps.doubt(previous.unheard["array"], previous.unheard["since_s"])
        for name, least in _LEAST_CLOCK_SIGMAS.items():
            working_map.clocks[name] = np.maximum(working_map.clocks[name], least)
        for index, frame in enumerate(previous.frames):
            working_map.transform(index, tying_of(frame).inverse())
        return working_map

    def follow_links(self) -> None:
        rows = self.arrays["clock"]
        self.radio.links.follow_clocks(len(rows), self.clocks.take(rows[rows != NO_ROW]))

    def snapshot(self) -> Calibration:
        """Return everything, shown or not, row for row."""
        return replace(
            self.calibration,
            frames=tuple(Frame(str(index)) for index in range(len(self.frame_states))),
            regions=recast(self.regions, REGION),
            arrays=recast(self.arrays, ARRAY),
            placements=recast(self.placements, PLACEMENT),
            clocks=recast(self.clocks, CLOCK),
        )

    def know_arrays(self, count: int) -> None:
        """Make sure that there is a row for each of `count` arrays."""
        if count > len(self.arrays):
            new = np.zeros(count - len(self.arrays), WATCHED)
            new["clock"] = new["placement"] = new["boot"] = NO_ROW
            new["stepped_array_time_s"] = -np.inf
            new["reason"], new["temperature_c"], new["stray_share"] = (
                Reason.UNLINKED,
                np.nan,
                _FIRST_STRAY_SHARE,
            )
            self.arrays = joined(self.arrays, new)
            self.gaps.know_arrays(count)

    def frame_of_placements(self) -> Ints:
        return np.asarray(self.regions["frame"][self.placements["region"]], np.int64)

    def frame_of_arrays(self) -> Ints:
        """Return the frame of each array's present placement, or NO_ROW."""
        return np.asarray(np.append(self.frame_of_placements(), NO_ROW)[self.arrays["placement"]])

    def members(self, frame: int) -> Ints:
        """Return the rows of a frame's present placements."""
        return np.asarray(self.arrays["placement"][self.frame_of_arrays() == frame], np.int64)

    def frames(self) -> list[int]:
        """Return the frames that have arrays, largest first."""
        sizes = np.bincount(self.frame_of_arrays() + 1, minlength=1)[1:]
        return [frame for frame in np.argsort(-sizes, kind="stable").tolist() if sizes[frame]]

    def speed_mps(self, frame: int) -> float:
        """Return the present speed of sound over a frame, in its own metres."""
        return float(self.regions["speed_mps"][self.placements["region"][self.members(frame)]].mean())

    def mean_reports(self, frame: int) -> float:
        """Return how many reports a frame's arrays have sent each."""
        return float(self.arrays["num_reports"][self.frame_of_arrays() == frame].mean())

    @property
    def half_range_m(self) -> float:
        """The range at which half the arrays hear the loudest kind of sound."""
        return float(self.calibration.noise.half_range_m.max())

    def add_frame(self, frame_state: FrameState, air: Table) -> int:
        """Start a frame with one region, given as a `WEATHER` row, and return that region's row."""
        self.frame_states.append(frame_state)
        air["frame"] = len(self.frame_states) - 1
        return self._add_region(air)

    def place(self, placements: Table) -> None:
        """Make `PLACED` rows their arrays' present placements, as yet without clocks.

        A `from_s` is that of the first sound heard there, or -inf for as early as the array's past allows.
        """
        placements["id"], arrays = self._new_ids(len(placements)), placements["array"]
        placements["unsurveyed"] = placements["provisional"] = True
        old, dated = self.arrays["placement"][arrays], placements["from_s"] > -np.inf
        self.placements["until_s"][old[old != NO_ROW]] = placements["from_s"][old != NO_ROW]
        self.gaps.doubt(arrays[dated], placements["from_s"][dated])
        self.gaps.open(arrays[old != NO_ROW])
        heard_s = np.where(dated, placements["from_s"], self.arrays["last_received_s"][arrays])
        free_s = self.gaps.newest_since_s()
        np.maximum.at(free_s, self.placements["array"], self.placements["until_s"])
        placements["from_s"] = np.maximum(placements["from_s"], free_s[arrays])
        self.gaps.close(arrays, heard_s, self.changes.table)
        self.arrays["placement"][placements["array"]] = len(self.placements) + np.arange(len(placements))
        self.arrays["clock"][placements["array"]] = NO_ROW
        self.placements = joined(self.placements, placements)
        self.note_sensing(placements["array"])

    def note_sensing(self, arrays: Ints) -> None:
        """Give these arrays' present placements what the arrays have been seen to measure."""
        arrays = arrays[self.arrays["placement"][arrays] != NO_ROW]
        rows, sensing = self.arrays["placement"][arrays], self.placements["sensing"]
        sensing[rows] = judge_sensing(self.arrays["sides"][arrays], sensing[rows])

    def start_clocks(self, clocks: Table) -> None:
        """Add open-ended `TRACKED` rows, for their arrays' present placements and boots."""
        arrays = clocks["array"]
        replaced = np.flatnonzero(self.stand_ins() & np.isin(self.clocks["array"], arrays))
        self.arrays["clock"][arrays] = len(self.clocks) + np.arange(len(clocks))
        self.arrays["reason"][arrays] = Reason.NONE
        self.arrays["refusal"][arrays] *= ~self.placements["shown"][self.arrays["placement"][arrays]]
        self.clocks = joined(self.clocks, self._opened(clocks))
        self.void_clocks(replaced)
        self.clear_watch(arrays)

    def withdraw_clocks(
        self, arrays: Ints, until_s: Floats | float, since_ids: Ints | int, unfit: Table, reason: Reason
    ) -> None:
        """End some arrays' present clocks at these site times, so that new ones are sought.

        The search uses each array's reports from its `since_ids` on. `unfit` holds at least those reports.
        """
        rows = self.arrays["clock"][arrays]
        clocks = self.clocks[rows]
        self.clocks["until_array_time_s"][rows] = array_time_s(clocks, until_s).clip(
            clocks["from_array_time_s"]
        )
        self.arrays["clock"][arrays], self.arrays["reason"][arrays] = NO_ROW, reason
        self.gaps.doubt(arrays, until_s)
        self.begin_again(arrays, since_ids, unfit)

    def unplace(self, arrays: Ints, until_s: float, since_id: int, reason: Reason) -> None:
        """End these arrays' placements and clocks. New ones are sought by their reports from this id on."""
        watched, none = self.arrays, np.zeros(0, REPORT)
        self.withdraw_clocks(arrays[watched["clock"][arrays] != NO_ROW], until_s, since_id, none, reason)
        self.gaps.doubt(arrays, until_s)
        self.vacate(arrays, reason)
        self.begin_again(arrays, since_id, none)

    def vacate(self, arrays: Ints, reason: Reason = Reason.UNLINKED) -> None:
        """End the placements of some arrays that lack clocks, each where its last clock ends."""
        self.void_clocks(np.flatnonzero(self.stand_ins() & np.isin(self.clocks["array"], arrays)))
        rows = self.arrays["placement"][arrays]
        rows = rows[rows != NO_ROW]
        until_s, clocks = self.gaps.heard_s.copy(), self.clocks[np.isin(self.clocks["placement"], rows)]
        clocks = clocks[(clocks["until_array_time_s"] < np.inf) & ~clocks["rough"]]
        np.maximum.at(until_s, clocks["array"], site_time_s(clocks, clocks["until_array_time_s"]))
        ended = self.placements[rows]
        self.placements["until_s"][rows] = np.maximum(until_s[ended["array"]], ended["from_s"])
        self.gaps.open(ended["array"])
        self.arrays["placement"][arrays], self.arrays["reason"][arrays] = NO_ROW, reason

    def reinstate(self, array: int) -> None:
        """Give an array back the placement that it last left, if that was shown, to go on or be succeeded."""
        for row in np.flatnonzero(self.placements["array"] == array)[-1:]:
            if self.placements["shown"][row]:
                self.placements["until_s"][row], self.arrays["placement"][array] = np.inf, row
                self.gaps.cancel(array)

    def confine_clocks(self) -> None:
        """Keep a new placement's clock from reading what its array reported from the place before."""
        clocks, from_s = self.clocks, self.placements["from_s"][self.clocks["placement"]]
        same_boot = last_reboots_s(self.changes.table, len(self.arrays)) <= self.gaps.newest_since_s()
        rows = (clocks["from_array_time_s"] == -np.inf) & (from_s > -np.inf) & same_boot[clocks["array"]]
        clocks["from_array_time_s"][rows] = array_time_s(clocks[rows], from_s[rows])

    def begin_again(self, arrays: Ints, since_ids: Ints | int, reports: Table) -> None:
        """Have some arrays that lack clocks sought by their reports from these ids on, among `reports`."""
        watched = self.arrays
        watched["since_id"][arrays], watched["review_reports"][arrays] = since_ids, 0
        since = reports["array"][reports["id"] >= watched["since_id"][reports["array"]]]
        num_since = np.bincount(since, minlength=len(watched))
        watched["since_reports"][arrays] = watched["num_reports"][arrays] - num_since[arrays]
        self.clear_watch(arrays)

    def note_steps(self, arrays: Ints, array_times_s: Floats) -> None:
        """Keep these arrays' next clocks from reaching back beyond the times at which they stepped."""
        self.arrays["stepped_array_time_s"][arrays] = array_times_s

    def note_refusal(self, array: int, refusal: Refusal, reason: Reason | None = None) -> None:
        """Note why a search for an array was declined, and perhaps what that shows of it."""
        self.arrays["refusal"][array] = refusal
        if reason is not None:
            self.arrays["reason"][array] = reason

    def show(self, rows: Ints, shown: Mask, refusals: Ints) -> None:
        """Note what `state.gate` has decided of some placements."""
        self.placements["shown"][rows], arrays = shown, self.placements["array"][rows]
        present = self.arrays["placement"][arrays] == rows
        self.arrays["refusal"][arrays[present]] = np.where(shown, Refusal.NONE, refusals)[present]

    def stand_ins(self) -> Mask:
        """Return the clock rows that only stand in for a present one: see `mending.stand_in`."""
        arrays = self.clocks["array"]
        untimed = (self.arrays["clock"][arrays] == NO_ROW) & (
            self.arrays["boot"][arrays] == self.clocks["boot"]
        )
        return np.asarray(untimed & (self.clocks["until_array_time_s"] == np.inf))

    def set_stand_ins(self, clocks: Table) -> None:
        """Make `TRACKED` rows their arrays' stand-ins, in the rows of any that they have already."""
        known = np.flatnonzero(self.stand_ins() & np.isin(self.clocks["array"], clocks["array"]))
        rows = np.full(len(self.arrays), NO_ROW)
        rows[self.clocks["array"][known]] = known
        rows = rows[self._opened(clocks)["array"]]
        self.clocks[rows[rows != NO_ROW]] = clocks[rows != NO_ROW]
        self.clocks = joined(self.clocks, clocks[rows == NO_ROW])

    def add_clocks(self, clocks: Table) -> None:
        """Add `TRACKED` rows for runs that have ended."""
        clocks["id"] = self._new_ids(len(clocks))
        self.clocks = joined(self.clocks, clocks)

    def void_clocks(self, rows: Ints) -> None:
        """Make some clock rows cover nothing."""
        for name in ("from_array_time_s", "until_array_time_s"):
            self.clocks[name][rows] = self.clocks["reference_array_time_s"][rows]

    def clear_watch(self, arrays: Ints | int) -> None:
        """Forget the signs that these arrays have changed."""
        for name in ("misfit", "symptoms", "symptom_variances", "due_reports"):
            self.arrays[name][arrays] = 0

    def drop(self, placements: Mask, now_s: float) -> None:
        """Remove these placements with their clocks, and any clocks that ended long ago."""
        self.gaps.reopen(self.placements[placements & (self.placements["until_s"] == np.inf)])
        present = np.zeros(len(self.clocks) + 1, bool)
        present[self.arrays["clock"]] = True
        last_heard_s = self.clocks["updated_array_time_s"] - self.clocks["offset_s"]
        kept = present[:-1] | are_pins(self.clocks) | (last_heard_s > now_s - CLOCK_MEMORY_S)
        kept &= ~placements[self.clocks["placement"]]
        new_placement, new_clock = renumbering(~placements), renumbering(kept)
        self.placements, self.clocks = self.placements[~placements], self.clocks[kept]
        self.clocks["placement"] = new_placement[self.clocks["placement"]]
        self.arrays["placement"] = new_placement[self.arrays["placement"]]
        self.arrays["clock"] = new_clock[self.arrays["clock"]]
        dropped = self.arrays["placement"] == NO_ROW
        self.arrays["reason"][dropped] = Reason.UNLINKED

    def transform(self, frame: int, change: Sim3) -> None:
        """Move a frame's placements and its air."""
        rows = self.frame_of_placements() == frame
        self.placements[rows] = change.placements(self.placements[rows])
        rows = self.regions["frame"] == frame
        self.regions[rows] = change.air(self.regions[rows])

    def shift_time(self, frame: int, shift_s: float) -> None:
        """Add to the site time of everything in a frame."""
        rows = self.frame_of_placements() == frame
        self.clocks["offset_s"][rows[self.clocks["placement"]]] -= shift_s
        self.placements["from_s"][rows] += shift_s
        self.placements["until_s"][rows] += shift_s
        self.regions["air_time_s"][self.regions["frame"] == frame] += shift_s

    def regroup(self, frame: int, anew: bool = False) -> None:
        """Split the frame's regions that have grown too large, or cut the whole frame `anew`."""
        rows = np.flatnonzero(self.frame_of_placements() == frame)
        before = self.placements["region"][rows]
        after = partition(self.placements["position_m"][rows], np.full(len(rows), NEW) if anew else before)
        for label in np.unique(after) if anew else np.setdiff1d(after, before):
            parent = np.bincount(before[after == label]).argmax()
            self.placements["region"][rows[after == label]] = self._add_region(self.regions[[parent]])

    def nearest_member(self, frame: int, position_m: Floats) -> int:
        members = self.members(frame)
        return int(
            members[np.square(self.placements["position_m"][members] - position_m).sum(axis=1).argmin()]
        )

    def arrays_near(self, arrays: Ints, range_m: float) -> Mask:
        """Return, by array, whether it is within range of any of these placed arrays, in its own frame."""
        frames, near = self.frame_of_arrays(), np.zeros(len(self.arrays), bool)
        xy_m = self.placements["position_m"][self.arrays["placement"], :2]
        for frame in np.unique(frames[arrays]):
            tree = KDTree(xy_m[arrays[frames[arrays] == frame]])
            near[frames == frame] = (
                tree.query(xy_m[frames == frame], distance_upper_bound=range_m)[0] < np.inf
            )
        return near

    def nearest(self, arrays: Ints, among: Ints, count: int) -> Ints:
        """Return (arrays, up to `count`): the nearest of some placed arrays, those of its own frame first."""
        xy_m = self.placements["position_m"][self.arrays["placement"], :2]
        points_m = np.column_stack([xy_m, _FRAMES_APART_M * self.frame_of_arrays()])
        ranks = range(1, min(count, len(among)) + 1)
        return np.asarray(among[KDTree(points_m[among]).query(points_m[arrays], ranks)[1]])

    def _opened(self, clocks: Table) -> Table:
        clocks["id"], clocks["placement"] = (
            self._new_ids(len(clocks)),
            self.arrays["placement"][clocks["array"]],
        )
        clocks["from_array_time_s"] = np.where(
            clocks["from_array_time_s"] == -np.inf,
            self.arrays["stepped_array_time_s"][clocks["array"]],
            clocks["from_array_time_s"],
        )
        watched = self.arrays[clocks["array"]]
        stepped = watched["stepped_array_time_s"] > -np.inf
        first_ids = np.maximum(watched["boot_id"], stepped * watched["since_id"])
        clocks["first_id"] = np.maximum(clocks["first_id"], first_ids)
        clocks["until_array_time_s"], clocks["wander"] = np.inf, WANDER
        clocks["updated_array_time_s"] = clocks["reference_array_time_s"]
        return clocks

    def _add_region(self, air: Table) -> int:
        air["number"] = self.last_region = self.last_region + 1
        self.regions = joined(self.regions, air)
        return len(self.regions) - 1

    def _new_ids(self, count: int) -> Ints:
        self.next_id += count
        return np.arange(self.next_id - count, self.next_id)
