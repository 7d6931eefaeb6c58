"""The loop that attends to runs: it follows those that are due, and tries the reports that nothing explains.

Sweeps fall on a fixed grid of time, between the reports, so the outcome does not depend on how the stream is
cut into calls. A run takes no report from a bang: it only makes the bang's case harder, by its beams.
"""

import math

from soundfix.locate.associate.routine import is_routine_at
from soundfix.locate.beams import SEED_WAIT_S, next_sweep_s
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.kernels.reference import by_reference
from soundfix.locate.state.memory import NOBODY, PROPOSALS_PER_STEP, Memory, at
from soundfix.locate.state.scene import FAMILIES, Scene
from soundfix.locate.sustained.follow import follow
from soundfix.locate.sustained.listen import chance_hz, is_loose
from soundfix.locate.sustained.trial import try_again, try_seed
from soundfix.locate.sustained.workspace import ON_TRIAL
from soundfix.model.arrays import Table
from soundfix.model.jit import compiled_whole

# Known runs explain a report at the edge of a beam with this rate. It may be that of a second saw near by.
_OFF_BEAM_HZ = 1.5
# A run makes many reports, so one that is likelier a routine sound's echo is not tried. But that takes this
# rate of chance reports too, since elsewhere the supposed sounds may be the run's own.
_BUSY_HZ = 0.1
# The share of runs among all sounds follows this many of the newest tracks.
_TRACKS_REMEMBERED = 20_000.0
# A locator that follows another tries one seed in so many. A run gives several a second, and nobody waits.
_FOLLOWED_SEEDS_ONE_IN = 5


@compiled_whole
def sweep(scene: Scene, memory: Memory, work: Record, drafts: Table) -> None:
    """Follow the runs that are due, and try new seeds. If the proposals need emptying, it remains due."""
    _sweep(by_reference(scene), by_reference(memory), work, drafts)


@kernel
def _sweep(scene: Scene, memory: Memory, work: Record, drafts: Table) -> None:
    scratch, due_s = memory.scratch, math.inf
    for run in memory.runs:
        if run["serial"] != NOBODY and run["due_s"] <= scratch["now_s"]:
            if _is_outbox_full(memory):
                return
            if run["heard_s"] == ON_TRIAL:
                try_again(scene, memory, work, drafts, run)
            else:
                follow(scene, memory, work, drafts, run)
    scratch["last_seed"] = max(scratch["last_seed"], scratch["last_heard"] - len(memory.heard))
    while scratch["last_seed"] < scratch["last_heard"]:
        serial = scratch["last_seed"] + 1
        if at(memory.reports, serial)["received_s"] > scratch["now_s"] - SEED_WAIT_S:
            due_s = scratch["now_s"]
            break
        if _is_outbox_full(memory):
            return
        scratch["last_seed"] = serial
        if scratch["following"] and serial % _FOLLOWED_SEEDS_ONE_IN:
            continue
        seed = at(memory.heard, serial)
        if (
            is_loose(seed, serial, seed["frame"])
            and not (_BUSY_HZ < seed["clutter_hz"] < seed["echo_hz"] and is_routine_at(scene, memory, seed))
            and seed["lasting_hz"] < chance_hz(scene.laws, seed) + _OFF_BEAM_HZ
        ):
            try_seed(scene, memory, work, drafts, seed)
    for run in memory.runs:
        if run["serial"] != NOBODY:
            due_s = min(due_s, run["due_s"])
    _count_tracks(scratch)
    scratch["sweep_s"] = next_sweep_s(max(scratch["now_s"], due_s - 1e-3)) if due_s < math.inf else math.inf


@kernel
def _is_outbox_full(memory: Memory) -> bool:
    # A run's line takes the room of two, with its kin.
    return bool(2 * memory.scratch["num_proposed"] + PROPOSALS_PER_STEP > len(memory.proposed))


@kernel
def _count_tracks(scratch: Record) -> None:
    made, scratch["last_counted"] = scratch["last_track"] - scratch["last_counted"], scratch["last_track"]
    kept = math.exp(-made / _TRACKS_REMEMBERED)
    scratch["tracks_seen"] = scratch["tracks_seen"] * kept + made
    for family in range(FAMILIES):
        scratch["runs_seen"][family] *= kept
