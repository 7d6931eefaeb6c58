"""With this folder on PYTHONPATH, each core writes how it fares to a file in the folder CORE_TRACES.

Each second has a line with the core's lag, its CPU time and its wait for a processor. Each long step has one
with the stacks that were seen during it. `python -m bench.core_trace FOLDER` sums the files up.
"""

import json
import os
import sys
import threading
import time
from collections import Counter
from importlib.machinery import PathFinder
from pathlib import Path

LONG_S, LOOK_S = 0.15, 0.04


class Trace:
    """One process's."""

    def __init__(self, folder):
        Path(folder).mkdir(parents=True, exist_ok=True)
        self._file = Path(folder, f"{os.uname().nodename}-{os.getpid()}.trace").open("a", buffering=1)  # noqa: SIM115
        self._step, self._stacks, self._second, self._num_reports = None, Counter(), 0, 0
        threading.Thread(target=self._watch, daemon=True).start()

    def call(self, method, site, *arguments, **named):
        began_s, cpu_s = time.time(), time.thread_time()
        self._step, self._stacks = (threading.get_ident(), began_s), Counter()
        self._num_reports += len(arguments[0]) if method.__name__ == "receive" else 0
        result = method(site, *arguments, **named)
        self._step, took_s = None, time.time() - began_s
        if took_s > LONG_S or method.__name__ in ("__init__", "lead", "stand_by", "assign"):
            cpu_s, stacks = time.thread_time() - cpu_s, self._stacks.most_common(4)
            self._write(site, call=method.__name__, took_s=took_s, cpu_s=cpu_s, stacks=stacks)
        if method.__name__ == "decide" and int(began_s) != self._second:
            self._second, now_s = int(began_s), arguments[0] + took_s
            waited_s = int(Path("/proc/self/schedstat").read_text().split()[1]) / 1e9
            self._write(
                site,
                lag_s=now_s - site._tracks.reached_s(site._time.now_s or now_s),
                all_cpu_s=time.process_time(),
                waited_s=waited_s,
                reports=self._num_reports,
                arrays=len(site._roster.arrays),
                events=len(site._published.events),
                mb=int(Path("/proc/self/statm").read_text().split()[1]) // 256,
            )
        return result

    def _write(self, site, **fields):
        role = "holder" if site._leader else "cold" if site.is_cold else "standby"
        line = {"time_s": time.time(), "node": os.getpgrp(), "part": site.ground.part, "role": role} | fields
        print(json.dumps(line), file=self._file)

    def _watch(self):
        while True:
            time.sleep(LOOK_S)
            if (step := self._step) and time.time() > step[1] + LOOK_S:
                frame, names = sys._current_frames().get(step[0]), []
                while frame and "core_process" not in (path := frame.f_code.co_filename):
                    if "/soundfix/" in path:
                        names.append(f"{Path(path).stem}.{frame.f_code.co_name}")
                    frame = frame.f_back
                self._stacks[" ".join(names[::-1][:20])] += 1


def watch(site_class, folder):
    traces = {}

    def wrap(method):
        def traced(*arguments, **named):
            trace = traces.get(pid := os.getpid()) or traces.setdefault(pid, Trace(folder))
            if trace._step:
                return method(*arguments, **named)
            return trace.call(method, *arguments, **named)

        setattr(site_class, method.__name__, traced)

    for name in ("__init__", "receive", "decide", "lead", "stand_by", "enter", "assign"):
        wrap(getattr(site_class, name))


class Finder:
    """Waits for the import of the core's module, in whichever process that comes."""

    def find_spec(self, name, path, target=None):
        if name != "soundfix.site.site":
            return None
        spec = PathFinder.find_spec(name, path)
        execute = spec.loader.exec_module
        spec.loader.exec_module = lambda module: (
            execute(module) or watch(module.Site, os.environ["CORE_TRACES"])
        )
        return spec


if "CORE_TRACES" in os.environ:
    sys.meta_path.insert(0, Finder())
