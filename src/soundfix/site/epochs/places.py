"""Where each array is, on the Earth and among the others, as far as the ties or an epoch say."""

from collections.abc import Callable, Iterable

import numpy as np

from soundfix.model import earth
from soundfix.model.report import Roster
from soundfix.model.tie import Tie
from soundfix.site.epochs.epoch import Epoch

EARTH_RADIUS_M = 6_371_000.0


class Places:
    """An array's place on a tied map comes before its newest tie."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._read_ties: Callable[[], Iterable[Tie]] = tuple
        self._known_for: tuple[Epoch, int] | None = None
        self.lat_lon, self.xyz_m = np.zeros((0, 2)), np.zeros((0, 3))
        """By array, NaN where unknown. The second is from the centre of the Earth, and serves only for
        distances: an untied map that places more arrays than the ties do is put at the pole."""
        self._tied = self.lat_lon
        """The same by the ties alone, which no epoch changes."""

    def set_ties(self, read_ties: Callable[[], Iterable[Tie]]) -> None:
        """Replace the ties. They are read only when a burst needs them, which on a busy site is never."""
        self._read_ties, self._known_for = read_ties, None

    def update(self, epoch: Epoch) -> None:
        """Bring the tables up to this epoch, and to the roster."""
        if self._known_for == (epoch, len(self._roster.arrays)):
            return
        names = list(self._roster.arrays.names)
        if self._known_for is None or self._known_for[1] != len(names):
            known = (tie for tie in self._read_ties() if tie.array in self._roster.arrays.index)
            ties = sorted(known, key=lambda tie: tie.time or 0.0)
            newest = {tie.array: (tie.lat, tie.lon) for tie in ties}
            self._tied = np.array([newest.get(name, (np.nan, np.nan)) for name in names]).reshape(-1, 2)
        self._known_for, self.lat_lon = (epoch, len(names)), self._tied.copy()
        calibration = epoch.calibration
        placements = calibration.placements[calibration.arrays["placement"][epoch.placed]]
        # An epoch may reach a core before the names of its newest arrays.
        placements = placements[placements["array"] < len(names)]
        for row, frame in enumerate(calibration.frames):
            if frame.origin_lat_lon:
                own = placements[calibration.regions["frame"][placements["region"]] == row]
                x_m, y_m, _ = own["position_m"].T
                lon, lat = earth.projection(frame.origin_lat_lon)(x_m, y_m, inverse=True)
                self.lat_lon[own["array"]] = np.column_stack([lat, lon])
        lat, lon = np.radians(self.lat_lon).T
        self.xyz_m = EARTH_RADIUS_M * np.column_stack(
            [np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)]
        )
        frames = calibration.regions["frame"][placements["region"]]
        own = placements[frames == np.bincount(frames, minlength=1).argmax()]
        if len(own) > np.count_nonzero(~np.isnan(lat)):
            self.xyz_m[:] = np.nan
            self.xyz_m[own["array"]] = own["position_m"] * [1, 1, 0] + [0, 0, EARTH_RADIUS_M]
