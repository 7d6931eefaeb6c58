"""The rule for a frame: it is one rigid body, which shared sounds hold together.

Two bodies that have both heard three spots are one, since those fix their shift, their turn and the lag
between their clocks. How stiff that joint is, the solve says, and a hinge goes into the ellipses. With fewer
spots the solve has a way of bending that costs nothing, and that no sampling of its errors shows.
"""

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from soundfix.calibrate.mapping.reassociate import Area
from soundfix.calibrate.state.sound_reservoir import SoundReservoir, spots
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import find_rows

_BINDING_SPOTS = 3
_EARSHOT_M = 1500.0  # arrays further apart than this hardly ever hear one sound, in any weather


def rigid_bodies(placements: Table, proven: Mask, evidence: SoundReservoir) -> Ints:
    """Return a number for each of one frame's `PLACED` rows, the same for those of one body.

    Those that are `proven` were one body when last published. Silence is no evidence against that, so they
    stay one wherever they are within earshot of each other.
    """
    count, rows = len(placements), np.flatnonzero(proven)
    one, other = rows[
        KDTree(placements["position_m"][rows, :2]).query_pairs(_EARSHOT_M, output_type="ndarray").T
    ]
    body = connected_components(sparse.coo_array((np.ones(len(one)), (one, other)), (count, count)), False)[1]
    row = find_rows(placements["id"], evidence.reports["placement_id"])
    spot = np.unique(spots(evidence.sounds), return_inverse=True)[1][evidence.reports["sound"][row != NO_ROW]]
    row = row[row != NO_ROW]
    while True:
        size = body.max() + 1, spot.max(initial=0) + 1
        heard = (sparse.csr_array((np.ones(len(row)), (body[row], spot)), size) > 0).astype(np.int32)
        num_bodies, merged = connected_components(heard @ heard.T >= _BINDING_SPOTS, False)
        if num_bodies == size[0]:
            return np.asarray(body, np.int64)
        body = merged[body]


def part(rows: Ints, working_map: WorkingMap, evidence: SoundReservoir, now_s: float) -> None:
    """Make some placements of one frame a frame of their own, which a pass has yet to bear out."""
    old = working_map.part_frame(rows, now_s)
    evidence.part(working_map.placements["id"][rows], len(working_map.frame_states) - 1)
    # Nothing says which side located a landmark, so the old frame hears that ground again.
    area, left = Area.around(working_map.placements[rows], working_map.half_range_m), working_map.members(old)
    evidence.forget_landmarks(old, area.holds)
    if len(beside := left[area.holds(working_map.placements[left])]):
        working_map.call_for_passes(old, max(working_map.frame_states[old].passes_due, 1), beside)
