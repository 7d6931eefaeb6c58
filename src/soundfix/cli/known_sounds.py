"""`soundfix test-sounds`: enter, list and remove sounds that were made at a known place and time."""

import csv
import io
from typing import Any, BinaryIO

import click
import msgspec

from soundfix.cli.ignored import print_ignored
from soundfix.cli.remote import print_table, with_client
from soundfix.client import Client
from soundfix.formats.times import format_time, parse_time

_PATH = "/v1/test-sounds"
_SAME_TIME_S = 0.001  # Times are listed to the millisecond.


@click.command("test-sounds")
@click.argument("file", type=click.File("rb"), required=False)
@click.option("--lat", help="The latitude of one sound to enter.")
@click.option("--lon", help="Its longitude.")
@click.option("--accuracy", default="", metavar="METRES", help="The accuracy of that place. Default: 10.")
@click.option("--time", help="When it was made, to about a minute, in ISO 8601 with a zone. Default: now.")
@click.option("--remove", metavar="TIME", multiple=True, help="Remove the one of this time; repeat for more.")
@with_client("admin")
async def test_sounds(
    client: Client,
    file: BinaryIO | None,
    lat: str | None,
    lon: str | None,
    accuracy: str,
    time: str | None,
    remove: tuple[str, ...],
) -> None:
    """Add the test sounds of a CSV or GPX FILE, or the one at --lat and --lon. With neither, list them.

    The columns are lat, lon and time, and optionally accuracy_m, time_accuracy_s and alt_m.
    """
    is_one = bool(lat or lon or accuracy or time)
    if is_one and not (lat and lon):
        raise click.UsageError("a test sound needs both --lat and --lon")
    if (file is not None) + is_one + bool(remove) > 1:
        raise click.UsageError("give only one of FILE, --lat with --lon, and --remove")
    if file:
        stored = await client.call("POST", _PATH, body=file.read())
        print_ignored(stored["ignored_columns"])
    elif is_one:
        time = time or str(round((await client.call("GET", "/v1/status"))["now"]))
        csv.writer(text := io.StringIO()).writerows(
            [("lat", "lon", "accuracy_m", "time"), (lat, lon, accuracy, time)]
        )
        stored = await client.call("POST", _PATH, body=text.getvalue().encode())
    else:
        stored = await client.call("GET", _PATH)
    if remove:
        unwanted = [sound for text in remove for sound in _made_at(stored["test_sounds"], text)]
        stored = await client.call(
            "POST", f"{_PATH}/remove", body=msgspec.json.encode({"test_sounds": unwanted})
        )
        for sound in unwanted:
            click.echo(f"Removed the test sound at {sound['lat']}, {sound['lon']}.", err=True)
    _print_sounds(stored["test_sounds"], await client.call("GET", f"{_PATH}/unused"))


def _made_at(sounds: list[dict[str, Any]], text: str) -> list[dict[str, Any]]:
    time_s = parse_time(text)
    if not (found := [sound for sound in sounds if abs(sound["time"] - time_s) < _SAME_TIME_S]):
        raise click.ClickException(f"no test sound has the time {text!r}: copy it from the list")
    return found


def _print_sounds(sounds: list[dict[str, Any]], judged: dict[str, Any]) -> None:
    words = {str(each["test_sound"]): each["words"] for each in judged["heard"]}
    words |= {str(each["test_sound"]): f"not used: {each['cause']}" for each in judged["unused"]}
    rows = [
        [
            format_time(each["time"]),
            round(each["lat"], 8),
            round(each["lon"], 8),
            each["accuracy_m"],
            words.get(str(each), ""),
        ]
        for each in sounds
    ]
    if rows:
        print_table(["TIME", "LAT", "LON", "ACCURACY_M", "HEARD"], rows)
    else:
        click.echo("There are no test sounds.")
