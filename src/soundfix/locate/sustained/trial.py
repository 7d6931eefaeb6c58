"""A run on trial: guessed from a seed, and judged at each sweep until it is found or dropped.

Its beams are in force meanwhile, as far as it is believed. It is weighed against chance, and against its
reports being those of bangs or of an echo, which point to one place just as well.
"""

import math

from soundfix.locate.associate.evidence import against_both
from soundfix.locate.beams import SWEEP_S, USUAL_HZ, runs_hz_per_m2
from soundfix.locate.clutter.strays import forget_bearing
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import NOBODY, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.sustained.faint import FAINT_S, fleeting_share, is_steady
from soundfix.locate.sustained.fit import begin, count_arrays, fit, learn_sort, move_to
from soundfix.locate.sustained.follow import find
from soundfix.locate.sustained.labels import begin_labels, learn_labels
from soundfix.locate.sustained.listen import NEVER, aim_beams, listen
from soundfix.locate.sustained.rivals import has_twin
from soundfix.locate.sustained.seeds import BRIEF_S, LONG_S, guess_range_m, guess_sigma_m, span_for
from soundfix.locate.sustained.volley import ONSET_S, volley_odds
from soundfix.locate.sustained.workspace import LAG_S, ON_TRIAL
from soundfix.model.arrays import Table

# Log odds against chance. A run is tried from the first, and found at the second.
_TRIED_ODDS, _FOUND_ODDS = -2.0, 4.0
# A faint run gets no more arrays by waiting. It is found if it keeps these log odds on wholly new reports.
_LASTED_ODDS = 1.0
# A trial is dropped at this age. After its first seconds, it is judged at this gap instead of at every sweep.
_TRIAL_S, _GAP_S = 20.0, 1.0
# A second round of gathering and fitting seldom adds more than this to them.
_HOPE = 3.0
# The moments at which a run that is heard from the start of a long span may have begun, and one that is not.
_OLD_S, _NEW_S = 10.0, 1.0
# Three or more sounds at one moment may be a bang or its image among strays, and get one array's log odds.
_ONSET_ODDS = 3.5


@kernel
def try_seed(scene: Scene, memory: Memory, work: Record, drafts: Table, seed: Record) -> None:
    """Try a report as the seed of a run on the last few seconds, and failing that as a faint run's."""
    scratch, draft, span_s = memory.scratch, drafts[0], span_for(memory, seed)
    if not span_s:
        return
    odds = _try_span(scene, memory, work, draft, seed, span_s)
    if not odds > _TRIED_ODDS and is_steady(memory, seed):
        odds = _try_faint(scene, memory, work, draft, seed)
    if not odds > _TRIED_ODDS or has_twin(scene, memory, draft):
        return
    for _ in range(len(memory.runs)):
        serial = scratch["last_run"] = scratch["last_run"] + 1
        if at(memory.runs, serial)["serial"] == NOBODY:
            draft["serial"] = serial
            memory.runs[serial & (len(memory.runs) - 1)] = draft
            _go_on(scene, memory, work, drafts, at(memory.runs, serial), odds)
            return
    scratch["overloaded"] += 1


@kernel
def _try_faint(scene: Scene, memory: Memory, work: Record, draft: Record, seed: Record) -> float:
    """Judge a steady seed on a long span, once and for all. Return its log odds, if they find a run."""
    work["fleeting"] = fleeting_share(memory.scratch)
    odds = _try_span(scene, memory, work, draft, seed, FAINT_S)
    work["fleeting"] = 0.0
    if odds > -math.inf:
        # Bearings that cross their neighbours' are no array's own clutter, and would hide the run for good.
        for k in range(draft["count"]):
            forget_bearing(memory, at(memory.heard, draft["members"][k]))
    draft["confirmed"] = True
    return odds if odds > _FOUND_ODDS else -math.inf


@kernel
def _try_span(
    scene: Scene, memory: Memory, work: Record, draft: Record, seed: Record, span_s: float
) -> float:
    """Make a draft from a seed and the reports of this long before, and return its log odds."""
    scratch, range_m = memory.scratch, guess_range_m(scene, memory, work, draft, seed, span_s)
    if not range_m:
        return -math.inf
    draft["serial"], draft["number"], draft["confirmed"], draft["num_kin"] = NOBODY, NOBODY, False, 0
    draft["frame"], draft["family"], draft["crag_odds"] = seed["frame"], seed["family"], 0.0
    draft["loudness"], draft["rate_hz"], draft["state_s"] = 1.0, USUAL_HZ, scratch["now_s"] - LAG_S
    draft["born_s"], draft["heard_s"], draft["listed_s"] = (
        scratch["now_s"],
        ON_TRIAL,
        scratch["now_s"] - span_s,
    )
    x_m, y_m = seed["x_m"] + range_m * seed["east"], seed["y_m"] + range_m * seed["north"]
    begin_labels(scene.laws, draft, seed)
    begin(scene, memory, draft, x_m, y_m, guess_sigma_m(seed, range_m))
    # The seed's own elevation is the best guess at the height, if it is well off the ground.
    rise_m = range_m * seed["toward_z"] / math.sqrt(1.001 - seed["toward_z"] ** 2)
    draft["state_covariance"][2, 2] += max(seed["z_m"] + rise_m - draft["ground_m"], 0.0) ** 2
    return _judge(scene, memory, work, draft, max(span_s, LONG_S))


@kernel
def try_again(scene: Scene, memory: Memory, work: Record, drafts: Table, run: Record) -> None:
    now_s = memory.scratch["now_s"]
    move_to(run, now_s - LAG_S)
    odds = _judge(scene, memory, work, run, LONG_S)
    if odds > _TRIED_ODDS and now_s < run["born_s"] + _TRIAL_S and not has_twin(scene, memory, run):
        _go_on(scene, memory, work, drafts, run, odds)
    else:
        run["serial"] = NOBODY


@kernel
def _go_on(scene: Scene, memory: Memory, work: Record, drafts: Table, run: Record, odds: float) -> None:
    """Act on the odds of a run that has just been judged."""
    now_s = memory.scratch["now_s"]
    span_s = (max(run["listed_s"], now_s - LONG_S), now_s)
    age_s = now_s - run["born_s"]
    run["odds"], run["due_s"] = odds, now_s + (SWEEP_S if age_s < BRIEF_S else _GAP_S)
    listen(scene, memory, work, run, span_s, NEVER)
    aim_beams(scene, memory, work, run, 1 / (1 + math.exp(-odds)))
    if odds > _FOUND_ODDS + (_LASTED_ODDS - _FOUND_ODDS) * min(age_s / LONG_S, 1.0):
        learn_sort(work, run, 1.0)
        find(scene, memory, work, drafts, run, span_s)


@kernel
def _judge(scene: Scene, memory: Memory, work: Record, run: Record, longest_s: float) -> float:
    """Fit a run to its reports of up to this long ago, and return its log odds against chance and bangs."""
    now_s = memory.scratch["now_s"]
    span_s = (max(run["listed_s"], now_s - longest_s), now_s)
    run["began_s"] = -math.inf
    odds, prior = listen(scene, memory, work, run, span_s, NEVER), 0.0
    for rounds_left in (1, 0):
        if run["count"] < 3:
            return -math.inf
        learn_labels(scene.laws, memory, run, 1.0, 0.0)
        log_area = fit(scene, memory, work, run, 1.0)
        if count_arrays(work, run) < 3:
            return -math.inf
        run["began_s"] = _first_made_s(work, run) - ONSET_S
        odds = listen(scene, memory, work, run, span_s, NEVER)
        prior = log_area + _log_prior(scene, memory, run)
        if not odds + prior > _TRIED_ODDS - _HOPE * rounds_left:
            return -math.inf
    not_bangs = -volley_odds(scene, memory, work, run)
    onset_s, shared = _commonest_onset(work, run)
    if shared:
        odds = min(odds, listen(scene, memory, work, run, span_s, (onset_s, onset_s + ONSET_S)) + _ONSET_ODDS)
    return against_both(odds + prior, not_bangs)


@kernel
def _log_prior(scene: Scene, memory: Memory, run: Record) -> float:
    """Return the log of how many runs of its age there are in a square metre."""
    old = run["began_s"] < run["listed_s"] and memory.scratch["now_s"] - run["listed_s"] > 2 * BRIEF_S
    return math.log(runs_hz_per_m2(scene, memory.scratch, run["family"]) * (_OLD_S if old else _NEW_S))


@kernel
def _first_made_s(work: Record, run: Record) -> float:
    first_s = math.inf
    for k in range(run["count"]):
        first_s = min(first_s, work["member_made_s"][k])
    return first_s


@kernel
def _commonest_onset(work: Record, run: Record) -> tuple[float, bool]:
    """Return the start of the span in which most members' sounds were made, and whether it has three."""
    made_s, onset_s, most = work["member_made_s"], 0.0, 0
    for k in range(run["count"]):
        count = 0
        for other in range(run["count"]):
            count += made_s[k] <= made_s[other] <= made_s[k] + ONSET_S - 0.02
        if count > most:
            onset_s, most = made_s[k] - 0.01, count
    return onset_s, most > 2
