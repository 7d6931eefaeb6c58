"""What a node does with the uplinks that the log does not have yet: room, the disk, and retries."""

import asyncio
import contextlib
import itertools
import json
import shutil
import sqlite3
import time
from datetime import UTC, datetime

import pytest
from prometheus_client import CollectorRegistry

from soundfix.cluster.errors import Overloaded
from soundfix.cluster.serving.flood_gate import Flooding
from soundfix.connectors import hold
from soundfix.connectors.uplinks import Arrival, Uplinks
from soundfix.model.report import Roster
from soundfix.store.ledger.senders import NOT_ITS_ARRAY, Sender
from soundfix.store.ledger.settings import Token
from soundfix.store.uplink_file import HOLD_FILE, Uplink, UplinkFile
from tests.support.connectors.uplinks import chirpstack, frame
from tests.support.web.scripted import DEADLINE_S

GATEWAY = Sender("gateway")
TOKENS = [Token("gateway", "device", "", 0.0)]


class Service:
    """Stores the reports of the sender's own arrays, unless they are flooding."""

    roster = Roster()

    def __init__(self, ready=True, flooding=(), tokens=TOKENS):
        self.ready, self.flooding, self._tokens = ready, frozenset(flooding), tokens
        self.stored, self.withdrawn, self._withdrawn_senders = [], [], set()

    def now_s(self):
        return 1.8e9

    async def tokens(self):
        return self._tokens

    async def has_reports(self, reports):
        return [(each.array, each.seq) in self.stored for each in reports]

    async def withdrawals(self):
        return []

    async def withdraw(self, sender, *_):
        self._withdrawn_senders.add(sender)

    async def submit(self, reports, sender):
        await asyncio.sleep(0)
        if sender.name in self._withdrawn_senders:
            self.withdrawn += [(each.array, each.seq) for each in reports]
            return {}
        foreign = {each.array for each in reports if sender.arrays and each.array not in sender.arrays}
        self.stored += [
            (each.array, each.seq) for each in reports if each.array not in self.flooding | foreign
        ]
        if flooding := self.flooding & {each.array for each in reports}:
            raise Flooding(flooding, {})
        return {index: NOT_ITS_ARRAY for index, each in enumerate(reports) if each.array in foreign}


@contextlib.asynccontextmanager
async def node(folder):
    uplinks = Uplinks(folder, {}, CollectorRegistry())
    async with asyncio.timeout(DEADLINE_S), uplinks.hold.running():
        yield uplinks


def take(uplinks, array, seq, sender=GATEWAY):
    return uplinks.take(Arrival(Uplink(sender.name, array, frame(seq))), sender)


async def drain(uplinks, service):
    async with uplinks.storing(service):
        await uplinks.hold.until(lambda: not uplinks.hold.num_reports)
    return sorted(service.stored)


def stored_after_a_start(folder, **service):
    async def main():
        async with node(folder) as uplinks:
            return await drain(uplinks, Service(**service))

    return asyncio.run(main())


def hold_and_stop(folder, uplinks_to_take):
    async def main():
        async with node(folder) as uplinks:
            for array, seq in uplinks_to_take:
                take(uplinks, array, seq)

    asyncio.run(main())


def test_an_uplink_is_safe_only_once_the_disk_has_it_and_is_stored_once(tmp_path):
    (running := tmp_path / "running").mkdir()

    async def main():
        async with node(running) as uplinks:
            held = take(uplinks, "oak", 1)
            assert not held.safe
            await uplinks.hold.until(lambda: held.safe)
            shutil.copytree(running, tmp_path / "killed")

    asyncio.run(main())
    assert stored_after_a_start(tmp_path / "killed") == [("oak", 1)]
    assert stored_after_a_start(tmp_path / "killed") == []


def test_uplinks_outlive_a_service_that_ends_while_it_stores_them(tmp_path):
    async def main():
        stuck, entered = Service(), asyncio.Event()
        stuck.submit = lambda *_: entered.set() or asyncio.Event().wait()
        async with node(tmp_path) as uplinks:
            async with uplinks.storing(stuck):
                take(uplinks, "oak", 1)
                await entered.wait()
                take(uplinks, "oak", 2)
            take(uplinks, "oak", 3)
            return await drain(uplinks, Service())

    assert asyncio.run(main()) == [("oak", 1), ("oak", 2), ("oak", 3)]


def test_an_uplink_that_comes_again_while_it_is_held_takes_no_more_room(tmp_path):
    hold_and_stop(tmp_path, [("oak", 1)])

    async def main():
        async with node(tmp_path) as uplinks:
            assert take(uplinks, "oak", 1) is take(uplinks, "oak", 1)
            assert uplinks.hold.num_reports == 1
            return await drain(uplinks, Service())

    assert asyncio.run(main()) == [("oak", 1)]


def test_neither_an_array_nor_a_sender_can_take_all_the_room(tmp_path, monkeypatch):
    monkeypatch.setattr(hold, "ROOM_REPORTS", 60)

    def fill(uplinks, arrays, sender):
        before = uplinks.hold.num_reports
        with pytest.raises(Overloaded, match="no room"):
            for seq, array in enumerate(arrays):
                take(uplinks, array, seq, sender)
        return uplinks.hold.num_reports - before

    async def main():
        async with node(tmp_path) as uplinks:
            assert fill(uplinks, itertools.repeat("flood"), GATEWAY) == 60
            assert fill(uplinks, map(str, itertools.count()), GATEWAY) == 30
            assert fill(uplinks, map(str, itertools.count()), Sender("another")) == 45

    asyncio.run(main())


def test_a_flooding_array_waits_alone_and_the_others_are_not_sent_again(tmp_path):
    async def main():
        service = Service(ready=False, flooding=["flood"])
        async with node(tmp_path) as uplinks, uplinks.storing(service):
            calm = [take(uplinks, "calm", 0)]
            for seq in range(600):
                take(uplinks, "flood", seq)
            service.ready = True
            calm.append(take(uplinks, "calm", 1))
            await uplinks.hold.until(lambda: all(held.settled for held in calm))
            assert uplinks.hold.num_reports == 600
            service.flooding = frozenset()
            await uplinks.hold.until(lambda: not uplinks.hold.num_reports)
        return [array for array, _ in service.stored]

    assert asyncio.run(main()) == ["calm"] * 2 + ["flood"] * 600


@pytest.mark.parametrize(
    ("tokens", "stored"),
    [([], []), ([Token("gateway", "device", "", 0.0, frozenset(["oak"]))], [("oak", 1)])],
    ids=["revoked", "limited"],
)
def test_a_held_uplink_is_judged_by_its_token_as_that_is_when_it_is_stored(tmp_path, tokens, stored):
    hold_and_stop(tmp_path, [("oak", 1), ("ash", 2)])
    service = Service(tokens=tokens)

    async def main():
        async with node(tmp_path) as uplinks:
            return await drain(uplinks, service)

    assert asyncio.run(main()) == stored
    assert sorted(service.withdrawn + stored) == [("ash", 2), ("oak", 1)]


def test_an_uplink_that_met_a_full_disk_is_written_once_there_is_room(tmp_path, monkeypatch):
    def full(*_):
        raise sqlite3.OperationalError("database or disk is full")

    async def main():
        async with node(tmp_path) as uplinks:
            with monkeypatch.context() as patch:
                patch.setattr(UplinkFile, "change", full)
                held = take(uplinks, "oak", 1)
                await uplinks.hold.until(lambda: uplinks.hold.failure)
                assert not held.safe
            await uplinks.hold.until(lambda: held.safe and not uplinks.hold.failure)

    asyncio.run(main())
    assert stored_after_a_start(tmp_path) == [("oak", 1)]


@pytest.mark.parametrize(
    ("old", "new", "left"),
    [(b"oak", b"oaf", [("ash", 2)]), (b"SQLite", b"\0" * 6, [])],
    ids=["row", "header"],
)
def test_a_damaged_file_gives_what_is_sound_and_is_replaced(tmp_path, old, new, left):
    hold_and_stop(tmp_path, [("oak", 1), ("ash", 2)])
    path = tmp_path / HOLD_FILE
    path.write_bytes(path.read_bytes().replace(old, new))
    hold_and_stop(tmp_path, [("elm", 3)])
    assert stored_after_a_start(tmp_path) == [*left, ("elm", 3)]
    assert list((tmp_path / "set-aside").rglob(HOLD_FILE))


@pytest.mark.parametrize("where", [18, 47, b"block BLOB"], ids=["read only", "format", "schema"])
@pytest.mark.parametrize("bit", [0x04, 0x80])
def test_a_flipped_bit_in_the_file_s_head_does_not_stop_it_taking_uplinks(tmp_path, where, bit):
    hold_and_stop(tmp_path, [("oak", 1)])
    data = bytearray((tmp_path / HOLD_FILE).read_bytes())
    data[data.index(where) if isinstance(where, bytes) else where] ^= bit
    (tmp_path / HOLD_FILE).write_bytes(data)
    hold_and_stop(tmp_path, [("elm", 3)])
    assert ("elm", 3) in stored_after_a_start(tmp_path)


def test_a_live_uplink_does_not_wait_for_an_old_one(tmp_path):
    class SlowBacklog(Service):
        async def submit(self, reports, sender):
            if any(report.time < 1e9 for report in reports):
                await asyncio.Event().wait()
            return await super().submit(reports, sender)

    async def run():
        async with node(tmp_path) as uplinks, uplinks.storing(SlowBacklog()):
            uplinks.take(Arrival(Uplink(GATEWAY.name, "ash", frame(1, time_s=1e8))), GATEWAY)
            live = take(uplinks, "oak", 2)
            await uplinks.hold.until(lambda: live.settled)

    asyncio.run(run())


@pytest.mark.parametrize(
    ("waited_s", "stops_again"),
    [
        (0, False),
        (20, False),
        (0, True),
    ],
)
def test_a_fast_clock_leaves_no_false_age_on_what_was_taken_before_the_node_was_ready(
    tmp_path, monkeypatch, waited_s, stops_again
):
    class Outvoting(Service):
        def now_s(self):
            return time.time()

        async def submit(self, reports, sender):
            ages_s.extend(each.age_s or 0.0 for each in reports)
            return await super().submit(reports, sender)

    def take_stamped(uplinks, seq, stamped_s):
        message = json.loads(chirpstack(frame(seq, time_s=stamped_s - seq)))
        message["rxInfo"][0]["nsTime"] = datetime.fromtimestamp(stamped_s, UTC).isoformat()
        uplinks.take(uplinks.read("chirpstack", json.dumps(message).encode(), GATEWAY), GATEWAY)

    async def main():
        async with node(tmp_path) as uplinks:
            take_stamped(uplinks, 1, time.time())
            await drain(uplinks, Service())
        true_zero_s, began_s = hold.uptime_zero_s(), time.time()
        for module in ("hold", "uplinks"):
            monkeypatch.setattr(f"soundfix.connectors.{module}.uptime_zero_s", lambda: true_zero_s + 30)
        async with node(tmp_path) as uplinks:
            take_stamped(uplinks, 2, began_s - waited_s)
            if not stops_again:
                await drain(uplinks, Outvoting())
        if stops_again:
            async with node(tmp_path) as uplinks:
                await drain(uplinks, Outvoting())
        return time.time() - began_s

    ages_s = []
    held_s = asyncio.run(main())
    assert ages_s == [pytest.approx(waited_s, abs=held_s + 1)]


@pytest.mark.parametrize(
    ("error_s", "was_ready", "is_stamped", "has_age"),
    [(-600, True, False, True), (-600, False, True, False), (0, False, True, True)],
)
def test_a_clock_that_was_wrong_while_an_uplink_was_held_gives_it_no_false_age(
    tmp_path, monkeypatch, error_s, was_ready, is_stamped, has_age
):
    class Outvoting(Service):
        def now_s(self):
            return time.time()

        async def submit(self, reports, sender):
            ages_s.update((each.seq, each.age_s) for each in reports)
            return await super().submit(reports, sender)

    async def main():
        true_zero_s, message = hold.uptime_zero_s(), json.loads(chirpstack(frame(2)))
        with monkeypatch.context() as wrong:
            for module in ("hold", "uplinks"):
                wrong.setattr(f"soundfix.connectors.{module}.uptime_zero_s", lambda: true_zero_s + error_s)
            async with node(tmp_path) as uplinks:
                if was_ready:
                    take(uplinks, "oak", 1)
                    await drain(uplinks, Outvoting())
                if is_stamped:
                    message["rxInfo"][0]["nsTime"] = datetime.now(UTC).isoformat()
                arrival = uplinks.read("chirpstack", json.dumps(message).encode(), GATEWAY)
                uplinks.take(arrival._replace(heard_s=arrival.heard_s - 20), GATEWAY)
        async with node(tmp_path) as uplinks:
            await drain(uplinks, Outvoting())

    ages_s, began_s = {}, time.time()
    asyncio.run(main())
    assert ages_s[2] == (pytest.approx(20, abs=time.time() - began_s + 1) if has_age else None)
