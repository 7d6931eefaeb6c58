"""Gives the chart's frames their published axes and names, and each placement its shared error.

A frame keeps its name until its axes change: when it is tied or untied, merged, or moved far by new ties.
Names are never reused, since a new one is numbered above all that were published before.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import numpy as np

from soundfix.calibrate.growing.scale import on_the_earth
from soundfix.calibrate.publishing.distortion import Distortion, possible_distortion, share_left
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
_SLIGHT_SHARE = 0.1  # of a tie's variance; a lesser distortion is not worth a second fit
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
        self._explained: dict[int, tuple[object, Georeference | None, str]] = {}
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
            distortion = possible_distortion(own)
            scale_sigma = math.hypot(scale_sigma, distortion.scale_sigma)
            fit, share, refused = self._georeference(frame, own, scale_sigma, distortion)
            motion = Motion(fit.scale, fit.rotation, fit.apply(np.zeros((1, 3)))[0]) if fit else Motion()
            stated, added_m2 = Frame("", scale_sigma=chart.sheets[frame].scale_sigma), distortion.untied_m2
            if fit:
                stated = replace(stated, origin_lat_lon=fit.origin_lat_lon, tie_scale=fit.scale)
                stated = replace(stated, tie_tilt=(fit.tilt.real, fit.tilt.imag), mirrored=fit.mirrored)
                added_m2 = fit.covariance_m2(own["position_m"])
                added_m2 += (share * distortion.variance_m2 + distortion.unfolded_m2)[:, None, None] * np.eye(
                    2
                )
            else:
                stated = replace(stated, stretch_sigma=scale_sigma, middle_m=_middle_m(own))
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
        self, frame: int, own: Table, scale_sigma: float, distortion: Distortion
    ) -> tuple[Georeference | None, float, list[tuple[int, str]]]:
        """Return the ties' fit, the share of the possible distortion that they leave, and those refused."""
        published, pairs = self._chart.sheets[frame].published, self._tied_placements(own)
        ties, rows = [tie for tie, _ in pairs], [row for _, row in pairs]
        self._chart.placements["tie_sigma_m"][self._chart.frame_of_placements() == frame] = 0.0
        if len(ties) < 2:
            return None, 1.0, []
        tied, possible_m2, tilt_sigma_rad = own[rows], distortion.variance_m2[rows], distortion.tilt_sigma_rad
        origin = published.origin_lat_lon if published else None
        map_m2 = np.trace(tied["bending_covariance_m2"], axis1=1, axis2=2) / 2 + tied["position_sigma_m"] ** 2

        def fitting(ties: list[Tie], mirrored: bool = False, share: float = 1.0) -> Georeference | None:
            covariance_m2 = (map_m2 + share * possible_m2)[:, None, None] * np.eye(2)
            return georeference(
                tied["position_m"], ties, scale_sigma, covariance_m2, origin, tilt_sigma_rad, mirrored
            )

        # Ties that disagree take most of a second to explain, and nothing but a solve moves their arrays.
        asked = ties, tied["position_m"].tobytes(), round(math.log(scale_sigma * tilt_sigma_rad), 1)
        if frame not in self._explained or self._explained[frame][0] != asked:
            self._explained[frame] = asked, *_explain(fitting, ties)
        _, fit, cause = self._explained[frame]
        if fit is None:
            return None, 1.0, [(array, cause) for array in tied["array"].tolist()]
        share, known_m2 = 1.0, sigmas_m(ties) ** 2 + map_m2
        if (possible_m2 > _SLIGHT_SHARE * known_m2).any():
            agreed = np.isin(np.arange(len(ties)), [index for index, _ in fit.rejected], invert=True)
            spread = (
                tied["position_m"][agreed, :2].var(axis=0).sum() / own["position_m"][:, :2].var(axis=0).sum()
            )
            share = share_left(fit.misses_m[agreed], known_m2[agreed], possible_m2[agreed], spread)
            fit = fitting(ties, fit.mirrored, share) or fit
        self._note_agreed(ties, tied, fit)
        return fit, share, [(int(tied["array"][index]), cause) for index, cause in fit.rejected]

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
        stated = replace(stated, founded_s=sheet.founded_s)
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
