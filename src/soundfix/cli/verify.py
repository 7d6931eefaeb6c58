"""`soundfix verify`: check an evidence file, with no service and no network."""

import math
import re
import sys
from pathlib import Path

import click
import numpy as np

from soundfix.cli.remote import print_table
from soundfix.evidence import document
from soundfix.evidence.record import Fix
from soundfix.evidence.solve import solve_again
from soundfix.formats.text import plain
from soundfix.model.calibration import Frame
from soundfix.model.cautions import cautions_of
from soundfix.model.errors import InputError
from soundfix.model.location import SIGMAS_95, Location
from soundfix.site.epochs.epoch import geolocate
from soundfix.site.feed.incidents import Incident, summarise

NOT_REPRODUCED = 3


@click.command()
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--key", help="The site's published key: 64 digits, from `soundfix evidence --show-key`.")
def verify(file: Path, key: str | None) -> None:
    """Check an evidence file's signature, and solve its positions again from the file alone.

    Exits with 1 if the file was altered or has another key, and with 3 if the incident's position is not
    reproduced within its ellipse.
    """
    if key is not None and not re.fullmatch("[0-9a-f]{64}", key := "".join(key.lower().split())):
        raise click.UsageError("--key takes the 64 digits that `soundfix evidence --show-key` prints")
    evidence, signer = document.read(file.read_bytes())
    if key not in (None, signer):
        raise InputError(f"the file was not signed with that key, but with {signer}")
    click.echo(f"The file is unaltered since it was signed with the key {signer}.")
    click.echo(
        "That is the key that you gave."
        if key
        else "WHOSE KEY THAT IS HAS NOT BEEN CHECKED, and anyone can make one: give the site's with --key."
    )
    fixes = [fix for sound in evidence.sounds for fix in (sound.published, sound.restated) if fix]
    with click.progressbar(fixes, label="Solving", file=sys.stderr, hidden=not sys.stderr.isatty()) as each:
        solved = {id(fix): solve_again(fix) for fix in each}
    rows = [
        [fix.line.event, fix.epoch, len(fix.observations), *_compare(fix.line, solved[id(fix)], fix)]
        for fix in fixes
    ]
    print_table(["SOUND", "EPOCH", "REPORTS", "SOLVED AGAIN", "FROM THE GIVEN POSITION", "ITS ELLIPSE"], rows)
    incident, standing = evidence.incident, evidence.standing()
    name = plain(f"Incident {incident.incident}")
    if incident.ellipse is None:
        click.echo(plain(f"{name} is {incident.status}, so it has no position to reproduce."))
        return
    if warning := evidence.missing_reports():
        click.echo(f"WARNING, reports missing: {warning}")
    standing = [fix for fix in standing if fix.line.frame == incident.frame]
    if not (lines := [line for fix in standing if (line := solved[id(fix)])]):
        click.echo(f"{name} is NOT reproduced: the file has too few calibrated reports to solve it.")
        sys.exit(NOT_REPRODUCED)
    place, apart, side = _compare(incident, summarise(lines), standing[0])
    reach = f"95% ellipse of ±{incident.ellipse.semi_major_m:.1f} m"
    click.echo(f"{name} is solved again at {place}: {apart} from its given position, {side} its {reach}.")
    for caution in cautions_of(incident):
        click.echo(f"WARNING, {caution.brief}: {caution.meaning}")
    if side != "inside":
        sys.exit(NOT_REPRODUCED)


def _compare(
    given: Location | Incident, solved: Location | Incident | None, fix: Fix
) -> tuple[str, str, str]:
    """Return the solved place, its distance from the given one, and on which side of the ellipse it is."""
    if solved is None or given.ellipse is None:
        return "too few reports", "", ""
    x_m, y_m = solved.x or 0.0, solved.y or 0.0
    lat, lon, north_deg = geolocate(Frame("", fix.origin_lat_lon), x_m, y_m)
    offset_m = np.array([x_m - (given.x or 0.0), y_m - (given.y or 0.0)])
    xx, xy, yy = given.ellipse.covariance(north_deg)
    is_inside = offset_m @ np.linalg.solve([[xx, xy], [xy, yy]], offset_m) <= SIGMAS_95**2
    place = f"x {x_m:.1f} m, y {y_m:.1f} m" if lat is None else f"{lat:.6f}, {lon:.6f}"
    return place, f"{math.hypot(*offset_m):.2f} m", "inside" if is_inside else "OUTSIDE"
