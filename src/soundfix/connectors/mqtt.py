"""Subscribes to a LoRaWAN server's uplinks. Every node does, and the log counts each report once.

On a large site the nodes form groups, and the broker gives each uplink to one node of each group. A node that
is dead or paused swallows its share, so there is one more group than the failures that the site survives.

A message at QoS 1 is acknowledged only once it is in the log or on the node's disk, so the broker sends it
again to a node that stopped first. Acknowledgements go in the order of the messages, as MQTT demands. A node
that reaches only a minority of its site withholds them, so that the broker's copy outlasts that minority.

A connection that falls silent may be stalled, and then TCP still brings its uplinks, or it may be dead. So it
is kept for minutes, and meanwhile a spare connection takes the new uplinks. It does so too while
acknowledgements are withheld, since a broker then soon sends no more, and drops what its queue cannot hold.
If the broker refuses a spare, the node withholds only as many as that broker's window allows.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import math
import re
import time
import zlib
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from typing import NamedTuple, NoReturn

import msgspec
from cachetools import TTLCache
from prometheus_client import Gauge

from soundfix.cluster.errors import Overloaded
from soundfix.cluster.files.settings import MqttSettings, RadioServer
from soundfix.cluster.files.tls import explain
from soundfix.cluster.serving.flood_gate import BURST_REPORTS
from soundfix.cluster.tasks import keep_running, running
from soundfix.connectors.access import client_tls, renewable_secret
from soundfix.connectors.envelopes import Opened, read_uplink
from soundfix.connectors.hold import Held
from soundfix.connectors.mqtt_backlog import Backlog, Resent
from soundfix.connectors.mqtt_breaks import Breaks
from soundfix.connectors.mqtt_link import (
    BrokerError,
    Link,
    Message,
    NotAdmitted,
    OtherTermsWanted,
    Terms,
    pattern_of,
)
from soundfix.connectors.uplinks import Arrival, Uplinks
from soundfix.model.errors import DeviceError, InputError
from soundfix.store.ledger.senders import BROKER_PREFIX, Sender, permitted
from soundfix.store.log.resolver import Resolver

_TOPICS: dict[RadioServer, str] = {
    "chirpstack": "application/+/device/+/event/up",
    "things-stack": "v3/+/devices/+/up",
}
# A broker delivers a shared subscription's messages under their plain topics. `$queue` is EMQX's.
_SHARING = re.compile(r"\A(\$share/[^/]+|\$queue)/")
# A broker hangs up after one and a half times this, and uplinks at QoS 0 that are on their way are then lost.
_KEEPALIVE_S = 120
_SHORTER_KEEPALIVES_S = (60, 30, 10)  # Under 3.1.1 a broker can only refuse one that is too long for it.
_PING_EVERY_S = 3.0  # A connection that brings nothing between two pings gets a spare.
_SPARE_LINGER_S = 10.0  # It stays this much longer, for the uplinks that are on their way through it.
_SPARE_OPENS_S = 2.0  # One that has not opened by then is not counted on.
_SUBSCRIBE_S = 120.0
_RECONNECT_S = 1.0
_COMPLAIN_EVERY_S = 300.0
# The most that MQTT 5 allows. With a broker's usual 20, the wait for the disk would overflow its queue.
_MAX_UNACKNOWLEDGED = 65_535
_DRAINED_S = 2.0  # A session is empty once its broker has answered a ping, and sent nothing for this long.
_BACKLOG_S = 1800.0  # By then a broker has sent all that it kept, and a live uplink after it.
_FULL_RETRY_S = 0.2
_CONNECT_S = 10.0
_SLICE_MESSAGES = 100  # About 2 ms of work, after which the node's other work has its turn.
_FEW_NODES = 3  # With no more, one node would take every uplink in any case, so by default all do.
_ONE_DISK = (
    "a node that was cut off had to acknowledge uplinks from its one disk, or those of a minority, since the "
    "broker refused its second connection: allow the client ids that end in `.spare`"
)

_logger = logging.getLogger(__name__)


def sender_of(settings: MqttSettings) -> Sender:
    """Return a broker, as one who brings reports."""
    arrays = None if settings.arrays is None else permitted(settings.arrays)
    return Sender(BROKER_PREFIX + settings.name, arrays, settings.max_unplaced)


class Place(NamedTuple):
    """A node's place among those of its site."""

    number: int = 0
    num_nodes: int = 1
    num_replicas: int = 1
    suffix: str = ""
    """It ends the groups' names. Other nodes give another, so a removed node is in no present group."""

    @classmethod
    def among(cls, node: str, nodes: Iterable[str], num_replicas: int) -> "Place":
        """Return a node's place, given the names of all."""
        names = sorted(nodes)
        return cls(
            names.index(node), len(names), num_replicas, f"-{zlib.crc32(' '.join(names).encode()):08x}"
        )

    def group(self, settings: MqttSettings) -> int | None:
        """Return the group with which it shares a broker's uplinks, or None if it takes them all."""
        num_groups = settings.copies or self.num_nodes
        # Only ChirpStack's broker is likely to speak MQTT 5, which defines shared subscriptions.
        if not settings.copies and settings.server == "chirpstack" and self.num_nodes > _FEW_NODES:
            num_groups = max(2, (self.num_replicas + 1) // 2)
        group = self.number % num_groups
        return group if group + num_groups < self.num_nodes else None


class Session(msgspec.Struct, frozen=True):
    """What a node asks a broker to keep for it."""

    name: str
    """The broker's, in the settings."""
    address: tuple[str, int]
    topic: str
    filters: tuple[str, ...]
    """It subscribes to the first of these that the broker allows."""
    is_shared: bool

    @classmethod
    def of(cls, settings: MqttSettings, place: Place) -> "Session":
        """A group in `topic` is the last resort, since one failed node would take its share with it."""
        given, group = settings.topic or _TOPICS[settings.server], place.group(settings)
        topic = _SHARING.sub("", given)
        shared = [] if group is None else [f"$share/soundfix-{settings.name}-{group}{place.suffix}/{topic}"]
        address = settings.host, settings.port or (8883 if settings.tls else 1883)
        filters = tuple(dict.fromkeys([*shared, topic, given]))
        return cls(settings.name, address, topic, filters, len(filters) > 1)

    def client_id(self, node: str) -> str:
        return f"soundfix-{self.name}-{node}"


class Subscription:
    """One broker, for one node."""

    def __init__(
        self, settings: MqttSettings, node: str, place: Place, uplinks: Uplinks, connected: Gauge
    ) -> None:
        self._settings, self._sender = settings, sender_of(settings)
        self._uplinks = uplinks
        self._batches = asyncio.Queue[list[Message]]()
        self._connection = _Connection(settings, node, place, self._batches.put_nowait, connected)
        self.session, self.is_lasting = self._connection.session, self._connection.is_lasting
        self.leave, self.breaks = self._connection.leave, self._connection.breaks
        self.take_all = self._connection.ask_for_spare
        """For some seconds, take every uplink, and not only this node's share."""
        self._topics = pattern_of(self.session.topic)
        self.beside: Sequence[Subscription] = ()
        """All the node's subscriptions to this broker."""
        self._owed, self._is_owing = deque[tuple[Held | None, Message]](), asyncio.Event()

    def running(self) -> contextlib.AbstractAsyncContextManager[None]:
        """Listen until the block ends, connecting again whenever the broker is lost."""
        works = (functools.partial(self._connection.keep_listening, is_spare) for is_spare in (False, True))
        return running(keep_running(self._take), self._acknowledge(), *map(keep_running, works))

    @property
    def is_working(self) -> bool:
        return bool(self._connection.working)

    async def wind_up(self, node: str, session: Session) -> bool:
        """Take the uplinks that the broker keeps for a session, and end it. Return whether that was done."""
        try:
            await self._connection.wind_up(session.client_id(node), session.filters)
        except (BrokerError, OSError) as error:
            self.note_left(node, session, explain(error), may_pass=not isinstance(error, NotAdmitted))
            return False
        return True

    def note_left(self, node: str, session: Session, why: str, *, may_pass: bool = False) -> None:
        """Tell the operator of a session that cannot be emptied. A cause that may pass is only logged."""
        cause = f"uplinks may wait at the broker for {session.client_id(node)}: {why}"
        if may_pass:
            _logger.warning("%s: %s", self._settings.name, cause)
        else:
            self._uplinks.faults.note(self._sender.name, None, cause)

    async def _take(self) -> NoReturn:
        count = 0
        while True:
            for message in await self._batches.get():
                held, taker = None, self._taker_of(message)
                try:
                    arrival = taker._read(message)
                    # A spare connection asks for QoS 0, and so shows nothing of what the server publishes.
                    if arrival and message.link.is_lasting == self.is_lasting:
                        self.breaks.has_qos_0 = not message.packet_id
                    while arrival and not (held := taker._hold(arrival, message)) and not message.link.lost:
                        await asyncio.sleep(_FULL_RETRY_S)
                except (InputError, Overloaded) as error:
                    array = error.array if isinstance(error, DeviceError) else None
                    cause = f"{error} (on {message.topic.decode(errors='replace')})"
                    self._uplinks.faults.note(taker._sender.name, array, cause)
                if message.packet_id:
                    self._owed.append((held, message))
                    message.link.window.note_message(time.monotonic())
                    self._is_owing.set()
                    backlog = self._connection.backlog
                    if backlog and backlog.link is message.link and backlog.follows_full_queue(message):
                        self.breaks.overflowed()
                if not (count := (count + 1) % _SLICE_MESSAGES):
                    await asyncio.sleep(0)

    def _taker_of(self, message: Message) -> "Subscription":
        """What the broker kept for an earlier subscription may now belong to another table."""
        return next((each for each in (self, *self.beside) if each._topics.fullmatch(message.topic)), self)

    def _read(self, message: Message) -> Arrival | None:
        # A lasting session keeps every earlier subscription, and MQTT cannot list them.
        if not self._topics.fullmatch(message.topic):
            self._turn_away(message)
            return None
        return self._uplinks.read(self._settings.server, message.payload, self._sender)

    def _turn_away(self, message: Message) -> None:
        """Raises `DeviceError` if the message has reports."""
        found = None
        with contextlib.suppress(InputError):
            found = read_uplink(self._settings.server, message.payload)
        self._uplinks.outcomes.labels("dropped" if isinstance(found, Opened) else "ignored").inc()
        if isinstance(found, Opened):
            raise DeviceError(found.array, "it came by an earlier subscription, and does not match `topic`")

    def _hold(self, arrival: Arrival, message: Message) -> Held | None:
        """Return None if the uplink should wait for room."""
        uplinks, uplink = self._uplinks, arrival.uplink
        try:
            return uplinks.take(arrival, self._sender)
        except Overloaded:
            # At QoS 1 the broker keeps it, and those behind it. But none should wait for a flood.
            if not message.packet_id or uplinks.hold.reports_of(uplink.sender, uplink.array) > BURST_REPORTS:
                uplinks.outcomes.labels("dropped").inc()
                raise
        return None

    async def _acknowledge(self) -> NoReturn:
        hold = self._uplinks.hold
        while True:
            await self._is_owing.wait()
            await hold.until(lambda: self._is_next(hold.may_confirm))
            withholds, due = not self._is_next(hold.needs_no_copy), []
            if withholds and not self._connection.ask_for_spare():
                due = self._release()
                withholds = not due
            while self._owed and self._is_next(hold.needs_no_copy):
                due.append(self._owed.popleft()[1])
            for link, messages in itertools.groupby(due, lambda message: message.link):
                link.acknowledge(own := list(messages))
                link.window.note_acknowledged(len(own))
            if not self._owed:
                self._is_owing.clear()
            elif withholds:
                await asyncio.sleep(_FULL_RETRY_S)

    def _release(self) -> list[Message]:
        """Return the messages that must be acknowledged from one disk, for the broker to send any more."""
        count = self._owed[0][1].link.window.release(time.monotonic())
        released: list[Message] = []
        while len(released) < count and self._is_next(self._uplinks.hold.may_confirm):
            released.append(self._owed.popleft()[1])
        if released:
            self._uplinks.faults.note(self._sender.name, None, _ONE_DISK)
        return released

    def _is_next(self, is_safe: Callable[[Held], bool]) -> bool:
        """Return whether the oldest message that is owed an acknowledgement may have it."""
        held, message = self._owed[0]
        return held is None or is_safe(held) or message.link.lost


class _Connection:
    """Keeps a subscription open."""

    def __init__(
        self,
        settings: MqttSettings,
        node: str,
        place: Place,
        receive: Callable[[list[Message]], None],
        connected: Gauge,
    ) -> None:
        self.session, self._group = Session.of(settings, place), place.group(settings)
        # A broker keeps uplinks for an absent node only at QoS 1, which The Things Stack does not offer.
        self.is_lasting = settings.server == "chirpstack"
        self.breaks = Breaks(self._group, can_have_qos_1=self.is_lasting)
        self.backlog: Backlog | None = None
        """That of the lasting connection, while it may still be coming."""
        self._settings, self._receive, self._resolver = settings, receive, Resolver()
        self._identifier = self.session.client_id(node)
        self._connected = connected
        # Release 0.6.0's groups had no suffix. A site that shares nothing names none.
        groups = range(place.num_nodes if settings.copies or place.num_nodes > _FEW_NODES else 0)
        earlier = [f"$share/soundfix-{settings.name}-{each}/{self.session.topic}" for each in groups]
        self._filters = {_TOPICS[settings.server], *self.session.filters, *earlier}
        """All that the lasting session may have subscribed to."""
        self._tidied: set[str] = set()
        """Those of them that it has left, and the one that it keeps."""
        self.working: set[Link] = set()
        """The connections that are subscribed, and not silent."""
        self._spare_until_s = -math.inf
        """Until when a spare is wanted, by the monotonic clock."""
        self._spare_is_wanted, self._spare_asked_s = asyncio.Event(), -math.inf
        self._ended_on: str | None = None
        """The filter whose subscription the last connection ended in. Some brokers refuse one like that."""
        path = settings.password_file
        self._password = renewable_secret(path, "mqtt.password_file") if path else None
        self._tls = client_tls(settings) if settings.tls else None
        self._complaints = _Complaints(settings.name)

    async def keep_listening(self, is_spare: bool) -> NoReturn:
        """Keep the usual connection open, or the spare one for as long as it is wanted."""
        while True:
            if is_spare and time.monotonic() >= self._spare_until_s:
                self._spare_is_wanted.clear()
                await self._spare_is_wanted.wait()
            try:
                await self._listen(is_spare)
            except (BrokerError, OSError) as error:
                self._complaints.make(str(error), f"no connection to the broker: {explain(error)}")
            await asyncio.sleep(_RECONNECT_S)

    def ask_for_spare(self) -> bool:
        """Keep a spare connection for some seconds more. Return whether one works, or may be about to."""
        if (now_s := time.monotonic()) >= self._spare_until_s:
            self._spare_asked_s = now_s
        self._spare_until_s = max(self._spare_until_s, now_s + _SPARE_LINGER_S)
        self._spare_is_wanted.set()
        has_spare = any(not link.is_lasting for link in self.working)
        return has_spare or now_s < self._spare_asked_s + _SPARE_OPENS_S

    def leave(self, filters: Iterable[str]) -> bool:
        """Have the lasting session give up earlier subscriptions. Return whether it has."""
        self._filters.update(filters)
        return self._filters <= self._tidied

    async def wind_up(self, identifier: str, filters: Iterable[str]) -> None:
        """End another lasting session, once every uplink that it kept is safe."""
        async with self._open(identifier, lasting=True) as (link, terms):
            async with asyncio.timeout(_SUBSCRIBE_S):
                await _unsubscribe(link, terms, {*self._filters, *filters})
                while True:
                    link.ping()
                    pinged_s, num_acknowledged = time.monotonic(), link.num_acknowledged
                    await asyncio.sleep(_DRAINED_S)
                    if link.heard_s >= pinged_s and link.num_kept == num_acknowledged:
                        break
            link.close(ends_session=True)

    @contextlib.asynccontextmanager
    async def _open(self, identifier: str, *, lasting: bool) -> AsyncIterator[tuple[Link, Terms]]:
        """Connect on the best terms that the broker takes. Raises `BrokerError` or `OSError`."""
        offers = [(False, each_s) for each_s in (_KEEPALIVE_S, *_SHORTER_KEEPALIVES_S)]
        # The Things Stack's own broker speaks only 3.1.1. Another would say whether it can share.
        if self.is_lasting or self._group is not None:
            offers.insert(0, (True, _KEEPALIVE_S))
        for offer in offers:
            terms = None
            try:
                async with self._offer(identifier, lasting, *offer) as (link, terms):
                    yield link, terms
                return
            except BrokerError as error:
                # Some brokers hang up on a version that they do not know.
                has_hung_up = offer[0] and not isinstance(error, NotAdmitted)
                if terms or offer == offers[-1] or not (has_hung_up or isinstance(error, OtherTermsWanted)):
                    raise

    @contextlib.asynccontextmanager
    async def _offer(
        self, identifier: str, lasting: bool, is_5: bool, keepalive_s: int
    ) -> AsyncIterator[tuple[Link, Terms]]:
        (host, port), tls = self.session.address, self._tls() if self._tls else None
        link = Link(self._receive, _MAX_UNACKNOWLEDGED if is_5 else None)
        if identifier == self._identifier and lasting:
            self.backlog = Backlog(link, self._settings.server)
        password = self._password() if self._password else None
        async with contextlib.AsyncExitStack() as reaching, contextlib.AsyncExitStack() as stack:
            async with asyncio.timeout(_CONNECT_S):
                connected = await reaching.enter_async_context(self._resolver.reach(host, port))
                await asyncio.get_running_loop().create_connection(
                    lambda: link, sock=connected, ssl=tls, server_hostname=host if tls else None
                )
            stack.callback(self._note, link, is_working=False)
            stack.callback(link.close)
            async with running(link.keep_reading()):
                async with asyncio.timeout(_CONNECT_S):
                    username = self._settings.username
                    terms = await link.connect(identifier, username, password, keepalive_s, lasting=lasting)
                # The session is at this address, so no later failure counts against it.
                await reaching.aclose()
                yield link, terms

    async def _listen(self, is_spare: bool) -> None:
        """Return only when a spare is no longer wanted."""
        lasting = self.is_lasting and not is_spare
        # A broker would close the first connection for another with the same id.
        async with self._open(self._identifier + ".spare" * is_spare, lasting=lasting) as (link, terms):
            chosen = await self._subscribe(link, terms, is_spare)
            _logger.info("%s: subscribed to %s", self._settings.name, chosen)
            self._complaints = _Complaints(self._settings.name)
            if lasting:
                self._tidied = {chosen}
                self.breaks.resumed(terms.has_session, link.num_kept, Resent.of(link, self._settings.server))
            if not is_spare:
                self.breaks.group = None if chosen == self.session.topic else self._group
            self.breaks.subscribed(link)
            try:
                await self._watch(link, terms, is_spare)
            finally:
                self.breaks.ended(link, link.heard_s, is_lasting=lasting)

    async def _subscribe(self, link: Link, terms: Terms, is_spare: bool) -> str:
        """Return the first filter that the broker takes."""
        filters = self.session.filters
        # A broker with no shared subscriptions grants one as an ordinary topic, which nothing matches.
        can_share = not self.is_lasting if terms.can_share is None else terms.can_share
        if is_spare or not can_share or self._ended_on == filters[0]:
            filters = filters[filters.index(self.session.topic) :]
        async with asyncio.timeout(_SUBSCRIBE_S):
            for chosen in filters:
                self._ended_on = chosen
                is_granted = await link.subscribe(chosen, int(link.is_lasting))
                self._ended_on = None
                if is_granted:
                    return chosen
                if terms.can_share is False:
                    break
        raise BrokerError(f"it refuses the topic {chosen}")

    async def _watch(self, link: Link, terms: Terms, is_spare: bool) -> None:
        is_working, began_s = True, time.monotonic()
        while not is_spare or time.monotonic() < self._spare_until_s:
            if not is_spare and time.monotonic() > began_s + _BACKLOG_S:
                self.backlog = None
            # A node that stayed in an earlier group would be in two.
            if self.is_lasting and is_working and not is_spare and (others := self._filters - self._tidied):
                async with asyncio.timeout(_SUBSCRIBE_S):
                    await _unsubscribe(link, terms, others)
                self._tidied |= others
            self._note(link, is_working)
            if not (is_spare or is_working):
                self._spare_until_s = math.inf
                self._spare_is_wanted.set()
                self._complaints.make("silent", "the broker is silent, so a spare connection is opened")
            elif not is_spare:
                self._spare_until_s = min(self._spare_until_s, time.monotonic() + _SPARE_LINGER_S)
            link.ping()
            pinged_s = time.monotonic()
            await asyncio.sleep(_PING_EVERY_S)
            is_working = link.heard_s >= pinged_s
            if pinged_s > link.heard_s + _KEEPALIVE_S:
                raise BrokerError(f"it has been silent for {_KEEPALIVE_S} s")

    def _note(self, link: Link, is_working: bool) -> None:
        (self.working.add if is_working else self.working.discard)(link)
        self._connected.set(bool(self.working))


async def _unsubscribe(link: Link, terms: Terms, filters: Iterable[str]) -> None:
    """A broker that says that it has no shared subscriptions may hang up on any mention of one."""
    if named := [
        each for each in sorted(filters) if terms.can_share is not False or not _SHARING.match(each)
    ]:
        await link.unsubscribe(named)


class _Complaints:
    def __init__(self, broker: str) -> None:
        self._broker = broker
        self._made: TTLCache[str, bool] = TTLCache(16, _COMPLAIN_EVERY_S)

    def make(self, about: str, text: str) -> None:
        if about not in self._made:
            self._made[about] = True
            _logger.warning("%s: %s", self._broker, text)
