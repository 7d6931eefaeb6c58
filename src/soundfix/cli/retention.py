"""`soundfix retention`: how long reports are kept, and how long the disk will last."""

import click
import msgspec

from soundfix.cli.remote import with_client
from soundfix.client import Client
from soundfix.formats.times import format_time

_TEN_YEARS_DAYS = 3650  # A week's growth says nothing of a longer time.


@click.command()
@click.option("--days", type=click.IntRange(1), help="Delete reports once they are older than this.")
@click.option("--forever", is_flag=True, help="Delete nothing more.")
@with_client("admin")
async def retention(client: Client, days: int | None, forever: bool) -> None:
    """Show or set how long raw reports are kept, and show the days until the disk is full.

    Nothing is deleted unless you give --days. Locations and incidents always stay, and so does the evidence
    of an incident that a ranger has marked.
    """
    if days and forever:
        raise click.UsageError("give --days or --forever, not both")
    if days or forever:
        state = await client.call("PUT", "/v1/retention", body=msgspec.json.encode({"days": days}))
    else:
        state = await client.call("GET", "/v1/retention")
    click.echo(
        f"Reports are kept for {state['days']} days." if state["days"] else "Reports are kept for ever."
    )
    if days:
        click.echo("Older ones will be deleted for good. For one minute, --forever takes that back.")
    if state["deleted_before"]:
        click.echo(f"Those received before {format_time(state['deleted_before'])} have been deleted.")
    size, growth, free = (_size(state[name]) for name in ("archive_bytes", "bytes_a_day", "free_bytes"))
    click.echo(f"The archive takes {size}, and {growth} come each day.")
    until_full = state["days_until_full"]
    is_far = until_full is None or until_full > _TEN_YEARS_DAYS
    outlook = ", which is enough for ten years" if is_far else f", and will be full in {until_full:,.0f} days"
    click.echo(f"The disk of {state['node']} has {free} free{outlook}.")


def _size(num_bytes: int) -> str:
    return f"{num_bytes / 1e9:,.1f} GB" if num_bytes >= 1e9 else f"{num_bytes / 1e6:.1f} MB"
