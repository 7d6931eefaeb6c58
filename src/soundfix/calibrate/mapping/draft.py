"""What a vote on headings gives with no solve: places from ties, clocks from receipts and voted headings.

Such a *draft* locates sounds, with wide ellipses, while the first map waits for quiet ground.
Its plain sounds also show which ties are blunders, and when the wait is over. It is a copy of the working
map, and only the noise laws outlast it.
"""

import copy

import numpy as np

from soundfix.calibrate.link.headings import PLACES_OFFSET_S
from soundfix.calibrate.mapping.founding import found_frame
from soundfix.calibrate.mapping.plain_trial import try_on_plain_sounds
from soundfix.calibrate.mapping.scale import measure_scale, on_the_earth
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tracking.tracker import learn
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import NO_ROW, Refusal
from soundfix.model.noise import Noise

_WIND_SIGMA_MPS = 2.5
# A vote's sigmas leave a first pass room to find its sounds. A locator with so much room makes ghosts.
_HEADING_SHARE = 0.5
_LEAST_OFFSET_SIGMA_S = 0.015
_STRAY_SHARE = 0.6  # of an array's reports; no rate has been learned, and too low a guess makes ghosts too
_TRIED_REPORTS = 50  # for each array
# A patch is round an array that is busier than this share of the others. Its sounds take 0.3 s to associate.
_BUSY_QUANTILE, _PATCH_ARRAYS, _PATCH_REPORTS = 0.75, 250, 5000
_LEAST_PATCH_ARRAYS = 100


def draft_map(
    voted: Table,
    assumed: tuple[float, float],
    first_id: int,
    now_s: float,
    working_map: WorkingMap,
    intake: Intake,
    options: CalibratorOptions,
) -> WorkingMap:
    """Return a copy of a working map that has no frame, with a placement for each `LINKED` row of a vote."""
    draft, arrays = copy.deepcopy(working_map), working_map.arrays[voted["array"]]
    speed_mps, sigma = assumed
    readings = voted["array"], arrays["temperature_s"], arrays["temperature_c"]
    found = measure_scale(*readings, np.full(len(voted), speed_mps), options.humidity_percent)
    if found and options.speed_of_sound_mps is None:
        speed_mps, sigma = speed_mps * found.factor, found.sigma
    found_frame(voted, (speed_mps, sigma), first_id, now_s, draft, intake)
    draft.confine_clocks()
    # The ties give its metres, so any doubt of the scale is one of the speed.
    sigma_mps = speed_mps * on_the_earth(sigma, speed_mps, options.thermometer_error_c)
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
    draft.note_unconfirmed(np.ones(len(draft.arrays), bool))
    return draft


def show_unrefuted(draft: WorkingMap, first_id: int, intake: Intake, effort: Effort) -> Ints:
    """Show the placements that a draft's plain sounds do not refute. Return how many each has fitted."""
    reports = intake.of(draft.arrays["clock"] != NO_ROW, first_id)
    num_fitted, _, is_refuted = try_on_plain_sounds(reports, _TRIED_REPORTS, draft, effort)
    draft.show(np.arange(len(is_refuted)), ~is_refuted, np.full(len(is_refuted), Refusal.NO_MATCH))
    return num_fitted


def patch_noise(draft: WorkingMap, first_id: int, intake: Intake, effort: Effort) -> Noise:
    """Return the noise laws that one busy patch of a draft shows. The defaults are vague, and make ghosts."""
    arrays = draft.placements["array"][draft.placements["shown"]].astype(np.int64)
    if len(arrays) < _LEAST_PATCH_ARRAYS:
        return draft.calibration.noise
    reports, patch = intake.since(first_id), copy.deepcopy(draft)
    middle = arrays[np.argsort(np.bincount(reports["array"])[arrays])[[round(_BUSY_QUANTILE * len(arrays))]]]
    reports = reports.compress(np.isin(reports["array"], draft.nearest(middle, arrays, _PATCH_ARRAYS)))
    learn(Association.of(reports[-_PATCH_REPORTS:], patch, effort), patch, effort)
    return patch.calibration.noise
