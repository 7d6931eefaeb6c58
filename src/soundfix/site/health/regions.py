"""Each region's published state, from the calibration and from which arrays are reachable.

A region is `healthy` only while most of its arrays can deliver, can be used, and have lately shown both.
"""

from functools import lru_cache

import numpy as np

from soundfix.model.arrays import Floats, Mask
from soundfix.model.calibration import Frame, Reason, State
from soundfix.model.location import RegionReason, RegionState
from soundfix.site.epochs.epoch import Epoch, geolocate

UNPLACED = "unplaced"
"""Stands for the arrays that have no place yet, while they are most of the site."""

# A region's box is snapped outward to this grid, a grid step beyond its arrays: it covers what they
# hear, and gives none of them away.
_BOX_GRID_M = 500.0
_NEWS_SHARE = 0.1  # a smaller change in the reachable share is not worth a line on every feed
# These are a lack of evidence, and no known fault.
_DOUBTS = (RegionReason.REBOOTED, RegionReason.QUIET, RegionReason.TIES)


class Regions:
    """The regions of one epoch."""

    def __init__(self, epoch: Epoch) -> None:
        self._epoch = epoch
        calibration = epoch.calibration
        placements = calibration.placements[calibration.arrays["placement"][epoch.placed]]
        self._rows = placements["region"]
        arrays = calibration.arrays[epoch.placed]
        # A rebooted array is given a clock as soon as it hears something, unless sounds have refuted it.
        waiting = (arrays["reason"] == Reason.REBOOTED) & (arrays["state"] == State.CALIBRATING)
        self._usable, self._unproven = epoch.usable[epoch.placed] | waiting, placements["unproven"]
        self._faults = [
            RegionReason[Reason(fault).name] if fault else None for fault in calibration.regions["fault"]
        ]
        self._boxes = region_boxes(epoch)

    def states(self, reachable: Mask, overdue: Mask, now_s: float, present: Mask) -> list[RegionState]:
        """Return every region's state, by its `present` arrays. The masks are by array."""
        epoch, reachable = self._epoch, reachable & present
        working, heard = reachable[epoch.placed] & self._usable, ~overdue[epoch.placed]
        # Each test leaves fewer arrays, and the first that leaves under half gives the region its reason.
        tests = {
            RegionReason.UNREACHABLE: reachable[epoch.placed],
            RegionReason.UNUSABLE: working,
            RegionReason.REBOOTED: working & ~self._unproven,
            RegionReason.QUIET: working & ~self._unproven & heard,
        }
        sizes, counts = self._count(present[epoch.placed]), {}
        for reason, passed in tests.items():
            counts[reason] = self._count(passed)
        states = []
        for row, (bbox_m, bbox) in self._boxes.items():
            if not sizes[row]:
                continue
            failed = next((reason for reason in tests if 2 * counts[reason][row] < sizes[row]), None)
            if failed != RegionReason.UNREACHABLE:
                failed = self._faults[row] or failed
            if not failed and epoch.region_frames[row].unconfirmed:
                failed = RegionReason.TIES
            states.append(
                RegionState(
                    region=epoch.region_names[row],
                    state="unconfirmed" if failed in _DOUBTS else "degraded" if failed else "healthy",
                    reason=failed.value if failed else None,
                    reachable=round(counts[RegionReason.UNREACHABLE][row] / sizes[row], 2),
                    arrays=sizes[row],
                    published=now_s,
                    frame=epoch.region_frames[row].name,
                    bbox_m=bbox_m,
                    bbox=bbox,
                )
            )
        unplaced = present.copy()
        unplaced[epoch.placed] = False
        if unplaced.sum() >= sum(sizes):
            states.append(_unplaced_state(reachable[unplaced], overdue[unplaced], now_s))
        return states

    def _count(self, chosen: Mask) -> list[int]:
        """Return how many of some placed arrays each region has."""
        counts: list[int] = np.bincount(self._rows[chosen], minlength=len(self._faults)).tolist()
        return counts


def _unplaced_state(reachable: Mask, overdue: Mask, now_s: float) -> RegionState:
    """It is `calibrating` whatever happens, but its reason shows a start that can make no progress."""
    reason = RegionReason.UNPLACED
    if 2 * reachable.sum() < len(reachable):
        reason = RegionReason.UNREACHABLE
    elif 2 * (reachable & ~overdue).sum() < len(reachable):
        reason = RegionReason.QUIET
    return RegionState(
        region=UNPLACED,
        state="calibrating",
        reason=reason.value,
        reachable=round(float(reachable.mean()), 2) if len(reachable) else 1.0,
        arrays=len(reachable),
        published=now_s,
    )


def is_news(states: list[RegionState], published: list[RegionState]) -> bool:
    """Whether the states differ enough from those last published."""
    return len(states) != len(published) or any(
        (new.region, new.state, new.reason) != (old.region, old.state, old.reason)
        or (new.frame, new.bbox_m) != (old.frame, old.bbox_m)
        or abs(new.reachable - old.reachable) >= _NEWS_SHARE
        or abs(new.arrays - old.arrays) > _NEWS_SHARE * old.arrays
        for new, old in zip(states, published, strict=True)
    )


_Box = tuple[float, float, float, float]


@lru_cache(maxsize=2)
def region_boxes(epoch: Epoch) -> dict[int, tuple[_Box, _Box | None]]:
    """Return the box of each region that has arrays, by row: in metres, and in degrees once it is tied."""
    calibration = epoch.calibration
    placements = calibration.placements[calibration.arrays["placement"][epoch.placed]]
    rows, lows_m = placements["region"], np.full((len(calibration.regions), 2), np.inf)
    highs_m = -lows_m
    np.minimum.at(lows_m, rows, placements["position_m"][:, :2])
    np.maximum.at(highs_m, rows, placements["position_m"][:, :2])
    return {
        row: _boxes(lows_m[row], highs_m[row], epoch.region_frames[row]) for row in np.unique(rows).tolist()
    }


def _boxes(low_m: Floats, high_m: Floats, frame: Frame) -> tuple[_Box, _Box | None]:
    west, south = ((np.floor(low_m / _BOX_GRID_M) - 1) * _BOX_GRID_M).tolist()
    east, north = ((np.ceil(high_m / _BOX_GRID_M) + 1) * _BOX_GRID_M).tolist()
    south_deg, west_deg, _ = geolocate(frame, west, south)
    north_deg, east_deg, _ = geolocate(frame, east, north)
    if south_deg is None or west_deg is None or north_deg is None or east_deg is None:
        return (west, south, east, north), None
    return (west, south, east, north), (west_deg, south_deg, east_deg, north_deg)
