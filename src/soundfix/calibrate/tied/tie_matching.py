"""Finds the arrays that stand at each other's ties, from bursts that need not have been located.

In a regular layout, arrays that are each one tie along still fit many sounds, hundreds of metres out, and the
map then learns lags and headings to suit. So the ties are judged by raw reports, in which nothing learned has
a part. The figures behind the limits are in journal/matching-arrays-with-ties.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.tied.bursts import FEWEST_HEARERS, Burst
from soundfix.calibrate.tied.evidence import SPOT_M, Evidence
from soundfix.calibrate.tied.review import SAME_BOOT_S, fitted_spots, last_reboots_s
from soundfix.calibrate.tied.rough_fixes import ONSET, ROUGH_FIX, Layout
from soundfix.calibrate.tied.stations import nearest_ties
from soundfix.calibrate.tied.tie_runs import STEPS, Order, Standing, TieRuns, Weighed
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, ClockIndex
from soundfix.model.tables import joined, recast

NEAR_M = 2500.0
"""A trial takes in the stations within this distance of its newest burst."""
LEAST_WIDTH_M = 40.0
"""Ties with a smaller sigma across their main axis stand in a line."""

_MOST_BURSTS = 12
_FRESH_S = 60.0  # Bursts that are nearer in time may have one cause.
_EARSHOT_M = 850.0
_VOUCHING_SPOTS = 4
_FEWEST_UNPLACED = 3  # A burst with so many hearers that are set aside calls for a trial,
_TRYING_NATS = 2.0  # and so does one that another layout fits this much better.
_CONTESTING_NATS = 6.0  # On an even grid, a layout that is only shifted gains up to about 5 by chance.
_SURE_NATS = (
    15.0  # This proves a run, if bursts from two spots each gain the next. Otherwise twice this does.
)
_BACKING_NATS = 1.0
_SHORTEST_RUN = 3
_OPPOSED_RUN = 4  # Arrays that are merely shuffled seldom make runs so long.
_CREW_SHARE = 0.75  # If more of the arrays at other ties have rebooted, a crew has moved them.
_DATING_SPOTS = 2  # Arrays that sounds from so many spots had fitted, on average, were then at their ties.
_SURE, _DOUBTED = 0.9, 0.6  # An array takes a tie with the first chance, and loses one below the second.
_SHARP_S = 0.12  # Times on a wrong layout scatter by more.
_AHEAD_S = 5.0


class Match(NamedTuple):
    """From `since_s`, an array has stood at this row of the ties. With NO_ROW, its place is not known."""

    array: int
    since_s: float
    tie: int


class Site(NamedTuple):
    """What a trial reads. `tied` is `Plan.tied`."""

    evidence: Evidence
    tied: Table
    runs: Table
    speed_mps: float


class TieMatcher:
    """Holds the newest bursts."""

    def __init__(self) -> None:
        self.bursts = list[Burst]()
        self._given = dict[int, tuple[int, int]]()
        """Each array's boot and tie at its last match. If sharper fits refute that, it is not given again."""
        self.contested = np.zeros(0, ROUGH_FIX)
        """Where other layouts put the newest bursts that they fitted better, if no match has followed."""

    def judge(self, bursts: list[Burst], site: Site, effort: Effort) -> list[Match]:
        """Take new bursts, and return what they and the earlier ones show."""
        newest = self.bursts[-1:]
        for burst in bursts:
            if not self.bursts or abs(burst.time_s - self.bursts[-1].time_s) > _FRESH_S:
                self.bursts = [*self.bursts, burst][-_MOST_BURSTS:]
        if not self.bursts or (newest and newest[0] is self.bursts[-1]):
            return []
        trial = _Trial(self.bursts, site)
        if (trial.onsets["burst"] == len(self.bursts) - 1).sum() < FEWEST_HEARERS:
            return []
        runs = TieRuns(trial.onsets, trial.standing, effort)
        if trial.is_in_line():
            return []
        rival, gain = trial.rival(runs)
        is_sharp = (runs.fix(len(self.bursts) - 1, trial.standing.layout)["scatter_s"] < _SHARP_S).all()
        if gain > (_CONTESTING_NATS if is_sharp else _TRYING_NATS):
            self.contested = joined(self.contested, rival)[-_MOST_BURSTS:]
        if len(self.bursts) < 2 or not (gain > _TRYING_NATS or trial.has_unplaced_hearers()):
            return []
        if matches := [match for match in trial.verdicts(runs) if self._is_new(match, site)]:
            self.contested = self.contested[:0]
        return matches

    def _is_new(self, match: Match, site: Site) -> bool:
        boot = int(site.runs["boot"][site.runs["array"] == match.array].max(initial=0))
        last, self._given[match.array] = self._given.get(match.array), (boot, match.tie)
        return match.tie == NO_ROW or last != (boot, match.tie)


class _Trial:
    """The stations round the newest burst, their ties, and what they have heard since they last rebooted."""

    def __init__(self, bursts: list[Burst], site: Site) -> None:
        everyone, now_s = site.evidence.stations, bursts[-1].time_s
        rows = np.flatnonzero(_spans(everyone, now_s))
        self._site, near = site, _are_near(everyone[rows], bursts[-1])
        self._stations = stations = everyone[rows[near]]
        booted_s = last_reboots_s(site.runs, everyone["array"][rows])
        self._booted_s = booted_s[near]
        by_file, by_crew = _by_file(everyone[rows], site.tied, now_s), _by_crew(site, rows, booted_s)
        orders = [_among(order, near) for order in (by_file, by_crew)]
        own = nearest_ties(site.tied, stations["fix_m"])
        self._ties = np.setdiff1d(np.concatenate([own, *(each.ties.ravel() for each in orders)]), NO_ROW)
        numbers = np.full(len(site.tied) + 1, NO_ROW)
        numbers[self._ties] = np.arange(len(self._ties))
        self._orders = [each._replace(ties=numbers[each.ties]) for each in orders]
        places_m = np.where(stations["placed"], stations["position_m"][:, :2] @ [1, 1j], np.nan)
        spots = fitted_spots(
            site.evidence, stations["array"], np.maximum(self._booted_s, stations["from_s"]), np.inf
        )
        vouched = stations["placed"] & ((spots >= _VOUCHING_SPOTS) | stations["exchanged"])
        self._rebooted = np.isin(np.arange(len(stations)), self._orders[-1].stations)
        self.standing = Standing(
            site.tied["fix_m"][self._ties, :2] @ [1, 1j],
            np.where(stations["placed"] & ~stations["anchored"], NO_ROW, numbers[own]),
            Layout(places_m, site.speed_mps),
            vouched,
            ~stations["placed"] | (self._rebooted & ~vouched),
        )
        self.onsets = self._onsets(bursts)

    def _onsets(self, bursts: list[Burst]) -> Table:
        onsets, stations = recast(joined(*(burst.onsets for burst in bursts)), ONSET), self._stations
        onsets["burst"] = np.repeat(np.arange(len(bursts)), [len(burst.onsets) for burst in bursts])
        onsets["time_s"] = ClockIndex(self._site.runs).read(recast(onsets, bursts[0].onsets.dtype))[1]
        onsets["half_range_m"] = self._site.evidence.noise.half_range_m[onsets["kind"]]
        onsets = onsets[np.isin(onsets["array"], stations["array"])]
        onsets["station"] = stations["array"].searchsorted(onsets["array"])
        since_s = np.maximum(self._booted_s, stations["tied_from_s"])
        return np.asarray(onsets[onsets["time_s"] > since_s[onsets["station"]]])

    def is_in_line(self) -> bool:
        """Along a line, a slip of one part fits as well as the opposite slip of the rest."""
        arms_m = self.standing.ties_m - self.standing.ties_m.mean()
        return bool((np.mean(np.abs(arms_m) ** 2) - abs(np.mean(arms_m**2))) / 2 < LEAST_WIDTH_M**2)

    def has_unplaced_hearers(self) -> bool:
        """Return whether the newest burst may bring back arrays that are set aside."""
        newest = self.onsets[self.onsets["burst"] == self.onsets["burst"].max()]
        return bool((~self._stations["placed"][newest["station"]]).sum() >= _FEWEST_UNPLACED)

    def rival(self, runs: TieRuns) -> tuple[Table, float]:
        """Return the newest burst's best fix with a whole order one step along, and its gain on the map's."""
        standing, newest = self.standing, int(self.onsets["burst"].max())
        layouts = (standing.stepped(order, step) for order in self._orders for step in range(1, len(STEPS)))
        fixes = np.sort(joined(*(runs.fix(newest, layout) for layout in layouts)), order="nats")[-1:]
        gains = fixes["nats"] - runs.fix(newest, standing.layout)["nats"]
        return fixes, float(gains.max(initial=-np.inf))

    def verdicts(self, runs: TieRuns) -> list[Match]:
        """Return a match for each station that is surely at another tie, or can no longer keep its own."""
        standing, stations, found = self.standing, self._stations, runs.weigh(self._orders)
        rows, best = np.arange(len(stations)), found.chances[:, :-1].argmax(axis=1)
        chance = found.chances[rows, best]
        is_free = found.chances.sum(axis=0)[best] - chance < 1 / 2
        takes = (chance > _SURE) & is_free & self._are_sharp(found)
        if _has_opposite_runs(found.order, best):
            return []
        takes &= (best != standing.ties) | ~stations["placed"]
        changed = takes | (stations["placed"] & (found.chances[rows, standing.ties] < _DOUBTED))
        changed &= takes | self._can_return(takes)
        # A crew's run ends with its reboots, though the file's rows may go on in the same order.
        moved = takes & (best != standing.ties)
        if self._rebooted[moved].sum() > _CREW_SHARE * moved.sum():
            changed &= self._rebooted | ~stations["placed"]
        gains = found.fixes["nats"] - runs.fixes(standing.layout)["nats"]
        backing = found.fixes[(gains > _BACKING_NATS) & (found.fixes["scatter_s"] > 0)]
        backing = backing[backing["scatter_s"] < _SHARP_S]
        is_repeated = (np.abs(backing["place_m"][:, None] - backing["place_m"]) > 2 * SPOT_M).any()
        if moved.sum() < _SHORTEST_RUN or found.nats < _SURE_NATS * (2 - is_repeated):
            # No new run is proven. Those that an earlier one left in doubt need only their own sightings.
            changed = takes & ~stations["placed"] & self._site.evidence.stations["exchanged"].any()
        if not changed.any():
            return []
        first_s = backing["time_s"].min(initial=self.onsets["time_s"].max()) - _AHEAD_S
        ties = np.where(takes, best, NO_ROW)
        since_s, ties = self._since_s(ties, first_s).tolist(), np.append(self._ties, NO_ROW)[ties]
        return [Match(int(stations["array"][k]), since_s[k], int(ties[k])) for k in rows[changed]]

    def _can_return(self, takes: Mask) -> Mask:
        """Return the stations that sounds could bring back, by their neighbours or by bursts of their own."""
        places_m = self.standing.layout.places_m
        near = np.abs(places_m[:, None] - places_m) < _EARSHOT_M
        return np.asarray(near[:, takes].any(axis=1) | (near.sum(axis=1) > FEWEST_HEARERS))

    def _are_sharp(self, found: Weighed) -> Mask:
        """Return the stations that have heard bursts, and whose bursts mostly fit as on a right layout."""
        scatters_s = found.fixes["scatter_s"][self.onsets["burst"]]
        margins_s = (_SHARP_S - scatters_s) * (scatters_s > 0)
        return np.bincount(self.onsets["station"], margins_s, len(self._stations)) > 0

    def _since_s(self, ties: Ints, first_s: float) -> Floats:
        """Return when each station would have left its tie for one of these, which `first_s` first showed.

        That is when it was tied, unless a crew's order explains it, or sounds have since borne its tie out.
        """
        stations, crew, evidence = self._stations, self._orders[-1], self._site.evidence
        moved, since_s = (ties != NO_ROW) & (ties != self.standing.ties), stations["tied_from_s"]
        latest_s = np.where(stations["placed"], np.maximum(first_s, since_s), stations["from_s"])
        booted_s = np.where(self._booted_s > since_s, self._booted_s, latest_s)
        with_crew = (crew.ties[:, 1:] == ties[crew.stations, None]).any(axis=1) & moved[crew.stations]
        if 2 * with_crew.sum() > moved.sum():
            since_s = booted_s
        for later_s in (booted_s, np.maximum(booted_s, latest_s)):
            spots = fitted_spots(evidence, stations["array"], since_s, first_s)
            if spots[moved].sum() >= _DATING_SPOTS * moved.sum():
                since_s = later_s
        return np.where(stations["placed"] | moved, since_s, stations["from_s"])


def _has_opposite_runs(order: Order, ties: Ints) -> bool:
    """Return whether long runs would step both ways. That is also how a slip by two rows looks."""
    steps = np.pad(order.ties[:, 1:] == ties[order.stations, None], ((_OPPOSED_RUN, 0), (0, 0)))
    return bool(sliding_window_view(steps, _OPPOSED_RUN, axis=0).all(axis=2).any(axis=0).all())


def _spans(stations: Table, time_s: float | Floats) -> Mask:
    return np.asarray((stations["from_s"] <= time_s) & (time_s < stations["until_s"]))


def _are_near(stations: Table, burst: Burst) -> Mask:
    places_m = np.where(stations["placed"][:, None], stations["position_m"], stations["fix_m"])[:, :2]
    hearers = np.isin(stations["array"], burst.onsets["array"])
    if not (known := hearers & ~np.isnan(places_m[:, 0])).any():
        return hearers
    return np.asarray(
        hearers | ~(np.linalg.norm(places_m - np.median(places_m[known], axis=0), axis=1) > NEAR_M)
    )


def _stepped(stations: Ints, ties: Ints) -> Order:
    return Order(stations, np.column_stack([np.roll(ties, -step) for step in STEPS]))


def _by_file(stations: Table, tied: Table, now_s: float) -> Order:
    """Return the order of the ties' rows, with NO_ROW for those whose arrays have not reported."""
    rows, index = tied[_spans(tied, now_s)], {array: k for k, array in enumerate(stations["array"].tolist())}
    own = np.array([index.get(array, NO_ROW) for array in rows["array"].tolist()], np.int64)
    return _stepped(own, nearest_ties(tied, rows["fix_m"]))


def _by_crew(site: Site, rows: Ints, booted_s: Floats) -> Order:
    """Return the order in which some present stations have rebooted since their ties were taken."""
    everyone, present = site.evidence.stations, site.evidence.stations[rows]
    order = np.flatnonzero(booted_s > np.maximum(present["tied_from_s"], present["taken_s"]))
    order = order[np.argsort(booted_s[order], kind="stable")]
    keys = everyone["array"] + 1j * everyone["from_s"].clip(-1e18)
    before = keys.searchsorted(present["array"][order] + 1j * (booted_s[order] - SAME_BOOT_S)) - 1
    return _stepped(order, nearest_ties(site.tied, everyone["fix_m"][before]))


def _among(order: Order, near: Mask) -> Order:
    kept = np.append(near, False)[order.stations]
    return Order((near.cumsum() - 1)[order.stations[kept]], order.ties[kept])
