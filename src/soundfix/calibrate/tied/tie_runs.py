"""Weighs which tie each array stands at, where whole runs of arrays may each stand at the next one's.

That happens in two orders: that of a tie file whose names have slipped a row, and that of a crew which hangs
each array on the tree from which it takes the next. Along an order, the step from an array's own tie to the
one that it stands at is a Markov chain. The bursts' places and the arrays' ties are found in turn.
"""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.tied.rough_fixes import Layout, place_ratios, rough_fix
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW

STEPS = (0, 1, -1)

_SWITCH_SHARE = 0.015  # The chance of each other step at the next array, so a run has about thirty.
_STRAY_SHARE = 0.02  # Whatever its run has done, an array may be where the map has it, or at no tie at all.
_TIES_PER_NONE = 3.0  # Where arrays are mixed up, the other ties near its own are so much likelier than none.
_VOUCHED_ODDS = 20.0  # on a place that earlier sounds have borne out
_REACH_M = 900.0  # An array that is at no tie is within this distance of a burst that it heard.
_RING_M = 70.0 * np.exp(2j * np.pi * np.arange(6) / 6)  # Rough fixes place an array about so well.
_LEAST_RATIO = 1e-4  # All of an array's reports may be strays, or be dated by a wrong clock.
_PASSES = 3
_SHUFFLED_SHARE = 0.7  # of the suspects, those that have left their ties if arrays were shuffled in no order
_SHUFFLED_PASSES = 6
_SHUFFLED_NATS = (
    40.0  # So free a search finds some gain on a wrong layout too, and far more on the right one.
)
_GUIDING = 0.7  # A suspect helps to place the bursts once it has this chance at one tie.
_TEMPER = 0.5  # The fixes are fitted to the same reports that weigh them, so their odds are overstated.


class Order(NamedTuple):
    """Some stations in order, and (n, `STEPS`): the tie that each step gives them, or NO_ROW."""

    stations: Ints
    ties: Ints


class Standing(NamedTuple):
    """Where the map has its stations."""

    ties_m: Floats
    """The place of each tie. The rest are by station."""
    ties: Ints
    """The tie that it has, even if that is set aside; or NO_ROW."""
    layout: Layout
    vouched: Mask
    suspect: Mask
    """It is set aside, or has rebooted and is not vouched for."""

    def stepped(self, order: Order, step: int) -> Layout:
        """Return the layout in which a whole order has taken the step with this index."""
        places_m = self.layout.places_m.copy()
        places_m[order.stations] = np.append(self.ties_m, np.nan)[order.ties[:, step]]
        return self.layout._replace(places_m=places_m)


class Weighed(NamedTuple):
    nats: float
    chances: Floats
    """(stations, ties + 1). The last column is for standing at no tie."""
    fixes: Table
    order: Order


_NO_ORDER = Order(np.zeros(0, np.int64), np.zeros((0, len(STEPS)), np.int64))


class TieRuns:
    """One trial of some bursts' `ONSET` rows. Bursts are numbered from 0."""

    def __init__(self, onsets: Table, standing: Standing, effort: Effort) -> None:
        self._onsets, self._standing, self._effort = onsets, standing, effort
        self._bursts = [onsets[onsets["burst"] == each] for each in range(onsets["burst"].max() + 1)]
        self._fixes, self._ratios = dict[tuple[int, bytes], Table](), dict[tuple[int, bytes], Floats]()
        own_m = np.append(standing.ties_m, np.nan)[standing.ties]
        near = ~(np.abs(own_m[:, None] - standing.ties_m) > _REACH_M)
        self._strays = np.column_stack(
            [_TIES_PER_NONE * near / near.sum(axis=1)[:, None], np.ones(len(near))]
        )

    def fix(self, burst: int, layout: Layout) -> Table:
        """Return a burst's `ROUGH_FIX` row."""
        onsets = self._bursts[burst]
        if (key := (burst, layout.places_m[onsets["station"]].tobytes())) not in self._fixes:
            self._effort.spend(Task.JOINT_SOUND)
            self._fixes[key] = rough_fix(onsets, layout)
        return self._fixes[key]

    def fixes(self, layout: Layout) -> Table:
        """Return every burst's."""
        return np.concatenate([self.fix(burst, layout) for burst in range(len(self._bursts))])

    def weigh(self, orders: list[Order]) -> Weighed:
        """Return the chances over all orders, and the best one's fixes and its nats over the map's own."""
        standing, own = self._standing, self.fixes(self._standing.layout)
        found = [self._weigh(own, _NO_ORDER)]
        for order in orders:
            whole = np.array([own, *(self.fixes(standing.stepped(order, k)) for k in range(len(STEPS)))])
            best = whole["nats"].argmax(axis=0)
            starts = [*whole[np.unique(best)], whole[best, np.arange(len(own))]]
            found += [self._settle(fixes, order) for fixes in starts]
        if np.isnan(standing.layout.places_m[standing.suspect]).any():
            found.append(self._shuffled())
        nats = np.array([each.nats for each in found])
        weights = np.exp(_TEMPER * (nats - nats.max()))
        chances = np.average([each.chances for each in found], axis=0, weights=weights)
        return found[nats.argmax()]._replace(nats=nats.max() - nats[0], chances=chances)

    def _settle(self, fixes: Table, order: Order) -> Weighed:
        standing, found = self._standing, self._weigh(fixes, order)
        for _ in range(_PASSES - 1):
            ties = found.chances.argmax(axis=1)
            places_m, own_m = np.append(standing.ties_m, np.nan)[ties], standing.layout.places_m
            stays = ((ties == standing.ties) & np.isfinite(own_m)) | (np.isnan(places_m) & standing.vouched)
            layout = standing.layout._replace(places_m=np.where(stays, own_m, places_m))
            found = self._weigh(self.fixes(layout), order)
        return found

    def _shuffled(self) -> Weighed:
        """Weigh suspects that may be at any ties, working inward from the bursts that the others place."""
        standing, guides_m = self._standing, np.full(len(self._standing.ties), np.nan)
        strays = self._strays.copy()
        strays[:, np.setdiff1d(standing.ties[~standing.suspect], NO_ROW)] = 0.0
        strays /= strays.sum(axis=1, keepdims=True)
        for _ in range(_SHUFFLED_PASSES):
            places_m = np.where(standing.suspect, guides_m, standing.layout.places_m)
            fixes = self.fixes(standing.layout._replace(places_m=places_m))
            found = self._weigh(fixes, _NO_ORDER, strays * (_SHUFFLED_SHARE * standing.suspect[:, None]))
            guides_m = np.append(standing.ties_m, np.nan)[found.chances.argmax(axis=1)]
            guides_m[found.chances.max(axis=1) < _GUIDING] = np.nan
        return found._replace(nats=found.nats - _SHUFFLED_NATS)

    def _weigh(self, fixes: Table, order: Order, shuffled: Floats | None = None) -> Weighed:
        """`shuffled` has further chances by station and tie, at the cost of the order's."""
        standing, count = self._standing, len(self._standing.ties)
        ties, rows = np.repeat(standing.ties[:, None], len(STEPS), axis=1), np.arange(count)
        ties[order.stations] = order.ties
        odds = np.zeros((count, len(STEPS), len(standing.ties_m) + 1))
        odds[rows[:, None], np.arange(len(STEPS)), ties] = 1 - 2 * _STRAY_SHARE
        odds += _STRAY_SHARE * self._strays[:, None]
        odds[rows, :, standing.ties] += _STRAY_SHARE
        if shuffled is not None:
            odds = odds * (1 - shuffled.sum(axis=1))[:, None, None] + shuffled[:, None]
        odds[rows, :, standing.ties] *= np.where(standing.vouched, _VOUCHED_ODDS, 1.0)[:, None]
        onsets = self._onsets[fixes["scatter_s"][self._onsets["burst"]] > 0]
        for station in np.unique(onsets["station"]).tolist():
            odds[station] *= self._ratios_of(onsets[onsets["station"] == station], fixes)
        by_step, steps = odds.sum(axis=2), np.eye(len(STEPS))[np.zeros(count, np.int64)]
        nats, steps[order.stations] = _along_chain(by_step[order.stations])
        nats += np.log(np.delete(by_step[:, 0], order.stations)).sum()
        return Weighed(nats, np.vecmat(steps / by_step, odds), fixes, order)

    def _ratios_of(self, onsets: Table, fixes: Table) -> Floats:
        """Return one station's likelihood ratio at each tie, and last at none."""
        ties_m, fixes = self._standing.ties_m, fixes[onsets["burst"]]
        if (key := (int(onsets["station"][0]), fixes.tobytes())) not in self._ratios:
            layout = self._standing.layout
            ratios = place_ratios(onsets, fixes, layout._replace(places_m=ties_m))
            ring = place_ratios(onsets, fixes, layout._replace(places_m=ties_m[ratios.argmax()] + _RING_M))
            # The other ties serve as a sample of the ground, but the best may be the very peak.
            count = max((np.abs(ties_m - fixes["place_m"][-1]) < _REACH_M).sum(), 1)
            peak = (ratios.max() + ring.sum()) * abs(_RING_M[0]) ** 2 / (np.pi * _REACH_M**2)
            self._ratios[key] = np.append(ratios, np.sort(ratios)[:-1].sum() / count + peak) + _LEAST_RATIO
        return self._ratios[key]


def _along_chain(likelihoods: Floats) -> tuple[float, Floats]:
    """Return the log likelihood of a chain, and the chance of each step at each link, by forward-backward."""
    size = len(STEPS)
    switch = _SWITCH_SHARE + (1 - size * _SWITCH_SHARE) * np.eye(size)
    chances, before, after, nats = likelihoods.copy(), switch[0], np.ones(size), 0.0
    for row in chances:
        row *= before
        nats += np.log(row.sum())
        before = row / row.sum() @ switch
    for row, likelihood in zip(chances[::-1], likelihoods[::-1], strict=True):
        row *= after
        after = switch @ (after * likelihood) / (after @ likelihood)
    return nats, chances / chances.sum(axis=1, keepdims=True)
