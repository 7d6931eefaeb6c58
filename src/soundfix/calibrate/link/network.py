"""The network of links: growing it through neighbours' neighbours, and checking it by triangles.

A link is trusted only inside a triangle that closes in heading, baseline, clock and side.
Links are only appended. Each is stored from its lower stream, standing; `signs` reads it any other way.
"""

import numpy as np

from soundfix.calibrate.link.bind import LIKELY_NATS, best_of_each, bind
from soundfix.calibrate.link.fit import fit_links
from soundfix.calibrate.link.jobs import MapJobs
from soundfix.calibrate.link.link import (
    CANDIDATE,
    HEADING,
    LAG,
    LINK,
    UNKNOWNS,
    RangeAndNoise,
    baselines,
    candidates,
    ends_of,
    reread,
    signs,
)
from soundfix.calibrate.link.sides import right_way_up
from soundfix.calibrate.link.streams import Picks, ranges
from soundfix.calibrate.link.triangles import misclosures
from soundfix.model.arrays import Floats, Ints, Table

# Chi-squared on five unknowns, with room for heavy tails.
_MAX_MISCLOSURE = 20.0
# A second link between two streams is kept only with this many times the evidence.
_IMPROVEMENT = 1.2
# A new link is extended by this many of the best links at each end.
_ARMS = 6
# A neighbour's neighbour is tried up to this many ranges away.
_REACH_RANGES = 1.4
# Tried lags are remembered in whole ranges, modulo this.
_LAG_KEYS = 256


class Network:
    """The links found so far between the streams of some picks."""

    def __init__(self, picks: Picks, map_jobs: MapJobs) -> None:
        self.picks = picks
        self.map_jobs = map_jobs
        self.links = np.zeros(0, LINK)
        self._triangles = np.zeros((0, 3), np.int64)
        self._covariance = np.zeros((0, UNKNOWNS, UNKNOWNS))
        # Links by the key of their streams, newest last. The first entry stands for no link.
        self._keys, self._by_key = np.array([-1]), np.array([-1])
        self._grown = np.zeros(0, np.int64)

    def add(self, found: Table, association: RangeAndNoise) -> None:
        """Fit some candidates, then the neighbours' neighbours that they lead to, until none is new."""
        while len(found):
            links = self._improving(fit_links(self.picks, found, association, self.map_jobs))
            new = self._append(right_way_up(self.picks, links, association, self.map_jobs))
            found = self._extend(new, association)

    def add_untried(self, found: Table, association: RangeAndNoise) -> None:
        """Add those candidates that have no link yet and that growing has not tried."""
        found = found[self._find(found["first"], found["second"]) < 0]
        self.add(self._untried(found, np.zeros(len(found)), association), association)

    def trusted(self) -> Table:
        """Return the links that are in a closed triangle."""
        return self.links[np.bincount(self._triangles.ravel(), minlength=len(self.links)) > 0]

    def clusters(self) -> Ints:
        """Return a cluster number for each stream. Only trusted links bind streams into one."""
        links = self.trusted()
        return bind(len(self.picks), ends_of(links) // 2, links["evidence"])

    def _key(self, first: Ints, second: Ints) -> Ints:
        return np.asarray(np.minimum(first, second) // 2 * len(self.picks) + np.maximum(first, second) // 2)

    def _find(self, first: Ints, second: Ints) -> Ints:
        """Return the newest link between the streams of each two nodes, or -1."""
        wanted = self._key(first, second)
        at = np.searchsorted(self._keys, wanted, side="right") - 1
        return np.where(self._keys[at] == wanted, self._by_key[at], -1)

    def _append(self, links: Table) -> Ints:
        """Add links, each for a different pair of streams, and return their indices."""
        low, high = np.sort(ends_of(links), axis=1).T
        links = reread(links, low - low % 2, high ^ low % 2)
        new = len(self.links) + np.arange(len(links))
        self._covariance = np.concatenate([self._covariance, np.linalg.inv(links["information"])])
        self.links = np.concatenate([self.links, links])
        keys = np.concatenate([self._keys, self._key(links["first"], links["second"])])
        order = np.argsort(keys, kind="stable")
        self._keys, self._by_key = keys[order], np.concatenate([self._by_key, new])[order]
        return new

    def _improving(self, links: Table) -> Table:
        """Return the likely links that clearly beat any other between the same streams."""
        links = links[links["evidence"] >= LIKELY_NATS]
        links = links[best_of_each(self._key(links["first"], links["second"]), links["evidence"])]
        known = np.append(self.links["evidence"], 0.0)[self._find(links["first"], links["second"])]
        return np.asarray(links[links["evidence"] > _IMPROVEMENT * known])

    def _extend(self, new: Ints, association: RangeAndNoise) -> Table:
        """Record the triangles that new links close. Return candidates for those that they leave open."""
        if not len(new):
            return np.zeros(0, CANDIDATE)
        corners, path = self._paths(new)
        sides = np.column_stack([path, self._find(corners[:, 2], corners[:, 0])])
        factors = signs(corners.ravel(), np.roll(corners, -1, axis=1).ravel()).reshape(-1, 3, UNKNOWNS)
        other_way_up = (self.links["second"][sides[:, 2]] + corners[:, 2]) % 2 == 1
        sides[other_way_up, 2] = -1
        closed = misclosures(self.links, self._covariance, sides, factors) < _MAX_MISCLOSURE
        self._triangles = np.concatenate([self._triangles, sides[closed]])
        corners, path = corners[~closed], path[~closed]
        one, two = (factors[~closed, :2] * self.links["value"][path]).transpose(1, 0, 2)

        found = candidates(corners[:, 0], corners[:, 2], *(one + two)[:, [LAG, HEADING]].T)
        baseline_s = baselines(one) + baselines(two) * np.exp(0.5j * found["heading_rad"])
        near = np.abs(baseline_s) < _REACH_RANGES * association.range_s
        return self._untried(found[near], self.links["evidence"][path[near]].min(axis=1), association)

    def _untried(self, found: Table, merit: Floats, association: RangeAndNoise) -> Table:
        """Return each pair's best candidate. It is tried again only at another lag, as after a wrong link."""
        lag = np.round(found["lag_s"] * np.sign(found["second"] - found["first"]) / association.range_s)
        keys = self._key(found["first"], found["second"]) * _LAG_KEYS + lag.astype(np.int64) % _LAG_KEYS
        best = best_of_each(keys, merit)
        best = best[~np.isin(keys[best], self._grown, assume_unique=True)]
        self._grown = np.concatenate([self._grown, keys[best]])
        return found[best]

    def _paths(self, new: Ints) -> tuple[Ints, Ints]:
        """Return the three nodes and two links of each path along a new link and then an arm."""
        count = len(self.links)
        first, second = self.links["first"] // 2, self.links["second"] // 2
        tails, heads = np.concatenate([first, second]), np.concatenate([second, first])
        steps = np.concatenate([new, new + count])
        arms = np.flatnonzero(np.isin(tails, heads[steps]))
        order = arms[np.lexsort((-self.links["evidence"][arms % count], tails[arms]))]
        starts = np.searchsorted(tails[order], np.arange(len(self.picks) + 1))
        counts = np.minimum(np.diff(starts)[heads[steps]], _ARMS)
        steps = np.column_stack([np.repeat(steps, counts), order[ranges(starts[heads[steps]], counts)]])
        steps = steps[tails[steps[:, 0]] != heads[steps[:, 1]]]
        turned = np.cumsum(self.links["second"][steps % count], axis=1) % 2
        return np.column_stack([2 * tails[steps[:, 0]], 2 * heads[steps] + turned]), steps % count
