"""Moves a group of arrays to other places, or sets them aside, and forgets what rested on the old ones."""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.estimator.belief import HEADING, HEIGHT, LAG, TILT_X, Belief, new_label
from soundfix.calibrate.estimator.bursts import Burst, of_distinct_spots
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import joined

_INNOCENT_SHARE = 0.4


class Order(NamedTuple):
    """Arrays in some order, and the placement that each would take from a time on. NaN marks no place."""

    arrays: Ints
    targets: Table
    since_s: Floats
    log_odds_each: float
    """In favour of one more array's being in the run."""


class Run(NamedTuple):
    order: Order
    rows: Ints
    """Those of the order that would change their places."""
    log_odds: float
    log_likelihood: float
    """The part of those odds that the bursts give."""
    shift_m: Floats
    """How far it moves the newest burst."""


def take_run(belief: Belief, run: Run) -> float:
    """Move the run's arrays, and forget the sounds that rested on them. Return the time of the first move."""
    arrays, targets, since_s = (
        run.order.arrays[run.rows],
        run.order.targets[run.rows],
        run.order.since_s[run.rows],
    )
    for array, target, from_s in zip(arrays.tolist(), targets, since_s.tolist(), strict=True):
        placements, placement = belief.placements, np.array([target])
        own = placements["array"] == array
        earlier = np.flatnonzero(own & (placements["from_s"] < from_s))
        placements["until_s"][earlier] = np.minimum(placements["until_s"][earlier], from_s)
        placement["array"], placement["from_s"], placement["until_s"] = array, from_s, np.inf
        placement["hung_s"], placement["disputed_m"] = from_s, 0.0
        placement["link"] = (
            placements["link"][earlier[-1]] if len(earlier) else new_label(placements, "link", array)
        )
        placement["state"][:, LAG] = placements["state"][earlier[-1], LAG] if len(earlier) else 0.0
        placement["state"][:, TILT_X : HEADING + 1], placement["compass_rad"] = 0.0, np.nan
        placement["sighted_array_time_s"], placement["num_direct"], placement["num_aimed"] = np.nan, 0, 0
        is_placed = ~np.isnan(placement["state"][:, 0])
        if is_placed.all() and np.isnan(placement["prior_m"][0, HEIGHT]):
            placement["state"][:, HEIGHT] = belief.ground_m(placement["state"][:, :2])
        belief.placements = joined(placements[~own | (placements["from_s"] < from_s)], placement[is_placed])
    # An array at the run's end may still stand where another has now been put, so it has no place.
    placements = belief.placements
    is_ousted = np.isin(placements["spot"], targets["spot"][~np.isnan(targets["state"][:, 0])])
    is_ousted &= ~np.isin(placements["array"], arrays) & (placements["until_s"] == np.inf)
    for row in np.flatnonzero(is_ousted).tolist():
        placements["until_s"][row] = since_s[targets["spot"] == placements["spot"][row]].max()
    belief.placements = placements[placements["from_s"] < placements["until_s"]]
    belief.placements = belief.placements[
        np.lexsort((belief.placements["from_s"], belief.placements["array"]))
    ]
    belief.placements["is_stale"] |= np.isin(belief.placements["array"], arrays)
    forget(belief, arrays, since_s)
    return float(since_s.min())


def refute_ties(belief: Belief, arrays: Ints) -> None:
    """Leave some arrays with no place since their newest ties. Those that the slip had ousted return."""
    ties = belief.ties[(belief.ties["until_s"] == np.inf) & (belief.ties["array"] != NO_ROW)]
    is_refuted = np.isin(ties["array"], arrays)
    ties["state"][is_refuted] = np.nan
    rows = np.flatnonzero(is_refuted | ~np.isin(ties["array"], belief.placements["array"]))
    take_run(belief, Run(Order(ties["array"], ties, ties["from_s"], 0.0), rows, 0.0, 0.0, np.zeros(2)))


def set_unexplained_aside(belief: Belief, bursts: list[Burst], reboots: Table) -> bool:
    """Set aside the arrays that have fitted no burst since they rebooted, if several have misfitted two.

    They have been moved in no known order. Sounds that their neighbours locate will place them again.
    """
    options, placements = belief.options.groups, belief.placements
    rows = np.flatnonzero(placements["until_s"] == np.inf)
    arrays, misfits, fits = placements["array"][rows], np.zeros(len(rows)), np.zeros(len(rows))
    on_s = np.array([reboots["on_s"][reboots["array"] == array].max(initial=-np.inf) for array in arrays])
    on_s[on_s == -np.inf] = np.inf
    # One that sounds have placed since its reboot has been found again.
    on_s[
        (on_s - 2 <= placements["from_s"][rows]) & (placements["spot"][rows] != placements["spot"][rows - 1])
    ] = np.inf
    # Slow radios and echoes spoil part of a burst too, and a very loud shot may fit without being believed.
    # So less will do, unless a crew has handled the array.
    is_handled = placements["hung_s"][rows] >= on_s - 2
    for burst in of_distinct_spots(bursts):
        share = max(map(burst.share_of, burst.sounds_among(belief.sounds)), default=0.0)
        is_innocent = share >= _INNOCENT_SHARE or burst.fitting_share >= options.whole_share
        is_explained = np.where(is_handled, share >= options.explained_share, is_innocent)
        has_heard = np.isin(arrays, burst.onsets["array"]) & (burst.time_s > on_s)
        misfits, fits = misfits + has_heard * ~is_explained, fits + has_heard * is_explained
    if (is_moved := (misfits >= options.misfits_to_move) & (fits == 0)).sum() < options.smallest_group:
        return False
    placements["until_s"][rows[is_moved]], placements["is_stale"][rows[is_moved]] = on_s[is_moved] - 1, True
    forget(belief, arrays[is_moved], on_s[is_moved])
    return True


def forget(belief: Belief, arrays: Ints, since_s: Floats) -> None:
    """Drop the sounds that rest on some arrays after their times."""
    sounds = belief.sounds
    belief.sounds = [
        each for each in sounds if not np.isin(each.direct["array"], arrays[since_s < each.time_s]).any()
    ]
