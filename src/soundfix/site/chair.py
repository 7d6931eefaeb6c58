"""The leader's side of the parts: it calls the cores, its own among them, and chooses who speaks for each.

A speaker loses its part to another of the crew that has read further, which covers a node that is dead,
paused, cut off or slow. Nothing here can make a wrong line, since the arbiter knows an event by its reports.
Invariant: whatever a part's speakers may have left unsaid is owed to the backfill before the checkpoint
passes it.
"""

import itertools
import math
from collections import deque
from dataclasses import dataclass, field

from soundfix.locate.proposal import Proposal
from soundfix.site.crews import CREW_SIZE, Crews, revise
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.leader import OPEN_S, Leader, Turn
from soundfix.site.parts.parts import MOST_PARTS, Parts, part_of
from soundfix.site.speaker import Answer, Call, Progress

# Calls are repeated this often, and sooner while one is unanswered, as when its link is being opened.
_CALL_S, _URGENT_CALL_S = 0.1, 0.02
_BEHIND_S = 0.25  # longer than a healthy core pauses for an epoch, more than the rest of its crew do
# A core that is silent this long, on a node that still beats, is replaced in its crews. One that is only
# overloaded must not be: its parts would overload the next.
_GONE_S = 20.0
_CUT_OFF_S = 2.0  # the same, if its node's own process does not answer either
_LEAST_TURN_S = 1.0  # an opening costs the leader, so two slow speakers must not swap more often
_PROMPT_S = 1.0  # a healthy core has answered within this long
# A part that is this far behind is also owed to the backfill, before a turn's opening stops reaching it.
_LONGEST_LAG_S = 3.0
_MOST_WAITING = 256  # answers of one core: some seconds' worth


@dataclass(slots=True)
class _Core:
    answered_s: float
    progress: Progress | None = None
    call: Call | None = None
    called_s: float = -math.inf
    sequence: int = 0
    """Of the next answer in the call's turn."""
    turn: Turn | None = None
    waiting: deque[Answer] = field(default_factory=lambda: deque(maxlen=_MOST_WAITING))

    def whole_from_s(self, part: int) -> float:
        return self.progress.whole_from_s.get(part, math.inf) if self.progress else math.inf

    def has_heard(self, part: int, duration_s: float) -> bool:
        return self.progress is not None and self.whole_from_s(part) + duration_s <= self.progress.heard_s


@dataclass(slots=True)
class _Floor:
    """One part's place before the arbiter."""

    spoken_s: float
    """Up to this time its proposals have been taken, or are owed."""
    speaker: str | None = None
    wanted_id: int = 0
    wanted_s: float = 0.0
    """When, on its own clock, another of its crew had read up to `wanted_id`."""
    doubted: bool = False
    whole_from_s: float = -math.inf
    """Some speaker has passed over its sounds before this time."""


class Chair:
    """Lasts for one term."""

    def __init__(self, name: str, term: int, parts: Parts, leader: Leader, epochs: dict[int, Epoch]) -> None:
        """`epochs` are the recent ones by number, which the caller keeps."""
        self._name = name
        self._turns = zip(itertools.repeat(term), itertools.count())
        self._parts = parts
        self._leader = leader
        self._epochs = epochs
        self._cores: dict[str, _Core] = {}
        self._floors: list[_Floor] = []
        self._whole_from_s = -math.inf
        """Some speaker has passed over the sounds before this time, however late their reports came."""

    def hear(self, answer: Answer, now_s: float) -> None:
        """Take an answer. `follow` publishes it."""
        if core := self._cores.get(answer.node):
            core.answered_s = now_s
            core.waiting.append(answer)

    def follow(self, own: Progress) -> list[Answer]:
        """Publish the answers whose reports and epoch the leader's own core has reached, and return them."""
        taken = []
        for core in self._cores.values():
            while core.waiting:
                progress = core.waiting[0].progress
                if progress.next_report_id > own.next_report_id or progress.epoch > own.epoch:
                    break
                taken.append(core.waiting.popleft())
                self._take(core, taken[-1], own.epoch)
        return taken

    def calls(self, own: Progress, now_s: float) -> list[tuple[str, Call]]:
        """Choose the speakers, and return the calls to make now, each with its node."""
        del self._floors[len(self._parts) :]
        self._floors += (_Floor(own.heard_s) for _ in range(len(self._floors), len(self._parts)))
        shared = len(self._parts) > 1 or self._floors[0].speaker not in (None, self._name)
        wanted = [self._name, *(self._parts.peers if shared else ())]
        self._cores = {node: self._cores.get(node) or _Core(now_s) for node in wanted}
        self._cores[self._name].progress = own
        for part, floor in enumerate(self._floors):
            self._choose(part, floor)
        calls = [(node, self._call(node, core, own.epoch, now_s)) for node, core in self._cores.items()]
        return [(node, call) for node, call in calls if call]

    def do_chores(self, own: Progress, now_s: float) -> float:
        """Revise the crews, and owe what is in doubt. Return the time up to which all parts have spoken."""
        for part, floor in enumerate(self._floors):
            # A new part reads its arrays for a while before it is home to them, and so passes nothing over.
            if floor.whole_from_s > self._whole_from_s and self._parts.layouts.arrays_of(part):
                self._whole_from_s = floor.whole_from_s
            if floor.doubted or floor.spoken_s < own.heard_s - _LONGEST_LAG_S:
                self._leader.owe_unfinished(self._parts.layouts.arrays_of(part), own.next_report_id)
                floor.doubted, floor.spoken_s = False, max(floor.spoken_s, own.heard_s - _LONGEST_LAG_S)
        self._leader.backfill.whole_from_s = self._whole_from_s
        self._parts.assign(self._revised_crews(now_s))
        return min((floor.spoken_s for floor in self._floors), default=own.heard_s)

    def _revised_crews(self, now_s: float) -> Crews:
        cores, num_parts, old = self._cores, len(self._parts), self._parts.crews
        # At a takeover the crews stand, until their nodes have had time to answer.
        rooms = {
            node: core.progress.room_cores if core.progress else 1.0
            for node, core in cores.items()
            if node != self._name
            and now_s - core.answered_s < (_CUT_OFF_S if node in self._parts.unreached else _GONE_S)
            and (core.progress or any(node in crew for crew in old))
        }
        if num_parts == 1 or len(rooms) < CREW_SIZE:
            return []

        def is_ready(node: str, part: int) -> bool:
            core = cores[node]
            return now_s - core.answered_s < _PROMPT_S and core.has_heard(part, OPEN_S + _LONGEST_LAG_S)

        old = old or [[self._name, *rooms]] * num_parts
        return revise([*old[:num_parts], *[[]] * (num_parts - len(old))], self._name, rooms, is_ready)

    def _choose(self, part: int, floor: _Floor) -> None:
        crews = self._parts.crews
        if not crews and self._cores[self._name].has_heard(part, OPEN_S if floor.speaker else -math.inf):
            floor.speaker = self._name
            return
        crew = crews[part] if part < len(crews) else self._cores
        able = {
            node: core.progress
            for node in crew
            if (core := self._cores.get(node)) and core.progress and core.has_heard(part, 0.0)
        }
        speaker = None if floor.speaker is None else able.pop(floor.speaker, None)
        if not able:
            floor.wanted_id = 0
            return
        # Only what the answers say is compared, so that a leader which is itself behind blames nobody.
        node, ahead = max(able.items(), key=lambda each: each[1].next_report_id)
        if speaker and speaker.next_report_id >= floor.wanted_id:
            floor.wanted_id, floor.wanted_s = ahead.next_report_id, max(floor.wanted_s, ahead.heard_s)
        elif not speaker or ahead.heard_s - floor.wanted_s > _BEHIND_S:
            floor.speaker, floor.wanted_id, floor.wanted_s = node, 0, ahead.heard_s + _LEAST_TURN_S

    def _parts_of(self, node: str) -> list[int]:
        parts = [part for part, floor in enumerate(self._floors) if floor.speaker == node]
        if len(parts) == len(self._floors) and node == self._name:
            return list(range(MOST_PARTS))  # so that a split or a merge needs no new turn
        return parts

    def _call(self, node: str, core: _Core, epoch: int, now_s: float) -> Call | None:
        old, parts = core.call, self._parts_of(node)
        if old is None or old.parts != parts:
            core.call, core.sequence, core.turn = Call(self._name, next(self._turns), parts, epoch), 0, None
        elif old.epoch != epoch:
            core.call = Call(self._name, old.turn, parts, epoch)
        elif node != self._name:
            urgent = not core.sequence and now_s - core.answered_s < _PROMPT_S
            if abs(now_s - core.called_s) < (_URGENT_CALL_S if urgent else _CALL_S):
                return None
        core.called_s = now_s
        return core.call

    def _take(self, core: _Core, answer: Answer, epoch: int) -> None:
        core.progress, call = answer.progress, core.call
        if call is None or answer.turn != call.turn:
            return
        if answer.sequence != core.sequence:
            core.call = None
            return
        core.sequence += 1
        if not call.parts:
            return
        if core.turn is None:
            # A withdrawal holds in any frame, and its region may be of an earlier epoch than its own.
            solved = [(track, epoch if track.withdrawn else track.epoch) for track in answer.opening]
            opening = [
                (track, self._epochs[number])
                for track, number in solved
                if self._is_usable(track.proposal, number, epoch, answer.node)
            ]
            core.turn = self._leader.open_turn(opening)
        progress, proposals = answer.progress, answer.proposals
        if len(self._floors) > 1 or progress.epoch != epoch:
            proposals = [new for new in proposals if self._is_usable(new, progress.epoch, epoch, answer.node)]
        self._leader.publish(core.turn, proposals, self._epochs.get(progress.epoch, self._epochs[epoch]))
        for part, floor in enumerate(self._floors):
            if part in call.parts:
                floor.doubted |= progress.layout < self._parts.layouts.number - 1
                floor.doubted |= core.whole_from_s(part) + OPEN_S > floor.spoken_s
                floor.spoken_s = max(floor.spoken_s, progress.heard_s)
                floor.whole_from_s = max(floor.whole_from_s, progress.whole_from_s.get(part, -math.inf))

    def _is_usable(self, proposal: Proposal, solved: int, epoch: int, node: str) -> bool:
        """Whether the proposal is its part's to make, and in a frame that still stands."""
        if not self._parts.is_at_home(proposal):
            return False
        if solved == epoch or (solved in self._epochs and (node == self._name or not proposal.report_ids)):
            return True
        if solved in self._epochs and self._epochs[epoch].keeps(self._epochs[solved], proposal.region):
            return True
        # Another core's are too many to fit again. The track's next revision, or the backfill, will do.
        if (part := part_of(proposal.track)) < len(self._floors):
            self._floors[part].doubted = True
        return False
