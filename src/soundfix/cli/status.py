"""`soundfix status`: the site at a glance."""

import json
from collections import Counter
from http import HTTPStatus
from typing import Any

import click

from soundfix.cli.remote import print_table, with_client
from soundfix.cli.waiting import waiting
from soundfix.client import Client, Refused, Unreachable
from soundfix.formats.text import plain

_MOST_REGIONS = 30  # More do not fit a screen. They are counted, and so many of the worst are listed.
_HAS_PROBLEMS = 3  # Click exits with 1 for a failure, and with 2 for a wrong option.


@click.command()
@click.option("--json", "as_json", is_flag=True, help="Print the service's own answers.")
@with_client("admin")
async def status(client: Client, as_json: bool) -> None:
    """Show the nodes, the calibration, the regions and any problems.

    It exits with 1 if no node can serve, and with 3 if it lists a problem or a fault. With an admin's token
    it also says what the calibration is waiting for.
    """
    try:
        with waiting():
            site = await client.call("GET", "/v1/status") | await client.call("GET", "/v1/regions")
            site |= await client.call("GET", "/v1/problems") | await _needs(client)
    except Unreachable as error:
        raise click.ClickException(f"no node can serve: {error}") from error
    if as_json:
        click.echo(json.dumps(site, indent=2))
    else:
        _print(site)
    if site["problems"] or any(node.get("faults") for node in site["nodes"]):
        raise SystemExit(_HAS_PROBLEMS)


def _print(site: dict[str, Any]) -> None:
    states = ", ".join(f"{count:,} {state}" for state, count in site["arrays"].items() if count)
    click.echo(f"Epoch {site['epoch']}. Arrays: {states or 'none has reported yet'}.\n")
    site_hz = sum(node.get("reports_per_s", 0.0) for node in site["nodes"])
    print_table(
        ["NODE", "STATE", "REPORTS", "ROLES"],
        [
            [
                node["name"],
                _state(node),
                f"{node['reports_per_s'] / site_hz:.0%}" if site_hz else "-",
                "; ".join(filter(None, [_seats(node["roles"]), _standbys(node), *node.get("faults", ())])),
            ]
            for node in site["nodes"]
        ],
    )
    replicas = [node["name"] for node in site["nodes"] if node.get("replica")]
    if replicas and len(replicas) < len(site["nodes"]):
        click.echo(f"\nThe running replicas are {', '.join(replicas)}.")
    if lagging := [node["name"] for node in site["nodes"] if node.get("lagging")]:
        click.echo(f"\nGateways, clients and parts are avoiding {' and '.join(lagging)}, which fell behind.")
    if capacity := site.get("capacity"):
        click.echo("\n" + _capacity(capacity))
    if backlog := site.get("backlog"):
        click.echo(
            f"\nPast reports of {backlog['arrays']:,} of the arrays are still to be located. "
            f"The oldest have waited for {backlog['age_s']:,.0f} s."
        )
    click.echo()
    _print_regions(site["regions"])
    if summary := site.get("needs", {}).get("summary"):
        click.echo("\n" + "\n".join(summary))
    if titles := [plain(problem["title"]) for problem in site["problems"]]:
        click.echo("\n".join(["\nPROBLEMS", *titles]))
    if advice := site.get("advice"):
        click.echo("\n".join(["\nTO DO", *map(plain, advice)]))


def _state(node: dict[str, Any]) -> str:
    if not (node["alive"] and node["ready"]):
        return "not ready" if node["alive"] else "down"
    return "lagging" if node.get("lagging") else "ready"


def _capacity(capacity: dict[str, Any]) -> str:
    now = f"Live work takes {capacity['used_share']:.0%} of the busiest machine."
    if capacity["survives_loss"]:
        return f"{now} It would survive losing any one, at {capacity['used_share_after_loss']:.0%}."
    return f"{now} Losing one would stop or delay it: {'; '.join(capacity['risks'])}."


def _seats(seats: list[str]) -> str:
    """Return, for example, "leader, part 2 5, district 7"."""
    numbers: dict[str, list[int]] = {}
    for kind, _, number in (seat.partition("/") for seat in seats):
        numbers.setdefault(kind, []).extend([int(number)] if number else [])
    return ", ".join(" ".join([kind, *map(str, sorted(each))]) for kind, each in numbers.items())


def _standbys(node: dict[str, Any]) -> str:
    return f"standby for {_seats(node['standby_for'])}" if node.get("standby_for") else ""


def _print_regions(regions: list[dict[str, Any]]) -> None:
    if len(regions) > _MOST_REGIONS:
        counts = ", ".join(
            f"{n:,} {state}" for state, n in Counter(each["state"] for each in regions).most_common()
        )
        click.echo(f"Regions: {counts}. `--json` lists them all.")
        unwell = (each for each in regions if each["state"] != "healthy")
        if not (regions := sorted(unwell, key=lambda each: each["state"] != "degraded")[:_MOST_REGIONS]):
            return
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
            for region in regions
        ],
    )


async def _needs(client: Client) -> dict[str, object]:
    try:
        return {"needs": await client.call("GET", "/v1/calibration/needs")}
    except Refused as error:
        if error.status != HTTPStatus.FORBIDDEN:
            raise
        return {}
