"""The places that a survey's map borrows from the map before it, for arrays that have no sound tie.

A survey that comes back must not cost the arrays that only sounds have placed. Places that lapse are
kept in the epochs, so they return when the change of ties is undone, even after a restart.
"""

import math
from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from soundfix.calibrate.tied.layout import SHARED_SHARE, Stay, agree
from soundfix.calibrate.tied.plan import EXCHANGED
from soundfix.model import earth
from soundfix.model.arrays import Table
from soundfix.model.calibration import (
    LAPSED_LOAN,
    NO_ROW,
    Calibration,
    are_mirrored,
    has_heading,
    position_covariance_m2,
)
from soundfix.model.fix_error import SIGMAS_68
from soundfix.model.report import Roster
from soundfix.model.tie import Tie

_PLACING_SIGHTINGS = 3  # With fewer, some place always fits.


class Loans:
    """They rest on the ties of the map that lent them, and last while a tie agrees with each of those."""

    def __init__(self, lender: Calibration, roster: Roster, refuted: set[int]) -> None:
        used = lender.ties[lender.ties["rejection"] == NO_ROW]
        fixes = used[["array", "lat", "lon", "accuracy_m"]].tolist()
        self._ground = [Tie(roster.arrays.names[array], *fix) for array, *fix in fixes]
        self._known = set(lender.ties[["lat", "lon"]].tolist())
        timed = np.flatnonzero(lender.arrays["clock"] != NO_ROW)
        exchanged = {array for array, cause in lender.rejected_ties if cause == EXCHANGED}
        wanting = np.setdiff1d(timed, list((set(used["array"].tolist()) | exchanged) - refuted))
        # An array that the lender's own sightings place needs no loan.
        wanting = wanting[
            np.bincount(lender.sightings["array"], minlength=len(lender.arrays))[wanting] < _PLACING_SIGHTINGS
        ]
        rows = np.flatnonzero(np.isin(lender.placements["array"], wanting) & bool(self._ground))
        self._stays = [stay for row in rows.tolist() if (stay := _stay_of(lender, row, roster))]
        self._refuted = {roster.arrays.names[array] for array in refuted}
        self._index, self.lapsed = roster.arrays.index, lender.lapsed_loans
        """For the next epoch's `lapsed_loans`, as of the last ties."""
        if len(self.lapsed):
            self._stays = _unpacked(self.lapsed[self.lapsed["is_place"]], roster)
            self._ground = [stay.tie for stay in _unpacked(self.lapsed[~self.lapsed["is_place"]], roster)]

    def granted(self, ties: Sequence[Tie]) -> list[Stay]:
        """Return the borrowed places. An array's own ties go first, unless sounds have refuted them all."""
        by_array = defaultdict[str, list[Tie]](list)
        for tie in ties:
            by_array[tie.array].append(tie)
        if not all(any(agree(old, new) for new in by_array[old.array]) for old in self._ground):
            self.lapsed = self._packed()
            return []
        self.lapsed = self.lapsed[:0]
        own = {
            tie.array
            for tie in ties
            if tie.array not in self._refuted or (tie.lat, tie.lon) not in self._known
        }
        present = {stay.tie.array for stay in self._stays if stay.until_s == math.inf}
        return [stay for stay in self._stays if stay.tie.array in present - own]

    def _packed(self) -> Table:
        ground = [Stay(tie, -math.inf) for tie in self._ground if self._stays]
        rows = [
            (self._index[tie.array], is_place, tie.lat, tie.lon, tie.accuracy_m, tie.heading_deg, *span_s)
            for is_place, stays in ((True, self._stays), (False, ground))
            for tie, *span_s, _ in stays
        ]
        return np.array(rows, LAPSED_LOAN)


def _unpacked(lapsed: Table, roster: Roster) -> list[Stay]:
    return [
        Stay(
            Tie(
                roster.arrays.names[array], lat, lon, accuracy_m, heading_deg=None if math.isnan(deg) else deg
            ),
            from_s,
            until_s,
        )
        for array, _, lat, lon, accuracy_m, deg, from_s, until_s in lapsed.tolist()
    ]


def _stay_of(lender: Calibration, row: int, roster: Roster) -> Stay | None:
    """Return a placement as the fix that would give it, if it is on the Earth."""
    placement = lender.placements[row]
    frame = lender.frames[lender.regions["frame"][placement["region"]]]
    if (origin := frame.origin_lat_lon) is None:
        return None
    x_m, y_m, _ = placement["position_m"].tolist()
    lon, lat = earth.projection(origin)(x_m, y_m, inverse=True)
    own_m2 = float(placement["position_sigma_m"]) ** 2
    shared_m2 = np.linalg.eigvalsh(position_covariance_m2(lender, lender.placements[[row]])[0])[-1] - own_m2
    sigma_m = math.sqrt(max(own_m2, shared_m2 / SHARED_SHARE**2))
    east, north, _ = placement["frame_from_array"][:, 0]
    heading_deg = (math.degrees(math.atan2(east, north)) - earth.true_north_deg(origin, lat, lon)) % 360
    name = roster.arrays.names[placement["array"]]
    aimed = has_heading(placement) and not are_mirrored(placement)
    tie = Tie(name, lat, lon, SIGMAS_68 * sigma_m, heading_deg=heading_deg if aimed else None)
    return Stay(tie, float(placement["from_s"]), float(placement["until_s"]))
