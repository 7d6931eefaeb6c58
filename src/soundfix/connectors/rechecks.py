"""When to send an incident again, because an older write may have landed after the newest. No I/O.

Each wait is several times the last, so a late write is put right within a few times its own lateness.
"""

import itertools
import math
from collections.abc import Mapping, Sequence

SOON_S = 300.0
"""Proxies and web servers give up within this. Only a paused machine holds a write for longer."""


class Rechecks:
    """One tool's incidents in doubt. Each is timed from the first delivery after the doubtful write."""

    def __init__(self, after_s: Sequence[float], inherited: Mapping[str, int]) -> None:
        """A successor cannot tell which waits have ended, so it takes the first long one for the next."""
        self._after_s = after_s
        self._times_s: dict[str, tuple[float, float]] = {}
        """When its waits began, and when the next ends."""
        self._next_s = math.inf
        for name, since_s in reversed(list(inherited.items())):
            self._wait(name, since_s, since_s + SOON_S)

    def begin(self, name: str, now_s: float) -> None:
        """Start an incident's waits anew."""
        self._times_s.pop(name, None)
        self._wait(name, now_s, now_s)

    def take(self, now_s: float, limit: int) -> dict[str, bool]:
        """Return the incidents whose wait has ended, and for each whether it was a long one."""
        if now_s < self._next_s:
            return {}
        due = [(name, *times_s) for name, times_s in self._times_s.items() if times_s[1] <= now_s][:limit]
        for name, since_s, _ in due:
            self._wait(name, since_s, now_s)
        self._next_s = min((due_s for _, due_s in self._times_s.values()), default=math.inf)
        return {name: due_s > since_s + SOON_S for name, since_s, due_s in due}

    def newest(self, limit: int) -> tuple[list[str], dict[str, int]]:
        """Return, newest first, those that are in their short waits, and when the others' waits began."""
        soon, later = [], {}
        for name, (since_s, due_s) in itertools.islice(reversed(self._times_s.items()), limit):
            if due_s <= since_s + SOON_S:
                soon.append(name)
            else:
                later[name] = round(since_s)
        return soon, later

    def _wait(self, name: str, since_s: float, now_s: float) -> None:
        due_s = next((since_s + after_s for after_s in self._after_s if since_s + after_s > now_s), None)
        if due_s is None:
            self._times_s.pop(name, None)
        else:
            self._times_s[name], self._next_s = (since_s, due_s), min(self._next_s, due_s)
