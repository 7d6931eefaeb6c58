"""Sites that have been backed up, and their gateway's token."""

import shutil
import time
from types import SimpleNamespace

import msgspec
import pytest

from soundfix.cluster.backup.restore_settings import tokens_in_force
from soundfix.cluster.files.settings import SETTINGS_FILE
from soundfix.store.ledger.settings import TOKEN_PREFIX, hash_token, new_token
from soundfix.store.schema.records import Put
from tests.support.cluster.folders import (
    RESTORE_REAL,
    add_reports,
    history_of,
    make_site,
    set_tokens,
    soundfix,
    writing,
)


def backed_up(tmp_path, ports, count):
    site = SimpleNamespace(dir=tmp_path / "site", n1=tmp_path / "site/n1", backup=tmp_path / "monday")
    make_site(site.dir, ports, count)
    set_tokens(site.n1, {"chief": "admin", "gateway": "device"})
    add_reports(site.n1, 3)
    soundfix("backup", site.backup, "--dir", site.dir, "--incomplete")
    for number in range(2, count + 1):
        shutil.copytree(site.n1, site.dir / f"n{number}")
    site.restore = (*RESTORE_REAL, site.backup, "--dir", site.dir, "--replace")
    site.recover = ("recover", "--settings", site.dir / SETTINGS_FILE, "--from-archive")
    return site


@pytest.fixture
def one(tmp_path, ports):
    return backed_up(tmp_path, ports, 1)


def limit_gateway(node_dir, *arrays):
    digest = hash_token("gateway")
    token = new_token(digest, "device", "gateway", 0.0).limited(time.time(), arrays=frozenset(arrays))
    with writing(node_dir) as store:
        version = store.ledger.setting(key := TOKEN_PREFIX + digest).version
        store.apply(Put(key, version, msgspec.msgpack.encode(token)))


def gateways_arrays(node_dir):
    return next(
        each.arrays for each in tokens_in_force(history_of(node_dir).settings) if each.label == "gateway"
    )
