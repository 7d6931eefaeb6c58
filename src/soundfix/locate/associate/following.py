"""Builds tracks from the lines of another locator, which has read the same reports.

A locator that *follows* another searches for no bang and decides on none. It still takes in each report, lets
it join a track, and learns from the tracks that close. So it can go on by itself from any report.
"""

from soundfix.locate.associate.drafts import is_readable
from soundfix.locate.associate.events import abandon, inheritance, name, retract, revise
from soundfix.locate.associate.evidence import agreement, find_due_witnesses, pass_verdict
from soundfix.locate.associate.tracks import adopt, dissolve, gather, refit, take_from_any
from soundfix.locate.clutter.clutter_rates import clear_strays
from soundfix.locate.fit.fuse import fit, start, weigh_members
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import LINE, MAX_MEMBERS, NOBODY, Memory, at
from soundfix.locate.state.scene import Scene


@kernel
def take_told(scene: Scene, memory: Memory, told: Record) -> None:
    """Bring a track up to a line, and propose that line as its own."""
    line, number = memory.drafts[LINE], told["number"]
    line["serial"], line["number"] = NOBODY, number
    _find_members(memory, line, told)
    serial = _bearer(memory, number)
    if line["count"] < 3:
        if serial != NOBODY:
            retract(memory, number, NOBODY)
            dissolve(memory, at(memory.tracks, serial))
        return
    if serial == NOBODY:
        serial = _find_track(scene, memory, line, told)
    if serial == NOBODY:
        return
    track = at(memory.tracks, serial)
    for k in range(line["count"]):
        take_from_any(scene, memory, track, at(memory.heard, line["members"][k]))
    refit(scene, memory, track)
    name(memory, track, number)
    at(memory.events, number)["born_s"] = track["born_s"]
    _propose(memory, track, line, told)


@kernel
def _find_members(memory: Memory, line: Record, told: Record) -> None:
    line["count"], line["frame"] = 0, told["frame"]
    for place in range(told["first"], min(told["stop"], told["first"] + MAX_MEMBERS)):
        serial = line["members"][line["count"]] = _serial_of(memory, memory.told_ids[place])
        line["count"] += serial != NOBODY and is_readable(at(memory.heard, serial), serial, line["frame"])


@kernel
def _serial_of(memory: Memory, report_id: int) -> int:
    """Return the serial of the report with this id, or NOBODY. Ids rise at least as fast as serials."""
    high = memory.scratch["last_heard"]
    low = max(high - min(at(memory.reports, high)["id"] - report_id, len(memory.reports) - 1), 1)
    while low < high:
        middle = (low + high) // 2
        if at(memory.reports, middle)["id"] < report_id:
            low = middle + 1
        else:
            high = middle
    return int(high) if at(memory.reports, high)["id"] == report_id else NOBODY


@kernel
def _bearer(memory: Memory, number: int) -> int:
    """Return the serial of the track that bears an event, or NOBODY."""
    track = at(memory.tracks, at(memory.events, number)["track"])
    return int(track["serial"]) if number != NOBODY and track["number"] == number else NOBODY


@kernel
def _find_track(scene: Scene, memory: Memory, line: Record, told: Record) -> int:
    """Return the serial of an unnamed track for an event's first line, or NOBODY if memory is full."""
    serial = _bearer(memory, inheritance(memory, line))
    if serial != NOBODY:
        # It had found the sound by itself.
        abandon(memory, at(memory.tracks, serial))
        return serial
    start(scene, memory, line, told["x_m"], told["y_m"])
    fit(scene, memory, line)
    weigh_members(scene, memory, line)
    find_due_witnesses(scene, memory, line)
    pass_verdict(scene, memory, line, agreement(scene, memory, line))
    serial = memory.scratch["last_track"] + 1
    adopt(scene, memory, line)
    track = at(memory.tracks, serial)
    if track["serial"] != serial:
        return NOBODY
    if at(memory.reports, memory.scratch["last_heard"])["id"] > told["after_id"]:
        gather(scene, memory, track)
    clear_strays(memory, track)
    return int(serial)


@kernel
def _propose(memory: Memory, track: Record, line: Record, told: Record) -> None:
    """The line keeps the other's place, and the size of its ellipse. The rest is the track's."""
    line["kind"], line["region"], line["odds"] = track["kind"], track["region"], track["odds"]
    line["source"][0], line["source"][1] = told["x_m"], told["y_m"]
    line["source"][2], line["source"][3] = track["source"][2], track["source"][3]
    xx, xy, yy = track["covariance"][0, 0], track["covariance"][0, 1], track["covariance"][1, 1]
    line["covariance"][0, 0], line["covariance"][1, 1] = xx, yy
    line["crack_spread"][0] = line["crack_spread"][2] = 0.0
    widening = told["variance_m2"] / (xx + yy)
    revise(memory, told["number"], line, (widening * xx, widening * xy, widening * yy))
