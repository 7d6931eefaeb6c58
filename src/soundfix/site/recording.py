"""What a replay is driven over."""

from dataclasses import dataclass

from soundfix.model.arrays import Table
from soundfix.model.report import Rejection, Roster


@dataclass(frozen=True, slots=True)
class Recording:
    """`reports` are `REPORT` rows, each at the index of its id."""

    reports: Table
    roster: Roster
    rejected: list[Rejection]
    num_repeats: int
    has_receipts: bool = True
    """If not, each `received_s` was made up from the arrays' own times, and says nothing of their clocks."""
