"""A shot whose time has been corrected is never moved back, and so never stands twice."""

import json
from collections import Counter
from dataclasses import replace

import numpy as np

from bench.gate.worlds import CALM_DAYS, plain_world
from bench.quiet_conditions.worlds import onset_after
from bench.scenarios import SOUNDFIX, call
from bench.second_world.folder import write_world
from bench.second_world.radio import Deliveries

HOUR_S = 3600.0


def test_shots_keep_their_corrected_times_after_the_machine_s_slow_clock_is_put_right(tmp_path):
    world, onset_s = plain_world((), 1), onset_after(CALM_DAYS)
    received_s = world.deliveries.received_s
    received_s = np.where(received_s < onset_s, received_s - HOUR_S, received_s)
    write_world(replace(world, deliveries=Deliveries(world.deliveries.row, received_s)), tmp_path)
    call(
        *SOUNDFIX,
        "replay",
        tmp_path / "reports.jsonl",
        "--ties",
        tmp_path / "ties.csv",
        "--out",
        tmp_path / "out",
    )
    lines = map(json.loads, (tmp_path / "out" / "locations.jsonl").read_text().splitlines())
    times_s, last = {}, {}
    for line in lines:
        last[line["event"]] = line
        if line["status"] == "located":
            times_s.setdefault(line["event"], []).append(line["time"])
    leaps_s = [leap_s for each in times_s.values() for leap_s in np.diff(each) if abs(leap_s) > HOUR_S / 2]
    assert leaps_s and min(leaps_s) > 0
    holders = Counter(tuple(each) for line in last.values() for each in line.get("reports", ()))
    assert max(holders.values()) == 1
