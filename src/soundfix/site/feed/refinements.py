"""Lets a busy part publish one revision for a sound's quick run of refinements.

A line costs the standby, every node and many clients some work, and most refinements are outdone within a
second. So each waits that long, and the newest is published. First lines and corrections never wait, and nor
does the answer to a doubt. See journal/what-a-core-pays.md.
"""

from collections import OrderedDict

from soundfix.locate.proposal import Proposal
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.doubts import is_weak

WAIT_S = 1.0
"""No refinement waits longer."""
_MOST_WEAK = 500  # The busiest part has so many in over ten seconds, by when a track has closed.

Solved = tuple[Proposal, Epoch]


class Refinements:
    """One leader's. A waiting proposal frees no report, so no later one depends on it."""

    def __init__(self) -> None:
        self._waiting = OrderedDict[int, tuple[float, Solved]]()
        """By track, oldest first: since when it has had a refinement, and the newest."""
        self._weak = OrderedDict[int, bool]()
        """The tracks whose last line may be of chance reports, oldest first."""

    @property
    def pending(self) -> bool:
        """Whether any waits."""
        return bool(self._waiting)

    def sift(self, proposals: list[Proposal], epoch: Epoch, now_s: float) -> list[Solved]:
        """Take the live locator's next proposals. Return those that are due now, in order."""
        waiting, weak, due = self._waiting, self._weak, list[Solved]()
        for new in proposals:
            held, was_weak = waiting.get(track := new.track), weak.pop(track, False)
            if new.is_refinement and not was_weak:
                waiting[track] = held[0] if held else now_s, (new, epoch)
                continue
            if held:
                del waiting[track]
            if is_weak(new):
                weak[track] = True
            due.append((new, epoch))
        while waiting and abs(now_s - next(iter(waiting.values()))[0]) >= WAIT_S:
            due.append(waiting.popitem(last=False)[1][1])
        while len(weak) > _MOST_WEAK:
            weak.popitem(last=False)
        return due

    def flush(self) -> list[Solved]:
        """Return all that wait."""
        return [self._waiting.popitem(last=False)[1][1] for _ in range(len(self._waiting))]
