"""`soundfix demo`: a service, and a simulated forest that talks to it over HTTP like any other.

The service learns nothing from the simulator but reports and phone ties. The truth goes to the map's
overlay, which no result depends on.
"""

import asyncio
import contextlib
import shlex
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path
from typing import Any

import click
import msgspec

from soundfix.cli.compile import calibrator_compiling
from soundfix.cli.demo_truth import truth_overlay
from soundfix.cli.logs import log_to_stderr
from soundfix.client import Client, Unreachable
from soundfix.cluster.compiling import compile_locator, lacking
from soundfix.cluster.launcher import Plan, site_running
from soundfix.cluster.tasks import run_until_signalled, running
from soundfix.simulator.folder import ties_csv
from soundfix.simulator.player import LEAD_S, Playback, play
from soundfix.simulator.scenario import MIN_ARRAYS, SCENARIOS, Scenario
from soundfix.simulator.stage import Stage, draw_stage

_OVERLAY_PERIOD_S = 2.0
_MAX_ARRAYS = 2000  # about what one laptop can both simulate and serve
_PROGRESS_STEPS = 10
_FIX_SHARE = 0.95


@click.command()
@click.option(
    "--scenario",
    type=click.Choice(["grove", "fernmoor", "camps", "churn", "weather"]),
    default="grove",
    show_default=True,
)
@click.option(
    "--arrays", "num_arrays", type=click.IntRange(MIN_ARRAYS, _MAX_ARRAYS), help="Resize the forest."
)
@click.option("--seed", type=click.IntRange(0), default=1, show_default=True, help="Draws the forest.")
@click.option(
    "--duration",
    "duration_s",
    type=click.FloatRange(1),
    default=3600,
    show_default=True,
    help="Stop after this many seconds.",
)
@click.option("--ties/--no-ties", default=True, help="Whether most arrays have a rough fix from a phone.")
@click.option("--nodes", type=click.IntRange(1, 5), default=1, show_default=True, help="3 or more need etcd.")
@click.option(
    "--host", help="The address to listen on, such as 0.0.0.0 for a phone. By default loopback only."
)
@click.option("--port", type=click.IntRange(1, 65000), help="By default the first free one from 8401.")
def demo(
    scenario: str,
    num_arrays: int | None,
    seed: int,
    duration_s: float,
    ties: bool,
    nodes: int,
    host: str | None,
    port: int | None,
) -> None:
    """Start the service and a simulated forest, and print the map's address.

    The arrays know nothing of their headings or clocks. Ctrl-C stops it all and leaves no files.
    """
    chosen = SCENARIOS[scenario]
    forest = replace(chosen, num_arrays=num_arrays or chosen.num_arrays, duration_s=duration_s)
    forest = replace(forest, fix_share=_FIX_SHARE) if ties else forest
    log_to_stderr("demo")
    compiling = calibrator_compiling() if lacking() else contextlib.nullcontext()
    with compiling, tempfile.TemporaryDirectory(prefix="soundfix-demo-") as folder:
        compile_locator(click.echo)
        click.echo("Starting the service.")
        # Its tokens guard only a simulated forest, so they may travel in clear.
        run_until_signalled(
            _run(Plan(Path(folder), nodes, None, host, port, plain_http=True), forest, seed, ties)
        )


async def _run(plan: Plan, forest: Scenario, seed: int, ties: bool) -> None:
    async with site_running(plan) as cluster:
        urls = tuple(node.url for node in cluster.nodes)
        async with Client(urls, cluster.tokens["admin"]) as client:
            stage = draw_stage(forest, seed, time.time() + LEAD_S)
            if ties:
                await client.call("PUT", "/v1/ties", body=ties_csv(stage).encode())
            visitor = await client.call("POST", "/v1/tokens", body=b'{"role":"admin","label":"demo"}')
            click.echo(f"\nThe map:  {urls[0]}/#view=operator&token={visitor['token']}\n")
            # Under `make demo`, no other terminal has `soundfix` on its PATH.
            watch = shlex.join([sys.executable, "-m", "soundfix", "watch", "--dir", str(plan.site_dir)])
            click.echo(f"In another terminal, try:  {watch}\n")
            wait = "half a minute" if ties else "a minute or two"
            click.echo(f"The first sounds are located in {wait}. Ctrl-C stops the demo.\n")
            async with running(_show_truth(client, stage)):
                await play(stage, Playback(urls=urls, token=cluster.tokens["device"]))


async def _show_truth(client: Client, stage: Stage) -> None:
    """Keep the overlay in step with the calibration, and tell of its progress."""
    told = -1
    while True:
        await asyncio.sleep(_OVERLAY_PERIOD_S)
        with contextlib.suppress(Unreachable):
            calibration = b"".join([piece async for piece in client.download("/v1/calibration")])
            arrays: list[dict[str, Any]] = msgspec.json.Decoder().decode_lines(calibration)
            elapsed_s = time.time() - stage.start_unix_s
            await client.call(
                "PUT", "/v1/overlay", body=msgspec.json.encode(truth_overlay(stage, arrays, elapsed_s))
            )
            calibrated, total = (
                sum(array["state"] == "calibrated" for array in arrays),
                stage.scenario.num_arrays,
            )
            if elapsed_s > 0 and (step := _PROGRESS_STEPS * calibrated // total) > told:
                told = step
                click.echo(f"{elapsed_s:4.0f} s: {calibrated} of {total} arrays calibrated")
