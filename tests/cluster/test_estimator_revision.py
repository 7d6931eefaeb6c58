"""A live node revises a shot's first line by the solution that the estimator puts into an epoch."""

import json
import math
import time

from pyproj import Proj

from tests.support.cluster.sites import eventually

EARTH = Proj(proj="aeqd", lat_0=-2.15, lon_0=34.68, datum="WGS84")
PLACES_M = {f"a{i}{j}": (230.0 * i + 30 * j, 230.0 * j) for i in range(4) for j in range(4)}
SHOTS_M = (290, 310), (600, 520), (100, 100), (650, 90), (150, 600), (420, 200)


def test_later_shots_sharpen_the_line_of_an_earlier_one_from_its_own_reports(site):
    site.up()
    (node,) = site.nodes
    site.kill(node)
    settings = site.folder / "soundfix.toml"
    settings.write_text(settings.read_text().replace("# true_clocks = false", "true_clocks = true"))
    site.restart(node)
    rows = (f"{name},{','.join(map(str, EARTH(*xy, inverse=True)))},20" for name, xy in PLACES_M.items())
    site.call(node, "/v1/ties", "admin", "\n".join(["array,lon,lat,accuracy_m", *rows]).encode(), "PUT")

    def send(reports):
        body = "\n".join(
            json.dumps({"boot": 1, "reliability": 0, "temperature_c": 20} | each) for each in reports
        )
        eventually(lambda: site.call(node, "/v1/reports", "device", body.encode()))

    def line_of(fired_s):
        events = json.loads(site.call(node, "/v1/events", "viewer"))["events"]
        return next(
            (each for each in events if "ellipse" in each and abs(each["time"] - fired_s) < 0.1), None
        )

    def epoch():
        return json.loads(site.call(node, "/v1/status", "viewer"))["epoch"]

    def fire(seq):
        """Return a shot's line, once the map has learned from it."""
        before, fired_s, shot_m = epoch(), time.time() - 2, SHOTS_M[seq]
        same = {"seq": seq, "kind": "gunshot"}
        send(
            same | {"array": name, "time": fired_s + math.dist(xy, shot_m) / 343.2}
            for name, xy in PLACES_M.items()
        )
        line = eventually(lambda: line_of(fired_s))
        eventually(lambda: epoch() > before)
        return line

    def revision_of(first):
        line = line_of(first["time"])
        is_sharper = line["ellipse"]["semi_major_m"] < 0.75 * first["ellipse"]["semi_major_m"]
        return is_sharper and line

    first = fire(0)
    for seq in range(1, len(SHOTS_M)):
        if not revision_of(first):
            fire(seq)
    last = eventually(lambda: revision_of(first))
    assert last["event"] == first["event"] and last["solved_epoch"] > first["solved_epoch"]
    assert (
        last["heard_by"] == first["heard_by"] and math.dist(EARTH(last["lon"], last["lat"]), SHOTS_M[0]) < 2
    )
