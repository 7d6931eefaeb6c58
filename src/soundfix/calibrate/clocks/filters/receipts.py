"""Sets receipts against clocks. Sharp clocks show the radio's delays, and those show the vague clocks.

So through any silence a clock is known about as well as the radio's delay, as soon as its array reports.
"""

import numpy as np

from soundfix.calibrate.clocks.receipts.radio import LONGEST_DELAY_S
from soundfix.calibrate.clocks.receipts.radio_delay import LAG_DOUBT, LEAST_LAG_S
from soundfix.calibrate.resect.search import DRIFT_SIGMA
from soundfix.calibrate.state.working_map import SHARED_DRIFT_SIGMA, WorkingMap
from soundfix.calibrate.tracking.watch import MISFIT_ALARM
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import NO_ROW, clock_sigma_s

# In sigmas of a receipt: sounds have not yet sharpened a rough clock, and a vague one is read from receipts.
_ROUGH_SIGMAS = 0.5
_VAGUE_SIGMAS = 2.0
_LOST_SIGMAS = 10.0  # a lone report may have been held up, so it is believed only against a clock this vague
CLOCK_SIGMAS = 3.0  # A receipt within so many sigmas of a clock's own error shows no step and no backlog.
_RATE_SIGMA = 10e-6  # of a crystal's rate through the seasons
_HELD_UP_SIGMAS = 6.0  # of a receipt
_DRIFTED_SIGMAS = 2.0  # of a clock's error; the rest of a larger one is likelier a step than its rate


def read_receipts(
    reports: Table, working_map: WorkingMap, longest_s: float, live: Mask | bool = True
) -> tuple[Table, Table]:
    """Bring the radio and the vague clocks up to date. Return the timely reports, then the untimely.

    Only the reports that came `live` may set a clock.
    """
    clocks, site_time_s = working_map.read(reports)
    covered = clocks != NO_ROW
    reports, delay_s, clocks = (
        reports.compress(covered),
        (reports["received_s"] - site_time_s)[covered],
        clocks[covered],
    )
    # A clock has aged only by the time that has passed, whatever one report's time may claim.
    own = working_map.clocks.take(clocks)
    time_s = np.minimum(reports["array_time_s"], reports["received_s"] + own["offset_s"])
    sigma_s = clock_sigma_s(own, time_s)
    radio, rough = working_map.radio, sigma_s > _ROUGH_SIGMAS * working_map.radio.sigma_s
    # The end of a backlog is no more the radio's delay than the rest of it.
    draining = np.isin(reports["array"], reports["array"][delay_s > LONGEST_DELAY_S])
    radio.learn(delay_s[~rough & ~draining & (working_map.arrays["misfit"][reports["array"]] < MISFIT_ALARM)])
    sigma_s = receipt_sigma_s(own, time_s)
    working_map.follow_links()
    present = clocks == working_map.arrays["clock"][reports["array"]]
    sharp = present & ~draining & (sigma_s < LEAST_LAG_S / 2)
    radio.links.note(reports.compress(sharp), delay_s[sharp])
    late_s = delay_s - radio.usual_s
    vague = (sigma_s > _VAGUE_SIGMAS * radio.sigma_s) & (np.abs(late_s) < CLOCK_SIGMAS * sigma_s)
    vague &= (np.bincount(reports["array"])[reports["array"]] > 1) | (sigma_s > _LOST_SIGMAS * radio.sigma_s)
    # A clock that was read from a report which had been held up shows it by one that seems too prompt.
    wrong = rough & (late_s < -CLOCK_SIGMAS * radio.sigma_s)
    # But a clock has one line for all its past, so what its error cannot account for is left for a step.
    wrong &= late_s > -CLOCK_SIGMAS * sigma_s - _HELD_UP_SIGMAS * radio.sigma_s
    live = np.broadcast_to(live, len(covered))[covered]
    if (read := live & (vague | wrong) & present).any():
        delay_s += reset_clocks(reports[read], working_map, lagging=True)[reports["array"]]
    timely = np.abs(delay_s) <= longest_s
    return reports.compress(timely), reports.compress(~timely)


def receipt_sigma_s(clocks: Table, array_time_s: Floats) -> Floats:
    """Return some clocks' errors against the service's, which take in the drift that all of them share.

    However long the silence, a crystal's rate stays near what it was.
    """
    since_s = np.abs(array_time_s - clocks["reference_array_time_s"])
    sigma_s = np.hypot(clock_sigma_s(clocks, array_time_s), SHARED_DRIFT_SIGMA * since_s)
    most_s = clocks["offset_sigma_s"] + np.hypot(clocks["drift_sigma"], _RATE_SIGMA) * since_s
    return np.asarray(np.minimum(sigma_s, most_s))


def reset_clocks(reports: Table, working_map: WorkingMap, *, lagging: bool = False) -> Floats:
    """Set some arrays' clocks by live reports. Return, by array, what has been added to its offset.

    If `lagging`, the links' own lags are allowed for. After a step, that will have passed for one.
    """
    arrays, newest = np.unique(reports["array"][::-1], return_index=True)
    time_s, rows = reports["array_time_s"][::-1][newest], working_map.arrays["clock"][arrays]
    clocks = working_map.clocks.take(rows)
    since_s, shifts_s = time_s - clocks["reference_array_time_s"], np.zeros(len(working_map.arrays))
    lags_s = lagging * working_map.radio.links.lags_s(arrays, working_map.radio.usual_s)
    offsets_s = working_map.radio.offsets_s(reports, arrays) + lags_s
    shifts_s[arrays] = offsets_s - clocks["offset_s"] - clocks["drift"] * since_s
    clocks["drift"] += _drift_steps(clocks, time_s, shifts_s[arrays], working_map.radio.sigma_s)
    unheard_s = (time_s - clocks["updated_array_time_s"]).clip(0)
    wandered = np.hypot(clocks["drift_sigma"], clocks["wander"] * np.sqrt(unheard_s))
    # A rate stays within a band, so no silence leaves it less known than that of a crystal never seen.
    clocks["drift_sigma"] = np.minimum(wandered, np.maximum(clocks["drift_sigma"], DRIFT_SIGMA))
    clocks["offset_s"] = offsets_s
    clocks["offset_sigma_s"] = np.maximum(working_map.radio.sigma_s, LAG_DOUBT * np.abs(lags_s))
    clocks["reference_array_time_s"] = clocks["updated_array_time_s"] = time_s
    working_map.restate_lines(rows, clocks)
    return shifts_s


def _drift_steps(clocks: Table, time_s: Floats, shifts_s: Floats, radio_sigma_s: float) -> Floats:
    """Return what shifts of their offsets say of some clocks' rates, which rare sounds could never teach.

    The rates' sigmas are left as they are, since any one receipt may have been held up.
    """
    sigma_s = np.hypot(clock_sigma_s(clocks, time_s), radio_sigma_s)
    both = clocks["drift_sigma"] ** 2 * (time_s - clocks["reference_array_time_s"])
    return np.asarray(both / sigma_s * (shifts_s / sigma_s).clip(-_DRIFTED_SIGMAS, _DRIFTED_SIGMAS))
