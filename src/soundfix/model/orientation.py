"""Tells when a new orientation makes an array's earlier directions read differently."""

import numpy as np

from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import Handling, has_heading

# A direction that is out by this much, some three times its noise, no longer counts for its sound.
_TURNED_RAD = 0.25
_BORNE_OUT = (Handling.UNTOUCHED, Handling.REHUNG)


def is_reoriented(before: Table, after: Table, same_axes: Mask | bool = True) -> Mask:
    """Compare `PLACEMENT` rows in pairs: whether each has gained a heading, lost it, or been given another.

    Only a turn about the vertical counts, since a survey's tilts are known to be guesses.
    """
    turn = after["frame_from_array"] @ before["frame_from_array"].transpose(0, 2, 1)
    turned_rad = np.arctan2(turn[:, 1, 0] - turn[:, 0, 1], turn[:, 0, 0] + turn[:, 1, 1])
    turned = has_heading(after) & same_axes & (np.abs(turned_rad) > _TURNED_RAD)
    # Until its heading was borne out, a rebooted array's sounds needed more evidence than they do now.
    turned |= (before["handling"] == Handling.DOUBTED) & (
        np.isin(after["handling"], _BORNE_OUT) | (before["unproven"] & ~after["unproven"])
    )
    return np.asarray(turned | (has_heading(before) != has_heading(after)))
