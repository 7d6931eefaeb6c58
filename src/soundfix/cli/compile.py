"""`soundfix compile`: everything that a site would otherwise compile when it first needs it."""

import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click

from soundfix.cluster import children
from soundfix.cluster.compiling import compile_locator
from soundfix.districts.cutting.warm import warm_up_planner
from soundfix.simulator.truth import make_world
from soundfix.web.filters import warm_up_filters

# Long enough for the sample forest to calibrate itself, which calls on every solver.
_SAMPLE_S = 200.0


@click.command()
def compile() -> None:
    """Compile the numerical code now, so that no start waits for it. Only what has changed is compiled."""
    compile_locator(click.echo)
    warm_up_filters()
    warm_up_planner()
    click.echo("Replaying a small forest, to compile the calibrator.")
    with sample_replaying() as replay:
        if replay.wait():
            raise click.ClickException("the sample forest could not be replayed")


@contextmanager
def sample_replaying() -> Iterator[subprocess.Popen[bytes]]:
    """Replay a small forest in another process, which leaves the calibrator's code in the cache."""
    with tempfile.TemporaryDirectory(prefix="soundfix-sample-") as name:
        folder = Path(name)
        make_world("grove", 1, folder, duration_s=_SAMPLE_S)
        command = [sys.executable, "-P", "-m", "soundfix", "replay", str(folder / "reports.jsonl")]
        command += ["--ties", str(folder / "ties.csv"), "--out", str(folder / "result")]
        with children.spawn(command, stdout=subprocess.DEVNULL, start_new_session=True) as replay:
            try:
                yield replay
            finally:
                replay.kill()
