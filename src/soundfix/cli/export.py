"""`soundfix export`: history as a file."""

import contextlib
import shutil
import stat
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import IO

import click

from soundfix.cli.options import LocalPath
from soundfix.cli.remote import filter_options, with_client
from soundfix.cli.waiting import waiting
from soundfix.client import Client
from soundfix.store.disk import OWNER_ONLY, replacing

_FORMATS = ("geojson", "gpx", "csv")
_FORMAT_BY_SUFFIX = {f".{name}": name for name in _FORMATS} | {".json": "geojson", "": "csv"}
_AREA = ("bbox", "frame")
_OF_SOUNDS = ("since", "until", "kind", *_AREA)
_FILTERS = {
    "incidents": (*_OF_SOUNDS, "verdict"),
    "events": _OF_SOUNDS,
    "arrays": ("state", "gateway", *_AREA),
    "reports": ("since", "until", *_AREA),
    "calibration": _AREA,
}
_STANDARD_OUTPUT = Path("-")
_ANYBODY = 0o666  # less the umask
# A node sends nothing until it has found a whole page, at low priority and maybe in years of history.
_PAGE_S = 120.0


@click.command()
@click.argument("what", type=click.Choice(list(_FILTERS)))
@click.option(
    "--out",
    type=LocalPath(dir_okay=False, allow_dash=True),
    default=_STANDARD_OUTPUT,
    help="The file. By default, standard output.",
)
@click.option("--format", "form", type=click.Choice(_FORMATS), help="By default the file's suffix, or csv.")
@click.option(
    "--since", help="A date in the site's time zone, ISO 8601 such as 2027-01-04T18:00Z, or Unix seconds."
)
@click.option("--until", help="Likewise, and not included.")
@click.option("--state", help="Only arrays in these states, such as silent,suspect.")
@click.option("--gateway", help="Only the arrays of this gateway.")
@click.option("--verdict", help="Only incidents with these verdicts: confirmed, false, seen or none.")
@filter_options
@with_client("admin", _PAGE_S)
async def export(client: Client, what: str, out: Path, form: str | None, **query: str | None) -> None:
    """Save incidents, events or arrays as GeoJSON, GPX or CSV, or reports or the calibration as JSON Lines.

    A viewer token is enough for incidents and events. The others show where the arrays are, so only
    you can read their files.
    """
    suffix = out.suffix.lower()
    if given := [name for name, value in query.items() if value and name not in _FILTERS[what]]:
        raise click.UsageError(f"--{given[0]} does not apply to {what}")
    shows_arrays = what not in ("incidents", "events")
    if what not in ("reports", "calibration"):
        if not form and suffix not in _FORMAT_BY_SUFFIX:
            raise click.UsageError(f"{what} cannot be saved as {suffix}: use .csv, .gpx or .geojson")
        query["format"] = form or _FORMAT_BY_SUFFIX[suffix]
    elif suffix in (".csv", ".gpx", ".geojson"):
        raise click.UsageError(f"{what} cannot be saved as {suffix}: use .jsonl")
    elif form:
        raise click.UsageError(f"--format does not apply to {what}")
    # A download that is cut short leaves no file that could pass for the whole.
    with (
        whole_or_nothing(out, shows_arrays) as file,
        waiting(lambda: f"Saving {what}: {file.tell() / 1e6:.1f} MB"),
    ):
        async for piece in client.download(f"/v1/{what}", query):
            file.write(piece)


@contextlib.contextmanager
def whole_or_nothing(out: Path, is_private: bool) -> Iterator[IO[bytes]]:
    """Give a file whose content reaches `out` only once all of it is written."""
    if out == _STANDARD_OUTPUT or (out.exists() and not out.is_file()):
        with tempfile.TemporaryFile() as whole:
            yield whole
            whole.seek(0)
            with click.open_file(str(out), "wb") as stream:
                shutil.copyfileobj(whole, stream)
    else:
        usual = stat.S_IMODE(out.stat().st_mode) if out.exists() else _ANYBODY
        with replacing(out.resolve(), OWNER_ONLY if is_private else usual) as file:
            yield file
