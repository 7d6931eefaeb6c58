"""`soundfix arrays`: find an array, or those that need a visit."""

import json
from typing import Any

import click

from soundfix.cli.remote import area_options, print_table, with_client
from soundfix.cli.waiting import waiting
from soundfix.client import Client
from soundfix.formats.exports import describe_battery, describe_move
from soundfix.formats.text import plain
from soundfix.formats.times import format_time
from soundfix.model.errors import InputError


@click.command()
@click.argument("name", required=False)
@click.option("--state", help="Only these, separated by commas, such as silent,suspect.")
@click.option(
    "--to-visit", is_flag=True, help="Only those that are silent, suspect, moved or low on battery."
)
@click.option("--gateway", help="Only the arrays of this gateway.")
@click.option(
    "--limit", type=click.IntRange(1, 1000), default=100, show_default=True, help="Arrays on a page."
)
@click.option("--after", metavar="NAME", help="Begin after this array.")
@click.option("--json", "as_json", is_flag=True, help="Print the service's own answer.")
@area_options
@with_client("admin")
async def arrays(
    client: Client,
    name: str | None,
    state: str | None,
    to_visit: bool,
    gateway: str | None,
    limit: int,
    after: str | None,
    as_json: bool,
    **area: str | None,
) -> None:
    """List the arrays whose names contain NAME, or show all about one.

    `soundfix export arrays` saves them as CSV, GeoJSON or GPX.
    """
    query = {"search": name, "state": state, "gateway": gateway, "limit": str(limit), "page": after}
    query["to_visit"] = "true" if to_visit else None
    with waiting():
        found = await client.call("GET", "/v1/arrays", query | area)
    lines = found["arrays"]
    if as_json:
        click.echo(json.dumps(found, indent=2))
    elif name and not found["total"]:
        raise InputError(f"no {state + ' ' if state else ''}array has {name!r} in its name")
    elif name and (own := [line for line in lines if line["array"] == name or found["total"] == 1]):
        _show(own[0])
    else:
        columns = ["ARRAY", "STATE", "SINCE", "LAST HEARD", "GATEWAY", "BATTERY", "PLACE"]
        print_table(columns, [_row(line) for line in lines])
        if found["next"]:
            click.echo(
                f"\n{len(lines):,} of {found['total']:,}. For more, add --after {plain(found['next'])}"
            )


def _row(line: dict[str, Any]) -> list[str]:
    since = _moment(line["state_since"]) if "state_since" in line else "-"
    hints = [line.get("gateway", "-"), describe_battery(line) or "-"]
    return [line["array"], _state(line), since, _moment(line.get("last_heard")), *hints, _place(line)]


def _show(line: dict[str, Any]) -> None:
    rows = [["State", _state(line)], ["Last heard", _moment(line.get("last_heard"))], ["Place", _place(line)]]
    if "state_since" in line:
        rows.insert(1, ["Since", _moment(line["state_since"])])
    rows += [
        ["Gateway", plain(line.get("gateway", "not known"))],
        ["Battery", describe_battery(line) or "not known"],
    ]
    if "clock_offset_s" in line:
        rows.append(
            ["Clock", f"{line['clock_offset_s']:+.3f} s, drifting {line['clock_drift_ppm']:+.1f} ppm"]
        )
    for tie in line.get("ties", ()):
        remark = f", set aside: {tie['rejected']}" if "rejected" in tie else ""
        rows.append(["Tie", f"{tie['lat']:.5f}, {tie['lon']:.5f}{remark}"])
    for change in line.get("changes", ()):
        units = {"moved_m": "m", "turned_deg": "degrees", "step_s": "s"}
        sizes = "".join(f" by {change[name]:g} {unit}" for name, unit in units.items() if name in change)
        rows.append(["Change", f"{_moment(change['time'])} {change['what'].replace('_', ' ')}{sizes}"])
    print_table(["Array", plain(line["array"])], rows)


def _state(line: dict[str, Any]) -> str:
    causes = ", ".join(line[name].replace("_", " ") for name in ("reason", "refusal") if name in line)
    return f"{line['state']} ({causes})" if causes not in ("", line["state"]) else str(line["state"])


def _moment(time_s: float | None) -> str:
    return "never" if time_s is None else format_time(time_s)[: -len(".000Z")] + "Z"


def _place(line: dict[str, Any]) -> str:
    if "x" not in line and "lat" not in line:
        return "not known"
    where = "{lat:.5f}, {lon:.5f}" if "lat" in line else "x {x:.0f} m, y {y:.0f} m in {frame}"
    doubt = describe_move(line) or f"within {line['ellipse']['semi_major_m']:.0f} m"
    return f"{where.format(**line)}, {doubt}" + ", by its tie" * ("at_tie" in line)
