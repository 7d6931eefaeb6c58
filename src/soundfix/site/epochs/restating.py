"""Gives a published position and ellipse by a later epoch's map and ties.

A sound was located against the arrays round it, so it moves as they have moved between the two epochs. That
one rule covers first ties, corrected ties, and frames that have merged, split or been straightened. An array
that was carried elsewhere has a new placement, and takes no earlier sound along.

A published ellipse is the fix's own error plus the error of the map at its nearest reporting array, which
includes the ties'. The first is kept, and the second is exchanged for the later epoch's.

Horizontal positions are complex numbers here, which makes a turn with a scale one multiplication.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import msgspec
import numpy as np
from numpy.typing import NDArray

from soundfix.model import earth
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.calibration import NO_ROW, Calibration, Frame, frames_of_regions
from soundfix.model.location import SIGMAS_95, Ellipse, Location, Position
from soundfix.site.epochs.epoch import geolocate

# About as many as hear a sound. Of these, a few that were misplaced can be outvoted.
_NEIGHBOURS = 8
LEAST_SHARED = 3
"""Two maps must share this many placements for the motion between them to have a check."""
# A neighbour that misses the fit by this many times the median miss, and the floor, has moved by itself.
_ALONE_RATIO, _ALONE_FLOOR_M = 3.0, 1.0
# An ellipse's azimuth is published to 0.1°, so this share of its variance may lie along the wrong axis.
_ROUNDING_RAD = math.radians(0.05)
# In a frame that keeps its name, a move or a change of size below this share of the ellipse is left unsaid.
_TRIFLING = 0.25
# Unix times are below this, so an array's number and a placement's start make one key that sorts by both.
_KEY_STEP_S = 2.0**36
_SAME_START_S = 30.0  # a placement's start moves with its frame's clocks, when that is merged into another

Points = NDArray[np.complex128]
_Covariance = tuple[float, float, float]


class EpochPlacements:
    """What restating needs of one epoch: its placements, by array and then by age."""

    def __init__(self, calibration: Calibration) -> None:
        placements, regions = calibration.placements, calibration.regions
        keys = placements["array"] * _KEY_STEP_S + placements["from_s"].clip(0, _KEY_STEP_S / 4)
        order = np.argsort(keys, kind="stable")
        position_m, region = placements["position_m"][order], placements["region"][order]
        self.frames, self.strayed_m = calibration.frames, calibration.strayed_m
        self.keys: Floats = keys[order]
        self.until_s: Floats = placements["until_s"][order]
        self.xy_m: Points = position_m[:, 0] + 1j * position_m[:, 1]
        self.z_m: Floats = position_m[:, 2].astype(np.float32)
        self.shared_m2: Floats = _exchanged_m2(calibration)[order]
        self.frame: Ints = regions["frame"][region]
        self.region: Ints = regions["number"][region]

    @classmethod
    def joined(cls, parts: Sequence["EpochPlacements"]) -> "EpochPlacements":
        """Return those of different arrays together, with only the frames in use. Later parts' are newer."""
        whole, frames = cls(Calibration()), dict[str, Frame]()
        for part in parts:
            whole.strayed_m = whole.strayed_m | part.strayed_m
            for frame in map(part.frames.__getitem__, np.unique(part.frame).tolist()):
                regions = {*frame.surveyed_regions, *frames.get(frame.name, frame).surveyed_regions}
                frames[frame.name] = replace(frame, surveyed_regions=tuple(sorted(regions)))
        rows = {name: row for row, name in enumerate(frames)}
        order = np.argsort(np.concatenate([each.keys for each in (whole, *parts)]))
        for name in ("keys", "until_s", "xy_m", "z_m", "shared_m2", "region"):
            setattr(whole, name, np.concatenate([getattr(each, name) for each in (whole, *parts)])[order])
        renumbered = (
            np.array([rows.get(at.name, NO_ROW) for at in each.frames], np.int32)[each.frame]
            for each in parts
        )
        whole.frames, whole.frame = tuple(frames.values()), np.concatenate([whole.frame, *renumbered])[order]
        return whole

    def __len__(self) -> int:
        return len(self.keys)

    @property
    def arrays(self) -> Ints:
        """The array of each placement."""
        return (self.keys / _KEY_STEP_S).astype(np.int64)

    def rows_of_frame(self, name: str) -> Ints:
        """Return the placements of a frame: none if this epoch does not have it."""
        number = next((index for index, frame in enumerate(self.frames) if frame.name == name), NO_ROW)
        return np.flatnonzero(self.frame == number)

    def rows_of_arrays(self, arrays: Sequence[int]) -> list[int]:
        """Return every placement of these arrays."""
        lows = np.array(arrays) * _KEY_STEP_S
        starts, stops = self.keys.searchsorted([lows, lows + _KEY_STEP_S]).tolist()
        return [row for start, stop in zip(starts, stops, strict=True) for row in range(start, stop)]

    def partners(self, old: "EpochPlacements", rows: Ints) -> Ints:
        """Return the same placements as some rows of an earlier epoch, or NO_ROW.

        The same one began at the same time, or else spans all of it. A successor is never the same.
        """
        if not len(self):
            return np.full(len(rows), NO_ROW)
        keys = old.keys[rows]
        after = self.keys.searchsorted(keys).clip(max=len(self) - 1)
        before = (after - 1).clip(0)
        nearest = np.where(np.abs(self.keys[before] - keys) < np.abs(self.keys[after] - keys), before, after)
        standing = self.standing(keys)
        standing[self.until_s[standing] < old.until_s[rows] - _SAME_START_S] = NO_ROW
        return np.where(np.abs(self.keys[nearest] - keys) < _SAME_START_S, nearest, standing)

    def standing(self, keys: Floats) -> Ints:
        """Return the placement in which each key's array stood at its time, or NO_ROW."""
        rows = self.keys.searchsorted(keys, "right") - 1
        arrays, times_s = np.divmod(keys, _KEY_STEP_S)
        stood = (rows >= 0) & (self.keys[rows] // _KEY_STEP_S == arrays) & (times_s < self.until_s[rows])
        return np.where(stood, rows, NO_ROW)

    def elsewhere(self, rows: Ints, time_s: float) -> Mask:
        """Return which of some placements have an array that stood in another of them at this time."""
        standing = self.standing(self.keys[rows] // _KEY_STEP_S * _KEY_STEP_S + time_s)
        return np.asarray((standing != rows) & np.isin(standing, rows))

    def map_covariance_m2(self, row: int, xy_m: complex) -> _Covariance:
        """Return the error of the map, ties and scale for a sound beside this placement."""
        (xx, xy), (_, yy) = self.shared_m2[row].tolist()
        frame = self.frames[self.frame[row]]
        stretch_m = frame.stretch_sigma * (xy_m - complex(*frame.middle_m))
        return xx + stretch_m.real**2, xy + stretch_m.real * stretch_m.imag, yy + stretch_m.imag**2


def _exchanged_m2(calibration: Calibration) -> Floats:
    """Return the part of each placement's shared error that a fix sheds by moving with its arrays.

    The bending of a map from ties lies in its clocks and heights. Mending those moves no array across the
    ground, so a fix keeps that error until it is located again.
    """
    placements = calibration.placements
    by_receipts = np.array([frame.by_receipts for frame in frames_of_regions(calibration)], bool)
    shared_m2, rows = (
        placements["shared_covariance_m2"].copy(),
        np.flatnonzero(by_receipts[placements["region"]]),
    )
    rest_m2 = shared_m2[rows] - placements["bending_covariance_m2"][rows]
    # A stitch of districts may have taken only a share of the bending in.
    is_whole = np.linalg.eigvalsh(rest_m2)[:, 0] > 0
    shared_m2[rows[is_whole]] = rest_m2[is_whole]
    return np.asarray(shared_m2)


@dataclass(frozen=True, slots=True)
class Similarity:
    """A turn, a scale and a shift, fitted to pairs of points."""

    turn: complex
    from_m: complex
    to_m: complex
    spread_m2: float
    """The sum of the squared distances from `from_m`, which says how well the turn is known."""

    @classmethod
    def fit(cls, from_m: Points, to_m: Points) -> "Similarity":
        """Return the one with the least squared misses."""
        old_m, new_m = complex(from_m.sum()) / len(from_m), complex(to_m.sum()) / len(to_m)
        arms_m = from_m - old_m
        spread_m2 = float(np.vdot(arms_m, arms_m).real) or 1.0
        return cls(complex(np.vdot(arms_m, to_m - new_m)) / spread_m2 or 1.0, old_m, new_m, spread_m2)

    def misses_m(self, from_m: Points, to_m: Points) -> Floats:
        """Return how far each point lands from its partner."""
        return np.abs(self.turn * (from_m - self.from_m) + self.to_m - to_m)


@dataclass(frozen=True, slots=True)
class _Motion:
    """How the arrays round one placement have moved."""

    similarity: Similarity
    rise_m: float
    variance_m2: float
    """Of their misses, along each axis: how far the ground between them has been distorted."""
    row: int
    """The nearest of them, in the later survey."""


class Passage:
    """From one frame of one epoch to the frames of a later epoch."""

    def __init__(self, old: EpochPlacements, frame: str, new: EpochPlacements) -> None:
        self._old, self._new = old, new
        self._rows = old.rows_of_frame(frame)
        partners = new.partners(old, self._rows)
        self._paired, self._partners = self._rows[partners != NO_ROW], partners[partners != NO_ROW]
        self._from_m = old.xy_m[self._paired]
        self._starts_s = np.unique(old.keys[self._paired] % _KEY_STEP_S)
        self._motions: dict[tuple[int, int], _Motion | None] = {}
        """By row, and by how many of those starts had passed."""
        surveyed = any(each.name == frame and each.is_surveyed for each in old.frames)
        self._left, self._successors = self._successions() if surveyed else (self._rows[:0], self._rows[:0])
        """A survey hears of a move only after it, so it went on using these rows in place of those."""

    def __len__(self) -> int:
        """The number of the frame's placements that the later epoch has too."""
        return len(self._partners)

    @property
    def most_shared_m(self) -> float:
        """The root of the largest trace among the later epoch's shared errors."""
        return float(np.sqrt(np.trace(self._new.shared_m2, axis1=1, axis2=2).max(initial=0)))

    def pairs(self) -> list[tuple[Frame, Points, Points]]:
        """Return each later frame that has some of the placements, with where they were and are."""
        rows, partners = np.append(self._paired, self._left), np.append(self._partners, self._successors)
        frames, from_m, to_m = self._new.frame[partners], self._old.xy_m[rows], self._new.xy_m[partners]
        return [
            (self._new.frames[frame], from_m[frames == frame], to_m[frames == frame])
            for frame in np.unique(frames).tolist()
        ]

    def moves_sounds(self) -> bool:
        """Return whether a sound among the arrays may be restated, though its frame keeps its name."""
        old, new = self._old, self._new
        before_m, after_m = _radii_m(old.shared_m2[self._paired]), _radii_m(new.shared_m2[self._partners])
        trifle_m = _TRIFLING * before_m + _ALONE_FLOOR_M
        moved = np.abs(new.xy_m[self._partners] - self._from_m) > trifle_m
        if len(self._left) or np.sum(moved | (np.abs(after_m - before_m) > trifle_m)) > _NEIGHBOURS / 2:
            return True
        # So few are outvoted, unless they stand together or have few neighbours.
        for near in {each for row in self._paired[moved] for each in self._neighbours(row).tolist()}:
            if motion := self._motion_at(int(self._paired[near])):
                miss_m = motion.similarity.misses_m(self._from_m[[near]], self._from_m[[near]])[0]
                if max(miss_m, math.sqrt(motion.variance_m2)) > trifle_m[near]:
                    return True
        return False

    def restate(self, line: Location, arrays: Sequence[int]) -> Location:
        """Return a located line by the later epoch, or itself if that says nothing new. `arrays` heard it."""
        assert line.x is not None and line.y is not None and line.z is not None and line.ellipse
        assert line.time is not None
        old, new, xy_m = self._old, self._new, complex(line.x, line.y)
        row = self._nearest(xy_m, arrays, line.time)
        if (motion := self._motion_of_hearers(arrays, line.time) or self._motion_at(row, line.time)) is None:
            return line
        similarity, frame = motion.similarity, new.frames[new.frame[motion.row]]
        arm_m = xy_m - similarity.from_m
        new_m = similarity.turn * arm_m + similarity.to_m
        north_deg = _north_deg(old.frames[old.frame[row]], line)
        own_m2 = _turned(
            _own_error(line.ellipse, north_deg, old.map_covariance_m2(row, xy_m)), similarity.turn
        )
        added_m2 = motion.variance_m2 * (1 + abs(arm_m) ** 2 / similarity.spread_m2)
        parts_m2 = own_m2, new.map_covariance_m2(motion.row, new_m), (added_m2, 0.0, added_m2)
        xx, xy, yy = map(sum, zip(*parts_m2, strict=True))
        if frame.name == line.frame and _trifling(line.ellipse, north_deg, new_m - xy_m, xx + yy):
            return line
        lat, lon, north_deg = geolocate(frame, new_m.real, new_m.imag)
        stays_unconfirmed = line.unconfirmed and not old.frames[old.frame[row]].ties_unchecked
        return msgspec.structs.replace(
            line,
            frame=frame.name,
            region=f"r{new.region[motion.row]}",
            x=round(new_m.real, 2),
            y=round(new_m.imag, 2),
            z=round(line.z + motion.rise_m, 2),
            z_unsure=frame.z_unsure or None,
            unconfirmed=frame.ties_unchecked or stays_unconfirmed or None,
            lat=lat,
            lon=lon,
            ellipse=Ellipse.from_covariance(xx, xy, yy, north_deg),
            as_published=Position.of(line),
        )

    def _nearest(self, xy_m: complex, arrays: Sequence[int], time_s: float) -> int:
        """Return the placement whose map error the locator gave to a sound."""
        old, frame = self._old, self._old.frame[self._rows[0]]
        rows = np.array([row for row in old.rows_of_arrays(arrays) if old.frame[row] == frame] or self._rows)
        if len(self._starts_s) > 1:
            rows = rows[~old.elsewhere(rows, time_s)]
        return int(rows[np.abs(old.xy_m[rows] - xy_m).argmin()])

    def _successions(self) -> tuple[Ints, Ints]:
        """Return pairs of rows, in which the later epoch has an array begin anew before the earlier ends."""
        old, new = self._old, self._new
        later = np.flatnonzero(new.keys % _KEY_STEP_S > 0)
        later = later[~np.isin(later, self._partners)]
        rows = old.standing(new.keys[later])
        return rows[np.isin(rows, self._rows)], later[np.isin(rows, self._rows)]

    def _motion_of_hearers(self, arrays: Sequence[int], time_s: float) -> _Motion | None:
        """Return how the arrays that heard a sound have moved, if any was read in a place it had left."""
        if not len(self._left):
            return None
        keys = np.array(arrays) * _KEY_STEP_S + time_s
        rows, partners = self._old.standing(keys), self._new.standing(keys)
        known = np.isin(rows, self._rows) & (partners != NO_ROW)
        if not np.isin(partners[known], self._successors).any():
            return None
        return self._motion(rows[known], partners[known])

    def _neighbours(self, row: int, time_s: float | None = None) -> Ints:
        """Return the pairs that are nearest to a placement, nearest first.

        New ties may part an array's placements, so at a given time only that in which it stood counts.
        """
        pairs = np.arange(len(self._paired))
        if time_s is not None:
            pairs = pairs[~self._old.elsewhere(self._paired, time_s)]
        away_m = np.abs(self._from_m[pairs] - self._old.xy_m[row])
        near = np.argpartition(away_m, min(_NEIGHBOURS, len(away_m)) - 1)[:_NEIGHBOURS]
        return np.asarray(pairs[near[np.argsort(away_m[near], kind="stable")]])

    def _motion_at(self, row: int, time_s: float | None = None) -> _Motion | None:
        key = row, -1 if time_s is None else int(self._starts_s.searchsorted(time_s, "right"))
        if key not in self._motions:
            near = self._neighbours(row, time_s)
            self._motions[key] = self._motion(self._paired[near], self._partners[near])
        return self._motions[key]

    def _motion(self, rows: Ints, partners: Ints) -> _Motion | None:
        frames = self._new.frame[partners]
        # Where the frame has been cut in two, the sound goes with most of its neighbours.
        most = frames == np.bincount(frames).argmax()
        near, partners = rows[most], partners[most]
        if len(near) < LEAST_SHARED:
            return None
        from_m, to_m = self._old.xy_m[near], self._new.xy_m[partners]
        similarity = Similarity.fit(from_m, to_m)
        misses_m = similarity.misses_m(from_m, to_m)
        kept = np.arange(len(near))
        while (
            2 * (len(kept) - 1) > len(near) and len(kept) > LEAST_SHARED and misses_m.max() > _ALONE_FLOOR_M
        ):
            others = np.delete(kept, misses_m.argmax())
            without = Similarity.fit(from_m[others], to_m[others])
            rest_m = without.misses_m(from_m[others], to_m[others])
            if misses_m.max() < _ALONE_RATIO * np.sort(rest_m)[len(rest_m) // 2]:
                break
            kept, similarity, misses_m = others, without, rest_m
        rise_m = float((self._new.z_m[partners[kept]] - self._old.z_m[near[kept]]).sum()) / len(kept)
        variance_m2 = float(misses_m @ misses_m) / (2 * len(kept) - 4)
        return _Motion(similarity, rise_m, variance_m2, int(partners[kept[0]]))


def has_moved(old: EpochPlacements, new: EpochPlacements) -> bool:
    """Return whether sounds that are given by one epoch may be worth giving again by the other."""
    if {frame.name for frame in old.frames} != {frame.name for frame in new.frames}:
        return True
    return any(Passage(old, frame.name, new).moves_sounds() for frame in old.frames if frame.origin_lat_lon)


def _radii_m(shared_m2: Floats) -> Floats:
    return np.asarray(SIGMAS_95 * np.sqrt(np.trace(shared_m2, axis1=1, axis2=2) / 2))


def _north_deg(frame: Frame, line: Location) -> float:
    if frame.origin_lat_lon is None or line.lat is None or line.lon is None:
        return 0.0
    return earth.true_north_deg(frame.origin_lat_lon, line.lat, line.lon)


def _own_error(ellipse: Ellipse, north_deg: float, map_m2: _Covariance) -> _Covariance:
    """Return a published covariance without the map's part, widened by what its rounding may have hidden."""
    xx, xy, yy = (whole - part for whole, part in zip(ellipse.covariance(north_deg), map_m2, strict=True))
    rounding_m2 = _ROUNDING_RAD * (ellipse.semi_major_m**2 - ellipse.semi_minor_m**2) / SIGMAS_95**2
    least_m2 = (xx + yy) / 2 - math.hypot((xx - yy) / 2, xy)
    if least_m2 < -rounding_m2:
        # The map's part was not what was added, so nothing is known to be safe to take away.
        return ellipse.covariance(north_deg)
    return xx + rounding_m2, xy, yy + rounding_m2


def _turned(covariance_m2: _Covariance, turn: complex) -> _Covariance:
    xx, xy, yy = covariance_m2
    mean_m2, uneven_m2 = abs(turn) ** 2 * (xx + yy) / 2, turn**2 * complex((xx - yy) / 2, xy)
    return mean_m2 + uneven_m2.real, uneven_m2.imag, mean_m2 - uneven_m2.real


def _trifling(ellipse: Ellipse, north_deg: float, move_m: complex, trace_m2: float) -> bool:
    azimuth_rad = math.radians(ellipse.azimuth_deg + north_deg)
    move_m /= complex(math.sin(azimuth_rad), math.cos(azimuth_rad))
    major_m, minor_m = ellipse.semi_major_m, ellipse.semi_minor_m
    moved = math.hypot(move_m.real * minor_m, move_m.imag * major_m) > _TRIFLING * major_m * minor_m
    size_m = math.hypot(major_m, minor_m)
    return not moved and abs(SIGMAS_95 * math.sqrt(trace_m2) - size_m) <= _TRIFLING * size_m
