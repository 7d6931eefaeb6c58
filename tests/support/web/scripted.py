"""A real node, with its log, archive and HTTP server, whose feed and calibrations the caller writes.

Only the two child processes are replaced. The node runs on a thread of its own, so tests can block.
"""

import asyncio
import contextlib
import http.client
import json
import socket
import threading
import time
from concurrent.futures import Future
from unittest import mock

import numpy as np
import uvloop
from msgspec.structs import replace

from soundfix.cluster.connections import Port
from soundfix.cluster.files.origin import ARCHIVE_FILE, EMBEDDED_LOG_FILE
from soundfix.cluster.ports import listen
from soundfix.cluster.roles.messages import Calibrated, Decided, Lead, Pulse, Warm
from soundfix.cluster.service import Service
from soundfix.cluster.service_options import ServiceOptions
from soundfix.cluster.tasks import running
from soundfix.connectors.assembly import Radios
from soundfix.feed.history import Batch, Revision
from soundfix.feed.packed.packing import warm_up_packing
from soundfix.model.location import Ellipse, Location, RegionState
from soundfix.store.feed.steps import encode_steps
from soundfix.store.ledger.settings import hash_token
from soundfix.store.log.sqlite import SqliteLog
from soundfix.store.schema.epochs import pack_calibration
from soundfix.web.app import create_app
from soundfix.web.filters import warm_up_filters

ROLES = ("device", "viewer", "admin")  # each role's token is its own name
ORIGIN = (54.0, -2.0)
DEGREES_PER_M = 1e-5
DEADLINE_S = 60


def region(name="r1", state="healthy", box_m=(0, 0, 1000, 1000), frame="f1", tied=True, published=0.0):
    south, west = degrees(*box_m[:2])
    north, east = degrees(*box_m[2:])
    return RegionState(
        region=name, state=state, reachable=0.2 if state == "degraded" else 1.0, arrays=9,
        published=published, frame=frame, bbox_m=box_m, bbox=(west, south, east, north) if tied else None,
    )  # fmt: skip


def degrees(x, y):
    return round(ORIGIN[0] + y * DEGREES_PER_M, 7), round(ORIGIN[1] + x * DEGREES_PER_M, 7)


class Author:
    """Makes lines that follow one another as the core's do."""

    def __init__(self, cursor=0):
        self.cursor, self.epoch = cursor, 0

    def line(self, x=500.0, y=500.0, *, revises=None, status="located", tied=True, **fields):
        self.cursor += 1
        number = np.base_repr(self.cursor, 36).lower()
        old = revises or Location(
            event=f"e{number}", revision=0, epoch=0, status=status, published=0, cursor="", kind="gunshot",
            time=time.time(), frame="f1", region="r1",
        )  # fmt: skip
        place = dict.fromkeys(("x", "y", "z", "lat", "lon", "ellipse"))
        if status == "located":
            lat, lon = degrees(x, y) if tied else (None, None)
            place = {"x": x, "y": y, "z": 0.0, "lat": lat, "lon": lon, "ellipse": Ellipse(20.0, 10.0, 30.0)}
            place["incident"] = old.incident or f"i{number}"
        own = {
            "revision": old.revision + 1,
            "epoch": self.epoch,
            "status": status,
            "delayed": status == "delayed",
        }
        return replace(old, **own | place | {"published": time.time(), "cursor": str(self.cursor)} | fields)


class _Child:
    is_still = False

    def __init__(self, idle_message):
        self.term = None
        self.outbox = asyncio.Queue()
        self._idle_message = idle_message

    def send(self, message):
        if isinstance(message, Lead):
            self.term = message.term

    async def receive(self, timeout_s):
        if timeout_s is None:
            return Warm()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0.05):
                return await self.outbox.get()
        return self._idle_message()


class Node(Author):
    """Use it with `with`, or `async with node.serving()` on a loop of the caller's."""

    lender = None
    """Set it before the node starts, to let it have a front process."""

    def __init__(
        self, folder, basemap_path=None, log_base=0, brokers=(), name="n1", place=None, tls=None, **connectors
    ):
        super().__init__()
        self._log_base, self._brokers = log_base, brokers
        self._name, self._place, self._tls = name, place, tls
        self._folder, self._basemap_path, self._connectors = folder, basemap_path, connectors

    def _leads(self):
        return self._core.term

    def _has_front_if_wanted(self):
        return self.lender is None or self.lender.is_up or not self.lender.wanted.is_set()

    def children(self):
        return _Child(lambda: Pulse(1 << 60, {})), _Child(lambda: Calibrated(None, False, 0.0))

    @contextlib.asynccontextmanager
    async def serving(self):
        self._loop, self._stop = asyncio.get_running_loop(), asyncio.Event()
        self._core, self._calibrator = self.children()
        warm_up_filters()
        warm_up_packing()

        def start(module):
            return contextlib.nullcontext(self._core if module == "core_process" else self._calibrator)

        options = ServiceOptions(first_tokens={hash_token(role): role for role in ROLES}, start_worker=start)
        async with contextlib.AsyncExitStack() as stack:
            log = SqliteLog(self._folder / EMBEDDED_LOG_FILE, self._log_base)
            stack.push_async_callback(log.close)
            self.service = Service("n1", log, self._folder / ARCHIVE_FILE, options)
            self.radios = Radios(self._name, self._folder, self._brokers, self._place)
            await stack.enter_async_context(self.radios.running())
            self.app = create_app(self.service, self.radios, self._basemap_path, **self._connectors)
            await stack.enter_async_context(running(self.service.run()))
            listener = stack.enter_context(listen("127.0.0.1", 0))
            port = Port(listener, self._tls and (lambda: self._tls), self.lender)
            await stack.enter_async_context(running(*[self.lender.run()] if self.lender else []))
            await stack.enter_async_context(port.serving(self.app))
            self.port = listener.getsockname()[1]
            self.url = f"{'https' if self._tls else 'http'}://127.0.0.1:{self.port}"
            while not (self.service.ready and self._leads() and self._has_front_if_wanted()):
                await asyncio.sleep(0.01)
            self.cursor = self.service.cursor
            yield

    def __enter__(self):
        started = Future()

        async def run():
            async with self.serving():
                started.set_result(None)
                await self._stop.wait()

        self._thread = threading.Thread(target=lambda: uvloop.run(run()), daemon=True)
        self._thread.start()
        started.result(DEADLINE_S)
        return self

    def __exit__(self, *_):
        # A lone node that is stopping waits in vain to see its own resignation.
        with mock.patch("soundfix.cluster.serving.seats._RESIGN_TIMEOUT_S", 0.01):
            self.on_loop(self._stop.set)
            self._thread.join(DEADLINE_S)

    def on_loop(self, function, *arguments):
        self._loop.call_soon_threadsafe(function, *arguments)

    def lag(self):
        """From now on, pass for much slower than the site's other nodes."""
        lag = self.service.lag
        lag.compare, lag.sheds_clients = lambda *_: None, lambda _: True
        lag.lags = lag.sheds_gateways = True

    def sample(self, name, labels):
        """Read a metric on the node's own thread, as `/metrics` does, unless the node has stopped."""
        found, read = Future(), self.service.registry.get_sample_value
        if not self._thread.is_alive():
            return read(name, labels)
        self.on_loop(lambda: found.set_result(read(name, labels)))
        return found.result(DEADLINE_S)

    def decide(self, lines=(), regions=None, checkpoint=None):
        """Hand lines to the node as its core would."""
        batch = Batch(self.epoch, time.time(), [Revision(line, []) for line in lines], regions, checkpoint)
        self.on_loop(self._core.outbox.put_nowait, Decided(self._core.term, list(encode_steps(batch)), 0.0))

    def publish(self, *lines, regions=None):
        """Return the lines once they are committed."""
        self.decide(lines, regions)
        wait_for(lambda: self.service.cursor == self.cursor and regions in (None, self.service.regions))
        return lines

    def calibrate(self, calibration):
        packed = Calibrated(pack_calibration(calibration, None), True, 0.0)
        self.on_loop(self._calibrator.outbox.put_nowait, packed)
        self.epoch += 1
        wait_for(lambda: self.service._state.stored_epoch == self.epoch)
        self.decide()
        wait_for(lambda: self.ask("GET", "/v1/status").json["epoch"] == self.epoch)

    def open(self, method, path, body=None, token="admin", headers=None):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=DEADLINE_S)
        bearer = {"Authorization": f"Bearer {token}"} if token else {}
        connection.request(method, path, body, {"Connection": "close", **bearer, **(headers or {})})
        return connection.getresponse()

    def ask(self, *arguments, **options):
        with self.open(*arguments, **options) as response:
            response.body = response.read()
        if response.headers["Content-Type"] == "application/json":
            response.json = json.loads(response.body)
        return response

    def follow(self, query="", **options):
        response = self.open("GET", f"/v1/feed?{query}", **{"token": "viewer", **options})
        assert response.status == 200, response.read()
        return Listener(response)


class Listener:
    """Reads Server-Sent Events by the standard's rules, with none of the product's code."""

    def __init__(self, response):
        self.response = response

    def event(self):
        """Return the next event's fields, with a comment under the name "", or None at the end."""
        fields = {}
        for line in iter(self.response.readline, b""):
            if line == b"\n":
                return fields
            name, _, value = line.decode().rstrip("\n").partition(":")
            fields[name] = value.removeprefix(" ")
        return None

    def until(self, last):
        """Return the locations sent, once the stream has passed this line."""
        locations = []
        while True:
            fields = self.event()
            if "data" in fields and "event" not in fields:
                locations.append(json.loads(fields["data"]))
                assert fields["id"] == locations[-1]["cursor"]
            if int(fields.get("id") or fields.get("", "0").split()[-1]) >= int(last.cursor):
                return locations

    def cursors_until(self, last):
        return [location["cursor"] for location in self.until(last)]


def cursors(lines):
    return [line.cursor for line in lines]


def wait_for(condition):
    deadline_s = time.monotonic() + DEADLINE_S
    while not condition():
        assert time.monotonic() < deadline_s, "waited in vain"
        time.sleep(0.002)


class Relay:
    """Another door to a node, which can be frozen like a paused machine."""

    def __init__(self, node, scheme="http"):
        self.flowing = threading.Event()
        self.flowing.set()
        self.cut = []
        """Sockets whose bytes vanish."""
        self._listener, self._sockets = socket.create_server(("127.0.0.1", 0)), []
        self.url = f"{scheme}://127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, args=(node.port,), daemon=True).start()

    def close(self):
        for each in (self._listener, *self._sockets):
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
            each.close()
        self.flowing.set()

    def _accept(self, port):
        with contextlib.suppress(OSError):
            while True:
                ends = [self._listener.accept()[0], socket.create_connection(("127.0.0.1", port))]
                self._sockets += ends
                for way in (ends, ends[::-1]):
                    threading.Thread(target=self._pump, args=way, daemon=True).start()

    def _pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self.flowing.wait()
                if source not in self.cut:
                    sink.sendall(data)
            self.flowing.wait()
            sink.shutdown(socket.SHUT_WR)
