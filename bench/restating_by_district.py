"""Compare restating by district with restating by the whole site's maps, on a stopped node's archive.

python -m bench.restating_by_district site/n1/archive.sqlite
"""

import itertools
import sys
import time
from pathlib import Path

import numpy as np

from soundfix.feed.packed.packing import decode_location
from soundfix.site.epochs.restating import EpochPlacements, Passage
from soundfix.store.archive.reader import Archive
from soundfix.store.queries.atlas import atlas_of
from soundfix.store.queries.events import lines_at
from soundfix.store.segments.directory import Series

NUM_LINES = 20_000


def main():
    archive = Archive(Path(sys.argv[1]))
    state, index, atlas = archive.state(), archive.roster().arrays.index, atlas_of(archive)
    for series in Series:
        size = sum(
            archive.blocks.directory(series, sealed=each).units["size"].sum() for each in (False, True)
        )
        print(f"{series}: {size / 1e6:.1f} MB")
    cuts = [(epoch, cut) for epoch in range(1, state.epoch + 1) if (cut := archive.districts.cut(epoch))]
    moved = [since == epoch for epoch, cut in cuts for since in cut.steady_since.values()]
    print(f"{len(cuts)} epochs, {state.districts.last_block} versions; a map moved in {np.mean(moved):.0%}")
    cursors = np.unique(np.random.default_rng(1).integers(state.cursor_base + 1, state.cursor, NUM_LINES))
    lines = [line for line in lines_at(archive, cursors.tolist()) if line.location.status == "located"]
    lines.sort(key=lambda line: (line.location.solved_epoch, line.location.frame))
    new, rows, spent_s = EpochPlacements(archive.calibration(state.epoch)), [], 0.0
    for (epoch, frame), own in itertools.groupby(
        lines, lambda at: (at.location.solved_epoch, at.location.frame)
    ):
        old = EpochPlacements(archive.calibration(epoch))
        passage = Passage(old, frame, new)
        for line in own if len(passage) and not atlas.is_steady(frame) else ():
            whole, spent_s = decode_location(line.json), spent_s - time.process_time()
            given, spent_s = atlas.restate(line).location, spent_s + time.process_time()
            exact = passage.restate(whole, [index[name] for name, _, _ in whole.reports])
            moved_m = np.hypot(exact.x - whole.x, exact.y - whole.y) * (exact.frame == whole.frame)
            apart = np.hypot(given.x - exact.x, given.y - exact.y) / exact.ellipse.semi_major_m
            rows.append(
                (
                    bool(exact.as_published),
                    apart,
                    given.ellipse.semi_major_m / exact.ellipse.semi_major_m,
                    moved_m,
                )
            )
    restated, apart, sizes, moved_m = np.array(rows).T
    print(f"{len(rows)} lines, {restated.mean():.0%} restated, at {1e6 * spent_s / len(rows):.0f} µs each")
    print(
        f"apart, in semi-majors: p50, p99, p99.9, most {np.percentile(apart, [50, 99, 99.9, 100]).round(3)}"
    )
    print(f"ratio of the axes: least, p0.1, p99.9, most {np.percentile(sizes, [0, 0.1, 99.9, 100]).round(2)}")
    print(f"furthest move within one frame: {moved_m.max():.0f} m")


if __name__ == "__main__":
    main()
