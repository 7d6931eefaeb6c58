"""Names the incident of each located event.

An event keeps its incident from revision to revision, unless it proves to be another source's. An event of a
run joins the incident that has the run's neighbouring reports. Any other joins the likeliest incident that
was lately heard at its spot. An engine is a run or a saw, and only its incident may hold several kinds.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import islice

import msgspec

from soundfix.model.location import Ellipse, Location

# A detector that does not know engines calls one now a saw, and now something that it has no name for.
SAW, _UNNAMED, _SHOT = "chainsaw", "other", "gunshot"
# A saw rests between cuts, whereas shots from one spot half a minute apart are separate news.
_SAW_GAP_S, _GAP_S = 120.0, 30.0
LONGEST_GAP_S = _SAW_GAP_S
# The backfill comes to the start of a run long after its end has been published live, from the same spot.
_BACKFILL_LEAD_S = 600.0
# A sawyer walks round a tree, so events this much farther apart than their ellipses are still one.
_SLACK_M = 15.0
# However wide the ellipses, events farther apart than this are shown apart.
_MAX_APART_M = 100.0
# While an engine is sounding, a vague line of it may be this far off. It is sounding for this long after one.
_MAX_VAGUE_M, _SOUNDING_S = 400.0, 15.0
# A bang of this few reports is rough: it may be an engine's reports, whose times agree by chance.
_FEW_REPORTS = 4
# In squared sigmas of both ellipses: two lines of one engine are within the first, and hardly ever past the
# second. A rough bang needs the third to join a settled incident, since it is as often a new source's first.
_SAME_Q, _APART_Q, _ROUGH_Q = 9.0, 16.0, 6.0
# Within this, two lines are never reason enough to part what has been shown as one.
_ONE_SITE_M = 50.0
# Under vague clocks, a shot's cracks and echoes can make a second event within this time of it.
_REMAINS_S = 2.0
# That event lies within this distance of the shot, which is about as far as a bullet stays supersonic.
_REMAINS_M = 800.0
# Both ellipses then have at least this semi-major. Sharper clocks let the locator tell cracks and echoes.
_VAGUE_CLOCKS_M = 40.0
_CELL_M = 2 * _MAX_APART_M
# An incident's spot moves to a newer event whose ellipse is at most this much wider.
_FOLLOW_M = 5.0
LEAST_KIN = 2
"""The reports that two events must share to be of one run. One report may fit two sources by chance."""
_FASTEST_MPS = 25.0  # on a forest track
# A vehicle that is out of hearing goes on at up to this speed, and is awaited this long.
_VEHICLE_MPS, _UNHEARD_S = 15.0, 30.0
# Two runs that sound together each have a line within this time of any line of the other's.
_TOGETHER_S = 4.5
_RECENT_LINES = 4  # two each, of two runs
# A sawyer keeps to one tree for a while. So lines of still runs that are within this time, but past this
# distance and these squared sigmas, are of two saws. Joined, the second would have two incidents in turn.
_SIDE_BY_SIDE_S, _BESIDE_M, _BESIDE_Q = 30.0, 80.0, 6.0

Kin = Sequence[tuple[Location, int]]
"""The events that list a run's neighbouring reports, with how many each has, most first."""


class _Place(msgspec.Struct, frozen=True, gc=False):
    """A located line, as far as it matters here."""

    event: str
    kind: str | None
    frame: str | None
    time_s: float
    x_m: float
    y_m: float
    ellipse: Ellipse
    is_run: bool
    is_moving: bool
    is_rough: bool
    """Whether it is a bang of so few reports that an engine may have made it."""

    @classmethod
    def of(cls, line: Location) -> "_Place":
        assert line.time is not None and line.x is not None and line.y is not None and line.ellipse
        is_run, few = line.sort is not None, (line.heard_by or 0) <= _FEW_REPORTS
        sorts = is_run, line.sort == "moving", few and not is_run
        return cls(line.event, line.kind, line.frame, line.time, line.x, line.y, line.ellipse, *sorts)

    @property
    def is_engine(self) -> bool:
        return self.is_run or self.kind == SAW

    def may_share_source(self, other: "_Place") -> bool:
        """Return whether an engine could have made both lines. A shot is never taken for one."""
        if _SHOT in (self.kind, other.kind) and self.kind != other.kind:
            return False
        one, another = (self, other) if self.is_engine else (other, self)
        return one.is_engine and (another.is_engine or another.is_nameless)

    @property
    def is_nameless(self) -> bool:
        """Whether nothing says that it is not an engine's."""
        return self.is_rough and self.kind == _UNNAMED

    def apart_m(self, other: "_Place") -> float:
        return math.hypot(self.x_m - other.x_m, self.y_m - other.y_m)

    def is_apart(self, other: "_Place") -> bool:
        """Return whether two lines are clearly of two sources."""
        speed_mps = _FASTEST_MPS * (self.is_moving or other.is_moving)
        return self.apart_m(other) > _ONE_SITE_M and self.misfit(other, speed_mps)[0] > _APART_Q

    def is_beside(self, other: "_Place") -> bool:
        """Return whether two lines are likelier to be of two runs that sound side by side than of one."""
        still = self.is_run and other.is_run and not (self.is_moving or other.is_moving)
        together = abs(self.time_s - other.time_s) <= _SIDE_BY_SIDE_S
        return still and together and self.apart_m(other) > _BESIDE_M and self.misfit(other)[0] > _BESIDE_Q

    def misfit(self, other: "_Place", speed_mps: float = 0.0) -> tuple[float, float]:
        """Return the squared sigmas between two places of one source, and the area of one such sigma."""
        xx, xy, yy = map(sum, zip(self.ellipse.covariance(), other.ellipse.covariance(), strict=True))
        loose_m2 = (_SLACK_M**2 + (speed_mps * (self.time_s - other.time_s)) ** 2) / _SAME_Q
        xx, yy, x_m, y_m = xx + loose_m2, yy + loose_m2, self.x_m - other.x_m, self.y_m - other.y_m
        determinant = xx * yy - xy * xy
        return (yy * x_m * x_m - 2 * xy * x_m * y_m + xx * y_m * y_m) / determinant, math.sqrt(determinant)


_Cell = tuple[str | None, int, int]


@dataclass(slots=True, eq=False)
class _Spot:
    """Where and when an incident has been heard, in one frame."""

    name: str
    place: _Place
    """Its sharpest recent event, or a vehicle's latest."""
    first: _Place
    """Its earliest event."""
    last_s: float
    recent: tuple[_Place, ...] = ()
    """An engine's newest events on the feed."""
    touched: bool = True

    @property
    def cell(self) -> _Cell:
        return self.place.frame, math.floor(self.place.x_m / _CELL_M), math.floor(self.place.y_m / _CELL_M)

    def silence_s(self, time_s: float) -> float:
        """Return how far a time is outside the span in which the incident was heard."""
        return max(self.first.time_s - time_s, time_s - self.last_s, 0.0)


class Incidents:
    """Ask it to `choose` before a located line is written, and let it `learn` of every line."""

    def __init__(self) -> None:
        self._spots: dict[tuple[str, str | None], _Spot] = {}
        """By incident and frame. An old line that is read again must not hide a place in a newer frame."""
        self._cells: dict[_Cell, list[_Spot]] = {}

    def choose(self, line: Location, old: Location | None, kin: Kin) -> str | None:
        """Return the incident of a line that revises `old`, if any, or None if it begins one."""
        place = _Place.of(line)
        own = old.incident if old and old.kind == line.kind else None
        # An incident that was begun with no position is where the first of its events proves to be.
        is_taken = old is not None and old.ellipse is None and (own, place.frame) in self._spots
        if own and not is_taken and not self._has_left(own, place):
            return own
        if (name := _carried_on(place, kin)) and not self._is_second_run(name, place, kin):
            return name
        found = None if place.is_engine else self._find_bang(place) or self._find_same_shot(place)
        return found or (self._find_engine(place, kin) if place.is_engine or place.is_nameless else None)

    def awaits_engine(self, frame: str, x_m: float, y_m: float, time_s: float) -> bool:
        """Return whether an engine fell silent near this spot, shortly before this time."""
        return any(
            spot.place.is_engine
            and 0 <= time_s - spot.last_s <= _SAW_GAP_S
            and math.dist((x_m, y_m), (spot.place.x_m, spot.place.y_m)) <= _MAX_APART_M
            for spot in self._around(frame, x_m, y_m, _MAX_APART_M)
        )

    def _has_left(self, name: str, place: _Place) -> bool:
        """Return whether a revision shows that its event is not of the engine whose incident it joined."""
        spot = self._spots.get((name, place.frame))
        if spot is None or spot.place.event == place.event:
            return False
        known = spot.place
        if not place.may_share_source(known):
            return place.kind != known.kind or known.is_run
        return not (known.is_rough and place.is_run) and place.is_apart(known)

    def _is_second_run(self, name: str, place: _Place, kin: Kin) -> bool:
        """Return whether an incident has another run just now, apart from this one and nearer its start."""
        if (spot := self._spots.get((name, place.frame))) is None or not place.is_run:
            return False
        own = {event.event for event, shared in kin if shared >= LEAST_KIN}
        return any(
            other.is_run
            and other.event not in own
            and abs(other.time_s - place.time_s) <= _TOGETHER_S
            and other.apart_m(spot.first) < place.apart_m(spot.first)
            and place.is_apart(other)
            for other in spot.recent
        )

    def _find_bang(self, place: _Place) -> str | None:
        nearest, nearest_m = None, _MAX_APART_M
        for spot in self._around(place.frame, place.x_m, place.y_m, _MAX_APART_M):
            known = spot.place
            if known.kind == place.kind and not known.is_run and spot.silence_s(place.time_s) <= _GAP_S:
                radii_m = known.ellipse.semi_major_m, place.ellipse.semi_major_m
                if (apart_m := place.apart_m(known)) < min(nearest_m, math.hypot(*radii_m) + _SLACK_M):
                    nearest, nearest_m = spot.name, apart_m
        return nearest

    def _find_same_shot(self, place: _Place) -> str | None:
        """Return the incident of a vague shot that this one may be the cracks and echoes of, or the reverse.

        It must be the only one that was lately heard near by, since on busy ground shots coincide by chance.
        """
        if place.kind != _SHOT or place.ellipse.semi_major_m < _VAGUE_CLOCKS_M:
            return None
        near = self._around(place.frame, place.x_m, place.y_m, _REMAINS_M)
        recent = list(islice((spot for spot in near if spot.silence_s(place.time_s) <= _GAP_S), 2))
        if len(recent) != 1:
            return None
        known = recent[0].place
        vague = known.kind == _SHOT and known.ellipse.semi_major_m >= _VAGUE_CLOCKS_M
        together = recent[0].silence_s(place.time_s) <= _REMAINS_S
        return recent[0].name if vague and together and not place.is_apart(known) else None

    def _find_engine(self, place: _Place, kin: Kin) -> str | None:
        """Return the incident under which an engine's line is likeliest, of those that could make it."""
        best, best_density = None, 0.0
        for spot in self._around(place.frame, place.x_m, place.y_m, _MAX_VAGUE_M):
            if spot.place.may_share_source(place):
                density = max(_density(spot, known, place) for known in _places_for(spot, place.time_s))
                if density > best_density and not self._is_second_run(spot.name, place, kin):
                    best, best_density = spot.name, density
        return best

    def _around(self, frame: str | None, x_m: float, y_m: float, reach_m: float) -> Iterator[_Spot]:
        """Yield the incidents in the cells that a circle may touch."""
        columns, rows = (
            range(math.floor((at_m - reach_m) / _CELL_M), math.floor((at_m + reach_m) / _CELL_M) + 1)
            for at_m in (x_m, y_m)
        )
        for column in columns:
            for row in rows:
                yield from self._cells.get((frame, column, row), ())

    def learn(self, line: Location) -> None:
        """Take note of a published line."""
        if line.incident is None or line.ellipse is None:
            return
        place = _Place.of(line)
        if (spot := self._spots.get((line.incident, place.frame))) is None:
            spot = self._spots[line.incident, place.frame] = _Spot(line.incident, place, place, place.time_s)
            self._cells.setdefault(spot.cell, []).append(spot)
        elif _replaces(place, spot.place):
            self._leave_cell(spot)
            spot.place = place
            self._cells.setdefault(spot.cell, []).append(spot)
        if place.time_s < spot.first.time_s or place.event == spot.first.event:
            spot.first = place
        if place.is_engine:
            spot.recent = (*spot.recent[1 - _RECENT_LINES :], place)
        spot.last_s, spot.touched = max(spot.last_s, place.time_s), True

    def sweep(self) -> None:
        """Forget the incidents that no line has touched since the sweep before this one."""
        for spot in list(self._spots.values()):
            if spot.touched:
                spot.touched = False
            else:
                del self._spots[spot.name, spot.place.frame]
                self._leave_cell(spot)

    def _leave_cell(self, spot: _Spot) -> None:
        self._cells[spot.cell].remove(spot)
        if not self._cells[spot.cell]:
            del self._cells[spot.cell]


def _replaces(place: _Place, known: _Place) -> bool:
    """Return whether a line says better than an earlier one where their incident is."""
    if place.event == known.event:
        return True
    if known.is_engine and not place.is_engine:
        return False
    if place.is_moving or (known.is_moving and place.is_run):
        return place.time_s >= known.time_s
    if place.is_engine > known.is_engine or (place.is_run and known.is_rough):
        return True
    if known.is_engine and not known.is_rough and place.is_apart(known):
        return False
    return place.ellipse.semi_major_m <= known.ellipse.semi_major_m + _FOLLOW_M


def _places_for(spot: _Spot, time_s: float) -> list[_Place]:
    """Return the places that a line of this time is compared with.

    Rough bangs count only while there is nothing better, or they would lead an incident to its neighbours.
    A line from before the incident began is always compared with its beginning.
    """
    known = spot.place
    near = (each for each in (spot.first, *spot.recent) if abs(each.time_s - time_s) <= _UNHEARD_S)
    others = [each for each in near if each.is_run or known.is_rough]
    if time_s < spot.first.time_s:
        others.append(spot.first)
    return [known, *others]


def _density(spot: _Spot, known: _Place, place: _Place) -> float:
    """Return, up to a factor, how likely an incident heard at one place is to give a line at another."""
    silence_s, since_s = spot.silence_s(place.time_s), abs(place.time_s - known.time_s)
    gap_s = _SAW_GAP_S if known.kind == place.kind == SAW else _GAP_S
    if place.is_run and known.is_engine and known.kind == place.kind and place.time_s < spot.first.time_s:
        gap_s = _BACKFILL_LEAD_S
    elif not (known.is_engine and place.is_engine):
        gap_s = _SOUNDING_S
    if silence_s > gap_s or place.is_beside(known):
        return 0.0
    # A vehicle that is still heard elsewhere has not driven here.
    driven = (known.is_moving or place.is_moving or spot.place.is_moving) and (place.is_run or place.is_rough)
    driven &= since_s <= min(_UNHEARD_S, silence_s + _TOGETHER_S)
    q, area_m2 = place.misfit(known, _VEHICLE_MPS * driven)
    sounding = silence_s <= _SOUNDING_S or driven
    if q > (_APART_Q if sounding and known.is_rough else _ROUGH_Q if place.is_rough else _SAME_Q):
        return 0.0
    vague = sounding or (known.is_run and place.is_run and silence_s <= _UNHEARD_S)
    if place.apart_m(known) > (_MAX_VAGUE_M if vague else _MAX_APART_M):
        return 0.0
    return 1 / (area_m2 * (1 + q / 4) ** 3 * (1 + silence_s / _SOUNDING_S) ** 2)


def _carried_on(place: _Place, kin: Kin) -> str | None:
    """Return the incident that a new event of a run carries on, if any.

    A far array cannot tell two saws apart, so a neighbour's events are among the kin, and only its place
    rules it out.
    """
    for event, shared in kin:
        if shared < LEAST_KIN or event.ellipse is None:
            continue
        other = _Place.of(event)
        if other.frame != place.frame or not (place.is_apart(other) or place.is_beside(other)):
            return event.incident
    return None
