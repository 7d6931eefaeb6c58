"""What cells say to each other about the reports that they share.

Only `Give` bears on safety, and it is exact: it is committed with the sender's loss and again with the
receiver's gain. The other messages are hints. A leader that has forgotten one is asked or told again.
"""

from collections import defaultdict

import msgspec

from soundfix.site.border.places import Place
from soundfix.site.history import Note

Name = tuple[int, int]
"""A report's home cell and its id there, which mean the same in every cell."""
Stamped = tuple[int, int, float]
"""A name and the report's `array_time_s`, by which a cell can find its copy in history."""
Rank = tuple[bool, bool, int]
"""Of a claim: whether it is published, whether it is on its cell's ground, and minus that cell's number."""


class Want(msgspec.Struct, array_like=True, tag=0, frozen=True):
    """A claim on some reports. It goes to their home, which passes it on to any borrower."""

    cell: int
    """The claimant."""
    times_s: list[float]
    """The sound's time, and any other at which a wrong clock may have put its reports in an event."""
    sound: list[Name]
    wanted: list[Stamped]
    event: str | None
    """The claimant's event for the sound, if it has one."""
    on_own_ground: bool
    place: Place | None

    @property
    def rank(self) -> Rank:
        """The higher of two claims on a free report gets it."""
        return self.event is not None, self.on_own_ground, -self.cell


class Give(msgspec.Struct, array_like=True, tag=1, frozen=True):
    """Hands reports over: a loan from their home, or their return to it."""

    reports: list[Stamped]


class Listed(msgspec.Struct, array_like=True, tag=2, frozen=True):
    """The reports that one of the sender's events now lists. A retracted event has none."""

    event: str
    time_s: float
    reports: list[Name]
    located: bool
    twin: str | None = None
    """An event of the receiver's that is the same sound. `event` is then already in the site's feed."""
    unlisted: list[Name] = []
    """The reports of a claim that is this same sound by its time and place."""


Message = Want | Give | Listed

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(list[Message]).decode


def read_note(note: Note) -> list[Message]:
    """Return a note's messages. One with none only shows that its sender's leader is at work."""
    return _decode(note.body)


class Outbox:
    """Gathers a step's messages into one note for each cell."""

    def __init__(self) -> None:
        self._messages: defaultdict[int, list[Message]] = defaultdict(list)
        self._after: defaultdict[int, int] = defaultdict(int)

    def __bool__(self) -> bool:
        return bool(self._messages)

    def send(self, cell: int, *messages: Message, after_cursor: int = 0) -> None:
        """Write to a cell, be it only an empty note."""
        self._messages[cell] += messages
        self._after[cell] = max(self._after[cell], after_cursor)

    def take(self) -> list[Note]:
        """Return the notes, and begin afresh."""
        notes = [Note(cell, _encode(said), self._after[cell]) for cell, said in self._messages.items()]
        self._messages.clear()
        self._after.clear()
        return notes
