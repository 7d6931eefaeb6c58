"""`soundfix withdraw`: take back a token's or an array's reports."""

from typing import Any
from urllib.parse import quote

import click
import msgspec

from soundfix.cli.remote import print_table, with_client
from soundfix.cli.token import id_of
from soundfix.client import Client
from soundfix.formats.times import format_time
from soundfix.model.report import MAX_TIME_S

# The nodes first read every copy that other tokens brought of the reports.
_WORKING_S = 300.0


@click.command()
@click.option("--of-token", "sender", metavar="ID", help="A token's id, or mqtt/NAME for a broker.")
@click.option("--of-array", "array", metavar="NAME", help="An array, whichever token brought its reports.")
@click.option("--since", help="Received from then on: Unix seconds, or ISO 8601 with a zone.")
@click.option("--until", help="Likewise. Without it, reports that are yet to come are withdrawn too.")
@click.option(
    "--places",
    type=click.Choice(["keep", "forget"]),
    help="What becomes of arrays' places that were learned from those reports. Needed if there are any.",
)
@click.option(
    "--cancel", metavar="ID", help="Cancel this withdrawal instead, so that its reports count again."
)
@with_client("admin", _WORKING_S)
async def withdraw(client: Client, sender: str | None, cancel: str | None, **wish: str | None) -> None:
    """Withdraw reports. Events that rested on them are located again without them, or retracted.

    Nothing is deleted. With no options, list the withdrawals.
    """
    wish["token"] = sender and id_of(sender)
    given = {name: value for name, value in wish.items() if value is not None}
    if cancel is not None and given:
        raise click.UsageError("--cancel goes alone")
    if cancel is not None:
        await client.call("DELETE", f"/v1/withdrawals/{quote(cancel, safe='')}")
    elif given:
        if "since" not in given or ("token" in given) == ("array" in given):
            raise click.UsageError("give --since, and either --of-token or --of-array")
        await client.call("POST", "/v1/withdrawals", body=msgspec.json.encode(given))
    withdrawals = (await client.call("GET", "/v1/withdrawals"))["withdrawals"]
    print_table(["ID", "OF", "SINCE", "UNTIL", "STATE", "BY"], list(map(_row, withdrawals)))


def _row(each: dict[str, Any]) -> list[str]:
    subject = f"array {each['array']}" if "array" in each else f"token {each['token']}"
    until = format_time(each["until"]) if each.get("until", MAX_TIME_S) < MAX_TIME_S else "no end"
    state = "cancelled" if each.get("cancelled") else "done" if each["done"] else "under way"
    return [each["id"], subject, format_time(each["since"]), until, state, each["by"]]
