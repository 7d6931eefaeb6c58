"""Decides when a track is proposed, under which name, and with which of its reports.

A line is a draft of a track's members that are sure and that no other event lists. The line that frees a
report comes before the line that takes it.
"""

import math

from soundfix.locate.associate.coincidences import allow_for_timers, may_be_coincidence, may_be_front, proof_s
from soundfix.locate.associate.crowds import are_doubled, crowding, may_be_mixture
from soundfix.locate.associate.events import (
    count_listed,
    event_of,
    has_left,
    inheritance,
    mark_as_refinement,
    merge_twins,
    name,
    orphan,
    orphan_among,
    retract,
    revise,
)
from soundfix.locate.associate.evidence import LAST_HEARD, count_aimed
from soundfix.locate.associate.fringe import is_fringe
from soundfix.locate.associate.receipt_clocks import may_be_displaced
from soundfix.locate.associate.rivals import is_contested
from soundfix.locate.associate.threshold import odds_to_publish
from soundfix.locate.associate.volleys import VAGUE_SIGMA_M, allow_for_mixing, is_on_quiet_site, may_mix_shots
from soundfix.locate.fit.beyond import allow_for_distance
from soundfix.locate.fit.compared import compare_members
from soundfix.locate.fit.ellipse import honest_covariance
from soundfix.locate.fit.fuse import fit, remove_member, weigh_members
from soundfix.locate.fit.kind import LEAST_REPORTS, kind_of_track
from soundfix.locate.fit.mirror import allow_for_mirror
from soundfix.locate.fit.misplaced import allow_for_misplacement
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.sources.flights import is_of_flight
from soundfix.locate.sources.images import is_image
from soundfix.locate.sources.mimics import find_cracks_event, may_be_mimic
from soundfix.locate.sources.onsets import FEWEST_AIMED, allow_for_run, is_in_beams
from soundfix.locate.sources.readings import allow_for_cracks, weigh_readings
from soundfix.locate.sources.sky import may_be_sky
from soundfix.locate.sources.tails import is_tail
from soundfix.locate.state.holds import unname
from soundfix.locate.state.memory import LINE, MAX_MEMBERS, NOBODY, RETENTION_S, RIVALS_LINE, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.model.report import GUNSHOT_KIND

PAIR_WAIT_S = 0.9
"""In a degraded region, two reports wait this long for a third before they are published with no fix."""
# A track of two must still be open when its wait for a third is over.
_LEAST_LIFE_S = PAIR_WAIT_S + 0.2
_CLOSING_SLACK_S = 0.3  # The last fit of a track may put its close this much later.
_SHARP_SIGMA_M = 6.0  # It need not wait once its ellipse is within this sigma, which is a semi-major of 15 m.
_MOST_BY_CHANCE = 12  # So many of a shower's first drops may fit a place, though badly.
# Among this few reports a stranger counts. One is listed only if its gain reaches these, in an event's first
# line and in later ones.
_FEW, _SURE_AT_FIRST, _SURE_LATER = 8, 5.0, 3.5
# Where sounds are this crowded, a line's fourth report is too often another sound's to revise it alone,
# unless it moves the fix this many times as far, in squared sigmas, as is enough elsewhere.
_CROWDED, _CROWDED_SHIFT = 0.4, 2.0
# Where clocks rest on receipts, the last reports earn a revision if they leave this share of the variance.
_VAGUE_SHRINK = 0.9
_DOUBTFUL_WIDENING = 16.0  # A published variance is seldom so many times the fit's own, but for some doubt.
# A first line waits for an orphan this near, as in a camp, where such twins would be common. Elsewhere they
# are rare, and the wait would be among the longest.
_PATIENCE_M = 200.0
# A run offers thousands of chances for onsets to agree, so a bang beside one needs these log odds more.
_BESIDE_RUN_ODDS = 3.0
_WIDER = 1.2  # A variance that has grown by more shows that the published ellipse claims too much.


@kernel
def closing_s(memory: Memory, track: Record) -> float:
    """Return when a track is closed, since nearly all its reports have come."""
    heard_s = max(heard_out_s(track, LAST_HEARD), proof_s(memory, track)) + memory.scratch["usual_delay_s"]
    return float(min(max(heard_s, track["born_s"] + _LEAST_LIFE_S), track["born_s"] + RETENTION_S / 2))


@kernel
def gathered_s(scene: Scene, memory: Memory, track: Record) -> float:
    """Return until when a quiet site's first line may wait for more reports.

    The wait counts from the third member's receipt, since on vague clocks a track is often born later.
    A fix that is too vague to tell two quick shots apart may mix them, so its wait counts from its birth.
    """
    if _major_sigma_m(honest_covariance(scene, memory, track)) > VAGUE_SIGMA_M:
        return float(track["born_s"] + scene.options["gather_s"])
    first_s = second_s = third_s = track["born_s"]
    for k in range(track["count"]):
        received_s = at(memory.reports, track["members"][k])["received_s"]
        third_s = min(third_s, max(second_s, received_s))
        first_s, second_s = min(first_s, received_s), min(second_s, max(first_s, received_s))
    return float(third_s + scene.options["gather_s"])


@kernel
def heard_out_s(track: Record, half_ranges: float) -> float:
    """Return when the track's sound has travelled this many half ranges."""
    return float(track["source"][3] + half_ranges * track["half_range_m"] / track["speed_mps"])


@kernel
def can_be_located(memory: Memory, track: Record) -> bool:
    """Return whether there are three reports, and more measurements among them than unknowns."""
    return _are_enough(track["count"], count_aimed(memory, track))


@kernel
def _are_enough(count: int, aimed: int) -> bool:
    return count >= 3 and count + aimed > 3


@kernel
def would_list(track: Record, heard: Record) -> bool:
    """Return whether a revision of the track would list a new report."""
    sure = track["count"] > _FEW or heard["gain"] >= _SURE_LATER
    return bool(sure and heard["track"] == track["serial"])


@kernel
def deserves_revision(scene: Scene, memory: Memory, track: Record, prompted: bool) -> bool:
    """Return whether a named track's line misleads, or, if a report has just joined, could be much better.

    The last revision comes with one of the last reports, not after a wait to see that there are no more.
    """
    options, event = scene.options, at(memory.events, track["number"])
    count, shown, fading = track["count"], event["count"], memory.scratch["now_s"] >= track["fading_s"]
    if not memory.scratch["streaming"] or count < 3:
        return False
    if _has_changed_kind(scene, memory, track, event, fading):
        return True
    # While they are few, the newest reports may be another sound's, and the next will soon say.
    if prompted and not fading and 3 <= shown < count < _FEW:
        return False
    if shown == 3 and count == 4 and not fading and are_doubled(memory, track):
        return False
    if shown == 3 and count == 4 and crowding(scene, memory, track) > _CROWDED:
        return bool(_shift(track, event) > _CROWDED_SHIFT * options["revise_shift"])
    if shown < 3 or _shift(track, event) > options["revise_shift"]:
        return True
    shrunk = (track["covariance"][0, 0] + track["covariance"][1, 1]) / event["spread"]
    if fading and _has_shed_doubts(scene, memory, track, event):
        return True
    if fading and scene.regions[track["region"]]["by_receipts"]:
        # Each report sharpens so vague a fix, and a quiet site has room for the revisions.
        return bool(count > shown and (shown <= _FEW or shrunk < _VAGUE_SHRINK))
    if fading:
        return bool(prompted and count > shown and shrunk < options["final_shrink"])
    return bool(prompted and count >= 2 * shown and shrunk < options["revise_shrink"])


@kernel
def _has_changed_kind(scene: Scene, memory: Memory, track: Record, event: Record, fading: bool) -> bool:
    """A sound that proves to be a gunshot is news at once. Any other change awaits most of its reports."""
    was_shot = event["kind"] == GUNSHOT_KIND
    if track["count"] < LEAST_REPORTS or (was_shot and not fading):
        return False
    # Among a few labels, two or three wrong ones are often the commonest for a moment.
    if track["kind"] == GUNSHOT_KIND and track["count"] < _FEW and not fading:
        return False
    kind = kind_of_track(scene.laws, memory, track, was_shot)
    return bool(kind != event["kind"] and (fading or kind == GUNSHOT_KIND))


@kernel
def _has_shed_doubts(scene: Scene, memory: Memory, track: Record, event: Record) -> bool:
    """Return whether a fix on times alone, or on a quiet site, was widened for a doubt that has now gone.

    The nearest arrays give most of the fit's own precision, so that alone would never call for a revision.
    """
    shown_m2 = event["xx"] + event["yy"]
    if shown_m2 < _DOUBTFUL_WIDENING * event["spread"]:
        return False
    if not is_on_quiet_site(track) and (
        track["count"] <= event["count"] or count_aimed(memory, track) >= FEWEST_AIMED
    ):
        return False
    xx, _, yy = published_covariance(scene, memory, track)
    return bool(xx + yy < scene.options["revise_shrink"] * shown_m2)


@kernel
def _shift(track: Record, event: Record) -> float:
    """Return how far the track is from the event's fix, in squared sigmas of the published ellipse."""
    xx, xy, yy = event["xx"], event["xy"], event["yy"]
    x_m, y_m = track["source"][0] - event["source"][0], track["source"][1] - event["source"][1]
    return float((yy * x_m * x_m - 2 * xy * x_m * y_m + xx * y_m * y_m) / (xx * yy - xy * xy))


@kernel
def publish(scene: Scene, memory: Memory, track: Record, prompted: bool) -> None:
    """Propose a track that has just been judged, if that is news. A new report may have `prompted` it."""
    if not memory.scratch["streaming"]:
        # Nothing has been said of it yet, so its last judgement is the one that counts.
        if may_be_sky(scene, memory, track) or _is_unproven(scene, memory, track):
            unname(memory, track)
        elif _is_ready(scene, memory, track):
            track["number"] = track["serial"]
        return
    if memory.scratch["following"]:
        return
    # No step comes near filling the outbox.
    if memory.scratch["num_proposed"] + MAX_MEMBERS >= len(memory.proposed):
        return
    _follow_reports(scene, memory, track)
    named = track["number"] != NOBODY
    if not (deserves_revision(scene, memory, track, prompted) if named else _is_ready(scene, memory, track)):
        return
    if not named and _is_unproven(scene, memory, track):
        return
    patient = not named and memory.scratch["now_s"] < track["born_s"] + scene.options["patience_s"]
    # The mimics come first, since seeking a front may show that there is thunder.
    if (not named and may_be_mimic(scene, memory, track, patient)) or may_be_sky(scene, memory, track):
        return
    if not named and _is_gathering(scene, memory, track):
        return
    line, memory.drafts[LINE] = memory.drafts[LINE], track
    _drop_doubtful(scene, memory, line)
    doubt = weigh_readings(scene, memory, line)
    for place in range(3):
        track["crack_spread"][place] = line["crack_spread"][place]
    track["crack_odds"] = line["crack_odds"]
    if patient and doubt > scene.options["patient_doubt"]:
        return
    # A line that is sure only of other reports than the last would give the name to another sound.
    if has_left(memory, line) if named else not _assign_event(scene, memory, track, line):
        return
    _settle_claims(scene, memory, line, track["number"])
    if not named or deserves_revision(scene, memory, line, prompted):
        _propose(scene, memory, line, track["number"])
        cracks_event = find_cracks_event(scene, memory, track)
        if cracks_event != NOBODY:
            retract(memory, cracks_event, track["number"])


@kernel
def _is_unproven(scene: Scene, memory: Memory, track: Record) -> bool:
    return may_be_displaced(scene, memory, track) or may_be_no_bang(scene, memory, track)


@kernel
def may_be_no_bang(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a quiet site's track, though it fits, may be of a noise, or of what a shot left."""
    return (
        may_be_coincidence(scene, memory, track)
        or is_image(scene, memory, track)
        or is_tail(memory, track)
        or is_of_flight(scene, memory, track)
    )


@kernel
def _is_gathering(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a first line should wait, since vague clocks leave it wide and more reports are due."""
    if not is_on_quiet_site(track):
        return False
    if memory.scratch["now_s"] < closing_s(memory, track) - _CLOSING_SLACK_S:
        if may_be_front(memory, track):
            return True
        misplaced = allow_for_misplacement(scene, memory, track, (0.0, 0.0, 0.0))
        if track["count"] <= _MOST_BY_CHANCE and _major_sigma_m(misplaced) > VAGUE_SIGMA_M:
            return True
    if memory.scratch["now_s"] >= gathered_s(scene, memory, track):
        return False
    sigma_m = _major_sigma_m(honest_covariance(scene, memory, track))
    return bool(sigma_m > _SHARP_SIGMA_M or track["count"] <= _FEW)


@kernel
def _major_sigma_m(covariance: tuple[float, float, float]) -> float:
    xx, xy, yy = covariance
    return math.sqrt((xx + yy) / 2 + math.hypot((xx - yy) / 2, xy))


@kernel
def _follow_reports(scene: Scene, memory: Memory, track: Record) -> None:
    """Give the track the event whose reports it has, and merge any other such into it."""
    if track["number"] != NOBODY and has_left(memory, track):
        orphan(scene, memory, track)
    if track["number"] == NOBODY and can_be_located(memory, track):
        number = inheritance(memory, track)
        if number != NOBODY:
            name(memory, track, number)
    if track["number"] != NOBODY:
        merge_twins(memory, track)


@kernel
def _is_ready(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a track has evidence enough for a new event."""
    if track["odds"] < odds_to_publish(scene, memory, track):
        return False
    if track["odds"] < scene.options["publish_odds"] + _BESIDE_RUN_ODDS and is_in_beams(memory, track):
        return False
    if track["count"] == 2:
        return bool(memory.scratch["now_s"] >= track["born_s"] + PAIR_WAIT_S)
    if not can_be_located(memory, track) or may_be_mixture(scene, memory, track):
        return False
    may_mix = may_mix_shots(memory, track)
    if may_mix and _major_sigma_m(_unmixed_covariance(scene, memory, track)) > VAGUE_SIGMA_M:
        return False
    return not (is_contested(scene, memory, track) or is_fringe(scene, memory, track))


@kernel
def _assign_event(scene: Scene, memory: Memory, track: Record, line: Record) -> bool:
    """Name a track for its first line, and say so; unless that would end a young orphan near by.

    An older orphan that shares a report with it is as likely to be this sound as any, and gives its name.
    """
    number = orphan_among(memory, track)
    event, source = at(memory.events, number), line["source"]
    if number != NOBODY and memory.scratch["now_s"] < event["born_s"] + scene.options["reprieve_s"]:
        near = math.hypot(event["source"][0] - source[0], event["source"][1] - source[1]) < _PATIENCE_M
        if near and count_listed(memory, line, number) and count_listed(memory, line, NOBODY) < 3:
            return False
        number = NOBODY
    if number == NOBODY:
        number = find_cracks_event(scene, memory, track)
    name(memory, track, number if line["count"] >= 3 else NOBODY)
    return True


@kernel
def _drop_doubtful(scene: Scene, memory: Memory, line: Record) -> None:
    """Leave out doubtful members, while there are too few for the rest to outvote them."""
    sure = _SURE_AT_FIRST if line["number"] == NOBODY else _SURE_LATER
    if 3 < line["count"] <= _FEW:
        # The chance that a stranger fits grows with the rate of sounds there.
        sure += crowding(scene, memory, line)
        compare_members(scene, memory, line)
    while 3 < line["count"] <= _FEW and count_aimed(memory, line) >= 3:
        weakest = weigh_members(scene, memory, line)
        if line["gains"][weakest] >= sure:
            break
        remove_member(line, weakest)
        _refit(scene, memory, line)


@kernel
def _settle_claims(scene: Scene, memory: Memory, line: Record, number: int) -> None:
    """Leave to other events the reports that the line can do without, and have them free the rest."""
    count = line["count"]
    for k in range(count - 1, -1, -1):
        heard = at(memory.heard, line["members"][k])
        rival = event_of(memory, heard)
        if rival in (NOBODY, number):
            continue
        if _are_enough(line["count"] - 1, count_aimed(memory, line) - heard["aimed"]):
            remove_member(line, k)
        elif not _revise_rival(scene, memory, rival):
            retract(memory, rival, NOBODY)
    if line["count"] < count:
        _refit(scene, memory, line)


@kernel
def _revise_rival(scene: Scene, memory: Memory, number: int) -> bool:
    """Revise an event to what its track still has, if that is enough, and say so."""
    serial, line = at(memory.events, number)["track"], memory.drafts[RIVALS_LINE]
    if serial <= NOBODY:
        return False
    memory.drafts[RIVALS_LINE] = at(memory.tracks, serial)
    for k in range(line["count"] - 1, -1, -1):
        if event_of(memory, at(memory.heard, line["members"][k])) not in (NOBODY, number):
            remove_member(line, k)
    if not can_be_located(memory, line):
        return False
    if line["odds"] < scene.options["publish_odds"] and may_be_sky(scene, memory, line):
        return False
    _refit(scene, memory, line)
    _drop_doubtful(scene, memory, line)
    weigh_readings(scene, memory, line)
    _propose(scene, memory, line, number)
    return True


@kernel
def _refit(scene: Scene, memory: Memory, line: Record) -> None:
    fit(scene, memory, line)
    weigh_members(scene, memory, line)


@kernel
def _propose(scene: Scene, memory: Memory, line: Record, number: int) -> None:
    """Two members get no fix."""
    no_fix = (math.nan, math.nan, math.nan)
    covariance = published_covariance(scene, memory, line) if line["count"] > 2 else no_fix
    event, variance_m2 = at(memory.events, number), covariance[0] + covariance[2]
    is_new = count_listed(memory, line, number) == 0
    line["kind"] = kind_of_track(scene.laws, memory, line, not is_new and event["kind"] == GUNSHOT_KIND)
    is_refinement = (
        0 < count_listed(memory, line, number) == event["count"]
        and line["kind"] == event["kind"]
        and _shift(line, event) <= scene.options["revise_shift"]
        and variance_m2 <= _WIDER * (event["xx"] + event["yy"])
    )
    revise(memory, number, line, covariance)
    mark_as_refinement(memory, is_refinement)


@kernel
def published_covariance(scene: Scene, memory: Memory, line: Record) -> tuple[float, float, float]:
    """Return a fitted line's xx, xy and yy with every allowance, for the stream and for a batch alike."""
    covariance = allow_for_mixing(memory, line, _unmixed_covariance(scene, memory, line))
    return allow_for_timers(memory, line, covariance)


@kernel
def _unmixed_covariance(scene: Scene, memory: Memory, line: Record) -> tuple[float, float, float]:
    """The allowance for distance multiplies what it is given, so the spread of cracks comes after it."""
    covariance = allow_for_run(scene, memory, line, honest_covariance(scene, memory, line))
    covariance = allow_for_cracks(line, allow_for_distance(scene, memory, line, covariance))
    return allow_for_misplacement(scene, memory, line, allow_for_mirror(scene, memory, line, covariance))
