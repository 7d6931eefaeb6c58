"""Reads a window of trials for the three signs of a wrong map, whatever its cause.

- A group of arrays locates its own sounds, and neither hears its neighbours' nor is heard by them.
- Sounds come out double: two sets of arrays each locate a copy, and the copies differ by one step.
- The arrays of a district keep reporting, and miss every sound that others locate among them.

Everything here works on pairs that share a sound, so it costs in proportion to the arrays in the window.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from soundfix.calibrate.state.evidence import spot_weights, spots
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.tables import ranks

MIN_GROUP_ARRAYS = 4  # fewer cannot locate a sound and check it, so they are left to the mender
# Where the map is right, an array hears about four in five near sounds. The window's own share is used, within
# these bounds. Across a crack it hears this part of that, since a saw's vague onset matches almost anywhere.
_WHOLE_SHARES, _BROKEN_PART = (0.6, 0.8), 0.2
_FAR_HIT_NATS = 0.05  # far sounds match across a crack too often to be evidence, but they link a sparse window
# Two groups are apart on this much evidence in the kinder direction, and this much in both together.
_KINDER_NATS, _BOTH_NATS = 8.0, 28.0
_DOUBLE_NATS = 3.0  # what one double adds to each direction
# Copies of a sound differ by at most this time. The steps of two doubles that are this near each other differ
# by these, since each copy is located from one side. So many doubles from different spots are beyond chance.
_LONGEST_LAG_S, _NEARBY_M, _SAME_STEP_M, _SAME_STEP_S, _MIN_DOUBLES = 3.5, 1200.0, 60.0, 0.12, 6
_LEAST_STEP_S = 0.06  # counting distance as time of travel; nearer copies are the locator's own twins
_SPEED_MPS = 340.0
_HELD_LEAD = 10.0  # of hits over misses, which only a map that is right there reaches
_NUM_NEIGHBOURS = 6  # the ring round an array


@dataclass(frozen=True, eq=False)
class Findings:
    """A window's trials, with `row` giving each one's row among the placements."""

    trials: Table
    row: Ints
    places_m: Floats
    """(placements, 3), with the frames far apart along the last axis."""
    miss_weights: Floats
    """By placement: below 1 for one that is known to miss sounds where it stands, as behind a ridge."""

    def groups(self) -> Ints:
        """Return a number for each placement, which differs only between groups that are surely apart.

        A placement that has no such evidence either way has the number of the nearest that has.
        """
        heard, near, (first, second) = self.trials["heard"], self.trials["near"], self.doubles
        whole = np.clip(heard[near].sum() / max(near.sum(), 1), *_WHOLE_SHARES)
        miss_nats = np.log((1 - _BROKEN_PART * whole) / (1 - whole)) * self.miss_weights[self.row]
        nats = np.select([~heard, near], [-miss_nats, -np.log(_BROKEN_PART)], _FAR_HIT_NATS)
        doubled = _DOUBLE_NATS * self.shares[:, first] @ self.shares[:, second].T
        group, between = _contract((self.shares @ self._matrix(nats * self._weights).T - doubled).tocsr())
        apart = (between.maximum(between.T) < -_KINDER_NATS).multiply(between + between.T < -_BOTH_NATS)
        one, other = apart.nonzero()
        sizes = np.bincount(group)
        known = np.flatnonzero(np.isin(group, one[np.minimum(sizes[one], sizes[other]) >= MIN_GROUP_ARRAYS]))
        if not len(known):
            return np.zeros(len(group), np.int64)
        return np.asarray(group[known[KDTree(self.places_m[known]).query(self.places_m)[1]]])

    @cached_property
    def doubles(self) -> tuple[Ints, Ints]:
        """The two copies of each sound that came out double, in both orders.

        No array has heard both copies, and each was missed by an array that heard the other.
        """
        sounds, heard = self.sounds, self._matrix(self.trials["heard"])
        crossed = (heard.T @ self._matrix(~self.trials["heard"])).tocsr()
        first, second = crossed.minimum(crossed.T).nonzero()
        places = np.column_stack([sounds["position_m"], sounds["time_s"]])
        steps = places[second] - places[first]
        kept = np.abs(steps[:, 2]) < _LONGEST_LAG_S
        kept &= np.linalg.norm(steps / (_SPEED_MPS, _SPEED_MPS, 1.0), axis=1) > _LEAST_STEP_S
        kept[kept] = heard[:, first[kept]].multiply(heard[:, second[kept]]).sum(axis=0) == 0
        first, second, spot = first[kept], second[kept], spots(sounds)
        points = np.column_stack(
            [
                steps[kept] / (_SAME_STEP_M, _SAME_STEP_M, _SAME_STEP_S),
                places[first, :2] / _NEARBY_M,
                2.0 * sounds["frame"][first],
            ]
        )
        # A saw on either side would give the same step again and again, so each spot counts once.
        sure = [
            alike
            for alike in KDTree(points).query_ball_point(points, 1.0, p=np.inf)
            if len(alike) >= _MIN_DOUBLES and len(np.unique(spot[first[alike]])) >= _MIN_DOUBLES
        ]
        chosen = np.unique(np.concatenate([np.zeros(0, np.int64), *sure]))
        return first[chosen], second[chosen]

    def doubling(self) -> Mask:
        """Return the placements that have heard a copy of a double."""
        copies = np.isin(self.trials["sound"], self.doubles[0]) & self.trials["heard"]
        return np.bincount(self.row[copies], minlength=len(self.places_m)) > 0

    @cached_property
    def missed_lately(self) -> tuple[Floats, Floats]:
        """How many near sounds each placement has missed since it last heard one, and the first one's time."""
        near, count = np.flatnonzero(self.trials["near"])[::-1], len(self.places_m)
        row, age, heard = self.row[near], ranks(self.row[near]), self.trials["heard"][near]
        run, first_s = np.full(count, len(near)), np.full(count, np.inf)
        np.minimum.at(run, row[heard], age[heard])
        lately = near[age < run[row]]
        np.minimum.at(first_s, self.row[lately], self.trials["time_s"][lately])
        return np.bincount(self.row[lately], self._weights[lately], count) * self.miss_weights, first_s

    def held_until_s(self, group: Mask) -> float | None:
        """Return until when a group and the other arrays heard each other's sounds, if they ever did here."""
        trials, own = self.trials, (group @ self.shares > 1 / 2)[self.trials["sound"]]
        across = np.flatnonzero(trials["near"] & (own != group[self.row]))
        across = across[np.argsort(trials["time_s"][across], kind="stable")]
        lead = np.cumsum(np.where(trials["heard"][across], 1.0, -1.0) * self._weights[across])
        return float(trials["time_s"][across[lead.argmax()]]) if lead.max(initial=0) >= _HELD_LEAD else None

    @cached_property
    def shares(self) -> sparse.csr_array:
        """(placements, sounds): each hearer's part of a sound."""
        sound, heard = self.trials["sound"], self.trials["heard"]
        return self._matrix(heard / np.bincount(sound, heard).clip(1)[sound])

    @cached_property
    def sounds(self) -> Table:
        """One `TRIAL` of each sound."""
        return self.trials[np.flatnonzero(np.diff(self.trials["sound"], prepend=-1))]

    @cached_property
    def _weights(self) -> Floats:
        """By trial. A path that is blocked stays blocked, so the sounds of one spot count as one."""
        return np.asarray(spot_weights(self.sounds, self.sounds, per_spot=1)[self.trials["sound"]])

    def _matrix(self, values: Floats | Mask) -> sparse.csr_array:
        """Return (placements, sounds), given a value for each trial."""
        used = np.flatnonzero(values)
        entries = values[used].astype(float), (self.row[used], self.trials["sound"][used])
        return sparse.csr_array(entries, (len(self.places_m), len(self.sounds)))


def districts(places_m: Floats, chosen: Mask) -> Ints:
    """Return a number for each place, which is the same for chosen ones that are joined by chosen neighbours."""
    rows, count = np.flatnonzero(chosen), len(places_m)
    nearest = KDTree(places_m).query(places_m[rows], range(1, min(_NUM_NEIGHBOURS + 1, count) + 1))[1]
    one, rank = np.nonzero(chosen[nearest])
    links = sparse.coo_array((np.ones(len(one)), (rows[one], nearest[one, rank])), (count, count))
    return np.asarray(connected_components(links, directed=False)[1], np.int64)


def _contract(nats: sparse.csr_array) -> tuple[Ints, sparse.csr_array]:
    """Group the arrays by greedy contraction, given the evidence that each hears each other's sounds.

    The evidence between two groups is the sum over their arrays, so a few chance matches cannot hold a long
    crack together. It is taken in whichever direction is the kinder, so an array that matches nothing parts
    no groups. Return each array's group, and the evidence between the groups.
    """
    group = np.arange(nats.shape[0])
    while True:
        count, sizes = nats.shape[0], np.bincount(group)
        between = nats.maximum(nats.T).tocoo()
        wanted = np.flatnonzero((between.row != between.col) & (between.data > 0))
        if not len(wanted):
            return group, nats
        one, other, strength = between.row[wanted], between.col[wanted], between.data[wanted]
        strongest = np.zeros(count)
        np.maximum.at(strongest, one, strength)
        # Only the smaller group of a pair chooses, or a finished one would take in a stranger for want of better.
        best = (strength == strongest[one]) & (sizes[one] <= sizes[other])
        links = sparse.coo_array((strength[best], (one[best], other[best])), (count, count))
        merged = connected_components(links, directed=False)[1]
        into = sparse.csr_array((np.ones(count), (merged, np.arange(count))))
        group, nats = merged[group], (into @ nats @ into.T).tocsr()
