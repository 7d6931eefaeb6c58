"""`soundfix plan`: from a boundary to drop points, and what they will give."""

from collections.abc import Iterable
from pathlib import Path

import click
import msgspec
import numpy as np

from soundfix.cli.options import LocalPath
from soundfix.formats.exports import FORMATS, gpx_waypoint
from soundfix.formats.outlines import read_polygons
from soundfix.formats.plans import Plan
from soundfix.model.errors import InputError
from soundfix.plan.ground import Ground, spacing_of
from soundfix.plan.picture import draw_plan
from soundfix.plan.planner import (
    FALSE_ALARMS_A_DAY,
    MIN_ARRAYS,
    Habits,
    airtime_shares,
    fewest_arrays,
    make_plan,
    reports_a_day,
)

_DUTY_CYCLE = 0.01


@click.command()
@click.argument("boundary", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option(
    "--range",
    "range_m",
    required=True,
    type=click.FloatRange(50, 5000),
    help="Metres at which half the arrays hear a shot.",
)
@click.option("--arrays", "num_arrays", type=click.IntRange(MIN_ARRAYS), help="How many there are.")
@click.option(
    "--accuracy",
    "accuracy_m",
    type=click.FloatRange(0),
    help="Or the 95% semi-major axis, in metres, wanted on nine tenths of the ground.",
)
@click.option(
    "--sounds",
    "sounds_per_km2_day",
    type=click.FloatRange(0, 1e5, min_open=True),
    default=1.5,
    show_default=True,
    help="Loud sounds a km² a day.",
)
@click.option(
    "--heartbeat",
    "heartbeat_s",
    type=click.FloatRange(1, 86_400),
    default=600.0,
    show_default=True,
    help="Seconds between an array's heartbeats.",
)
@click.option(
    "--out",
    type=LocalPath(file_okay=False),
    default="plan",
    show_default=True,
    help="Folder for the plan.",
)
def plan(
    boundary: Path, num_arrays: int | None, accuracy_m: float | None, out: Path, **assumed: float
) -> None:
    """Lay arrays out inside BOUNDARY, which is GeoJSON, KML or KMZ, and forecast what they will give."""
    if not np.isfinite([*assumed.values(), accuracy_m or 0]).all():
        raise click.UsageError("every number must be finite")
    habits = Habits(**assumed)
    try:
        ground = Ground.of([outline for _, outline in read_polygons(boundary.read_bytes())])
    except InputError as error:
        raise InputError(f"{boundary}: {error}") from None
    click.echo(f"The boundary holds {ground.outline_m.area / 1e6:,.1f} km².")
    if num_arrays is None and accuracy_m is not None:
        num_arrays = fewest_arrays(ground, accuracy_m, habits.range_m)
    elif num_arrays is None or accuracy_m is not None:
        raise click.UsageError("give either --arrays or --accuracy")
    made, forecast = make_plan(ground, num_arrays, habits)
    out.mkdir(parents=True, exist_ok=True)
    (out / "plan.json").write_bytes(msgspec.json.encode(made))
    _write_gpx(out / "drops.gpx", ground, made.arrays.items())
    _write_gpx(
        out / "test-sounds.gpx", ground, ((f"test {n}", at) for n, at in enumerate(made.test_sounds, 1))
    )
    draw_plan(ground, made, forecast, out / "forecast.png")
    _describe(made)
    click.echo(f"\nWritten to {out}: drops.gpx, test-sounds.gpx, forecast.png and plan.json.")
    click.echo(f"To try it:  soundfix simulate forest --plan {out / 'plan.json'} --out world")


def _write_gpx(path: Path, ground: Ground, places: Iterable[tuple[str, tuple[float, float]]]) -> None:
    names, points_m = zip(*places, strict=True)
    points = zip(names, ground.degrees(np.array(points_m)).tolist(), strict=True)
    waypoints = "".join(gpx_waypoint(lat, lon, {"name": name}) for name, (lat, lon) in points)
    path.write_text(FORMATS["gpx"].head(()) + waypoints + FORMATS["gpx"].tail, encoding="utf-8")


def _describe(made: Plan) -> None:
    expected, count = made.expected, len(made.arrays)
    click.echo(
        f"Drop {count:,} arrays about {spacing_of(made.area_m2, count):,.0f} m apart, "
        "and take a phone fix of each."
    )
    click.echo(f"Then make {len(made.test_sounds):,} test sounds.\n")
    click.echo(
        f"Four or more arrays will report {expected.located_share:.1%} of shots. "
        f"Gaps are {expected.gap_share:.1%} of the ground."
    )
    for part, size_m in (
        ("Half", expected.median_semi_major_m),
        ("Nine tenths", expected.most_semi_major_m),
    ):
        click.echo(f"{part} of the ground: " + (f"95% within {size_m:.0f} m." if size_m else "not covered."))
    click.echo(
        f"\nEach array sends about {reports_a_day(made):,.0f} reports a day, "
        f"if {FALSE_ALARMS_A_DAY:g} are false alarms. By LoRaWAN:"
    )
    for factor, share in airtime_shares(made).items():
        verdict = "" if share <= _DUTY_CYCLE else ", which is over Europe's limit of 1%"
        click.echo(
            f"  at SF{factor} it is on the air for {86_400 * share:,.0f} s a day, "
            f"or {share:.2%} of the time{verdict}"
        )
