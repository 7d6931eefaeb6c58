"""Scores time: how long a ranger waits, and how long an array is out of use after a change."""

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.simulator.fleet import row_in_force
from soundfix.simulator.laws import SPELLS
from soundfix.simulator.scoring.feed import DELAYED, RETRACTED, UNKNOWN, Feed
from soundfix.simulator.scoring.figures import Figures, median, percentile, prefixed, share
from soundfix.simulator.scoring.maps import Map
from soundfix.simulator.world import NO_EVENT, World

PROMISE_S = 2.0
_ARRAYS_AROUND = 15  # about as many as hear a sound
_RECOVERY_WINDOW_S = 120.0  # the longest that a recovery may take


def third_report_s(world: World) -> Floats:
    """By event: when a third array's direct report was received; NaN if it has fewer."""
    rows = world.first_direct()
    event, received_s = world.origins["event"][rows], world.reports["received_s"][rows]
    counts = np.bincount(event, minlength=len(world.events))
    third_s = np.full(len(counts), np.nan)
    third_s[counts >= 3] = received_s[np.lexsort((received_s, event))][
        (np.cumsum(counts) - counts + 2)[counts >= 3]
    ]
    return third_s


def first_seen_s(world: World, feed: Feed, lines: Mask) -> Floats:
    """By event: when the first of these lines that belongs to it was seen; inf if none does."""
    seen_s = np.full(len(world.events), np.inf)
    lines = lines & (feed.true_event != NO_EVENT)
    np.minimum.at(seen_s, feed.true_event[lines], feed.lines["seen_s"][lines])
    return seen_s


def wait_figures(world: World, feed: Feed, counted: Mask, covered_s: Floats | float = np.inf) -> Figures:
    """Over the counted events that three arrays reported directly. One that is never located is late.

    `covered_s` says when each sound on top of another was covered. In rain or birdsong, only the events that
    are located count, and a line marked delayed will do.
    """
    sound_s, third_s = world.events["time_s"], third_report_s(world)
    strict_s = first_seen_s(world, feed, feed.located)
    located_s = np.minimum(strict_s, covered_s)
    heard, reachable = counted & ~np.isnan(third_s) & ~world.events["optional"], _mostly_reachable(world)
    spell = world.made_in(*SPELLS)
    live, cut_off = heard & ~spell & reachable, heard & ~spell & ~reachable
    found_in_spell, prompt = heard & spell & np.isfinite(located_s), located_s - third_s <= PROMISE_S
    wait_s = (located_s - third_s)[live]
    marked = feed.lines["delayed"] | (feed.lines["status"] == DELAYED)
    said_s = first_seen_s(world, feed, feed.lines["status"] != RETRACTED)
    marked_at_once = np.isfinite(said_s) & (first_seen_s(world, feed, marked) == said_s)
    waits = {
        "p50_s": median(wait_s),
        "p95_s": percentile(wait_s, 95),
        "p99_s": percentile(wait_s, 99),
        "within_2s_of_third": share(wait_s <= PROMISE_S),
        "strict_within_2s_of_third": share((strict_s - third_s)[live] <= PROMISE_S),
        "spell_prompt_or_marked": share((prompt | marked_at_once)[found_in_spell]),
        "spell_within_2s_of_third": share(prompt[found_in_spell]),
        "spell_p99_s": percentile((located_s - third_s)[found_in_spell], 99),
        "within_2s_of_sound": share((located_s - sound_s)[live] <= PROMISE_S),
        "floor": share((third_s - sound_s)[live] <= PROMISE_S),
        "cut_off_prompt_or_marked": share((marked_at_once | (located_s - sound_s <= PROMISE_S))[cut_off]),
    }
    waits["below_floor"] = waits["floor"] - waits["within_2s_of_sound"]
    return prefixed("wait", waits | _service_figures(world, feed, live))


def _service_figures(world: World, feed: Feed, live: Mask) -> Figures:
    """From a revision's newest report to the feed, and the feed's longest silence while sounds were made."""
    newest_s = np.full(len(feed.lines), np.nan)
    known = feed.cited_report != UNKNOWN
    np.fmax.at(newest_s, feed.citing_line[known], world.reports["received_s"][feed.cited_report[known]])
    own_s = feed.lines["seen_s"] - newest_s
    lines = feed.located & (feed.true_event != NO_EVENT) & live[feed.true_event]
    seen_s = np.sort(feed.lines["seen_s"][lines])
    return {
        "own_first_p99_s": percentile(own_s[lines & feed.first], 99),
        "own_p99_s": percentile(own_s[lines], 99),
        "longest_gap_s": percentile(np.diff(seen_s[seen_s <= world.header.end]), 100),
    }


def _mostly_reachable(world: World) -> Mask:
    """By event: whether at least half of the arrays round it could deliver."""
    count = min(_ARRAYS_AROUND, len(world.placements))
    _, around = KDTree(world.placements["position_m"]).query(world.events["position_m"], count)
    down = world.cut_off(world.placements["array"][around], world.events["time_s"][:, None])
    reachable: Mask = down.mean(axis=1) <= 0.5
    return reachable


def recovery_figures(world: World, feed: Feed, maps: list[Map], since_s: float) -> Figures:
    """From a change until a location cites a report that the array made after it.

    After a move or turn, only locations solved in an epoch that shows the new pose count.
    Changes before `since_s`, or near an outage of the same array, are left out.
    """
    changes = world.changes[world.changes["time_s"] >= since_s]
    window_s = changes["time_s"][:, None] + np.linspace(0, _RECOVERY_WINDOW_S, 25)
    changes = changes[~world.cut_off(changes["array"][:, None], window_s).any(axis=1)]
    report, line = feed.cited_report, feed.citing_line
    used = (
        (report != UNKNOWN) & feed.located[line] & np.isin(world.reports["array"][report], changes["array"])
    )
    report, lines = report[used], feed.lines[line[used]]
    cited_array, onset_s = world.reports["array"][report], world.origins["time_s"][report]
    figures: Figures = {}
    for kind in ("reboot", "move", "turn"):
        taken_s = []
        for array, _, time_s, _ in changes[changes["change"] == kind]:
            epoch = 0 if kind == "reboot" else _relearned_epoch(world, maps, array, time_s, kind)
            back = (cited_array == array) & (onset_s >= time_s) & (lines["solved_epoch"] >= epoch)
            taken_s.append(lines["seen_s"][back].min(initial=np.inf) - time_s)
        spread = {"median_s": 50, "p90_s": 90, "worst_s": 100}
        figures |= prefixed(
            f"recovery.{kind}", {name: percentile(np.array(taken_s), at) for name, at in spread.items()}
        )
    return figures


def _relearned_epoch(world: World, maps: list[Map], array: int, time_s: float, kind: str) -> float:
    """The first epoch that has the array calibrated, and nearer its new pose than its old; inf if none."""
    new: Ints = row_in_force(world.placements, np.array([array]), np.array([time_s]))
    poses = world.placements[[new[0] - 1, new[0]]]
    for each in maps:
        found = each.arrays[(each.arrays["array"] == array) & each.arrays["calibrated"]]
        if each.published_s < time_s or not len(found):
            continue
        if kind == "move":
            off = np.hypot(*(each.alignment.apply(poses["position_m"]) - found["position_m"])[:, :2].T)
        else:
            in_frame = Rotation.from_matrix(each.alignment.frame_from_truth) * Rotation.from_quat(
                poses["orientation"], scalar_first=True
            )
            off = -np.abs(in_frame.as_quat(scalar_first=True) @ found["orientation"][0])
        if off[1] < off[0]:
            return each.epoch
    return np.inf
