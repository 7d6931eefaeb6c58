"""The doubts on the lines of a replayed world."""

import json

from soundfix.simulator.scoring.feed import load_feed
from soundfix.simulator.scoring.verdicts import judge
from soundfix.simulator.world import load_world


def lines_of(folder, result="result"):
    return list(map(json.loads, (folder / result / "locations.jsonl").read_text().splitlines()))


def ghost_doubts(folder, result="result"):
    """Return the `may_be` of each located line that is of no one sound."""
    world = load_world(folder)
    feed = load_feed(folder / result / "locations.jsonl", world)
    is_ghost = judge(world, feed, []).ghost & feed.located
    return [
        line.get("may_be") for line, chosen in zip(lines_of(folder, result), is_ghost, strict=True) if chosen
    ]


def undoubted_ghost_share(folder, result):
    """Return such lines that have no doubt, as a share of all events.

    `engine` doubts only a sound's kind, and every real saw has it at first, so it counts as none.
    """
    num_sure = sum(doubt in (None, "engine") for doubt in ghost_doubts(folder, result))
    return num_sure / len({line["event"] for line in lines_of(folder, result)})
