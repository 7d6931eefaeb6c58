"""The calibration that a survey and true clocks give. Sounds add the air, the noise and the orientations.

An array's placement has the row of its tie. An epoch holds only the arrays that have reported.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.growing.scale import assumed_speed, is_plausible
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.chart import Chart
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.hearing import Hearing
from soundfix.calibrate.surveyed.checks import Checks
from soundfix.calibrate.surveyed.layout import lay_out, newest_ties, origin_of
from soundfix.calibrate.tracking.follow import follow
from soundfix.calibrate.tracking.learn_noise import learn_noise
from soundfix.locate.batch import Sounds
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import (
    ARRAY,
    CLOCK,
    NO_ROW,
    REGION,
    UNKNOWN_HEADING_RAD,
    Calibration,
    Frame,
    Reason,
    State,
)
from soundfix.model.noise import Noise
from soundfix.model.orientation import is_reoriented
from soundfix.model.report import HEARTBEAT_KIND, REPORT, Roster
from soundfix.model.tables import joined, recast
from soundfix.model.tie import Tie

_FRAME_PREFIX = "s"
_FEWEST_ARRAYS, _LEAST_COVER = 3, 0.5  # fewer ties, or ties for less of the site, are no survey
_SAME_AXES_M = 50.0
_CLOCK_SIGMA_S = (
    5e-4  # a receiver's pulse is far better than this, but a time may be rounded to a millisecond
)
_WIND_SIGMA_MPS = 1.5  # under trees or between houses
_LESSON_GAP_S, _SETTLED_S, _RESTATE_S = 8.0, 4.0, 15.0
# Matching on times alone costs this many times as much as with directions, so a lesson is kept short.
_UNAIMED_COST, _MOST_LESSON_REPORTS = 30, 6000
# Each path has a delay of its own, which repeats. Sounds within this distance share theirs.
_SPOT_M, _SPOT_MEMORY = 40.0, 300
# The scatter among the sounds of a few spots says nothing of those delays. Until there are this many spots,
# the timing laws keep their first values: a shot has a sharp onset, and a saw a blurred one.
_SPOTS_FOR_TIMING = 30
_FIRST_ONSET_SIGMAS_S = {"gunshot": 0.008, "chainsaw": 0.04}
# Until it is learned, echoes are taken to be as common as among cliffs or houses. That only costs a wait.
_FIRST_ECHO_SHARE = 0.6
_TIMING_LAWS = (
    "onset_sigma_s",
    "onset_by_range",
    "lag_s",
    "path_sigma_s_per_m",
    "late_share",
    "late_s",
    "ground_slope",
)
_LEARNED = ("direction_scale", "range_scale", "clutter_hz")
_FITTED = ("frame_from_array", "heading_sigma_rad", "tilt_sigma_rad", "num_observations")


def is_surveyed(calibration: Calibration) -> bool:
    """Return whether this is a survey's map, and not one from sounds."""
    return any(frame.name.startswith(_FRAME_PREFIX) for frame in calibration.frames)


class SurveyMap:
    """Give it the ties and the reports, and call `update`."""

    def __init__(self, roster: Roster, previous: Calibration, options: CalibratorOptions) -> None:
        self._roster, self._options, self._last = roster, options, previous
        self._ties: dict[str, Tie] = {}
        self._boots = dict.fromkeys(previous.clocks[["array", "boot"]].tolist())
        """Each array and boot that has reported."""
        self._suspects = set(np.flatnonzero(previous.arrays["state"] == State.SUSPECT).tolist())
        self._checks, self._spots_m = Checks(), np.zeros((0, 3))
        self._unsettled, self._temperatures_c = np.zeros(0, REPORT), dict[int, float]()
        self._given = previous.placements
        """The placements as the survey gives them."""
        self._air: Table | None = None
        self._new_ties = self._news = self._learned = False
        self._lesson_s = self._published_s = -np.inf

    @property
    def num_placed(self) -> int:
        return int(np.count_nonzero(self._last.arrays["clock"] != NO_ROW))

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the survey. Arrays that were set aside get another chance."""
        if self._ties:
            self._checks, self._suspects = Checks(), set()
        self._ties, self._new_ties = newest_ties(ties), True

    def observe(self, reports: Table) -> None:
        num_boots = len(self._boots)
        self._boots |= dict.fromkeys(reports[["array", "boot"]].tolist())
        self._news |= len(self._boots) > num_boots
        read = reports[is_plausible(reports["temperature_c"])]
        self._temperatures_c.update(read[["array", "temperature_c"]].tolist())
        sounded = reports[reports["kind"] != HEARTBEAT_KIND]
        self._unsettled = joined(self._unsettled, sounded)[-_MOST_LESSON_REPORTS:]

    def update(self, now_s: float, effort: Effort) -> Calibration | None:
        """Return a new calibration, if one is worth its epoch."""
        due = self._news or self._new_ties
        if due:
            self._last = self._from_survey(now_s)
        if self.num_placed and len(self._unsettled) and now_s - self._lesson_s >= _LESSON_GAP_S:
            self._lesson_s, num_suspects, before = now_s, len(self._suspects), self._last.placements
            self._learn(now_s, effort)
            due |= bool(is_reoriented(before, self._last.placements).any())
            if len(self._suspects) > num_suspects:
                self._last, due = self._from_survey(now_s), True
        due = (due and len(self._last.frames) > 0) or (
            self._learned and now_s - self._published_s >= _RESTATE_S
        )
        if not due:
            return None
        self._learned, self._published_s = False, now_s
        return self._last

    def _from_survey(self, now_s: float) -> Calibration:
        """Lay the survey out afresh, keeping what has been learned of the arrays that it has not moved."""
        last, names, self._news, self._new_ties = self._last, self._roster.arrays.names, False, False
        boots = np.array(list(self._boots), np.int64).reshape(-1, 2)
        arrays = np.zeros(len(names), ARRAY)
        arrays["clock"], arrays["placement"], arrays["reason"] = NO_ROW, NO_ROW, Reason.UNLINKED
        arrays["boot"][boots[:, 0]] = boots[:, 1]
        tie_rows = {name: row for row, name in enumerate(self._ties)}
        placed = [array for array in dict.fromkeys(boots[:, 0].tolist()) if names[array] in tie_rows]
        if len(placed) < max(_FEWEST_ARRAYS, _LEAST_COVER * len(np.unique(boots[:, 0]))) and not (
            last.frames and placed
        ):
            return replace(last, arrays=arrays, placements=last.placements[:0], clocks=last.clocks[:0])
        ties = list(self._ties.values())
        origin = origin_of(ties, last.frames[0].origin_lat_lon if last.frames else None)
        everywhere = lay_out(ties, origin)
        placements = everywhere[[tie_rows[names[array]] for array in placed]]
        placements["array"], arrays["placement"][placed] = placed, np.arange(len(placed))
        self._given = placements.copy()
        moved_m = _carry_over(last.placements, placements)
        self._checks.presume(self._given, placements)
        clocks = _true_clocks(boots[arrays["placement"][boots[:, 0]] != NO_ROW], arrays, placements)
        clocks = clocks[~np.isin(clocks["array"], list(self._suspects))]
        arrays["clock"][clocks["array"]] = np.arange(len(clocks))
        timed = arrays["clock"][placed] != NO_ROW
        arrays["state"][placed] = np.where(timed, State.CALIBRATED, State.SUSPECT)
        arrays["reason"][placed] = np.where(timed, Reason.NONE, Reason.RESIDUALS)
        number = int(last.frames[0].name.removeprefix(_FRAME_PREFIX)) if last.frames else 0
        if not last.frames or origin != last.frames[0].origin_lat_lon or moved_m > _SAME_AXES_M:
            number = max(number, self._options.frame_floor) + 1
        regions = last.regions
        if len(regions) != (count := int(everywhere["region"].max()) + 1):
            regions, self._air = self._still_air(count, now_s), None
        noise = last.noise if last.frames else _first_noise(self._roster)
        return Calibration(
            (Frame(f"{_FRAME_PREFIX}{number}", origin),), regions, arrays, placements, clocks, noise
        )

    def _still_air(self, count: int, now_s: float) -> Table:
        options = self._options
        if self._temperatures_c and options.temperature_c is None and options.speed_of_sound_mps is None:
            options = replace(options, temperature_c=float(np.median(list(self._temperatures_c.values()))))
        regions, (speed_mps, sigma) = np.zeros(count, REGION), assumed_speed(options)
        regions["number"], regions["air_time_s"] = np.arange(1, count + 1), now_s
        regions["speed_mps"], regions["speed_sigma_mps"] = speed_mps, sigma * speed_mps
        regions["wind_sigma_mps"] = _WIND_SIGMA_MPS
        return regions

    def _learn(self, now_s: float, effort: Effort) -> None:
        """Match the settled reports, without headings that sounds have not borne out, and learn."""
        last, chart = self._last, Chart.resume(self._last)
        unproven = chart.placements["num_observations"] == 0
        chart.placements["heading_sigma_rad"][unproven] = UNKNOWN_HEADING_RAD
        chart.clocks["reference_array_time_s"] = chart.clocks["updated_array_time_s"] = now_s
        chart.regions = chart.regions if self._air is None else self._air
        effort.spend(Task.ASSOCIATE_REPORT, _UNAIMED_COST * len(self._unsettled) * float(unproven.mean()))
        hearing = Hearing.of(self._unsettled, chart, effort)
        done = hearing.settled(now_s - _SETTLED_S)
        self._unsettled, settled = hearing.reports[~done], hearing.part(done)
        if not len((trusted := settled.trusted()).sounds):
            return
        learned = learn_noise(settled.reports, Sounds(settled.sounds, settled.matches), last)
        fresh = trusted.part(self._new_spots(trusted.sounds["position_m"])[trusted.matches["sound"]])
        if len(self._spots_m) < _SPOTS_FOR_TIMING:
            timing = {name: getattr(last.noise, name) for name in _TIMING_LAWS}
            learned = replace(learned, noise=replace(learned.noise, **timing))
        rows, placements = fresh.placements(chart), learned.placements.copy()
        strays = settled.placements(chart)[
            (settled.matches["sound"] == NO_ROW) & (settled.matches["clock"] != NO_ROW)
        ]
        self._checks.orient(fresh, rows, placements)
        self._checks.presume(self._given, placements)
        range_m = float(learned.noise.half_range_m[trusted.sounds["kind"]].min())
        self._suspects |= set(self._checks.misplaced(fresh, rows, strays, placements, range_m).tolist())
        follow(fresh, fresh.landmarks(chart), chart)
        self._air, self._learned = chart.regions, True
        self._last = replace(learned, regions=recast(chart.regions, REGION), placements=placements)

    def _new_spots(self, positions_m: Floats) -> Mask:
        """Return which sounds are the first from their spots, and remember those."""
        new = KDTree(self._spots_m).query(positions_m, distance_upper_bound=_SPOT_M)[0] == np.inf
        new[KDTree(positions_m).query_pairs(_SPOT_M, output_type="ndarray")[:, 1]] = False
        self._spots_m = np.concatenate([self._spots_m, positions_m[new]])[-_SPOT_MEMORY:]
        return np.asarray(new)


def _first_noise(roster: Roster) -> Noise:
    noise = Noise(echo_share=_FIRST_ECHO_SHARE)
    for kind, sigma_s in _FIRST_ONSET_SIGMAS_S.items():
        noise.onset_sigma_s[roster.kinds.index[kind]] = sigma_s
    return noise


def _carry_over(old: Table, new: Table) -> float:
    """Copy what was learned of each array. Return how far the survey has moved any of them."""
    _, before, after = np.intersect1d(old["array"], new["array"], return_indices=True)
    moved_m = np.linalg.norm(new["position_m"][after, :2] - old["position_m"][before, :2], axis=1)
    fitted = (moved_m < _SAME_AXES_M) & (old["num_observations"][before] > 0)
    for name in _LEARNED:
        new[name][after] = old[name][before]
    for name in _FITTED:
        new[name][after[fitted]] = old[name][before[fitted]]
    return float(moved_m.max(initial=0.0))


def _true_clocks(boots: Table, arrays: Table, placements: Table) -> Table:
    """Return a `CLOCK` row for each pair of an array and a boot."""
    clocks = np.zeros(len(boots), CLOCK)
    clocks["array"], clocks["boot"] = boots.T
    clocks["placement"] = arrays["placement"][clocks["array"]]
    clocks["from_array_time_s"], clocks["until_array_time_s"] = (
        placements["from_s"][clocks["placement"]],
        np.inf,
    )
    clocks["offset_sigma_s"] = _CLOCK_SIGMA_S
    return clocks
