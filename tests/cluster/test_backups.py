"""What a backup holds, and what a restored site does and says: whom it alerts, and whom it lets in."""

import base64
import contextlib
import json
import shutil
import stat
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from soundfix.cluster.backup import backups
from soundfix.cluster.backup.flushing import answer_flushes
from soundfix.cluster.files.folder import locked
from soundfix.cluster.files.settings import SETTINGS_FILE, load_settings
from soundfix.cluster.serving import archiver
from soundfix.cluster.tasks import running
from soundfix.store.recovery.archive_files import RESTORED_POSITION, export_archive, read_state
from tests.support.cluster.folders import (
    RESTORE_REAL,
    add_reports,
    leave_in_log,
    make_site,
    refusal,
    reports_for,
    soundfix,
)
from tests.support.connectors.alerts import until_placed
from tests.support.connectors.tools import KEY, Receiver
from tests.support.web.scripted import Node, wait_for
from tests.support.web.senders import bring, issue, stored

SECRET = f"whsec_{base64.b64encode(KEY).decode()}"


def init(folder):
    soundfix("init", folder, "127.0.0.1", "--data", folder)


@pytest.fixture
def tool():
    receiver = Receiver()
    yield receiver
    receiver.close()


@pytest.fixture
def old(tmp_path, tool):
    """A site that alerts one tool, whose secret is kept outside its folder."""
    init(folder := tmp_path / "old")
    (folder / "n1").mkdir()
    (tmp_path / "room.secret").write_text(SECRET)
    text = (folder / SETTINGS_FILE).read_text().replace("# humidity_percent", "humidity_percent")
    (folder / SETTINGS_FILE).write_text(
        f"""{text}
        [[alerts]]
        name = "room"
        tool = "webhook"
        url = "{tool.url}"
        secret_file = "../room.secret"
        kinds = ["gunshot", "tronçonneuse"]
        [[mqtt]]
        name = "forest"
        server = "chirpstack"
        host = "127.0.0.1"
        """
    )
    return folder


class LockingNode(Node):
    @contextlib.asynccontextmanager
    async def serving(self):
        with locked(self._folder):
            async with super().serving(), running(answer_flushes(self._folder, self.service.until_archived)):
                yield


def node_of(folder, restored=False):
    tools = load_settings(folder / SETTINGS_FILE).alerts
    return LockingNode(folder / "n1", log_base=RESTORED_POSITION if restored else 0, tools=tools)


@pytest.mark.parametrize("settings_come", ["before", "after"])
def test_a_site_restored_on_a_new_machine_alerts_the_same_tool(tmp_path, old, tool, settings_come):
    with node_of(old) as node:
        until_placed(node)
    soundfix("backup", backup := tmp_path / "backup", "--dir", old)
    shutil.rmtree(old)
    (tmp_path / "room.secret").unlink()
    new = tmp_path / "new"
    if settings_come == "before":
        init(new)
    assert "The site will alert room." in soundfix(*RESTORE_REAL, backup, "--dir", new)
    if settings_come == "after":
        init(new)
    settings = load_settings(new / SETTINGS_FILE)
    assert (settings.mqtt[0].name, settings.calibration.humidity_percent) == ("forest", 80)
    assert settings.alerts[0].kinds == ("gunshot", "tronçonneuse")
    assert stat.S_IMODE(settings.alerts[0].secret_file.stat().st_mode) == 0o600
    assert b"enclosure" not in (new / "n1" / "archive.sqlite").read_bytes()
    with node_of(new, True) as node:
        node.epoch = node.service._state.epoch
        node.publish(node.line())
        wait_for(lambda: len(tool.by_id) == 1)


@pytest.fixture
def backup(tmp_path, old):
    with node_of(old):
        pass
    soundfix("backup", path := tmp_path / "monday's backup", "--dir", old)
    return path


def test_a_node_that_starts_while_a_backup_reads_its_folder_waits(tmp_path, old, backup, monkeypatch):
    waits, starts, read, sleep = [], [], backups._rest_of_stopped, time.sleep

    def start():
        with locked(old / "n1"):
            return "started"

    def read_slowly(*given):
        starts.append(pool.submit(start))
        wait_for(lambda: starts[0].done() or waits.count(0.1) > 30)
        assert not starts[0].done()
        return read(*given)

    monkeypatch.setattr(backups, "_rest_of_stopped", read_slowly)
    monkeypatch.setattr(time, "sleep", lambda wait_s: (waits.append(wait_s), sleep(wait_s / 10)))
    with ThreadPoolExecutor(1) as pool:
        soundfix("backup", tmp_path / "second", "--dir", old)
    assert starts[0].result() == "started"


def contents(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


@pytest.mark.parametrize("settings_come", ["before", "after"])
def test_a_restore_changes_nothing_until_it_is_told_whether_it_is_a_trial(tmp_path, backup, settings_come):
    new = tmp_path / "new"
    if settings_come == "before":
        init(new)
    before = contents(tmp_path)
    said = refusal("restore", backup, "--dir", new, "--keep-tokens", "--replace")
    assert "not both" in refusal("restore", backup, "--dir", new, "--real", "--trial")
    assert "--real" in said and "--trial" in said and contents(tmp_path) == before
    trial, real = (
        ("restore", backup, "--dir", new, "--trial"),
        (*RESTORE_REAL, backup, "--dir", new, "--replace"),
    )
    assert "This is a trial" in soundfix(*trial)
    if settings_come == "after":
        init(new)
    settings = load_settings(new / SETTINGS_FILE)
    assert (settings.mqtt, settings.alerts, settings.calibration.humidity_percent) == ((), (), 80)
    assert "The site will alert room." in soundfix(*real)
    settings = load_settings(new / SETTINGS_FILE)
    assert (settings.mqtt[0].name, settings.alerts[0].secret_file.read_text()) == ("forest", SECRET)


def test_a_trial_is_refused_in_a_folder_that_has_the_real_settings(tmp_path, old, backup):
    before = contents(tmp_path)
    assert "has [[mqtt]] or [[alerts]]" in refusal("restore", backup, "--dir", old, "--replace", "--trial")
    assert contents(tmp_path) == before


@pytest.mark.parametrize("keys", ["the same", "new"])
def test_a_tool_that_was_removed_since_the_backup_stays_removed_and_the_restore_says_so(tmp_path, old, keys):
    with node_of(old):
        pass
    soundfix("backup", backup := tmp_path / "backup", "--dir", old)
    (old / SETTINGS_FILE).write_text(text := (old / SETTINGS_FILE).read_text().rpartition("[[alerts]]")[0])
    if keys == "new":
        shutil.rmtree(old / "keys")
        soundfix("init", old)
    said = soundfix(*RESTORE_REAL, backup, "--dir", old, "--replace")
    assert "alerts `room`, but" in said and "ALERT NOBODY" in said
    assert (old / SETTINGS_FILE).read_text() == text


def test_a_backup_of_an_earlier_release_says_that_it_has_no_settings(tmp_path, old):
    with node_of(old):
        pass
    export_archive(old / "n1" / "archive.sqlite", backup := tmp_path / "backup")
    said = soundfix(*RESTORE_REAL, backup, "--dir", tmp_path / "new")
    assert "has no settings" in said and "ALERT NOBODY" in said


@pytest.mark.parametrize("history", ["survives", "is lost"])
def test_a_restore_keeps_what_an_admin_took_away_or_names_the_tokens_that_return(tmp_path, old, history):
    with node_of(old) as node:
        stolen, narrowed = issue(node, label="stolen gateway"), issue(node)
        bring(node, stolen, ["oak"])
        stored(node)
        soundfix("backup", backup := tmp_path / "backup", "--dir", old)
        node.ask("DELETE", f"/v1/tokens/{stolen['id']}")
        node.ask("PATCH", f"/v1/tokens/{narrowed['id']}", '{"arrays":["elm"]}')
        node.ask("POST", "/v1/withdrawals", json.dumps({"token": stolen["id"], "since": 0}))
    if history == "is lost":
        shutil.rmtree(old / "n1")
    said = soundfix(*RESTORE_REAL, backup, "--dir", old, "--replace")
    assert narrowed["id"] in said
    assert ("stolen gateway" in said) == (history == "is lost")
    if history == "is lost":
        assert "stolen" not in soundfix(
            *RESTORE_REAL, backup, "--dir", old, "--replace", "--revoke", stolen["id"]
        )
    with node_of(old, True) as node:
        assert node.ask("POST", "/v1/reports", "", token=stolen["token"]).status == 401
        if history == "survives":
            assert bring(node, narrowed, ["oak", "elm"]).keys() == {"oak"}
            assert [each.get("withdrawn") for each in stored(node)] == [True, None]


def test_a_backup_waits_for_the_archive_to_catch_up(tmp_path, old, monkeypatch):
    monkeypatch.setattr(archiver, "WRITE_EVERY_S", 600.0)
    with node_of(old) as node:
        bring(node, issue(node), ["oak", "elm"])
        assert "2 reports" in soundfix("backup", tmp_path / "backup", "--dir", old)


def test_a_node_that_runs_but_cannot_catch_up_is_not_backed_up_unasked(tmp_path, old, monkeypatch):
    monkeypatch.setattr(backups, "_FLUSH_TIMEOUT_S", 0.1)
    add_reports(old / "n1", 2)
    with locked(old / "n1"):
        assert "none is ready" in refusal("backup", tmp_path / "backup", "--dir", old)
        assert "2 reports" in soundfix("backup", tmp_path / "backup", "--dir", old, "--incomplete")
    assert not list((old / "n1").glob("flush*"))


def test_a_backup_of_a_killed_node_has_what_is_only_in_its_log(tmp_path, old):
    add_reports(old / "n1", 2)
    leave_in_log(old / "n1", lambda store: reports_for(store, 3))
    soundfix("backup", tmp_path / "backup", "--dir", old)
    assert read_state(tmp_path / "backup").next_report_id == 5


def test_a_backup_of_one_stopped_replica_is_refused(tmp_path, ports):
    make_site(site := tmp_path / "site", ports, 3)
    add_reports(site / "n1", 2)
    assert "may have gone on" in refusal("backup", tmp_path / "backup", "--dir", site)


def test_a_backup_never_takes_a_history_that_was_replaced(tmp_path, ports):
    make_site(site := tmp_path / "site", ports, 3)
    add_reports(site / "n3", 2)
    soundfix("backup", tmp_path / "first", "--dir", site, "--incomplete")
    add_reports(site / "n3", 5)
    soundfix(*RESTORE_REAL, tmp_path / "first", "--dir", site, "--replace", "--name", "n1")
    assert "without that node" in refusal("backup", tmp_path / "second", "--dir", site, "--name", "n3")
    assert "2 reports" in soundfix("backup", tmp_path / "second", "--dir", site)


def test_a_rebuilt_machine_gets_the_files_that_its_settings_name(tmp_path, old):
    text = (old / SETTINGS_FILE).read_text().replace('# certificate = "h', 'certificate = "h')
    (old / SETTINGS_FILE).write_text(
        text.replace('# key = "h', 'key = "h').replace("# basemap =", "basemap =")
    )
    files = {path: path.name for path in (old / "https.pem", old / "https.key", tmp_path / "room.secret")}
    for path, content in files.items():
        path.write_text(content)
    add_reports(old / "n1", 1)
    soundfix("backup", tmp_path / "backup", "--dir", old)
    soundfix("init", old)
    assert (old / "machines/n1/https.key").read_text() == "https.key"
    for path in files:
        path.unlink()
    said = soundfix(*RESTORE_REAL, tmp_path / "backup", "--dir", old, "--replace")
    assert "basemap.geojson is MISSING" in said
    assert {path: path.read_text() for path in files} == files
