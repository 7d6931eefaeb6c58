"""Maps a thin strip of the real Earth, whose ends lie as far east and west as the reserve's corners could.

    python -m bench.long_site WORLD --ties 6000

The world is made if its folder is missing. Its true places cut it into districts as long as usual ones.
Its last seconds are located, and the errors on the Earth are printed by distance from the middle.
"""

import argparse
import tempfile
from contextlib import closing
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np

from bench.districts import calibrating, largest, scripted
from soundfix.calibrate.workers import InProcess
from soundfix.cli.large_replay import mapped_recording
from soundfix.cli.result_folder import ResultFolder
from soundfix.feed.history import Batch
from soundfix.formats.plans import Expected, Plan
from soundfix.simulator.folder import write_world
from soundfix.simulator.scenario import ARRAYS_PER_KM2, Scenario
from soundfix.simulator.scoring.score import score_result
from soundfix.simulator.stage import draw_stage
from soundfix.simulator.world import load_world
from soundfix.site.replay import Inline, replay
from tests.support.districts.sites import Script, cut, phone_fixes, recording_of

HALF_M = np.array([175e3, 800.0])
CELL_M = 200.0
NUM_DISTRICTS = 28
LOCATED_S = 20.0


def strip(seed):
    rng, area_m2 = np.random.default_rng(seed), 4 * HALF_M.prod()
    xy_m = rng.uniform(-HALF_M, HALF_M, (round(area_m2 * ARRAYS_PER_KM2 / 1e6), 2))
    cells_m = np.stack(
        np.meshgrid(*(np.arange(CELL_M / 2 - half_m, half_m, CELL_M) for half_m in HALF_M)), -1
    )
    plan = Plan(
        origin=(-50.0, 31.5),
        area_m2=area_m2,
        range_m=750.0,
        sounds_per_km2_day=1.0,
        heartbeat_s=600.0,
        expected=Expected(located_share=1, gap_share=0, median_semi_major_m=None, most_semi_major_m=None),
        arrays={f"a{array}": tuple(place_m) for array, place_m in enumerate(xy_m)},
        test_sounds=[],
        cell_m=CELL_M,
        cells=cells_m.reshape(-1, 2).tolist(),
    )
    return draw_stage(Scenario(name="park", num_arrays=len(xy_m), duration_s=160.0, plan=plan), seed)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("world", type=Path)
    parser.add_argument("--ties", type=int, default=6000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workers", type=int, default=4)
    args = parser.parse_args()
    if not args.world.exists():
        write_world(strip(args.seed), args.world)
    world = load_world(args.world)
    planner = partial(scripted, Script(world, {0: cut(world, NUM_DISTRICTS, 1400.0)}))
    since_s = world.header.end - LOCATED_S
    tail = replace(recording_of(world), reports=world.reports[world.reports["received_s"] > since_s])
    tail.reports["id"] = np.arange(len(tail.reports))
    with tempfile.TemporaryDirectory() as scratch:
        world.reports.tofile(path := Path(scratch, "spool"))
        opener = partial(mapped_recording, path, replace(tail, reports=tail.reports[:0]))
        rounds, _, _ = next(calibrating(opener, phone_fixes(world, args.ties), planner, args.workers))
        rounds = rounds[sum(each.published_s < since_s for each in rounds) - 1 :]
        with closing(ResultFolder(Path(scratch), tail)) as folder:
            for adopted in rounds:
                folder.write(adopted)
            for output in replay(tail, iter(rounds), Inline(), InProcess()):
                if isinstance(output, Batch):
                    folder.write(output)
        score = score_result(world, Path(scratch))
    print("seconds, frames, and the share in the largest:", *map(partial(largest, world), rounds))
    feed = score.feed
    out_km = np.abs(world.events["position_m"][feed.true_event, 0]) / 1000
    for from_km in range(0, 175, 35):
        rows = feed.located & (feed.true_event >= 0) & (from_km <= out_km) & (out_km < from_km + 35)
        errors_m = np.nanquantile(np.hypot(*score.offset_m[rows & feed.final].T), [0.5, 0.95]).round(1)
        print(
            f"from {from_km} km: {rows.sum()} lines,",
            f"tied {np.isfinite(feed.lines['lon_lat'][rows]).mean():.0%},",
            f"p50 and p95 {errors_m} m, misses {score.verdicts.missed[rows].mean():.2%},",
            f"semi-major {np.median(feed.lines['ellipse'][rows & feed.final, 0]):.1f} m",
        )


if __name__ == "__main__":
    main()
