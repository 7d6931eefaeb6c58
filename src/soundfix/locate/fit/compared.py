"""Keeps in `scratch` each member's comparison with one track's source.

A fit ends by comparing every member with the source where it stands. Whatever judges that track next reads
those comparisons again, so no other track may be fitted in between.

One comparison is a long chain of roots and divisions, so the members are taken a vector at a time.
"""

from soundfix.compiler.simd import from_index, put, take, width
from soundfix.locate.fit.measure import (
    Comparison,
    Row,
    compare_each,
    gain_of,
    held_out,
    odds_but_for_gap,
    origin_of,
)
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at, at_each
from soundfix.locate.state.scene import Scene
from soundfix.model.arrays import Floats
from soundfix.model.jit import inlined


@kernel
def compare_members(scene: Scene, memory: Memory, track: Record) -> None:
    kept = memory.scratch["compared"]
    for first in range(0, track["count"], width()):
        seen = compare_each(scene.laws, track, origin_of(track), members_from(memory, track, first))
        put(kept["range_m"], first, seen.range_m)
        _write(kept["rows"][0], first, seen.time)
        _write(kept["rows"][1], first, seen.azimuth)
        _write(kept["rows"][2], first, seen.elevation)


@inlined
def members_from(memory: Memory, track: Record, first: int) -> Record:
    """Return a vector of a track's members. The last one fills any places that are left."""
    return at_each(memory.heard, track["members"][min(from_index(first), track["count"] - 1)])


@inlined
def compared_from(memory: Memory, first: int) -> Comparison:
    """Return the comparisons of those members, for the track that was last fitted or compared."""
    range_m, rows = take(memory.scratch["compared"]["range_m"], first), memory.scratch["compared"]["rows"]
    return Comparison(
        range_m, _read(rows[0], first, 1.0), _read(rows[1], first, 0.0), _read(rows[2], first, 0.0)
    )


@kernel
def find_gains(scene: Scene, memory: Memory, track: Record, is_by_others: bool) -> None:
    """Put the gains of that track's members in `scratch`, as judged by the whole fit or by the others."""
    laws, gains = scene.laws, memory.scratch["gains"]
    for first in range(0, track["count"], width()):
        seen, heard = compared_from(memory, first), members_from(memory, track, first)
        if is_by_others:
            seen = held_out(laws, track, seen)
        put(gains, first, odds_but_for_gap(laws, track, track["half_range_m"], heard, seen))
    for k in range(track["count"]):
        gains[k] = gain_of(track, at(memory.heard, track["members"][k]), gains[k])


@inlined
def _write(kept: Floats, first: int, row: Row) -> None:
    put(kept[0], first, row.slopes[0])
    put(kept[1], first, row.slopes[1])
    put(kept[2], first, row.slopes[2])
    put(kept[3], first, row.residual)
    put(kept[4], first, row.variance)


@inlined
def _read(kept: Floats, first: int, by_time: float) -> Row:
    slopes = take(kept[0], first), take(kept[1], first), take(kept[2], first), by_time
    return Row(take(kept[3], first), take(kept[4], first), slopes)
