"""What a calibrator is given when it starts again after crashes. A node and a replay both go by it."""

CRASH_MEMORY_S = 600.0
"""A crash is recent for this long."""
_CRASHES_TO_SKIP = 2  # After so many of late, the cause is taken to be a stored report.
_CRASHES_TO_FORGET = 2  # After so many with no old report, it is taken to be the stored map.


class Recovery:
    """Call `begin` before each start, and then read `rereads` and `afresh`."""

    def __init__(self) -> None:
        self.rereads, self.afresh = True, False
        self._num_blind_crashes = 0
        """Those of calibrators that read no old report. They may be days apart, so none fades."""

    def begin(self, num_recent_crashes: int) -> None:
        """A new map needs the old receipts, but they may be at fault too, so it tries both ways."""
        self.afresh = self._num_blind_crashes >= _CRASHES_TO_FORGET
        self.rereads = not self.rereads if self.afresh else num_recent_crashes < _CRASHES_TO_SKIP

    def note_crash(self) -> None:
        self._num_blind_crashes += not self.rereads

    def note_round(self) -> None:
        """Say that a round has ended with nothing left to do."""
        self._num_blind_crashes *= not self.afresh
