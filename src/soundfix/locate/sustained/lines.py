"""Proposes a run: one event when it is found, and then one for each slot of time in which it is heard.

An event lists the reports that it was located from, and has one revision. Slots are the same on every core
and in the backfill, so that all make the same events of a run, and the arbiter knows them by their reports.
"""

import math

from soundfix.locate.associate.events import add_kin, event_of, mark_as_run, name_run, revise
from soundfix.locate.beams import swerve_var
from soundfix.locate.fit.ellipse import map_covariance
from soundfix.locate.fit.fuse import remove_member
from soundfix.locate.fit.hills import is_on_hill
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.proposal import RUN_DOUBTS, Sort
from soundfix.locate.state.memory import BEAMS, MAX_KIN, MAX_MEMBERS, NOBODY, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.sustained.crags import may_be_crag
from soundfix.locate.sustained.fit import (
    APART_M,
    aloft_by_loudness,
    are_several,
    count_arrays,
    fit_as,
    learn_extent,
    move_to,
)
from soundfix.locate.sustained.listen import NEVER, listen
from soundfix.locate.sustained.volley import volley_odds
from soundfix.locate.sustained.workspace import ALOFT, LAG_S, MOVING, ON_TRIAL, STILL
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import SHIFT_BY_SLOPE
from soundfix.model.location import MayBe
from soundfix.model.report import OTHER_KIND

# A still run has a line in each slot of the first length, and any other in each of the second.
STILL_SLOT_S, SLOT_S = 8.0, 4.0
# By this long after a slot, the radio has brought most of its reports and the bangs have taken theirs.
SLOT_WAIT_S = 0.5
# Log chances of being still: above the first a run is taken for still, and below the second for moving.
_SURELY_STILL, _SURELY_MOVING = math.log(0.97), math.log(0.2)
# With this log chance of being aloft, a run is no place on the ground and gets no line.
_PERHAPS_ALOFT = math.log(0.05)
# Nothing goes faster on a forest track.
_FASTEST_MPS = 25.0
# A run is not still until it has stayed put this long since it was found, and this long since it last moved.
_FIRST_STAY_S, _STAY_S = 10.0, 30.0
# A run may be any engine until it has stayed put this long.
SAW_STAY_S = 20.0
_NO_DOUBT, _ENGINE, _SEVERAL = map(RUN_DOUBTS.index, (None, MayBe.ENGINE, MayBe.SEVERAL))
# A run has moved when it is this far from its anchor, and this many sigmas more. A sawyer keeps to one tree.
_MOVED_M, _MOVED_SIGMAS = 20.0, 2.5
# A motorbike on a rough track makes about this speed.
_SLOW_VEHICLE_MPS = 6.0
# The log odds that a slot's own reports must give a run that is known already, and may give bangs instead.
_SLOT_ODDS = 5.0
# A report is listed if it is at least this likely to be the run's.
_LISTED_SHARE = 0.65
# With three arrays a fix follows their errors, tails and all. Further ones outvote an outlier.
_TAIL_EXCESS = 2.0
# Directions are not linear: a source that is farther than it seems is also less sure than it seems.
# That grows with the square of its sigma over its distance from the nearest array, taken as at least this.
_FAR_EXCESS, _NEAR_M = 6.0, 100.0
# An ellipse misses a moving source if it misses either end of its track, so its variance has this margin.
_MOVING_MARGIN = 1.4
# A known motion counts for this share of its square, which leaves the ends of the track well inside.
_MOTION_SHARE = 0.8
# A bend takes a vehicle aside by about this share of the way that it goes.
_BEND_SHARE = 0.25
# Three arrays are the fewest that locate. With fewer reports, or fewer of both together, strays may be most.
_LEAST_ARRAYS, _LEAST_REPORTS, _LEAST_WITNESS = 3, 5, 9
# With a sigma above this the rays are nearly parallel. The source is far off, and they do not say how far.
_VAGUEST_M = 170.0
# With a sigma above this, as on a young map, the reports of a neighbour or a far saw's echoes fit as well as
# the run's own. After its first, such a run gets a line at this gap, and only from this many reports.
_VAGUE_M, _VAGUE_GAP_S, _LEAST_VAGUE_REPORTS = 27.0, 30.0, 9
# With a sigma above this, as by headings that rest on one sound, the rays of separate birds cross by chance.
_ROUGH_CROSSING_M = 70.0
# With fewer reports than this, a moving run's line covers a longer stretch of its track.
_AMPLE_REPORTS = 16
# An aircraft is heard well beyond its beams, by arrays whose rays may all pass over a run. So where the
# members expect it this often between them, a line lists only those within this many usual half ranges.
_FAINT_AIRCRAFT_HZ, _NEAR_HALF_RANGES = 0.005, 1.3
# Its echoes can then still outnumber a faint run's reports, so any line but the first needs this many.
_LEAST_UNDER_AIRCRAFT = 8


@kernel
def least_move_m(variance_m2: float) -> float:
    """Return how far apart two places of a run must be to show that it moved, given their joint variance."""
    return _MOVED_M + _MOVED_SIGMAS * math.sqrt(variance_m2)


@kernel
def is_still(run: Record) -> bool:
    """Return whether a run has shown that it stays put. A slow vehicle seems to for some seconds."""
    stayed = run["state_s"] > max(run["born_s"] + _FIRST_STAY_S, run["moved_s"] + _STAY_S)
    return bool(stayed and run["sort_odds"][STILL] > _SURELY_STILL)


@kernel
def _is_settled(run: Record) -> bool:
    """Return whether a still run has stayed for so long that its ellipse need not allow for motion.

    The vaguer its place, the farther a vehicle goes unnoticed. And a still fit lags by half its span.
    """
    unseen_s = least_move_m(2 * run["anchor"][2]) / _SLOW_VEHICLE_MPS + STILL_SLOT_S / 2
    return is_still(run) and bool(run["state_s"] > run["born_s"] + min(unseen_s, _STAY_S))


@kernel
def _has_stayed(run: Record) -> bool:
    """Return whether a run has stayed put for longer than a vehicle seems to, and is not hovering."""
    unseen_s = max(least_move_m(2 * run["anchor"][2]) / _SLOW_VEHICLE_MPS, SAW_STAY_S)
    is_raised = run["state"][2] > run["ground_m"] and is_on_hill(run, run["state"][2] - run["ground_m"])
    return is_still(run) and bool(run["state_s"] >= run["born_s"] + unseen_s) and not is_raised


@kernel
def is_moving(run: Record) -> bool:
    """Return whether a run has shown that it moves. One may be neither still nor moving yet."""
    return bool(run["sort_odds"][STILL] < _SURELY_MOVING or run["state_s"] < run["moved_s"] + _STAY_S)


@kernel
def is_aloft(run: Record) -> bool:
    """Return whether a run may well be an aircraft."""
    too_fast = math.hypot(run["state"][3], run["state"][4]) > _FASTEST_MPS
    return too_fast or bool(run["sort_odds"][ALOFT] + aloft_by_loudness(run) > _PERHAPS_ALOFT)


@kernel
def aircraft_hz(memory: Memory, track: Record) -> float:
    """Return how often the arrays of a track's or a run's members, all together, report known aircraft."""
    rate_hz = 0.0
    for k in range(track["count"]):
        listener = memory.listeners[at(memory.heard, track["members"][k])["array"]]
        for beam in range(BEAMS):
            serial = listener["beam_runs"][beam]
            run = at(memory.runs, serial)
            if serial != NOBODY and run["serial"] == serial and run["heard_s"] != ON_TRIAL and is_aloft(run):
                rate_hz += listener["beam_hz"][beam]
    return rate_hz


@kernel
def slot_end_s(run: Record) -> float:
    """Return the end of the run's next slot."""
    slot_s = STILL_SLOT_S if is_still(run) else SLOT_S
    # A sliver of a slot would have too few reports, so it goes with the next.
    return float(math.ceil((run["listed_s"] + SLOT_S / 2) / slot_s) * slot_s)


@kernel
def propose(
    scene: Scene, memory: Memory, work: Record, drafts: Table, run: Record, span_s: tuple[float, float]
) -> bool:
    """Propose an event from a run's reports of a span of time, if they are enough, and say so."""
    line, drafts[0] = drafts[0], run
    if is_aloft(run) or not listen(scene, memory, work, line, span_s, NEVER) > _SLOT_ODDS:
        return False
    if volley_odds(scene, memory, work, line) > _SLOT_ODDS:
        return False
    overflown = aircraft_hz(memory, line) > _FAINT_AIRCRAFT_HZ
    if overflown:
        _pass_over_far(memory, line, _NEAR_HALF_RANGES * scene.laws["half_range_m"][line["family"]])
    longest_s = SLOT_S if not is_still(run) and line["count"] >= _AMPLE_REPORTS else STILL_SLOT_S + LAG_S
    first_s, last_s = _choose_listed(memory, work, line, longest_s)
    if line["count"] < (_LEAST_UNDER_AIRCRAFT if overflown and run["number"] != NOBODY else _LEAST_REPORTS):
        return False
    move_to(line, (first_s + last_s) / 2)
    learn_extent(scene, memory, line)
    covariance, is_vague = _fit_with_extent(scene, memory, work, run, line, (first_s, last_s))
    if math.isnan(covariance[0]) or may_be_crag(scene, memory, work, run, line):
        return False
    if is_vague and not _needs_vague_line(memory, line, overflown):
        return False
    if _may_be_chorus(scene, memory, line, covariance):
        return False
    run["shown_s"] = memory.scratch["now_s"]
    mistaken, first = work["mistaken"], run["number"] == NOBODY
    number = name_run(memory, run, mistaken[0] if first and work["num_mistaken"] else NOBODY)
    doubt = _NO_DOUBT if _has_stayed(run) else _ENGINE
    if are_several(scene, memory, run, line):
        doubt, covariance = _SEVERAL, (covariance[0] + APART_M**2, covariance[1], covariance[2] + APART_M**2)
    revise(memory, number, line, covariance)
    mark_as_run(memory, Sort.MOVING.value if is_moving(run) else Sort.LASTING.value, doubt)
    for k in range(run["num_kin"]):
        add_kin(memory, run["kin_ids"][k])
    _remember_kin(memory, run, line)
    if first:
        run["number"] = number
        # Another core, or this one in a frame that has since been replaced, may have been following it.
        line["began_s"] = -math.inf
        listen(scene, memory, work, line, (span_s[0] - STILL_SLOT_S, span_s[0]), NEVER)
        for k in range(min(line["count"], MAX_MEMBERS - MAX_KIN)):
            add_kin(memory, at(memory.reports, line["members"][k])["id"])
    return True


@kernel
def fit_line(
    scene: Scene, memory: Memory, work: Record, line: Record, span_s: tuple[float, float], settled: bool
) -> tuple[float, float, float]:
    """Fit a line to sounds made in this span, and return its covariance; NaN if they do not locate it."""
    first_s, last_s = span_s
    fit_as(scene, memory, work, line, STILL if settled else MOVING)
    num_arrays = count_arrays(work, line)
    if num_arrays < _LEAST_ARRAYS or num_arrays + line["count"] < _LEAST_WITNESS:
        return math.nan, math.nan, math.nan
    covariance = _covariance(scene, work, line, (last_s - first_s) / 2, 1.0 if settled else _MOVING_MARGIN)
    if not covariance[0] + covariance[2] < _VAGUEST_M**2:
        return math.nan, math.nan, math.nan
    for axis in range(3):
        line["source"][axis] = line["state"][axis]
    # It is still sounding, so its time is that of the newest sound that the line rests on.
    line["source"][3] = last_s
    return covariance


@kernel
def _fit_with_extent(
    scene: Scene, memory: Memory, work: Record, run: Record, line: Record, span_s: tuple[float, float]
) -> tuple[tuple[float, float, float], bool]:
    """Fit a line, and give its run what it has learned of the extent. Also return whether it is vague.

    That is judged without what was learned, since a source that is known to be wide is no less certain.
    """
    is_wide = False
    for index in range(len(run["extent_odds"])):
        is_wide |= line["extent_odds"][index] > 0
        run["extent_odds"][index], line["extent_odds"][index] = line["extent_odds"][index], 0.0
    covariance = fit_line(scene, memory, work, line, span_s, _is_settled(run))
    is_vague = math.isnan(covariance[0]) or _is_vague(scene, work, line)
    if is_wide and not math.isnan(covariance[0]):
        for index in range(len(run["extent_odds"])):
            line["extent_odds"][index] = run["extent_odds"][index]
        covariance = fit_line(scene, memory, work, line, span_s, _is_settled(run))
    return covariance, is_vague


@kernel
def _is_vague(scene: Scene, work: Record, line: Record) -> bool:
    """Return whether a fitted line is too unsure of its place, motion aside, to tell whose reports it has."""
    xx, xy, yy = _covariance(scene, work, line, 0.0, 1.0)
    return (xx + yy) / 2 + math.hypot((xx - yy) / 2, xy) > _VAGUE_M**2


@kernel
def _needs_vague_line(memory: Memory, line: Record, overflown: bool) -> bool:
    """Return whether a vague line is news: the first that anyone waits for, or a sign that it goes on."""
    if line["number"] == NOBODY:
        # A few rays of two aircraft, or of one and its echoes, cross as well as a vague run's do.
        awaited = memory.scratch["streaming"] and not overflown
        return bool(awaited or line["count"] >= _LEAST_VAGUE_REPORTS)
    return bool(
        line["count"] >= _LEAST_VAGUE_REPORTS and memory.scratch["now_s"] >= line["shown_s"] + _VAGUE_GAP_S
    )


@kernel
def _may_be_chorus(
    scene: Scene, memory: Memory, line: Record, covariance: tuple[float, float, float]
) -> bool:
    """Return whether a second look at a quiet site has only found some birds whose rays roughly cross."""
    is_late_find = line["number"] == NOBODY and not memory.scratch["streaming"]
    is_rough = covariance[0] + covariance[2] > _ROUGH_CROSSING_M**2 and line["kind"] == OTHER_KIND
    return bool(is_late_find and is_rough and scene.regions[line["region"]]["by_receipts"])


@kernel
def _remember_kin(memory: Memory, run: Record, line: Record) -> None:
    """Keep some reports of this line and the one before, since a bang that needs one may retract either."""
    ids, new = run["kin_ids"], min(line["count"], MAX_KIN // 2)
    run["num_kin"] = min(run["num_kin"] + new, MAX_KIN)
    for k in range(run["num_kin"] - 1, new - 1, -1):
        ids[k] = ids[k - new]
    for k in range(new):
        ids[k] = at(memory.reports, line["members"][k * line["count"] // new])["id"]


@kernel
def _pass_over_far(memory: Memory, line: Record, reach_m: float) -> None:
    """Leave the members from beyond this distance too unsure to be listed."""
    for k in range(line["count"]):
        heard = at(memory.heard, line["members"][k])
        if math.hypot(heard["x_m"] - line["state"][0], heard["y_m"] - line["state"][1]) > reach_m:
            line["gains"][k] = 0.0


@kernel
def _choose_listed(memory: Memory, work: Record, line: Record, longest_s: float) -> tuple[float, float]:
    """Keep the members that are sure, free and recent. Return when their first and last sounds were made."""
    made_s, first_s, last_s = work["member_made_s"], math.inf, -math.inf
    for k in range(line["count"]):
        heard = at(memory.heard, line["members"][k])
        if line["gains"][k] < _LISTED_SHARE or not _is_free(memory, work, heard):
            made_s[k] = -math.inf
        last_s = max(last_s, made_s[k])
    for k in range(line["count"] - 1, -1, -1):
        if made_s[k] > last_s - longest_s:
            first_s = min(first_s, made_s[k])
        else:
            remove_member(line, k)
    return first_s, last_s


@kernel
def _is_free(memory: Memory, work: Record, heard: Record) -> bool:
    """Return whether no bang has a report, unless it is the mistaken one whose event the line takes."""
    number = event_of(memory, heard)
    if number != NOBODY:
        return bool(work["num_mistaken"] and number == work["mistaken"][0])
    return bool(heard["track"] == NOBODY or at(memory.tracks, heard["track"])["odds"] < 0)


@kernel
def _covariance(
    scene: Scene, work: Record, line: Record, half_span_s: float, margin: float
) -> tuple[float, float, float]:
    """Return xx, xy and yy of an ellipse that holds the source for this long either side of its state."""
    state, known, dof = line["state"], line["state_covariance"], scene.laws["direction_dof"]
    # Reweighting overstates the information in a Student-t sample by this factor.
    factor = scene.options["margin"] * (dof + 4) / (dof + 2) * max(work["misfit"], 1.0)
    vagueness = (known[0, 0] + known[1, 1]) / max(line["nearest_m"], _NEAR_M) ** 2
    factor *= (1 + _TAIL_EXCESS / (count_arrays(work, line) - 2)) * (1 + _FAR_EXCESS * min(vagueness, 1.0))
    bend_m2 = (_BEND_SHARE * half_span_s) ** 2 * (state[3] ** 2 + state[4] ** 2)
    round_m2 = work["extent_var"] + swerve_var(line, half_span_s) + bend_m2
    xx, xy, yy = at_worse_end(known, half_span_s)
    motion_s2 = _MOTION_SHARE * half_span_s**2
    xx = factor * xx + motion_s2 * state[3] ** 2 + round_m2
    xy = factor * xy + motion_s2 * state[3] * state[4]
    yy = factor * yy + motion_s2 * state[4] ** 2 + round_m2
    map_xx, map_xy, map_yy = map_covariance(scene, line)
    # The headings were learned from bangs, which any slope of the lags has moved.
    sloping_m2 = (SHIFT_BY_SLOPE * scene.placements[line["placement"]]["lag_slope_sigma_s_per_m"]) ** 2
    return margin * xx + map_xx + sloping_m2, margin * xy + map_xy, margin * yy + map_yy + sloping_m2


@kernel
def at_worse_end(known: Floats, half_span_s: float) -> tuple[float, float, float]:
    """Return xx, xy and yy of a covariance that is no smaller than the position's at either end of a span.

    An array that reports once, early or late, fixes the position only at that moment. So the errors of
    position and velocity go together: they cancel at one end, and add at the other.
    """
    xx, xy, yy = 2 * known[0, 3], known[0, 4] + known[1, 3], 2 * known[1, 4]
    # The absolute value of a symmetric 2 by 2 matrix M is (M² + |det M| I) over the sum of its |eigenvalues|.
    determinant = abs(xx * yy - xy * xy)
    scale = half_span_s / (math.sqrt(xx * xx + 2 * xy * xy + yy * yy + 2 * determinant) + 1e-12)
    return (
        known[0, 0] + scale * (xx * xx + xy * xy + determinant) + half_span_s**2 * known[3, 3],
        known[0, 1] + scale * xy * (xx + yy) + half_span_s**2 * known[3, 4],
        known[1, 1] + scale * (yy * yy + xy * xy + determinant) + half_span_s**2 * known[4, 4],
    )
