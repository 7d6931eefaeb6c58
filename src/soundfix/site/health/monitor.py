"""Judges the regions of one core's ground, from its reports and its located sounds.

Every core follows which arrays can deliver. Only a leader also looks for deafening noise and for crowds.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Mask, Table
from soundfix.model.location import RegionReason, RegionState
from soundfix.model.tables import widened
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.health.crowding import Crowding
from soundfix.site.health.deafness import Deafness
from soundfix.site.health.reachability import Reachability
from soundfix.site.parts.ground import Ground
from soundfix.site.parts.prepared import Prepared


class Judged(NamedTuple):
    """What `Monitor.judge` has found."""

    states: list[RegionState]
    listening: Mask
    """By array: whether it is present and reachable."""


class Monitor:
    """Arrays go by local number. `heard_s` is on the clock of `received_s`."""

    def __init__(self) -> None:
        self.reachability = Reachability()
        self._leading: tuple[Deafness, Crowding] | None = None

    def lead(self, published: Mapping[int, list[RegionState]]) -> None:
        """Begin with the last leaders' verdicts, by part."""
        states = [each for own in published.values() for each in own]
        self._leading = Deafness(states), Crowding(states)

    def stand_by(self) -> None:
        """Stop doing a leader's share."""
        self._leading = None

    def hear(self, reports: Table) -> None:
        """Take new reports."""
        self.reachability.hear(reports)
        if self._leading:
            self._leading[0].hear(reports)

    def witness(self, proposals: list[Proposal], epoch: Epoch) -> None:
        """Take located sounds."""
        self.reachability.witness(proposals, epoch)
        if self._leading:
            self._leading[0].witness(proposals)
            self._leading[1].witness(proposals, epoch)

    def judge(
        self, prepared: Prepared, ground: Ground, num_arrays: int, absent: Mask, heard_s: float, now_s: float
    ) -> Judged:
        """Judge the regions by which arrays deliver. `absent` goes by the site's numbers."""
        reachable = self.reachability.judge(heard_s, num_arrays, prepared.epoch)
        present = ~widened(ground.mask(absent)[: len(reachable)], len(reachable))
        present &= ground.reads(np.arange(len(reachable)))
        overdue = widened(self.reachability.overdue, len(reachable))
        return Judged(prepared.regions.states(reachable, overdue, now_s, present), reachable & present)

    def mark(self, states: list[RegionState], heard_s: float, epoch: Epoch) -> list[RegionState]:
        """Return the states with what a leader knows of noise and crowds."""
        if not self._leading:
            return states
        deafness, crowding = self._leading
        return crowding.mark(deafness.mark(states, heard_s, epoch), heard_s, epoch.calibration.noise)


def cut_off(states: list[RegionState], epoch: Epoch) -> Mask:
    """Return, by region of an epoch, whether it is unreachable."""
    names = {state.region for state in states if state.reason == RegionReason.UNREACHABLE}
    return np.array([name in names for name in epoch.region_names], bool)
