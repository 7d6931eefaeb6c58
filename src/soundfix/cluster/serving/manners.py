"""How long nodes wait for one another, by kind of seat."""

from dataclasses import dataclass

from soundfix.store.schema.records import CALIBRATOR, LEADER, SeatName


@dataclass(frozen=True, slots=True)
class Manners:
    patience_s: float
    """The silence after which a holder is given its last word."""
    num_round_trips: int
    """Patience grows by so many writes' time, since on a slow disk or link the beats come less often."""
    other_seat: SeatName
    deference_s: float
    """The head start that a node in the other seat gives the rest, so that the two jobs run apart."""
    yielding_s: float
    """For this long it also gives the seat up to a node that comes late. After that it has work to lose."""
    cut_off_s: float
    """How long its holder works on while cut off from the log. A calibrator's restart is costly."""


MANNERS = {
    LEADER: Manners(0.2, 3, CALIBRATOR, 0.1, 0.0, 0.0),
    CALIBRATOR: Manners(3.0, 8, LEADER, 3.0, 20.0, 60.0),
}
