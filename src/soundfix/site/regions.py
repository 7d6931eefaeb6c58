"""Each region's published state, from the calibration and from which arrays are reachable."""

from functools import lru_cache

import numpy as np

from soundfix.model.arrays import Floats, Mask
from soundfix.model.calibration import Frame, Reason
from soundfix.model.location import RegionReason, RegionState
from soundfix.site.epoch import Epoch, geolocate

UNPLACED = "unplaced"
"""Stands for the arrays that have no place yet, while they are most of the site."""

# A region's box is snapped outward to this grid, a grid step beyond its arrays: it covers what they
# hear, and gives none of them away.
_BOX_GRID_M = 500.0
_NEWS_SHARE = 0.1  # a smaller change in the reachable share is not worth a line on every feed


class Regions:
    """The regions of one epoch."""

    def __init__(self, epoch: Epoch) -> None:
        self._epoch = epoch
        calibration = epoch.calibration
        placements = calibration.placements[calibration.arrays["placement"][epoch.placed]]
        self._rows = placements["region"]
        self._sizes = np.bincount(self._rows, minlength=len(calibration.regions))
        self._faults = [
            RegionReason[Reason(fault).name].value if fault else None
            for fault in calibration.regions["fault"]
        ]
        self._boxes = region_boxes(epoch)

    def states(self, reachable: Mask, now_s: float, present: Mask) -> list[RegionState]:
        """Return every region's state. It is degraded while most of its `present` arrays are unreachable."""
        epoch, reachable = self._epoch, reachable & present
        sizes = np.bincount(self._rows[present[epoch.placed]], minlength=len(self._sizes))
        counts = np.bincount(self._rows, reachable[epoch.placed], len(self._sizes))
        reasons: list[str | None] = [
            RegionReason.UNREACHABLE.value if 2 * count < size else fault
            for count, size, fault in zip(counts, sizes, self._faults, strict=True)
        ]
        states = [
            RegionState(
                region=epoch.region_names[row],
                state="degraded" if reasons[row] else "healthy",
                reason=reasons[row],
                reachable=round(float(counts[row] / sizes[row]), 2),
                arrays=int(sizes[row]),
                published=now_s,
                frame=epoch.region_frames[row].name,
                bbox_m=bbox_m,
                bbox=bbox,
            )
            for row, (bbox_m, bbox) in self._boxes.items()
            if sizes[row]
        ]
        num_unplaced = int(present.sum() - sizes.sum())
        if num_unplaced >= sizes.sum():
            share = round(float(reachable.sum() - counts.sum()) / num_unplaced, 2) if num_unplaced else 1.0
            states.append(
                RegionState(
                    region=UNPLACED,
                    state="calibrating",
                    reason=RegionReason.UNPLACED.value,
                    reachable=share,
                    arrays=num_unplaced,
                    published=now_s,
                )
            )
        return states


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
