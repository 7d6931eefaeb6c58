"""`soundfix compile`: everything that a site would otherwise compile when it first needs it."""

import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from multiprocessing.connection import Connection
from pathlib import Path

import click
import numpy as np

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.cluster import children
from soundfix.cluster.compiling import compile_locator
from soundfix.cluster.helpers import Helper
from soundfix.districts.cutting.warm import warm_up_planner
from soundfix.model.calibration import Calibration
from soundfix.simulator.truth import World, make_world, true_calibration
from soundfix.web.filters import warm_up_filters

# Long enough for the sample forest to calibrate itself, which calls on every solver.
_SAMPLE_S = 200.0
# A large map rests, and a site with fixes votes on its headings, within so many seconds of the peak.
_LARGE_S, _ROUND_S = 30, 5
_LARGE_ARRAYS = SAMPLING.large_arrays + 100


@click.command()
def compile() -> None:
    """Compile the numerical code now, so that no start waits for it. Only what has changed is compiled."""
    with calibrator_compiling() as helpers:
        compile_locator(click.echo)
        click.echo("Replaying some small forests, to compile the calibrator.")
        _replay_sample()
        if any(helper.process.wait() for helper in helpers):
            raise click.ClickException("the calibrator could not be compiled")


@contextmanager
def calibrator_compiling() -> Iterator[list[Helper]]:
    """Calibrate each kind of site in a process of its own, which leaves that code in the cache."""
    with ExitStack() as stack:
        yield [stack.enter_context(closing(Helper(_run, job))) for job in WARM_UPS]


def _run(_: Connection, job: Callable[[], None]) -> None:
    job()


def _calibrate(world: World, previous: Calibration, num_rounds: int = _LARGE_S // _ROUND_S) -> None:
    calibrator = SiteCalibrator(world.roster, previous, CalibratorOptions())
    calibrator.set_ties(world.ties)
    for reports in np.array_split(world.reports, num_rounds):
        calibrator.observe(reports)
        calibrator.run(float(reports["received_s"][-1]))


def _warm_up_grove() -> None:
    _calibrate(make_world("grove", 1, duration_s=_SAMPLE_S), Calibration(), int(_SAMPLE_S) // _ROUND_S)


def _warm_up_quiet_site() -> None:
    quiet = make_world("forest", 1, num_arrays=20, duration_s=7200.0, events_per_array_s=1e-4, drop_share=0.0)
    _calibrate(quiet, Calibration())


def _warm_up_large_site() -> None:
    """It starts from fixes, and then from its true map, on which it rests."""
    large = make_world("fernmoor", 1, num_arrays=_LARGE_ARRAYS, duration_s=_LARGE_S, fix_share=1.0)
    _calibrate(large, Calibration())
    _calibrate(large, true_calibration(large))


def _warm_up_filters_and_planner() -> None:
    warm_up_filters()
    warm_up_planner()


WARM_UPS = (_warm_up_grove, _warm_up_quiet_site, _warm_up_large_site, _warm_up_filters_and_planner)


def _replay_sample() -> None:
    """Run the calibrator and the locator together, as only a whole site does."""
    with tempfile.TemporaryDirectory(prefix="soundfix-sample-") as name:
        folder = Path(name)
        make_world("grove", 1, folder, duration_s=_SAMPLE_S)
        command = [sys.executable, "-P", "-m", "soundfix", "replay", str(folder / "reports.jsonl")]
        command += ["--ties", str(folder / "ties.csv"), "--out", str(folder / "result")]
        with children.spawn(command, stdout=subprocess.DEVNULL, start_new_session=True) as replay:
            try:
                if replay.wait():
                    raise click.ClickException("the sample forest could not be replayed")
            finally:
                replay.kill()
