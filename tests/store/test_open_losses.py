"""Damage and defects that a site does not get over."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from soundfix.cluster.serving.replica import Replica
from soundfix.store.records import encode_entry, encode_record
from soundfix.store.salvage import salvage_archive
from tests.open_bugs import open_case
from tests.store.ledgers import Store, location, report
from tests.store.spoiling import spoil_block


@pytest.mark.parametrize("is_bad", [False, open_case(True, reason="A record that raises is never passed")])
def test_a_node_goes_on_to_the_reports_behind_a_record_that_it_cannot_apply(tmp_path, is_bad):
    async def follow(position):
        yield [(position + n, encode_entry([encode_record(each)])) for n, each in enumerate(records, 1)]

    with contextlib.closing(Store(tmp_path / "archive")) as store:
        feed, first_id = store.feed_of([location(store.state.cursor + 1)]), store.state.next_report_id
        feed.origin = 1
        if is_bad:
            feed.steps[0] = feed.steps[0][:-1]
        records = feed, store.record_of([report()])
        archiver = Mock(until_room=AsyncMock())
        replica = Replica("n1", Mock(follow=follow), Mock(), None, store.ledger, archiver, Mock())
        with contextlib.suppress(msgspec.DecodeError):
            asyncio.run(replica.run())
        assert store.state.next_report_id == first_id + 1


@pytest.mark.parametrize("is_damaged", [False, open_case(True, reason="One node keeps one copy of a block")])
def test_a_single_node_s_reports_outlast_a_damaged_block(tmp_path, is_damaged):
    with contextlib.closing(Store(path := tmp_path / "archive")) as store:
        first_id = store.state.next_report_id
        store.submit([report(seq=seq) for seq in range(20)])
        store.flush()
    if is_damaged:
        spoil_block(path, "reports", first_id)
    assert salvage_archive(path, tmp_path / "copy").reports == 0
