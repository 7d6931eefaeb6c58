"""Gives a stopped node the true calibration, so that a short run can measure a site under load."""

import contextlib
import pickle
import time
from dataclasses import replace

from soundfix.cluster.files.origin import Untried, declare_origin, incoming_archive
from soundfix.simulator.districts import Districts
from soundfix.simulator.excerpts import districted_calibration
from soundfix.simulator.stage import DEFAULT_START_UNIX_S, draw_stage
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.store.archive.writer import ArchiveWriter, create_archive
from soundfix.store.schema.epochs import pack_calibration
from soundfix.store.schema.state import Changes, State


def make(scenario, seed, cache):
    """Write the true calibration to the cache, unless it holds that of this very world."""
    world = f"{scenario.name} {scenario.num_arrays} {scenario.duration_s} {seed}"
    label = cache.with_name(f"{cache.name}.world")
    if cache.exists() and label.exists() and label.read_text() == world:
        return
    if scenario.district_arrays:
        cache.write_bytes(pickle.dumps(districted_calibration(Districts(draw_stage(scenario, seed)))))
    else:
        size = {name: getattr(scenario, name) for name in ("num_arrays", "duration_s", "uneven")}
        made = make_world(scenario.name, seed, **size)
        cache.write_bytes(pickle.dumps((true_calibration(made), made.roster)))
    label.write_text(world)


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
