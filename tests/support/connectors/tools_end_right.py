"""Sending one incident's alerts to a tool."""

import asyncio
import contextlib
import time

from soundfix.cluster.files.settings import load_settings
from soundfix.connectors.alert import Alert
from soundfix.site.feed.incidents import summarise
from tests.support.connectors.alerts import open_tool


def send(site, name, *alerts):
    async def run():
        (settings,) = (
            each for each in load_settings(site.folder / "soundfix.toml").alerts if each.name == name
        )
        async with contextlib.aclosing(open_tool(settings)) as tool:
            for alert in alerts:
                await tool.send(alert, site.memo)

    asyncio.run(run())


def alert_of(news, *lines, time_s=None):
    return Alert(news, summarise(lines), int(lines[-1].cursor), time_s or time.time())
