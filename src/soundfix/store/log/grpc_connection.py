"""The client's end of one HTTP/2 connection (RFC 9113), with only what gRPC calls need.

Each call sends one message, and gets any number back. All of it runs on the event loop.
"""

import asyncio
import functools
import struct
from collections import deque
from collections.abc import Iterator
from typing import cast
from urllib.parse import unquote

import hpack
from grpc import StatusCode

_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
_DATA, _HEADERS, _RST_STREAM, _SETTINGS, _PING, _GOAWAY, _WINDOW_UPDATE, _CONTINUATION = (
    0,
    1,
    3,
    4,
    6,
    7,
    8,
    9,
)
_END_STREAM = _ACK = 1
_END_HEADERS, _PADDED, _PRIORITY = 4, 8, 32
_PRIORITY_BYTES = 5
_ENABLE_PUSH, _INITIAL_WINDOW_SIZE = 2, 4
_CANCEL = 8
_FIRST_WINDOW, _FRAME_BYTES = 2**16 - 1, 2**14  # These are the protocol's defaults.
_LAST_STREAM = 2**31 - 1
# Whatever comes is read at once, so the server is never made to wait.
_OWN_WINDOW = 2**30
_BUFFER_BYTES = 2**18
_UNHURRIED_S = 0.05
# After a partition TCP can back off for minutes, and a fresh connection does not. Silence is counted in
# ticks and not timed, so that a pause of this process is not taken for the server's.
_TICK_S, _TICKS_TO_PING, _TICKS_TO_GIVE_UP = 1.0, 2, 5

_FRAME = struct.Struct(">IBI")
"""A frame's length and type, its flags, and its stream."""
_SETTING, _NUMBER, _MESSAGE = struct.Struct(">HI"), struct.Struct(">I"), struct.Struct(">BI")
_CODES = {str(code.value[0]): code for code in StatusCode}


class Call:
    """One request, and what has come back for it."""

    def __init__(self, stream: int, request: bytes, window: int) -> None:
        self.stream, self.window = stream, window
        self.unsent = memoryview(_MESSAGE.pack(0, len(request)) + request)
        self._pieces: list[bytes] = []
        """Of the next message, or of its prefix."""
        self._num_lacking, self._is_in_message = _MESSAGE.size, False
        self.num_received = 0
        """The bytes that its window has not been given back."""
        self.messages = deque[bytes]()
        self.status: tuple[StatusCode, str] | None = None
        """How it has ended."""
        self.changed = asyncio.Event()

    def receive(self, data: memoryview) -> None:
        """Take the next bytes of its messages."""
        while len(data) >= self._num_lacking:
            whole = b"".join([*self._pieces, data[: self._num_lacking]])
            self._pieces, data = [], data[self._num_lacking :]
            if self._is_in_message:
                self.messages.append(whole)
                self.changed.set()
            self._num_lacking = _MESSAGE.size if self._is_in_message else _MESSAGE.unpack(whole)[1]
            self._is_in_message = not self._is_in_message
        if data:
            self._pieces.append(bytes(data))
            self._num_lacking -= len(data)


@functools.cache
def request_head(authority: str, path: str) -> bytes:
    """Return the headers of a method's calls. They refer to no earlier ones, so they can be used again."""
    fields = {":method": "POST", ":scheme": "https", ":path": path, ":authority": authority}
    fields |= {"content-type": "application/grpc", "te": "trailers"}
    return hpack.Encoder().encode([hpack.NeverIndexedHeaderTuple(*field) for field in fields.items()])


class Connection(asyncio.BufferedProtocol):
    """It takes calls while it `is_open`, and closes after the last of those."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self.greeted = self._loop.create_future()
        """Resolved once the server has spoken, or the connection has ended."""
        self.is_open = True
        self._calls: dict[int, Call] = {}
        self._next_stream = 1
        self.window = self._first_window = _FIRST_WINDOW
        self._num_received = self._num_buffered = self._num_silent_ticks = 0
        self._buffer = memoryview(bytearray(_BUFFER_BYTES))
        self._decoder, self._head, self._head_is_last = hpack.Decoder(), b"", False
        self._timer: asyncio.TimerHandle | None = None
        self._unhurried = b""
        """Frames that leave with the next, or soon."""
        self._is_owed = False
        """Whether a call has begun since the server was last heard."""

    def begin(self, head: bytes, request: bytes) -> Call:
        """Send a request. The caller must `end` the call."""
        call = self._calls[self._next_stream] = Call(self._next_stream, request, self._first_window)
        self._next_stream += 2
        self.is_open = self._next_stream <= _LAST_STREAM
        self._write(_frame(_HEADERS, _END_HEADERS, call.stream, head), *self._data_frames(call))
        self._is_owed = True
        self._timer = self._timer or self._loop.call_later(_TICK_S, self._tick)
        return call

    def end(self, call: Call, code: StatusCode = StatusCode.CANCELLED, details: str = "") -> None:
        """Give a call its status, unless it has one."""
        if self._calls.pop(call.stream, None):
            call.status = code, details
            call.changed.set()
            if code is StatusCode.CANCELLED or call.unsent:
                self._write(_frame(_RST_STREAM, 0, call.stream, _NUMBER.pack(_CANCEL)))
        if not (self.is_open or self._calls):
            self._transport.abort()

    def close(self, cause: str) -> None:
        """Fail every call, and hang up."""
        self.is_open = False
        self._transport.abort()
        for call in list(self._calls.values()):
            self.end(call, StatusCode.UNAVAILABLE, cause)
        if self._timer:
            self._timer.cancel()
        if not self.greeted.done():
            self.greeted.set_result(None)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        settings = _SETTING.pack(_ENABLE_PUSH, 0) + _SETTING.pack(_INITIAL_WINDOW_SIZE, _OWN_WINDOW)
        self._write(_PREFACE, _frame(_SETTINGS, 0, 0, settings), _window_update(0, _OWN_WINDOW))

    def connection_lost(self, error: Exception | None) -> None:
        self.close(f"the connection ended: {error}" if error else "the connection ended")

    def get_buffer(self, _: int) -> memoryview:
        return self._buffer[self._num_buffered :]

    def buffer_updated(self, num_bytes: int) -> None:
        buffer, at, stop = self._buffer, 0, self._num_buffered + num_bytes
        while (start := at + _FRAME.size) <= stop:
            first, flags, stream = _FRAME.unpack_from(buffer, at)
            if (size := first >> 8) > _FRAME_BYTES:
                self.close("the server does not speak HTTP/2")
                return
            if start + size > stop:
                break
            at = start + size
            self._take_frame(first & 0xFF, flags, stream & _LAST_STREAM, buffer[start:at])
        buffer[: stop - at] = buffer[at:stop]
        self._num_buffered, self._num_silent_ticks, self._is_owed = stop - at, 0, False

    def _take_frame(self, kind: int, flags: int, stream: int, body: memoryview) -> None:
        call = self._calls.get(stream)
        if kind == _DATA:
            self._take_data(call, len(body), _unpadded(body, flags))
        elif kind == _HEADERS:
            self._head, self._head_is_last = b"", bool(flags & _END_STREAM)
            self._take_head(call, flags, _unpadded(body, flags)[_PRIORITY_BYTES * bool(flags & _PRIORITY) :])
        elif kind == _CONTINUATION:
            self._take_head(call, flags, body)
        elif kind == _WINDOW_UPDATE:
            if window_owner := call if stream else self:
                window_owner.window += _NUMBER.unpack(body)[0]
            self._send_more()
        elif kind == _PING and not flags & _ACK:
            self._answer_ping(_frame(_PING, _ACK, 0, body))
        elif kind == _SETTINGS and not flags & _ACK:
            self._take_settings(dict(_SETTING.iter_unpack(body)))
        elif kind == _RST_STREAM and call:
            self.end(call, StatusCode.UNAVAILABLE, "the server gave up the call")
        elif kind == _GOAWAY:
            self._take_goaway(_NUMBER.unpack_from(body)[0])

    def _answer_ping(self, frame: bytes) -> None:
        """etcd sends one for each request, to size its windows. An answer by itself would wake it again."""
        if not self._unhurried:
            self._loop.call_later(_UNHURRIED_S, self._write)
        self._unhurried += frame

    def _take_data(self, call: Call | None, size: int, data: memoryview) -> None:
        self._num_received = self._given_back(0, self._num_received + size)
        if call:
            call.num_received = self._given_back(call.stream, call.num_received + size)
            call.receive(data)

    def _given_back(self, stream: int, num_received: int) -> int:
        """Return how much of a window is still used up."""
        if num_received < _OWN_WINDOW // 2:
            return num_received
        self._write(_window_update(stream, num_received))
        return 0

    def _take_head(self, call: Call | None, flags: int, piece: memoryview) -> None:
        self._head += piece
        if flags & _END_HEADERS:
            # Even those of a call that has ended are decoded, since later ones may refer to them.
            fields = {str(name): str(value) for name, value in self._decoder.decode(self._head)}
            if call and self._head_is_last:
                code = _CODES.get(fields.get("grpc-status", ""), StatusCode.UNKNOWN)
                self.end(call, code, unquote(fields.get("grpc-message", "")))

    def _take_settings(self, settings: dict[int, int]) -> None:
        change = settings.get(_INITIAL_WINDOW_SIZE, self._first_window) - self._first_window
        self._first_window += change
        for call in self._calls.values():
            call.window += change
        self._write(_frame(_SETTINGS, _ACK, 0, b""))
        self._send_more()
        if not self.greeted.done():
            self.greeted.set_result(None)

    def _take_goaway(self, last_stream: int) -> None:
        self.is_open = False
        for call in [call for call in self._calls.values() if call.stream > last_stream]:
            self.end(call, StatusCode.UNAVAILABLE, "the server is stopping")
        if not self._calls:
            self._transport.abort()

    def _send_more(self) -> None:
        if frames := [frame for call in self._calls.values() for frame in self._data_frames(call)]:
            self._write(*frames)

    def _data_frames(self, call: Call) -> Iterator[bytes]:
        while (size := min(len(call.unsent), call.window, self.window, _FRAME_BYTES)) > 0:
            piece, call.unsent = call.unsent[:size], call.unsent[size:]
            call.window, self.window = call.window - size, self.window - size
            yield _frame(_DATA, 0 if call.unsent else _END_STREAM, call.stream, piece)

    def _tick(self) -> None:
        """A call that was given up unanswered is silence too, until the server is heard."""
        if not (self._calls or self._is_owed):
            self._timer = None
            return
        self._num_silent_ticks += 1
        self._timer = self._loop.call_later(_TICK_S, self._tick)
        if self._num_silent_ticks == 1 + _TICKS_TO_PING:
            self._write(_frame(_PING, 0, 0, bytes(8)))
        elif self._num_silent_ticks > _TICKS_TO_GIVE_UP:
            self.close("the server does not answer")

    def _write(self, *frames: bytes) -> None:
        data, self._unhurried = b"".join((self._unhurried, *frames)), b""
        if data and not self._transport.is_closing():
            self._transport.write(data)


def _frame(kind: int, flags: int, stream: int, body: bytes | memoryview) -> bytes:
    return _FRAME.pack(len(body) << 8 | kind, flags, stream) + body


def _window_update(stream: int, num_bytes: int) -> bytes:
    return _frame(_WINDOW_UPDATE, 0, stream, _NUMBER.pack(num_bytes))


def _unpadded(body: memoryview, flags: int) -> memoryview:
    return body[1 : len(body) - body[0]] if flags & _PADDED else body
