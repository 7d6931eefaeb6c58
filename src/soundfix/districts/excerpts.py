"""Takes the rows of some arrays out of a calibration, and puts such excerpts side by side."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from soundfix.model.arrays import Ints, Mask
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.numbering import tables_naming_arrays, unknown_arrays
from soundfix.model.tables import joined, renumbering

# Each is a table, one of its columns, and the table whose rows that column gives.
_REFERENCES = (
    ("arrays", "placement", "placements"),
    ("arrays", "clock", "clocks"),
    ("placements", "region", "regions"),
    ("clocks", "placement", "placements"),
    ("sightings", "sound", "kept_sounds"),
    ("ties", "rejection", "rejected_ties"),
)
_TABLES = ("arrays", "regions", "kept_sounds", *tables_naming_arrays(Calibration()))


def excerpt(calibration: Calibration, arrays: Ints, numbers: Ints, placements: Mask) -> Calibration:
    """Return a copy with only these arrays and, of their placements, only those of the mask.

    The arrays get the `numbers`, but the table of arrays is left in the order of `arrays`. Regions and
    kept sounds that nothing refers to are dropped. The frames stay. A table may have been left empty.
    """
    number_of = np.full(max(len(calibration.arrays), int(arrays.max(initial=-1)) + 1) + 1, NO_ROW)
    number_of[arrays] = numbers
    naming = tables_naming_arrays(calibration)
    kept = {name: number_of.take(table["array"], mode="clip") != NO_ROW for name, table in naming.items()}
    kept["placements"] &= placements
    kept["clocks"] &= kept["placements"][calibration.clocks["placement"]]
    for name, column, target in (("placements", "region", "regions"), ("sightings", "sound", "kept_sounds")):
        kept[target] = np.isin(np.arange(len(getattr(calibration, target))), naming[name][column][kept[name]])
    tables: dict[str, Any] = {name: getattr(calibration, name).compress(rows) for name, rows in kept.items()}
    for name in naming:
        tables[name]["array"] = number_of[tables[name]["array"]]
    tables["arrays"], known = unknown_arrays(len(arrays)), arrays < len(calibration.arrays)
    tables["arrays"][known] = calibration.arrays[arrays[known]]
    rejected = [
        (int(number_of.take(array, mode="clip")), cause) for array, cause in calibration.rejected_ties
    ]
    kept["rejected_ties"] = np.array([array != NO_ROW for array, _ in rejected], bool)
    for name, column, target in _REFERENCES:
        tables[name][column] = renumbering(kept[target])[np.minimum(tables[name][column], len(kept[target]))]
    return replace(calibration, rejected_ties=tuple(each for each in rejected if each[0] != NO_ROW), **tables)


def side_by_side(excerpts: Sequence[Calibration]) -> Calibration:
    """Return the tables and rejected ties of some excerpts, end to end. Other fields have their defaults."""
    excerpts = [Calibration(), *excerpts]
    tables: dict[str, Any] = {name: joined(*(getattr(each, name) for each in excerpts)) for name in _TABLES}
    for name, column, target in _REFERENCES:
        sizes, counts = ([len(getattr(each, table)) for each in excerpts] for table in (target, name))
        rows = tables[name][column]
        rows += np.where(rows == NO_ROW, 0, np.repeat(np.cumsum(sizes) - sizes, counts))
    return Calibration(rejected_ties=tuple(tie for each in excerpts for tie in each.rejected_ties), **tables)
