"""Locates the sounds of a district whose clocks were all lost at once, by a power cut or a time server.

The arrays are still where they were, and a live report's receipt tells its clock to a tenth of a second.
Nothing here is kept but the sounds: each clock must still be found from them, by the usual tests.
"""

import numpy as np
from scipy import ndimage

from soundfix.calibrate.clocks.repair.offsets import sharpen
from soundfix.calibrate.clocks.repair.queues import REACH_M
from soundfix.calibrate.clocks.repair.receipt_clocks import clocks_by_receipt
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import NO_ROW, clock_sigma_s

# An array hears no located sound if, of its nearest so many, this share wait for clocks.
_NEIGHBOURS = 9
_INNER_SHARE = 0.75
# The clocks' sigma in each association is this share of the radio's spread, down to the least.
_SIGMA_SHARES = (1.0, 0.4, 0.15)
_LEAST_SIGMA_S = 0.012
_SHARED_SHARE = 0.25  # of it is left in the sounds: the mean error of the receipts of all who hear one
# Hearing starts so many reports an array before this share of the waiting had changed, to have sounds whole.
_EARLIER_REPORTS = 2
_EARLY_QUANTILE = 0.25
_MOST_REPORTS = 80  # for each array; the rest of a long backlog would add nothing


def landmarks_round(
    waiting: Ints, working_map: WorkingMap, intake: Intake, effort: Effort
) -> tuple[Table, float]:
    """Return the sounds around some arrays since they lost their clocks, and the sounds' shared error."""
    first_id = int(
        np.quantile(working_map.arrays["since_id"][waiting], _EARLY_QUANTILE)
    ) - _EARLIER_REPORTS * len(working_map.arrays)
    near = working_map.arrays_near(waiting, REACH_M)
    clocks, most = clocks_by_receipt(waiting, working_map, intake), _MOST_REPORTS * int(near.sum())
    own = intake.since_change(np.isin(np.arange(len(near)), clocks["array"]))
    if not len(own) or not has_interior(waiting, working_map):
        reports = intake.of(near & (working_map.arrays["clock"] != NO_ROW), first_id, most)
        return Association.of(reports, working_map, effort).landmarks(working_map), 0.0
    clocks = clocks[np.isin(clocks["array"], own["array"])]
    # Before a step, the old clock holds.
    clocks["from_array_time_s"] = ndimage.minimum(own["array_time_s"], own["array"], clocks["array"])
    draft = working_map.draft()
    draft.start_clocks(clocks)
    reports = intake.of(near & (draft.arrays["clock"] != NO_ROW), first_id, most)
    sigmas_s = [max(share * working_map.radio.sigma_s, _LEAST_SIGMA_S) for share in _SIGMA_SHARES]
    found = sharpen(reports, draft, draft.arrays["clock"][clocks["array"]], sigmas_s, effort)
    return found.landmarks, _SHARED_SHARE * working_map.radio.sigma_s


def inherit_doubt(retimed: Ints, shared_s: float, working_map: WorkingMap) -> None:
    """Widen new clocks' sigmas: none is surer than the sounds and the neighbours that it was found from."""
    if len(retimed):
        rows = working_map.arrays["clock"]
        near = working_map.clocks[
            rows[working_map.nearest(retimed, np.flatnonzero(rows != NO_ROW), _NEIGHBOURS)]
        ]
        usual_s = np.median(clock_sigma_s(near, near["updated_array_time_s"]), axis=1)
        sigmas_s = np.maximum(working_map.clocks["offset_sigma_s"][rows[retimed]], usual_s.clip(shared_s))
        working_map.restate_clocks(rows[retimed], offset_sigma_s=sigmas_s)


def has_interior(waiting: Ints, working_map: WorkingMap) -> bool:
    """Return whether any of these arrays stands among hardly any others."""
    near = working_map.nearest(
        waiting, np.flatnonzero(working_map.arrays["placement"] != NO_ROW), _NEIGHBOURS
    )
    return bool((np.isin(near, waiting).mean(axis=1) > _INNER_SHARE).any())
