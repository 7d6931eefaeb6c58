"""How right, and how quick, history is once the ties have changed.

python -m bench.restating truth grove islands --seeds 1001 1010   # misses and ellipses, by the truth
python -m bench.restating speed --days 7                          # searches of a long history
"""

import argparse
import collections
import contextlib
import dataclasses
import tempfile
import time
from pathlib import Path
from unittest import mock

import numpy as np
from msgspec.structs import replace

from bench.archive import BASE, START_S, an_hour, packed
from soundfix.calibrate.calibrator import Calibrator, CalibratorOptions
from soundfix.calibrate.workers import InProcess
from soundfix.model.calibration import Frame
from soundfix.simulator.scoring.alignment import offsets_on_earth, outside
from soundfix.simulator.scoring.feed import ellipse_row
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site.epochs import restating
from soundfix.site.epochs.restating import LEAST_SHARED, EpochPlacements, Passage
from soundfix.site.recording import Recording
from soundfix.site.replay import Adopted, Inline, calibrate, replay
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter, create_archive
from soundfix.store.queries.search import find_events, find_incidents
from soundfix.store.queries.types import Query
from soundfix.store.schema.epochs import KEY_FRAME_EVERY, pack_calibration
from soundfix.store.schema.state import State

DEGREES_PER_M = 1 / 111_320


def shifted(ties, north_m):
    return [replace(tie, lat=tie.lat + north_m * DEGREES_PER_M) for tie in ties]


def rough(ties):
    errors_m = np.random.default_rng(len(ties)).normal(0, 40 / 1.51, 3)
    return [
        replace(shifted([tie], by_m)[0], accuracy_m=41) for tie, by_m in zip(ties, errors_m, strict=False)
    ]


FIRST_TIES = {
    "none": lambda ties: [],
    "1 km out": lambda ties: shifted(ties, 1054),
    "35 m out": lambda ties: shifted(ties, 35),
    "three rough": rough,
    "right": lambda ties: ties,
}
"""What a site has until its true ties come."""


def retie(world, first_ties, share=0.7):
    """Replay a world whose true ties come late. Return its epochs, its last located lines, and that time."""
    change_s = world.header.start + share * (world.header.end - world.header.start)
    run, changed = Calibrator.run, []

    def run_and_retie(calibrator, now_s):
        if now_s >= change_s and calibrator not in changed:
            changed.append(calibrator)
            calibrator.set_ties(world.ties)
        return run(calibrator, now_s)

    recording, epochs, newest = Recording(world.reports, world.roster, [], 0), {}, {}
    with mock.patch.object(Calibrator, "run", run_and_retie):
        rounds = calibrate(recording, first_ties, CalibratorOptions(), InProcess())
        for output in replay(recording, rounds, Inline(), InProcess()):
            if not isinstance(output, Adopted):
                newest |= {each.location.event: each.location for each in output.revisions}
            elif output.round.calibration is not None:
                epochs[output.epoch] = output.round.calibration
    return epochs, [line for line in newest.values() if line.status == "located"], change_s


def judge(world, lines):
    """Return the share with a latitude, the share of misses, the median error and the median semi-major."""
    names, reports = world.roster.arrays.names, world.reports[["array", "boot", "seq"]].tolist()
    origins = world.origins["event"].tolist()
    sound_of = {(names[a], boot, seq): sound for (a, boot, seq), sound in zip(reports, origins, strict=True)}
    tied = [line for line in lines if line.lat is not None]
    if not tied:
        return 0.0, np.nan, np.nan, np.nan
    votes = [collections.Counter(map(sound_of.get, line.reports)).most_common(1)[0] for line in tied]
    sounds, counts = np.array(votes).T
    ghost = (sounds < 0) | (2 * counts <= [len(line.reports) for line in tied])
    lon_lat = np.array([(line.lon, line.lat) for line in tied])
    offset_m = offsets_on_earth(world, lon_lat, world.events["position_m"][sounds])
    ellipses = np.array([ellipse_row(line.ellipse) for line in tied])
    missed = outside(ellipses, offset_m) | ghost
    return len(tied) / len(lines), missed.mean(), np.median(np.hypot(*offset_m.T)), np.median(ellipses[:, 0])


def restated(world, epochs, lines):
    surveys, index = (
        {number: EpochPlacements(each) for number, each in epochs.items()},
        world.roster.arrays.index,
    )
    sources = {(line.solved_epoch, line.frame) for line in lines}
    passages = {
        (epoch, frame): Passage(surveys[epoch], frame, surveys[max(epochs)]) for epoch, frame in sources
    }
    return [
        passage.restate(line, [index[name] for name, _, _ in line.reports])
        if len(passage := passages[line.solved_epoch, line.frame]) >= LEAST_SHARED
        else line
        for line in lines
    ]


def compare(scenario, seeds, **size):
    figures = collections.defaultdict(list)
    for seed in seeds:
        world = make_world(scenario, seed, **size)
        for story, first_ties in FIRST_TIES.items():
            epochs, lines, change_s = retie(world, first_ties(world.ties))
            early = [line for line in lines if line.published < change_s]
            moved = restated(world, epochs, early)
            with mock.patch.object(
                restating, "_own_error", lambda ellipse, north, _: ellipse.covariance(north)
            ):
                added = restated(world, epochs, early)
            with mock.patch.object(restating, "_NEIGHBOURS", 10**6):
                whole = restated(world, epochs, early)
            ways = {
                "as published": early,
                "restated": moved,
                "old ellipse kept": [
                    replace(a, ellipse=b.ellipse) for a, b in zip(moved, early, strict=True)
                ],
                "new error added": added,
                "one motion a frame": whole,
                "(located afterwards)": [line for line in lines if line.published > change_s + 15],
            }
            for way, given in ways.items():
                figures[story, way].append(judge(world, given))
    print(
        f"{scenario}: first ties | way | with a latitude | misses, mean | worst seed | error m | semi-major m"
    )
    for (story, way), rows in figures.items():
        tied, misses, error_m, major_m = np.array(rows).T
        print(
            f"{story:12} | {way:21} | {tied.mean():6.1%} | {misses.mean():6.1%} | {misses.max():6.1%} | "
            f"{np.median(error_m):6.1f} | {np.median(major_m):5.1f}"
        )


def long_history(path, days, copies=1, epochs_an_hour=110):
    """Copies of 800 arrays in an untied frame, with one event a second, and then the first ties."""
    calibration = true_calibration(make_world("fernmoor", 1, duration_s=30))
    calibration.placements["position_m"] -= calibration.placements["position_m"].min(axis=0)
    placements = np.tile(calibration.placements, copies)
    placements["array"] = np.arange(len(placements))
    placements["position_m"][:, 0] += 8000 * (placements["array"] // len(calibration.placements))
    calibration = dataclasses.replace(calibration, frames=(Frame("f1"),), placements=placements)
    state, draw, base = State(cursor_base=BASE, cursor=BASE), np.random.default_rng(1), None

    def add_epoch(changes, new):
        nonlocal base
        key_frame, state.epoch = state.epoch % KEY_FRAME_EVERY == 0, state.epoch + 1
        changes.calibrations.append(
            (state.epoch, key_frame, pack_calibration(new, None if key_frame else base))
        )
        changes.in_force.append((state.epoch - 1, state.epoch, START_S))
        base = new

    create_archive(path)
    with contextlib.closing(ArchiveWriter(path)) as writer:
        for hour in range(24 * days):
            changes, first = an_hour(state, draw), state.epoch + 1
            changes.lines = packed(
                replace(line, z=0.0, solved_epoch=first + row * epochs_an_hour // len(changes.lines))
                for row, line in enumerate(changes.lines.locations())
            )
            for _ in range(epochs_an_hour):
                placements = calibration.placements.copy()
                placements["position_m"][draw.integers(0, len(placements), 40)] += draw.normal(
                    0, 0.3, (40, 3)
                )
                add_epoch(changes, dataclasses.replace(calibration, placements=placements))
            if hour == 24 * days - 1:
                add_epoch(changes, dataclasses.replace(calibration, frames=(Frame("f2", (0.0, 0.0)),)))
            writer.write(changes)
            writer.seal_all()


def time_searches(path, days):
    def box(side_m):
        return (0.03, 0.03, 0.03 + side_m * DEGREES_PER_M, 0.03 + side_m * DEGREES_PER_M)

    night = Query(since_s=START_S + days * 86_400 - 12 * 3600, kinds=("gunshot",))
    searches = {
        "last night's gunshots": (find_events, night),
        "the same as incidents, newest first": (
            find_incidents,
            dataclasses.replace(night, newest_first=True),
        ),
        "a 2 km box, all time": (find_events, Query(bbox=box(2000))),
        "a 100 m box, all time": (find_events, Query(bbox=box(100))),
        "the same as incidents": (find_incidents, Query(bbox=box(100))),
        "an empty box, all time": (find_events, Query(bbox=(1, 1, 2, 2))),
    }
    for name, (find, query) in searches.items():
        with contextlib.closing(Archive(path)) as archive:
            took_ms = []
            for _ in range(2):
                began_s, page = time.process_time(), find(archive, query, [])
                took_ms.append(round(1000 * (time.process_time() - began_s)))
        print(f"{name}: {len(page.items)} items, {took_ms[0]} ms of CPU at first, and {took_ms[1]} ms again")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=("truth", "speed"))
    parser.add_argument("scenarios", nargs="*")
    parser.add_argument("--seeds", type=int, nargs=2, default=(1001, 1010), help="the first and the last")
    parser.add_argument("--arrays", type=int, default=60)
    parser.add_argument("--duration", type=float, default=420)
    parser.add_argument("--days", type=int, default=7)
    parser.add_argument("--copies", type=int, default=1, help="of 800 arrays, for speed")
    arguments = parser.parse_args()
    for scenario in arguments.scenarios:
        seeds = range(arguments.seeds[0], arguments.seeds[1] + 1)
        compare(scenario, seeds, num_arrays=arguments.arrays, duration_s=arguments.duration)
    if arguments.what == "speed":
        with tempfile.TemporaryDirectory() as scratch:
            long_history(Path(scratch) / "archive", arguments.days, arguments.copies)
            time_searches(Path(scratch) / "archive", arguments.days)
