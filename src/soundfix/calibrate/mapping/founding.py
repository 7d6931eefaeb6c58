"""Takes `LINKED` rows into a working map, as a new frame or as more arrays of an old one."""

import numpy as np

from soundfix.calibrate.clocks.site_time.site_clock import anchor
from soundfix.calibrate.mapping.overlay import rough_air
from soundfix.calibrate.mapping.reassociate import NEW_FRAME_PASSES
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import PLACED, TRACKED, FrameState, WorkingMap
from soundfix.model.arrays import Table
from soundfix.model.tables import recast


def found_frame(
    linked: Table,
    assumed: tuple[float, float],
    first_id: int,
    now_s: float,
    working_map: WorkingMap,
    intake: Intake,
) -> None:
    """Begin a frame, given its speed of sound with that speed's relative error, and its first report."""
    speed_mps, scale_sigma = assumed
    frame_state = FrameState(
        scale_sigma, None, now_s, assumed, NEW_FRAME_PASSES, window_id=first_id, rough=True
    )
    placements = recast(linked, PLACED)
    placements["region"] = working_map.add_frame(frame_state, rough_air(speed_mps, now_s))
    enter(placements, linked, working_map, fresh=True)
    anchor(linked["array"], first_id, working_map, intake)


def enter(placements: Table, linked: Table, working_map: WorkingMap, fresh: bool) -> None:
    """Add some `PLACED` rows, and the clocks of some linked arrays."""
    placements["from_s"], placements["until_s"] = -np.inf, np.inf
    working_map.place(placements)
    clocks = recast(linked, TRACKED)
    clocks["from_array_time_s"], clocks["fresh"] = -np.inf, fresh
    working_map.start_clocks(clocks)
