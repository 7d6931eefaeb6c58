"""`soundfix ties`: set and show the phone fixes that put the map on the Earth."""

from typing import Any, BinaryIO

import click
import msgspec

from soundfix.cli.remote import plain, print_table, with_client
from soundfix.client import Client
from soundfix.formats.times import format_time

_NO_ROWS = b"array,lat,lon,accuracy_m\n"
_MAX_NAMES = 5  # of the arrays that a change touched


@click.command()
@click.argument("file", type=click.File("rb"), required=False)
@click.option("--undo", is_flag=True, help="Take back the last change. Repeat it to go further back.")
@click.option("--history", is_flag=True, help="List every set of ties that the site has had.")
@click.option("--restore", type=click.IntRange(0), metavar="VERSION", help="Bring back a set of --history.")
@click.option("--clear", is_flag=True, help="Remove every tie, which takes the map off the Earth.")
@with_client("admin")
async def ties(
    client: Client, file: BinaryIO | None, undo: bool, history: bool, restore: int | None, clear: bool
) -> None:
    """Replace the ties with those of a CSV FILE, or with no FILE show how each is faring.

    The columns are array, lat, lon and accuracy_m, and optionally time, alt_m and heading_deg.
    Every earlier set is kept.
    """
    if sum([file is not None, undo, history, restore is not None, clear]) > 1:
        raise click.UsageError("give only one of FILE, --undo, --history, --restore and --clear")
    if history:
        _print_history((await client.call("GET", "/v1/ties/history"))["sets"])
        return
    before = stored = await client.call("GET", "/v1/ties")
    seen = {"if_version": before["version"]}
    if undo and (restore := before["undo"]) is None:
        raise click.ClickException("there is no earlier set of ties to go back to")
    if restore is not None:
        wish = {"version": restore} if undo else {"version": restore, "undo": False}
        stored = await client.call("PUT", "/v1/ties/restore", seen, msgspec.json.encode(wish))
    elif clear:
        stored = await client.call("PUT", "/v1/ties", {**seen, "empty": "true"}, _NO_ROWS)
    elif file:
        stored = await client.call("PUT", "/v1/ties", seen, file.read())
    if stored["ties"]:
        await _print_ties(client, stored, just_stored=stored is not before)
    else:
        click.echo("There are no ties. Two or more put the map on the Earth.")
    if not undo and (gone := _lacking(before, stored)):
        click.echo(f"Removed or changed: {gone}. `soundfix ties --undo` takes that back.", err=True)


async def _print_ties(client: Client, stored: dict[str, Any], just_stored: bool) -> None:
    calibration = b"".join([piece async for piece in client.download("/v1/calibration")])
    arrays = {line["array"]: line for line in msgspec.json.Decoder().decode_lines(calibration)}
    rows = []
    for tie in stored["ties"]:
        if tie["array"] in stored["unheard"]:
            state = "no array of this name has reported"
        elif just_stored:
            state = "stored"
        else:
            state = _state(tie, arrays.get(tie["array"], {}))
        rows.append([tie["array"], tie["lat"], tie["lon"], tie["accuracy_m"], state])
    print_table(["ARRAY", "LAT", "LON", "ACCURACY_M", "STATE"], rows)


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
            new["version"],
            format_time(new["time"]) if new["time"] else "",
            new["by"] or "",
            len(new["ties"]),
            _lacking(new, old),
            _lacking(old, new),
        ]
        for new, old in zip(sets, [*sets[1:], {"ties": []}], strict=True)
    ]
    print_table(["VERSION", "TIME", "BY", "TIES", "ADDED", "REMOVED"], rows)


def _lacking(one: dict[str, Any], other: dict[str, Any]) -> str:
    """Name the arrays whose ties are in one set and not in the other."""
    others = {tuple(tie.values()) for tie in other["ties"]}
    names = [tie["array"] for tie in one["ties"] if tuple(tie.values()) not in others]
    more = f" and {len(names) - _MAX_NAMES} more" if len(names) > _MAX_NAMES else ""
    return plain(", ".join(names[:_MAX_NAMES])) + more
