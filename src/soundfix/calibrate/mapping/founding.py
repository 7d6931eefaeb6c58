"""Takes `LINKED` rows into a working map: as a new frame, as more arrays of an old one, or as a draft.

A *draft* is what a vote on headings gives before any sound is matched: places from ties, clocks from receipts
and voted headings. It locates a large site's sounds, with wide ellipses, while the first map waits for quiet
ground. It is a copy of the working map, so nothing is ever learned from it.
"""

import copy

import numpy as np

from soundfix.calibrate.clocks.site_time.site_clock import anchor
from soundfix.calibrate.link.headings import PLACES_OFFSET_S
from soundfix.calibrate.mapping.overlay import rough_air
from soundfix.calibrate.mapping.reassociate import NEW_FRAME_PASSES
from soundfix.calibrate.mapping.scale import measure_scale, on_the_earth
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import PLACED, TRACKED, FrameState, WorkingMap
from soundfix.model.arrays import Table
from soundfix.model.calibration import Refusal
from soundfix.model.tables import recast

_WIND_SIGMA_MPS = 2.5
# A vote's sigmas leave a first pass room to find its sounds. A locator with so much room makes ghosts.
_HEADING_SHARE = 0.5
_LEAST_OFFSET_SIGMA_S = 0.015
_STRAY_SHARE = 0.6  # of an array's reports; no rate has been learned, and too low a guess makes ghosts too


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


def draft_map(
    voted: Table,
    assumed: tuple[float, float],
    first_id: int,
    now_s: float,
    working_map: WorkingMap,
    intake: Intake,
    options: CalibratorOptions,
) -> WorkingMap:
    """Return a copy of a working map that has no frame, in which the voted arrays are shown, unconfirmed."""
    draft, (speed_mps, sigma), arrays = (
        copy.deepcopy(working_map),
        assumed,
        working_map.arrays[voted["array"]],
    )
    readings = (
        voted["array"],
        arrays["temperature_s"],
        arrays["temperature_c"],
        np.full(len(voted), speed_mps),
    )
    if options.speed_of_sound_mps is None and (found := measure_scale(*readings, options.humidity_percent)):
        speed_mps, sigma = speed_mps * found.factor, found.sigma
    found_frame(voted, (speed_mps, sigma), first_id, now_s, draft, intake)
    draft.confine_clocks()
    # The ties give its metres, so any doubt of the scale is one of the speed.
    sigma_mps = speed_mps * on_the_earth(sigma, speed_mps, options.thermometer_error_c)
    sigma_mps = max(sigma_mps, draft.regions["speed_sigma_mps"].max())
    draft.restate_air(slice(None), speed_sigma_mps=sigma_mps, wind_sigma_mps=_WIND_SIGMA_MPS)
    sent = np.bincount((reports := intake.since(first_id))["array"])[voted["array"]]
    draft.restate_placements(
        slice(None),
        heading_sigma_rad=_HEADING_SHARE * voted["heading_sigma_rad"],
        clutter_hz=_STRAY_SHARE * sent / max(now_s - reports["received_s"][0], 1.0),
    )
    offset_s2 = np.maximum(voted["offset_sigma_s"] ** 2 - PLACES_OFFSET_S**2, _LEAST_OFFSET_SIGMA_S**2)
    draft.restate_clocks(slice(None), offset_sigma_s=np.sqrt(offset_s2))
    draft.regroup(len(draft.frame_states) - 1)
    rows = np.arange(len(draft.placements))
    draft.show(rows, np.ones(len(rows), bool), np.full(len(rows), Refusal.NONE))
    draft.note_unconfirmed(np.ones(len(draft.arrays), bool))
    return draft
