"""An epoch's calibration lines, brought up to the present by which arrays have been heard from since.

An epoch never changes, and a silent site makes no new one, so it cannot say by itself who is reporting.
Arrays are found in the epoch's overview, and lines are made only for those that are asked for.
"""

import itertools
import math
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from soundfix.districts.overview import Overview
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import Calibration, State
from soundfix.model.fix_error import bias_sigma_m, own_sigma_m
from soundfix.model.location import Ellipse
from soundfix.model.numbering import UNNUMBERED
from soundfix.model.report import Names, Roster
from soundfix.model.tie import Tie
from soundfix.site.epochs.calibration_lines import ArrayLine, calibration_lines
from soundfix.site.health.reachability import Verdicts

_MAY_HAVE_MOVED = "residuals", "moved", "misses_sounds"
"""With these reasons a line gives the array's last known place, but no ellipse, since it may be anywhere."""


class Present(NamedTuple):
    """What is known of the roster's arrays now. The roster may grow beyond `heard` and `counted`."""

    roster: Roster
    heard: Table
    """By array: its last `received_s`, and the four `battery_` fields of its line."""
    counted: Mask
    """False for an array that is retired or has lapsed."""
    verdicts: Verdicts
    ties: Mapping[str, Tie]
    """Each array's newest."""


class Chosen(NamedTuple):
    """What is known now of a few names. The fields from `numbers` on are of those that have reported."""

    names: Sequence[str]
    ties: dict[str, Tie]
    numbers: dict[str, int]
    heard: Table
    states: Ints
    quiet: Mask
    gateways: list[str | None]

    @property
    def arrays(self) -> Ints:
        """The values of `numbers`."""
        return np.array(list(self.numbers.values()), np.int64)

    def lines(
        self, epoch: int, published_s: float, calibration: Calibration, widened: bool
    ) -> list[ArrayLine]:
        """Return a line for each name. In the calibration, array i is `arrays[i]`."""
        roster = Roster(Names(self.numbers))
        known = calibration_lines(epoch, published_s, calibration, roster, widened=widened)
        by_name, lines = {line.array: line for line in known}, []
        for name in self.names:
            reason = "unlinked" if name in self.numbers else "unheard"
            line = by_name.get(name) or ArrayLine(
                epoch=epoch, published=published_s, array=name, state="calibrating", reason=reason
            )
            if (row := roster.arrays.index.get(name)) is not None:
                self._bring_up_to_date(line, row, calibration.arrays["state_since_s"][row])
            lines.append(line)
        self._put_at_ties([line for line in lines if line.frame is None])
        return lines

    def _bring_up_to_date(self, line: ArrayLine, row: int, state_since_s: float) -> None:
        heard = self.heard[row]
        if may_have_moved(line):
            line.ellipse = None
        line.state = State(self.states.item(row)).name.lower()
        line.last_heard = _rounded(heard["received_s"], 1)
        line.gateway = self.gateways[row]
        line.battery_percent = _rounded(heard["battery_percent"], 0)
        line.battery_v = _rounded(heard["battery_v"], 2)
        line.battery_days = _rounded(heard["battery_days"], 0)
        line.battery_low = bool(heard["battery_low"]) or None
        if self.quiet[row]:
            line.reason = "quiet"
        if self.quiet[row] or line.state == "silent":
            line.state_since = line.last_heard
        else:
            line.state_since = _rounded(state_since_s, 1) or None

    def _put_at_ties(self, lines: list[ArrayLine]) -> None:
        """Give each line the place of its array's newest tie, unless sounds have shown it to be elsewhere."""
        lines = [line for line in lines if line.array in self.ties and line.reason not in _MAY_HAVE_MOVED]
        accuracies_m = [self.ties[line.array].accuracy_m for line in lines]
        variances_m2 = own_sigma_m(accuracies_m) ** 2 + bias_sigma_m(accuracies_m) ** 2
        for line, variance_m2 in zip(lines, variances_m2.tolist(), strict=True):
            tie = self.ties[line.array]
            rejected = [(each.lat, each.lon) for each in line.ties or () if each.rejected]
            if (tie.lat, tie.lon) not in rejected:
                line.at_tie, line.lat, line.lon = True, tie.lat, tie.lon
                line.ellipse = Ellipse.from_covariance(variance_m2, 0.0, variance_m2)


class LiveArrays:
    """The arrays that count or have a tie, whether the epoch knows them or not."""

    def __init__(self, overview: Overview, now: Present) -> None:
        self.overview, self.now = overview, now
        rows, arrays = overview.padded(len(now.counted)), np.arange(len(now.counted))
        self._states = states = np.where(rows["is_known"], rows["state"], State.CALIBRATING).astype(np.int64)
        states[np.isin(arrays, now.verdicts.unreachable)] = State.SILENT
        self._quiet = np.isin(arrays, now.verdicts.overdue_arrays())
        self._quiet &= (states != State.SILENT) & (states != State.SUSPECT)
        states[self._quiet] = State.UNCONFIRMED

    def find(
        self, search: str = "", states: Collection[State] = tuple(State), gateway: str | None = None
    ) -> list[str]:
        """Return the names that contain `search` in any case, in the roster's order."""
        roster, chosen = self.now.roster, self.now.counted & np.isin(self._states, list(states))
        if gateway is not None:
            chosen[chosen] = [
                roster.gateways.get(each) == gateway for each in np.flatnonzero(chosen).tolist()
            ]
        names = list(itertools.compress(roster.arrays.names, chosen.tolist()))
        if State.CALIBRATING in states and gateway is None:
            # A crew ties an array as it hangs it, which may be long before its first report.
            names += sorted(name for name in self.now.ties if self._number_of(name) == UNNUMBERED)
        wanted = search.strip().casefold()
        return [name for name in names if wanted in name.casefold()] if wanted else names

    def numbers_of(self, names: Sequence[str]) -> Ints:
        """Return the arrays with these names, with UNNUMBERED for one that has not reported."""
        return np.array([self._number_of(name) for name in names], np.int64)

    def choose(self, names: Sequence[str]) -> Chosen:
        """Return what the lines of some names need, besides their calibration."""
        now, numbers = self.now, {name: at for name in names if (at := self._number_of(name)) != UNNUMBERED}
        ties, arrays = {name: now.ties[name] for name in names if name in now.ties}, list(numbers.values())
        gateways = list(map(now.roster.gateways.get, arrays))
        return Chosen(
            names, ties, numbers, now.heard[arrays], self._states[arrays], self._quiet[arrays], gateways
        )

    def _number_of(self, name: str) -> int:
        number = self.now.roster.arrays.index.get(name, UNNUMBERED)
        return number if number < len(self._states) else UNNUMBERED


def may_have_moved(line: ArrayLine) -> bool:
    """A rebooted array may have, if sounds refute its place or its reports have fitted no clock there."""
    is_unfit = line.state == "suspect" or line.refusal in ("no_match", "unheard")
    return line.reason in _MAY_HAVE_MOVED or (line.reason == "rebooted" and is_unfit)


def _rounded(value: float, digits: int) -> float | None:
    return None if math.isnan(value) else round(float(value), digits)
