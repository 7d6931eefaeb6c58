"""Names the incident of each located event.

An event keeps its incident from revision to revision, unless it proves to be another source's. A change of
kind alone ends no incident, since rangers would be told that a real sound was false. An event of a run joins
the incident that has the run's neighbouring reports. Any other joins the likeliest incident that was lately
heard at its spot. An engine is a run or a saw, and only its incident takes in events of several kinds.
"""

import itertools
import math
import struct
from collections import defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np

from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.proposal import Sort
from soundfix.locate.sustained.lines import SAW_STAY_S
from soundfix.model.arrays import Ints, Table
from soundfix.model.ids import number_of
from soundfix.model.jit import brief
from soundfix.model.location import Location
from soundfix.site.feed.places import (
    APART_Q,
    KINDS,
    PLACE,
    ROUGH_Q,
    SAME_Q,
    SAW_KIND,
    SHOT_KIND,
    SLACK_M,
    alerts,
    apart_m,
    is_apart,
    is_beside,
    is_engine,
    is_nameless,
    may_share_source,
    misfit,
)
from soundfix.site.feed.spots import NO_SPOT, Spots, around, find, learn, num_recent, renumber, silence_s

# A saw rests between cuts, whereas shots from one spot half a minute apart are separate news.
_SAW_GAP_S, _GAP_S = 120.0, 30.0
LONGEST_GAP_S = _SAW_GAP_S
# The backfill comes to the start of a run long after its end has been published live, from the same spot.
_BACKFILL_LEAD_S = 600.0
# However wide the ellipses, events farther apart than this are shown apart.
_MAX_APART_M = 100.0
# While an engine is sounding, a vague line of it may be this far off. It is sounding for this long after one.
_MAX_VAGUE_M, _SOUNDING_S = 400.0, 15.0
# A bang of this few reports is rough: it may be an engine's reports, whose times agree by chance.
_FEW_REPORTS = 4
# Under vague clocks, a shot's cracks and echoes can make a second event within this time of it.
_REMAINS_S = 2.0
# That event lies within this distance of the shot, which is about as far as a bullet stays supersonic.
_REMAINS_M = 800.0
# Both ellipses then have at least this semi-major. Sharper clocks let the locator tell cracks and echoes.
VAGUE_CLOCKS_M = 40.0
LEAST_KIN = 2
"""The reports that two events must share to be of one run. One report may fit two sources by chance."""
# A vehicle that is out of hearing goes on at up to this speed, and is awaited this long.
_VEHICLE_MPS, _UNHEARD_S = 15.0, 30.0
# Two runs that sound together each have a line within this time of any line of the other's.
_TOGETHER_S = 4.5
_LEAST_STAYING_LINES = 3  # A vehicle that passes one spot twice has not stayed there.
_MOST_UNLEARNT = 256  # So many lines are learnt in a fraction of a millisecond.
NO_INCIDENT = 0
NO_KIND = -1
"""It is the earlier kind of an event that has had no line."""
_BANG, _MOVING = int(Sort.BANG), int(Sort.MOVING)
_NO_PLACES = np.zeros(0, PLACE)
# NumPy takes five times as long to make a row from a tuple. The last code pads the row to its full size.
_pack_place = struct.Struct("".join(PLACE[name].char for name in PLACE.names or ()) + "0q").pack

Kin = Sequence[tuple[Location, int]]
"""The events that list a run's neighbouring reports, with how many each has, most first."""


class Beside(msgspec.Struct, frozen=True, gc=False):
    """What an incident holds beside one of its lines."""

    event: str
    """Another of its events: the sharpest recent one, or else the first."""
    silence_s: float
    """How far the line's time is outside the span in which the incident was heard."""
    span_s: float


class Incidents:
    """Ask it to `choose` for the lines of proposals, and let it `learn` of all other lines."""

    def __init__(self) -> None:
        self._spots = Spots.empty()
        self.words: dict[str | None, int] = defaultdict(itertools.count(len(KINDS)).__next__)
        """It gives each kind and each frame a number."""
        self.words.update((kind, number) for number, kind in enumerate(KINDS))
        self._unlearnt: list[bytes] = []
        """`PLACE` rows. A call of compiled code costs more than its work, so they go with the next call."""
        self._drafted: list[bytes | bytearray] = []
        """The same for the lines that the ledger has yet to judge."""

    def choose(self, lines: Table, kins: Sequence[Kin]) -> None:
        """Give each located one of some new `LINE` rows its incident and what that holds, and learn of it."""
        kin, kin_stops = list[bytes](), []
        for some in kins:
            if some:
                kin += (
                    self._place_of(event) for event, count in some if count >= LEAST_KIN and event.ellipse
                )
            kin_stops.append(len(kin))
        drafted, known = bytearray(PLACE.itemsize * len(lines)), self._take_unlearnt(len(lines))
        places, kin_places = np.frombuffer(drafted, PLACE), _table(kin)
        _learn_and_choose(*self._spots, known, lines, kin_places, np.array(kin_stops, np.int64), places)
        self._drafted.append(drafted)

    def awaits_engine(self, frame: str, x_m: float, y_m: float, time_s: float) -> bool:
        """Return whether an engine fell silent near this spot, shortly before this time."""
        self._catch_up()
        asked = np.zeros(1, PLACE)
        asked[["frame", "x_m", "y_m", "time_s"]] = self.words[frame], x_m, y_m, time_s
        return _awaits_engine(self._spots, asked)

    def learn(self, line: Location, *, is_draft: bool = False) -> None:
        """Take note of a published line, or of one whose ids are provisional."""
        if line.incident is not None and line.ellipse is not None:
            self._unlearnt.append(place := self._place_of(line))
            if is_draft:
                self._drafted.append(place)
            if len(self._unlearnt) == _MOST_UNLEARNT:
                self._catch_up()

    def settle(self, seen: int, cursors: list[int] | None) -> None:
        """Take `Verdict.cursors` for a draft that followed the cursor `seen`, or None if its numbers hold.

        A void line is like a retracted one: it still shows where and when its incident was heard.
        """
        drafted, self._drafted = self._drafted, []
        if cursors:
            self._catch_up()
            renumber(*self._spots, _table(drafted), seen, np.array(cursors))

    def sweep(self) -> None:
        """Forget the incidents that no line has touched since the sweep before this one."""
        self._catch_up()
        spots = self._spots
        self._spots = spots.only(spots.rows["touched"], int(spots.size[0]) + _MOST_UNLEARNT)
        self._spots.rows["touched"][: self._spots.size[0]] = False

    def _catch_up(self) -> None:
        if len(places := self._take_unlearnt(0)):
            _learn_each(*self._spots, places)

    def _take_unlearnt(self, num_more: int) -> Table:
        """Return the places that wait, and make room for their spots and for so many more."""
        spots, unlearnt, self._unlearnt = self._spots, self._unlearnt, []
        if (size := spots.size.item()) + (count := len(unlearnt) + num_more) > len(spots.rows):
            self._spots = spots.only(np.ones(size, np.bool_), size + max(count, _MOST_UNLEARNT))
        return _table(unlearnt)

    def _place_of(self, line: Location) -> bytes:
        ellipse, is_run = line.ellipse, line.sort is not None
        assert ellipse is not None
        return _pack_place(
            number_of(line.event),
            number_of(line.incident) if line.incident else NO_INCIDENT,
            self.words[line.kind],
            self.words[line.frame],
            line.time,
            line.x,
            line.y,
            ellipse.semi_major_m,
            ellipse.semi_minor_m,
            ellipse.azimuth_deg,
            is_run,
            line.sort == "moving",
            _is_rough(is_run, line.heard_by or 0),
        )


def warm_up_learning() -> None:
    """Compile, or load from the cache, the code that learns of other writers' lines."""
    _learn_each(*Spots.empty(), _NO_PLACES)


def _table(places: Sequence[bytes | bytearray]) -> Table:
    return np.frombuffer(bytearray().join(places), PLACE) if places else _NO_PLACES


@kernel
def _is_rough(is_run: bool, num_reports: int) -> bool:
    return not is_run and num_reports <= _FEW_REPORTS


@brief
def _learn_each(rows: Table, chains: Ints, size: Ints, places: Table) -> None:
    for place in places:
        learn(Spots(rows, chains, size), place)


@brief
def _learn_and_choose(
    rows: Table, chains: Ints, size: Ints, known: Table, lines: Table, kin: Table, stops: Ints, places: Table
) -> None:
    """Learn the `known` places, and then do `Incidents.choose`. It fills in the located lines' `places`.

    `kin` has the places of one line's kin after another's, which end at these `stops`.
    """
    _learn_each(rows, chains, size, known)
    spots, near = Spots(rows, chains, size), np.empty(size[0] + len(lines), np.int64)
    for row in range(len(lines)):
        line, place = lines[row], places[row]
        if np.isnan(line["exact_m"][0]):
            continue
        _fill(place, line, line["stop"] - (lines[row - 1]["stop"] if row else 0))
        incident = _choose(spots, place, kin[stops[row - 1] if row else 0 : stops[row]], line, near)
        place["incident"] = line["incident"] = incident or line["cursor"]
        at = find(spots, place["incident"], place["frame"])
        if at != NO_SPOT:
            line["has_stayed"] = place["kind"] == SAW_KIND and _has_stayed(rows[at], place)
            if place["event"] != place["incident"]:
                line["beside"], line["silence_s"], line["span_s"] = _beside(rows[at], place)
        learn(spots, place)


@kernel
def _fill(place: Record, line: Record, num_reports: int) -> None:
    place["event"], place["kind"], place["frame"] = line["event"], line["kind_word"], line["frame_word"]
    place["time_s"], place["x_m"], place["y_m"] = line["time_s"], line["x_m"], line["y_m"]
    place["semi_major_m"], place["semi_minor_m"] = line["semi_major_m"], line["semi_minor_m"]
    place["azimuth_deg"] = line["azimuth_deg"]
    place["is_run"], place["is_moving"] = line["sort"] != _BANG, line["sort"] == _MOVING
    place["is_rough"] = _is_rough(place["is_run"], num_reports)


@kernel
def _choose(spots: Spots, place: Record, kin: Table, line: Record, near: Ints) -> int:
    """Return a line's incident, or NO_INCIDENT if it begins one. `near` is room for the rows of all spots."""
    own, old_kind = int(line["old_incident"]), line["old_kind_word"]
    is_changed = old_kind != NO_KIND and old_kind != place["kind"]
    if not (is_changed and (alerts(place["kind"]) or not alerts(old_kind))):
        return _find(spots, place, kin, own, line["was_unplaced"] != 0, near)
    # It joins any incident of its new kind. Failing one, it leaves its own only if others are in it.
    incident = _find(spots, place, kin, NO_INCIDENT, False, near)
    return own if not incident and _is_alone(spots, own, place) else incident


@kernel
def _find(spots: Spots, place: Record, kin: Table, own: int, was_unplaced: bool, near: Ints) -> int:
    """`own` is its event's incident so far, and `was_unplaced` says that the event had no position."""
    rows = spots.rows
    # An incident that was begun with no position is where the first of its events proves to be.
    at = find(spots, own, place["frame"])
    if own and (at == NO_SPOT or not (was_unplaced or _has_left(place, rows[at]["place"]))):
        return own
    incident = _carried_on(place, kin)
    at = find(spots, incident, place["frame"])
    if incident and (at == NO_SPOT or not _is_second_run(rows[at], place, kin)):
        return incident
    incident = NO_INCIDENT
    if not is_engine(place):
        incident = _find_bang(spots, place, near) or _find_same_shot(spots, place, near)
    if not incident and (is_engine(place) or is_nameless(place)):
        incident = _find_engine(spots, place, kin, near)
    return incident


@kernel
def _beside(spot: Record, place: Record) -> tuple[int, float, float]:
    """Return the fields of `Beside`, with 0 for the first if there is no other event."""
    other = spot["first"] if spot["place"]["event"] == place["event"] else spot["place"]
    span_s = spot["last_s"] - spot["first"]["time_s"]
    return (
        int(other["event"]) * (other["event"] != place["event"]),
        silence_s(spot, place["time_s"]),
        float(span_s),
    )


@kernel
def _is_alone(spots: Spots, incident: int, place: Record) -> bool:
    """Return whether an incident is known to have had no other located event than this place's."""
    at = find(spots, incident, place["frame"])
    if at == NO_SPOT:
        return True
    return bool(spots.rows[at]["first"]["event"] == place["event"] and not spots.rows[at]["has_several"])


@kernel
def _has_stayed(spot: Record, place: Record) -> bool:
    """Return whether a saw's incident was heard at its spot long before."""
    if spot["place"]["is_moving"] or spot["num_engine_lines"] < _LEAST_STAYING_LINES:
        return False
    for known in (spot["first"], spot["place"]):
        is_sharp = max(known["semi_major_m"], place["semi_major_m"]) <= _MAX_APART_M
        is_earlier = known["kind"] == SAW_KIND and place["time_s"] - known["time_s"] >= SAW_STAY_S
        if is_sharp and is_earlier and misfit(place, known, 0.0)[0] <= SAME_Q:
            return True
    return False


@brief
def _awaits_engine(spots: Spots, places: Table) -> bool:
    place, near = places[0], np.empty(spots.size[0], np.int64)
    for each in range(around(spots, place, _MAX_APART_M, near)):
        spot = spots.rows[near[each]]
        is_timely = 0 <= place["time_s"] - spot["last_s"] <= _SAW_GAP_S
        if is_engine(spot["place"]) and is_timely and apart_m(place, spot["place"]) <= _MAX_APART_M:
            return True
    return False


@kernel
def _has_left(place: Record, known: Record) -> bool:
    """Return whether a revision shows that its event is not of the engine whose incident it joined."""
    if known["event"] == place["event"]:
        return False
    if not may_share_source(place, known):
        return bool(place["kind"] != known["kind"] or known["is_run"])
    return not (known["is_rough"] and place["is_run"]) and is_apart(place, known)


@kernel
def _is_second_run(spot: Record, place: Record, kin: Table) -> bool:
    """Return whether an incident has another run just now, apart from this one and nearer its start."""
    for each in range(num_recent(spot) if place["is_run"] else 0):
        other, is_kin = spot["recent"][each], False
        for row in range(len(kin)):
            is_kin |= kin[row]["event"] == other["event"]
        if (
            other["is_run"]
            and not is_kin
            and abs(other["time_s"] - place["time_s"]) <= _TOGETHER_S
            and apart_m(other, spot["first"]) < apart_m(place, spot["first"])
            and is_apart(place, other)
        ):
            return True
    return False


@kernel
def _find_bang(spots: Spots, place: Record, near: Ints) -> int:
    """Return the nearest incident of such bangs."""
    nearest, nearest_m = NO_INCIDENT, _MAX_APART_M
    for each in range(around(spots, place, _MAX_APART_M, near)):
        spot = spots.rows[near[each]]
        known = spot["place"]
        if (
            known["kind"] == place["kind"]
            and not known["is_run"]
            and silence_s(spot, place["time_s"]) <= _GAP_S
        ):
            reach_m = math.hypot(known["semi_major_m"], place["semi_major_m"]) + SLACK_M
            if apart_m(place, known) < min(nearest_m, reach_m):
                nearest, nearest_m = known["incident"], apart_m(place, known)
    return nearest


@kernel
def _find_same_shot(spots: Spots, place: Record, near: Ints) -> int:
    """Return the incident of a vague shot that this one may be the cracks and echoes of, or the reverse.

    It must be the only one that was lately heard near by, since on busy ground shots coincide by chance.
    """
    if place["kind"] != SHOT_KIND or place["semi_major_m"] < VAGUE_CLOCKS_M:
        return NO_INCIDENT
    num_heard = at = 0
    for each in range(around(spots, place, _REMAINS_M, near)):
        if silence_s(spots.rows[near[each]], place["time_s"]) <= _GAP_S:
            num_heard, at = num_heard + 1, near[each]
    if num_heard != 1:
        return NO_INCIDENT
    known = spots.rows[at]["place"]
    vague = known["kind"] == SHOT_KIND and known["semi_major_m"] >= VAGUE_CLOCKS_M
    together = silence_s(spots.rows[at], place["time_s"]) <= _REMAINS_S
    return int(known["incident"]) if vague and together and not is_apart(place, known) else NO_INCIDENT


@kernel
def _find_engine(spots: Spots, place: Record, kin: Table, near: Ints) -> int:
    """Return the incident under which an engine's line is likeliest, of those that could make it."""
    best, best_density = NO_INCIDENT, 0.0
    for each in range(around(spots, place, _MAX_VAGUE_M, near)):
        spot = spots.rows[near[each]]
        if may_share_source(spot["place"], place):
            density = _most_density(spot, place)
            if density > best_density and not _is_second_run(spot, place, kin):
                best, best_density = spot["place"]["incident"], density
    return best


@kernel
def _most_density(spot: Record, place: Record) -> float:
    """Return the greatest `_density` by the places that a line of this time is compared with.

    Rough bangs count only while there is nothing better, or they would lead an incident to its neighbours.
    A line from before the incident began is always compared with its beginning.
    """
    most = _density(spot, spot["place"], place)
    for each in range(-1, num_recent(spot)):
        other = spot["first"] if each < 0 else spot["recent"][each]
        is_near = abs(other["time_s"] - place["time_s"]) <= _UNHEARD_S
        is_before = each < 0 and place["time_s"] < other["time_s"]
        if is_before or (is_near and (other["is_run"] or spot["place"]["is_rough"])):
            most = max(most, _density(spot, other, place))
    return most


@kernel
def _density(spot: Record, known: Record, place: Record) -> float:
    """Return, up to a factor, how likely an incident heard at one place is to give a line at another."""
    silent_s, since_s = silence_s(spot, place["time_s"]), abs(place["time_s"] - known["time_s"])
    is_alike = known["kind"] == place["kind"]
    # A detector reports a pump only once a minute, when it has run for long.
    is_fixture = known["is_run"] and place["is_run"] and not (known["is_moving"] or place["is_moving"])
    may_rest = place["kind"] == SAW_KIND or (is_fixture and place["kind"] != SHOT_KIND)
    gap_s = _SAW_GAP_S if is_alike and may_rest else _GAP_S
    if place["is_run"] and is_engine(known) and is_alike and place["time_s"] < spot["first"]["time_s"]:
        gap_s = _BACKFILL_LEAD_S
    elif not (is_engine(known) and is_engine(place)):
        gap_s = _SOUNDING_S
    if silent_s > gap_s or is_beside(place, known):
        return 0.0
    # A vehicle that is still heard elsewhere has not driven here.
    moves = known["is_moving"] or place["is_moving"] or spot["place"]["is_moving"]
    driven = (
        moves
        and (place["is_run"] or place["is_rough"])
        and since_s <= min(_UNHEARD_S, silent_s + _TOGETHER_S)
    )
    q, area_m2 = misfit(place, known, _VEHICLE_MPS if driven else 0.0)
    sounding = silent_s <= _SOUNDING_S or driven
    if q > (APART_Q if sounding and known["is_rough"] else ROUGH_Q if place["is_rough"] else SAME_Q):
        return 0.0
    vague = sounding or (known["is_run"] and place["is_run"] and silent_s <= _UNHEARD_S)
    # The first reports of a saw's next cut may pass for a bang, whose place is as vague.
    vague |= known["is_run"] and place["is_rough"] and is_alike and place["kind"] == SAW_KIND and q <= SAME_Q
    if apart_m(place, known) > (_MAX_VAGUE_M if vague else _MAX_APART_M):
        return 0.0
    return 1 / (area_m2 * (1 + q / 4) ** 3 * (1 + silent_s / _SOUNDING_S) ** 2)


@kernel
def _carried_on(place: Record, kin: Table) -> int:
    """Return the incident that a new event of a run carries on, if any.

    A far array cannot tell two saws apart, so a neighbour's events are among the kin, and only its place
    rules it out.
    """
    for row in range(len(kin)):
        other = kin[row]
        if other["frame"] != place["frame"] or not (is_apart(place, other) or is_beside(place, other)):
            return int(other["incident"])
    return NO_INCIDENT
