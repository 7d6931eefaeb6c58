"""The calibrator's own association, and the choice of the sounds that are fit to learn from."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace

import numpy as np

from soundfix.calibrate.clocks.receipts.radio import LONGEST_DELAY_S
from soundfix.calibrate.resect.case import LANDMARK
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.neighbours import tree_of
from soundfix.calibrate.state.slices import associate_in_slices
from soundfix.calibrate.state.unrelated import are_unrelated
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.workers import InProcess, Workers
from soundfix.locate.batch import BATCH_OPTIONS
from soundfix.locate.sustained.handover import NO_RUNS
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, clock_sigma_s
from soundfix.model.tables import joined, renumbering

# Of the sounds with these odds on them, fewer than one in a thousand is a chance meeting of reports.
_MIN_LOG_ODDS = 5.0
# Among this many strays a second over the usual, a sound with few reports may be a bird, whose onsets follow
# no learned law, or owe one of them to a raindrop.
_SURGE_HZ = 0.1
_LEAST_SUPPORT_IN_SURGE = 5
# As many arrays as report a sound stand within 0.9 of its half range, or 0.75 if half of them miss it.
_RANGE_PER_CROWD_RADIUS = 1.3
_VAGUE_CLOCK_S = 0.015  # with sharper clocks, a lasting source's reports seldom agree on a bang

# Sounds are weighed by their covariances, so these leave out the margins that only a published ellipse needs.
# No one sound need prove rebooted arrays either, since a clock is found from many.
_OPTIONS = replace(
    BATCH_OPTIONS,
    first_rifle_share=0.0,
    crowd_excess=0.0,
    handling_excess=0.0,
    aircraft_odds=np.inf,
    bearing_odds=-np.inf,
)


@dataclass(frozen=True, slots=True, eq=False)
class Association:
    """Reports, and the sounds that they were matched with."""

    reports: Table
    matches: Table
    """`MATCH` rows, one for each report."""
    sounds: Table
    sounding: Table = field(default_factory=NO_RUNS.copy)
    """The lasting sources at the last report. None of their reports is matched with a sound."""

    @classmethod
    def of(
        cls,
        reports: Table,
        working_map: WorkingMap,
        effort: Effort,
        workers: Workers | None = None,
        earlier: Table = NO_RUNS,
    ) -> "Association":
        """`earlier` is the `sounding` of the association that this one carries on from."""
        effort.spend(Task.ASSOCIATE_REPORT, len(reports))
        found = associate_in_slices(
            reports, working_map.snapshot(), workers or InProcess(), options=_OPTIONS, earlier=earlier
        )
        return cls(reports, found.matches, found.sounds, found.sounding)._without_false_bangs(working_map)

    @classmethod
    def joining(cls, parts: Sequence["Association"]) -> "Association":
        matches = joined(*(part.matches for part in parts))
        firsts = np.cumsum([0] + [len(part.sounds) for part in parts[:-1]])
        shifts = np.repeat(firsts, [len(part.matches) for part in parts])
        matches["sound"] += np.where(matches["sound"] == NO_ROW, 0, shifts)
        return cls(
            joined(*(part.reports for part in parts)), matches, joined(*(part.sounds for part in parts))
        )

    def _without_false_bangs(self, working_map: WorkingMap) -> "Association":
        """Give a lasting source back the reports that vague clocks have made sounds of."""
        if (
            not len(self.sounds)
            or not (false := self.mean(self.clock_sigma_s(working_map)) > _VAGUE_CLOCK_S).any()
        ):
            return self
        matches = self.matches.copy()
        false &= are_unrelated(self.reports, matches["sound"], len(false))
        matches["lasting"] |= np.append(false, False)[matches["sound"]]
        matches["sound"] = renumbering(~false)[matches["sound"]]
        return replace(self, matches=matches, sounds=self.sounds[~false])

    def settled(self, received_s: float) -> Mask:
        """Return the reports received before this time, or made long before, with all of their sounds."""
        due_s = np.fmin(self.reports["received_s"], self.matches["site_time_s"] + LONGEST_DELAY_S)
        early, sound = due_s < received_s, self.matches["sound"]
        begun = np.zeros(len(self.sounds) + 1, bool)
        begun[sound[early]] = True
        begun[NO_ROW] = False
        return np.asarray(early | begun[sound])

    def part(self, reports: Mask) -> "Association":
        """Return some reports, and the sounds that they belong to."""
        matches, heard = self.matches.compress(reports), np.zeros(len(self.sounds) + 1, bool)
        heard[matches["sound"]] = True
        matches["sound"] = renumbering(heard[:-1])[matches["sound"]]
        return Association(self.reports.compress(reports), matches, self.sounds.compress(heard[:-1]))

    def replacing(self, dropped: Mask, taken: Mask, other: "Association") -> "Association":
        """Return the same reports, with the `taken` ones matched as in the other, which has just those.

        The `dropped` sounds go, and so does any that would lose a report.
        """
        dropped = np.append(dropped, True)
        dropped[self.matches["sound"][taken]] = True
        matches = self.matches.copy()
        matches["sound"][dropped[matches["sound"]]] = NO_ROW
        both = Association.joining([replace(self, matches=matches).part(~taken), other])
        rows, order = np.argsort(both.reports["id"]), np.argsort(both.sounds["time_s"], kind="stable")
        matches = both.matches.take(rows)
        matches["sound"] = np.append(np.argsort(order), NO_ROW)[matches["sound"]]
        return Association(both.reports.take(rows), matches, both.sounds.take(order))

    def trusted(self) -> "Association":
        """Return the sounds that are surely real, and only their reports."""
        sure = self.sounds["log_odds"] >= _MIN_LOG_ODDS
        calm = self.mean(self.matches["surge_hz"]) < _SURGE_HZ
        sure &= calm | (self.sounds["support"] >= _LEAST_SUPPORT_IN_SURGE)
        return self.part(np.append(sure, False)[self.matches["sound"]])

    def mean(self, values: Floats) -> Floats:
        """Return, for each sound, the mean of a value that each of its reports has."""
        sound, count = self.matches["sound"], len(self.sounds)
        used = sound != NO_ROW
        total = np.bincount(sound[used], values[used], count)
        return total / np.maximum(np.bincount(sound[used], minlength=count), 1)

    def placements(self, working_map: WorkingMap) -> Ints:
        """Return each report's placement row. All must have a clock."""
        return np.asarray(working_map.clocks["placement"][self.matches["clock"]], np.int64)

    def sigmas(self, working_map: WorkingMap) -> tuple[Floats, Floats, Floats]:
        """Return each report's scales in time, azimuth and elevation. All must have a sound."""
        scale = working_map.placements["direction_scale"][self.placements(working_map)]
        kind = self.sounds["kind"][self.matches["sound"]]
        return working_map.calibration.noise.sigmas(
            self.reports["reliability"], kind, self.matches["range_m"], np.where(scale > 0, scale, 1.0)
        )

    def clock_sigma_s(self, working_map: WorkingMap) -> Floats:
        """Return the error of each report's clock, but for a fresh clock's line, which a solve takes out."""
        clocks = working_map.clocks.take(self.matches["clock"])
        clocks["offset_sigma_s"][clocks["fresh"]] = clocks["drift_sigma"][clocks["fresh"]] = 0.0
        return clock_sigma_s(clocks, self.reports["array_time_s"])

    def landmarks(self, working_map: WorkingMap) -> Table:
        """Return a `LANDMARK` for each sound, of full weight."""
        sounds, noise = self.sounds, working_map.calibration.noise
        landmarks, regions = np.zeros(len(sounds), LANDMARK), working_map.regions[sounds["region"]]
        landmarks["time_s"], landmarks["position_m"] = sounds["time_s"], sounds["position_m"]
        for name in ("speed_mps", "wind_mps", "frame"):
            landmarks[name] = regions[name]
        landmarks["sigma_m"] = np.sqrt(np.trace(sounds["covariance_m2"], axis1=1, axis2=2) / 2)
        landmarks["onset_sigma_s"] = noise.onset_sigma_s[sounds["kind"]]
        carried_m = _RANGE_PER_CROWD_RADIUS * _crowd_radii_m(landmarks, sounds["support"], working_map)
        landmarks["half_range_m"] = np.minimum(noise.half_range_m[sounds["kind"]], carried_m)
        landmarks["weight"], landmarks["region"] = 1.0, sounds["region"]
        return landmarks


def _crowd_radii_m(landmarks: Table, support: Ints, working_map: WorkingMap) -> Floats:
    """Return how far from each sound as many arrays with clocks stand as reported it.

    A faint sound, or one in rain, falls short of its kind's range, and no array beyond has missed it. Its
    hearers' own ranges would not show that, since one chance report from far off outweighs them.
    """
    radii_m = np.full(len(landmarks), np.inf)
    frames = np.where(working_map.arrays["clock"] != NO_ROW, working_map.frame_of_arrays(), NO_ROW)
    for frame in np.unique(landmarks["frame"]):
        tree = tree_of(working_map.placements["position_m"][working_map.arrays["placement"][frames == frame]])
        for count in np.unique(support[own := landmarks["frame"] == frame]).tolist():
            rows = own & (support == count)
            radii_m[rows] = tree.query(landmarks["position_m"][rows], [count])[0][:, 0]
    return radii_m
