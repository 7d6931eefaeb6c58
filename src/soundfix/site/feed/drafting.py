"""Works out the numbers of several new lines at once: their places, ellipses, bounds on time and incidents.

A call of compiled code or of NumPy costs more than the work of one line. So a step's lines share each call.
The results are those that the lines would have had one at a time.
"""

import math
import struct
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec
import numpy as np

from soundfix.feed.history import Revision
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.proposal import Fix, Proposal
from soundfix.model import earth
from soundfix.model.arrays import Table
from soundfix.model.ids import number_of
from soundfix.model.jit import brief
from soundfix.model.location import ellipse_axes
from soundfix.model.unprojecting import from_equator_m, lat_lon_at
from soundfix.site.dating.live_spans import LiveSpans
from soundfix.site.dating.time_bounds import Onsets, date_each
from soundfix.site.epochs.epoch import DEGREE_DECIMALS, Epoch
from soundfix.site.feed.earshot import widened_m
from soundfix.site.feed.grouping import NO_INCIDENT, NO_KIND, Incidents, Kin
from soundfix.site.feed.kinds import with_site_kinds

TIME_DECIMALS = 4

_GIVEN = [
    ("cursor", "i8"),
    ("event", "i8"),  # These two ids are the cursors that they were made from.
    ("old_incident", "i8"),
    ("stop", "i8"),  # Its reports end here, among those of all the lines.
    ("region", "i8"),
    ("kind", "i8"),  # This is the roster's number.
    ("sort", "i8"),
    ("kind_word", "i8"),  # These three are numbers of `Incidents.words`.
    ("old_kind_word", "i8"),
    ("frame_word", "i8"),
    ("was_unplaced", "i8"),  # Its event has had a line, and that had no position.
    ("is_wide", "i8"),
    ("exact_s", "f8"),
    ("exact_m", "f8", 3),  # NaN if it has no position
    ("covariance_m2", "f8", 3),
    ("origin_lon", "f8"),  # These two are of its frame, and NaN unless that is tied.
    ("origin_north_m", "f8"),
]
_FOUND = [
    ("time_s", "f8"),
    ("x_m", "f8"),
    ("y_m", "f8"),
    ("z_m", "f8"),
    ("lat", "f8"),
    ("lon", "f8"),
    ("semi_major_m", "f8"),
    ("semi_minor_m", "f8"),
    ("azimuth_deg", "f8"),
    ("earliest_s", "f8"),  # These four are its `Bounds`.
    ("latest_s", "f8"),
    ("is_open", "i8"),
    ("assumes_steady_link", "i8"),
    ("confidence", "f8"),
    ("source_db", "i8"),  # 0 if it is not known
    ("incident", "i8"),
    ("has_stayed", "i8"),  # It is of a saw that was heard at its spot long before.
    ("beside", "i8"),  # These three are its `Beside`. The first is 0 if it is alone.
    ("silence_s", "f8"),
    ("span_s", "f8"),
]
_KEPT = [("error_s", "f8"), ("lasted_s", "f8")]  # as in its `Onsets`
LINE = np.dtype([*_GIVEN, *_FOUND, *_KEPT])


def _layout(fields: Sequence[Any]) -> struct.Struct:
    """Return what reads or writes some consecutive fields of a row. NumPy takes five times as long."""
    codes = "".join(LINE[name].base.char * math.prod(shape) for name, _, *shape in fields)
    before = (LINE.fields or {})[fields[0][0]][1]
    return struct.Struct(f"{before}x{codes}{LINE.itemsize - before - struct.calcsize(codes)}x")


_pack, _unpack = _layout(_GIVEN).pack, _layout(_FOUND).iter_unpack
_NO_FIX = Fix(math.nan, math.nan, math.nan, (math.nan,) * 3)
_ellipse_axes, _true_north_deg = kernel(ellipse_axes), kernel(earth.true_north_deg)


class Wanted(msgspec.Struct, gc=False):
    """A line that is to be written."""

    proposal: Proposal
    """`Drafts` gives it the site's kind."""
    fix: Fix | None
    """The proposal's, as far as it is `usable`."""
    previous: Revision | None
    is_wide: bool
    """Whether its ellipse must be widened to earshot."""
    kin: Kin
    now_s: float


class Drafts:
    """Making them lets the spans and the incidents learn of the lines, which must then all be written."""

    def __init__(
        self,
        wanted: Sequence[Wanted],
        reports: Table,
        first_cursor: int,
        solved: Epoch,
        kinds: Sequence[str],
        spans: LiveSpans,
        incidents: Incidents,
    ) -> None:
        """`reports` are the `REPORT` rows of one line after another. `kinds` are the roster's."""
        self._data, self._reports, stop = bytearray(), reports, 0
        words, frames = incidents.words, solved.region_frames
        clock_rows, self._onsets_s = solved.clock_index.read(reports)
        olds = [each.previous.location if each.previous else None for each in wanted]
        proposals = with_site_kinds([each.proposal for each in wanted], olds, reports, clock_rows, solved)
        for cursor, (each, proposal, old) in enumerate(
            zip(wanted, proposals, olds, strict=True), first_cursor
        ):
            each.proposal, fix = proposal, each.fix or _NO_FIX
            event, incident, old_kind, was_unplaced = cursor, NO_INCIDENT, NO_KIND, False
            if old:
                event, old_kind, was_unplaced = number_of(old.event), words[old.kind], old.ellipse is None
                incident = number_of(old.incident) if old.incident else NO_INCIDENT
            stop, frame = stop + len(proposal.report_ids), frames[proposal.region]
            origin = frame.origin_lat_lon
            self._data += _pack(
                cursor, event, incident, stop, proposal.region, proposal.kind, proposal.sort,
                words[kinds[proposal.kind]], old_kind, words[frame.name], was_unplaced, each.is_wide,
                proposal.time_s, fix.x_m, fix.y_m, fix.z_m, *fix.covariance_m2,
                origin[1] if origin else math.nan, from_equator_m(origin[0]) if origin else math.nan,
            )  # fmt: skip
        self._lines = lines = np.frombuffer(self._data, LINE)
        found = solved.calibration
        _describe(lines)
        date_each(
            lines, reports, clock_rows, self._onsets_s, found.clocks, found.placements, found.regions,
            spans.rows, spans.radio.usual_s, spans.radio.tolerance_s, spans.ahead_s,
        )  # fmt: skip
        incidents.choose(lines, [each.kin for each in wanted])

    def __iter__(self) -> Iterator[tuple[Any, ...]]:
        """Yield each line's `_FOUND` fields."""
        return _unpack(self._data)

    def onsets(self, row: int) -> Onsets:
        """Return what gives a line's bounds again, after further deliveries."""
        line = self._lines[row]
        own = slice(self._lines[row - 1]["stop"] if row else 0, line["stop"])
        time_s, error_s, lasted_s = (float(line[name]) for name in ("exact_s", "error_s", "lasted_s"))
        return Onsets(time_s, error_s, self._reports[own].copy(), self._onsets_s[own].copy(), lasted_s)


@brief
def _describe(lines: Table) -> None:
    """Fill in each line's time, position and ellipse as they are published."""
    for line in lines:
        line["time_s"], exact_m, north_deg = _rounded(line["exact_s"], TIME_DECIMALS), line["exact_m"], 0.0
        if not np.isnan(exact_m[0]):
            if not np.isnan(line["origin_lon"]):
                lat, lon = lat_lon_at(line["origin_lon"], exact_m[0], exact_m[1] + line["origin_north_m"])
                line["lat"], line["lon"] = _rounded(lat, DEGREE_DECIMALS), _rounded(lon, DEGREE_DECIMALS)
                north_deg = _true_north_deg((np.nan, line["origin_lon"]), lat, lon)
            _place(line, north_deg)


@kernel
def _place(line: Record, north_deg: float) -> None:
    exact_m, covariance_m2 = line["exact_m"], line["covariance_m2"]
    # Rounding to a whole number never gives -0.0.
    line["x_m"], line["y_m"] = round(exact_m[0] * 100) / 100, round(exact_m[1] * 100) / 100
    line["z_m"] = round(exact_m[2] * 100) / 100
    major_m, minor_m, line["azimuth_deg"] = _ellipse_axes(
        covariance_m2[0], covariance_m2[1], covariance_m2[2], north_deg
    )
    line["semi_major_m"] = widened_m(major_m) if line["is_wide"] else major_m
    line["semi_minor_m"] = widened_m(minor_m) if line["is_wide"] else minor_m


@kernel
def _rounded(value: float, decimals: int) -> float:
    """Round as Python does. The whole part is set aside, since its product with the scale may be inexact."""
    whole, scale = np.floor(value), 10**decimals
    return float((whole * scale + np.rint((value - whole) * scale)) / scale)
