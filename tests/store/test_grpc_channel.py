"""The node's own gRPC channel, against the server of gRPC's library. The cluster's tests use etcd."""

import asyncio
import contextlib
import random
import ssl

import grpc
import pytest
import uvloop

from soundfix.cluster.files.keys import certify, identity_of
from soundfix.cluster.files.settings import NodeSettings
from soundfix.store.log import grpc_connection
from soundfix.store.log.grpc_channel import Channel


class Site:
    """A server behind a link that can go silent, and a channel to it."""

    def __init__(self, identity):
        self.identity, self.num_links, self.silent_below = identity, 0, 0
        self.waiting, self.cancelled, self.may_answer = asyncio.Event(), asyncio.Event(), asyncio.Event()

    async def echo(self, request, _):
        return request

    async def refuse(self, request, context):
        await context.abort(grpc.StatusCode.OUT_OF_RANGE, request.decode())

    async def wait(self, request, _):
        self.waiting.set()
        try:
            await self.may_answer.wait()
        except asyncio.CancelledError:
            self.cancelled.set()
            raise
        return request

    async def count(self, request, _):
        for number in range(int(request)):
            yield bytes([number]) * 1000 * number

    async def start_server(self):
        own, unary = self.identity, grpc.unary_unary_rpc_method_handler
        methods = {name: unary(getattr(self, name)) for name in ("echo", "refuse", "wait")}
        methods["count"] = grpc.unary_stream_rpc_method_handler(self.count)
        self.server = grpc.aio.server(handlers=[grpc.method_handlers_generic_handler("test", methods)])
        pair = own.key.read_bytes(), own.certificate.read_bytes()
        credentials = grpc.ssl_server_credentials([pair], own.authority.read_bytes(), True)
        self.port = self.server.add_secure_port("127.0.0.1:0", credentials)
        await self.server.start()

    async def link(self, reader, writer):
        number, self.num_links = self.num_links, self.num_links + 1

        async def carry(source, target):
            with contextlib.closing(target):
                while data := await source.read(5000):
                    if number >= self.silent_below:
                        target.write(data)

        with contextlib.suppress(OSError), contextlib.closing(writer):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.port)
            await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    def call(self, name, request=b"", **options):
        return self.channel.unary_unary(f"/test/{name}", bytes, bytes)(request, **options)

    async def failure_of(self, name, request=b"", **options):
        with pytest.raises(grpc.aio.AioRpcError) as failure:
            await self.call(name, request, **options)
        return failure.value


def new_identity(folder):
    certify(folder, [NodeSettings(name="n1", host="127.0.0.1", dir=folder)])
    return identity_of(folder, "n1")


@contextlib.asynccontextmanager
async def serving(folder):
    site = Site(new_identity(folder))
    await site.start_server()
    link = await asyncio.start_server(site.link, "127.0.0.1", 0)
    site.address = f"127.0.0.1:{link.sockets[0].getsockname()[1]}"
    site.channel = Channel(site.address, site.identity.tls(ssl.Purpose.SERVER_AUTH))
    try:
        async with asyncio.timeout(60):
            yield site
    finally:
        await site.channel.close()
        await site.server.stop(None)
        link.close()


def with_site(test):
    async def run(folder, monkeypatch):
        async with serving(folder) as site:
            await test(site, monkeypatch)

    return lambda tmp_path, monkeypatch: uvloop.run(run(tmp_path, monkeypatch))


@with_site
async def test_calls_of_any_size_share_a_connection_and_its_windows(site, monkeypatch):
    monkeypatch.setattr(grpc_connection, "_OWN_WINDOW", 2**17)
    requests = [random.Random(size).randbytes(size) for size in (0, 1, 16379, 16380, 70_000, 3_000_000) * 3]
    assert await asyncio.gather(*(site.call("echo", each) for each in requests)) == requests
    answers = site.channel.unary_stream("/test/count", bytes, bytes)(b"200")
    assert [each async for each in answers] == [bytes([number]) * 1000 * number for number in range(200)]
    assert site.num_links == 1


@with_site
async def test_a_refusal_keeps_its_code_and_its_words(site, _):
    for words in ("revision has been compacted", "100% ünusual", "revision has been compacted"):
        failure = await site.failure_of("refuse", words.encode())
        assert (failure.code(), failure.details()) == (grpc.StatusCode.OUT_OF_RANGE, words)


@with_site
async def test_the_server_hears_of_a_call_that_is_given_up(site, _):
    calling = asyncio.ensure_future(site.call("wait"))
    await site.waiting.wait()
    calling.cancel()
    await site.cancelled.wait()
    assert (await site.failure_of("wait", timeout=0.01)).code() is grpc.StatusCode.DEADLINE_EXCEEDED
    assert await site.call("echo", b"a") == b"a"


@with_site
async def test_a_silent_link_is_replaced_also_if_every_call_has_given_up(site, monkeypatch):
    monkeypatch.setattr(grpc_connection, "_TICK_S", 0.05)
    await site.call("echo")
    site.silent_below = site.num_links
    while site.num_links == site.silent_below:
        with contextlib.suppress(grpc.aio.AioRpcError):
            await site.call("echo", timeout=0.001)
        await asyncio.sleep(0.02)
    assert await site.call("echo", b"a") == b"a"


@with_site
async def test_a_connection_whose_stream_numbers_run_out_finishes_its_calls(site, _):
    await site.call("echo")
    site.channel._connection._next_stream = grpc_connection._LAST_STREAM
    calling = asyncio.ensure_future(site.call("wait", b"last"))
    await site.waiting.wait()
    assert await site.call("echo", b"a") == b"a"
    site.may_answer.set()
    assert (await calling, site.num_links) == (b"last", 2)


@with_site
async def test_a_server_that_stops_finishes_its_calls_and_is_used_again_once_it_is_back(site, _):
    calling = asyncio.ensure_future(site.call("wait", b"last"))
    await site.waiting.wait()
    stopping = asyncio.ensure_future(site.server.stop(30))
    while site.channel._connection.is_open:
        await asyncio.sleep(0.01)
    site.may_answer.set()
    assert await calling == b"last"
    await stopping
    assert (await site.failure_of("echo")).code() is grpc.StatusCode.UNAVAILABLE
    await site.start_server()
    while not site.channel._connection.is_open:
        await asyncio.sleep(0.01)
    assert await site.call("echo", b"a") == b"a"


@with_site
async def test_a_server_of_another_site_is_not_trusted(site, _):
    site.channel = Channel(
        site.address, new_identity(site.identity.key.parent / "other").tls(ssl.Purpose.SERVER_AUTH)
    )
    assert "certificate" in (await site.failure_of("echo")).details()


@with_site
async def test_closing_fails_open_calls_and_later_ones(site, _):
    calling = asyncio.ensure_future(site.failure_of("wait"))
    await site.waiting.wait()
    await site.channel.close()
    assert (await calling).details() == (await site.failure_of("echo")).details() == "the channel is closed"
