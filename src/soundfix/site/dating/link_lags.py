"""How much slower than it seems each array's link may be.

When an array's lead falls within one boot, its clock has stepped back or its link has become slower, and its
receipts are the same either way. So the fall is kept as a *possible lag* of the link, whatever the
calibration makes of it, and through any later reboot. It is given up when the lead rises again, when the
calibrator has proof of a step, or when sounds tie the array to others that have none.

A link may also become slower while its lead shows nothing, because the clock is set at about that time, or
because the array is silent for so long that the fall passes for drift. What each such time could hide is kept
as the link's *unseen lag*. Only sounds that tie the array to others with less can take that away.
"""

import numpy as np

from soundfix.calibrate.clocks.receipts.receipt_offsets import MOST_DRIFT
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.arrays import Table
from soundfix.model.jit import compiled

LONGEST_FALL_S = 60.0  # no link holds every report for longer than this, and each for just as long
# This is well above the delay of a satellite link, and under the minute at which a ranger is told of a doubt.
_LONGEST_UNSEEN_S = 45.0
_PROOF_REACH_S = 60.0  # clocks that step together do so within this of each other
_REFUTING_SOUNDS = 3  # in a row; a report that a wrong clock reads may fit one or two by chance
_SAME_SOUND_S = 1.0  # lines that are this near in time may be revisions of one

LINK_LAG = np.dtype(
    [
        ("lag_s", "f8"),
        ("unseen_s", "f8"),
        ("first_unseen_s", "f8"),  # what it was when this core began, and any fall since made part of it
        ("unseen_since_s", "f8"),  # no report that came before this had more than that
        ("raised_s", "f8"),  # the receipt by which it may last have grown
        ("states_ages", "?"),  # its reports say how long they have waited, so no lag can go unseen
        ("lead_s", "f8"),  # follows the array's lead, but no faster than a clock can drift
        ("heard_s", "f8"),  # when it last did
        ("is_inherited", "?"),  # that lead is a calibration's, and may be from before the lag
        ("fall_s", "f8"),  # the last fall, and the receipts between which it came
        ("fell_after_s", "f8"),
        ("fell_before_s", "f8"),
        ("num_refuting", "i8"),
        ("refuted_s", "f8"),  # the time of the last such sound
        ("allowed_s", "f8"),  # the longest lag that any of those sounds allows
    ],
    align=True,
)


@kernel
def most_lag_s(link: Record) -> float:
    """Return how much slower than it seems a link may be, for either cause."""
    return float(link["lag_s"] + (0.0 if link["states_ages"] else link["unseen_s"]))


@kernel
def raise_unseen(link: Record, unseen_s: float, since_s: float, heard_s: float) -> None:
    """Say that a link's unseen lag may have become so long between two receipts."""
    if unseen_s > 0:
        if link["raised_s"] == 0:
            link["unseen_since_s"] = since_s
        link["unseen_s"] = max(link["unseen_s"], min(unseen_s, _LONGEST_UNSEEN_S))
        link["raised_s"], link["num_refuting"] = heard_s, 0


@kernel
def follow_lead(link: Record, lead_s: float, heard_s: float, tolerance_s: float) -> None:
    """Take the steady lead of the clock that was last followed, as of a receipt."""
    drift_s = MOST_DRIFT * max(heard_s - link["heard_s"], 0.0)
    fall_s = link["lead_s"] - lead_s
    if abs(fall_s) < drift_s + tolerance_s / 2:
        link["lead_s"] -= min(max(fall_s, -drift_s), drift_s)
    else:
        if 0 < fall_s < LONGEST_FALL_S:
            link["lag_s"] = max(link["lag_s"], fall_s) if link["is_inherited"] else link["lag_s"] + fall_s
            link["fall_s"], link["fell_after_s"], link["fell_before_s"] = fall_s, link["heard_s"], heard_s
        elif fall_s < 0 and _is_recovery(link, -fall_s, tolerance_s + drift_s):
            left_s = link["lag_s"] + fall_s
            link["lag_s"] = left_s if left_s > tolerance_s / 2 else 0.0
        link["lead_s"], link["num_refuting"] = lead_s, 0
    link["heard_s"], link["is_inherited"] = max(heard_s, link["heard_s"]), False


@kernel
def _is_recovery(link: Record, rise_s: float, reach_s: float) -> bool:
    """Return whether a rise is gradual, or undoes the lag or its last fall. Any other is a clock's step."""
    return bool(min(rise_s, abs(rise_s - link["lag_s"]), abs(rise_s - link["fall_s"])) < reach_s)


@kernel
def apply_proof(link: Record, proven_lag: tuple[float, float], tolerance_s: float) -> None:
    """Give up a link's last fall if it is `Calibration.proven_lag`."""
    at_s, size_s = proven_lag
    was_then = link["fell_after_s"] - _PROOF_REACH_S < at_s < link["fell_before_s"] + _PROOF_REACH_S
    if was_then and link["fall_s"] > 0 and abs(link["fall_s"] - size_s) < tolerance_s:
        link["lag_s"], link["fall_s"] = max(link["lag_s"] - link["fall_s"], 0.0), 0.0


@compiled
def apply_proof_in_all(rows: Table, proven_lag: tuple[float, float], tolerance_s: float) -> None:
    """Do `apply_proof` for the `link` of each row."""
    for index in range(len(rows)):
        apply_proof(rows[index]["link"], proven_lag, tolerance_s)


@kernel
def apply_sound(link: Record, time_s: float, allowed_s: float, shared_s: float, tolerance_s: float) -> None:
    """Take a sound that the array has lately reported, and the longest lag that the sound's bounds allow it.

    `shared_s` is the lag of the arrays that those bounds rest on. No link is given less, since the radio's
    scatter would then wear a whole site's lag away, sound by sound.
    """
    lag_s, is_prompt = most_lag_s(link), allowed_s < shared_s + tolerance_s
    if lag_s == 0 or abs(time_s - link["refuted_s"]) <= _SAME_SOUND_S:
        return
    allowed_s = shared_s if is_prompt else allowed_s
    refutes = allowed_s < (lag_s if is_prompt else lag_s - tolerance_s)
    link["allowed_s"] = max(allowed_s, link["allowed_s"]) if link["num_refuting"] else allowed_s
    link["num_refuting"], link["refuted_s"] = refutes * (link["num_refuting"] + 1), time_s
    if link["num_refuting"] >= _REFUTING_SOUNDS:
        link["first_unseen_s"] += min(link["lag_s"], link["allowed_s"])
        link["lag_s"], link["fall_s"], link["unseen_s"], link["num_refuting"] = 0.0, 0.0, link["allowed_s"], 0
