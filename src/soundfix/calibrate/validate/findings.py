"""Reads a window of trials for the signs of a wrong map, whatever its cause.

Two groups of arrays are in conflict if each locates sounds that the other misses. Where they are neighbours,
those sounds come out double. A district is deaf if its arrays miss sounds and locate none of their own.
Everything here works on pairs that share a sound, so it costs in proportion to the arrays in the window.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from soundfix.calibrate.state.neighbours import rings_of
from soundfix.calibrate.state.sound_reservoir import spot_weights
from soundfix.calibrate.validate.grouping import Grouping, group_arrays
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.tables import ranks

# Where the map is right, an array hears about four in five near sounds on time. The window's own share
# is used, within these bounds. Across a crack it hears this part of that, since a saw's onset is vague.
_WHOLE_SHARES = (0.6, 0.8)
_BROKEN_PART = 0.3
_FAR_HIT_NATS = 0.05  # far sounds match across a crack too often to be evidence, but they link a thin window
_SEVERED_SHARE = 0.25  # of the near sounds; a group that hears fewer of its neighbours' is not held by them
_BANK_ARRAYS = 20  # on each side of a conflict; they locate enough sounds to be aligned by
_SAME_CONFLICT_M = 1500.0  # two conflicts that are nearer have banks in common
_HELD_MARGIN = 10.0  # of hits over misses, which only a map that is right there reaches
_PARTED_MARGIN = 4.0  # The same between two banks, which have fewer trials.
_STRAY_MISSES = 0.1  # About this share of a new crack's misses are chance ones from before it.
_BANK_SHARE = 0.2  # A sound is a bank's if it has so many more of the hearers than the other bank.
# A crack is carried on across the whole frame, so one that is doubtful could part a third of a park. A group
# of over so many arrays is cut off only by a conflict of these nats.
_WIDE_ARRAYS = 400
_WIDE_NATS = 24.0
# Of the near sounds that an array hears, these shares are off time where the map is right, and in a warped
# district. Rain and ridges make arrays miss sounds, but leave the rest on time.
_OFF_TIME_SHARES = (0.04, 0.3)
_WELL_OFF_TIME_SHARE = 0.08
# A warp is sought among so many neighbours. They hear under this share of the near sounds on time.
_WARP_ARRAYS = 24
_WARPED_SHARE = 0.5
_WARP_NATS = 10.0
_MISPLACED_NATS = 8.0  # one trusted sound in some thousands is misplaced, so no one sound proves more
_SHORT_PART = 0.65  # of the usual share on time; the rim of a wrong district hears no more
_STRAINED_SHARES = (0.05, 0.2)  # off time where the map is right, and where it is 20 to 60 m out
_ARRAY_NATS = 3.0  # one array says no more for a strain, since its own clock may have stepped
_NUM_NEIGHBOURS = 6  # the ring round an array


class Banks(NamedTuple):
    """The placements on either side of a conflict, nearest to it first."""

    smaller: Ints
    larger: Ints


@dataclass(frozen=True, eq=False)
class Findings:
    """A window's trials, with `row` giving each one's row among the placements."""

    trials: Table
    row: Ints
    places_m: Floats
    """(placements, 3), with the frames far apart along the last axis."""
    miss_weights: Floats
    """By placement: below 1 for one that is known to miss sounds where it stands, as behind a ridge."""

    def conflicts(self) -> Iterator[Banks]:
        """Yield each place where two groups miss each other's sounds, the worst first."""
        seen_m = np.full((1, 3), np.inf)
        for one, other in self._grouping.conflicts():
            worst_m = self.places_m[np.where(one, self._nats_with(other), np.inf).argmin()]
            if np.linalg.norm(seen_m - worst_m, axis=1).min() > _SAME_CONFLICT_M:
                seen_m = np.vstack([seen_m, worst_m])
                yield self._banks(one, other, worst_m)

    def worst_conflict_nats(self) -> Floats:
        """Return, by placement, the log odds on the worst conflict where it is at its worst; 0 elsewhere."""
        nats = np.zeros(len(self.places_m))
        if worst := next(self._grouping.conflicts(), None):
            row = np.where(worst[0], self._nats_with(worst[1]), np.inf).argmin()
            nats[row] = -min(stage.nats.min(initial=0.0) for stage in self._grouping.stages)
        return nats

    def best_joint(self, one: Mask, other: Mask) -> Banks:
        """Return the place where two groups hear each other's sounds best."""
        return self._banks(one, other, self.places_m[np.where(one, self._nats_with(other), -np.inf).argmax()])

    def rim(self, group: Mask) -> Ints:
        """Return the placements, on either side of a group's edge, that have missed sounds from across it."""
        across = self._across(group)
        return np.unique(self.row[across[~self.trials["fits"][across]]])

    def groups(self, cracks: Sequence[Banks]) -> Ints:
        """Return a number for each placement, which differs between groups that end up in conflict.

        The banks of a crack are kept apart, so a crack that ends inside a frame is carried on through the
        weakest ground. A placement with no such evidence has the number of the nearest that has.
        """
        grouping = group_arrays(self._nats, cracks) if cracks else self._grouping
        if not len(known := np.flatnonzero(grouping.parted())):
            return np.zeros(len(self.places_m), np.int64)
        return np.asarray(grouping.group[known[KDTree(self.places_m[known]).query(self.places_m)[1]]])

    def cut(self, group: Mask, cracks: Sequence[Banks]) -> Ints:
        """Return the placements of a cracked group to part: all, or its banks if the evidence is slight."""
        banks = np.concatenate([side[group[side]] for each in cracks for side in each])
        if group.sum() > _WIDE_ARRAYS and len(banks):
            both = np.concatenate([rows for rows in map(np.concatenate, cracks) if group[rows].any()])
            if not any(one[both].any() for one, _ in self._grouping.conflicts(_WIDE_NATS)):
                return np.unique(banks)
        return np.flatnonzero(group)

    def is_severed(self, group: Mask) -> bool:
        """Return whether a group and the other arrays hear each other's sounds little more than by chance."""
        across = self._across(group)
        inward, weights = group[self.row[across]], self._weights[across]
        heard, tried = (
            np.bincount(inward, each, 2) for each in (weights * self.trials["heard"][across], weights)
        )
        return bool((heard < _SEVERED_SHARE * tried).all())

    def held_until_s(self, group: Mask) -> float | None:
        """Return until when a group and the other arrays heard each other's sounds, if they ever did here."""
        return self._held_until_s(self._across(group), _HELD_MARGIN)

    def parted_s(self, banks: Banks) -> float:
        """Return since when two banks have missed each other's sounds; -inf if one is too small."""
        one, other = (np.isin(np.arange(len(self.places_m)), rows) for rows in banks)
        lean = ((one * 1.0 - other) @ self._shares)[self.trials["sound"]]
        across = np.where(lean > 0, other[self.row], one[self.row]) & (np.abs(lean) > _BANK_SHARE)
        rows = np.flatnonzero(across & self.trials["near"])
        missed_s = self.trials["time_s"][rows[~self.trials["fits"][rows]]]
        if len(missed_s) < 1 / _STRAY_MISSES or 2 * len(banks.smaller) < _BANK_ARRAYS:
            return -np.inf
        return max(
            self._held_until_s(rows, _PARTED_MARGIN) or -np.inf, float(np.quantile(missed_s, _STRAY_MISSES))
        )

    def _held_until_s(self, across: Ints, least: float) -> float | None:
        trials = self.trials
        across = across[np.argsort(trials["time_s"][across], kind="stable")]
        margin = np.cumsum(np.where(trials["fits"][across], 1.0, -1.0) * self._weights[across])
        return float(trials["time_s"][across[margin.argmax()]]) if margin.max(initial=0) >= least else None

    @cached_property
    def missed_lately(self) -> tuple[Floats, Floats]:
        """How many near sounds each placement has missed since it last heard one, and when the first was."""
        near, count = np.flatnonzero(self.trials["near"])[::-1], len(self.places_m)
        row, age, heard = self.row[near], ranks(self.row[near]), self.trials["heard"][near]
        run, first_s = np.full(count, len(near)), np.full(count, np.inf)
        np.minimum.at(run, row[heard], age[heard])
        lately = near[age < run[row]]
        np.minimum.at(first_s, self.row[lately], self.trials["time_s"][lately])
        return np.bincount(self.row[lately], self._weights[lately], count) * self.miss_weights, first_s

    def warped(self) -> Mask:
        """Return the placements of districts whose shape is wrong, although they have no edge to part along.

        Their arrays still match enough sounds, by their directions, not to seem deaf.
        """
        near, count = self.trials["near"], len(self.places_m)
        tried, heard, fitted = (
            np.bincount(self.row, self._weights * near * each, count)
            for each in (1, self.trials["heard"], self.trials["fits"])
        )
        chosen = np.zeros(count, bool)
        if not len(rows := np.flatnonzero(heard > fitted)):
            return chosen
        around, lack = self._districts[rows], _WARPED_SHARE * tried - fitted
        alarmed = self._district_nats(around, self._warp_nats) > _WARP_NATS
        chosen[around[alarmed & (lack[around].sum(axis=1) > 0)]] = True
        # A fault that goes on beyond the district may be of the clocks, and is left to `HitRateCusum`.
        rest_is_well = (heard - fitted)[~chosen].sum() < _WELL_OFF_TIME_SHARE * heard[~chosen].sum()
        return chosen & bool(rest_is_well and tried[chosen].sum() < tried.sum() / 2)

    def on_time_until_s(self, rows: Ints) -> float | None:
        """Return until when some placements heard their sounds on time, if they clearly did so at first."""
        own = np.flatnonzero(np.isin(self.row, rows))
        own = own[np.argsort(self.trials["time_s"][own], kind="stable")]
        margin = -np.cumsum((self._warp_nats * self._weights)[own])
        return (
            float(self.trials["time_s"][own[margin.argmax()]]) if margin.max(initial=0) > _WARP_NATS else None
        )

    @cached_property
    def _warp_nats(self) -> Floats:
        """By trial: the evidence that its array stands in a warped district."""
        usual, warped = _OFF_TIME_SHARES
        nats = np.log(np.where(self.trials["fits"], (1 - warped) / (1 - usual), warped / usual))
        return np.asarray(nats * self.trials["near"] * self.trials["heard"])

    @cached_property
    def shortfall_nats(self) -> Floats:
        """By placement: the log odds that the arrays round it hear too few of the near sounds on time."""
        fits, near, usual = self.trials["fits"], self.trials["near"], self._whole_share
        nats = np.log(np.where(fits, _SHORT_PART, (1 - _SHORT_PART * usual) / (1 - usual)))
        return self._nats_round(np.unique(self.row[near & ~fits]), nats * near)

    def strain_nats(self) -> Floats:
        """Return, by placement, the log odds that the arrays round it hear too many near sounds off time.

        A ridge makes arrays miss sounds, but only a wrong map or wrong clocks do this.
        """
        fits, tried = self.trials["fits"], self.trials["near"] & self.trials["heard"]
        usual, strained = _STRAINED_SHARES
        nats = np.log(np.where(fits, (1 - strained) / (1 - usual), strained / usual))
        own = np.bincount(self.row, nats * tried * self._weights)
        shares = _ARRAY_NATS / own.clip(_ARRAY_NATS)
        return self._nats_round(np.unique(self.row[tried & ~fits]), nats * tried * shares[self.row])

    def _nats_round(self, rows: Ints, nats: Floats) -> Floats:
        """Return, by placement, the evidence against the district round each of some rows; 0 elsewhere."""
        found = np.zeros(len(self.places_m))
        if len(rows):
            found[rows] = self._district_nats(self._districts[rows], nats)
        return found

    def _district_nats(self, districts: Ints, nats: Floats) -> Floats:
        """Return the evidence against each row of placements, given that of each trial.

        The hearers of one sound are not independent: if it is a blend or a crack, it is misplaced for all.
        """
        members = sparse.csr_array(
            (np.ones(districts.size), districts.ravel(), np.arange(len(districts) + 1) * districts.shape[1]),
            (len(districts), len(self.places_m)),
        )
        by_sound = members @ self._matrix(nats * self._weights * self.miss_weights[self.row])
        by_sound.data = -np.logaddexp(-by_sound.data, -_MISPLACED_NATS)
        return np.asarray(by_sound.sum(axis=1))

    @cached_property
    def _districts(self) -> Ints:
        """By placement: its nearest few, among which a fault is sought."""
        return rings_of(self.places_m, _WARP_ARRAYS)

    @cached_property
    def _whole_share(self) -> float:
        """The share of near sounds that an array hears on time where the map is right."""
        fits, near = self.trials["fits"], self.trials["near"]
        return float(np.clip(fits[near].sum() / max(near.sum(), 1), *_WHOLE_SHARES))

    def _nats_with(self, group: Mask) -> Floats:
        return np.asarray(self._nats @ group + group @ self._nats)

    def _banks(self, one: Mask, other: Mask, place_m: Floats) -> Banks:
        rows = np.argsort(np.linalg.norm(self.places_m - place_m, axis=1), kind="stable")
        return Banks(rows[one[rows]][:_BANK_ARRAYS], rows[other[rows]][:_BANK_ARRAYS])

    def _across(self, group: Mask) -> Ints:
        """Return the near trials of a group's arrays with the others' sounds, and the other way round."""
        own = (group @ self._shares > 1 / 2)[self.trials["sound"]]
        return np.flatnonzero(self.trials["near"] & (own != group[self.row]))

    @cached_property
    def _grouping(self) -> Grouping:
        return group_arrays(self._nats)

    @cached_property
    def _nats(self) -> sparse.csr_array:
        """(placements, placements): the evidence that the second hears the sounds of the first."""
        fits, near = self.trials["fits"], self.trials["near"]
        whole = self._whole_share
        miss_nats = np.log((1 - _BROKEN_PART * whole) / (1 - whole)) * self.miss_weights[self.row]
        nats = np.select([~near, fits], [_FAR_HIT_NATS, -np.log(_BROKEN_PART)], -miss_nats)
        return (self._shares @ self._matrix(nats * self._weights).T).tocsr()

    @cached_property
    def _shares(self) -> sparse.csr_array:
        """(placements, sounds): each one's part of a sound, among the hearers that were on time."""
        sound, fits = self.trials["sound"], self.trials["fits"]
        return self._matrix(fits / np.bincount(sound, fits).clip(1)[sound])

    @cached_property
    def _weights(self) -> Floats:
        """By trial. A path that is blocked stays blocked, so the sounds of one spot count as one."""
        sounds = self.trials[np.flatnonzero(np.diff(self.trials["sound"], prepend=-1))]
        return np.asarray(spot_weights(sounds, sounds, per_spot=1)[self.trials["sound"]])

    def _matrix(self, values: Floats) -> sparse.csr_array:
        """Return (placements, sounds), given a value for each trial."""
        used, sound = np.flatnonzero(values), self.trials["sound"]
        return sparse.csr_array(
            (values[used], (self.row[used], sound[used])), (len(self.places_m), sound[-1] + 1)
        )


def districts(places_m: Floats, chosen: Mask) -> Ints:
    """Return a number for each place, the same for chosen ones that are joined through chosen neighbours."""
    rows, count = np.flatnonzero(chosen), len(places_m)
    nearest = rings_of(places_m, _NUM_NEIGHBOURS + 1)[rows]
    one, rank = np.nonzero(chosen[nearest])
    links = sparse.coo_array((np.ones(len(one)), (rows[one], nearest[one, rank])), (count, count))
    return np.asarray(connected_components(links, directed=False)[1], np.int64)


def filled(places_m: Floats, chosen: Mask) -> Mask:
    """Return the chosen places, and those that stand among as many chosen neighbours as others."""
    return np.asarray(
        chosen | (2 * chosen[rings_of(places_m, _NUM_NEIGHBOURS + 1)].sum(axis=1) >= _NUM_NEIGHBOURS)
    )
