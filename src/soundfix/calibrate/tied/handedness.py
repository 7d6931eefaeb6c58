"""Takes the map off the Earth if its ties are the mirror image of what the arrays hear.

Either the ties have lost their minus signs or are swapped, or the arrays' axes are not of the stated hand.
Arrays that hang upside down give the same bearings as those of the other hand.
Times fit a mirror image just as well, so only the bearings show it, and nothing shows which is the cause.
The ties still give the site's shape. The map is laid out again from their reflection, and published untied.
"""

from collections.abc import Sequence
from dataclasses import replace

import msgspec
import numpy as np

from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import MIRROR, UNKNOWN_HEADING_RAD, Calibration, are_mirrored
from soundfix.model.tables import renumbering
from soundfix.model.tie import MIRRORED, Tie, in_one_site


class Handedness:
    """Stands between a map from ties and the outside, so that the map itself is always right-handed."""

    def __init__(self, previous: Calibration, left_handed: bool) -> None:
        """`left_handed` is the operator's word on the arrays' axes."""
        self._left_handed, self._was_left_handed = left_handed, bool(are_mirrored(previous.placements).any())
        self._was_mirrored = any(_says_mirrored(cause) for _, cause in previous.rejected_ties)
        is_known = self._was_mirrored or self._was_left_handed
        self.is_mirrored = is_known and self._was_mirrored == (left_handed == self._was_left_handed)
        """Whether the ties are held to be the mirror image of the site."""
        self._ties: Sequence[Tie] = ()
        self._middle_deg = _middle_deg(previous.ties[["lat", "lon"]].tolist())

    def resumed(self, previous: Calibration) -> Calibration:
        """Return the published map from ties that this began with, as the map itself had it."""
        previous = _with_other_axes(previous) if self._was_left_handed else previous
        if self._was_left_handed != self._left_handed:
            placements = previous.placements.copy()
            placements["frame_from_array"], placements["heading_sigma_rad"] = np.eye(3), UNKNOWN_HEADING_RAD
            previous = replace(
                previous, placements=placements, sightings=_with_other_hand(previous.sightings)
            )
        return _with_other_ties(previous) if self._was_mirrored else previous

    def published(self, calibration: Calibration) -> Calibration:
        """Return the map's own calibration as it is to be published."""
        calibration = _with_other_axes(calibration) if self._left_handed else calibration
        return _with_other_ties(calibration) if self.is_mirrored else calibration

    def read_reports(self, reports: Table) -> Table:
        """Return some reports with right-handed directions."""
        return _with_other_hand(reports) if self._left_handed else reports

    def read_ties(self, ties: Sequence[Tie]) -> Sequence[Tie]:
        """Return the ties to lay the map out from. Those of another place or other signs get a new chance."""
        if ties:
            old_deg, new_deg = self._middle_deg, _middle_deg([(tie.lat, tie.lon) for tie in ties])
            has_same_signs = bool((old_deg * new_deg >= 0).all())
            self.is_mirrored &= has_same_signs and in_one_site(Tie("", old_deg[0], old_deg[1], 0.0), *new_deg)
            self._middle_deg = new_deg
        self._ties = ties
        if not self.is_mirrored:
            return ties
        # Which way is north in the reflection depends on the cause, so compass headings are of no use.
        return [msgspec.structs.replace(tie, lon=-tie.lon, heading_deg=None) for tie in ties]

    def reflect_ties(self) -> Sequence[Tie]:
        """Return the reflection of the ties that the map has now, since it `looks_mirrored` with those."""
        self.is_mirrored = not self.is_mirrored
        return self.read_ties(self._ties)


def _says_mirrored(cause: str) -> bool:
    """A calibration that an earlier release stored names fewer of the causes."""
    return bool(cause) and MIRRORED.startswith(cause)


def _middle_deg(lat_lons: list[tuple[float, float]]) -> Floats:
    return np.asarray(np.median(lat_lons or [(0.0, 0.0)], axis=0))


def _with_other_hand(rows: Table) -> Table:
    """Return a copy of some reports or sightings, with their directions mirrored."""
    rows = rows.copy()
    rows["doa"] *= MIRROR
    return rows


def _with_other_axes(calibration: Calibration) -> Calibration:
    """Return the calibration that reads mirrored directions as this one reads plain ones, or the reverse."""
    placements = calibration.placements.copy()
    placements["frame_from_array"] *= MIRROR
    return replace(calibration, placements=placements)


def _with_other_ties(calibration: Calibration) -> Calibration:
    """Return a map from reflected ties as an untied one whose real ties are set aside, or the reverse."""
    frames = tuple(
        replace(
            each, origin_lat_lon=each.reflected_origin_lat_lon, reflected_origin_lat_lon=each.origin_lat_lon
        )
        for each in calibration.frames
    )
    # A tie in use has NO_ROW, which picks the last of these.
    causes = ["" if _says_mirrored(cause) else cause for _, cause in calibration.rejected_ties] + [MIRRORED]
    ties = calibration.ties.copy()
    verdicts = [(array, causes[row]) for array, row in ties[["array", "rejection"]].tolist()]
    rejected = np.array([bool(cause) for _, cause in verdicts], bool)
    ties["lon"], ties["rejection"] = -ties["lon"], renumbering(rejected)[: len(ties)]
    rejected_ties = tuple((array, cause) for array, cause in verdicts if cause)
    return replace(calibration, frames=frames, ties=ties, rejected_ties=rejected_ties)
