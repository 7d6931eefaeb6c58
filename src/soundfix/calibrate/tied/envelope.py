"""A first line for a clock, which rests on its fastest deliveries and has the others just below it."""

import numpy as np

from soundfix.model.arrays import Floats, Ints

_TRIED_SIGMAS = np.linspace(-3.0, 3.0, 7)
_NARROWINGS = 4  # Each tries drifts round the best so far, over a third of the span before.
_LATENESS_WEIGHT = 3.0  # The cost of a delay grows as this times its logarithm, so a backlog counts little.


def envelope_s(run: Ints, ages_s: Floats, leads_s: Floats, spread_s: float, drift_sigma: float) -> Floats:
    """Return, for each receipt, the lead of its run's line. `spread_s` is that of the radio's delays."""
    _, run = np.unique(run, return_inverse=True)
    count = int(run.max()) + 1

    def lines_s(drifts: Floats) -> Floats:
        highest_s = np.full(count, -np.inf)
        np.maximum.at(highest_s, run, leads_s - drifts[run] * ages_s)
        return np.asarray(highest_s[run] + drifts[run] * ages_s)

    best = np.zeros(count)
    for narrowing in range(_NARROWINGS):
        tried = best + drift_sigma / 3**narrowing * _TRIED_SIGMAS[:, None]
        costs = [
            np.bincount(run, np.log1p((lines_s(drifts) - leads_s).clip(0) / spread_s / 2)) for drifts in tried
        ]
        best = tried[
            (_LATENESS_WEIGHT * np.array(costs) + (tried / drift_sigma) ** 2 / 2).argmin(axis=0), range(count)
        ]
    return lines_s(best)
