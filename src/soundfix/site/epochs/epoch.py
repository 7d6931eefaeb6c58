"""A numbered calibration, with the look-ups that turn its rows into published fields."""

from collections.abc import Sequence
from functools import cached_property

import numpy as np

from soundfix.model import earth
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import (
    MAP_FAULTS,
    NO_ROW,
    Calibration,
    ClockIndex,
    Frame,
    Reason,
    State,
    frames_of_regions,
)
from soundfix.model.orientation import is_reoriented


class Epoch:
    """One immutable calibration and its number."""

    def __init__(self, number: int, calibration: Calibration) -> None:
        self.number = number
        self.calibration = calibration
        self.clock_index = ClockIndex(calibration.clocks)
        self.region_names = [f"r{number}" for number in calibration.regions["number"].tolist()]
        self.frame_names = {frame.name for frame in calibration.frames}
        """A frame keeps its name, and positions in it stay good, when only its errors are restated."""
        self.region_frames = frames_of_regions(calibration)
        self._shifts_m: list[float] = (_FRAME_SPACING_M * calibration.regions["frame"]).tolist()

    @cached_property
    def placed(self) -> Ints:
        """The arrays that have a present placement."""
        return np.flatnonzero(self.calibration.arrays["placement"] != NO_ROW)

    @cached_property
    def usable(self) -> Mask:
        """By array: whether what it reports now can be located."""
        arrays, clocks = self.calibration.arrays, self.calibration.clocks
        running = (clocks["until_array_time_s"] == np.inf) & (
            clocks["boot"] == arrays["boot"][clocks["array"]]
        )
        return np.asarray(np.bincount(clocks["array"][running], minlength=len(arrays)) > 0)

    @cached_property
    def clocked(self) -> Mask:
        """By array: whether it has any clock, of any boot."""
        return np.bincount(self.calibration.clocks["array"], minlength=len(self.calibration.arrays)) > 0

    @cached_property
    def ground_m(self) -> np.ndarray:
        """(placements, 2): positions on one plane, on which different frames lie far apart."""
        placements = self.calibration.placements
        return self.on_plane(placements["position_m"][:, :2], placements["region"])

    @cached_property
    def placed_ground_m(self) -> np.ndarray:
        """The rows of `ground_m` for the present placements of `placed`."""
        return np.asarray(self.ground_m[self.calibration.arrays["placement"][self.placed]])

    def doubts_ties(self, arrays: Sequence[int]) -> bool:
        """Return whether sounds have yet to bear out most of these arrays of a map from ties."""
        return 2 * sum(map(self._doubted.__getitem__, arrays)) > len(arrays)

    @cached_property
    def _doubted(self) -> bytes:
        found = self.calibration
        doubted = found.arrays["state"] != State.CALIBRATED
        # With true clocks, a surveyed array is called calibrated before any sound has tested it.
        if not found.frames[0].by_receipts:
            doubted |= found.placements["provisional"][found.arrays["placement"]]
        return bytes(doubted)

    def has_set_aside(self, arrays: Ints) -> bool:
        """Return whether a map from ties has taken any of these arrays out of use, as being elsewhere."""
        is_surveyed = any(frame.is_surveyed for frame in self.calibration.frames)
        return is_surveyed and bool(np.isin(arrays, self._discredited()).any())

    def keeps(self, earlier: "Epoch", region: int) -> bool:
        """Return whether positions in this region of an earlier epoch are still good."""
        return earlier.region_frames[region].name in self.frame_names

    def absorbed_since(self, earlier: "Epoch") -> Ints:
        """Return the arrays that a frame has taken in since then, from other frames or from hiding."""
        absorbed, now = [np.zeros(0, np.int64)], self.frames_of(self.placed)
        unchanged = {(frame.name, frame.num_joins) for frame in earlier.calibration.frames}
        for row, frame in enumerate(self.calibration.frames):
            members = self.placed[now == row]
            if (frame.name, frame.num_joins) not in unchanged and len(
                known := np.intersect1d(earlier.placed, members)
            ):
                then = earlier.frames_of(known)
                absorbed.append(np.setdiff1d(members, known[then == np.bincount(then).argmax()]))
        return np.concatenate(absorbed)

    def discredited_since(self, earlier: "Epoch") -> Ints:
        """Return the arrays that a fault of the map or of the survey has put out of use, or elsewhere."""
        unused = np.setdiff1d(self._discredited(), earlier._discredited())
        return np.union1d(unused, self._displaced_since(earlier))

    def _displaced_since(self, earlier: "Epoch") -> Ints:
        """Return the arrays that a map from ties now has far from where it had them."""
        if not any(frame.is_surveyed for frame in self.calibration.frames):
            return self.placed[:0]
        arrays = np.intersect1d(self.placed, earlier.placed, assume_unique=True)
        now, then = self._placements_of(arrays), earlier._placements_of(arrays)
        names, old_names = (np.array([at.name for at in each.region_frames], str) for each in (self, earlier))
        surveyed = np.array([frame.is_surveyed for frame in self.region_frames], bool)[now["region"]]
        far = np.linalg.norm((now["position_m"] - then["position_m"])[:, :2], axis=1) > _ELSEWHERE_M
        arrays = arrays.compress(far & surveyed & (names[now["region"]] == old_names[then["region"]]))
        return arrays if len(arrays) > _OUTVOTED else arrays[:0]

    def _placements_of(self, arrays: Ints) -> Table:
        return self.calibration.placements.take(self.calibration.arrays["placement"][arrays])

    def reoriented_since(self, earlier: "Epoch") -> Ints:
        """Return the arrays that have not moved, but whose directions were read wrongly or not at all."""
        arrays = np.intersect1d(self.placed, earlier.placed, assume_unique=True)
        now, then = self._placements_of(arrays), earlier._placements_of(arrays)
        kept = np.array([frame.name in self.frame_names for frame in earlier.region_frames], bool)
        stayed = now["from_s"] == then["from_s"]
        return arrays.compress(stayed & is_reoriented(then, now, kept[then["region"]]))

    @cached_property
    def wrongly_tied(self) -> Ints:
        """The arrays of a map from ties whose sounds have shown that they are not at their ties."""
        surveyed = any(frame.is_surveyed for frame in self.calibration.frames)
        return np.flatnonzero((self.calibration.arrays["reason"] == Reason.RESIDUALS) & surveyed)

    def _discredited(self) -> Ints:
        # A site of several districts may have both kinds of map, and one from ties has no `MAP_FAULTS`.
        return np.union1d(
            np.flatnonzero(np.isin(self.calibration.arrays["reason"], MAP_FAULTS)), self.wrongly_tied
        )

    def frames_of(self, arrays: Ints) -> Ints:
        """Return the index of the frame of each of some placed arrays."""
        calibration = self.calibration
        regions = calibration.placements["region"][calibration.arrays["placement"][arrays]]
        return np.asarray(calibration.regions["frame"][regions], np.int64)

    def on_plane(self, xy_m: np.ndarray, regions: np.ndarray) -> np.ndarray:
        """Move (n, 2) points, each in its region's frame, to the plane of `ground_m`."""
        return np.asarray(xy_m + np.take(self._shifts_m, regions)[:, None])

    def point_on_plane(self, x_m: float, y_m: float, region: int) -> tuple[float, float]:
        """Do as `on_plane` for one point, without NumPy's overhead."""
        return x_m + self._shifts_m[region], y_m + self._shifts_m[region]


_ELSEWHERE_M = 80.0  # No refit of a right place moves it so far from one epoch to the next.
_OUTVOTED = 2  # So few misplaced arrays were left out of their sounds, or counted for little.
_FRAME_SPACING_M = 1e7  # wider than any site
DEGREE_DECIMALS = 7


def geolocate(frame: Frame, x_m: float, y_m: float) -> tuple[float | None, float | None, float]:
    """Return latitude, longitude and true north clockwise from +y; None, None and 0 without ties."""
    if frame.origin_lat_lon is None:
        return None, None, 0.0
    lon, lat = earth.projection(frame.origin_lat_lon)(x_m, y_m, inverse=True)
    north_deg = earth.true_north_deg(frame.origin_lat_lon, lat, lon)
    return round(lat, DEGREE_DECIMALS), round(lon, DEGREE_DECIMALS), north_deg
