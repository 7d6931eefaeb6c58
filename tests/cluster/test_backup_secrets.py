"""Whoever holds only the store can read a scheduled backup's history, and none of its secrets."""

import contextlib
import secrets
import shutil

import msgspec
import pytest

from bench.ports import lay_out
from soundfix.cluster.backup import stored
from soundfix.cluster.backup.backups import back_up
from soundfix.cluster.backup.encryption import CERTIFICATE_PREFIX
from soundfix.cluster.backup.places import Folder
from soundfix.cluster.files.carried import Carried
from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.files.settings import SETTINGS_FILE
from soundfix.cluster.files.site_folder import prepare_site
from soundfix.evidence.keys import EVIDENCE_KEY, replacement_of, secret_in_force
from soundfix.evidence.seal import public_key
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter
from soundfix.store.ledger.settings import VALUE_PREFIX
from soundfix.store.recovery.archive_files import read_enclosure, read_state
from soundfix.store.schema.state import Changes, Setting
from tests.support.cluster.folders import RESTORE_REAL, add_reports, refusal, soundfix

KEY, WEBHOOK_SECRET, IN_URL, PING = secrets.token_bytes(32), *(secrets.token_hex(16) for _ in range(3))
SETTINGS = f"""
[[alerts]]
name = "room"
tool = "webhook"
url = "https://alerts.example.org/{IN_URL}"
secret_file = "room.secret"

[site]
ping_url = "https://monitor.example.org/{PING}"
"""


@pytest.fixture
def site(tmp_path):
    lay_out(site := tmp_path / "site", 1)
    (site / SETTINGS_FILE).write_text((site / SETTINGS_FILE).read_text().replace("\n[site]\n", SETTINGS))
    (site / "room.secret").write_text(WEBHOOK_SECRET)
    prepare_site(site)
    add_reports(site / "n1", 7)
    put_setting(site, EVIDENCE_KEY, KEY)
    (tmp_path / "store").mkdir()
    return site


def put_setting(site, key, value):
    changes = Changes(read_state(archive := site / "n1" / ARCHIVE_FILE))
    changes.settings = {key: Setting(key, 1, value)}
    with contextlib.closing(ArchiveWriter(archive)) as writer:
        writer.write(changes)


def store(site):
    place = Folder(site.parent / "store")
    stored.store_backup(place, site, "n1", site.parent / "staged", "0" * 8)
    return place


def evidence_key(archive):
    with contextlib.closing(Archive(archive)) as opened:
        return secret_in_force(opened.settings())


@pytest.mark.parametrize("was_staged_plain", [False, True], ids=["new", "begun by 0.8.0"])
def test_the_store_holds_no_secret(site, tmp_path, was_staged_plain):
    if was_staged_plain:
        back_up(site, "n1", tmp_path / "staged", with_segments=False)
    _, backup = stored.fetch_backup(store(site), None, tmp_path / "fetched")
    read = repr(read_enclosure(backup, Carried))
    assert [each for each in (WEBHOOK_SECRET, IN_URL, PING) if each in read] == []
    assert evidence_key(backup) is None and KEY not in backup.read_bytes()
    assert KEY in (site / "n1" / ARCHIVE_FILE).read_bytes()


@pytest.mark.parametrize("kept", ["site.authority.key", "n1.key"])
def test_any_one_of_the_sites_keys_brings_every_secret_back(site, tmp_path, kept):
    (keys := tmp_path / "kept").mkdir()
    shutil.copy(site / "keys" / kept, keys)
    said = soundfix(*RESTORE_REAL, store(site).url, "--dir", new := tmp_path / "new", "--keys", keys)
    assert "will alert room" in said and "DO NOT COME" not in said
    assert evidence_key(new / "n1" / ARCHIVE_FILE) == KEY
    assert (new / "restored" / "alerts.room.secret_file").read_text() == WEBHOOK_SECRET
    assert PING in (new / SETTINGS_FILE).read_text()


def test_a_restore_into_the_sites_own_folder_needs_no_option(site):
    place = store(site)
    shutil.rmtree(site / "n1")
    (site / "room.secret").unlink()
    assert "DO NOT COME" not in soundfix(*RESTORE_REAL, place.url, "--dir", site)
    assert (evidence_key(site / "n1" / ARCHIVE_FILE), (site / "room.secret").read_text()) == (
        KEY,
        WEBHOOK_SECRET,
    )


def test_other_files_among_the_keys_are_passed_over(site):
    place = store(site)
    shutil.rmtree(site / "n1")
    (site / "keys" / "bucket.key").write_text("ID:SECRET")
    (site / "keys" / "n1.key").write_bytes(b"")
    soundfix(*RESTORE_REAL, place.url, "--dir", site)
    assert evidence_key(site / "n1" / ARCHIVE_FILE) == KEY


def test_a_key_from_before_the_sites_keys_were_replaced_opens_no_later_backup(site, tmp_path):
    put_setting(site, VALUE_PREFIX + CERTIFICATE_PREFIX + "n1", (site / "keys" / "n1.pem").read_bytes())
    stolen = (site / "keys").rename(tmp_path / "stolen")
    prepare_site(site)
    said = refusal(*RESTORE_REAL, store(site).url, "--dir", tmp_path / "new", "--keys", stolen)
    assert "opens this backup's secrets" in said


@pytest.mark.parametrize("was_replaced", [False, True])
def test_a_trial_that_is_kept_signs_with_the_real_sites_key_unless_it_replaced_that(
    site, tmp_path, was_replaced
):
    lay_out(trial := tmp_path / "trial", 1)
    soundfix("restore", "--trial", store(site).url, "--dir", trial)
    put_setting(trial, EVIDENCE_KEY, own := secrets.token_bytes(32))
    if was_replaced:
        put_setting(trial, replacement_of(KEY), msgspec.msgpack.encode(1.0))
    soundfix("backup", kept := tmp_path / "kept", "--dir", trial)
    soundfix(*RESTORE_REAL, kept, "--dir", site, "--replace")
    assert evidence_key(site / "n1" / ARCHIVE_FILE) == (own if was_replaced else KEY)


def test_with_no_key_history_is_restored_and_each_lacking_secret_is_named(site, tmp_path):
    said = soundfix(*RESTORE_REAL, store(site).url, "--dir", new := tmp_path / "new")
    for words in ("Restored 7 reports", "alerts `room`", "`site.ping_url`", public_key(KEY), "ALERT NOBODY"):
        assert words in said
    assert evidence_key(new / "n1" / ARCHIVE_FILE) is None
    assert "room" not in (new / SETTINGS_FILE).read_text()


def test_another_sites_keys_are_refused_before_anything_is_changed(site, tmp_path):
    lay_out(other := tmp_path / "other", 1)
    prepare_site(other)
    said = refusal(*RESTORE_REAL, store(site).url, "--dir", tmp_path / "new", "--keys", other / "keys")
    assert "opens this backup's secrets" in said and not (tmp_path / "new" / "n1").exists()
