"""Gives a stopped node the true calibration, so that a short run can measure a site under load."""

import contextlib
import pickle
import time
from dataclasses import replace

from soundfix.cluster.files.origin import Untried, declare_origin, incoming_archive
from soundfix.simulator.stage import DEFAULT_START_UNIX_S
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.store.archive_writer import ArchiveWriter, create_archive
from soundfix.store.epochs import pack_calibration
from soundfix.store.state import Changes, State


def make(scenario, seed, cache):
    if not cache.exists():
        world = make_world(
            scenario.name, seed, num_arrays=scenario.num_arrays, duration_s=scenario.duration_s
        )
        cache.write_bytes(pickle.dumps((true_calibration(world), world.roster)))


def store(node_dir, scenario, seed, start_s, cache):
    make(scenario, seed, cache)
    calibration, roster = pickle.loads(cache.read_bytes())
    plant(node_dir, shifted(calibration, start_s - DEFAULT_START_UNIX_S), roster)


def plant(node_dir, calibration, roster):
    """Begin the site's history anew from this calibration, as a restore given now would."""
    block = pack_calibration(calibration, None)
    state = State(position=1, cursor_base=2**48, cursor=2**48, stored_epoch=1)
    with incoming_archive(node_dir) as path:
        create_archive(path)
        with contextlib.closing(ArchiveWriter(path)) as writer:
            writer.write(
                Changes(state, roster.arrays.names, roster.kinds.names, calibrations=[(1, True, block)])
            )
        declare_origin(node_dir, state.position, untried=Untried(given_s=time.time()))


def shifted(calibration, shift_s):
    tables = {name: getattr(calibration, name).copy() for name in ("regions", "placements", "clocks")}
    for table in tables.values():
        for field in table.dtype.names:
            if field.endswith("time_s") or field in ("from_s", "until_s"):
                table[field] += shift_s
    return replace(calibration, **tables)
