"""Damage that a site does not get over."""

import contextlib

import pytest

from soundfix.store.salvage import salvage_archive
from tests.support.open_bugs import open_case
from tests.support.store.ledgers import Store, report
from tests.support.store.spoiling import spoil_block


@pytest.mark.parametrize("is_damaged", [False, open_case(True, reason="One node keeps one copy of a block")])
def test_a_single_node_s_reports_outlast_a_damaged_block(tmp_path, is_damaged):
    with contextlib.closing(Store(path := tmp_path / "archive")) as store:
        first_id = store.state.next_report_id
        store.submit([report(seq=seq) for seq in range(20)])
        store.flush()
    if is_damaged:
        spoil_block(path, "reports", first_id)
    assert salvage_archive(path, tmp_path / "copy").reports == 0
