"""What a node's assembly tells its service."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection, Mapping
from dataclasses import dataclass, field

from soundfix.calibrate.options import CalibratorOptions
from soundfix.cluster.roles.spare_cpus import SpareCpus
from soundfix.cluster.roles.worker import StartWorker, start_process
from soundfix.cluster.serving.lag import Lag
from soundfix.cluster.serving.presence import AskClocks
from soundfix.cluster.serving.relay import Relay
from soundfix.cluster.serving.search_port import SearchPort
from soundfix.cluster.serving.usage import Hardware
from soundfix.districts.options import DistrictOptions
from soundfix.site.balancing.loads import PartOptions
from soundfix.store.ledger.inapplicable import RecordId
from soundfix.store.ledger.settings import Role
from soundfix.store.log.rest import Rest


@dataclass(frozen=True, slots=True, kw_only=True)
class ServiceOptions:
    """What a node may be told."""

    first_tokens: Mapping[str, Role] = field(default_factory=dict)
    """By `hash_token`. Each is stored once, so one that is revoked stays revoked."""
    num_replicas: int = 1
    """A majority of this many clocks sets the service's. A node that is alone also beats less often."""
    nodes: Collection[str] = ()
    """The names of the site's nodes, workers too."""
    calibrator: CalibratorOptions = field(default_factory=CalibratorOptions)
    calibrator_processes: int | None = None
    districts: DistrictOptions = field(default_factory=DistrictOptions)
    parts: PartOptions = field(default_factory=PartOptions)
    hardware: Hardware | None = None
    rest: Rest = field(default_factory=Rest)
    lag: Lag = field(default_factory=Lag)
    spare_cpus: SpareCpus | None = None
    relay: Relay | None = None
    searches: SearchPort | None = None
    wall_clock: Callable[[], float] = time.time
    ask_clocks: AskClocks | None = None
    find_unready: Callable[[list[str]], Awaitable[set[str]]] = lambda _: asyncio.sleep(0, set())
    start_worker: StartWorker = start_process
    vote_fault: Callable[[], str | None] = lambda: None
    """Why this node does not count toward the majority, while it should."""
    unlisted_voters: Callable[[], list[str]] = list
    damage: Callable[[], str | None] = lambda: None
    """What is known to be wrong with the archive's old history."""
    history_fault: Callable[[], str | None] = lambda: None
    """What the node has set aside, and the site's history may lack."""
    passed_over: Collection[RecordId] = ()
    """The records that are void, because applying them has failed again and again."""
    is_replica: Callable[[], bool] = lambda: True
    """Whether this node has a place among the replicas now, and so is to have every segment."""
    num_lacking: Callable[[], int] = int
    """How many segments it has no sound file of."""
