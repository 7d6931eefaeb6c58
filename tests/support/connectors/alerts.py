"""A node that alerts mocks of rangers' tools."""

import asyncio
import base64

import msgspec
import pytest
from click.testing import CliRunner

from soundfix.cli.main import main
from soundfix.cluster.files.settings import load_settings
from soundfix.connectors import courier, outbox
from soundfix.connectors.alert import Memo
from soundfix.connectors.assembly import open_tables
from soundfix.connectors.locale import Locale
from soundfix.connectors.told import Place, Records
from tests.support.connectors.tools import KEY, EarthRanger, Receiver, Tak
from tests.support.web.scripted import Node, wait_for


def open_tool(settings):
    return open_tables(settings, Locale())[0].tool


class Site:
    def __init__(self, folder):
        self.folder, self.memo = folder, Memo()
        self.first, self.second, self.ranger, self.tak = Receiver(), Receiver(), EarthRanger(), Tak()
        (folder / "hook.key").write_text(f"whsec_{base64.b64encode(KEY).decode()}\r\n")
        (folder / "er.token").write_text("er-token\n")
        (folder / "soundfix.toml").write_text(f"""
            nodes = [{{name = "n1", dir = "n1"}}]
            alerts = [
              {{name = "first", tool = "webhook", url = "{self.first.url}/hush", secret_file = "hook.key"}},
              {{name = "second", tool = "webhook", url = "{self.second.url}", secret_file = "hook.key"}},
              {{name = "er", tool = "earthranger", url = "{self.ranger.url}/", token_file = "er.token"}},
              {{name = "tak", tool = "cot", host = "127.0.0.1", port = {self.tak.port}, tls = false}},
            ]""")

    def node(self):
        settings = load_settings(self.folder / "soundfix.toml")
        return Node(self.folder, tools=settings.alerts, site=settings.site)

    def edit(self, old, new):
        path = self.folder / "soundfix.toml"
        path.write_text(path.read_text().replace(old, new))

    def try_alert(self, *arguments):
        return CliRunner().invoke(main, ["test-alert", "--dir", str(self.folder), *arguments])

    def counts(self):
        return len(self.first.by_id), len(self.second.by_id), len(self.ranger.events), len(self.tak.items)

    @property
    def event(self):
        (event,) = self.ranger.all
        return event


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setattr(outbox, "_UPDATE_GAPS_S", (0.0,))
    monkeypatch.setattr(courier, "_IDLE_STORE_GAP_S", 0.1)
    # No page stays in memory just for being among the newest.
    monkeypatch.setattr(courier, "_KEPT_PAGES", 0)
    made = Site(tmp_path)
    yield made
    for server in (made.first, made.second, made.ranger, made.tak):
        server.close()


def count(node, name, outcome):
    return node.sample("soundfix_alerts_total", {"name": name, "outcome": outcome})


def stored(node, prefix):
    settings = dict(node.service._replica.ledger.settings)
    return {
        key: each.value for key, each in settings.items() if key.startswith(f"value/{prefix}") and each.value
    }


def stored_pages(node, key):
    async def read():
        return await node.service.get_pages(f"told/{key}/", await node.service.page_numbers(f"told/{key}/"))

    return asyncio.run_coroutine_threadsafe(read(), node._loop).result().values()


def places(node):
    found = {key: msgspec.msgpack.decode(value, type=Place) for key, value in stored(node, "tools/").items()}
    return {key.rpartition("/")[2]: place for key, place in found.items() if not place.absent}


def until_placed(node):
    """A tool that is new to a site starts where the feed ends when its place is first stored."""
    names = {tool.name for tool in node._connectors["tools"]}
    wait_for(
        lambda: {name for place in places(node).values() for name in place.names if "." not in name} == names
    )


def until_served(node, but=()):
    """Return once the log says that no tool is owed anything."""

    def is_served(key, place):
        owed = any(told.owed for told in Records(stored_pages(node, key)).values())
        return place.names[0] in but or (place.cursor == node.cursor and not (place.correcting or owed))

    until_placed(node)
    wait_for(lambda: all(is_served(*each) for each in places(node).items()))


def until_corrected(node):
    wait_for(lambda: all(place.epoch == node.epoch for place in places(node).values()))
    until_served(node)
