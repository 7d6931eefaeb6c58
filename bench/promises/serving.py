"""For how long the site took no reports, and how much of that the faults made unavoidable."""

from typing import NamedTuple

import numpy as np

from bench.promises.record import Record
from bench.promises.timing import Timing

_WAIT_S = 1.0  # A batch that waits longer has met a site that was not serving, for all of its wait.
_STEP_S = 0.05


class Unserved(NamedTuple):
    """Shares of the run."""

    whole: float
    with_no_majority: float
    """While a fault kept most replicas from running or meeting."""
    longest_other_s: float


def unserved(record: Record, timing: Timing) -> Unserved:
    times_s = np.arange(record.run.start_s, record.run.end_s, _STEP_S)

    def within(spans_s: list[tuple[float, float]]) -> np.ndarray:
        covered = np.zeros(len(times_s), bool)
        for span_s in spans_s:
            covered[slice(*np.searchsorted(times_s, span_s))] = True
        return covered

    waits = zip(*timing.acknowledgements_s(), strict=True)
    stalled = within([(sent_s, sent_s + wait_s) for sent_s, wait_s in waits if wait_s > _WAIT_S])
    # The gateway sends nothing new while too many batches are open, and they may never be taken.
    stalled |= times_s > max((send.end_s for send in record.sends if send.status == 200), default=0) + _WAIT_S
    outage = within([(fault.start_s, fault.end_s) for fault in record.faults if fault.outage])
    edges = np.flatnonzero(np.diff(stalled & ~outage, prepend=False, append=False))
    return Unserved(stalled.mean(), (stalled & outage).mean(), _STEP_S * np.diff(edges)[::2].max(initial=0))
