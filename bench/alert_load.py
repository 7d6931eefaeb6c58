"""How fast tools are alerted while a node carries the feed of the largest site.

    python -m bench.alert_load --tools 8 --lines-hz 21000

The ground is 130 squares. Each tool is a webhook for one of them. One line in 14 is a gunshot of its own.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path
from unittest import mock

import numpy as np

from soundfix.cluster.files.settings import load_settings
from soundfix.cluster.roles.messages import Decided
from soundfix.cluster.serving.epochs_api import EpochsApi
from soundfix.feed.history import Batch, Revision
from soundfix.store.feed.steps import encode_steps
from tests.support.connectors.alerts import Site, count, until_placed
from tests.support.connectors.waking_the_right_ranger import geojson, ring
from tests.support.web.scripted import Node

SQUARES, SIDE_M, STEP_S, SECONDS = (13, 10), 12_000, 0.05, 12


def settings_of(site, num_tools):
    corners = [SIDE_M * np.array(divmod(5 * tool, SQUARES[1])) for tool in range(max(num_tools, 1))]
    rings = {f"s{tool}": ring(*at.tolist(), *(at + SIDE_M).tolist()) for tool, at in enumerate(corners)}
    (site.folder / "beats.geojson").write_text(geojson(rings=rings))
    tables = (
        f'{{name = "{name}", tool = "webhook", url = "{site.first.url}/{name}", secret_file = "hook.key", '
        f"sections = {json.dumps([name])}}}"
        for name in list(rings)[:num_tools]
    )
    text = 'nodes = [{name = "n1", dir = "n1"}]\nsite = {sections = "beats.geojson"}\n'
    (site.folder / "soundfix.toml").write_text(f"{text}alerts = [{', '.join(tables)}]")
    return load_settings(site.folder / "soundfix.toml")


def steps_of(node, lines_hz):
    rng = np.random.default_rng(1)
    for _ in range(round(SECONDS / STEP_S)):
        places_m = (SIDE_M * rng.uniform(0, SQUARES, (round(lines_hz * STEP_S), 2))).round(2).tolist()
        stamps = dict.fromkeys(("time", "published"), now_s := round(time.time(), 3))
        lines = [
            node.line(*at, **stamps, kind="other" if row % 14 else "gunshot")
            for row, at in enumerate(places_m)
        ]
        yield list(encode_steps(Batch(0, now_s, [Revision(line, []) for line in lines])))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--tools", type=int, default=8)
    parser.add_argument("--lines-hz", type=int, default=21_000)
    parser.add_argument(
        "--uncut", action="store_true", help="keep a record of every gunshot, as a small site does"
    )
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, mock.patch.object(EpochsApi, "is_cut", not args.uncut):
        settings = settings_of(site := Site(Path(folder)), args.tools)
        with Node(site.folder, tools=settings.alerts, site=settings.site) as node:
            until_placed(node)
            batches, clock = (
                list(steps_of(node, args.lines_hz)),
                time.pthread_getcpuclockid(node._thread.ident),
            )
            began_s, cpu_s = time.monotonic(), time.clock_gettime(clock)
            for turn, steps in enumerate(batches, 1):
                node.on_loop(node._core.outbox.put_nowait, Decided(node._core.term, steps, 0.0))
                time.sleep(max(began_s + turn * STEP_S - time.monotonic(), 0))
            busy = (time.clock_gettime(clock) - cpu_s) / SECONDS
            time.sleep(1)
            opened = sum(count(node, tool.name, "opened") or 0 for tool in settings.alerts)
            due = args.tools * args.lines_hz * SECONDS / 14 / np.prod(SQUARES)
            print(
                f"event loop {busy:.0%} busy; a second after the end, {opened:.0f} opened of about {due:.0f}"
            )


if __name__ == "__main__":
    main()
