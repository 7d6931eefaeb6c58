"""`soundfix replay`: the service's own logic over a recording."""

import gc
import logging
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import ExitStack, closing
from dataclasses import replace
from pathlib import Path
from typing import Any

import click
import rich.progress
from rich.console import Console

from soundfix.calibrate.options import THERMOMETER_ERROR_C, CalibratorOptions
from soundfix.calibrate.unfit import describe_unfit
from soundfix.cli.ignored import print_ignored
from soundfix.cli.large_replay import Spool, is_worth_sharing, replay_alone, replay_shared
from soundfix.cli.options import LocalPath
from soundfix.cli.result_folder import ResultFolder
from soundfix.cluster.compiling import compile_locator
from soundfix.districts.cutting.planner import SitePlanner
from soundfix.districts.options import DistrictOptions
from soundfix.formats.fix_files import ignored_columns, refuse_other_epochs
from soundfix.formats.known_sounds import SOUND_COLUMNS, parse_known_sounds
from soundfix.formats.recordings import write_recording
from soundfix.formats.text import utf8_lines
from soundfix.formats.ties import TIE_COLUMNS, parse_ties
from soundfix.model.calibration import Refusal
from soundfix.model.errors import InputError
from soundfix.model.tie import MIRRORED
from soundfix.site import replay as core
from soundfix.site.recording import Recording

_SHOWN_REJECTIONS = 10
# Python collects garbage after each 700 new objects, and so walks the feed's cache again and again.
_OBJECTS_A_COLLECTION = 200_000

_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)

_logger = logging.getLogger(__name__)


class _Logged(core.Inline):
    """The backfill goes on without the reports that make a job fail, so this is the only word of it."""

    def submit(self, fn: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Future[Any]:
        try:
            return super().submit(fn, *args, **kwargs)
        except Exception:
            _logger.exception("a look at earlier reports failed; any that cause this will be left out")
            raise


@click.command()
@click.argument("reports", type=_FILE)
@click.option("--out", required=True, type=LocalPath(file_okay=False), help="Folder for the result.")
@click.option("--ties", type=_FILE, help="CSV or GPX of phone fixes, which put the map on the Earth.")
@click.option("--test-sounds", type=_FILE, help="CSV or GPX of sounds made at known places and times.")
@click.option("--temperature", type=float, help="Air temperature in °C, if no array has a thermometer.")
@click.option(
    "--thermometer-error",
    default=THERMOMETER_ERROR_C,
    show_default=True,
    help="The most in °C by which the thermometers may all be wrong. Less narrows untied ellipses.",
)
@click.option("--humidity", default=0.0, help="The site's usual relative humidity in %. Default: dry air.")
@click.option("--dead-time", type=float, help="Seconds for which the detectors are deaf after a report.")
@click.option("--true-clocks", is_flag=True, help="The arrays' clocks are right, as from GPS.")
@click.option("--left-handed", is_flag=True, help="The arrays give their directions in left-handed axes.")
@click.option("--workers", type=click.IntRange(1), help="Processes and threads. Default: by the file's size.")
def replay(
    reports: Path,
    out: Path,
    ties: Path | None,
    test_sounds: Path | None,
    temperature: float | None,
    thermometer_error: float,
    humidity: float,
    dead_time: float | None,
    true_clocks: bool,
    left_handed: bool,
    workers: int | None,
) -> None:
    """Run the service's logic over REPORTS, a JSON Lines file, never looking ahead."""
    options = CalibratorOptions(
        temperature_c=temperature,
        humidity_percent=humidity,
        true_clocks=true_clocks,
        left_handed=left_handed,
        thermometer_error_c=thermometer_error,
        dead_time_s=dead_time,
    )
    fixes = parse_ties(ties.read_bytes()) if ties else []
    sounds = parse_known_sounds(test_sounds.read_bytes()) if test_sounds else []
    for path, columns in ((ties, TIE_COLUMNS), (test_sounds, SOUND_COLUMNS)):
        print_ignored(ignored_columns(path.read_bytes(), columns) if path else [])
    with ExitStack() as stack:
        stack.callback(gc.set_threshold, *gc.get_threshold())
        gc.set_threshold(_OBJECTS_A_COLLECTION)
        bars = rich.progress.Progress(
            console=Console(stderr=True), transient=True, disable=not sys.stderr.isatty()
        )
        stack.enter_context(bars)
        file = stack.enter_context(tempfile.NamedTemporaryFile(prefix="soundfix-replay-"))
        with bars.open(reports, "rb", description="Reading") as lines:
            rest = write_recording(utf8_lines(lines), file)
        _show_rejections(rest, reports)
        options = replace(options, has_receipts=rest.has_receipts)
        compile_locator(bars.console.print)
        spool = Spool(Path(file.name), rest)
        recording = spool.recording
        if rest.has_receipts:
            refuse_other_epochs(
                [each.time for each in fixes] + [each.time for each in sounds],
                recording.reports["received_s"][-1],
            )
        planner = SitePlanner if len(rest.roster.arrays) > DistrictOptions().most_uncut else None
        if is_worth_sharing(recording) if workers is None else workers > 1:
            outputs = replay_shared(spool, fixes, options, _Logged(), workers, sounds, planner)
        else:
            outputs = replay_alone(spool, fixes, options, _Logged(), sounds, planner)
        stack.enter_context(closing(outputs))
        folder = stack.enter_context(closing(ResultFolder(out, recording)))
        start_s, end_s = recording.reports["received_s"][[0, -1]].tolist()
        bar = bars.add_task("Replaying", total=end_s - start_s)
        unfit = dict[str, Refusal]()
        for output in outputs:
            folder.write(output)
            if isinstance(output, core.Adopted) and output.failure:
                _logger.error("the calibrator failed, and starts again", exc_info=output.failure)
            if isinstance(output, core.Adopted):
                unfit.update(output.round.unfit)
            bars.update(bar, completed=output.published_s - start_s)
    click.echo(
        f"{len(recording.reports)} reports ({recording.num_repeats} repeats, "
        f"{len(recording.rejected)} refused); {folder.summary()}. Written to {out}."
    )
    for warning in describe_unfit(unfit.items()):
        click.echo(warning, err=True)
    for array, cause in folder.calibration.rejected_ties:
        if cause != MIRRORED:
            click.echo(f"The tie of {recording.roster.arrays.names[array]} was set aside: {cause}", err=True)
    if any(cause == MIRRORED for _, cause in folder.calibration.rejected_ties):
        click.echo(f"There is no latitude or longitude, because {MIRRORED}.", err=True)
    if fixes and not (options.has_receipts or true_clocks or folder.calibration.frames):
        click.echo(
            "There is no map. The reports have no `received`, so only sounds can show the arrays' clocks, "
            "and that takes about 20. If the clocks are right to a few milliseconds, give --true-clocks.",
            err=True,
        )
    if unknown := sorted({fix.array for fix in fixes}.difference(recording.roster.arrays.names)):
        click.echo(f"These ties name no array in the recording: {', '.join(unknown)}", err=True)


def _show_rejections(recording: Recording, path: Path) -> None:
    for rejection in recording.rejected[:_SHOWN_REJECTIONS]:
        click.echo(f"{path}: line {rejection.line}: {rejection.error}", err=True)
    if not len(recording.roster.arrays):
        raise InputError(f"{path} holds no usable report; it must be text, with one JSON object a line")
    if len(recording.rejected) > _SHOWN_REJECTIONS:
        click.echo(f"{path}: all {len(recording.rejected)} refused lines are in rejected.jsonl", err=True)
