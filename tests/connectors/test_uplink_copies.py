"""A held uplink is confirmed only once the other nodes in reach have it too."""

import asyncio
import contextlib
import time
from types import SimpleNamespace

import pytest
from prometheus_client import CollectorRegistry

from soundfix.cluster.errors import Overloaded
from soundfix.cluster.quorum import holders
from soundfix.cluster.quorum.holders import Holders
from soundfix.cluster.tasks import running
from soundfix.connectors import hold
from soundfix.connectors.uplink_copies import exchange_uplinks
from soundfix.connectors.uplinks import Arrival, Uplinks
from soundfix.store.ledger.senders import Sender
from soundfix.store.uplink_file import Uplink, UplinkFile
from soundfix.web.radios import _Waiter
from tests.support.cluster.logs import within_deadline
from tests.support.connectors.uplinks import frame


class Network:
    """Stands in for the links between nodes. One that is `down` refuses, and one that is `paused` hangs."""

    def __init__(self, folder):
        self.folder, self.uplinks, self.holders, self.down, self.paused = folder, {}, {}, set(), set()

    async def progress(self, nodes):
        (node,) = nodes
        if node.name in self.paused:
            await asyncio.Event().wait()
        return {node.name: node.name not in self.down}

    async def give_uplinks(self, node, copies):
        await asyncio.sleep(0.6)  # That is longer than a webhook waits for the log.
        return node.name not in self.down and await self.holders[node.name].receive(copies)

    async def post(self, uplink, age_s=0.0):
        uplinks, status = self.uplinks["n1"], asyncio.Future()
        held = uplinks.take(Arrival(uplink, time.monotonic() - age_s), Sender())
        _Waiter(uplinks.hold, held, lambda _, code: status.set_result(code))
        assert await status == 202

    def disks_with(self, uplink):
        """Returns, by node, when its disk says that the uplink was heard."""
        found = {}
        for name in self.uplinks:
            with contextlib.closing(UplinkFile(self.folder / name / hold.HOLD_FILE)) as file:
                if times_s := file.read_times([uplink])[0]:
                    found[name] = times_s[uplink]
        return found


def check(folder, count, test, num_replicas=None):
    async def run():
        network, nodes = Network(folder), [SimpleNamespace(name=f"n{n + 1}") for n in range(count)]
        async with contextlib.AsyncExitStack() as stack:
            for name in (node.name for node in nodes):
                (folder / name).mkdir()
                network.uplinks[name] = uplinks = Uplinks(folder / name, {}, CollectorRegistry())
                uplinks.hold.note_clock(hold.uptime_zero_s())  # It was in service before the outage.
                settings = SimpleNamespace(nodes=nodes, replicas=nodes[:num_replicas])
                network.holders[name] = Holders(settings, name, network)
                await stack.enter_async_context(uplinks.hold.running())
                await stack.enter_async_context(running(exchange_uplinks(uplinks, network.holders[name])))
            await test(network, Uplink("", "a1", frame(1)))

    asyncio.run(within_deadline(run()))


@pytest.mark.parametrize(("count", "num_disks"), [(3, 2), (5, 3)])
def test_the_answer_waits_for_copies_that_keep_their_age_but_not_for_a_paused_node(
    tmp_path, count, num_disks
):
    async def test(network, uplink):
        network.paused, began_s = {"n2"}, time.time()
        await network.post(uplink, age_s=1000)
        times_s = network.disks_with(uplink).values()
        assert len(times_s) == num_disks
        assert all(began_s - 100 < time_s + 1000 < time.time() + 100 for time_s in times_s)

    check(tmp_path, count, test)


def test_a_node_that_is_alone_answers_and_gives_a_copy_to_the_first_that_returns(tmp_path):
    async def test(network, uplink):
        network.down = {"n2", "n3"}
        await network.post(uplink)
        assert list(network.disks_with(uplink)) == ["n1"]
        network.down, own = {"n2"}, network.uplinks["n1"].hold
        await own.until(lambda: not own.uncopied)
        assert list(network.disks_with(uplink)) == ["n1", "n3"]

    check(tmp_path, 3, test)


def test_copies_leave_room_for_a_node_s_own_uplinks(tmp_path, monkeypatch):
    async def test(network, uplink):
        with pytest.raises(Overloaded):
            for seq in range(2, 20):
                network.uplinks["n1"].take_copy(Arrival(uplink._replace(frame=frame(seq))))
        await network.post(uplink)

    monkeypatch.setattr(hold, "ROOM_REPORTS", 10)
    check(tmp_path, 3, test)


def test_an_uplink_that_got_too_few_copies_gets_more_as_nodes_return(tmp_path, monkeypatch):
    async def test(network, uplink):
        network.down, other = {"n3", "n4", "n5"}, uplink._replace(array="a2")
        await asyncio.gather(network.post(uplink), network.post(other))
        assert list(network.disks_with(uplink)) == ["n1", "n2"]
        network.down = {"n3", "n5"}
        await network.uplinks["n4"].hold.until(
            lambda: all("n4" in network.disks_with(each) for each in (uplink, other))
        )

    monkeypatch.setattr(holders, "_LOOK_AGAIN_S", 0.1)
    check(tmp_path, 5, test)


@pytest.mark.parametrize(
    ("count", "num_replicas", "down", "may_forget"),
    [
        (5, 3, "n1 n2 n3", False),
        (5, 3, "n2 n3 n5", False),
        (5, 5, "n1 n2 n3", False),
        (5, 3, "n1 n2", True),
        (5, 3, "n2 n5", True),
        (8, 3, "n3 n5 n6 n7 n8", True),
    ],
)
def test_nodes_that_are_cut_off_together_leave_a_copy_with_the_broker(
    tmp_path, monkeypatch, count, num_replicas, down, may_forget
):
    async def test(network, uplink):
        uplinks = network.uplinks["n4"]
        uplinks.hold.has_peers = True
        # The first uplink shows who is in reach before the cut, which must count for nothing after it.
        for each, cut_off in ((uplink._replace(array="a2"), ""), (uplink, down)):
            network.down, held = set(cut_off.split()), uplinks.take(Arrival(each, time.monotonic()), Sender())
            await uplinks.hold.until(lambda: held.safe and not uplinks.hold.uncopied)  # noqa: B023
        assert uplinks.hold.needs_no_copy(held) == may_forget
        network.down = set()
        await uplinks.hold.until(lambda: uplinks.hold.needs_no_copy(held))

    monkeypatch.setattr(holders, "_LOOK_AGAIN_S", 0.1)
    check(tmp_path, count, test, num_replicas)
