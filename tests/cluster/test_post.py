"""Letters between cores, over real links."""

import asyncio
import contextlib
from types import SimpleNamespace

from msgspec.structs import replace

from soundfix.cluster.files.keys import certify, identity_of
from soundfix.cluster.files.settings import LOOPBACK, NodeSettings, Settings
from soundfix.cluster.ports import private_ports
from soundfix.cluster.quorum import channel
from soundfix.cluster.serving.post import Post
from soundfix.cluster.serving.relay import Relay


def test_a_cut_link_is_told_from_a_core_that_says_nothing(tmp_path, ports):
    far_port, near_port = (ports.claim_first(LOOPBACK, private_ports()) for _ in range(2))
    node = NodeSettings(name="n1", dir=tmp_path, peer_port=far_port)
    certify(tmp_path, [node])
    identity = identity_of(tmp_path, node.name)
    settings = Settings(nodes=[replace(node, peer_port=near_port)], keys=tmp_path)
    near, far, delivered, whole = Post(settings, identity), Post(settings, identity), [], asyncio.Event()

    async def pipe(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(4096):
                await whole.wait()
                writer.write(data)

    async def link(reader, writer):
        far_reader, far_writer = await asyncio.open_connection(LOOPBACK, far_port)
        await asyncio.gather(pipe(reader, far_writer), pipe(far_reader, writer))

    async def write_until(condition):
        while not condition():
            near.send("n1", b"call")
            await asyncio.sleep(0.05)

    async def test():
        far.open(delivered.append)
        answers = SimpleNamespace(relay=Relay(settings, identity), post=far)
        server = await asyncio.start_server(link, LOOPBACK, near_port)
        async with channel.answering(node, identity, answers), asyncio.timeout(120):
            for _ in ("before the link is opened", "while it is open"):
                whole.clear()
                await write_until(lambda: near.unreached() == ["n1"])
                whole.set()
                await write_until(lambda: len(delivered) > 60 and not near.unreached())
                delivered.clear()
            near.close()
            server.close()

    asyncio.run(test())
