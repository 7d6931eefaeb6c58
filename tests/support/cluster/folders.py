"""Stopped sites' folders, written by hand, and the operator's commands on them."""

import asyncio
import contextlib
import json
import time

import msgspec
from click.testing import CliRunner

from soundfix.cli.main import main
from soundfix.cluster.backup.restore_settings import tokens_in_force
from soundfix.cluster.backup.stopped import read_survivors
from soundfix.cluster.files.folder import locked
from soundfix.cluster.files.origin import ARCHIVE_FILE, EMBEDDED_LOG_FILE
from soundfix.cluster.files.settings import LOOPBACK, SETTINGS_FILE, NodeSettings, render_settings
from soundfix.cluster.ports import private_ports
from soundfix.store.ledger.settings import TOKEN_PREFIX, hash_token, new_token
from soundfix.store.log.sqlite import SqliteLog
from soundfix.store.schema.records import Put, encode_entry, encode_record
from tests.support.store.ledgers import Store, report

RESTORE_REAL = ("restore", "--real", "--no-other-changes")


def invoke(*arguments):
    return CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)


def soundfix(*arguments):
    result = invoke(*arguments)
    assert result.exit_code == 0, result.output
    return result.output


def refusal(*arguments):
    result = invoke(*arguments)
    assert result.exit_code == 1, result.output
    return result.output


def make_site(folder, ports, count=1):
    """Nodes past the third are no replicas. Returns the first tokens."""
    free = private_ports()
    nodes = [
        NodeSettings(
            name=f"n{number}",
            dir=f"n{number}",
            replica=number <= 3,
            port=number,
            peer_port=ports.claim_first(LOOPBACK, free),
            etcd_port=10 + number,
            etcd_peer_port=20 + number,
        )
        for number in range(1, count + 1)
    ]
    folder.mkdir()
    (folder / SETTINGS_FILE).write_text(render_settings(nodes))
    soundfix("init", folder)
    return first_tokens(folder)


def first_tokens(folder):
    return json.loads((folder / "cluster.json").read_text())["tokens"]


@contextlib.contextmanager
def writing(node_dir):
    with locked(node_dir), contextlib.closing(Store(node_dir / ARCHIVE_FILE)) as store:
        yield store
        store.flush()


def reports_for(store, count):
    first = store.state.next_report_id
    return store.record_of([report(seq=seq) for seq in range(first, first + count)], time.time())


def add_reports(node_dir, count):
    with writing(node_dir) as store:
        store.apply(reports_for(store, count))


def put_token(store, secret, role=None):
    """Its label is its secret. With no role, it is revoked."""
    key = TOKEN_PREFIX + hash_token(secret)
    value = role and msgspec.msgpack.encode(new_token(hash_token(secret), role, secret, 0.0))
    return Put(key, store.ledger.setting(key).version, value)


def set_tokens(node_dir, roles):
    with writing(node_dir) as store:
        for secret, role in roles.items():
            store.apply(put_token(store, secret, role))


def set_expiry(node_dir, secret, role, expires_s):
    token = new_token(digest := hash_token(secret), role, secret, 0.0).limited(1.0, expires=expires_s)
    with writing(node_dir) as store:
        version = store.ledger.setting(TOKEN_PREFIX + digest).version
        store.apply(Put(TOKEN_PREFIX + digest, version, msgspec.msgpack.encode(token)))


def leave_in_log(node_dir, make_record):
    """As a single node does that is killed just after it has acknowledged something."""

    async def append(record, archived):
        log = SqliteLog(node_dir / EMBEDDED_LOG_FILE, archived)
        await log.append(encode_entry([encode_record(record)]))
        await log.close()

    with writing(node_dir) as store:
        asyncio.run(append(make_record(store), store.state.position))


def history_of(node_dir):
    """What the node would start with."""
    with locked(node_dir):
        (history,) = read_survivors([node_dir])
    return history


def works(node_dir, secret):
    return any(
        hash_token(secret).startswith(each.id) for each in tokens_in_force(history_of(node_dir).settings)
    )
