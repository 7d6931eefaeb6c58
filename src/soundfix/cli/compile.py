"""`soundfix compile`: everything that a site would otherwise compile when it first needs it."""

import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click
import numpy as np

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.cluster import children
from soundfix.cluster.compiling import compile_locator
from soundfix.districts.cutting.warm import warm_up_planner
from soundfix.model.calibration import Calibration
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.web.filters import warm_up_filters

# Long enough for the sample forest to calibrate itself, which calls on every solver.
_SAMPLE_S = 200.0
# A large map rests, and a site with fixes votes on its headings, within so many seconds of the peak.
_LARGE_S, _ROUND_S = 30, 5
_LARGE_ARRAYS = SAMPLING.large_arrays + 100


@click.command()
def compile() -> None:
    """Compile the numerical code now, so that no start waits for it. Only what has changed is compiled."""
    compile_locator(click.echo)
    warm_up_filters()
    warm_up_planner()
    click.echo("Replaying some small forests, to compile the calibrator.")
    with sample_replaying() as replay:
        warm_up_other_sites()
        if replay.wait():
            raise click.ClickException("the sample forest could not be replayed")


def warm_up_other_sites() -> None:
    """Run what the sample forest does not: a quiet site, a large one that starts from fixes, and its rest."""
    quiet = make_world("forest", 1, num_arrays=20, duration_s=7200.0, events_per_array_s=1e-4, drop_share=0.0)
    large = make_world("fernmoor", 1, num_arrays=_LARGE_ARRAYS, duration_s=_LARGE_S, fix_share=1.0)
    for world, previous in (quiet, Calibration()), (large, Calibration()), (large, true_calibration(large)):
        calibrator = SiteCalibrator(world.roster, previous, CalibratorOptions())
        calibrator.set_ties(world.ties)
        for reports in np.array_split(world.reports, _LARGE_S // _ROUND_S):
            calibrator.observe(reports)
            calibrator.run(float(reports["received_s"][-1]))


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
