"""`soundfix evidence`: one signed file that shows how an incident was located."""

from pathlib import Path

import click

from soundfix.cli.export import whole_or_nothing
from soundfix.cli.options import LocalPath
from soundfix.cli.remote import with_client
from soundfix.client import Client
from soundfix.model.ids import is_id

_WORKING_S = 120.0  # a saw that ran for hours has thousands of sounds


@click.command()
@click.argument("incident", required=False)
@click.option(
    "--out",
    type=LocalPath(dir_okay=False, allow_dash=True),
    help="The file. By default evidence-INCIDENT.html.",
)
@click.option("--show-key", is_flag=True, help="Print the site's public key instead, for publishing.")
@click.option("--replace-key", is_flag=True, help="Give the site a new key, as after a theft, and print it.")
@with_client("admin", _WORKING_S)
async def evidence(
    client: Client, incident: str | None, out: Path | None, show_key: bool, replace_key: bool
) -> None:
    """Save all that INCIDENT's position rests on, as one signed page that `soundfix verify` checks.

    It shows where arrays are, so only you can read the file.
    """
    if show_key or replace_key:
        if incident or out:
            raise click.UsageError("--show-key and --replace-key take no incident and no --out")
        click.echo((await client.call("POST" if replace_key else "GET", "/v1/evidence-key"))["key"])
        return
    if not (incident and is_id(incident, "i")):
        raise click.UsageError(
            "give an incident's id, which begins with i, as the page or an export shows it"
        )
    out = out or Path(f"evidence-{incident}.html")
    click.echo(f"Gathering the evidence for {incident}.", err=True)
    with whole_or_nothing(out, is_private=True) as file:
        async for piece in client.download(f"/v1/incidents/{incident}/evidence"):
            file.write(piece)
    click.echo(f"Saved {out}.", err=True)
