"""Replay and score sites that are calibrated in a busy spell, and then hear few sounds for hours or days.

    python -m bench.slow_sites                               # every case
    python -m bench.slow_sites trickle --restart-hours 5     # the calibrator starts again from its last epoch
    python -m bench.slow_sites rollout --separate            # a filter for each clock, as on a busy site

A busy spell would swamp the rest, so only the sounds outside them are scored.
"""

import argparse
import io
import logging
import math
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, redirect_stdout
from dataclasses import dataclass, replace
from functools import partial
from itertools import product
from pathlib import Path
from unittest.mock import patch

import numpy as np

from soundfix.calibrate.calibrator import Calibrator, Round
from soundfix.cli.replay import replay
from soundfix.model.arrays import Floats, Mask
from soundfix.simulator.folder import write_world
from soundfix.simulator.scenario import SCENARIOS
from soundfix.simulator.scoring.alignment import outside
from soundfix.simulator.scoring.score import score_result
from soundfix.simulator.stage import draw_stage
from soundfix.simulator.world import NO_EVENT, load_world

HOUR_S, SPELL_S = 3600.0, 400.0
STRETCH_LINES = 500  # misses come in runs, which a whole run's share hides


@dataclass(frozen=True)
class Case:
    scenario: str
    hours: float
    sounds_an_hour: float
    num_arrays: int = 120
    spell_hours: tuple[float, ...] = (0,)
    shared_drift: float = 0.0  # of all the crystals, besides each one's own
    heartbeat_s: float = 600.0
    is_tied: bool = False

    def in_spell(self, time_s: Floats) -> Mask:
        since_s = time_s[:, None] - HOUR_S * np.array(self.spell_hours)
        return np.asarray(((since_s >= 0) & (since_s < SPELL_S)).any(axis=1))


CASES = {
    "rollout": Case("rollout", 72, math.inf, spell_hours=()),
    "daily": Case("fernmoor", 480, 0.25, shared_drift=-8e-6, heartbeat_s=0),
    "hourly": Case("fernmoor", 240, 1, shared_drift=-8e-6, heartbeat_s=0),
    "trickle": Case("fernmoor", 72, 12),
    "churn": Case("churn", 72, 12),
    "front": Case("weather", 12, 100),
    "spells": Case("fernmoor", 12, 100, spell_hours=(0, 4, 8)),
    "brink": Case("fernmoor", 3, 2800),  # about as busy as a slow site can be
    "large": Case("fernmoor", 12, 670, num_arrays=800),
    "tied": Case("fernmoor", 4, 900, num_arrays=800, spell_hours=(), is_tied=True),
}


def write_case(case: Case, seed: int, folder: Path) -> None:
    scenario = replace(
        SCENARIOS[case.scenario],
        num_arrays=case.num_arrays,
        duration_s=case.hours * HOUR_S,
        heartbeat_s=case.heartbeat_s,
        two_parts=False,
    )
    stage, share = draw_stage(scenario, seed), case.sounds_an_hour / HOUR_S / scenario.events_per_s
    stage.fleet.clocks["drift"] += case.shared_drift
    kept = np.random.default_rng(seed).random(len(stage.sounds)) < share
    write_world(replace(stage, sounds=stage.sounds[kept | case.in_spell(stage.sounds["time_s"])]), folder)


def replay_world(folder: Path, restart_hours: float | None, separate: bool, is_tied: bool) -> None:
    """A replay starts a calibrator that has failed as a node would, so a failure stands for a restart."""
    run, began_s = Calibrator.run, dict[Calibrator, float]()

    def run_for_a_while(calibrator: Calibrator, now_s: float) -> Round:
        if restart_hours and now_s > began_s.setdefault(calibrator, now_s) + restart_hours * HOUR_S:
            began_s.clear()
            raise InterruptedError
        return run(calibrator, now_s)

    logging.getLogger("soundfix.cli.replay").addFilter(
        lambda record: not (record.exc_info and record.exc_info[0] is InterruptedError)
    )
    with ExitStack() as stack, redirect_stdout(io.StringIO()):
        stack.enter_context(patch.object(Calibrator, "run", run_for_a_while))
        if separate:
            stack.enter_context(patch("soundfix.calibrate.clocks.filters.joint_filter._SLOW_REPORTS_HZ", 0.0))
        words = [str(folder / "reports.jsonl"), f"--out={folder / 'result'}", "--workers=1"]
        words += [f"--ties={folder / 'ties.csv'}"] * is_tied
        replay.main(words, standalone_mode=False)


def summary(case: Case, folder: Path) -> str:
    world = load_world(folder)
    score, start_s = score_result(world, folder / "result"), world.header.start
    feed, lines = score.feed, score.feed.lines
    located = feed.located & ~case.in_spell(lines["time_s"] - start_s)
    missed, final = outside(lines["ellipse"], score.offset_m), located & feed.final
    stretches = np.convolve(missed[located], np.ones(min(STRETCH_LINES, located.sum())), "valid")
    heard = (world.num_direct() >= 3) & ~case.in_spell(world.events["time_s"] - start_s)
    recall = np.isin(np.flatnonzero(heard), feed.true_event[feed.final]).mean()
    median_m, p95_m = np.nanpercentile(np.hypot(*score.offset_m[final].T), [50, 95])
    real = final & (feed.true_event != NO_EVENT)
    late_s = lines["time_s"][real] - world.events["time_s"][feed.true_event[real]]
    twins = np.mean(np.unique(feed.true_event[real], return_counts=True)[1] > 1)
    return (
        f"{final.sum()} events; misses {missed[located].mean():.2%}, final {missed[final].mean():.2%}, "
        f"worst stretch {stretches.max() / min(STRETCH_LINES, located.sum()):.1%}; recall {recall:.2%}; "
        f"twins {twins:.1%}; time p95 {np.percentile(np.abs(late_s), 95):.2f} s; "
        f"error {median_m:.1f} m, p95 {p95_m:.0f} m; semi-major {np.median(lines['ellipse'][final, 0]):.1f} m"
    )


def run_case(name: str, seed: int, restart_hours: float | None, separate: bool) -> str:
    with tempfile.TemporaryDirectory() as scratch:
        write_case(CASES[name], seed, Path(scratch))
        began_s = time.process_time()
        replay_world(Path(scratch), restart_hours, separate, CASES[name].is_tied)
        cpu_s = time.process_time() - began_s
        return f"{name} {seed}: {summary(CASES[name], Path(scratch))}; CPU {cpu_s:.0f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--restart-hours", type=float)
    parser.add_argument("--separate", action="store_true")
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    runs = product(args.cases, range(args.first_seed, args.first_seed + args.seeds))
    job = partial(run_case, restart_hours=args.restart_hours, separate=args.separate)
    with ProcessPoolExecutor(args.jobs) as pool:
        for line in pool.map(job, *zip(*runs, strict=True)):
            print(line, flush=True)


if __name__ == "__main__":
    main()
