"""Tells the report of a bang's rumble, which has no onset, from the report of the bang.

A detector reports as a lasting sound whatever goes on for a second from one side, as a shot does in a forest.
It gives that report the time of a span that it has judged, which may even begin before the shot.
See journal/bugs/rumble-hides-its-shot.md.
"""

from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.report import CHAINSAW_KIND, GUNSHOT_KIND

RUMBLE_S = 1.0
"""A rumble's report has a time within this of its bang's."""
_DURATIONS_S = (0.9, 3.0)  # A sound that has lasted longer began before the bang.
_LONGER, _FAINTER_DB = 2.0, 10.0  # It is at least so many times as long as its bang, and this much fainter.


@kernel
def may_be_rumble(report: Record) -> Record:
    """Return whether a `REPORT` row is of a lasting sound that has just begun. It takes tables too.

    What a detector calls a shot is no rumble, however long it rang. It may be a second gun's.
    """
    is_lasting = (report["duration_s"] >= _DURATIONS_S[0]) & (report["duration_s"] <= _DURATIONS_S[1])
    return is_lasting & (report["kind"] != CHAINSAW_KIND) & (report["kind"] != GUNSHOT_KIND)


@kernel
def is_rumble_of(report: Record, bang: Record) -> Record:
    """Return whether a report may be the rumble of another, which its array made within `RUMBLE_S` of it."""
    is_longer = report["duration_s"] > _LONGER * bang["duration_s"]
    return may_be_rumble(report) & is_longer & (report["level_db"] < bang["level_db"] - _FAINTER_DB)
