"""`soundfix token`: issue, limit, list and revoke tokens."""

import time
from collections.abc import Callable
from typing import Any
from urllib.parse import quote

import click
import msgspec

from soundfix.cli.remote import print_table, with_client
from soundfix.client import Client
from soundfix.formats.times import format_time
from soundfix.store.ledger.senders import MAX_UNPLACED
from soundfix.store.ledger.settings import SECRET_PREFIX, hash_token, token_id_of


@click.group()
def token() -> None:
    """Issue, limit, list and revoke tokens. This needs an admin token."""


def _limit_options(command: Callable[..., None]) -> Callable[..., None]:
    command = click.option(
        "--expires", metavar="WHEN", help="A time, a span from now such as 90d or 12h, or never."
    )(command)
    command = click.option(
        "--max-unplaced",
        type=click.IntRange(0),
        help=f"How many of its arrays may have no place yet. For a new token, {MAX_UNPLACED:,}.",
    )(command)
    command = click.option("--any-array", is_flag=True, help="Let it report for any array.")(command)
    return click.option(
        "--array",
        "arrays",
        multiple=True,
        help="An array that it may report for, and no others; repeat for more.",
    )(command)


def _limits(
    arrays: tuple[str, ...], any_array: bool, max_unplaced: int | None, expires: str | None
) -> dict[str, Any]:
    if any_array and arrays:
        raise click.UsageError("give --array or --any-array, not both")
    limits: dict[str, Any] = {} if max_unplaced is None else {"max_unplaced": max_unplaced}
    if expires is not None:
        limits["expires"] = None if expires == "never" else expires
    return limits | ({"arrays": arrays or None} if arrays or any_array else {})


def id_of(name: str) -> str:
    """Return a token's id, given that or the token itself. A secret must not reach a proxy's log."""
    return token_id_of(hash_token(name)) if name.startswith(SECRET_PREFIX) else name


@token.command()
@click.argument("role", type=click.Choice(["device", "viewer", "admin"]))
@click.option("--label", default="", help="Whose it is. It signs that person's marks on incidents.")
@click.option(
    "--section", "sections", multiple=True, help="Show a viewer only this section's sounds; repeat for more."
)
@_limit_options
@with_client("admin")
async def issue(client: Client, role: str, label: str, sections: tuple[str, ...], **limits: Any) -> None:
    """Print a new token. It cannot be shown again. A device's needs --array or --any-array."""
    if "arrays" not in (wish := _limits(**limits)) and role == "device":
        raise click.UsageError(
            "give --array for each array that it may report for, or --any-array. "
            "A token for any array can forge a gunshot anywhere"
        )
    body = msgspec.json.encode({"role": role, "label": label, "sections": sections or None, **wish})
    issued = await client.call("POST", "/v1/tokens", body=body)
    until = f", until {format_time(issued['expires'])}" if issued.get("expires") else ""
    click.echo(f"Issued the {role} token with the id {issued['id']}{until}:", err=True)
    click.echo(issued["token"])


@token.command()
@click.argument("name", metavar="ID")
@_limit_options
@with_client("admin")
async def limit(client: Client, name: str, **limits: Any) -> None:
    """Change when a token expires, or what a device's may report. New arrays replace the old."""
    if not (wish := _limits(**limits)):
        raise click.UsageError("give --array, --any-array, --max-unplaced or --expires")
    path = f"/v1/tokens/{quote(id_of(name), safe='')}"
    _print([await client.call("PATCH", path, body=msgspec.json.encode(wish))])


@token.command("list")
@with_client("admin")
async def list_tokens(client: Client) -> None:
    """List the tokens that have not been revoked, without their secrets."""
    _print((await client.call("GET", "/v1/tokens"))["tokens"])


def _print(tokens: list[dict[str, Any]]) -> None:
    rows = []
    for each in tokens:
        limits = [len(each["arrays"] or ()) or "any", f"{each['unplaced']}/{each['max_unplaced']}"]
        shown = ["-", "-"] if each["role"] == "viewer" else limits
        label = each["label"] + (f" (only {', '.join(each['sections'])})" if each["sections"] else "")
        end_s = each.get("expires")
        expiry = f"{'EXPIRED ' * (end_s <= time.time())}{format_time(end_s)}" if end_s else "never"
        rows.append([each["id"], each["role"], format_time(each["issued"]), *shown, expiry, label])
    print_table(["ID", "ROLE", "ISSUED", "ARRAYS", "UNPLACED", "EXPIRES", "LABEL"], rows)


@token.command()
@click.argument("name", metavar="ID")
@with_client("admin")
async def revoke(client: Client, name: str) -> None:
    """Revoke a token, and end its streams. ID is from `token list`, or is the token itself."""
    await client.call("DELETE", f"/v1/tokens/{quote(id_of(name), safe='')}")
    click.echo("Revoked.")
