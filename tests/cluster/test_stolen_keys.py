"""A node's key and the evidence key can be replaced, and the old ones then stay out of use."""

import json
import shutil
import socket
import ssl

import pytest

from soundfix.cluster.files.keys import identity_of, tls_context
from soundfix.cluster.files.settings import SETTINGS_FILE, load_settings
from soundfix.cluster.serving.writes import Caller
from soundfix.evidence.keys import replacement_of
from soundfix.evidence.seal import public_key
from soundfix.store.ledger.settings import hash_token
from soundfix.store.schema.state import Setting
from tests.support.cluster.folders import RESTORE_REAL, soundfix
from tests.support.cluster.logs import DEADLINE_S
from tests.support.cluster.retention import ask
from tests.support.cluster.simulation import Cluster
from tests.support.cluster.sites import eventually
from tests.support.store.ledgers import START_S
from tests.support.web.locating import calibration


def is_refused(keys, port):
    """Whether a port ends TLS with an alert, when it is shown n1's certificate from this folder."""
    context = tls_context(identity_of(keys, "n1"), ssl.Purpose.SERVER_AUTH)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    # In this version the server judges the client before the handshake ends.
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    with eventually(lambda: socket.create_connection(("127.0.0.1", port), DEADLINE_S)) as plain:
        try:
            context.wrap_socket(plain).close()
        except (ssl.SSLError, ConnectionResetError):
            return True
    return False


def test_a_site_with_new_node_keys_keeps_its_data_and_takes_no_old_key(site, tmp_path):
    site.up("--nodes", "3")
    site.report(site.nodes[0])
    tokens, keys = site.tokens, site.folder / "keys"
    site.down()
    shutil.move(keys, tmp_path / "stolen")
    soundfix("init", site.folder)
    site.up()
    site.report(site.nodes[1])
    site.assert_every_report_is_kept_once()
    assert site.tokens == tokens
    for node in load_settings(site.folder / SETTINGS_FILE).nodes:
        for port in (node.peer_port, node.etcd_port, node.etcd_peer_port):
            eventually(lambda port=port: not is_refused(keys, port))
            assert is_refused(tmp_path / "stolen", port)


def test_a_replaced_evidence_key_stays_replaced_when_an_earlier_backup_is_restored(site, tmp_path):
    site.up()
    old = soundfix("evidence", "--show-key", "--dir", site.folder).strip()
    soundfix("backup", tmp_path / "backup", "--dir", site.folder)
    new = soundfix("evidence", "--replace-key", "--dir", site.folder).strip()
    keys = json.loads(eventually(lambda: site.call(site.nodes[0], "/v1/evidence-key", "admin")))
    assert (keys["key"], list(keys["replaced"])) == (new, [old]) and new != old
    site.down()
    soundfix(*RESTORE_REAL, tmp_path / "backup", "--dir", site.folder, "--replace")
    site.up()
    assert json.loads(eventually(lambda: site.call(site.nodes[0], "/v1/evidence-key", "admin"))) == keys


@pytest.fixture
def cluster(monkeypatch, tmp_path):
    with Cluster(monkeypatch, tmp_path, calibration(), START_S) as cluster:
        cluster.first_tokens = {hash_token("chief"): "admin"}
        cluster.start()
        yield cluster


def secrets_of(cluster):
    cluster.run(1)
    return {cluster.call(node, node.service.evidence_secret()) for node in cluster.nodes}


def test_a_request_that_is_sent_twice_replaces_the_key_once_on_every_node(cluster):
    (old,) = secrets_of(cluster)
    for node in cluster.nodes[:2]:
        cluster.call(node, node.service.replace_evidence_key(Caller("chief", b"a request")))
    assert len(secrets_of(cluster) | {old}) == 2
    assert [list(node.service.replaced_evidence_keys()) for node in cluster.nodes] == [[public_key(old)]] * 3


def test_a_key_that_only_a_late_history_knows_to_be_replaced_signs_no_more(cluster):
    (old,) = secrets_of(cluster)
    site = cluster.nodes[0].service._replica.ledger.state.cursor_base
    assert ask(cluster, lambda service: service.take_away_as(site, [Setting(replacement_of(old), 1, b"\1")]))
    (new,) = secrets_of(cluster)
    assert new != old
