"""`soundfix watch`: the feed in a terminal."""

import contextlib
from datetime import datetime

import click
import msgspec

from soundfix.cli.remote import filter_options, with_client
from soundfix.client import Client, Elsewhere, Lost
from soundfix.formats.text import plain
from soundfix.model.cautions import cautions_of
from soundfix.model.location import Location, RegionState


@click.command()
@click.option("--after", help="Start after this cursor; 0 is the start. By default, from now.")
@filter_options
@click.option("--json", "as_json", is_flag=True, help="Print each location as a JSON line.")
@click.option("--count", type=click.IntRange(1), help="Stop after this many locations.")
@with_client("viewer")
async def watch(
    client: Client, after: str | None, as_json: bool, count: int | None, **filters: str | None
) -> None:
    """Print locations as they are published, moving to another node if one fails.

    Changes of regions, and the loss of the feed, go to standard error.
    """
    states: dict[str, str] = {}
    printed = 0
    async with contextlib.aclosing(client.follow(after, regions="near", **filters)) as feed:
        async for news in feed:
            if isinstance(news, Lost):
                states.clear()
                click.echo(f"FEED LOST, still trying: {plain(news.cause)}", err=True)
            elif isinstance(news, RegionState):
                state = news.state + (f" ({plain(news.reason)})" if news.reason else "")
                if news.arrays and states.get(news.region) != state:
                    click.echo(f"region {news.region} is {state}, {news.reachable:.0%} reachable", err=True)
                states[news.region] = state
            else:
                click.echo(msgspec.json.encode(news) if as_json else plain(_describe(news)))
                printed += 1
                if printed == count:
                    return


def _describe(line: Location) -> str:
    moment = datetime.fromtimestamp(line.time or line.published)
    head = f"{moment:%H:%M:%S}  {line.event:<11} rev {line.revision:<2} {line.kind or '':<9}"
    if isinstance(line, Elsewhere):
        return f"{head} is outside this token's sections"
    if line.status == "retracted":
        return f"{head} retracted" + (f", merged into {line.merged_into}" if line.merged_into else "")
    cautions = [each.brief for each in cautions_of(line)]
    if line.ellipse is None:
        return "  ".join([f"{head} heard in region {line.region}, not located yet", *cautions])
    in_frame = f"x {line.x:.0f} m, y {line.y:.0f} m in {line.frame}"
    place = in_frame if line.lat is None else f"{line.lat:.5f}, {line.lon:.5f}"
    remarks = ["delayed"] * bool(line.delayed) + cautions
    return "  ".join([f"{head} {place}", f"±{line.ellipse.semi_major_m:.0f} m", *remarks])
