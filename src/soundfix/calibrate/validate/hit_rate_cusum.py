"""Notices when a region's arrays begin to hear fewer of the near sounds on time than they used to.

A fault that is spread through a region has no edge, so it makes no two groups of neighbours. But every sound
shows it, so a cumulative sum of the region's trials finds it within a round or two, and dates it.
"""

from dataclasses import dataclass, replace

import numpy as np

from soundfix.model.arrays import Ints, Table

# These shares of the near trials are hits on most sites, and on the best.
_FIRST_SHARE = 0.75
_MOST_SHARE = 0.85
_MEMORY_TRIALS = 2000.0  # about a minute of a region at peak
_SLUMPED_PART = 0.7  # of the usual share; it is what half the clocks leave by a step of 50 ms
# A slump is reported at the first, which chance gives once in some hours. Regions that have reached
# the second by then are taken to share it.
_ALARM_NATS = 12.0
_SHARING_NATS = 4.0
_ALARM_WEIGHT = 0.25  # a share that stays low with no cause found becomes the usual one, after a few alarms
_MOST_TRIES = 3  # an early alarm leaves few sounds to set clocks by, and each round adds as many again
_CURED_PART = (
    0.88  # of the usual share; clocks that rest on a few sounds leave about 0.95, and a wrong map 0.8
)


@dataclass(frozen=True, slots=True)
class Slump:
    """Regions that have slumped together."""

    regions: list[int]
    since_s: float
    share: float
    usual_share: float
    num_tries: int = 1

    def is_cured(self, trials: Table) -> bool:
        """Return whether the regions' `TRIAL` rows, by another calibration, are about as good as usual."""
        least = max(_CURED_PART * self.usual_share, (self.share + self.usual_share) / 2)
        return bool(np.sum(trials["fits"] & trials["near"]) > least * trials["near"].sum())


@dataclass(slots=True)
class _Watch:
    usual_share: float = _FIRST_SHARE
    nats: float = 0.0
    since_s: float = 0.0
    """When the sum last stood at nothing."""
    num_hits: int = 0
    """This and the next are counted since the usual share was last brought up to date."""
    num_trials: int = 0

    def add(self, trials: Table) -> None:
        usual, fits = min(self.usual_share, _MOST_SHARE), trials["fits"]
        gains = np.log(np.where(fits, _SLUMPED_PART, (1 - _SLUMPED_PART * usual) / (1 - usual)))
        sums = self.nats + np.concatenate([[0.0], np.cumsum(gains)])
        if sums[lowest := int(sums.argmin())] <= 0:
            self.since_s = float(trials["time_s"][min(lowest, len(trials) - 1)])
        self.nats = float(sums[-1] - min(sums[lowest], 0.0))
        self.num_hits, self.num_trials = self.num_hits + int(fits.sum()), self.num_trials + len(fits)
        if self.nats < _SHARING_NATS:
            self.learn(min(self.num_trials / _MEMORY_TRIALS, 1.0))

    def learn(self, weight: float) -> None:
        self.usual_share += weight * (self.num_hits / self.num_trials - self.usual_share)
        self.num_hits = self.num_trials = 0


class HitRateCusum:
    """One cumulative sum for each region."""

    def __init__(self) -> None:
        self._watches: dict[int, _Watch] = {}
        self._waiting: Slump | None = None
        self._due: Slump | None = None

    def add(self, trials: Table, regions: Ints) -> None:
        """Take new `TRIAL` rows, and the region of each one's array."""
        self._waiting, self._due = None, self._waiting or self._due
        near = np.flatnonzero(trials["near"])
        near = near[np.lexsort((trials["time_s"][near], regions[near]))]
        for own in filter(len, np.split(near, np.flatnonzero(np.diff(regions[near])) + 1)):
            self._watches.setdefault(int(regions[own[0]]), _Watch()).add(trials[own])

    def put_back(self, slump: Slump) -> bool:
        """Have a slump of doubtful cause taken again with more trials. Return whether it has a try left."""
        if slump.num_tries < _MOST_TRIES:
            self._waiting = replace(slump, num_tries=slump.num_tries + 1)
        return slump.num_tries < _MOST_TRIES

    def call_off(self) -> None:
        """Forget a slump that was put back, since a fault of the map has been found that may explain it."""
        self._waiting = self._due = None

    def take(self) -> Slump | None:
        """Return the slump, if there is one. Its regions' sums begin again."""
        again, self._due = self._due, None
        if again or all(watch.nats < _ALARM_NATS for watch in self._watches.values()):
            return again
        slumped = {region: watch for region, watch in self._watches.items() if watch.nats >= _SHARING_NATS}
        rows = [
            (each.since_s, each.num_hits / each.num_trials, each.usual_share) for each in slumped.values()
        ]
        for watch in slumped.values():
            watch.nats = 0.0
            watch.learn(_ALARM_WEIGHT)
        return Slump(list(slumped), *np.median(rows, axis=0).tolist())
