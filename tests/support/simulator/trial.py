"""Simulates, replays and scores a small seeded world, as a user's three commands would.

trial = run_trial(tmp_path, "rifles", 1, num_arrays=40, duration_s=300, tied=True)
assert trial.failures == {}
"""

import json
from dataclasses import dataclass
from pathlib import Path

from soundfix.cli.main import main
from soundfix.simulator.scoring.score import Score, score_result
from soundfix.simulator.scoring.targets import failures
from soundfix.simulator.truth import World, load_world, make_world


@dataclass(frozen=True)
class Trial:
    world: World
    score: Score
    result: Path
    tied: bool

    @property
    def figures(self):
        return self.score.figures

    @property
    def failures(self):
        """The figures that break a Must of the table of right answers."""
        return failures(self.figures, self.world.header.scenario, self.tied)

    def lines(self, name):
        """The result's `locations`, `calibration`, `regions` or `steps`, as dictionaries."""
        return [json.loads(line) for line in (self.result / f"{name}.jsonl").read_text().splitlines()]


def run_trial(folder, scenario, seed, *, tied=False, options=(), **changes):
    """`changes` are to the fields of the `Scenario`, such as `num_arrays`, `duration_s` and `effects`."""
    make_world(scenario, seed, folder, **changes)
    return replay_and_score(folder, tied=tied, options=options)


def replay_and_score(folder, *, tied=False, options=()):
    """For a world that is already in the folder, from any generator. `options` go to `replay`."""
    result = folder / ("tied" if tied else "untied")
    ties = ["--ties", folder / "ties.csv"] if tied else []
    command = ["replay", folder / "reports.jsonl", "--out", result, "--workers=1", *ties, *options]
    main([str(word) for word in command], standalone_mode=False)
    world = load_world(folder)
    return Trial(world, score_result(world, result), result, tied)
