"""The odds on a run, from what each array about it has reported that no bang explains.

An array is one witness however often it reports: a bird or a creaking tree near it would also give report
after report from one direction. So its word is capped, and a run needs several arrays. Those that should
hear the run and do not count against it.
"""

import math

from soundfix.locate.associate.drafts import is_readable
from soundfix.locate.associate.evidence import LAST_HEARD
from soundfix.locate.beams import USUAL_HZ, lasting_hz, likeness, set_beam
from soundfix.locate.clutter.singers import chorus, is_singers_label
from soundfix.locate.fit.measure import cue_density, detection
from soundfix.locate.kernels.ahead import PAIRED_LINES, fetch_listeners, fetch_reports, fetch_timelines
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.holds import FREE, HELD, hold_on
from soundfix.locate.state.memory import MAX_MEMBERS, NOBODY, YOUNG, Memory, at, is_listening
from soundfix.locate.state.scene import REACH, Scene, find_near
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
)

# Arrays differ in how often they report one run, as a gamma law of this shape does.
_RATE_SHAPE = 4.0
# An array hears a run, at one moment or another, this much more often than it does a single bang. Even a near
# one may be shadowed or down. A far one reports at least this share as often as a near one.
_PERSISTENCE, _MOST_HEARING, _LEAST_RATE_SHARE = 1.3, 0.92, 0.3
# An array is taken to have one spot of its own sounding for each such rate of its clutter, up to this many.
_STREAM_HZ, _MOST_STREAMS = 0.4, 12.0
# A report that looks like a surge counts for at most this many times the surge's rate.
_MOST_SURGE_FOCUS = 2.0
# A run is louder or fainter than the bangs of its label by one of these factors, with these chances.
_LOUDNESS = ((0.4, 0.02), (0.65, 0.2), (1.0, 0.65), (1.6, 0.1), (2.5, 0.03))
# A run's odds are summed over dozens of reports, so a small excess of chance ones over their law would make
# runs of its own. They lie nearer the horizon than it says, and their rates are only estimates.
_CHANCE_MARGIN = 2.0
# A report points elsewhere if its cosine is below this. So few of those show no rise in the rate of chance.
_ELSEWHERE, _USUAL_STRAYS = 0.88, 2
# A report that a bang claims more strongly than this adds nothing to a run's odds.
_MOST_CLAIM = 100.0
# The level of a run need not follow the law of the bangs, so its cues count for at most this either way.
_MOST_CUE_ODDS = 3.0
# A report that is less likely than this to be the run's is not fitted.
_LEAST_SHARE = 0.3
# Further reports from one array add next to nothing to a fix.
_MOST_REPEATS = 4
# Where arrays are few, as at the edge of a site, those farther off are asked too, up to this many.
_WITNESSES = 40
# However quiet it has been, an array that should hear a run is expected to at this share of the rate.
_LEAST_BEAM_SHARE = 0.25
# In a chorus each array has a dozen perches, which neighbours share. Somewhere enough of them point to one
# place to give it these log odds, minute after minute.
_CHORUS_ODDS = 10.0
# A run that is not yet found makes a surge of up to the first rate itself. A chorus is thick at the second.
_CHORUS_HZ = (0.12, 0.3)

NEVER = (math.inf, math.inf)


@kernel
def is_loose(heard: Record, serial: int, frame: int) -> bool:
    """Return whether a report has a direction, and belongs to no bang."""
    return bool((heard["track"] == NOBODY) & heard["aimed"] & is_readable(heard, serial, frame))


@kernel
def chance_hz(laws: Record, heard: Record) -> float:
    return _CHANCE_MARGIN * (_clutter_hz(laws, heard) + float(heard["echo_hz"] + heard["misprint_hz"]))


@kernel
def _clutter_hz(laws: Record, heard: Record) -> float:
    """A run that is not yet found passes for a surge from a few perches. That must not explain it away."""
    most = _MOST_SURGE_FOCUS
    if heard["district_surge_hz"] > _CHORUS_HZ[1]:
        # A true surge may all bear one label, however rare that is among sounds.
        most *= max(laws["label_odds"][1, heard["family"]], 1.0)
    excess = max(heard["surge_focus"] - most, 0.0) if heard["surge_hz"] else 0.0
    return float(heard["clutter_hz"] - heard["surge_hz"] * excess)


@kernel
def listen(
    scene: Scene,
    memory: Memory,
    work: Record,
    run: Record,
    span_s: tuple[float, float],
    deaf_s: tuple[float, float],
) -> float:
    """Choose a run's members among the reports of a span of time, and return the log odds that they give it.

    Sounds that it made within `deaf_s` are passed over. Its witnesses are left in `scratch`.
    """
    scratch, state, point = memory.scratch, run["state"], memory.scratch["point"]
    point[0], point[1], point[3] = state[0], state[1], span_s[1]
    usual_m = scene.laws["half_range_m"][run["family"]]
    reach_m = usual_m * max(run["loudness"], 1.0)
    radii_m = (LAST_HEARD * reach_m, REACH * reach_m)
    scratch["num_near"] = find_near(scene, run["frame"], point, _WITNESSES, radii_m, scratch["near"])
    fetch_listeners(scene, memory, scratch["num_near"], 1)
    fetch_timelines(scene, memory, scratch["num_near"], span_s[0])
    fetch_reports(scene, memory, scratch["num_near"], span_s[0], PAIRED_LINES, HELD)
    run["half_range_m"], run["count"] = usual_m * run["loudness"], 0
    for index in range(scratch["num_near"]):
        post = scene.posts[scratch["near"][index]]
        range_m = math.sqrt(
            (post["x_m"] - state[0]) ** 2 + (post["y_m"] - state[1]) ** 2 + (post["z_m"] - state[2]) ** 2
        )
        # An array that has not yet reported has no reach of its own.
        reach = memory.listeners[post["array"]]["reach"] or 1.0
        work["range"][index] = range_m / (usual_m * post["range_scale"] * reach)
        from_s = max(span_s[0], run["began_s"] + range_m / run["speed_mps"])
        _ask(scene, memory, work, run, index, range_m, (from_s, span_s[1]), deaf_s)
    return _weigh_loudness(scene, memory, work, run) - _chorus_odds(scene, memory, run)


@kernel
def _chorus_odds(scene: Scene, memory: Memory, run: Record) -> float:
    """Return the log odds that a chorus could have given the run, from perches that happen to line up."""
    if is_singers_label(scene, memory, run["family"]):
        return _CHORUS_ODDS * chorus(scene, memory, run)
    surge_hz = 0.0
    for k in range(run["count"]):
        surge_hz += at(memory.heard, run["members"][k])["district_surge_hz"] / run["count"]
    thin, thick = _CHORUS_HZ
    if surge_hz <= thin:
        return 0.0
    return _CHORUS_ODDS * min((surge_hz - thin) / (thick - thin), 1.0) * chorus(scene, memory, run)


@kernel
def _ask(
    scene: Scene,
    memory: Memory,
    work: Record,
    run: Record,
    index: int,
    range_m: float,
    span_s: tuple[float, float],
    deaf_s: tuple[float, float],
) -> None:
    """Set one witness's odds and rate, and take its reports that fit."""
    laws, scratch = scene.laws, memory.scratch
    listener = memory.listeners[scene.posts[scratch["near"][index]]["array"]]
    relative_range = work["range"][index] / run["loudness"]
    usual_hz = run["rate_hz"] * min(
        max(_PERSISTENCE * detection(laws, relative_range), _LEAST_RATE_SHARE), 1.0
    )
    listened_s = max(
        min(span_s[1], scratch["now_s"] - scratch["median_delay_s"]) - max(span_s[0], work["complete_s"]), 0.0
    )
    exposure_s = _RATE_SHAPE / usual_hz + listened_s
    odds, count, streams, taken = (1 + usual_hz * listened_s / _RATE_SHAPE) ** -_RATE_SHAPE, 0.0, 0.0, 0
    places = heard_between(memory, listener, span_s[0], span_s[1])
    least_hz = _storm_hz(memory, run, listener, places, span_s[1] - span_s[0])
    # A source overhead has hardly any bearing.
    known, speed_mps = run["state_covariance"], math.hypot(run["state"][3], run["state"][4])
    leeway_m = 2 * math.sqrt(known[0, 0] + known[1, 1] + known[2, 2]) + abs(run["state"][2] - run["ground_m"])
    leeway_m += speed_mps * (abs(run["state_s"] - span_s[0]) + range_m / run["speed_mps"]) / 2
    for place in range(places.stop - 1, places.start - 1, -1):
        serial = serial_at(memory, place)
        heard = at(memory.heard, serial)
        if hold_on(memory, serial) > HELD or not (
            is_readable(heard, serial, run["frame"]) and heard["aimed"]
        ):
            continue
        claim = math.inf if _points_away(run, heard, leeway_m) else _claim_on(memory, heard)
        if claim > _MOST_CLAIM:
            continue
        like = likeness(laws, run, heard)
        if deaf_s[0] <= run["source"][3] <= deaf_s[1]:
            continue
        other_hz = max(chance_hz(laws, heard), least_hz)
        if like * usual_hz > _LEAST_SHARE * other_hz:
            cues = cue_density(laws, heard, relative_range * heard["reach"]) / heard["cue_chance"]
            other_hz /= min(max(cues, 1 / _MOST_CUE_ODDS), _MOST_CUE_ODDS)
            other_hz += lasting_hz(scene, memory, heard, run["serial"])
        gain = (_RATE_SHAPE + count) / exposure_s * like / (other_hz * claim)
        share = gain / (1 + gain)
        odds, count = odds * (1 + gain), count + share
        streams += share * min(
            min(max(_clutter_hz(laws, heard), least_hz) / _STREAM_HZ, _MOST_STREAMS) / like, 1.0
        )
        if share > _LEAST_SHARE and taken < _MOST_REPEATS:
            taken += 1
            _take(work, run, serial, share, range_m * taken)
    if count:
        odds /= 1 + (1 - work["fleeting"]) * streams / count * (odds - 1)
    if not is_listening(listener):
        odds = max(odds, 1.0)
    work["odds"][index], work["rate_hz"][index] = odds, (_RATE_SHAPE + count) / exposure_s


@kernel
def _storm_hz(memory: Memory, run: Record, listener: Record, places: range, span_s: float) -> float:
    """Return the rate of chance that an array's strays from other directions show, in this very span."""
    count = 0
    for place in places if len(places) > _USUAL_STRAYS else range(0):
        serial = serial_at(memory, place)
        heard = at(memory.heard, serial)
        is_stray = hold_on(memory, serial) == FREE and is_loose(heard, serial, run["frame"])
        if is_stray and heard["lasting_hz"] < heard["clutter_hz"]:
            count += _points_away(run, heard, 0.0)
    return _CHANCE_MARGIN * max(count - _USUAL_STRAYS, 0) / max(span_s, 1.0)


@kernel
def _points_away(run: Record, heard: Record, leeway_m: float) -> bool:
    """Return whether a report points well away from every place within this distance of a run."""
    x_m, y_m = run["state"][0] - heard["x_m"], run["state"][1] - heard["y_m"]
    ahead_m = x_m * heard["east"] + y_m * heard["north"]
    return bool(ahead_m + leeway_m < _ELSEWHERE * math.sqrt(x_m * x_m + y_m * y_m))


@kernel
def _claim_on(memory: Memory, heard: Record) -> float:
    """Return how many times likelier a bang's claim makes it that a report is not a run's.

    A track of a few reports may itself be made of a run's. Its members share its odds.
    """
    if heard["track"] == NOBODY:
        return 1.0
    track = at(memory.tracks, heard["track"])
    return math.inf if track["count"] > YOUNG else 1 + math.exp(track["support"] / track["count"])


@kernel
def _take(work: Record, run: Record, serial: int, share: float, range_m: float) -> None:
    """Make a report a member. With no room, the farthest gives way, and a repeat counts as farther."""
    place = run["count"]
    if place < MAX_MEMBERS:
        run["count"] += 1
    else:
        place = 0
        for k in range(MAX_MEMBERS):
            if work["member_range_m"][k] > work["member_range_m"][place]:
                place = k
        if work["member_range_m"][place] < range_m:
            return
    run["members"][place], run["gains"][place] = serial, share
    work["member_range_m"][place], work["member_made_s"][place] = range_m, run["source"][3]


@kernel
def _hearing(laws: Record, relative_range: float) -> float:
    return min(_PERSISTENCE * detection(laws, relative_range), _MOST_HEARING)


@kernel
def _weigh_loudness(scene: Scene, memory: Memory, work: Record, run: Record) -> float:
    """Give the run its likeliest loudness, and return the log odds at that."""
    best = -math.inf
    for loudness, chance in _LOUDNESS:
        odds, product = math.log(chance), 1.0
        for index in range(memory.scratch["num_near"]):
            product *= 1 + _hearing(scene.laws, work["range"][index] / loudness) * (work["odds"][index] - 1)
            # A logarithm for each witness would cost more than all the rest.
            if index % 16 == 15:
                odds, product = odds + math.log(product), 1.0
        odds += math.log(product)
        if odds > best:
            best, run["loudness"] = odds, loudness
    return best


@kernel
def learn_rate(scene: Scene, memory: Memory, work: Record, run: Record) -> None:
    """Set how often the run is reported, from the witnesses in `scratch` that hear it well."""
    total_hz, weights = USUAL_HZ, 1.0
    for index in range(memory.scratch["num_near"]):
        hearing = _hearing(scene.laws, work["range"][index] / run["loudness"])
        if hearing == _MOST_HEARING and work["odds"][index] > 1:
            total_hz, weights = total_hz + work["rate_hz"][index], weights + 1
    run["rate_hz"] = total_hz / weights


@kernel
def aim_beams(scene: Scene, memory: Memory, work: Record, run: Record, belief: float) -> None:
    """Tell the witnesses in `scratch` what to expect of a run that is real with this chance."""
    for index in range(memory.scratch["num_near"]):
        hearing, odds = _hearing(scene.laws, work["range"][index] / run["loudness"]), work["odds"][index]
        hearing = max(hearing * odds / (1 + hearing * (odds - 1)), _LEAST_BEAM_SHARE * hearing)
        listener = memory.listeners[scene.posts[memory.scratch["near"][index]]["array"]]
        set_beam(listener, run["serial"], belief * hearing * work["rate_hz"][index])
