"""An epoch's calibration lines, brought up to the present by which arrays have been heard from since.

An epoch never changes, and a silent site makes no new one, so it cannot say by itself who is reporting.
Arrays are found in the epoch's tables, and lines are made only for those that are asked for.
"""

import dataclasses
import itertools
import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np

from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, State
from soundfix.model.fix_error import bias_sigma_m, own_sigma_m
from soundfix.model.location import Ellipse
from soundfix.model.numbering import UNNUMBERED, Numbering
from soundfix.model.report import Names, Roster
from soundfix.model.tie import Tie
from soundfix.site.epochs.calibration_lines import ArrayLine, calibration_lines
from soundfix.site.health.reachability import Verdicts


class Present(NamedTuple):
    """What is known of the roster's arrays now. The roster may grow beyond `heard` and `counted`."""

    roster: Roster
    heard: Table
    """By array: its last `received_s`, `battery_percent` and `battery_v`."""
    counted: Mask
    """False for an array that is retired or has lapsed."""
    verdicts: Verdicts
    ties: Sequence[Tie] = ()


class LiveArrays:
    """The arrays that count or have a tie, whether the epoch knows them or not."""

    def __init__(
        self, epoch: int, published_s: float, calibration: Calibration, now: Present, *, widened: bool = True
    ) -> None:
        """`widened` is as for `calibration_lines`."""
        self._epoch, self._published_s, self._calibration = epoch, published_s, calibration
        self._now, self._widened = now, widened
        oldest_first = sorted(now.ties, key=lambda tie: -math.inf if tie.time is None else tie.time)
        self._ties = {tie.array: tie for tie in oldest_first}
        rows, arrays = calibration.arrays[: len(now.counted)], np.arange(len(now.counted))
        self._states = states = np.full(len(arrays), State.CALIBRATING.value)
        states[: len(rows)] = np.where(rows["boot"] == NO_ROW, State.CALIBRATING, rows["state"])
        states[np.isin(arrays, now.verdicts.unreachable)] = State.SILENT
        self._quiet = np.isin(arrays, now.verdicts.overdue_arrays())
        self._quiet &= (states != State.SILENT) & (states != State.SUSPECT)
        states[self._quiet] = State.UNCONFIRMED

    def find(
        self, search: str = "", states: Collection[State] = tuple(State), gateway: str | None = None
    ) -> list[str]:
        """Return the names that contain `search` in any case, in the roster's order."""
        roster, chosen = self._now.roster, self._now.counted & np.isin(self._states, list(states))
        if gateway is not None:
            chosen &= np.array([roster.gateways.get(array) == gateway for array in range(len(chosen))], bool)
        names = list(itertools.compress(roster.arrays.names, chosen.tolist()))
        if State.CALIBRATING in states and gateway is None:
            # A crew ties an array as it hangs it, which may be long before its first report.
            names += sorted(name for name in self._ties if self._number_of(name) is None)
        wanted = search.strip().casefold()
        return [name for name in names if wanted in name.casefold()] if wanted else names

    def lines(self, names: Sequence[str]) -> list[ArrayLine]:
        """Return a line for each of some names that were found."""
        numbers = {name: number for name in names if (number := self._number_of(name)) is not None}
        in_epoch = {
            name: number for name, number in numbers.items() if number < len(self._calibration.arrays)
        }
        part = _of_arrays(self._calibration, np.array(list(in_epoch.values()), np.int64))
        epoch, published_s = self._epoch, self._published_s
        known = calibration_lines(epoch, published_s, part, Roster(Names(in_epoch)), widened=self._widened)
        by_name, lines = {line.array: line for line in known}, []
        for name in names:
            reason = "unlinked" if name in numbers else "unheard"
            line = by_name.get(name) or ArrayLine(
                epoch=epoch, published=published_s, array=name, state="calibrating", reason=reason
            )
            if name in numbers:
                self._bring_up_to_date(line, numbers[name])
            lines.append(line)
        self._put_at_ties([line for line in lines if line.frame is None])
        return lines

    def _number_of(self, name: str) -> int | None:
        number = self._now.roster.arrays.index.get(name, UNNUMBERED)
        return number if number < len(self._states) else None

    def _bring_up_to_date(self, line: ArrayLine, array: int) -> None:
        heard, rows = self._now.heard[array], self._calibration.arrays
        line.state = State(self._states.item(array)).name.lower()
        line.last_heard = _rounded(heard["received_s"], 1)
        line.gateway = self._now.roster.gateways.get(array)
        line.battery_percent = _rounded(heard["battery_percent"], 0)
        line.battery_v = _rounded(heard["battery_v"], 2)
        if self._quiet[array]:
            line.reason = "quiet"
        if self._quiet[array] or line.state == "silent":
            line.state_since = line.last_heard
        elif array < len(rows):
            line.state_since = _rounded(rows["state_since_s"][array], 1) or None

    def _put_at_ties(self, lines: list[ArrayLine]) -> None:
        """Give each line the place of its array's newest tie, unless sounds have shown it to be elsewhere."""
        lines = [line for line in lines if line.array in self._ties and line.reason != "moved"]
        accuracies_m = [self._ties[line.array].accuracy_m for line in lines]
        variances_m2 = own_sigma_m(accuracies_m) ** 2 + bias_sigma_m(accuracies_m) ** 2
        for line, variance_m2 in zip(lines, variances_m2.tolist(), strict=True):
            tie = self._ties[line.array]
            rejected = [(each.lat, each.lon) for each in line.ties or () if each.rejected]
            if (tie.lat, tie.lon) not in rejected:
                line.at_tie, line.lat, line.lon = True, tie.lat, tie.lon
                line.ellipse = Ellipse.from_covariance(variance_m2, 0.0, variance_m2)


def _rounded(value: float, digits: int) -> float | None:
    return None if math.isnan(value) else round(float(value), digits)


def _of_arrays(calibration: Calibration, arrays: Ints) -> Calibration:
    """Return what the lines of some arrays need of a calibration, with those arrays numbered from 0."""
    numbering, rows = Numbering(arrays), calibration.arrays[arrays]

    def own(table: Table) -> Table:
        table = table.compress(numbering.of(table["array"]) != UNNUMBERED)
        table["array"] = numbering.of(table["array"])
        return table

    def present(table: Table, column: str) -> Table:
        has = rows[column] != NO_ROW
        table = own(table[rows[column][has]])
        rows[column][has] = np.arange(len(table))
        return table

    rejected = numbering.of(np.array([array for array, _ in calibration.rejected_ties], np.int64)).tolist()
    return dataclasses.replace(
        calibration,
        arrays=rows,
        placements=present(calibration.placements, "placement"),
        clocks=present(calibration.clocks, "clock"),
        changes=own(calibration.changes),
        ties=own(calibration.ties),
        rejected_ties=tuple(zip(rejected, (cause for _, cause in calibration.rejected_ties), strict=True)),
    )
