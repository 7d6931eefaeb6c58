"""A sound may be a little older than it seems, and beside an outage much older.

There the arrays nearest to a sound cannot deliver. Its first location rests on far ones, all on one side,
which notice its faint onset late. So it can seem prompt when it is not, and would go unmarked.
"""

from functools import cached_property

from scipy.spatial import KDTree

from soundfix.locate.proposal import Proposal
from soundfix.model.calibration import NO_ROW
from soundfix.site.epochs.epoch import Epoch

_OUTAGE_ARRAYS = 3  # unreachable within a sound's half range; one or two are flat batteries
# A saw's faint onset is noticed up to 0.3 s late, and a fix from one side can be 130 m short.
_DOUBT_S = 0.7  # besides the next
USUAL_DOUBT_S = 0.04  # anywhere: onsets are noticed late, and site time only guesses the radio's least delay


class Outages:
    """The unreachable arrays of one moment."""

    def __init__(self, epoch: Epoch, unreachable: list[int]) -> None:
        self._epoch, self._unreachable = epoch, unreachable

    def may_precede(self, proposal: Proposal, solved: Epoch, time_s: float) -> bool:
        """Return whether a located sound was made before this time, or may well have been."""
        early_s = time_s - proposal.time_s + USUAL_DOUBT_S
        if proposal.fix is None or not -_DOUBT_S < early_s <= 0 or len(self._unreachable) < _OUTAGE_ARRAYS:
            return early_s > 0
        xy_m = solved.point_on_plane(proposal.fix.x_m, proposal.fix.y_m, proposal.region)
        range_m = solved.calibration.noise.half_range_m[proposal.kind]
        return len(self._tree.query_ball_point(xy_m, range_m)) >= _OUTAGE_ARRAYS

    @cached_property
    def _tree(self) -> KDTree:
        arrays = self._epoch.calibration.arrays
        placements = arrays["placement"][[array for array in self._unreachable if array < len(arrays)]]
        return KDTree(self._epoch.ground_m[placements[placements != NO_ROW]])
