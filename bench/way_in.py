"""What a report costs the node that takes it in, by each way in.

    python -m bench.way_in post stream webhook mqtt
    python -m bench.way_in post webhook --aiohttp          # without the lean path
    python -m bench.way_in mqtt --rate 15000 --arrays 20000

One node has a real log, ledger, archive and port, and no core. Its entries are 12 ms apart, as those of three
nodes are. Another process sends uneven traffic over TLS, with a token for each gateway. A gateway keeps one
request open and batches behind it. A radio server sends each uplink alone, and only once. Every report must
be stored. With broker.py, it also runs in a checkout of an earlier release, but not for `stream`.
"""

import argparse
import asyncio
import base64
import contextlib
import multiprocessing
import ssl
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from bench.broker import running_broker
from soundfix.cluster import connections
from soundfix.cluster import service as services
from soundfix.cluster.files.keys import tls_context
from soundfix.cluster.files.settings import MqttSettings
from soundfix.cluster.ports import listen
from soundfix.cluster.tasks import running
from soundfix.connectors.assembly import Radios
from soundfix.formats.frames import PORT, encode_frames
from soundfix.model.report import Report
from soundfix.store.ledger.settings import hash_token
from soundfix.store.log.sqlite import SqliteLog
from soundfix.web.app import create_app
from tests.support.connectors.tools import loopback_identity
from tests.support.web.scripted import Node

ARRAYS_PER_GATEWAY = 80
ENTRY_GAP_S = 0.012
WARM_UP_S = 4.0
TICK_S = 0.001


def traffic(options, start_s):
    """Return each report's due time, gateway and body. The busiest gateway has ten times the median's."""
    draw, count = np.random.default_rng(1), int(options.rate * (WARM_UP_S + options.duration))
    weights = np.repeat(draw.lognormal(0, 1, -(-options.arrays // ARRAYS_PER_GATEWAY)), ARRAYS_PER_GATEWAY)
    arrays, due_s = (
        draw.choice(len(weights), count, p=weights / weights.sum()),
        start_s + np.arange(count) / options.rate,
    )
    directions = draw.normal(size=(count, 3))
    directions = (directions / np.linalg.norm(directions, axis=1, keepdims=True)).round(4).tolist()
    for seq, (array, time_s) in enumerate(zip(arrays.tolist(), due_s.tolist(), strict=True)):
        gateway = array // ARRAYS_PER_GATEWAY
        report = Report(
            array=f"{array:016x}", boot=3, seq=seq, time=round(time_s - 0.4, 6), doa=tuple(directions[seq]),
            reliability=0.82, kind="gunshot", level_db=71.3, gateway=f"g{gateway}",
        )  # fmt: skip
        is_uplink = options.way in ("webhook", "mqtt")
        yield time_s, gateway, uplink(report, time_s) if is_uplink else msgspec.json.encode(report) + b"\n"


def uplink(report, time_s):
    """ChirpStack's event, with the fields that it usually has: about 900 bytes."""
    (frame,), stamp, uuid = encode_frames([report]), datetime.fromtimestamp(time_s, UTC).isoformat(), "0" * 36
    names = dict.fromkeys(("tenantName", "applicationName", "deviceProfileName", "deviceName"), "forest")
    device = dict.fromkeys(("tenantId", "applicationId", "deviceProfileId"), uuid) | names
    heard = {"gatewayId": report.gateway, "uplinkId": 4217106255, "nsTime": stamp, "rssi": -57, "snr": 10.5}
    heard |= {"location": {}, "context": "EFwMtA==", "crcStatus": "CRC_OK"}
    lora = {"lora": {"bandwidth": 125000, "spreadingFactor": 7, "codeRate": "CR_4_5"}}
    event = {"deduplicationId": uuid, "time": stamp, "deviceInfo": device | {"devEui": report.array}}
    event |= {"devAddr": "00189440", "dr": 5, "fCnt": report.seq, "fPort": PORT, "data": frame}
    return msgspec.json.encode(
        event | {"rxInfo": [heard], "txInfo": {"frequency": 867100000, "modulation": lora}}
    )


class Link(asyncio.Protocol):
    """A client that costs little, so that one process can load a node. Each answer comes in one piece."""

    def __init__(self, on_answer):
        self.on_answer, self.sent_s, self.waiting = on_answer, None, []

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.on_answer(self, data)


async def play(options, port, own, pipe):
    loop, way, waits_s, idle = asyncio.get_running_loop(), options.way, [], []
    tls = tls_context(own, ssl.Purpose.SERVER_AUTH) if options.tls else None
    target = b"/v1/uplinks/chirpstack?event=up" if way == "webhook" else b"/v1/reports"

    def send(link):
        link.sent_s, body = link.waiting[0][0], b"".join([body for _, body in link.waiting])
        link.waiting = []
        if way == "stream":
            link.transport.write(b"\x82\xfe" + len(body).to_bytes(2) + bytes(4) + body)
        else:
            link.transport.write(
                b"POST %b %bContent-Length: %d\r\n\r\n%b" % (target, link.head, len(body), body)
            )

    def on_answer(link, data):
        if link.sent_s and data.endswith((b"}", b"]")):
            assert b'"accepted"' in data, data
            waits_s.append(time.time() - link.sent_s)
            link.sent_s = None
            if way == "webhook":
                idle.append(link)
            elif link.waiting:
                send(link)

    links = []
    for number in range({"mqtt": 1, "webhook": 900}.get(way, -(-options.arrays // ARRAYS_PER_GATEWAY))):
        _, link = await loop.create_connection(lambda: Link(on_answer), "127.0.0.1", port, ssl=tls)
        link.head = b"HTTP/1.1\r\nHost: node\r\nUser-Agent: gateway/1.0\r\nAccept: */*\r\n"
        link.head += b"Content-Type: application/json\r\nAuthorization: Bearer %046d\r\n" % (
            number * (way != "webhook")
        )
        if way == "stream":
            upgrade = b"Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
            upgrade += b"Sec-WebSocket-Key: %b\r\n\r\n" % base64.b64encode(bytes(16))
            link.transport.write(b"GET /v1/reports/stream " + link.head + upgrade)
        elif way == "mqtt":
            link.transport.write(b"\x10\x0c\x00\x04MQTT\x04\x02\x00\xff\x00\x00")
        links.append(link)
    idle += links
    start_s = time.time() + 1 + 30e-6 * options.rate * (WARM_UP_S + options.duration)
    reports = list(traffic(options, start_s))
    pipe.send((start_s, len(reports)))
    for number, (due_s, gateway, body) in enumerate(reports):
        while time.time() < due_s or (way == "webhook" and not idle):
            await asyncio.sleep(TICK_S)
        if way == "mqtt":
            topic = b"application/0/device/%016x/event/up" % gateway
            packet = len(topic).to_bytes(2) + topic + (1 + number % 65_535).to_bytes(2) + body
            links[0].transport.write(bytes([0x32, len(packet) & 127 | 128, len(packet) >> 7]) + packet)
            continue
        (link := idle.pop() if way == "webhook" else links[gateway]).waiting.append((due_s, body))
        if link.sent_s is None:
            send(link)
    await asyncio.sleep(1)
    pipe.send(
        waits_s[len(waits_s) // 3 :]
        and (len(waits_s), *np.percentile(waits_s[len(waits_s) // 3 :], [50, 99]))
    )


def run_player(*arguments):
    uvloop.run(play(*arguments))


def start_broker(folder, own, tls, stack):
    port = stack.enter_context(
        running_broker(folder, f"certfile {own.certificate}\nkeyfile {own.key}\n" * tls)
    )
    return MqttSettings(
        name="radio", server="chirpstack", host="127.0.0.1", port=port, tls=tls, ca=own.authority
    )


async def cpu_during(duration_s):
    began_s = time.process_time()
    await asyncio.sleep(duration_s)
    return time.process_time() - began_s


async def measure(options, folder, stack):
    own, bundler = loopback_identity(folder), services.Bundler
    services.Bundler = lambda log, _, *more: bundler(log, (ENTRY_GAP_S, ENTRY_GAP_S), *more)
    stack.callback(setattr, services, "Bundler", bundler)
    core, calibrator = Node(folder).children()
    tokens = {hash_token(f"{each:046}"): "device" for each in range(1 + options.arrays // ARRAYS_PER_GATEWAY)}
    given = services.ServiceOptions(
        first_tokens=tokens,
        start_worker=lambda module: contextlib.nullcontext(core if module == "core_process" else calibrator),
    )
    stack.push_async_callback((log := SqliteLog(folder / "log")).close)
    service = services.Service("n1", log, folder / "archive.sqlite", given)
    brokers = [start_broker(folder, own, options.tls, stack)] if options.way == "mqtt" else []
    await stack.enter_async_context((radios := Radios("n1", folder, brokers)).running())
    app = create_app(service, radios)
    if options.way == "stream":
        from bench.alternatives import gateway_stream

        gateway_stream.install(app)
    if options.aiohttp:
        del app[connections.FIRST_PROTOCOL], app.middlewares[-1]
    await stack.enter_async_context(running(service.run()))
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(own.certificate, own.key)
    listener = stack.enter_context(listen("127.0.0.1", 0))
    await stack.enter_async_context(
        connections.Port(listener, (lambda: tls) if options.tls else None).serving(app)
    )
    while not service.ready or radios.silent_brokers():
        await asyncio.sleep(0.05)
    idle_s = await cpu_during(2.0) / 2.0
    pipe, far_end = multiprocessing.Pipe()
    port = brokers[0].port if brokers else listener.getsockname()[1]
    player = multiprocessing.get_context("spawn").Process(
        target=run_player, args=(options, port, own, far_end)
    )
    player.start()
    far_end.close()
    stack.callback(player.kill)
    start_s, count = await asyncio.to_thread(pipe.recv)
    await asyncio.sleep(start_s + WARM_UP_S - time.time())
    first_id = service._state.next_report_id
    used_s = await cpu_during(options.duration)
    each_us = 1e6 * (used_s - idle_s * options.duration) / (service._state.next_report_id - first_id)
    answers = await asyncio.to_thread(pipe.recv)
    said = (
        f"{options.way:8} {used_s / options.duration:.2f} core ({idle_s:.2f} idle), {each_us:.0f} µs a report"
    )
    if answers:
        size, (median_s, slow_s) = count / answers[0], answers[1:]
        said += f", {size:.1f} a request, {each_us * size:.0f} µs a request"
        said += f", waits {1e3 * median_s:.0f} / {1e3 * slow_s:.0f} ms"
    print(
        f"{said}; {service._state.next_report_id:,} of {count:,} stored a second after the last", flush=True
    )


async def main(options):
    for way in options.ways:
        options.way = way
        with tempfile.TemporaryDirectory() as folder:
            async with contextlib.AsyncExitStack() as stack:
                await measure(options, Path(folder), stack)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("ways", nargs="+", choices=("post", "stream", "webhook", "mqtt"))
    parser.add_argument("--arrays", type=int, default=3000)
    parser.add_argument("--rate", type=float, default=3000, help="reports a second")
    parser.add_argument("--duration", type=float, default=8)
    parser.add_argument("--tls", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--aiohttp", action="store_true", help="serve every request by aiohttp")
    uvloop.run(main(parser.parse_args()))
