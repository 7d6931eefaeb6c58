"""A restore or a recovery never destroys or hides a history, and lets nobody back in."""

import asyncio
import contextlib
import errno
import itertools
import os
import re
import resource
import shutil
import time
from types import SimpleNamespace

import msgspec
import pytest

from soundfix.cluster.backup.backups import BACKUP_MARK_FILE
from soundfix.cluster.backup.stopped import read_set_aside, read_survivors
from soundfix.cluster.files.folder import NodeFolder, locked
from soundfix.cluster.files.keys import identity_of
from soundfix.cluster.files.origin import (
    ARCHIVE_FILE,
    EMBEDDED_LOG_FILE,
    Origin,
    adopt_origin,
    load_origin,
    set_aside,
)
from soundfix.cluster.files.settings import SETTINGS_FILE, load_settings
from soundfix.cluster.quorum import channel
from soundfix.cluster.quorum.backing import open_backing
from soundfix.cluster.serving.relay import Relay
from soundfix.cluster.serving.search_port import SearchPort
from soundfix.formats.ties import parse_ties
from soundfix.model.errors import InputError
from soundfix.store.archive.checks import check_archive
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.fix_sets import TIES
from soundfix.store.ledger.settings import TIES_KEY, TOKEN_PREFIX, hash_token
from soundfix.store.queries.atlas import moved_since
from soundfix.store.recovery.archive_files import export_archive
from soundfix.store.schema.records import Put
from soundfix.store.schema.versions import FORMAT
from tests.support.cluster.folders import (
    RESTORE_REAL,
    add_reports,
    first_tokens,
    history_of,
    invoke,
    leave_in_log,
    make_site,
    put_token,
    refusal,
    reports_for,
    set_expiry,
    set_tokens,
    soundfix,
    works,
    writing,
)
from tests.support.cluster.restoring import DAY_S, before_each_step, kills_during, set_clock


@pytest.fixture
def one(tmp_path, ports):
    """A single node, killed with 3 reports in its backup, 5 in its archive and 6 in its log."""
    site = SimpleNamespace(dir=tmp_path / "site", n1=tmp_path / "site/n1", backup=tmp_path / "backup")
    site.tokens = make_site(site.dir, ports)
    set_tokens(site.n1, {secret: role for role, secret in site.tokens.items()})
    set_tokens(site.n1, {"ranger": "viewer", "chief": "admin", "gateway": "device"})
    add_reports(site.n1, 3)
    soundfix("backup", site.backup, "--dir", site.dir)
    add_reports(site.n1, 2)
    leave_in_log(site.n1, lambda store: reports_for(store, 1))
    site.restore = (*RESTORE_REAL, site.backup, "--dir", site.dir, "--replace")
    site.recover = ("recover", "--settings", site.dir / SETTINGS_FILE, "--from-archive", "n1")
    return site


@pytest.fixture
def four(tmp_path, ports):
    """Three replicas and a further node, which all have the 3 reports of the backup."""
    site = SimpleNamespace(dir=tmp_path / "site", backup=tmp_path / "backup")
    make_site(site.dir, ports, 4)
    set_tokens(site.dir / "n1", {"stolen": "admin"})
    add_reports(site.dir / "n1", 3)
    export_archive(site.dir / "n1" / ARCHIVE_FILE, site.backup)
    for name in ("n2", "n3", "n4"):
        shutil.copytree(site.dir / "n1", site.dir / name)
    site.restore = (*RESTORE_REAL, site.backup, "--dir", site.dir)
    site.recover = ("recover", "--settings", site.dir / SETTINGS_FILE, "--from-archive")
    return site


def outcome_in(node_dir, num_new):
    """Checks that the node has its old history or the new one, and that the old one is whole."""
    present, origin = history_of(node_dir), load_origin(node_dir)
    check_archive(present.path, whole=True)
    assert not (node_dir / "history.incoming").exists()
    if origin == Origin():
        assert (present.state.next_report_id, present.state.gaps) == (6, [])
        return "old"
    assert (present.state.next_report_id, len(present.state.gaps)) == (num_new, 1)
    assert present.state.position == origin.base and not (node_dir / EMBEDDED_LOG_FILE).exists()
    assert [each.state.next_report_id for each in read_set_aside([node_dir])] == [6]
    return "new"


@pytest.mark.parametrize(("command", "num_new"), [("restore", 3), ("recover", 6)])
def test_a_kill_at_any_step_leaves_the_old_history_or_the_new(one, tmp_path, command, num_new):
    copies = kills_during(lambda: soundfix(*getattr(one, command)), one.dir, tmp_path / "kills")
    assert len(copies) > 20
    outcomes = [outcome_in(copy / "n1", num_new) for copy in copies]
    assert [outcome for outcome, _ in itertools.groupby(outcomes)] == ["old", "new"]


def test_a_kill_as_a_node_takes_up_a_new_generation_keeps_its_archive_with_its_journal(one, tmp_path):
    (one.n1 / EMBEDDED_LOG_FILE).unlink()
    with writing(one.n1) as store:
        store.apply(reports_for(store, 4))
        store.flush()
        killed = shutil.copytree(one.n1, tmp_path / "killed")
    for copy in kills_during(lambda: adopt_origin(killed, Origin(9, 1)), killed, tmp_path / "kills"):
        with locked(copy):
            counts = [
                [each.state.next_report_id for each in read([copy])]
                for read in (read_survivors, read_set_aside)
            ]
        assert counts == ([[9], []] if load_origin(copy) == Origin() else [[], [9]])


def test_a_disk_that_fails_from_any_step_on_leaves_the_old_history_or_the_new(one, tmp_path):
    outcomes = set()
    for num_good in itertools.count():
        copy, steps = shutil.copytree(one.dir, tmp_path / str(num_good)), itertools.count()

        def fail(steps=steps, num_good=num_good):
            if next(steps) >= num_good:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

        with before_each_step(fail):
            result = invoke(*RESTORE_REAL, one.backup, "--dir", copy, "--replace")
        outcomes.add((result.exit_code, outcome_in(copy / "n1", 3)))
        if next(steps) <= num_good:
            break
    assert outcomes == {(1, "old"), (1, "new"), (0, "new")}


@pytest.mark.parametrize("command", ["backup", "restore", "recover"])
def test_a_full_disk_gets_a_message_and_leaves_no_part_of_a_file(one, tmp_path, command, monkeypatch):
    monkeypatch.setattr("sys.dont_write_bytecode", True)  # The limit would cut that short too.
    one.backup = ("backup", tmp_path / "second", "--dir", one.dir)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (40_000, limits[1]))
    try:
        said = refusal(*getattr(one, command))
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert "cannot copy" in said
    assert not [*tmp_path.rglob("*.part*"), *tmp_path.rglob("history.incoming"), *tmp_path.glob("second*")]
    assert outcome_in(one.n1, 3) == "old"


def test_every_history_that_was_replaced_is_kept(one):
    for _ in range(5):
        soundfix(*one.restore)
    adopt_origin(one.n1, Origin(2**40, 1))
    assert [each.state.next_report_id for each in read_set_aside([one.n1])] == [6, 3, 3, 3, 3, 3]


def test_damaged_copies_do_not_fill_the_disk_or_push_out_a_history(one):
    soundfix(*one.restore)
    for number in range(6):
        (one.n1 / ARCHIVE_FILE).write_text(str(number))
        set_aside(one.n1, ARCHIVE_FILE)
    assert [path.read_text() for path in sorted(one.n1.glob("set-aside/*.sqlite/*"))] == ["0", "4", "5"]
    assert [each.state.next_report_id for each in read_set_aside([one.n1])] == [6]


def test_a_node_that_is_no_replica_cannot_begin_a_log(four):
    assert "n4 is no replica" in refusal(*four.restore, "--replace", "--name", "n4")
    assert "n4 is no replica" in refusal(*four.recover, "n4")


def test_a_restore_to_one_node_heeds_the_histories_of_the_others(four):
    set_tokens(four.dir / "n3", {"stolen": None})
    shutil.rmtree(four.dir / "n1")
    assert "has a history already" in refusal(*four.restore, "--name", "n1")
    soundfix(*four.restore, "--name", "n1", "--replace")
    assert not works(four.dir / "n1", "stolen")


def test_a_recovery_heeds_the_histories_of_the_others(four):
    set_tokens(four.dir / "n3", {"stolen": None})
    add_reports(four.dir / "n2", 1)
    assert "n2/archive.sqlite has records" in refusal(*four.recover, "n1")
    soundfix(*four.recover, "n2")
    assert not works(four.dir / "n2", "stolen")


def test_nothing_begins_anew_while_a_node_runs_on_another_machine(four):
    settings = load_settings(four.dir / SETTINGS_FILE)
    identity, progress = identity_of(settings.keys, "n2"), channel.Progress(Origin(), 1, 1, False, 1)

    async def ask():
        answers = SimpleNamespace(
            progress=lambda: progress,
            relay=Relay(settings, identity),
            searches=SearchPort(settings, identity),
        )
        async with channel.answering(settings.node("n2"), identity, answers):
            for command in ((*four.restore, "--replace"), (*four.recover, "n1")):
                assert "n2 must be stopped" in await asyncio.to_thread(refusal, *command)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(channel, "_PROGRESS_TIMEOUT_S", 60.0)
        patch.setattr(channel, "_CONNECT_TIMEOUT_S", 60.0)
        asyncio.run(ask())


def test_a_machine_restores_to_its_own_node(four):
    machine = four.dir / "machines/n3"
    assert "not the machine of n1" in refusal(*RESTORE_REAL, four.backup, "--dir", machine, "--name", "n1")
    soundfix(*RESTORE_REAL, four.backup, "--dir", machine)
    assert [path.parent.name for path in machine.rglob(ARCHIVE_FILE)] == ["n3"]


def test_init_does_not_leave_a_restored_history_behind(one, tmp_path):
    soundfix(*RESTORE_REAL, one.backup, "--dir", new := tmp_path / "new")
    assert "holds a restored history" in refusal("init", new, "127.0.0.1", "--data", tmp_path / "data")
    soundfix("init", new, "127.0.0.1", "--data", new)


@pytest.mark.parametrize("command", ["restore", "recover"])
def test_a_clock_that_is_ahead_does_not_set_the_services(one, monkeypatch, command):
    set_clock(monkeypatch, DAY_S)
    soundfix(*getattr(one, command))
    assert history_of(one.n1).state.published_s < time.time() - DAY_S / 2


def test_a_clock_that_is_behind_does_not_rank_a_restore_below_an_earlier_one(four, monkeypatch):
    soundfix(*four.restore, "--replace", "--name", "n2")
    set_clock(monkeypatch, -DAY_S)
    soundfix(*four.restore, "--replace", "--name", "n1", "--trust-clock")
    earlier = NodeFolder(four.dir / "n2", 1)
    earlier.join(load_origin(four.dir / "n1"))
    assert earlier.archived == 0


def test_a_restore_that_other_machines_outrank_is_kept_and_a_second_one_passes_them(four):
    soundfix(*four.restore, "--replace")
    theirs = Origin(load_origin(n1 := four.dir / "n1").generation + DAY_S, 1)
    with pytest.raises(InputError, match="other nodes have a history"):
        NodeFolder(n1, 1).join(theirs)
    assert history_of(n1).state.gaps
    soundfix(*four.restore, "--replace")
    assert load_origin(n1) > theirs


@pytest.mark.parametrize("disk", ["survives", "is lost"])
def test_counters_rise_from_each_new_log_to_the_next(one, tmp_path, monkeypatch, disk):
    set_clock(monkeypatch, DAY_S)
    add_reports(one.n1, 1)
    soundfix("backup", newer := tmp_path / "newer", "--dir", one.dir)
    seen = []
    for backup in (one.backup, newer, None, newer, one.backup):
        set_clock(monkeypatch, 3600 if disk == "is lost" else -1)
        if backup and disk == "is lost":
            shutil.rmtree(one.n1)
        soundfix(*((*RESTORE_REAL, backup, "--dir", one.dir, "--replace") if backup else one.recover))
        state = history_of(one.n1).state
        seen.append((state.cursor, state.epoch, state.revision_floor))
    for counters in zip(*seen, strict=True):
        assert all(earlier + 1000 < later for earlier, later in itertools.pairwise(counters))


@pytest.mark.parametrize("archive", ["is lost", "is older than the backup"])
def test_no_token_that_can_read_returns_unless_an_archive_shows_that_it_may(one, tmp_path, archive):
    if archive == "is lost":
        shutil.rmtree(one.n1)
    else:
        old = shutil.copytree(one.n1, tmp_path / "old")
        add_reports(one.n1, 3)
        one.backup.unlink()
        soundfix("backup", one.backup, "--dir", one.dir)
        shutil.rmtree(one.n1)
        old.rename(one.n1)
    for _ in range(2):
        assert "ranger" in soundfix(*one.restore).partition("DO NOT WORK")[2]
        for secret in ("ranger", "chief", one.tokens["viewer"], one.tokens["admin"]):
            assert not works(one.n1, secret)
        assert works(one.n1, "gateway") and works(one.n1, one.tokens["device"])
        assert first_tokens(one.dir)["device"] == one.tokens["device"]
        # A node adds the first tokens that its site has never had.
        known = history_of(one.n1).settings
        for secret in first_tokens(one.dir).values():
            assert works(one.n1, secret) or TOKEN_PREFIX + hash_token(secret) not in known


def test_the_operator_may_vouch_for_the_tokens(one):
    shutil.rmtree(one.n1)
    soundfix(*one.restore)
    soundfix(*one.restore, "--keep-tokens", "--revoke", one.tokens["admin"])
    assert works(one.n1, "ranger") and works(one.n1, "chief") and not works(one.n1, one.tokens["admin"])


def test_a_revocation_that_is_only_in_the_log_outlasts_a_restore(one):
    (one.n1 / EMBEDDED_LOG_FILE).unlink()
    leave_in_log(one.n1, lambda store: put_token(store, "chief"))
    soundfix(*one.restore, "--keep-tokens")
    assert works(one.n1, "ranger") and not works(one.n1, "chief")


@pytest.mark.parametrize("folder", ["the site's", "a machine's"])
def test_tokens_that_were_replaced_since_the_backup_leave_an_admin_and_the_gateways(one, folder):
    (one.n1 / EMBEDDED_LOG_FILE).unlink()
    replaced = dict.fromkeys([one.tokens["admin"], "chief", "gateway"])
    set_tokens(one.n1, {"new chief": "admin", "new gateway": "device", **replaced})
    if folder == "a machine's":
        (one.dir / "cluster.json").unlink()
    printed = re.findall(r"shown only once: (\S+)", soundfix(*one.restore))
    (admin,) = printed if folder == "a machine's" else [first_tokens(one.dir)["admin"]]
    assert works(one.n1, admin) and works(one.n1, "new gateway") and works(one.n1, "ranger")
    assert not any(works(one.n1, secret) for secret in replaced)


@pytest.mark.parametrize("left_s", [-DAY_S, DAY_S])
def test_an_admin_token_that_expires_does_not_count_as_the_restored_sites_admin(one, left_s):
    (one.n1 / EMBEDDED_LOG_FILE).unlink()
    set_expiry(one.n1, "chief", "admin", time.time() + left_s)
    one.backup.unlink()
    soundfix("backup", one.backup, "--dir", one.dir)
    set_tokens(one.n1, {"new chief": "admin", one.tokens["admin"]: None})
    working, _, expired = soundfix(*one.restore).partition("These have EXPIRED")
    assert ("chief" in expired, "chief" in working) == (left_s < 0, left_s > 0)
    assert (admin := first_tokens(one.dir)["admin"]) != one.tokens["admin"] and works(one.n1, admin)


def test_restores_on_several_machines_at_one_moment_begin_different_logs(four, monkeypatch):
    set_clock(monkeypatch, 0)
    for name in ("n1", "n2"):
        soundfix(*RESTORE_REAL, four.backup, "--dir", four.dir / "machines" / name)
    assert load_origin(four.dir / "machines/n1/n1") != load_origin(four.dir / "machines/n2/n2")


def test_a_restore_that_has_been_in_service_alone_no_longer_has_the_operators_word(one):
    soundfix(*one.restore)
    assert NodeFolder(one.n1, 1).untried.replaces and NodeFolder(one.n1, 2).untried is None


def test_an_epoch_that_a_restore_lost_counts_as_restated(one):
    soundfix(*one.restore)
    with contextlib.closing(Archive(one.n1 / ARCHIVE_FILE)) as archive:
        epoch = archive.state().epoch
        assert [moved_since(archive, each)[1] for each in (2, epoch)] == [True, False]


def test_a_restore_gives_no_version_of_the_ties_again_and_keeps_the_later_sets(one):
    (one.n1 / EMBEDDED_LOG_FILE).unlink()
    ties = parse_ties(b"array,lat,lon,accuracy_m\na1,54,-2,8")
    with writing(one.n1) as store:
        store.apply(Put(TIES_KEY, 0, msgspec.msgpack.encode(ties)))
    soundfix(*one.restore)
    sets = TIES.history(history_of(one.n1).settings)
    assert [(each.version, each.pieces) for each in sets] == [(2, []), (1, ties), (0, [])]


def test_no_version_of_the_ties_is_given_again_though_no_archive_shows_it(one):
    def next_version():
        with writing(one.n1) as store:
            store.state.format = FORMAT
            assert store.apply(Put(TIES_KEY, TIES.version(store.ledger.settings), b"\x90")).taken
            return TIES.version(store.ledger.settings)

    given = [next_version()]
    for _ in range(2):
        cursor = history_of(one.n1).state.cursor
        shutil.rmtree(one.n1)
        soundfix(*one.restore, "--restored-since", cursor)
        given.append(next_version())
    assert given[0] < given[1] < given[2]


def test_a_backup_that_may_be_behind_does_not_count_as_the_newest(four, tmp_path):
    (mark := four.dir / "n1" / BACKUP_MARK_FILE).unlink(missing_ok=True)
    command = "backup", tmp_path / "behind", "--dir", four.dir, "--name", "n1"
    assert "may lack what the site has acknowledged" in refusal(*command)
    soundfix(*command, "--incomplete")
    assert not mark.exists()


def test_a_restore_is_undone_by_restoring_what_it_set_aside(one):
    soundfix(*one.restore)
    soundfix(*RESTORE_REAL, one.n1 / "set-aside/0001-replaced" / ARCHIVE_FILE, "--dir", one.dir, "--replace")
    assert history_of(one.n1).state.next_report_id == 6 and works(one.n1, "chief")


def test_a_recovery_leaves_the_admin_that_another_node_knows_of(four):
    set_tokens(four.dir / "n3", {"new": "admin", "stolen": None})
    soundfix(*four.recover, "n1")
    assert works(four.dir / "n1", "new")


def test_a_single_node_whose_restored_archive_is_gone_does_not_start_empty(one):
    async def start():
        settings = load_settings(one.dir / SETTINGS_FILE)
        async with open_backing(settings, settings.nodes[0], NodeFolder(one.n1, 0)):
            pass

    soundfix(*one.restore)
    (one.n1 / ARCHIVE_FILE).unlink()
    with pytest.raises(InputError, match="is missing"):
        asyncio.run(start())


def test_settings_that_have_no_keys_yet_can_be_restored_to(four):
    shutil.rmtree(four.dir / "keys")
    soundfix(*four.restore, "--replace")
    assert history_of(four.dir / "n1").state.gaps
