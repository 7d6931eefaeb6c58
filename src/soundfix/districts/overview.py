"""An epoch in brief: one small row for each array, by which a node counts arrays and finds them.

Each version is stored with its arrays' rows. So the whole site's are had without composing any district.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np

from soundfix.districts.plan import Plan
from soundfix.districts.stitching.heights import rises_m
from soundfix.districts.stitching.stitch import Stitch
from soundfix.districts.version import REGIONS_A_DISTRICT
from soundfix.model import earth
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW, Calibration, Frame, Reason, clock_sigma_s
from soundfix.model.noise import Noise
from soundfix.model.tables import put_rows, rows_of

BRIEF = np.dtype(
    [
        ("state", "i1"),
        ("is_known", "?"),  # A calibrator has been told of it.
        ("was_placed", "?"),  # It has a placement, or has had one.
        ("vague_clock", "?"),  # It has a rough clock, or a placement and no clock.
        # The next five are of its present placement.
        ("vague_heading", "?"),
        ("provisional", "?"),
        ("frame", "i2"),  # or NO_ROW if it has none
        ("region", "i4"),  # its number
        ("position_m", "f4", 3),  # to a metre
        ("moved_s", "u4"),  # when it was last found to have moved or turned, or 0
    ]
)

_VAGUE_HEADING_RAD = 0.1  # This is twice a report's own error.
_VAGUE_CLOCK_S = 0.05  # This is 17 m of path, which is more than a phone's error.


@dataclass(frozen=True, eq=False)
class Overview:
    """Immutable. The default is epoch 0."""

    number: int = 0
    frames: tuple[Frame, ...] = ()
    arrays: Table = field(default_factory=lambda: np.zeros(0, BRIEF))
    """`BRIEF` rows by the site's roster, which may be longer."""
    noise: Noise = field(default_factory=Noise)

    @classmethod
    def of(cls, number: int, calibration: Calibration) -> "Overview":
        """Return that of a whole calibration."""
        return cls(number, calibration.frames, briefs_of(calibration), calibration.noise)

    def padded(self, num_arrays: int) -> Table:
        """Return `arrays` for a roster of this length."""
        rows, known = _unknown(num_arrays), self.arrays[:num_arrays]
        put_rows(rows, np.arange(len(known)), known)
        return rows

    def lat_lon(self, arrays: Ints) -> Floats:
        """Return (n, 2) for some of its arrays, with NaN for one that is not on a tied map."""
        rows, found = rows_of(self.arrays, arrays), np.full((len(arrays), 2), np.nan)
        for index, frame in enumerate(self.frames):
            if frame.origin_lat_lon and (own := rows["frame"] == index).any():
                x_m, y_m, _ = rows["position_m"][own].T.astype(np.float64)
                lon, lat = earth.projection(frame.origin_lat_lon)(x_m, y_m, inverse=True)
                found[own] = np.column_stack([lat, lon])
        return found


def briefs_of(calibration: Calibration) -> Table:
    """Return a `BRIEF` for each of a calibration's arrays, in its own numbers and axes."""
    arrays, rows, changes = calibration.arrays, _unknown(len(calibration.arrays)), calibration.changes
    placed, timed = (np.flatnonzero(arrays[name] != NO_ROW) for name in ("placement", "clock"))
    own, clocks = rows_of(calibration.placements, arrays["placement"][placed]), calibration.clocks
    rows["state"], rows["is_known"] = arrays["state"], arrays["boot"] != NO_ROW
    rows["was_placed"] = np.isin(np.arange(len(rows)), calibration.placements["array"])
    is_vague = clocks["rough"] | (clock_sigma_s(clocks, clocks["reference_array_time_s"]) > _VAGUE_CLOCK_S)
    rows["vague_clock"][placed] = True
    rows["vague_clock"][timed] = is_vague[arrays["clock"][timed]]
    rows["vague_heading"][placed] = own["heading_sigma_rad"] > _VAGUE_HEADING_RAD
    rows["provisional"][placed], rows["position_m"][placed] = own["provisional"], own["position_m"].round()
    rows["frame"][placed] = calibration.regions["frame"][own["region"]]
    rows["region"][placed] = calibration.regions["number"][own["region"]]
    moves = changes[np.isin(changes["what"], (Reason.MOVED, Reason.TURNED)) & (changes["array"] < len(rows))]
    found_s = np.array(
        [calibration.moves_found_s.get(*each) for each in moves[["number", "time_s"]].tolist()]
    )
    np.maximum.at(rows["moved_s"], moves["array"], found_s.clip(0, 2**32 - 1).astype(np.uint32))
    return rows


def stitched_briefs(plan: Plan, stitch: Stitch, districts: Iterable[tuple[int, Ints, Table]]) -> Table:
    """Return `Overview.arrays`, given each district's number, its `Version.arrays` and its `briefs_of`."""
    parts, pieces = [], dict[int, list[int]]()
    for district, index in stitch.alignments:
        pieces.setdefault(district, []).append(index)
    for district, arrays, briefs in districts:
        own = np.flatnonzero(plan.home_of(arrays[: len(briefs)]) == district)
        rows, indices = rows_of(briefs, own), briefs["frame"][own]
        rows["frame"], rows["region"] = NO_ROW, rows["region"] + district * REGIONS_A_DISTRICT
        for index in pieces.get(district, ()):
            alignment, inside = stitch.alignments[district, index], np.flatnonzero(indices == index)
            rows["frame"][inside] = alignment.frame
            own_m = rows["position_m"][inside]
            rows["position_m"][inside] = alignment.site_from_district.apply(own_m)
            if alignment.bumps_m is not None:
                rows["position_m"][inside, 2] += rises_m(alignment.bumps_m, own_m)
        parts.append((arrays[own], rows))
    found = _unknown(max((int(arrays.max(initial=-1)) for arrays, _ in parts), default=-1) + 1)
    for arrays, rows in parts:
        put_rows(found, arrays, rows)
    return found


def _unknown(count: int) -> Table:
    rows = np.zeros(count, BRIEF)
    rows["frame"] = NO_ROW
    return rows
