"""A whole site for tests, run by `soundfix up` and called over HTTP."""

import contextlib
import json
import os
import select
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

from bench.ports import lay_out
from bench.replicas import tools_path
from soundfix.cluster.files.settings import has_nodes
from tests.support.cluster.logs import DEADLINE_S

ENVIRONMENT = {**os.environ, "PATH": tools_path()}
START_DEADLINE_S = 900  # A first start also compiles.
LOOPBACK_ONLY = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def eventually(attempt):
    """Returns the first true result. A refused or failed request counts as false."""
    deadline_s = time.monotonic() + DEADLINE_S
    while True:
        with contextlib.suppress(OSError):
            if result := attempt():
                return result
        assert time.monotonic() < deadline_s
        time.sleep(0.05)


def group_is_gone(pid):
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            state, _, group, *_ = stat.read_text().rpartition(")")[2].split()
            if int(group) == pid and state != "Z":
                return False
    return True


class Site:
    def __init__(self, folder):
        self.folder = folder
        self.sent = set()
        self.processes = []

    def up(self, *options):
        if not has_nodes(self.folder):
            lay_out(self.folder, int(options[options.index("--nodes") + 1]) if "--nodes" in options else 1)
        self.up_on_any_ports(*options)

    def up_on_any_ports(self, *options):
        command = [sys.executable, "-m", "soundfix", "up", "--dir", str(self.folder), *options]
        self.launcher = self.start(command, stdout=subprocess.PIPE)
        output = select.poll()  # Unlike `select.select`, it takes descriptors past 1,023.
        output.register(self.launcher.stdout, select.POLLIN)
        assert output.poll(1000 * START_DEADLINE_S), "the site did not start"
        assert b"is ready" in self.launcher.stdout.readline()
        cluster = json.loads((self.folder / "cluster.json").read_text())
        self.nodes, self.tokens = cluster["nodes"], cluster["tokens"]

    def down(self):
        self.launcher.terminate()
        self.launcher.wait()

    def start(self, command, **options):
        self.processes.append(subprocess.Popen(command, env=ENVIRONMENT, start_new_session=True, **options))
        return self.processes[-1]

    def kill(self, node):
        os.killpg(node["pid"], signal.SIGKILL)
        eventually(lambda: group_is_gone(node["pid"]))

    def restart(self, *nodes):
        for node in nodes:
            node["pid"] = self.start(node["command"]).pid
        for node in nodes:
            eventually(lambda node=node: self.call(node, "/readyz", "viewer"))

    def call(self, node, path, role, body=None, method=None):
        request = urllib.request.Request(
            node["url"] + path, body, {"Authorization": f"Bearer {self.tokens[role]}"}, method=method
        )
        with LOOPBACK_ONLY.open(request, timeout=10) as response:
            return response.read()

    def why_not_ready(self, node):
        try:
            self.call(node, "/readyz", "viewer")
        except urllib.error.HTTPError as refusal:
            with refusal:
                return refusal.read().decode()
        return ""

    def report(self, node):
        seq = len(self.sent)
        report = {
            "array": "a1",
            "boot": 1,
            "seq": seq,
            "time": time.time(),
            "reliability": 0,
            "kind": "other",
        }
        answer = eventually(lambda: self.call(node, "/v1/reports", "device", json.dumps(report).encode()))
        assert json.loads(answer)["accepted"] == 1
        self.sent.add(seq)

    def assert_every_report_is_kept_once(self):
        for node in self.nodes:
            lines = eventually(lambda node=node: self.call(node, "/v1/reports", "admin")).splitlines()
            assert sorted(json.loads(line)["seq"] for line in lines) == sorted(self.sent)
