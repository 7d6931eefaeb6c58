"""One connection to an MQTT broker, with the few packets of versions 3.1.1 and 5 that a subscriber needs.

The usual libraries make three system calls and several objects for each message, which is more than all the
rest of an uplink's way costs. See journal/mqtt-at-scale.md. Here all that has come is read at once.
"""

import asyncio
import itertools
import re
import time
from collections.abc import Callable, Iterable
from typing import NamedTuple, NoReturn, cast

import msgspec
from paho.mqtt.client import convert_connack_rc_to_reason_code
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties, VariableByteIntegers
from paho.mqtt.reasoncodes import ReasonCode

from soundfix.connectors.mqtt_window import Window

_NEVER_EXPIRES = 0xFFFFFFFF
_EXPIRES_NOW = b"\0\5\x11\0\0\0\0"  # a normal disconnection, with a Session Expiry Interval of 0
_MAX_UNREAD_BYTES = 64 << 20  # Beyond this the broker must keep them. No longer packet can be read.
_SLICE_BYTES = 256 << 10  # Cutting so many into packets takes about a millisecond.
_FIRST_FAILURE = 0x80  # of the reason codes
# The refusals that another version or keep-alive can cure. In 3.1.1 mosquitto blames the client's id for a
# keep-alive above its limit. A broker of that version may also call MQTT 5's properties a bad id.
_OTHER_TERMS_MAY_DO = (0x01, 0x02, 0x81, 0x82, 0x84)


class BrokerError(Exception):
    """The broker has refused, or the connection has ended."""


class NotAdmitted(BrokerError):
    """The broker has refused the connection."""


class OtherTermsWanted(NotAdmitted):
    """It may take another version of MQTT, or a shorter keep-alive."""


class Terms(NamedTuple):
    """What a broker says as it admits a connection."""

    has_session: bool
    """Whether it still had the lasting session, and so what was published for it."""
    can_share: bool | None
    """Whether it has shared subscriptions. Under 3.1.1 it cannot say."""


class Message(msgspec.Struct):
    """What a broker has sent."""

    link: "Link"
    topic: bytes
    payload: bytes
    packet_id: bytes
    """Empty at QoS 0, which has no acknowledgement."""


def pattern_of(topic_filter: str) -> re.Pattern[bytes]:
    """Return what fully matches the topics of a filter."""
    pattern = re.escape(topic_filter).replace(r"\+", "[^/]*").replace(r"/\#", "(/.*)?").replace(r"\#", ".*")
    return re.compile(pattern.encode(), re.DOTALL)


class Link(asyncio.Protocol):
    """With `max_unacknowledged` it speaks MQTT 5, and otherwise 3.1.1."""

    _transport: asyncio.Transport

    def __init__(self, receive: Callable[[list[Message]], None], max_unacknowledged: int | None) -> None:
        self.lost = False
        """Once it is, the broker sends again what a lasting session has not acknowledged."""
        self.is_lasting = False
        """Whether its session outlasts it."""
        self.num_kept = self.num_acknowledged = 0
        """How many messages have come at QoS 1, and how many of them have been acknowledged."""
        self.num_resent = 0
        """How many of them the broker had sent into an earlier connection."""
        self.resent_payloads: list[bytes] = []
        """Those of the first and the last of these."""
        self.window = Window()
        self.heard_s = time.monotonic()
        """When anything last came."""
        self._receive, self._max_unacknowledged = receive, max_unacknowledged
        self._is_5 = max_unacknowledged is not None
        self._unread, self._changed = bytearray(), asyncio.Event()
        self._answers = asyncio.Queue[bytes]()
        self._packet_ids = itertools.count(1)
        self._cause = "it has closed the connection"

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        self.lost, self._cause = True, str(error or "") or self._cause
        self._changed.set()

    def data_received(self, data: bytes) -> None:
        self._unread += data
        self.heard_s = time.monotonic()
        self._changed.set()
        if len(self._unread) > _MAX_UNREAD_BYTES:
            self._transport.pause_reading()

    async def keep_reading(self) -> NoReturn:
        """Pass on messages and answers. Raises `BrokerError`, but only after all that had come."""
        while True:
            try:
                num_read = self._read_slice()
            except (IndexError, ValueError):
                raise BrokerError("it does not speak MQTT") from None
            if not self.lost and len(self._unread) <= _MAX_UNREAD_BYTES < len(self._unread) + num_read:
                self._transport.resume_reading()
            if num_read >= _SLICE_BYTES:
                await asyncio.sleep(0)
            elif self.lost:
                raise BrokerError(self._cause)
            else:
                self._changed.clear()
                await self._changed.wait()

    async def connect(
        self, identifier: str, username: str | None, password: str | None, keepalive_s: int, *, lasting: bool
    ) -> Terms:
        """Begin a session, or resume a lasting one. Raises `BrokerError`."""
        credentials = [] if username is None else [username] if password is None else [username, password]
        flags, properties, self.is_lasting = (0, 0x80, 0xC0)[len(credentials)], b"", lasting
        if not lasting:
            flags |= 0x02  # for a clean session
        if self._is_5:
            wishes = Properties(PacketTypes.CONNECT)  # type: ignore[no-untyped-call]
            wishes.SessionExpiryInterval = _NEVER_EXPIRES * lasting
            wishes.ReceiveMaximum = self._max_unacknowledged
            properties = wishes.pack()  # type: ignore[no-untyped-call]
        start = _texts(["MQTT"]) + bytes([4 + self._is_5, flags]) + keepalive_s.to_bytes(2) + properties
        self._send(PacketTypes.CONNECT << 4, start + _texts([identifier, *credentials]))
        answer = await self._answers.get()
        if code := answer[1]:
            refusal = OtherTermsWanted if code in _OTHER_TERMS_MAY_DO else NotAdmitted
            raise refusal(f"it refuses the connection: {self._name_of(code)}")
        return Terms(bool(answer[0] & 1), _can_share(answer[2:]) if self._is_5 else None)

    async def subscribe(self, topic_filter: str, qos: int) -> bool:
        """Return whether the broker agrees. It may first send all that it has kept."""
        answer = await self._ask(PacketTypes.SUBSCRIBE, _texts([topic_filter]) + bytes([qos]))
        return answer[-1] < _FIRST_FAILURE

    async def unsubscribe(self, topic_filters: Iterable[str]) -> None:
        """End any subscriptions of the session's to these."""
        await self._ask(PacketTypes.UNSUBSCRIBE, _texts(topic_filters))

    def ping(self) -> None:
        """Ask for a sign of life."""
        self._send(PacketTypes.PINGREQ << 4, b"")

    def acknowledge(self, messages: Iterable[Message]) -> None:
        """Tell the broker that it need not keep these. They must be in the order in which they came."""
        if not self._transport.is_closing():
            start = bytes([PacketTypes.PUBACK << 4, 2])
            packets = [start + each.packet_id for each in messages]
            self.num_acknowledged += len(packets)
            self._transport.write(b"".join(packets))

    def close(self, *, ends_session: bool = False) -> None:
        """Take leave, without waiting for a broker that may be gone. Only MQTT 5 can end a session so."""
        self._send(PacketTypes.DISCONNECT << 4, _EXPIRES_NOW if ends_session and self._is_5 else b"")
        self.lost = True
        self._transport.close()

    async def _ask(self, kind: int, payload: bytes) -> bytes:
        self._send(kind << 4 | 2, next(self._packet_ids).to_bytes(2) + bytes(self._is_5) + payload)
        return await self._answers.get()

    def _send(self, first_byte: int, rest: bytes) -> None:
        if not self._transport.is_closing():
            length = VariableByteIntegers.encode(len(rest))  # type: ignore[no-untyped-call]
            self._transport.write(bytes([first_byte]) + length + rest)

    def _name_of(self, code: int) -> object:
        try:
            return ReasonCode(PacketTypes.CONNACK, identifier=code)
        except (KeyError, ValueError):
            return convert_connack_rc_to_reason_code(code)  # type: ignore[arg-type]

    def _read_slice(self) -> int:
        """Handle the next whole packets, and return how many bytes they had."""
        unread, at, messages = self._unread, 0, []
        while at < _SLICE_BYTES and (found := _length_at(unread, at + 1)):
            length, start = found
            if length + 5 > _MAX_UNREAD_BYTES:
                raise BrokerError(f"it sends a message of {length} bytes")
            if start + length > len(unread):
                break
            first_byte, at = unread[at], start + length
            kind, rest = first_byte >> 4, bytes(unread[start:at])
            if kind == PacketTypes.PUBLISH:
                messages.append(self._message(rest, bool(first_byte & 0x06)))
                if first_byte & 0x08:  # This is MQTT's flag DUP.
                    self.num_resent += 1
                    self.resent_payloads[1:] = [messages[-1].payload]
            elif kind in (PacketTypes.CONNACK, PacketTypes.SUBACK, PacketTypes.UNSUBACK) and length >= 2:
                self._answers.put_nowait(rest)
            elif kind == PacketTypes.DISCONNECT and rest:
                self._cause = f"it has ended the session, with the reason code {rest[0]}"
        del unread[:at]
        if messages:
            self._receive(messages)
        return at

    def _message(self, rest: bytes, has_id: bool) -> Message:
        self.num_kept += has_id
        after_topic = 2 + (rest[0] << 8 | rest[1])
        start = after_id = after_topic + 2 * has_id
        if self._is_5:  # It has properties, none of which matters here.
            start = sum(_length_at(rest, after_id) or (0, len(rest)))
        return Message(self, rest[2:after_topic], rest[start:], rest[after_topic:after_id])


def _can_share(packed: bytes) -> bool:
    """Read a CONNACK's properties. With any that cannot be read, to take every uplink is the safe course."""
    properties = Properties(PacketTypes.CONNACK)  # type: ignore[no-untyped-call]
    try:
        properties.unpack(packed)  # type: ignore[no-untyped-call]
    except Exception:  # paho has no class for all that it raises here.
        return False
    return bool(getattr(properties, "SharedSubscriptionAvailable", True))


def _length_at(data: bytes | bytearray, at: int) -> tuple[int, int] | None:
    """Return a length, of seven bits a byte, and where it ends; or None if it has not all come."""
    length = 0
    for shift in (0, 7, 14, 21):
        if at >= len(data):
            return None
        length, at = length | (data[at] & 0x7F) << shift, at + 1
        if data[at - 1] < 0x80:
            return length, at
    raise ValueError("a length has at most four bytes")


def _texts(texts: Iterable[str]) -> bytes:
    return b"".join(len(encoded).to_bytes(2) + encoded for encoded in map(str.encode, texts))
