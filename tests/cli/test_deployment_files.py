"""The files in deploy/ do what the manual says of them."""

import contextlib
import json
import os
import subprocess
import sys
import urllib.request
from pathlib import Path

import yaml

from soundfix.cluster.ports import Ports, private_ports
from tests.support.web.scripted import Node, wait_for

DEPLOY = Path(__file__).parents[2] / "deploy"


def test_the_container_of_one_node_ends_with_it_and_then_resumes_the_site(tmp_path):
    def is_ready():
        assert container.poll() is None
        with (
            contextlib.suppress(OSError),
            urllib.request.urlopen(f"http://127.0.0.1:{port}/readyz", timeout=5),
        ):
            return True
        return False

    service = yaml.safe_load((DEPLOY / "compose.yml").read_text())["services"]["soundfix"]
    path, tokens = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}", []
    with Ports() as ports:
        port = ports.claim_first("127.0.0.1", private_ports())
        (script,) = service["command"]
        script = (
            script.replace("8401", str(port)).replace("0.0.0.0", "127.0.0.1").replace("/site", str(tmp_path))
        )
        for _ in range(2):
            with subprocess.Popen(
                [*service["entrypoint"], script], env=os.environ | {"PATH": path}
            ) as container:
                try:
                    wait_for(is_ready)
                    assert b"\0node\0" in Path(f"/proc/{container.pid}/cmdline").read_bytes()
                    tokens.append(json.loads((tmp_path / "cluster.json").read_text())["tokens"])
                finally:
                    container.kill()
    assert tokens[0] == tokens[1]


def test_a_counter_that_a_rule_watches_is_there_before_its_first_step(tmp_path):
    with Node(tmp_path) as node:
        metrics = node.ask("GET", "/metrics").body.decode()
    for series in (
        'worker_restarts_total{worker="calibrator"}',
        'worker_restarts_total{worker="core"}',
        'refusals_total{cause="overloaded"}',
        'uplinks_total{outcome="dropped"}',
    ):
        assert f"soundfix_{series} 0.0" in metrics
