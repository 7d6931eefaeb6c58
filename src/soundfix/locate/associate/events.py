"""Events: the names under which tracks are proposed. A name goes with the reports that it last listed.

Tracks trade reports freely, and an event's newest line may list some that its track has lost. When the
track loses most of them, or ends, the event is an orphan. It waits a while for the track that has them,
since a sound that is retracted and then found again would be published twice.
"""

import math

from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.proposal import Sort
from soundfix.locate.state.deadlines import push_deadline
from soundfix.locate.state.holds import unname
from soundfix.locate.state.memory import NOBODY, Memory, at
from soundfix.locate.state.scene import Scene

# A run's event goes to a bang that has its reports only at these log odds, since the run may have just taken
# it from that very track.
_ODDS_OVER_RUN = 8.0
# A published covariance is about this many times the fit's own.
_USUAL_WIDENING = 4.0


@kernel
def event_of(memory: Memory, heard: Record) -> int:
    """Return the number of the event whose newest line lists the report, or NOBODY."""
    return int(heard["event"]) if at(memory.events, heard["event"])["line"] == heard["line"] else NOBODY


@kernel
def count_listed(memory: Memory, track: Record, number: int) -> int:
    """Return how many of a track's or a draft's members an event lists."""
    listed = 0
    for k in range(track["count"]):
        listed += event_of(memory, at(memory.heard, track["members"][k])) == number
    return listed


@kernel
def _has_most_of(memory: Memory, track: Record, number: int) -> bool:
    return number != NOBODY and bool(
        2 * count_listed(memory, track, number) > at(memory.events, number)["count"]
    )


@kernel
def has_left(memory: Memory, track: Record) -> bool:
    """Return whether a named track has so few of its event's reports that it is another sound."""
    number = track["number"]
    return bool(2 * count_listed(memory, track, number) < at(memory.events, number)["count"])


@kernel
def inheritance(memory: Memory, track: Record) -> int:
    """Return the number of an event, not its own, most of whose reports the track has; or NOBODY."""
    for k in range(track["count"]):
        number = event_of(memory, at(memory.heard, track["members"][k]))
        may_take = at(memory.events, number)["track"] >= NOBODY or track["odds"] > _ODDS_OVER_RUN
        if number != track["number"] and may_take and _has_most_of(memory, track, number):
            return number
    return NOBODY


@kernel
def merge_twins(memory: Memory, track: Record) -> None:
    """Retract in favour of a named track's event all others that it could inherit."""
    twin = inheritance(memory, track)
    while twin != NOBODY:
        retract(memory, twin, track["number"])
        twin = inheritance(memory, track)


@kernel
def orphan_among(memory: Memory, track: Record) -> int:
    """Return the number of an orphan that lists any of the track's members, or NOBODY."""
    for k in range(track["count"]):
        number = event_of(memory, at(memory.heard, track["members"][k]))
        if number != NOBODY and at(memory.events, number)["track"] == NOBODY:
            return number
    return NOBODY


@kernel
def name(memory: Memory, track: Record, number: int) -> None:
    """Give an unnamed track an event, which its bearer loses; or a new one for NOBODY."""
    track["number"] = _take_event(memory, number)
    at(memory.events, track["number"])["track"] = track["serial"]


@kernel
def name_run(memory: Memory, run: Record, number: int) -> int:
    """Give a run an event, which its bearer loses, or a new one for NOBODY. Return its number."""
    number = _take_event(memory, number)
    at(memory.events, number)["track"] = -run["serial"]
    return number


@kernel
def _take_event(memory: Memory, number: int) -> int:
    if number == NOBODY:
        number = memory.scratch["last_number"] = memory.scratch["last_number"] + 1
        at(memory.events, number)["born_s"] = memory.scratch["now_s"]
    else:
        _unname_bearer(memory, number)
    at(memory.events, number)["number"] = number
    return number


@kernel
def _unname_bearer(memory: Memory, number: int) -> None:
    event = at(memory.events, number)
    bearer = at(memory.tracks, event["track"])
    if bearer["number"] == number:
        unname(memory, bearer)
    event["track"] = NOBODY


@kernel
def orphan(scene: Scene, memory: Memory, track: Record) -> None:
    """Take a track's event from it, if it has one."""
    number = track["number"]
    unname(memory, track)
    if number == NOBODY or not memory.scratch["streaming"]:
        return
    event = at(memory.events, number)
    event["track"], event["orphaned_until_s"] = NOBODY, memory.scratch["now_s"] + scene.options["reprieve_s"]
    if memory.scratch["num_deadlines"] < len(memory.deadlines):
        push_deadline(memory, event["orphaned_until_s"], -number)
    else:
        retract(memory, number, NOBODY)


@kernel
def abandon(memory: Memory, track: Record) -> None:
    """Leave a track's event as it was last proposed, for good."""
    event = at(memory.events, track["number"])
    if event["number"] == track["number"]:
        event["line"] = NOBODY
    unname(memory, track)


@kernel
def expire(memory: Memory, number: int) -> None:
    """Meet an orphan's deadline."""
    event = at(memory.events, number)
    unclaimed = event["number"] == number and event["track"] == NOBODY and event["line"] != NOBODY
    if unclaimed and memory.scratch["now_s"] >= event["orphaned_until_s"]:
        retract(memory, number, NOBODY)


@kernel
def retract(memory: Memory, number: int, merged_into: int) -> None:
    event = at(memory.events, number)
    _unname_bearer(memory, number)
    event["line"] = NOBODY
    _add_proposal(memory, event)["merged_into"] = merged_into


@kernel
def revise(memory: Memory, number: int, line: Record, covariance: tuple[float, float, float]) -> None:
    """Propose a fitted draft as an event's newest line. No other event may list its members."""
    scratch, event, ids = memory.scratch, at(memory.events, number), memory.proposed_ids
    event["line"] = scratch["last_line"] = scratch["last_line"] + 1
    event["count"], event["kind"], event["region"] = line["count"], line["kind"], line["region"]
    event["spread"] = line["covariance"][0, 0] + line["covariance"][1, 1]
    # A line that was widened for cracks is worth revising once they are ruled out.
    event["spread"] += (line["crack_spread"][0] + line["crack_spread"][2]) / _USUAL_WIDENING
    event["xx"], event["xy"], event["yy"] = covariance
    for axis in range(4):
        event["source"][axis] = line["source"][axis]
    proposal = _add_proposal(memory, event)
    proposal["xx"], proposal["xy"], proposal["yy"] = covariance
    proposal["log_odds"] = line["odds"]
    for k in range(line["count"]):
        heard = at(memory.heard, line["members"][k])
        heard["event"], heard["line"] = number, event["line"]
        report_id, place = at(memory.reports, line["members"][k])["id"], proposal["stop"]
        while place > proposal["first"] and ids[place - 1] > report_id:
            ids[place] = ids[place - 1]
            place -= 1
        ids[place] = report_id
        proposal["stop"] += 1
    scratch["num_proposed_ids"] = proposal["stop"]


@kernel
def mark_as_refinement(memory: Memory, is_refinement: bool) -> None:
    """Set that of the newest proposal."""
    memory.proposed[memory.scratch["num_proposed"] - 1]["is_refinement"] = is_refinement


@kernel
def mark_as_run(memory: Memory, sort: int, doubt: int) -> None:
    """Make the newest proposal a run's."""
    proposal = memory.proposed[memory.scratch["num_proposed"] - 1]
    proposal["sort"], proposal["doubt"] = sort, doubt


@kernel
def add_kin(memory: Memory, report_id: int) -> None:
    """Tell the arbiter that the newest proposal's source also made this earlier report."""
    scratch = memory.scratch
    memory.proposed[scratch["num_proposed"] - 1]["num_kin"] += 1
    memory.proposed_ids[scratch["num_proposed_ids"]] = report_id
    scratch["num_proposed_ids"] += 1


@kernel
def _add_proposal(memory: Memory, event: Record) -> Record:
    scratch, source = memory.scratch, event["source"]
    proposal = memory.proposed[scratch["num_proposed"]]
    scratch["num_proposed"] += 1
    proposal["track"], proposal["decided_s"] = event["number"], scratch["now_s"]
    proposal["first"] = proposal["stop"] = scratch["num_proposed_ids"]
    proposal["kind"], proposal["region"], proposal["time_s"] = event["kind"], event["region"], source[3]
    proposal["x_m"], proposal["y_m"], proposal["z_m"] = source[0], source[1], source[2]
    proposal["xx"], proposal["merged_into"] = math.nan, NOBODY
    proposal["sort"], proposal["num_kin"], proposal["is_refinement"] = Sort.BANG.value, 0, False
    return proposal
