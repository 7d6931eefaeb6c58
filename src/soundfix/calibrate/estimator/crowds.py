"""Takes a sample of a busy ground's sounds from the locator, and passes over the rest.

The grid search seeks one sound and takes all others for clutter, so where sounds overlap it is slow and finds
few. Such ground is *crowded*. There the locator tells the sounds apart, and the best of them enter one joint
fit together, as a *lesson*. The ground then rests, for longer the longer it has been crowded.
"""

import math
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from scipy.spatial.distance import cdist

from soundfix.calibrate.estimator.belief import (
    AZIMUTH,
    CANDIDATE,
    FIRST_CHANCE,
    FIRST_SIGMAS,
    GATE_SIGMAS,
    HEADING,
    LAG,
    TIME,
    Belief,
    Sound,
)
from soundfix.calibrate.estimator.detections import Window
from soundfix.calibrate.estimator.laws import VAGUE_FADE, bearing_ratio, detection, wrapped
from soundfix.calibrate.estimator.options import CrowdOptions
from soundfix.calibrate.estimator.rivals import rival_log_odds
from soundfix.calibrate.estimator.search import expected_speed_mps
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, UNKNOWN_HEADING_RAD, Calibration
from soundfix.model.noise import Noise
from soundfix.model.report import CHAINSAW_KIND, REPORT
from soundfix.model.tables import equal_pairs, find_rows, recast, widened

_ARRAY = np.dtype(
    [
        ("from_s", "f8"),  # when its ground became crowded, or 0
        ("until_s", "f8"),  # the end of its rest
        ("untried_s", "f8"),  # Until then, its ground is taken not to be crowded.
        ("retry_s", "f8"),  # the length of that wait, which doubles with each trial that fails
        ("stirred_s", "f8"),  # when the first of those trials failed, or 0
        ("absence", "f8"),  # the log odds that it has been away from its place, since the likeliest time
        ("counted_s", "f8"),  # the time of the last sound that has counted toward that
        ("yields", "f8", 2),  # the strays and the sounds of its last lesson, for each report
    ]
)
_RATES = ("clutter_hz", "forerunner_hz", "sounds_hz_per_km2")
_SAME_SOUND_S = 0.1  # Lessons overlap, and two date one sound within this.


class Lesson(NamedTuple):
    """The reports of a crowded window, as the locator has matched them by a map."""

    heard: Association
    calibration: Calibration


class Crowds:
    """Its owner sets `calibration` to each new epoch, and takes the `lessons`."""

    def __init__(self, options: CrowdOptions) -> None:
        self.calibration, self.lessons = Calibration(), list[Lesson]()
        self._options, self._arrays = options, np.zeros(0, _ARRAY)

    @property
    def last_rest_s(self) -> float:
        """When the rest of the newest crowded ground ends, or 0 if none has been crowded."""
        return float(self._arrays["until_s"].max(initial=0.0))

    def are_resting(self, arrays: Ints, now_s: float) -> Mask:
        """Return the arrays whose reports are passed over for now."""
        return np.asarray(self._of(arrays)["until_s"] > now_s)

    def yields(self, arrays: Ints) -> Floats:
        """Return (n, 2): the strays and the sounds that a report of each stands for, or NaN if uncrowded."""
        own = self._of(arrays)
        return np.where(own["from_s"][:, None] > 0, own["yields"], np.nan)

    def may_hold(self, arrays: Ints, num_reports: int, now_s: float) -> bool:
        """Return whether some arrays, with so many reports in a lesson's span, are worth a trial."""
        is_due = (self._of(arrays)["untried_s"] <= now_s).mean() > 1 / 2 and len(self.calibration.clocks) > 0
        if num_reports < self._options.fewest_reports:
            self._arrays[["from_s", "retry_s", "stirred_s"]][arrays] = 0.0
        return bool(is_due) and num_reports >= self._options.fewest_reports

    def may_be_beginning(self, arrays: Ints, time_s: float, now_s: float) -> bool:
        """Return whether the reports of a time should wait, since they may yet prove a crowd's.

        After a silence all reports are surprising, so a search would take a crowd's for one sound's.
        """
        stirred_s = float(self._of(arrays)["stirred_s"].max(initial=0.0))
        return now_s < min(stirred_s, time_s + self._options.waiting_s) + self._options.waiting_s

    def hear(
        self, patch: Belief, window: Window, told_speed_mps: float, effort: Effort
    ) -> list[Sound] | None:
        """Return a lesson's sounds, which have no numbers yet, or None if the window is not crowded."""
        options, now_s, arrays = self._options, window.now_s, np.unique(window.rows["array"])
        lesson = self._associate(patch, recast(window.rows, REPORT), now_s, effort)
        heard = lesson.heard
        is_ample = (heard.sounds["support"] >= options.fewest_hearers) & ~_are_aloft(heard, window)
        is_explained = (heard.matches["sound"] != NO_ROW).mean() >= options.least_share
        if (
            not is_explained
            or len(_best_of_each_spot(heard.sounds, is_ample, options)) < options.fewest_sounds
        ):
            retry_s = np.clip(2 * np.median(self._arrays["retry_s"][arrays]), *options.retries_s)
            self._arrays[["from_s", "untried_s", "retry_s"]][arrays] = 0.0, now_s + retry_s, retry_s
            stirred_s = self._arrays["stirred_s"][arrays]
            self._arrays["stirred_s"][arrays] = stirred_s[stirred_s > 0].min(initial=now_s)
            return None
        is_sure = is_ample & np.isin(heard.sounds["time_s"], heard.trusted().sounds["time_s"])
        self._count_absences(patch, window, heard, np.flatnonzero(is_sure))
        self._note(heard, now_s)
        self._arrays[["untried_s", "retry_s", "stirred_s"]][np.union1d(arrays, window.listening)] = 0.0
        # The first few sounds that a vague map finds are the loudest, and would teach wrong laws.
        self.lessons += [lesson] * (len(heard.sounds) >= options.teaching_sounds)
        spread_m2 = np.linalg.det(np.cov(heard.sounds["position_m"][:, :2].T)) ** 0.5
        log_rate = math.log(len(heard.sounds) / (np.ptp(window.rows["time_s"]) * 2 * math.tau * spread_m2))
        # A saw's onset is too blurred. Lessons overlap, and a known sound must not stand for its spot.
        rows = np.flatnonzero(is_sure & (heard.sounds["kind"] != CHAINSAW_KIND)).tolist()
        found = {row: sound for row in rows if (sound := _sound(patch, window, heard, row, told_speed_mps))}
        best = _best_of_each_spot(heard.sounds, np.isin(np.arange(len(is_sure)), list(found)), options)
        return [replace(found[row], log_rate=log_rate) for row in best[: options.most_sounds].tolist()]

    def take_absent(self) -> Ints:
        """Return the arrays that the lessons have newly shown not to be at their places."""
        arrays = np.flatnonzero(self._arrays["absence"] > self._options.absent_log_odds)
        self._arrays["absence"][arrays] = 0.0
        return arrays

    def forget(self) -> None:
        """Drop the counts against arrays, which were made on a layout that has since been refuted."""
        self._arrays["absence"] = 0.0

    def _of(self, arrays: Ints) -> Table:
        if (count := int(arrays.max(initial=-1)) + 1) > len(self._arrays):
            self._arrays = widened(self._arrays, count)
        return np.asarray(self._arrays[arrays])

    def _are_proven(self, placements: Table, count: str) -> Mask:
        """Return the placements that have enough reports by one of their counts, and go on being matched."""
        is_matched = self._of(placements["array"])["absence"] < self._options.turned_log_odds
        return np.asarray(is_matched & (placements[count] >= self._options.proving_sounds))

    def _associate(self, patch: Belief, reports: Table, now_s: float, effort: Effort) -> Lesson:
        calibration = with_busy_rates(self.calibration)
        working_map = WorkingMap.resume(calibration)
        # A heading or a lag that few sounds have borne out may be wrong, and keep others from showing it.
        aimed, timed = (
            patch.placements["array"][self._are_proven(patch.placements, count)]
            for count in ("num_aimed", "num_direct")
        )
        is_unaimed = np.isin(working_map.placements["array"], aimed, invert=True)
        working_map.restate_placements(is_unaimed, heading_sigma_rad=UNKNOWN_HEADING_RAD)
        is_untimed = np.isin(working_map.clocks["array"], timed, invert=True)
        sigmas_s = working_map.clocks["offset_sigma_s"][is_untimed].clip(patch.lag_sigma_s)
        working_map.restate_clocks(is_untimed, offset_sigma_s=sigmas_s)
        if patch.true_clocks:
            working_map.restate_clocks(slice(None), reference_array_time_s=now_s, updated_array_time_s=now_s)
        effort.spend(Task.UNAIMED_REPORT, np.isin(reports["array"], aimed, invert=True).sum())
        effort.spend(Task.ROUND_ARRAY, len(working_map.placements))
        return Lesson(Association.of(reports, working_map, effort), calibration)

    def _count_absences(self, patch: Belief, window: Window, heard: Association, rows: Ints) -> None:
        """Weigh each array's being at its place against its matching the sounds round it only by chance."""
        options, times_s = self._options, window.rows["time_s"]
        placements = patch.rows_at(window.listening, float(times_s.max()))
        arrays, placements = window.listening[placements != NO_ROW], placements[placements != NO_ROW]
        own, places_m = self._of(arrays), patch.placements["state"][placements, :2]
        # An array that misses for a wrong heading or lag is not away, so it must first be tried without.
        is_proven = self._are_proven(patch.placements[placements], "num_direct")
        # Matches by chance do not agree on a heading.
        sounds, at = heard.matches["sound"], find_rows(arrays, heard.reports["array"])
        matched = np.flatnonzero((sounds != NO_ROW) & (at != NO_ROW))
        paths_m = heard.sounds["position_m"][sounds[matched], :2] - places_m[at[matched]]
        headings_rad = _headings_rad(paths_m, window.rows["azimuth_rad"][matched])
        agreeing = np.full(len(sounds), NO_ROW)
        agreeing[matched] = np.where(
            _disagree(headings_rad, _modes_rad(at[matched], headings_rad)), NO_ROW, sounds[matched]
        )
        for row in rows.tolist():
            is_own, sound = agreeing == row, heard.sounds[row]
            ranges_m = np.linalg.norm(places_m - sound["position_m"][:2], axis=1)
            is_hearer = np.isin(arrays, heard.reports["array"][is_own])
            if is_hearer.sum() < options.fewest_hearers or not _is_whole(times_s[is_own], window):
                continue
            here = options.matched_share * detection(ranges_m, np.sort(ranges_m[is_hearer])[-2], VAGUE_FADE)
            away = options.chance_share * here
            ratios = np.where(is_hearer, options.chance_share, (1 - away) / (1 - here))
            is_new = own["counted_s"] < sound["time_s"] - _SAME_SOUND_S
            own["absence"] = (own["absence"] + is_new * np.log(ratios)).clip(0)
            own["counted_s"][is_new] = sound["time_s"]
        own["absence"][is_proven] = own["absence"][is_proven].clip(max=options.turned_log_odds)
        self._arrays[arrays] = own

    def _note(self, heard: Association, now_s: float) -> None:
        """Begin a rest for the arrays that have heard several of the sounds."""
        options, matches = self._options, heard.matches
        arrays = np.flatnonzero(np.bincount(heard.reports["array"][matches["sound"] != NO_ROW]) > 1)
        own, matches = self._of(arrays), matches[np.isin(heard.reports["array"], arrays)]
        own["from_s"] = np.where(own["from_s"] > 0, own["from_s"], now_s)
        rest_s = options.rest_share * (now_s - np.median(own["from_s"]))
        own["until_s"] = now_s + np.clip(rest_s, *options.rests_s)
        is_stray = (matches["sound"] == NO_ROW) & ~matches["lasting"] & ~matches["echo"]
        own["yields"] = is_stray.mean(), len(heard.sounds) / len(heard.reports)
        self._arrays[arrays] = own


def with_busy_rates(calibration: Calibration) -> Calibration:
    """The rates of a quiet site would make a crowd pass for one sound and a noise."""
    noise, busy = calibration.noise, Noise()
    rates = {name: max(getattr(noise, name), getattr(busy, name)) for name in _RATES}
    return replace(calibration, noise=replace(noise, **rates))


def aim(patch: Belief, sounds: list[Sound]) -> None:
    """Turn each placement with no heading to where most of a lesson's reports agree, and enter those."""
    placements = patch.placements
    rows = np.concatenate([patch.rows_at(sound.candidates["array"], sound.time_s) for sound in sounds])
    counts = [len(sound.candidates) for sound in sounds]
    paths_m = np.repeat([sound.state[:2] for sound in sounds], counts, axis=0) - placements["state"][rows, :2]
    azimuths_rad = np.concatenate([sound.candidates["azimuth_rad"] for sound in sounds])
    headings_rad = _headings_rad(paths_m, azimuths_rad)
    modes_rad = _modes_rad(rows, headings_rad)
    is_free = ((placements["num_aimed"] == 0) & np.isnan(placements["compass_rad"]))[rows] & ~np.isnan(
        modes_rad
    )
    placements["state"][rows[is_free], HEADING] = modes_rad[is_free]
    agrees = ~_disagree(headings_rad, placements["state"][rows, HEADING])
    for sound, own in zip(sounds, np.split(agrees, np.cumsum(counts)[:-1]), strict=True):
        sound.candidates["weight"][:, AZIMUTH] = own * FIRST_SIGMAS[AZIMUTH] ** -2


def set_aside(patch: Belief, arrays: Ints, time_s: float) -> None:
    """End some arrays' placements. One that only crowds have borne out is left with no span, and goes."""
    placements = patch.placements
    for row in np.setdiff1d(patch.rows_at(arrays, np.inf), NO_ROW).tolist():
        array, from_s = placements[["array", "from_s"]][row].item()
        heard = (each for each in patch.sounds if not each.is_sampled and array in each.direct["array"])
        last_s = max((each.last_s + patch.options.faults.ahead_s for each in heard), default=-math.inf)
        placements["until_s"][row] = max(from_s, min(last_s, time_s))


def _headings_rad(paths_m: Floats, azimuths_rad: Floats) -> Floats:
    return np.asarray(np.arctan2(paths_m[:, 1], paths_m[:, 0]) - azimuths_rad)


def _modes_rad(owners: Ints, headings_rad: Floats) -> Floats:
    """Return, for each heading, the one of its owner's that most of them agree with."""
    one, other = equal_pairs(owners, owners)
    ratios = bearing_ratio(headings_rad[one] - headings_rad[other], FIRST_SIGMAS[AZIMUTH] ** 2)
    order = np.argsort(np.bincount(one, np.nan_to_num(ratios), len(owners)))
    modes_rad = np.full(int(owners.max(initial=0)) + 1, np.nan)
    modes_rad[owners[order]] = headings_rad[order]
    return modes_rad[owners]


def _disagree(headings_rad: Floats, others_rad: Floats) -> Mask:
    return np.asarray(np.abs(wrapped(headings_rad - others_rad)) > GATE_SIGMAS * FIRST_SIGMAS[AZIMUTH])


def _are_aloft(heard: Association, window: Window) -> Mask:
    """Return the sounds that most hearers point up at. One peal of thunder makes several of those at once."""
    sounds, count = heard.matches["sound"], len(heard.sounds)
    is_steep = window.rows["elevation_rad"] > window.options.crowds.aloft_rad
    steep, matched = (
        np.bincount(sounds[each & (sounds != NO_ROW)], None, count) for each in (is_steep, True)
    )
    return np.asarray(2 * steep > matched)


def _is_whole(heard_s: Floats, window: Window) -> bool:
    """Return whether a window holds all the reports of a sound, given the times of those that it has."""
    times_s, crossing_s = window.rows["time_s"], window.options.crowds.crossing_s
    return bool(times_s.min() + crossing_s < heard_s.max() and heard_s.min() < times_s.max() - crossing_s)


def _best_of_each_spot(sounds: Table, wanted: Mask, options: CrowdOptions) -> Ints:
    """Return those of some sounds that no better one lies near, best first."""
    rows = np.flatnonzero(wanted)
    rows = rows[np.argsort(-sounds["log_odds"][rows], kind="stable")]
    places_m = sounds["position_m"][rows, :2]
    return np.asarray(rows[~np.tril(cdist(places_m, places_m) < options.spot_m, -1).any(axis=1)])


def _sound(patch: Belief, window: Window, heard: Association, row: int, told_mps: float) -> Sound | None:
    """Return one of the locator's sounds, unless it is known, may be no bang, or lacks its far reports."""
    found, is_own = heard.sounds[row], heard.matches["sound"] == row
    rows, kind = window.rows[is_own], int(found["kind"])
    gains_s = window.gains_s(kind, patch.sounds)[is_own]
    placements = patch.rows_at(rows["array"], float(rows["time_s"][0]))
    if not gains_s.all() or (placements == NO_ROW).any():
        return None
    states, speed_mps = patch.placements["state"][placements], expected_speed_mps(patch, told_mps)
    flights_s = np.linalg.norm(found["position_m"] - states[:, :3], axis=1) / speed_mps
    time_s = float(np.median(rows["time_s"] - states[:, LAG] - flights_s))
    if not _is_whole(rows["time_s"], window) or rival_log_odds(kind, time_s, rows, patch) > 0:
        return None
    candidates = recast(rows, CANDIDATE)
    candidates["lead_s"], candidates["lead_sigma_s"] = (
        rows["array_time_s"] - rows["time_s"],
        FIRST_SIGMAS[TIME],
    )
    candidates["shot_ids"], candidates["count"] = NO_ROW, 1
    candidates["shot_ids"][:, 0], candidates["log_gain"] = rows["id"], np.log(gains_s)
    candidates["chance"], candidates["weight"][:, TIME] = FIRST_CHANCE, FIRST_SIGMAS[TIME] ** -2
    state = np.array([*found["position_m"], time_s, speed_mps, 0.0, 0.0])
    sound = Sound(0, kind, state, told_mps, patch.learned.half_range_m, candidates, window.listening)
    sound.is_sampled = True
    return sound
