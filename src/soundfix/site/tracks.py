"""A core's recent tracks, which it brings the feed up to when it takes the lead."""

from collections import deque
from typing import NamedTuple

from soundfix.locate.proposal import Proposal
from soundfix.site.epoch import Epoch

_MEMORY_S = 10.0  # far longer than a takeover


class Track(NamedTuple):
    """A recent track as it stands."""

    proposal: Proposal
    """Its newest with reports."""
    solved: Epoch
    withdrawn: bool


class RecentTracks:
    """Proposals are only kept until a takeover, which is rare, has to sort them out."""

    def __init__(self) -> None:
        self._steps: deque[tuple[list[Proposal], Epoch]] = deque()

    def __bool__(self) -> bool:
        return bool(self._steps)

    def remember(self, proposals: list[Proposal], solved: Epoch) -> None:
        """Take the locator's next proposals."""
        if proposals:
            self._steps.append((proposals, solved))

    def forget(self, heard_s: float) -> None:
        """Drop old proposals. Call it about once a second."""
        while self._steps and self._steps[0][0][-1].decided_s < heard_s - _MEMORY_S:
            self._steps.popleft()

    def standing(self) -> dict[int, Track]:
        """Return the tracks by number, in the order of their last proposals."""
        tracks: dict[int, Track] = {}
        for proposals, solved in self._steps:
            for new in proposals:
                earlier = tracks.pop(new.track, None)
                if new.report_ids:
                    tracks[new.track] = Track(new, solved, False)
                elif earlier:
                    tracks[new.track] = earlier._replace(withdrawn=True)
        return tracks
