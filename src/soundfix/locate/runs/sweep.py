"""The life of a run: guessed from a seed, tried, found, followed while it sounds, and ended.

Sweeps fall on a fixed grid of time, between the reports, so the outcome does not depend on how the stream is
cut into calls. A run takes no report from a bang: it only makes the bang's case harder, by its beams.
"""

import math

from soundfix.locate.beams import USUAL_HZ, next_sweep_s, runs_hz_per_m2
from soundfix.locate.events import retract
from soundfix.locate.kernel import Record, kernel
from soundfix.locate.memory import NOBODY, PROPOSALS_PER_STEP, Memory, at
from soundfix.locate.reference import by_reference
from soundfix.locate.runs.fit import begin, count_arrays, fit, learn_sort, move_to
from soundfix.locate.runs.labels import begin_labels, learn_labels, share_labels
from soundfix.locate.runs.lines import SLOT_WAIT_S, STILL_SLOT_S, is_aloft, is_still, propose, slot_end_s
from soundfix.locate.runs.listen import (
    NEVER,
    aim_beams,
    chance_hz,
    explain_past,
    is_loose,
    learn_rate,
    listen,
)
from soundfix.locate.runs.seeds import BRIEF_S, LONG_S, guess_range_m, guess_sigma_m, span_for
from soundfix.locate.runs.workspace import STILL
from soundfix.locate.scene import FAMILIES, Scene
from soundfix.model.arrays import Table
from soundfix.model.jit import compiled

# Log odds against chance. A run is tried from the first, found at the second, and confirmed at the third
# if it is as old as the last.
_TRIED_ODDS, _FOUND_ODDS, _CONFIRMED_ODDS, _CONFIRMED_S = -2.0, 4.0, 12.0, 3.0
# A second round of gathering and fitting seldom adds more than this to them.
_HOPE = 3.0
# A run that has been found is sounding while its newest reports give it these log odds.
_SOUNDING_ODDS = 4.0
# A saw rests between cuts, and is awaited this long. Anything that moves is soon lost.
_REST_S, _LOST_S = 20.0, 3.0
# How often a still run is followed, and any other that has been found.
_STILL_GAP_S, _GAP_S = 2.0, 1.0
# A moving run is fitted to the reports of this span, in which it keeps roughly to a straight line.
_MOVING_SPAN_S = 6.0
# The newest reports are of sounds made about this long ago.
_LAG_S = 1.5
# A report is a seed only after this long, by when the first two of a bang have mostly had their third.
_SEED_WAIT_S = 0.2
# The moments at which a run that is heard from the start of a span may have begun, and one that is not.
_OLD_S, _NEW_S = 10.0, 1.0
# Sounds made within this span, as far as directions can place them, may be one bang or its image.
# Together they are worth one array's log odds.
_ONSET_S, _ONSET_ODDS = 0.3, 3.5
# Directions cannot tell two runs apart that are within this distance and this many sigmas of each other.
_SAME_M, _SAME_SIGMAS = 40.0, 2.0
# The share of runs among all sounds follows this many of the newest tracks.
_TRACKS_REMEMBERED = 20_000.0


@compiled
def sweep(scene: Scene, memory: Memory, work: Record, drafts: Table) -> None:
    """Follow the runs that are due, and try new seeds. If the proposals need emptying, it remains due."""
    _sweep(by_reference(scene), by_reference(memory), work, drafts)


@kernel
def _sweep(scene: Scene, memory: Memory, work: Record, drafts: Table) -> None:
    desk, due_s = memory.desk, math.inf
    for run in memory.runs:
        if run["serial"] != NOBODY and run["due_s"] <= desk["now_s"]:
            if _is_outbox_full(memory):
                return
            _follow(scene, memory, work, drafts, run)
    desk["last_seed"] = max(desk["last_seed"], desk["last_heard"] - len(memory.heard))
    while desk["last_seed"] < desk["last_heard"]:
        serial = desk["last_seed"] + 1
        if at(memory.reports, serial)["received_s"] > desk["now_s"] - _SEED_WAIT_S:
            due_s = desk["now_s"]
            break
        if _is_outbox_full(memory):
            return
        desk["last_seed"] = serial
        seed = at(memory.heard, serial)
        if is_loose(seed, serial, seed["frame"]) and seed["lasting_hz"] < chance_hz(seed):
            _try_seed(scene, memory, work, drafts, seed)
    for run in memory.runs:
        if run["serial"] != NOBODY:
            due_s = min(due_s, run["due_s"])
    _count_tracks(desk)
    desk["sweep_s"] = next_sweep_s(max(desk["now_s"], due_s - 1e-3)) if due_s < math.inf else math.inf


@kernel
def _is_outbox_full(memory: Memory) -> bool:
    # A run's line takes the room of two, with its kin.
    return bool(2 * memory.desk["num_proposed"] + PROPOSALS_PER_STEP > len(memory.proposed))


@kernel
def _count_tracks(desk: Record) -> None:
    made, desk["last_counted"] = desk["last_track"] - desk["last_counted"], desk["last_track"]
    kept = math.exp(-made / _TRACKS_REMEMBERED)
    desk["tracks_seen"] = desk["tracks_seen"] * kept + made
    for family in range(FAMILIES):
        desk["runs_seen"][family] *= kept


@kernel
def _try_seed(scene: Scene, memory: Memory, work: Record, drafts: Table, seed: Record) -> None:
    desk, draft, span_s = memory.desk, drafts[0], span_for(memory, seed)
    range_m = guess_range_m(scene, memory, work, draft, seed, span_s) if span_s else 0.0
    if not range_m:
        return
    draft["serial"], draft["number"], draft["frame"], draft["confirmed"] = (
        NOBODY,
        NOBODY,
        seed["frame"],
        False,
    )
    draft["loudness"], draft["rate_hz"], draft["state_s"] = 1.0, USUAL_HZ, desk["now_s"] - _LAG_S
    draft["born_s"], draft["heard_s"], draft["listed_s"] = desk["now_s"], -math.inf, desk["now_s"] - span_s
    x_m, y_m = seed["x_m"] + range_m * seed["east"], seed["y_m"] + range_m * seed["north"]
    draft["family"] = seed["family"]
    begin_labels(scene.laws, draft, seed)
    begin(scene, memory, draft, x_m, y_m, guess_sigma_m(seed, range_m))
    # The seed's own elevation is the best guess at the height, if it is well off the ground.
    rise_m = range_m * seed["toward_z"] / math.sqrt(1.001 - seed["toward_z"] ** 2)
    draft["state_covariance"][2, 2] += max(seed["z_m"] + rise_m - draft["ground_m"], 0.0) ** 2
    odds = _judge(scene, memory, work, draft)
    if not odds > _TRIED_ODDS or _has_twin(memory, draft):
        return
    for _ in range(len(memory.runs)):
        serial = desk["last_run"] = desk["last_run"] + 1
        if at(memory.runs, serial)["serial"] == NOBODY:
            draft["serial"] = serial
            memory.runs[serial & (len(memory.runs) - 1)] = draft
            _go_on_trying(scene, memory, work, drafts, at(memory.runs, serial), odds)
            return
    desk["overloaded"] += 1


@kernel
def _judge(scene: Scene, memory: Memory, work: Record, run: Record) -> float:
    """Fit a run that is on trial to all its reports, and return its log odds against chance and bangs."""
    now_s = memory.desk["now_s"]
    span_s = (max(run["listed_s"], now_s - LONG_S), now_s)
    run["began_s"] = -math.inf
    odds, prior = listen(scene, memory, work, run, span_s, NEVER), 0.0
    for rounds_left in (1, 0):
        if run["count"] < 3:
            return -math.inf
        learn_labels(scene.laws, memory, run, 1.0, 0.0)
        log_area = fit(scene, memory, work, run, 1.0)
        if count_arrays(work, run) < 3:
            return -math.inf
        run["began_s"] = _first_made_s(work, run) - _ONSET_S
        odds = listen(scene, memory, work, run, span_s, NEVER)
        prior = log_area + _log_prior(scene, memory, run)
        if not odds + prior > _TRIED_ODDS - _HOPE * rounds_left:
            return -math.inf
    onset_s, shared = _commonest_onset(work, run)
    if shared:
        odds = min(
            odds, listen(scene, memory, work, run, span_s, (onset_s, onset_s + _ONSET_S)) + _ONSET_ODDS
        )
    return odds + prior


@kernel
def _log_prior(scene: Scene, memory: Memory, run: Record) -> float:
    """Return the log of how many runs of its age there are in a square metre."""
    old = run["began_s"] < run["listed_s"] and memory.desk["now_s"] - run["listed_s"] > 2 * BRIEF_S
    return math.log(runs_hz_per_m2(scene, memory.desk, run["family"]) * (_OLD_S if old else _NEW_S))


@kernel
def _first_made_s(work: Record, run: Record) -> float:
    first_s = math.inf
    for k in range(run["count"]):
        first_s = min(first_s, work["member_made_s"][k])
    return first_s


@kernel
def _commonest_onset(work: Record, run: Record) -> tuple[float, bool]:
    """Return the start of the span in which most members' sounds were made, and whether there are several."""
    made_s, onset_s, most = work["member_made_s"], 0.0, 0
    for k in range(run["count"]):
        count = 0
        for other in range(run["count"]):
            count += made_s[k] <= made_s[other] <= made_s[k] + _ONSET_S - 0.02
        if count > most:
            onset_s, most = made_s[k] - 0.01, count
    return onset_s, most > 1


@kernel
def _has_twin(memory: Memory, run: Record) -> bool:
    """Return whether an older run is this same source."""
    for other in memory.runs:
        if other["serial"] in (NOBODY, run["serial"]) or other["frame"] != run["frame"]:
            continue
        if other["born_s"] > run["born_s"] or not share_labels(run, other):
            continue
        since_s, ours, theirs = run["state_s"] - other["state_s"], run["state"], other["state"]
        x_m, y_m = ours[0] - theirs[0] - since_s * theirs[3], ours[1] - theirs[1] - since_s * theirs[4]
        known, also = run["state_covariance"], other["state_covariance"]
        least = (_SAME_M / _SAME_SIGMAS) ** 2
        xx, xy, yy = (
            known[0, 0] + also[0, 0] + least,
            known[0, 1] + also[0, 1],
            known[1, 1] + also[1, 1] + least,
        )
        if (yy * x_m * x_m - 2 * xy * x_m * y_m + xx * y_m * y_m) / (xx * yy - xy * xy) < _SAME_SIGMAS**2:
            return True
    return False


@kernel
def _go_on_trying(
    scene: Scene, memory: Memory, work: Record, drafts: Table, run: Record, odds: float
) -> None:
    """Act on the odds of a run that has just been judged."""
    now_s, from_s = memory.desk["now_s"], run["listed_s"]
    run["odds"], run["due_s"] = odds, now_s + 0.01
    if odds > _FOUND_ODDS:
        learn_sort(work, run, 1.0)
    listen(scene, memory, work, run, (max(from_s, now_s - LONG_S), now_s), NEVER)
    aim_beams(scene, memory, work, run, 1 / (1 + math.exp(-odds)))
    if odds > _FOUND_ODDS:
        explain_past(scene, memory, run, now_s - LONG_S)
        run["born_s"] = run["heard_s"] = now_s
        if propose(scene, memory, work, drafts, run, (max(from_s, now_s - LONG_S), now_s)):
            run["listed_s"] = now_s


@kernel
def _follow(scene: Scene, memory: Memory, work: Record, drafts: Table, run: Record) -> None:
    now_s, last_s = memory.desk["now_s"], run["state_s"]
    move_to(run, now_s - _LAG_S)
    if run["heard_s"] == -math.inf:
        odds = _judge(scene, memory, work, run)
        if odds > _TRIED_ODDS and now_s < run["born_s"] + LONG_S and not _has_twin(memory, run):
            _go_on_trying(scene, memory, work, drafts, run, odds)
        else:
            run["serial"] = NOBODY
        return
    span_s = LONG_S if is_still(run) else _MOVING_SPAN_S
    run["odds"] = listen(scene, memory, work, run, (now_s - span_s, now_s), NEVER)
    if run["odds"] > _SOUNDING_ODDS and run["count"] >= 3:
        news = min((run["state_s"] - last_s) / min(span_s, now_s - _LAG_S - run["began_s"] + 1), 1.0)
        learn_labels(scene.laws, memory, run, news, 1.0)
        fit(scene, memory, work, run, news)
        learn_sort(work, run, news)
        learn_rate(scene, memory, work, run)
        run["heard_s"] = now_s
    awaited = run["confirmed"] and run["sort_odds"][STILL] > math.log(0.5)
    if now_s - run["heard_s"] > (_REST_S if awaited else _LOST_S) or _has_twin(memory, run):
        _end(memory, run)
        return
    aim_beams(scene, memory, work, run, 1.0)
    if not run["confirmed"]:
        explain_past(scene, memory, run, now_s - LONG_S)
        _confirm(memory, run)
    _propose_slot(scene, memory, work, drafts, run)
    gap_s = _STILL_GAP_S if is_still(run) else _GAP_S
    run["due_s"] = min(now_s + gap_s, max(slot_end_s(run) + SLOT_WAIT_S, now_s + 0.01))


@kernel
def _confirm(memory: Memory, run: Record) -> None:
    if run["odds"] > _CONFIRMED_ODDS and memory.desk["now_s"] >= run["born_s"] + _CONFIRMED_S:
        if is_aloft(run):
            _take_back(memory, run)
        run["confirmed"] = True
        memory.desk["runs_seen"][run["family"]] += 1


@kernel
def _propose_slot(scene: Scene, memory: Memory, work: Record, drafts: Table, run: Record) -> None:
    now_s, end_s = memory.desk["now_s"], slot_end_s(run)
    if run["number"] == NOBODY:
        if propose(
            scene, memory, work, drafts, run, (now_s - (LONG_S if is_still(run) else _MOVING_SPAN_S), now_s)
        ):
            run["listed_s"] = now_s
    elif now_s >= end_s + SLOT_WAIT_S:
        propose(scene, memory, work, drafts, run, (max(run["listed_s"], end_s - STILL_SLOT_S), end_s))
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
