"""Keeps in `scratch` each member's comparison with one track's source.

A fit ends by comparing every member with the source where it stands. Whatever judges that track next reads
those comparisons again, so no other track may be fitted in between.
"""

from soundfix.locate.fit.measure import Comparison, Row, compare
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.model.arrays import Floats
from soundfix.model.jit import inlined


@kernel
def compare_members(scene: Scene, memory: Memory, track: Record) -> None:
    for k in range(track["count"]):
        seen, kept = (
            compare(scene.laws, track, at(memory.heard, track["members"][k])),
            memory.scratch["compared"][k],
        )
        kept["range_m"] = seen.range_m
        _write(kept["rows"][0], seen.time)
        _write(kept["rows"][1], seen.azimuth)
        _write(kept["rows"][2], seen.elevation)


@inlined
def compared(memory: Memory, place: int) -> Comparison:
    """Return the comparison of the member at this place in the track that was last fitted or compared."""
    kept = memory.scratch["compared"][place]
    return Comparison(kept["range_m"], _read(kept["rows"][0]), _read(kept["rows"][1]), _read(kept["rows"][2]))


@inlined
def _write(kept: Floats, row: Row) -> None:
    kept[0], kept[1], kept[2], kept[3] = row.slopes
    kept[4], kept[5] = row.residual, row.variance


@inlined
def _read(kept: Floats) -> Row:
    return Row(kept[4], kept[5], (kept[0], kept[1], kept[2], kept[3]))
