"""A history overrules another, or vouches for it, only as far as it is known to include it."""

import os
import shutil
import sqlite3
import time
from types import SimpleNamespace

import msgspec
import pytest

from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.origin import (
    ARCHIVE_FILE,
    Origin,
    archives_set_aside,
    load_untried,
    note_resumption,
)
from soundfix.cluster.files.settings import SETTINGS_FILE, load_settings
from soundfix.formats.ties import parse_ties
from soundfix.store.ledger.fix_sets import TIES
from soundfix.store.ledger.senders import WITHDRAWAL_PREFIX, Withdrawal, read_all
from soundfix.store.ledger.settings import TIES_KEY, hash_token, token_id_of
from soundfix.store.recovery.archive_files import read_state
from soundfix.store.schema.records import Put
from tests.support.cluster.folders import (
    RESTORE_REAL,
    add_reports,
    history_of,
    leave_in_log,
    make_site,
    refusal,
    reports_for,
    set_tokens,
    soundfix,
    works,
    writing,
)
from tests.support.cluster.lineage import backed_up, gateways_arrays, limit_gateway, one  # noqa: F401

# ruff: noqa: F811


@pytest.fixture
def three(tmp_path, ports):
    return backed_up(tmp_path, ports, 3)


@pytest.mark.parametrize("real", ["the same backup", "a later one"])
def test_a_trial_does_not_vouch_for_a_token(one, tmp_path, real):
    soundfix(*RESTORE_REAL, one.backup, "--dir", spare := tmp_path / "spare", "--keep-tokens")
    if real == "a later one":
        add_reports(one.n1, 3)
        one.backup.unlink()
        soundfix("backup", one.backup, "--dir", one.dir)
    soundfix(*RESTORE_REAL, one.backup, "--dir", spare, "--replace")
    assert not works(spare / "n1", "chief") and works(spare / "n1", "gateway")


@pytest.mark.parametrize("command", ["restore", "recover"])
def test_the_history_in_service_outranks_one_that_it_replaced(one, tmp_path, command):
    limit_gateway(one.n1, "old")
    limit_gateway(one.n1, "old", "older")
    one.n1.rename(replaced := tmp_path / "replaced")
    soundfix(*one.restore, "--keep-tokens")
    replaced.rename(one.n1 / "set-aside/0001-replaced")
    limit_gateway(one.n1, "new")
    soundfix(*(one.restore if command == "restore" else (*one.recover, "n1")))
    assert gateways_arrays(one.n1) == {"new"}


def test_a_restore_with_no_archive_left_needs_the_changes_since_or_the_word_that_there_were_none(one):
    limit_gateway(one.n1, "oak")
    shutil.rmtree(one.n1)
    restore = ("restore", one.backup, "--dir", one.dir, "--real")
    limit = ("--limit", token_id_of(hash_token("gateway")), "oak")
    assert "--no-other-changes" in refusal(*restore, *limit) and not (one.n1 / ARCHIVE_FILE).exists()
    restore += ("--no-other-changes",)
    assert "no device token" in refusal(*restore, "--limit", "mistyped", "oak")
    assert "--places" in refusal(*restore, "--withdraw-array", "a1", "0")
    assert "no report of a7" in refusal(*restore, "--withdraw-array", "a7", "0", "--places", "keep")
    soundfix(*restore, *limit, "--withdraw-array", "a1", "0", "--places", "keep")
    (withdrawal,) = read_all(history_of(one.n1).settings, WITHDRAWAL_PREFIX, Withdrawal)
    assert gateways_arrays(one.n1) == {"oak"} and (withdrawal.array, withdrawal.since) == ("a1", 0)


def test_a_restore_over_the_sites_own_archive_needs_no_such_word(one):
    limit_gateway(one.n1, "oak")
    soundfix("restore", one.backup, "--dir", one.dir, "--real", "--replace")
    assert gateways_arrays(one.n1) == {"oak"}


def test_a_recovery_does_not_go_back_to_a_log_that_a_later_one_has_followed(three):
    soundfix(*three.restore, "--name", "n1")
    add_reports(three.n1, 1)
    assert "n1/archive.sqlite has records" in refusal(*three.recover, "n2")


def test_a_restore_that_the_others_went_on_without_is_no_whole_backup(three, tmp_path):
    soundfix(*three.restore, "--name", "n1")
    for name in ("n2", "n3"):
        note_resumption(three.dir / name, time.time())
    assert "may have gone on" in refusal("backup", tmp_path / "second", "--dir", three.dir)


def test_a_restore_that_was_put_in_doubt_holds_when_it_is_run_again(three):
    soundfix(*three.restore, "--name", "n1")
    NodeFolder(three.n1, 1).note_doubt(served_s := time.time() + 86_400)
    assert not load_untried(three.n1).foresaw(served_s, served_s)
    soundfix(*three.restore, "--name", "n1")
    assert load_untried(three.n1).foresaw(served_s, served_s)


@pytest.mark.parametrize("repeat", ["restore", "recover"])
def test_repeats_do_not_lift_the_counters_above_a_later_restore_elsewhere(one, tmp_path, monkeypatch, repeat):
    now_s, epochs = time.time() + 86_400, []
    monkeypatch.setattr(time, "time", lambda: now_s)
    again = one.restore if repeat == "restore" else (*one.recover, "n1")
    for command in (one.restore, again, again):
        soundfix(*command)
        epochs.append(history_of(one.n1).state.epoch)
        now_s += 10
    soundfix(*RESTORE_REAL, one.backup, "--dir", tmp_path / "spare")
    assert epochs[0] < epochs[1] < epochs[2] < history_of(tmp_path / "spare/n1").state.epoch


def test_a_restore_is_refused_by_a_clock_that_is_hours_behind_the_backup(one, monkeypatch):
    now_s = time.time() - 7200
    monkeypatch.setattr(time, "time", lambda: now_s)
    assert "Set the clock" in refusal(*one.restore)


def test_a_stopped_node_on_a_full_disk_is_backed_up(one, tmp_path, monkeypatch):
    leave_in_log(one.n1, lambda store: reports_for(store, 2))
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
    connect = sqlite3.connect

    def fail_there(path, **options):
        if str(one.n1) in str(path):
            raise sqlite3.OperationalError("disk I/O error")
        return connect(path, **options)

    monkeypatch.setattr(sqlite3, "connect", fail_there)
    soundfix("backup", copy := tmp_path / "other/backup", "--dir", one.dir)
    assert read_state(copy).next_report_id == 5
    assert list(copy.parent.iterdir()) == [copy]


def test_a_setting_of_the_backup_that_contradicts_the_new_sites_is_left_out(one, tmp_path, ports):
    make_site(new := tmp_path / "new", ports)
    for folder, lines in (
        (one.dir, "temperature_c = 15\nhumidity_percent = 70"),
        (new, "speed_of_sound_mps = 341"),
    ):
        path = folder / SETTINGS_FILE
        path.write_text(path.read_text().replace("[calibration]\n", f"[calibration]\n{lines}\n"))
    soundfix("backup", tmp_path / "second", "--dir", one.dir)
    (new / "cluster.json").unlink()  # As on a machine of the site.
    assert "where you run `soundfix init`" in soundfix(*RESTORE_REAL, tmp_path / "second", "--dir", new)
    found = load_settings(new / SETTINGS_FILE).calibration
    assert (found.temperature_c, found.speed_of_sound_mps, found.humidity_percent) == (None, 341, 70)


def test_no_other_user_writes_a_history_that_the_node_could_not_read(one, monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: one.n1.stat().st_uid + 1)
    for command in (one.restore, (*one.recover, "n1")):
        assert "run this as its owner" in refusal(*command)
    assert not read_state(one.n1 / ARCHIVE_FILE).gaps


def test_a_site_whose_settings_are_lost_does_not_begin_again_with_fewer_nodes(three):
    (three.dir / SETTINGS_FILE).unlink()
    assert "a site of more nodes" in refusal("init", three.dir, "127.0.0.1", "--data", three.dir)
    assert "a site of more nodes" in refusal("up", "--dir", three.dir)


def set_ties(node_dir, lat):
    ties = parse_ties(b"array,lat,lon,accuracy_m\na1,%d,-2,8" % lat)
    with writing(node_dir) as store:
        store.apply(Put(TIES_KEY, store.ledger.setting(TIES_KEY).version, msgspec.msgpack.encode(ties)))
    return ties


def fork(site, tmp_path, limits):
    """A later backup has some changes. Then the disk is lost, and the earlier one is restored by mistake."""
    ties = set_ties(site.n1, 54)
    for array in limits:
        limit_gateway(site.n1, array)
    soundfix("backup", later := tmp_path / "tuesday", "--dir", site.dir)
    shutil.rmtree(site.n1)
    soundfix(*site.restore)
    return ties, (*RESTORE_REAL, later, "--dir", site.dir, "--replace")


def test_ties_that_two_histories_gave_one_version_are_both_kept(one, tmp_path):
    saved, restore_later = fork(one, tmp_path, [])
    walked = set_ties(one.n1, 55)
    for _ in range(2):
        soundfix(*restore_later)
        sets = [each.pieces for each in TIES.history(history_of(one.n1).settings)]
        assert (sets[0], sets.count(walked)) == (saved, 1)


@pytest.mark.parametrize("limits", [["oak"], ["oak", "elm"]])
def test_a_limit_that_was_set_after_a_mistaken_restore_outlasts_the_right_one(one, tmp_path, limits):
    _, restore_later = fork(one, tmp_path, limits)
    limit_gateway(one.n1, "ash")
    soundfix(*restore_later)
    assert gateways_arrays(one.n1) == {"ash"}


def test_a_limit_that_a_mistaken_restore_never_changed_gives_way_to_the_later_backups(one, tmp_path):
    _, restore_later = fork(one, tmp_path, ["oak", "elm"])
    add_reports(one.n1, 1)
    soundfix(*restore_later)
    assert gateways_arrays(one.n1) == {"elm"}


def test_a_site_that_an_earlier_release_restored_is_not_taken_for_a_trial(one):
    soundfix(*one.restore)
    (one.n1 / "origin").write_bytes(Origin(int(time.time()), 1).encode())
    set_tokens(one.n1, {"gateway": None})
    soundfix(*one.restore)
    assert not works(one.n1, "gateway")


def test_a_gateways_token_outlasts_the_mistaken_restore_of_another_sites_backup(one, tmp_path):
    with writing(stranger := tmp_path / "stranger" / "n1") as store:
        store.state.cursor_base = store.state.cursor = store.state.cursor + 2**40
    set_tokens(one.n1, {"new gateway": "device", "stolen": "device", "new chief": "admin"})
    set_tokens(one.n1, {"stolen": None})
    soundfix(*RESTORE_REAL, stranger / ARCHIVE_FILE, "--dir", one.dir, "--replace")
    soundfix(*one.restore)
    assert [works(one.n1, each) for each in ("new gateway", "stolen", "new chief")] == [True, False, False]


def test_what_an_earlier_release_set_aside_is_older_than_all_that_this_one_has(one):
    (earlier := one.n1 / "set-aside" / ARCHIVE_FILE).mkdir(parents=True)
    shutil.copy(one.n1 / ARCHIVE_FILE, earlier)
    soundfix(*one.restore)
    assert [path.parent.name for path in archives_set_aside(one.n1)] == [ARCHIVE_FILE, "0001-replaced"]


def test_the_folder_above_a_replicas_data_is_not_taken_for_a_new_site(one, tmp_path):
    (tmp_path / "data/n2/etcd").mkdir(parents=True)
    assert "no node would use" in refusal(*RESTORE_REAL, one.backup, "--dir", tmp_path / "data")
