"""Finds the sounds that some missed reports belong to, looking at no more than could have shared them.

These are the backfill's jobs. They may run in another process, so they read history for themselves, and
take and return little.
"""

import math
import pickle
from typing import NamedTuple

import numpy as np
from scipy.spatial.distance import cdist

from soundfix.calibrate.workers import Workers
from soundfix.feed.history import History, Revision
from soundfix.locate.proposal import Proposal, Sort
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.location import Ellipse
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tables import are_among
from soundfix.site.backfill.noisy_looks import are_in_noise, sounds_in_noise, with_lead_in
from soundfix.site.backfill.past import FEWEST_REPORTS, WHOLE_BOX, Past, ids_of
from soundfix.site.backfill.screening import FEW_SHARE, screen
from soundfix.site.backfill.windows import AFTER_S, BEFORE_S, Window, heard_around
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.epochs.restating import LEAST_SHARED, EpochPlacements, Passage
from soundfix.site.feed.refit import read_reports
from soundfix.site.jobs import Opener

_MOST_LONE_REPORTS = 50  # More detections in one window are not worth testing for being far apart.
_BEYOND_CHANCE = 5  # so many reports of different sounds hardly ever fit one place
_SAME_SOUND_S = 1.0  # two fixes at one place are of one sound if their times are this near
_SAME_ONSET_S = 0.06  # and one of few reports is borne out if they are this near
_SOUNDS_A_PARCEL = 50  # a few milliseconds of the core's time


class Looked(NamedTuple):
    """What a look at one window has found."""

    parcels: list[bytes]
    """Of the sounds that hold a missed report."""
    may_have_copies: bool
    """Whether any event, new or old, may hold one."""
    arrays: Ints | None = None
    """`Past.arrays`."""


def look_again(
    opener: Opener, calibration: Calibration, window: Window, shunned: Mask, workers: Workers | None
) -> Looked:
    """`shunned` says whose reports to leave out, by array; its last entry stands for all further ones."""
    if _is_lone(history := opener(), window, calibration):
        return Looked([], True)
    past = Past(history, calibration, window, shunned, workers)
    missed = are_among(past.ids, window.missed_ids)
    are_few = missed.sum() < FEW_SHARE * len(missed)
    chosen, wanted = screen(past, missed) if are_few else (past.round_about(missed), missed)
    sounds = past.sounds_among(chosen, wanted)
    may_have_copies = bool(sounds or not are_few or past.held[missed].any())
    if are_in_noise(past, sounds):
        wanted_ids = past.ids[wanted & past.of_sounds(sounds)]
        past = Past(opener(), calibration, with_lead_in(window), shunned, workers)
        sounds = sounds_in_noise(past, np.isin(past.ids, wanted_ids), sounds)
    return Looked(_parcels(sounds, past.reports), may_have_copies, past.arrays)


def _is_lone(history: History, window: Window, calibration: Calibration) -> bool:
    """Return whether too few arrays round the missed reports detected anything, as on a quiet site."""
    if len(window.known_ids) > _MOST_LONE_REPORTS:
        return False
    reports = heard_around(history, window, epoch := Epoch(0, calibration))
    arrays = np.unique(reports["array"][reports["kind"] != HEARTBEAT_KIND])
    missed, placed = (
        reports["array"][np.isin(reports["id"], window.missed_ids)],
        calibration.placements["array"],
    )
    if len(arrays) > _MOST_LONE_REPORTS:
        return False
    rows = np.flatnonzero(np.isin(placed, arrays))
    places = epoch.ground_m[rows] / calibration.noise.half_range_m.max()
    is_near = cdist(places[np.isin(placed[rows], missed)], places, "chebyshev") < WHOLE_BOX[0]
    return all(len(set(placed[rows[near]])) < FEWEST_REPORTS for near in is_near)


def look_round(
    opener: Opener, calibration: Calibration, event: Revision, good_ids: list[int], workers: Workers | None
) -> Proposal | None:
    """Return an event's sound, located from some of its own reports and all the free ones round it."""
    history, line, own_ids = opener(), event.location, np.array(event.report_ids)
    assert line.time is not None and line.ellipse is not None
    # A backlog with more of its reports may have come at any time since.
    known_ids = np.union1d(own_ids, [history.head().next_report_id - 1])
    window = Window(own_ids[:0], known_ids, line.time - BEFORE_S, line.time + BEFORE_S + AFTER_S)
    past = Past(history, calibration, window, np.zeros(1, bool), workers)
    ids, arrays = past.ids, read_reports(event.report_ids, history)["array"]
    chosen = np.where(np.isin(ids, own_ids), np.isin(ids, good_ids), ~past.held) & past.near_arrays(arrays)
    for _, then in history.calibrations(line.solved_epoch or 0, (line.solved_epoch or 0) + 1):
        if (
            len(passage := Passage(EpochPlacements(then), line.frame or "", EpochPlacements(calibration)))
            >= LEAST_SHARED
        ):
            line = passage.restate(line, arrays.tolist())

    def likeness(sound: Proposal) -> tuple[int, float]:
        """Return how many reports it shares, and by how much it is nearer than it need be."""
        assert sound.fix and line.ellipse and line.time is not None
        frame = calibration.frames[calibration.regions["frame"][sound.region]].name
        apart_m = (
            math.dist((sound.fix.x_m, sound.fix.y_m), (line.x or 0, line.y or 0))
            if frame == line.frame
            else math.inf
        )
        reach_m = line.ellipse.semi_major_m + Ellipse.from_covariance(*sound.fix.covariance_m2).semi_major_m
        margin = 1 - max(apart_m / reach_m, abs(sound.time_s - line.time) / _SAME_SOUND_S)
        return len(set(good_ids).intersection(sound.report_ids)), margin

    def is_borne_out(sound: Proposal) -> bool:
        """A withdrawal leaves scraps of many sounds free, and a few of those may fit a place by chance."""
        return (
            len(sound.report_ids) >= _BEYOND_CHANCE or abs(sound.time_s - (line.time or 0.0)) < _SAME_ONSET_S
        )

    sounds = [
        each
        for each in past.sounds_with(chosen, chosen)
        if (each.sort == Sort.BANG) == (line.sort is None) and is_borne_out(each)
    ]
    return max((each for each in sounds if likeness(each) > (0, 0.0)), key=likeness, default=None)


def open_parcel(parcel: bytes) -> tuple[list[Proposal], Table]:
    """Return a few sounds, and their reports. A whole window's would take the core too long to unpack."""
    contents: tuple[list[Proposal], Table] = pickle.loads(parcel)
    return contents


def _parcels(proposals: list[Proposal], reports: Table) -> list[bytes]:
    ids = reports["id"].copy()
    parts = (proposals[at : at + _SOUNDS_A_PARCEL] for at in range(0, len(proposals), _SOUNDS_A_PARCEL))
    return [pickle.dumps((part, reports.take(ids.searchsorted(np.unique(ids_of(part)))))) for part in parts]
