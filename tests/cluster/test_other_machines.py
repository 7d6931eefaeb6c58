"""A restore on one machine, beside the histories of other machines, of trials, and of wrong clocks."""

import asyncio
import contextlib
import fcntl
import os
import secrets
import shutil
import sqlite3
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from soundfix.cli import node as node_command
from soundfix.cli import serving
from soundfix.cluster import recovery
from soundfix.cluster.backup import backups, restoring, stopped
from soundfix.cluster.backup.restore_peers import FolderHistories
from soundfix.cluster.backup.stopped import WITHHELD_PREFIX
from soundfix.cluster.files import origin
from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.keys import certify, identity_of
from soundfix.cluster.files.origin import ARCHIVE_FILE, ETCD_FOLDER, Origin, Untried, load_origin
from soundfix.cluster.files.settings import SETTINGS_FILE, load_settings
from soundfix.cluster.quorum.backing import Replicated, open_backing
from soundfix.cluster.quorum.channel import Peers, answering
from soundfix.cluster.quorum.membership import connect
from soundfix.cluster.quorum.rejoin import Holding, Wait, choose_origin
from soundfix.cluster.serving.feed import CursorGone, FeedTail
from soundfix.formats.ties import parse_ties
from soundfix.model.errors import InputError
from soundfix.store.disk import replacing
from soundfix.store.ledger.fix_sets import TIES
from soundfix.store.ledger.senders import (
    RETIREMENT_PREFIX,
    WITHDRAWAL_PREFIX,
    Retirement,
    Withdrawal,
    read_all,
)
from soundfix.store.ledger.settings import TIES_KEY, hash_token, token_id_of
from soundfix.store.schema.records import Put
from soundfix.store.schema.retention import days_of
from tests.support.cluster.folders import (
    RESTORE_REAL,
    add_reports,
    history_of,
    leave_in_log,
    make_site,
    refusal,
    reports_for,
    set_expiry,
    set_tokens,
    soundfix,
    works,
    writing,
)
from tests.support.cluster.lineage import backed_up, gateways_arrays, limit_gateway
from tests.support.cluster.logs import within_deadline
from tests.support.cluster.members import with_new_ports
from tests.support.cluster.restored_limits import limit
from tests.support.cluster.restoring import DAY_S, set_clock


@pytest.fixture
def one(tmp_path, ports):
    return backed_up(tmp_path, ports, 1)


@pytest.fixture
def apart(tmp_path, ports):
    """Three replicas on machines of their own, which have only what the backup has."""
    three = backed_up(tmp_path, ports, 3)
    site = SimpleNamespace(backup=three.backup, settings=load_settings(three.dir / SETTINGS_FILE))
    site.n1, site.n2, site.n3 = (
        (three.dir / name).rename(three.dir / "machines" / name / name) for name in ("n1", "n2", "n3")
    )
    nodes = [
        replace(with_new_ports(each, ports), dir=getattr(site, each.name)) for each in site.settings.nodes
    ]
    site.settings = replace(site.settings, nodes=nodes)
    site.restore = (*RESTORE_REAL, site.backup, "--dir", site.n1.parent, "--replace")
    return site


def take_up_the_restore(site, lost=()):
    """Starts the replicas, as far as where one of the others gives up its history for that of n1."""

    async def start():
        async with contextlib.AsyncExitStack() as stack:
            for node in (each for each in site.settings.nodes if each.name not in lost):
                (folder := NodeFolder(node.dir)).inspect_archive()
                await stack.enter_async_context(
                    open_backing(site.settings, node, folder, FolderHistories(node.dir))
                )
            if lost:
                await recovery.go_on_without(site.settings, lost)
            while load_origin(site.n1) not in (load_origin(site.n2), load_origin(site.n3)):
                await asyncio.sleep(0.05)

    asyncio.run(within_deadline(start()))


def retire(node_dir):
    with writing(node_dir) as store:
        store.apply(Put(RETIREMENT_PREFIX + "1", 0, msgspec.msgpack.encode(Retirement(["a1"], time.time()))))


@pytest.mark.parametrize("disk", ["is behind", "is lost"])
def test_what_an_admin_took_away_outlasts_a_restore_on_a_machine_that_missed_it(apart, disk):
    set_tokens(apart.n3, {"chief": None, "new chief": "admin", "new gateway": "device"})
    limit_gateway(apart.n3, "oak")
    retire(apart.n3)
    if disk == "is lost":
        shutil.rmtree(apart.n1)
    soundfix(*apart.restore, "--keep-tokens")
    take_up_the_restore(apart)
    assert not works(apart.n1, "chief") and works(apart.n1, "new chief") and works(apart.n1, "new gateway")
    assert gateways_arrays(apart.n1) == {"oak"}
    assert RETIREMENT_PREFIX + "1" in history_of(apart.n1).settings


def test_a_restore_takes_a_later_admin_from_another_machine_if_only_one_that_expires_would_be_left(apart):
    for node in (apart.n1, apart.n3):
        set_expiry(node, "visitor", "admin", time.time() + DAY_S)
    soundfix("backup", backup := apart.backup.with_name("later"), "--dir", apart.n1.parent, "--incomplete")
    set_tokens(apart.n3, {"chief": None, "new chief": "admin"})
    soundfix(*RESTORE_REAL, backup, "--dir", apart.n1.parent, "--replace", "--keep-tokens")
    take_up_the_restore(apart)
    assert not works(apart.n1, "chief") and works(apart.n1, "new chief")


def test_a_restore_does_not_wait_for_the_history_of_a_replica_that_is_given_up(apart):
    set_tokens(apart.n2, {"gateway": None})
    soundfix(*apart.restore)
    take_up_the_restore(apart, lost=["n3"])
    assert not works(apart.n1, "gateway")


@pytest.mark.parametrize(
    ("lost", "emptied", "days"), [([], None, 365), (["n3"], None, 365), (["n3"], "n2", None)]
)
def test_a_restore_keeps_a_limit_on_reports_only_if_most_replicas_vouch_for_it(apart, lost, emptied, days):
    for node in (apart.n1, apart.n2, apart.n3):
        limit(node, 30)
    soundfix("backup", backup := apart.backup.with_name("limited"), "--dir", apart.n1.parent, "--incomplete")
    for node in (apart.n2, apart.n3):
        limit(node, 365)
    if emptied:
        shutil.rmtree(getattr(apart, emptied))
        getattr(apart, emptied).mkdir()
    soundfix(*RESTORE_REAL, backup, "--dir", apart.n1.parent, "--replace")
    take_up_the_restore(apart, lost)
    assert days_of(history_of(apart.n1).settings) == days


def test_a_single_node_keeps_its_limit_on_reports_when_it_becomes_one_of_three(apart):
    limit(apart.n1, 30)
    leave_in_log(apart.n1, lambda store: reports_for(store, 1))
    for node in (apart.n2, apart.n3):
        shutil.rmtree(node)
        node.mkdir()
    restoring.begin_from_archive(apart.settings, "n1")
    take_up_the_restore(apart)
    assert days_of(history_of(apart.n1).settings) == 30


def test_a_restore_waits_for_a_history_that_cannot_be_read_just_now(apart, monkeypatch):
    def read_but_for_a_full_disk(path, *rest):
        if path.parent == apart.n3 and len(refusals) < 5:
            refusals.append(error := sqlite3.OperationalError("disk I/O error"))
            error.sqlite_errorcode = sqlite3.SQLITE_IOERR
            raise error
        return read_history(path, *rest)

    refusals, read_history = [], stopped.read_history
    set_tokens(apart.n3, {"gateway": None})
    soundfix(*apart.restore)
    monkeypatch.setattr(stopped, "read_history", read_but_for_a_full_disk)
    take_up_the_restore(apart)
    assert not works(apart.n1, "gateway")


def test_a_running_worker_tells_a_restore_what_no_replica_knows(apart, ports):
    first = apart.settings.nodes[0]
    worker = replace(
        with_new_ports(first, ports), name="w", port=4, dir=apart.n3.with_name("w"), replica=False
    )
    set_tokens(apart.n3.rename(worker.dir), {"gateway": None})
    apart.n3.mkdir()
    apart.settings = replace(apart.settings, nodes=[worker, *apart.settings.nodes])
    certify(apart.settings.keys, apart.settings.nodes)
    soundfix(*apart.restore)
    take_up_the_restore(apart)
    assert not works(apart.n1, "gateway")


def join_the_others(site, node, settings):
    """n1 answers by the site's settings, and the node takes up its generation by its own."""

    async def join():
        async with contextlib.AsyncExitStack() as stack:
            for each, own in ((site.settings.nodes[0], site.settings), (node, settings)):
                (folder := NodeFolder(each.dir)).inspect_archive()
                identity = identity_of(own.keys, each.name)
                peers = await stack.enter_async_context(contextlib.aclosing(Peers(identity)))
                members = await stack.enter_async_context(connect(own, identity))
                backing = Replicated(own, each, folder, members, peers, None)
                await stack.enter_async_context(answering(each, identity, backing))
            while await backing._voter.restart.join(load_origin(site.n1)):
                await asyncio.sleep(0.05)

    asyncio.run(within_deadline(join()))
    assert load_origin(node.dir) == load_origin(site.n1)


def test_a_replica_that_was_removed_before_a_restore_stays_out(apart):
    soundfix(*apart.restore)
    before, removed = apart.settings, apart.settings.nodes[2]
    (apart.n3 / ETCD_FOLDER).mkdir()
    apart.settings = replace(before, nodes=[*before.nodes[:2], replace(removed, name="n4")])
    with pytest.raises(InputError, match="was removed"):
        join_the_others(apart, removed, before)
    (apart.n3 / ETCD_FOLDER).rmdir()
    join_the_others(apart, removed, before)


@pytest.mark.parametrize("was_carried_out", [False, True])
def test_a_copy_of_a_disk_from_just_after_an_earlier_restore_rejoins(apart, was_carried_out):
    soundfix(*RESTORE_REAL, apart.backup, "--dir", apart.n2.parent, "--replace")
    if was_carried_out:
        NodeFolder(apart.n1).join(load_origin(apart.n2))
    origin.adopt_origin(apart.n1, Origin(load_origin(apart.n2).generation + 1, 1))
    with contextlib.nullcontext() if was_carried_out else pytest.raises(InputError, match="has not replaced"):
        join_the_others(apart, apart.settings.nodes[1], apart.settings)


def test_a_token_that_only_another_machine_knows_of_can_be_kept_out(apart):
    set_tokens(apart.n3, {"stolen": "device", "honest": "device"})
    shutil.rmtree(apart.n1)
    assert "if another replica has it" in soundfix(
        *apart.restore, "--revoke", token_id_of(hash_token("stolen"))
    )
    take_up_the_restore(apart)
    assert works(apart.n1, "honest") and not works(apart.n1, "stolen")


def test_a_set_of_ties_that_only_another_machine_has_keeps_its_version(apart):
    sets = [parse_ties(b"array,lat,lon,accuracy_m\na1,%d,-2,8" % lat) for lat in (54, 55)]
    for node_dir, known in ((apart.n1, sets[:1]), (apart.n3, sets)):
        with writing(node_dir) as store:
            for version, ties in enumerate(known):
                replaced = TIES.in_force(store.ledger.settings)
                store.apply(Put(TIES.set_key(version), 0, msgspec.msgpack.encode(replaced)))
                store.apply(Put(TIES_KEY, version, msgspec.msgpack.encode(ties)))
    soundfix(*apart.restore)
    take_up_the_restore(apart)
    found = {each.version: each.pieces for each in TIES.history(history_of(apart.n1).settings)}
    assert [found.get(version) for version in (1, 2, 3)] == [*sets, []]


def test_a_history_that_a_slow_clock_began_is_no_trial_of_its_own_backup(one, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        set_clock(patch, -600)
        soundfix(*RESTORE_REAL, one.backup, "--dir", new := tmp_path / "new")
    set_tokens(new / "n1", {"gateway": None})
    soundfix(*RESTORE_REAL, one.backup, "--dir", new, "--replace")
    assert not works(new / "n1", "gateway")


def restore_by_a_fast_clock(site, machine, monkeypatch):
    """Returns the state of that history, which has then served."""
    with monkeypatch.context() as patch:
        set_clock(patch, DAY_S)
        soundfix(*RESTORE_REAL, site.backup, "--dir", machine, "--replace")
    (node_dir,) = machine.glob("n?")
    add_reports(node_dir, 1)
    return history_of(node_dir).state


def test_counters_pass_those_of_the_other_machines_whatever_the_clocks_were(apart, monkeypatch):
    seen = restore_by_a_fast_clock(apart, apart.n3.parent, monkeypatch)
    # As when it has been outranked by that restore once, and is run again.
    Untried(outranked_by=load_origin(apart.n3).generation, heard_s=seen.active_s).save(apart.n1)
    soundfix(*apart.restore)
    take_up_the_restore(apart)
    state = history_of(apart.n1).state
    assert state.cursor > seen.cursor and state.epoch > seen.epoch
    assert state.revision_floor > seen.revision_floor


def test_counters_pass_those_of_a_lost_history_that_a_fast_clock_began(one, monkeypatch):
    seen = restore_by_a_fast_clock(one, one.dir, monkeypatch)
    shutil.rmtree(one.n1)
    assert "--restored-since" in refusal("restore", "--real", one.backup, "--dir", one.dir)
    assert "not a cursor of this site" in refusal(*one.restore, "--restored-since", 2**60)
    soundfix(*one.restore, "--restored-since", seen.cursor + 1)
    state = history_of(one.n1).state
    assert state.cursor > seen.cursor and state.epoch > seen.epoch
    assert state.revision_floor > seen.revision_floor


def is_refused(cursor, node_dir):
    """Whether the node would answer 410, even once it had published ten thousand lines."""
    state = history_of(node_dir).state
    state.cursor += 10_000
    try:
        FeedTail.resolve(SimpleNamespace(_state=state, tell_lines=lambda: None), str(cursor))
    except CursorGone:
        return True
    return False


def test_a_cursor_of_a_lost_history_that_a_fast_clock_began_is_refused(one, monkeypatch):
    seen = restore_by_a_fast_clock(one, one.dir, monkeypatch)
    shutil.rmtree(one.n1)
    soundfix(*one.restore)
    assert is_refused(seen.cursor + 1, one.n1)


@pytest.mark.parametrize("behind_s", [600, DAY_S])
def test_two_restores_by_a_clock_that_is_before_the_backup_share_no_cursor(one, monkeypatch, behind_s):
    set_clock(monkeypatch, -behind_s)
    draws = iter([0.2, 0.2, 0.7, 0.7])
    monkeypatch.setattr(secrets.SystemRandom, "random", lambda _: next(draws))
    cursors = []
    for _ in range(2):
        shutil.rmtree(one.n1)
        soundfix(*one.restore, "--trust-clock")
        cursors.append(history_of(one.n1).state.cursor)
    assert is_refused(cursors[0] + 1, one.n1)


@pytest.mark.parametrize("clock", ["stays fast", "is set right", "is set right by a reboot"])
@pytest.mark.parametrize("served_after", [False, True])
def test_a_fast_clock_does_not_let_a_restore_overrule_what_was_served_after_it(
    monkeypatch, clock, served_after
):
    word, now_s = Untried(given_s=1000.0 + DAY_S, uptime=("first", 50.0)), 1000.0 + 2 * DAY_S
    monkeypatch.setattr(
        origin, "machine_uptime", lambda: ("next" if "reboot" in clock else "first", 50 + 2 * DAY_S)
    )
    wall_s = now_s + DAY_S * (clock == "stays fast")
    restored = Holding(Origin(7, 1), 1, untried=word.dated(wall_s), wall_s=wall_s)
    live = Holding(Origin(), 9, served_s=1010 if served_after else 990, wall_s=now_s)
    chosen = choose_origin({"a": restored, "b": live, "c": live})
    assert isinstance(chosen, Wait) if served_after or "reboot" in clock else chosen == restored.origin


def test_a_backup_that_a_fast_clock_took_can_be_restored(one, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        set_clock(patch, 365 * DAY_S)
        soundfix("backup", tmp_path / "ahead", "--dir", one.dir)
        add_reports(one.n1, 1)
        soundfix("backup", tmp_path / "served ahead", "--dir", one.dir)
    soundfix(*RESTORE_REAL, tmp_path / "ahead", "--dir", tmp_path / "new")
    for command in (
        (*RESTORE_REAL, tmp_path / "served ahead", "--dir", tmp_path / "other"),
        (*one.recover, "n1"),
    ):
        assert "Set the clock" in refusal(*command)
        soundfix(*command, "--trust-clock")


def test_a_drill_changes_nothing_of_a_later_backup(one, tmp_path, monkeypatch):
    set_tokens(one.n1, {"south": "device"})
    soundfix(*RESTORE_REAL, one.backup, "--dir", spare := tmp_path / "spare")
    limit_gateway(spare / "n1", "drill")
    retire(spare / "n1")
    set_tokens(spare / "n1", {"south": None, "drill": "device"})
    set_clock(monkeypatch, DAY_S)
    add_reports(one.n1, 1)
    soundfix("backup", friday := tmp_path / "friday", "--dir", one.dir)
    soundfix(*RESTORE_REAL, friday, "--dir", spare, "--replace")
    assert gateways_arrays(spare / "n1") is None
    assert works(spare / "n1", "south") and not works(spare / "n1", "drill")
    assert RETIREMENT_PREFIX + "1" not in history_of(spare / "n1").settings


def test_a_restore_by_a_slow_clock_is_not_taken_for_a_drill_when_it_is_undone(one, monkeypatch):
    with monkeypatch.context() as patch:
        set_clock(patch, -600)
        soundfix(*one.restore)
    limit_gateway(one.n1, "oak")
    soundfix(*RESTORE_REAL, one.n1 / "set-aside/0001-replaced" / ARCHIVE_FILE, "--dir", one.dir, "--replace")
    assert gateways_arrays(one.n1) == {"oak"}


@pytest.mark.parametrize("first", ["--trial", "--real"])
def test_only_a_real_restore_s_changes_enter_another_of_the_same_backup(one, tmp_path, first):
    soundfix("restore", one.backup, "--dir", spare := tmp_path / "spare", first, "--no-other-changes")
    limit_gateway(spare / "n1", "oak")
    retire(spare / "n1")
    soundfix(*RESTORE_REAL, one.backup, "--dir", spare, "--replace")
    assert gateways_arrays(spare / "n1") == (None if first == "--trial" else {"oak"})
    assert (RETIREMENT_PREFIX + "1" in history_of(spare / "n1").settings) == (first == "--real")
    limit_gateway(spare / "n1", "elm")
    soundfix(*RESTORE_REAL, one.backup, "--dir", spare, "--replace")
    assert gateways_arrays(spare / "n1") == {"elm"}


def test_a_trial_s_history_that_is_restored_as_real_is_no_trial(one, tmp_path):
    soundfix("restore", one.backup, "--dir", spare := tmp_path / "spare", "--trial")
    soundfix("init", spare, "127.0.0.1", "--data", spare)
    soundfix("backup", second := tmp_path / "second", "--dir", spare)
    soundfix(*RESTORE_REAL, second, "--dir", spare, "--replace")
    limit_gateway(spare / "n1", "oak")
    soundfix(*RESTORE_REAL, one.backup, "--dir", spare, "--replace")
    assert gateways_arrays(spare / "n1") == {"oak"}


def test_a_withdrawal_from_another_log_reaches_the_reports_that_have_other_ids_here(one, tmp_path):
    num_shared = history_of(one.n1).state.next_report_id
    add_reports(one.n1, 3)
    soundfix("backup", second := tmp_path / "second", "--dir", one.dir)
    soundfix(*one.restore)
    add_reports(one.n1, 3)
    first_report = history_of(one.n1).state.next_report_id
    withdrawal = Withdrawal(id="1", array="a1", since=1.0, time=2.0, by="chief", first_report=first_report)
    with writing(one.n1) as store:
        store.apply(Put(WITHDRAWAL_PREFIX + "1", 0, msgspec.msgpack.encode(withdrawal)))
    soundfix(*RESTORE_REAL, second, "--dir", one.dir, "--replace")
    (kept,) = read_all(history_of(one.n1).settings, WITHDRAWAL_PREFIX, Withdrawal)
    assert kept.first_report <= num_shared


def backup_of_a_trial(site, spare):
    soundfix("restore", site.backup, "--dir", spare, "--trial")
    soundfix("init", spare, "127.0.0.1", "--data", spare)
    with writing(spare / "n1") as store:
        store.apply(Put(RETIREMENT_PREFIX + "2", 0, msgspec.msgpack.encode(Retirement(["a2"], time.time()))))
    soundfix("backup", spare / "backup", "--dir", spare)
    return spare / "backup"


def change_as_admin(node_dir):
    set_tokens(node_dir, {"new gateway": "device"})
    limit_gateway(node_dir, "oak")
    retire(node_dir)


def assert_both_histories_changes_stand(node_dir):
    assert gateways_arrays(node_dir) == {"oak"} and works(node_dir, "new gateway")
    assert {RETIREMENT_PREFIX + "1", RETIREMENT_PREFIX + "2"} <= history_of(node_dir).settings.keys()
    assert not history_of(node_dir).is_trial()


def test_a_trial_that_is_kept_takes_what_the_real_site_s_admins_did_since_its_backup(one, tmp_path):
    change_as_admin(one.n1)
    soundfix(*RESTORE_REAL, backup_of_a_trial(one, tmp_path / "spare"), "--dir", one.dir, "--replace")
    assert_both_histories_changes_stand(one.n1)


@pytest.mark.parametrize("trial_kept_them", [True, False], ids=["this release", "release 0.5.0"])
def test_a_trial_that_is_kept_leaves_the_real_site_its_admins_and_rangers(one, tmp_path, trial_kept_them):
    set_tokens(one.n1, {"ranger": "viewer", "left": "viewer"})
    one.backup.unlink()
    soundfix("backup", one.backup, "--dir", one.dir)
    set_tokens(one.n1, {"left": None})
    backup = backup_of_a_trial(one, spare := tmp_path / "spare")
    assert not works(spare / "n1", "ranger")
    if not trial_kept_them:
        with writing(spare / "n1") as store:
            for key in [key for key in store.ledger.settings if key.startswith(WITHHELD_PREFIX)]:
                store.apply(Put(key, 1, b""))
        backup.unlink()
        soundfix("backup", backup, "--dir", spare)
    assert "DO NOT WORK" not in soundfix("restore", backup, "--dir", one.dir, "--replace", "--real")
    assert [works(one.n1, each) for each in ("chief", "ranger", "left")] == [True, True, False]


def test_a_trial_that_is_kept_after_the_real_disk_is_lost_names_the_tokens_that_it_left_out(one, tmp_path):
    backup = backup_of_a_trial(one, tmp_path / "spare")
    shutil.rmtree(one.n1)
    assert "chief" in soundfix(*RESTORE_REAL, backup, "--dir", one.dir).partition("DO NOT WORK")[2]
    soundfix(*RESTORE_REAL, backup, "--dir", one.dir, "--replace", "--keep-tokens")
    assert works(one.n1, "chief")


def test_a_trial_s_backup_does_not_become_the_real_site_unasked(one, tmp_path):
    backup = backup_of_a_trial(one, tmp_path / "spare")
    assert "say which this is" in refusal("restore", backup, "--dir", one.dir, "--replace")


def test_a_trial_that_is_kept_takes_that_from_the_other_machines_too(apart, tmp_path):
    change_as_admin(apart.n3)
    backup = backup_of_a_trial(apart, tmp_path / "spare")
    soundfix(*RESTORE_REAL, backup, "--dir", apart.n1.parent, "--replace")
    take_up_the_restore(apart)
    assert_both_histories_changes_stand(apart.n1)


def test_a_trial_that_is_kept_knows_no_more_of_the_real_site_than_its_backup_did(one, tmp_path, monkeypatch):
    def advice(*words):
        return next(
            line
            for line in soundfix("restore", "--no-other-changes", *words).splitlines()
            if "Make again" in line
        )

    first = advice(one.backup, "--dir", spare := tmp_path / "spare", "--trial")
    set_clock(monkeypatch, DAY_S)
    soundfix("init", spare, "127.0.0.1", "--data", spare)
    add_reports(spare / "n1", 3)
    soundfix("backup", second := tmp_path / "second", "--dir", spare)
    assert advice(second, "--dir", tmp_path / "new", "--real") == first


def test_a_trial_cuts_no_gateway_off_however_often_the_real_site_is_restored(one, tmp_path):
    soundfix("restore", one.backup, "--dir", spare := tmp_path / "spare", "--trial")
    set_tokens(spare / "n1", {"gateway": None})
    soundfix(*RESTORE_REAL, one.backup, "--dir", spare, "--replace")
    soundfix("init", spare, "127.0.0.1", "--data", spare)
    soundfix("backup", second := tmp_path / "second", "--dir", spare)
    soundfix(*RESTORE_REAL, second, "--dir", spare, "--replace")
    assert works(spare / "n1", "gateway")


def test_a_drill_changes_nothing_of_the_backup_that_it_used(one, tmp_path):
    spare = tmp_path / "spare"
    assert "--trial" in refusal("restore", one.backup, "--dir", spare)
    soundfix("restore", one.backup, "--dir", spare, "--trial")
    limit_gateway(spare / "n1", "drill")
    soundfix(*RESTORE_REAL, one.backup, "--dir", spare, "--replace")
    assert gateways_arrays(spare / "n1") is None


BROKER = '\n[[mqtt]]\nname = "forest"\nserver = "chirpstack"\nhost = "broker.invalid"\n'


@pytest.mark.parametrize("is_trial", [False, True])
def test_a_trial_can_be_kept_from_the_broker_before_it_first_starts(one, tmp_path, is_trial):
    with (one.dir / SETTINGS_FILE).open("a") as file:
        file.write(BROKER)
    soundfix("backup", second := tmp_path / "second", "--dir", one.dir)
    new = tmp_path / "new"
    assert "take the uplinks of forest" in soundfix(*RESTORE_REAL, second, "--dir", new)
    assert list(tomllib.loads((new / SETTINGS_FILE).read_text())) == ["mqtt"]
    if is_trial:
        (new / SETTINGS_FILE).write_text("")
    soundfix("init", new, "127.0.0.1", "--data", new)
    assert len(load_settings(new / SETTINGS_FILE).mqtt) == (not is_trial)
    soundfix(*RESTORE_REAL, second, "--dir", new, "--replace")
    assert len(load_settings(new / SETTINGS_FILE).mqtt) == 1, "a real restore kept a trial's settings"


def test_a_trial_whose_nodes_are_written_by_hand_does_not_get_the_broker_back(one, tmp_path):
    own = (one.dir / SETTINGS_FILE).read_text()
    (one.dir / SETTINGS_FILE).write_text(own + BROKER)
    soundfix("backup", second := tmp_path / "second", "--dir", one.dir)
    soundfix(*RESTORE_REAL, second, "--dir", new := tmp_path / "new")
    (new / SETTINGS_FILE).write_text(own)
    soundfix("init", new)
    assert not load_settings(new / SETTINGS_FILE).mqtt


@pytest.fixture
def with_broker(one, tmp_path):
    with (one.dir / SETTINGS_FILE).open("a") as file:
        file.write(BROKER)
    soundfix("backup", second := tmp_path / "second", "--dir", one.dir)
    return second


@pytest.mark.parametrize("then", ["they are added", "they are not wanted"])
def test_no_node_starts_without_the_broker_that_its_machine_got_from_a_backup(
    with_broker, tmp_path, ports, then, monkeypatch
):
    def copy_out():
        soundfix("init", new)
        shutil.copytree(new / "machines/n1", machine, dirs_exist_ok=True)

    def run_node(settings, *_):
        started.append([each.name for each in settings.mqtt])

    started = []
    monkeypatch.setattr(serving, "run_node", run_node)
    monkeypatch.setattr(node_command, "fork_server", mock.MagicMock())
    for name in ("run_until_signalled", "log_to_stderr", "WebApps", "os", "resource"):
        monkeypatch.setattr(serving, name, mock.MagicMock(**{"getrlimit.return_value": (0, 0)}))
    make_site(new := tmp_path / "new", ports)
    machine = shutil.copytree(new / "machines/n1", tmp_path / "machine")
    start = ("node", "--settings", machine / SETTINGS_FILE, "--name", "n1")
    soundfix(*RESTORE_REAL, with_broker, "--dir", machine)
    soundfix(*start)
    copy_out()
    assert "lacks mqtt `forest`" in refusal(*start)
    if then == "they are added":
        own = (new / SETTINGS_FILE).read_text()
        (new / SETTINGS_FILE).write_text(own + (machine / "restored/added.toml").read_text())
        copy_out()
        soundfix(*start)
        assert started[1] == ["forest"]
        (new / SETTINGS_FILE).write_text(own)
        copy_out()
    else:
        (machine / "restored/added.toml").unlink()
    soundfix(*start)
    assert (started[0], started[-1]) == (["forest"], [])


def test_a_trial_is_refused_where_a_broker_waits_for_the_first_start(with_broker, tmp_path):
    soundfix(*RESTORE_REAL, with_broker, "--dir", new := tmp_path / "new")
    bare = shutil.copy(new / "n1" / ARCHIVE_FILE, tmp_path / "with no settings")
    assert "has [[mqtt]]" in refusal("restore", bare, "--dir", new, "--replace", "--trial")


def test_a_trial_whose_settings_are_left_as_they_are_takes_no_uplinks(with_broker, tmp_path):
    trial = tmp_path / "trial"
    assert "--trial" in refusal("restore", with_broker, "--dir", trial)
    soundfix("restore", with_broker, "--dir", trial, "--trial")
    soundfix("init", trial, "127.0.0.1", "--data", trial)
    assert not load_settings(trial / SETTINGS_FILE).mqtt


@pytest.mark.parametrize("was", ["a replica", "no replica"])
def test_one_of_several_nodes_goes_on_alone_only_by_a_recovery(one, was):
    if was == "a replica":
        (one.n1 / ETCD_FOLDER).mkdir()
    else:
        assert NodeFolder(one.n1, 1).site
    with pytest.raises(InputError, match="--from-archive n1"):
        NodeFolder(one.n1).check_log("n1", alone=True)
    soundfix(*one.recover, "n1")
    NodeFolder(one.n1).check_log("n1", alone=True)


def test_a_replica_that_has_served_alone_does_not_rejoin(one):
    (one.n1 / ETCD_FOLDER).mkdir()
    leave_in_log(one.n1, lambda store: reports_for(store, 1))
    NodeFolder(one.n1).check_log("n1", alone=True)
    with pytest.raises(InputError, match="has served alone"):
        NodeFolder(one.n1).check_log("n1", alone=False)


def test_a_disk_knows_its_site_though_its_archive_is_unreadable(one):
    site = NodeFolder(one.n1, 1).site
    (one.n1 / ARCHIVE_FILE).write_bytes(b"damaged" * 1000)
    (folder := NodeFolder(one.n1)).inspect_archive()
    with pytest.raises(InputError, match="another site's"):
        folder.check_site([site + 1, site + 1])


@contextlib.contextmanager
def overlapping(monkeypatch, second):
    """Yields a call that starts `second` in a thread, and returns once that has ended or waits for a lock."""
    reached, flock, futures = threading.Event(), fcntl.flock, []

    def watched(file, operation):
        try:
            flock(file, operation | fcntl.LOCK_NB)
        except BlockingIOError:
            reached.set()
            flock(file, operation)

    def begin():
        if not futures:
            futures.append(None)
            futures[0] = pool.submit(second)
            futures[0].add_done_callback(lambda _: reached.set())
            reached.wait()
        return futures[0]

    monkeypatch.setattr(fcntl, "flock", watched)
    with ThreadPoolExecutor(1) as pool:
        yield begin


def test_two_exports_to_one_file_are_each_whole(tmp_path, monkeypatch):
    def second():
        with replacing(tmp_path / "out") as file:
            file.write(b"second")

    (tmp_path / ".out.partial").write_bytes(b"left by a kill")
    with overlapping(monkeypatch, second) as begin, replacing(tmp_path / "out") as file:
        file.write(b"first")
        other = begin()
    other.result()
    assert (os.listdir(tmp_path), (tmp_path / "out").read_bytes()) == (["out"], b"second")


def test_of_two_backups_to_one_file_the_second_is_refused(one, tmp_path, monkeypatch):
    def back_up():
        return backups.back_up(one.dir, None, tmp_path / "second")

    collect = backups.collect
    with overlapping(monkeypatch, back_up) as begin:
        monkeypatch.setattr(backups, "collect", lambda folder: (begin(), collect(folder))[1])
        assert back_up()[0].next_report_id == 3
        with pytest.raises(InputError, match="exists already"):
            begin().result()


def test_a_backup_is_restored_whatever_lies_beside_it(one, tmp_path):
    (tmp_path / "backups/origin").mkdir(parents=True)
    soundfix(*RESTORE_REAL, shutil.copy(one.backup, tmp_path / "backups"), "--dir", tmp_path / "new")
    assert (tmp_path / "new/n1" / ARCHIVE_FILE).exists()
