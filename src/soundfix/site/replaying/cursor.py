"""A place in a recording, before which every report and name is known, and after which none is."""

import bisect
import math

import numpy as np

from soundfix.calibrate.signs import SIGN, Sign, Signs
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.report import Names, Roster
from soundfix.site.recording import Recording
from soundfix.site.storage.memory import MemoryHistory, Shelf

LAST_WAIT_S = 60.0
"""A replay runs on for at least this long after its last report."""
_SIGN_REPORTS = 65_536  # So many are searched for signs at a time.


class Cursor:
    """Hands out a recording's reports as their times come, and the names that they bring."""

    def __init__(self, recording: Recording, shelf: Shelf | None = None) -> None:
        self.roster = Roster()
        self.start_s = float(recording.reports["received_s"][0])
        self.history = MemoryHistory(recording.reports, shelf)
        self._next_id = 0
        self._recording = recording
        self.end_s = float(recording.reports["received_s"][-1])
        self._signs, self._unsigned_id, self._coming = Signs(), 0, np.zeros(0, SIGN)

    def receive_until(self, now_s: float) -> Table:
        if len(new := self.history.receive_until(now_s)):
            self._next_id, whole = self._next_id + len(new), self._recording.roster
            num_known = len(self.roster.arrays)
            _reveal(self.roster.arrays, whole.arrays, new["array"])
            for array in filter(whole.gateways.__contains__, range(num_known, len(self.roster.arrays))):
                self.roster.gateways[array] = whole.gateways[array]
            _reveal(self.roster.kinds, whole.kinds, new["kind"])
        return new

    def is_over(self, now_s: float) -> bool:
        return now_s >= self.end_s + LAST_WAIT_S

    def signs_until(self, now_s: float) -> Table:
        """Return the further signs up to this time. The last report counts as a sound, so all is read."""
        signs = [self._coming[:0]]
        while self.next_sign_s() <= now_s:
            count = bisect.bisect_right(self._coming["received_s"], now_s)
            signs.append(self._coming[:count])
            self._coming = self._coming[count:]
        return signs[-1] if len(signs) <= 2 else np.concatenate(signs)

    def next_sign_s(self) -> float:
        reports = self._recording.reports
        while not len(self._coming) and self._unsigned_id < len(reports):
            self._coming = self._signs.find(reports[self._unsigned_id : self._unsigned_id + _SIGN_REPORTS])
            self._unsigned_id += _SIGN_REPORTS
            if self._unsigned_id >= len(reports):
                self._coming = np.append(self._coming, np.array((self.end_s, Sign.SOUND, self.end_s), SIGN))
        return float(self._coming["received_s"][0]) if len(self._coming) else math.inf

    def next_receipt_s(self, arrays: Mask, until_s: float) -> float:
        """Return when the next report of any of these arrays comes, or `until_s` if that is sooner."""
        reports = self._recording.reports
        coming = reports[self._next_id : bisect.bisect_left(reports["received_s"], until_s, self._next_id)]
        wanted = np.append(arrays, False).take(coming["array"], mode="clip")
        return float(coming["received_s"][wanted].min(initial=until_s))


def _reveal(names: Names, all_names: Names, used: Ints) -> None:
    if len(names) < len(all_names):
        for name in all_names.names[len(names) : used.max() + 1]:
            names.add(name)
