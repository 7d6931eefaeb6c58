"""Shows whether a running site's memory, open files and etcd disk level off.

python -m bench.promises.growth sample SITE FILE     until the site ends
python -m bench.promises.growth summarise FILE

SITE is the `site` folder of a record that `bench.promises.local` is making. Let its faults spare one node,
since a process that is started again shows no leak.
"""

import argparse
import contextlib
import json
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import psutil

from bench.promises.site import Site
from bench.promises.usage import kind_of, processes, size_mb

_EVERY_S = 10.0
_ENDED_AFTER_S = 120.0  # with no node running
_MB = 2**20
_SPANS = 8  # columns of the summary


def sample(site: Site, path: Path) -> None:
    seen_s = time.time()
    while time.time() < seen_s + _ENDED_AFTER_S:
        for name in site.names:
            figures: dict[str, float] = defaultdict(float)
            for place, process in enumerate(processes(site.folder / f"{name}.pid")):
                with contextlib.suppress(psutil.Error):
                    kind = kind_of(process) if place else "node"
                    memory = process.memory_info()
                    # Mapped files count as resident, but the system takes them back when it needs to.
                    figures[f"{kind} MB"] += (memory.rss - memory.shared) / _MB
                    figures[f"{kind} files"] += process.num_fds()
                    figures[f"{kind} threads"] += process.num_threads()
                    figures["processes"] += 1
            if figures:
                seen_s = time.time()
                figures["etcd disk MB"] = size_mb(site.folder / site.settings[name]["dir"] / "etcd")
                with path.open("a") as file:
                    print(json.dumps({"node": name, "time_s": seen_s, "figures": figures}), file=file)
        time.sleep(_EVERY_S)


def summarise(path: Path) -> None:
    samples = [json.loads(line) for line in path.read_text().splitlines()]
    start_s, length_s = samples[0]["time_s"], samples[-1]["time_s"] - samples[0]["time_s"]
    series = defaultdict(list)
    for each in samples:
        for figure, value in each["figures"].items():
            series[each["node"], figure].append((each["time_s"] - start_s, value))
    ends = "".join(f"{(span + 1) * length_s / _SPANS / 60:7.0f}" for span in range(_SPANS))
    print(f"{'Median up to minute':24}{ends}   an hour, in the second half")
    for (node, figure), points in sorted(series.items()):
        times_s, values = np.array(points).T
        spans = np.minimum(times_s * _SPANS // length_s, _SPANS - 1)
        medians = [np.median(values[spans == span]) if span in spans else np.nan for span in range(_SPANS)]
        late = times_s > length_s / 2
        slope = np.polyfit(times_s[late] / 3600, values[late], 1)[0] if late.sum() > 1 else np.nan
        print(f"{node:4}{figure:20}{''.join(f'{median:7.0f}' for median in medians)}{slope:+10.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    sampling = commands.add_parser("sample")
    sampling.add_argument("site", type=Path)
    for command in (sampling, commands.add_parser("summarise")):
        command.add_argument("file", type=Path)
    args = parser.parse_args()
    if args.command == "sample":
        sample(Site.load(args.site), args.file)
    else:
        summarise(args.file)


if __name__ == "__main__":
    main()
