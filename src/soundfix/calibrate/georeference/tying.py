"""Gives the working map's frames their published axes and names, and each placement its shared error.

A frame keeps its name until its axes change: when it is tied or untied, merged, or moved far by new ties.
Names are never reused, since a new one is numbered above all that were published before.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import cache, partial
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.georeference.carrying import carried_m2, is_carried, taken_s
from soundfix.calibrate.georeference.distortion import Distortion, patches_of, possible_distortion, slope_of
from soundfix.calibrate.georeference.eras import find_eras, share_out
from soundfix.calibrate.georeference.georeference import CHECKED_TIES, origin_for, sigmas_m
from soundfix.calibrate.georeference.pairing import UNCONFIRMED, pair_ties
from soundfix.calibrate.georeference.swaps import find_swapped
from soundfix.calibrate.georeference.tie_fit import TieFit, TieFitter
from soundfix.calibrate.georeference.unfolding import unfolded_m2
from soundfix.calibrate.mapping.scale import on_the_earth
from soundfix.calibrate.state.sim3 import Sim3, tying_of
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import FRAME_LETTER, NO_ROW, PROVISIONAL_SIGMA_M, Frame
from soundfix.model.report import Roster
from soundfix.model.tables import find_rows, joined, put_rows, renumbering
from soundfix.model.tie import MIRRORED, SWAPPED, Tie, judged

SAME_AXES_M = 50.0  # if new ties move any array further than this on the level, the frame is another one
# Ties are judged by the scale that shaded thermometers in a box give, since a looser one would hide wrong
# ties. Ties that agree overrule it.
USUAL_THERMOMETER_ERROR_C = 6.0
_RESTATED_TILT, _RESTATED_SCALE = 1e-3, 1e-4
# A frame is restated when a sigma of its scale has changed by this share, or its middle has moved this far.
_RESTATED, _RESTATED_M = 0.15, 5.0
_SHAPING_FIELDS = "position_m", "frame_from_array", "sensing", "tilt_sigma_rad", "crest_shift_m"
_KEPT_SHARES = 4  # Each era of ties has one.


@dataclass(frozen=True, slots=True, eq=False)
class Tied:
    """The shown part of a working map, in published axes. Regions and frames are renumbered."""

    frames: tuple[Frame, ...]
    regions: Table
    placements: Table
    ties: Table
    rejected: tuple[tuple[int, str], ...]


class _Axes(NamedTuple):
    """How one frame is published."""

    motion: Sim3
    stated: Frame
    added_m2: Floats
    shift_share: float
    bending_share: float
    verdicts: dict[int, str]
    """By index, for each tie that was judged: the cause against it, or "" if it is in use."""


class _Shape(NamedTuple):
    """What follows from a frame's placements alone. A settled map has the same for many epochs."""

    known: bytes
    distortion: Distortion
    patches: Ints
    unfold: Callable[[float], Floats]
    unfolded: dict[float, Floats]
    """By `shift_share`. A calibrator saves its progress by pickle, which takes no `lru_cache`."""

    def unfolded_m2(self, share: float) -> Floats:
        if share not in self.unfolded:
            if len(self.unfolded) == _KEPT_SHARES:
                del self.unfolded[next(iter(self.unfolded))]
            self.unfolded[share] = self.unfold(share)
        return self.unfolded[share]


class Tying:
    """Holds the ties, and the axes last given to each frame."""

    def __init__(
        self,
        working_map: WorkingMap,
        roster: Roster,
        previous: Sequence[Frame],
        thermometer_error_c: float,
        last_number: int = 0,
        left_handed: bool = False,
    ) -> None:
        self._working_map, self._roster, self._thermometer_error_c = working_map, roster, thermometer_error_c
        self._usual_error_c = min(thermometer_error_c, USUAL_THERMOMETER_ERROR_C)
        self._ties: list[Tie] = []
        self._left_handed = left_handed
        self._fitters: dict[int, dict[tuple[int, ...], TieFitter]] = {}
        """By frame, then by the choice of its ties that was last fitted."""
        self._shapes: dict[int, _Shape] = {}
        self.last_number = last_number
        self.origin: tuple[float, float] | None = None
        """The site's, which a frame takes when it is first tied."""
        self._motions = {index: tying_of(frame) for index, frame in enumerate(previous)}

    def set_ties(self, ties: Sequence[Tie]) -> None:
        self._ties = list(ties)

    def apply(self, shown: Mask, now_s: float = math.inf) -> Tied:
        """Return the shown placements, with their regions and frames."""
        working_map = self._working_map
        placements, frame_of = (
            working_map.placements.compress(shown),
            working_map.frame_of_placements()[shown],
        )
        regions, frames = working_map.regions.copy(), []
        arrays = [self._roster.arrays.index.get(tie.array, NO_ROW) for tie in self._ties]
        pairs, held = pair_ties(self._ties, arrays, working_map, self._scale_sigmas())
        verdicts = dict(held)
        owns = {frame: placements.compress(frame_of == frame) for frame in np.unique(frame_of).tolist()}
        self._shapes = {frame: self._shape(frame, own) for frame, own in owns.items()}
        distortions = {frame: shape.distortion for frame, shape in self._shapes.items()}
        found = {frame: self._eras(frame, owns[frame], distortions[frame], pairs, now_s) for frame in owns}
        is_mirrored = _is_site_mirrored([axes for eras, _, _ in found.values() for axes in eras])
        for frame, own in owns.items():
            distortion, (eras, followed, stayed_m2) = distortions[frame], found[frame]
            if is_mirrored and eras[-1].stated.origin_lat_lon:
                verdicts |= {index: MIRRORED for axes in eras for index in axes.verdicts}
                eras, followed, stayed_m2 = self._eras(frame, own, distortion, pairs[:0], now_s)
            stated = replace(eras[-1].stated, z_unsure=distortion.z_unsure)
            frames.append(self._name(frame, own, eras[-1].motion, stated))
            moved = joined(*(_moved(own, axes, self._shapes[frame]) for axes in eras))
            moved = moved.take(followed * len(own) + np.arange(len(own)))
            moved["era_shift_m"] = moved["position_m"] - eras[-1].motion.apply(own["position_m"])
            moved["shared_covariance_m2"] += stayed_m2
            put_rows(placements, np.flatnonzero(frame_of == frame), moved)
            regions[regions["frame"] == frame] = eras[-1].motion.air(regions[regions["frame"] == frame])
            for axes in eras:
                verdicts |= {
                    index: cause for index, cause in axes.verdicts.items() if verdicts.get(index) != ""
                }
        used = np.isin(np.arange(len(regions)), placements["region"])
        placements["region"], regions = renumbering(used)[placements["region"]], regions[used]
        regions["frame"] = np.unique(regions["frame"], return_inverse=True)[1]
        ties = judged((arrays[index], self._ties[index], verdicts[index]) for index in sorted(verdicts))
        return Tied(tuple(frames), regions, placements, *ties)

    def _shape(self, frame: int, own: Table) -> _Shape:
        known = b"".join(own[name].tobytes() for name in _SHAPING_FIELDS)
        if frame in self._shapes and self._shapes[frame].known == known:
            return self._shapes[frame]
        slope = slope_of(own)
        return _Shape(known, possible_distortion(own), patches_of(own), partial(unfolded_m2, own, slope), {})

    def _scale_sigmas(self) -> Floats:
        """Return each frame's relative error of scale against the Earth, before ties."""
        speeds_mps = dict(self._working_map.regions[["frame", "speed_mps"]].tolist())
        return np.array(
            [
                on_the_earth(frame_state.scale_sigma, speeds_mps[frame], self._usual_error_c)
                if frame in speeds_mps
                else 0.0
                for frame, frame_state in enumerate(self._working_map.frame_states)
            ]
        )

    def _eras(
        self, frame: int, own: Table, distortion: Distortion, pairs: Ints, now_s: float
    ) -> tuple[list[_Axes], Ints, Floats]:
        """Return a frame's axes in each era of its ties, and what `share_out` does. Most frames have one."""
        working_map, frame_state = self._working_map, self._working_map.frame_states[frame]
        # One that has yet to be shown keeps the tie that it was placed at, which may be what makes it sharp.
        is_judged = (working_map.frame_of_placements() == frame) & working_map.placements["shown"]
        working_map.restate_placements(is_judged, tie_sigma_m=0.0)
        indices, rows = pairs.T
        rows = find_rows(own["id"], working_map.placements["id"][rows])
        indices, rows = indices[rows != NO_ROW], rows[rows != NO_ROW]
        speed_mps = float(working_map.regions["speed_mps"][own["region"]].mean())
        scale_sigma, stretch_sigma = (
            math.hypot(on_the_earth(frame_state.scale_sigma, speed_mps, error_c), distortion.scale_sigma)
            for error_c in (self._usual_error_c, self._thermometer_error_c)
        )
        wrong = find_swapped(
            [self._ties[index] for index in indices], own["position_m"][rows], scale_sigma, self._left_handed
        )
        swapped, indices, rows = indices[wrong], indices[~wrong], rows[~wrong]
        ties, patches = [self._ties[index] for index in indices], self._shapes[frame].patches
        origin = frame_state.published.origin_lat_lon if frame_state.published else None
        origin = origin_for(ties, origin or self.origin) if ties else None
        earlier = self._fitters.pop(frame, {})
        fitters = self._fitters.setdefault(frame, {})

        @cache
        def fitted(*chosen: int) -> TieFit:
            fitters[chosen], some = earlier.get(chosen) or TieFitter(self._left_handed), rows[list(chosen)]
            return fitters[chosen].fit(
                [ties[index] for index in chosen],
                own.take(some),
                distortion.variance_m2[some],
                patches[some],
                num_patches=len(np.unique(patches)),
                spread_m2=own["position_m"][:, :2].var(axis=0).sum(),
                scale_sigma=scale_sigma,
                tilt_sigma_rad=distortion.tilt_sigma_rad,
                origin=origin,
            )

        eras = find_eras(ties, own, rows, working_map.gaps.table, lambda chosen: fitted(*chosen).fit)
        # A replay is given all its ties at the start.
        to_come = [era for era in eras[1:] if taken_s(ties)[era.ties].min() > now_s]
        eras = eras[: len(eras) - len(to_come)]
        groups = [era.ties for era in eras] or [np.arange(len(ties))]
        axes = [
            self._tied(own, distortion, stretch_sigma, indices[group].tolist(), rows[group], fitted(*group))
            for group in groups
        ]
        axes[0].verdicts.update(
            (index, UNCONFIRMED) for era in to_come for index in indices[era.ties].tolist()
        )
        axes[0].verdicts.update(dict.fromkeys(swapped.tolist(), SWAPPED))
        if eras and not eras[-1].confirmed:
            axes[-1] = axes[-1]._replace(stated=replace(axes[-1].stated, unconfirmed=True))
        # The solve knows of one era only, and would bend the map to reconcile two.
        if fit := fitted(*(newest := groups[-1])).fit:
            self._note_agreed([ties[k] for k in newest], own.take(rows[newest]), [k for k, _ in fit.rejected])
        if not eras:
            return axes, np.zeros(len(own), np.int64), np.zeros((len(own), 2, 2))
        return axes, *share_out(eras, ties, own, working_map.gaps.table)

    def _tied(
        self,
        own: Table,
        distortion: Distortion,
        stretch_sigma: float,
        indices: list[int],
        rows: Ints,
        found: TieFit,
    ) -> _Axes:
        """Return the axes that some ties, of these rows, give to a frame, or its own."""
        working_map, ties = self._working_map, [self._ties[index] for index in indices]
        fit, share, shift_share, bending_share, refused = found
        verdicts = dict.fromkeys(indices if fit else (), "") | {indices[k]: cause for k, cause in refused}
        if fit is None:
            stated = Frame("", stretch_sigma=stretch_sigma, middle_m=_middle_m(own))
            carried = np.multiply.outer(carried_m2(own, working_map.gaps.table, (), rows[:0]), np.eye(2))
            return _Axes(Sim3(), stated, distortion.untied_m2 + carried, shift_share, bending_share, verdicts)
        stated = Frame("", fit.origin_lat_lon, tie_scale=fit.scale, mirrored=fit.mirrored)
        stated = replace(stated, tie_tilt=(fit.tilt.real, fit.tilt.imag), ties_unchecked=fit.is_unchecked)
        added_m2 = fit.covariance_m2(own["position_m"]) + distortion.left_m2(share, tied=True)
        used = np.delete(np.arange(len(ties)), [index for index, _ in fit.rejected])
        in_use = [ties[index] for index in used]
        added_m2 += np.multiply.outer(carried_m2(own, working_map.gaps.table, in_use, rows[used]), np.eye(2))
        stated = replace(stated, unconfirmed=is_carried(own, working_map.gaps.table, in_use))
        return _Axes(fit.motion, stated, added_m2, shift_share, bending_share, verdicts)

    def _note_agreed(self, ties: list[Tie], tied: Table, rejected: Sequence[int]) -> None:
        """Leave the sound ties in the working map, for the next solve to straighten the map by."""
        rows = find_rows(self._working_map.placements["id"], tied["id"])
        lat_lon = [(tie.lat, tie.lon) for tie in ties]
        self._working_map.restate_placements(rows, tie_lat_lon=lat_lon, tie_sigma_m=sigmas_m(ties))
        self._working_map.restate_placements(rows[list(rejected)], tie_sigma_m=0.0)

    def _name(self, frame: int, own: Table, motion: Sim3, stated: Frame) -> Frame:
        """Return `stated` under the name that it is due, or the frame as last published if that will do."""
        frame_state, before = self._working_map.frame_states[frame], self._motions.get(frame, motion)
        moved_m = np.abs(motion.apply(own["position_m"]) - before.apply(own["position_m"]))[:, :2].max()
        old, self._motions[frame] = frame_state.published, motion
        stated = replace(stated, scale_sigma=frame_state.scale_sigma, founded_s=frame_state.founded_s)
        stated = replace(stated, provisional_sigma_m=PROVISIONAL_SIGMA_M)
        if not (old and old.name) or old.origin_lat_lon != stated.origin_lat_lon or moved_m > SAME_AXES_M:
            self.last_number += 1
            stated = replace(stated, name=f"{FRAME_LETTER}{self.last_number}")
        else:
            stated = stated.named(old.name) if frames_differ(old, stated) else old
        return self._working_map.note_published(frame, stated)


def _is_site_mirrored(frames: list[_Axes]) -> bool:
    """Return whether some frame's ties are mirrored, and no frame has enough in use to show the opposite.

    Two ties fit a mirror image as well as the ground, so a frame with few must go by the site's other frames.
    """
    causes = [list(axes.verdicts.values()) for axes in frames]
    is_shown = any(MIRRORED in cause for each in causes for cause in set(each))
    return is_shown and all(each.count("") < CHECKED_TIES for each in causes)


def _moved(own: Table, axes: _Axes, shape: _Shape) -> Table:
    """Return a frame's placements in these axes, with their shared errors."""
    swung_m2 = shape.unfolded_m2(axes.shift_share)
    own, flat = axes.motion.placements(own), axes.motion.scale * axes.motion.rotation[:2, :2]
    bent_m2 = axes.bending_share * own["bending_covariance_m2"]
    own["shared_covariance_m2"] = bent_m2 + flat @ swung_m2 @ flat.T + axes.added_m2
    return own


def _middle_m(placements: Table) -> tuple[float, float]:
    """An untied map is laid on the ground by its present arrays, so a wrong scale spares their mean."""
    present = placements["until_s"] == np.inf
    x_m, y_m, _ = placements["position_m"][present | ~present.any()].mean(axis=0).tolist()
    return x_m, y_m


def frames_differ(old: Frame, new: Frame) -> bool:
    """Return whether a frame is worth stating again."""
    scale = max(abs(new.scale_sigma - old.scale_sigma), abs(new.tie_scale - old.tie_scale))
    return (
        scale > max(_RESTATED * old.scale_sigma, _RESTATED_SCALE)
        or abs(new.stretch_sigma - old.stretch_sigma) > _RESTATED * old.stretch_sigma
        or (old.mirrored, old.unconfirmed, old.z_unsure) != (new.mirrored, new.unconfirmed, new.z_unsure)
        or (old.ties_unchecked, old.is_surveyed) != (new.ties_unchecked, new.is_surveyed)
        or old.provisional_sigma_m != new.provisional_sigma_m
        or math.dist(old.tie_tilt, new.tie_tilt) > _RESTATED_TILT
        or math.dist(old.middle_m, new.middle_m) > _RESTATED_M
    )
