"""A delivery repeats a report if its array, boot, seq and time are all the same."""

import numpy as np

from soundfix.model.arrays import Mask, Table
from soundfix.model.jit import inlined

IDENTITY = ["array", "boot", "seq", "array_time_s"]


@inlined
def is_same_report(one: np.void, other: np.void) -> bool:
    """Return whether two `REPORT` rows have one identity."""
    return bool(
        one["array_time_s"] == other["array_time_s"]
        and one["array"] == other["array"]
        and one["seq"] == other["seq"]
        and one["boot"] == other["boot"]
    )


def among(reports: Table, others: Table) -> Mask:
    """Return which reports are repeats of any of the others."""
    near = others[np.isin(others["array_time_s"], reports["array_time_s"])]
    found = np.zeros(len(reports), np.bool_)
    if len(near):
        known, rows = set(near[IDENTITY].tolist()), np.isin(reports["array_time_s"], near["array_time_s"])
        found[rows] = [key in known for key in reports[rows][IDENTITY].tolist()]
    return found


def first_copies(reports: Table) -> Mask:
    """Return which reports do not repeat an earlier row of the same table."""
    by_time = np.argsort(reports["array_time_s"])
    tied = np.flatnonzero(np.diff(reports["array_time_s"][by_time]) == 0)
    rows = np.union1d(by_time[tied], by_time[tied + 1])
    keys = [reports[name][rows] for name in ("seq", "boot", "array", "array_time_s")]
    order = np.lexsort(keys)
    repeat = np.logical_and.reduce([key[order[1:]] == key[order[:-1]] for key in keys])
    first = np.ones(len(reports), np.bool_)
    first[rows[order[1:][repeat]]] = False
    return first
