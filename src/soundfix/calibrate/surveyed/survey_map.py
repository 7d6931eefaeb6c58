"""The calibration that a survey and true clocks give. Sounds add the air, the noise and the orientations.

An epoch holds only the arrays that have reported. Sounds teach only of their present placements.
"""

from collections.abc import Iterable, Sequence
from dataclasses import replace

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.growing.scale import assumed_speed, is_plausible
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.publishing.straying import Straying
from soundfix.calibrate.state.chart import Chart
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.hearing import Hearing
from soundfix.calibrate.surveyed.chance import without_chance_bangs
from soundfix.calibrate.surveyed.checks import Checks
from soundfix.calibrate.surveyed.layout import FEWEST_ARRAYS, Stay, lay_out, origin_of, read_survey
from soundfix.calibrate.surveyed.loans import Loans
from soundfix.calibrate.surveyed.past import Boots, split_past, true_clocks, with_past
from soundfix.calibrate.surveyed.slips import UNAIMED_COST, Slips
from soundfix.calibrate.tracking.follow import follow
from soundfix.calibrate.tracking.learn_noise import learn_noise
from soundfix.locate.batch import Sounds
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import (
    ARRAY,
    NO_ROW,
    REGION,
    SURVEY_LETTER,
    UNKNOWN_HEADING_RAD,
    Calibration,
    Frame,
    Reason,
    State,
    last_numbers,
)
from soundfix.model.noise import Noise
from soundfix.model.orientation import is_reoriented
from soundfix.model.report import HEARTBEAT_KIND, REPORT, Roster
from soundfix.model.tables import joined, recast
from soundfix.model.tie import Tie, judged

_REFUTED = "sounds show that its array is somewhere else"
_LEAST_COVER = 0.5  # ties for less of the site are no survey
_SAME_AXES_M = 50.0
_WIND_SIGMA_MPS = 1.5  # under trees or between houses
_LESSON_GAP_S, _SETTLED_S, _RESTATE_S = 8.0, 4.0, 15.0
_MOST_LESSON_REPORTS = 6000  # matching on times alone is costly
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
    return any(frame.is_surveyed for frame in calibration.frames)


class SurveyMap:
    """Give it the ties and the reports, and call `update`."""

    def __init__(self, roster: Roster, previous: Calibration, options: CalibratorOptions) -> None:
        self._roster, self._options = roster, options
        self._ties: list[Tie] = []
        self.stays: list[Stay] = []
        self._causes: dict[Tie, str] = {}
        self._boots = Boots(previous)
        self._arrays: list[int] | None = None
        self._unsettled, self._temperatures_c = np.zeros(0, REPORT), dict[int, float]()
        refuted = [array for array, cause in previous.rejected_ties if cause == _REFUTED]
        self.begin(previous if is_surveyed(previous) else _blank(previous), refuted)

    def begin(self, previous: Calibration, refuted: Iterable[int]) -> None:
        """Carry on from a survey's map, or follow any other with a new one.

        The `refuted` arrays are not where their ties say. They are set aside, unless `previous` places them.
        """
        self._refuted = set(refuted)
        self._loans = Loans(previous, self._roster, self._refuted)
        suspects = np.flatnonzero(previous.arrays["state"] == State.SUSPECT).tolist()
        self._suspects = set(suspects if is_surveyed(previous) else ())
        if not is_surveyed(previous):
            previous = _blank(previous)
        self._last, self._past = split_past(previous)
        self._straying = Straying(previous)
        self._checks, self._slips, self._spots_m = Checks(), Slips(), np.zeros((0, 3))
        self._given = self._last.placements
        """The placements as the survey gives them."""
        self._listed = self._given
        """Those and the present placements of the arrays that have not reported, in the survey's order."""
        self._air: Table | None = None
        self._news, self._learned = bool(self._ties), False
        self._lesson_s = self._published_s = -np.inf
        self._read_ties()

    def end(self) -> None:
        """Forget the map, so that whether the ties are a survey is judged afresh."""
        self.begin(_blank(self._last), ())

    @property
    def arrays(self) -> list[int]:
        """The arrays that have reported and have a place in it. There are none if the ties are no survey."""
        if self._arrays is None:
            names, heard = self._roster.arrays.names, self._boots.arrays()
            tied = {stay.tie.array for stay in self.stays}
            placed = [array for array in heard if names[array] in tied]
            enough = len(placed) >= max(FEWEST_ARRAYS, _LEAST_COVER * len(heard))
            self._arrays = placed if enough or self._last.frames else []
        return self._arrays

    @property
    def tied_arrays(self) -> list[int]:
        """Those of `arrays` that have ties of their own."""
        names, tied = self._roster.arrays.names, {tie.array for tie in self._ties}
        return [array for array in self.arrays if names[array] in tied]

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the survey. Arrays that were set aside get another chance."""
        if self._ties:
            self._checks, self._slips, self._suspects, self._refuted = Checks(), Slips(), set(), set()
        self._ties, self._news = list(ties), True
        self._read_ties()

    def _read_ties(self) -> None:
        stays, self._causes = read_survey(self._ties)
        lent = self._loans.granted(self._ties)
        borrowers, index = {stay.tie.array for stay in lent}, self._roster.arrays.index
        self.stays, self._arrays = [stay for stay in stays if stay.tie.array not in borrowers] + lent, None
        self._causes |= {tie: _REFUTED for tie in self._ties if tie.array in borrowers}
        if self._ties:
            self._suspects |= self._refuted - {index[name] for name in borrowers}

    def observe(self, reports: Table) -> None:
        if self._boots.observe(reports):
            self._news, self._arrays = True, None
        read = reports[is_plausible(reports["temperature_c"])]
        self._temperatures_c.update(read[["array", "temperature_c"]].tolist())
        sounded = reports[reports["kind"] != HEARTBEAT_KIND]
        self._unsettled = joined(self._unsettled, sounded)[-_MOST_LESSON_REPORTS:]

    def update(self, now_s: float, effort: Effort) -> Calibration | None:
        """Return a new calibration, if one is worth its epoch."""
        if due := self._news:
            self._from_survey(now_s)
        if len(self._last.clocks) and len(self._unsettled) and now_s - self._lesson_s >= _LESSON_GAP_S:
            self._lesson_s, num_suspects, before = now_s, len(self._suspects), self._last.placements
            self._learn(now_s, effort)
            due |= bool(is_reoriented(before, self._last.placements).any())
            if len(self._suspects) > num_suspects:
                self._from_survey(now_s)
                due = True
        due = (due and len(self._last.frames) > 0) or (
            self._learned and now_s - self._published_s >= _RESTATE_S
        )
        if not due:
            return None
        self._learned, self._published_s = False, now_s
        return self._straying.noted(with_past(self._last, self._past))

    def _from_survey(self, now_s: float) -> None:
        """Lay the survey out afresh, keeping what has been learned of the arrays that it has not moved."""
        last, self._news, placed = with_past(self._last, self._past), False, self.arrays
        boots = self._boots.table(now_s)
        arrays = np.zeros(len(self._roster.arrays), ARRAY)
        arrays["clock"], arrays["placement"], arrays["reason"] = NO_ROW, NO_ROW, Reason.UNLINKED
        arrays["boot"][boots["array"]] = boots["boot"]
        if not placed:
            empty = Calibration(last.frames, last.regions, arrays, noise=last.noise)
            self._last, self._past = split_past(replace(empty, last_numbers=last.last_numbers))
            return
        before = last.frames[0].origin_lat_lon if last.frames else None
        everywhere = lay_out(self.stays, origin := origin_of([stay.tie for stay in self.stays], before))
        everywhere["array"] = [self._roster.arrays.index.get(stay.tie.array, NO_ROW) for stay in self.stays]
        self._listed = everywhere[everywhere["until_s"] == np.inf]
        ranks = np.full(len(arrays) + 1, NO_ROW)
        ranks[placed] = np.arange(len(placed))
        placements = everywhere[ranks[everywhere["array"]] != NO_ROW]
        placements = placements[np.lexsort((ranks[placements["array"]], placements["until_s"] < np.inf))]
        arrays["placement"][placed], self._given = np.arange(len(placed)), placements[: len(placed)].copy()
        moved_m = _carry_over(last.placements, placements)
        self._checks.presume(self._given, placements[: len(placed)])
        clocks = true_clocks(boots, placements)
        clocks = clocks[~np.isin(clocks["placement"], arrays["placement"][list(self._suspects)])]
        present = np.flatnonzero(clocks["placement"] < len(placed))
        arrays["clock"][clocks["array"][present]] = present
        timed = arrays["clock"][placed] != NO_ROW
        arrays["state"][placed] = np.where(timed, State.CALIBRATED, State.SUSPECT)
        arrays["reason"][placed] = np.where(timed, Reason.NONE, Reason.RESIDUALS)
        numbers = last_numbers(last)
        if origin != before or moved_m > _SAME_AXES_M:
            numbers[SURVEY_LETTER] = max(numbers[SURVEY_LETTER], self._options.frame_floor) + 1
        regions = last.regions
        if len(regions) != (count := int(everywhere["region"].max()) + 1):
            regions, self._air = self._still_air(count, now_s), None
        noise = last.noise if last.frames else _first_noise(self._roster)
        frames, (ties, rejected) = (
            (Frame(f"{SURVEY_LETTER}{numbers[SURVEY_LETTER]}", origin),),
            self._judged(),
        )
        whole = Calibration(frames, regions, arrays, placements, clocks, noise, rejected, ties=ties)
        self._last, self._past = split_past(replace(whole, last_numbers=numbers))

    def _judged(self) -> tuple[Table, tuple[tuple[int, str], ...]]:
        """Return the verdicts on the ties of the arrays that have reported."""
        index, heard = self._roster.arrays.index, set(self._boots.arrays())
        present = (stay.tie for stay in self.stays if stay.until_s == np.inf)
        causes = self._causes | {tie: _REFUTED for tie in present if index.get(tie.array) in self._suspects}
        ties = (tie for tie in self._ties if index.get(tie.array) in heard)
        return judged((index[tie.array], tie, causes.get(tie, "")) for tie in ties)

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
        effort.spend(Task.ASSOCIATE_REPORT, UNAIMED_COST * len(self._unsettled) * float(unproven.mean()))
        hearing = Hearing.of(self._unsettled, chart, effort)
        done = hearing.settled(now_s - _SETTLED_S)
        self._unsettled, settled = hearing.reports[~done], without_chance_bangs(hearing.part(done))
        self._slips.observe(settled)
        self._suspects |= set(self._slips.slipped(self._listed, chart.snapshot(), effort).tolist())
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


def _blank(previous: Calibration) -> Calibration:
    return Calibration(last_numbers=last_numbers(previous))


def _first_noise(roster: Roster) -> Noise:
    noise = Noise(echo_share=_FIRST_ECHO_SHARE)
    for kind, sigma_s in _FIRST_ONSET_SIGMAS_S.items():
        noise.onset_sigma_s[roster.kinds.index[kind]] = sigma_s
    return noise


def _carry_over(old: Table, new: Table) -> float:
    """Copy what was learned of each placement. Return how far the survey has moved any of them."""
    keys = (rows["array"] + 1j * rows["from_s"].clip(0) for rows in (old, new))
    _, before, after = np.intersect1d(*keys, return_indices=True)
    moved_m = np.linalg.norm(new["position_m"][after, :2] - old["position_m"][before, :2], axis=1)
    fitted = (old["num_observations"][before] > 0) | (new["until_s"][after] < np.inf)
    fitted &= moved_m < _SAME_AXES_M
    for name in _LEARNED:
        new[name][after] = old[name][before]
    for name in _FITTED:
        new[name][after[fitted]] = old[name][before[fitted]]
    return float(moved_m.max(initial=0.0))
