"""Scores a quiet forest shot by shot. It has few, so the rows of several seeds are meant to be pooled."""

import numpy as np

from soundfix.model.arrays import Floats, Mask, Table
from soundfix.simulator.scenario import DAY_S
from soundfix.simulator.scoring.feed import RETRACTED
from soundfix.simulator.scoring.figures import Figures, median, share
from soundfix.simulator.scoring.score import Score
from soundfix.simulator.world import NO_EVENT, World

PROMPT_S = 10.0
_LEAST_HEARERS = 4

SHOT = np.dtype(
    [
        ("ready", "?"),  # made after the test sounds, or without any, a day after the last array was dropped
        ("told_s", "f8"),  # from the shot to the first line that stands for it; inf if there is none
        ("located_s", "f8"),  # from the shot to its first located line; inf if there is none
        ("first_major_m", "f8"),  # this and the next two are NaN if it was never located
        ("final_major_m", "f8"),
        ("first_error_m", "f8"),
    ]
)
TOTALS = ("located_lines", "misses", "located_events", "ghosts", "unplaced_events", "unplaced_ghosts")


def shot_rows(world: World, score: Score) -> Table:
    """Return a SHOT for each gunshot that four arrays reported directly.

    A located line stands for the sound that gave most of its reports. A line with no position stands for
    every sound that gave it two or more, since it may hold a whole volley.
    """
    feed, events, kinds = score.feed, world.events, np.array(world.roster.kinds.names)
    seen_s, major_m = feed.lines["seen_s"], feed.lines["ellipse"][:, 0]

    def by_event(lines: Mask, values: Floats, absent: float) -> Floats:
        """Return the value of each event's earliest line among these."""
        rows = np.flatnonzero(lines & (feed.true_event != NO_EVENT))
        event, first = np.unique(feed.true_event[rows], return_index=True)
        column = np.full(len(events), absent)
        column[event] = values[rows[first]]
        return column

    rows = np.zeros(len(events), SHOT)
    rows["ready"] = events["time_s"] > _ready_s(world, kinds[events["kind"]] == "horn")
    located_s = by_event(feed.located, seen_s, np.inf)
    told_s, (line, event) = located_s.copy(), _unplaced_sounds(world, score)
    np.minimum.at(told_s, event, seen_s[line])
    rows["told_s"], rows["located_s"] = told_s - events["time_s"], located_s - events["time_s"]
    rows["first_major_m"] = by_event(feed.located, major_m, np.nan)
    rows["final_major_m"] = by_event(feed.final, major_m, np.nan)
    rows["first_error_m"] = by_event(feed.located, np.hypot(*score.offset_m.T), np.nan)
    return rows.compress((kinds[events["kind"]] == "gunshot") & (world.num_direct() >= _LEAST_HEARERS))


def line_totals(world: World, score: Score) -> dict[str, int]:
    """Return the TOTALS: counts over all of the feed, which can be added up over seeds."""
    feed, verdicts = score.feed, score.verdicts
    event, unplaced = feed.lines["event"], _unplaced(score)
    num_unplaced = len(np.unique(event[unplaced]))
    counts = (
        feed.located.sum(),
        (feed.located & verdicts.missed).sum(),
        feed.first.sum(),
        len(np.unique(event[feed.located & verdicts.ghost])),
        num_unplaced,
        num_unplaced - len(np.unique(event[_unplaced_sounds(world, score)[0]])),
    )
    return {name: int(count) for name, count in zip(TOTALS, counts, strict=True)}


def shot_figures(shots: Table, totals: dict[str, int]) -> Figures:
    """Return the figures of one seed, or of several whose shots are joined and whose totals are added."""
    ready = shots[shots["ready"]]
    return {
        "shots": len(shots),
        "shots.ready": len(ready),
        "located.prompt": share(ready["located_s"] <= PROMPT_S),
        "located.ever": share(np.isfinite(ready["located_s"])),
        "first.semi_major_m": median(ready["first_major_m"]),
        "final.semi_major_m": median(ready["final_major_m"]),
        "first.error_m": median(ready["first_error_m"]),
        "no_line": share(np.isinf(shots["told_s"])),
        "told.prompt": share(shots["told_s"] <= PROMPT_S),
        "misses": totals["misses"] / totals["located_lines"] if totals["located_lines"] else np.nan,
        "ghosts": totals["ghosts"],
        "unplaced_ghosts": totals["unplaced_ghosts"],
    }


def _ready_s(world: World, test_sound: Mask) -> float:
    if test_sound.any():
        return float(world.events["time_s"][test_sound].max())
    first = np.diff(world.placements["array"], prepend=-1) != 0
    return float(world.placements["from_s"][first].max() + DAY_S)


def _unplaced(score: Score) -> Mask:
    unplaced: Mask = ~score.feed.located & (score.feed.lines["status"] != RETRACTED)
    return unplaced


def _unplaced_sounds(world: World, score: Score) -> Table:
    """Return (2, n) pairs of a line that has no position, and a sound that gave it two reports or more."""
    feed = score.feed
    event = np.append(world.origins["event"], NO_EVENT)[feed.cited_report]
    cited = np.stack([feed.citing_line, event])[:, _unplaced(score)[feed.citing_line] & (event != NO_EVENT)]
    pairs, counts = np.unique(cited, axis=1, return_counts=True)
    return pairs.compress(counts >= 2, axis=1)
