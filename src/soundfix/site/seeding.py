"""The part of a calibration that a new cell starts from."""

from dataclasses import replace

import numpy as np

from soundfix.model.calibration import NO_ROW, NUMBERS_PER_CELL, Calibration
from soundfix.model.numbering import Numbering, arrays_known
from soundfix.model.tables import renumbering


def seed_for(
    calibration: Calibration, names_by_number: list[str], wanted: list[str], cell: int
) -> tuple[list[str], Calibration]:
    """Return a new cell's names, in the order of its own numbers, and the calibration in those numbers.

    Wanted names that the calibration does not know are left out. The noise laws go by the kinds' numbers,
    so the cell must number its kinds as the parent does.
    """
    names = set(wanted)
    known = arrays_known(calibration).tolist()
    arrays = np.array([array for array in known if names_by_number[array] in names], np.int64)
    seed = Numbering(arrays).narrow(_only(calibration, arrays))
    seed.regions["number"] = cell * NUMBERS_PER_CELL + 1 + np.arange(len(seed.regions))
    seed.changes["first_id"] = NO_ROW  # the parent's report ids mean nothing in the cell
    return [names_by_number[array] for array in arrays.tolist()], replace(seed, cell=cell)


def _only(calibration: Calibration, kept: np.ndarray) -> Calibration:
    """Return a copy without the other arrays' rows, nor the regions and frames that are left empty."""
    is_placement, is_clock = (
        np.isin(table["array"], kept) for table in (calibration.placements, calibration.clocks)
    )
    placements, clocks = calibration.placements[is_placement], calibration.clocks[is_clock]
    is_region = np.isin(np.arange(len(calibration.regions)), placements["region"])
    regions, arrays = calibration.regions[is_region], calibration.arrays[: kept.max(initial=-1) + 1].copy()
    frames, regions["frame"] = np.unique(regions["frame"], return_inverse=True)
    placements["region"] = renumbering(is_region)[placements["region"]]
    clocks["placement"] = renumbering(is_placement)[clocks["placement"]]
    arrays["placement"] = renumbering(is_placement)[arrays["placement"]]
    arrays["clock"] = renumbering(is_clock)[arrays["clock"]]
    return replace(
        calibration,
        frames=tuple(calibration.frames[frame] for frame in frames.tolist()),
        regions=regions,
        arrays=arrays,
        placements=placements,
        clocks=clocks,
        rejected_ties=tuple(each for each in calibration.rejected_ties if each[0] in kept),
        changes=calibration.changes[np.isin(calibration.changes["array"], kept)],
    )
