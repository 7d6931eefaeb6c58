"""Judges each sound by what else the arrays reported about then, and not by any law that was learned.

Rain, birds and saws send so many reports that some meet by chance while clocks are vague. Thunder is no
chance, but it is no point on the ground either. The locator's odds cannot be asked about these, since they
rest on the very laws that such sounds would spoil.
"""

from enum import IntEnum

import numpy as np
from scipy.spatial import KDTree
from scipy.special import bdtrc

from soundfix.calibrate.state.association import Association
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.measurement import Sensing
from soundfix.model.report import GUNSHOT_KIND
from soundfix.model.tables import joined

SILENCE_S = 20.0
"""A report that follows so long a silence of its array is an *onset*."""

_MOST_REPORTS = 12_000
_AROUND_S = 30.0  # An array's other reports are counted for this long on either side of a sound's,
_ECHOES_S = 1.5  # but not this near to it, where they may be its cracks and echoes,
_VOLLEY_S = 8.0  # nor shots that are this near.
_LEAST_SPAN_S = 2.0
_AMPLE_SUPPORT = 8  # Sounds with so many reports are what makes a site busy, and no sign of a surge.
_SURGE_REPORTS = 1.0  # In a surge, a sound's hearers have on average so many reports that nothing explains.
# Chance sounds explain half of a chorus, so any but a shot is doubted once the rest are this share of those.
_CHORUS_SHARE = 1 / 3
_WINDOW_SIGMAS = 5.0  # A report is matched if it falls within a window of so many of its sigmas.
_FREE_REPORTS = 3  # So many times fit some place, whatever they are.
_MOST_CHANCE = 1e-7  # An hour of rain offers about a million places and times.
_EARSHOT_HALF_RANGES = (1.3, 3.5)  # Few of the arrays between these ranges hear a sound on the ground.
_AMONG_HALF_RANGES = 0.4  # A sound among the arrays has one within this range.
_FAR_SHARE = 0.3
_LEAST_MATCHED_SHARE = 0.7
_FEWEST_FAR = 4
_RUMBLE_S = 20.0  # The claps of one flash come within this time.
_SHOT_SHARE = 0.75  # Detectors agree so well on a shot, and seldom on thunder.
_LOUD_SHOT = 1.25  # Guns differ, so one that they agree on may well carry this much farther than most.
_STORM_S = 1800.0  # A storm is taken to last so long after a flash.
_WHOLE_SHARE = 0.8
_TIMELY_S = 0.4  # Vague clocks and a vague place put a far array's report out by up to this much.
_RISING = 0.3  # Nor is the mean of those sines over a sound's hearers often so great.
_MIXED_SHARE = 0.6
_MOST_LABEL_CHANCE = 1e-5  # A storm offers thousands of tracks, and the locator favours those with one label.
_SPEED_MPS = 340.0
_STEEP = 0.64  # This is the sine of 40°, which no tilt of an array and slope of the ground often add up to.

_HEARD = np.dtype([("array", "i8"), ("time_s", "f8"), ("explained", "?"), ("is_shot", "?")])


class _Reach(IntEnum):
    USUAL = 0
    LOUD = 1
    """It lies among the arrays, and the far ones heard it on time. Outside a storm, it is a loud shot."""
    FROM_OUTSIDE = 2
    """At the site's edge, a wave from miles away would give the same times. Only the detectors can tell."""
    FROM_AFAR = 3
    """The far arrays heard something else."""
    PARTIAL = 4
    """Many arrays woke with it and do not fit it. On a small site, that is all that shows thunder."""


def are_onsets(arrays: Table, times_s: Floats) -> Mask:
    """Return the reports that follow `SILENCE_S` in which their arrays made none of the others."""
    order, onsets = np.lexsort((times_s, arrays)), np.ones(len(arrays), bool)
    onsets[order[1:]] = (np.diff(arrays[order]) != 0) | (np.diff(times_s[order]) > SILENCE_S)
    return onsets


class Surroundings:
    """Holds the times of the newest reports, and which of them a believed sound has explained."""

    def __init__(self) -> None:
        self._heard = np.zeros(0, _HEARD)
        self._thunder_s = self._miscalled_s = self.begun_s = -np.inf
        """When it began to listen. It knows of no silence before that."""

    def note(self, heard: Association, believed: Association) -> None:
        """Remember some settled reports. A small sound explains its own only if it is `believed`."""
        ample = np.append(heard.sounds["support"] >= _AMPLE_SUPPORT, False)[heard.matches["sound"]]
        explained = ample | np.isin(heard.reports["id"], believed.reports["id"])
        self._heard = joined(self._heard, _rows(heard, explained))[-_MOST_REPORTS:]

    def judge(self, heard: Association, calibration: Calibration, until_s: float) -> tuple[Mask, Mask]:
        """Return the sounds that are surely points on the ground, and those that were made in a surge.

        The reports that were made before `until_s` have mostly come.
        """
        if not len(heard.sounds):
            return np.zeros(0, bool), np.zeros(0, bool)
        around = joined(self._heard, _rows(heard, heard.matches["sound"] != NO_ROW))
        before, after = _counts(heard, around[~around["explained"]])
        explained = sum(_counts(heard, around[around["explained"]]))
        surging = before + after > np.maximum(explained, _SURGE_REPORTS)
        least = np.where(heard.sounds["kind"] == GUNSHOT_KIND, 1.0, _CHORUS_SHARE) * explained
        is_noisy = before + after > np.maximum(least, _SURGE_REPORTS)
        # A shower may have begun with the sound itself, and only a few seconds of it are in hand.
        after_s = until_s - heard.mean(heard.matches["site_time_s"]) - _ECHOES_S
        strays_hz = np.maximum(before / _AROUND_S, after / after_s.clip(_LEAST_SPAN_S, _AROUND_S))
        placements = calibration.placements[calibration.placements["until_s"] == np.inf]
        by_chance = is_noisy & (_chances(heard, strays_hz, placements) > _MOST_CHANCE)
        return ~by_chance & ~self._are_aloft(heard, around, calibration, until_s), surging

    def _onsets(self, rows: Table) -> Table:
        is_known = np.abs(rows["time_s"] - self.begun_s) > SILENCE_S
        return np.asarray(rows[is_known & are_onsets(rows["array"], rows["time_s"])])

    def _are_aloft(self, heard: Association, around: Table, calibration: Calibration, until_s: float) -> Mask:
        sounds, reports = heard.sounds, heard.reports
        placements = calibration.placements[calibration.placements["until_s"] == np.inf]
        onsets, shot_onsets = self._onsets(around), self._onsets(around[around["is_shot"]])
        num_shots = heard.mean(1.0 * (reports["kind"] == GUNSHOT_KIND)) * sounds["support"]
        are_shots = num_shots > _SHOT_SHARE * (sounds["support"] + 1)
        ranges_m = calibration.noise.half_range_m[sounds["kind"]] * np.where(are_shots, _LOUD_SHOT, 1.0)
        reaches = np.array(
            [
                _reach(*each, onsets, shot_onsets, around, placements, until_s)
                for each in zip(sounds, ranges_m, are_shots, strict=True)
            ]
        )
        steep = (np.abs(reports["doa"][:, 2]) > _STEEP) & (reports["reliability"] > 0)
        aloft = (heard.mean(1.0 * steep) > 1 / 2) | (reaches == _Reach.FROM_AFAR)
        # The arrays' tilts cancel in the mean. One that cannot tell up from down always points upward.
        sensing = calibration.placements["sensing"][calibration.clocks["placement"][heard.matches["clock"]]]
        tells = (sensing == Sensing.FULL) & (reports["reliability"] > 0)
        # A few reports of thunder may all be called shots, but not most of those of its time.
        near = np.abs(around["time_s"] - sounds["time_s"][:, None]) < _RUMBLE_S
        is_mixed = (near & around["is_shot"]).sum(axis=1) < _MIXED_SHARE * near.sum(axis=1)
        stands_out = is_mixed & are_shots & _stand_out(num_shots, sounds["support"], near, around["is_shot"])
        # Thunder may stand out from a drizzle too, but its front fits only a place at the site's edge.
        stands_out &= [
            _is_among((placements["position_m"] - each)[:, :2] @ [1, 1j]) for each in sounds["position_m"]
        ]
        # Nor do labels tell anything in a storm whose thunder is called shots.
        is_miscalled = aloft & (num_shots > _AMPLE_SUPPORT / 2) & (2 * num_shots > sounds["support"])
        self._miscalled_s = sounds["time_s"][is_miscalled].max(initial=self._miscalled_s)
        stands_out &= np.abs(sounds["time_s"] - self._miscalled_s) > _STORM_S
        is_mixed &= ~stands_out
        aloft |= is_mixed & (heard.mean(np.where(tells, reports["doa"][:, 2], 0.0)) > _RISING)
        aloft |= np.isin(reaches, (_Reach.FROM_OUTSIDE, _Reach.PARTIAL)) & ~are_shots
        self._thunder_s = sounds["time_s"][aloft].max(initial=self._thunder_s)
        is_far_heard = np.isin(reaches, (_Reach.LOUD, _Reach.FROM_OUTSIDE)) & ~stands_out
        since_s = np.abs(sounds["time_s"] - self._thunder_s)
        # The later claps of a flash wake no array, since the first has done that. A busy site's arrays are
        # never silent, so nothing has woken those.
        woke_s = np.full(int(np.append(onsets["array"], reports["array"]).max()) + 1, -np.inf)
        np.maximum.at(woke_s, onsets["array"], onsets["time_s"])
        are_woken = heard.matches["site_time_s"] - woke_s[reports["array"]] < _RUMBLE_S + _AROUND_S
        is_later_clap = is_mixed & (since_s < _AROUND_S) & (heard.mean(1.0 * are_woken) > 1 / 2)
        return np.asarray(aloft | (is_far_heard & (since_s < _STORM_S)) | is_later_clap)


def _stand_out(num_shots: Floats, support: Table, near: Mask, is_shot: Mask) -> Mask:
    """Return the sounds that are called shots far too often to be part of the noise about them.

    A gun among barking dogs is, and a clap among thunder is not. `near` is (sounds, reports).
    """
    num_others = (near.sum(axis=1) - support).clip(0)
    share = (((near & is_shot).sum(axis=1) - num_shots).clip(0, num_others) + 1) / (num_others + 2)
    return np.asarray(bdtrc(np.rint(num_shots) - 1, support, share) < _MOST_LABEL_CHANCE)


def _is_among(paths_m: Table) -> bool:
    """Return whether there are arrays on all sides of a place, given the complex paths to them."""
    bearings_rad = np.sort(np.angle(paths_m))
    return bool(np.diff(bearings_rad, append=bearings_rad[0] + 2 * np.pi).max() < np.pi / 2)


def _rows(heard: Association, explained: Mask) -> Table:
    rows = np.zeros(len(explained), _HEARD)
    rows["array"], rows["time_s"] = heard.reports["array"], heard.matches["site_time_s"]
    rows["explained"], rows["is_shot"] = explained, heard.reports["kind"] == GUNSHOT_KIND
    return np.asarray(rows[heard.matches["clock"] != NO_ROW])


def _counts(heard: Association, others: Table) -> tuple[Floats, Floats]:
    """Return, for each sound, how many of the `others` a hearer has on average before it, and after it."""
    own = heard.reports["array"] + 1j * np.nan_to_num(heard.matches["site_time_s"])
    ends = np.zeros((4, len(own)))
    for part, near_s in ((others[others["is_shot"]], _VOLLEY_S), (others[~others["is_shot"]], _ECHOES_S)):
        ends_s = np.array([[-_AROUND_S], [-near_s], [near_s], [_AROUND_S]])
        ends += np.searchsorted(np.sort(part["array"] + 1j * part["time_s"]), own + 1j * ends_s)
    return heard.mean(ends[1] - ends[0]), heard.mean(ends[3] - ends[2])


def _chances(heard: Association, strays_hz: Floats, placements: Table) -> Floats:
    """Return the chance that strays alone would give each sound so many of the arrays round it."""
    # The root of twice the mean square is the radius of a disc that the hearers fill evenly.
    radii_m = np.sqrt(2 * heard.mean(heard.matches["range_m"] ** 2))
    near = KDTree(placements["position_m"]).query_ball_point(
        heard.sounds["position_m"], radii_m, return_length=True
    )
    each = -np.expm1(-strays_hz * _WINDOW_SIGMAS * heard.mean(heard.matches["sigma"][:, 0]))
    telling = heard.sounds["support"] - _FREE_REPORTS
    return np.where(telling > 0, bdtrc(telling - 1, np.maximum(near - _FREE_REPORTS, telling), each), 1.0)


def _reach(
    sound: Table,
    half_range_m: float,
    is_shot: bool,
    onsets: Table,
    shot_onsets: Table,
    around: Table,
    placements: Table,
    until_s: float,
) -> _Reach:
    """Judge a sound by the arrays that woke with it, above all those beyond its earshot.

    If it is a shot among the arrays, reports with other labels are of something else.
    """
    paths_m = (placements["position_m"] - sound["position_m"])[:, :2] @ [1, 1j]
    ranges = np.abs(paths_m) / half_range_m
    if is_shot and ranges.min() < _AMONG_HALF_RANGES:
        # An array that a drip has woken may still have heard it.
        onsets, around = shot_onsets, around[around["is_shot"]]
    onsets, around = (each[np.abs(each["time_s"] - sound["time_s"]) < _RUMBLE_S] for each in (onsets, around))
    far = (ranges > _EARSHOT_HALF_RANGES[0]) & (ranges < _EARSHOT_HALF_RANGES[1])
    due_s = sound["time_s"] + np.abs(paths_m) / _SPEED_MPS
    far &= (due_s < until_s) | np.isin(placements["array"], onsets["array"])
    _, rows, woken = np.intersect1d(placements["array"][far], onsets["array"], return_indices=True)
    if len(woken) < max(_FEWEST_FAR, _FAR_SHARE * far.sum()):
        together = onsets["array"][np.abs(onsets["time_s"] - sound["time_s"]) < _VOLLEY_S]
        num_woken = np.isin(placements["array"][ranges < _EARSHOT_HALF_RANGES[0]], together).sum()
        return _Reach.PARTIAL if sound["support"] < _LEAST_MATCHED_SHARE * num_woken else _Reach.USUAL
    # A volley's later shots are not the reports that woke them.
    own = around["array"] == onsets["array"][woken, None]
    late_s = np.where(own, np.abs(around["time_s"] - due_s[far][rows, None]), np.inf).min(axis=1)
    if np.median(late_s) > _TIMELY_S:
        return _Reach.FROM_AFAR
    if not _is_among(paths_m):
        return _Reach.FROM_OUTSIDE if onsets["is_shot"][woken].mean() >= _SHOT_SHARE else _Reach.FROM_AFAR
    is_whole = np.quantile(late_s, _WHOLE_SHARE) < _TIMELY_S
    return _Reach.LOUD if is_whole else _Reach.PARTIAL
