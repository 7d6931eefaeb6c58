"""Searches stored reports again: those that no leader looked at in time, and those that a line has let go."""

import math
from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from soundfix.feed.history import CLOCK_SLACK_S, History
from soundfix.model.arrays import Floats
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.site.bursts.background import KEPT_S
from soundfix.site.bursts.backlog import AreHeld
from soundfix.site.bursts.live import Bursts
from soundfix.site.bursts.search import LEAST_HEARERS, Burst, Role
from soundfix.site.epochs.epoch import Epoch

_AROUND = 2000  # So many reports are read to either side. They show the background.
_MOST_READ = 25_000  # This holds all that a `Backlog` keeps.
_MOST_SPANS = 50  # Beyond so many, the nearest are joined.
_LEARNING_STEPS = 20  # They are taken in so many parts.


def missed_bursts(
    history: History,
    ids: range,
    until_s: float,
    places_m: Floats,
    epoch: Epoch,
    are_held: AreHeld,
) -> Iterator[Burst | None]:
    """Hear the reports with some ids again, and those just before. Yield a None after each small step.

    `until_s` is the present.
    """
    if not len(reports := history.reports_by_id(max(ids.start - _AROUND, 0), ids.start + 1)):
        return
    from_s = reports["received_s"][max(int(reports["id"].searchsorted(ids.start)) - 1, 0)] - KEPT_S
    # So many reports of a busy site do not even show its background.
    if ids.start > _AROUND and reports["received_s"][0] > from_s + KEPT_S / 2:
        return
    stop_id = min(ids.stop, ids.start + _MOST_READ)
    reports = history.reports_by_id(int(reports["id"][0]), stop_id + _AROUND)
    if reports["id"][-1] + 1 < history.head().next_report_id:
        until_s = float(reports["received_s"][-1])
    reports = reports[np.isfinite(reports["array_time_s"]) & (reports["array"] < len(places_m))]
    received_s, is_owed = (
        reports["received_s"],
        (reports["id"] < stop_id) & (reports["kind"] != HEARTBEAT_KIND),
    )
    if len(owed_s := received_s[is_owed & (received_s >= from_s)]) < LEAST_HEARERS:
        return
    before_s = np.linspace(min(received_s[0], from_s), from_s, _LEARNING_STEPS)
    times_s = np.union1d(before_s, np.unique(np.ceil(owed_s))[:, None] + np.arange(KEPT_S))
    bursts, held, start = Bursts(), set[int](), 0
    # An event that a wrong clock dated is not found by its time, but it was published after its reports came.
    cursor, published_s, revised = history.head().cursor + 1, math.inf, set[str]()
    while cursor and published_s >= from_s - KEPT_S - CLOCK_SLACK_S:
        page = history.page_before(cursor)
        cursor, published_s = page.cursor, page.published_s
        newest = {line.location.event: line for line in page.lines if line.location.event not in revised}
        held.update(page._replace(lines=[*newest.values()]).report_ids(int(reports["id"][0])))
        revised.update(newest)
        yield None
    for now_s in times_s[times_s >= received_s[0]].tolist():
        if len(new := reports[start : (stop := int(received_s.searchsorted(now_s, "right")))]):
            bursts.hear(new)
        if len(detected := new[(new["kind"] != HEARTBEAT_KIND) & (new["received_s"] > from_s - KEPT_S)]):
            held.update(detected["id"][(yield from are_held(detected, now_s))].tolist())
            yield None
        bursts.advance(now_s, len(places_m), epoch)
        if now_s > from_s and bursts.is_due:
            # The last account would take what has not been read for silence, and a busy site for a calm one.
            found = (
                each for each in bursts.find(places_m, held) if each.role == Role.FIRST or now_s <= until_s
            )
            yield from (each for each in found if each.report_ids[0] < stop_id)
        start = stop
    # Later heartbeats date a backlog.
    if start < len(reports):
        bursts.hear(reports[start:])
    bursts.advance(max(times_s[-1], received_s[-1]), len(places_m), epoch)
    if bursts.backlog.ids and bursts.backlog.ids[-1] >= ids.start:
        yield from bursts.backlog.take(places_m, epoch, are_held)


def with_span(spans: list[range], new: range) -> list[range]:
    """Return some rising spans of ids with one more. Those that touch are joined, and so few are kept."""
    joined: list[range] = []
    for each in sorted((*spans, new), key=lambda span: span.start):
        if joined and each.start <= joined[-1].stop:
            joined[-1] = range(joined[-1].start, max(joined[-1].stop, each.stop))
        else:
            joined.append(each)
    if len(joined) > _MOST_SPANS:
        place = int(np.argmin([later.start - earlier.stop for earlier, later in pairwise(joined)]))
        joined[place : place + 2] = [range(joined[place].start, joined[place + 1].stop)]
    return joined
