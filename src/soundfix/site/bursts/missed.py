"""Finds the bursts that no leader looked at in time, because the site stopped serving just after them."""

import math
from collections.abc import Callable, Iterator

import numpy as np

from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.site.bursts.background import KEPT_S
from soundfix.site.bursts.live import Bursts
from soundfix.site.bursts.search import LEAST_HEARERS, Burst
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.storage.history import CLOCK_SLACK_S, History

_BEFORE, _AFTER = 2000, 4000  # So many reports are read to either side. The earlier ones show the background.
_LEARNING_STEPS = 20  # They are taken in so many parts.


def missed_bursts(
    history: History, ids: range, places_m: Floats, epoch: Epoch, are_held: Callable[[Table, float], Mask]
) -> Iterator[Burst | None]:
    """Hear the reports with some ids again, and those just before. Yield a None after each small step.

    `are_held` says which of some `REPORT` rows, made at about a time, belong to events.
    """
    reports = history.reports_by_id(max(ids.start - _BEFORE, 0), min(ids.stop, ids.start + _AFTER))
    reports = reports[np.isfinite(reports["array_time_s"]) & (reports["array"] < len(places_m))]
    if not len(received_s := reports["received_s"]):
        return
    from_s = received_s[max(reports["id"].searchsorted(ids.start) - 1, 0)] - KEPT_S
    owed_s = received_s[(received_s >= from_s) & (reports["kind"] != HEARTBEAT_KIND)]
    # So many reports of a busy site do not even show its background.
    if len(owed_s) < LEAST_HEARERS or (ids.start > _BEFORE and received_s[0] > from_s + KEPT_S / 2):
        return
    before_s = np.linspace(min(received_s[0], from_s), from_s, _LEARNING_STEPS)
    times_s = np.union1d(before_s, np.unique(np.ceil(owed_s))[:, None] + np.arange(KEPT_S))
    bursts, held, start = Bursts(), set[int](), 0
    # An event that a wrong clock dated is not found by its time, but it was published after its reports came.
    cursor, published_s = history.head().cursor + 1, math.inf
    while cursor and published_s >= from_s - KEPT_S - CLOCK_SLACK_S:
        page = history.page_before(cursor)
        cursor, published_s = page.cursor, page.published_s
        held.update(page.report_ids(int(reports["id"][0])))
        yield None
    for now_s in times_s[times_s >= received_s[0]].tolist():
        if len(new := reports[start : (stop := int(received_s.searchsorted(now_s, "right")))]):
            bursts.hear(new)
        if len(detected := new[(new["kind"] != HEARTBEAT_KIND) & (new["received_s"] > from_s - KEPT_S)]):
            held.update(detected["id"][are_held(detected, now_s)].tolist())
            yield None
        bursts.advance(now_s, len(places_m), epoch)
        if now_s > from_s and bursts.is_due:
            yield from bursts.find(places_m, held)
        start = stop
