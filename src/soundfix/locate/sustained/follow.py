"""The life of a run that has been found: followed while it sounds, awaited while it rests, and ended."""

import math

from soundfix.locate.associate.events import retract
from soundfix.locate.beams import SWEEP_S
from soundfix.locate.fit.hills import is_on_hill
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import NOBODY, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.sustained.fit import fit, learn_sort, move_to
from soundfix.locate.sustained.labels import learn_labels
from soundfix.locate.sustained.lines import (
    SLOT_WAIT_S,
    STILL_SLOT_S,
    is_aloft,
    is_moving,
    is_still,
    least_move_m,
    propose,
    slot_end_s,
)
from soundfix.locate.sustained.listen import NEVER, aim_beams, learn_rate, listen
from soundfix.locate.sustained.rivals import (
    LOST_S,
    explain_past,
    has_twin,
    is_lost,
    retract_mistaken,
    succeed,
)
from soundfix.locate.sustained.seeds import LONG_S
from soundfix.locate.sustained.volley import volley_odds
from soundfix.locate.sustained.workspace import ALOFT, LAG_S, STILL
from soundfix.model.arrays import Table
from soundfix.model.report import OTHER_KIND

# A run is sounding while its newest reports give it the first log odds. It is confirmed when they give it
# the second, once it is as old as the last.
_SOUNDING_ODDS, _CONFIRMED_ODDS, _CONFIRMED_S = 4.0, 10.0, 3.0
# A saw rests between cuts, and a vehicle passes behind a ridge. Either is awaited this long.
_REST_S = 30.0
# How often a still run is followed, and any other.
_STILL_GAP_S, _GAP_S = 2.0, 1.0
# A run that may be moving is fitted to the reports of this span, in which it keeps roughly straight.
_MOVING_SPAN_S = 6.0
# A run with lower log odds than these is faint, and is listened to for longer.
_FAINT_ODDS = 15.0
# A run that has left its anchor is no likelier than this to be still.
_STILL_IF_MOVED = math.log(0.05)
# An aircraft that is under way makes this speed, and would be seen to in this long at the least.
_SLOW_AIRCRAFT_MPS, _LEAST_UNSEEN_S = 15.0, 10.0
# Bearings whose mean has this length lie within about a quadrant.
_PARALLEL_RESULTANT = 0.85
# An aircraft that comes into hearing shows its speed or its height within this long. A saw waits less.
_ARRIVING_S = 8.0


@kernel
def find(
    scene: Scene, memory: Memory, work: Record, drafts: Table, run: Record, span_s: tuple[float, float]
) -> None:
    """End a run's trial, and propose it from the reports of this span. Its witnesses are in `scratch`."""
    now_s = run["born_s"] = run["heard_s"] = memory.scratch["now_s"]
    run["moved_s"], run["anchor"][2] = -math.inf, math.inf
    _watch_anchor(run)
    succeed(scene, memory, run)
    explain_past(scene, memory, work, run, now_s - STILL_SLOT_S)
    if not _may_be_arriving(memory, run) and propose(scene, memory, work, drafts, run, span_s):
        run["listed_s"] = now_s
    retract_mistaken(memory, work, run)


@kernel
def follow(scene: Scene, memory: Memory, work: Record, drafts: Table, run: Record) -> None:
    now_s, last_s = memory.scratch["now_s"], run["state_s"]
    if now_s - run["heard_s"] > (_REST_S if run["confirmed"] else LOST_S) or is_lost(memory, run):
        _end(memory, run)
        return
    if now_s <= run["heard_s"]:
        # It was handed over by a batch that had got further, and knew more than these reports could tell.
        listen(scene, memory, work, run, (now_s, now_s), NEVER)
        aim_beams(scene, memory, work, run, 1.0)
        run["due_s"] = run["heard_s"] + SWEEP_S
        return
    move_to(run, now_s - LAG_S)
    span_s = STILL_SLOT_S if is_still(run) else _MOVING_SPAN_S
    if run["odds"] < _FAINT_ODDS:
        span_s = LONG_S
    run["odds"] = listen(scene, memory, work, run, (now_s - span_s, now_s), NEVER)
    if (
        run["odds"] > _SOUNDING_ODDS
        and run["count"] >= 3
        and volley_odds(scene, memory, work, run) < _SOUNDING_ODDS
    ):
        heard_for_s = min(span_s, max(now_s - LAG_S - run["began_s"], 0.0) + 1)
        news = min(max(run["state_s"] - last_s, 0.0) / heard_for_s, 1.0)
        learn_labels(scene.laws, memory, run, news, 1.0)
        fit(scene, memory, work, run, news)
        if _stays_on_hill(run):
            run["sort_odds"][ALOFT] = -math.inf
        learn_sort(work, run, news)
        learn_rate(scene, memory, work, run)
        _watch_anchor(run)
        run["heard_s"] = now_s
        if has_twin(scene, memory, run):
            _end(memory, run)
            return
    gap_s = _STILL_GAP_S if is_still(run) else _GAP_S
    if run["confirmed"] and is_moving(run) and now_s + gap_s > run["heard_s"] + LOST_S:
        # It stays in the beams, silent, for a successor to find.
        aim_beams(scene, memory, work, run, 0.0)
        run["due_s"], run["heard_s"] = now_s + _REST_S, min(run["heard_s"], now_s - LOST_S)
        return
    aim_beams(scene, memory, work, run, 1.0)
    if not run["confirmed"]:
        explain_past(scene, memory, work, run, now_s - STILL_SLOT_S)
        _confirm(memory, run)
    if run["number"] != NOBODY:
        retract_mistaken(memory, work, run)
    _propose_slot(scene, memory, work, drafts, run, span_s)
    retract_mistaken(memory, work, run)
    run["due_s"] = min(
        now_s + gap_s,
        max(slot_end_s(run) + SLOT_WAIT_S, now_s + SWEEP_S) if run["number"] != NOBODY else math.inf,
    )


@kernel
def _may_be_arriving(memory: Memory, run: Record) -> bool:
    """Return whether a young run's rays are as parallel as those of an aircraft coming into hearing."""
    east, north = 0.0, 0.0
    for k in range(run["count"]):
        heard = at(memory.heard, run["members"][k])
        east, north = east + heard["east"], north + heard["north"]
    wait_s = _ARRIVING_S if run["kind"] == OTHER_KIND else _CONFIRMED_S
    young = memory.scratch["now_s"] < run["born_s"] + wait_s
    return bool(young and math.hypot(east, north) > _PARALLEL_RESULTANT * run["count"])


@kernel
def _stays_on_hill(run: Record) -> bool:
    """Return whether a run has stayed put where there may be a hill, for longer than an aircraft would.

    Its height and its loudness are the same at every fit, and must not add up to outweigh that.
    """
    unseen_s = max(least_move_m(2 * run["anchor"][2]) / _SLOW_AIRCRAFT_MPS, _LEAST_UNSEEN_S)
    stayed = run["state_s"] >= run["anchored_s"] + unseen_s
    return bool(stayed and is_on_hill(run, run["state"][2] - run["ground_m"]))


@kernel
def _watch_anchor(run: Record) -> None:
    """Notice a motion that is too slow to show within one span."""
    state, anchor = run["state"], run["anchor"]
    variance = run["state_covariance"][0, 0] + run["state_covariance"][1, 1]
    moved_m = math.hypot(state[0] - anchor[0], state[1] - anchor[1])
    moved = moved_m > least_move_m(variance + anchor[2])
    if moved:
        run["moved_s"], run["sort_odds"][STILL] = (
            run["state_s"],
            min(run["sort_odds"][STILL], _STILL_IF_MOVED),
        )
    if moved or variance < anchor[2] / 3:
        anchor[0], anchor[1], anchor[2] = state[0], state[1], variance
        run["anchored_s"] = run["state_s"]


@kernel
def _confirm(memory: Memory, run: Record) -> None:
    if run["odds"] > _CONFIRMED_ODDS and memory.scratch["now_s"] >= run["born_s"] + _CONFIRMED_S:
        if is_aloft(run):
            _take_back(memory, run)
        run["confirmed"] = True
        memory.scratch["runs_seen"][run["family"]] += 1


@kernel
def _propose_slot(
    scene: Scene, memory: Memory, work: Record, drafts: Table, run: Record, span_s: float
) -> None:
    now_s, end_s = memory.scratch["now_s"], slot_end_s(run)
    if run["number"] == NOBODY:
        recent_s = (now_s - span_s, now_s)
        if not _may_be_arriving(memory, run) and propose(scene, memory, work, drafts, run, recent_s):
            run["listed_s"] = now_s
    elif now_s >= end_s + SLOT_WAIT_S:
        propose(scene, memory, work, drafts, run, (end_s - STILL_SLOT_S, end_s))
        run["listed_s"] = end_s


@kernel
def _end(memory: Memory, run: Record) -> None:
    if not run["confirmed"]:
        _take_back(memory, run)
    run["serial"] = NOBODY


@kernel
def _take_back(memory: Memory, run: Record) -> None:
    """Retract a run's first event, unless a bang has taken it over."""
    event = at(memory.events, run["number"])
    if event["number"] == run["number"] and event["track"] == -run["serial"] and event["line"] != NOBODY:
        retract(memory, run["number"], NOBODY)
