"""A core's side of what passes between it and the leader's: the leader calls, and each core answers.

A core locates the parts that it holds all the time, and says nothing of them until a call gives it a turn.
A turn opens with its recent tracks, so the leader needs nothing from before it. Any message may be lost:
the leader then gives a new turn. An answer is only a hint about reports that are already durable.
"""

import math
from collections import OrderedDict

import msgspec

from soundfix.locate.proposal import Proposal
from soundfix.site.parts.parts import part_of

MEMORY_S = 10.0
"""How far back a turn's opening reaches. It is far longer than a takeover."""
_SENT_MEMORY_S = 6.0  # the same for an opening that goes to another node: on a large site each second costs
# With nothing to propose, a core that has a turn still says this often how far it has read.
_PROGRESS_S = 0.05
_UNCALLED_S = 1.0  # after this the caller is taken to be gone


class Call(msgspec.Struct, array_like=True, tag=True, frozen=True):
    """From the leader to one core, several times a second."""

    leader: str
    turn: tuple[int, int]
    """The leader's term, and a number that rises within it."""
    parts: list[int]
    """Those to speak for in this turn; perhaps none."""
    epoch: int
    """The leader's. Proposals of a later one would have to wait for it."""


class Track(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A recent track as it stands."""

    proposal: Proposal
    """Its newest with reports, if it has had any."""
    withdrawn: bool
    decided_s: float
    epoch: int


class Progress(msgspec.Struct, array_like=True, frozen=True):
    """How far a core has got, and with what."""

    next_report_id: int
    heard_s: float
    epoch: int
    layout: int
    room_cores: float
    """Of its machine, those that it could use."""
    whole_from_s: dict[int, float]
    """By part that it holds: it has heard the whole of every sound since this time."""


class Answer(msgspec.Struct, array_like=True, tag=True, frozen=True):
    """From a core to the leader."""

    node: str
    turn: tuple[int, int]
    sequence: int
    """Counts the turn's answers from 0."""
    progress: Progress
    opening: list[Track]
    """In the first answer of a turn: its parts' recent tracks, oldest first."""
    proposals: list[Proposal]


class Speaker:
    """Remembers a core's recent tracks, and answers the newest call."""

    def __init__(self, name: str) -> None:
        self.call: Call | None = None
        self._name = name
        self._tracks: OrderedDict[int, Track] = OrderedDict()
        self._sequence = 0
        self._called_s = self._answered_s = -math.inf
        self._asked = False

    @property
    def has_tracks(self) -> bool:
        """Whether it has proposed anything lately."""
        return bool(self._tracks)

    def hear(self, call: Call, now_s: float) -> None:
        """Take a call, unless a later leader has called."""
        if self.call is None or call.turn > self.call.turn:
            self._sequence = 0
        elif call.turn < self.call.turn:
            return
        self.call, self._called_s, self._asked = call, now_s, True

    def answer(self, proposals: list[Proposal], progress: Progress, now_s: float) -> Answer | None:
        """Take the next proposals, and return what the caller should be told, if anything."""
        call, answer = self.call, None
        if call and abs(now_s - self._called_s) > _UNCALLED_S:
            self.call = None
        elif call:
            spoken = [new for new in proposals if part_of(new.track) in call.parts]
            due = call.leader == self._name or abs(now_s - self._answered_s) >= _PROGRESS_S
            if spoken or self._asked or (call.parts and due):
                opening = [] if self._sequence else self._opening(call, progress.heard_s)
                answer = Answer(self._name, call.turn, self._sequence, progress, opening, spoken)
                self._sequence, self._answered_s, self._asked = self._sequence + 1, now_s, False
        self._remember(proposals, progress.epoch)
        return answer

    def forget(self, heard_s: float) -> None:
        """Drop old tracks. Call it about once a second."""
        tracks = self._tracks
        while tracks and next(iter(tracks.values())).decided_s < heard_s - MEMORY_S:
            tracks.popitem(last=False)

    def _opening(self, call: Call, heard_s: float) -> list[Track]:
        since_s = -math.inf if call.leader == self._name else heard_s - _SENT_MEMORY_S
        recent = (track for track in self._tracks.values() if track.decided_s >= since_s)
        return [track for track in recent if part_of(track.proposal.track) in call.parts]

    def _remember(self, proposals: list[Proposal], epoch: int) -> None:
        for new in proposals:
            earlier = self._tracks.pop(new.track, None)
            if new.report_ids:
                self._tracks[new.track] = Track(new, False, new.decided_s, epoch)
            elif earlier:
                self._tracks[new.track] = Track(earlier.proposal, True, new.decided_s, epoch)
