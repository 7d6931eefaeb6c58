"""Each located sound as a test of the map: which arrays heard it, and which should have and did not.

No residual shows a part of a map that has come away, since a report that does not fit is never matched.
A miss does. An array misses a sound if it stands nearer to it than its hearers do on average, was
reporting at that moment, and has no part in it. Both conditions are relative to the sound's own hearers,
so an outage, a quiet day and rain that shortens every range give no misses.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tracking.weather import swamped
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import find_rows, joined, ranks, rows_of, stable_order

# One array and one sound. Tables of them are in order of sound.
TRIAL = np.dtype(
    [
        ("sound", "i8"),  # a number that rises with each sound
        ("placement_id", "i8"),
        ("time_s", "f8"),  # this and the next two are the sound's
        ("position_m", "f4", 2),
        ("frame", "i2"),
        ("heard", "?"),
        ("fits", "?"),  # it was heard, and on time
        ("near", "?"),  # it could have counted as a miss
    ],
    align=True,
)

_NEAREST_ARRAYS = 10  # of a sound; about as many stand within its hearers' mean range
_MOMENT_S = 4.0  # either side of a sound, which allows for its flight and for a clock that is a second out
# An array that sends this many times as much as a sound's hearers, and so many more, is swamped by rain
# or noise of its own. Its misses say nothing about the map.
_SWAMPED_RATIO = 2.0
_SWAMPED_REPORTS = 4
# A detector is dead for a moment after each report. Where that takes this share of its time, as in a crowd,
# a sound that came in such a moment is no miss. A report that points at it may be its own, though.
_OFTEN_DEAD_SHARE = 0.2
_SAME_BEARING_RAD = 0.2
_SHIFT_M = 80.0  # Ground that is further out on the map moves most arrivals out of the dead time.
_ONSET_ERROR_S = 0.03  # A vague onset and the error of a fix move a sound's arrival by about this much.
# Across a crack of a few tens of metres the locator still takes many reports, by their directions alone.
_ON_TIME_SIGMAS = 2.0
# Where over this share of the sounds have fewer reports than this, as among birds, many of those owe one to
# chance. They are misplaced, and the arrays beside them only seem to miss them.
_FAINT_SHARE = 0.6
_LOUD_SUPPORT = 5
_WORTH_A_LOOK = 12  # misses; a fault takes about as many to show, and a quiet site's round has one
_RENEWED_SHARE = 0.25  # A look costs as much as the window holds, so it waits until this share is new.
_LONGEST_WAIT_S = 20.0  # It waits no longer than this, so a quiet site's every sound can bring a look.
_FRAMES_APART_M = 1e7  # wider than any site


def hold_trials(heard: Association, trusted: Association, working_map: WorkingMap) -> Table:
    """Return a `TRIAL` for each hearer of each `trusted` sound, and for each array that missed it.

    `heard` holds all the reports of the same stretch, matched or not.
    """
    if (thin := trusted.sounds["support"] < _LOUD_SUPPORT).sum() > _FAINT_SHARE * len(thin):
        trusted = trusted.part(~thin[trusted.matches["sound"]])
    sounds, sound, hearer = trusted.sounds, trusted.matches["sound"], trusted.placements(working_map)
    clocked = heard.matches["clock"] != NO_ROW
    sender = working_map.clocks["placement"][heard.matches["clock"][clocked]].astype(np.int64)
    if not len(sounds):
        return np.zeros(0, TRIAL)
    frame = working_map.regions["frame"][sounds["region"]]
    reach_m = np.bincount(sound, trusted.matches["range_m"]) / np.bincount(sound)
    listeners = np.unique(sender)
    places_m = apart_by_frame(
        working_map.placements["position_m"][listeners], working_map.frame_of_placements()[listeners]
    )
    range_m, nearest = KDTree(places_m).query(apart_by_frame(sounds["position_m"], frame), _NEAREST_ARRAYS)
    tested, rank = np.nonzero(range_m < reach_m[:, None])
    near, count = listeners[nearest[tested, rank]], len(working_map.placements)

    sent_s, tested_s = heard.matches["site_time_s"][clocked], sounds["time_s"][tested]
    sent = _count_around(
        sender, sent_s, np.append(hearer, near), np.append(sounds["time_s"][sound], tested_s)
    )
    usual = np.bincount(sound, sent[: len(sound)]) / np.bincount(sound)
    sent = sent[len(sound) :]
    missed = ~np.isin(tested * count + near, sound.astype(np.int64) * count + hearer)
    missed &= (sent > 0) & (sent <= _SWAMPED_RATIO * usual[tested] + _SWAMPED_REPORTS)
    # In a downpour every array is swamped alike, and is deaf for half the time after its own false reports.
    wet = swamped(heard, working_map)[clocked]
    missed &= _count_around(sender[wet], sent_s[wet], near, tested_s) == 0
    dead_s = working_map.calibration.noise.dead_s
    due_s = tested_s + range_m[tested, rank] / working_map.regions["speed_mps"][sounds["region"][tested]]
    last = _last_before(sender, sent_s, near, due_s + _ONSET_ERROR_S)
    was_dead = (sender[last] == near) & (
        np.abs(due_s - dead_s / 2 - sent_s[last]) < dead_s / 2 + _ONSET_ERROR_S
    )
    was_dead &= ~_point_at(heard.reports["doa"][clocked][last], working_map.placements, near, sounds[tested])
    missed &= ~(was_dead & (sent * dead_s > _OFTEN_DEAD_SHARE * 2 * _MOMENT_S))
    return trials_of(trusted, tested[missed], near[missed], working_map)


def trials_of(trusted: Association, missed: Ints, missers: Ints, working_map: WorkingMap) -> Table:
    """Return a `TRIAL` for each report, and for each of some pairs of a sound and a placement's row."""
    sounds, sound, hearer = trusted.sounds, trusted.matches["sound"], trusted.placements(working_map)
    frame, reach_m = working_map.regions["frame"][sounds["region"]], trusted.mean(trusted.matches["range_m"])
    late_s, sigma_s = (trusted.matches[name][:, 0] for name in ("residual", "sigma"))
    trials = np.zeros(len(sound) + len(missed), TRIAL)
    trials["sound"] = np.append(sound, missed)
    trials["placement_id"] = working_map.placements["id"][np.append(hearer, missers)]
    trials["heard"][: len(sound)], trials["near"] = True, True
    trials["fits"][: len(sound)] = np.abs(late_s) < _ON_TIME_SIGMAS * sigma_s
    trials["near"][: len(sound)] = trusted.matches["range_m"] < reach_m[sound]
    trials["time_s"], trials["frame"] = sounds["time_s"][trials["sound"]], frame[trials["sound"]]
    trials["position_m"] = sounds["position_m"][trials["sound"], :2]
    return rows_of(trials, stable_order(trials["sound"]))


class Window:
    """The trials of each array's newest sounds. They age by count, so silence changes nothing."""

    def __init__(self, depth: int) -> None:
        """It holds about `depth` sounds of each array."""
        self._depth = depth
        self._batches = [np.zeros(0, TRIAL)]
        self._num_sounds = self._num_misses = 0

    def add(self, trials: Table) -> None:
        if len(trials):
            trials = trials.copy()
            trials["sound"] += self._num_sounds
            self._batches.append(trials)
            self._num_sounds = int(trials["sound"][-1]) + 1
            self._num_misses += int(np.count_nonzero(trials["near"] & ~trials["fits"]))

    def forget(self, placement_ids: Ints) -> None:
        """Forget the trials of placements that have since been repaired."""
        self._batches = [each[~np.isin(each["placement_id"], placement_ids)] for each in self._batches]

    def is_due(self, at_once: bool, may_wait: bool = False) -> bool:
        """Return whether enough is new for a look."""
        if at_once or self._num_misses < _WORTH_A_LOOK:
            return at_once
        held, *new = self._batches
        waited_s = self._batches[-1]["time_s"].max(initial=0.0) - held["time_s"][-1:].sum()
        is_renewed = sum(map(len, new)) >= _RENEWED_SHARE * len(held)
        return bool(not may_wait or is_renewed or abs(waited_s) > _LONGEST_WAIT_S)

    def trials(self, placement_ids: Ints) -> Table:
        """Return some placements' trials, with their sounds numbered from 0, and forget the others'."""
        trials = joined(*self._batches)
        trials = _renumbered(trials.compress(find_rows(placement_ids, trials["placement_id"]) != NO_ROW))
        self._batches, self._num_misses = [_renumbered(trials.compress(self._is_fresh(trials)))], 0
        return self._batches[0]

    def _is_fresh(self, trials: Table) -> Mask:
        """A sound stays while it is among the newest of half its hearers."""
        sound = trials["sound"][trials["heard"]]
        newer = ranks(trials["placement_id"][trials["heard"]][::-1])[::-1]
        votes = np.bincount(sound, np.where(newer < self._depth, 1.0, -1.0), len(trials))
        return np.asarray(votes[trials["sound"]] > 0)


def apart_by_frame(positions_m: Floats, frames: Ints) -> Floats:
    """Return (n, 3) points that are as near as these are on the level, unless their frames differ."""
    return np.column_stack([positions_m[:, :2], _FRAMES_APART_M * frames])


def _renumbered(trials: Table) -> Table:
    trials["sound"] = np.cumsum(np.diff(trials["sound"], prepend=trials["sound"][:1]) > 0)
    return trials


def _count_around(sender: Ints, sent_s: Floats, asked: Ints, asked_s: Floats) -> Ints:
    """Return how many reports each asked placement sent about its moment."""
    sent = np.sort(sender + 1j * sent_s)
    first, stop = (np.searchsorted(sent, asked + 1j * (asked_s + lag_s)) for lag_s in (-_MOMENT_S, _MOMENT_S))
    return np.asarray(stop - first)


def _last_before(sender: Ints, sent_s: Floats, asked: Ints, asked_s: Floats) -> Ints:
    """Return each asked placement's last report before its moment, or another's if it has none."""
    order = np.lexsort((sent_s, sender))
    return np.asarray(order[np.searchsorted((sender + 1j * sent_s)[order], asked + 1j * asked_s) - 1])


def _point_at(doa: Floats, placements: Table, hearer: Ints, sounds: Table) -> Mask:
    """Return whether each direction could be that of its sound. One that was not measured could be."""
    told = np.einsum("nij,nj->ni", placements["frame_from_array"][hearer], doa)[:, :2] @ [1, 1j]
    true = (sounds["position_m"] - placements["position_m"][hearer])[:, :2] @ [1, 1j]
    return np.asarray(
        ~(np.abs(np.angle(told * true.conj())) > _SAME_BEARING_RAD + np.arctan2(_SHIFT_M, np.abs(true)))
    )
