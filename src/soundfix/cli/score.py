"""`soundfix score`: judge a result against a simulated world's truth."""

from pathlib import Path

import click
import msgspec

from soundfix.cli.options import LocalPath
from soundfix.simulator.scoring.score import score_result
from soundfix.simulator.scoring.targets import render
from soundfix.simulator.world import load_world

_FOLDER = click.Path(exists=True, file_okay=False, path_type=Path)


@click.command()
@click.argument("world_dir", metavar="WORLD", type=_FOLDER)
@click.argument("result_dir", metavar="RESULT", type=_FOLDER)
@click.option(
    "--json", "as_json", is_flag=True, help="Print every figure as one JSON object; null means never."
)
@click.option("--plot", type=LocalPath(dir_okay=False), help="Also draw the score to this image.")
def score(world_dir: Path, result_dir: Path, as_json: bool, plot: Path | None) -> None:
    """Score RESULT, which `replay` wrote, against the WORLD that `simulate` wrote."""
    world = load_world(world_dir)
    scored = score_result(world, result_dir)
    click.echo(
        msgspec.json.encode(scored.figures) if as_json else render(scored.figures, world.header.scenario)
    )
    if plot:
        from soundfix.simulator.scoring.plot import plot_score

        plot_score(world, scored, plot)
