"""The result that an all-knowing service would write, as dictionaries for tests to spoil."""

import json
from dataclasses import dataclass, field

import numpy as np
from scipy.spatial.transform import Rotation

from soundfix.simulator.fleet import row_in_force
from soundfix.simulator.scoring.score import score_result

EPOCH_S = 10.0
WAIT_S = 0.02
# An untied frame has its own heading and origin.
FRAME_FROM_TRUTH = Rotation.from_euler("z", 70, degrees=True)
SHIFT_M = np.array([500.0, -300.0, 12.0])


@dataclass
class Result:
    locations: list = field(default_factory=list)
    calibration: list = field(default_factory=list)
    regions: list = field(default_factory=list)
    steps: list = field(default_factory=list)

    def write(self, folder):
        for name, lines in vars(self).items():
            (folder / f"{name}.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))

    def score(self, world, folder):
        self.write(folder)
        return score_result(world, folder).figures

    def in_order(self):
        self.locations.sort(key=lambda line: line["published"])
        for cursor, line in enumerate(self.locations):
            line["cursor"] = str(cursor)
        return self


def circle(radius_m):
    return {"semi_major_m": radius_m, "semi_minor_m": radius_m, "azimuth_deg": 0.0}


def untied(true_m):
    return dict(zip("xyz", FRAME_FROM_TRUTH.apply(np.array(true_m)) + SHIFT_M, strict=True))


def cite(world, rows):
    return [
        [world.roster.arrays.names[a], b, s]
        for a, b, s in world.reports[["array", "boot", "seq"]][rows].tolist()
    ]


def perfect_result(world, tied=False):
    """Each event is located on its third direct report, and again on its last. Calibration is instant.

    Optional sources are left out, and one that moves is put where it began.
    """
    project = world.header.origin.projection()

    def place(true_m):
        lon, lat = project(true_m[0], true_m[1], inverse=True)
        position = (
            dict(zip("xyz", true_m, strict=True)) | {"lat": lat, "lon": lon} if tied else untied(true_m)
        )
        return {"frame": "f1", "ellipse": circle(5.0)} | position

    result = Result()
    direct = world.first_direct()
    direct = direct[np.argsort(world.origins["event"][direct], kind="stable")]
    by_event = np.split(direct, np.cumsum(world.num_direct())[:-1])
    for number, (event, rows) in enumerate(zip(world.events, by_event, strict=True)):
        for revision, count in enumerate(
            sorted({3, len(rows)}) if len(rows) >= 3 and not event["optional"] else (), 1
        ):
            published = world.reports["received_s"][rows[count - 1]] + WAIT_S
            epoch = 1 + int((published - world.header.start) // EPOCH_S)
            result.locations.append(
                {"event": f"e{number}", "revision": revision, "epoch": epoch, "solved_epoch": epoch}
                | {"status": "located", "delayed": bool(published - event["time_s"] > 2)}
                | {"kind": world.roster.kinds.names[event["kind"]], "time": event["time_s"]}
                | {"published": published, "reports": cite(world, rows[:count])}
                | place(event["position_m"])
            )
    arrays = np.setdiff1d(world.placements["array"], world.namesakes)
    for epoch, published in enumerate(np.arange(world.header.start, world.header.end, EPOCH_S), 1):
        for pose in world.placements[row_in_force(world.placements, arrays, published)]:
            turned = Rotation.from_quat(pose["orientation"].copy(), scalar_first=True)
            result.calibration.append(
                {"epoch": epoch, "published": published, "region": "r1", "state": "calibrated"}
                | {"array": world.roster.arrays.names[pose["array"]]}
                | {
                    "orientation": (turned if tied else FRAME_FROM_TRUTH * turned)
                    .as_quat(scalar_first=True)
                    .tolist()
                }
                | place(pose["position_m"])
            )
    return result.in_order()
