"""Finds a shot in a noise that detectors often call shots, such as rain. It needs no clock and no heading.

A dozen more reports of shots are then no news. But a shot spreads from one place at the speed of sound, is
louder than most of the noise, and comes from a side that its arrays have not been hearing. So each place and
moment is weighed by how much likelier the detections are with a shot there than with the noise alone. Each
moment is also weighed with no place, for arrays whose places are unknown or wrong.
The figures behind the limits are in journal/bugs/noise-hides-an-unplaced-shot.md.
"""

import math
from collections.abc import Iterator

import numpy as np
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.report import CHAINSAW_KIND, GUNSHOT_KIND
from soundfix.site.bursts.search import LEAST_HEARERS, LEAST_NOISE, WINDOW_S, Burst, are_near, is_steep

SPAN_S = 2.0
"""One scan is for the shots of so long."""
AFTER_S = 6.0
"""It needs the detections of this much longer."""
LEAST_PAST_S = 12.0
"""It also needs those of this long before, which show the noise."""

_STEP_S = 0.125  # between the moments that are tried
_SIGMA_S = 0.17  # of an arrival, from the radio's scatter and the step between the places that are tried
_SPEED_MPS = 340.0
_ASIDE_M = 100.0  # Places are tried at this distance on four sides of each array.
_NEAREST = 24  # So many arrays are asked about each place.
_HALF_RANGES_M = (350.0, 620.0)  # of a shot, when the hiss of rain masks it and when nothing does
_MOST_DETECTION = 0.75  # However near it is, an array may miss a shot or give it another label.
_USUAL_HEARERS, _USUAL_SPREAD_S = 12, 1.75  # With no places, so many arrays hear a shot within this time.
# Noise reaches these log odds about once in ten days: with no place, and at the places round any one array.
_ODDS_ANYWHERE, _ODDS_AT_PLACE = 13.0, 13.0
_OVER_PAST = 1.5  # A noise that comes in bunches has high odds itself. A shot must have so many times those.
_OVER_OTHERS = 5.0  # Thunder gets mixed labels. A shot must have so many times the odds of the other labels.
_FEW_KNOWN = 100  # A volley has so many reports.
_PRIOR_COUNT = 3.0  # The site's noise says as much of an array's as so many of its own detections.
_BEARINGS = 24  # A source's directions fall in one of so many bins, or in the two beside it.
# An array is imagined to have had one of these numbers of detections from all sides: whichever best foretells
# the noise. An engine keeps to one side, and rain does not.
_SPREADS = np.array([[1.0], [4.0], [16.0], [64.0]])
_LOUD_SHARE = 0.4  # of a shot's reports stand out by their level
# The sine of a shot's elevation has this sigma, by arrays' tilts and errors. Steeper ones keep this weight.
_SHOT_SINE, _WILD_SHARE = 0.25, 0.1
# Echoes and wrong labels add this share to a shot's reports. More, by so many sigmas, are a gust or thunder.
_OTHERS_SHARE, _OTHERS_SIGMAS = 0.45, 2.0


def shots_in_noise(heard: Table, from_s: float, since_s: float, places_m: Floats) -> Iterator[Burst]:
    """Yield the shots that were made in the `SPAN_S` from a time on, and mark their detections as claimed.

    `heard` has all `DETECTION` rows from `since_s` to `AFTER_S` past that span, in order.
    `places_m` is (arrays, 3), NaN if unknown.
    """
    past, is_shot = heard[: heard["made_s"].searchsorted(from_s)], heard["kind"] == GUNSHOT_KIND
    # Where many bangs are known and have most detections, the rest are their echoes.
    # The last account searches those.
    is_known = past["claimed"][past["kind"] != CHAINSAW_KIND]
    if len(past) < LEAST_NOISE or is_known.sum() > max(len(is_known) / 2, _FEW_KNOWN):
        return
    # Arrays that are giving events need no help.
    is_idle = np.bincount(heard["array"][is_shot & heard["claimed"]], minlength=len(places_m)) < LEAST_HEARERS
    rows = np.flatnonzero(is_shot & ~heard["claimed"] & is_idle[heard["array"]])
    if np.count_nonzero(rows >= len(past)) <= LEAST_HEARERS:
        return
    shots, past_s = heard.take(rows), from_s - since_s
    rates_hz, is_new = _rates_hz(shots, rows < len(past), past, past_s, len(places_m)), rows >= len(past)
    for model in (_Placed(places_m, shots["array"][is_new], is_idle), _Anywhere(is_idle)):
        odds, time_s, shares = model.best(shots[is_new], rates_hz[is_new], from_s, SPAN_S + _USUAL_SPREAD_S)
        if odds < model.least_odds or time_s >= from_s + SPAN_S:
            continue
        if odds < _OVER_PAST * model.best(shots[~is_new], rates_hz[~is_new], since_s, past_s)[0]:
            continue
        others = heard[len(past) :][~is_shot[len(past) :]]
        others_hz = _rates_hz(others, np.zeros(len(others), np.bool_), past, past_s, len(places_m))
        if odds < _OVER_OTHERS * model.best(others, others_hz, time_s - _SIGMA_S, 2 * _SIGMA_S)[0]:
            continue
        if burst := _as_burst(heard, rows[is_new][shares > 1 / 2], time_s, past, past_s, places_m):
            yield burst


def _rates_hz(shots: Table, are_past: Mask, past: Table, past_s: float, num_arrays: int) -> Floats:
    """Return how often the noise gives a detection like each of some, not counting that one."""
    arrays, is_alike = shots["array"], np.isin(past["kind"], shots["kind"])
    counts, shot_counts = (
        np.bincount(each, minlength=num_arrays)[arrays] - are_past
        for each in (past["array"], past["array"][is_alike])
    )
    # A noise may reach only a few arrays, so the site's mean never lowers an array's own rate.
    rates_hz = (
        np.maximum(counts, (counts + _PRIOR_COUNT) / (1 + _PRIOR_COUNT * num_arrays / len(past))) / past_s
    )
    share = (is_alike.sum() + 1) / (len(past) + 2)
    rates_hz *= np.maximum(share, (shot_counts + _PRIOR_COUNT * share) / (counts + _PRIOR_COUNT))
    rates_hz *= _focus(shots, are_past, past, num_arrays)
    return np.asarray(rates_hz / (_loudness(shots, past) * _levelness(shots, past)))


def _focus(shots: Table, are_past: Mask, past: Table, num_arrays: int) -> Floats:
    """Return how much more of the noise comes from each detection's side than from an average one."""
    aimed = past.compress(past["doa"].any(axis=1))
    bins = np.bincount(aimed["array"] * _BEARINGS + _bins(aimed), minlength=num_arrays * _BEARINGS)
    bins = bins.reshape(-1, _BEARINGS)
    alike, totals = bins + np.roll(bins, 1, axis=1) + np.roll(bins, -1, axis=1), bins.sum(axis=1)

    def by_spread(heard: Table, itself: Mask | bool) -> Floats:
        num_alike = (alike[heard["array"], _bins(heard)] - itself).clip(0)
        return np.asarray(
            (num_alike * _BEARINGS / 3 + _SPREADS) / ((totals[heard["array"]] - itself).clip(0) + _SPREADS)
        )

    best = np.log(by_spread(aimed, True)).sum(axis=1).argmax()
    return np.where(shots["doa"].any(axis=1), by_spread(shots, are_past)[best], 1.0)


def _loudness(shots: Table, past: Table) -> Floats:
    """Return the odds that each detection's level gives on a shot. Over the noise they average 1."""
    levels_db = np.sort(past["level_db"][np.isfinite(past["level_db"])])
    as_loud = 1 - levels_db.searchsorted(shots["level_db"]) / (len(levels_db) + 1)
    return np.where(np.isfinite(shots["level_db"]), 1 - _LOUD_SHARE + _LOUD_SHARE / (2 * np.sqrt(as_loud)), 1)


def _levelness(shots: Table, past: Table) -> Floats:
    """Return the odds that each detection's elevation gives on a shot. Over the noise they average 1.

    They say nothing unless the noise comes from more heights than a shot does, as rain does.
    """
    sines = past["doa"][past["doa"].any(axis=1), 2].astype(np.float64)
    if len(sines) < LEAST_NOISE or (spread := np.mean(sines**2)) <= _SHOT_SINE**2:
        return np.ones(len(shots))
    own, usual = (
        _WILD_SHARE + np.exp((1 / spread - 1 / _SHOT_SINE**2) * each**2 / 2)
        for each in (shots["doa"][:, 2], sines)
    )
    return np.where(shots["doa"].any(axis=1), own / usual.mean(), 1.0)


def _bins(heard: Table) -> Ints:
    turns = np.arctan2(heard["doa"][:, 1], heard["doa"][:, 0]) / math.tau
    return np.asarray(np.floor(turns * _BEARINGS), np.int64) % _BEARINGS


class _Anywhere:
    """A shot that any of the arrays may hear, at any moment of its spreading."""

    least_odds = _ODDS_ANYWHERE

    def __init__(self, is_idle: Mask) -> None:
        self._count = int(is_idle.sum())
        self._chance = min(_USUAL_HEARERS / self._count, 1 / 2)

    def best(
        self, shots: Table, rates_hz: Floats, from_s: float, span_s: float
    ) -> tuple[float, float, Floats]:
        """Return the log odds of the likeliest shot in a span, its time, and each detection's share in it."""
        times_s, own = (
            from_s + np.arange(0, span_s, _STEP_S),
            np.unique(shots["array"], return_inverse=True)[1],
        )
        late_s = shots["made_s"][:, None] - times_s
        odds = ((late_s >= 0) & (late_s < _USUAL_SPREAD_S)) / (_USUAL_SPREAD_S * rates_hz[:, None])
        odds *= self._chance / (1 - self._chance)
        totals = np.ones((own.max(initial=0) + 1, len(times_s)))
        np.add.at(totals, own, odds)
        best = (nats := np.log(totals).sum(axis=0) + self._count * math.log1p(-self._chance)).argmax()
        return float(nats[best]), float(times_s[best]), odds[:, best] / totals[own, best]


class _Placed:
    """A shot near one of some arrays, which reaches the others in turn."""

    def __init__(self, places_m: Floats, hearers: Ints, is_idle: Mask) -> None:
        placed = np.flatnonzero(is_placed := is_idle & ~np.isnan(places_m[:, 0]))
        self.least_odds, self._num_arrays = _ODDS_AT_PLACE + math.log(len(places_m)), len(places_m)
        self._ranges_m, self._arrays = np.zeros((0, 1)), np.zeros((0, 1), np.int64)
        if len(around_m := places_m[np.unique(hearers[is_placed[hearers]])]) > LEAST_HEARERS:
            # Places are from the centre of the Earth, so these two axes are level.
            steps_m = _ASIDE_M * np.linalg.svd(around_m[:1])[2][1:]
            tried_m = (around_m[:, None] + np.vstack([steps_m, -steps_m])).reshape(-1, 3)
            tree = KDTree(places_m[placed], balanced_tree=False, compact_nodes=False)
            self._ranges_m, rows = tree.query(tried_m, min(_NEAREST, len(placed)))
            self._arrays = placed[rows]

    def best(
        self, shots: Table, rates_hz: Floats, from_s: float, span_s: float
    ) -> tuple[float, float, Floats]:
        """Return the log odds of the likeliest shot in a span, its time, and each detection's share in it."""
        found, num_steps = (-math.inf, from_s, np.zeros(len(shots))), math.ceil(span_s / _STEP_S)
        if not len(self._arrays):
            return found
        lags = np.rint(np.minimum(self._ranges_m / _SPEED_MPS, WINDOW_S) / _STEP_S).astype(np.int64)
        late_s = shots["made_s"][:, None] - from_s - _STEP_S * np.arange(num_steps + lags.max())
        each = np.exp(-((late_s / _SIGMA_S).clip(-8, 8) ** 2) / 2) / (
            _SIGMA_S * math.sqrt(math.tau) * rates_hz[:, None]
        )
        odds = np.zeros((self._num_arrays, each.shape[1]))
        np.add.at(odds, shots["array"], each)
        met = np.lib.stride_tricks.sliding_window_view(odds, num_steps, axis=1)[self._arrays, lags]
        for half_range_m in _HALF_RANGES_M:
            chances = _MOST_DETECTION / (1 + (self._ranges_m / half_range_m) ** 6)
            totals = 1 + chances[..., None] * (met - 1)
            place, step = np.unravel_index((products := totals.prod(axis=1)).argmax(), products.shape)
            if (nats := math.log(products[place, step])) > found[0]:
                rows, near = np.nonzero(shots["array"][:, None] == self._arrays[place])
                shares = np.zeros(len(shots))
                shares[rows] = (chances[place] / totals[place, :, step])[near] * each[
                    rows, step + lags[place, near]
                ]
                found = nats, from_s + _STEP_S * int(step), shares
        return found


def _as_burst(
    heard: Table, rows: Ints, time_s: float, past: Table, past_s: float, places_m: Floats
) -> Burst | None:
    """Make a burst of some rows, unless their shot has an event or they are part of something wider."""
    own = heard[rows]
    if len(own) <= LEAST_HEARERS or is_steep(own):
        return None
    after_s, is_hearer = heard["made_s"] - time_s, np.isin(heard["array"], own["array"])
    is_shot, neighbours = heard["kind"] == GUNSHOT_KIND, are_near(places_m, places_m[own["array"][0]])
    is_near = neighbours[heard["array"]] & (after_s > -SPAN_S) & (after_s < AFTER_S)
    if np.count_nonzero(is_near & is_shot & heard["claimed"]) >= max(
        LEAST_HEARERS, (is_near & ~is_shot & heard["claimed"]).sum()
    ):
        return None
    # The further shots of a volley reach the same arrays.
    was_shot = np.isin(past["array"], own["array"]) & (past["kind"] == GUNSHOT_KIND)
    share = (SPAN_S + AFTER_S) / past_s
    expected = share * np.count_nonzero(neighbours[past["array"]] & ~was_shot)
    num_shots = max(np.count_nonzero(is_near & is_hearer & is_shot) - share * was_shot.sum(), len(own))
    most = expected + _OTHERS_SHARE * num_shots + _OTHERS_SIGMAS * math.sqrt(expected * (1 + share))
    if np.count_nonzero(is_near & ~(is_hearer & is_shot)) > most:
        return None
    heard["claimed"][rows] = True
    return Burst(
        sorted(own["id"].tolist()), [], own["array"], GUNSHOT_KIND, float(np.median(own["made_s"])), True
    )
