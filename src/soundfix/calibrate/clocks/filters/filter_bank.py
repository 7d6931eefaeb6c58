"""Learns how much clocks wander, and notices small steps, by racing rival filters for each clock.

Every report measures its array's clock against the neighbours'. Each rival predicts that measurement, and
is scored by its likelihood. The steady rivals differ in how fast they let the rate wander, and the site
takes the best. The others suppose a step. One starts again from the steady one whenever it falls behind,
so its margin is a cumulative sum, its start is the moment of the step, and its state is the new clock.
"""

import math

import numpy as np

from soundfix.calibrate.state.working_map import WANDER, WorkingMap, grown
from soundfix.calibrate.tracking.estimates import clock_covariance
from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW, Reason
from soundfix.model.jit import compiled

# From a crystal indoors to a bare one under moving shade. None is lower, since minutes of evidence say
# nothing of the day's swing.
_WANDERS = tuple(WANDER * 3.0**level for level in range(5))
# Each rival covers steps from about half its own to twice it. A larger one leaves no report matched.
_STEPS_S = (0.005, -0.005, 0.01, -0.01, 0.02, -0.02, 0.04, -0.04)
_STEP_SPREAD = 0.35  # the sigma of a step's size, as a share of it
# The margin that declares a step. Where the air or the map misfits, every clock seems to step a little, so
# it grows with the median margin of the nearest arrays.
_STEP_NATS = (8.0, 40.0)
_NEIGHBOURS_FACTOR = 3.0
_NEIGHBOURS = 16
_MOST_NATS_PER_REPORT = 2.5  # a volley that comes round a hill is not enough
_SPENT_SHARE = 0.4  # of its step; a rival that has come this near to the steady one can gain little more
_LEAST_STEP_S = 0.003  # paths' biases alone give as much
_WANDER_MEMORY_REPORTS = 150.0  # for each array: five minutes at peak
# More wander must win by these nats, in all and for each report, since biases mimic some.
_WANDER_NATS = 15.0
_WANDER_NATS_PER_REPORT = 0.002
_DOF = 4.0  # the tails of onset errors, as in `follow`
_NUM_STEADY = len(_WANDERS)

_LINE = [("offset_s", "f8"), ("drift", "f8")]
_RIVAL = np.dtype(
    [
        *_LINE,
        ("covariance", "f8", 3),  # of the offset, of both, and of the drift
        ("margin", "f8"),  # over the steady one, in nats
        ("onset_s", "f8"),  # on the array's clock
    ]
)
# Lines are stated at `array_time_s`.
_RACE = np.dtype(
    [
        ("clock_id", "i8"),
        ("array_time_s", "f8"),
        ("held", _LINE),  # the working map's clock, when last seen
        ("rivals", _RIVAL, _NUM_STEADY + len(_STEPS_S)),
        ("before", _LINE, len(_STEPS_S)),  # the steady one's line at each step's onset
    ]
)


class FilterBank:
    """The race of each array's present clock. Call `align`, then follow some reports, then `race` them."""

    def __init__(self, working_map: WorkingMap) -> None:
        self._working_map = working_map
        self._races = np.zeros(0, _RACE)
        self._scores, self._num_scored = np.zeros(_NUM_STEADY), 0.0
        self._level = int(np.abs(np.array(_WANDERS) - working_map.clocks["wander"].max(initial=0.0)).argmin())

    def align(self) -> None:
        """Start races for new clocks, and pass on any correction that a solve has made to the others."""
        working_map = self._working_map
        self._races = grown(self._races, len(working_map.arrays), clock_id=NO_ROW)
        present = working_map.arrays["clock"][working_map.arrays["clock"] != NO_ROW]
        working_map.restate_clocks(present, wander=_WANDERS[self._level])
        _align(self._races, working_map.clocks, present.astype(np.int64))

    def race(self, followed: Table) -> list[tuple[int, float]]:
        """Take `FOLLOWED` rows, and split the clocks that stepped. Return their arrays and site times."""
        working_map, scores = self._working_map, np.zeros(_NUM_STEADY)
        followed = followed.take(np.argsort(followed["array_time_s"], kind="stable"))
        count = _race(self._races, working_map.clocks, followed, self._level, scores)
        self._choose_wander(scores, count)
        self._hold()
        margins = np.where(
            self._steps_s() > _LEAST_STEP_S, self._races["rivals"]["margin"][:, _NUM_STEADY:], 0.0
        )
        return [
            (array, self._split(array, int(margins[array].argmax())))
            for array in self._stepped(margins.max(axis=1))
        ]

    def carry(self, moved: Floats, now_s: float) -> None:
        """After a race, have the rivals follow (arrays, 2) steps of their neighbours' offsets and drifts."""
        held = self._races["held"]
        age_s = now_s + held["offset_s"] - self._races["array_time_s"]
        held["offset_s"] -= moved[:, 0] - moved[:, 1] * age_s
        held["drift"] -= moved[:, 1]

    def _stepped(self, margins: Floats) -> list[int]:
        working_map = self._working_map
        timed = np.flatnonzero(working_map.arrays["clock"] != NO_ROW)
        if not len(suspected := timed[margins[timed] > _STEP_NATS[0]]):
            return []
        near = working_map.nearest(suspected, timed, _NEIGHBOURS)
        usual = np.median(self._races["rivals"]["margin"][near].max(axis=2), axis=1)
        needed = np.minimum(_STEP_NATS[0] + _NEIGHBOURS_FACTOR * usual, _STEP_NATS[1])
        return list(suspected[margins[suspected] > needed].tolist())

    def _steps_s(self) -> Floats:
        """Return the size of each array's supposed steps, as their rivals now have them."""
        races = self._races
        rivals, before = races["rivals"][:, _NUM_STEADY:], races["before"]
        back_s = races["array_time_s"][:, None] - rivals["onset_s"]
        return np.asarray(
            np.abs(rivals["offset_s"] - before["offset_s"] - (rivals["drift"] - before["drift"]) * back_s)
        )

    def _choose_wander(self, scores: Floats, count: float) -> None:
        kept = math.exp(-count / (_WANDER_MEMORY_REPORTS * len(self._races)))
        self._scores, self._num_scored = kept * self._scores + scores, kept * self._num_scored + count
        # The lowest level that is about as good as the best is taken, once the reports can tell any apart.
        margin = _WANDER_NATS + _WANDER_NATS_PER_REPORT * self._num_scored
        if self._scores.max() - self._scores.min() > margin:
            self._level = int(np.argmax(self._scores > self._scores.max() - margin))

    def _hold(self) -> None:
        working_map, races = self._working_map, self._races
        timed = working_map.arrays["clock"] != NO_ROW
        clocks = working_map.clocks[working_map.arrays["clock"][timed]]
        since_s = races["array_time_s"][timed] - clocks["reference_array_time_s"]
        races["held"]["offset_s"][timed] = clocks["offset_s"] + clocks["drift"] * since_s
        races["held"]["drift"][timed] = clocks["drift"]

    def _split(self, array: int, step: int) -> float:
        """End the array's clock as it was before the step, and go on with the rival's."""
        working_map, race = self._working_map, self._races[array]
        rival, before = race["rivals"][_NUM_STEADY + step], race["before"][step]
        row = working_map.arrays["clock"][array]
        old, new = working_map.clocks[row].copy(), working_map.clocks.take([row])
        new["from_array_time_s"] = rival["onset_s"]
        old["reference_array_time_s"] = old["updated_array_time_s"] = rival["onset_s"]
        old["offset_s"] = before["offset_s"] - before["drift"] * (race["array_time_s"] - rival["onset_s"])
        old["drift"] = before["drift"]
        new["reference_array_time_s"], new["offset_s"] = race["array_time_s"], rival["offset_s"]
        new["drift"] = rival["drift"]
        new["offset_sigma_s"], new["drift_sigma"] = np.sqrt(rival["covariance"][[0, 2]])
        onset_s = float(rival["onset_s"] - old["offset_s"])
        step_s = float(self._steps_s()[array, step] * np.sign(_STEPS_S[step]))
        working_map.changes.add(array, Reason.CLOCK_STEPPED, onset_s, step_s=step_s)
        working_map.restate_lines(row, old)
        working_map.split_clock(array, new)
        return onset_s


@compiled
def _align(races: Table, clocks: Table, present: Ints) -> None:
    for row in present:
        clock = clocks[row]
        race = races[clock["array"]]
        rivals, before = race["rivals"], race["before"]
        new = race["clock_id"] != clock["id"]
        if new:
            race["clock_id"], race["array_time_s"] = clock["id"], clock["updated_array_time_s"]
        since_s = race["array_time_s"] - clock["reference_array_time_s"]
        offset_s, drift = clock["offset_s"] + clock["drift"] * since_s, clock["drift"]
        for k in range(len(rivals)):
            if new:
                rivals[k]["offset_s"], rivals[k]["drift"], rivals[k]["margin"] = offset_s, drift, 0.0
                covariance = rivals[k]["covariance"]
                covariance[0], covariance[1], covariance[2] = clock_covariance(clock, race["array_time_s"])
            else:
                _shift(rivals[k], race["held"], offset_s, drift)
        for k in range(len(before)):
            _shift(before[k], race["held"], offset_s, drift)


@kernel
def _shift(line: Table, held: Table, offset_s: float, drift: float) -> None:
    line["offset_s"] += offset_s - held["offset_s"]
    line["drift"] += drift - held["drift"]


@compiled
def _race(races: Table, clocks: Table, followed: Table, level: int, scores: Floats) -> float:
    """Add each steady rival's log likelihood to `scores`, and return the weight of the reports."""
    count = 0.0
    for i in range(len(followed)):
        report = followed[i]
        race = races[clocks[report["clock"]]["array"]]
        if race["clock_id"] != clocks[report["clock"]]["id"]:
            continue
        rivals, passed_s = race["rivals"], report["array_time_s"] - race["array_time_s"]
        race["array_time_s"] = report["array_time_s"]
        for k in range(len(rivals)):
            _advance(rivals[k], passed_s, _WANDERS[k if k < _NUM_STEADY else level])
        for k in range(len(_STEPS_S)):
            before = race["before"][k]
            before["offset_s"] += before["drift"] * passed_s
            rival = rivals[_NUM_STEADY + k]
            apart = (rival["offset_s"] - rivals[level]["offset_s"]) / _STEPS_S[k]
            if rival["margin"] <= 0 or apart < _SPENT_SHARE:
                _suppose(rival, before, rivals[level], _STEPS_S[k], report["array_time_s"])
        steady = 0.0
        for k in range(len(rivals)):
            score = _update(rivals[k], report)
            if k < _NUM_STEADY:
                scores[k] += score
                steady = score if k == level else steady
            else:
                rivals[k]["margin"] += min(score - steady, _MOST_NATS_PER_REPORT * report["weight"])
        count += report["weight"]
    return count


@kernel
def _advance(rival: Table, passed_s: float, wander: float) -> None:
    covariance, walk = rival["covariance"], wander**2 * max(passed_s, 0.0)
    rival["offset_s"] += rival["drift"] * passed_s
    covariance[0] += passed_s * (2 * covariance[1] + passed_s * (covariance[2] + walk / 3))
    covariance[1] += passed_s * (covariance[2] + walk / 2)
    covariance[2] += walk


@kernel
def _suppose(rival: Table, before: Table, steady: Table, step_s: float, onset_s: float) -> None:
    before["offset_s"], before["drift"] = steady["offset_s"], steady["drift"]
    rival["offset_s"], rival["drift"] = steady["offset_s"] + step_s, steady["drift"]
    for part in range(3):
        rival["covariance"][part] = steady["covariance"][part]
    rival["covariance"][0] += (_STEP_SPREAD * step_s) ** 2
    rival["margin"], rival["onset_s"] = 0.0, onset_s


@kernel
def _update(rival: Table, report: Table) -> float:
    """Take in one measurement, and return its weighted log likelihood, by a Student-t law."""
    covariance, error_s = rival["covariance"], report["offset_s"] - rival["offset_s"]
    offset, both = covariance[0], covariance[1]
    variance = offset + report["offset_variance"]
    misfit = error_s**2 / variance
    total = offset + report["offset_variance"] * (_DOF + misfit) / (_DOF + 1) / report["weight"]
    rival["offset_s"] += offset / total * error_s
    rival["drift"] += both / total * error_s
    covariance[0] -= offset * offset / total
    covariance[1] -= offset * both / total
    covariance[2] -= both * both / total
    return float(-report["weight"] * (math.log(variance) + (_DOF + 1) * math.log1p(misfit / _DOF)) / 2)
