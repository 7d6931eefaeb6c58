"""A command calls the site that it was told to, and writes its files whole and private."""

import asyncio
import json
from types import SimpleNamespace

import pytest
from click.testing import CliRunner

from soundfix import client
from soundfix.cli.main import main
from soundfix.cli.result_folder import ResultFolder
from tests.support.web.scripted import ROLES, Node


@pytest.fixture
def sites(tmp_path):
    """Two running sites by their folders' names."""
    for name in ("live", "trial"):
        (tmp_path / name).mkdir()
    with Node(tmp_path / "live") as live, Node(tmp_path / "trial") as trial:
        for name, node in (nodes := {"live": live, "trial": trial}).items():
            cluster = {"nodes": [{"name": "n1", "url": node.url}], "tokens": {role: role for role in ROLES}}
            (tmp_path / name / "cluster.json").write_text(json.dumps(cluster))
        yield nodes


def run(*arguments, **variables):
    variables = {f"SOUNDFIX_{name}": str(value) for name, value in variables.items()}
    return CliRunner().invoke(main, list(map(str, arguments)), env=variables)


@pytest.mark.parametrize("variables", [{}, {"TOKEN": "admin"}, {"TOKEN": "the live site's"}])
def test_the_dir_option_outranks_the_variables(sites, tmp_path, variables):
    run(
        "token",
        "issue",
        "viewer",
        "--label",
        "new",
        "--dir",
        tmp_path / "trial",
        URL=sites["live"].url,
        **variables,
    )
    labels = {
        name: [each["label"] for each in node.ask("GET", "/v1/tokens").json["tokens"]]
        for name, node in sites.items()
    }
    assert [name for name in labels if "new" in labels[name]] == ["trial"]


def test_the_token_of_a_folder_in_a_variable_goes_only_to_its_own_nodes(sites, tmp_path):
    assert "is not a node of" in run("status", "--url", sites["trial"].url, DIR=tmp_path / "live").stderr
    assert run("status", "--url", sites["live"].url, DIR=tmp_path / "live").exit_code == 0


def test_an_export_that_does_not_fit_leaves_the_last_one(sites, tmp_path, monkeypatch):
    def fail(_):
        raise OSError("the disk is full")

    (out := tmp_path / "out").mkdir()
    (out / "events.csv").write_text("last night's")
    monkeypatch.setattr("os.fsync", fail)
    assert run("export", "events", "--out", out / "events.csv", "--dir", tmp_path / "live").exit_code == 1
    monkeypatch.undo()
    assert {path.name: path.read_text() for path in out.iterdir()} == {"events.csv": "last night's"}


def test_an_export_waits_for_a_long_search(sites, tmp_path, monkeypatch):
    service = sites["live"].service
    search = service.incidents

    async def search_slowly(query):
        await asyncio.sleep(0.5)
        return await search(query)

    monkeypatch.setattr(service, "incidents", search_slowly)
    monkeypatch.setitem(client.ClientOptions.__init__.__kwdefaults__, "give_up_s", 0.1)
    assert run("export", "incidents", "--dir", tmp_path / "live").exit_code == 0


def test_what_a_replay_shows_of_the_arrays_is_private(tmp_path):
    (old := tmp_path / "calibration.jsonl").touch(0o644)
    ResultFolder(tmp_path, SimpleNamespace(rejected=[], roster=None)).close()
    for path in (old, tmp_path / "steps.jsonl", tmp_path / "locations.jsonl"):
        assert path.stat().st_mode & 0o777 == 0o600


def test_kinds_add_up(sites, tmp_path):
    live = sites["live"]
    live.publish(*(live.line(kind=kind) for kind in ("gunshot", "chainsaw", "thunder")))
    rows = run(
        "export", "events", "--kind", "gunshot", "--kind", "chainsaw", "--dir", tmp_path / "live"
    ).stdout
    assert ["gunshot" in rows, "chainsaw" in rows, "thunder" in rows] == [True, True, False]


@pytest.mark.parametrize(
    ("command", "option"), [(["withdraw"], "--of-array"), (["token", "issue", "viewer"], "--label")]
)
def test_any_other_option_that_is_given_twice_is_refused(command, option):
    assert f"{option} can be given only once" in run(*command, option, "a", f"{option}=b").stderr
