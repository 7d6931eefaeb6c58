"""A file of ties. A tie that is merely far from the others is taken: the calibration sets it aside."""

import itertools

from soundfix.formats.fix_files import Columns, Fix, optional_number, read_fixes
from soundfix.model.errors import InputError
from soundfix.model.tie import SWAPPED, Tie, by_reading

TIE_COLUMNS = Columns("tie", ("array", "lat", "lon"), ("accuracy_m", "time", "alt_m", "heading_deg", "moved"))
_MAX_NAME_CHARS = 64
_YES, _NO = ("yes", "y", "true", "1", "x", "moved"), ("", "no", "n", "false", "0")


def parse_ties(data: bytes) -> list[Tie]:
    """Return the ties of a CSV or GPX file. A header with no rows gives none."""
    ties = read_fixes(data, TIE_COLUMNS, _tie)
    _refuse_swapped(ties)
    return list(ties.values())


def _tie(fix: Fix, cells: dict[str, str]) -> Tie:
    if len(cells["array"]) > _MAX_NAME_CHARS:
        raise InputError(f"`array` is longer than {_MAX_NAME_CHARS} characters")
    if (moved := cells.get("moved", "").lower()) not in _YES + _NO:
        raise InputError(f"`moved` is {moved[:40]!r}: write yes or no")
    if moved in _YES and fix.time is None:
        raise InputError("a tie that was taken after a move needs its `time`")
    heading_deg = optional_number(cells, "heading_deg", "°", (-360, 360))
    return Tie(cells["array"], *fix, heading_deg, moved in _YES)


def _refuse_swapped(ties: dict[str, Tie]) -> None:
    """Refuse rows that lie among the others only when their latitude and longitude change places."""
    if not ties:
        return
    near, swapped = (list(itertools.compress(ties, rows)) for rows in by_reading(list(ties.values())))
    if not swapped:
        return
    fewer, more = sorted((near, swapped), key=len)
    odd, other = (f"{ties[places[0]].array} on {places[0]}" for places in (fewer, more))
    if len(fewer) == len(more):
        raise InputError(f"either {odd} or {other} has its latitude and longitude swapped: check both")
    raise InputError(f"{fewer[0]}: {SWAPPED}, compared with {other}")
