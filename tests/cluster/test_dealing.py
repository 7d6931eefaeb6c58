"""The planner's searches are shared among machines, and survive the loss of any."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from soundfix.cluster.files.keys import certify, identity_of
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.ports import listen
from soundfix.cluster.quorum.channel import answering
from soundfix.cluster.roles.calibration import dealing
from soundfix.cluster.roles.calibration.dealing import deal
from soundfix.cluster.serving.relay import Relay
from soundfix.cluster.serving.search_port import SearchPort

SEARCHES = [b"search %d" % number for number in range(12)]
ANSWERS = [search.upper() for search in SEARCHES]


async def sound(search):
    await asyncio.sleep(0)
    return search.upper()


async def dead(search):
    return None


async def paused(search):
    await asyncio.Event().wait()


def test_each_search_is_done_once_and_all_searchers_have_a_share():
    done = Counter()

    def counted(name):
        return lambda search: done.update([name]) or sound(search)

    assert asyncio.run(deal(SEARCHES, list(map(counted, "abc")))) == ANSWERS
    assert done == dict.fromkeys("abc", 4)


@pytest.mark.parametrize("faulty", [dead, paused])
def test_the_searches_of_a_lost_machine_are_done_by_another(monkeypatch, faulty):
    monkeypatch.setattr(dealing, "_LEAST_TOOK_S", 0.01)
    assert asyncio.run(deal(SEARCHES, [faulty, sound, faulty])) == ANSWERS


def test_the_planner_does_not_wait_for_searches_that_fail_everywhere():
    assert asyncio.run(deal(SEARCHES, [dead, dead])) == []


def test_a_large_search_reaches_another_node_unless_that_has_no_service(tmp_path):
    with listen("127.0.0.1", 0) as listener:
        node = NodeSettings(name="n1", dir=tmp_path, peer_port=listener.getsockname()[1])
    certify(tmp_path, [node])
    settings, identity = Settings(nodes=[node], keys=tmp_path), identity_of(tmp_path, node.name)
    port = SearchPort(settings, identity)

    async def ask():
        assert await port.ask("n1", b"search") is None
        async with answering(node, identity, SimpleNamespace(relay=Relay(settings, identity), searches=port)):
            assert await port.ask("n1", b"search") is None
            port.searcher = sound
            assert await port.ask("n1", b"a" * 5_000_000) == b"A" * 5_000_000

    asyncio.run(ask())
