"""The life of a track: born from a draft, joined by reports, published, checked, and closed or dissolved.

A report has at most one track, and a track has at most one report from each array. A live track has
three members or more, or two in a degraded region. Until it is closed it has exactly one deadline.
"""

import math

from soundfix.locate.associate.activity import note_sound
from soundfix.locate.associate.crowds import FIRST_CHECK_S
from soundfix.locate.associate.drafts import absorb_twin, best_report, gain_by_joining
from soundfix.locate.associate.events import abandon, inheritance, orphan
from soundfix.locate.associate.evidence import (
    ECHO_WINDOW_S,
    agreement,
    echo_hz,
    find_due_witnesses,
    find_witnesses,
    pass_verdict,
    place_of_array,
    shared_members,
    weigh_silence,
)
from soundfix.locate.associate.overlap import deal_anew, find_overlap, is_strained
from soundfix.locate.associate.receipt_clocks import is_displaced
from soundfix.locate.associate.rivals import note_directions
from soundfix.locate.associate.routine import is_routine
from soundfix.locate.associate.spots import start_at_known_spots
from soundfix.locate.associate.volleys import is_on_quiet_site
from soundfix.locate.clutter.clutter_rates import clear_strays
from soundfix.locate.fit.fuse import fit, fold_in, has_strayed, remove_member, start_among, weigh_members
from soundfix.locate.fit.measure import arrival
from soundfix.locate.kernels.ahead import TRACK_LINES, fetch_expected, fetch_members, fetch_reports
from soundfix.locate.kernels.cache import fetch
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.publish import (
    can_be_located,
    closing_s,
    deserves_revision,
    gathered_s,
    heard_out_s,
    may_be_no_bang,
    publish,
    would_list,
)
from soundfix.locate.sources.cracks import has_rifles, is_crack, is_worth_tracing, note_shot, trace_bullet
from soundfix.locate.sources.flights import seek_flight
from soundfix.locate.sources.mimics import give_way
from soundfix.locate.sources.readings import weigh_readings
from soundfix.locate.state.deadlines import push_deadline
from soundfix.locate.state.holds import FIRM, FREE, claim, loosen, set_hold
from soundfix.locate.state.memory import (
    BEST_DEAL,
    CRACKS,
    LEAST_RETENTION_S,
    MAX_MEMBERS,
    NOBODY,
    YOUNG,
    Memory,
    at,
)
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    heard_between,
    note_expected,
    serial_at,
)

# By this many half ranges a sound has reached the arrays that fix it best.
_FADING = 0.7
# Odds that no silence could undo, so they need not be worked out again while the reports are many.
# A routine track needs only the second, and four reports.
_CERTAIN_ODDS, _ROUTINE_ODDS = 60.0, 18.0
# A routine track with this many reports gains nothing from the few that it has missed. A calibrator does.
_WELL_HEARD = 9
# With these log odds on a bullet, the members that it shows to be cracks leave their track.
_FLIGHT_ODDS = 3.0
# A locator that follows another seeks a bullet for one sound in so many, which shows where there are rifles.
_TRACED_ONE_IN = 8


@kernel
def adopt(scene: Scene, memory: Memory, draft: Record) -> None:
    """Make a draft a track, taking its members from any tracks that hold them."""
    scratch = memory.scratch
    serial = scratch["last_track"] + 1
    track = at(memory.tracks, serial)
    if track["serial"] != NOBODY or scratch["num_deadlines"] == len(memory.deadlines):
        scratch["overloaded"] += 1
        _forget_if_old(memory, track)
        return
    num_losers = 0
    for k in range(draft["count"]):
        heard = at(memory.heard, draft["members"][k])
        if heard["track"] != NOBODY:
            loser = at(memory.tracks, heard["track"])
            if shared_members(memory, draft, loser["serial"]) == 1:
                scratch["losers"][num_losers] = loser["serial"]
                num_losers += 1
            _give_up(memory, loser, heard)
    memory.tracks[serial & (len(memory.tracks) - 1)] = draft
    track["serial"] = scratch["last_track"] = serial
    track["number"], track["born_s"] = NOBODY, scratch["now_s"]
    track["crack_spread"][0] = track["crack_spread"][1] = track["crack_spread"][2] = 0.0
    track["crack_odds"] = math.inf
    track["fading_s"] = heard_out_s(track, _FADING) + scratch["median_delay_s"]
    _claim_members(scene, memory, track)
    _announce(scene, memory, track)
    push_deadline(memory, scratch["now_s"] + FIRST_CHECK_S, serial)
    # An heir goes first, or a loser could publish what is left of it under the name. Any other goes last,
    # when the losers have become orphans or have freed its reports.
    if inheritance(memory, track) != NOBODY:
        publish(scene, memory, track, True)
    for k in range(num_losers):
        loser = at(memory.tracks, scratch["losers"][k])
        least_odds = scene.options["birth_odds"] if loser["number"] == NOBODY else -math.inf
        _review(scene, memory, loser, least_odds)
    publish(scene, memory, track, True)
    _forget_if_old(memory, at(memory.tracks, serial + 1))


@kernel
def _announce(scene: Scene, memory: Memory, track: Record) -> None:
    """Tell each witness when the sound reaches it, and let the track explain echoes already reported."""
    find_witnesses(scene, memory, track)
    for index in range(memory.scratch["num_near"]):
        fetch_expected(memory, memory.listeners[scene.posts[memory.scratch["near"][index]]["array"]], 0.0)
    for index in range(memory.scratch["num_near"]):
        post = scene.posts[memory.scratch["near"][index]]
        listener, (range_m, due_s) = memory.listeners[post["array"]], arrival(track, post)
        note_expected(memory, listener, due_s, track["serial"])
        relative_range = range_m / track["half_range_m"]
        for place in heard_between(memory, listener, due_s, due_s + ECHO_WINDOW_S):
            serial = serial_at(memory, place)
            heard = at(memory.heard, serial)
            if heard["serial"] == serial and heard["track"] != track["serial"]:
                heard["echo_hz"] += heard["stray_focus"] * echo_hz(
                    scene.laws, relative_range / heard["reach"], heard["time_s"] - due_s
                )


@kernel
def join(scene: Scene, memory: Memory, track: Record, heard: Record, gain: float) -> bool:
    """Add a new report to a track, in place of any from the same array. Return whether to `follow_up`."""
    place = place_of_array(memory, track, heard["array"])
    replaces = place < track["count"]
    if replaces:
        _release(memory, track, place)
    if track["count"] == MAX_MEMBERS:
        # It is explained, so it must not start a twin.
        heard["usable"] = False
        return False
    _take(scene, memory, track, heard, gain)
    unsettled = replaces or track["count"] <= YOUNG + 1 or has_strayed(track)
    if memory.scratch["following"]:
        if replaces or has_strayed(track):
            refit(scene, memory, track)
        return False
    if not (unsettled or _is_wanted(scene, memory, track)):
        return False
    _judge(scene, memory, track)
    return _survives(scene, memory, track, -math.inf)


@kernel
def follow_up(scene: Scene, memory: Memory, track: Record, heard: Record) -> None:
    """Propose a track that a report has joined, now that any new sound has had its chance to take it."""
    if _is_wanted(scene, memory, track):
        if has_rifles(memory.scratch, track["family"]):
            _set_cracks_aside(scene, memory, track)
        _untangle(scene, memory, track)
        _try_known_spots(scene, memory, track)
    # A revision comes with the report that it lists, so one that would be left out prompts none.
    if track["serial"] != NOBODY and (track["number"] == NOBODY or would_list(track, heard)):
        publish(scene, memory, track, True)


@kernel
def _is_wanted(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a track that a report has just joined may be proposed."""
    return bool(track["number"] == NOBODY or deserves_revision(scene, memory, track, True))


@kernel
def _take(scene: Scene, memory: Memory, track: Record, heard: Record, gain: float) -> None:
    fold_in(scene.laws, track, heard, gain)
    claim(scene, memory, track, heard, gain)
    _note_spot(memory, track)
    _credit(track, gain)


@kernel
def take_from_any(scene: Scene, memory: Memory, track: Record, heard: Record) -> None:
    """Give a track a report, whichever holds it, and in place of any from the same array."""
    if heard["track"] == track["serial"] or track["count"] == MAX_MEMBERS:
        return
    _take_from_owner(scene, memory, heard)
    place = place_of_array(memory, track, heard["array"])
    if place < track["count"]:
        _release(memory, track, place)
    _take(scene, memory, track, heard, gain_by_joining(scene.laws, track, heard))


@kernel
def _take_from_owner(scene: Scene, memory: Memory, heard: Record) -> bool:
    """Free a report, and judge the track that held it. Return whether one did."""
    if heard["track"] == NOBODY:
        return False
    owner = at(memory.tracks, heard["track"])
    _give_up(memory, owner, heard)
    _review(scene, memory, owner, -math.inf)
    return True


@kernel
def _credit(track: Record, gain: float) -> None:
    track["odds"] += gain
    track["support"] += gain


@kernel
def _release(memory: Memory, track: Record, place: int) -> None:
    _credit(track, -track["gains"][place])
    at(memory.heard, track["members"][place])["track"] = NOBODY
    set_hold(memory, track["members"][place], FREE)
    remove_member(track, place)
    if track["count"] == YOUNG:
        loosen(memory, track)


@kernel
def _review(scene: Scene, memory: Memory, track: Record, least_odds: float) -> None:
    """Judge a track when no report has just joined it. It is revised only if leaving it would be wrong."""
    _judge(scene, memory, track)
    if _survives(scene, memory, track, least_odds):
        publish(scene, memory, track, False)


@kernel
def _survives(scene: Scene, memory: Memory, track: Record, least_odds: float) -> bool:
    """Dissolve a track that has just been judged, unless it has the reports and the odds to go on."""
    published = track["number"] != NOBODY
    if memory.scratch["now_s"] >= closing_s(memory, track):
        refuted = published and (is_displaced(scene, memory, track) or may_be_no_bang(scene, memory, track))
        least_odds = math.inf if refuted else max(least_odds, scene.options["closing_odds"])
    if track["count"] >= 3:
        viable = not published or can_be_located(memory, track)
    elif published:
        viable = track["count"] == 2 and at(memory.events, track["number"])["count"] == 2
    else:
        viable = track["count"] == 2 and memory.degraded[track["region"]]
    if not (viable and track["odds"] >= least_odds):
        orphan(scene, memory, track)
        dissolve(memory, track)
    return bool(track["serial"] != NOBODY)


@kernel
def _judge(scene: Scene, memory: Memory, track: Record) -> None:
    """Fit a track, shed the members that do not belong, and set its odds."""
    if track["count"] < 2:
        return
    fetch_members(memory, track)
    while True:
        fit(scene, memory, track)
        weakest = weigh_members(scene, memory, track)
        if track["count"] <= 3 or not track["gains"][weakest] < scene.options["leave_odds"]:
            break
        _release(memory, track, weakest)
    _claim_members(scene, memory, track)
    is_certain = track["odds"] > _CERTAIN_ODDS and track["count"] > 2 * YOUNG
    is_sure = track["odds"] > _ROUTINE_ODDS and track["count"] >= YOUNG and is_routine(scene, memory, track)
    if not (is_certain or is_sure):
        find_due_witnesses(scene, memory, track)
        pass_verdict(scene, memory, track, agreement(scene, memory, track))


@kernel
def check(scene: Scene, memory: Memory, track: Record) -> None:
    """Meet a track's deadline: count the silence since the last one, or close the track."""
    scratch, options = memory.scratch, scene.options
    fetch(track, TRACK_LINES)
    close_s = closing_s(memory, track)
    age_s, closing = scratch["now_s"] - track["born_s"], scratch["now_s"] >= close_s
    if scratch["following"]:
        _check_lightly(scene, memory, track, close_s)
        return
    if closing:
        fetch_members(memory, track)
        if not (track["count"] >= _WELL_HEARD and scratch["streaming"] and is_routine(scene, memory, track)):
            gather(scene, memory, track)
        _judge(scene, memory, track)
        _untangle(scene, memory, track)
        _try_known_spots(scene, memory, track)
        if track["serial"] != NOBODY and give_way(scene, memory, track):
            dissolve(memory, track)
        if track["serial"] != NOBODY and _survives(scene, memory, track, options["closing_odds"]):
            if track["count"] > YOUNG and is_worth_tracing(scene, scratch, track):
                _seek_bullet(scene, memory, track)
            if not scratch["streaming"]:
                weigh_readings(scene, memory, track)
            _learn_from(scene, memory, track)
            publish(scene, memory, track, False)
    elif track["count"] <= YOUNG or track["number"] == NOBODY:
        _try_known_spots(scene, memory, track)
        if track["serial"] == NOBODY:
            return
        spared = track["number"] != NOBODY and age_s < options["reprieve_s"]
        _review(scene, memory, track, -math.inf if spared else options["withdraw_odds"])
        settled = track["serial"] != NOBODY and scratch["streaming"] and age_s > options["reprieve_s"] / 2
        if settled and give_way(scene, memory, track):
            dissolve(memory, track)
        # Each wait is as long as all those before it.
        close_s = min(close_s, scratch["now_s"] + max(age_s, FIRST_CHECK_S))
        if is_on_quiet_site(track) and scratch["now_s"] < gathered_s(scene, memory, track):
            close_s = min(close_s, gathered_s(scene, memory, track))
    if track["serial"] == NOBODY:
        return
    if not closing:
        push_deadline(memory, close_s, track["serial"])
    memory.drafts[1] = track
    if absorb_twin(scene, memory):
        adopt(scene, memory, memory.drafts[1])


@kernel
def _check_lightly(scene: Scene, memory: Memory, track: Record, close_s: float) -> None:
    """Meet the deadline of a track that another locator judges."""
    now_s = memory.scratch["now_s"]
    if now_s < close_s:
        # If that locator is lost, a young track must soon be judged here.
        wait_s = max(now_s - track["born_s"], FIRST_CHECK_S) if track["count"] <= YOUNG else math.inf
        push_deadline(memory, min(close_s, now_s + wait_s), track["serial"])
        return
    if track["count"] > YOUNG and track["serial"] % _TRACED_ONE_IN == 0:
        _seek_bullet(scene, memory, track)
    _learn_from(scene, memory, track)


@kernel
def _seek_bullet(scene: Scene, memory: Memory, track: Record) -> None:
    """Part a closing track from any cracks, and count it towards the share of shots that have them."""
    had_bullet = _part_from_flight(scene, memory, track) or _set_cracks_aside(scene, memory, track)
    note_shot(memory.scratch, track["family"], had_bullet)


@kernel
def _set_cracks_aside(scene: Scene, memory: Memory, track: Record) -> bool:
    """Keep the cracks of a judged track's bullet out of every fit. Return whether it has a bullet."""
    count, loose = track["count"], memory.drafts[CRACKS]
    if count <= YOUNG or not trace_bullet(scene, memory, track):
        return False
    for k in range(loose["count"]):
        heard = at(memory.heard, loose["members"][k])
        if heard["track"] == NOBODY and is_crack(scene, memory, heard):
            heard["usable"] = False
    for k in range(count - 1, -1, -1):
        heard = at(memory.heard, track["members"][k])
        if track["count"] > YOUNG and is_crack(scene, memory, heard):
            _release(memory, track, k)
            heard["usable"] = False
    if track["count"] < count:
        _judge(scene, memory, track)
    return True


@kernel
def _part_from_flight(scene: Scene, memory: Memory, track: Record) -> bool:
    """Do the same where vague clocks have let cracks in, and take the blasts whose places they had."""
    (odds, cracks), pool = seek_flight(scene, memory, track), memory.drafts[CRACKS]
    if odds < _FLIGHT_ODDS:
        return False
    for k in range(pool["count"]):
        heard = at(memory.heard, pool["members"][k])
        if cracks >> k & 1:
            if heard["track"] == track["serial"] and track["count"] > YOUNG + 1:
                _give_up(memory, track, heard)
            heard["usable"] &= heard["track"] != NOBODY
    _judge(scene, memory, track)
    gather(scene, memory, track)
    _judge(scene, memory, track)
    return True


@kernel
def _learn_from(scene: Scene, memory: Memory, track: Record) -> None:
    """Let a track that has stood to its end tell how often sounds are made there, and how far they carry."""
    clear_strays(memory, track)
    find_witnesses(scene, memory, track)
    weigh_silence(scene, memory, track)
    note_sound(scene, memory, track)
    note_directions(memory, track)


@kernel
def _untangle(scene: Scene, memory: Memory, track: Record) -> None:
    """Share a judged track's reports anew with any sound that overlaps it. That may end the track."""
    if track["count"] <= YOUNG or scene.options["split_odds"] == math.inf:
        return
    first, second = memory.drafts[BEST_DEAL], memory.drafts[BEST_DEAL + 1]
    serial = find_overlap(scene, memory, track)
    other = at(memory.tracks, serial)
    if serial != NOBODY and deal_anew(scene, memory, track, other):
        _empty(memory, other)
        _become(scene, memory, track, first)
        _become(scene, memory, other, second)
        _review(scene, memory, track, -math.inf)
        _review(scene, memory, other, -math.inf)
    if (
        track["serial"] != NOBODY
        and is_strained(scene, memory, track)
        and deal_anew(scene, memory, track, track)
    ):
        larger, smaller = (first, second) if first["count"] >= second["count"] else (second, first)
        _become(scene, memory, track, larger)
        adopt(scene, memory, smaller)
        _review(scene, memory, track, -math.inf)


@kernel
def _try_known_spots(scene: Scene, memory: Memory, track: Record) -> None:
    """Give a judged track's reports to a better sound at a known spot, if any. That may end the track."""
    if track["serial"] != NOBODY and start_at_known_spots(scene, memory, track):
        adopt(scene, memory, memory.drafts[1])


@kernel
def _become(scene: Scene, memory: Memory, track: Record, draft: Record) -> None:
    """Put in a track's place a draft that began as its copy, and whose members no other track holds."""
    _empty(memory, track)
    memory.tracks[track["serial"] & (len(memory.tracks) - 1)] = draft
    _claim_members(scene, memory, track)


@kernel
def gather(scene: Scene, memory: Memory, track: Record) -> None:
    """Take in the reports that came while the track stood elsewhere, or that another explains less well."""
    scratch = memory.scratch
    find_witnesses(scene, memory, track)
    fetch_reports(scene, memory, scratch["num_near"], track["source"][3], 1, FIRM)
    index = 0
    # The source moves as it gathers, so the witnesses may change.
    while index < scratch["num_near"]:
        serial, gain = best_report(scene, memory, track, scene.posts[scratch["near"][index]])
        index += 1
        if serial == NOBODY:
            continue
        heard = at(memory.heard, serial)
        if _take_from_owner(scene, memory, heard):
            # Judging the owner has put its own witnesses in `scratch`.
            find_witnesses(scene, memory, track)
        _take(scene, memory, track, heard, gain)


@kernel
def _give_up(memory: Memory, track: Record, heard: Record) -> None:
    place = 0
    while place < track["count"] and track["members"][place] != heard["serial"]:
        place += 1
    _release(memory, track, place)


@kernel
def _claim_members(scene: Scene, memory: Memory, track: Record) -> None:
    for k in range(track["count"]):
        claim(scene, memory, track, at(memory.heard, track["members"][k]), track["gains"][k])
    _note_spot(memory, track)


@kernel
def refit(scene: Scene, memory: Memory, track: Record) -> None:
    """Fit a track, and not a draft, without judging it."""
    fit(scene, memory, track)
    _note_spot(memory, track)


@kernel
def _note_spot(memory: Memory, track: Record) -> None:
    """This must follow each move of a track."""
    spot = at(memory.spots, track["serial"])
    spot["x_m"], spot["y_m"] = track["source"][0], track["source"][1]


@kernel
def _empty(memory: Memory, track: Record) -> None:
    while track["count"]:
        _release(memory, track, track["count"] - 1)


@kernel
def dissolve(memory: Memory, track: Record) -> None:
    _empty(memory, track)
    track["serial"] = NOBODY


@kernel
def set_aside(memory: Memory, heard: Record) -> None:
    """Stop using a report. No other track can take it, so its own need not be proposed again."""
    heard["usable"] = False
    if heard["track"] != NOBODY:
        track = at(memory.tracks, heard["track"])
        _give_up(memory, track, heard)
        first = at(memory.heard, track["members"][0])
        track["region"], track["placement"] = first["region"], first["placement"]
        if track["count"] < 3:
            _forget(memory, track)


@kernel
def dismiss(scene: Scene, memory: Memory, heard: Record) -> None:
    """Stop using a report that has proved to be none, and judge its track without it."""
    heard["usable"] = False
    if heard["track"] != NOBODY:
        track = at(memory.tracks, heard["track"])
        _give_up(memory, track, heard)
        _review(scene, memory, track, -math.inf)


@kernel
def move_frame(scene: Scene, memory: Memory, track: Record, frame: int) -> None:
    """Find a track again in the frame that has replaced its own. Its next revision will be in that frame."""
    for k in range(track["count"] - 1, -1, -1):
        if k < track["count"] and at(memory.heard, track["members"][k])["frame"] != frame:
            set_aside(memory, at(memory.heard, track["members"][k]))
    if track["serial"] != NOBODY:
        track["frame"] = frame
        start_among(scene, memory, track)
        refit(scene, memory, track)
        _announce(scene, memory, track)


@kernel
def _forget_if_old(memory: Memory, track: Record) -> None:
    if track["born_s"] < memory.scratch["now_s"] - LEAST_RETENTION_S:
        _forget(memory, track)


@kernel
def _forget(memory: Memory, track: Record) -> None:
    """Leave a track as it was last proposed, and keep its reports out of any other."""
    for k in range(track["count"]):
        at(memory.heard, track["members"][k])["usable"] = False
    abandon(memory, track)
    dissolve(memory, track)
