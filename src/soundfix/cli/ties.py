"""`soundfix ties`: add, show and remove the phone fixes that put the map on the Earth."""

from statistics import median_low
from typing import Any, BinaryIO

import click
import msgspec

from soundfix.cli.ignored import print_ignored
from soundfix.cli.remote import print_table, with_client
from soundfix.client import Client
from soundfix.formats.text import plain
from soundfix.formats.times import format_time

_NO_ROWS = b"array,lat,lon\n"
_MAX_NAMES = 5  # So many of the arrays that a change touched are named.
_AFTER_CHANGE = {"limit": 100}  # After a change, so many of the newest ties are listed.
_WORKING_S = 60.0  # The largest file takes a busy node this long.


@click.command()
@click.argument("file", type=click.File("rb"), required=False)
@click.option("--moved", is_flag=True, help="With FILE: the arrays were moved since the earlier ties.")
@click.option("--replace", is_flag=True, help="With FILE: remove every tie that is not in it.")
@click.option("--remove", metavar="ARRAY", multiple=True, help="Remove this array's ties; repeat for more.")
@click.option(
    "--undo", is_flag=True, help="Take back this token's last change. Repeat it to go further back."
)
@click.option("--history", is_flag=True, help="List every set of ties that the site has had.")
@click.option("--restore", type=click.IntRange(0), metavar="VERSION", help="Bring back a set of --history.")
@click.option("--clear", is_flag=True, help="Remove every tie, which takes the map off the Earth.")
@with_client("admin", _WORKING_S)
async def ties(
    client: Client,
    file: BinaryIO | None,
    moved: bool,
    replace: bool,
    remove: tuple[str, ...],
    undo: bool,
    history: bool,
    restore: int | None,
    clear: bool,
) -> None:
    """Add the ties of a CSV or GPX FILE, or with no FILE show how each tie is faring.

    The columns are array, lat and lon, and optionally accuracy_m, time, alt_m, heading_deg and moved.
    Every earlier set is kept.
    """
    if sum([file is not None, bool(remove), undo, history, restore is not None, clear]) > 1:
        raise click.UsageError("give only one of FILE, --remove, --undo, --history, --restore and --clear")
    if moved + replace > (file is not None):
        raise click.UsageError("--moved and --replace each need a FILE, and do not go together")
    if history:
        _print_history((await client.call("GET", "/v1/ties/history", {"limit": 0}))["sets"])
        return
    if not (file or remove or undo or clear) and restore is None:
        await _print_states(client)
        return
    version = (await client.call("GET", "/v1/ties", {"limit": 0}))["version"]
    seen = {"if_version": version, **_AFTER_CHANGE}
    if undo:
        stored = await client.call("POST", "/v1/ties/undo", _AFTER_CHANGE, b"{}")
    elif restore is not None:
        wish = msgspec.json.encode({"version": restore, "undo": False})
        stored = await client.call("PUT", "/v1/ties/restore", seen, wish)
    elif remove:
        stored = await client.call("POST", "/v1/ties/remove", _AFTER_CHANGE, await _ties_of(client, remove))
    elif file is None:
        stored = await client.call("PUT", "/v1/ties", {**seen, "empty": "true"}, _NO_ROWS)
    elif replace:
        stored = await client.call("PUT", "/v1/ties", seen, file.read())
    else:
        stored = await client.call(
            "POST", "/v1/ties", {**_AFTER_CHANGE, "moved": str(moved).lower()}, file.read()
        )
    _print_ties(stored, None)
    if file and stored["ties"]:
        _print_place(stored["ties"])
    print_ignored(stored["ignored_columns"])
    _print_change(stored["change"] if stored.get("changed", stored["version"] != version) else None, undo)


async def _ties_of(client: Client, arrays: tuple[str, ...]) -> bytes:
    found = []
    for array in arrays:
        if not (own := (await client.call("GET", "/v1/ties", {"array": array}))["ties"]):
            raise click.ClickException(f"{plain(array)} has no tie")
        found += own
    return msgspec.json.encode({"ties": found})


def _print_place(ties: list[dict[str, Any]]) -> None:
    """A dropped minus sign gives a mirror image of the site, which sounds are slow to show."""
    lat, lon = (median_low(tie[name] for tie in ties) for name in ("lat", "lon"))
    click.echo(
        f"The ties lie {abs(lat):.2f}° {'south' if lat < 0 else 'north'} of the equator and "
        f"{abs(lon):.2f}° {'west' if lon < 0 else 'east'} of Greenwich. "
        "If your site does not, correct their signs or columns, and send the file again.",
        err=True,
    )


def _print_change(change: dict[str, Any] | None, was_undo: bool) -> None:
    if change is None:
        click.echo("Nothing changed.", err=True)
        return
    if added := _names(change, "added"):
        click.echo(f"Added: {added}.", err=True)
    if removed := _names(change, "removed"):
        advice = "" if was_undo else " `soundfix ties --undo` takes that back."
        click.echo(f"Removed or changed: {removed}.{advice}", err=True)


async def _print_states(client: Client) -> None:
    stored = await client.call("GET", "/v1/ties")
    arrays, rest = {}, b""
    async for piece in client.download("/v1/calibration", {"tied": "true"}):
        whole, _, rest = (rest + piece).rpartition(b"\n")
        for line in msgspec.json.Decoder().decode_lines(whole):
            arrays[line["array"]] = {name: line[name] for name in ("ties", "tie_rejected") if name in line}
    _print_ties(stored, arrays)


def _print_ties(stored: dict[str, Any], arrays: dict[str, dict[str, Any]] | None) -> None:
    """`arrays` has the calibration's lines, unless the ties are too new for it."""
    if not stored["ties"]:
        click.echo("There are no ties. Two or more put the map on the Earth.")
        return
    rows, unheard = [], set(stored["unheard"])
    for tie in stored["ties"]:
        if tie["array"] in unheard:
            state = "no array of this name has reported"
        else:
            state = "stored" if arrays is None else _state(tie, arrays.get(tie["array"], {}))
        rows.append([tie["array"], round(tie["lat"], 8), round(tie["lon"], 8), tie["accuracy_m"], state])
    print_table(["ARRAY", "LAT", "LON", "ACCURACY_M", "STATE"], rows)
    if len(rows) < stored["num_ties"]:
        click.echo(f"These are the newest of {stored['num_ties']:,} ties. `soundfix ties` lists them all.")


def _state(tie: dict[str, Any], line: dict[str, Any]) -> str:
    """An epoch of a release up to 0.4.0 has only one cause for all of an array's ties."""
    for judged in line.get("ties", ()):
        if all(judged.get(name) == tie.get(name) for name in ("lat", "lon", "accuracy_m", "time")):
            return f"set aside: {judged['rejected']}" if "rejected" in judged else "in use"
    if "tie_rejected" in line and "ties" not in line:
        return f"set aside: {line['tie_rejected']}"
    return "waiting for the calibration"


def _print_history(sets: list[dict[str, Any]]) -> None:
    rows = [
        [
            each["version"],
            format_time(each["time"]) if each["time"] else "",
            each["by"] or "",
            each["num_ties"],
            _names(each["change"], "added"),
            _names(each["change"], "removed"),
        ]
        for each in sets
    ]
    print_table(["VERSION", "TIME", "BY", "TIES", "ADDED", "REMOVED"], rows)


def _names(change: dict[str, Any], what: str) -> str:
    """Name the arrays whose ties a change has `added`, or `removed`."""
    more = change[f"num_{what}"] - _MAX_NAMES
    return plain(", ".join(change[what][:_MAX_NAMES])) + (f" and {more:,} more" if more > 0 else "")
