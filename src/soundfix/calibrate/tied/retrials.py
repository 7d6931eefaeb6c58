"""Tries the bursts that the map does not explain again, each time with less trust in what it has learned.

Only located sounds teach the map, so one that locates nothing could never mend. A burst is therefore tried
without the headings, and then by the ties alone. Doubting a heading costs little, and the next sound undoes
it, so one burst is enough for that. Every other verdict needs a second burst.
"""

import math
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tied.bursts import CROSSING_S, FEWEST_HEARERS, Burst
from soundfix.calibrate.tied.chance import are_timers
from soundfix.calibrate.tied.slips import UNAIMED_COST
from soundfix.calibrate.tied.surroundings import Surroundings
from soundfix.calibrate.validate.bearings import layout_nats, sightings_of
from soundfix.calibrate.validate.reboots import DECIDED_NATS, JOINT_SOUNDS
from soundfix.locate.batch import MATCH, SOUND
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, UNKNOWN_HEADING_RAD, Calibration
from soundfix.model.tables import joined

_EXPLAINED_SHARE = 0.7  # of a burst's hearers; the others may have heard only an echo
_LOST_SHARE = 0.7  # A map has lost a burst if it matches no more than this share of what a rival does.
_VOLLEY_M = 150.0  # The shots of one volley may be located so far apart while clocks are vague.
_FAILED_SHARE = 0.55  # If fewer of its rebooted hearers match, a burst counts against them.
_PROVING_SHARE = 0.8  # Wrong places in a regular layout often fit a smaller share, if their clocks are vague.
_LEAST_LAG_SIGMA_S = 1e-4  # True clocks have no lag.
_DOUBTING_NATS = -2.0  # A sound whose times speak so much against its rebooted hearers teaches nothing.
_NEXT_TREE_M = 20.0
_FRESH_S = 60.0  # Bursts that are nearer in time may have one cause,
_SPELL_S = 900.0  # and those that no map explains may be of one storm for this long.
_FEWEST_SHARED = 3  # Two bursts speak of the same arrays if they share so many.


class Maps(NamedTuple):
    """The map as it stands, and as the ties alone give it, with the sigma of the lags in that."""

    learned: Calibration
    tied: Calibration
    lag_sigma_s: float


class _Lost(NamedTuple):
    """A burst that only the ties explain, the hearers that the map left out, and its times by the ties."""

    burst: Burst
    left_out: Ints
    seen: Table


@dataclass(slots=True)
class Verdict:
    """What some bursts have shown."""

    turned: set[int] = field(default_factory=set)
    """The arrays whose headings kept a sound from being located."""
    moved: set[int] = field(default_factory=set)
    """Those that have rebooted, and whose times have since fitted no map."""
    are_far: bool = False
    """Few of those fitted at all, so they did not just move to the next tree."""
    lost: list[Burst] = field(default_factory=list)
    """If there are any, the ties alone locate these and the map does not, so it must start again."""
    unfit_ids: list[int] = field(default_factory=list)
    """Reports of which only a few fit the map, and may do so by chance."""


class Retrials:
    """Remembers the first evidence for each verdict, until a second burst confirms or refutes it."""

    def __init__(self) -> None:
        self._lost = list[_Lost]()
        self._unfit = set[int]()
        """The rebooted arrays whose bursts were all too doubtful to teach. They share any verdict."""
        self._suspects, self._failed_s = set[int](), -math.inf

    def judge(self, bursts: list[Burst], maps: Maps, rebooted: Ints, effort: Effort) -> Verdict:
        """No sound has borne the `rebooted` arrays out since they did."""
        verdict, placements = Verdict(), maps.learned.placements.copy()
        # A crew that changes a battery may hang the array on the next tree, which the fit will follow.
        handled = np.isin(placements["array"], rebooted)
        placements["position_sigma_m"][handled] = np.hypot(
            placements["position_sigma_m"][handled], _NEXT_TREE_M
        )
        maps = maps._replace(learned=replace(maps.learned, placements=placements))
        for burst in bursts:
            # `Absences` asks more of arrays that may have been carried off than that their times fit.
            held = np.isin(burst.onsets["array"], placements["array"][placements["unproven"]])
            if held.mean() <= 1 - _EXPLAINED_SHARE:
                self._judge(burst, maps, rebooted, verdict, effort)
        return verdict

    def _judge(self, burst: Burst, maps: Maps, rebooted: Ints, verdict: Verdict, effort: Effort) -> None:
        arrays, learned = burst.onsets["array"], maps.learned
        unproven = np.isin(arrays, rebooted)
        heard = aimed = _best_sound(burst, learned, effort)
        if _num_hearers(aimed) < _PROVING_SHARE * len(arrays):
            placements = learned.placements.copy()
            placements["heading_sigma_rad"] = UNKNOWN_HEADING_RAD
            unaimed = _best_sound(burst, replace(learned, placements=placements), effort)
            heard = max(aimed, unaimed, key=_num_hearers)
        matched = np.isin(arrays, heard.reports["array"])
        if unproven.sum() >= _FEWEST_SHARED:
            share = matched[unproven].mean()
            nats = layout_nats(_sightings(heard, learned, rebooted)) if share else 0.0
            # Vague clocks mix a volley's shots, so only a lone bang speaks by the hearers that do not match.
            share = share if burst.is_lone_bang else 1.0
            nats = nats if share >= _FAILED_SHARE else -np.inf
            if not self._weigh(burst, arrays[unproven], nats, rebooted, verdict) or share < _EXPLAINED_SHARE:
                self._unfit = self._unfit.intersection(rebooted.tolist())
                self._unfit.update(arrays[unproven].tolist() if burst.is_lone_bang else ())
                verdict.moved |= self._unfit if verdict.moved else set()
                verdict.unfit_ids += burst.reports["id"][np.isin(burst.reports["array"], rebooted)].tolist()
                return
        if matched.mean() < _EXPLAINED_SHARE:
            self._try_ties(burst, matched, maps, verdict, effort)
            return
        self._bear_out(arrays[matched])
        if _num_hearers(aimed) <= _LOST_SHARE * matched.sum():
            verdict.turned.update(arrays[matched].tolist())

    def _bear_out(self, arrays: Ints) -> None:
        self._suspects.difference_update(arrays.tolist())
        self._lost = [each for each in self._lost if np.isin(each.left_out, arrays).mean() <= 1 / 2]

    def _try_ties(self, burst: Burst, matched: Mask, maps: Maps, verdict: Verdict, effort: Effort) -> None:
        arrays, heard = burst.onsets["array"], _best_sound(burst, maps.tied, effort)
        best = np.isin(arrays, heard.reports["array"])
        if best.sum() < max(_PROVING_SHARE * len(arrays), FEWEST_HEARERS, matched.sum() / _LOST_SHARE):
            return
        earlier = [each for each in self._lost if abs(burst.time_s - each.burst.time_s) > _FRESH_S]
        seen = _layout_sightings(heard, maps.tied, maps.lag_sigma_s)
        self._lost = [*earlier, _Lost(burst, arrays[best & ~matched], seen)][-JOINT_SOUNDS:]
        # Arrays in a regular layout that have each moved one spot along fit their ties almost as well. So a
        # verdict that has set arrays aside is overturned only by times that prove the layout.
        left_out = np.concatenate([each.left_out for each in self._lost])
        is_appeal = (maps.learned.arrays["placement"][left_out] == NO_ROW).mean() > 1 / 2
        nats = layout_nats(joined(*(each.seen for each in self._lost)))
        if earlier and nats > (DECIDED_NATS if is_appeal else 0.0):
            verdict.lost = [each.burst for each in self._lost]

    def _weigh(self, burst: Burst, unproven: Ints, nats: float, rebooted: Ints, verdict: Verdict) -> bool:
        """Note how far a burst speaks for its rebooted hearers' places. Return whether those are believed."""
        is_second = len(self._suspects.intersection(burst.onsets["array"].tolist())) >= _FEWEST_SHARED
        if nats > -DECIDED_NATS:
            if is_second and nats < DECIDED_NATS:
                # One burst for them and one against leave the next to decide.
                self._suspects.difference_update(unproven.tolist() if nats > 0 else ())
                return False
            return nats > _DOUBTING_NATS
        is_fresh, self._failed_s = burst.time_s > self._failed_s + _SPELL_S, burst.time_s
        if is_fresh and burst.is_lone_bang:
            self._suspects.update(unproven.tolist())
            if is_second:
                verdict.moved |= self._suspects.intersection(rebooted.tolist())
                verdict.are_far |= nats == -np.inf
        return False


def _best_sound(burst: Burst, calibration: Calibration, effort: Effort) -> Association:
    """Return the sound or volley, if any, with which a map matches the most of a burst's hearers."""
    if not len(calibration.clocks):
        return Association(burst.reports[:0], np.zeros(0, MATCH), np.zeros(0, SOUND))
    effort.spend(Task.ASSOCIATE_REPORT, UNAIMED_COST * len(burst.reports))
    heard = Association.of(burst.reports, WorkingMap.resume(calibration), effort)
    sure = Surroundings().judge(heard, calibration, burst.time_s + CROSSING_S)[0] & ~are_timers(
        heard, burst.reports[:0], calibration
    )
    heard = heard.part(np.append(sure, False)[heard.matches["sound"]]).trusted()
    heard = heard.part(np.isin(heard.reports["array"], burst.onsets["array"]))
    if not len(heard.sounds):
        return heard
    spots_m = heard.sounds["position_m"][:, :2] @ [1, 1j]
    near = np.abs(spots_m - spots_m[np.bincount(heard.matches["sound"]).argmax()]) < _VOLLEY_M
    return heard.part(near[heard.matches["sound"]])


def _num_hearers(heard: Association) -> int:
    return len(np.unique(heard.reports["array"]))


def _sightings(heard: Association, calibration: Calibration, doubted: Ints) -> Table:
    marked = np.isin(np.arange(len(calibration.arrays)), doubted)
    seen = sightings_of(heard, working_map := WorkingMap.resume(calibration), marked)
    places_m = working_map.placements["position_sigma_m"][heard.placements(working_map)]
    seen["late_var"] += np.square(places_m[:, None] * seen["slowness"]).sum(axis=1)
    return seen


def _layout_sightings(heard: Association, tied: Calibration, lag_sigma_s: float) -> Table:
    """Return a sound's rows for `layout_nats`. Of a clock's error, only the radio's lag is in all sounds."""
    seen = _sightings(heard, tied, heard.reports["array"])
    seen["late_var"] += (seen["clock_sigma_s"] ** 2 - lag_sigma_s**2).clip(0)
    seen["clock_sigma_s"], seen["offset_s"], seen["time_s"] = max(lag_sigma_s, _LEAST_LAG_SIGMA_S), 0.0, 0.0
    return seen
