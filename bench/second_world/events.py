"""The truth about sources of every sort, as `truth/events.jsonl` lists them."""

from dataclasses import dataclass, replace
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from .acoustics import Arrivals
from .scenarios import Bools, Floats, Ints, Table
from .sounds import AIRCRAFT, BIRD, THUNDER, Sounds

SORTS = ("bang", "rifle", "lasting", "moving", "aloft")
BANG, RIFLE, LASTING, MOVING, ALOFT = range(len(SORTS))
OPTIONAL_KINDS = (BIRD, THUNDER, AIRCRAFT)  # nobody needs these located


@dataclass(frozen=True)
class Spell:
    """A stretch of rain or birdsong."""

    what: str
    from_s: float
    until_s: float


@dataclass(frozen=True)
class Events(Table):
    """One row a source. A bang's `until_s` is its `time_s`."""

    time_s: Floats
    until_s: Floats
    xyz_m: Floats
    kind: Ints
    sort: Ints
    own: Bools
    track: NDArray[np.object_]  # None, or rows of the time of emission, x, y and z

    @classmethod
    def bangs(cls, sounds: Sounds) -> Self:
        """Ordinary sounds, each from one point at one moment."""
        count = len(sounds.time_s)
        sort, own, track = np.full(count, BANG), np.zeros(count, bool), np.full(count, None)
        return cls(sounds.time_s, sounds.time_s, sounds.xyz_m, sounds.kind, sort, own, track)

    @classmethod
    def along(cls, tracks: list[Floats], kind: int, sort: int) -> Self:
        """One source for each track, placed at its middle. A lasting source keeps only that place."""
        count = len(tracks)
        kept = np.full(count, None)
        if sort != LASTING:
            for row, track in enumerate(tracks):
                kept[row] = track
        return cls(
            time_s=np.array([track[0, 0] for track in tracks]),
            until_s=np.array([track[-1, 0] for track in tracks]),
            xyz_m=np.array([track[len(track) // 2, 1:] for track in tracks]),
            kind=np.full(count, kind),
            sort=np.full(count, sort),
            own=np.full(count, kind not in OPTIONAL_KINDS),
            track=kept,
        )


class Heard(NamedTuple):
    """Some sources, and their arrivals, whose `event` is a row of `events`."""

    events: Events
    arrivals: Arrivals


def in_time_order(*parts: Heard) -> Heard:
    """All the parts together, with the events numbered by their start."""
    events = Events.join(*(part.events for part in parts))
    order = np.argsort(events.time_s, kind="stable")
    number = np.argsort(order)
    firsts = np.cumsum([0, *(len(part.events.time_s) for part in parts[:-1])])
    arrivals = [
        replace(part.arrivals, event=number[first + part.arrivals.event])
        for first, part in zip(firsts, parts, strict=True)
    ]
    return Heard(events.take(order), Arrivals.join(*arrivals))
