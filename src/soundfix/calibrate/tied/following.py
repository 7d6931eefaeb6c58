"""Moves what has been learned along with ties that change, so that it does not pull the map back."""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.tied.evidence import Evidence
from soundfix.model.arrays import Floats, Ints, Table


def follow_ties(stations: Table, kept: Ints, old: Table) -> Floats:
    """Move the `kept` stations, which were `old`, as their ties have.

    Return their (n, 3) moves, with NaN for the others.
    Each of the others that has no altitude is put level with the nearest that has one, or was kept.
    """
    moves_m, places_m = np.full((len(stations), 3), np.nan), stations["position_m"]
    moves_m[kept, :2] = (
        np.nan_to_num(stations["fix_m"][kept] - old["fix_m"])[:, :2] * old["anchored"][:, None]
    )
    moves_m[kept, 2] = _lifts_m(stations, kept, old)
    places_m[kept] += moves_m[kept]
    stations["ground_m"][kept] += moves_m[kept, 2]
    known = stations["anchored"] & (stations["altitude_sigma_m"] < np.inf)
    known[kept] |= old["placed"]
    if known.any():
        places_m[~known, 2] = places_m[known, 2][KDTree(places_m[known, :2]).query(places_m[~known, :2])[1]]
    return moves_m


def _lifts_m(stations: Table, kept: Ints, old: Table) -> Floats:
    """Return how far new altitudes lift each kept station. Until then the map's level was arbitrary."""
    places_m, placed = stations["position_m"], kept[old["placed"]]
    surveyed = np.flatnonzero(stations["anchored"] & (stations["altitude_sigma_m"] < np.inf))
    if not len(surveyed) or not len(placed):
        return np.zeros(len(kept))
    is_news = np.ones(len(stations), bool)
    is_news[kept] = (old["altitude_sigma_m"] == np.inf) | (old["fix_m"][:, 2] != stations["fix_m"][kept, 2])
    # A kept station with an altitude shows the lift exactly. A new one shows it only up to the ground's rise.
    if len(exact := np.intersect1d(surveyed, placed)):
        surveyed = exact
    beside = placed[KDTree(places_m[placed, :2]).query(places_m[surveyed, :2])[1]]
    lifts_m = (stations["fix_m"][surveyed, 2] - places_m[beside, 2]) * is_news[surveyed]
    return np.asarray(lifts_m[KDTree(places_m[surveyed, :2]).query(places_m[kept, :2])[1]])


def move_sounds(evidence: Evidence, moves_m: Floats) -> None:
    """Move each kept sound as most of its hearers have moved."""
    seen = evidence.seen[~np.isnan(moves_m[evidence.seen["station"], 0])]
    sounds, starts = np.unique(seen["sound"], return_index=True)
    if (heard_m := moves_m[seen["station"]]).any():
        evidence.sounds["position_m"][sounds] += [
            np.median(each, axis=0) for each in np.split(heard_m, starts[1:])
        ]
