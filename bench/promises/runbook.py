"""Follows the runbook under load: nodes are added and removed, and the site is backed up and restored.

python -m bench.promises.runbook RECORD fernmoor --backlog 480 --duration 420 --clients 40
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from bench.ports import ports_for_a_site
from bench.promises import check, record
from bench.promises.faults import Machine
from bench.promises.local import site_running
from bench.promises.recorder import Load, add_load_arguments, record_run
from bench.promises.safety import keys_in
from bench.promises.site import Site

_READY_S = 300.0  # a first start compiles
_REST_S = 5.0
_PORTS = ("port", "peer_port", "etcd_port", "etcd_peer_port")
_FIRST_NODES = ["n1", "n2", "n3"]
_MOST_NODES = 6
_FRESH_REPORTS = 5000


def _soundfix(*arguments: object) -> None:
    subprocess.run(
        [sys.executable, "-m", "soundfix", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL
    )


def _open(site: Site, node: str, path: str, body: bytes | None = None):
    request = urllib.request.Request(site.urls[node] + path, body, site.bearer("admin"))
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=_READY_S)


def _lines(site: Site, node: str, after: int | str) -> Iterator[bytes]:
    """Yield the feed's lines. Raises TimeoutError if it has to wait for too long."""
    deadline_s = time.monotonic() + _READY_S
    with _open(site, node, f"/v1/feed?after={after}") as feed:
        for before, text in itertools.pairwise(feed):
            if before.startswith(b"id: "):
                yield text.removeprefix(b"data: ").rstrip()
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"the feed of {node} stands still")


class Operator:
    """Sets a site up as for separate machines, and changes its nodes as the runbook says."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._settings = folder, folder / "site/soundfix.toml"
        self._machines: dict[str, Machine] = {}
        self._ports = iter(ports_for_a_site())
        self._first_text = "".join(self._table(name, replica=True) for name in _FIRST_NODES)
        self._settings.parent.mkdir(parents=True)
        self._set_further_nodes([], replica=True)

    @contextlib.contextmanager
    def running(self) -> Iterator[Site]:
        try:
            self._start(_FIRST_NODES)
            yield self._site
        finally:
            for machine in self._machines.values():
                machine.kill()

    def add_and_remove_a_node_that_is_no_replica(self) -> None:
        self._set_further_nodes(["w1"], replica=False)
        with self._noted("add", []):
            self._start(["w1"])
        self._restart_in_turn()
        self._compare("w1")
        self._machines["w1"].stop()

    def grow_to_five_replicas(self) -> None:
        self._set_further_nodes(["n4", "n5"], replica=True)
        with self._noted("add", []):
            self._start(["n4", "n5"])
        self._restart_in_turn()
        self._compare("n4")
        self._compare("n5")

    def shrink_to_three_replicas(self) -> None:
        for name in ("n4", "n5"):
            with self._noted("remove", []):
                self._machines[name].stop()
                time.sleep(_REST_S)
                _soundfix("recover", "--settings", self._settings, "--remove", name)
        self._set_further_nodes([], replica=True)
        self._restart_in_turn()

    def _table(self, name: str, replica: bool) -> str:
        table = {"name": name, "dir": name, "host": "127.0.0.1", "replica": replica}
        table |= {key: next(self._ports) for key in _PORTS}
        return "[[nodes]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())

    def _set_further_nodes(self, names: list[str], replica: bool) -> None:
        self._settings.write_text(self._first_text + "".join(self._table(name, replica) for name in names))
        _soundfix("init", self._settings.parent)
        self._site = Site.load(self._settings.parent)

    def _start(self, names: list[str]) -> None:
        for name in names:
            command = [sys.executable, "-m", "soundfix", "node", "--settings", str(self._settings)]
            self._machines[name] = Machine(self._site, name, [*command, "--name", name])
            self._machines[name].start()
        for name in names:
            self._until_ready(name)

    def _restart_in_turn(self) -> None:
        for name in _FIRST_NODES:
            with self._noted("stop", [name]):
                self._machines[name].stop()
                time.sleep(_REST_S)
                self._machines[name].start()
            self._until_ready(name)
            time.sleep(_REST_S)

    def _until_ready(self, name: str) -> None:
        deadline_s = time.monotonic() + _READY_S
        while time.monotonic() < deadline_s:
            with contextlib.suppress(OSError), _open(self._site, name, "/readyz"):
                return
            time.sleep(0.2)
        raise TimeoutError(f"{name} is not ready")

    def _compare(self, name: str) -> None:
        """The recorder knows only the first nodes, so a new one's feed is held against one of theirs."""
        with _open(self._site, name, "/v1/status") as status:
            last = json.load(status)["cursor"]
        feeds = (_lines(self._site, node, 0) for node in (name, _FIRST_NODES[0]))
        for own, other in zip(*feeds, strict=True):
            if own != other:
                raise RuntimeError(f"{name} has another feed")
            if json.loads(own)["cursor"] == last:
                return

    @contextlib.contextmanager
    def _noted(self, kind: str, nodes: list[str]) -> Iterator[None]:
        start_s = time.time()
        yield
        record.append(self._folder, record.Fault(kind, nodes, start_s, time.time()))


def restored_site_breaches(old: record.Record, site: Site, backup_s: float) -> Iterator[str]:
    """`old` is the record of the site that went on after the backup was begun, at `backup_s`."""
    sent = keys_in(old.folder / "world/reports.jsonl")
    taken = (send for send in old.sends if send.status == 200 and send.end_s < backup_s)
    acknowledged = {key for send in taken for key in sent[send.first : send.first + send.count]}
    texts = [
        text for text, line in zip(old.texts, old.lines, strict=True) if line["published"] < backup_s - 1
    ]
    for node in site.names:
        with _open(site, node, "/v1/reports") as reports:
            (site.folder / "reports.jsonl").write_bytes(reports.read())
        if lost := acknowledged.difference(keys_in(site.folder / "reports.jsonl")):
            yield f"{node} lost {len(lost)} reports"
        if list(itertools.islice(_lines(site, node, 0), len(texts))) != texts:
            yield f"{node} has another feed"
        try:
            next(_lines(site, node, old.run.last_cursor))
            yield f"{node} takes a cursor from after the backup"
        except urllib.error.HTTPError as refusal:
            yield from [f"{node} answers a lost cursor with {refusal.code}"] * (refusal.code != 410)
    yield from _new_line_breaches(old, site, json.loads(texts[-1])["cursor"])


def _new_line_breaches(old: record.Record, site: Site, kept_cursor: str) -> Iterator[str]:
    """Send reports that the backup lacks. Their first line must be past all that clients saw before."""
    reports = (old.folder / "world/reports.jsonl").read_bytes().splitlines(keepends=True)
    _open(site, site.names[0], "/v1/reports", b"".join(reports[-_FRESH_REPORTS:])).close()
    seen = {*old.texts}
    line = json.loads(next(text for text in _lines(site, site.names[-1], kept_cursor) if text not in seen))
    revisions = [each["revision"] for each in old.lines if each["event"] == line["event"]]
    for name in ("cursor", "epoch"):
        if int(line[name]) <= int(old.lines[-1][name]):
            yield f"{name} {line[name]} does not jump past {old.lines[-1][name]}"
    if line["revision"] <= max(revisions, default=0):
        yield f"{line['event']} has revision {line['revision']} again"


def try_restores(folder: Path, backup: Path, backup_s: float) -> bool:
    """Restore to one node, and that node's backup to three. Return whether all was well."""
    old, all_well = record.Record(folder), True
    for num_nodes in (1, 3):
        site_folder = folder / f"restored-{num_nodes}/site"
        _soundfix("restore", backup, "--dir", site_folder, "--real", "--no-other-changes")
        with site_running(site_folder, num_nodes) as (site, _):
            backup = site_folder.parent / "backup.soundfix"
            _soundfix("backup", backup, "--dir", site_folder)
            breaches = list(restored_site_breaches(old, site, backup_s))
        print(f"restored to {num_nodes} nodes: {'; '.join(breaches) or 'ok'}", flush=True)
        all_well &= not breaches
    return all_well


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_load_arguments(parser)
    parser.add_argument("--first-step", type=float, default=120.0, help="seconds from the start")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder, load, context = args.record.absolute(), Load.of(args), multiprocessing.get_context("spawn")
    operator = Operator(folder)
    with operator.running() as site, ProcessPoolExecutor(1, context) as pool:
        start_s = load.write_world(folder)
        recording = pool.submit(record_run, site, folder, load, start_s)
        time.sleep(start_s + args.first_step - time.time())
        backup_s = time.time()
        _soundfix("backup", folder / "backup.soundfix", "--dir", site.folder)
        operator.add_and_remove_a_node_that_is_no_replica()
        operator.grow_to_five_replicas()
        operator.shrink_to_three_replicas()
        if time.time() > start_s + load.duration_s:
            sys.exit("the load ended before the runbook did: give a longer --duration")
        recording.result()
    missed = check.report(folder, folder / "site")
    sys.exit(not try_restores(folder, folder / "backup.soundfix", backup_s) or missed)


if __name__ == "__main__":
    main()
