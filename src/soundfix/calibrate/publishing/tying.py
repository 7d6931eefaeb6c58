"""Gives the chart's frames their published axes and names, and each placement its shared error.

A frame keeps its name until its axes change: when it is tied or untied, merged, or moved far by new ties.
Names are never reused, since a new one is numbered above all that were published before.
"""

import functools
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import numpy as np

from soundfix.calibrate.growing.scale import on_the_earth
from soundfix.calibrate.publishing.georeference import Georeference, georeference, sigmas_m
from soundfix.calibrate.state.chart import Chart
from soundfix.calibrate.state.motion import Motion, tying_of
from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import Frame
from soundfix.model.report import Roster
from soundfix.model.tables import find_rows, renumbering
from soundfix.model.tie import Tie

_SAME_AXES_M = 50.0  # if new ties move any array further than this, the frame is another one
_NO_AGREEMENT = "its frame has no two ties that are well apart and agree with most of the others"
_SWAPPED = "latitude and longitude look swapped"
_MIRRORED = "the ties are the map's mirror image, so the arrays' axes look left-handed"
_MORE_TIES = "; two more ties, well off the line of the others, will settle it"
# Three ties are also a mirror image if two of them were given each other's names. So a map is mirrored on the
# word of this many, and this many more than agree with it as it stands.
_MIRRORING_TIES, _MIRRORING_LEAD = 4, 2
_SHARED_LEAN_RAD = 0.01  # of all a site's arrays, from how they are put up, which no number of them averages
_RESTATED_TILT = 1e-3
# A frame is restated when a sigma of its scale has changed by this share, or its middle has moved this far.
_RESTATED, _RESTATED_M = 0.15, 5.0


@dataclass(frozen=True, slots=True, eq=False)
class Tied:
    """The shown part of a chart, in published axes. Regions and frames are renumbered."""

    frames: tuple[Frame, ...]
    regions: Table
    placements: Table
    rejected: tuple[tuple[int, str], ...]


class Tying:
    """Holds the ties, and the axes last given to each frame."""

    def __init__(
        self, chart: Chart, roster: Roster, previous: Sequence[Frame], thermometer_error_c: float
    ) -> None:
        self._chart, self._roster, self._thermometer_error_c = chart, roster, thermometer_error_c
        self._ties: list[Tie] = []
        self._last_number = max(
            (int(frame.name[1:]) for frame in previous if frame.name[1:].isdigit()), default=0
        )
        self._motions = {index: tying_of(frame) for index, frame in enumerate(previous)}

    def set_ties(self, ties: Sequence[Tie]) -> None:
        self._ties = list(ties)

    def apply(self, shown: Mask) -> Tied:
        """Return the shown placements, with their regions and frames."""
        chart = self._chart
        placements, frame_of = chart.placements[shown], chart.frame_of_placements()[shown]
        regions, frames, rejected = chart.regions.copy(), [], []
        for frame in np.unique(frame_of).tolist():
            own = placements[frame_of == frame]
            speed_mps = float(chart.regions["speed_mps"][own["region"]].mean())
            scale_sigma = on_the_earth(chart.sheets[frame].scale_sigma, speed_mps, self._thermometer_error_c)
            fit, refused = self._georeference(frame, own, scale_sigma)
            motion = Motion(fit.scale, fit.rotation, fit.apply(np.zeros((1, 3)))[0]) if fit else Motion()
            added_m2 = fit.covariance_m2(own["position_m"]) if fit else 0.0
            if fit:
                stated = Frame("", fit.origin_lat_lon, chart.sheets[frame].scale_sigma, fit.scale)
                stated = replace(stated, tie_tilt=(fit.tilt.real, fit.tilt.imag), mirrored=fit.mirrored)
            else:
                stated = Frame("", None, chart.sheets[frame].scale_sigma, 1.0, scale_sigma, _middle_m(own))
            frames.append(self._name(frame, own, motion, stated))
            own = motion.placements(own)
            own["shared_covariance_m2"] = own["bending_covariance_m2"] + added_m2
            placements[frame_of == frame] = own
            regions[regions["frame"] == frame] = motion.air(regions[regions["frame"] == frame])
            rejected += refused
        used = np.isin(np.arange(len(regions)), placements["region"])
        placements["region"], regions = renumbering(used)[placements["region"]], regions[used]
        regions["frame"] = np.unique(regions["frame"], return_inverse=True)[1]
        return Tied(tuple(frames), regions, placements, tuple(sorted(rejected)))

    def _georeference(
        self, frame: int, own: Table, sigma: float
    ) -> tuple[Georeference | None, list[tuple[int, str]]]:
        sheet, pairs = self._chart.sheets[frame], self._tied_placements(own)
        ties, tied = [tie for tie, _ in pairs], own[[row for _, row in pairs]]
        covariance_m2 = tied["bending_covariance_m2"] + tied["position_sigma_m"][:, None, None] ** 2 * np.eye(
            2
        )
        origin = sheet.published.origin_lat_lon if sheet.published else None
        fit, cause = _explain(
            functools.partial(
                georeference,
                tied["position_m"],
                scale_sigma=sigma,
                position_covariance_m2=covariance_m2,
                origin_lat_lon=origin,
                tilt_sigma_rad=_tilt_sigma_rad(own),
            ),
            ties,
        )
        self._chart.placements["tie_sigma_m"][self._chart.frame_of_placements() == frame] = 0.0
        if fit is None:
            return None, [(array, cause) for array in tied["array"].tolist() if len(ties) > 1]
        self._note_agreed(ties, tied, fit)
        return fit, [(int(tied["array"][index]), cause) for index, cause in fit.rejected]

    def _note_agreed(self, ties: list[Tie], tied: Table, fit: Georeference) -> None:
        """Leave the sound ties in the chart, for the next solve to straighten the map by."""
        placements, rows = self._chart.placements, find_rows(self._chart.placements["id"], tied["id"])
        placements["tie_lat_lon"][rows] = [(tie.lat, tie.lon) for tie in ties]
        placements["tie_sigma_m"][rows] = sigmas_m(ties)
        placements["tie_sigma_m"][rows[[index for index, _ in fit.rejected]]] = 0.0

    def _tied_placements(self, own: Table) -> list[tuple[Tie, int]]:
        """Return each tie whose placement is among these, with its row."""
        everywhere, pairs = self._chart.placements[["array", "id", "shown", "until_s"]], []
        for tie in self._ties:
            array = self._roster.arrays.index.get(tie.array)
            history = everywhere[(everywhere["array"] == array) & everywhere["shown"]]
            if tie.time is not None:
                history = history[history["until_s"] > tie.time]
            pairs += [(tie, row) for row in np.flatnonzero(np.isin(own["id"], history["id"][:1])).tolist()]
        return pairs

    def _name(self, frame: int, own: Table, motion: Motion, stated: Frame) -> Frame:
        """Return `stated` under the name that it is due, or the frame as last published if that will do."""
        sheet, before = self._chart.sheets[frame], self._motions.get(frame, motion)
        moved_m = np.abs(motion.apply(own["position_m"]) - before.apply(own["position_m"])).max()
        old, self._motions[frame] = sheet.published, motion
        if old is None or old.origin_lat_lon != stated.origin_lat_lon or moved_m > _SAME_AXES_M:
            self._last_number += 1
            sheet.published = replace(stated, name=f"f{self._last_number}")
        else:
            sheet.published = replace(stated, name=old.name) if _differ(old, stated) else old
        return sheet.published


def _middle_m(placements: Table) -> tuple[float, float]:
    """An untied map is laid on the ground by its present arrays, so a wrong scale spares their mean."""
    present = placements["until_s"] == placements["until_s"].max()
    x_m, y_m, _ = placements["position_m"][present].mean(axis=0).tolist()
    return x_m, y_m


def _differ(old: Frame, new: Frame) -> bool:
    scale = max(abs(new.scale_sigma - old.scale_sigma), abs(new.tie_scale - old.tie_scale))
    return (
        scale > _RESTATED * old.scale_sigma
        or abs(new.stretch_sigma - old.stretch_sigma) > _RESTATED * old.stretch_sigma
        or old.mirrored != new.mirrored
        or math.dist(old.tie_tilt, new.tie_tilt) > _RESTATED_TILT
        or math.dist(old.middle_m, new.middle_m) > _RESTATED_M
    )


def _tilt_sigma_rad(placements: Table) -> float:
    """Return how far a frame's z, its arrays' mean top, may be from the vertical on each axis."""
    leans = (
        np.square(placements["frame_from_array"][:, :2, 2]).mean(axis=1) + placements["tilt_sigma_rad"] ** 2
    )
    return math.sqrt(leans.mean() / len(placements) + _SHARED_LEAN_RAD**2)


def _explain(fitting: Callable[..., Georeference | None], ties: list[Tie]) -> tuple[Georeference | None, str]:
    """Return the fit of the ties, or None and the cause. If they fit badly, a shared fault is sought."""
    fit = fitting(ties)
    if fit is not None and not fit.rejected and fit.doubt == 1:
        return fit, ""
    image = fitting(ties, mirrored=True) if len(ties) > 2 else None
    plain, mirrored = (
        (len(ties) - len(each.rejected), -each.doubt) if each else (0, 0.0) for each in (fit, image)
    )
    if (fit is None or fit.rejected) and _look_swapped(fitting, ties):
        return None, f"{_SWAPPED}, or {_MIRRORED}" if mirrored > plain else _SWAPPED
    if mirrored[0] >= max(_MIRRORING_TIES, plain[0] + _MIRRORING_LEAD):
        return image, ""
    return (None, _MIRRORED + _MORE_TIES) if mirrored > plain else (fit, _NO_AGREEMENT)


def _look_swapped(fitting: Callable[..., Georeference | None], ties: list[Tie]) -> bool:
    """Swapping mirrors and stretches the ties. Two show only the stretch, so they may pass unnoticed."""
    if any(abs(tie.lon) > 90 for tie in ties):
        return False
    fit = fitting([Tie(tie.array, tie.lon, tie.lat, tie.accuracy_m) for tie in ties])
    return fit is not None and not fit.rejected
