"""What admins took away outlasts a restore that could not read the history which had it."""

import re
import subprocess
from pathlib import Path

import msgspec
import pytest

from soundfix.cluster.backup.trials import check_trial
from soundfix.cluster.files.origin import Origin, adopt_origin
from soundfix.cluster.files.settings import SETTINGS_FILE, load_settings
from soundfix.cluster.late_histories import merge_set_aside
from soundfix.cluster.serving.writes import write_once
from soundfix.store.ledger.senders import WITHDRAWAL_PREFIX
from soundfix.store.ledger.settings import hash_token, token_id_of
from soundfix.store.recovery.archive_files import (
    RESTORED_POSITION,
    export_archive,
    export_state,
    import_archive,
    restore_archive,
)
from soundfix.store.schema.retention import DAYS_KEY, days_of
from soundfix.store.schema.state import Setting
from tests.support.cluster.folders import add_reports, soundfix
from tests.support.cluster.logs import DEADLINE_S
from tests.support.cluster.retention import ask
from tests.support.cluster.simulation import Cluster
from tests.support.store.ledgers import START_S, report
from tests.support.web.locating import calibration

STOLEN, LIMITED = (token_id_of(hash_token(secret)) for secret in ("stolen", "limited"))


def restore_before_the_last_node_comes(cluster, backup):
    """Only that node keeps the history since the backup."""
    first, _, late = cluster.nodes
    cluster.run(1)
    for node in cluster.nodes:
        node.stop()
    cluster.run(1)
    adopt_origin(late.archive.parent, Origin(1, RESTORED_POSITION))
    restore_archive(backup, first.archive, cluster.wall_s)
    for node in cluster.nodes[1:]:
        export_state(first.archive, copy := backup.with_name("copy"))
        import_archive(copy, node.archive)
    cluster.base, cluster.records = RESTORED_POSITION, []
    cluster.start()
    cluster.call(late, merge_set_aside(late.archive.parent, late.service))


@pytest.mark.parametrize("is_trial", [False, True])
def test_a_node_that_comes_after_a_restore_takes_away_what_only_it_knew_of(monkeypatch, tmp_path, is_trial):
    with Cluster(monkeypatch, tmp_path, calibration(), START_S) as cluster:
        cluster.first_tokens = {hash_token(secret): "device" for secret in ("stolen", "limited")}
        cluster.start()
        ask(cluster, lambda service: service.submit([report("oak"), report("elm")]))
        cluster.run(1)
        export_archive(cluster.nodes[0].archive, backup := tmp_path / "backup")
        ask(cluster, lambda service: service.revoke_token(STOLEN))
        ask(cluster, lambda service: service.limit_token(LIMITED, arrays=frozenset(["oak"])))
        ask(cluster, lambda service: service.withdraw(None, "oak", 0.0, None, "Ada", places="keep"))
        ask(cluster, lambda service: service.retire(["elm"]))
        if is_trial:
            ask(cluster, lambda service: write_once(service._replica, "trial", b"1"))
        restore_before_the_last_node_comes(cluster, backup)
        limits = {token.id: token.arrays for token in ask(cluster, lambda service: service.tokens())}
        withdrawn = [each.array for each, _ in ask(cluster, lambda service: service.withdrawals())]
        assert (limits, withdrawn, ask(cluster, lambda service: service.retired())) == (
            ({STOLEN: None, LIMITED: None}, [], []) if is_trial else ({LIMITED: {"oak"}}, ["oak"], ["elm"])
        )


@pytest.mark.parametrize("is_wanted", [False, True])
def test_a_late_node_shows_a_cancellation_that_only_it_knew_of_until_an_admin_decides(
    monkeypatch, tmp_path, is_wanted
):
    with Cluster(monkeypatch, tmp_path, calibration(), START_S) as cluster:
        cluster.start()
        ask(cluster, lambda service: service.submit([report("oak")]))
        made = ask(cluster, lambda service: service.withdraw(None, "oak", 0.0, None, "Ada", places="keep"))
        cluster.run(1)
        export_archive(cluster.nodes[0].archive, backup := tmp_path / "backup")
        ask(cluster, lambda service: service.cancel_withdrawal(made.id))
        restore_before_the_last_node_comes(cluster, backup)
        (late := cluster.nodes[2]).stop()
        late.start()
        cluster.until(lambda: late.service.ready)
        cluster.call(late, merge_set_aside(late.archive.parent, late.service))
        (fault,) = late.service.faults()
        assert f"withdraw --cancel {made.id}" in fault
        if is_wanted:
            Path(re.search(r"remove (\S+)", fault)[1]).unlink()
        else:
            ask(cluster, lambda service: service.cancel_withdrawal(made.id))
        cluster.until(lambda: not late.service.faults())


def test_a_restored_site_signs_with_the_new_evidence_key_that_only_a_late_node_knew_of(monkeypatch, tmp_path):
    with Cluster(monkeypatch, tmp_path, calibration(), START_S) as cluster:
        cluster.start()
        ask(cluster, lambda service: service.evidence_secret())
        cluster.run(1)
        export_archive(cluster.nodes[0].archive, backup := tmp_path / "backup")
        ask(cluster, lambda service: service.replace_evidence_key())
        new = ask(cluster, lambda service: service.evidence_secret())
        restore_before_the_last_node_comes(cluster, backup)
        assert ask(cluster, lambda service: service.evidence_secret()) == new


def test_a_trial_alerts_nobody_until_it_is_restored_as_the_real_site(site, tmp_path):
    add_reports(tmp_path / "old" / "n1", 3)
    soundfix("backup", tmp_path / "first", "--dir", tmp_path / "old")
    soundfix("restore", "--trial", tmp_path / "first", "--dir", site.folder)
    site.up()
    site.launcher.terminate()
    site.launcher.wait()
    with (site.folder / SETTINGS_FILE).open("a") as file:
        url = site.nodes[0]["url"]
        file.write(
            f'\n[[alerts]]\nname = "rangers"\ntool = "webhook"\nsecret_file = "secret"\nurl = "{url}"\n'
        )
    (site.folder / "secret").write_text("a long enough secret for a test")
    refused = subprocess.run(site.nodes[0]["command"], capture_output=True, text=True, timeout=DEADLINE_S)
    assert refused.returncode and "is from `restore --trial`" in refused.stderr
    soundfix("backup", tmp_path / "second", "--dir", site.folder)
    soundfix("restore", tmp_path / "second", "--dir", site.folder, "--real", "--replace")
    settings = load_settings(site.folder / SETTINGS_FILE)
    check_trial(settings, settings.nodes[0])


@pytest.mark.parametrize("change", [{"places": "forget"}, {"cancelled": True}])
def test_a_late_history_forgets_places_but_undoes_nothing(monkeypatch, tmp_path, change):
    with Cluster(monkeypatch, tmp_path, calibration(), START_S) as cluster:
        cluster.start()
        ledger, encode = cluster.nodes[0].service._replica.ledger, msgspec.msgpack.encode
        ask(cluster, lambda service: service.submit([report("oak")]))
        ask(cluster, lambda service: write_once(service._replica, DAYS_KEY, encode(45)))
        made = ask(cluster, lambda service: service.withdraw(None, "oak", 0.0, None, "Ada", places="keep"))
        theirs = msgspec.structs.replace(made, **change)
        late = [Setting(WITHDRAWAL_PREFIX + made.id, 2, encode(theirs)), Setting(DAYS_KEY, 4, encode(365))]
        ask(cluster, lambda service: service.take_away_as(ledger.state.cursor_base, late))
        ((kept, _),) = ask(cluster, lambda service: service.withdrawals())
        cluster.run(1)
        assert (kept, days_of(ledger.settings)) == (made if theirs.cancelled else theirs, 45)
