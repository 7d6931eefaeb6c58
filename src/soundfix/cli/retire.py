"""`soundfix retire`: stop expecting arrays."""

import click
import msgspec

from soundfix.cli.remote import with_client
from soundfix.client import Client
from soundfix.formats.text import plain


@click.command()
@click.argument("arrays", metavar="[ARRAY]...", nargs=-1)
@with_client("admin")
async def retire(client: Client, arrays: tuple[str, ...]) -> None:
    """Retire arrays that have been taken out of the forest, so that their regions do not wait for them.

    One that reports again is back in service. With no ARRAY, list those that are retired.
    """
    if arrays:
        answer = await client.call("POST", "/v1/retired", body=msgspec.json.encode({"arrays": arrays}))
        click.echo(f"Retired. The site now has {len(answer['arrays'])} retired arrays.")
    else:
        for name in (await client.call("GET", "/v1/retired"))["arrays"]:
            click.echo(plain(name))
