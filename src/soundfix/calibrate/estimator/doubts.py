"""What a map may have wrong although no sound has shown it: unheard turns, and shifts of the whole map."""

from collections.abc import Sequence

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.estimator.belief import Belief
from soundfix.calibrate.tied import stations
from soundfix.calibrate.tied.crews import doubt_rehanging
from soundfix.calibrate.tied.evidence import Evidence
from soundfix.calibrate.tied.layout import Stay
from soundfix.calibrate.tied.tie_doubts import TieDoubts, doubt_ties
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.noise import Noise

_NEIGHBOURS = 15
_COVERED_SIGMAS = 1.5  # A rival layout's fix lies this far out, which leaves room for a fix's own error.
_HOLDING_SHARE = 0.15
_FIRST_NEIGHBOURS = 3.0  # So many neighbours that have not changed are added to each share.


def turn_chances(belief: Belief, reboots: Table) -> Floats:
    """Return the chance that each lasting placement has been rehung since its newest direct report.

    A crew rehangs many arrays at once. So that is the share of its neighbours which have changed since, or
    which have rebooted as it has and have not been heard since either.
    """
    chances, rows = np.zeros(len(belief.placements)), np.flatnonzero(belief.placements["until_s"] == np.inf)
    own = belief.placements[rows]
    if not (is_sighted := own["num_aimed"] > 0).any():
        return chances
    sighted_s = np.where(is_sighted, own["sighted_array_time_s"] - own["sighted_offset_s"], np.inf)
    rebooted_s = np.full(int(max(own["array"].max(), reboots["array"].max(initial=0))) + 1, -np.inf)
    rebooted_s[reboots["array"]] = reboots["on_s"]
    rebooted_s = rebooted_s[own["array"]]
    near = KDTree(own["state"][:, :2]).query(own["state"][:, :2], range(1, min(_NEIGHBOURS, len(own)) + 1))[1]
    has_changed = own["from_s"][near] > sighted_s[:, None]
    since_s = np.where(has_changed, own["from_s"][near], np.inf).min(axis=1, keepdims=True)
    has_rebooted = rebooted_s > sighted_s
    since_s = np.where(has_rebooted[:, None], np.minimum(since_s, rebooted_s[:, None]), since_s)
    has_stayed = ~has_changed & is_sighted[near] & (sighted_s[near] > since_s)
    first = (
        belief.options.faults.rehung_share
        * has_rebooted
        * has_rebooted[near].sum(axis=1)
        / is_sighted[near].sum(axis=1).clip(1)
    )
    changed = has_changed.sum(axis=1)
    chances[rows] = (changed + _FIRST_NEIGHBOURS * first) / (
        changed + has_stayed.sum(axis=1) + _FIRST_NEIGHBOURS
    )
    return chances


def tie_doubts(
    belief: Belief, stays: Sequence[Stay], origin: tuple[float, float], chances: Floats, now_s: float
) -> TieDoubts:
    """Return each placement's doubts from its ties and from rival layouts, given its `turn_chances`."""
    placements, listed = belief.placements, stations.listed(stays, origin)
    # A placement that stands at no tie is set against its array's newest.
    own = np.full(int(max(placements["array"].max(), belief.ties["array"].max())) + 2, NO_ROW)
    own[belief.ties["array"]] = np.arange(len(belief.ties))
    tie = np.where(placements["tie"] != NO_ROW, placements["tie"], own[placements["array"]])
    rows = listed[tie]
    rows["fix_m"][tie == NO_ROW], rows["retied_m"][tie == NO_ROW] = np.nan, 0.0
    for name in ("array", "from_s", "until_s", "num_direct"):
        rows[name] = placements[name]
    rows["position_m"], rows["anchored"] = placements["state"][:, :3], placements["tie"] != NO_ROW
    rows["position_sigma_m"] = np.sqrt(placements["own_variance"][:, :2].mean(axis=1))
    has_changed = rows["from_s"] > rows["tied_from_s"]
    if has_changed.any():
        # Tied arrays that have been heard unchanged since most of the changes still hold the map in place.
        sighted_s = placements["sighted_array_time_s"] - placements["sighted_offset_s"]
        holds = rows["anchored"] & ~has_changed & (rows["until_s"] == np.inf) & (placements["num_aimed"] > 1)
        holds &= (sighted_s > np.median(rows["from_s"][has_changed])) & (
            chances < belief.options.faults.withheld_chance
        )
        if holds.sum() >= _HOLDING_SHARE * (rows["until_s"] == np.inf).sum():
            rows["tied_from_s"] = rows["from_s"]
    evidence = Evidence(Noise(), stations=rows)
    rehanging = doubt_rehanging(evidence, np.full(len(rows), np.nan), chances, now_s)
    found, disputed_m = doubt_ties(evidence, rehanging, now_s), placements["disputed_m"] / _COVERED_SIGMAS
    is_strained = bool(belief.learned.shares.get("ties", (1, 0))[1] > 1 / 2)
    covariance_m2 = found.covariance_m2 + disputed_m[:, :, None] * disputed_m[:, None]
    return TieDoubts(covariance_m2, found.unconfirmed or is_strained)
