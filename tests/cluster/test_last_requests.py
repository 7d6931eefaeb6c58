"""A replica that returns gives the site the requests in its last entries, which the others have replaced."""

import contextlib
import json
import time

import pytest

from soundfix.cluster.files.log_end import LogEnd
from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.giving_back import Parcel, take_parcel
from soundfix.model.calibration import Calibration
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.machine import Ledger
from soundfix.store.ledger.settings import TOKEN_PREFIX, hash_token, token_id_of
from soundfix.store.queries.export import StoredReport
from soundfix.store.reports.drafts import Draft
from soundfix.store.schema.records import GuardedPut, encode_entry, encode_record
from soundfix.store.schema.retention import DAYS_KEY
from tests.support.cluster.service import stored_reports
from tests.support.cluster.simulation import Cluster
from tests.support.cluster.sites import eventually
from tests.support.store.ledgers import START_S, report


def test_its_report_and_its_revocation_count_but_no_limit_on_history_does(site):
    site.up("--nodes", "3")
    away = site.nodes[2]
    folder = site.folder / away["name"]
    issued = json.loads(eventually(lambda: site.call(away, "/v1/tokens", "admin", b'{"role": "viewer"}')))
    site.report(away)
    site.assert_every_report_is_kept_once()
    site.kill(away)
    with contextlib.closing(Archive(folder / ARCHIVE_FILE)) as archive:
        state = (ledger := Ledger(archive)).state
        draft = Draft([report("only", seq=1, time=time.time())], [""], ledger.roster)
    records = [
        draft.record(draft.rows, state.received_s, state.next_report_id),
        GuardedPut(DAYS_KEY, 0, b"\x1e"),
        GuardedPut(TOKEN_PREFIX + hash_token(issued["token"]), 1, None),
    ]
    entries = [encode_entry([encode_record(each)]) for each in records]
    LogEnd(doubtful=list(enumerate(entries, state.position + 1))).save(folder)
    site.sent.add(1)
    site.report(site.nodes[0])
    site.restart(away)
    eventually(lambda: not any(folder.glob("log-end*")))
    site.assert_every_report_is_kept_once()
    assert issued["id"].encode() not in eventually(lambda: site.call(away, "/v1/tokens", "admin"))
    with contextlib.closing(Archive(folder / ARCHIVE_FILE)) as archive:
        assert DAYS_KEY not in archive.settings()


def test_a_report_whose_token_has_been_revoked_since_is_kept_as_withdrawn(monkeypatch, tmp_path):
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.first_tokens = {hash_token("stolen"): "device"}
        cluster.start()
        node, token = cluster.nodes[0], token_id_of(hash_token("stolen"))
        assert cluster.call(node, node.service.revoke_token(token))
        kept = StoredReport(array="a1", boot=1, seq=1, time=START_S, kind="heartbeat", token=token)
        cluster.call(node, take_parcel(node.service, node.archive, Parcel(reports=[kept])))
        assert [each["withdrawn"] for each in stored_reports(cluster, node)] == [True]


@pytest.mark.parametrize("is_revoked", [False, True])
def test_a_change_is_repeated_only_while_its_caller_s_token_is_in_force(monkeypatch, tmp_path, is_revoked):
    admin, gateway = map(hash_token, ("admin", "gateway"))
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.first_tokens = {admin: "admin", hash_token("other"): "admin", gateway: "device"}
        cluster.start()
        service = (node := cluster.nodes[0]).service
        cluster.call(node, service.limit_token(token_id_of(gateway), max_unplaced=5))
        if is_revoked:
            assert cluster.call(node, service.revoke_token(token_id_of(admin)))
        put = GuardedPut(TOKEN_PREFIX + gateway, 1, None, guards={TOKEN_PREFIX + admin: 1})
        cluster.call(node, service.repeat(put))
        assert ("device" in [token.role for token in cluster.call(node, service.tokens())]) == is_revoked
