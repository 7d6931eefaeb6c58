"""Some days of history, written by hand, and all that an archive says of them."""

import random

from soundfix.model.ids import number_of
from soundfix.store.queries.events import lines_between, read_incidents, revisions_between
from soundfix.store.queries.search import find_events, find_incidents
from soundfix.store.queries.types import Query
from soundfix.store.segments.directory import DAY_S
from tests.support.store.ledgers import START_S, name_of, report


def add_days(store, days, start_s=START_S, flush_share=0.3):
    """Each day has 1,200 reports and 60 lines. Some lines revise, move or retract an event of any age."""
    draw, pace, events = random.Random(days[0]), random.Random(flush_share), {}
    for step in range(12 * days[0], 12 * (days[-1] + 1)):
        now_s = start_s // DAY_S * DAY_S + 7200 * step + 60
        times_s = [now_s - draw.choice([1, 1, 1, 5000, now_s - 900]) + draw.random() for _ in range(100)]
        store.submit([report(f"a{seq % 9}", step, seq, at_s) for seq, at_s in enumerate(times_s)], now_s)
        for _ in range(5):
            cursor = store.state.cursor + 1
            first = draw.choice(list(events)) if events and draw.random() < 0.4 else cursor
            line = events.get(first, {"first": first, "revision": 0, "time": now_s - draw.random()})
            incidents = [name_of("i", cursor), *(each["incident"] for each in list(events.values())[-2:])]
            events[first] = line | {
                "revision": line["revision"] + 1,
                "published": now_s,
                "x": draw.uniform(0, 100),
                "incident": draw.choice([line.get("incident", incidents[0]), *incidents]),
                "status": draw.choice(["located"] * 4 + ["retracted"] * (first != cursor)),
            }
            store.publish(events[first], published_s=now_s)
        if pace.random() < flush_share:
            store.flush()
    store.flush()


def all_pages(find, archive, **filters):
    items, page = [], None
    while True:
        found = find(archive, Query(limit=40, page=page, **filters), [])
        items, page = items + found.items, found.next
        if page is None:
            return items


def everything(archive):
    state = archive.state()
    reports = archive.reports_by_id(0, state.next_report_id)
    lines = list(lines_between(archive, state.cursor_base, state.gaps[0][0] if state.gaps else state.cursor))
    middle_s, frame = float(reports["received_s"][len(reports) // 2]), lines[-1].location.frame
    filters = ({}, {"newest_first": True, "until_s": middle_s}, {"frame": frame, "bbox": (0, -900, 50, 900)})
    return [
        reports.tobytes(),
        lines,
        archive.reports_around(middle_s - 6000, middle_s + 1, len(reports)).tobytes(),
        archive.first_id_since(middle_s, len(reports)),
        archive.holds(reports[::97]).tolist(),
        archive.lines_before(lines[-1].cursor).json(archive.array_names())[-1],
        revisions_between(archive, middle_s - DAY_S, middle_s),
        read_incidents(archive, {number_of(line.location.incident or "i1") for line in lines}),
        [all_pages(find, archive, **each) for find in (find_events, find_incidents) for each in filters],
    ]
