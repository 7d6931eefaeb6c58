"""Counts breaches of the feed's promises. Whether nodes and reconnects agree is checked live, not here."""

import numpy as np

from soundfix.model.arrays import Mask
from soundfix.simulator.scoring.feed import DELAYED, UNKNOWN, Feed
from soundfix.simulator.scoring.figures import Figures, prefixed
from soundfix.simulator.scoring.waits import PROMISE_S
from soundfix.simulator.world import World

_ROUNDING_S = 0.002  # times may be published to the millisecond


def order_figures(world: World, feed: Feed, own_reports: Mask | np.bool_ = np.True_) -> Figures:
    """A tile counts the breaches of its own lines, and those of its own reports that are held twice."""
    lines = feed.lines
    counted = np.broadcast_to(feed.counted, len(lines))
    revised = np.flatnonzero(counted & (feed.next_line < len(lines)))
    opening = np.unique(lines["event"], return_index=True)[1]
    known = feed.cited_report != UNKNOWN
    report, line = feed.cited_report[known], feed.citing_line[known]
    by_report = np.lexsort((line, report))
    holder, taker = line[by_report[:-1]], line[by_report[1:]]
    shared = (np.diff(report[by_report]) == 0) & np.broadcast_to(own_reports, len(world.reports))[
        report[by_report[1:]]
    ]
    numbers = np.column_stack([lines[name] for name in ("position_m", "ellipse", "time_s", "solved_epoch")])
    late = lines["published_s"] - lines["time_s"] > PROMISE_S + _ROUNDING_S
    early = world.reports["received_s"][report] > lines["published_s"][line] + _ROUNDING_S
    breaches = {
        "epoch_fell": np.diff(lines["epoch"]) < 0,
        "published_fell": np.diff(lines["published_s"]) < 0,
        "first_revision_not_1": counted[opening] & (lines["revision"][opening] != 1),
        "revision_not_rising": lines["revision"][feed.next_line[revised]] <= lines["revision"][revised],
        "report_held_twice": shared & (taker < feed.next_line[holder]),
        "cursor_reused": np.bincount(lines["cursor"]) > 1,
        "late_not_marked": feed.first & late & ~lines["delayed"],
        "solved_in_later_epoch": counted & (lines["solved_epoch"] > lines["epoch"]),
        "located_incomplete": feed.located & np.isnan(numbers).any(axis=1),
        "delayed_with_position": counted
        & (lines["status"] == DELAYED)
        & ~np.isnan(numbers[:, :6]).all(axis=1),
        "unknown_report": ~known & counted[feed.citing_line],
        "report_not_yet_received": early & counted[line] & world.has_received,
    }
    counts = {name: float(flags.sum()) for name, flags in breaches.items()}
    return {"order.breaches": sum(counts.values())} | prefixed("order", counts)
