"""Counts of the arrays on one cell's ground: by state, and by whether they are in fact reporting."""

import math
from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np

from soundfix.cluster.serving.census import Census
from soundfix.cluster.serving.peers import NodeHealth
from soundfix.model.calibration import Calibration, State
from soundfix.site.incidents import ALERT_KINDS
from soundfix.site.leader import Checkpoint
from soundfix.store.ledger import Ledger

ALL_QUIET_S = 60.0
"""After this long with no report at all, no array is called working, though the forest may only be quiet."""


class CellHealth(msgspec.Struct):
    """One cell of a divided site."""

    cell: int
    serving: bool
    """Whether any replica answers. One does only while it is in touch with a majority."""
    arrays: int
    """On its ground."""
    replicas: list[NodeHealth]


class Tally(msgspec.Struct):
    """A site or a cell at a glance."""

    states: dict[str, int]
    """An array that is retired, or a name that came to nothing, is in no state."""
    hearing_range_m: float
    cells: list[CellHealth] = []


class Roll(msgspec.Struct):
    """Which calibrated arrays are reporting."""

    working: int
    silent: dict[str, float]
    """The others, each with the time of its last report."""
    all_quiet: bool

    @classmethod
    def of_all(cls, rolls: Sequence["Roll"]) -> "Roll":
        """Return the roll of several cells."""
        silent = {name: heard_s for roll in rolls for name, heard_s in roll.silent.items()}
        return cls(sum(roll.working for roll in rolls), silent, all(roll.all_quiet for roll in rolls))


def take_tally(calibration: Calibration, census: Census, ledger: Ledger) -> Tally:
    """An array that has reported, but is in no epoch yet, is calibrating."""
    present = census.present()
    states = calibration.arrays["state"][: len(present)]
    counts = np.bincount(states[present[: len(states)]], minlength=len(State)).tolist()
    counts[State.CALIBRATING] += int(present.sum()) - sum(counts)
    alert_kinds = [ledger.roster.kinds.index[kind] for kind in ALERT_KINDS]
    range_m = float(calibration.noise.half_range_m[alert_kinds].min())
    return Tally({state.name.lower(): counts[state] for state in State}, range_m)


def add_tallies(tallies: Sequence[Tally]) -> Tally:
    """Return the tally of several cells. Its range is the mean over their calibrated arrays."""
    states = Counter[str]()
    for tally in tallies:
        states.update(tally.states)
    weights = [tally.states["calibrated"] for tally in tallies]
    ranges_m = [tally.hearing_range_m for tally in tallies]
    return Tally(dict(states), float(np.average(ranges_m, weights=weights if any(weights) else None)))


def call_roll(
    calibration: Calibration, census: Census, ledger: Ledger, now_s: float, others_quiet: bool
) -> Roll:
    """`others_quiet` says whether the rest of the site has been without reports for `ALL_QUIET_S` too."""
    heard_s = ledger.last_heard["received_s"]
    states = calibration.arrays["state"][: len(heard_s)]
    calibrated = np.flatnonzero((states == State.CALIBRATED) & census.present()[: len(states)])
    quiet = bool(now_s - (heard_s.max() if len(heard_s) else math.inf) > ALL_QUIET_S)
    unreachable = Checkpoint.decode(ledger.state.checkpoint).unreachable
    silent = calibrated if quiet and others_quiet else np.intersect1d(calibrated, unreachable)
    names = ledger.roster.arrays.names
    since = {names[array]: round(heard_s.item(array), 1) for array in silent.tolist()}
    return Roll(len(calibrated) - len(silent), since, quiet)
