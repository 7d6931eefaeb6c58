"""Time what rangers and operators wait for, through the real commands and Chromium.

    python -m bench.ranger_tools fernmoor    # one real node with the true calibration, under live traffic
    python -m bench.ranger_tools park        # the same with 20,000 arrays
    python -m bench.ranger_tools made        # a drawn archive of 260,000 arrays, with no core

Each row has the wait for the first sign of progress, and for the end. Commands run on a terminal.
"""

import argparse
import contextlib
import json
import os
import pty
import subprocess
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from playwright.sync_api import sync_playwright

from bench import large_archive
from bench.commands import request, running
from bench.park import calibrated
from bench.scenarios import SOUNDFIX
from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.simulator.scenario import SCENARIOS
from tests.support.connectors.tools import Phone
from tests.support.web.map_page import CHROMIUM, PHONE

SEED = 1
PLAYED_S = 100
LEAD_S = 30  # The node and the simulator start within this time.
PATIENCE_MS = 120_000


@contextlib.contextmanager
def live_site(folder, name):
    """Yield a node's URL and an admin's token, once a phone has had its first alert."""
    scenario, site, phone = replace(SCENARIOS[name], duration_s=PLAYED_S), folder / "site", Phone()
    calibrated.make(scenario, SEED, folder / "truth")
    with running(site):  # The first start lays the folder out.
        (site / "phone.urls").write_text(phone.apprise_url)
    with (site / "soundfix.toml").open("a") as settings:
        settings.write('[[alerts]]\nname = "phone"\ntool = "apprise"\nurls_file = "phone.urls"\n')
    calibrated.store(site / "n1", scenario, SEED, start_s := time.time() + LEAD_S, folder / "truth")
    with contextlib.closing(phone), running(site):
        cluster = json.loads((site / "cluster.json").read_text())
        url, tokens = cluster["nodes"][0]["url"], cluster["tokens"]
        world = [name, f"--seed={SEED}", f"--duration={PLAYED_S}", f"--start={start_s}", "--gateways"]
        with subprocess.Popen(
            [*SOUNDFIX, "simulate", *world, "--token", tokens["device"], "--to", url]
        ) as player:
            try:
                while not (phone.messages and b"located" in request(site, "/v1/incidents?kind=gunshot")):
                    assert player.poll() is None, "the world ended before any alert"
                    time.sleep(1)
                yield url, tokens["admin"]
            finally:
                player.terminate()


@contextlib.contextmanager
def made_site(folder):
    """Yield the same of a node whose archive is drawn here."""
    if not (folder / ARCHIVE_FILE).exists():
        large_archive.build(folder / ARCHIVE_FILE, num_districts=130, num_ties=8)
    with large_archive.serving(folder) as node:
        yield node.url, "admin"


def time_command(words, environment):
    """Return the seconds until its first output and until its end, and that output."""
    terminal, own_end = pty.openpty()
    began_s, first_s, output = time.perf_counter(), None, b""
    with subprocess.Popen([*SOUNDFIX, *words], stdout=own_end, stderr=own_end, env=environment) as command:
        os.close(own_end)
        with contextlib.suppress(OSError):  # A terminal's end is an error, and not an empty read.
            while piece := os.read(terminal, 1 << 16):
                first_s, output = first_s or time.perf_counter() - began_s, output + piece
    os.close(terminal)
    assert command.returncode in (0, 3 * (words[0] == "status")), output.decode()
    took_s = time.perf_counter() - began_s
    return first_s or took_s, took_s, output.decode("utf-8-sig")


def time_commands(url, token, folder, has_reports):
    environment = os.environ | {"SOUNDFIX_URL": url, "SOUNDFIX_TOKEN": token}
    commands = ["--version", "status", "arrays", "arrays 0417", "arrays --state silent,suspect", "summary"]
    commands += [f"export arrays --out arrays.{suffix}" for suffix in ("csv", "gpx", "geojson")]
    if has_reports:
        listed = time_command(["export", "incidents", "--kind", "gunshot"], environment)[2].splitlines()
        incident = next(line.split(",")[0] for line in listed if ",gunshot," in line)
        commands += [f"evidence {incident} --out evidence.html", "verify evidence.html"]
        commands.append("test-alert --dir site --lat 54 --lon -2")
    with contextlib.chdir(folder):
        for command in commands:
            yield f"`{command}`", *time_command(command.split(), environment)[:2]


def time_page(url, token):
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=CHROMIUM, args=["--disable-gpu"]).new_page(**PHONE)
        page.set_default_timeout(PATIENCE_MS)
        # Each step has its action, then what shows that the page is working, and what shows that it is done.
        steps = {
            "open": (lambda: page.goto(f"{url}/#token={token}"), "#link", "#list li"),
            "an incident": (lambda: page.tap("#list button"), "#facts dd", "#facts dd"),
            "back": (lambda: page.tap("#back"), "#list li", "#list li"),
            "summary": (lambda: page.tap("#summary-open"), "#summary-state", "#summary table"),
            "operator's tab": (lambda: page.tap("#tab-operator"), "#loading, #nodes li", "#nodes li"),
            "find an array": (
                lambda: page.fill("#array-search", "0417"),
                *["#trouble li:first-child:has-text('0417')"] * 2,
            ),
            "its facts": (
                lambda: page.tap("#trouble button"),
                "#array-name",
                "#array-facts :text('Last heard')",
            ),
            "all arrays on the map": (lambda: None, "#figures b", "#operator:has(#loading[hidden])"),
        }
        for name, (action, *signs) in steps.items():
            began_s, waits_s = time.perf_counter(), []
            action()
            for sign in signs:
                page.locator(sign).locator("visible=true").first.wait_for()
                waits_s.append(time.perf_counter() - began_s)
            yield f"Page: {name}", *waits_s


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("site", choices=("fernmoor", "park", "made"))
    name = parser.parse_args().site
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)
        with made_site(folder) if name == "made" else live_site(folder, name) as (url, token):
            print("| Step | First sign, s | Done, s |\n|---|---|---|")
            for rows in (time_page(url, token), time_commands(url, token, folder, name != "made")):
                for step, first_s, took_s in rows:
                    print(f"| {step} | {first_s:.1f} | {took_s:.1f} |", flush=True)


if __name__ == "__main__":
    main()
