"""Costs of the directory of homes, and of its two rivals, on a square site of random arrays.

    python -m bench.alternatives.other_homes [ARRAYS CELLS]

The rivals are a home by hash, and a new home that takes over the marks and asks the old one when unsure.
"""

import sys
import time
import tracemalloc
import zlib

import msgspec
import numpy as np

from soundfix.cluster.cells import surveys, zoning
from soundfix.cluster.cells.directory import MOVE_ARRAYS, Directory, Move, move_key
from soundfix.cluster.cells.grounds import GroundPlanner
from soundfix.cluster.cells.router import StoreReports
from soundfix.model.report import Report, Roster, tabulate
from soundfix.site.repeats import MARK, NEW, Repeats
from soundfix.store.cells import ROOT
from soundfix.store.state import Setting

SPACING_M, MARGIN_M, GATEWAY_ARRAYS, START_S = 200.0, 1400.0, 50, 1.8e9


def timed(label, work, per=None):
    began_s = time.process_time()
    result = work()
    took_s = time.process_time() - began_s
    print(f"{label}: " + (f"{1e6 * took_s / per:.2f} us a report" if per else f"{took_s:.2f} CPU-s"))
    return result


def reports_of(names, time_s):
    return [
        Report(array=name, boot=1, seq=1, time=time_s, doa=(0.6, 0.8, 0.0), reliability=0.8, kind="other")
        for name in names
    ]


def main(num_arrays=260_000, num_cells=40):
    rng = np.random.default_rng(1)
    names = [f"a{number:06}" for number in range(num_arrays)]
    points = np.zeros(num_arrays, surveys._POINT)
    points["ground_m"], points["present"] = SPACING_M * num_arrays**0.5 * rng.random((num_arrays, 2)), True
    survey = surveys.Survey(1, 1, MARGIN_M, names, points.tobytes())
    grants = timed("dividing", lambda: zoning.grants(survey, Directory(), ROOT, num_cells, 1, 10_000))

    repeats, roster = Repeats(), Roster()
    for time_s in (START_S - 600, START_S - 1, START_S):
        repeats.note(tabulate(reports_of(names, time_s), roster))
    settings = []
    for cell, (own, _) in grants.items():
        for start in range(0, len(own), MOVE_ARRAYS):
            moved = own[start : start + MOVE_ARRAYS]
            marks = repeats.marks_of(np.array([roster.arrays.index[name] for name in moved])).tobytes()
            move = Move(len(settings) + 1, ROOT, cell, moved, marks)
            settings.append(Setting(move_key(move.version), 2, msgspec.msgpack.encode(move)))
    directory = timed("loading the directory", lambda: Directory(settings))
    tracemalloc.start()
    copy = Directory(settings)
    memory, stored = tracemalloc.get_traced_memory()[0], sum(len(each.value) for each in settings)
    tracemalloc.stop()
    print(f"{copy.version} moves, {stored / 1e6:.0f} MB stored, {memory / 1e6:.0f} MB in memory")

    sample = [names[array] for array in rng.integers(num_arrays, size=50_000)]
    new, old = reports_of(sample, START_S + 1), reports_of(sample, START_S - 0.5)
    timed("routing new reports", lambda: directory.route(new), len(new))
    timed("routing reports from before the move", lambda: directory.route(old), len(old))
    encoded = timed("encoding", lambda: msgspec.msgpack.encode(StoreReports(1, [("", new)])), len(new))
    timed("decoding", lambda: msgspec.msgpack.decode(encoded, type=StoreReports), len(new))

    seen = {}
    for cell, (own, margin) in grants.items():
        rows = [roster.arrays.index[name] for name in own + margin]
        seen[cell] = surveys.Survey(1, 1, MARGIN_M, own + margin, points[rows].tobytes())
    planner = GroundPlanner(directory)

    def plan():
        return planner.grounds(grants, seen, planner.rehome(seen, 10_000, set()), set())

    grounds = timed("a new leader's first round", plan)
    for name, cell in planner.rehome(seen, 10_000, set()).items():
        move = Move(directory.version + 1, directory.home_of(name), cell, [name], marks[: MARK.itemsize])
        directory.note(move_key(move.version), msgspec.msgpack.encode(move))
    timed(f"the round after {directory.version - len(settings)} strays have moved", plan)
    seen[1] = msgspec.structs.replace(seen[1], digest=2)
    timed("a round in which one cell has changed", plan)

    def by_hash(name):
        return 1 + zlib.crc32(name.encode()) % num_cells

    tree = zoning.tree_of(points["ground_m"])
    gateways = tree.query(points["ground_m"][:1000], k=GATEWAY_ARRAYS)[1]
    for label, home_of in ("by ground", directory.home_of), ("by hash", by_hash):
        pulled = [
            [home_of(n) for n in own + margin if home_of(n) != c] for c, (own, margin) in grants.items()
        ]
        homes = [{home_of(names[array]) for array in arrays} for arrays in gateways]
        print(
            f"{label}: a report is stored in {1 + sum(map(len, pulled)) / num_arrays:.2f} logs;",
            f"a cell pulls from {np.mean([len(set(each)) for each in pulled]):.1f} others;",
            f"a gateway needs {np.mean([len(each) for each in homes]):.1f} cells",
        )
    print(
        f"largest ground: {max(len(msgspec.msgpack.encode(each)) for each in grounds.values()) / 1e3:.0f} kB"
    )

    # With the marks handed over, the new home raises them. Whatever then comes out of order is unsure.
    taker = Repeats(repeats.marks(num_arrays))
    for step in range(1, 101):
        taker.note(tabulate(reports_of(names[:1000], START_S + 10 * step), roster))
    late = reports_of(names[:1000], START_S + 5 + 10 * 20)
    asked = np.mean(taker.peek(tabulate(late, roster)) != NEW)
    to_giver = len(directory.route(late).get(ROOT, ())) / len(late)
    print(
        f"of a backlog from after the move, the giver is needed for {asked:.0%} if asked, {to_giver:.0%} now"
    )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
