"""A record whose applying fails is passed over whole, and the operator is told."""

import asyncio
import contextlib
import shutil
import time
from unittest.mock import AsyncMock, Mock

import pytest

from soundfix.cluster.backup.stopped import rest_of_log
from soundfix.cluster.files.origin import ARCHIVE_FILE, EMBEDDED_LOG_FILE
from soundfix.cluster.serving.replica import Replica
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.inapplicable import Inapplicable
from soundfix.store.ledger.machine import Ledger
from soundfix.store.log.sqlite import SqliteLog
from soundfix.store.recovery.archive_files import ledger_after
from soundfix.store.reports.drafts import Draft
from soundfix.store.schema.records import GuardedPut, encode_entry, encode_record
from soundfix.store.schema.retention import HORIZON_KEY
from soundfix.store.schema.versions import FORMAT
from tests.support.cluster.sites import eventually
from tests.support.store.ledgers import Store, location, report


def test_a_node_goes_on_to_the_reports_behind_a_record_that_it_cannot_apply(site):
    async def append(*entries):
        log = SqliteLog(folder / EMBEDDED_LOG_FILE)
        for entry in entries:
            await log.append(entry)
        await log.close()

    site.up()
    site.report(node := site.nodes[0])
    site.kill(node)
    folder = site.folder / node["name"]
    with contextlib.closing(Archive(folder / ARCHIVE_FILE)) as archive:
        state = (ledger := ledger_after(archive, rest_of_log(folder, []))).state
        draft = Draft([report(seq=1, time=time.time())], [""], ledger.roster)
    # The ledger stores this setting before it finds that it cannot read it.
    records = (
        GuardedPut(HORIZON_KEY, 0, b"\xc1"),
        draft.record(draft.rows, state.received_s, state.next_report_id),
    )
    asyncio.run(append(bytes([FORMAT, 0xC1]), encode_entry(list(map(encode_record, records)))))
    site.sent.add(1)
    site.restart(node)
    site.report(node)
    site.assert_every_report_is_kept_once()
    eventually(lambda: b"could not apply a record" in site.call(node, "/v1/nodes", "admin"))
    assert len(list(folder.glob("set-aside/*-record/*"))) == 2
    shutil.rmtree(folder / "set-aside")
    eventually(lambda: b"could not apply a record" not in site.call(node, "/v1/nodes", "admin"))


@pytest.mark.parametrize(("error", "version"), [(MemoryError, FORMAT), (ValueError, FORMAT - 1)])
def test_no_record_is_blamed_that_another_machine_or_release_may_have_applied(tmp_path, error, version):
    async def follow(position):
        yield [(position + 1, encode_entry([encode_record(store.record_of([report()]))], version))]

    with contextlib.closing(Store(tmp_path / "archive")) as store:
        store.ledger.applier.apply, archiver = Mock(side_effect=error), Mock(until_room=AsyncMock())
        with pytest.raises(error):
            asyncio.run(
                Replica("n1", Mock(follow=follow), Mock(), None, store.ledger, archiver, Mock()).run()
            )
        with pytest.raises(error):
            store.flush()


def test_a_batch_of_lines_that_is_cut_short_is_passed_over(tmp_path):
    async def follow(position):
        yield [(position + n, encode_entry([encode_record(each)])) for n, each in enumerate(records, 1)]

    def apply(passed_over):
        ledger, archiver = Ledger(store.archive), Mock(until_room=AsyncMock())
        replica = Replica("n1", Mock(follow=follow), Mock(), None, ledger, archiver, Mock())
        replica.passed_over = passed_over
        asyncio.run(replica.run())
        return ledger.state

    with contextlib.closing(Store(tmp_path / "archive")) as store:
        feed = store.feed_of([location(store.state.cursor + 1)])
        feed.origin, feed.steps[0] = 1, feed.steps[0][:-1]
        records = feed, store.record_of([report()])
        store.flush()
        with pytest.raises(Inapplicable) as failure:
            apply([])
        state = apply([failure.value.record])
        assert (state.cursor, state.next_report_id) == (store.state.cursor, 1)
