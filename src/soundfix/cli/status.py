"""`soundfix status`: the site at a glance."""

import json

import click

from soundfix.cli.remote import print_table, with_client
from soundfix.client import Client, Unreachable


@click.command()
@click.option("--json", "as_json", is_flag=True, help="Print the service's own answers.")
@with_client("viewer")
async def status(client: Client, as_json: bool) -> None:
    """Show the nodes, the calibration and the regions. It fails if no node can serve."""
    try:
        site = await client.call("GET", "/v1/status") | await client.call("GET", "/v1/regions")
    except Unreachable as error:
        raise click.ClickException(f"no node can serve: {error}") from error
    if as_json:
        click.echo(json.dumps(site, indent=2))
        return
    states = ", ".join(f"{count:,} {state}" for state, count in site["arrays"].items() if count)
    click.echo(f"Epoch {site['epoch']}. Arrays: {states or 'none has reported yet'}.\n")
    print_table(
        ["NODE", "STATE", "ROLES"],
        [
            [
                node["name"],
                "ready" if node["alive"] and node["ready"] else "not ready" if node["alive"] else "down",
                "; ".join(filter(None, [", ".join(node["roles"]), *node.get("faults", ())])),
            ]
            for node in site["nodes"]
        ],
    )
    click.echo()
    print_table(
        ["REGION", "STATE", "ARRAYS", "REACHABLE", "FRAME", "TIED"],
        [
            [
                region["region"],
                region["state"],
                region["arrays"],
                f"{region['reachable']:.0%}",
                region.get("frame", "-"),
                "yes" if "bbox" in region else "no",
            ]
            for region in site["regions"]
        ],
    )
