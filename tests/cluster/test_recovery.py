"""Beginning again from one archive, and copying it to the other nodes."""

import asyncio
import contextlib

import aiohttp
import pytest

from soundfix.cluster.backup.restoring import begin_from_archive
from soundfix.cluster.files.keys import certify, identity_of
from soundfix.cluster.files.origin import ARCHIVE_FILE, EMBEDDED_LOG_FILE, load_origin
from soundfix.cluster.files.settings import LOOPBACK, NodeSettings, Settings
from soundfix.cluster.ports import Ports, private_ports
from soundfix.cluster.quorum import channel
from soundfix.cluster.serving.relay import Relay
from soundfix.cluster.serving.search_port import SearchPort
from soundfix.model.errors import InputError
from soundfix.store.archive.writer import create_archive
from soundfix.store.log.sqlite import SqliteLog
from soundfix.store.recovery.archive_files import check_archive, read_state
from soundfix.store.schema.records import encode_entry, encode_record
from tests.support.cluster.logs import within_deadline
from tests.support.store.ledgers import Store, report


def recover(folder):
    return begin_from_archive(Settings(nodes=[NodeSettings(name="n1", dir=folder)]), "n1", trust_clock=True)


def test_a_recovered_site_gives_no_cursor_epoch_or_revision_again(tmp_path):
    with contextlib.closing(Store(tmp_path / ARCHIVE_FILE)) as store:
        (archived,) = store.publish({})
        store.flush()
        (seen_and_lost,) = store.publish({})
    position = recover(tmp_path)
    assert position == load_origin(tmp_path).base == check_archive(store.path, whole=True)
    state = read_state(store.path)
    assert state.gaps == [(archived, state.cursor)]
    assert state.cursor > seen_and_lost
    assert min(state.epoch, state.revision_floor) > 3600


def test_a_single_node_that_was_killed_keeps_its_last_reports_as_it_grows_to_three(tmp_path):
    async def acknowledge(record, archived):
        log = SqliteLog(tmp_path / EMBEDDED_LOG_FILE, archived)
        await log.append(encode_entry([encode_record(record)]))
        await log.close()

    with contextlib.closing(Store(tmp_path / ARCHIVE_FILE)) as store:
        store.submit([report(seq=1)])
        store.flush()
        asyncio.run(acknowledge(store.record_of([report(seq=2)]), store.state.position))
    assert recover(tmp_path) == store.state.position + 1
    assert read_state(store.path).next_report_id == 2


def test_an_empty_archive_never_overrules_the_others(tmp_path):
    create_archive(tmp_path / ARCHIVE_FILE)
    with pytest.raises(InputError, match="empty"):
        recover(tmp_path)
    assert load_origin(tmp_path).generation == 0


@pytest.mark.parametrize("sender", ["slow", "silent", "failing"])
def test_a_slow_copy_of_an_archive_is_waited_for_and_a_dead_one_is_not(tmp_path, monkeypatch, sender):
    monkeypatch.setattr(channel, "_ARCHIVE_SILENCE_S", 1.0)
    monkeypatch.setattr(channel, "_COPYING_EVERY_S", 600 if sender == "silent" else 0.05)
    content = b".\n" * 100_000
    (tmp_path / "sent").write_bytes(content)

    class Answers:
        @contextlib.asynccontextmanager
        async def archive_copy(self):
            await asyncio.sleep({"slow": 1.5, "silent": 600, "failing": 0.2}[sender])
            if sender == "failing":
                raise OSError("the disk is full")
            yield tmp_path / "sent"

    async def fetch(node):
        certify(tmp_path, [node])
        identity, answers = identity_of(tmp_path, node.name), Answers()
        answers.relay = Relay(Settings(nodes=[node], keys=tmp_path), identity)
        answers.searches = SearchPort(Settings(nodes=[node], keys=tmp_path), identity)
        async with (
            channel.answering(node, identity, answers),
            contextlib.aclosing(channel.Peers(identity)) as peers,
        ):
            await peers.fetch_archive(node, tmp_path / "received")

    with Ports() as ports:
        node = NodeSettings(name="n1", dir=tmp_path, peer_port=ports.claim_first(LOOPBACK, private_ports()))
        with contextlib.nullcontext() if sender == "slow" else pytest.raises(aiohttp.ClientError):
            asyncio.run(within_deadline(fetch(node)))
            assert (tmp_path / "received").read_bytes() == content
