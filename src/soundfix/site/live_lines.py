"""An epoch's calibration lines, brought up to the present by which arrays have been heard from since.

An epoch never changes, and a silent site makes no new one, so it cannot say by itself who is reporting.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from soundfix.model.arrays import Floats, Mask
from soundfix.site.calibration_lines import ArrayLine
from soundfix.site.reachability import Verdicts


class Present(NamedTuple):
    """What is known of the roster's arrays now. The first three are by array."""

    names: Sequence[str]
    heard_s: Floats
    counted: Mask
    """False for an array that is retired or has lapsed."""
    verdicts: Verdicts


def live_lines(epoch: int, published_s: float, lines: list[ArrayLine], now: Present) -> list[ArrayLine]:
    """Return a line for each array that counts, whether or not the epoch knows it. `lines` are changed."""
    by_name, live = {line.array: line for line in lines}, []
    unreachable, overdue = set(now.verdicts.unreachable), set(now.verdicts.overdue_arrays().tolist())
    for array in np.flatnonzero(now.counted).tolist():
        name = now.names[array]
        line = by_name.get(name) or ArrayLine(
            epoch=epoch, published=published_s, array=name, state="calibrating", reason="unlinked"
        )
        line.last_heard = round(now.heard_s.item(array), 1)
        if array in unreachable:
            line.state = "silent"
        elif array in overdue and line.state not in ("silent", "suspect"):
            line.state, line.reason = "unconfirmed", "quiet"
        live.append(line)
    return live
