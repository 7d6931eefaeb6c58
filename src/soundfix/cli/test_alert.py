"""`soundfix test-alert`: one made-up incident, straight to the tools that the settings name."""

import asyncio
import contextlib
import dataclasses
import secrets
import time
from pathlib import Path

import click

from soundfix.cluster.files.settings import SETTINGS_FILE, AlertSettings, load_settings
from soundfix.connectors.alert import Alert, Memo, Undelivered
from soundfix.connectors.assembly import open_tables
from soundfix.connectors.locale import Locale
from soundfix.connectors.tables import Table
from soundfix.model.errors import InputError
from soundfix.model.location import Ellipse
from soundfix.site.feed.incidents import Incident


@click.command()
@click.argument("names", nargs=-1)
@click.option(
    "--dir",
    "folder",
    required=True,
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    envvar="SOUNDFIX_DIR",
    show_envvar=True,
    help=f"The folder that holds {SETTINGS_FILE}.",
)
@click.option("--lat", type=click.FloatRange(-90, 90), default=0.0, help="Where it shows. Default: 0.")
@click.option("--lon", type=click.FloatRange(-180, 180), default=0.0, help="Likewise.")
def test_alert(names: tuple[str, ...], folder: Path, lat: float, lon: float) -> None:
    """Send an alert marked as a test to every tool in the settings, or to those in NAMES.

    It goes from this machine, so run it on each node's. The service need not be running.
    """
    settings = load_settings(folder / SETTINGS_FILE)
    tools, first = {tool.name: tool for tool in settings.alerts}, settings.nodes[0]
    if not tools:
        raise InputError(f"{folder / SETTINGS_FILE} has no [[alerts]] table, so there is nowhere to send")
    if unknown := set(names).difference(tools):
        raise InputError(f"the settings have no tool {min(unknown)!r}, only {', '.join(tools)}")
    locale = Locale.read(settings.site, settings.http.url(first.host, first.port))
    alert = dataclasses.replace(_made_up(lat, lon), link=locale.link())
    sent = [asyncio.run(_try(tools[name], locale, alert)) for name in names or tools]
    if not all(sent):
        raise SystemExit(1)


def _made_up(lat: float, lon: float) -> Alert:
    now_s = round(time.time(), 3)
    incident = Incident(
        incident=f"test{secrets.token_hex(4)}",
        status="located",
        kind="gunshot",
        events=1,
        first_time=now_s,
        last_time=now_s,
        published=now_s,
        lat=lat,
        lon=lon,
        ellipse=Ellipse(30.0, 15.0, 45.0),
        cursor="0",
    )
    return Alert("test", incident, 0, now_s)


async def _try(settings: AlertSettings, locale: Locale, alert: Alert) -> bool:
    try:
        tables = open_tables(settings, locale)
    except InputError as error:
        click.echo(f"{settings.name}: FAILED: {error}", err=True)
        return False
    return all(await asyncio.gather(*(_send(table, alert) for table in tables)))


async def _send(table: Table, alert: Alert) -> bool:
    try:
        async with contextlib.aclosing(table.tool) as tool:
            await tool.send(alert, Memo())
    except Undelivered as error:
        click.echo(f"{table.settings.name}: FAILED: {error}", err=True)
        return False
    click.echo(f"{table.settings.name}: sent {alert.incident.incident}")
    return True
