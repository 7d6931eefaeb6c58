"""Notes how busy a server is, and what its node's processes and files take.

python -m bench.promises.usage SITE NAME RECORD    on each server, until it is ended
"""

import argparse
import contextlib
import os
import time
from pathlib import Path

import numpy as np
import psutil

from bench.promises import record
from bench.promises.site import Site

_EVERY_S = 5.0
_MB = 2**20


def processes(pid_file: Path) -> list[psutil.Process]:
    """The node first, and then its etcd member and its workers."""
    with contextlib.suppress(OSError, ValueError, psutil.Error):
        node = psutil.Process(int(pid_file.read_text()))
        return [node, *node.children(recursive=True)]
    return []


def kind_of(child: psutil.Process) -> str:
    if child.name() == "etcd":
        return "etcd"
    return "core" if "core_process" in " ".join(child.cmdline()) else "background"


def size_mb(folder: Path) -> float:
    with contextlib.suppress(OSError):  # a fault may wipe it meanwhile
        return sum(path.stat().st_size for path in folder.rglob("*")) / _MB
    return 0.0


def watch(site: Site, name: str, folder: Path) -> None:
    spent_s: dict[psutil.Process, float] = {}
    own_cores = sorted(os.sched_getaffinity(0))
    psutil.cpu_percent(percpu=True)
    while True:
        time.sleep(_EVERY_S)
        log_mb = size_mb(site.folder / site.settings[name]["dir"] / "etcd")
        busy = np.take(psutil.cpu_percent(percpu=True), own_cores).mean() / 100
        usage = record.Usage(name, time.time(), float(busy), log_mb, cores={}, largest_mb=0.0)
        before_s, spent_s = spent_s, {}
        for place, process in enumerate(processes(site.folder / f"{name}.pid")):
            with contextlib.suppress(psutil.Error):
                spent_s[process] = sum(process.cpu_times()[:2])
                cores = (spent_s[process] - before_s.get(process, spent_s[process])) / _EVERY_S
                kind = kind_of(process) if place else "node"
                usage.cores[kind] = usage.cores.get(kind, 0.0) + cores
                usage.largest_mb = max(usage.largest_mb, process.memory_info().rss / _MB)
        record.append(folder, usage)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("site", type=Path)
    parser.add_argument("node")
    parser.add_argument("record", type=Path, help="add its usage.jsonl to the recorder's afterwards")
    args = parser.parse_args()
    watch(Site.load(args.site), args.node, args.record)


if __name__ == "__main__":
    main()
