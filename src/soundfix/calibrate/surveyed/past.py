"""What a survey's map keeps for late reports: earlier boots, and the places that arrays have left."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.state.chart import CLOCK_MEMORY_S
from soundfix.model.arrays import Table
from soundfix.model.calibration import CLOCK, Calibration
from soundfix.model.tables import joined, renumbering

_CLOCK_SIGMA_S = 5e-4  # a receiver's pulse is far better, but a time may be rounded to a millisecond
_DAY_S = 86_400.0  # a boot's last report is dated to this, so that its row seldom changes


class Boots:
    """Each array and boot that has reported, in order of their first reports."""

    def __init__(self, previous: Calibration) -> None:
        clocks = previous.clocks[
            np.argsort(np.isin(np.arange(len(previous.clocks)), previous.arrays["clock"]), stable=True)
        ]
        self._heard_s: dict[tuple[int, int], float] = dict(
            zip(clocks[["array", "boot"]].tolist(), clocks["reference_array_time_s"].tolist(), strict=True)
        )

    def observe(self, reports: Table) -> bool:
        """Return whether any of these reports is the first of its boot."""
        count = len(self._heard_s)
        self._heard_s.update(
            zip(reports[["array", "boot"]].tolist(), reports["received_s"].tolist(), strict=True)
        )
        return len(self._heard_s) > count

    def arrays(self) -> list[int]:
        return list(dict.fromkeys(array for array, _ in self._heard_s))

    def table(self, now_s: float) -> Table:
        """Return a `CLOCK` row for each, without its placement. Long-past boots are forgotten."""
        newest = dict(self._heard_s.keys())
        self._heard_s = {
            (array, boot): heard_s or now_s  # a release up to 0.4.0 left it zero
            for (array, boot), heard_s in self._heard_s.items()
            if boot == newest[array] or not 0 < heard_s < now_s - CLOCK_MEMORY_S - _DAY_S
        }
        clocks = np.zeros(len(self._heard_s), CLOCK)
        clocks["array"], clocks["boot"] = np.array(list(self._heard_s), np.int64).reshape(-1, 2).T
        clocks["reference_array_time_s"] = np.array(list(self._heard_s.values())) // _DAY_S * _DAY_S
        clocks["offset_sigma_s"] = _CLOCK_SIGMA_S
        return clocks


def true_clocks(boots: Table, placements: Table) -> Table:
    """Return a `CLOCK` row for each of `Boots.table` in each placement of its array."""
    rows: dict[int, list[int]] = {}
    for row, array in enumerate(placements["array"].tolist()):
        rows.setdefault(array, []).append(row)
    pairs = [(boot, row) for boot, array in enumerate(boots["array"].tolist()) for row in rows.get(array, ())]
    boot_rows, own = np.array(pairs, np.int64).reshape(-1, 2).T
    clocks = boots[boot_rows]
    clocks["placement"] = own
    clocks["from_array_time_s"], clocks["until_array_time_s"] = (
        placements["from_s"][own],
        placements["until_s"][own],
    )
    return clocks


class Past(NamedTuple):
    """Ended placements, and their clocks, which count placements from the first of these."""

    placements: Table
    clocks: Table


def split_past(calibration: Calibration) -> tuple[Calibration, Past]:
    """Return a calibration with only its present placements, and the rest."""
    present, arrays = calibration.placements["until_s"] == np.inf, calibration.arrays.copy()
    current = present[calibration.clocks["placement"]]
    now, past = calibration.clocks[current], calibration.clocks[~current]
    now["placement"], past["placement"] = (
        renumbering(present)[now["placement"]],
        renumbering(~present)[past["placement"]],
    )
    arrays["placement"], arrays["clock"] = (
        renumbering(present)[arrays["placement"]],
        renumbering(current)[arrays["clock"]],
    )
    return (
        replace(calibration, arrays=arrays, placements=calibration.placements[present], clocks=now),
        Past(calibration.placements[~present], past),
    )


def with_past(present: Calibration, past: Past) -> Calibration:
    """Undo `split_past`."""
    clocks = joined(present.clocks, past.clocks)
    clocks["placement"][len(present.clocks) :] += len(present.placements)
    return replace(present, placements=joined(present.placements, past.placements), clocks=clocks)
