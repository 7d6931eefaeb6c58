"""`soundfix device-faults`: the devices whose reports are refused or are of little use."""

import click

from soundfix.cli.remote import print_table, with_client
from soundfix.client import Client
from soundfix.formats.times import format_time


@click.command("device-faults")
@with_client("admin")
async def device_faults(client: Client) -> None:
    """List the devices that have shown a fault in the last day, each with the cause."""
    faults = (await client.call("GET", "/v1/device-faults"))["faults"]
    if not faults:
        click.echo("No device has shown a fault in the last day.")
        return
    rows = [
        [
            each["array"] or "?",
            each["sender"] or "?",
            "reports" if each["lost"] else "a hint",
            format_time(each["last"]),
            each["cause"],
        ]
        for each in faults
    ]
    print_table(["ARRAY", "SENDER", "LOSES", "LAST SEEN", "CAUSE"], rows)
