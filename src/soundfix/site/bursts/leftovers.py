"""The last account: looks at the detections of shots that no event holds, after all else.

An event explains more than it lists: its echoes, its cracks, and whatever else its arrays hear from its side.
The first searches count all that as noise, or drop it with the event. Here it is taken out, and the rest is
searched by itself. What was taken out beside a shot is handed over whole, since it may hold further shots.
The figures behind the limits are in journal/the-last-account.md.
"""

import math
from collections.abc import Iterator
from copy import copy

import numpy as np

from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.report import CHAINSAW_KIND, GUNSHOT_KIND
from soundfix.site.bursts.scan import LEAST_PAST_S, SPAN_S, shots_in_noise
from soundfix.site.bursts.search import (
    LEAST_ARRAYS,
    LOOKS_S,
    SAME_WAY,
    SAW_REPORTS,
    WINDOW_S,
    Burst,
    Role,
    Search,
    are_near,
    count_saws,
    pairs_by_array,
)

ACCOUNTED_S = LOOKS_S[-1] + 1
"""A detection is accounted for at this age, when the locator and the first searches are done with it."""
PASSING_S = 1.0
"""Nearly all of a shot's cracks come within this time before it, and its echoes within this after."""

_ECHO_LOSS_DB = 5.0  # An echo is seldom less than this much fainter than its sound.
_VOLLEY_S = 6.0  # What is left over within this time of a shot is compared with it.
_STEADY_REPORTS = (
    3  # An array that calls so many others from one side a saw hears one, though no event has it.
)
_SAWN_SHARE = 0.5  # With more of the detections from saws, a shot among them may have passed for thunder.
_MOST_LOOKS = 4  # in one span; more would cost a large site too much, and the fullest are taken first


def account_for(
    heard: Table, from_s: float, since_s: float, now_s: float, places_m: Floats, search: Search
) -> Iterator[Burst]:
    """Yield what is left over in the `SPAN_S` from a time on.

    `heard` has the `DETECTION` rows between the other two times, in order, with `owned` up to date.
    """
    is_due = (heard["made_s"] >= from_s) & (heard["made_s"] < from_s + SPAN_S)
    if not (is_due := is_due & ~heard["owned"] & (heard["kind"] == GUNSHOT_KIND)).any():
        return
    is_sawn = (count_saws(heard) >= _STEADY_REPORTS) | heard["owned"] & (heard["kind"] == CHAINSAW_KIND)
    rest = heard.compress(is_rest := ~heard["owned"] & ~is_sawn & ~_are_explained(heard))
    rest["claimed"], rest["waits_until_s"], search = rest["accounted"], 0.0, copy(search)
    if is_sawn.mean() > _SAWN_SHARE:
        rest["dismissed"], search.aloft_s = False, -math.inf
    for first in _fullest(rest, is_due[is_rest], places_m):
        if (burst := search.burst_from(rest, first, places_m, since_s, now_s)) and burst.kind == GUNSHOT_KIND:
            heard["accounted"] |= np.isin(heard["id"], burst.report_ids)
            yield burst._replace(role=Role.REST)
    if len(rest) < len(heard) and from_s - since_s >= LEAST_PAST_S:
        for burst in shots_in_noise(rest, from_s, since_s, places_m):
            heard["accounted"] |= np.isin(heard["id"], burst.report_ids)
            yield burst._replace(role=Role.REST)
    yield from _beside_shots(heard, is_due, places_m)


def _are_explained(heard: Table) -> Mask:
    """Return the detections that may be of a source which an event has at the same array."""
    owned = heard.compress(heard["owned"])
    rows, others = pairs_by_array(heard["array"], owned["array"])
    own, known = heard.take(rows), owned.take(others)
    after_s, is_saw = own["made_s"] - known["made_s"], known["kind"] == CHAINSAW_KIND
    is_aimed = own["doa"].any(axis=1) & known["doa"].any(axis=1)
    is_alike = np.where(
        is_aimed, np.vecdot(own["doa"], known["doa"]) > SAME_WAY, own["kind"] == known["kind"]
    )
    is_loud = is_aimed & ~is_alike & (after_s > 0) & (own["level_db"] > known["level_db"] - _ECHO_LOSS_DB)
    is_passing = (known["kind"] == GUNSHOT_KIND) & (np.abs(after_s) < PASSING_S) & ~is_loud
    is_explained = is_passing | (is_alike & is_saw)
    return np.asarray(np.bincount(rows[is_explained], minlength=len(heard)) > 0)


def _fullest(heard: Table, is_due: Mask, places_m: Floats) -> list[int]:
    """Return the few due rows that most neighbours follow with the same label, if enough do."""
    counts, hearers_m = np.zeros(len(heard), np.int64), places_m[heard["array"]]
    stops = heard["made_s"].searchsorted(heard["made_s"] + WINDOW_S)
    for row in np.flatnonzero(is_due & (stops - np.arange(len(heard)) >= LEAST_ARRAYS)).tolist():
        window = slice(row, stops[row])
        is_fellow = are_near(hearers_m[window], hearers_m[row]) & (
            heard["kind"][window] == heard["kind"][row]
        )
        counts[row] = len(set(heard["array"][window][is_fellow].tolist()))
    rows = np.argsort(-counts, kind="stable")[:_MOST_LOOKS]
    return sorted(rows[counts[rows] >= LEAST_ARRAYS - 1].tolist())


def _beside_shots(heard: Table, is_due: Mask, places_m: Floats) -> Iterator[Burst]:
    """Yield the free detections round the shots that events have, for `further_shots` to judge."""
    is_shot = heard["kind"] == GUNSHOT_KIND
    for _ in range(_MOST_LOOKS):
        if not (is_due.any() and (heard["owned"] & is_shot).any()):
            return
        first = heard[is_due.argmax()]
        after_s = heard["made_s"] - first["made_s"]
        near = are_near(places_m[heard["array"]], places_m[first["array"]]) & (np.abs(after_s) < _VOLLEY_S)
        is_free = near & ~heard["owned"] & (after_s > -SPAN_S)
        free = heard[is_free & (count_saws(heard) < SAW_REPORTS)]
        hearers, known = free["array"][free["kind"] == GUNSHOT_KIND], heard[near & heard["owned"] & is_shot]
        is_due = is_due & ~near
        if len(known) and len(set(hearers.tolist())) >= LEAST_ARRAYS - 1:
            ids, heard_s = sorted(free["id"].tolist()), float(np.median(free["made_s"]))
            yield Burst(ids, known["id"].tolist(), hearers, GUNSHOT_KIND, heard_s, True, Role.BESIDE)
