"""Follows the habits of each array's detector: how long it is deaf after a report, and when it retriggers.

The calibration gives both, so that a batch or a restarted locator has them at once. An array's own reports
take over as soon as they show more.
"""

import math

from soundfix.locate.associate.routine import is_routine_at
from soundfix.locate.associate.tracks import dismiss
from soundfix.locate.associate.volleys import has_few_sounds
from soundfix.locate.clutter.retriggers import (
    FASTEST_FIRE_S,
    LONGEST_GAP_S,
    MOST_RETRIGGERS,
    follow_chains,
    gap_slack_s,
    has_shown,
    is_unshared,
    point_alike,
)
from soundfix.locate.clutter.rumbles import RUMBLE_S, is_rumble_of
from soundfix.locate.clutter.strays import count_stray
from soundfix.locate.fit.measure import compare
from soundfix.locate.kernels.ahead import fetch_hearers
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import MAX_MEMBERS, NOBODY, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
    time_at,
)
from soundfix.model.noise import LONGEST_DEAD_S
from soundfix.model.report import GUNSHOT_KIND

SAME_PULSE_S = 0.02
"""A second report this soon is the same pulse, whatever its direction: it may have come off the ground."""
# Each report lengthens the dead time by this factor, so that a freak gap is forgotten and a detector that is
# slower than the site's is learned.
_CREEP = 1.002
# No detector is taken to be more than this many times as slow as the site's.
_MOST_CREEP = 4.0
SETTLED_S = 5.0
"""By this age a report has found its sound, if it has one, and those before it have been delivered."""
# In a surge of more reports a second than this, one real report in 300 follows a stray like a retrigger.
_CHANCE_HZ = 1.0
# Among thousands of busy arrays, a few prove a window by chance. They are far fewer than this share.
_LEAST_PROVEN_SHARE = 0.03
_MOST_ASKED = 7  # A routine shot's first few arrays show whether a second shot followed it.
_SEEN_KEPT = 0.998  # That share is of about the last 500 reports.
_NEVER_ZERO = 1e-30  # A count that faded for ever would reach the tiniest floats, which are slow.


@kernel
def settle_reports(scene: Scene, memory: Memory, listener: Record, time_s: float) -> None:
    """Learn from the array's reports that have settled since this was last called for it."""
    for place in heard_between(memory, listener, listener["settled_s"], time_s - SETTLED_S):
        serial = serial_at(memory, place)
        heard, report = at(memory.heard, serial), at(memory.reports, serial)
        if heard["serial"] == serial:
            track, bearing_rad, unshared = at(memory.tracks, heard["track"]), math.nan, False
            if heard["track"] != NOBODY and track["serial"] == heard["track"] and track["number"] != NOBODY:
                bearing_rad = math.atan2(track["source"][1] - heard["y_m"], track["source"][0] - heard["x_m"])
                unshared = report["kind"] == GUNSHOT_KIND and _has_unshared_gap(scene, memory, track, heard)
            follow_chains(listener["chains"], report, memory.scratch["retrigger_s"], bearing_rad, unshared)
            count_stray(listener, heard, report)
    _share_window(memory.scratch, listener["chains"])
    listener["settled_s"] = max(listener["settled_s"], time_s - SETTLED_S)


@kernel
def _share_window(scratch: Record, chains: Record) -> None:
    """Make an array's proven window that of the arrays which have shown none, unless it is a rare one."""
    if has_shown(chains):
        scratch["shown_seen"] = _SEEN_KEPT * scratch["shown_seen"] + 1
        scratch["proven_seen"] = _SEEN_KEPT * scratch["proven_seen"] + chains["proven"] + _NEVER_ZERO
        is_common = scratch["proven_seen"] >= _LEAST_PROVEN_SHARE * scratch["shown_seen"]
        if chains["proven"] or not is_common:
            for end in range(2):
                scratch["retrigger_s"][end] = chains["window_s"][end] * is_common


@kernel
def _has_unshared_gap(scene: Scene, memory: Memory, track: Record, heard: Record) -> bool:
    """Return whether a member's array reported again at a gap that few of the track's other arrays have."""
    gap_s = _next_gap_s(memory, heard)
    if gap_s == math.inf:
        return False
    laws, most = scene.laws, _MOST_ASKED if is_routine_at(scene, memory, heard) else MAX_MEMBERS
    fetch_hearers(memory, track, most, memory.scratch["now_s"] - heard["time_s"])
    onset_var, num_sharing, num_others = compare(laws, track, heard).time.variance, 0, 0
    for k in range(min(track["count"], most)):
        other = at(memory.heard, track["members"][k])
        if other["serial"] == track["members"][k] != heard["serial"]:
            slack_s = gap_slack_s(onset_var, compare(laws, track, other).time.variance)
            from_s = other["time_s"] + max(gap_s - slack_s, SAME_PULSE_S)
            again = heard_between(
                memory, memory.listeners[other["array"]], from_s, other["time_s"] + gap_s + slack_s
            )
            num_sharing, num_others = num_sharing + (len(again) > 0), num_others + 1
    return is_unshared(num_sharing, num_others)


@kernel
def _next_gap_s(memory: Memory, heard: Record) -> float:
    """Return how soon a report is followed by one that could be its retrigger, or infinity."""
    listener, report = memory.listeners[heard["array"]], at(memory.reports, heard["serial"])
    for place in heard_between(
        memory, listener, heard["time_s"] + SAME_PULSE_S, heard["time_s"] + LONGEST_GAP_S
    ):
        if point_alike(report, at(memory.reports, serial_at(memory, place))):
            return float(time_at(memory, place) - heard["time_s"])
    return math.inf


@kernel
def learn_dead_time(laws: Record, memory: Memory, listener: Record, time_s: float) -> None:
    """Take the site's dead time, or the shortest gap between two of the array's reports lately if less."""
    gap_s = min(listener["shortest_gap_s"] * _CREEP, LONGEST_DEAD_S)
    for place in heard_between(memory, listener, time_s - gap_s, time_s + gap_s):
        gap_s = min(gap_s, abs(time_s - time_at(memory, place)))
    listener["shortest_gap_s"] = max(gap_s, SAME_PULSE_S)
    listener["creep"] = min(listener["creep"] * _CREEP, _MOST_CREEP)
    listener["dead_s"] = min(listener["shortest_gap_s"], listener["creep"] * laws["dead_s"])


@kernel
def is_same_pulse(memory: Memory, report: Record, time_s: float) -> bool:
    """Return whether a new report's array has just reported the same pulse. A rumble has none."""
    listener, is_same = memory.listeners[report["array"]], False
    for place in heard_between(memory, listener, time_s - SAME_PULSE_S, time_s):
        is_same |= not is_rumble_of(at(memory.reports, serial_at(memory, place)), report)
    return is_same


@kernel
def _mark_rumbles(scene: Scene, memory: Memory, heard: Record) -> None:
    """Note whether a new report is a bang's rumble, and dismiss any rumble of its own that overtook it."""
    listener, report = memory.listeners[heard["array"]], at(memory.reports, heard["serial"])
    heard["is_rumble"] = False
    for place in heard_between(memory, listener, heard["time_s"] - RUMBLE_S, heard["time_s"] + RUMBLE_S):
        serial = serial_at(memory, place)
        other = at(memory.heard, serial)
        theirs = at(memory.reports, serial)
        # A rumble may come off a slope. But among many sounds, one from another side is likelier a stranger.
        if other["serial"] != serial or not (has_few_sounds(scene) or point_alike(report, theirs)):
            continue
        if is_rumble_of(report, theirs):
            heard["is_rumble"] = True
        elif is_rumble_of(theirs, report) and not other["retrigger"]:
            other["is_rumble"] = True
            _take_place(scene, memory, heard, other)


@kernel
def _take_place(scene: Scene, memory: Memory, heard: Record, other: Record) -> None:
    """Dismiss a report that overtook a new one. Its event goes to the track that takes the new one."""
    heard["event"], heard["line"], other["event"] = other["event"], other["line"], NOBODY
    other["retrigger"] = 1
    memory.scratch["doubled"] += 1
    dismiss(scene, memory, other)


@kernel
def mark_retriggers(scene: Scene, memory: Memory, heard: Record) -> None:
    """Keep a new report out of use if it is a retrigger or a rumble, and any of its own that overtook it."""
    listener, report = memory.listeners[heard["array"]], at(memory.reports, heard["serial"])
    from_s, until_s = _window_s(scene, memory, heard)
    # A short gap alone is weak evidence in a surge, or with no direction against the array's own record.
    weak = heard["surge_hz"] > _CHANCE_HZ or (
        report["reliability"] == 0 and has_shown(listener["chains"]) and not listener["chains"]["window_s"][1]
    )
    time_s, soon_s = heard["time_s"], 0.0 if weak else FASTEST_FIRE_S
    _mark_rumbles(scene, memory, heard)
    heard["retrigger"] = int(heard["is_rumble"])
    for place in heard_between(
        memory, listener, time_s - max(until_s, soon_s), time_s + max(until_s, soon_s)
    ):
        serial, gap_s = serial_at(memory, place), time_s - time_at(memory, place)
        other, timely = at(memory.heard, serial), abs(gap_s) < soon_s or from_s <= abs(gap_s) <= until_s
        if not (timely and other["serial"] == serial and point_alike(report, at(memory.reports, serial))):
            continue
        if heard["is_rumble"] or other["is_rumble"]:
            continue
        if gap_s > 0:
            heard["retrigger"] = (other["retrigger"] + 1) % (MOST_RETRIGGERS + 1)
        elif not other["retrigger"]:
            _take_place(scene, memory, heard, other)
    if heard["retrigger"]:
        heard["usable"] = False
        memory.scratch["doubled"] += 1


@kernel
def _window_s(scene: Scene, memory: Memory, heard: Record) -> tuple[float, float]:
    """Return the gaps at which a report's array retriggers. Until it shows them, it is like the others."""
    chains = memory.listeners[heard["array"]]["chains"]
    window_s = (
        chains["window_s"] if has_shown(chains) else scene.placements[heard["placement"]]["retrigger_s"]
    )
    if not (window_s[1] or has_shown(chains)):
        window_s = memory.scratch["retrigger_s"]
    return float(window_s[0]), float(window_s[1])
