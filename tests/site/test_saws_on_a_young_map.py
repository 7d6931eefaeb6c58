"""Replays a tied site's first five hours, with four saws and four shots, from an independent generator."""

import json
import tarfile
from pathlib import Path

import numpy as np

from soundfix.cli.main import main
from soundfix.model import earth

LAST_SAW, LAST_SAW_S = (54.292269, -2.392268), 1799169489.0


def test_no_line_of_the_last_saw_is_further_off_than_its_semi_major(tmp_path):
    with tarfile.open(Path(__file__).with_name("saws-on-a-young-map.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    command = ["replay", tmp_path / "reports.jsonl", "--ties", tmp_path / "ties.csv", "--workers=1"]
    main([str(word) for word in (*command, "--out", tmp_path / "out")], standalone_mode=False)
    lines = map(json.loads, (tmp_path / "out" / "locations.jsonl").read_text().splitlines())
    for line in {each["event"]: each for each in lines}.values():
        if line["status"] == "located" and line["kind"] == "chainsaw" and line["time"] > LAST_SAW_S - 5:
            error_m = np.hypot(*earth.projection(LAST_SAW)(line["lon"], line["lat"]))
            assert error_m < line["ellipse"]["semi_major_m"]
