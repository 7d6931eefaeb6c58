"""The tables of a map from ties' clocks: runs, in which a clock does not step, and their receipts."""

import numpy as np

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import CLOCK, Calibration
from soundfix.model.tables import extended, recast

_STORED_SIGMA_S = 1.0  # A stored row is off its lead by its station's lag and the usual delay.

RUN = extended(
    CLOCK,
    ("first_s", "f8"),  # the array's time at its first report; -inf if that was before a restart
    ("last_s", "f8"),  # and at its newest
    ("heard_s", "f8"),  # the service's time at its newest receipt
    ("fitted", "?"),  # its row comes from receipts in hand, and not from an earlier epoch
    ("ended", "?"),  # another has followed it, and the receipts that its row rests on have been dropped
    ("queued", "?"),  # its lead rests on receipts that may all have waited in a queue, so it dates nothing
    ("stored", "?"),  # its row is an earlier epoch's, and so has its station's lag and the usual delay in it
    ("step_s", "f8"),  # these three are as in `LINK_DELAY`
    ("link_s", "f8"),
    ("former_link_s", "f8"),
)
"""A `CLOCK` row without its placement. Its offset is the lead at the median delay."""

RECEIPT = np.dtype(
    [
        ("run", "i8"),
        ("id", "i8"),
        ("received_s", "f8"),
        ("lead_s", "f8"),
        ("fitted_s", "f8"),  # the run's lead at that time, by the last fit
        ("pooled", "f8"),  # the precision of a row that stands for many receipts, or 0 for a single one
        ("beat", "?"),  # it is a heartbeat's, whose time has a fraction
        ("held", "?"),  # by its stated age, it was heard well before a report that was stored earlier
        ("coarse", "?"),  # it is a heartbeat's, whose time may have been cut to a whole second
    ]
)


def made_s(receipts: Table) -> Floats:
    """Return the time that each `RECEIPT` row's report bore, on its array's clock."""
    return np.asarray(receipts["received_s"] + receipts["lead_s"])


def least_delays_s(receipts: Table) -> Floats:
    """Return each `RECEIPT` row's delay by its run's line, less what a cut fraction of a second explains."""
    delays_s = receipts["fitted_s"] - receipts["lead_s"]
    return np.asarray(delays_s - delays_s.clip(0, 1) * receipts["coarse"])


def hastened(receipts: Table, sooner_s: Floats | float) -> Table:
    """Return `RECEIPT` rows as if they had come this much sooner, and their lines had followed."""
    receipts = receipts.copy()
    for name, sign in (("received_s", -1), ("lead_s", 1), ("fitted_s", 1)):
        receipts[name] += sign * sooner_s
    return receipts


def leads_s(runs: Table, array_times_s: Floats) -> Floats:
    """Return each run's lead at one time, by its row."""
    return np.asarray(runs["offset_s"] + runs["drift"] * (array_times_s - runs["reference_array_time_s"]))


def runs_of(previous: Calibration) -> Table:
    """Return the runs of an earlier epoch, whose rows may each hold a run's part in one placement."""
    clocks = previous.clocks
    present = np.isin(np.arange(len(clocks)), previous.arrays["clock"])
    runs = recast(clocks, RUN)
    placements = previous.placements[clocks["placement"]]
    for end, bound, beyond in (
        ("from", placements["from_s"], -np.inf),
        ("until", placements["until_s"], np.inf),
    ):
        ends_s = runs[f"{end}_array_time_s"]
        ends_s[np.isclose(ends_s, bound + clocks["offset_s"], rtol=0, atol=60.0)] = beyond
    runs["first_s"], runs["last_s"] = -np.inf, runs["reference_array_time_s"]
    runs["heard_s"] = -np.inf
    runs = runs[np.lexsort((runs["first_id"], present))]
    last_rows = {key: row for row, key in enumerate(runs[["array", "boot", "first_id"]].tolist())}
    runs["stored"] = True
    for link in previous.link_delays:
        if (row := last_rows.get(link[["array", "boot", "first_id"]].item())) is not None:
            for name in ("step_s", "link_s", "former_link_s"):
                runs[name][row] = link[name]
    return np.asarray(runs[sorted(last_rows.values())])


def standing_for(runs: Table, rows: Ints) -> Table:
    """Return a pooled receipt for each of some stored runs, so that its next line still dates the past."""
    receipts, runs = np.zeros(len(rows), RECEIPT), runs[rows]
    receipts["run"], receipts["pooled"] = rows, 1 / (runs["offset_sigma_s"] ** 2 + _STORED_SIGMA_S**2)
    receipts["received_s"] = runs["reference_array_time_s"] - runs["offset_s"]
    receipts["lead_s"] = receipts["fitted_s"] = runs["offset_s"]
    return receipts


def pooled_by_hour(receipts: Table, precisions: Floats, usual_s: Floats) -> Table:
    """Return one row for each run and hour of these receipts."""
    hours = receipts["run"] + 1j * (receipts["received_s"] // 3600.0)
    _, firsts, hour = np.unique(hours, return_index=True, return_inverse=True)
    pools = receipts[firsts]
    pools["pooled"] = np.bincount(hour, precisions)
    for name, shift_s in (("received_s", 0.0), ("lead_s", usual_s), ("fitted_s", 0.0)):
        beyond = receipts[name] + shift_s - pools[name][hour]
        pools[name] += np.bincount(hour, precisions * beyond) / pools["pooled"]
    return np.asarray(pools)
