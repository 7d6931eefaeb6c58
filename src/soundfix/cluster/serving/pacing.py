"""How often a log takes an entry of reports. No I/O.

An entry costs every replica about the same however little it holds. A quiet site can afford one for each
request, and waits for nothing. A busy one leaves a gap between entries, though never before the first.
"""

import numpy as np

# The gap at these numbers of reports a second. Fernmoor's peak is a little below the second, and a longer gap
# would slow its acknowledgements. The third is a large cell's, which shares its machine with others.
_RATES_HZ, _GAPS_S = (100.0, 800.0, 2000.0), (0.0, 0.006, 0.045)
_COUNT_S = 1.0


class Pacing:
    """Follows the rate at which one ledger takes reports. Every replica finds about the same."""

    def __init__(self, next_report_id: int, now_s: float) -> None:
        self.gap_s = 0.0
        """The least time from one entry of the writer's to the next."""
        self._since = next_report_id, now_s

    @property
    def busy(self) -> bool:
        """Whether the log takes well over Fernmoor's peak, so that a change of leader is costly."""
        return self.gap_s > 2 * _GAPS_S[1]

    def note(self, next_report_id: int, now_s: float) -> None:
        """Take the ledger's count after an entry."""
        first_id, since_s = self._since
        if now_s - since_s >= _COUNT_S:
            rate_hz, self._since = (next_report_id - first_id) / (now_s - since_s), (next_report_id, now_s)
            self.gap_s = float(np.interp(rate_hz, _RATES_HZ, _GAPS_S))
