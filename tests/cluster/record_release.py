"""Records a site of the installed release for `test_released_site.py`. Run it with that release's Python.

python -m tests.cluster.record_release tests/cluster/site-0.6.0

It needs Debian's `libfaketime`, to give the site earlier days, and so segments.
"""

import itertools
import json
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from unittest import mock

from tests.support.cluster.sites import ENVIRONMENT, LOOPBACK_ONLY, Site, eventually

_SOUND_S = 240  # enough for 24 arrays to calibrate
_QUIET_S = 30  # without a new line or epoch, after which the site has settled
_LISTS = ("marks", "reports", "ties/history", "withdrawals", "retired")
# Each of these backups adds to the one before it. The last is made today.
_CHAIN = [f"week{week}/{day}.soundfix" for week in (1, 2) for day in ("monday", "tuesday", "friday")][:-1]


def _soundfix(*arguments):
    subprocess.run([sys.executable, "-m", "soundfix", *map(str, arguments)], check=True)


def _ask(site, path, wish=None, method=None):
    body = None if wish is None else json.dumps(wish).encode()
    return json.loads(site.call(site.nodes[0], path, "admin", body, method))


def _settle(site):
    """Returns the epoch in force and the last cursor, once they have stopped changing."""
    last = None
    while True:
        status = _ask(site, "/v1/status")
        if status["epoch"] and (status["epoch"], status["cursor"]) == last:
            return last
        last = status["epoch"], status["cursor"]
        time.sleep(_QUIET_S)


def _fill(site, world):
    """Gives the site something of each kind that is stored. Returns the secret of a revoked token."""
    (node,) = site.nodes
    start = ["--start", time.time() - _SOUND_S - 5, "--duration", _SOUND_S]
    _soundfix("simulate", "grove", "--arrays", 24, "--seed", 5, *start, "--out", world)
    site.call(node, "/v1/reports", "device", (world / "reports.jsonl").read_bytes())
    _settle(site)
    ties = (world / "ties.csv").read_bytes()
    for csv in (b"".join(ties.splitlines(keepends=True)[:5]), ties):
        site.call(node, "/v1/ties", "admin", csv, "PUT")
    first, second, *_ = (each["incident"] for each in _ask(site, "/v1/incidents")["incidents"])
    for incident, verdict in ((first, "seen"), (first, "confirmed"), (second, "false")):
        _ask(site, f"/v1/incidents/{incident}/mark", {"verdict": verdict, "note": "a note"}, "PUT")
    _ask(site, "/v1/tokens", {"role": "device", "label": "north", "arrays": ["a0001"], "max_unplaced": 9})
    stolen = _ask(site, "/v1/tokens", {"role": "device", "label": "stolen", "arrays": None})
    site.tokens["stolen"] = stolen["token"]
    _report(site, "forged", "stolen")
    site.call(node, f"/v1/tokens/{stolen['id']}", "admin", None, "DELETE")
    _ask(site, "/v1/withdrawals", {"token": stolen["id"], "since": 0})
    _ask(site, "/v1/retired", {"arrays": ["forged"]})
    return site.tokens.pop("stolen")


def _report(site, array, role):
    report = {"array": array, "boot": 1, "seq": 1, "time": time.time(), "reliability": 0, "kind": "other"}
    site.call(site.nodes[0], "/v1/reports", role, json.dumps(report).encode())


def _feed_through(site, cursor):
    headers = {"Authorization": f"Bearer {site.tokens['admin']}"}
    request = urllib.request.Request(site.nodes[0]["url"] + "/v1/feed?after=0", None, headers)
    with LOOPBACK_ONLY.open(request) as feed:
        lines = []
        for line in (line.decode() for line in feed if b'"revision"' in line):
            lines.append(line)
            if f'"cursor":"{cursor}"' in line:
                break
    return lines


def _num_segments(folder):
    return sum(path.suffix != ".parity" for path in folder.glob("*-segments/reports-*"))


def _live_earlier_days(site, kept):
    """Stores one report on each, and makes a backup once the day before has been sealed."""
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    faking = {"DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    for day, name in enumerate(_CHAIN[:-1]):
        shift = f"{day + 1 - len(_CHAIN)}d"
        with mock.patch.dict(ENVIRONMENT, faking, LD_PRELOAD=str(library), FAKETIME=shift):
            site.up()
        try:
            _report(site, "early", "device")
            folder = Path(site.nodes[0]["dir"])
            eventually(lambda day=day, folder=folder: _num_segments(folder) == day)
            since = ["--since", kept / _CHAIN[day - 1]] if day else []
            _soundfix("backup", kept / name, "--dir", site.folder, *since)
        finally:
            site.launcher.terminate()
            site.launcher.communicate()


def record(name):
    with tempfile.TemporaryDirectory() as scratch:
        site, kept = Site(Path(scratch, "site")), Path(scratch, "kept")
        _live_earlier_days(site, kept)
        site.up()
        try:
            revoked = _fill(site, Path(scratch, "world"))
            epoch, cursor = _settle(site)
            epochs = (f"calibration?epoch={each}" for each in (1, epoch))
            paths = [f"/v1/{each}" for each in itertools.chain(epochs, _LISTS)]
            given = {
                "tokens": site.tokens,
                "revoked": revoked,
                "in_force": _ask(site, "/v1/tokens")["tokens"],
                "answers": {path: site.call(site.nodes[0], path, "admin").decode() for path in paths},
                "feed": _feed_through(site, cursor),
            }
            _soundfix("backup", kept / "backup.soundfix", "--dir", site.folder)
            _soundfix("backup", kept / _CHAIN[-1], "--dir", site.folder, "--since", kept / _CHAIN[-2])
            _report(site, "last", "device")
            site.kill(site.nodes[0])
        finally:
            site.launcher.terminate()
            site.launcher.communicate()
        (kept / "given.json").write_text(json.dumps(given))
        shutil.copytree(
            site.nodes[0]["dir"], kept / "n1", ignore=shutil.ignore_patterns("*-shm", "*.progress")
        )
        shutil.make_archive(name, "xztar", kept)


if __name__ == "__main__":
    record(sys.argv[1])
