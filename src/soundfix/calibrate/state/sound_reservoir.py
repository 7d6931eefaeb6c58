"""What is remembered of located sounds: the newest as landmarks, and the best of all time as a reservoir.

Both are bounded in proportion to the site. The reservoir holds site times, read with the clock of their
moment, and each sound's own air. So sounds from different weeks fit one solve, with one offset an array.
"""

from collections.abc import Callable

import numpy as np

from soundfix.calibrate.resect.case import LANDMARK
from soundfix.calibrate.resect.fit import EARSHOT
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.sim3 import Sim3, Warp
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import find_rows, joined, ranks, recast, renumbering

KEPT_SOUND = np.dtype(
    [
        ("id", "i8"),  # rising
        ("time_s", "f8"),
        ("position_m", "f8", 3),
        ("speed_mps", "f8"),
        ("wind_mps", "f8", 2),
        ("merit", "f8"),  # the highest stay
        ("frame", "i4"),
        ("kind", "i4"),
        ("followed", "?"),  # its speed is the tracker's, which faint onsets noticed late make a little low
    ],
    align=True,
)
KEPT_REPORT = np.dtype(
    [
        ("site_time_s", "f8"),
        ("placement_id", "i8"),
        ("sound", "i4"),
        ("doa", "f4", 3),
        ("reliability", "f4"),
        ("temperature_c", "f4"),
        ("clock_sigma_s", "f4"),
    ],
    align=True,
)

MIN_SUPPORT = 3  # fewer reports of a sound cannot check each other
# Sounds within a square this wide share their paths' biases, so only a few of them count.
_SPOT_M = 60.0
_SOUNDS_PER_SPOT = 3
_SPOT_BITS = 20  # number the squares along one axis of any site on the Earth
# At the usual twenty reports a sound, these reach back over an array's last few hundred reports.
_LANDMARKS_PER_ARRAY = 10
_SPARE_LANDMARKS = 3000
# An array keeps its best sounds, and about as many again stay for its neighbours' sake.
_BEST_PER_ARRAY = 100
_BEST_PER_SITE = 700_000
_SLACK = 1.5  # how far the reservoir may swell between prunings
_FADING_S = 7 * 86_400.0  # a sound this much older is e times less likely to stay
_SHARP_M = 1.0  # beyond this sharpness a sound is limited by its paths' biases


class SoundReservoir:
    """The sounds that the map rests on."""

    def __init__(self) -> None:
        self.landmarks = np.zeros(0, LANDMARK)
        self.sounds = np.zeros(0, KEPT_SOUND)
        self.reports = np.zeros(0, KEPT_REPORT)
        self._arrivals: list[tuple[Table, Table]] = []
        self._num_arrived = self._next_id = 0
        self._rng = np.random.default_rng(0)

    def weigh(self, landmarks: Table) -> None:
        """Set the weights of new landmarks, by how often their spots have sounded lately."""
        landmarks["weight"] = spot_weights(landmarks, self.landmarks, landmarks)

    def remember(self, landmarks: Table, working_map: WorkingMap) -> None:
        """Take new landmarks, and forget the oldest."""
        self.landmarks = merged_landmarks(self.landmarks, landmarks)
        capacity = _LANDMARKS_PER_ARRAY * len(working_map.arrays) + _SPARE_LANDMARKS
        if len(self.landmarks) > _SLACK * capacity:
            # Repeats age up to three times as fast, which leaves a longer memory of the other sounds.
            age = np.arange(len(self.landmarks), 0, -1) / self.landmarks["weight"].clip(1 / 3)
            self.landmarks = self.landmarks.take(np.sort(np.argsort(age)[:capacity]))

    def all_landmarks(self) -> Table:
        """Return the landmarks, after the kept sounds from before them, which are taken to be like them."""
        older = recast(
            self.sounds.compress(self.sounds["time_s"] < self.landmarks["time_s"][:1].sum()), LANDMARK
        )
        older["weight"] = 1.0
        for name in ("sigma_m", "onset_sigma_s", "half_range_m") if len(older) else ():
            older[name] = np.median(self.landmarks[name])
        return merged_landmarks(older, self.landmarks)

    def add(
        self, association: Association, landmarks: Table, working_map: WorkingMap, followed: bool
    ) -> None:
        """Offer trusted sounds to the reservoir, with their landmarks row for row.

        Their air and clocks must not have been fitted to them, or they would only confirm the map.
        """
        sounds, reports = recast(landmarks, KEPT_SOUND), recast(association.reports, KEPT_REPORT)
        sounds["kind"], sounds["followed"] = association.sounds["kind"], followed
        sounds["id"], self._next_id = self._next_id + np.arange(len(sounds)), self._next_id + len(sounds)
        worth = association.sounds["support"] / (landmarks["sigma_m"] ** 2 + _SHARP_M**2)
        # With Gumbel noise, keeping the highest is a random draw in proportion to worth.
        sounds["merit"] = np.log(worth) + self._rng.gumbel(size=len(sounds)) + sounds["time_s"] / _FADING_S
        reports["sound"], reports["site_time_s"] = (
            association.matches["sound"],
            association.matches["site_time_s"],
        )
        reports["placement_id"] = working_map.placements["id"][association.placements(working_map)]
        reports["clock_sigma_s"] = association.clock_sigma_s(working_map)
        # Nearly every match from beyond earshot is chance, and so long a path has great leverage on a hinge.
        reports = reports[
            association.matches["range_m"] < EARSHOT * landmarks["half_range_m"][reports["sound"]]
        ]
        self._arrivals.append((sounds, reports))
        self._num_arrived += len(reports)
        if self._num_arrived > (_SLACK - 1) * len(self.reports):
            self.prune(working_map)

    def prune(self, working_map: WorkingMap) -> None:
        """Bring `sounds` and `reports` up to date, keeping the best of each spot and of each array."""
        self._gather()
        self._keep(find_rows(working_map.placements["id"], self.reports["placement_id"]) != NO_ROW)
        by_merit = np.argsort(-self.sounds["merit"], kind="stable")
        spread = np.zeros(len(self.sounds), bool)
        spread[by_merit] = ranks(spots(self.sounds)[by_merit]) < _SOUNDS_PER_SPOT
        rows = np.flatnonzero(spread[self.reports["sound"]])
        rows = rows[np.argsort(-self.sounds["merit"][self.reports["sound"][rows]], kind="stable")]
        quota = min(_BEST_PER_ARRAY, _BEST_PER_SITE // max(len(working_map.placements), 1))
        wanted = np.zeros(len(self.sounds), bool)
        wanted[self.reports["sound"][rows[ranks(self.reports["placement_id"][rows]) < quota]]] = True
        self._keep(wanted[self.reports["sound"]])

    def forget_span(self, frame: int, from_s: float, within: Callable[[Table], Mask] | None = None) -> None:
        """Forget a frame's sounds from this time on, perhaps only `within` an area, to hear them again."""

        def kept(sounds: Table) -> Mask:
            gone = (sounds["frame"] == frame) & (sounds["time_s"] >= from_s)
            return np.asarray(~(gone & within(sounds) if within else gone))

        self._gather()
        self.landmarks = self.landmarks.compress(kept(self.landmarks))
        self._keep(kept(self.sounds)[self.reports["sound"]])

    def forget_kept(self, frame: int) -> None:
        """Forget the sounds that a frame's next solve would rest on, but not its landmarks."""
        self._gather()
        self._keep((self.sounds["frame"] != frame)[self.reports["sound"]])

    def forget_landmarks(self, frame: int, within: Callable[[Table], Mask]) -> None:
        """Forget a frame's landmarks in an area where they may be wrong."""
        self.landmarks = self.landmarks.compress((self.landmarks["frame"] != frame) | ~within(self.landmarks))

    def forget_reports(self, placement_ids: Ints | int, from_s: float) -> None:
        """Forget what some arrays reported after they changed."""
        for reports in (self.reports, *(reports for _, reports in self._arrivals)):
            after = np.isin(reports["placement_id"], placement_ids) & (reports["site_time_s"] >= from_s)
            reports["placement_id"][after] = NO_ROW

    def retime_reports(self, placement_id: int, earlier_s: float) -> None:
        """Follow a correction to a placement's clock."""
        self._gather()
        self.reports["site_time_s"][self.reports["placement_id"] == placement_id] -= earlier_s

    def transform(
        self, frame: int, new_from_old: Sim3, shift_s: float = 0.0, into: int | None = None
    ) -> None:
        """Move a frame's sounds in space and time, and perhaps into another frame."""
        self._gather()
        self.reports["site_time_s"][self.sounds["frame"][self.reports["sound"]] == frame] += shift_s
        for table in (self.landmarks, self.sounds):
            rows = table["frame"] == frame
            table[rows] = new_from_old.sounds(table[rows])
            table["time_s"][rows] += shift_s
            table["frame"][rows] = frame if into is None else into
        self.landmarks = merged_landmarks(self.landmarks)

    def part(self, placement_ids: Ints, into: int) -> None:
        """Give another frame the kept sounds that mostly these placements heard. No report crosses over."""
        self._gather()
        sound, parted = self.reports["sound"], np.isin(self.reports["placement_id"], placement_ids)
        theirs = np.bincount(sound, np.where(parted, 1.0, -1.0), len(self.sounds)) > 0
        self.sounds["frame"][theirs] = into
        self._keep(parted == theirs[sound])

    def warp(self, frame: int, warp: Warp) -> None:
        """Let a frame's sounds follow its arrays."""
        self._gather()
        for table in (self.landmarks, self.sounds):
            rows = np.flatnonzero(table["frame"] == frame)
            moved_m, earlier_s = warp.at(table["position_m"][rows])
            table["position_m"][rows] += moved_m
            table["time_s"][rows] -= earlier_s
        self.landmarks = merged_landmarks(self.landmarks)

    def restate(self, sounds: Table) -> None:
        """Replace `KEPT_SOUND` rows, if they are still kept."""
        rows = find_rows(self.sounds["id"], sounds["id"])
        self.sounds[rows[rows != NO_ROW]] = sounds[rows != NO_ROW]

    def _gather(self) -> None:
        if not self._arrivals:
            return
        count = len(self.sounds)
        for sounds, reports in self._arrivals:
            reports["sound"] += count
            count += len(sounds)
        self.sounds = joined(self.sounds, *(sounds for sounds, _ in self._arrivals))
        self.reports = joined(self.reports, *(reports for _, reports in self._arrivals))
        self._arrivals, self._num_arrived = [], 0

    def _keep(self, reports: Mask) -> None:
        """Keep these reports, but no sound that is left with too few to check each other."""
        supported = np.bincount(self.reports["sound"][reports], minlength=len(self.sounds)) >= MIN_SUPPORT
        self.sounds = self.sounds[supported]
        self.reports = self.reports.compress(reports & supported[self.reports["sound"]])
        self.reports["sound"] = renumbering(supported)[self.reports["sound"]]


def merged_landmarks(*tables: Table) -> Table:
    """Return `LANDMARK` tables as one, in order of time."""
    landmarks = joined(*tables)
    return landmarks.take(np.argsort(landmarks["time_s"], kind="stable"))


def spot_weights(landmarks: Table, *crowds: Table, per_spot: int = _SOUNDS_PER_SPOT) -> Floats:
    """Return each landmark's weight, by how many sounds of the crowds, which include it, are on its spot."""
    own, crowd = spots(landmarks), np.sort(np.concatenate([spots(table) for table in crowds]))
    count = np.searchsorted(crowd, own, "right") - np.searchsorted(crowd, own)
    return np.asarray(np.minimum(1.0, per_spot / count))


def spots(sounds: Table) -> Ints:
    """Return a number for the small square that each sound is in."""
    column, row = (np.floor(sounds["position_m"][:, axis] / _SPOT_M).astype(np.int64) for axis in (0, 1))
    return np.asarray((((sounds["frame"].astype(np.int64) << _SPOT_BITS) + column) << _SPOT_BITS) + row)
