"""`soundfix summary`: a month's incidents by section, hour and verdict, and where they gather."""

import json
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from zoneinfo import ZoneInfo

import click

from soundfix.cli.options import LocalPath
from soundfix.cli.remote import filter_options, print_table, with_client
from soundfix.cli.waiting import waiting
from soundfix.client import Client
from soundfix.site.feed.incidents import ALERT_KINDS

_DEFAULT_S = 30 * 86_400
_WORKING_S = 600.0  # a large site's year has millions of incidents
_LISTED_SPOTS = 10
_PICTURES = (".png", ".svg", ".pdf")


@click.command()
@click.option("--since", help="A date in the site's time zone, such as 2027-01-01, or a time.")
@click.option("--until", help="Likewise, and not included: for all of January, give 2027-02-01.")
@click.option("--section", help="Only what may be in this section.")
@click.option("--verdict", help="Only these verdicts: confirmed, false, seen or none.")
@filter_options
@click.option("--cell", "cell_m", metavar="METRES", help="The side of a hot spot's square. By default 500.")
@click.option(
    "--map",
    "picture",
    type=LocalPath(dir_okay=False),
    help="Draw the hot spots to this PNG, SVG or PDF file.",
)
@click.option("--json", "as_json", is_flag=True, help="Print the service's own answer.")
@with_client("viewer", _WORKING_S)
async def summary(client: Client, picture: Path | None, as_json: bool, **query: str | None) -> None:
    """Count incidents by section, hour and verdict, and list their hot spots.

    By default they are the gunshots and chainsaws of the last 30 days.
    """
    if picture and picture.suffix.lower() not in _PICTURES:
        raise click.UsageError(f"--map takes a file that ends in one of {', '.join(_PICTURES)}")
    query["kind"] = query["kind"] or ",".join(ALERT_KINDS)
    if not (query["since"] or query["until"]):
        query["since"] = f"{time.time() - _DEFAULT_S:.0f}"
    with waiting(lambda: "Counting"):
        found = await client.call("GET", "/v1/summary", query)
    if as_json:
        click.echo(json.dumps(found, indent=2))
    else:
        _show(found)
    if picture:
        # Matplotlib takes a second to load, which only a picture is worth.
        from soundfix.cli.hot_spots import draw_hot_spots

        draw_hot_spots(found, await client.call("GET", "/v1/sections"), _title(found), picture)


def _title(found: dict[str, Any]) -> str:
    zone = UTC if found["time_zone"] == "UTC" else ZoneInfo(found["time_zone"])
    ends = [
        f" {end} {datetime.fromtimestamp(found[end], zone):%Y-%m-%d %H:%M}"
        for end in ("since", "until")
        if found[end] is not None
    ]
    return f"Incidents{''.join(ends)} ({found['time_zone']}): {sum(found['verdicts'].values()):,}"


def _show(found: dict[str, Any]) -> None:
    click.echo(_title(found))
    others = [("(in no section)", found["outside"]), ("(not placed on the Earth)", found["unplaced"])]
    tables = {
        "KIND": [*sorted(found["kinds"].items()), ("(all)", found["verdicts"])],
        "SECTION": [*found["sections"].items(), *(row for row in others if any(row[1].values()))],
        "HOUR": [(f"{hour:02}:00", counts) for hour, counts in enumerate(found["hours"])],
    }
    for name, rows in tables.items():
        click.echo()
        header = [
            name,
            "ALL",
            *("UNMARKED" if each == "none" else each.upper() for each in found["verdicts"]),
        ]
        print_table(header, [[label, sum(counts.values()), *counts.values()] for label, counts in rows])
    if spots := found["hot_spots"][:_LISTED_SPOTS]:
        click.echo()
        header = [f"HOT SPOT ({found['cell_m']} m square)", "NOT FALSE"]
        print_table(header, [[_place(spot), spot["incidents"]] for spot in spots])


def _place(spot: dict[str, Any]) -> str:
    return ("{lat:.5f}, {lon:.5f}" if "lat" in spot else "x {x:.0f} m, y {y:.0f} m in {frame}").format(**spot)
