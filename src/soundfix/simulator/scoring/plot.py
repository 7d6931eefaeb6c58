"""A picture of a score."""

from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.colors import LogNorm
from matplotlib.figure import Figure

from soundfix.simulator.scoring.maps import main_map, num_arrays
from soundfix.simulator.scoring.score import Score
from soundfix.simulator.scoring.waits import first_seen_s, third_report_s
from soundfix.simulator.world import World

_TIME_BINS = 30


def plot_score(world: World, score: Score, path: Path) -> None:
    figure = Figure(figsize=(13, 10), layout="constrained")
    figure.suptitle(f"{world.header.scenario}, seed {world.header.seed}")
    for number, draw in enumerate((_site, _progress, _errors, _waits), 1):
        axes = figure.add_subplot(2, 2, number)
        draw(axes, world, score)
        axes.legend()
    figure.savefig(path, dpi=110)


def _site(axes: Axes, world: World, score: Score) -> None:
    axes.plot(*world.placements["position_m"][:, :2].T, "+", color="0.7", label="array")
    if score.maps:
        last = main_map(score.maps)
        error_m = np.hypot(*last.offset_m.T).clip(0.1)
        points = axes.scatter(
            last.true_m[:, 0], last.true_m[:, 1], c=error_m, norm=LogNorm(0.1, 50), zorder=2
        )
        axes.figure.colorbar(points, label="array error, m")
    lost = (world.num_direct() >= 3) & np.isinf(first_seen_s(world, score.feed, score.feed.located))
    lost &= ~world.events["optional"] & np.isinf(score.verdicts.covered_s)
    axes.plot(*world.events["position_m"][lost, :2].T, "r.", markersize=2, label="never located")
    axes.set(aspect="equal", xlabel="east, m", ylabel="north, m")


def _progress(axes: Axes, world: World, score: Score) -> None:
    start_s, lines = world.header.start, score.feed.lines[score.feed.located]
    right = [each.right.sum() / num_arrays(world) for each in score.maps]
    axes.plot([each.published_s - start_s for each in score.maps], right, ".", label="arrays calibrated")
    missed = score.verdicts.missed[score.feed.located]
    totals, edges_s = np.histogram(lines["published_s"] - start_s, _TIME_BINS)
    misses, _ = np.histogram(lines["published_s"][missed] - start_s, edges_s)
    axes.stairs(misses / totals.clip(1), edges_s, label="ellipse misses")
    axes.axhline(0.05, color="0.7", linestyle=":")
    axes.set(xlabel="seconds from the start", ylabel="share")


def _errors(axes: Axes, world: World, score: Score) -> None:
    for name, rows in (("first", score.feed.first), ("final", score.feed.final)):
        sizes = {
            "error": np.hypot(*score.offset_m[rows].T),
            "semi-major": score.feed.lines["ellipse"][rows, 0],
        }
        for what, size_m in sizes.items():
            axes.plot(np.sort(size_m), np.linspace(0, 1, len(size_m)), label=f"{name} {what}")
    axes.set(xscale="log", xlim=(0.1, 1000), xlabel="metres", ylabel="share below")


def _waits(axes: Axes, world: World, score: Score) -> None:
    third_s = third_report_s(world)
    prompt = score.feed.located & ~score.feed.lines["delayed"]
    wait_s = (first_seen_s(world, score.feed, prompt) - third_s)[~np.isnan(third_s)]
    wait_s = np.sort(wait_s[np.isfinite(wait_s)])
    axes.plot(wait_s, np.linspace(1, 0, len(wait_s), endpoint=False), label="events not marked delayed")
    axes.set(
        ylim=(1e-4, 1), yscale="log", xlim=(0, 2), xlabel="third report to feed, s", ylabel="share slower"
    )
