"""What an outbox holds of each incident: what the tool is owed, and what it was last told."""

from dataclasses import dataclass

from cachetools import LRUCache

from soundfix.model.ids import number_of
from soundfix.site.incidents import Incident

_REFUSALS = 10


@dataclass(slots=True)
class Debt:
    opening: bool
    due_s: float
    doubtful: bool
    """Whether the tool may have had a write that was never acknowledged."""
    num_failures: int = 0
    num_refusals: int = 0
    """The failures before which the tool had taken another alert, since the one before."""
    num_delivered: int = -1
    """How many alerts the tool had taken at the last failure."""
    shrank: bool = False
    """Whether it has lost an event, and so may have to be retracted."""
    correction: bool = False
    repeat: bool = False
    """Whether to send it even if the tool has been told the same."""
    only_check: bool = False
    """Whether nothing but a long wait of `Rechecks` has made it due."""
    no_news: bool = False
    """Whether it has gained no sound, and so only amends what the tool has."""
    no_line: bool = False
    """Whether it is only a correction or a repeat, with no line of the feed behind it."""
    other_kind: bool = False
    """Whether only sounds of kinds that the tool does not take have made it due."""

    @property
    def refused(self) -> bool:
        return self.num_refusals >= _REFUSALS


@dataclass(frozen=True, slots=True)
class Told:
    incident: Incident | None
    """None if the tool has never heard of it."""
    next_update_s: float = 0.0
    num_alerts: int = 0
    only_amended: bool = False
    """Whether it went as `no_news`, so that the tool may lack it still."""


class Memory(LRUCache[str, Told]):
    """What the tool was last told of each recent incident."""

    def __init__(self, size: int, unknown_end: int) -> None:
        super().__init__(size)
        self.unknown_end = unknown_end
        """The tool may have any incident that began by then, though it is not here."""

    def forget(self, name: str) -> None:
        self.unknown_end = max(self.unknown_end, number_of(name))

    def popitem(self) -> tuple[str, Told]:
        name, told = super().popitem()
        self.forget(name)
        return name, told
