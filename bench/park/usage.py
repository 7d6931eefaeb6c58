"""The CPU time and memory of one node's processes, by role."""

import contextlib
import json
import time
from collections import Counter
from itertools import pairwise

import psutil

EVERY_S = 2.0
WINDOW_S = 60.0
ROLES = {"core_process": "core", "calibrator_process": "calibrator", "etcd": "etcd"}


def processes_of(process, role):
    yield role, process
    for child in process.children():
        command = " ".join(child.cmdline())
        named = [name for word, name in ROLES.items() if word in command]
        yield from processes_of(child, named[0] if named else f"{role.removesuffix('+')}+")


def sample(pid, path):
    """Write a line now and then: the CPU seconds so far, and the largest process, of each role."""
    node, used_s = psutil.Process(pid), {}
    with path.open("a", buffering=1) as file:
        while node.is_running() and node.status() != psutil.STATUS_ZOMBIE:
            cpu_s, memory_mb = Counter(), Counter()
            with contextlib.suppress(psutil.Error):
                for role, process in processes_of(node, "node"):
                    used_s[role, process] = sum(process.cpu_times()[:2])
                    memory_mb |= Counter({role: process.memory_info().rss >> 20})
            for (role, _), seconds in used_s.items():
                cpu_s[role] += seconds
            times = psutil.cpu_times()
            cpu_s["machine"] = sum(times) - times.idle - times.iowait
            print(json.dumps({"time": time.time(), "cpu_s": cpu_s, "memory_mb": memory_mb}), file=file)
            time.sleep(EVERY_S)


def summarise(path):
    """Print, for each window, the cores busy and the largest process. A `+` marks a role's workers."""
    samples = [json.loads(line) for line in path.read_text().splitlines()]
    marks = [*samples[: -1 : round(WINDOW_S / EVERY_S)], samples[-1]]
    for role in samples[-1]["cpu_s"]:
        busy = [
            (after["cpu_s"].get(role, 0) - before["cpu_s"].get(role, 0)) / (after["time"] - before["time"])
            for before, after in pairwise(marks)
        ]
        largest_mb = max(each["memory_mb"].get(role, 0) for each in samples)
        print(f"{role:12}{largest_mb:5} MB {samples[-1]['cpu_s'][role]:6.0f} s", *(f"{n:.2f}" for n in busy))
        print(f"{'':12}MB:", *(each["memory_mb"].get(role, 0) for each in marks[1:]))
