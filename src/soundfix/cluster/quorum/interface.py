"""What a node asks of whatever stands behind its service, and the answers on a site of one node."""

from collections.abc import Awaitable, Callable, Collection
from typing import Protocol

from soundfix.cluster.quorum.holders import Holders
from soundfix.cluster.quorum.spare import Spare
from soundfix.cluster.serving.lag import Lag
from soundfix.cluster.serving.relay import Relay
from soundfix.cluster.serving.search_port import SearchPort
from soundfix.store.log.interface import Log
from soundfix.store.log.rest import Rest
from soundfix.store.log.sqlite import SqliteLog
from soundfix.store.schema.records import SeatName

# Gives the seats that the node's service holds, or None while it is not ready.
Seats = Callable[[], list[SeatName] | None]
# Stores those of a replaced machine's reports that the site lacks. Returns whether it could just now.
TakeReports = Callable[[bytes], Awaitable[bool]]


class Backing(Protocol):
    seats: Seats
    """Set by the node, for each service that it runs."""
    take_reports: TakeReports | None
    """The same."""
    lag: Lag
    """Set by the node."""
    rest: Rest

    @property
    def relay(self) -> Relay | None:
        """The way to pass records to other nodes, if there are any."""

    @property
    def searches(self) -> SearchPort | None:
        """The same for the planner's searches."""

    @property
    def holders(self) -> Holders | None:
        """The same for copies of held uplinks."""

    @property
    def waiting_for(self) -> str:
        """What holds the node up, while it does."""

    def is_replica(self) -> bool:
        """Returns whether this node has a place among the replicas, or is taking one."""

    def vote_fault(self) -> str | None:
        """Returns why this node does not count toward the majority, if it is meant to."""

    def unlisted_voters(self) -> list[str]:
        """Returns the replicas that count toward the majority, though the settings lack them."""

    async def ask_clocks(self) -> dict[str, float]:
        """See `AskClocks`."""

    async def find_unready(self, names: Collection[str]) -> set[str]:
        """Asks these other nodes now, and returns those that do not say that they are ready."""

    async def log(self) -> Log:
        """Returns the log once a majority is in reach. From then on the folder's generation is fixed."""

    async def refill(self, cause: str) -> bool:
        """Tries to replace an archive that is damaged, or too far behind the log. It must not be open."""

    async def until_replaceable(self) -> None:
        """Returns once the archive is known to be damaged, and a sound copy is at hand for `refill`."""

    async def step_back(self) -> None:
        """Sees to it that the log's writes no longer pass through this node, which is about to stop."""


class Embedded:
    relay = searches = holders = None
    waiting_for = "starting"

    def __init__(self, log: SqliteLog, spare: Spare) -> None:
        self.seats: Seats = lambda: None
        self.lag = Lag()
        self.take_reports: TakeReports | None = None
        self.rest = Rest()
        self._log = log
        self._spare = spare

    def is_replica(self) -> bool:
        return True

    def vote_fault(self) -> str | None:
        return None

    def unlisted_voters(self) -> list[str]:
        return []

    async def ask_clocks(self) -> dict[str, float]:
        return {}

    async def find_unready(self, names: Collection[str]) -> set[str]:
        return set()

    async def log(self) -> Log:
        await self._spare.make_first()
        return self._log

    async def refill(self, cause: str) -> bool:
        return await self._spare.refill(cause)

    async def until_replaceable(self) -> None:
        await self._spare.until_needed(self.rest)

    async def step_back(self) -> None:
        """There is no other node."""
