"""Whatever else has claimed a run's source: another run, or bangs that were made of its reports.

The runs about one are those in the beams of its nearest array, so the work does not grow with the site.
"""

import math

from soundfix.locate.associate.events import event_of, retract
from soundfix.locate.beams import lasting_hz
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.holds import claim
from soundfix.locate.state.memory import BEAMS, NOBODY, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
)
from soundfix.locate.sustained.labels import share_labels
from soundfix.locate.sustained.lines import is_aloft, is_moving
from soundfix.locate.sustained.workspace import ON_TRIAL

LOST_S = 5.0
"""A moving run that has not been heard for this long could be anywhere near, and is not listened for."""
# Directions cannot tell two runs apart that are within this distance and this many sigmas of each other.
_SAME_M, _SAME_SIGMAS = 30.0, 2.0
# A vehicle that was lost may since have turned, and so be this much farther from its line for each second.
_STRAYING_MPS = 8.0
# A bang of more reports than this was not made of a run's.
_MOST_MISTAKEN_REPORTS = 6


@kernel
def is_lost(memory: Memory, run: Record) -> bool:
    return (
        run["heard_s"] != ON_TRIAL
        and is_moving(run)
        and bool(memory.scratch["now_s"] > run["heard_s"] + LOST_S)
    )


@kernel
def has_twin(scene: Scene, memory: Memory, run: Record) -> bool:
    """Return whether an older run that is still followed is this same source."""
    for beam in range(BEAMS):
        serial = _nearest(scene, memory, run)["beam_runs"][beam]
        other = at(memory.runs, serial)
        if not _is_elder(other, serial, run) or is_lost(memory, other) or _flies_over(run, other):
            continue
        # A run on trial is vague, and must not keep out one that has been found beside it.
        if (other["heard_s"] != ON_TRIAL or run["heard_s"] == ON_TRIAL) and _sigmas(
            run, other, _SAME_M
        ) < _SAME_SIGMAS:
            return True
    return False


@kernel
def _flies_over(run: Record, other: Record) -> bool:
    """Return whether a run is well above one on the ground, which would take its reports if it ended."""
    sigma_m = math.sqrt(run["state_covariance"][2, 2] + other["state_covariance"][2, 2])
    above = run["state"][2] - other["state"][2] > _SAME_M + _SAME_SIGMAS * sigma_m
    return bool(above and run["confirmed"] and not is_aloft(other))


@kernel
def succeed(scene: Scene, memory: Memory, run: Record) -> None:
    """Let a new run carry on the incident of one that has fallen silent near by, which then ends."""
    now_s, heir_of, least = memory.scratch["now_s"], NOBODY, _SAME_SIGMAS + 1
    for beam in range(BEAMS):
        serial = _nearest(scene, memory, run)["beam_runs"][beam]
        other = at(memory.runs, serial)
        if _is_elder(other, serial, run) and other["num_kin"] and now_s > other["heard_s"] + LOST_S / 2:
            sigmas = _sigmas(
                run, other, _SAME_M + is_moving(other) * _STRAYING_MPS * (now_s - other["heard_s"])
            )
            if sigmas < least:
                heir_of, least = serial, sigmas
    if heir_of != NOBODY:
        other = at(memory.runs, heir_of)
        run["num_kin"], run["moved_s"], other["serial"] = other["num_kin"], other["moved_s"], NOBODY
        for k in range(other["num_kin"]):
            run["kin_ids"][k] = other["kin_ids"][k]


@kernel
def _nearest(scene: Scene, memory: Memory, run: Record) -> Record:
    return memory.listeners[scene.placements[run["placement"]]["array"]]


@kernel
def _is_elder(other: Record, serial: int, run: Record) -> bool:
    if serial in (NOBODY, run["serial"]) or other["serial"] != serial or other["frame"] != run["frame"]:
        return False
    return bool(other["born_s"] <= run["born_s"]) and share_labels(run, other)


@kernel
def _sigmas(run: Record, other: Record, slack_m: float) -> float:
    """Return how far apart two runs are, where the slack counts as `_SAME_SIGMAS`."""
    since_s, ours, theirs = run["state_s"] - other["state_s"], run["state"], other["state"]
    x_m, y_m = ours[0] - theirs[0] - since_s * theirs[3], ours[1] - theirs[1] - since_s * theirs[4]
    known, also, least = run["state_covariance"], other["state_covariance"], (slack_m / _SAME_SIGMAS) ** 2
    xx, yy = known[0, 0] + also[0, 0] + least, known[1, 1] + also[1, 1] + least
    xy = known[0, 1] + also[0, 1]
    return math.sqrt((yy * x_m * x_m - 2 * xy * x_m * y_m + xx * y_m * y_m) / (xx * yy - xy * xy))


@kernel
def explain_past(scene: Scene, memory: Memory, work: Record, run: Record, from_s: float) -> None:
    """Let a young run explain what the witnesses in `scratch` have already reported, and debit bangs for it.

    The events of those that are then less likely than not are left in `mistaken`, the oldest first.
    """
    work["num_mistaken"] = 0
    for index in range(memory.scratch["num_near"]):
        listener = memory.listeners[scene.posts[memory.scratch["near"][index]]["array"]]
        for place in heard_between(memory, listener, from_s, math.inf):
            serial = serial_at(memory, place)
            heard = at(memory.heard, serial)
            if heard["serial"] != serial or heard["frame"] != run["frame"]:
                continue
            more_hz = lasting_hz(scene, memory, heard, NOBODY) - heard["lasting_hz"]
            other_hz = heard["clutter_hz"] + heard["echo_hz"] + heard["repeat_hz"] + heard["lasting_hz"]
            heard["lasting_hz"] += more_hz
            if heard["track"] != NOBODY:
                track, lost = at(memory.tracks, heard["track"]), math.log1p(more_hz / other_hz)
                claim(scene, memory, track, heard, heard["gain"] - lost)
                track["odds"] -= lost
                track["support"] -= lost
                if lost > 1 and track["support"] < 0 and event_of(memory, heard) == track["number"]:
                    _note_mistaken(memory, work, track["number"])


@kernel
def _note_mistaken(memory: Memory, work: Record, number: int) -> None:
    mistaken, count = work["mistaken"], work["num_mistaken"]
    if (
        number == NOBODY
        or at(memory.events, number)["count"] > _MOST_MISTAKEN_REPORTS
        or count == len(mistaken)
    ):
        return
    for k in range(count):
        if mistaken[k] == number:
            return
    mistaken[count] = number
    if number < mistaken[0]:
        mistaken[0], mistaken[count] = number, mistaken[0]
    work["num_mistaken"] += 1


@kernel
def retract_mistaken(memory: Memory, work: Record, run: Record) -> None:
    """Retract the mistaken events that the run has not taken over, in favour of its first if it has one."""
    for k in range(work["num_mistaken"]):
        if work["mistaken"][k] != run["number"]:
            retract(memory, work["mistaken"][k], run["number"])
    work["num_mistaken"] = 0
