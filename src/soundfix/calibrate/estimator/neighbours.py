"""Finds a run of slipped rows by which arrays report together. It needs no sound to have been located.

Arrays that hear the same sounds are neighbours. If a tie file's rows are in no order of place, a slip
scatters them over the site, and too few are left together for any trial of matching. But the slipped arrays
still report together, and become neighbours again once each stands at the next row's place.
"""

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.distance import cdist

from soundfix.model.arrays import Floats, Ints

_TOGETHER_S = 0.8  # Next neighbours hear a sound within this time of each other.
_NEAR_M = 300.0  # Nearness falls as a Gaussian of this sigma, about half the range of hearing.
_LEAST_ROWS = 4  # A shorter run shows too little.
_MOST_ROWS = 600  # The cost grows with their square, so of more, those with the most reports are used.
_SURE_SIGMAS = 6.0  # Without a slip the best run gains up to 3.5 sigmas in rain, and less among real sounds.


def slipped_run(places_m: Floats, rows: Ints, times_s: Floats) -> slice:
    """Return the run of rows whose names have surely slipped by one. It is empty if there is none.

    `places_m` (n, 2) is in the file's order. Each report has its array's row, and a time on a common clock.
    """
    heard, counts = np.unique(rows, return_counts=True)
    heard = np.sort(heard[np.argsort(-counts, kind="stable")[:_MOST_ROWS]])
    used = np.isin(rows, heard)
    if (excess := _excess_together(heard.searchsorted(rows[used]), times_s[used], len(heard))) is None:
        return slice(0)
    sigmas, start, stop, slip = max(
        (*_best_run(excess, places_m[heard], places_m[(heard + slip) % len(places_m)]), slip)
        for slip in (1, -1)
    )
    if sigmas < _SURE_SIGMAS:
        return slice(0)
    # The row at one end has given its place to the run, and no row has its own.
    return slice(max(heard[start] - (slip < 0), 0), heard[stop - 1] + 1 + (slip > 0))


def _excess_together(rows: Ints, times_s: Floats, count: int) -> Floats | None:
    """Return, for each two rows, by how many sigmas they report together more often than chance has them."""
    pairs = rows[KDTree(times_s[:, None]).query_pairs(_TOGETHER_S, output_type="ndarray")]
    together, others = np.zeros((count, count)), ~np.eye(count, dtype=bool)
    np.add.at(together, tuple(pairs.T), 1.0)
    together = (together + together.T) * others
    if not together.any():
        return None
    chance = np.outer(together.sum(axis=0), together.sum(axis=0)) * others
    chance *= together.sum() / chance.sum()
    # Anscombe's transform gives a count a variance of one.
    excess = 2 * (np.sqrt(together + 3 / 8) - np.sqrt(chance + 3 / 8))
    return np.asarray((excess - excess[others].mean()) * others)


def _best_run(excess: Floats, own_m: Floats, next_m: Floats) -> tuple[float, int, int]:
    """Return the gain in sigmas, the start and the stop of the run that the next places suit best."""
    neither, one, both = _nearness(own_m, own_m), _nearness(next_m, own_m), _nearness(next_m, next_m)
    # A run gains what each of its rows would by slipping alone, and a correction for each two of them.
    alone = np.append(0.0, (excess * (one - neither)).sum(axis=1).cumsum())
    paired = np.pad((excess * (both - one - one.T + neither) / 2).cumsum(axis=0).cumsum(axis=1), (1, 0))
    gains = np.add.outer(paired.diagonal() - alone, paired.diagonal() + alone) - 2 * paired
    gains = np.triu(gains, _LEAST_ROWS)
    start, stop = divmod(int(gains.argmax()), len(gains))
    slipped_m = np.concatenate([own_m[:start], next_m[start:stop], own_m[stop:]])
    variance = np.square(_nearness(slipped_m, slipped_m) - neither).sum() / 2
    return float(gains.max() / np.sqrt(variance)) if variance else 0.0, start, stop


def _nearness(one_m: Floats, other_m: Floats) -> Floats:
    """Two rows on one spot are the same fix, and so are no neighbours."""
    apart_m2 = cdist(one_m, other_m, "sqeuclidean")
    return np.asarray(np.exp(-apart_m2 / (2 * _NEAR_M**2)) * (apart_m2 > 0))
