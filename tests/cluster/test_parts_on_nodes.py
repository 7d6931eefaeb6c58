"""Real nodes cut a site into parts, and lose the machines that hold them. Speed is not judged."""

import json
import subprocess
import sys

from tests.support.cluster.sites import ENVIRONMENT


def test_a_site_in_parts_stays_right_while_their_holders_are_paused_and_killed(tmp_path):
    size = ["--nodes=3", "--arrays=1000", "--part-hz=300", "--players=1"]
    script = ["--lead=15", "--settle=20", "--calm=8", "--every=14", "pause:holder", "kill:leader"]
    command = [sys.executable, "-m", "bench.seats", tmp_path / "run", *size, *script]
    said = subprocess.run(command, env=ENVIRONMENT, check=True, stdout=subprocess.PIPE, text=True).stdout
    figures = json.loads((tmp_path / "run/record/figures.json").read_text())
    assert "sent, 0 not stored, 0 twice" in said and ", 0 repeated or out of order" in said
    assert figures["order.breaches"] == 0
    assert figures["recall.four"] >= 0.995 and figures["twins.ever"] <= 0.01 and figures["misses.all"] <= 0.05
