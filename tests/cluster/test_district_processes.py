"""Three real nodes cut a quiet site by its ties, while calibration's processes are killed and paused."""

import contextlib
import itertools
import json
import os
import signal
import time
from pathlib import Path

import psutil

from soundfix.cluster.roles.calibrator import DISTRICTS, PLANNER, STITCHER
from soundfix.store.archive.reader import Archive
from soundfix.store.schema.records import CALIBRATOR
from tests.support.cluster.sites import eventually

ROWS = 5
SPACING_DEG = 0.0025


class Crew:
    """Hangs arrays column by column, and enters a tie for each."""

    def __init__(self, site):
        self.site, self.node, self.names, self.frames = site, site.nodes[0], [], set()

    def call(self, path, role, lines=None, method=None):
        body = lines and "\n".join(lines).encode()
        return eventually(lambda: self.site.call(self.node, path, role, body, method))

    def hang(self, num_columns):
        """Return once an epoch has placed every array, with the newest of the ties."""
        self.names += [f"a{len(self.names) + each}" for each in range(ROWS * num_columns)]
        accuracy_m = 5 + len(self.names) / 100
        ties = [
            f"{name},{n % ROWS * SPACING_DEG + 1},{n // ROWS * SPACING_DEG + 1},{accuracy_m}"
            for n, name in enumerate(self.names)
        ]
        self.call("/v1/ties", "admin", ["array,lat,lon,accuracy_m", *ties], "PUT")

        def are_placed():
            beat = {"boot": 1, "seq": int(time.monotonic()), "time": time.time(), "kind": "heartbeat"}
            self.call("/v1/reports", "device", [json.dumps(beat | {"array": name}) for name in self.names])
            time.sleep(1.0)
            with self.archive() as archive:
                found = archive.calibration(archive.state().epoch)
            self.frames.update(frame.name for frame in found.frames)
            has_ties = found.ties["accuracy_m"].tolist() == [accuracy_m] * len(self.names)
            return has_ties and len(found.placements) == len(self.names)

        eventually(are_placed)

    def archive(self):
        return contextlib.closing(Archive(Path(self.node["dir"]) / "archive.sqlite"))

    def signal(self, number):
        """Signal every process of calibration."""
        nodes = [psutil.Process(node["pid"]) for node in self.site.nodes]
        children = [child for node in nodes for child in node.children(recursive=True)]
        commands = {}
        for child in children:
            with contextlib.suppress(psutil.NoSuchProcess):  # A seat's process ends when the seat moves.
                commands[child] = " ".join(child.cmdline())
        kinds = [
            [child for child, command in commands.items() if module in command]
            for module in (DISTRICTS, PLANNER, STITCHER)
        ]
        assert all(kinds)
        for child in itertools.chain(*kinds):
            with contextlib.suppress(psutil.NoSuchProcess):
                child.send_signal(number)


def test_a_growing_site_is_mapped_whichever_of_its_processes_fail(site):
    site.up("--nodes", "3")
    settings = site.folder / "soundfix.toml"
    small = "[calibration]\ndistrict_arrays = 20\ndistrict_margin_m = 600\nprocesses = 1\n"
    settings.write_text(settings.read_text().replace("[calibration]\n", small))
    site.launcher.terminate()
    site.launcher.wait()
    site.up()
    crew = Crew(site)
    crew.hang(12)
    for number in signal.SIGKILL, signal.SIGSTOP:
        crew.signal(number)
        crew.hang(1)
    with crew.archive() as archive:
        holder = archive.state().seats[CALIBRATOR].node
    crew.node, _, lost = sorted(site.nodes, key=lambda node: node["name"] == holder)
    os.killpg(lost["pid"], signal.SIGSTOP)
    try:
        crew.hang(1)
    finally:
        site.kill(lost)
    with crew.archive() as archive:
        assert len(archive.state().districts.numbers) >= 3 and len(crew.frames) == 1
