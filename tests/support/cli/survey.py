"""A surveyed world, and the commands that replay it."""

import json
import math

import numpy as np
from click.testing import CliRunner
from pyproj import Proj
from scipy.spatial.transform import Rotation

from soundfix.cli.main import main


def run(*arguments):
    result = CliRunner().invoke(main, list(map(str, arguments)))
    assert result.exit_code == 0, result.output
    return result.stdout


def rows(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def surveyed_world(world, *options, directions=True, heading_error_deg=None, wrong_m=0.0):
    """Simulate a world, put its clocks right, and survey it with a phone. The first tie is `wrong_m` out."""
    run("simulate", *options, "--out", world)
    with (world / "true.jsonl").open("w") as file:
        for report, origin in zip(
            rows(world / "reports.jsonl"), rows(world / "truth/origins.jsonl"), strict=True
        ):
            blind = {} if directions else {"doa": None, "reliability": 0}
            print(json.dumps(report | {"time": origin["time"]} | blind), file=file)
    origin = json.loads((world / "truth/world.json").read_text())["origin"]
    earth, rng = (
        Proj(proj="aeqd", lat_0=origin["lat"], lon_0=origin["lon"], datum="WGS84"),
        np.random.default_rng(1),
    )
    lines = ["array,lat,lon,accuracy_m,alt_m,heading_deg"]
    for index, array in enumerate(rows(world / "truth/arrays.jsonl")):
        x_m, y_m, z_m = rng.normal(
            [array["x"] + wrong_m * (index == 0), array["y"], array["z"]], [3.3, 3.3, 6]
        )
        east, north, _ = Rotation.from_quat(array["orientation"], scalar_first=True).apply([1, 0, 0])
        heading = math.degrees(math.atan2(east, north)) + rng.normal(heading_error_deg or 0, 5)
        lon, lat = earth(x_m, y_m, inverse=True)
        lines.append(
            f"{array['array']},{lat},{lon},5,{z_m},{'' if heading_error_deg is None else heading % 360}"
        )
    (world / "survey.csv").write_text("\n".join(lines))
