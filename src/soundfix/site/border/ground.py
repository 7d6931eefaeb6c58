"""A cell's ground: the places that are nearer to one of its arrays than to any other's.

Sounds are shared out by place, so that those of one spot, and so its incident, stay in one cell.
"""

from typing import NamedTuple

import numpy as np
from scipy.spatial import cKDTree

from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Mask, Table
from soundfix.model.tables import widened
from soundfix.site.epoch import Epoch

_SQUARE_M = 500.0  # holds a few arrays
# A point's nearest array is no farther than one in its own square, and so is within two squares of that.
_AROUND = (np.arange(-2, 3)[:, None] + 1j * np.arange(-2, 3)).ravel()


class _Index(NamedTuple):
    own: Mask
    tree: cKDTree
    """Of an epoch's placed arrays."""
    interior: set[complex]
    """Squares that are wholly on the cell's ground. Looking one up takes a hundredth of a search."""


class Ground:
    """Every core of a divided site has one, so that a new leader knows its neighbours."""

    def __init__(self, cell: int, own: Mask) -> None:
        self.cell = cell
        self.own = own
        """By array. It may be short."""
        self.reported_s: dict[int, float] = {}
        """By other cell: when its last report came."""
        self._homes = np.zeros(0, np.int32)
        """By array: `REPORT.home` of its last copied report."""
        self._indexes: dict[Epoch, _Index] = {}

    def owns(self, num_arrays: int) -> Mask:
        """Return `own` at this length."""
        return widened(self.own[:num_arrays], num_arrays)

    def hear(self, reports: Table) -> None:
        """Take new reports."""
        if len(copies := np.flatnonzero(reports["home"])):
            arrays, homes = reports["array"][copies], reports["home"][copies]
            self._homes = widened(self._homes, max(len(self._homes), int(arrays.max()) + 1))
            self._homes[arrays] = homes
            received_s = float(reports["received_s"][-1])
            self.reported_s.update((home - 1, received_s) for home in set(homes.tolist()))

    def cell_at(self, proposal: Proposal, solved: Epoch) -> int | None:
        """Return the cell on whose ground a sound is, if it has a fix and that is known."""
        if proposal.fix is None or not len(solved.placed):
            return None
        x_m, y_m = solved.point_on_plane(proposal.fix.x_m, proposal.fix.y_m, proposal.region)
        index = self._index(solved)
        if complex(x_m // _SQUARE_M, y_m // _SQUARE_M) in index.interior:
            return self.cell
        array = int(solved.placed[index.tree.query((x_m, y_m))[1]])
        if array < len(self.own) and self.own[array]:
            return self.cell
        return int(self._homes[array]) - 1 if array < len(self._homes) and self._homes[array] else None

    def line_regions(self, epoch: Epoch) -> list[str]:
        """Return, by region, the name that its lines carry.

        A region that lies wholly in the margin has no published state, so its sounds go by the nearest region
        of the cell's own in the same frame.
        """
        calibration, names = epoch.calibration, list(epoch.region_names)
        regions = calibration.placements["region"][calibration.arrays["placement"][epoch.placed]]
        own = self.owns(len(calibration.arrays))[epoch.placed]
        for region in np.setdiff1d(regions, regions[own]).tolist():
            near = own & (calibration.regions["frame"][regions] == calibration.regions["frame"][region])
            if near.any():
                paths_m = epoch.placed_ground_m[near] - epoch.placed_ground_m[regions == region].mean(axis=0)
                names[region] = epoch.region_names[regions[near][np.hypot(*paths_m.T).argmin()]]
        return names

    def _index(self, epoch: Epoch) -> _Index:
        index = self._indexes.get(epoch)
        if index is None or index.own is not self.own:
            own = self.owns(len(epoch.calibration.arrays))[epoch.placed]
            squares = (epoch.placed_ground_m // _SQUARE_M) @ [1, 1j]
            interior = np.setdiff1d(squares[own], np.unique(squares[~own])[:, None] + _AROUND)
            index = _Index(
                self.own, cKDTree(epoch.placed_ground_m, balanced_tree=False), set(interior.tolist())
            )
            # The live locator and the backfill may each be working by an epoch of its own.
            self._indexes = dict([*list(self._indexes.items())[-1:], (epoch, index)])
        return index
