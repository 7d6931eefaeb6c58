"""Finds how two frames lie to each other, from sounds that both have located.

Any two sounds at nearly the same time are a candidate twin. True twins all have the same lag, and any two of
them are equally far apart in both frames and give the same turn between the frames. Chance twins do not.
"""

import math
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.evidence import coincidences, spot_weights
from soundfix.calibrate.state.motion import Motion
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import compiled

_MAX_SIGMA_M = 50.0  # a vaguer sound is no use
_MAX_CANDIDATES = 15_000  # of twins; their cost is the square of this
_MAX_COINCIDENCES = 150_000  # which are only counted
# Twins may be this far apart, plus so many sigmas. A sound that is placed too far off is also too early.
_SAME_PLACE_M, _SIGMAS, _SAME_LAG_S, _SLOWNESS = 12.0, 1.5, 0.12, 1 / 340
_LONGEST_BASELINE_M = 2500.0  # over more, the maps bend
_LEAST_BASELINE_SLACKS = 8**0.5  # over less, two twins do not give the turn to one bin
_NUM_TURNS = 24  # bins of 15 degrees
_TURN_SLACKS_RAD = (0.15, 0.05, 0.0, 0.0)  # how wrong the turn may be, at each refit
_LEAST_CROWD = 0.01  # of sounds at a twin's place, so that no one twin is beyond all chance
_MIN_SPOTS = 7.0  # of twins, with those from one spot counted as one
_TWIN_SHARE, _NEARBY_M = 0.5, 300.0  # of sounds, where both frames locate as many within this range
_SEAM_SCORE = 32.0  # a log-likelihood ratio; a seam has about e^20 ways in which to be lucky
_MIN_SPREAD_M = 120.0  # closer together, twins give no turn
# Frames are on the service's clock to within the first. With no times of receipt, it is the second.
MAX_LAGS_S = (0.4, 3.5)
_SQUARE_M, _MAX_SHARED_SOUNDS = 500.0, 1500  # about one earshot; and the guest's newest
_MIN_SHARED, _SHARED_SURPRISE = 4, 14.0  # in one pair of squares at one lag; in nats
_CHANCE_LAGS = 10  # chance is counted over lags this many times those of twins
_SHARED_SHARE = 0.03  # with fewer twins than this, setting arrays aside would lose more sounds than it saves
_SEAM_SIGMA_M = 3.0  # of a seam of twins; and of one twin, however sharp its sounds claim to be
_LEVEL_LEVER_M = 150.0  # the frames' two verticals weigh as much as a twin this far from the middle

_TWIN = np.dtype(
    [("lag_s", "f8"), ("guest_m", "f8", 2), ("host_m", "f8", 2), ("slack_m", "f8"), ("weight", "f8")],
    align=True,
)


class Seam(NamedTuple):
    """What takes the guest's places and times into the host's."""

    motion: Motion
    shift_s: float
    sigma_m: float = _SEAM_SIGMA_M
    """How badly the two maps may then fit each other, where they meet."""


def find_seam(guest: Table, host: Table, scale: float, max_lag_s: float, effort: Effort) -> Seam | None:
    """Match two frames' `LANDMARK` rows. `scale` is the host's metres for each of the guest's."""
    guest, host = (rows[rows["sigma_m"] < _MAX_SIGMA_M] for rows in (Motion(scale).sounds(guest), host))
    guest["weight"] = spot_weights(guest, guest, per_spot=1)
    in_guest, in_host = coincidences(guest, host, max_lag_s, _MAX_CANDIDATES)
    if len(in_guest) < _MIN_SPOTS:
        return None
    twins = _twins(guest[in_guest], host[in_host])
    twins = twins[np.argsort(twins["lag_s"], kind="stable")]
    effort.spend(Task.TWIN_PAIR, len(twins) ** 2 * _SAME_LAG_S / max_lag_s)
    anchor, turn_rad = _best_anchor(twins)
    rotation = Rotation.from_rotvec([0, 0, turn_rad]).as_matrix()
    shift_m = np.append(twins["host_m"][anchor], 0) - rotation @ np.append(twins["guest_m"][anchor], 0)
    seam = Seam(Motion(1.0, rotation, shift_m), float(twins["lag_s"][anchor]))
    # The anchor's turn is rough, so it is trusted near the anchor first.
    for slack in _TURN_SLACKS_RAD:
        here, there = _agreeing(guest, host, seam, twins["guest_m"][anchor], slack)
        if here["weight"].sum() < _MIN_SPOTS / 2:
            return None
        seam = _fit(here, there)
    return (
        Seam(Motion(scale, seam.motion.rotation, seam.motion.shift_m), seam.shift_s)
        if _is_sure(guest, host, seam)
        else None
    )


def shared_places_m(guest: Table, host: Table) -> Floats:
    """Return (n, 2): where the guest locates sounds that the host does too, if those are more than a few.

    This needs no seam. It counts near coincidences by the square that each frame puts the sound in.
    """
    in_guest, in_host = coincidences(
        guest := guest[-_MAX_SHARED_SOUNDS:], host, MAX_LAGS_S[-1], _MAX_COINCIDENCES
    )
    squares = (
        np.column_stack([guest["position_m"][in_guest, :2], host["position_m"][in_host, :2]]) // _SQUARE_M
    )
    pair = np.unique(squares.astype(np.int64) @ (1 << 15) ** np.arange(4), return_inverse=True)[1]
    lag_s, twinned = host["time_s"][in_host] - guest["time_s"][in_guest], np.zeros(len(pair), bool)
    num_bins = MAX_LAGS_S[-1] / _SAME_LAG_S
    for phase in (0.0, 0.5):
        bins = pair * 4 * math.ceil(num_bins) + np.floor(lag_s / (2 * _SAME_LAG_S) + phase).astype(np.int64)
        _, of_pair, counts = np.unique(bins, return_inverse=True, return_counts=True)
        count = counts[of_pair]
        chance = (np.bincount(pair)[pair] - count + 1) / num_bins
        twinned |= (count >= _MIN_SHARED) & (_surprise(count, chance) > _SHARED_SURPRISE)
    rows = np.unique(in_guest[twinned])
    return np.asarray(guest["position_m"][rows if len(rows) > _SHARED_SHARE * len(guest) else [], :2])


def coincide_often(guest_s: Floats, host_s: Floats) -> bool:
    """Whether two rising series of times meet far more often than they do when one is shifted."""
    lags_s = np.array(
        [[-_CHANCE_LAGS * MAX_LAGS_S[0]], [-MAX_LAGS_S[0]], [MAX_LAGS_S[0]], [_CHANCE_LAGS * MAX_LAGS_S[0]]]
    )
    before, count, after = np.diff(np.searchsorted(host_s, guest_s + lags_s).sum(axis=1))
    chance = (before + after + 1) / (_CHANCE_LAGS - 1)
    return bool(count > chance and _surprise(count, chance) > _SHARED_SURPRISE)


def _surprise(count: Ints, chance: Floats) -> Floats:
    """In nats, of a Poisson count."""
    return np.asarray(count * np.log(count / chance) - count + chance)


def _twins(guest: Table, host: Table) -> Table:
    twins = np.zeros(len(guest), _TWIN)
    twins["lag_s"], twins["weight"] = host["time_s"] - guest["time_s"], guest["weight"]
    twins["slack_m"] = _slack_m(guest, host)
    twins["guest_m"], twins["host_m"] = guest["position_m"][:, :2], host["position_m"][:, :2]
    return twins


def _slack_m(guest: Table, host: Table) -> Floats:
    return np.asarray(_SAME_PLACE_M + _SIGMAS * np.hypot(guest["sigma_m"], host["sigma_m"]))


def _agreeing(guest: Table, host: Table, seam: Seam, anchor_m: Floats, slack: float) -> tuple[Table, Table]:
    """Return the twins that a seam bears out, as rows of the guest and of the host."""
    shifted = guest.copy()
    shifted["time_s"] += seam.shift_s
    in_guest, in_host = coincidences(shifted, host, _SAME_LAG_S)
    here, there = guest[in_guest], host[in_host]
    off_m = np.linalg.norm((seam.motion.apply(here["position_m"]) - there["position_m"])[:, :2], axis=1)
    agree = off_m < _slack_m(here, there) + slack * np.linalg.norm(
        here["position_m"][:, :2] - anchor_m, axis=1
    )
    return here[agree], there[agree]


def _fit(here: Table, there: Table) -> Seam:
    weights = here["weight"] / (here["sigma_m"] ** 2 + there["sigma_m"] ** 2 + _SEAM_SIGMA_M**2)
    here_m, there_m = (weights @ rows["position_m"] / weights.sum() for rows in (here, there))
    up_m = [0, 0, _LEVEL_LEVER_M]
    rotation = Rotation.align_vectors(
        np.vstack([there["position_m"] - there_m, up_m]),
        np.vstack([here["position_m"] - here_m, up_m]),
        np.append(weights, weights.max()),
    )[0].as_matrix()
    shift_s = float(weights @ (there["time_s"] - here["time_s"]) / weights.sum())
    return Seam(Motion(1.0, rotation, there_m - rotation @ here_m), shift_s)


def _is_sure(guest: Table, host: Table, seam: Seam) -> bool:
    """Whether the twins are spread out, and far beyond chance given the sounds that have none."""
    guest = guest[(guest["time_s"] > host["time_s"][0]) & (guest["time_s"] < host["time_s"][-1])]
    here, there = _agreeing(guest, host, seam, np.zeros(2), 0.0)
    first = np.unique(here["time_s"], return_index=True)[1]
    here, there = here[first], there[first]
    if here["weight"].sum() < _MIN_SPOTS:
        return False
    spread_m = math.sqrt(np.trace(np.cov(there["position_m"][:, :2].T, aweights=here["weight"], ddof=0)))

    host = host[host["time_s"] >= guest["time_s"][0]]
    places_m = seam.motion.apply(guest["position_m"])[:, :2]
    ours, theirs = KDTree(places_m), KDTree(host["position_m"][:, :2])
    slack_m, twins_m = _slack_m(here, there), there["position_m"][:, :2]
    crowd = np.maximum(theirs.query_ball_point(twins_m, slack_m, return_length=True) - 1, _LEAST_CROWD)
    crowd = (
        crowd + theirs.query_ball_point(twins_m, _NEARBY_M, return_length=True) * (slack_m / _NEARBY_M) ** 2
    )
    chance = -np.expm1(-2 * _SAME_LAG_S * crowd / max(np.ptp(host["time_s"]), 1.0))
    heard = [tree.query_ball_point(places_m, _NEARBY_M, return_length=True) for tree in (theirs, ours)]
    twin_share = _TWIN_SHARE * np.minimum(heard[0] / heard[1], 1.0)
    alone = ~np.isin(guest["time_s"], here["time_s"])
    score = here["weight"] @ np.log(_TWIN_SHARE / chance) + guest["weight"][alone] @ np.log1p(
        -twin_share[alone]
    )
    return bool(score > _SEAM_SCORE and spread_m > _MIN_SPREAD_M)


@compiled
def _best_anchor(twins: Table) -> tuple[int, float]:
    """Return the twin that most others agree with on one turn, and that turn. Twins are in order of lag."""
    votes = np.zeros(_NUM_TURNS)
    best, anchor, turn_rad, first = 0.0, 0, 0.0, 0
    for i in range(len(twins)):
        one = twins[i]
        while twins[first]["lag_s"] < one["lag_s"] - _SAME_LAG_S:
            first += 1
        votes[:] = 0.0
        for j in range(first, len(twins)):
            other = twins[j]
            if other["lag_s"] > one["lag_s"] + _SAME_LAG_S:
                break
            x, y = other["guest_m"][0] - one["guest_m"][0], other["guest_m"][1] - one["guest_m"][1]
            u, v = other["host_m"][0] - one["host_m"][0], other["host_m"][1] - one["host_m"][1]
            here, there = x * x + y * y, u * u + v * v
            slack_m2 = one["slack_m"] ** 2 + other["slack_m"] ** 2
            # For nearly equal lengths this is the square of their difference, times four of either's.
            alike = (here - there) ** 2 < 2 * here * slack_m2
            alike &= (other["lag_s"] - one["lag_s"]) ** 2 < slack_m2 * _SLOWNESS**2
            if alike and _LEAST_BASELINE_SLACKS**2 * slack_m2 < here < _LONGEST_BASELINE_M**2:
                turn = math.atan2(x * v - y * u, x * u + y * v) / (2 * math.pi) + 1
                votes[int(turn * _NUM_TURNS) % _NUM_TURNS] += other["weight"]
        chance = 2 * votes.sum() / _NUM_TURNS
        for k in range(_NUM_TURNS):
            low, high = votes[k], votes[(k + 1) % _NUM_TURNS]
            excess = (low + high - chance) / math.sqrt(chance + 1)
            if excess > best:
                best, anchor, turn_rad = excess, i, (k + 0.5 + high / (low + high)) * 2 * math.pi / _NUM_TURNS
    return anchor, turn_rad
