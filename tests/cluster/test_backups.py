"""What a restored site does and says: whom it alerts, and whom it lets in."""

import base64
import json
import shutil
import stat

import pytest
from click.testing import CliRunner

from soundfix.cli.main import main
from soundfix.cluster import backups
from soundfix.cluster.files.settings import SETTINGS_FILE, load_settings
from soundfix.store.archive_files import RESTORED_POSITION, export_archive
from tests.connectors.tools import KEY, Receiver
from tests.web.scripted import Node, wait_for
from tests.web.test_senders import bring, issue, stored

SECRET = f"whsec_{base64.b64encode(KEY).decode()}"


def soundfix(*arguments):
    result = CliRunner().invoke(main, list(map(str, arguments)))
    assert result.exit_code == 0, result.output
    return result.output


def init(folder):
    soundfix("init", folder, "127.0.0.1", "--data", folder)


@pytest.fixture
def tool():
    receiver = Receiver()
    yield receiver
    receiver.close()


@pytest.fixture
def old(tmp_path, tool, monkeypatch):
    """A site that alerts one tool, whose secret is kept outside its folder."""
    monkeypatch.setattr(backups, "WRITE_EVERY_S", 0.0)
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


def node_of(folder, restored=False):
    tools = load_settings(folder / SETTINGS_FILE).alerts
    return Node(folder / "n1", log_base=RESTORED_POSITION if restored else 0, tools=tools)


@pytest.mark.parametrize("settings_come", ["before", "after"])
def test_a_site_restored_on_a_new_machine_alerts_the_same_tool(tmp_path, old, tool, settings_come):
    with node_of(old) as node:
        wait_for(lambda: node.service._replica.ledger.setting("value/alerts/room").value)
    soundfix("backup", backup := tmp_path / "backup", "--dir", old)
    shutil.rmtree(old)
    (tmp_path / "room.secret").unlink()
    new = tmp_path / "new"
    if settings_come == "before":
        init(new)
    assert "The site will alert room." in soundfix("restore", backup, "--dir", new)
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


def test_a_tool_that_was_removed_since_the_backup_stays_removed_and_the_restore_says_so(tmp_path, old):
    with node_of(old):
        pass
    soundfix("backup", backup := tmp_path / "backup", "--dir", old)
    (old / SETTINGS_FILE).write_text(text := (old / SETTINGS_FILE).read_text().rpartition("[[alerts]]")[0])
    said = soundfix("restore", backup, "--dir", old, "--replace")
    assert "alerts `room`, but" in said and "ALERT NOBODY" in said
    assert (old / SETTINGS_FILE).read_text() == text


def test_a_backup_of_an_earlier_release_says_that_it_has_no_settings(tmp_path, old):
    with node_of(old):
        pass
    export_archive(old / "n1" / "archive.sqlite", backup := tmp_path / "backup")
    said = soundfix("restore", backup, "--dir", tmp_path / "new")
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
    said = soundfix("restore", backup, "--dir", old, "--replace")
    assert narrowed["id"] in said
    assert ("stolen gateway" in said) == (history == "is lost")
    if history == "is lost":
        assert "stolen" not in soundfix(
            "restore", backup, "--dir", old, "--replace", "--revoke", stolen["id"]
        )
    with node_of(old, True) as node:
        assert node.ask("POST", "/v1/reports", "", token=stolen["token"]).status == 401
        if history == "survives":
            assert bring(node, narrowed, ["oak", "elm"]).keys() == {"oak"}
            assert [each.get("withdrawn") for each in stored(node)] == [True, None]
