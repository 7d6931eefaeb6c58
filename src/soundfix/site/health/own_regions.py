"""Chooses the region states that one part publishes, so that each region has one writer.

A region's *keeper* is its array with the lowest number in the site, and the part that owns the keeper writes
its state. Part 0 writes that of the arrays with no place.
"""

from collections.abc import Mapping, Set

import msgspec
import numpy as np

from soundfix.feed.history import merged_regions
from soundfix.model.calibration import NO_ROW, REGION_LETTER, Calibration
from soundfix.model.location import RegionReason, RegionState
from soundfix.site.health.regions import UNPLACED
from soundfix.site.parts.ground import Ground

# A region that may have gone to another part stays listed for this long, so that clients never miss it.
_HANDOVER_S = 15.0


def keepers(calibration: Calibration) -> dict[str, int]:
    """Return each region's keeper, given a calibration of whole districts in the site's numbers."""
    placed = np.flatnonzero(calibration.arrays["placement"] != NO_ROW)
    rows = calibration.placements["region"][calibration.arrays["placement"][placed]]
    numbers, firsts = np.unique(calibration.regions["number"][rows], return_index=True)
    names = (f"{REGION_LETTER}{number}" for number in numbers.tolist())
    return dict(zip(names, placed[firsts].tolist(), strict=True))


def kept_by(ground: Ground, keepers: Mapping[str, int]) -> set[str]:
    """Return the regions whose states a part writes."""
    own = ground.owns(ground.local(np.array(list(keepers.values()), np.int64)))
    return {name for name, is_own in zip(keepers, own.tolist(), strict=True) if is_own}


def overloaded(states: list[RegionState]) -> list[RegionState]:
    """Return the states of a part that has lately skipped reports. Those would pass for deafening noise."""
    return [
        msgspec.structs.replace(state, state="degraded", reason=RegionReason.OVERLOADED.value)
        if state.frame and (state.state != "degraded" or state.reason == RegionReason.DEAFENED)
        else state
        for state in states
    ]


class OwnRegions:
    """One leader's, on a site of several parts."""

    def __init__(self, part: int) -> None:
        self._part = part
        self._lost_s: dict[str, float] = {}
        """By region that it still lists: since when it has not been this part's."""

    def divide(
        self,
        judged: list[RegionState],
        kept: Set[str],
        published: Mapping[int, list[RegionState]],
        num_present: int,
        now_s: float,
    ) -> tuple[list[RegionState], list[RegionState]]:
        """Return the states to publish, and those in force for all the `judged` regions.

        The part is the writer of the `kept` ones. The site has `num_present` arrays that are not absent.
        """
        names = {state.region for state in judged} - kept
        others = {
            part: [state for state in states if state.region in names]
            for part, states in published.items()
            if part != self._part
        }
        told = {state.region: state for state in merged_regions(others)}
        own = [state for state in judged if state.region in kept]
        lost = [state for state in published.get(self._part, ()) if state.region not in kept and state.frame]
        self._lost_s = {state.region: self._lost_s.get(state.region, now_s) for state in lost}
        # The arrays of a region that the epoch no longer has are counted in the regions that replace it.
        own += [
            state if state.region in names else msgspec.structs.replace(state, arrays=0)
            for state in lost
            if now_s < self._lost_s[state.region] + _HANDOVER_S
        ]
        if self._part == 0:
            own += _unplaced(judged, merged_regions({**published, 0: own}), num_present, now_s)
        return own, [told.get(state.region, state) for state in judged]


def _unplaced(
    judged: list[RegionState], placed: list[RegionState], num_present: int, now_s: float
) -> list[RegionState]:
    """Only those that part 0 reads can show whether they deliver."""
    count = num_present - sum(state.arrays for state in placed)
    unjudged = RegionState(
        region=UNPLACED,
        state="calibrating",
        reason=RegionReason.UNPLACED.value,
        reachable=1.0,
        arrays=0,
        published=now_s,
    )
    state = next((each for each in judged if each.region == UNPLACED), unjudged)
    return [msgspec.structs.replace(state, arrays=count)] if 2 * count >= num_present else []
