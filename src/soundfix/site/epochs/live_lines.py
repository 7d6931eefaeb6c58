"""An epoch's calibration lines, brought up to the present by which arrays have been heard from since.

An epoch never changes, and a silent site makes no new one, so it cannot say by itself who is reporting.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from soundfix.model.arrays import Floats, Mask
from soundfix.model.fix_error import bias_sigma_m, own_sigma_m
from soundfix.model.location import Ellipse
from soundfix.model.tie import Tie
from soundfix.site.epochs.calibration_lines import ArrayLine
from soundfix.site.health.reachability import Verdicts


class Present(NamedTuple):
    """What is known of the roster's arrays now. The first three are by array."""

    names: Sequence[str]
    heard_s: Floats
    counted: Mask
    """False for an array that is retired or has lapsed."""
    verdicts: Verdicts
    ties: Sequence[Tie] = ()


def live_lines(epoch: int, published_s: float, lines: list[ArrayLine], now: Present) -> list[ArrayLine]:
    """Return a line for each array that counts or has a tie, in the epoch or not. `lines` are changed."""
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
    # A crew ties an array as it hangs it, which may be long before its first report.
    unheard = dict.fromkeys(tie.array for tie in now.ties).keys() - set(now.names)
    live += [
        ArrayLine(epoch=epoch, published=published_s, array=name, state="calibrating", reason="unheard")
        for name in sorted(unheard)
    ]
    _put_at_ties([line for line in live if line.frame is None], now.ties)
    return live


def _put_at_ties(lines: list[ArrayLine], ties: Sequence[Tie]) -> None:
    """Give each line the place of its array's newest tie, unless sounds have shown it to be elsewhere."""
    newest = {
        tie.array: tie for tie in sorted(ties, key=lambda tie: -math.inf if tie.time is None else tie.time)
    }
    lines = [line for line in lines if line.array in newest and line.reason != "moved"]
    accuracies_m = [newest[line.array].accuracy_m for line in lines]
    variances_m2 = own_sigma_m(accuracies_m) ** 2 + bias_sigma_m(accuracies_m) ** 2
    for line, variance_m2 in zip(lines, variances_m2.tolist(), strict=True):
        tie = newest[line.array]
        if not any(each.rejected and (each.lat, each.lon) == (tie.lat, tie.lon) for each in line.ties or ()):
            line.at_tie, line.lat, line.lon = True, tie.lat, tie.lon
            line.ellipse = Ellipse.from_covariance(variance_m2, 0.0, variance_m2)
