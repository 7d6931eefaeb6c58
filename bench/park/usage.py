"""The CPU time, waits and memory of one node's processes, by role, and how its cores were used."""

import contextlib
import json
import re
import time
from collections import Counter
from itertools import pairwise
from pathlib import Path

import psutil

EVERY_S = 2.0
WINDOW_S = 60.0
ROLE = re.compile(r"(?<=\.)[a-z]+(?=_process)|etcd")  # in a command line, as in roles.core_process
HELPER = re.compile(r"(?<=helper of )[a-z]+")  # All are children of the fork server, whose role is node+.
USES = {
    "computing": ("user",),
    "at_low_priority": ("nice",),
    "in_the_kernel": ("system", "irq", "softirq"),  # mostly sockets and pipes
    "on_disk": ("iowait",),
    "stolen": ("steal",),
    "idle": ("idle",),
}


def processes_of(process, role):
    yield role, process
    for child in process.children():
        with contextlib.suppress(psutil.NoSuchProcess):
            command = " ".join(child.cmdline())
            named, helped = ROLE.search(command), HELPER.search(command)
            owner = helped[0] if helped else role.removesuffix("+")
            yield from processes_of(child, named[0] if named else f"{owner}+")


def queued_s(process):
    """How long its threads have been ready to run, with no core free."""
    threads = Path(f"/proc/{process.pid}/task").glob("*/schedstat")
    total_ns = 0
    for path in threads:
        with contextlib.suppress(OSError):
            total_ns += int(path.read_text().split()[1])
    return total_ns / 1e9


def cores_s(cores):
    times = [each for number, each in enumerate(psutil.cpu_times(percpu=True)) if number in cores]
    return {use: sum(getattr(each, kind) for each in times for kind in kinds) for use, kinds in USES.items()}


def sample(pid, path):
    """Write a line now and then: the CPU seconds so far, and the largest process, of each role."""
    node, used_s, queued, written = psutil.Process(pid), {}, {}, {}
    time.sleep(EVERY_S / 2)  # taskset has confined it by then
    cores = node.cpu_affinity()
    with path.open("a", buffering=1) as file:
        while node.is_running() and node.status() != psutil.STATUS_ZOMBIE:
            cpu_s, memory_mb = Counter(), Counter()
            with contextlib.suppress(psutil.Error):
                for role, process in processes_of(node, "node"):
                    used_s[role, process] = sum(process.cpu_times()[:2])
                    queued[role, process] = queued_s(process)
                    written[process] = process.io_counters().write_bytes
                    memory_mb |= Counter({role: process.memory_info().rss >> 20})
            waited_s = Counter()
            for (role, process), seconds in used_s.items():
                cpu_s[role] += seconds
                waited_s[role] += queued.get((role, process), 0.0)
            times = psutil.cpu_times()
            cpu_s["machine"] = sum(times) - times.idle - times.iowait
            memory_mb["machine"] = psutil.virtual_memory().used >> 20
            line = {"time": time.time(), "cpu_s": cpu_s, "memory_mb": memory_mb}
            line |= {"queued_s": waited_s, "cores_s": cores_s(cores)}
            print(json.dumps(line | {"written": sum(written.values())}), file=file)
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


def account(paths, since_s, until_s, reports_per_s):
    """Print what the nodes together used in this span: by role, and then in all."""
    cores, written_per_s, largest_mb = Counter(), 0.0, 0
    for path in paths:
        samples = [json.loads(line) for line in path.read_text().splitlines()]
        sizes_mb = (mb for each in samples for role, mb in each["memory_mb"].items() if role != "machine")
        largest_mb = max(largest_mb, *sizes_mb)
        first, *_, last = (each for each in samples if since_s <= each["time"] <= until_s)
        span_s = last["time"] - first["time"]
        written_per_s += (last["written"] - first["written"]) / span_s
        for role in last["cpu_s"].keys() - {"machine"}:
            cores[role] += (last["cpu_s"][role] - first["cpu_s"].get(role, 0)) / span_s
    print(f"{reports_per_s:,.0f} reports/s, {written_per_s / 1e6:.1f} MB/s written, largest {largest_mb} MB")
    for role, busy in (*sorted(cores.items()), ("all", cores.total())):
        print(f"{role:12}{busy:6.2f} cores {1e6 * busy / reports_per_s:7.1f} µs a report")


def print_uses(paths, since_s, until_s):
    """Print how each node's cores were used in this span, and each role's cores busy/waiting for one."""
    print(f"{'':4}", *USES)
    for path in paths:
        samples = [json.loads(line) for line in path.read_text().splitlines()]
        first, *_, last = (each for each in samples if since_s <= each["time"] <= until_s)
        used, cpu, queued = (
            {
                name: (seconds - first[key].get(name, 0)) / (last["time"] - first["time"])
                for name, seconds in last[key].items()
            }
            for key in ("cores_s", "cpu_s", "queued_s")
        )
        shares = (f"{used[use] / sum(used.values()):{len(use)}.0%}" for use in USES)
        print(
            f"{path.stem:4}",
            *shares,
            *(f" {role} {cpu[role]:.2f}/{queued[role]:.2f}" for role in sorted(queued)),
        )
